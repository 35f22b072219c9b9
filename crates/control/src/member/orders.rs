//! Carries this node's requests to the leader, one batch at a time, until each is answered.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::saved::{Assigned, JobRequest, JobStatus, Keeping, SavedJob, SavedResult};
use hopstep_protocol::{BlobId, Guest, JobId, PeerId};
use rand::seq::IteratorRandom;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::line::{Line, routes};
use crate::command::{Request, Work, size_of};
use crate::life::Life;
use crate::store::{ClusterId, JOB_RESERVE_BYTES, Pending, free_bytes_in, full_disk};
use crate::wire::{Answer, Backoff, Order, Receipt};
use crate::{Event, STORE};

/// A batch holds about this much, or a single larger request.
const BATCH_BYTES: u64 = 1 << 20;
/// A node whose own disk has failed refuses new jobs once no leader has answered for this long.
const REFUSE_AFTER: Duration = Duration::from_secs(3);
const GUESTS_WITHIN: Duration = Duration::from_secs(1);

pub async fn list_guests(life: &Life) -> Vec<Guest> {
    // Every voter has the list, and hundreds of nodes may ask at once when a session falls silent.
    let voters = life.roster.borrow().raft_membership.voter_ids().collect::<Vec<_>>();
    let voter = voters.into_iter().filter(|raft_node| life.lease.hears(*raft_node)).choose(&mut rand::rng());
    let mut answers = life.all_guests.subscribe();
    let asking = async {
        life.asked_for_guests.send_replace(voter?);
        answers.changed().await.ok().map(|()| answers.borrow().clone())
    };
    let mut guests = timeout(GUESTS_WITHIN, asking).await.ok().flatten().unwrap_or_default();
    guests.retain(|guest| guest.gateway != life.config.me.peer);
    guests.extend_from_slice(&life.guests.borrow());
    guests
}

pub async fn forward(life: Arc<Life>, mut requests: mpsc::UnboundedReceiver<JobRequest>) {
    let mut outbox = Outbox::default();
    let (mut line, mut backoff, mut changes) = (Line::default(), Backoff::default(), life.roster.subscribe());
    let mut answered_at = Instant::now();
    while !life.lease.has_ended() {
        outbox.queue.extend(std::iter::from_fn(|| requests.try_recv().ok()));
        let inherited_at = changes.borrow_and_update().living(&life.config.me.name).map(|me| me.inherited_at);
        let inherited_at = inherited_at.filter(|at| *at > outbox.inherited_at);
        let is_idle = outbox.queue.is_empty() && outbox.claims.is_empty() && inherited_at.is_none();
        if is_idle || life.group().is_some() {
            tokio::select! {
                Some(request) = requests.recv() => outbox.queue.push_back(request),
                _ = changes.changed() => {}
            }
            answered_at = Instant::now();
            continue;
        }
        let (work, batch) = (outbox.next_batch(life.config.me.peer), outbox.batches);
        let count = work.requests.len();
        let is_sent = !routes(&life).is_empty();
        let is_asked = outbox.queue.iter().take(count).any(|it| matches!(it, JobRequest::Inherit(_)));
        let inherited_after = (is_asked || inherited_at.is_some()).then_some(outbox.inherited_serial);
        match line.send(&life, Order::Work { work, batch, inherited_after }).await {
            Ok(Receipt { refusal: Some(why), .. }) => {
                answered_at = Instant::now();
                outbox.turn_away(&life, &why);
            }
            Ok(receipt) if receipt.answers.len() == count => {
                answered_at = Instant::now();
                if outbox.settle(&life, receipt, inherited_at) {
                    backoff = Backoff::default();
                    continue;
                }
            }
            _ => {
                outbox.stored_code.clear();
                if is_sent {
                    let sent = outbox.queue.iter().take(count - outbox.claims.len());
                    outbox.unanswered.extend(sent.map(JobRequest::job));
                }
                if let Some(why) = life.supervisor.failure().filter(|_| answered_at.elapsed() > REFUSE_AFTER)
                {
                    outbox.refuse_saves(&life, &why);
                }
            }
        }
        backoff.pause().await;
    }
}

#[derive(Default)]
struct Outbox {
    queue: VecDeque<JobRequest>,
    /// Code that the store probably has.
    stored_code: HashSet<BlobId>,
    /// The unfinished jobs that the driver has been given, their users, and the cluster that gave each.
    running: HashMap<JobId, (String, Option<ClusterId>)>,
    batches: u64,
    /// Jobs whose `Save` has been in a batch that got no answer, and so may be in the log.
    unanswered: HashSet<JobId>,
    /// Such jobs that were then refused. If one was stored after all, this node owns it, and must run it.
    claims: Vec<JobId>,
    /// The roster's `inherited_at`, as of the last whole search for inherited jobs.
    inherited_at: u64,
    inherited_serial: u64,
}

impl Outbox {
    /// Code ids that one node remembers. Forgetting one only sends its code again.
    const MAX_STORED_CODE: usize = 4096;

    /// The front of the queue, which stays there until it is answered.
    fn next_batch(&mut self, asker: PeerId) -> Work {
        if self.stored_code.len() > Self::MAX_STORED_CODE {
            self.stored_code.clear();
        }
        let mut work = Work { asker, blobs: Vec::new(), requests: Vec::new() };
        self.batches += 1;
        let (mut bytes, mut finished) = (0, HashSet::new());
        for request in &self.queue {
            match request {
                JobRequest::Finish(job, _) => _ = finished.insert(*job),
                // A repeated result may have expired. Then this is another job, and the two must not be in one receipt.
                JobRequest::Save(_) if finished.contains(&request.job()) => break,
                _ => {}
            }
            if let JobRequest::Save(job) = request {
                for blob in job.blobs.iter().filter(|blob| self.stored_code.insert(blob.id)) {
                    bytes += size_of(blob);
                    work.blobs.push(blob.clone());
                }
            }
            let request = Request::of(request);
            bytes += size_of(&request);
            work.requests.push(request);
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        work.requests.extend(self.claims.iter().copied().map(Request::Claim));
        work
    }

    /// Hands out the answers. False if the receipt brought no progress.
    fn settle(&mut self, life: &Life, mut receipt: Receipt, inherited_at: Option<u64>) -> bool {
        let code: HashMap<_, _> = receipt.blobs.into_iter().map(|blob| (blob.id, blob)).collect();
        receipt.briefing.into_iter().for_each(|message| life.tell(Event::Briefing(message.into())));
        for Pending { packed, takeovers, retries } in receipt.owned {
            let blobs = packed.blobs.iter().filter_map(|id| code.get(id).cloned()).collect();
            self.assign(life, Assigned { job: SavedJob { blobs, ..packed.job }, takeovers, retries });
        }
        let (serial, has_more) = receipt.inherited_to.unwrap_or((self.inherited_serial, true));
        self.inherited_serial = serial;
        self.inherited_at = inherited_at.filter(|_| !has_more).unwrap_or(self.inherited_at);
        let mut claimed = receipt.answers.split_off(receipt.answers.len() - self.claims.len()).into_iter();
        self.claims.retain(|_| matches!(claimed.next(), Some(Answer::Later)));
        let (count, mut again, mut ended) = (receipt.answers.len(), Vec::new(), Vec::new());
        let requests: Vec<_> = self.queue.drain(..count).collect();
        for (request, answer) in requests.into_iter().zip(receipt.answers) {
            let id = request.job();
            let status = match (request, answer) {
                (JobRequest::Save(job), Answer::Stored) => {
                    self.assign(life, Assigned { job: *job, takeovers: 0, retries: Default::default() });
                    JobStatus::Running { owner: life.config.me.peer }
                }
                (JobRequest::Finish(_, result), Answer::Stored) => self.done(id, result, receipt.retention),
                // Only its owner ends a job. So an earlier try was stored, and its retention is over. Or a
                // token gave the job up.
                (
                    JobRequest::Finish(_, result),
                    Answer::Status(JobStatus::Unknown | JobStatus::Running { .. }),
                ) if let Some((_, cluster)) = self.running.get(&id) => {
                    if *cluster != life.cluster() {
                        ended.push(id);
                        life.tell(Event::JobGivenUp(id));
                        continue;
                    }
                    self.done(id, result, Duration::ZERO)
                }
                (request @ JobRequest::Inherit(_), _) if has_more => {
                    again.push(request);
                    continue;
                }
                // Its earlier try may be what takes the room. A claim goes through the log, after that try or in its place.
                (request, Answer::Status(JobStatus::Refused(_))) if self.unanswered.remove(&id) => {
                    self.claims.push(id);
                    again.push(request);
                    continue;
                }
                (_, Answer::Status(status)) => status,
                (request, answer) => {
                    if matches!(answer, Answer::NeedsCode) {
                        self.stored_code.clear();
                    }
                    again.push(request);
                    continue;
                }
            };
            ended.extend(matches!(status, JobStatus::Done(..)).then_some(id));
            self.unanswered.remove(&id);
            life.tell(Event::JobStatus(id, status));
        }
        // Only now, as a later answer in the batch may need the job's user.
        ended.iter().for_each(|id| drop(self.running.remove(id)));
        let progressed = again.len() < count || receipt.inherited_to.is_some();
        // At the back, so that a result that waits for disk space holds up nothing else.
        self.queue.extend(again);
        progressed
    }

    fn done(&self, job: JobId, result: SavedResult, lasts: Duration) -> JobStatus {
        JobStatus::Done(result, Keeping { user: self.running.get(&job).map(|(user, _)| user.clone()), lasts })
    }

    fn assign(&mut self, life: &Life, assigned: Assigned) {
        let origin = (assigned.job.user.clone(), life.cluster());
        if self.running.insert(JobId(assigned.job.call.task), origin).is_none() {
            life.tell(Event::JobAssigned(assigned));
        }
    }

    /// The witness refuses this cluster. Results and orders stay, as a token may yet let it go on.
    fn turn_away(&mut self, life: &Life, why: &str) {
        self.stored_code.clear();
        self.queue.retain(|request| {
            let (job, mut why) = (request.job(), why.to_owned());
            if matches!(request, JobRequest::Save(_)) && self.unanswered.remove(&job) {
                why += ". The job may then run all the same";
                self.claims.push(job);
            }
            let is_question =
                matches!(request, JobRequest::Save(_) | JobRequest::Find(_) | JobRequest::Describe(..));
            if is_question || matches!(request, JobRequest::Finish(..)) {
                life.tell(Event::JobStatus(job, JobStatus::Outdated(why)));
            }
            !is_question
        });
    }

    fn refuse_saves(&mut self, life: &Life, why: &str) {
        let free = free_bytes_in(&life.path(STORE)).filter(|free| *free < JOB_RESERVE_BYTES);
        let why = free.map_or_else(|| why.to_owned(), full_disk);
        self.queue.retain(|request| {
            let is_save = matches!(request, JobRequest::Save(_));
            if is_save {
                let mut refusal = format!("the store on {} cannot be written: {why}", life.config.me.name);
                if self.unanswered.contains(&request.job()) {
                    refusal += ". The job may have been saved all the same, and will then run";
                    self.claims.push(request.job());
                }
                life.tell(Event::JobStatus(request.job(), JobStatus::Refused(refusal)));
            }
            !is_save
        });
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::{Call, Function, Outcome};

    use super::*;

    #[test]
    fn a_job_is_not_saved_in_the_batch_that_ends_its_namesake() {
        let (id, code) = (JobId::saved(b"daily"), BlobId([0; 16]));
        let (args, deps, options, user, blobs, objects, marker, naming) = Default::default();
        let call =
            Call { task: id.0, code, function: Function { group: code, index: 0 }, args, deps, options };
        let save = JobRequest::Save(SavedJob { call, user, blobs, objects, marker, naming }.into());
        let result = SavedResult { outcome: Outcome::Value(Default::default()), objects: Vec::new() };
        let mut outbox = Outbox { queue: [JobRequest::Finish(id, result), save].into(), ..Outbox::default() };
        assert_eq!(outbox.next_batch(PeerId::node(1)).requests.len(), 1);
        outbox.queue.rotate_left(1);
        assert_eq!(outbox.next_batch(PeerId::node(1)).requests.len(), 2);
    }
}
