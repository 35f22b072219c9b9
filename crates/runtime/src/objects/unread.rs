//! Errors that nobody reads. Each is printed on its client's stderr when its last ref goes, or as the client leaves.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, Printed, Stream, TaskId};
use rustc_hash::FxHashMap;

use super::Object;
use crate::agent::Records;
use crate::failures::error_in;
use crate::{Host, Runtime, agent, output};

/// A peer reports this many of one client's errors in each period.
const MAX_REPORTS: u32 = 10;
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Unread {
    errors: BTreeMap<TaskId, Error>,
    /// How many reports each client has had in this period.
    reports: FxHashMap<u64, u32>,
    period_ends: Duration,
}

struct Error {
    job: JobId,
    outcome: Outcome,
    /// How many of the task's results are still held. Reading any of them reads the error.
    results: u32,
}

impl Unread {
    pub fn is_empty(&self) -> bool {
        self.errors.is_empty()
    }

    #[inline]
    fn forget(&mut self, id: ObjectId, object: &Object<impl Records>) {
        if !self.errors.is_empty() {
            self.errors.remove(&object.task.unwrap_or(id.0));
        }
    }
}

/// The news goes the way of a repayment, and so gets to the owner before the ref is dropped there.
#[inline]
pub fn note_read(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    rt.objects.unread.forget(id, object);
    let is_error = object.outcome.as_ref().is_some_and(|outcome| !outcome.is_value());
    if let Some(lender) = object.lender.filter(|_| is_error && object.owner != rt.me && !object.is_error_read)
    {
        object.is_error_read = true;
        rt.send(lender, Message::ReadError(id));
    }
}

/// Just before an owned task's results become this error.
pub fn expect_reader_of_task(rt: &mut Runtime<impl Host>, task: TaskId, outcome: &Outcome) {
    let Some(owned) = rt.owner.get(&task).filter(|owned| !owned.cancelled) else { return };
    // An argument's error is the task's own, and is reported as that.
    for id in &owned.spec.call.deps {
        let failed = rt.objects.table.get(id).filter(|it| it.outcome.as_ref() == Some(outcome));
        failed.into_iter().for_each(|object| rt.objects.unread.forget(*id, object));
    }
    let is_held = |id: &ObjectId| rt.objects.table.get(id).is_some_and(|it| it.task == Some(task));
    let results = owned.spec.call.results().filter(is_held).count() as u32;
    let error = Error { job: owned.spec.job, outcome: outcome.clone(), results };
    match results {
        // With a later owner, it is the later owner's to read.
        0 if owned.owners.is_empty() => report_unread(rt, task, error),
        0 => {}
        _ => _ = rt.objects.unread.errors.insert(task, error),
    }
}

/// A ref that was returned to this peer has become an error.
#[cold]
pub(super) fn expect_reader_of_ref(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(Object { owner, task, maker, outcome: Some(outcome), .. }) = rt.objects.table.get(&id) else {
        return;
    };
    // Only the task whose deadline it was is reported, and not all those below it.
    let is_news = *owner == rt.me && !matches!(outcome, Outcome::Failed(Failure::Late, _));
    let holder = maker.and_then(|maker| rt.executor.get(&maker)).filter(|_| is_news);
    if let Some(job) = holder.map(|attempt| attempt.spec.job) {
        let error = || Error { job, outcome: outcome.clone(), results: 1 };
        rt.objects.unread.errors.entry(task.unwrap_or(id.0)).or_insert_with(error);
    }
}

#[inline]
pub(super) fn report_if_unread<H: Host>(rt: &mut Runtime<H>, id: ObjectId, object: &Object<H::Agent>) {
    if rt.objects.unread.errors.is_empty() {
        return;
    }
    let task = object.task.unwrap_or(id.0);
    let Some(error) = rt.objects.unread.errors.get_mut(&task) else { return };
    error.results -= 1;
    if error.results == 0
        && let Some(error) = rt.objects.unread.errors.remove(&task)
    {
        report_unread(rt, task, error);
    }
}

/// A client is about to close.
pub fn report_what_is_left(rt: &mut Runtime<impl Host>) {
    for (task, error) in std::mem::take(&mut rt.objects.unread.errors) {
        report_unread(rt, task, error);
    }
    agent::client_leaving(rt);
}

#[cold]
fn report_unread(rt: &mut Runtime<impl Host>, task: TaskId, Error { job, outcome, .. }: Error) {
    let unread = &mut rt.objects.unread;
    if rt.now >= unread.period_ends {
        (unread.reports, unread.period_ends) = (FxHashMap::default(), rt.now + PERIOD);
    }
    let reports = unread.reports.entry(job.0.origin).or_default();
    let Some(error) = (*reports <= MAX_REPORTS).then(|| error_in(&outcome)).flatten() else { return };
    *reports += 1;
    let text = match error.traceback.as_str() {
        _ if *reports > MAX_REPORTS => "more errors go unread. `hopstep failures` lists them.".into(),
        "" => format!("nobody read the error of task {task}. {}: {}", error.kind, error.message),
        traceback => format!("nobody read the error of task {task}. {traceback}"),
    };
    tell_client(rt, job, task, format!("hopstep: {text}\n"));
}

pub fn tell_client(rt: &mut Runtime<impl Host>, job: JobId, task: TaskId, text: String) {
    output::pass_output_up(
        rt,
        job,
        task,
        Printed { task, node: rt.name.clone(), stream: Stream::Stderr, text, numbered: None },
    );
}
