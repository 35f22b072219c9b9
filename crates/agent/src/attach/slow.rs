//! `slower=`: finding the calls that have run for long (journal/2681).
//!
//! No call is told of such a catch. One alarm rings when the oldest could be due, and reads the workers' seats.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::{Catch, Notice, RunningCall};
use hopstep_protocol::{PeerId, Ticket};
use hopstep_runtime::DebugAttempt;
use hopstep_runtime::Runtime;
use hopstep_runtime::view::actors::calls_in_mailbox;
use hopstep_runtime::view::workers::workers_where;

use super::{catch, examinations};
use crate::Alarm;
use crate::runtime::Host;
use crate::send::{cancel_alarm, notify, set_alarm};

/// Scans are this far apart at least, and one part in `PRECISION` of the shortest limit.
const SHORTEST_GAP: Duration = Duration::from_millis(10);
const PRECISION: u32 = 20;
/// A burst of slow calls is looked at a few at a time, the slowest first, as the first may fill the catch.
const MAX_AT_ONCE: usize = 4;

/// An attempt, as one catch of one session sees it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suspect {
    pub session: PeerId,
    pub catch: u32,
    pub ticket: Ticket,
}

/// When each that has been looked at may be looked at again.
#[derive(Default)]
pub struct Suspects(BTreeMap<Suspect, Duration>);

pub(crate) fn scan(rt: &mut Runtime<impl Host>) {
    cancel_alarm(rt, Alarm::Slow);
    let Some(shortest) = catch::shortest_limit(rt) else { return rt.agent.suspects.0.clear() };
    rt.agent.suspects.0.retain(|it, _| rt.executor.is_working(it.ticket));
    let (mut next, mut due) = (shortest, Vec::new());
    for (ticket, ran) in running(rt) {
        let attempt = &rt.executor[&ticket];
        // A pause makes any call slow.
        if attempt.debug.lane().is_some() || attempt.debug.has_pause() {
            continue;
        }
        for (session, catch) in catch::catches_for(rt, ticket) {
            let (Some(limit), suspect) = (catch.slower(), Suspect { session, catch: catch.id, ticket })
            else {
                continue;
            };
            let not_before = rt.agent.suspects.0.get(&suspect).copied().unwrap_or_default();
            match limit.saturating_sub(ran).max(not_before.saturating_sub(rt.now)) {
                Duration::ZERO => due.push((ran, suspect, catch)),
                wait => next = next.min(wait),
            }
        }
    }
    due.sort_by_key(|(ran, ..)| std::cmp::Reverse(*ran));
    for (_, suspect, catch) in due {
        let room = MAX_AT_ONCE.min(catch.keeps.map_or(1, |left| left as usize));
        // One that must be tested may wait for Python's lock for ever, and must hold up no other.
        if catch.needs_test() || examinations::count_for(rt, suspect.session, suspect.catch) < room {
            rt.agent.suspects.0.insert(suspect, Duration::MAX);
            examinations::examine_suspect(rt, suspect, catch);
        } else {
            next = Duration::ZERO;
        }
    }
    set_alarm(rt, Alarm::Slow, next.max(SHORTEST_GAP).max(shortest / PRECISION));
}

/// With how long each has run. An actor's call has no seat, so its time counts from its arrival.
fn running(rt: &Runtime<impl Host>) -> Vec<(Ticket, Duration)> {
    let seated = workers_where(rt, |worker| worker.alive > 0).into_iter().flat_map(|it| rt.host.started(it));
    let mut all: Vec<_> = seated.filter(|(ticket, _)| rt.executor.is_working(*ticket)).collect();
    for index in 0..all.len() {
        let calls = calls_in_mailbox(rt, rt.executor[&all[index].0].spec.call.task).take_while(|it| it.1);
        all.extend(calls.map(|(call, _)| (call, rt.now - rt.executor[&call].arrived)));
    }
    all
}

/// Its seat's time included its loading.
pub(crate) fn look_again(rt: &mut Runtime<impl Host>, suspect: Suspect, after: Duration) {
    rt.agent.suspects.0.insert(suspect, rt.now.saturating_add(after.max(SHORTEST_GAP)));
    scan(rt);
}

/// The call has matched. It runs on, unless the session comes to stop it.
pub(crate) fn take(rt: &mut Runtime<impl Host>, suspect: Suspect, catch: &Catch, call: RunningCall) {
    let Suspect { session, ticket, .. } = suspect;
    if catch.keeps.is_none() {
        catch::offer_running(rt, ticket, session, catch.id);
    } else if catch.copies {
        super::copying::copy(rt, ticket, session, catch.id);
    } else if catch::count_snapshot(rt, session, catch.id) {
        notify(rt, session, Notice::Slow { ticket, catch: catch.id, call: Box::new(call) });
    }
}
