//! The tracer, as far as the agent and the session can tell: it sends what the real one sends, in that order.

use hopstep_protocol::debug::{
    Answer, Candidate, Frame, FromTracer, LaunchDebug, Location, Motion, Pace, Paused, Progress, Reason,
    StepError, StepId, StopId, Target, ToTracer,
};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket};

use super::Worker;
use super::thread::{State, Turn};
use crate::context::Context;
use crate::oracle::RunId;
use crate::plan::FUNCTIONS;

#[derive(Default)]
pub struct Trace {
    session: Option<PeerId>,
    mode: Mode,
    stop: Option<Paused>,
    /// The step that keeps the thread paused until it is armed, and whether it is a `follow`.
    arming: Option<(StepId, bool)>,
    following: Vec<StepId>,
    held: Vec<Candidate>,
    /// It was paused in the middle of its work, which stands for a sleep and so goes on.
    pub is_sleeping: bool,
    pub is_still: bool,
}

#[derive(Default)]
enum Mode {
    #[default]
    Run,
    /// Pause at the next line, or as a wait returns.
    Halt(Option<StepId>, Reason),
    Next(StepId),
    Search {
        step: StepId,
        target: Target,
        made: u32,
    },
}

impl Trace {
    pub fn is_paused(&self) -> bool {
        self.stop.is_some()
    }

    /// What names the message that first told of its pause.
    pub fn first_word(&self) -> Option<(StopId, Option<StepId>)> {
        self.stop.as_ref().map(|paused| (paused.stop, paused.step))
    }

    pub fn step(&self) -> Option<StepId> {
        match self.mode {
            Mode::Run => None,
            Mode::Halt(step, _) => step,
            Mode::Next(step) | Mode::Search { step, .. } => Some(step),
        }
    }

    pub fn is_moved_by(&self, order: &ToTracer) -> bool {
        self.stop.as_ref().is_some_and(|paused| match order {
            ToTracer::Move { stop, .. } => *stop == paused.stop,
            ToTracer::End { session } => self.session == Some(*session),
            ToTracer::Armed { step, success } => *success && self.arming.is_some_and(|it| it.0 == *step),
            _ => false,
        })
    }

    fn matching(&self, target: &Target) -> Vec<Candidate> {
        let matches = |launch: &&Candidate| match target {
            Target::Only | Target::Written => true,
            Target::Index(index) => *index == launch.index,
            Target::Name(name) => *name == launch.function,
        };
        self.held.iter().filter(matches).cloned().collect()
    }
}

impl Worker {
    /// The stops that this order is a step or a resume from.
    pub(super) fn stops_ordered_by(&self, order: &ToTracer) -> Vec<(RunId, StopId)> {
        let is_release = matches!(order, ToTracer::End { .. } | ToTracer::Move { step: StepId(0), .. });
        let is_meant = |trace: &Trace| !is_release && trace.is_moved_by(order);
        let threads = self.threads.iter().filter(|thread| is_meant(&thread.trace));
        threads.filter_map(|thread| Some((thread.run, thread.trace.stop.as_ref()?.stop))).collect()
    }

    pub(super) fn obey(&mut self, order: ToTracer, cx: &mut Context) {
        let ordered = self.stops_ordered_by(&order);
        self.carry_out(order, cx);
        for (run, stop) in ordered {
            if !self.threads.iter().filter_map(|it| it.trace.stop.as_ref()).any(|it| it.stop == stop) {
                cx.oracle.note_departure(run, stop);
            }
        }
    }

    fn carry_out(&mut self, order: ToTracer, cx: &mut Context) {
        let refuse = |ticket, step, error| FromTracer::Progress {
            ticket,
            step,
            progress: Progress::Failed(error, "the task has moved on".into()),
        };
        match order {
            ToTracer::Configure { session, version, breakpoints } => {
                self.process.sessions.insert(session, breakpoints);
                self.process.report(FromTracer::Configured { session, version });
            }
            ToTracer::Trace { ticket, session } => {
                _ = self.with_thread(ticket, cx, |turn| turn.trace(session))
            }
            ToTracer::End { session } => {
                self.process.sessions.remove(&session);
                self.each_thread(cx, |turn| turn.forget(session));
            }
            ToTracer::Untrace(ticket) => {
                self.with_thread(ticket, cx, |turn| {
                    turn.thread.trace.session.map(|it| turn.forget(it)).unwrap_or(())
                });
            }
            ToTracer::Move { stop, motion, step } => {
                let is_there =
                    |thread: &super::Thread| thread.trace.stop.as_ref().is_some_and(|it| it.stop == stop);
                if self.threads.iter().any(is_there) {
                    self.with_thread(stop.ticket, cx, |turn| turn.depart(motion, step));
                } else {
                    self.process.report(refuse(stop.ticket, step, StepError::Invalid));
                }
            }
            ToTracer::Armed { step, success } => self.each_thread(cx, |turn| turn.armed(step, success)),
            ToTracer::Pause { ticket, step, reason } => {
                if !self.with_thread(ticket, cx, |turn| turn.halt(step, reason)) {
                    self.process.report(refuse(ticket, step, StepError::TaskFinished));
                }
            }
            ToTracer::Still { ticket, is_still } => {
                _ = self.with_thread(ticket, cx, |turn| turn.set_still(is_still))
            }
            ToTracer::Renamed { ticket, renames } => {
                self.with_thread(ticket, cx, |turn| {
                    turn.thread.rename(&renames);
                    turn.cx.oracle.note_renames(turn.thread.run, &renames);
                });
            }
            ToTracer::Clock { .. }
            | ToTracer::Held { .. }
            | ToTracer::MayEndLate
            | ToTracer::Uncatch(_)
            | ToTracer::Examine(_)
            | ToTracer::Watch { .. }
            | ToTracer::Take { .. } => {}
            ToTracer::Disarm(step) => self.each_thread(cx, |turn| turn.disarm(step)),
            ToTracer::PauseCall { .. } => {}
            ToTracer::Ask { id, .. } => self.process.report(FromTracer::Answer { id, answer: Answer::Gone }),
        }
    }
}

/// What the agent's orders do.
impl Turn<'_> {
    fn trace(&mut self, session: PeerId) {
        self.thread.trace.session.get_or_insert(session);
        self.cx.oracle.note_traced(self.thread.run, self.thread.trace.session);
    }

    fn forget(&mut self, session: PeerId) {
        if self.thread.trace.session == Some(session) {
            self.resume(Mode::Run, None);
            self.thread.trace = Trace {
                is_still: self.thread.trace.is_still,
                is_sleeping: self.thread.trace.is_sleeping,
                ..Trace::default()
            };
            self.cx.oracle.note_traced(self.thread.run, None);
        }
    }

    fn set_still(&mut self, is_still: bool) {
        if std::mem::replace(&mut self.thread.trace.is_still, is_still) != is_still {
            self.process.report(FromTracer::Still { ticket: self.thread.ticket, is_still });
            self.cx.oracle.count(if is_still { "copies kept still" } else { "copies let go" });
            self.thread.has_slot &= !is_still;
            if !self.thread.trace.is_paused() {
                self.set_sleeping(is_still && matches!(self.thread.state, State::Busy(_)));
            }
        }
    }

    fn depart(&mut self, motion: Motion, step: StepId) {
        let ticket = self.thread.ticket;
        self.thread.trace.arming = None;
        self.cx.oracle.note_step_through(step, self.thread.run);
        let mut follow = |object: Option<ObjectId>| {
            self.thread.trace.arming = Some((step, true));
            self.cx.oracle.note_follow(step, self.thread.run, object.map(|it| self.thread.present_id(it)));
            self.process.report(FromTracer::Follow { ticket, step, object });
        };
        match motion {
            Motion::Allow | Motion::AllowOnward => unreachable!("no simulated task is confined"),
            Motion::Follow(None) => follow(None),
            Motion::Follow(Some(name)) => match name.parse::<TaskId>() {
                Ok(id) => follow(Some(ObjectId(id))),
                Err(_) => self.fail(step, StepError::Invalid),
            },
            Motion::Continue => self.resume(Mode::Run, None),
            Motion::Next
            | Motion::Until(_)
            | Motion::Step
            | Motion::StepOrInto
            | Motion::Finish
            | Motion::Outer(..)
            | Motion::Onward => self.resume(Mode::Next(step), None),
            Motion::Into(target) => self.step_into(target, step),
        }
    }

    fn step_into(&mut self, target: Target, step: StepId) {
        let earlier = if let Target::Name(name) = &target { name.parse::<TaskId>().ok() } else { None };
        match (earlier, &self.thread.trace.matching(&target)[..]) {
            (Some(task), _) if self.thread.trace.held.iter().any(|launch| launch.task == task) => {
                self.resume(Mode::Run, Some((task, step)));
            }
            (Some(task), _) => {
                self.thread.trace.arming = Some((step, false));
                self.cx.oracle.note_earlier_child(step, self.thread.present_id(ObjectId(task)));
                self.process.report(FromTracer::StopChild {
                    ticket: self.thread.ticket,
                    step,
                    child: ObjectId(task),
                });
            }
            (None, [only]) => self.resume(Mode::Run, Some((only.task, step))),
            (None, []) => self.resume(Mode::Search { step, target, made: 0 }, None),
            (None, several) => {
                self.end_stop();
                self.pause(Reason::Ambiguous(several.to_vec()), Some(step));
            }
        }
    }

    fn armed(&mut self, step: StepId, success: bool) {
        if let Some((_, follows)) = self.thread.trace.arming.take_if(|(armed, _)| *armed == step)
            && success
        {
            self.thread.trace.following.extend(follows.then_some(step));
            self.cx.oracle.note_armed(step);
            self.resume(Mode::Run, None);
        }
    }

    fn disarm(&mut self, step: StepId) {
        self.armed(step, false);
        self.thread.trace.following.retain(|following| *following != step);
        if self.thread.trace.step() == Some(step) {
            self.set_mode(Mode::Run);
        }
    }

    fn halt(&mut self, step: StepId, reason: Reason) {
        self.cx.oracle.note_moved_by_engineer(self.thread.run);
        self.cx.oracle.note_step_through(step, self.thread.run);
        if let Some(stop) = self.thread.trace.stop.clone() {
            let is_at_entry = (stop.frames[0].line, self.thread.begun) == (0, Some(0));
            self.cx.oracle.note_landing(self.thread.run, step, &reason, is_at_entry);
            return self.process.report(FromTracer::Paused(Paused { reason, step: Some(step), ..stop }));
        }
        self.abandon_step(Some(step), StepError::Invalid);
        if matches!(self.thread.state, State::Ready | State::Answered(_)) {
            self.thread.trace.mode = Mode::Halt(Some(step), reason);
        } else {
            self.pause(reason, Some(step));
            self.set_sleeping(matches!(self.thread.state, State::Busy(_)));
        }
    }

    pub(super) fn set_sleeping(&mut self, is_sleeping: bool) {
        if std::mem::replace(&mut self.thread.trace.is_sleeping, is_sleeping) != is_sleeping {
            let pace = if is_sleeping { Pace::Sleeping } else { Pace::Normal };
            self.process.report(FromTracer::Pace { ticket: self.thread.ticket, pace });
        }
    }

    fn fail(&mut self, step: StepId, error: StepError) {
        let progress = Progress::Failed(error, "the tracer has given the step up".into());
        self.process.report(FromTracer::Progress { ticket: self.thread.ticket, step, progress });
    }

    fn abandon_step(&mut self, except: Option<StepId>, error: StepError) {
        if let Some(step) = self.thread.trace.step().filter(|step| Some(*step) != except) {
            self.fail(step, error);
        }
        self.set_mode(Mode::Run);
    }

    fn set_mode(&mut self, mode: Mode) {
        if matches!(std::mem::replace(&mut self.thread.trace.mode, mode), Mode::Search { .. }) {
            self.free(None);
        }
    }

    fn free(&mut self, chosen: Option<(TaskId, StepId)>) {
        if !std::mem::take(&mut self.thread.trace.held).is_empty() {
            chosen.into_iter().for_each(|(task, step)| self.cx.oracle.note_chosen_child(step, task));
            self.process.report(FromTracer::Free { ticket: self.thread.ticket, chosen });
        }
    }

    fn pause(&mut self, reason: Reason, step: Option<StepId>) {
        self.abandon_step(step, StepError::Invalid);
        let (run, line) = (self.thread.run, self.thread.line);
        let function = FUNCTIONS[self.script().function].to_owned();
        let frames = vec![Frame { file: function.clone(), function, line: line as u32 }];
        let stop = StopId { ticket: self.thread.ticket, serial: self.process.next_serial() };
        self.cx.oracle.note_paused(run, &self.thread.grants);
        if let Reason::Breakpoint(points) = &reason {
            self.cx.oracle.note_hit(run, points);
        }
        if let Some(step) = step {
            self.cx.oracle.note_landing(run, step, &reason, (line, self.thread.begun) == (0, Some(0)));
        }
        let paused = Paused { stop, reason, step, frames, args: run.to_string(), call: None };
        self.process.report(FromTracer::Paused(paused.clone()));
        (self.thread.trace.stop, self.thread.has_slot) = (Some(paused), false);
    }

    fn end_stop(&mut self) -> bool {
        let Some(paused) = self.thread.trace.stop.take() else { return false };
        self.thread.trace.arming = None;
        self.cx.oracle.note_resumed(self.thread.run);
        self.process.report(FromTracer::Resumed(paused.stop));
        self.set_sleeping(false);
        true
    }

    fn resume(&mut self, mode: Mode, chosen: Option<(TaskId, StepId)>) {
        if self.end_stop() {
            self.free(chosen);
        }
        self.set_mode(mode);
    }
}

/// What a running thread tells the tracer.
impl Turn<'_> {
    pub(super) fn enter(&mut self, session: Option<PeerId>, stop: Option<(Option<StepId>, Reason)>) {
        self.thread.trace.session = session.filter(|session| self.process.sessions.contains_key(session));
        self.cx.oracle.note_traced(self.thread.run, self.thread.trace.session);
        if let Some((step, reason)) = stop.filter(|_| self.thread.trace.session.is_some()) {
            self.thread.trace.mode = Mode::Halt(step, reason);
        }
    }

    pub(super) fn at_line(&mut self) {
        // Breakpoints do not fire in a step.
        if matches!(self.thread.trace.mode, Mode::Run) && self.thread.trace.following.is_empty() {
            self.cx.oracle.note_line(self.thread.run, self.thread.line);
        }
        let Some(breakpoints) = self.thread.trace.session.and_then(|it| self.process.sessions.get(&it))
        else {
            return;
        };
        let (function, here) = (FUNCTIONS[self.script().function], self.thread.line as u32);
        let hits = breakpoints.points.iter().filter(|point| match &point.location {
            Location::Function(name) => (name.as_str(), 0) == (function, here),
            Location::Line { file, line } => (file.as_str(), *line) == (function, here),
        });
        let hits: Vec<_> = hits.map(|point| point.id).collect();
        match &self.thread.trace.mode {
            Mode::Halt(step, reason) => self.pause(reason.clone(), *step),
            Mode::Next(step) => self.pause(Reason::Step, Some(*step)),
            Mode::Search { .. } => self.decide(true),
            Mode::Run if hits.is_empty() || !self.thread.trace.following.is_empty() => {}
            Mode::Run => self.pause(Reason::Breakpoint(hits), None),
        }
    }

    pub(super) fn decide(&mut self, line_is_over: bool) {
        let Mode::Search { step, target, .. } = &self.thread.trace.mode else { return };
        let (step, matching) = (*step, self.thread.trace.matching(target));
        match &matching[..] {
            [] if !line_is_over => return self.free(None),
            [] => self.free(None),
            [only] => self.free(Some((only.task, step))),
            _ => {}
        }
        self.thread.trace.mode = Mode::Run;
        if matching.len() != 1 {
            self.pause(Reason::Ambiguous(matching), Some(step));
        }
    }

    pub(super) fn launching(&mut self, task: TaskId, function: usize) -> Option<LaunchDebug> {
        let trace = &mut self.thread.trace;
        trace.session?;
        if let Mode::Search { made, .. } = &mut trace.mode {
            trace.held.push(Candidate {
                index: *made,
                task,
                function: FUNCTIONS[function].into(),
                args: String::new(),
            });
            *made += 1;
        }
        Some(LaunchDebug {
            call: None,
            wants_snapshot: false,
            edits: 0,
            marking: None,
            frames: Vec::new(),
            held: matches!(trace.mode, Mode::Search { .. }),
        })
    }

    pub(super) fn launched(&mut self) {
        if matches!(self.thread.trace.mode, Mode::Search { target: Target::Index(index), made, .. } if index < made)
        {
            self.decide(false);
        }
    }

    pub(super) fn pauses_before_wait(&mut self) -> bool {
        self.decide(false);
        let trace = &self.thread.trace;
        if let Some(step) = trace.step().or(trace.following.last().copied()).filter(|_| !trace.is_paused()) {
            let progress = Progress::Waiting { on: Vec::new(), what: "another task's result".into() };
            self.process.report(FromTracer::Progress { ticket: self.thread.ticket, step, progress });
        }
        self.thread.trace.is_paused()
    }

    pub(super) fn after_wait(&mut self, landed: Option<StepId>) {
        if let Some(step) = landed {
            self.disarm(step);
            self.pause(Reason::Follow, landed);
        } else if let Mode::Halt(step, reason) = &self.thread.trace.mode {
            self.pause(reason.clone(), *step);
        }
    }

    pub(super) fn interrupted(&mut self) {
        self.abandon_step(None, StepError::TaskFinished);
        self.set_still(false);
        self.resume(Mode::Run, None);
    }

    pub(super) fn leave(&mut self) {
        let ticket = self.thread.ticket;
        let step = if let Mode::Next(step) = self.thread.trace.mode { Some(step) } else { None };
        if let Some(step) = step.filter(|_| ticket != Ticket::CLIENT) {
            self.cx.oracle.note_follow(step, self.thread.run, None);
            self.process.report(FromTracer::Follow { ticket, step, object: None });
        }
        self.abandon_step(step, StepError::TaskFinished);
    }
}
