//! `into`: runs a line with its launches held, until it is known which one is meant.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use hopstep_protocol::actors::NEVER_STOPS;
use hopstep_protocol::debug::{Candidate, FromTracer, Reason, StepId, Target};
use hopstep_protocol::{TaskId, Ticket};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use crate::frames::{Live, View, address, stack_from};
use crate::host::send;
use crate::inspect::known::import;
use crate::mode::{Anchor, Mode, Position, Stride};
use crate::names::FullNames;
use crate::state::{self, State};
use crate::stop::{self, Scene, Stage};
use crate::strands::Strand;
use crate::{ThreadHandle, alarm, backend, methods};

/// The longest that a line runs with launches held.
const ROUND: Duration = Duration::from_secs(1);

/// What a target can know a launch by.
#[derive(Clone)]
struct Traits {
    names: FullNames,
    is_written: bool,
    /// The `f` of the `f.remote(...)` that has made it, if its text is known.
    callee: Option<String>,
}

/// The launches that an `into` is for.
pub(crate) struct Aim {
    pub target: Target,
    /// The `f` of an `f.remote` in the statement's text, which decides where a launch's own is known.
    pub callee: Option<String>,
}

impl From<Target> for Aim {
    fn from(target: Target) -> Self {
        Self { target, callee: None }
    }
}

/// Launches that their owner keeps from starting.
#[derive(Clone, Default)]
pub(crate) struct Held {
    launches: Vec<(Candidate, Traits)>,
    /// How many launches the line has made, held or not.
    made: u32,
}

impl Held {
    pub fn is_empty(&self) -> bool {
        self.launches.is_empty()
    }

    pub fn matching(&self, aim: &Aim) -> Vec<Candidate> {
        let matching = self.launches.iter().filter(|(launch, traits)| matches(aim, launch, traits));
        matching.map(|(launch, _)| launch.clone()).collect()
    }

    pub fn has(&self, task: TaskId) -> bool {
        self.launches.iter().any(|(launch, _)| launch.task == task)
    }

    pub fn free(&mut self, ticket: Ticket, chosen: Option<(TaskId, StepId)>) {
        if !std::mem::take(&mut self.launches).is_empty() {
            send(FromTracer::Free { ticket, chosen });
        }
    }
}

fn matches(aim: &Aim, launch: &Candidate, Traits { names, is_written, callee }: &Traits) -> bool {
    if let (Some(wanted), Some(callee), true) = (&aim.callee, callee, is_written) {
        return wanted == callee;
    }
    match &aim.target {
        Target::Only => true,
        Target::Written => *is_written,
        Target::Index(index) => *index == launch.index,
        Target::Name(name) if *name == names.launched_as(&launch.function) => true,
        Target::Name(name) => match names.fullest() {
            Some(_) => *name == launch.function || names.end_with(name),
            None => name.rsplit('.').next() == Some(&launch.function),
        },
    }
}

pub(crate) struct Search {
    pub step: StepId,
    pub anchor: Anchor,
    lines: RangeInclusive<u32>,
    aim: Aim,
    held: Held,
    /// When what is held must be decided. After a round with no match, the next match begins another.
    deadline: Option<Instant>,
    /// A launch is on its way out, which a `Free` must not overtake.
    is_launching: bool,
    has_passed_actor: bool,
}

impl Search {
    /// `earlier` is what a search of the same line has held, if this one goes on from it.
    pub fn begin(
        thread: ThreadHandle,
        step: StepId,
        anchor: Anchor,
        lines: RangeInclusive<u32>,
        aim: Aim,
        earlier: Option<&Held>,
    ) -> Mode {
        let held = Held { launches: Vec::new(), made: earlier.map_or(0, |held| held.made) };
        let deadline = Some(begin_round(thread, step));
        Mode::Searching(Box::new(Self {
            step,
            anchor,
            lines,
            aim,
            held,
            deadline,
            is_launching: false,
            has_passed_actor: false,
        }))
    }

    pub fn free(&mut self, ticket: Ticket, chosen: Option<TaskId>) {
        self.held.free(ticket, chosen.map(|task| (task, self.step)));
    }

    pub fn ends_at(&self, here: &Position) -> bool {
        self.anchor.is(here.frame, here.code) && !self.lines.contains(&here.line)
    }

    /// Counts a launch that is about to be sent, and says whether to hold it. `launched` must follow.
    pub fn launching(
        &mut self,
        thread: ThreadHandle,
        task: TaskId,
        function: &str,
        names: FullNames,
        args: String,
        from: Option<(&View, Option<String>)>,
    ) -> bool {
        let is_written = from
            .as_ref()
            .is_some_and(|(it, _)| it.shown.file == self.anchor.file && self.lines.contains(&it.shown.line));
        let traits = Traits { names, is_written, callee: from.and_then(|(_, callee)| callee) };
        let launch = Candidate { index: self.held.made, task, function: function.to_owned(), args };
        self.held.made += 1;
        self.is_launching = true;
        if self.deadline.is_none() && matches(&self.aim, &launch, &traits) {
            self.deadline = Some(begin_round(thread, self.step));
        }
        if self.deadline.is_some() {
            self.held.launches.push((launch, traits));
        }
        self.deadline.is_some()
    }

    /// True if there is no more to wait for: the round is over, or the index that was asked for has come.
    pub fn launched(&mut self) -> bool {
        self.is_launching = false;
        self.is_due() || matches!(self.aim.target, Target::Index(index) if index < self.held.made)
    }

    fn is_due(&self) -> bool {
        !self.is_launching && self.deadline.is_some_and(|deadline| deadline <= Instant::now())
    }
}

fn begin_round(thread: ThreadHandle, step: StepId) -> Instant {
    let deadline = Instant::now() + ROUND;
    alarm::after(ROUND, move || time_out(thread, step));
    deadline
}

/// Ends a round that the line has outlasted. Only a pause needs Python's lock, which the line may be holding.
fn time_out(thread: ThreadHandle, step: StepId) {
    let must_pause = |state: &mut State| {
        let ticket = state.threads.get(&thread)?.ticket;
        let search = state.search_mut(thread).filter(|search| search.is_due())?;
        if search.held.matching(&search.aim).is_empty() {
            state::waiting(ticket, search.step, "a matching launch: the line is still running".to_owned());
        }
        Some(state.decide(thread, false))
    };
    let Some(strand) = state::with(|state| state.strand_with(thread, step)) else { return };
    let Some(must_pause_now) = state::with(|state| state.within(strand, must_pause)) else { return };
    alarm::attached(|py| {
        if must_pause_now {
            pause_from_outside(py, strand, |state| must_pause(state) == Some(true))?;
        }
        stop::catch_up(py)
    });
}

/// Reading a thread's frames lets others run, so `must_pause` is asked again afterwards.
fn pause_from_outside(
    py: Python<'_>,
    strand: Strand,
    must_pause: impl FnOnce(&mut State) -> bool,
) -> PyResult<()> {
    let is_awaiting = strand.call.is_some() && methods::stack_if_awaiting(py, strand)?.is_some();
    let running = if is_awaiting { None } else { Scene::of_running(py, strand.thread)? };
    if let Some(scene) = or_awaiting(py, strand, running)?.map(|it| it.of_strand(strand)) {
        let pause = |state: &mut State| match must_pause(state) {
            true => state.pause_ambiguous(strand.thread, scene),
            false => state.discard(scene),
        };
        state::with(|state| state.within(strand, pause));
    }
    Ok(())
}

/// `scene`, or else the searched frame: while a coroutine awaits, it is on no thread's stack.
fn or_awaiting(py: Python<'_>, strand: Strand, scene: Option<Scene>) -> PyResult<Option<Scene>> {
    if scene.is_some() {
        return Ok(scene);
    }
    let anchor = state::with(|state| Some(state.search_in(strand)?.anchor.clone()));
    Scene::new(py, stack_from(anchor.and_then(|anchor| anchor.coroutine(py)))?, Stage::InLine)
}

impl State {
    /// Before a launch: turns a step that would enter one into a search for it.
    pub fn search_if_stepping_in(&mut self, thread: ThreadHandle) {
        if let Some(Mode::Stepping { step, stride: Stride::Step { enters_launch: true }, anchor }) =
            self.threads.get(&thread).map(|thread| &thread.mode)
        {
            let search =
                Search::begin(thread, *step, anchor.clone(), 0..=u32::MAX, Target::Index(0).into(), None);
            self.set_mode(thread, search);
        }
    }

    pub fn would_enter_launch(&self, thread: ThreadHandle) -> bool {
        let mode = self.threads.get(&thread).map(|thread| &thread.mode);
        matches!(mode, Some(Mode::Stepping { stride: Stride::Step { enters_launch: true }, .. }))
            || self.searcher_for(thread).is_some()
    }

    /// A call of a shared actor is no candidate. True for the first that the search would have matched.
    pub fn pass_shared_actor(&mut self, thread: ThreadHandle, function: &str) -> bool {
        let Some(searcher) = self.searcher_for(thread) else { return false };
        let (ticket, Some(search)) = (self.threads[&searcher.thread].ticket, self.search_in(searcher)) else {
            return false;
        };
        let is_other =
            matches!(&search.aim.target, Target::Name(name) if name.rsplit('.').next() != Some(function));
        let is_first = !is_other && !std::mem::replace(&mut search.has_passed_actor, true);
        if is_first {
            state::waiting(ticket, search.step, format!("a task's launch: {NEVER_STOPS}"));
        }
        is_first
    }

    pub fn search_mut(&mut self, thread: ThreadHandle) -> Option<&mut Search> {
        self.search_in(self.strand_on(thread))
    }

    fn search_in(&mut self, strand: Strand) -> Option<&mut Search> {
        match self.threads.get_mut(&strand.thread)?.mode_for(strand.call)? {
            Mode::Searching(search) => Some(search),
            _ => None,
        }
    }

    /// The strand whose search this thread's launches count in: its own, or the one whose line gave it its work.
    pub fn searcher_for(&self, handle: ThreadHandle) -> Option<Strand> {
        let thread = self.threads.get(&handle)?;
        if let Mode::Searching(_) = thread.mode {
            return Some(self.strand_on(handle));
        }
        let step = thread.serves?;
        let is_served = |other: Strand, mode: &Mode| {
            self.threads[&other.thread].ticket == thread.ticket
                && matches!(mode, Mode::Searching(it) if it.step == step)
        };
        self.strands_where(is_served).pop()
    }

    pub fn search_for(&mut self, handle: ThreadHandle) -> Option<&mut Search> {
        self.search_in(self.searcher_for(handle)?)
    }

    /// Acts on what is held, if the thread is searching. True if it must pause, with none or several matching.
    fn decide(&mut self, thread: ThreadHandle, line_is_over: bool) -> bool {
        let Some(ticket) = self.threads.get(&thread).map(|thread| thread.ticket) else { return false };
        let Some(search) = self.search_mut(thread) else { return false };
        match search.held.matching(&search.aim).as_slice() {
            [only] => {
                search.free(ticket, Some(only.task));
                self.set_mode(thread, Mode::Run);
            }
            [] if !line_is_over => {
                search.free(ticket, None);
                search.deadline = None;
            }
            _ => return true,
        }
        false
    }

    fn pause_ambiguous(&mut self, thread: ThreadHandle, scene: Scene) {
        let Some(search) = self.search_mut(thread) else { return self.discard(scene) };
        let (step, candidates) = (search.step, search.held.matching(&search.aim));
        // With no match, nothing stays held: the search frees its launches as it ends.
        let held = if candidates.is_empty() { Held::default() } else { std::mem::take(&mut search.held) };
        self.pause(thread, scene, Reason::Ambiguous(candidates), Some(step), held);
    }
}

/// A `ContextVar` with the number of a step. The asyncio tasks that its line makes inherit it.
static LINE_OF: PyOnceLock<Py<PyAny>> = PyOnceLock::new();

/// The calling thread's step, if that would enter a launch.
fn step_into(py: Python<'_>) -> Option<(StepId, Anchor)> {
    state::with(|state| match &state.threads.get(&ThreadHandle::current(py))?.mode {
        Mode::Searching(search) => Some((search.step, search.anchor.clone())),
        Mode::Stepping { step, stride: Stride::Step { enters_launch: true }, anchor } => {
            Some((*step, anchor.clone()))
        }
        _ => None,
    })
}

fn is_running(py: Python<'_>, anchor: &Anchor) -> bool {
    Live::current(py)
        .iter()
        .flat_map(Live::outwards)
        .any(|frame| anchor.is(address(&frame.0), address(&frame.code().0)))
}

/// On a thread that leaves a stop. Only a frame that can await makes asyncio tasks for its line.
pub(crate) fn label_context(py: Python<'_>) -> PyResult<()> {
    let is_ours = |(_, anchor): &(StepId, Anchor)| anchor.coroutine(py).is_some() && is_running(py, anchor);
    let Some((step, _)) = step_into(py).filter(is_ours) else { return Ok(()) };
    let make =
        || import(py, "_contextvars")?.call_method1("ContextVar", ("hopstep_step",)).map(Bound::unbind);
    LINE_OF.get_or_try_init(py, make)?.call_method1(py, "set", (step.0,)).map(drop)
}

/// False while the frame that the thread steps in is suspended, and other code has the thread.
pub(crate) fn is_on_the_line(py: Python<'_>) -> PyResult<bool> {
    let Some((step, anchor)) = step_into(py).filter(|(_, anchor)| !is_running(py, anchor)) else {
        return Ok(true);
    };
    let Some(variable) = LINE_OF.get(py) else { return Ok(false) };
    // An async generator's consumer has its context.
    if anchor.coroutine(py).map_or(Ok(false), |frame| frame.is_at_yield())? {
        return Ok(false);
    }
    Ok(variable.call_method1(py, "get", (py.None(),))?.extract::<Option<u64>>(py)? == Some(step.0))
}

/// How far the searched line has got.
pub(crate) enum Reached<'a, 'py> {
    /// It waits on a ref, or a round is over.
    Middle,
    NextLine,
    Return(&'a Live<'py>),
}

/// Decides the search that the calling thread's launches count in, though its line is not over.
pub(crate) fn end_round(py: Python<'_>) -> PyResult<()> {
    let me = ThreadHandle::current(py);
    match state::with(|state| state.searcher_for(me)) {
        None => Ok(()),
        Some(_) if !is_on_the_line(py)? => Ok(()),
        Some(searcher) if searcher.thread == me => settle(py, Reached::Middle).map(drop),
        Some(searcher) => {
            let must_pause = |state: &mut State| state.decide(searcher.thread, false);
            if state::with(|state| state.within(searcher, must_pause)) {
                pause_from_outside(py, searcher, must_pause)?;
            }
            stop::catch_up(py)
        }
    }
}

/// Decides the calling thread's search, if it has one. True if the thread paused, and has now been resumed.
pub(crate) fn settle(py: Python<'_>, reached: Reached<'_, '_>) -> PyResult<bool> {
    let me = ThreadHandle::current(py);
    let line_is_over = !matches!(reached, Reached::Middle);
    if !state::with(|state| state.decide(me, line_is_over)) {
        backend::sync(py)?;
        return Ok(false);
    }
    // After a helper's last line comes its caller. After a task's, there is only the frame itself to show.
    let mut stack: Vec<View> = match reached {
        Reached::Return(frame) => stack_from(frame.caller())?,
        _ => Vec::new(),
    };
    if stack.is_empty() {
        stack = stack_from(Live::current(py))?;
    }
    let stage = if line_is_over { Stage::AfterLine } else { Stage::InLine };
    let strand = state::with(|state| state.strand_on(me));
    if let Some(scene) = or_awaiting(py, strand, Scene::new(py, stack, stage)?)? {
        state::with(|state| state.pause_ambiguous(me, scene));
    }
    stop::park(py)?;
    Ok(true)
}
