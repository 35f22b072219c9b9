//! The leader's answers to orders. Raft syncs all the batches that are waiting at once.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use hopstep_protocol::saved::{JobStatus, Subject};
use hopstep_protocol::{JobId, PeerId};
use openraft::ReadPolicy;

use super::Replica;
use crate::command::{Command, Effect, RaftNodeId, Request, Work, is_majority, size_of};
use crate::store::{DISK_PER_BYTE, Fallible, JOB_RESERVE_BYTES, Lookup, Pending, blocking, full_disk};
use crate::wire::{Answer, Connection, Order, Receipt, Service};
use crate::witness::Stamp;

/// A receipt holds about this much, or a single larger result.
const RECEIPT_BYTES: u64 = 8 << 20;
/// The free disk that a result must leave, for membership.
const RESULT_RESERVE_BYTES: u64 = 2 << 20;

/// What a request's answer is made from.
enum Plan {
    Find,
    Claim,
    /// The refusal counts only if the job does not exist already.
    Save {
        user: String,
        retry_of: Option<JobId>,
        refusal: Option<String>,
    },
    Describe(Subject),
    Answer(Answer),
}

impl Plan {
    fn into_answer(self) -> Option<Answer> {
        if let Self::Answer(answer) = self { Some(answer) } else { None }
    }
}

/// Counts a batch against the store's room until it is applied, or given up.
struct Admitted<'a>(&'a AtomicU64, u64);

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl Replica {
    pub(super) async fn take_orders(&self, relayed: bool, mut connection: Connection) -> io::Result<()> {
        if !relayed && let Some((leader, _)) = self.leader_elsewhere() {
            return self.relay(leader, connection).await;
        }
        loop {
            let receipt = match connection.recv().await? {
                Order::Work { .. } if self.is_interim() || self.is_regrowing() => {
                    return Err(io::Error::other("saving waits"));
                }
                Order::Work { work, batch, inherited_after } => {
                    let receipt = self.witnessed_work(work, batch, inherited_after).await?;
                    self.until_it_has_listened().await;
                    if self.life.is_superseded() {
                        return Err(io::Error::other("the cluster was given up"));
                    }
                    receipt
                }
                Order::Revoke(name) => {
                    self.commit(Command::Revoke(name)).await?;
                    let roster = self.store.machine.roster();
                    if roster.is_closed() {
                        return Err(io::Error::other("the interim group has ended"));
                    }
                    let refusal = match &roster.interim {
                        Some(interim) => Some(format!(
                            "it is revoked, but the cluster forgets that if it restarts while {}",
                            interim.wait.notice
                        )),
                        None => self.note_revocations().await?,
                    };
                    Receipt { refusal, ..Receipt::default() }
                }
                Order::Interim(change) => {
                    Receipt { refusal: self.change_interim(change).await?, ..Receipt::default() }
                }
                Order::Drain { peer, may_refuse } => {
                    Receipt { refusal: self.drain(peer, may_refuse).await?, ..Receipt::default() }
                }
                Order::Backup(from, bytes) => self.back_up(from, bytes).await?,
                Order::List(search) => self.list(search).await?,
                Order::Witness(folder) => {
                    let refusal = self.give_witness(folder).await?;
                    Receipt { refusal, wait: self.store.machine.roster().wait(), ..Receipt::default() }
                }
                Order::CheckCopies => Receipt { refusal: self.check_copies().await?, ..Receipt::default() },
                Order::Drained { peer, is_retired } => {
                    let command = if is_retired { Command::Retired(peer) } else { Command::Drained(peer) };
                    self.commit(command).await.map(|_| Receipt::default())?
                }
                Order::Leave(peer) => self.commit(Command::Leave(peer)).await.map(|_| Receipt::default())?,
            };
            connection.send(receipt).await?;
        }
    }

    async fn relay(&self, leader: RaftNodeId, mut connection: Connection) -> io::Result<()> {
        let mut leaders = self.leader.subscribe();
        let relaying = async {
            let mut onward = self.dial(leader, Service::Orders { relayed: true }).await?;
            loop {
                let receipt: Receipt = onward.call(connection.recv::<Order>().await?).await?;
                connection.send(receipt).await?;
            }
        };
        tokio::select! {
            ending = relaying => ending,
            _ = leaders.changed() => Ok(()),
        }
    }

    /// Gives the reason if the witness may lack one.
    async fn note_revocations(&self) -> io::Result<Option<String>> {
        // The first round writes them. The second shows that no restore had taken the witness over by then.
        let why = match self.witness_objects().await? {
            None => self.witness_objects().await?,
            why => why,
        };
        Ok(why.map(|why| format!("it is revoked, but a restore may undo that while {why}")))
    }

    async fn witnessed_work(
        &self,
        work: Work,
        batch: u64,
        inherited_after: Option<u64>,
    ) -> io::Result<Receipt> {
        // From here on, this leader has applied whatever named a witness.
        if let Some(why) = self.until_stores_agree().await? {
            return Ok(Receipt { refusal: Some(why), ..Receipt::default() });
        }
        let noted = match self.witness() {
            None => None,
            Some(_) => match self.until_witness_answers().await? {
                Ok(noted) => Some(noted),
                Err(why) => return Ok(Receipt { refusal: Some(why), ..Receipt::default() }),
            },
        };
        let receipt = self.work(work, batch, inherited_after, noted).await?;
        // The asker tries again, and then knows that its batch may be in the log.
        if self.witness().is_some() && (noted.is_none() || self.note_in_witness().await?.is_err()) {
            return Err(io::Error::other("the witness does not have the batch"));
        }
        Ok(receipt)
    }

    /// `noted` is the witness's last stamp, if the cluster has one.
    async fn work(
        &self,
        mut work: Work,
        batch: u64,
        inherited_after: Option<u64>,
        noted: Option<Stamp>,
    ) -> io::Result<Receipt> {
        let (asker, retention, now_ms) = (work.asker, self.life.config.retention, self.now_ms().await?);
        let (mut plans, admitted) = self.screen(&mut work);
        if work.requests.iter().all(|request| matches!(request, Request::Find(_) | Request::Describe(..))) {
            self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(io::Error::other)?;
        } else {
            let command = Command::Work { now_ms, batch, work };
            let command = if noted.is_some() { Command::stamped(Some(command), noted) } else { command };
            let effects = self.commit(command).await?.data;
            if effects.len() != plans.len() {
                return Err(io::Error::other("the batch is out of date"));
            }
            for ((_, plan), effect) in plans.iter_mut().zip(effects) {
                match effect {
                    Effect::Nothing => {}
                    Effect::Stored => *plan = Plan::Answer(Answer::Stored),
                    Effect::NeedsCode => *plan = Plan::Answer(Answer::NeedsCode),
                }
            }
        }
        drop(admitted);
        if plans.iter().any(|(_, plan)| matches!(plan, Plan::Claim))
            && self.store.machine.has_ownerless_jobs()
        {
            let retention_ms = retention.as_millis().try_into().unwrap_or(u64::MAX);
            self.commit(Command::Sweep { now_ms, retention_ms }).await?;
        }
        if inherited_after.is_none() && plans.iter().all(|(_, plan)| matches!(plan, Plan::Answer(_))) {
            let answers = plans.into_iter().filter_map(|(_, plan)| plan.into_answer()).collect();
            return Ok(Receipt { answers, retention, ..Receipt::default() });
        }
        let (machine, life) = (self.store.machine.clone(), self.life.clone());
        blocking(move || {
            let receipt = Receipt { retention, ..Receipt::default() };
            let mut clerk = Clerk { jobs: machine.lookup(), asker, now_ms, receipt, bytes: 0 };
            for (job, plan) in plans {
                let answer = clerk.answer(job, plan)?;
                clerk.receipt.answers.push(answer);
            }
            inherited_after.map(|after| clerk.list_inherited(after)).transpose()?;
            if !clerk.receipt.owned.is_empty() {
                clerk.receipt.briefing = life.briefing.lock().clone();
            }
            Ok(clerk.receipt)
        })
        .await
    }

    /// Turns what there is no room for into a `Find`, so that it never reaches the log.
    fn screen(&self, work: &mut Work) -> (Vec<(JobId, Plan)>, Admitted<'_>) {
        let waiting = self.admitted_bytes.load(Ordering::Relaxed);
        let (used, limit) = (self.store.machine.used_bytes(), self.life.config.store_limit_bytes);
        let free = self.free_disk_bytes();
        let (mut taken, mut code_bytes, mut plans) = (0, size_of(&work.blobs), Vec::new());
        for request in &mut work.requests {
            let is_save = matches!(request, Request::Submit(..));
            let size = size_of(request) + if is_save { code_bytes } else { 0 };
            let total = waiting + taken + size;
            let left = free.saturating_sub(total * DISK_PER_BYTE);
            let plan = match request {
                Request::Submit(packed, naming) => {
                    let over_limit = (used + total > limit).then(|| format!(
                        "the store of saved jobs is full: it holds {used} of {limit} bytes, and the job needs {size}"
                    ));
                    let refusal = over_limit.or_else(|| (left < JOB_RESERVE_BYTES).then(|| full_disk(free)));
                    Plan::Save { user: packed.job.user.clone(), retry_of: naming.retry_of, refusal }
                }
                Request::Claim(_) => Plan::Claim,
                Request::Describe(_, subject) => Plan::Describe(subject.clone()),
                Request::End(..) | Request::Mark(..) if left < RESULT_RESERVE_BYTES => {
                    Plan::Answer(Answer::Later)
                }
                _ => Plan::Find,
            };
            match plan {
                Plan::Save { refusal: Some(_), .. } | Plan::Answer(_) => {
                    *request = Request::Find(request.job())
                }
                Plan::Save { .. } => (taken, code_bytes) = (taken + size, 0),
                Plan::Find | Plan::Claim | Plan::Describe(_) => taken += size,
            }
            plans.push((request.job(), plan));
        }
        if code_bytes > 0 {
            work.blobs.clear();
        }
        self.admitted_bytes.fetch_add(taken, Ordering::Relaxed);
        (plans, Admitted(&self.admitted_bytes, taken))
    }

    /// The most space that the leader and a majority all have. A replica that has not said may have any.
    fn free_disk_bytes(&self) -> u64 {
        let (own, raft_membership, free) =
            (self.store.free_bytes(), self.raft_membership(), self.free_bytes.lock());
        let most_have = |bytes: &u64| {
            is_majority(&raft_membership, |raft_node| free.get(&raft_node).is_none_or(|it| it >= bytes))
        };
        free.values().copied().chain([own]).filter(most_have).max().unwrap_or(0).min(own)
    }
}

/// Fills one receipt.
struct Clerk<'m> {
    jobs: Lookup<'m>,
    asker: PeerId,
    now_ms: u64,
    receipt: Receipt,
    bytes: u64,
}

impl Clerk<'_> {
    fn answer(&mut self, job: JobId, plan: Plan) -> Fallible<Answer> {
        let status = match plan {
            Plan::Answer(answer) => return Ok(answer),
            _ if self.bytes > RECEIPT_BYTES => return Ok(Answer::Later),
            Plan::Describe(ref subject) => {
                JobStatus::Described(self.jobs.describe(subject, self.now_ms)?.map(Box::new))
            }
            _ => self.jobs.status(job, self.now_ms, self.receipt.retention)?,
        };
        self.bytes += size_of(&status);
        match (plan, &status) {
            (Plan::Save { user, retry_of, refusal }, JobStatus::Unknown) => {
                if let Some(other) = self.jobs.job_of_key(job, &user)? {
                    let is_shared = other == job.for_user(&user);
                    return Ok(Answer::Status(if is_shared {
                        JobStatus::Shared
                    } else {
                        JobStatus::Retried(other)
                    }));
                }
                // With no refusal, the job that stood in its way has expired just now.
                let refusal = self.jobs.refusal_of_retry(job, &user, retry_of)?.or(refusal);
                return Ok(refusal.map_or(Answer::Later, |why| Answer::Status(JobStatus::Refused(why))));
            }
            // The answer to an earlier try may have been lost, so the asker may not be running it yet.
            (Plan::Save { .. } | Plan::Claim, JobStatus::Running { owner }) if *owner == self.asker => {
                self.jobs.pending(job)?.map(|pending| self.enclose(pending)).transpose()?;
            }
            _ => {}
        }
        Ok(Answer::Status(status))
    }

    fn list_inherited(&mut self, mut serial: u64) -> Fallible<()> {
        while self.bytes <= RECEIPT_BYTES
            && let Some((next, pending)) = self.jobs.next_inherited(self.asker, serial)?
        {
            serial = next;
            pending.map(|pending| self.enclose(pending)).transpose()?;
        }
        self.receipt.inherited_to = Some((serial, self.bytes > RECEIPT_BYTES));
        Ok(())
    }

    fn enclose(&mut self, mut pending: Pending) -> Fallible<()> {
        self.jobs.count_deadline(&mut pending, self.now_ms)?;
        for id in &pending.packed.blobs {
            if !self.receipt.blobs.iter().any(|blob| blob.id == *id) {
                let blob = self.jobs.code(*id)?;
                self.bytes += size_of(&blob);
                self.receipt.blobs.push(blob);
            }
        }
        self.bytes += size_of(&pending);
        self.receipt.owned.push(pending);
        Ok(())
    }
}
