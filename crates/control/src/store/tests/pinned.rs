//! The bytes of every kind of entry and row. A line of `pinned*.txt` may be added, but never changed: users have them on disk.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::saved::{Naming, Retry, Subject};
use hopstep_protocol::stored::Stored;
use hopstep_protocol::{
    Ancestor, Blob, Lapse, Options, Origin, ProcessOptions, Submission, TaskId, Tenant, Ticket,
};
use openraft::Membership;
use openraft::storage::RaftStateMachine;

use super::*;
use crate::command::RaftNode;
use crate::interim::Handover;

const PINNED: &str = include_str!("pinned.txt");
const PINNED_9: &str = include_str!("pinned-9.txt");
const NODE: PeerId = PeerId(0x0102_0304_0506_0708);
const CODE: BlobId = BlobId(*b"sixteen bytes id");

fn id(serial: u64) -> TaskId {
    TaskId { origin: 0x4112_1314_1516_1718, serial }
}

fn member(name: &str, peer: PeerId) -> Member {
    let (name, address, data_dir) = (name.into(), "host:1".into(), "/data".into());
    Member {
        name,
        peer,
        incarnation: 2,
        address,
        slots: 3,
        pid: 400,
        data_dir,
        up: true,
        ..Member::default()
    }
}

fn payload() -> Payload {
    Payload { bytes: "pickle".into(), refs: vec![id(5).result(0)] }
}

/// No two fields of one type are equal, so that a change of order shows.
fn options() -> Options {
    let env = [("NAME".into(), "value".into())].into();
    let submitted = Some(Submission { function: "quote".into(), turn: 6 });
    let attempt = (NODE, Ticket(9));
    let parent = Ancestor { job: JobId(id(7)), task: id(8), depth: 10, attempt, number: 11, submitted };
    Options {
        max_retries: 12,
        retry_exceptions: Some("KeyError".into()),
        returns: 13,
        milli_cpus: 1400,
        spread: true,
        node: Some("n1".into()),
        name: Some("route".into()),
        timeout: Some(Duration::new(15, 16)),
        deadline: None,
        process: Some(
            ProcessOptions { shared: false, memory: 1 << 40, max_calls: 17, env, ..Default::default() }
                .into(),
        ),
        tenant: Tenant {
            client: 18,
            user: "ada".into(),
            is_low: false,
            is_engineer: true,
            ..Default::default()
        },
        origin: Some(Origin::below(None, parent)),
    }
}

fn save(serial: u64, options: Options) -> Request {
    let Request::Submit(packed, _) = submit(JobId(id(serial)), options, Naming::default()) else {
        unreachable!()
    };
    Request::Save(packed)
}

fn submit(job: JobId, options: Options, naming: Naming) -> Request {
    let (function, deps) = (Function { group: BlobId([19; 16]), index: 20 }, vec![id(21).result(0)]);
    let call = Call { task: job.0, code: CODE, function, args: payload(), deps, options };
    let objects = vec![(id(21).result(0), Outcome::Value(payload()))];
    Request::of(&JobRequest::Save(
        SavedJob { call, user: "bob".into(), blobs: code(), objects, marker: None, naming }.into(),
    ))
}

fn code() -> Vec<Blob> {
    vec![Blob { id: CODE, functions: vec!["price".into()], bytes: "code".into() }]
}

fn result() -> SavedResult {
    use Failure::*;
    let failures = [Crashed, TimedOut, Cancelled, Missing, Refused, OutOfMemory, Lost, Forbidden];
    let objects = failures.map(|failure| (id(22).result(0), Outcome::Failed(failure, "why".into())));
    SavedResult { outcome: Outcome::Raised(payload()), objects: objects.into() }
}

fn entries() -> Vec<Entry> {
    let work = |requests| Work { asker: NODE, blobs: code(), requests };
    let (done, running, other) = (JobId(id(1)), JobId(id(3)), PeerId(23));
    let low = Options { tenant: Tenant { is_low: true, ..Tenant::default() }, ..Options::default() };
    let requests = vec![
        save(3, low),
        Request::Find(done),
        Request::Finish(done, result()),
        Request::Mark(running, Some("marker".into())),
        Request::Claim(running),
    ];
    let (members, revoked) = (vec![member("n1", other)], ["eve".into()].into());
    let commands = [
        Command::TakeOver(
            Handover { from: Some(24), version: 25, members, revoked, after: 26, lives: 36 }.into(),
            None,
        ),
        Command::PlainJoin(member("n0", NODE).store().0),
        Command::Ready(vec![NODE]),
        Command::Revoke("mallory".into()),
        Command::UncheckedWork { now_ms: 27, work: work(vec![save(1, options())]) },
        Command::StartClock,
        Command::Work { now_ms: 28, batch: 29, work: work(requests) },
        Command::Lapse(vec![Lapse::Expired(PeerId(30)), Lapse::Released { session: PeerId(31), peer: NODE }]),
        Command::Drain(other),
        Command::Leave(other),
        Command::Evict(vec![other]),
        Command::Sweep { now_ms: 32, retention_ms: 3300 },
        Command::Join(Member { zone: "east".into(), version: "0.6.0".into(), ..member("n2", PeerId(37)) }),
        Command::Forget(4),
    ];
    let at = |index| LogId::new(Vote::new(34, 35).leader_id, index);
    let voter = RaftNode { store: StoreId(0), ..RaftNode::of(&member("n0", NODE)) };
    let voters = BTreeMap::from([(35, voter)]);
    let first = Entry::new_membership(at(0), Membership::new(vec![[35].into()], voters).unwrap());
    let rest = (2..).zip(commands).map(|(index, command)| Entry::new_normal(at(index), command));
    [first, Entry::new_blank(at(1))].into_iter().chain(rest).collect()
}

fn hex(bytes: &[u8]) -> String {
    format!("{:x}", Bytes::copy_from_slice(bytes))
}

/// A labelled job fails, and its retry is cancelled. The next has had retries of its task. A fourth job succeeds.
fn entries_of_format_9() -> Vec<Entry> {
    let (first, other) = (JobId(id(1)), JobId(id(3)));
    let (second, third) = (first.retried(), first.retried().retried());
    let mut labelled = options();
    labelled.set_labels(hopstep_protocol::Labels::new([("order", "O-17")]).unwrap());
    let naming = |retry_of| Naming { key: Some("order-17".into()), retry_of };
    let end =
        |job, outcome| Request::of(&JobRequest::Finish(job, SavedResult { outcome, objects: Vec::new() }));
    let requests = [
        submit(first, labelled.clone(), naming(None)),
        end(first, Outcome::Failed(Failure::Crashed, "why".into())),
        submit(second, labelled.clone(), naming(Some(first))),
        end(second, Outcome::Failed(Failure::Cancelled, "by ada".into())),
        submit(third, labelled, naming(Some(second))),
        Request::of(&JobRequest::Retry(JobId(id(40)), Retry { job: third, attempt: 5, retries_used: 2 })),
        submit(other, Options::default(), Naming::default()),
        end(other, Outcome::Value(payload())),
        Request::Describe(JobId(id(41)), Subject::Job(first)),
        Request::Describe(JobId(id(42)), Subject::Call(first)),
        Request::Describe(JobId(id(43)), Subject::Key(first, "bob".into())),
    ];
    let group = Blob { id: BlobId([19; 16]), functions: vec!["quote".into(); 21], bytes: "group".into() };
    let blobs = |batch| if batch == 1 { [code(), vec![group.clone()]].concat() } else { Vec::new() };
    let work = (1..).zip(requests).map(|(batch, request)| {
        let work = Work { asker: NODE, blobs: blobs(batch), requests: vec![request] };
        Command::Work { now_ms: 100 + batch, batch, work }
    });
    let commands =
        [Command::PlainJoin(member("n0", NODE).store().0), Command::StartClock].into_iter().chain(work);
    let at = |index| LogId::new(Vote::new(34, 35).leader_id, index);
    (0..).zip(commands).map(|(index, command)| Entry::new_normal(at(index), command)).collect()
}

#[tokio::test]
async fn entries_and_rows_have_the_bytes_that_are_on_users_disks() {
    check_bytes(entries, PINNED).await;
}

#[tokio::test]
async fn listed_and_retried_jobs_have_the_bytes_that_are_on_users_disks() {
    check_bytes(entries_of_format_9, PINNED_9).await;
}

async fn check_bytes(entries: fn() -> Vec<Entry>, pinned: &str) {
    let mut lines = Vec::new();
    for entry in entries() {
        let bytes = encode(&entry).unwrap();
        assert_eq!(format!("{:?}", decode::<Entry>(&bytes).unwrap().payload), format!("{:?}", entry.payload));
        assert_eq!(encode(&decode::<Entry>(&bytes).unwrap()).unwrap(), bytes);
        lines.push(format!("entry {}", hex(&bytes)));
    }
    let mut machine = Machine::in_memory(Arc::default()).unwrap();
    for entry in entries() {
        machine.apply_all(vec![entry]).unwrap();
        let [kept, counted] = machine.lookup().sums();
        assert_eq!(kept, counted);
    }
    let rows = machine.get_current_snapshot().await.unwrap().unwrap().snapshot.next_chunk().unwrap();
    lines.extend(
        rows.iter().map(|(key, value)| format!("row {} {} {}", key[0] as char, hex(&key[1..]), hex(value))),
    );
    assert!(lines.iter().eq(pinned.lines()), "they are now:\n{}\n", lines.join("\n"));

    let sweep = Command::Sweep { now_ms: 1000, retention_ms: 0 };
    let before = machine.lookup().sums();
    machine.apply_all(vec![Entry::new_normal(LogId::new(Vote::new(34, 35).leader_id, 99), sweep)]).unwrap();
    let [kept, counted] = machine.lookup().sums();
    assert!(kept == counted && kept != before[0]);
}

#[test]
fn labels_have_the_bytes_that_are_on_users_disks() {
    let mut options = Options::default();
    options.set_labels(hopstep_protocol::Labels::new([("order", "O-17"), ("a", "")]).unwrap());
    let bytes = encode(&options.store()).unwrap();
    assert!(bytes.ends_with(b"\x01\x04\x02\x01a\x00\x05order\x04O-17\x00\x00\x00"), "{}", hex(&bytes));
}

#[test]
fn a_stores_id_follows_its_address() {
    let (voter, bytes) =
        (RaftNode { name: "n0".into(), address: "a:1".into(), store: StoreId(42) }, b"\x02n0\x06a:1\x002a");
    assert_eq!(encode(&voter).unwrap(), bytes);
    assert_eq!(decode::<RaftNode>(bytes).unwrap(), voter);
}

#[test]
fn a_stored_cancel_has_the_bytes_that_are_on_users_disks() {
    use hopstep_protocol::survey::{CancelOrder, Target, Whose};
    use hopstep_protocol::{Identity, Role};

    let (target, asker) =
        (Target::AllOf(Whose::User("ada".into())), Identity { user: "bo".into(), role: Role::Oncall });
    let order = CancelOrder { id: 7, target, asker, given_ms: 9 };
    assert_eq!(encode(&order.store()).unwrap(), b"\x07\x01\x01\x03ada\x02bo\x01\x09");
    assert_eq!(encode(&Request::Cancel(JobId(id(1)), order)).unwrap()[0], 5);
}

#[test]
fn sizes_and_retirements_have_the_bytes_that_are_on_users_disks() {
    let former_size = Some(hopstep_protocol::FormerSize { slots: 12, memory: 13, until: 14 }.into());
    let member =
        Member { memory: 11, former_size, retired_at: Some(15), may_run_on: true, ..member("n0", NODE) };
    let bytes = encode(&member.store()).unwrap();
    assert!(bytes.ends_with(&[6, 11, 7, 12, 13, 14, 8, 15, 9]));
    assert_eq!(Member::load(decode(&bytes).unwrap()), member);
    assert_eq!(encode(&Command::Retired(NODE)).unwrap()[0], 17);
    assert_eq!(encode(&Command::EvictSilent { peers: vec![], silent: vec![] }).unwrap(), [18, 0, 0]);
}

#[test]
fn votes_and_flaps_have_the_bytes_that_are_on_users_disks() {
    let member = Member { never_votes: true, promoted_at: Some(21), flaps: 22, ..member("n0", NODE) };
    let bytes = encode(&member.store()).unwrap();
    assert!(bytes.ends_with(&[12, 13, 21, 14, 22]));
    assert_eq!(Member::load(decode(&bytes).unwrap()), member);
    let evict = Command::EvictAndCount { peers: vec![NODE; 2], silent: vec![NODE], brief: vec![] };
    let node = encode(&NODE).unwrap();
    assert_eq!(encode(&evict).unwrap(), [&[21, 2], &node[..], &node, &[1], &node, &[0]].concat());
}
