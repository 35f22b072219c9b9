//! The time that a task waits for a descendant's start-up does not count against its `timeout`.
//!
//! An attempt *starts up* while its process is being forked, or loads its code and arguments. If one below a timeout is
//! slow to, it says every so often how long it has taken since its last word. That climbs through the ancestors that
//! wait or have ended, and each puts its timeout off. No word is owed, so a lost one stops no timer for good.

use std::time::Duration;

use hopstep_protocol::peer::{Descendant, Message};
use hopstep_protocol::worker::{IMPORT_GRACE, Readiness, ToWorker};
use hopstep_protocol::{PeerId, Ticket};
use rustc_hash::FxHashMap;

use super::{AttemptState, attempts, trails};
use crate::agent::DebugAttempt;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// A shorter start-up costs no message, and counts as any other delay does.
const REPORT_EVERY: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct StartUps {
    under_way: FxHashMap<Ticket, StartUp>,
    excused: FxHashMap<Ticket, Excused>,
}

struct StartUp {
    began: Duration,
    reported_at: Duration,
    /// Its worker has said so. Otherwise that is still being forked.
    is_loading: bool,
    /// Nobody waits for it. It loads on, so that its process is warm for the next.
    is_abandoned: bool,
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

/// For an attempt that has a timeout above it. The debugger takes all of a marked one's set-up out by itself.
#[cold]
pub(super) fn begin(rt: &mut Runtime<impl Host>, ticket: Ticket, is_loading: bool) {
    if rt.executor.is_working(ticket) && rt.executor[&ticket].debug.lane().is_none() {
        let new = StartUp { began: rt.now, reported_at: rt.now, is_loading, is_abandoned: false };
        rt.executor.start_ups.under_way.entry(ticket).or_insert(new).is_loading = is_loading;
        rt.timers.set(Alarm::StartUp(ticket), rt.now + REPORT_EVERY);
    }
}

pub fn report_start_up(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(start_up) = rt.executor.start_ups.under_way.get(&ticket) else { return };
    let (goes_on, is_abandoned) = match rt.executor[&ticket].state {
        AttemptState::Offered { worker, .. } if rt.workers[&worker].readiness == Readiness::Starting => {
            (true, false)
        }
        AttemptState::Offered { .. } | AttemptState::Running(_) => {
            (start_up.is_loading, start_up.is_abandoned)
        }
        _ => (false, false),
    };
    if !goes_on || is_abandoned && rt.now >= start_up.began + IMPORT_GRACE {
        return end(rt, ticket);
    }
    report(rt, ticket);
    rt.timers.set(Alarm::StartUp(ticket), rt.now + REPORT_EVERY);
}

fn report(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(start_up) = rt.executor.start_ups.under_way.get_mut(&ticket) else { return };
    let took = rt.now - std::mem::replace(&mut start_up.reported_at, rt.now);
    if !start_up.is_abandoned && rt.now >= start_up.began + REPORT_EVERY {
        let attempt = &rt.executor[&ticket];
        rt.send(attempt.owner, Message::StartingUp(Descendant::Task(attempt.known_as.0), took));
    }
}

/// Its code is about to be called, or it has left its worker.
#[cold]
pub(super) fn end(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    report(rt, ticket);
    rt.timers.cancel(Alarm::StartUp(ticket));
    if rt.executor.start_ups.under_way.remove(&ticket).is_some_and(|it| it.is_abandoned) {
        attempts::give_up(rt, ticket, None);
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
    let worker = rt.executor[&ticket].worker().filter(|_| rt.executor[&ticket].children.is_empty());
    let start_up = rt.executor.start_ups.under_way.get_mut(&ticket).filter(|it| it.is_loading);
    let Some((start_up, worker)) = start_up.zip(worker) else { return false };
    if std::mem::replace(&mut start_up.is_abandoned, true) {
        return true;
    }
    rt.host.tell(worker, ToWorker::Late(ticket));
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
