//! A client's shutdown ends its tasks whose parents have ended.
//!
//! All others end as their owners abandon them. So do all of a client that only falls silent, but it may yet return,
//! and nothing would launch these again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::peer::{Abort, Message, TrailMessage};
use hopstep_protocol::{JobId, PeerId};

use super::{trails, unread};
use crate::timers::Alarm;
use crate::{Host, Runtime, objects, owner};

/// Time for the live tasks to be abandoned first. One that read a lost ref would be retried.
const DELAY: Duration = Duration::from_millis(250);
/// A task may end just before it is abandoned, and leave children.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Departures {
    /// When each job was heard of.
    jobs: BTreeMap<JobId, Duration>,
    /// The same for those that stand for their client's earlier jobs too.
    last_jobs: BTreeMap<JobId, Duration>,
    /// In a client: the job that it has launched last. A debugged script can launch more after its shutdown.
    pub own_last_job: Option<JobId>,
}

impl Departures {
    fn heard_at(&self, job: JobId) -> Option<Duration> {
        let last = self.last_jobs.range(job..).next().filter(|(last, _)| last.client() == job.client());
        self.jobs.get(&job).or(last.map(|(_, at)| at)).copied()
    }

    fn is_due(&self, job: JobId, now: Duration) -> bool {
        self.heard_at(job).is_some_and(|at| now >= at + DELAY)
    }
}

pub fn has_departed(rt: &Runtime<impl Host>, job: JobId) -> bool {
    rt.executor.departures.heard_at(job).is_some()
}

pub fn announce_departure(rt: &mut Runtime<impl Host>) {
    let me = rt.me;
    super::send_cancels(rt);
    let is_incomplete = pass_on(rt, |job| job.client() == Some(me)).is_some();
    let answering = rt.peers.live.keys().copied().filter(|node| answers(rt, *node));
    if let Some(job) = rt.executor.departures.own_last_job.filter(|_| is_incomplete)
        && let Some(node) = answering.min_by_key(|node| (*node != rt.host.gateway(), *node))
    {
        rt.send(node, Message::Trail(TrailMessage::DepartedAfter(job)));
    }
}

fn answers(rt: &Runtime<impl Host>, node: PeerId) -> bool {
    rt.peers.live.get(&node).is_some_and(|it| !it.quiet)
}

fn may_say(rt: &Runtime<impl Host>, from: PeerId, job: JobId) -> bool {
    !rt.me.is_guest() && job.client().is_some_and(|client| client == from || !from.is_guest())
}

pub fn take_departure(rt: &mut Runtime<impl Host>, from: PeerId, jobs: Vec<JobId>) {
    let is_news = |job: &JobId| may_say(rt, from, *job) && !rt.executor.departures.jobs.contains_key(job);
    let jobs: BTreeSet<_> = jobs.into_iter().filter(is_news).collect();
    if !jobs.is_empty() {
        rt.executor.departures.jobs.extend(jobs.iter().map(|job| (*job, rt.now)));
        rt.timers.set(Alarm::Departures, rt.now + DELAY);
        if let Some(job) = pass_on(rt, |job| jobs.contains(&job)) {
            tell_every_node(rt, job);
        }
    }
}

pub(super) fn take_departure_after(rt: &mut Runtime<impl Host>, from: PeerId, job: JobId) {
    if !may_say(rt, from, job) {
        return;
    }
    if from.is_guest() {
        return tell_every_node(rt, job);
    }
    rt.executor.departures.last_jobs.entry(job).or_insert(rt.now);
    rt.timers.set(Alarm::Departures, rt.now + DELAY);
}

fn tell_every_node(rt: &mut Runtime<impl Host>, job: JobId) {
    for node in BTreeSet::from_iter(rt.peers.live.keys().copied()) {
        rt.send(node, Message::Trail(TrailMessage::DepartedAfter(job)));
    }
}

/// Gives the last job of which this may not reach all, as a trail is broken or a node is silent.
fn pass_on(rt: &mut Runtime<impl Host>, has_departed: impl Fn(JobId) -> bool) -> Option<JobId> {
    let running = rt.owner.values().filter_map(|owned| Some((owned.peer()?, owned.spec.job)));
    let mut told = BTreeMap::<_, BTreeSet<_>>::new();
    let below = running.chain(trails::nodes_below(rt)).chain(unread::standbys(rt));
    for (node, job) in below.filter(|(_, job)| has_departed(*job)) {
        told.entry(node).or_default().insert(job);
    }
    let unheard = told.iter().filter(|(node, _)| !answers(rt, **node)).flat_map(|(_, jobs)| jobs).copied();
    let unreached = unheard.chain(trails::broken_jobs(rt).filter(|job| has_departed(*job))).max();
    for (node, jobs) in told {
        // A client would wait for a silent node before it closed.
        if !rt.me.is_guest() || answers(rt, node) {
            rt.send(node, Message::Departed(jobs.into_iter().collect()));
        }
    }
    unreached
}

pub fn end_departed_work(rt: &mut Runtime<impl Host>) {
    objects::stop_standing_by(rt, |rt, spec| rt.executor.departures.is_due(spec.job, rt.now));
    let parentless = rt.owner.iter().filter(|(_, owned)| {
        rt.executor.departures.is_due(owned.spec.job, rt.now)
            && !owned.launcher.is_some_and(|it| rt.executor.is_working(it))
    });
    let parentless: BTreeSet<_> = parentless.map(|(task, _)| *task).collect();
    parentless.into_iter().for_each(|task| owner::abort_task(rt, task, Abort::Abandoned));
    crate::actors::end_actors_of(rt, |rt, job| rt.executor.departures.is_due(job, rt.now));
    let Departures { jobs, last_jobs, .. } = &mut rt.executor.departures;
    jobs.retain(|_, at| rt.now < *at + REMEMBERED_FOR);
    last_jobs.retain(|_, at| rt.now < *at + REMEMBERED_FOR);
    if !jobs.is_empty() || !last_jobs.is_empty() {
        rt.timers.set(Alarm::Departures, rt.now + DELAY);
    }
}
