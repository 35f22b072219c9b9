//! A `Queue.get(timeout=)` waits for a call that any holder of the queue may yet make.
//!
//! So a private queue's actor goes at the pace of a holder that is paused, or waits for a pause. No other actor does,
//! as its sleeps would stand still too, and a step over one would wait for an unrelated stop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::{ActorNews, AttemptAt, Pace, Paced};
use hopstep_protocol::{PeerId, TaskId, Ticket};
use hopstep_runtime::view::actors::{instance_of, node_of, queues};
use hopstep_runtime::{DebugAttempt, Runtime};

use super::sharing::tell;
use super::{LAPSES_AFTER, REPEAT_EVERY, pace_of, set_pace};
use crate::Alarm;
use crate::runtime::Host;
use crate::send::set_alarm;

#[derive(Default)]
pub(super) struct Queues {
    /// Of each queue, the holders here that are held.
    held: BTreeMap<TaskId, Holders>,
    /// For each instance here: the paces of each peer's holders, and when those lapse.
    heard: BTreeMap<Ticket, BTreeMap<PeerId, (Vec<Paced>, Duration)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Holder {
    Attempt(Ticket),
    /// It has yet to be sent.
    Task(TaskId),
}

/// A holder's session and pace.
type Held = (PeerId, Paced);

/// Any number may wait for one pause. They all have one pace, and only that is told.
#[derive(Default)]
struct Holders {
    paces: BTreeMap<Holder, Held>,
    at_pace: BTreeMap<Held, BTreeSet<Holder>>,
    /// The node that was last told. The way to the queue is forgotten with its last handle here.
    told: Option<PeerId>,
}

impl Holders {
    /// Says whether a pace has come or gone.
    fn set(&mut self, holder: Holder, new: Option<Held>) -> bool {
        let old = match new {
            Some(new) => self.paces.insert(holder, new),
            None => self.paces.remove(&holder),
        };
        if old == new {
            return false;
        }
        let has_gone = old.is_some_and(|old| {
            let others = self.at_pace.entry(old).or_default();
            others.remove(&holder);
            others.is_empty() && self.at_pace.remove(&old).is_some()
        });
        let has_come = new.is_some_and(|new| {
            let others = self.at_pace.entry(new).or_default();
            others.insert(holder) && others.len() == 1
        });
        has_gone || has_come
    }
}

#[cold]
pub(super) fn on_paced(rt: &mut Runtime<impl Host>, holder: Ticket) {
    let attempt = &rt.executor[&holder];
    let grants = attempt.worker().and_then(|worker| rt.workers.get(&worker)).map(|it| &it.grants);
    let holds = |queue: &TaskId| {
        let handle = queue.result(0);
        grants.is_some_and(|it| it.contains_key(&handle)) || attempt.given_refs().any(|id| id == handle)
    };
    Vec::from_iter(queues(rt).filter(holds))
        .into_iter()
        .for_each(|queue| report(rt, Holder::Attempt(holder), queue));
}

/// A task that waits for its arguments holds the queues that it has been given.
pub(crate) fn on_task_paced(rt: &mut Runtime<impl Host>, task: TaskId) {
    let call = &rt.owner[&task].spec.call;
    let in_values = call.deps.iter().filter_map(|id| rt.objects.outcome(*id)).flat_map(|it| it.refs());
    let given = call.args.refs.iter().chain(in_values);
    let holds =
        |queue: &TaskId| call.options.callee() == Some(*queue) || given.clone().any(|id| id.0 == *queue);
    Vec::from_iter(queues(rt).filter(holds))
        .into_iter()
        .for_each(|queue| report(rt, Holder::Task(task), queue));
}

fn held(rt: &Runtime<impl Host>, holder: Holder) -> Option<Held> {
    let (session, paced) = match holder {
        Holder::Attempt(ticket) => {
            (rt.executor.get(&ticket).filter(|it| !it.given_up)?.debug.lane()?, pace_of(rt, ticket))
        }
        Holder::Task(task) => {
            let state = rt.owner.get(&task).filter(|it| it.peer().is_none())?.debug.record.as_ref()?;
            (state.marker.as_ref().filter(|it| !it.passive)?.route.session, state.hold.of_result())
        }
    };
    (paced.pace == Pace::Paused).then_some((session, paced))
}

fn report(rt: &mut Runtime<impl Host>, holder: Holder, queue: TaskId) {
    let new = held(rt, holder);
    let all = &mut rt.agent.actors.queues.held;
    if (new.is_some() || all.contains_key(&queue)) && all.entry(queue).or_default().set(holder, new) {
        tell_paces(rt, queue);
    }
}

fn tell_paces(rt: &mut Runtime<impl Host>, queue: TaskId) {
    let holders = &rt.agent.actors.queues.held[&queue];
    let (paces, node) =
        (Vec::from_iter(holders.at_pace.keys().copied()), node_of(rt, queue).or(holders.told));
    rt.agent.actors.queues.held.entry(queue).and_modify(|it| it.told = node);
    if paces.is_empty() {
        rt.agent.actors.queues.held.remove(&queue);
    } else {
        set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    }
    if let Some(node) = node {
        tell(rt, node, queue, ActorNews::Holders(paces));
    }
}

pub(super) fn hear(rt: &mut Runtime<impl Host>, from: PeerId, queue: TaskId, held: Vec<Held>) {
    let Some(instance) = instance_of(rt, queue) else { return };
    let lane = rt.executor[&instance].debug.lane();
    let paces = held.into_iter().filter(|(session, _)| lane == Some(*session)).map(|(_, pace)| pace);
    let heard = rt.agent.actors.queues.heard.entry(instance).or_default();
    heard.insert(from, (paces.collect(), rt.now + LAPSES_AFTER));
    review(rt, instance);
}

pub(super) fn review(rt: &mut Runtime<impl Host>, instance: Ticket) {
    let Some(mut heard) = rt.agent.actors.queues.heard.remove(&instance) else { return };
    let is_private = rt.executor.is_working(instance) && rt.executor[&instance].debug.lane().is_some();
    heard.retain(|peer, (paces, lapses_at)| {
        is_private && !rt.peers.is_gone(*peer) && !paces.is_empty() && rt.now < *lapses_at
    });
    // A holder that waits for the queue passes its pace back.
    let at = AttemptAt { peer: rt.me, ticket: instance };
    let paces = heard.values().flat_map(|(paces, _)| paces).filter(|it| !it.trail.has_come_back_to(at));
    set_pace(rt, instance, paces.copied().max().unwrap_or_default());
    if !heard.is_empty() {
        rt.agent.actors.queues.heard.insert(instance, heard);
        set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    }
}

pub(super) fn look_again(rt: &mut Runtime<impl Host>) {
    for (queue, mut holders) in std::mem::take(&mut rt.agent.actors.queues.held) {
        // A holder can end with no word, and one that has not is enough for its pace.
        for pace in Vec::from_iter(holders.at_pace.keys().copied()) {
            while let Some(&first) = holders.at_pace.get(&pace).and_then(BTreeSet::first)
                && held(rt, first) != Some(pace)
            {
                holders.set(first, held(rt, first));
            }
        }
        rt.agent.actors.queues.held.insert(queue, holders);
        tell_paces(rt, queue);
    }
    Vec::from_iter(rt.agent.actors.queues.heard.keys().copied()).into_iter().for_each(|it| review(rt, it));
}
