//! A fault is not taken out of time, even while the debugger is at work on an attempt.
//!
//! Set-up, conditions and slow tracing stop or slow an attempt's clock. A machine that stalls does none of that work,
//! so they earn credit only while its loop runs. Otherwise a stall would cost a racer nothing, and its rival all of it.
//!
//! What a runtime reads just after a stall of its own may have waited for all of that, which is then a fault's time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::Pace;
use hopstep_protocol::timing::LEASE;
use hopstep_protocol::{JobId, PeerId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor::AttemptState;

use super::{clock_of, is_future, order_of, set_clock};
use crate::Alarm;
use crate::holds::pace::{TOLERANCE, Time, ZERO, time};
use crate::runtime::Host;
use crate::send::{cancel_alarm, set_alarm};
use crate::state::{attempt_state, attempts_where, change_attempt};

/// The start of a stall is known to within this, while the debugger is at work here.
const BEAT: Duration = Duration::from_millis(20);
/// The same while an attempt has a clock, or a timeout is held. What this is out by is work that an adopted attempt is
/// not charged for. The runtime too sees a stall only by an alarm that is late.
const RUNNING_BEAT: Duration = Duration::from_millis(100);
/// The same at other times.
const SLOW_BEAT: Duration = Duration::from_secs(1);

/// The heartbeat runs only while a session is known here, a timeout has been held, or the debugger is at work.
#[derive(Default)]
pub struct Stalls {
    /// The attempts whose clocks only that work holds back.
    worked_on: BTreeSet<Ticket>,
    /// Those that have had clocks since the last beat, and the requests whose timeouts have been held.
    clocks: BTreeSet<Ticket>,
    timeouts: BTreeSet<u64>,
    last_beat: Duration,
    next_beat: Option<Duration>,
    /// When the last stall ended, and how long it was.
    last: (Duration, Time),
    /// The peers that do not answer, and when one last fell silent, answered again or was lost.
    silent: BTreeSet<PeerId>,
    last_silence: Duration,
    /// For how long the voters have not answered, in all, and whether they did not at the last beat.
    outages: Time,
    is_in_outage: bool,
}

impl Stalls {
    pub(super) fn outages(&self) -> Time {
        self.outages
    }

    pub(crate) fn note_silence(&mut self, peer: PeerId, goes_on: bool, now: Duration) {
        if goes_on {
            self.silent.insert(peer)
        } else {
            self.silent.remove(&peer)
        };
        self.last_silence = now;
    }
}

pub(crate) fn note_work_on(rt: &mut Runtime<impl Host>, ticket: Ticket, is_worked_on: bool) {
    let stalls = &mut rt.agent.stalls;
    if !is_worked_on {
        stalls.worked_on.remove(&ticket);
    } else if stalls.worked_on.insert(ticket) && stalls.worked_on.len() == 1 {
        beat(rt);
    }
}

pub(super) fn note_clock(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let stalls = &mut rt.agent.stalls;
    if stalls.next_beat.is_some() && stalls.clocks.insert(ticket) && stalls.clocks.len() == 1 {
        beat(rt);
    }
}

pub(crate) fn note_timeout(rt: &mut Runtime<impl Host>, key: u64) {
    let (is_timed, stalls) = (rt.requests.get(&key).is_some_and(|it| it.timed), &mut rt.agent.stalls);
    if is_timed && stalls.timeouts.insert(key) && stalls.timeouts.len() == 1 {
        beat(rt);
    }
}

/// Before any clock changes its pace, as what came in during a stall may be read before the alarm rings.
pub(crate) fn beat_if_due(rt: &mut Runtime<impl Host>) {
    if rt.agent.stalls.next_beat.map_or(!rt.agent.sessions.is_empty(), |due| due <= rt.now) {
        beat(rt);
    }
}

/// The length of a stall that may have kept a message waiting until now.
pub(crate) fn stall_just_ended(rt: &mut Runtime<impl Host>) -> Time {
    beat_if_due(rt);
    let (ended, length) = rt.agent.stalls.last;
    if time(rt.now - ended) <= TOLERANCE { length } else { ZERO }
}

/// Whether no fault is known to have cost the attempt any time. Any peer's silence may have held up a wait.
pub(crate) fn is_undisturbed(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    beat_if_due(rt);
    let Some((attempt, state)) = rt.executor.get(&ticket).zip(attempt_state(rt, ticket)) else {
        return false;
    };
    let stalls = &rt.agent.stalls;
    let have_all_answered = stalls.silent.is_empty() && stalls.last_silence <= attempt.arrived;
    // With no lease, it may have been in a `submit` that nobody could save.
    (attempt.waits == 0 || have_all_answered)
        && rt.host.has_lease()
        && stalls.last.0 <= attempt.arrived
        && state.time.timeline.lost - state.time.lost_at_start <= TOLERANCE
}

/// A sleep goes on through a stall, so what it has covered was not lost.
pub(crate) fn note_sleep(rt: &mut Runtime<impl Host>, ticket: Ticket, length: Duration, took: Duration) {
    beat_if_due(rt);
    let (now, Some(state)) = (rt.now, rt.executor.debug_mut(ticket).and_then(|it| it.debug.record.as_mut()))
    else {
        return;
    };
    let (began, stalled) = (now.saturating_sub(took), std::mem::replace(&mut state.time.stalled, now..now));
    let covered = began.saturating_add(length).min(stalled.end).saturating_sub(began.max(stalled.start));
    state.time.timeline.lost -= time(covered);
}

/// Whoever waits for the voters loses this time as it passes, since it may be adopted or time out before they answer.
fn count_outage(rt: &mut Runtime<impl Host>, outage: Time) {
    rt.agent.stalls.outages += outage;
    let submits = rt
        .saved
        .submits()
        .filter_map(|(by, job)| Some((by, attempt_state(rt, by)?.time.jobs.get(&job)?.real_time())));
    let waits = rt.requests.values().filter_map(|it| {
        let is_for_job = !it.aside && it.objects.iter().any(|id| JobId::with_result(*id).is_some());
        order_of(it).filter(|_| is_for_job && !is_future(it)).map(|order| (it.by, order.asked_at))
    });
    for (ticket, since) in submits.chain(waits).collect::<BTreeMap<_, _>>() {
        if ticket != Ticket::CLIENT && clock_of(rt, ticket).is_some_and(|it| it.pace == Pace::Normal) {
            let lost = outage.min(time(rt.now) - since);
            change_attempt(rt, ticket, |state| state.time.timeline.lost += lost);
        }
    }
}

fn beat(rt: &mut Runtime<impl Host>) {
    cancel_alarm(rt, Alarm::Beat);
    let has_lease = rt.host.has_lease();
    if has_lease {
        rt.agent.leases.held_at = rt.host.clock();
    }
    let stalls = &mut rt.agent.stalls;
    let outage = match (std::mem::replace(&mut stalls.is_in_outage, !has_lease), has_lease) {
        (true, _) if stalls.next_beat.is_some() => time(rt.now - stalls.last_beat),
        // They had been silent for as long as the lease lasted.
        (false, false) => time(LEASE),
        _ => ZERO,
    };
    if outage > ZERO {
        count_outage(rt, outage);
    }
    let mut clocks = std::mem::take(&mut rt.agent.stalls.clocks);
    clocks.retain(|ticket| rt.executor.is_working(*ticket) && clock_of(rt, *ticket).is_some());
    let mut timeouts = std::mem::take(&mut rt.agent.stalls.timeouts);
    timeouts.retain(|key| rt.requests.contains_key(key));
    let (now, stalls) = (rt.now, &mut rt.agent.stalls);
    stalls.worked_on.retain(|ticket| rt.executor.get(ticket).is_some_and(|it| !it.given_up));
    let began = std::mem::replace(&mut stalls.last_beat, now);
    let missed = stalls.next_beat.take().filter(|due| time(now) - time(*due) > TOLERANCE);
    if !stalls.worked_on.is_empty() || !timeouts.is_empty() || !rt.agent.sessions.is_empty() {
        let longest = if clocks.is_empty() && timeouts.is_empty() { SLOW_BEAT } else { RUNNING_BEAT };
        let period = if stalls.worked_on.is_empty() { longest } else { BEAT };
        (stalls.clocks, stalls.timeouts) = (clocks, timeouts);
        stalls.next_beat = Some(now + period);
        set_alarm(rt, Alarm::Beat, period);
    }
    let Some(due) = missed else { return };
    rt.agent.stalls.last = (now, time(now - due));
    // It began at some time since the last beat. A wait's faults are counted as that ends.
    for ticket in attempts_where(rt, |state| state.ordered && state.time.clock.pace == Pace::Normal) {
        let attempt = &rt.executor[&ticket];
        let requests = attempt.debug.record.iter().flat_map(|state| &state.time.requests);
        let was_waiting =
            requests.filter_map(|key| order_of(rt.requests.get(key)?)).any(|it| it.asked_at < time(due));
        if ticket != Ticket::CLIENT && !was_waiting && matches!(attempt.state, AttemptState::Running(_)) {
            let began = began.max(attempt.arrived);
            change_attempt(rt, ticket, |state| {
                let it = &mut state.time;
                it.stalled = began.max(it.stalled.end)..now;
                it.timeline.lost += time(now - it.stalled.start);
            });
        }
    }
    for ticket in rt.agent.stalls.worked_on.clone() {
        if let Some(clock) = clock_of(rt, ticket) {
            let to = time(now) - clock.lag(due);
            change_attempt(rt, ticket, |state| state.time.timeline.lost += time(now - due));
            set_clock(rt, ticket, to);
        }
    }
}
