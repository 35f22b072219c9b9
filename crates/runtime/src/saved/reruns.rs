//! A job whose result leads to a ref that is lost before it is saved runs again, as a task does that reads such a ref.

use std::sync::Arc;

use hopstep_protocol::{Blob, JobId, ObjectId, Spec};

use super::jobs;
use crate::agent::Records;
use crate::owner::Owned;
use crate::{Host, Runtime, blobs, objects, owner};

/// A top-level task that has ended, while the values in its result are gathered.
pub(super) struct EndedTop<A: Records> {
    owned: Box<Owned<A>>,
    code: Vec<Blob>,
}

/// For a task whose result has refs, just before that is resolved.
pub fn keep_ended_top<H: Host>(rt: &mut Runtime<H>, owned: Box<Owned<H::Agent>>) {
    let call = &owned.spec.call;
    if let Some(kept) = rt.saved.ended_top(JobId(call.task)) {
        *kept = Some(EndedTop { code: jobs::code_of(&rt.blobs, call), owned });
    }
}

/// Those whose jobs still wait for refs, which may all be other jobs'.
pub fn ended_tops(rt: &mut Runtime<impl Host>) -> Vec<Arc<Spec>> {
    let mut jobs = Vec::from_iter(rt.gatherings.values().filter_map(|it| it.finishes()));
    jobs.sort_unstable();
    jobs.into_iter().filter_map(|job| Some(rt.saved.ended_top(job)?.as_ref()?.owned.spec.clone())).collect()
}

/// The refs that another run would need.
pub(super) fn arguments(rt: &mut Runtime<impl Host>, job: JobId) -> Vec<ObjectId> {
    rt.saved.ended_top(job).into_iter().flatten().flat_map(|top| top.owned.spec.call.refs()).collect()
}

/// For a job whose values have all been gathered. False if they are to be saved.
pub(super) fn runs_again(rt: &mut Runtime<impl Host>, job: JobId, has_lost_ref: bool) -> bool {
    let top = rt.saved.ended_top(job).and_then(Option::take);
    let Some(EndedTop { owned, code }) = top.filter(|top| has_lost_ref && top.owned.may_retry_lost_ref())
    else {
        return false;
    };
    if objects::leads_to_lost_ref(rt, owned.spec.call.refs()) {
        return false;
    }
    rt.saved.debug_mut(job).into_iter().for_each(|record| *record = Default::default());
    objects::reset(rt, job.0.result(0));
    jobs::await_result(rt, job);
    code.into_iter().for_each(|blob| blobs::store_blob(rt, blob));
    owner::retry_ended(rt, *owned);
    true
}
