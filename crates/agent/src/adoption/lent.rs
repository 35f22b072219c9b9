//! The refs that a marked attempt has passed to its children. See journal/871-a-ref-that-was-lent.md.
//!
//! Such a ref counts as read, unless the child still waits here for its arguments, or has ended and says otherwise.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Hold, Pace, Renames};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::{ObjectId, Outcome, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor::refs_in;
use hopstep_runtime::view::objects::{self, Waiter, is_lost};
use hopstep_runtime::view::owner::{self, OwnedState};

use crate::adoption::keys::{self, is_a_clients};
use crate::adoption::orphans;
use crate::adoption::renaming::{LOOK_AGAIN, Use, given_refs, is_stuck, note_use, rename_in, search_for};
use crate::runtime::{Host, Owned};
use crate::send::{cancel_alarm, set_alarm, tell_agent};
use crate::state::{change_attempt, change_task};
use crate::{Alarm, adoption, holds};

const LOOK_FOR_NEWS: Duration = Duration::from_millis(50);

fn borrowers<H: Host>(rt: &Runtime<H>, by: Ticket) -> impl Iterator<Item = &Owned> {
    let tasks = given_refs(rt, by).into_iter().flat_map(|given| &given.borrowers);
    tasks.filter_map(|task| Some(&**rt.owner.get(task)?))
}

/// Those that an unfinished child may have read, or has where they cannot be replaced.
pub(crate) fn out_of_reach(rt: &Runtime<impl Host>, by: Ticket) -> BTreeSet<ObjectId> {
    let is_beyond = |child: &&Owned| {
        let (call, waits) = (&child.spec.call, matches!(child.state, OwnedState::Needs(_)));
        !waits
            || rt
                .blobs
                .get(call.function.group)
                .is_none_or(|it| search_for(&call.args.refs).is_match(&it.bytes))
    };
    borrowers(rt, by).filter(is_beyond).flat_map(|child| child.spec.call.refs()).collect()
}

/// For an attempt that has come to its verdict.
pub(crate) fn tell_unread(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: &Verdict) {
    let is_plain = matches!(verdict, Verdict::Returned(_)) && refs_in(verdict).next().is_none();
    let Some(given) = given_refs(rt, ticket).filter(|_| is_plain) else { return };
    let (attempt, lent) = (&rt.executor[&ticket], out_of_reach(rt, ticket));
    let refs = attempt.spec.call.args.refs.iter().map(|id| given.present_name(*id));
    let refs: Vec<_> =
        refs.filter(|id| !is_a_clients(*id) && given.use_of(*id).is_none() && !lent.contains(id)).collect();
    if !refs.is_empty() {
        let (owner, (task, attempt)) = (attempt.owner, attempt.known_as);
        tell_agent(rt, owner, AgentMessage::LeftUnread { task, attempt, refs });
    }
}

pub(crate) fn take_unread(rt: &mut Runtime<impl Host>, task: TaskId, attempt: u32, refs: Vec<ObjectId>) {
    if let Some(state) = rt.owner.debug_mut(task).and_then(|owned| owned.debug.record.as_mut()) {
        state.unread = (attempt, refs.into_iter().collect());
    }
}

#[cold]
pub(crate) fn on_child_ended(rt: &mut Runtime<impl Host>, child: &Owned) {
    let task = child.spec.call.task;
    if child.state == OwnedState::Needs(1) {
        cancel_alarm(rt, Alarm::LostArgument(task));
    }
    let has_lent = |by: &Ticket| given_refs(rt, *by).is_some_and(|given| given.borrowers.contains(&task));
    let Some(by) = child.launcher.filter(has_lent) else { return };
    let unread = child.debug.record.as_ref().map(|it| &it.unread).filter(|it| it.0 == child.attempt);
    note_use(
        rt,
        by,
        child.spec.call.refs().filter(|id| unread.is_none_or(|it| !it.1.contains(id))),
        Use::PassedOn,
    );
    change_attempt(rt, by, |state| _ = state.refs.borrowers.remove(&task));
    if !rt.agent.adoptions.is_empty() {
        adoption::on_key_changed(rt);
    }
}

/// The refs of a child's that an adoption of its parent may yet replace.
fn replaceable(rt: &Runtime<impl Host>, task: TaskId) -> Option<(Ticket, Vec<ObjectId>)> {
    let child = rt.owner.get(&task).filter(|it| !it.cancelled && !it.is_inherited())?;
    let by = child.launcher.filter(|by| rt.executor.is_working(*by))?;
    let given = given_refs(rt, by).filter(|given| given.borrowers.contains(&task))?;
    let is_given = |id: &ObjectId| rt.objects.get(id).is_some_and(|it| it.maker != Some(by));
    let unused = child.spec.call.refs().filter(|id| given.use_of(*id).is_none() && is_given(id));
    orphans::may_be_adopted(rt, by).then(|| (by, unused.collect()))
}

/// A child's node can hear of a loss before this one. Its verdict then waits, or the child would fail for good.
pub(crate) fn awaits_news(rt: &mut Runtime<impl Host>, task: TaskId, until: Duration) -> bool {
    let Some((_, mut refs)) = replaceable(rt, task).filter(|_| rt.now < until) else { return false };
    let has_news = objects::leads_to_lost_ref(rt, refs.iter().copied());
    refs.retain(|id| !is_a_clients(*id) && rt.objects.outcome(*id).is_none_or(|it| !it.refs().is_empty()));
    if has_news || refs.is_empty() {
        return false;
    }
    // An owner that is alive tells only those who ask.
    keys::fetch(rt, &refs);
    change_task(rt, task, |state| state.reported = Hold::new(Pace::Normal, Pace::Stopped));
    set_alarm(rt, Alarm::NewsOfLoss(task, rt.owner[&task].attempt, until), LOOK_FOR_NEWS);
    true
}

pub(crate) fn judge_unless_awaiting_news(
    rt: &mut Runtime<impl Host>,
    task: TaskId,
    attempt: u32,
    until: Duration,
) {
    let state = rt.owner.get(&task).filter(|it| it.attempt == attempt).map(|it| it.state);
    if let Some(OwnedState::Sent(from)) = state
        && !awaits_news(rt, task, until)
    {
        change_task(rt, task, |state| state.reported = Hold::default());
        owner::judge_lost_ref(rt, from, task);
    }
}

/// A child that would fail for a lost ref waits instead, for as long as an adoption may replace that.
#[cold]
pub(crate) fn puts_off_failure(rt: &mut Runtime<impl Host>, task: TaskId, error: &Outcome) -> bool {
    let Some((by, refs)) = is_lost(error).then(|| replaceable(rt, task)).flatten() else { return false };
    if !objects::leads_to_lost_ref(rt, refs.into_iter()) || is_stuck(rt, by) {
        return false;
    }
    owner::await_other_arguments(rt, task, error);
    change_task(rt, task, |state| state.reported = Hold::new(Pace::Normal, Pace::Stopped));
    set_alarm(rt, Alarm::LostArgument(task), LOOK_AGAIN);
    adoption::on_key_changed(rt);
    true
}

pub(crate) fn fail_unless_put_off(rt: &mut Runtime<impl Host>, task: TaskId) {
    owner::fail(rt, task, objects::lost_input(task));
}

/// Gives the children that wait here their adopted parent's new refs.
pub(crate) fn rename_in_children(rt: &mut Runtime<impl Host>, by: Ticket, renames: &Renames) {
    let new = |id: ObjectId| renames.get(&id).copied().unwrap_or(id);
    let kept = out_of_reach(rt, by);
    note_use(rt, by, kept.iter().copied().filter(|id| new(*id) != *id).map(new), Use::PassedOn);
    let waiting = borrowers(rt, by).filter(|it| matches!(it.state, OwnedState::Needs(_)));
    let calls = waiting.map(|it| &it.spec.call).filter(|call| call.refs().any(|id| new(id) != id));
    for mut call in calls.cloned().collect::<Vec<_>>() {
        let (task, waiter) = (call.task, Waiter::Task(call.task));
        for id in &mut call.deps {
            if rt.objects.get(id).is_some_and(|object| object.waiters.contains(&waiter)) {
                holds::shift_waiter(rt, *id, waiter, holds::paced(rt, *id), Pace::Normal.into());
            }
            *id = new(*id);
        }
        let free = call.args.refs.iter().filter(|id| !kept.contains(id)).map(|id| (*id, new(*id))).collect();
        rename_in(&mut call.args, &free);
        cancel_alarm(rt, Alarm::LostArgument(task));
        change_task(rt, task, |state| state.reported = Hold::default());
        owner::replace_call(rt, call);
    }
}
