//! Finding a job's owner, and attaching to the job.

pub(crate) mod catches;
pub(crate) mod limits;
pub(crate) mod matches;
pub(crate) mod snapshots;
pub(crate) mod sweeps;

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::{Command, Due, Notice, Refusal, SweepTarget, Who};
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{JobRequest, JobStatus};
use hopstep_protocol::timing::ACK_WITHIN;
use hopstep_protocol::{JobId, PeerId, Role, TaskId};

use crate::engine::Engine;
use crate::engine::peer_waits::{Expect, Gathered, Heard};
use crate::limits::REVIEW_DOUBT_EVERY;
use crate::{Error, EventKind, Result};

type AfterOwner = Box<dyn FnOnce(&mut Engine, Result<Begun>) + Send>;

/// Which hops of an attach have reported. A child's report may overtake the one that names it.
pub(crate) struct Coverage {
    /// A peer that the session asked itself has no task.
    due: BTreeSet<(PeerId, Option<TaskId>)>,
    seen: BTreeSet<(PeerId, Option<TaskId>)>,
    /// Until the owner has reserved the job, any report is of another attach.
    pub is_early: bool,
}

impl Coverage {
    pub fn new(asked: impl IntoIterator<Item = PeerId>) -> Self {
        Self {
            due: asked.into_iter().map(|peer| (peer, None)).collect(),
            seen: BTreeSet::new(),
            is_early: false,
        }
    }

    pub fn add<'a>(&mut self, from: PeerId, task: Option<TaskId>, next: impl IntoIterator<Item = &'a Due>) {
        if self.is_early {
            return;
        }
        self.due.remove(&(from, task));
        self.seen.insert((from, task));
        let next = next.into_iter().map(|&(peer, task)| (peer, Some(task)));
        self.due.extend(next.filter(|hop| !self.seen.contains(hop)));
    }

    pub fn awaited(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.due.iter().map(|(peer, _)| *peer)
    }
}

/// An attach that the job's owner has not refused.
pub(crate) struct Begun {
    target: SweepTarget,
    /// When it was asked for, if someone is waiting for its answer.
    began: Option<Duration>,
    /// An error if the owner has no task of the job left.
    at_owner: Result<()>,
    /// Part of the job is on a machine that does not answer, and what lies below that was not reached.
    pub has_gaps: bool,
}

impl Engine {
    /// Finds the peer that owns the task after which `job` is named: it minted the id, unless the job is saved.
    pub(crate) fn locate(
        &mut self,
        job: JobId,
        then: impl FnOnce(&mut Self, Result<PeerId>) + Send + 'static,
    ) {
        let began = Some(self.now);
        let gone =
            move || Error::TaskFinished(format!("{job} has ended, or never was: its owner is not connected"));
        match job.client() {
            Some(peer) if self.peers.subscribers.contains(&peer) && !self.peers.is_lost(peer) => {
                then(self, Ok(peer))
            }
            Some(peer) if !peer.is_guest() => {
                let nodes: Vec<_> =
                    self.peers.live_nodes().filter(|node| job.0.may_be_minted_on(*node)).collect();
                if nodes.len() <= 1 {
                    return then(self, nodes.first().copied().ok_or_else(gone));
                }
                self.find_owner(job.0, nodes, move |engine, owner| then(engine, owner.ok_or_else(gone)));
            }
            Some(peer) => self.probe([peer], move |engine, gathered| {
                if !gathered.answers.is_empty() {
                    return then(engine, Ok(peer));
                }
                // The directory may lag behind a new client, so it only tells a silent one from one that left.
                engine.with_guests_within(engine.time_left(ACK_WITHIN, began), move |engine, guests| {
                    let has_left = guests.is_some_and(|guests| guests.iter().all(|guest| guest.peer != peer));
                    let silent = Error::MachineLost(format!("the client that owns {job} does not answer"));
                    then(engine, Err(if has_left { gone() } else { silent }));
                });
            }),
            None => {
                let gateway = self.peers.gateway;
                self.send(gateway, Message::JobRequest(JobRequest::Find(job)));
                self.gather([gateway], Expect::Job(job), ACK_WITHIN, move |engine, mut gathered| {
                    then(engine, saved_owner(job, gathered.answers.pop().map(|(_, heard)| heard)));
                });
            }
        }
    }

    pub(crate) fn find_owner(
        &mut self,
        task: TaskId,
        nodes: Vec<PeerId>,
        then: impl FnOnce(&mut Self, Option<PeerId>) + Send + 'static,
    ) {
        let (id, object) = (self.next_serial(), task.result(0));
        nodes.iter().for_each(|node| self.command(*node, Command::Describe { id, object }));
        self.gather(nodes, Expect::Owner(id), ACK_WITHIN, move |engine, gathered| {
            let owns = |heard: &Heard| matches!(heard, Heard::Notice(Notice::Object(_, Some(row))) if row.pending.is_some());
            then(engine, gathered.answers.iter().find(|it| owns(&it.1)).map(|it| it.0));
        });
    }

    pub(crate) fn attach(&mut self, job: JobId, then: impl FnOnce(&mut Self, Result<()>) + Send + 'static) {
        self.attach_at_owner(job, false, move |engine, begun| match begun {
            Ok(begun) => engine.finish_attach(begun, then),
            Err(error) => then(engine, Err(error)),
        });
    }

    /// The first half of an attach, which settles whose the job is and marks the tasks that still have a parent.
    pub(crate) fn attach_at_owner(
        &mut self,
        job: JobId,
        passive: bool,
        then: impl FnOnce(&mut Self, Result<Begun>) + Send + 'static,
    ) {
        self.attach_at_owner_since(self.now, job, passive, Box::new(then));
    }

    fn attach_at_owner_since(&mut self, since: Duration, job: JobId, passive: bool, then: AfterOwner) {
        if let Err(refusal) = self.limits.check(job) {
            return then(self, Err(refusal));
        }
        let target = SweepTarget::new(job, passive);
        let began = (!passive).then_some(since);
        // Only its owner knows whose job it is.
        let needs_no_leave = self.identity.role >= Role::Oncall;
        self.locate(job, move |engine, owner| match owner {
            Err(ended @ Error::TaskFinished(_)) if needs_no_leave => {
                let target = SweepTarget { is_ownerless: true, ..target };
                then(engine, Ok(Begun { target, began, at_owner: Err(ended), has_gaps: false }))
            }
            Err(error) => then(engine, Err(error)),
            Ok(owner) if job.client().is_some() && !owner.is_guest() => {
                let why = format!("{job} is a task's id; a job has the id of its top-level task");
                then(engine, Err(Error::Invalid(why)));
            }
            Ok(owner) => {
                // An attach that is under way may yet report an attempt that has failed since it began.
                if !engine.attaching.contains(&job) {
                    engine.retries.note_attach(job);
                }
                engine.command(owner, Command::Attach { job, passive });
                engine.attaching.extend((!passive).then_some(job));
                let expect = Expect::Attached(job, Coverage { is_early: !passive, ..Coverage::new([owner]) });
                let within = engine.time_left(ACK_WITHIN, began);
                engine.gather([owner], expect, within, move |engine, gathered| {
                    let target = SweepTarget { top: top_in(&gathered), ..target };
                    let (has_gaps, silent) = (!unreported([], &gathered).is_empty(), unreported([owner], &gathered));
                    engine.note_gaps(job, silent);
                    let has_begun = has_begun(&gathered);
                    let judged = engine.judge_attach(job, owner, passive, gathered);
                    // The order to go ahead is on its way, so the attach can no longer fail.
                    if judged.is_ok() && !has_begun {
                        let title = engine.peers.title(owner);
                        let detail = format!("{title} has not confirmed the attach, and job {job} may pass breakpoints until it does");
                        engine.event(EventKind::BreakpointsDropped, Some(job.0), None, detail);
                    }
                    if !passive {
                        engine.end_attaching(job, owner, judged.is_ok());
                    }
                    match judged {
                        Err(Error::TaskFinished(_)) if needs_no_leave && !owner.is_guest() => {
                            engine.attach_when_stored(since, job, passive, then)
                        }
                        Err(ended @ Error::TaskFinished(_)) if owner.is_guest() => {
                            then(engine, Ok(Begun { target, began, at_owner: Err(ended), has_gaps }))
                        }
                        judged => {
                            then(engine, judged.map(|()| Begun { target, began, at_owner: Ok(()), has_gaps }))
                        }
                    }
                });
            }
        });
    }

    /// A saved job has ended at its owner. Until its result is stored, the next owner would run it again, unmarked.
    fn attach_when_stored(&mut self, since: Duration, job: JobId, passive: bool, then: AfterOwner) {
        if self.now + 2 * REVIEW_DOUBT_EVERY < since + ACK_WITHIN {
            return self
                .after(REVIEW_DOUBT_EVERY, move |it| it.attach_at_owner_since(since, job, passive, then));
        }
        let why = format!("the control group has yet to store the result of job {job}, which may run again");
        then(self, Err(Error::MachineLost(why)));
    }

    /// A job lasts for as long as any of its tasks does, so the sweep can succeed where the owner had none.
    pub(crate) fn finish_attach(
        &mut self,
        Begun { target, began, at_owner, .. }: Begun,
        then: impl FnOnce(&mut Self, Result<()>) + Send + 'static,
    ) {
        let SweepTarget { job, passive, .. } = target;
        let judge = move |engine: &mut Self, found: std::result::Result<(), Refusal>| {
            if let (Ok(()), Err(taken @ Refusal::Taken { .. })) = (&at_owner, &found) {
                let detail = format!("part of job {job} is not debugged: {}", refused(job, taken.clone()));
                engine.event(EventKind::BreakpointsDropped, Some(job.0), None, detail);
            }
            let attached = at_owner.or_else(|ended| match found {
                Ok(()) => Ok(()),
                Err(Refusal::Finished) => Err(ended),
                Err(refusal) => Err(refused(job, refusal)),
            });
            if attached.is_ok() && !passive {
                engine.note_attached(job);
            } else if matches!(attached, Err(Error::Taken(_))) && !passive {
                engine.sweeps.refused.insert(job);
            }
            then(engine, attached);
        };
        self.sweep(target, began, Box::new(judge));
    }

    pub(crate) fn note_attached(&mut self, job: JobId) {
        if self.limits.check(job).is_ok() && self.attached.insert(job) {
            self.event(EventKind::Attached, Some(job.0), None, format!("attached to job {job}"));
        }
    }

    /// For a job that a `follow` has led into. `then` learns whether the session may not have it.
    pub(crate) fn attach_unasked(
        &mut self,
        job: JobId,
        then: impl FnOnce(&mut Self, Option<Error>) + Send + 'static,
    ) {
        self.attach(job, move |engine, attached| {
            let error = attached.err();
            if let Some(error) =
                error.as_ref().filter(|it| !matches!(it, Error::TaskFinished(_) | Error::Taken(_)))
            {
                let detail = format!("the rest of job {job} is not debugged: {error}");
                engine.event(EventKind::BreakpointsDropped, Some(job.0), None, detail);
            }
            then(engine, error);
        });
    }

    fn end_attaching(&mut self, job: JobId, owner: PeerId, has_succeeded: bool) {
        if let Some(index) = self.attaching.iter().position(|it| *it == job) {
            self.attaching.swap_remove(index);
        }
        if !has_succeeded && !self.attaching.contains(&job) {
            self.command(owner, Command::Confirm { job, is_wanted: false });
        }
    }

    fn judge_attach(&self, job: JobId, owner: PeerId, passive: bool, mut gathered: Gathered) -> Result<()> {
        let is_owners = |heard: &Heard| match heard {
            Heard::Notice(Notice::Attached { task: None, .. }) => passive,
            Heard::Notice(Notice::Reserved(_)) => !passive,
            _ => false,
        };
        let has_reported = gathered.answers.iter().any(|(_, heard)| is_owners(heard));
        match gathered.answers.pop() {
            Some((_, Heard::Notice(Notice::AttachRefused(_, refusal)))) => Err(refused(job, refusal)),
            // A hop that never reported is on a lost machine, and its retry carries the marker.
            _ if has_reported => Ok(()),
            _ if !owner.is_guest() && gathered.lost.is_empty() => Err(Error::MachineLost(format!(
                "the control group, which must record an attach to job {job}, does not answer"
            ))),
            _ => Err(Error::MachineLost(format!(
                "{}, which owns job {job}, does not answer",
                self.peers.title(owner)
            ))),
        }
    }
}

fn refused(job: JobId, refusal: Refusal) -> Error {
    match refusal {
        Refusal::Finished => Error::TaskFinished(format!("job {job} has ended")),
        Refusal::Ownerless => Error::TaskFinished(format!("job {job} is ending: its owner is not connected")),
        Refusal::Taken { session, user } => {
            Error::Taken(format!("job {job} is being debugged by {user}, in session {session}"))
        }
        Refusal::Forbidden { user } => Error::Forbidden(format!(
            "job {job} is {user}'s, and attaching to others' jobs needs the oncall role"
        )),
    }
}

fn has_begun(gathered: &Gathered) -> bool {
    gathered.answers.iter().any(|(_, heard)| matches!(heard, Heard::Notice(Notice::Attached { .. })))
}

/// The peers that were asked, or that a report names, and that have not reported.
fn unreported(asked: impl IntoIterator<Item = PeerId>, gathered: &Gathered) -> BTreeSet<PeerId> {
    let mut coverage = Coverage::new(asked);
    for (from, heard) in &gathered.answers {
        if let Heard::Notice(Notice::Attached { task, next, .. }) = heard {
            coverage.add(*from, *task, next);
        }
    }
    coverage.awaited().collect()
}

fn top_in(gathered: &Gathered) -> Option<Who> {
    gathered.answers.iter().find_map(|(_, heard)| match heard {
        Heard::Notice(Notice::Top(who)) => Some(who.clone()),
        _ => None,
    })
}

fn saved_owner(job: JobId, heard: Option<Heard>) -> Result<PeerId> {
    match heard {
        Some(Heard::Job(_, JobStatus::Running { owner })) => Ok(owner),
        Some(Heard::Job(_, JobStatus::Done(..))) => Err(Error::TaskFinished(format!("job {job} has ended"))),
        Some(Heard::Job(_, JobStatus::Outdated(why))) => Err(Error::MachineLost(why)),
        Some(_) => Err(Error::TaskFinished(format!("job {job} ended long ago, or never was"))),
        None => Err(Error::MachineLost(format!("the control group, which knows job {job}, does not answer"))),
    }
}
