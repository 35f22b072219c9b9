//! Listing saved jobs, and what a retry does to a key.

use std::sync::Arc;

use hopstep_protocol::Blob;
use hopstep_protocol::saved::{JobRow, JobState, Naming, Page, Search, Subject};
use openraft::storage::RaftStateMachine;

use super::*;

const NODE: PeerId = PeerId(1);
const CODE: BlobId = BlobId([7; 16]);
const RETENTION_MS: u64 = 1_000_000;

struct Bench {
    machine: Machine,
    index: u64,
    now_ms: u64,
}

impl Bench {
    fn new() -> Self {
        let mut bench = Self { machine: Machine::in_memory(Arc::default()).unwrap(), index: 0, now_ms: 0 };
        bench.obey(Command::Join(Member { name: "n0".into(), peer: NODE, up: true, ..Member::default() }));
        bench.obey(Command::StartClock);
        bench
    }

    fn obey(&mut self, command: Command) -> Vec<Effect> {
        self.index += 1;
        let entry = Entry::new_normal(LogId::new(Vote::new(1, 1).leader_id, self.index), command);
        self.machine.apply_all(vec![entry]).unwrap().remove(0)
    }

    fn is_stored(&mut self, request: Request) -> bool {
        let code = Blob { id: CODE, functions: vec!["book".into()], bytes: vec![7; 5000].into() };
        let work = Work { asker: NODE, blobs: vec![code], requests: vec![request] };
        self.obey(Command::Work { now_ms: self.now_ms, batch: self.index, work }) == [Effect::Stored]
    }

    fn submit(&mut self, job: JobId, user: &str, retry_of: Option<JobId>) -> bool {
        self.is_stored(Request::Submit(packed(job, user), Naming { key: Some("key".into()), retry_of }))
    }

    fn end(&mut self, job: JobId, outcome: Outcome) {
        let result = SavedResult { outcome, objects: Vec::new() };
        assert!(self.is_stored(Request::of(&JobRequest::Finish(job, result))));
    }

    fn sweep_at(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.obey(Command::Sweep { now_ms, retention_ms: RETENTION_MS });
    }

    fn rows(&self) -> Vec<JobRow> {
        let mut page = Page { rows: Vec::new(), next: Some(u64::MAX) };
        while page.next.is_some() {
            self.machine.lookup().add_to_page(&mut page, &Search::default(), 2, self.now_ms).unwrap();
        }
        page.rows
    }

    fn named(&self, first: JobId, user: &str) -> Option<JobId> {
        self.machine.lookup().job_of_key(first, user).unwrap()
    }

    /// It also writes the buffer out.
    async fn tables(&mut self) -> String {
        let rows = self.machine.get_current_snapshot().await.unwrap().unwrap().snapshot.next_chunk().unwrap();
        rows.iter().map(|(key, _)| key[0] as char).collect()
    }
}

fn packed(job: JobId, user: &str) -> Box<crate::command::Packed> {
    let args = Payload { bytes: vec![1; 1000].into(), refs: Vec::new() };
    let (function, (deps, options, blobs, objects, marker, naming)) =
        (Function { group: CODE, index: 0 }, Default::default());
    let call = Call { task: job.0, code: CODE, function, args, deps, options };
    let job = SavedJob { call, user: user.into(), blobs, objects, marker, naming };
    crate::command::Packed { job, blobs: vec![CODE] }.into()
}

fn crash() -> Outcome {
    Outcome::Failed(Failure::Crashed, "why".into())
}

fn value() -> Outcome {
    Outcome::Value(Payload { bytes: vec![2; 100_000].into(), refs: Vec::new() })
}

#[tokio::test]
async fn jobs_of_earlier_formats_are_listed_after_the_newer() {
    let (mut bench, jobs) = (Bench::new(), [0, 1, 2, 3, 4, 5].map(|it| JobId::saved(&[it])));
    for (job, outcome) in jobs.into_iter().zip([Some(value()), Some(crash()), None, None]) {
        assert!(bench.is_stored(Request::Save(packed(job, "ada"))));
        let result = outcome.map(|outcome| SavedResult { outcome, objects: Vec::new() });
        assert!(result.is_none_or(|result| bench.is_stored(Request::Finish(job, result))));
    }
    bench.tables().await;
    assert!(bench.submit(jobs[4], "ada", None) && bench.submit(jobs[5], "bob", None));
    bench.end(jobs[5], Outcome::Failed(Failure::Cancelled, "by bob".into()));
    bench.end(jobs[2], crash());

    use JobState::*;
    let rows = bench.rows();
    assert!(rows.iter().map(|it| it.job).eq(jobs.into_iter().rev()));
    assert!(rows.iter().map(|it| it.state).eq([Cancelled, Running, Running, Failed, Failed, Succeeded]));
    assert!(rows.iter().map(|it| it.function.is_some()).eq([true, true, true, true, false, false]));
    assert_eq!(rows[4].error.as_deref(), Some("WorkerCrashedError: why"));
    let is_kept = |job| bench.machine.lookup().describe(&Subject::Job(job), 0).unwrap().unwrap().is_kept;
    assert_eq!([jobs[1], jobs[2]].map(is_kept), [false, true]);
}

#[tokio::test]
async fn a_key_follows_its_retries_until_the_last_has_expired() {
    let (mut bench, first) = (Bench::new(), JobId::saved(b"key"));
    let (second, third, empty) = (first.retried(), first.retried().retried(), bench.tables().await);
    assert!(!bench.submit(second, "ada", Some(first)), "of no job");
    assert!(bench.submit(first, "ada", None));
    assert!(!bench.submit(second, "ada", Some(first)), "of a running job");
    let running_bytes = bench.machine.used_bytes();
    bench.end(first, crash());
    assert!(!bench.submit(second, "bob", Some(first)), "of another's job");
    assert!(!bench.submit(third, "ada", Some(first)), "under another id");

    bench.sweep_at(RETENTION_MS / 2);
    assert!(bench.machine.used_bytes() > running_bytes, "its arguments and code still count");
    let found = bench.machine.lookup().describe(&Subject::Call(first), 0).unwrap().unwrap();
    assert_eq!(found.call.map(|it| (it.call.args.bytes.len(), it.blobs[0].bytes.len())), Some((1000, 5000)));
    assert!(bench.submit(second, "ada", Some(first)));
    bench.end(second, crash());
    assert!(!bench.submit(second, "ada", Some(first)), "a second time");

    bench.sweep_at(RETENTION_MS + 1);
    assert_eq!((bench.rows().len(), bench.named(first, "ada")), (1, Some(second)));
    assert!(bench.submit(third, "ada", Some(second)));
    bench.sweep_at(2 * RETENTION_MS);
    assert_eq!((bench.rows().len(), bench.named(first, "ada")), (1, Some(third)));
    assert!(!bench.submit(first, "ada", None), "its first job has expired, but the key is not free");
    bench.end(third, value());
    assert!(!bench.submit(third.retried(), "ada", Some(third)), "of a job that has succeeded");

    bench.sweep_at(4 * RETENTION_MS);
    assert_eq!((bench.machine.used_bytes(), bench.tables().await.replace('b', "")), (0, empty));
    assert!(bench.submit(first, "ada", None));
}

#[test]
fn a_key_that_all_users_shared_follows_a_retry_for_its_own_user() {
    let (mut bench, shared) = (Bench::new(), JobId::saved(b"key"));
    assert!(bench.is_stored(Request::Save(packed(shared, "ada"))));
    bench.end(shared, crash());
    assert!(bench.submit(shared.retried(), "ada", Some(shared)));
    bench.sweep_at(2 * RETENTION_MS);
    assert_eq!(bench.named(shared.for_user("ada"), "ada"), Some(shared.retried()));
    assert!(!bench.submit(shared.for_user("ada"), "ada", None));
    assert!(bench.submit(shared.for_user("bob"), "bob", None));
}

#[tokio::test]
async fn only_a_new_marker_writes_a_jobs_arguments_again() {
    let (mut bench, job) = (Bench::new(), JobId::saved(&[0]));
    let mut large = packed(job, "ada");
    large.job.call.args.bytes = vec![1; 100_000].into();
    assert!(bench.is_stored(Request::Submit(large, Naming::default())));
    bench.tables().await;
    bench.is_stored(Request::Mark(job, None));
    assert!(bench.machine.unwritten_bytes() < 10_000);
    bench.is_stored(Request::Mark(job, Some("marker".into())));
    assert!(bench.machine.unwritten_bytes() > 100_000);
}
