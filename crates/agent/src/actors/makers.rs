//! An actor keeps its resources until its maker lets go of it. So a pause of that task holds them too.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::{ActorNews, AttemptAt, Pace, Paced};
use hopstep_protocol::{Call, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::actors::{instance_of, node_of};

use super::sharing::tell;
use super::{LAPSES_AFTER, REPEAT_EVERY, pace_of, resources};
use crate::Alarm;
use crate::runtime::Host;
use crate::send::set_alarm;

#[derive(Default)]
pub(super) struct Makers {
    /// The attempts here that are held, their actors, and the node that was last told.
    held: BTreeMap<(Ticket, TaskId), Option<PeerId>>,
    /// For each instance here: its held maker, that one's pace, and when this lapses.
    heard: BTreeMap<Ticket, (AttemptAt, Paced, Duration)>,
}

pub(crate) fn note_launch(rt: &mut Runtime<impl Host>, by: Ticket, call: &Call) {
    if call.options.life().is_some_and(|it| !it.is_detached) && !call.options.process().resources.is_empty() {
        let Some(maker) = rt.executor.debug_mut(by) else { return };
        let made = &mut maker.debug.past_mut().equipped_actors;
        made.retain(|actor| rt.owner.contains_key(actor));
        made.push(call.task);
    }
}

pub(super) fn on_paced(rt: &mut Runtime<impl Host>, maker: Ticket) {
    let made = rt.executor[&maker].debug.past.iter().flat_map(|it| it.equipped_actors.clone());
    Vec::from_iter(made).into_iter().for_each(|actor| report(rt, maker, actor));
}

fn report(rt: &mut Runtime<impl Host>, maker: Ticket, actor: TaskId) {
    let worker =
        rt.executor.get(&maker).filter(|it| !it.given_up).and_then(|it| rt.workers.get(&it.worker()?));
    let has_handle = worker.is_some_and(|it| it.grants.contains_key(&actor.result(0)));
    let pace = Some(pace_of(rt, maker)).filter(|it| has_handle && it.pace == Pace::Paused);
    let told = rt.agent.actors.makers.held.remove(&(maker, actor));
    let node = node_of(rt, actor).or(told.flatten());
    if pace.is_some() {
        rt.agent.actors.makers.held.insert((maker, actor), node);
        set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    } else if told.is_none() {
        return;
    }
    node.into_iter().for_each(|node| tell(rt, node, actor, ActorNews::Maker(maker, pace)));
}

pub(super) fn hear(
    rt: &mut Runtime<impl Host>,
    (peer, ticket): (PeerId, Ticket),
    actor: TaskId,
    pace: Option<Paced>,
) {
    let Some(instance) = instance_of(rt, actor) else { return };
    let heard = &mut rt.agent.actors.makers.heard;
    match pace {
        Some(pace) => heard.insert(instance, (AttemptAt { peer, ticket }, pace, rt.now + LAPSES_AFTER)),
        None => heard.remove(&instance),
    };
    set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    resources::review(rt);
}

pub(super) fn look_again(rt: &mut Runtime<impl Host>) {
    rt.agent.actors.makers.held.clone().into_keys().for_each(|(maker, actor)| report(rt, maker, actor));
    let is_over = |_: &Ticket, (maker, _, lapses_at): &mut (AttemptAt, Paced, Duration)| {
        *lapses_at <= rt.now || rt.peers.is_gone(maker.peer)
    };
    if rt.agent.actors.makers.heard.extract_if(.., is_over).count() > 0 {
        resources::review(rt);
    }
    if !rt.agent.actors.makers.heard.is_empty() {
        set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
    }
}

/// The pace at which an attempt comes to give up its resources.
pub(super) fn pace_of_holder(rt: &Runtime<impl Host>, holder: Ticket) -> Paced {
    pace_of(rt, holder).max(rt.agent.actors.makers.heard.get(&holder).map(|it| it.1).unwrap_or_default())
}
