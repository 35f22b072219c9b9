//! Parentless tasks: tasks whose parent has ended. No running task leads to them, so an attach sweeps every node for them,
//! and their holds go straight to their ancestors' nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{
    AgentMessage, AttemptAt, Due, Fingerprint, HeldBelow, Hop, LaunchNotice, Marker, Notice, Pace, Refusal,
    Rival, SessionRoute, SweepTarget, retries_above,
};
use hopstep_protocol::{JobId, PeerId, Spec, TaskId, Ticket};
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::adoption::launches;
use crate::attach::reach;
use crate::attach::reservations;
use crate::holds::Timed;
use crate::holds::pace::stands_still;
use crate::marking::retry_above;
use crate::runtime::{Host, Owned};
use crate::send::{cancel_alarm, notify, route_to, set_alarm, tell_agent};
use crate::state::{attempts_where, change_attempt, change_task, tasks_where};
use crate::{Alarm, attach, listing, subscriptions};

/// A sweep gets to the nodes at different times, and a job can hop from one that it has yet to reach to one that
/// it has passed. So a node goes on looking for this long.
const SWEEP_LASTS: Duration = Duration::from_secs(5);

/// What a parentless task's ancestors have been told.
#[derive(Default)]
pub struct Told {
    pace: Pace,
    ancestors: BTreeSet<AttemptAt>,
    /// As in `AgentMessage::Below`. Every node is then told.
    others: Option<(JobId, u32)>,
}

/// A parentless task, or one that was a parentless task as the attach came by, and whose ref has been returned to this node since.
fn was_passed_by(rt: &Runtime<impl Host>, owned: &Owned, session: PeerId) -> bool {
    match owned.launcher.and_then(|launcher| rt.executor.get(&launcher)).filter(|it| !it.given_up) {
        // The attach goes on from there when the other session ends, and gives the task its true place.
        Some(parent) if parent.debug.session().is_some_and(|other| other != session) => false,
        Some(parent) => reach(owned.debug.marker()) < reach(parent.debug.marker()),
        None if owned.spec.depth > 0 => true,
        // A saved job's result is stored at its deadline, and its top-level task runs on.
        None => owned.spec.job.client().is_none() && rt.saved.running(owned.spec.job).is_none(),
    }
}

/// A client's tasks outlast it until their nodes give up its channel.
fn has_unmarked_top(rt: &Runtime<impl Host>, job: JobId) -> bool {
    let top = job.client().and_then(|client| rt.executor.ticket_of(client, job.0));
    top.is_some_and(|top| rt.executor.is_working(top) && rt.executor[&top].debug.session().is_none())
}

pub(crate) fn sweep(rt: &mut Runtime<impl Host>, session: PeerId, id: u64, jobs: Vec<SweepTarget>) {
    let route = route_to(rt, session);
    let mut swept = Vec::new();
    for mut target in jobs {
        let job = target.job;
        let is_whole =
            |(earlier, it, _): &(SessionRoute, SweepTarget, _)| earlier.session == session && !it.passive;
        target.passive &= !rt.agent.sweeps.get(&job).is_some_and(is_whole);
        report_rivals(
            rt,
            session,
            &tasks_where(rt, |owned| owned.spec.job == job && owned.debug.session() != Some(session)),
        );
        if target.is_ownerless && has_unmarked_top(rt, job) {
            swept.push((job, Err(Refusal::Ownerless)));
        }
        let parentless = tasks_where(rt, |owned| owned.spec.job == job && was_passed_by(rt, owned, session));
        if !parentless.is_empty() {
            // The children of those tasks are the other session's too, so the node does not go on looking.
            // Once a job's top-level task has ended, only its other tasks show whose it is.
            let others = target.top.is_none().then(|| tasks_where(rt, |owned| owned.spec.job == job));
            if let Some(taken) =
                reservations::taken_by_another(rt, session, others.as_ref().unwrap_or(&parentless))
            {
                swept.push((job, Err(taken)));
                continue;
            }
            swept.push((job, Ok(mark_parentless(rt, parentless, route, &target))));
        }
        swept.extend(attach::rival_for(rt, session, job).map(|taken| (job, Err(taken))));
        rt.agent.sweeps.insert(job, (route, target, id));
        cancel_alarm(rt, Alarm::SweepTarget(job));
        set_alarm(rt, Alarm::SweepTarget(job), SWEEP_LASTS);
    }
    subscriptions::answer_broadcast(rt, session, Notice::Swept(id, swept));
}

/// Tells the session which of these tasks are retries or below one, and so may repeat a parentless task.
pub(crate) fn report_rivals(rt: &mut Runtime<impl Host>, session: PeerId, tasks: &[TaskId]) {
    let rival = |task| {
        let Owned { spec, attempt, .. } = &*rt.owner[task];
        let retry_above = retry_above(spec);
        if *attempt == 1 && retry_above.is_none() || !listing::may_see(rt, session, spec) {
            return None;
        }
        let function = rt.blobs.function_name(&spec.call).into();
        Some(Rival {
            job: spec.job,
            depth: spec.depth,
            function,
            callers: spec.callers,
            retry_above,
            retries: retries_above(spec.call.options.origin.as_deref()),
            retry: (*attempt > 1).then_some((spec.call.task, *attempt)),
        })
    };
    for rival in tasks.iter().filter_map(rival).collect::<BTreeSet<_>>() {
        launches::tell_launch(rt, session, LaunchNotice::Found(rival));
    }
}

/// A parentless task's marker comes from its owner, and so can meet another session after the sweep has been here.
pub(crate) fn report_late_rival(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    let sweep = rt.agent.sweeps.get(&job).filter(|(route, ..)| route.session == session);
    if let Some(&(_, _, id)) = sweep
        && let Some(taken) = attach::rival_for(rt, session, job)
    {
        notify(rt, session, Notice::Swept(id, vec![(job, Err(taken))]));
    }
}

fn mark_parentless(
    rt: &mut Runtime<impl Host>,
    mut parentless: Vec<TaskId>,
    route: SessionRoute,
    target: &SweepTarget,
) -> Vec<Due> {
    parentless.retain(|task| listing::may_see(rt, route.session, &rt.owner[task].spec));
    if parentless.is_empty() || !subscriptions::subscribe(rt, route) {
        return Vec::new();
    }
    // Unmarked work keeps no record of who launched it, so the top-level task is the only known ancestor.
    let lineage =
        target.top.iter().map(|who| Arc::new(Hop { who: who.clone(), frames: Vec::new() })).collect();
    let fingerprint = Fingerprint { is_parentless: true, ..Fingerprint::default() };
    let marker = Marker { lineage, fingerprint, passive: target.passive, ..Marker::new(route) };
    let top_runs = target.top.as_ref().is_some_and(|top| top.at.ticket != Ticket::NONE && top.attempt > 1);
    let mark = |task| {
        // Its parent was a top-level attempt and has ended, so the one that runs is a retry, and no ancestor.
        let owned = &rt.owner[&task];
        let has_parent = owned.launcher.is_some_and(|it| rt.executor.is_working(it));
        let is_left_over = top_runs && owned.spec.depth == 1 && !has_parent;
        attach::mark_running_task(
            rt,
            task,
            Marker {
                lineage: marker.lineage.iter().skip(is_left_over.into()).cloned().collect(),
                ..marker.clone()
            },
        )
    };
    parentless.into_iter().filter_map(mark).collect()
}

/// The attempt is about to end, which makes parentless tasks of its children.
pub(crate) fn leave_children(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.get(&ticket) else { return };
    let is_left = |child: &TaskId| rt.owner.get(child).is_some_and(|it| it.launcher == Some(ticket));
    let children: Vec<_> = attempt.children.iter().copied().filter(is_left).collect();
    rt.agent.unsettled.extend(children.iter().copied().map(Timed::Task));
    let target = rt.agent.sweeps.get(&attempt.spec.job).filter(|_| attempt.debug.lane().is_none()).cloned();
    tell_owner_of_held(rt, ticket, &children);
    if let Some((route, target, _)) = target {
        mark_parentless(rt, children, route, &target);
    }
}

/// Their own word takes another path than the result, and after an adoption it goes to the wrong ancestors.
fn tell_owner_of_held(rt: &mut Runtime<impl Host>, ticket: Ticket, children: &[TaskId]) {
    let attempt = &rt.executor[&ticket];
    let Some(state) = attempt.debug.record.as_ref().filter(|it| !it.orphan && attempt.spec.depth > 0) else {
        return;
    };
    let child = |task: &TaskId| Some((rt.me, *task, rt.owner[task].debug.record.as_ref()?.hold.below));
    let further = state.parentless.iter().map(|(&(owner, task), &pace)| (owner, task, pace));
    let mut held: Vec<_> = children.iter().filter_map(child).chain(further).collect();
    held.retain(|it| stands_still(it.2));
    held.sort_unstable();
    if !held.is_empty() {
        tell_agent(rt, attempt.owner, AgentMessage::Leaves { task: attempt.known_as.0, held });
    }
}

/// To all who are held through the task, before they hear of its end.
pub(crate) fn pass_on_held(rt: &mut Runtime<impl Host>, executor: PeerId, task: TaskId, held: &[HeldBelow]) {
    let Some(owned) = rt.owner.get(&task).filter(|owned| owned.peer() == Some(executor)) else { return };
    let parent = owned.launcher.map(|ticket| AttemptAt { peer: rt.me, ticket });
    let told = owned.debug.record.iter().flat_map(|state| &state.told.ancestors).copied();
    for (peer, ancestors) in by_peer(told.chain(parent)) {
        match peer == rt.me {
            true => take_over_held(rt, &ancestors, held),
            false => tell_agent(rt, peer, AgentMessage::LeftBelow { ancestors, held: held.to_vec() }),
        }
    }
}

pub(crate) fn take_over_held(rt: &mut Runtime<impl Host>, ancestors: &[Ticket], held: &[HeldBelow]) {
    let ancestors: Vec<_> = ancestors.iter().copied().filter(|it| rt.executor.is_working(*it)).collect();
    for &(owner, task, pace) in held {
        if !ancestors.is_empty() && !rt.peers.is_gone(owner) {
            take_below(rt, owner, ancestors.clone(), None, task, pace);
            tell_agent(rt, owner, AgentMessage::AskBelow { ancestors: ancestors.clone(), task });
        }
    }
}

pub(crate) fn answer_below(rt: &mut Runtime<impl Host>, peer: PeerId, ancestors: Vec<Ticket>, task: TaskId) {
    if rt.owner.contains_key(&task) {
        hold_ancestors(rt, task);
    }
    let state = rt.owner.debug_mut(task).and_then(|owned| owned.debug.record.as_mut());
    let pace = state.map_or(Pace::Normal, |state| {
        state.told.ancestors.extend(ancestors.iter().map(|&ticket| AttemptAt { peer, ticket }));
        state.told.pace
    });
    tell_agent(rt, peer, AgentMessage::Below { ancestors, others: None, task, pace });
}

/// Does for a parentless task what its parent would have done: passes `Hold::below` up. A saved job's goes to its submitters.
pub(crate) fn hold_ancestors(rt: &mut Runtime<impl Host>, task: TaskId) {
    let is_parentless = rt.owner[&task].launcher.is_some_and(|launcher| !rt.executor.is_working(launcher));
    let Some(owned) = rt.owner.debug_mut(task) else { return };
    let Some(state) = owned.debug.record.as_mut() else { return };
    let submitters =
        state.marker.iter().filter(|_| task == owned.spec.job.0).flat_map(|it| it.submitters.iter());
    let submitters = Vec::from_iter(submitters.flatten().map(|who| who.at));
    let pace = match state.hold.below {
        below if is_parentless => below,
        Pace::Paused if !submitters.is_empty() => Pace::Paused,
        _ => Pace::Normal,
    };
    if pace == state.told.pace {
        return;
    }
    let mut told = Told { pace, ..std::mem::take(&mut state.told) };
    if let Some(marker) = &state.marker {
        // After an attach its lineage has gaps, but its origin names the ancestors that have timeouts.
        let timed = owned.spec.call.options.origin.iter().flat_map(|origin| origin.in_job());
        let timed = timed.map(|it| AttemptAt { peer: it.attempt.0, ticket: it.attempt.1 });
        let line = marker.lineage.iter().map(|hop| hop.who.at).chain(timed).chain(submitters);
        told.ancestors.extend(line.filter(|at| !at.peer.is_guest()));
        let depth = owned.spec.call.options.origin.as_ref().map_or(0, |origin| origin.forgotten_above());
        let has_gaps = marker.lineage.iter().count() < owned.spec.depth as usize;
        told.others = (depth > 0 && has_gaps).then_some((owned.spec.job, depth));
    }
    // An attach may yet say who they are.
    if !told.ancestors.is_empty() {
        tell_ancestors(rt, task, &told, pace);
        change_task(rt, task, |state| state.told = told);
    }
}

pub(crate) fn release_ancestors(rt: &mut Runtime<impl Host>, task: TaskId, told: &Told) {
    if told.pace != Pace::Normal {
        tell_ancestors(rt, task, told, Pace::Normal);
    }
}

/// All of them, as any may have ended too.
fn tell_ancestors(rt: &mut Runtime<impl Host>, task: TaskId, told: &Told, pace: Pace) {
    let mut by_peer = by_peer(told.ancestors.iter().copied());
    if told.others.is_some() {
        rt.peers.live.keys().for_each(|node| _ = by_peer.entry(*node).or_default());
    }
    for (peer, ancestors) in by_peer {
        tell_agent(rt, peer, AgentMessage::Below { ancestors, others: told.others, task, pace });
    }
}

fn by_peer(attempts: impl Iterator<Item = AttemptAt>) -> BTreeMap<PeerId, Vec<Ticket>> {
    let mut tickets: BTreeMap<_, Vec<_>> = BTreeMap::new();
    attempts.for_each(|at| tickets.entry(at.peer).or_default().push(at.ticket));
    tickets
}

pub(crate) fn take_below(
    rt: &mut Runtime<impl Host>,
    owner: PeerId,
    mut ancestors: Vec<Ticket>,
    others: Option<(JobId, u32)>,
    task: TaskId,
    pace: Pace,
) {
    if let Some((job, depth)) = others {
        let may_be = |it: &Spec| {
            it.job == job
                && it.depth < depth
                && it.call.options.timeout.or(it.call.options.deadline).is_some()
        };
        ancestors.extend(rt.executor.iter().filter(|(_, it)| may_be(&it.spec)).map(|(ticket, _)| *ticket));
        ancestors.sort_unstable();
    }
    for ticket in ancestors {
        change_attempt(rt, ticket, |state| {
            let old = state.parentless.remove(&(owner, task)).unwrap_or_default();
            state.parentless.extend((pace != Pace::Normal).then_some(((owner, task), pace)));
            state.children.shift(old, pace);
        });
    }
}

pub(crate) fn parentless_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    rt.agent.sweeps.retain(|_, (route, ..)| route.session != peer);
    for ticket in attempts_where(rt, |state| !state.parentless.is_empty()) {
        change_attempt(rt, ticket, |state| {
            for (_, pace) in state.parentless.extract_if(|(owner, _), _| *owner == peer) {
                state.children.shift(pace, Pace::Normal);
            }
        });
    }
    // A peer that has lost only its channel has just done the same with this one's parentless tasks.
    let has_told_it = |told: &Told| {
        told.pace != Pace::Normal
            && (told.others.is_some() || told.ancestors.iter().any(|at| at.peer == peer))
    };
    if !rt.peers.is_gone(peer) {
        for task in tasks_where(rt, |it| it.debug.record.as_ref().is_some_and(|it| has_told_it(&it.told))) {
            change_task(rt, task, |state| state.told.pace = Pace::Normal);
        }
    }
}
