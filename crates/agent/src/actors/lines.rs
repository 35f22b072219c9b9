//! Holds on the calls that have yet to be sent to an actor.
//!
//! Such a call waits for the actor to start, for room in its mailbox, and for its caller's earlier calls.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::{ActorNews, AgentMessage, Pace, Paced};
use hopstep_protocol::{PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::actors::route;

use super::release;
use super::sharing::{take_called, tell};
use crate::Alarm;
use crate::holds::Timed;
use crate::holds::pace::stands_still;
use crate::runtime::Host;
use crate::send::{set_alarm, tell_agent};
use crate::state::{TaskRecord, change_task};

/// Each debugged call stops its mailbox for a moment, and that must not cost a look at every call behind it. So a line
/// of more than this many rests between looks, unless a pause is in it.
const LONG_LINE: u32 = 256;
const REST_PER_CALL: Duration = Duration::from_micros(20);

/// It lasts only while something holds the actor or its calls.
#[derive(Default)]
pub(super) struct Line {
    is_unsettled: bool,
    rests_until: Duration,
    /// The pace of the actor's start, as that peer gave it, and as these were told it.
    heard: Option<(PeerId, Paced)>,
    told: BTreeMap<(PeerId, u64), Paced>,
    /// A call that is held in the mailbox.
    sent: Option<TaskId>,
    /// Those that have `TaskRecord::ahead`.
    held: Vec<TaskId>,
    /// The sessions whose calls the owner has been told of. `None` is unmarked work.
    reported: Vec<Option<PeerId>>,
}

fn change(rt: &mut Runtime<impl Host>, actor: TaskId) -> &mut Line {
    let line = rt.agent.actors.lines.entry(actor).or_default();
    if !std::mem::replace(&mut line.is_unsettled, true) {
        rt.agent.unsettled.push_back(Timed::Line(actor));
    }
    line
}

#[inline]
pub(crate) fn on_changed(rt: &mut Runtime<impl Host>, actor: TaskId) {
    if rt.agent.actors.lines.contains_key(&actor) {
        change(rt, actor);
    }
}

/// The pace of an actor's life or of a call has changed.
pub(crate) fn on_paced(rt: &mut Runtime<impl Host>, task: TaskId, pace: Pace) {
    let (callee, peer) = (rt.owner[&task].spec.call.options.callee(), rt.owner[&task].peer());
    let line = change(rt, callee.unwrap_or(task));
    if callee.and(peer).is_some() && pace != Pace::Normal {
        line.sent = Some(task);
    }
    if pace == Pace::Paused {
        line.rests_until = Duration::ZERO;
    }
}

pub(super) fn hear_start(rt: &mut Runtime<impl Host>, from: PeerId, actor: TaskId, pace: Paced) {
    let line = change(rt, actor);
    (line.heard, line.rests_until) = (Some((from, pace)), Duration::ZERO);
}

pub(super) fn report_caller(rt: &mut Runtime<impl Host>, actor: TaskId, by: Option<PeerId>) {
    let Some(line) = rt.agent.actors.lines.get_mut(&actor).filter(|it| !it.reported.contains(&by)) else {
        return;
    };
    line.reported.push(by);
    match line.heard {
        Some((source, _)) => tell(rt, source, actor, ActorNews::Called(by)),
        None => take_called(rt, actor, by),
    }
    if by.is_none() {
        release::look_again_soon(rt);
    }
}

/// Has the pauses released that hold the actor's start, or its mailbox.
pub(super) fn release_ahead(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let sent = rt.agent.actors.lines.get(&actor).and_then(|line| line.sent);
    if let Some((task, node)) = sent.and_then(|task| Some((task, rt.owner.get(&task)?.peer()?))) {
        tell_agent(rt, node, AgentMessage::Release(task.result(0)));
    }
    if route(rt, actor).is_some_and(|route| !route.has_place()) {
        report_caller(rt, actor, None);
    }
}

/// A start may be held by one pause after another.
pub(super) fn report_again(rt: &mut Runtime<impl Host>) {
    for actor in Vec::from_iter(rt.agent.actors.lines.keys().copied()) {
        change(rt, actor).reported.retain(Option::is_some);
    }
}

fn record(rt: &Runtime<impl Host>, task: TaskId) -> Option<&TaskRecord> {
    rt.owner.get(&task)?.debug.record.as_deref()
}

pub(crate) fn settle_line(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let Some(mut line) = rt.agent.actors.lines.remove(&actor) else { return };
    if rt.now < line.rests_until {
        set_alarm(rt, Alarm::Line(actor), line.rests_until - rt.now);
        rt.agent.actors.lines.insert(actor, Line { is_unsettled: false, ..line });
        return;
    }
    let route = route(rt, actor);
    let unplaced = route.filter(|route| !route.has_place());
    line.heard.take_if(|(from, _)| unplaced.and_then(|route| route.asked()) != Some(*from));
    line.sent.take_if(|task| rt.owner.get(task).is_none_or(|owned| owned.peer().is_none()));
    let life =
        record(rt, actor).map(|it| it.hold.of_result()).or(line.heard.map(|it| it.1)).unwrap_or_default();
    let start = unplaced.map(|_| life).unwrap_or_default();
    let mailbox =
        line.sent.and_then(|it| record(rt, it)).map(|it| it.reported.of_result()).unwrap_or_default();

    let mut paces = BTreeMap::from_iter(line.held.drain(..).map(|task| (task, Paced::default())));
    let (mut last, mut callers) = (None, Vec::new());
    let (mut length, mut slowest) = (0, life.max(mailbox));
    // A client's calls keep one order, though its threads may serve unrelated requests.
    let (mut clients_arguments, mut in_the_way) = (Vec::new(), Vec::new());
    for (by, task) in route.iter().flat_map(|route| route.unsent()) {
        let ahead = last.filter(|(caller, _)| *caller == by).map_or(start.max(mailbox), |(_, pace)| pace);
        last = Some((by, record(rt, task).map_or(ahead, |it| ahead.max(it.own_wait()))));
        (length, slowest) = (length + 1, last.map_or(slowest, |(_, pace)| pace.max(slowest)));
        if ahead.pace != Pace::Normal {
            paces.insert(task, ahead);
            line.held.push(task);
        }
        let session = rt.owner.get(&task).and_then(|owned| owned.debug.session());
        if stands_still(start.pace) && !callers.contains(&session) {
            callers.push(session);
        }
        if by == Ticket::CLIENT {
            if session.is_none() {
                in_the_way.append(&mut clients_arguments);
            }
            if record(rt, task).is_some_and(|it| it.arguments.slowest().pace == Pace::Paused) {
                clients_arguments.extend(&rt.owner[&task].spec.call.deps);
            }
        }
    }
    let askers = route.iter().flat_map(|route| route.askers()).map(|asker| (asker, start)).collect();
    let told = std::mem::replace(&mut line.told, askers);
    for &(asker, _) in line.told.keys().filter(|it| told.get(it).copied().unwrap_or_default() != start) {
        tell(rt, asker, actor, ActorNews::Starting(start));
    }
    for (task, pace) in paces {
        if record(rt, task).map(|it| it.ahead).unwrap_or_default() != pace {
            change_task(rt, task, |state| state.ahead = pace);
        }
    }
    let rests = length > LONG_LINE && slowest.pace != Pace::Paused;
    if rests {
        line.rests_until = rt.now + REST_PER_CALL * length;
    }
    if rests || slowest.pace != Pace::Normal {
        rt.agent.actors.lines.insert(actor, Line { is_unsettled: false, ..line });
        callers.into_iter().for_each(|session| report_caller(rt, actor, session));
    }
    if !in_the_way.is_empty() {
        release::release(rt, in_the_way);
    }
}
