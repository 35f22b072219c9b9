//! A stop is shown only once its hold has passed every ancestor's machine.
//!
//! Otherwise a machine that failed just after the engineer saw the stop could take the hold with it, and the
//! timers above it would run. A probe follows the hold up the tree, and the last node on the way answers.
//! That is the first whose own hold is known to have passed, which for most steps is the stop's own.
//! A child that `into` has picked needs none either, as its owner says so behind the `Run`
//! (journal/2801-five-crossings-for-into.md).

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Hold, Notice, Pace, Paused, ProbeId, Stopped};
use hopstep_protocol::{PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;

use crate::runtime::Host;
use crate::send::{cancel_alarm, relay, set_alarm, tell_agent};
use crate::state::{attempt_state, change_task, route_of};
use crate::steps::permits;
use crate::subscriptions::leases;
use crate::{Alarm, actors, marking};

/// An ancestor that is silent for this long does not keep a stop from being shown.
pub(crate) const PROBE_PATIENCE: Duration = Duration::from_millis(250);

/// A probe that waits for the turn's holds to be sent.
pub enum Probe {
    Own(Ticket),
    /// One that a task is to send out itself, once it has got to this node.
    ByReader {
        task: TaskId,
        node: PeerId,
    },
    /// One that the owner makes for a child that it has just sent to this node, if it need go no further.
    ForChild {
        task: TaskId,
        node: PeerId,
    },
    Passing {
        through: Option<Ticket>,
        origin: PeerId,
        id: ProbeId,
    },
}

pub(crate) fn show_when_held(rt: &mut Runtime<impl Host>, paused: Paused) {
    let id = rt.next_serial();
    probe_above(rt, paused.stop.ticket);
    rt.agent.unshown.insert(id, paused);
    set_alarm(rt, Alarm::Show(id), PROBE_PATIENCE);
}

pub(crate) fn probe_above(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    rt.agent.probes.push(Probe::Own(ticket));
}

/// For a task that is being sent. If a step is to land at its entry, its first report is known already.
pub(crate) fn hold_ahead_of_landing(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId) {
    let owned = &rt.owner[&task];
    let is_landing = owned.debug.marker().is_some_and(|it| it.step.is_some() && it.version == 0);
    if is_landing && owned.attempt == 1 && node != rt.me && owned.spec.call.options.actor().is_none() {
        change_task(rt, task, |state| state.reported = Hold::new(Pace::Stopped, Pace::Stopped));
        rt.agent.probes.push(Probe::ForChild { task, node });
    }
}

fn probe_for_child(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId) {
    let Some(owned) = rt.owner.get(&task) else { return };
    if owned.launcher.is_none_or(|parent| next_to_probe(rt, parent).is_none()) {
        tell_agent(rt, node, AgentMessage::HeldAbove(task));
    }
}

pub(crate) fn take_held_above(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId) {
    let Some(ticket) = rt.executor.ticket_of(owner, task) else { return };
    let state = rt.executor.debug_mut(ticket).and_then(|attempt| attempt.debug.record.as_mut());
    if state.is_some_and(|state| state.report.confirm_first()) {
        show_stops_of(rt, ticket);
    }
}

pub(crate) fn take_probe(rt: &mut Runtime<impl Host>, task: TaskId, origin: PeerId, id: ProbeId) {
    let through = rt.owner.get(&task).and_then(|owned| owned.launcher);
    rt.agent.probes.push(Probe::Passing { through, origin, id });
}

pub(crate) fn pass_probes_on(rt: &mut Runtime<impl Host>) {
    for probe in std::mem::take(&mut rt.agent.probes) {
        match probe {
            Probe::Own(ticket) => send_probe(rt, ticket),
            Probe::ByReader { task, node } => tell_agent(rt, node, AgentMessage::MayLand(task)),
            Probe::ForChild { task, node } => probe_for_child(rt, task, node),
            Probe::Passing { through, origin, id } => pass_probe(rt, through, origin, id),
        }
    }
}

fn send_probe(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(state) = rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut()) else {
        return;
    };
    let (id, was_probed) =
        (ProbeId { ticket, rises: state.report.rises }, std::mem::replace(&mut state.report.is_probed, true));
    if !was_probed || next_to_probe(rt, ticket).is_none() {
        pass_probe(rt, Some(ticket), rt.me, id);
    }
}

fn pass_probe(rt: &mut Runtime<impl Host>, through: Option<Ticket>, origin: PeerId, id: ProbeId) {
    match through.filter(|ticket| !is_in_a_ring(rt, *ticket)).and_then(|ticket| next_to_probe(rt, ticket)) {
        Some((owner, task)) => tell_agent(rt, owner, AgentMessage::Probe { task, origin, id }),
        None => tell_agent(rt, origin, AgentMessage::Probed(id)),
    }
}

/// A faulty peer can make a task its own ancestor here, and a probe would then keep this turn from ending.
fn is_in_a_ring(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let Some(attempt) = rt.executor.get(&ticket).filter(|it| it.owner == rt.me) else { return false };
    let parent = rt.owner.get(&attempt.known_as.0).and_then(|owned| rt.executor.get(&owned.launcher?));
    parent.is_some_and(|parent| parent.spec.depth >= attempt.spec.depth)
}

/// The attempt's owner and its name for the task, unless there is nothing to find out above it.
fn next_to_probe(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<(PeerId, TaskId)> {
    let attempt = rt.executor.get(&ticket)?;
    let is_confirmed = attempt_state(rt, ticket).is_some_and(|it| it.report.is_confirmed(rt.now));
    let is_last = is_confirmed || attempt.owner.is_guest() || rt.peers.is_gone(attempt.owner);
    (!is_last).then_some((attempt.owner, attempt.known_as.0))
}

pub(crate) fn take_probed(rt: &mut Runtime<impl Host>, ProbeId { ticket, rises }: ProbeId) {
    let state = rt.executor.debug_mut(ticket).and_then(|attempt| attempt.debug.record.as_mut());
    if state.is_some_and(|state| state.report.confirm(rises)) {
        show_stops_of(rt, ticket);
    }
}

/// Before any later word about the attempt, which the session could not place otherwise.
pub(crate) fn show_stops_of(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let own = rt.agent.unshown.iter().filter(|(_, paused)| paused.stop.ticket == ticket);
    for id in own.map(|(id, _)| *id).collect::<Vec<_>>() {
        show(rt, id);
    }
}

/// A later word on a stop must not overtake an earlier one.
pub(crate) fn show(rt: &mut Runtime<impl Host>, id: u64) {
    let Some(stop) = rt.agent.unshown.get(&id).map(|paused| paused.stop) else { return };
    let due = rt.agent.unshown.range(..=id).filter(|(_, paused)| paused.stop == stop);
    due.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| tell_of_pause(rt, id));
}

fn tell_of_pause(rt: &mut Runtime<impl Host>, id: u64) {
    let Some(paused) = rt.agent.unshown.remove(&id) else { return };
    cancel_alarm(rt, Alarm::Show(id));
    let ticket = paused.stop.ticket;
    if route_of(rt, ticket).is_some_and(|route| leases::passes_pause(rt, route.session, &paused)) {
        return;
    }
    let (Some(attempt), Some(who)) = (rt.executor.get(&ticket), marking::who(rt, ticket)) else { return };
    let (job, marker) = (attempt.spec.job, attempt.debug.marker());
    let account = marker.map_or(job, |it| it.account(job));
    let (origin, launchers) = (attempt.spec.call.options.origin.clone(), attempt.spec.lineage.clone());
    let (lineage, submitters, unattached) =
        marker.map(|it| (it.lineage.to_vec(), it.submitters.clone(), it.unattached)).unwrap_or_default();
    let callers =
        actors::marker_of(rt, paused.call).or(marker).map(|it| it.callers.clone()).unwrap_or_default();
    let method = actors::method_call(rt, paused.call);
    let served = paused.call.and_then(|call| rt.executor.get(&call));
    let labels = served.unwrap_or(attempt).spec.call.options.labels().clone();
    let has_more = rt.agent.unshown.values().any(|it| it.stop == paused.stop);
    route_of(rt, ticket).into_iter().for_each(|route| permits::tell_time(rt, route.session));
    let is_over_budget = attempt_state(rt, ticket).is_some_and(|state| state.is_over_budget);
    let stopped = Stopped {
        paused,
        who,
        job,
        account,
        lineage,
        submitters,
        origin,
        launchers,
        unattached,
        is_over_budget,
        has_more,
        callers,
        method,
        labels,
    };
    relay(rt, ticket, Notice::Paused(Box::new(stopped)));
}
