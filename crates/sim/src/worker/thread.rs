//! Running a script. A task that reads something other than the plan's value raises, as Python code would.
//! That is a broken promise only if it reaches a client: work below a lost attempt may see anything.

use std::time::Duration;

use hopstep_protocol::debug::{Renames, StepId};
use hopstep_protocol::worker::{Ending, FromWorker, Offer, Reply, Waiting};
use hopstep_protocol::{Failure, JobId, Mint, ObjectId, Outcome, Payload, Ticket};

use super::Process;
use super::launches::Launches;
use super::tracer::Trace;
use crate::context::Context;
use crate::oracle::RunId;
use crate::plan::{BRIEF, DEADLINE, Fate, Op, Script, ScriptId, Thing, ThingId, Var};
use crate::value::{UNEXPECTED, Value};

pub struct Thread {
    pub run: RunId,
    pub script: ScriptId,
    pub ticket: Ticket,
    attempt: u32,
    /// A client's threads use their process's.
    mint: Option<Mint>,
    pub vars: Vec<ObjectId>,
    pub grants: Vec<ObjectId>,
    pub line: usize,
    /// How many of the line's operations have begun. `None` until the tracer has seen the line.
    pub begun: Option<usize>,
    pub state: State,
    pub has_slot: bool,
    pub trace: Trace,
    pub launches: Launches,
    /// The requests of the futures that it waits on.
    pub futures: Vec<u64>,
    /// The ids that its code would see for its refs since an adoption, and those that its last reply came under.
    pub renames: Renames,
    pub renames_at_reply: Renames,
}

pub enum State {
    Ready,
    Busy(Duration),
    Hanging { stubborn: bool },
    Blocked(u64),
    Answered(Reply),
    Ended,
}

impl Thread {
    pub fn new(
        run: RunId,
        script: ScriptId,
        ticket: Ticket,
        attempt: u32,
        mint: Option<Mint>,
        grants: Vec<ObjectId>,
    ) -> Self {
        let (vars, state, trace) = (grants.clone(), State::Ready, Trace::default());
        Self {
            run,
            script,
            ticket,
            attempt,
            mint,
            vars,
            grants,
            line: 0,
            begun: None,
            state,
            has_slot: true,
            trace,
            launches: Launches::default(),
            futures: Vec::new(),
            renames: Renames::new(),
            renames_at_reply: Renames::new(),
        }
    }

    pub fn present_id(&self, id: ObjectId) -> ObjectId {
        self.renames.get(&id).copied().unwrap_or(id)
    }

    pub fn rename(&mut self, renames: &Renames) {
        self.renames.values_mut().for_each(|id| *id = renames.get(id).copied().unwrap_or(*id));
        renames.iter().for_each(|(old, new)| _ = self.renames.entry(*old).or_insert(*new));
    }

    pub fn wants_slot(&self) -> bool {
        !self.has_slot
            && !self.trace.is_paused()
            && !self.trace.is_still
            && !matches!(self.state, State::Blocked(_) | State::Ended)
    }

    pub fn busy_until(&self) -> Option<Duration> {
        if let (State::Busy(until), true) = (&self.state, self.has_slot || self.trace.is_sleeping) {
            Some(*until)
        } else {
            None
        }
    }
}

/// A thread, with all that it acts on.
pub(super) struct Turn<'a> {
    pub thread: &'a mut Thread,
    pub process: &'a mut Process,
    pub cx: &'a mut Context,
}

impl Turn<'_> {
    pub fn script(&self) -> &Script {
        &self.cx.plan.scripts[self.thread.script]
    }

    pub fn mint(&mut self) -> &mut Mint {
        self.thread.mint.as_mut().unwrap_or(&mut self.process.mint)
    }

    pub fn objects(&self, vars: &[Var]) -> Vec<ObjectId> {
        vars.iter().map(|var| self.thread.vars[*var]).collect()
    }

    pub fn advance(&mut self) {
        if self.thread.busy_until().is_some_and(|until| until <= self.cx.now) {
            self.set_sleeping(false);
        }
        while self.thread.has_slot {
            match std::mem::replace(&mut self.thread.state, State::Ready) {
                State::Ready => self.step(),
                State::Answered(reply) => self.take_answer(reply),
                State::Busy(until) if until <= self.cx.now => {}
                other => return self.thread.state = other,
            }
        }
    }

    fn step(&mut self) {
        if self.submits() {
            return;
        }
        let Some(begun) = self.thread.begun else {
            self.thread.begun = Some(0);
            return self.at_line();
        };
        let Some(op) = self.script().lines[self.thread.line].get(begun).cloned() else {
            (self.thread.line, self.thread.begun) = (self.thread.line + 1, None);
            return;
        };
        if matches!(
            op,
            Op::Get { .. }
                | Op::Wait { .. }
                | Op::Race { .. }
                | Op::Miss(_)
                | Op::Deadline { .. }
                | Op::WaitNext(_)
        ) && self.pauses_before_wait()
        {
            return;
        }
        self.thread.begun = Some(begun + 1);
        if self.cx.chance(0.3) {
            self.thread.state = State::Busy(self.cx.within(Duration::from_micros(200)));
        }
        self.cx.oracle.note_progress(self.thread.run);
        self.perform(op);
    }

    pub fn perform(&mut self, op: Op) {
        match op {
            Op::Work(time) => self.thread.state = State::Busy(self.cx.now + time),
            Op::Vary(most) => self.thread.state = State::Busy(self.cx.within(most)),
            Op::Hang { stubborn } => self.thread.state = State::Hanging { stubborn },
            Op::Launch { script, deps, nested, saved } => self.launch(script, &deps, &nested, saved),
            Op::Put { thing, nested } => {
                let Thing { is_repeatable, large, .. } = self.cx.plan.things[thing];
                let nonce = if is_repeatable { 0 } else { self.thread.run };
                let value = Value { number: thing, nonce }.pickle(self.objects(&nested), large);
                let object = self.mint().object();
                self.process.output.push(FromWorker::Put { by: self.thread.ticket, object, value });
                self.keep([object]);
            }
            Op::Get { vars, timeout } => self.wait(&vars, None, timeout),
            Op::Wait { vars, count, timeout } => self.wait(&vars, Some(count), timeout),
            Op::Race { slow, fast, by_futures: false } => self.wait(&[slow, fast], Some(1), None),
            Op::Race { slow, fast, by_futures: true } => self.wait_by_futures(&[slow, fast]),
            Op::Miss(var) => self.wait(&[var], None, Some(DEADLINE)),
            Op::Deadline { vars, timeout, .. } => self.wait(&vars, None, Some(timeout)),
            Op::OpenJob(script) => {
                let job = JobId::saved(&script.to_le_bytes());
                self.process.output.push(FromWorker::OpenJob(job));
                self.keep([job.result()]);
            }
            Op::WaitNext(items) => self.wait(&self.thread.launches.awaited(&items), Some(1), None),
            Op::LaunchNext(launches) => self.launch_next(launches),
            Op::Stumble if self.thread.attempt > 1 => {}
            Op::Cancel(var) => self.process.output.push(FromWorker::Cancel(self.thread.vars[var])),
            Op::Drop(var) => {
                let grant = self.thread.grants.iter().position(|held| *held == self.thread.vars[var]);
                self.process.release(grant.map(|index| self.thread.grants.swap_remove(index)));
            }
            Op::Return(_) | Op::Raise if self.script().flaky && self.thread.attempt == 1 => {
                self.cx.oracle.note_exception_retry(self.thread.script);
                self.raise(self.thread.script, true);
            }
            Op::Stumble => self.perform(Op::Raise),
            Op::Return(values) => {
                let values = values.iter().map(|(thing, vars)| self.value(*thing, vars)).collect();
                self.cx.oracle.note_completion(self.thread.run);
                self.end(Ending::Returned(values));
            }
            Op::Raise => {
                self.cx.oracle.note_completion(self.thread.run);
                self.raise(self.thread.script, false);
            }
        }
    }

    fn value(&self, number: ThingId, vars: &[Var]) -> Payload {
        let thing = &self.cx.plan.things[number];
        let is_alike = thing.is_repeatable && !self.cx.oracle.rests_on_noise(self.thread.run);
        let nonce = if is_alike { 0 } else { self.thread.run };
        Value { number, nonce }.pickle(self.objects(vars), thing.large)
    }

    pub fn keep(&mut self, objects: impl IntoIterator<Item = ObjectId>) {
        for object in objects {
            self.thread.vars.push(object);
            self.thread.grants.push(object);
        }
    }

    pub fn block(&mut self) -> u64 {
        let request = self.process.next_serial().into();
        self.thread.state = State::Blocked(request);
        request
    }

    pub fn wait(&mut self, vars: &[Var], count: Option<u32>, timeout: Option<Duration>) {
        let (by, objects, aside) = (self.thread.ticket, self.objects(vars), timeout == Some(Duration::ZERO));
        let things: Vec<_> = vars.iter().map(|var| self.script().vars[*var]).collect();
        // No client's thread here drives a session.
        let marking = true;
        self.cx.oracle.note_wait(self.thread.run, timeout.filter(|timeout| *timeout <= BRIEF), things);
        let waiting = Waiting { by, request: self.block(), objects, timeout, aside, marking };
        self.thread.has_slot = aside;
        self.process.output.push(match count {
            Some(count) => FromWorker::Wait { waiting, count },
            None => FromWorker::Get(waiting),
        });
    }

    /// Each future is a wait of its own, and the first to be answered wins.
    fn wait_by_futures(&mut self, vars: &[Var]) {
        let things = vars.iter().map(|var| self.script().vars[*var]).collect();
        self.cx.oracle.note_wait(self.thread.run, None, things);
        for object in self.objects(vars) {
            let (by, request, objects) = (self.thread.ticket, self.block(), vec![object]);
            let waiting = Waiting { by, request, objects, timeout: None, aside: true, marking: false };
            self.process.output.push(FromWorker::Wait { waiting, count: 1 });
            self.thread.futures.push(request);
        }
        self.thread.has_slot = false;
    }

    fn take_answer(&mut self, reply: Reply) {
        let (run, begun) = (self.thread.run, self.thread.begun.unwrap_or(1));
        let mut landed = None;
        let op = self.script().lines[self.thread.line][begun - 1].clone();
        if let Op::Deadline { is_met, .. } = op {
            self.cx.oracle.check_close_deadline(
                run,
                self.thread.line,
                is_met,
                matches!(reply, Reply::TimedOut),
            );
        }
        match (op, reply) {
            (Op::Deadline { .. }, Reply::TimedOut) => {}
            (Op::Launch { .. }, Reply::Saved(Ok(()))) => self.open_job(),
            (Op::Miss(var), reply) => {
                let maker = self.cx.plan.things[self.script().vars[var]].maker;
                self.cx.oracle.check_deadline(run, maker, matches!(reply, Reply::TimedOut));
                if let Reply::Landed(_, step) = reply {
                    landed = Some(step);
                }
                if let Reply::Got(outcomes) | Reply::Landed(outcomes, _) = reply {
                    self.read(&[var], &outcomes, landed);
                }
            }
            (Op::WaitNext(items), Reply::Ready(ready)) => {
                self.cx.oracle.note_ready(run, &ready);
                self.thread.launches.note_next(&items, ready[0] as usize);
            }
            (Op::Get { vars, .. } | Op::Deadline { vars, .. }, Reply::Got(outcomes)) => {
                self.read(&vars, &outcomes, None)
            }
            (Op::Get { vars, .. } | Op::Deadline { vars, .. }, Reply::Landed(outcomes, step)) => {
                landed = Some(step);
                self.read(&vars, &outcomes, landed);
            }
            (Op::Get { timeout: Some(BRIEF), .. }, Reply::TimedOut) => {
                self.cx.oracle.count("timeouts that fired")
            }
            (Op::Get { .. }, Reply::TimedOut) => {
                self.cx.oracle.check_timed_out_wait(run);
                self.thread.begun = Some(begun - 1);
            }
            (Op::Wait { count, timeout, .. }, Reply::Ready(ready)) => {
                self.cx.oracle.note_ready(run, &ready);
                if ready.len() < count as usize && timeout != Some(Duration::ZERO) {
                    self.cx.oracle.check_timed_out_wait(run);
                }
            }
            (Op::Race { slow, fast, .. }, Reply::Ready(ready)) => {
                let racers = [slow, fast].map(|var| self.cx.plan.things[self.script().vars[var]].maker);
                self.cx.oracle.note_ready(run, &ready);
                self.cx.oracle.check_race(run, racers, ready == [1]);
            }
            (op, reply) => self.cx.oracle.broken("answers are right", format!("{op:?} got {reply:?}")),
        }
        if !matches!(self.thread.state, State::Ended) {
            self.after_wait(landed);
        }
    }

    pub fn read_arguments(&mut self, offer: &Offer) {
        self.cx.oracle.check_entry(self.thread.run);
        self.read_noise(&offer.spec.call);
        let (things, landing) = (self.script().deps.clone(), self.thread.trace.step());
        for ((thing, object), value) in things.into_iter().zip(&offer.spec.call.deps).zip(&offer.deps) {
            let outcome = Outcome::Value(value.clone());
            self.cx.oracle.note_read(self.thread.run, thing, *object, &outcome, landing);
            if !self.is_right(thing, &outcome) {
                self.cx.oracle.broken("answers are right", format!("thing {thing} came as {outcome:?}"));
            }
        }
    }

    fn read(&mut self, vars: &[Var], outcomes: &[Outcome], landing: Option<StepId>) {
        self.cx.oracle.check_lateness(self.thread.run, &self.objects(vars), outcomes);
        let things: Vec<_> =
            vars.iter().map(|var| (self.script().vars[*var], self.thread.vars[*var])).collect();
        let error = things.iter().find(|(thing, _)| self.cx.plan.things[*thing].fate != Fate::Value);
        let expected = error.map_or(&things[..], std::slice::from_ref);
        let mut pairs = expected.iter().zip(outcomes);
        if expected.len() != outcomes.len()
            || !pairs.all(|((thing, _), outcome)| self.is_right(*thing, outcome))
        {
            self.cx.oracle.note_surprise(self.thread.run, &format!("{things:?} came as {outcomes:?}"));
            return self.raise(UNEXPECTED, false);
        }
        for ((thing, object), outcome) in expected.iter().zip(outcomes) {
            let object = self.thread.renames_at_reply.get(object).unwrap_or(object);
            self.cx.oracle.note_read(self.thread.run, *thing, *object, outcome, landing);
        }
        if error.is_none() {
            self.thread.vars.extend(outcomes.iter().flat_map(Outcome::refs));
        }
    }

    fn is_right(&self, number: ThingId, outcome: &Outcome) -> bool {
        let thing = &self.cx.plan.things[number];
        match (thing.fate, outcome) {
            (Fate::Value, Outcome::Value(value)) => {
                Value::of(value).number == number && value.refs.len() == thing.inner.len()
            }
            (Fate::RaisedBy(script), Outcome::Raised(error)) => Value::of(error).number == script,
            // Such a task has one retry, which faults can use up.
            (Fate::Fails, Outcome::Failed(Failure::Crashed, _)) => {
                self.cx.oracle.may_have_crashed(thing.maker)
            }
            (Fate::Fails, Outcome::Failed(Failure::TimedOut | Failure::Cancelled, _)) => true,
            (Fate::Late, Outcome::Failed(Failure::Late, _)) => true,
            (Fate::Unsure, Outcome::Failed(Failure::Crashed, _)) => {
                self.cx.plan.scripts[thing.maker].options.max_retries == 0
                    && self.cx.oracle.may_have_been_lost(thing.maker)
            }
            (Fate::Unsure, Outcome::Failed(failure, _)) => *failure == Failure::Cancelled,
            (Fate::Unsure, _) => true,
            _ => false,
        }
    }

    fn raise(&mut self, number: usize, retry: bool) {
        self.end(Ending::Raised { error: Value::plain(number).pickle(Vec::new(), false), retry });
    }

    pub fn interrupt(&mut self) {
        self.cx.oracle.cut_short(self.thread.run);
        self.interrupted();
        if !matches!(self.thread.state, State::Hanging { stubborn: true }) {
            self.end(Ending::Interrupted);
        }
    }

    fn end(&mut self, ending: Ending) {
        let ticket = self.thread.ticket;
        self.leave();
        self.forget_closures();
        if ticket != Ticket::CLIENT {
            self.process.output.push(FromWorker::Finished { ticket, ending, spent: Default::default() });
        }
        self.process.release(std::mem::take(&mut self.thread.grants));
        (self.thread.state, self.thread.has_slot) = (State::Ended, false);
        self.cx.oracle.end_run(self.thread.run);
    }
}
