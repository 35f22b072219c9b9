//! A job's wait for its session counts against its limit on pauses, as the node that was counting may be lost (journal/2904).
//!
//! That node tells the task's ancestors as it begins and ceases to count. One whose retry then waits goes on from there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::{HoldCount, Who};
use hopstep_protocol::{JobId, PeerId, TaskId};
use hopstep_runtime::Runtime;

use super::limits;
use crate::runtime::Host;
use crate::send::set_alarm;
use crate::{Alarm, marking};

/// A session that is awake has answered by then, and its wait costs nothing.
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub type Waits = BTreeMap<JobId, Wait>;

#[derive(Default)]
pub struct Wait {
    asking: BTreeSet<TaskId>,
    paused_on: BTreeSet<PeerId>,
    /// The lowest that a node has told of, and that node.
    limit: Option<(Duration, PeerId)>,
    spent: Duration,
    counted_at: Duration,
}

impl Wait {
    fn count(&mut self, now: Duration) {
        let since = std::mem::replace(&mut self.counted_at, now);
        if !self.asking.is_empty() || !self.paused_on.is_empty() {
            self.spent = self.spent.saturating_add(now.saturating_sub(since));
        }
    }
}

fn wait(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) -> Option<&mut Wait> {
    let wait = rt.agent.sessions.get_mut(&session)?.waits.entry(job).or_default();
    wait.count(rt.now);
    Some(wait)
}

pub(crate) fn take_count(rt: &mut Runtime<impl Host>, from: PeerId, count: HoldCount) {
    let Some(wait) = wait(rt, count.session, count.job) else { return };
    wait.limit = wait.limit.into_iter().chain([(count.limit, from)]).min();
    wait.spent = wait.spent.max(count.spent);
    _ = if count.is_counting { wait.paused_on.insert(from) } else { wait.paused_on.remove(&from) };
}

pub(crate) fn waits_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    for wait in rt.agent.sessions.values_mut().flat_map(|it| it.waits.values_mut()) {
        wait.count(rt.now);
        wait.paused_on.remove(&peer);
    }
}

/// With the node whose limit it is.
fn limit_of(rt: &Runtime<impl Host>, session: PeerId, job: JobId) -> Option<(Duration, PeerId)> {
    let told = rt.agent.sessions.get(&session)?.waits.get(&job).and_then(|it| it.limit);
    let own = [limits::hold_of(rt, session, job), rt.agent.limits.max_hold].into_iter().flatten();
    own.map(|limit| (limit, rt.me)).chain(told).min()
}

/// For a task that has just asked its session whether it may run.
pub(crate) fn begin_wait(rt: &mut Runtime<impl Host>, task: TaskId) {
    let (job, marker) = (rt.owner[&task].spec.job, rt.owner[&task].debug.marker());
    let Some(marker) = marker.filter(|it| !it.is_own) else { return };
    let (session, job) = (marker.route.session, marker.account(job));
    if limit_of(rt, session, job).is_some()
        && wait(rt, session, job).is_some_and(|it| it.asking.insert(task) && it.asking.len() == 1)
    {
        set_alarm(rt, Alarm::Wait(session, job), LOOK_EVERY);
    }
}

pub(crate) fn look_at_wait(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    let Some(it) = rt.agent.sessions.get_mut(&session).and_then(|it| it.waits.get_mut(&job)) else { return };
    // One that waits for a pause has had its answer, and the pause has a count of its own.
    it.asking.retain(|task| {
        let owned = rt.owner.get(task).filter(|it| it.debug.session() == Some(session));
        owned.and_then(|it| it.debug.record.as_ref()).is_some_and(|it| it.asking && !it.awaits_pause)
    });
    it.count(rt.now);
    let (Some(&task), spent) = (it.asking.first(), it.spent) else { return };
    match limit_of(rt, session, job) {
        Some((limit, node)) if spent >= limit => {
            let who = marking::who_is_next(rt, task);
            let who = who.map(|who| Who { node: rt.peers.name_of(node).into(), ..who });
            let is_nodes = limits::hold_of(rt, session, job) != Some(limit);
            limits::detach_everywhere(rt, session, job, who, limit, is_nodes);
        }
        _ => set_alarm(rt, Alarm::Wait(session, job), LOOK_EVERY),
    }
}
