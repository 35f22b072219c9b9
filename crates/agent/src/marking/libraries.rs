//! The nodes on which a step may land import the task's libraries, before the engineer has chosen one.
//!
//! That is once for each node, as fork servers outlive a session. See journal/2644-libraries-ahead-of-a-step.md.
//! A quick import is left to the step.

use hopstep_protocol::{BlobId, WorkerId};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::{cells, warming};

use crate::runtime::Host;

/// An import takes a core from production for a second, so a large job's other nodes wait until they need it.
const MOST_NODES: usize = 8;

/// The code whose libraries were last passed on, and how many they were.
pub type Taught = Option<(BlobId, usize)>;

/// For a debug worker that has a task, or has just learned of more libraries.
#[cold]
pub(crate) fn teach_if_it_may_stop(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    let Some(session) = rt.workers.get(&worker).and_then(|it| it.lane.session()) else { return };
    let config = rt.agent.sessions.get(&session).and_then(|it| it.config.as_ref());
    if config.is_some_and(|it| it.breakpoints.on_raise || !it.breakpoints.points.is_empty()) {
        teach_targets(rt, worker);
    }
}

pub(crate) fn teach_targets(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    let its = rt.workers.get(&worker).and_then(|it| Some((it.lane.session()?, it.profile.clone())));
    let Some((session, profile)) = its else { return };
    if !rt.host.has_dear_imports(profile.code) {
        return;
    }
    let libraries = rt.host.lesson(profile.code).imports.iter().filter(|it| it.is_chosen).count();
    let Some(subscription) = rt.agent.sessions.get_mut(&session).filter(|_| libraries > 0) else { return };
    let taught = Some((profile.code, libraries));
    if std::mem::replace(&mut subscription.taught, taught) == taught {
        return;
    }
    cells::prepare(rt, profile.client);
    let others = cells::near(rt, profile.client).iter().copied().filter(|it| *it != rt.me).take(MOST_NODES);
    Vec::from_iter(others).into_iter().for_each(|node| warming::teach(rt, node, profile.clone()));
}
