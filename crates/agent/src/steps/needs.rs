//! Whom a step needs, worked out from this peer's state each time that the session asks.
//!
//! Peers are also named as a step reaches them, which is sooner. But that word can be overtaken, and a ref travels in
//! more ways than have a hook.

use std::collections::BTreeSet;

use hopstep_protocol::debug::{Notice, Progress, StepError, StepId};
use hopstep_protocol::timing::SUSPECT_AFTER;
use hopstep_protocol::{ObjectId, PeerId};
use hopstep_runtime::Runtime;

use crate::runtime::Host;
use crate::send::notify;
use crate::steps::{claims, follow};

pub(crate) fn report_needs(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    step: StepId,
    followed: &[ObjectId],
) {
    if !followed.is_empty() && followed.iter().all(|id| is_only_kept_for_a_retry(rt, *id)) {
        let why = "the task that returned the ref has lost its caller, and no retry has taken it over";
        return notify(
            rt,
            session,
            Notice::Progress(step, Progress::Failed(StepError::MachineLost, why.into())),
        );
    }
    let unreached = rt.host.unanswering(SUSPECT_AFTER);
    // A claim outlives its arbiter, so one that is evicted in good time need not fail the step.
    let mut needs: BTreeSet<_> =
        claims::arbiters_awaited_by(rt, step).filter(|it| unreached.contains(it)).collect();
    for &id in followed.iter().filter(|id| rt.objects.contains_key(id)) {
        needs.extend(follow::borrowers(rt, id));
        needs.extend(executors_given(rt, id));
    }
    for &id in followed {
        for later_owner in lost_later_owners_of(rt, id) {
            match rt.peers.is_gone(later_owner) {
                true => follow::fail_follows_lent_to(rt, later_owner, &[id]),
                false => _ = needs.insert(later_owner),
            }
        }
    }
    if !needs.is_empty() {
        notify(rt, session, Notice::Progress(step, Progress::Needs(needs.into_iter().collect())));
    }
    // The session may well reach both ends of a link that is cut, so only they can tell it.
    if !unreached.is_empty() {
        notify(rt, session, Notice::Progress(step, Progress::CutOff(unreached)));
    }
}

/// That lasts a minute, and the retry may never make the same call.
fn is_only_kept_for_a_retry(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    let kept = rt.agent.adoptions.count_kept(id);
    kept > 0 && rt.objects.get(&id).is_some_and(|it| it.owner == rt.me && it.ref_count as usize <= kept)
}

/// If the object is only kept in case they come back, no other peer can have its reader.
fn lost_later_owners_of(rt: &Runtime<impl Host>, id: ObjectId) -> Vec<PeerId> {
    let kept = rt
        .objects
        .unclaimed()
        .iter()
        .flat_map(|(later_owner, ids)| ids.iter().map(move |it| (*later_owner, *it)));
    let later_owners: Vec<_> = kept.filter(|(_, it)| *it == id).map(|(later_owner, _)| later_owner).collect();
    let has_no_other_holder =
        rt.objects.get(&id).is_some_and(|it| it.ref_count as usize <= later_owners.len());
    if has_no_other_holder { later_owners } else { Vec::new() }
}

/// A small argument travels with its task, and is not lent.
fn executors_given(rt: &Runtime<impl Host>, id: ObjectId) -> impl Iterator<Item = PeerId> + '_ {
    rt.owner.values().filter(move |owned| owned.spec.call.deps.contains(&id)).filter_map(|owned| owned.peer())
}
