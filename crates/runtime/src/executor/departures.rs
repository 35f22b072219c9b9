//! A client's shutdown ends its tasks whose parents have ended.
//!
//! All others end as their owners abandon them. So do all of a client that only falls silent, but it may yet return,
//! and nothing would launch these again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{JobId, PeerId};

use super::trails;
use crate::timers::Alarm;
use crate::{Host, Runtime, owner};

/// Time for the live tasks to be abandoned first. One that read a lost ref would be retried.
const DELAY: Duration = Duration::from_millis(250);
/// A task may end just before it is abandoned, and leave children.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// When each job was heard of.
pub(super) type Departures = BTreeMap<JobId, Duration>;

pub fn announce_departure(rt: &mut Runtime<impl Host>) {
    let me = rt.me;
    super::send_cancels(rt);
    pass_on(rt, |job| job.client() == Some(me));
}

pub fn take_departure(rt: &mut Runtime<impl Host>, from: PeerId, jobs: Vec<JobId>) {
    let may_say = |job: &JobId| job.client().is_some_and(|client| client == from || !from.is_guest());
    let is_news = |job: &JobId| !rt.me.is_guest() && !rt.executor.departures.contains_key(job);
    let jobs: BTreeSet<_> = jobs.into_iter().filter(may_say).filter(is_news).collect();
    if !jobs.is_empty() {
        rt.executor.departures.extend(jobs.iter().map(|job| (*job, rt.now)));
        rt.timers.set(Alarm::Departures, rt.now + DELAY);
        pass_on(rt, |job| jobs.contains(&job));
    }
}

fn pass_on(rt: &mut Runtime<impl Host>, has_departed: impl Fn(JobId) -> bool) {
    let running = rt.owner.values().filter_map(|owned| Some((owned.peer()?, owned.spec.job)));
    let mut told = BTreeMap::<_, BTreeSet<_>>::new();
    for (node, job) in running.chain(trails::nodes_below(rt)).filter(|(_, job)| has_departed(*job)) {
        told.entry(node).or_default().insert(job);
    }
    for (node, jobs) in told {
        // A client would wait for a silent node before it closed.
        if !rt.me.is_guest() || rt.peers.live.get(&node).is_some_and(|it| !it.quiet) {
            rt.send(node, Message::Departed(jobs.into_iter().collect()));
        }
    }
}

pub fn end_departed_work(rt: &mut Runtime<impl Host>) {
    let is_due = |job| rt.executor.departures.get(&job).is_some_and(|at| rt.now >= *at + DELAY);
    let parentless = rt.owner.iter().filter(|(_, owned)| {
        is_due(owned.spec.job) && !owned.launcher.is_some_and(|it| rt.executor.is_working(it))
    });
    let parentless: BTreeSet<_> = parentless.map(|(task, _)| *task).collect();
    parentless.into_iter().for_each(|task| owner::abandon_unless_kept(rt, task));
    rt.executor.departures.retain(|_, at| rt.now < *at + REMEMBERED_FOR);
    if !rt.executor.departures.is_empty() {
        rt.timers.set(Alarm::Departures, rt.now + DELAY);
    }
}
