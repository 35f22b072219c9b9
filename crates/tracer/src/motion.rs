//! What each way of moving on from a stop does.

use hopstep_protocol::debug::{Answer, FromTracer, Motion, Reason, StepError, StepId, StopId, Target};
use hopstep_protocol::{ObjectId, TaskId, Ticket};
use pyo3::prelude::*;

use crate::ThreadHandle;
use crate::frames::View;
use crate::host::{host, object_id, send};
use crate::inspect::expression::Expression;
use crate::inspect::question::Question;
use crate::mode::{Anchor, Mode, Stride};
use crate::names::FullNames;
use crate::search::{Aim, Held, Search};
use crate::source::Statements;
use crate::state::{self, State, fail};
use crate::stop::{self, Arming, Stage};

/// One `Move`, with a copy of what it needs from its stop.
struct Departure {
    thread: ThreadHandle,
    ticket: Ticket,
    step: StepId,
    view: View,
    stage: Stage,
    held: Held,
    is_hardcoded: bool,
    call: Option<Ticket>,
}

pub(crate) fn depart(py: Python<'_>, id: StopId, motion: Motion, step: StepId) -> PyResult<()> {
    let (ticket, (motion, frame)) = (id.ticket, motion.and_frame());
    let departure = state::with(|state| {
        let (thread, stop) = state.find_stop(|stop| stop.paused.stop == id)?;
        stop.arming = None;
        let (view, held) = (stop.stack.get(frame as usize)?.clone().on(thread), stop.held.clone());
        let stage = if frame > 0 && stop.stage == Stage::Returning { Stage::InLine } else { stop.stage };
        let is_hardcoded = frame == 0 && stop.paused.reason == Reason::Hardcoded;
        let call = stop.paused.call;
        Some(Departure { thread, ticket, step, view, stage, held, is_hardcoded, call })
    });
    let Some(departure) = departure else {
        fail(ticket, step, StepError::Invalid, "the task has already moved on from this stop");
        return Ok(());
    };
    if state::with(|state| state.judge_effect(departure.thread, &motion, step)) {
        return Ok(());
    }
    match motion {
        Motion::Continue => departure.resume(Mode::Run, None),
        Motion::Onward | Motion::AllowOnward => state::with(|state| {
            let mode = state.stop_mut(departure.thread).map(|stop| std::mem::take(&mut stop.interrupted));
            state.resume(departure.thread, mode.unwrap_or_default(), None);
        }),
        Motion::Step => departure.stride(py, Stride::Step { enters_launch: false }),
        Motion::StepOrInto => departure.stride(py, Stride::Step { enters_launch: true }),
        Motion::Next | Motion::Allow => departure.stride(py, Stride::Next),
        Motion::Until(line) => {
            departure.stride(py, Stride::Until(line.unwrap_or(departure.view.shown.line + 1)));
        }
        Motion::Finish => departure.stride(py, Stride::Finish),
        Motion::Into(target) => departure.step_into(py, target)?,
        Motion::Follow(None) if ticket == Ticket::CLIENT => {
            departure.refuse("a script has no result of its own: name a ref to follow");
        }
        Motion::Follow(None) => match departure.call {
            Some(call) => departure.arm(true, FromTracer::FollowCall { ticket, step, call }),
            None => departure.arm(true, FromTracer::Follow { ticket, step, object: None }),
        },
        Motion::Follow(Some(expression)) => departure.follow(py, expression)?,
        Motion::Outer(..) => unreachable!("its frame has been taken off"),
    }
    Ok(())
}

impl Departure {
    fn resume(&self, mode: Mode, chosen: Option<TaskId>) {
        state::with(|state| state.resume(self.thread, mode, chosen.map(|task| (task, self.step))));
    }

    fn refuse(&self, why: impl Into<String>) {
        fail(self.ticket, self.step, StepError::Invalid, why);
    }

    fn stride(&self, py: Python<'_>, stride: Stride) {
        let mode = match self.stage {
            Stage::Returning | Stage::Failed => Mode::Leaving(self.step),
            _ => Mode::Stepping { step: self.step, stride, anchor: Anchor::new(py, &self.view) },
        };
        self.resume(mode, None);
    }

    /// The thread stays paused until the agent answers `request`.
    fn arm(&self, follows: bool, request: FromTracer) {
        self.await_armed(follows);
        send(request);
    }

    fn await_armed(&self, follows: bool) {
        let arming = Some(Arming { step: self.step, follows });
        state::with(|state| state.stop_mut(self.thread).map(|stop| stop.arming = arming));
    }

    fn step_into(&self, py: Python<'_>, target: Target) -> PyResult<()> {
        if let Some(child) = self.earlier_child(py, &target)? {
            match child.0 {
                task if self.held.has(task) => self.resume(Mode::Run, Some(task)),
                _ => self.arm(false, FromTracer::StopChild { ticket: self.ticket, step: self.step, child }),
            }
            return Ok(());
        }
        let callee = match &target {
            Target::Name(name) => name.trim_start_matches("*.").strip_suffix(".remote").map(str::to_owned),
            _ => None,
        };
        let aim = Aim { target: self.in_full(py, target)?, callee };
        // An index counts in the line that was ambiguous, even once that line is over.
        let is_settled =
            !self.held.is_empty() && self.stage == Stage::AfterLine && matches!(aim.target, Target::Index(_));
        match self.held.matching(&aim).as_slice() {
            [only] => self.resume(Mode::Run, Some(only.task)),
            [] if self.stage == Stage::Failed => self.refuse("the task has failed, and launches no more"),
            [] if self.stage == Stage::Returning => {
                self.refuse("the task is returning, and launches no more")
            }
            [] if !is_settled => self.search(py, aim)?,
            matching => state::with(|state| state.pause_again(self.thread, matching.to_vec(), self.step)),
        }
        Ok(())
    }

    /// The child that a target names by a variable or by its id.
    fn earlier_child(&self, py: Python<'_>, target: &Target) -> PyResult<Option<ObjectId>> {
        let Target::Name(name) = target else { return Ok(None) };
        let value = Expression::parse(py, name).in_place(py, &self.view.scope(py)?).ok();
        Ok(value.as_ref().and_then(object_id).or_else(|| Some(name.parse::<TaskId>().ok()?.result(0))))
    }

    /// A dotted name means the function that it gives in this frame, whatever that was imported as.
    fn in_full(&self, py: Python<'_>, target: Target) -> PyResult<Target> {
        let name = match &target {
            Target::Name(name) if name.contains('.') => name,
            _ => return Ok(target),
        };
        // An editor says `f.remote`, which no variable with an earlier child's ref can be taken for.
        // It says `*.f.remote`, which has no value, if the statement has an `f` of its own.
        let written = name.strip_suffix(".remote");
        let name = written.unwrap_or(name);
        let value = Expression::parse(py, name).in_place(py, &self.view.scope(py)?).ok();
        if let Some((task_name, function)) = written.and_then(|_| host()?.launched_by(value.as_ref()?)) {
            return Ok(Target::Name(FullNames::of_function(&function)?.launched_as(&task_name)));
        }
        let names = value.map(|it| FullNames::of_function(&it)).transpose()?;
        let (full, bare) = (names.as_ref().and_then(FullNames::fullest), name.rsplit('.').next());
        let meant = match written {
            Some(_) => full.or(bare),
            None => full.filter(|full| full.rsplit('.').next() == bare),
        };
        Ok(Target::Name(meant.unwrap_or(name).to_owned()))
    }

    fn search(&self, py: Python<'_>, aim: Aim) -> PyResult<()> {
        let statements = Statements::of(&self.view.shown.file, &self.view.live(py).globals()?)?;
        let mut statement = statements.around(self.view.shown.line);
        // `breakpoint()` is written above the line that it is meant for.
        if self.is_hardcoded
            && let Some(next) = statements.from(statement.last + 1)
        {
            statement.last = next.last;
        }
        let earlier = Some(&self.held).filter(|_| self.stage == Stage::InLine);
        let anchor = Anchor::new(py, &self.view);
        self.resume(Search::begin(self.thread, self.step, anchor, statement.lines(), aim, earlier), None);
        Ok(())
    }

    fn follow(self, py: Python<'_>, text: String) -> PyResult<()> {
        self.await_armed(true);
        let question = Question::Value(Expression::parse(py, &text));
        let answer = question.in_place(py, &self.view.scope(py)?);
        match answer {
            Ok(answer) => self.follow_answer(&text, answer),
            Err(_) => stop::run_on(self.thread, move |py| {
                self.follow_answer(&text, question.in_sandbox(py, || self.view.scope(py)).0);
                Ok(())
            }),
        }
        Ok(())
    }

    fn follow_answer(&self, text: &str, answer: Answer) {
        let (ticket, step) = (self.ticket, self.step);
        state::with(|state| match answer {
            _ if state.arming(step).is_none() => {}
            Answer::Value(value) if value.object.is_some() => {
                send(FromTracer::Follow { ticket, step, object: value.object });
            }
            Answer::Value(value) => self.refuse(format!("{text} is of type {}, not a ref", value.type_name)),
            Answer::Error(error) | Answer::NotUnderstood(error) => {
                self.refuse(format!("cannot follow {text}: {error}"))
            }
            _ => self.refuse(format!("{text} is not a ref")),
        });
    }
}

impl State {
    /// The thread that stays paused until this step is armed, and its stop's note of that.
    fn arming(&mut self, step: StepId) -> Option<(ThreadHandle, &mut Option<Arming>)> {
        let (thread, stop) = self.find_stop(|stop| stop.arming.is_some_and(|arming| arming.step == step))?;
        Some((thread, &mut stop.arming))
    }

    pub fn armed(&mut self, step: StepId, success: bool) {
        let Some((thread, arming)) = self.arming(step) else { return };
        let follows = arming.take().is_some_and(|arming| arming.follows);
        if !success {
            return;
        }
        let call = self.stop_mut(thread).and_then(|stop| stop.paused.call);
        let call = self.calls.if_open(call);
        if follows
            && let Some(attempt) =
                self.threads.get(&thread).and_then(|own| self.attempts.get_mut(&own.ticket))
        {
            attempt.following.push((step, call));
        }
        self.resume(thread, Mode::Run, None);
    }

    pub fn disarm(&mut self, step: StepId) {
        self.armed(step, false);
        self.calls.coming.retain(|it| it.1 != step);
        for attempt in self.attempts.values_mut() {
            attempt.following.retain(|it| it.0 != step);
        }
        self.end_modes(self.strands_where(|_, mode| mode.step() == Some(step)));
    }
}
