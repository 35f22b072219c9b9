//! Adding a retry, or the submitter of a job, to a call's `Origin`. Any other launch only inherits its parent's.

use hopstep_protocol::worker::Launch;
use hopstep_protocol::{Ancestor, Origin, Submission};

use crate::{Host, Runtime};

pub(crate) fn set_origin_of_job(rt: &mut Runtime<impl Host>, launch: &mut Launch) {
    if let Some(turn) = rt.attempts.count_submit(launch.by) {
        let function = rt.blobs.function_name(&launch.call).into();
        add_launcher(rt, launch, Some(Submission { function, turn }));
    }
}

#[cold]
pub(super) fn add_launcher(rt: &Runtime<impl Host>, launch: &mut Launch, submitted: Option<Submission>) {
    let parent = &rt.attempts[&launch.by];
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
