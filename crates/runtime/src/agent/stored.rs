//! `follow` through the store, into or out of a saved job.
//!
//! The store keeps no arbiter. So the arbiters of unread values go beside it, to whoever is to take them out, with a
//! loan that keeps the step armed. A followed result is not saved until somebody asks for it, so its readers all ask
//! the job's owner. Before that, every node is told, as anyone may ask the store for a result that is saved.

use hopstep_protocol::debug::{AgentMessage, Notice, StepId, Token};
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::JobStatus;
use hopstep_protocol::{JobId, ObjectId, PeerId};
use rustc_hash::FxHashMap;

use crate::saved::Running;
use crate::timers::Alarm;
use crate::{Host, Runtime};

#[derive(Default)]
pub struct Stored {
    /// What has been lent here ahead of a job or its result: the lender, the object and its arbiter.
    lent: FxHashMap<JobId, Vec<(PeerId, ObjectId, PeerId)>>,
    /// The followed parts of results that have yet to be saved. Each is held.
    followed: Vec<(JobId, Token, ObjectId)>,
    /// Those of which the other nodes have been told, until their steps end.
    announced: Vec<(JobId, Token, ObjectId)>,
    /// What other nodes have announced: the object, and its arbiter.
    heard: Vec<(JobId, ObjectId, PeerId)>,
}

impl Stored {
    pub fn is_empty(&self) -> bool {
        self.announced.is_empty() && self.heard.is_empty()
    }

    pub fn forget_arbiter(&mut self, peer: PeerId) {
        self.heard.retain(|(.., arbiter)| *arbiter != peer);
    }

    pub fn hear(&mut self, job: JobId, object: ObjectId, arbiter: PeerId, is_followed: bool) {
        self.heard.retain(|it| *it != (job, object, arbiter));
        self.heard.extend(is_followed.then_some((job, object, arbiter)));
    }

    fn heard_of(&self, job: JobId) -> Vec<(ObjectId, PeerId)> {
        self.heard.iter().filter(|it| it.0 == job).map(|&(_, object, arbiter)| (object, arbiter)).collect()
    }
}

impl<H: Host> Runtime<H> {
    /// `to` is about to take these out of the store.
    pub(crate) fn lend_beside_store(&mut self, to: PeerId, job: JobId, objects: Vec<ObjectId>) {
        let unread = objects.into_iter().filter_map(|id| Some((id, self.objects.get(&id)?.debug.arbiter()?)));
        let arbiters: Vec<_> = unread.filter(|_| to != self.me).collect();
        if !arbiters.is_empty() {
            arbiters.iter().for_each(|(id, _)| _ = self.lend(to, *id));
            self.tell_agent(to, AgentMessage::Stored { job, arbiters });
        }
    }

    pub(super) fn take_stored(&mut self, from: PeerId, job: JobId, arbiters: Vec<(ObjectId, PeerId)>) {
        let lent = arbiters.into_iter().map(|(id, arbiter)| (from, id, arbiter));
        self.agent.stored.lent.entry(job).or_default().extend(lent);
    }

    /// Takes up the loans that came ahead of a job, just before its values are unsealed, or else repays them.
    pub(crate) fn settle_stored_loans(&mut self, job: JobId, is_unsealing: bool) {
        for (id, arbiter) in self.agent.stored.heard_of(job) {
            if is_unsealing && self.outcome(id).is_none() {
                self.object_or_new(id, self.me).debug.watch_mut().arbiter = Some(arbiter);
            }
            // Its gateway tells a client with each answer.
            if self.me.is_guest() {
                self.agent.stored.hear(job, id, arbiter, false);
            }
        }
        for (lender, id, arbiter) in self.agent.stored.lent.remove(&job).unwrap_or_default() {
            if is_unsealing && !self.peers.is_gone(arbiter) {
                let object = self.object_or_new(id, self.me);
                if object.outcome.is_none() {
                    object.debug.watch_mut().arbiter = Some(arbiter);
                    if object.task.is_none() && object.lender.is_none() {
                        object.lender = Some(lender);
                        continue;
                    }
                }
            }
            self.send(lender, Message::Repay(id));
        }
    }

    /// A step that follows the top task's result goes on to the job's.
    pub(crate) fn debugger_job_ended(&mut self, job: JobId) {
        if let Some(token) = self.note_read(job.0.result(0)) {
            self.unfollow(token.route.session, token.step);
            self.follow_stored(job, job.result(), token);
        }
    }

    /// The job's owner becomes the arbiter of a part of its result.
    pub(super) fn follow_stored(&mut self, job: JobId, id: ObjectId, token: Token) {
        if self.subscribe(token.route) {
            self.object_or_new(id, self.me).debug.watch_mut().read = false;
            self.hold(id);
            self.agent.stored.followed.push((job, token, id));
            self.agent.stored.announced.push((job, token, id));
            self.announce(job, id, true);
            self.set_tokens(vec![id], token);
            self.report_waiting(token, None, format!("somebody to ask for the result of saved job {job}"));
        }
    }

    fn announce(&mut self, job: JobId, object: ObjectId, is_followed: bool) {
        let mut nodes: Vec<_> = self.peers.live.keys().copied().filter(|node| *node != self.me).collect();
        nodes.sort_unstable();
        for node in nodes {
            self.tell_agent(
                node,
                AgentMessage::FollowedInStore { job, object, arbiter: self.me, is_followed },
            );
        }
    }

    pub(super) fn unfollow_stored(&mut self, session: PeerId, step: StepId) {
        let is_over = |token: Token| (token.route.session, token.step) == (session, step);
        let over = self.agent.stored.announced.extract_if(.., |(_, token, _)| is_over(*token));
        for (job, _, object) in over.collect::<Vec<_>>() {
            self.announce(job, object, false);
        }
        self.release_stored(|_, token| is_over(token));
    }

    /// Before this node passes a saved result on to those who have asked the store through it.
    fn name_arbiters_to_askers(&mut self, job: JobId) {
        let own = self.agent.stored.announced.iter().filter(|it| it.0 == job).map(|it| (it.2, self.me));
        for (object, arbiter) in own.chain(self.agent.stored.heard_of(job)).collect::<Vec<_>>() {
            for client in self.saved.finders(job).filter(|it| it.is_guest()).collect::<Vec<_>>() {
                self.tell_agent(
                    client,
                    AgentMessage::FollowedInStore { job, object, arbiter, is_followed: true },
                );
            }
        }
    }

    /// The session ends the step once it has no work left that could ask.
    pub(super) fn report_if_unasked(&mut self, session: PeerId, step: StepId, followed: &[ObjectId]) {
        let mut stored = self.agent.stored.followed.iter();
        let job = stored.find(|(_, it, _)| (it.route.session, it.step) == (session, step)).map(|it| it.0);
        let is_unasked = |it: &mut Running| it.has_result() && it.watchers.is_empty();
        let unasked = job.filter(|job| self.saved.running_mut(*job).is_some_and(is_unasked));
        // Whoever asked has given up, and the result is only kept in case they poll again.
        let kept = followed.iter().filter(|id| self.timers.is_set(Alarm::Release(**id)));
        if let Some(job) = kept.filter_map(|id| JobId::with_result(*id)).chain(unasked).next() {
            self.notify(session, Notice::Unasked(step, job));
        }
    }

    pub(super) fn tell_if_working(&mut self, session: PeerId, id: u64) {
        let has_work = self.attempts.values().any(|it| it.debug.session() == Some(session) && !it.given_up)
            || self.owned.values().any(|owned| owned.debug.session() == Some(session));
        self.notify(session, Notice::HasWork(id, has_work));
    }

    pub(crate) fn is_result_followed(&self, job: JobId) -> bool {
        self.agent.stored.followed.iter().any(|(other, ..)| *other == job)
    }

    fn release_stored(&mut self, is_over: impl Fn(JobId, Token) -> bool) {
        let over = self.agent.stored.followed.extract_if(.., |(job, token, _)| is_over(*job, *token));
        for (.., id) in over.collect::<Vec<_>>() {
            self.release(id);
            self.timers.set(Alarm::Jobs, self.now);
        }
    }

    /// Before the job's watchers are told.
    pub(super) fn hand_out_stored(&mut self, job: JobId, status: &JobStatus) {
        if *status != JobStatus::Unknown {
            self.settle_stored_loans(job, false);
        }
        let JobStatus::Done(result) = status else { return };
        self.name_arbiters_to_askers(job);
        if !self.is_result_followed(job) {
            return;
        }
        let followed = self.agent.stored.followed.iter().filter(|(other, ..)| *other == job);
        let objects: Vec<_> = followed.map(|(.., id)| *id).collect();
        let watchers = self.saved.running_mut(job).map(|it| it.watchers.clone()).unwrap_or_default();
        if objects.contains(&job.result()) {
            // It may have been borrowed from a watcher, and two loans in a ring would never be repaid.
            self.object_or_new(job.result(), self.me).owner = self.me;
            self.repay_lender(job.result());
            // An arbiter gives a step only to the reader of a value that it has.
            if !watchers.contains(&self.me) {
                self.unseal(result.objects.clone());
                self.resolve(job.result(), result.outcome.clone());
            }
        }
        watchers.into_iter().for_each(|watcher| self.lend_beside_store(watcher, job, objects.clone()));
        self.release_stored(|other, _| other == job);
    }
}
