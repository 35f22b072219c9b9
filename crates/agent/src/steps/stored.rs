//! `follow` through the store, into or out of a saved job.
//!
//! The store keeps no arbiter. So the arbiters of unread values go beside it, to whoever is to take them out, with a
//! loan that keeps the step armed. A followed result is not saved until somebody asks for it, so its readers all ask
//! the job's owner. Before that, every node is told, as anyone may ask the store for a result that is saved.

use hopstep_protocol::debug::{AgentMessage, Notice, Progress, StepId, Token};
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::JobStatus;
use hopstep_protocol::{JobId, ObjectId, PeerId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::objects;
use rustc_hash::FxHashMap;

use crate::runtime::{Alarm, Host, Running};
use crate::send::{notify, report, report_waiting, tell_agent};
use crate::steps::{claims, follow};
use crate::subscriptions;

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

/// A node that has just joined can read from the store before the arbiter has heard of it.
pub(crate) fn take_announcement(
    rt: &mut Runtime<impl Host>,
    job: JobId,
    id: ObjectId,
    arbiter: PeerId,
    is_followed: bool,
) {
    rt.agent.stored.hear(job, id, arbiter, is_followed);
    if is_followed {
        claims::claim_late(rt, id, arbiter);
    }
}

/// `to` is about to take these out of the store.
pub(crate) fn lend_beside_store(rt: &mut Runtime<impl Host>, to: PeerId, job: JobId, objects: Vec<ObjectId>) {
    let unread = objects.into_iter().filter_map(|id| Some((id, rt.objects.get(&id)?.debug.arbiter()?)));
    let arbiters: Vec<_> = unread.filter(|_| to != rt.me).collect();
    if !arbiters.is_empty() {
        arbiters.iter().for_each(|(id, _)| _ = objects::lend(rt, to, *id));
        tell_agent(rt, to, AgentMessage::Stored { job, arbiters });
    }
}

pub(crate) fn take_stored(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    job: JobId,
    arbiters: Vec<(ObjectId, PeerId)>,
) {
    let lent = arbiters.into_iter().map(|(id, arbiter)| (from, id, arbiter));
    rt.agent.stored.lent.entry(job).or_default().extend(lent);
}

/// Takes up the loans that came ahead of a job, just before its values are loaded, or else repays them.
pub(crate) fn settle_stored_loans(rt: &mut Runtime<impl Host>, job: JobId, is_loading: bool) {
    for (id, arbiter) in rt.agent.stored.heard_of(job) {
        if is_loading && rt.objects.outcome(id).is_none() {
            objects::keep(rt, id).debug.watch_mut().arbiter = Some(arbiter);
        }
        // Its gateway tells a client with each answer.
        if rt.me.is_guest() {
            rt.agent.stored.hear(job, id, arbiter, false);
        }
    }
    for (lender, id, arbiter) in rt.agent.stored.lent.remove(&job).unwrap_or_default() {
        if is_loading && !rt.peers.is_gone(arbiter) {
            let object = objects::keep(rt, id);
            if object.outcome.is_none() {
                object.debug.watch_mut().arbiter = Some(arbiter);
                if objects::take_loan(rt, id, lender) {
                    continue;
                }
            }
        }
        rt.send(lender, Message::Repay(id));
    }
}

/// A step that follows the top task's result goes on to the job's.
pub(crate) fn on_job_ended(rt: &mut Runtime<impl Host>, job: JobId) {
    if let Some(token) = claims::note_read(rt, job.0.result(0)) {
        follow::unfollow(rt, token.route.session, token.step);
        follow_stored(rt, job, job.result(), token);
        report(rt, token, Progress::DroppedUnread);
    }
}

/// The job's owner becomes the arbiter of a part of its result.
pub(crate) fn follow_stored(rt: &mut Runtime<impl Host>, job: JobId, id: ObjectId, token: Token) {
    if subscriptions::subscribe(rt, token.route) {
        objects::keep(rt, id).debug.watch_mut().read = false;
        objects::retain(rt, id);
        rt.agent.stored.followed.push((job, token, id));
        rt.agent.stored.announced.push((job, token, id));
        announce(rt, job, id, true);
        follow::set_tokens(rt, vec![id], token);
        report_waiting(rt, token, None, format!("somebody to ask for the result of saved job {job}"));
    }
}

fn announce(rt: &mut Runtime<impl Host>, job: JobId, object: ObjectId, is_followed: bool) {
    let mut nodes: Vec<_> = rt.peers.live.keys().copied().filter(|node| *node != rt.me).collect();
    nodes.sort_unstable();
    for node in nodes {
        tell_agent(rt, node, AgentMessage::FollowedInStore { job, object, arbiter: rt.me, is_followed });
    }
}

pub(crate) fn announce_to_newcomer(rt: &mut Runtime<impl Host>, node: PeerId) {
    for (job, _, object) in rt.agent.stored.announced.clone() {
        tell_agent(
            rt,
            node,
            AgentMessage::FollowedInStore { job, object, arbiter: rt.me, is_followed: true },
        );
    }
}

pub(crate) fn unfollow_stored(rt: &mut Runtime<impl Host>, session: PeerId, step: StepId) {
    let is_over = |token: Token| (token.route.session, token.step) == (session, step);
    let over = rt.agent.stored.announced.extract_if(.., |(_, token, _)| is_over(*token));
    for (job, _, object) in over.collect::<Vec<_>>() {
        announce(rt, job, object, false);
    }
    release_stored(rt, |_, token| is_over(token));
}

/// Before this node passes a saved result on to those who have asked the store through it.
fn name_arbiters_to_askers(rt: &mut Runtime<impl Host>, job: JobId) {
    let own = rt.agent.stored.announced.iter().filter(|it| it.0 == job).map(|it| (it.2, rt.me));
    for (object, arbiter) in own.chain(rt.agent.stored.heard_of(job)).collect::<Vec<_>>() {
        for client in rt.saved.finders(job).filter(|it| it.is_guest()).collect::<Vec<_>>() {
            tell_agent(rt, client, AgentMessage::FollowedInStore { job, object, arbiter, is_followed: true });
        }
    }
}

/// The session ends the step once it has no work left that could ask.
pub(crate) fn report_if_unasked(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    step: StepId,
    followed: &[ObjectId],
) {
    let mut stored = rt.agent.stored.followed.iter();
    let job = stored.find(|(_, it, _)| (it.route.session, it.step) == (session, step)).map(|it| it.0);
    let is_unasked = |it: &Running| it.has_result() && it.watchers.is_empty();
    let unasked = job.filter(|job| rt.saved.running(*job).is_some_and(is_unasked));
    // Whoever asked has given up, and the result is only kept in case they poll again.
    let kept = followed.iter().filter(|id| rt.timers.is_set(Alarm::Release(**id)));
    if let Some(job) = kept.filter_map(|id| JobId::with_result(*id)).chain(unasked).next() {
        notify(rt, session, Notice::Unasked(step, job));
    }
}

pub(crate) fn tell_if_working(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    id: u64,
    submitter: Option<Ticket>,
) {
    // An idle actor asks for nothing.
    let is_its =
        |spec: &hopstep_protocol::Spec, its| its == Some(session) && spec.call.options.life().is_none();
    let has_work = submitter.is_some_and(|it| rt.executor.is_working(it))
        || rt.executor.values().any(|it| is_its(&it.spec, it.debug.session()) && !it.given_up)
        || rt.owner.values().any(|owned| is_its(&owned.spec, owned.debug.session()));
    subscriptions::answer_broadcast(rt, session, Notice::HasWork(id, has_work));
}

pub(crate) fn is_result_followed(rt: &Runtime<impl Host>, job: JobId) -> bool {
    rt.agent.stored.followed.iter().any(|(other, ..)| *other == job)
}

fn release_stored(rt: &mut Runtime<impl Host>, is_over: impl Fn(JobId, Token) -> bool) {
    let over = rt.agent.stored.followed.extract_if(.., |(job, token, _)| is_over(*job, *token));
    for (.., id) in over.collect::<Vec<_>>() {
        objects::release(rt, id);
        rt.timers.set(Alarm::Jobs, rt.now);
    }
}

/// Before the job's watchers are told.
pub(crate) fn hand_out_stored(rt: &mut Runtime<impl Host>, job: JobId, status: &JobStatus) {
    if *status != JobStatus::Unknown {
        settle_stored_loans(rt, job, false);
    }
    let JobStatus::Done(result, _) = status else { return };
    name_arbiters_to_askers(rt, job);
    if !is_result_followed(rt, job) {
        return;
    }
    let followed = rt.agent.stored.followed.iter().filter(|(other, ..)| *other == job);
    let objects: Vec<_> = followed.map(|(.., id)| *id).collect();
    let watchers = rt.saved.running(job).map(|it| it.watchers.clone()).unwrap_or_default();
    if objects.contains(&job.result()) {
        objects::become_owner(rt, job.result());
        // An arbiter gives a step only to the reader of a value that it has.
        if !watchers.contains(&rt.me) {
            objects::load_stored(rt, result.objects.clone());
            objects::resolve(rt, job.result(), result.outcome.clone());
        }
    }
    watchers.into_iter().for_each(|watcher| lend_beside_store(rt, watcher, job, objects.clone()));
    release_stored(rt, |other, _| other == job);
}
