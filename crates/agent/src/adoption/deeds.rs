//! Keeping each attempt's `Deeds`. A deed goes up the tree as a result would, and ahead of it.
//!
//! An attempt that nobody has watched from its start may have done anything.

use std::sync::Arc;

use hopstep_protocol::debug::{AgentMessage, AttemptAt, Deed, Deeds, LaunchNotice, Notice};
use hopstep_protocol::{Call, ObjectId, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;

use crate::runtime::Host;
use crate::send::{relay, tell_agent};
use crate::state::AttemptDebug;
use crate::{adoption, marking};

fn own(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<&Arc<Deeds>> {
    rt.executor.get(&ticket)?.debug.past.as_ref()?.deeds.as_ref()
}

/// For a deed of the attempt's own.
pub(crate) fn note_deed(rt: &mut Runtime<impl Host>, by: Ticket, deed: Deed) {
    if let Some(chain) = chain_of(rt, by).filter(|_| deed.may_reset() && by != Ticket::CLIENT) {
        relay(rt, by, Notice::Launch(Box::new(LaunchNotice::MayHaveConsumed(chain, deed))));
    }
    add_deed(rt, by, deed);
}

fn chain_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Vec<AttemptAt>> {
    let above = rt.executor.get(&ticket)?.debug.marker()?.lineage.iter().map(|hop| hop.who.at);
    Some(above.chain([AttemptAt { peer: rt.me, ticket }]).collect())
}

fn add_deed(rt: &mut Runtime<impl Host>, by: Ticket, deed: Deed) {
    let attempt = rt.executor.debug_mut(by).filter(|_| by != Ticket::CLIENT);
    let Some(attempt) = attempt.filter(|it| it.spec.call.options.actor().is_none()) else { return };
    if !Arc::make_mut(attempt.debug.past_mut().deeds.get_or_insert_default()).add(deed) {
        return;
    }
    let attempt = &rt.executor[&by];
    if attempt.spec.depth > 0 {
        tell_agent(rt, attempt.owner, AgentMessage::Did(attempt.known_as.0, deed));
    }
    if matches!(deed, Deed::LentRef) {
        report_if_lending(rt, by);
    }
    if deed.may_reset() && is_in_retry(rt, by) {
        relay(rt, by, Notice::Launch(Box::new(LaunchNotice::MayHaveReset(by, deed))));
    }
    if rt.agent.adoptions.watched.contains_key(&by) {
        adoption::on_key_changed(rt);
    }
}

pub(crate) fn take_deed(rt: &mut Runtime<impl Host>, task: TaskId, deed: Deed) {
    if let Some(launcher) = rt.owner.get(&task).and_then(|owned| owned.launcher) {
        add_deed(rt, launcher, deed);
    }
}

/// The adopter may be orphaned in its turn.
pub(crate) fn bequeath(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId, deeds: &Deeds) {
    if *deeds != Deeds::default() {
        tell_agent(rt, owner, AgentMessage::Did(task, Deed::Inherited));
    }
}

/// For a call that no retry of `by` replaces: of an actor or its method, or a saved job.
pub(crate) fn note_outside_call(rt: &mut Runtime<impl Host>, by: Ticket, call: &Call) {
    let task = rt.executor.debug_mut(by).filter(|it| it.spec.call.options.actor().is_none());
    let is_debugged =
        |it: &AttemptDebug| it.marker().is_some() || it.past.as_ref().is_some_and(|it| it.are_files_watched);
    if let Some(task) = task.filter(|it| is_debugged(it.debug))
        && !std::mem::replace(&mut task.debug.past_mut().has_called_out, true)
    {
        note_deed(rt, by, Deed::Unknown);
    }
    let may_be_unfinished = |id: ObjectId| {
        Some(id.0) != call.options.callee() && rt.objects.outcome(id).is_none_or(|it| !it.refs().is_empty())
    };
    if call.refs().any(may_be_unfinished) {
        note_deed(rt, by, Deed::LentRef);
    }
}

/// The attempts above it may have ended, so the session is told of those too.
pub(crate) fn report_if_lending(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if let Some(chain) = own(rt, ticket).filter(|it| it.lends_refs).and_then(|_| chain_of(rt, ticket)) {
        relay(rt, ticket, Notice::Launch(Box::new(LaunchNotice::LentRef(chain))));
    }
}

pub(crate) fn is_in_retry(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.executor.get(&ticket).is_some_and(|it| it.number > 1 || marking::retry_above(&it.spec).is_some())
}

/// As `Fingerprint::resets`.
pub(crate) fn resets_by(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Arc<Deeds>> {
    match is_in_retry(rt, ticket) {
        true if is_watched(rt, ticket) => own(rt, ticket).filter(|it| it.may_reset()).cloned(),
        true => Some(Arc::new(deeds_of(rt, ticket))),
        false => None,
    }
}

fn is_watched(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.executor.get(&ticket).and_then(|it| it.debug.past.as_ref()).is_some_and(|it| it.are_files_watched)
}

pub(crate) fn note_files_watched(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    rt.executor.debug_mut(ticket).into_iter().for_each(|it| it.debug.past_mut().are_files_watched = true);
}

/// For an attempt that is being marked. Nobody has watched the children that it has launched so far.
pub(crate) fn note_marked(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if let Some(attempt) = rt.executor.debug_mut(ticket).filter(|it| it.debug.launches > 0) {
        attempt.debug.past_mut().are_files_watched = false;
    }
}

/// As `CallKey::deeds`.
pub(crate) fn deeds_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Deeds {
    let mut deeds = own(rt, ticket).map(|it| Deeds::clone(it)).unwrap_or_default();
    if !is_watched(rt, ticket) {
        deeds.add(Deed::Unknown);
    }
    deeds
}
