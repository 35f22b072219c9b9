//! Adding a retry, an attempt with a timeout, or the submitter of a job to a call's `Origin`. Any other launch only inherits its parent's.

use hopstep_protocol::worker::Launch;
use hopstep_protocol::{Ancestor, Origin, Submission, Ticket};
use hopstep_runtime::Runtime;

use crate::adoption::deeds;
use crate::runtime::Host;
use crate::state::route_of;

pub(crate) fn set_origin_of_job(rt: &mut Runtime<impl Host>, launch: &mut Launch) {
    // It blocks until its refs have values, so an attach has little to learn of it.
    if route_of(rt, launch.by).is_some() {
        deeds::note_outside_call(rt, launch.by, &launch.call);
    }
    if let Some(parent) = rt.executor.debug_mut(launch.by).filter(|_| launch.by != Ticket::CLIENT) {
        let turn = parent.debug.count_submit();
        let function = rt.blobs.function_name(&launch.call).into();
        add_launcher(rt, launch, Some(Submission { function, turn }));
    }
}

#[cold]
pub(crate) fn add_launcher(rt: &Runtime<impl Host>, launch: &mut Launch, submitted: Option<Submission>) {
    let parent = &rt.executor[&launch.by];
    // An actor's restart is no retry of its tasks.
    if submitted.is_none() && parent.spec.call.options.life().is_some() {
        return;
    }
    let ancestor = Ancestor {
        job: parent.spec.job,
        task: parent.spec.call.task,
        depth: parent.spec.depth,
        attempt: (rt.me, launch.by),
        number: parent.number,
        submitted,
    };
    launch.call.options.origin = Some(Origin::below(parent.spec.call.options.origin.as_deref(), ancestor));
}
