//! Errors that nobody reads. Each is printed on its client's stderr when its last ref goes, or as the client leaves.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::{JobId, ObjectId, Outcome, Printed, Stream, TaskId};
use rustc_hash::FxHashMap;

use crate::failures::error_in;
use crate::objects::Object;
use crate::{Host, Runtime};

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
    pub fn note_read(&mut self, id: ObjectId, object: &Object) {
        if !self.errors.is_empty() {
            self.errors.remove(&object.task.unwrap_or(id.0));
        }
    }
}

impl<H: Host> Runtime<H> {
    /// Just before an owned task's results become this error.
    pub(crate) fn expect_reader_of_task(&mut self, task: TaskId, outcome: &Outcome) {
        let Some(owned) = self.owned.get(&task).filter(|owned| !owned.cancelled) else { return };
        // An argument's error is the task's own, and is reported as that.
        for id in &owned.spec.call.deps {
            let failed = self.objects.get(id).filter(|it| it.outcome.as_ref() == Some(outcome));
            failed.into_iter().for_each(|object| self.unread.note_read(*id, object));
        }
        let is_held = |id: &ObjectId| self.objects.get(id).is_some_and(|it| it.task == Some(task));
        let results = owned.spec.call.results().filter(is_held).count() as u32;
        let error = Error { job: owned.spec.job, outcome: outcome.clone(), results };
        match results {
            // With an heir, it is the heir's to read.
            0 if owned.line.is_empty() => self.report_unread(task, error),
            0 => {}
            _ => _ = self.unread.errors.insert(task, error),
        }
    }

    /// A ref that was returned to this peer has become an error.
    #[cold]
    pub(crate) fn expect_reader_of_ref(&mut self, id: ObjectId) {
        let Some(Object { owner, task, maker, outcome: Some(outcome), .. }) = self.objects.get(&id) else {
            return;
        };
        let holder = maker.and_then(|maker| self.attempts.get(&maker)).filter(|_| *owner == self.me);
        if let Some(job) = holder.map(|attempt| attempt.spec.job) {
            let error = || Error { job, outcome: outcome.clone(), results: 1 };
            self.unread.errors.entry(task.unwrap_or(id.0)).or_insert_with(error);
        }
    }

    #[inline]
    pub(crate) fn report_if_unread(&mut self, id: ObjectId, object: &Object) {
        if self.unread.errors.is_empty() {
            return;
        }
        let task = object.task.unwrap_or(id.0);
        let Some(error) = self.unread.errors.get_mut(&task) else { return };
        error.results -= 1;
        if error.results == 0
            && let Some(error) = self.unread.errors.remove(&task)
        {
            self.report_unread(task, error);
        }
    }

    /// A client is about to close.
    pub(crate) fn report_what_is_left(&mut self) {
        for (task, error) in std::mem::take(&mut self.unread.errors) {
            self.report_unread(task, error);
        }
        #[cfg(feature = "debugger")]
        self.report_unfinished_marked_tasks();
    }

    #[cold]
    fn report_unread(&mut self, task: TaskId, Error { job, outcome, .. }: Error) {
        let unread = &mut self.unread;
        if self.now >= unread.period_ends {
            (unread.reports, unread.period_ends) = (FxHashMap::default(), self.now + PERIOD);
        }
        let reports = unread.reports.entry(job.0.origin).or_default();
        let Some(error) = (*reports <= MAX_REPORTS).then(|| error_in(&outcome)).flatten() else { return };
        *reports += 1;
        let text = match error.traceback.as_str() {
            _ if *reports > MAX_REPORTS => "more errors go unread. `hopstep failures` lists them.".into(),
            "" => format!("nobody read the error of task {task}. {}: {}", error.kind, error.message),
            traceback => format!("nobody read the error of task {task}. {traceback}"),
        };
        self.tell_client(job, task, format!("hopstep: {text}\n"));
    }

    pub(crate) fn tell_client(&mut self, job: JobId, task: TaskId, text: String) {
        self.pass_output_up(
            job,
            task,
            Printed { task, node: self.name.clone(), stream: Stream::Stderr, text },
        );
    }
}
