//! A loop that polls makes more turns because of a pause, so its task's clock is set back by those.
//!
//! It waits for the refs that it has polled. One that polls none may be looking for what any of its descendants will do.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Pace, Turn};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor;
use hopstep_runtime::view::owner::OwnedState;

use super::{AttemptTime, begin_keeping_order, clock_of, reader, set_clock, spend_timeout};
use crate::holds::pace::{NEGLIGIBLE, TOLERANCE, Time, ZERO};
use crate::runtime::{Host, Owned};
use crate::send::{set_alarm, tell_agent};
use crate::state::{attempt_state, change_attempt};
use crate::{Alarm, actors, credit, holds};

/// After a resume, only this many children are looked at in each turn.
const MOST_CHILDREN: usize = 64;
/// Word of an ancestor's pause is repeated, and lapses, so that no fault can leave a loop's clock stopped.
const REPEAT_ABOVE: Duration = Duration::from_millis(100);
const ABOVE_LASTS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(super) struct Polls {
    /// The start of the turn that is under way.
    turn: Option<Began>,
    /// The last result that a poll found held.
    held: Option<ObjectId>,
    /// Until when an ancestor counts as paused.
    below_until: Duration,
}

impl AttemptTime {
    pub(super) fn come_near_pause(&mut self) -> &mut Polls {
        self.has_changed |= self.polls.is_none();
        self.polls.get_or_insert_default()
    }
}

#[derive(Clone, Copy)]
struct Began {
    at: Duration,
    reading: Time,
    /// As `Uncharged::unspent`.
    unspent: Time,
    is_in_pause: bool,
    has_polled: bool,
}

fn task_of(rt: &Runtime<impl Host>, id: ObjectId) -> Option<&Owned> {
    rt.owner.get(&rt.objects.get(&id)?.task?).map(|owned| &**owned)
}

/// Its task may be polling a paused child in turn.
fn is_behind_a_pause(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    let below = task_of(rt, id).and_then(|owned| Some(owned.debug.record.as_ref()?.hold.below));
    rt.objects.is_pending(id) && holds::object_pace(rt, id).max(below.unwrap_or_default()) == Pace::Paused
}

/// A task that polls a paused or late result gets a clock, and its worker then tells of its loops.
pub(crate) fn note_poll(rt: &mut Runtime<impl Host>, by: Ticket, id: ObjectId) {
    let can_have_clock = by != Ticket::CLIENT || clock_of(rt, by).is_some();
    let reading = clock_of(rt, by).unwrap_or_default().read(rt.now);
    let is_late = || {
        credit::earliest_pending(rt, reader(rt, by), &[id]).is_some_and(|(at, _)| at < reading - TOLERANCE)
    };
    if can_have_clock && (is_behind_a_pause(rt, id) || is_late()) {
        change_attempt(rt, by, |state| state.time.come_near_pause().held = Some(id));
        begin_keeping_order(rt, by);
    }
}

/// A paused attempt's timeout and deadline stand still. A descendant that polls for what it will do must not use them up.
pub(crate) fn watch_polls_below(rt: &mut Runtime<impl Host>, ticket: Ticket) -> Option<Duration> {
    attempt_state(rt, ticket)
        .filter(|it| !it.pauses.is_empty() && !rt.executor[&ticket].children.is_empty())?;
    let timeout = rt.executor[&ticket].spec.call.options.timeout;
    let limit = timeout.into_iter().chain(executor::time_left(rt, ticket)).min()?;
    set_alarm(rt, Alarm::PausedAbove(ticket), REPEAT_ABOVE);
    Some(limit)
}

pub(crate) fn tell_children_of_pause(rt: &mut Runtime<impl Host>, ticket: Ticket, limit: Option<Duration>) {
    let sent = |task: &TaskId| match rt.owner.get(task)?.state {
        OwnedState::Sent(executor) => Some((executor, *task)),
        _ => None,
    };
    let children = rt.executor.get(&ticket).into_iter().flat_map(|it| it.children.iter().take(MOST_CHILDREN));
    for (executor, task) in children.filter_map(sent).collect::<Vec<_>>() {
        tell_agent(rt, executor, AgentMessage::PausedAbove { task, limit });
    }
}

/// A task keeps to a limit of its own, unless the ancestor's would pass first.
pub(crate) fn hear_of_pause_above(
    rt: &mut Runtime<impl Host>,
    owner: PeerId,
    task: TaskId,
    limit: Option<Duration>,
) {
    let Some(ticket) = rt.executor.ticket_of(owner, task).filter(|it| clock_of(rt, *it).is_some()) else {
        return;
    };
    let (options, until) =
        (&rt.executor[&ticket].spec.call.options, rt.now + ABOVE_LASTS * u32::from(limit.is_some()));
    if options.timeout.into_iter().chain(options.deadline).all(|own| Some(own) > limit) {
        change_attempt(rt, ticket, |state| state.time.come_near_pause().below_until = until);
        tell_children_of_pause(rt, ticket, limit);
    }
}

/// A task from before the turn is the loop's work, and not its way of looking. So the wait for it counts.
pub(super) fn note_wait(rt: &mut Runtime<impl Host>, key: u64) {
    let request = &rt.requests[&key];
    let turn = attempt_state(rt, request.by).and_then(|state| state.time.polls?.turn);
    let Some(turn) = turn.filter(|turn| !turn.has_polled && !request.aside) else { return };
    if request.objects.iter().filter_map(|id| task_of(rt, *id)).any(|it| it.launched_at < turn.at) {
        change_attempt(rt, request.by, |state| state.time.come_near_pause().turn = None);
    }
}

pub(crate) fn note_turn(rt: &mut Runtime<impl Host>, ticket: Ticket, mut polled: Vec<ObjectId>, turn: Turn) {
    let (now, Some(state)) = (rt.now, attempt_state(rt, ticket)) else { return };
    let Some(Polls { turn: last, held, below_until }) = state.time.polls else { return };
    actors::pollers::note_polled(rt, ticket, &polled);
    let Some(state) = attempt_state(rt, ticket) else { return };
    let has_polled = !polled.is_empty();
    let mut is_in_pause = polled.iter().any(|id| is_behind_a_pause(rt, *id));
    let is_near_pause = state.children.slowest().pace == Pace::Paused
        || now < below_until
        || held.is_some_and(|id| is_behind_a_pause(rt, id));
    if !has_polled {
        is_in_pause = is_near_pause;
        let children = rt.executor[&ticket].children.iter().take(MOST_CHILDREN);
        polled.extend(children.map(|child| child.result(0)).chain(held));
    }
    let (reading, unspent) = (state.time.clock.read(now), state.time.uncharged.unspent(now));
    let mut next = Began { at: now, reading, unspent, is_in_pause, has_polled };
    let last = last.filter(|_| !turn.is_first).unwrap_or(next);
    // After the resume, a result may still be on its way to where the loop has got.
    let late = credit::earliest_pending(rt, reader(rt, ticket), &polled).map_or(reading, |(at, _)| at);
    let is_held = is_in_pause || last.is_in_pause;
    let spared = reading - if is_held { last.reading } else { late.max(last.reading) };
    if is_in_pause && spared > ZERO && spared <= NEGLIGIBLE {
        // Short turns are added up.
        return;
    }
    if spared > NEGLIGIBLE {
        let charged = spared - (unspent - last.unspent).clamp(ZERO, spared);
        if turn.is_spent {
            spend_timeout(rt, ticket, -charged);
        } else {
            next.reading -= spared;
            change_attempt(rt, ticket, |state| {
                state.time.latest = state.time.latest.min(Some(next.reading));
                state.time.guesses.doubt(spared);
            });
            set_clock(rt, ticket, next.reading);
            spend_timeout(rt, ticket, spared - charged);
        }
    }
    let is_over = !is_held && !is_near_pause && reading - late <= NEGLIGIBLE;
    change_attempt(rt, ticket, |state| {
        state.time.polls = (!is_over).then_some(Polls { turn: Some(next), held, below_until });
        state.time.has_changed |= is_over;
    });
}
