//! A pause in one of a client's waits must not let the next meet a deadline.
//!
//! A client has no clock, as its threads may serve unrelated callers. But while one thread makes one wait after
//! another, and the client does nothing else, each begins when the last would have ended.

use hopstep_protocol::debug::{Hold, Pace, ToTracer};
use hopstep_protocol::worker::RequestId;
use hopstep_protocol::{ObjectId, Ticket};
use hopstep_runtime::{DebugObject, Runtime};

use super::{arrival_for, clock_of, reader};
use crate::holds::pace::{TOLERANCE, Time, ZERO, duration, time};
use crate::runtime::Host;
use crate::send::{cancel_alarm, set_alarm, tell_tracer};
use crate::state::attempt_state;
use crate::{Alarm, credit, holds};

#[derive(Default)]
pub(super) struct Turns {
    /// The client's only request, unless it has done anything since.
    sole: Option<u64>,
    /// How late that ended.
    lag: Time,
    /// A request that is to come from the same thread.
    next: Option<RequestId>,
}

fn turns(rt: &mut Runtime<impl Host>, by: Ticket) -> Option<&mut Turns> {
    let state = rt.executor.debug_mut(by).filter(|_| by == Ticket::CLIENT)?.debug.record.as_mut()?;
    (!state.ordered).then_some(&mut state.time.turns)
}

pub(crate) fn expect_turn(rt: &mut Runtime<impl Host>, request: RequestId) {
    turns(rt, Ticket::CLIENT).into_iter().for_each(|it| it.next = Some(request));
}

/// What it launches or submits goes by the real time.
pub(crate) fn end_turns(rt: &mut Runtime<impl Host>, by: Ticket) {
    turns(rt, by).into_iter().for_each(|it| *it = Turns::default());
}

/// How late a new request begins, if it has the next turn. A result that nobody timed may have taken all of that.
pub(super) fn take_turn(rt: &mut Runtime<impl Host>, key: u64) -> Option<Time> {
    let Turns { lag, next, .. } = std::mem::take(turns(rt, rt.requests[&key].by)?);
    let (request, reader) = (&rt.requests[&key], reader(rt, Ticket::CLIENT));
    let is_next = lag > ZERO && next == Some(request.id) && !request.aside;
    (is_next && request.objects.iter().all(|id| arrival_for(rt, reader, *id).is_known)).then_some(lag)
}

/// For a request that has just been ordered.
pub(super) fn begin_turn(rt: &mut Runtime<impl Host>, key: u64) {
    let sole = (rt.requests.len() == 1).then_some(key);
    let (by, worker) = (rt.requests[&key].by, rt.requests[&key].worker);
    let Some(turns) = turns(rt, by) else { return };
    *turns = Turns { sole, ..Turns::default() };
    if sole.is_some() {
        tell_tracer(rt, worker, ToTracer::MayEndLate);
    }
}

/// For a request that has no turn. A client's record goes once nothing is left that a pause has touched, so the
/// client then works as if it had never had a session.
pub(super) fn forget_client_if_done(rt: &mut Runtime<impl Host>) {
    let is_plain = attempt_state(rt, Ticket::CLIENT)
        .is_some_and(|it| !it.ordered && it.hold == Hold::default() && it.parentless.is_empty());
    let is_alone = rt.agent.census.has_only_one() && rt.agent.sessions.is_empty();
    let is_watched = |id| rt.objects.get(&id).is_some_and(|it| it.debug.is_watched());
    if !is_plain || !is_alone || !rt.agent.unsettled.is_empty() || rt.agent.watched.is_some_and(is_watched) {
        return;
    }
    rt.agent.watched = rt.objects.all_debug_mut().find(|(_, it)| it.debug.is_watched()).map(|(id, _)| id);
    if rt.agent.watched.is_none() && rt.requests.values().all(|it| it.debug.record.is_none()) {
        rt.executor.debug_mut(Ticket::CLIENT).into_iter().for_each(|it| it.debug.record = None);
    }
}

pub(super) fn finish_turn(rt: &mut Runtime<impl Host>, by: Ticket, key: u64, lag: Time) {
    turns(rt, by).filter(|it| it.sole == Some(key)).into_iter().for_each(|it| it.lag = lag);
}

fn is_clockless(rt: &Runtime<impl Host>, by: Ticket) -> bool {
    by == Ticket::CLIENT && clock_of(rt, by).is_none()
}

/// It stops the timeouts of its event loop that are round this request, and no others.
pub(crate) fn tell_client_of_hold(rt: &mut Runtime<impl Host>, key: u64, is_held: bool) {
    if !is_clockless(rt, rt.requests[&key].by) {
        return;
    }
    cancel_alarm(rt, Alarm::LateAwait(key));
    let state = rt.requests.debug_mut(key).and_then(|it| it.debug.record.as_mut()).filter(|_| !is_held);
    let owed = state.map(|state| std::mem::take(&mut state.earlier_lag)).filter(|owed| *owed > ZERO);
    owed.into_iter().for_each(|owed| set_alarm(rt, Alarm::LateAwait(key), duration(owed)));
    let it = &rt.requests[&key];
    tell_tracer(rt, it.worker, ToTracer::Held { request: it.id, is_held: is_held || owed.is_some() });
}

/// A client's new `await` is held for as long as earlier pauses have made its result late.
pub(crate) fn hold_late_await(rt: &mut Runtime<impl Host>, key: u64, id: ObjectId) {
    let (request, lag) = (&rt.requests[&key], time(rt.now) - credit::arrival(rt, id).at);
    if is_clockless(rt, request.by) && request.aside && !request.timed && lag > TOLERANCE {
        rt.requests
            .debug_mut(key)
            .into_iter()
            .for_each(|it| it.debug.record.get_or_insert_default().earlier_lag = lag);
        if holds::object_pace(rt, id) != Pace::Paused {
            tell_client_of_hold(rt, key, false);
        }
    }
}

pub(crate) fn end_late_await(rt: &mut Runtime<impl Host>, key: u64) {
    if rt.requests.contains_key(&key) {
        tell_client_of_hold(rt, key, false);
    }
}
