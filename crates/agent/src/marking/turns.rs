//! A few marked siblings take turns on one warm node, as each new node would cost a worker's start.
//!
//! The wait is the debugger's time, so it stops their clocks. If the task in front is long or pauses, they spread after
//! all, and this owner never has the session's tasks wait again. See journal/1111-what-a-session-starts.md.

use std::time::Duration;

use hopstep_protocol::debug::Pace;
use hopstep_protocol::{PeerId, TaskId};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::owner::OwnedState;

use crate::Alarm;
use crate::marking::warm_nodes;
use crate::runtime::Host;
use crate::send::set_alarm;
use crate::state::change_task;
use crate::steps::{follow, halt};

/// Time for a worker to start on a busy machine, and run a few short tasks.
pub const PATIENCE: Duration = Duration::from_millis(150);
/// For all that ends a wait but the result in front: a pause there, a step, a lost node, the session's end.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A wider fan-out is worth more workers.
const MOST_WAITING: usize = 4;

#[derive(Default)]
pub struct Turn {
    pub is_awaited: bool,
    until: Option<Duration>,
}

/// Whether a task that is ready is kept back for now.
pub(crate) fn waits_for_turn(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let Some(session) = session_to_wait_in(rt, task) else { return false };
    let mut line: Vec<_> = waiting(rt, session).collect();
    if line.len() == MOST_WAITING {
        return false;
    }
    line.push(task);
    rt.agent.sessions.entry(session).and_modify(|it| it.warm_nodes.line = line);
    let until = rt.now + PATIENCE;
    change_task(rt, task, |state| {
        state.turn = Turn { is_awaited: true, until: state.turn.until.or(Some(until)) }
    });
    set_alarm(rt, Alarm::Turn(task), LOOK_EVERY);
    true
}

fn session_to_wait_in(rt: &Runtime<impl Host>, task: TaskId) -> Option<PeerId> {
    let owned = rt.owner.get(&task)?;
    let (state, options) = (owned.debug.record.as_ref()?, &owned.spec.call.options);
    let marker = state.marker.as_ref().filter(|it| !it.passive && it.step.is_none() && it.version == 0)?;
    let may_go_anywhere = options.spread && options.node.is_none() && options.milli_cpus <= 1000;
    let is_new = owned.attempt == 1 && owned.state == OwnedState::Ready;
    let in_front =
        rt.owner[&warm_nodes::task_on_only_node(rt, marker.route.session)?].debug.record.as_ref()?;
    let waits = may_go_anywhere
        && options.actor().is_none()
        && is_new
        && rt.slots > 0
        && state.turn.until.is_none_or(|until| rt.now < until)
        && in_front.reported.below != Pace::Paused
        && !follow::has_followed_argument(rt, task);
    waits.then_some(marker.route.session)
}

fn waiting(rt: &Runtime<impl Host>, session: PeerId) -> impl Iterator<Item = TaskId> {
    let line = rt.agent.sessions.get(&session).into_iter().flat_map(|it| &it.warm_nodes.line);
    line.copied().filter(|task| is_waiting(rt, *task))
}

fn is_waiting(rt: &Runtime<impl Host>, task: TaskId) -> bool {
    rt.owner.get(&task).and_then(|it| it.debug.record.as_ref()).is_some_and(|it| it.turn.is_awaited)
}

pub(crate) fn look_at_turn(rt: &mut Runtime<impl Host>, task: TaskId) {
    match session_to_wait_in(rt, task) {
        _ if !is_waiting(rt, task) => {}
        Some(_) => set_alarm(rt, Alarm::Turn(task), LOOK_EVERY),
        None => halt::open_gates(rt, task, |state| state.turn.is_awaited = false),
    }
}

/// A task's attempt has ended, which may be the one in front.
pub(crate) fn pass_turn_on(rt: &mut Runtime<impl Host>, ended: TaskId) {
    let session = rt.owner.get(&ended).and_then(|it| it.debug.session());
    if let Some(next) = session.and_then(|it| waiting(rt, it).next()) {
        halt::open_gates(rt, next, |state| state.turn.is_awaited = false);
    }
}
