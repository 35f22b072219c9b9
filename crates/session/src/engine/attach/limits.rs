//! Limits on how long production stays paused. Nodes count and enforce them, and the session passes their counts on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopstep_protocol::debug::{Command, Who};
use hopstep_protocol::{JobId, PeerId};

use crate::engine::Engine;
use crate::engine::recent::Recent;
use crate::limits::MAX_PAUSED;
use crate::{Error, EventKind, Result};

/// A session does not hear of a job's end, so it keeps the latest. Each node keeps the limits that it has applied.
const JOBS_REMEMBERED: usize = 2 * MAX_PAUSED;

#[derive(Default)]
pub(crate) struct Limits {
    jobs: BTreeMap<JobId, Limited>,
    /// Oldest first.
    order: VecDeque<JobId>,
    expired: Recent<JobId, JOBS_REMEMBERED>,
}

#[derive(Default)]
struct Limited {
    hold: Option<Duration>,
    spent: Duration,
    /// Those that count.
    nodes: BTreeSet<PeerId>,
}

impl Limits {
    /// For `Config::holds`.
    pub fn holds(&self) -> BTreeMap<JobId, Duration> {
        self.jobs.iter().filter_map(|(job, it)| Some((*job, it.hold?))).collect()
    }

    /// The catch has taken nothing from the job after all.
    pub fn forget_hold(&mut self, job: JobId) {
        self.jobs.entry(job).and_modify(|it| it.hold = None);
    }

    /// Or an attach would start the count again.
    pub fn check(&self, job: JobId) -> Result<()> {
        if self.has_expired(job) { Err(used_up(job)) } else { Ok(()) }
    }

    pub fn has_expired(&self, job: JobId) -> bool {
        self.expired.all().contains(&job)
    }

    fn of(&mut self, job: JobId) -> &mut Limited {
        if !self.jobs.contains_key(&job) {
            self.order.push_back(job);
        }
        for oldest in self.order.drain(..self.order.len().saturating_sub(JOBS_REMEMBERED)) {
            self.jobs.remove(&oldest);
        }
        self.jobs.entry(job).or_default()
    }
}

fn used_up(job: JobId) -> Error {
    Error::StopRefused(format!("this session has paused job {job} for as long as it may, so it runs on"))
}

impl Engine {
    /// The limit gets to the task's node ahead of the order to stop.
    pub(crate) fn limit_job(&mut self, job: JobId, hold: Duration) {
        let known = &mut self.limits.of(job).hold;
        if known.is_none_or(|known| hold < known) {
            *known = Some(hold);
            self.send_config();
        }
    }

    pub(crate) fn on_hold_spent(&mut self, from: PeerId, job: JobId, spent: Duration) {
        let it = self.limits.of(job);
        it.nodes.insert(from);
        let behind: Vec<_> = match spent.cmp(&it.spent) {
            std::cmp::Ordering::Greater => it.nodes.iter().copied().filter(|node| *node != from).collect(),
            std::cmp::Ordering::Less => vec![from],
            std::cmp::Ordering::Equal => return,
        };
        it.spent = it.spent.max(spent);
        let command = Command::HoldSpent(job, it.spent);
        behind.into_iter().for_each(|node| self.command(node, command.clone()));
    }

    pub(crate) fn on_hold_expired(&mut self, job: JobId, who: Who, limit: Duration, is_nodes: bool) {
        if self.limits.check(job).is_err() {
            return;
        }
        self.limits.expired.insert(job);
        self.limits.forget_hold(job);
        self.attached.remove(&job);
        self.retries.note_change();
        let whose = if is_nodes { format!("{}'s --max-hold", who.node) } else { "its catch's hold".into() };
        let detail = format!(
            "job {job} has been paused for {} s in all, which is {whose}: {} runs on, and the job is detached",
            limit.as_secs_f64(),
            who.function
        );
        self.event(EventKind::HoldExpired, Some(who.task), Some(who.node), detail);
        for stop in self.stops.matching(|stop| stop.raw.account == job) {
            self.give_back(stop.key, Error::StopRefused, used_up(job).to_string());
        }
        let steps =
            self.steps.iter().filter(|(_, step)| step.origin().is_some_and(|it| it.raw.account == job));
        for id in steps.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.fail_step(id, used_up(job));
        }
        self.miss_matches_in(job, "its job has been paused for as long as it may");
    }
}
