//! In a shared worker, a task can *take* a ref from a module while the task that put it there still runs, so that no parking
//! has vouched for it (`workers::parking`). It must get no more than the value: if that task's end cuts the ref short, the
//! taker runs again in another process. See journal/2540-a-task-gets-only-values-from-another.md.

use std::collections::BTreeMap;

use hopstep_protocol::peer::Verdict;
use hopstep_protocol::worker::Take;
use hopstep_protocol::{ObjectId, Ticket};

use super::{attempts, deadlines};
use crate::agent::DebugAttempt;
use crate::{Host, Runtime, workers};

/// An attempt holds each, and notes whether it has passed that on.
pub(super) type Taken = BTreeMap<ObjectId, bool>;

pub fn note_taken(rt: &mut Runtime<impl Host>, Take { by, object, is_passed_on }: Take) {
    let attempt = rt.executor.attempts.get_mut(&by).filter(|it| !it.given_up && by != Ticket::CLIENT);
    // Calls of one closure share its captured refs, and each was given them.
    let Some(attempt) = attempt.filter(|it| it.given_refs().all(|given| given != object)) else { return };
    let client = attempt.spec.call.options.tenant.client;
    *attempt.taken.entry(object).or_default() |= is_passed_on;
    attempts::add_refs(rt, by, [object].into_iter());
    // This fetches them, so that their ends are known here.
    workers::contents_of(rt, client, vec![object]);
}

/// For an attempt that is about to read an error, or that `has_ended`. True if it is given up instead.
#[inline]
pub fn runs_again_for_taken(rt: &mut Runtime<impl Host>, ticket: Ticket, has_ended: bool) -> bool {
    rt.executor.get(&ticket).is_some_and(|it| !it.taken.is_empty()) && judge(rt, ticket, has_ended)
}

#[cold]
fn judge(rt: &mut Runtime<impl Host>, ticket: Ticket, has_ended: bool) -> bool {
    let attempt = &rt.executor[&ticket];
    // A late one gets its own deadline's error either way, and a paused one never runs twice.
    if attempt.given_up || deadlines::is_late(rt, ticket) || !has_ended && attempt.debug.is_protected() {
        return false;
    }
    let (client, worker) = (attempt.spec.call.options.tenant.client, attempt.worker());
    let passed_on = Vec::from_iter(attempt.taken.iter().filter(|(_, it)| **it).map(|(id, _)| *id));
    let verdict = if workers::contents_of(rt, client, attempt.taken.keys().copied().collect()).is_cut_short {
        worker.into_iter().for_each(|id| workers::drain(rt, id));
        Verdict::Bystander
    } else if has_ended && !workers::contents_of(rt, client, passed_on).pending.is_empty() {
        // Whoever has the ref now could still get that end. With no neighbour, the task makes its own.
        Verdict::Suspect
    } else {
        return false;
    };
    attempts::give_up(rt, ticket, Some(verdict));
    true
}
