//! The time that a task waits for a descendant's start-up does not count against its `timeout`.
//!
//! An attempt *starts up* while its process is being forked, or loads its code and arguments. If one below a timeout is
//! slow to, it says every so often how long it has taken since its last word. That climbs through the ancestors that
//! wait or have ended, and each puts its timeout off. No word is owed, so a lost one stops no timer for good.

use std::time::Duration;

use hopstep_protocol::peer::{Descendant, Message};
use hopstep_protocol::worker::{IMPORT_GRACE, Readiness, ToWorker};
use hopstep_protocol::{BlobId, PeerId, Ticket};
use rustc_hash::FxHashMap;

use super::{AttemptState, attempts, trails};
use crate::agent::DebugAttempt;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// A shorter start-up costs no message, and counts as any other delay does.
const REPORT_EVERY: Duration = Duration::from_millis(25);
/// For so long, an import goes on whose task is cancelled. It may hang.
const CANCELLED_GRACE: Duration = Duration::from_secs(30);
const MOST_CUT_SHORT: usize = 64;

#[derive(Default)]
pub(super) struct StartUps {
    /// The code whose imports a cancel has lately ended, and when. The latest is last.
    cut_short: Vec<(BlobId, Duration)>,
    under_way: FxHashMap<Ticket, StartUp>,
    excused: FxHashMap<Ticket, Excused>,
}

struct StartUp {
    began: Duration,
    reported_at: Duration,
    /// Its worker has said so. Otherwise that is still being forked.
    is_loading: bool,
    /// Nobody waits for it. It loads on until then, so that its process is warm for the next.
    abandoned_until: Option<Duration>,
}

/// An ancestor's account. Start-ups that overlap count once.
#[derive(Default)]
struct Excused {
    until: Duration,
    in_all: Duration,
    /// Not yet passed on.
    untold: Duration,
}

impl StartUps {
    pub fn is_empty(&self) -> bool {
        self.under_way.is_empty() && self.excused.is_empty()
    }
}

/// The debugger takes all of a marked attempt's set-up out by itself.
#[cold]
pub(super) fn begin(rt: &mut Runtime<impl Host>, ticket: Ticket, is_loading: bool) {
    if rt.executor.is_working(ticket) && rt.executor[&ticket].debug.lane().is_none() {
        let new = StartUp { began: rt.now, reported_at: rt.now, is_loading, abandoned_until: None };
        rt.executor.start_ups.under_way.entry(ticket).or_insert(new).is_loading = is_loading;
        if rt.executor[&ticket].is_below_timeout {
            rt.timers.set(Alarm::StartUp(ticket), rt.now + REPORT_EVERY);
        }
    }
}

pub fn report_start_up(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(start_up) = rt.executor.start_ups.under_way.get(&ticket) else { return };
    let (goes_on, until) = match rt.executor[&ticket].state {
        AttemptState::Offered { worker, .. } if rt.workers[&worker].readiness == Readiness::Starting => {
            (true, None)
        }
        AttemptState::Offered { .. } | AttemptState::Running(_) => {
            (start_up.is_loading, start_up.abandoned_until)
        }
        _ => (false, None),
    };
    if !goes_on || until.is_some_and(|it| rt.now >= it) {
        return end(rt, ticket);
    }
    report(rt, ticket);
    rt.timers.set(Alarm::StartUp(ticket), rt.now + REPORT_EVERY);
}

fn report(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(start_up) = rt.executor.start_ups.under_way.get_mut(&ticket) else { return };
    let took = rt.now - std::mem::replace(&mut start_up.reported_at, rt.now);
    let attempt = &rt.executor.attempts[&ticket];
    if attempt.is_below_timeout
        && start_up.abandoned_until.is_none()
        && rt.now >= start_up.began + REPORT_EVERY
    {
        rt.send(attempt.owner, Message::StartingUp(Descendant::Task(attempt.known_as.0), took));
    }
}

/// Its code is about to be called, or it has left its worker.
#[cold]
pub(super) fn end(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    report(rt, ticket);
    rt.timers.cancel(Alarm::StartUp(ticket));
    if rt.executor.start_ups.under_way.remove(&ticket).is_some_and(|it| it.abandoned_until.is_some()) {
        attempts::give_up(rt, ticket, None);
    }
}

/// For an attempt that is offered again, and may now be called with no word of that.
#[inline]
pub(super) fn note_offer(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if !rt.executor.start_ups.is_empty() {
        rt.executor.start_ups.under_way.entry(ticket).and_modify(|it| it.is_loading = false);
    }
}

/// For an attempt that has ended.
pub(super) fn forget(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if !rt.executor.start_ups.is_empty() {
        rt.executor.start_ups.excused.remove(&ticket);
        rt.executor.start_ups.under_way.remove(&ticket);
        rt.timers.cancel(Alarm::StartUp(ticket));
    }
}

/// Says whether an abandoned attempt is left to finish loading. An interrupt would cost its process, and its
/// ancestor's retry would have to start another. Its function is not called.
pub(super) fn lets_load(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.executor[&ticket].is_below_timeout && loads_on(rt, ticket, IMPORT_GRACE)
}

/// The same for a cancelled one. The first cancel ends the import, but a caller that always cancels sooner than that
/// ends would never be served. So a later one leaves one import at a time, which takes no slot.
pub(super) fn outlasts_cancel(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let (attempt, start_ups) = (&rt.executor.attempts[&ticket], &mut rt.executor.start_ups);
    let options = &attempt.spec.call.options;
    let is_saved_job = attempt.spec.depth == 0 && !attempt.owner.is_guest();
    let is_plain = options.actor().is_none()
        && options.confined_run().is_none()
        && !attempt.debug.is_touched()
        && !is_saved_job;
    let start_up = start_ups.under_way.get(&ticket).filter(|it| it.is_loading);
    let Some(start_up) = start_up.filter(|_| is_plain && !attempt.cancel_mode.is_forced) else {
        return false;
    };
    let (code, cut_short) = (attempt.spec.call.code, &mut start_ups.cut_short);
    cut_short.retain(|(_, at)| rt.now < *at + IMPORT_GRACE);
    let is_left = |(other, it): (&Ticket, &StartUp)| {
        it.abandoned_until.is_some() && rt.executor.attempts[other].spec.call.code == code
    };
    match cut_short.iter().find(|(other, _)| *other == code) {
        Some((_, at)) => {
            let worker = attempt.worker().filter(|id| !rt.workers[id].profile.is_shared);
            let is_only = !start_ups.under_way.iter().any(is_left);
            let goes_on = *at < start_up.began && is_only && loads_on(rt, ticket, CANCELLED_GRACE);
            worker.filter(|_| goes_on).into_iter().for_each(|id| rt.workers.free_slot(id));
            goes_on
        }
        None => {
            cut_short.drain(..cut_short.len().saturating_sub(MOST_CUT_SHORT));
            cut_short.push((code, rt.now));
            false
        }
    }
}

fn loads_on(rt: &mut Runtime<impl Host>, ticket: Ticket, grace: Duration) -> bool {
    let worker = rt.executor[&ticket].worker().filter(|_| rt.executor[&ticket].children.is_empty());
    let start_up = rt.executor.start_ups.under_way.get_mut(&ticket).filter(|it| it.is_loading);
    let Some((start_up, worker)) = start_up.zip(worker) else { return false };
    if start_up.abandoned_until.is_none() {
        start_up.abandoned_until = Some(start_up.began + grace);
        rt.host.tell(worker, ToWorker::Late(ticket));
        rt.timers.set(Alarm::StartUp(ticket), rt.now + REPORT_EVERY);
    }
    true
}

pub fn take_starting_up(rt: &mut Runtime<impl Host>, from: PeerId, below: Descendant, mut took: Duration) {
    let Some(ticket) = trails::parent_of(rt, from, below) else { return };
    if let Some(attempt) = rt.executor.get(&ticket).filter(|it| !it.given_up) {
        if attempt.waits == 0 || ticket == Ticket::CLIENT {
            return;
        }
        let is_below_timeout = attempt.is_below_timeout;
        let account = rt.executor.start_ups.excused.entry(ticket).or_default();
        took = took.min(rt.now - std::mem::replace(&mut account.until, rt.now));
        // While a pause has stopped the timer, nothing counts against it.
        if let Some(due) = rt.timers.cancel(Alarm::Attempt(ticket)) {
            let more = took.min(IMPORT_GRACE - account.in_all);
            account.in_all += more;
            rt.timers.set(Alarm::Attempt(ticket), due.saturating_add(more));
        }
        account.untold += took;
        if !is_below_timeout || account.untold < REPORT_EVERY / 2 {
            return;
        }
        took = std::mem::take(&mut account.untold);
    }
    if let Some((owner, own)) = trails::as_descendant(rt, ticket) {
        rt.send(owner, Message::StartingUp(own, took));
    }
}
