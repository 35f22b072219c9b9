//! How an owner times its task's results, over all the task's attempts.
//!
//! A result's time is the executor's word, plus what that took to come. Its time with no fault is the first launch plus
//! the last attempt's age. The difference is what faults took, wherever they struck.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Elapsed, Start, Timeline};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket};

use super::{ResultTime, saved_job_of};
use crate::agent::pace::{LONG_AGO, NEGLIGIBLE, TOLERANCE, Time, ZERO, time};
use crate::agent::race::Reader;
use crate::{Host, Runtime};

/// What only the owner of a result's task knows of its time.
#[derive(Default)]
pub struct Attempts {
    /// When the task would have set out with no fault. An attempt that raises or times out moves it.
    clean_start: Option<Time>,
    /// When the last attempt would have set out, and how late it did.
    dispatched: Option<(Time, Time)>,
    /// The last attempt was late, and was not told.
    is_untimed: bool,
    /// The last attempt whose executor has given its lag.
    heard_from: Option<u32>,
}

impl ResultTime {
    /// With no fault it would have got this far at `clean`. A small difference is the network's usual delay.
    fn count_faults(&mut self, at: Time, clean: Time) {
        if (at - clean - self.timeline.lost).abs() > TOLERANCE {
            self.timeline.lost = at - clean;
        }
    }

    /// An heir's retry goes back to the earliest that it knows of.
    pub(super) fn note_earlier_owners_word(&mut self, at: Time) {
        self.attempts.clean_start.get_or_insert(at - self.timeline.lost);
    }
}

impl<H: Host> Runtime<H> {
    /// A launch after a pause is late by as much, even if the session has detached since.
    pub(in crate::agent) fn inherit_lag(&mut self, launcher: Ticket, task: TaskId) {
        let (now, reader) = (self.now, self.reader(launcher));
        let lag = self.clock_of(launcher).map(|clock| clock.lag(now));
        let spec = self.owned[&task].spec.clone();
        let argument = self.earliest_pending(reader, &spec.call.deps);
        if lag.is_none() && argument.is_none() {
            return;
        }
        if let Some(until) = self.passes_time_on_until(launcher).filter(|until| now < *until) {
            self.change_task(task, |state| state.timed_until = until);
        }
        spec.call.deps.iter().for_each(|id| self.time_result(*id));
        for id in spec.call.results() {
            let (inherited, timeline) = (lag.unwrap_or_default(), reader.timeline);
            let (launcher, saved_job) = (reader.ticket, reader.saved_job);
            let mut result =
                ResultTime { is_known: true, inherited, timeline, launcher, saved_job, ..Default::default() };
            result.clock.set(argument.into_iter().fold(time(now) - inherited, Ord::min), now);
            self.objects.entry(id).and_modify(|object| object.debug.watch_mut().time = result);
        }
    }

    /// With no debugger the task would have set out when its last argument came. Its executor counts on from there.
    #[cold]
    pub(crate) fn debugger_dispatched(&mut self, task: TaskId, executor: PeerId) {
        let (now, Some(owned)) = (self.now, self.owned.get(&task)) else { return };
        let Some(result) = self.time_of_task(task) else { return };
        let reader = Reader {
            ticket: result.launcher,
            timeline: result.timeline,
            saved_job: saved_job_of(&owned.spec),
        };
        let launched = time(owned.debug.launched_at) - result.inherited;
        // An heir's retry was launched long before it came here.
        let mut start = result.clock.read(now).max(if owned.attempt == 1 { launched } else { LONG_AGO });
        let (mut clean, mut is_renewed) = (launched.min(start) - result.timeline.lost, false);
        for id in &owned.spec.call.deps {
            let argument = self.arrival_for(reader, *id);
            let at = argument.earliest(result.inherited);
            (start, clean) = (start.max(at), clean.max(at - argument.lost));
            // It sets out after that fault, as the retry did.
            is_renewed |= self.result_time(*id).is_some_and(|it| it.timeline.is_renewed);
        }
        let clean = result.attempts.clean_start.unwrap_or(clean);

        let (lag, attempt) = (time(now) - start, owned.attempt);
        let own = owned.debug.state.as_ref().map(|state| state.timed_until);
        let until = own.max(owned.launcher.and_then(|launcher| self.passes_time_on_until(launcher)));
        let lasts = until.map_or(Duration::ZERO, |until| until.saturating_sub(now));
        let (is_timed, is_late) =
            (owned.debug.marker().is_some() || !lasts.is_zero(), lag.abs() > NEGLIGIBLE);
        let is_adopting = owned.debug.is_adopting();
        self.set_results(task, |result| {
            result.count_faults(start, clean);
            result.timeline.is_renewed |= is_renewed;
            result.untold = Some(if is_timed && is_late { ZERO } else { lag });
            let (clean_start, dispatched) = (Some(clean), Some((start, lag)));
            result.attempts =
                Attempts { clean_start, dispatched, is_untimed: is_late && !is_timed, heard_from: None };
            start
        });
        let timeline = self.time_of_task(task).map(|result| result.timeline).unwrap_or_default();
        if is_timed && (is_late || is_adopting || timeline != Timeline::default()) {
            let start = Start { lag: if is_late { lag } else { ZERO }, timeline, lasts };
            self.tell_agent(executor, AgentMessage::KeepTime { task, attempt, start });
        }
    }

    pub(in crate::agent) fn hear_executors_lag(&mut self, task: TaskId, attempt: u32, elapsed: Elapsed) {
        let (now, first_launch) = (self.now, self.launch_before_retries(task));
        self.set_results(task, |result| {
            let at = time(now) - result.untold.unwrap_or_default() - elapsed.lag;
            let began = at - result.timeline.lost - elapsed.age;
            let clean = *result.attempts.clean_start.get_or_insert(first_launch.unwrap_or(began).min(began));
            result.count_faults(at, clean + elapsed.age);
            result.attempts.heard_from = Some(attempt);
            at
        });
    }

    /// The result's clock has stood still since the executor's last word, and this one must not move it on.
    pub(in crate::agent) fn leave_out_redone_work(&mut self, task: TaskId, elapsed: Elapsed) {
        let now = self.now;
        self.set_results(task, |result| {
            result.untold = result.untold.max(Some(result.clock.lag(now) - elapsed.lag));
            result.clock.read(now)
        });
    }

    /// An adopted attempt counts as having begun with its new launch, and as being `age` old when it was `lag` behind.
    pub(in crate::agent) fn take_head_start(&mut self, task: TaskId, Elapsed { lag, age }: Elapsed) {
        let (now, attempt) = (time(self.now), self.owned.get(&task).map(|owned| owned.attempt));
        self.set_results(task, |result| {
            let (start, late_by) = *result.attempts.dispatched.get_or_insert((now, ZERO));
            // As of the dispatch, since this word may have been slower to come than the next.
            (result.untold, result.attempts.heard_from) = (Some(late_by - age - lag), attempt);
            start + age
        });
    }

    /// The debugger is about to keep a task back for this long, with no hold.
    pub(in crate::agent) fn credit_delay(&mut self, task: TaskId, delay: Duration) {
        let now = self.now;
        self.set_results(task, |result| result.clock.read(now) - time(delay));
    }

    /// An attempt that never spoke of its lag has none, whatever has held the result's clock since it was sent.
    #[cold]
    pub(crate) fn debugger_verdict(&mut self, task: TaskId, attempt: u32) {
        if self.time_of_task(task).is_some_and(|it| it.is_known && it.attempts.heard_from != Some(attempt)) {
            let (now, stall) = (time(self.now), self.stall_just_ended());
            let first_launch = self.launch_before_retries(task);
            self.set_results(task, |result| {
                result.timeline.lost += match (result.attempts.dispatched, first_launch) {
                    (None, Some(launched)) => now - launched,
                    _ => stall,
                };
                now - result.attempts.dispatched.map_or(ZERO, |(_, lag)| lag)
            });
        }
        if let Some((result, owned)) = self.time_of_task(task).zip(self.owned.get(&task)) {
            let clean = result.clock.read(self.now) - result.timeline.lost;
            self.tell_submitter(task, clean - time(owned.debug.launched_at));
        }
    }

    /// For a task that was retried before anybody timed it. Any of the time since may be a fault's.
    fn launch_before_retries(&self, task: TaskId) -> Option<Time> {
        self.owned.get(&task).filter(|it| it.attempt > 1).map(|it| time(it.debug.launched_at))
    }

    /// `is_fault` is false for a failure that the program would have met anyway, whose time is the program's own.
    pub(in crate::agent) fn time_failure(&mut self, task: TaskId, is_fault: bool) {
        let now = self.now;
        for id in self.results_of(task) {
            let Some(result) = self.existing_watch(id).map(|watch| &mut watch.time) else { continue };
            result.timeline.is_renewed |= is_fault;
            if !is_fault {
                result.attempts.clean_start = Some(result.clock.read(now) - result.timeline.lost);
            }
        }
    }

    /// An attempt that was not told of its lag has dated the refs that it returns wrongly.
    pub(in crate::agent) fn time_returned_refs(&mut self, source: TaskId, objects: &[ObjectId]) {
        if self.time_of_task(source).is_some_and(|it| it.attempts.is_untimed || it.is_misdated) {
            for id in objects {
                self.objects.entry(*id).and_modify(|it| it.debug.watch_mut().time.is_misdated = true);
            }
        }
    }

    fn results_of(&self, task: TaskId) -> Vec<ObjectId> {
        self.owned.get(&task).map(|owned| owned.spec.call.results().collect()).unwrap_or_default()
    }

    fn time_of_task(&self, task: TaskId) -> Option<&ResultTime> {
        self.owned.get(&task)?.spec.call.results().find_map(|id| self.result_time(id))
    }

    fn set_results(&mut self, task: TaskId, time_of: impl Fn(&mut ResultTime) -> Time) {
        let saved_job = self.owned.get(&task).and_then(|owned| saved_job_of(&owned.spec));
        for id in self.results_of(task) {
            self.set_result(id, |result| {
                result.saved_job = saved_job;
                time_of(result)
            });
        }
    }
}
