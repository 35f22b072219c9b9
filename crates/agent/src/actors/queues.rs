//! A `Queue.get(timeout=)` waits for a call that any holder of the queue may yet make.
//!
//! So a private queue's actor goes at the pace of a holder that is paused, or waits for a pause. No other actor does,
//! as its sleeps would stand still too, and a step over one would wait for an unrelated stop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::{ActorNews, AttemptAt, Holder, Pace, Paced};
use hopstep_protocol::{PeerId, TaskId, Ticket};
use hopstep_runtime::view::actors::{instance_of, node_of, queues};
use hopstep_runtime::{DebugAttempt, Runtime};

use super::sharing::tell;
use super::{pace_of, set_pace};
use crate::Alarm;
use crate::runtime::Host;
use crate::send::set_alarm;

/// A holder repeats its word, as the actor may have no place yet. It lapses, as the holder's machine may be lost.
pub(super) const REPEAT_EVERY: Duration = Duration::from_millis(100);
pub(super) const LAPSES_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Queues {
    /// The holders here that are held.
    held: BTreeSet<(Holder, TaskId)>,
    /// For each instance here.
    heard: BTreeMap<Ticket, Holders>,
}

/// Each one's pace, and when that lapses.
type Holders = BTreeMap<(PeerId, Holder), (Paced, Duration)>;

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

fn session_and_pace(rt: &Runtime<impl Host>, holder: Holder) -> Option<(PeerId, Paced)> {
    match holder {
        Holder::Attempt(ticket) => {
            Some((rt.executor.get(&ticket).filter(|it| !it.given_up)?.debug.lane()?, pace_of(rt, ticket)))
        }
        Holder::Task(task) => {
            let state = rt.owner.get(&task).filter(|it| it.peer().is_none())?.debug.record.as_ref()?;
            Some((state.marker.as_ref().filter(|it| !it.passive)?.route.session, state.hold.of_result()))
        }
    }
}

fn report(rt: &mut Runtime<impl Host>, holder: Holder, queue: TaskId) {
    let held = session_and_pace(rt, holder).filter(|(_, it)| it.pace == Pace::Paused);
    if held.is_some() {
        rt.agent.actors.queues.held.insert((holder, queue));
        set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    } else if !rt.agent.actors.queues.held.remove(&(holder, queue)) {
        return;
    }
    node_of(rt, queue).into_iter().for_each(|node| tell(rt, node, queue, ActorNews::Holder(holder, held)));
}

pub(super) fn hear(
    rt: &mut Runtime<impl Host>,
    holder: (PeerId, Holder),
    queue: TaskId,
    held: Option<(PeerId, Paced)>,
) {
    let Some(instance) = instance_of(rt, queue) else { return };
    let lane = rt.executor[&instance].debug.lane();
    let holders = rt.agent.actors.queues.heard.entry(instance).or_default();
    match held.filter(|(session, _)| lane == Some(*session)) {
        Some((_, pace)) => holders.insert(holder, (pace, rt.now + LAPSES_AFTER)),
        None => holders.remove(&holder),
    };
    review(rt, instance);
}

pub(super) fn review(rt: &mut Runtime<impl Host>, instance: Ticket) {
    let Some(mut holders) = rt.agent.actors.queues.heard.remove(&instance) else { return };
    let is_private = rt.executor.is_working(instance) && rt.executor[&instance].debug.lane().is_some();
    holders.retain(|_, (_, lapses_at)| is_private && rt.now < *lapses_at);
    // A holder that waits for the queue passes its pace back.
    let at = AttemptAt { peer: rt.me, ticket: instance };
    let paces = holders.values().map(|(pace, _)| *pace).filter(|it| !it.trail.has_come_back_to(at));
    set_pace(rt, instance, paces.max().unwrap_or_default());
    if !holders.is_empty() {
        rt.agent.actors.queues.heard.insert(instance, holders);
        set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    }
}

pub(crate) fn look_again(rt: &mut Runtime<impl Host>) {
    rt.agent.actors.queues.held.clone().into_iter().for_each(|(holder, queue)| report(rt, holder, queue));
    Vec::from_iter(rt.agent.actors.queues.heard.keys().copied()).into_iter().for_each(|it| review(rt, it));
}
