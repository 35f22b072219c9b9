//! Waiting for peers to answer. Every such wait ends: by the answers, by the peers' loss, or by a deadline.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::{Admin, Command, Notice, Stray};
use hopstep_protocol::saved::JobStatus;
use hopstep_protocol::timing::{ACK_WITHIN, ATTACH_WITHIN, SHORTEST_ATTACH_WAIT};
use hopstep_protocol::{Guest, JobId, PeerId, TaskId};

use crate::engine::Engine;
use crate::engine::attach::Coverage;
use crate::{Output, StopKey};

/// Listing this job costs a peer nothing, and shows that it has handled all that was sent before.
const NO_JOB: JobId = JobId(TaskId { origin: 0, serial: 0 });

#[derive(Clone, Debug)]
pub(crate) enum Heard {
    Notice(Notice),
    Job(JobId, JobStatus),
    Guests(Vec<Guest>),
    Admin(Admin),
    Resumed(StopKey),
    Lost(StopKey),
    Dropped(Stray),
}

pub(crate) enum Expect {
    Configured(u64),
    Ended,
    Guarded(u64),
    Dropped(Stray),
    Tasks(u64),
    /// An `Answer` or an `Object`, from any peer, unless this stop is lost first.
    Answer(u64, Option<StopKey>),
    /// An `Object` from each peer, or from one that has its task.
    Owner(u64),
    Job(JobId),
    Guests,
    Description,
    Attached(JobId, Coverage),
    Swept(u64, Coverage),
    Spent(BTreeSet<StopKey>),
    Nothing,
}

/// What a message means to a wait.
enum Bearing {
    Unrelated,
    Partial,
    SenderDone,
    AllDone,
}

impl Expect {
    fn accept(&mut self, from: PeerId, heard: &Heard) -> Bearing {
        let all_if = |done| if done { Bearing::AllDone } else { Bearing::Partial };
        match (self, heard) {
            (Self::Configured(wanted), Heard::Notice(Notice::Configured(has))) if has >= wanted => {
                Bearing::SenderDone
            }
            (Self::Guarded(asked), Heard::Notice(Notice::Guarded(id))) if id == asked => Bearing::SenderDone,
            (Self::Dropped(asked), Heard::Dropped(stray)) if stray == asked => Bearing::SenderDone,
            (
                Self::Tasks(asked),
                Heard::Notice(Notice::Tasks(id, _) | Notice::HasWork(id, _) | Notice::Descendants(id, _)),
            ) if id == asked => Bearing::SenderDone,
            (Self::Ended, Heard::Notice(Notice::Ended))
            | (Self::Description, Heard::Admin(Admin::Description { .. })) => Bearing::SenderDone,
            (Self::Answer(asked, _), Heard::Notice(Notice::Answer(id, _) | Notice::Object(id, _)))
                if id == asked =>
            {
                Bearing::AllDone
            }
            (Self::Answer(_, Some(stop)), Heard::Lost(key)) if key == stop => Bearing::AllDone,
            (Self::Owner(asked), Heard::Notice(Notice::Object(id, row))) if id == asked => {
                if row.as_ref().is_some_and(|row| row.pending.is_some()) {
                    Bearing::AllDone
                } else {
                    Bearing::SenderDone
                }
            }
            (Self::Job(asked), Heard::Job(job, _)) if job == asked => Bearing::AllDone,
            (Self::Guests, Heard::Guests(_)) => Bearing::AllDone,
            (Self::Attached(asked, _), Heard::Notice(Notice::AttachRefused(job, _))) if job == asked => {
                Bearing::AllDone
            }
            (Self::Attached(asked, coverage), Heard::Notice(Notice::Attached { job, task, next }))
                if job == asked =>
            {
                coverage.add(from, *task, next);
                Bearing::Partial
            }
            (Self::Attached(asked, coverage), Heard::Notice(Notice::Reserved(job))) if job == asked => {
                coverage.is_early = false;
                Bearing::Partial
            }
            (Self::Attached(asked, _), Heard::Notice(Notice::Top(who))) if who.task == asked.0 => {
                Bearing::Partial
            }
            (Self::Swept(asked, coverage), Heard::Notice(Notice::Swept(id, jobs))) if id == asked => {
                let next = jobs.iter().flat_map(|(_, tasks)| tasks.iter().flatten());
                coverage.add(from, None, next);
                Bearing::Partial
            }
            (Self::Swept(_, coverage), Heard::Notice(Notice::Attached { task: Some(task), next, .. })) => {
                coverage.add(from, Some(*task), next);
                Bearing::Partial
            }
            (Self::Spent(keys), Heard::Resumed(key) | Heard::Lost(key)) if keys.contains(key) => {
                keys.remove(key);
                all_if(keys.is_empty())
            }
            _ => Bearing::Unrelated,
        }
    }
}

/// How a wait ended.
#[derive(Default)]
pub(crate) struct Gathered {
    pub answers: Vec<(PeerId, Heard)>,
    /// Peers that were lost or went quiet before they answered.
    pub lost: Vec<PeerId>,
}

type Then = Box<dyn FnOnce(&mut Engine, Gathered) + Send>;

pub(crate) struct PeerWait {
    pub waiting: BTreeSet<PeerId>,
    pub deadline: Duration,
    expect: Expect,
    gathered: Gathered,
    then: Then,
}

impl Engine {
    /// Calls `then` from `settle`, once each of `peers` has answered or is lost, or after `within`.
    pub(crate) fn gather(
        &mut self,
        peers: impl IntoIterator<Item = PeerId>,
        expect: Expect,
        within: Duration,
        then: impl FnOnce(&mut Self, Gathered) + Send + 'static,
    ) {
        let (lost, waiting): (Vec<_>, Vec<_>) = peers.into_iter().partition(|peer| self.peers.is_lost(*peer));
        self.peer_waits.push(PeerWait {
            waiting: waiting.into_iter().collect(),
            deadline: self.now + within,
            expect,
            gathered: Gathered { answers: Vec::new(), lost },
            then: Box::new(then),
        });
    }

    /// What an attach has left for its next wait. The time that this process was frozen does not count.
    pub(crate) fn time_left(&self, longest: Duration, began: Option<Duration>) -> Duration {
        let spent = began.map_or(Duration::ZERO, |began| self.now - began.max(self.peers.woke));
        ATTACH_WITHIN.saturating_sub(spent).clamp(SHORTEST_ATTACH_WAIT, longest)
    }

    pub(crate) fn after(&mut self, delay: Duration, then: impl FnOnce(&mut Self) + Send + 'static) {
        self.gather([self.me], Expect::Nothing, delay, |engine, _| then(engine));
    }

    /// Asks each peer for its part of a job, or for its top-level tasks.
    pub(crate) fn list(
        &mut self,
        questions: BTreeSet<(PeerId, Option<JobId>)>,
        then: impl FnOnce(&mut Self, Gathered) + Send + 'static,
    ) {
        let id = self.next_serial();
        for &(peer, job) in &questions {
            self.command(peer, Command::List { id, job });
        }
        self.gather(questions.into_iter().map(|(peer, _)| peer), Expect::Tasks(id), ACK_WITHIN, then);
    }

    /// Finds out whether the peers answer now, which having heard from them lately does not prove.
    pub(crate) fn probe(
        &mut self,
        peers: impl IntoIterator<Item = PeerId>,
        then: impl FnOnce(&mut Self, Gathered) + Send + 'static,
    ) {
        self.list(peers.into_iter().map(|peer| (peer, Some(NO_JOB))).collect(), then);
    }

    /// `then` gets `None` if the directory did not come in time.
    pub(crate) fn with_guests(&mut self, then: impl FnOnce(&mut Self, Option<Vec<Guest>>) + Send + 'static) {
        self.with_guests_within(ACK_WITHIN, then);
    }

    pub(crate) fn with_guests_within(
        &mut self,
        within: Duration,
        then: impl FnOnce(&mut Self, Option<Vec<Guest>>) + Send + 'static,
    ) {
        self.outputs.push_back(Output::ListGuests);
        self.gather([self.me], Expect::Guests, within, |engine, mut gathered| match gathered.answers.pop() {
            Some((_, Heard::Guests(guests))) => then(engine, Some(guests)),
            _ => then(engine, None),
        });
    }

    pub(crate) fn hear(&mut self, from: PeerId, heard: Heard) {
        for peer_wait in self.peer_waits.iter_mut().filter(|peer_wait| !peer_wait.waiting.is_empty()) {
            match peer_wait.expect.accept(from, &heard) {
                Bearing::Unrelated => continue,
                Bearing::SenderDone if !peer_wait.waiting.remove(&from) => continue,
                Bearing::Partial | Bearing::SenderDone => {}
                Bearing::AllDone => peer_wait.waiting.clear(),
            }
            peer_wait.gathered.answers.push((from, heard.clone()));
        }
    }

    pub(crate) fn stop_waiting_for(&mut self, peer: PeerId) {
        for peer_wait in &mut self.peer_waits {
            if peer_wait.waiting.remove(&peer) {
                peer_wait.gathered.lost.push(peer);
            }
        }
    }

    fn is_over(&self, peer_wait: &PeerWait) -> bool {
        let is_covered = match &peer_wait.expect {
            Expect::Attached(_, coverage) | Expect::Swept(_, coverage) => {
                coverage.awaited().all(|peer| self.peers.is_lost(peer))
            }
            _ => false,
        };
        is_covered || peer_wait.waiting.is_empty() || peer_wait.deadline <= self.now
    }

    pub(crate) fn finish_peer_waits(&mut self) {
        while let Some(index) = self.peer_waits.iter().position(|peer_wait| self.is_over(peer_wait)) {
            let peer_wait = self.peer_waits.remove(index);
            (peer_wait.then)(self, peer_wait.gathered);
        }
    }
}
