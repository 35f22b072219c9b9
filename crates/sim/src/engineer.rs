//! A session's real engine, and a person who works it at random.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::{Command, Debug, Location, Motion, Reason, SessionRoute, Target};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{Guest, JobId, PeerId};
use hopstep_session::{CallId, CatchSpec, Engine, Error, Output, PointSpec, Request, Stop, StopKey, Update};

use crate::context::{Context, Event};
use crate::host::identity;
use crate::plan::FUNCTIONS;
use crate::world::Input;

/// Some pauses outlast every timeout, and the time for which an orphan is kept.
const THOUGHTS_MS: [u64; 8] = [0, 1, 10, 10, 100, 1_000, 6_000, 90_000];
/// How long someone who is tidying up lets the jobs run before giving up on them.
const PATIENCE: Duration = Duration::from_secs(200);

/// An orphan's result keeps its refs alive while it waits to be adopted, and a `follow` of one waits too.
const KEPT_FOR: Duration = Duration::from_secs(65);
const STEP_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Engineer {
    pub engine: Engine,
    me: PeerId,
    outputs: Vec<Output>,
    calls: u64,
    attaching: BTreeMap<CallId, JobId>,
    resuming: BTreeMap<CallId, StopKey>,
    next_action: Duration,
    actions_left: u32,
    farewell: Farewell,
    /// Does as Kestrel's engineers do, and nothing at random.
    has_routine: bool,
    /// When the last action was taken, and when any task last ran.
    tidying_since: Duration,
    busy_at: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Farewell {
    /// Resumes whatever stops until the jobs are done, and leaves armed steps to end by themselves.
    Tidy,
    Detach,
    Killed,
}

#[derive(Default)]
pub struct SessionTurn {
    pub outputs: Vec<Output>,
    /// A stop was shown or a step began, which is a good moment for a fault.
    pub is_tempting: bool,
    pub has_closed: bool,
    pub is_killed: bool,
}

impl Engineer {
    fn idle(route: SessionRoute, cx: &mut Context) -> Self {
        let farewells = [Farewell::Tidy, Farewell::Tidy, Farewell::Tidy, Farewell::Detach, Farewell::Killed];
        Self {
            engine: Engine::new(route.session, identity(), route.via),
            me: route.session,
            outputs: Vec::new(),
            calls: 0,
            attaching: BTreeMap::new(),
            resuming: BTreeMap::new(),
            next_action: cx.within_any(&[5, 20, 100]),
            actions_left: cx.choose([2, 4, 8, 16, 24]).unwrap_or_default(),
            farewell: cx.choose(farewells).unwrap_or(Farewell::Tidy),
            tidying_since: Duration::ZERO,
            busy_at: Duration::ZERO,
            has_routine: false,
        }
    }

    pub fn with_routine(route: SessionRoute, cx: &mut Context) -> Self {
        let mut engineer = Self { has_routine: true, actions_left: 0, ..Self::idle(route, cx) };
        engineer.break_at(Location::Function(FUNCTIONS[0].into()), cx);
        engineer
    }

    pub fn new(route: SessionRoute, cx: &mut Context) -> Self {
        let mut engineer = Self::idle(route, cx);
        for _ in 0..cx.choose([0, 1, 1, 2, 3]).unwrap_or_default() {
            engineer.set_point(cx);
        }
        engineer
    }

    /// What was still to be sent to `ended` goes with its channel.
    pub fn input(&mut self, now: Duration, input: Input, ended: Option<PeerId>) {
        self.engine.set_time(now);
        self.outputs.extend(std::iter::from_fn(|| self.engine.poll_output()));
        self.outputs.retain(|output| !matches!(output, Output::Send(to, _) if Some(*to) == ended));
        match input {
            Input::Message(from, message) => self.engine.on_message(from, None, *message),
            Input::Lost(peer) => self.engine.on_peer_lost(peer),
            Input::Quiet(peer, quiet) => self.engine.on_peer_quiet(peer, quiet),
            Input::Member(member) => self.engine.on_member(&member),
            // It stands for the gateway's answer when the session next connects.
            Input::Lapse(_) => self.engine.check_lease(),
            Input::Assigned(_) | Input::Status(..) => {}
        }
    }

    pub fn turn(&mut self, guests: &[Guest], cx: &mut Context) -> SessionTurn {
        let mut turn = SessionTurn::default();
        self.engine.set_time(cx.now);
        self.settle(guests, &mut turn, cx);
        if self.next_action <= cx.now {
            self.act(&mut turn, cx);
            self.settle(guests, &mut turn, cx);
        }
        cx.oracle.note_points(self.me, &self.engine.points());
        cx.oracle.note_armed_steps(self.me, &self.engine.armed_steps());
        let wake = self.engine.next_wake().map_or(self.next_action, |wake| wake.min(self.next_action));
        cx.schedule(Event::Turn(self.me), wake);
        turn
    }

    fn settle(&mut self, guests: &[Guest], turn: &mut SessionTurn, cx: &mut Context) {
        self.engine.settle();
        let earlier = std::mem::take(&mut self.outputs);
        for output in
            earlier.into_iter().chain(std::iter::from_fn(|| self.engine.poll_output())).collect::<Vec<_>>()
        {
            match output {
                Output::Copy(_) | Output::EndRun(_) | Output::Revisit(..) => {
                    unreachable!("no simulated engineer opens a record")
                }
                Output::ListGuests => {
                    self.engine.on_guests(guests.to_vec());
                    cx.schedule(Event::Turn(self.me), cx.now);
                }
                Output::Reply(call, reply) => {
                    if let (Some(key), Err(Error::MachineLost(_))) = (self.resuming.remove(&call), &reply) {
                        trace!(cx, "{} FAILS to resume {key:?}", self.me);
                        cx.oracle.note_lost_order(self.me, key);
                    }
                    if let Some(job) = self.attaching.remove(&call) {
                        trace!(cx, "{} attached to {job}: {reply:?}", self.me);
                        cx.oracle.note_attach_answer(self.me, job, &reply);
                    }
                }
                Output::Update(update) => self.see(&update, turn, cx),
                Output::Send(to, Message::Debug(ref debug)) => {
                    if let Debug::Command(Command::Move { step, by: None, .. }) = **debug {
                        cx.oracle.note_release(self.me, to, step);
                    }
                    turn.outputs.push(output);
                }
                Output::Send(..) | Output::Watch(..) | Output::Shortcut(_) => turn.outputs.push(output),
            }
        }
    }

    fn see(&mut self, update: &Update, turn: &mut SessionTurn, cx: &mut Context) {
        match update {
            Update::Stopped(stop) => {
                trace!(cx, "{} SHOWS run {}: {:?} {:?}", self.me, stop.args, stop.reason, stop.step)
            }
            Update::Event(event) => trace!(cx, "{} EVENT {:?}: {}", self.me, event.kind, event.detail),
            Update::StepFailed { step, error, .. } => trace!(cx, "{} FAILS {step:?}: {error:?}", self.me),
            _ => {}
        }
        cx.oracle.note_update(self.me, update);
        turn.has_closed |= matches!(update, Update::Closed(_));
        if matches!(update, Update::Stopped(_)) && self.actions_left > 0 {
            turn.is_tempting = true;
            if self.engine.stops().len() == 1 {
                self.next_action = cx.within_any(&THOUGHTS_MS);
            }
        }
    }

    fn ask(&mut self, request: Request, cx: &mut Context) -> CallId {
        trace!(cx, "{} ASKS {request:?}", self.me);
        self.calls += 1;
        cx.oracle.note_request(self.me, &request);
        if let Request::Resume(key) = request {
            self.resuming.insert(CallId(self.calls), key);
        }
        self.engine.on_request(CallId(self.calls), request);
        CallId(self.calls)
    }

    fn act(&mut self, turn: &mut SessionTurn, cx: &mut Context) {
        if self.has_routine {
            return self.follow_routine(cx);
        }
        let Some(left) = self.actions_left.checked_sub(1) else { return self.leave(turn, cx) };
        (self.actions_left, self.tidying_since) = (left, cx.now);
        let stop = cx.choose(self.engine.stops());
        self.next_action = cx.within_any(if stop.is_some() { &THOUGHTS_MS } else { &[5, 50, 2_000] });
        match stop.filter(|_| cx.chance(0.85)) {
            Some(stop) => {
                turn.is_tempting = true;
                self.move_on(&stop, cx);
            }
            None => self.look_around(cx),
        }
    }

    /// From the breakpoint into the first child, and on to the reader of its result.
    fn follow_routine(&mut self, cx: &mut Context) {
        self.next_action = cx.now + Duration::from_millis(50);
        for stop in self.engine.stops() {
            let step = |motion| Request::Step { from: stop.key, motion, timeout: Some(STEP_TIMEOUT) };
            let request = match stop.reason {
                Reason::Breakpoint(_) => step(Motion::Into(Target::Index(0))),
                Reason::Into => step(Motion::Follow(None)),
                _ => Request::Resume(stop.key),
            };
            self.ask(request, cx);
        }
    }

    fn move_on(&mut self, stop: &Stop, cx: &mut Context) {
        let refs = stop.args.parse().map(|run: usize| cx.oracle.runs[run].refs.clone()).unwrap_or_default();
        let held = cx.choose(refs).map(|object| object.to_string());
        let motion = match (cx.choose(0..12).unwrap_or_default(), &stop.reason, held) {
            (0..7, Reason::Ambiguous(candidates), _) if !candidates.is_empty() => {
                Motion::Into(Target::Index(cx.choose(candidates).map_or(0, |it| it.index)))
            }
            (0..=1, ..) => Motion::Into(Target::Only),
            (2, ..) => Motion::Into(Target::Index(cx.choose(0..2).unwrap_or_default())),
            (3, ..) => Motion::Into(Target::Name(cx.choose(FUNCTIONS).unwrap_or_default().into())),
            (4, _, Some(held)) => Motion::Into(Target::Name(held)),
            (5 | 6, _, Some(held)) => Motion::Follow(Some(held)),
            (5..=7, ..) => Motion::Follow(None),
            (8..=9, ..) => Motion::Continue,
            _ => Motion::Next,
        };
        let request = match motion {
            Motion::Continue => Request::Resume(stop.key),
            motion => Request::Step { from: stop.key, motion, timeout: Some(STEP_TIMEOUT) },
        };
        self.ask(request, cx);
    }

    fn look_around(&mut self, cx: &mut Context) {
        let running = cx.choose(cx.oracle.debuggable_tasks());
        match (cx.choose(0..10).unwrap_or_default(), running) {
            (0..=2, Some((job, _))) => {
                let call = self.ask(Request::Attach(job), cx);
                self.attaching.insert(call, job);
            }
            (3, Some((_, task))) => {
                self.ask(Request::Pause { task, timeout: Some(STEP_TIMEOUT) }, cx);
            }
            (4, _) => {
                let spec = CatchSpec::next(cx.choose(FUNCTIONS).unwrap_or_default());
                self.ask(Request::Catch(spec), cx);
            }
            (5, _) => _ = self.ask(Request::CancelStep(None), cx),
            (6, Some((job, _))) => _ = self.ask(Request::Tasks(job), cx),
            (7, _) => {
                let point = cx.choose(self.engine.points());
                point.into_iter().for_each(|point| _ = self.ask(Request::RemovePoint(point.id), cx));
            }
            _ => self.set_point(cx),
        }
    }

    fn set_point(&mut self, cx: &mut Context) {
        let plan = cx.plan.clone();
        let Some(script) = cx.choose(plan.scripts.iter().skip(1)) else { return };
        let function = FUNCTIONS[script.function].to_owned();
        let location = match cx.choose(0..script.lines.len() as u32) {
            None | Some(0) => Location::Function(function),
            Some(line) => Location::Line { file: function, line },
        };
        self.break_at(location, cx);
    }

    fn break_at(&mut self, location: Location, cx: &mut Context) {
        self.ask(
            Request::SetPoint { id: None, spec: PointSpec::at(location), doubts: Default::default() },
            cx,
        );
    }

    fn leave(&mut self, turn: &mut SessionTurn, cx: &mut Context) {
        self.next_action = cx.now + Duration::from_millis(500);
        if cx.oracle.is_busy() {
            self.busy_at = cx.now;
        }
        let may_be_kept = cx.oracle.has_had_retries() && !self.engine.armed_steps().is_empty();
        let is_over =
            cx.now > self.busy_at.max(self.tidying_since) + if may_be_kept { KEPT_FOR } else { STEP_TIMEOUT };
        if self.farewell == Farewell::Tidy && !is_over {
            if cx.now > self.tidying_since.max(cx.oracle.last_request) + PATIENCE {
                cx.oracle.report_hang();
            }
            for point in self.engine.points() {
                self.ask(Request::RemovePoint(point.id), cx);
            }
            if !self.engine.stops().is_empty() {
                self.ask(Request::ResumeAll, cx);
            }
            return;
        }
        let stuck = self.engine.armed_steps().into_iter().next();
        if let Some(step) = stuck.filter(|_| self.farewell == Farewell::Tidy) {
            cx.oracle.broken("every step ends", format!("all jobs are over, and there is still {step:?}"));
        }
        trace!(cx, "{} LEAVES", self.me);
        cx.oracle.note_session_ending(self.me);
        self.next_action = Duration::MAX;
        turn.is_killed = self.farewell == Farewell::Killed;
        if !turn.is_killed {
            self.engine.detach();
        }
    }
}
