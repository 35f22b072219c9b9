//! A session's breakpoints: their conditions, their log messages, and which of them a line hits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hopstep_protocol::debug::{Anchor, Answer, Breakpoint, Breakpoints, FromTracer, Location, Remark};
use hopstep_protocol::{PeerId, Ticket};
use pyo3::prelude::*;

use crate::frames::{Live, Scope, address, stack_from};
use crate::host::send;
use crate::inspect::display::{exception, shorten};
use crate::inspect::expression::{Expression, Failure, printed};
use crate::inspect::question::Question;
use crate::inspect::sandbox;
use crate::sites::{Sites, When, take_dead_code};
use crate::{ThreadHandle, backend, interrupts, pace, state};

pub(crate) struct Points {
    pub all: Vec<Point>,
    pub on_raise: bool,
}

pub(crate) struct Point {
    id: u32,
    location: Location,
    anchor: Option<Anchor>,
    condition: Option<Expression>,
    log: Option<Vec<Piece>>,
    has_forked: AtomicBool,
}

enum Piece {
    Text(String),
    Value(Question),
}

impl Points {
    pub fn new(py: Python<'_>, breakpoints: Breakpoints) -> Self {
        let point = |point: Breakpoint| Point {
            id: point.id,
            location: point.location,
            anchor: point.anchor,
            condition: point.condition.map(|text| Expression::condition(py, &text)),
            log: point.log.map(|template| pieces(py, &template)),
            has_forked: AtomicBool::new(false),
        };
        Self { all: breakpoints.points.into_iter().map(point).collect(), on_raise: breakpoints.on_raise }
    }
}

/// Splits a log message at its outermost braces. One that is never closed is text.
fn pieces(py: Python<'_>, mut template: &str) -> Vec<Piece> {
    let mut pieces = Vec::new();
    while let Some((text, rest)) = template.split_once('{') {
        let mut depth = 1;
        let closes = |letter| {
            depth += i32::from(letter == '{') - i32::from(letter == '}');
            depth == 0
        };
        let Some(end) = rest.find(closes) else { break };
        pieces.push(Piece::Text(text.to_owned()));
        pieces.push(Piece::Value(Question::Value(Expression::condition(py, &rest[..end]))));
        template = &rest[end + 1..];
    }
    pieces.push(Piece::Text(template.to_owned()));
    pieces
}

/// Looks for every session's breakpoints in this frame's code, unless that has been done.
pub(crate) fn bind(frame: &Live<'_>) -> PyResult<()> {
    let code = address(&frame.code().0);
    while let Some((session, points)) = state::with(|state| state.unbound(code)) {
        bind_session(frame, session, &points)?;
    }
    Ok(())
}

/// Binds the code of frames that have already started, and so will not announce it.
pub(crate) fn bind_running(py: Python<'_>) -> PyResult<()> {
    let threads: Vec<_> = state::with(|state| state.threads.keys().copied().collect());
    let innermost = threads.into_iter().filter_map(|thread| Live::of_thread(py, thread));
    innermost.flat_map(|frame| frame.outwards()).try_for_each(|frame| bind(&frame))
}

/// Files the sites of one session's breakpoints, and says where they fell.
fn bind_session(frame: &Live<'_>, session: PeerId, points: &Arc<Points>) -> PyResult<()> {
    let code = frame.code();
    let file = code.file()?;
    // Filing no sites after a failure keeps it from being repeated on every line.
    let (sites, outcome) = match Sites::find(
        &code,
        &frame.globals()?,
        points.all.iter().map(|it| (&it.location, it.anchor.as_ref())),
    ) {
        Ok(sites) => (sites, Ok(())),
        Err(error) if interrupts::is_interrupt(code.0.py(), &error) => return Err(error),
        Err(error) => (Sites::none(&code), Err(error)),
    };
    let sites = Arc::new(sites);
    state::with(|state| {
        let ticket = state.attempts.iter().find(|(_, attempt)| attempt.session == Some(session));
        let ticket = ticket.map(|(ticket, _)| *ticket);
        let Some(known) = state.sessions.get_mut(&session).filter(|known| Arc::ptr_eq(&known.points, points))
        else {
            return;
        };
        let dead = take_dead_code(code.0.py(), &mut known.sites, &mut known.prune_at);
        known.sites.insert(address(&code.0), sites.clone());
        known.lined.extend((!sites.all.is_empty()).then(|| sites.code.clone()));
        let shift = |point| sites.shifts.iter().find(|it| it.0 == point).and_then(|it| it.1).unwrap_or(0);
        let bound = sites.all.iter().map(|site| (site.point, Some(site.shown)));
        let lacking = sites.shifts.iter().filter(|it| it.1.is_none()).map(|it| (it.0, None));
        for (index, line) in bound.chain(lacking) {
            let point = points.all[index].id;
            if let Some(ticket) = ticket.filter(|_| known.reported.insert((point, line.is_some()))) {
                let remark = match line {
                    Some(line) => Remark::Bound { point, file: file.clone(), line, shift: shift(index) },
                    None => Remark::Lacks { point, file: file.clone() },
                };
                send(FromTracer::Remark { ticket, remark });
            }
        }
        state.discard(dead);
    });
    if sites.all.is_empty() { outcome } else { backend::sync(code.0.py()) }
}

/// A line that a traced thread has reached.
pub(crate) struct Visit<'a, 'py> {
    pub frame: &'a Live<'py>,
    pub line: u32,
    pub way: Way,
    /// If not, only logpoints matter.
    pub may_stop: bool,
}

/// How a thread came to a line.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    /// It is the frame's first.
    Entering,
    FromAnother,
    Jump,
}

/// The breakpoints that stop a thread, and the line to show.
pub(crate) struct Hit {
    pub ids: Vec<u32>,
    pub line: u32,
}

/// Tests the breakpoints on a line, and writes its logpoints' messages.
pub(crate) fn hit(py: Python<'_>, visit: &Visit<'_, '_>) -> PyResult<Option<Hit>> {
    let me = ThreadHandle::current(py);
    let code = address(&visit.frame.code().0);
    let Some((ticket, points, sites)) = state::with(|state| {
        let session = state.session_of(me)?;
        Some((state.threads.get(&me)?.ticket, session.points.clone(), session.sites.get(&code)?.clone()))
    }) else {
        return Ok(None);
    };
    let mut hit = Hit { ids: Vec::new(), line: visit.line };
    for site in sites.all.iter().filter(|site| site.line == visit.line) {
        let point = &points.all[site.point];
        let is_due = match site.when {
            When::Turning(offset) => {
                visit.way == Way::Jump && point.condition.is_some() && visit.frame.offset()? == offset
            }
            _ if visit.way == Way::Jump => false,
            When::Always => sites.rethrows.is_empty() || !sites.rethrows.contains(&visit.frame.offset()?),
            When::At(offset) => visit.frame.offset()? == offset,
            When::Entering => visit.way == Way::Entering,
        };
        if !is_due
            || !(visit.may_stop || point.log.is_some())
            || caller_had_it(visit.frame, site.point, site.shown)?
        {
            continue;
        }
        if pace::metered(py, || point.fires(py, ticket, visit.frame))? {
            hit.ids.push(point.id);
            hit.line = site.shown;
        }
    }
    Ok((!hit.ids.is_empty()).then_some(hit))
}

/// Whether `frame` is a lambda or comprehension in a line at which the function around it has already stopped.
fn caller_had_it(frame: &Live<'_>, point: usize, line: u32) -> PyResult<bool> {
    let code = frame.code();
    if !code.is_comprehension()? && code.name()? != "<lambda>" {
        return Ok(false);
    }
    let callers: Vec<_> = frame.outwards().skip(1).map(|caller| address(&caller.code().0)).collect();
    let me = ThreadHandle::current(frame.0.py());
    Ok(state::with(|state| {
        let Some(session) = state.session_of(me) else { return false };
        let mut sites =
            callers.iter().filter_map(|code| session.sites.get(code)).flat_map(|sites| &sites.all);
        sites.any(|site| site.point == point && site.shown == line)
    }))
}

impl Point {
    /// Whether the thread stops.
    fn fires(&self, py: Python<'_>, ticket: Ticket, frame: &Live<'_>) -> PyResult<bool> {
        if self.condition.is_none() && self.log.is_none() {
            return Ok(true);
        }
        let remark = |remark| send(FromTracer::Remark { ticket, remark });
        let scope = match frame.code().is_comprehension()? {
            true => stack_from(Some(frame.clone()))?
                .first()
                .map_or_else(|| frame.scope(), |view| view.scope(py))?,
            false => frame.scope()?,
        };
        let before_fork = |needs| {
            if !self.has_forked.swap(true, Ordering::Relaxed) {
                remark(Remark::Forks { point: self.id, needs });
            }
        };
        match self.condition.as_ref().map_or(Ok(Ok(true)), |it| holds(py, it, &scope, before_fork))? {
            Ok(true) => {}
            Ok(false) => return Ok(false),
            Err(error) => remark(Remark::BadCondition { point: self.id, error }),
        }
        let Some(pieces) = &self.log else { return Ok(true) };
        let text = pieces.iter().map(|piece| piece.fill(py, &scope, before_fork)).collect();
        interrupts::raise_kept()?;
        remark(Remark::Logged { point: self.id, text });
        Ok(false)
    }
}

/// The outer error is an interrupt of the task, which came while the condition was tested.
fn holds(
    py: Python<'_>,
    condition: &Expression,
    scope: &Scope,
    before_fork: impl Fn(String),
) -> PyResult<Result<bool, String>> {
    let verdict = condition.is_true_in_place(py, scope);
    interrupts::raise_kept()?;
    Ok(match verdict {
        Ok(holds) => Ok(holds),
        Err(Failure::Raised(error)) => Err(exception(py, &error)),
        Err(Failure::NeedsSandbox(needs)) => pace::stopped(py, || {
            before_fork(needs);
            let test = |scope: &Scope| {
                condition
                    .run(py, scope)
                    .and_then(|value| value.is_truthy())
                    .map_err(|error| printed(py, &error))
            };
            sandbox::run(py, sandbox::TIME_LIMIT, || Ok(scope.clone_ref(py)), test).answer
        }),
    })
}

impl Piece {
    fn fill(&self, py: Python<'_>, scope: &Scope, before_fork: impl Fn(String)) -> String {
        let question = match self {
            Self::Text(text) => return text.clone(),
            Self::Value(question) => question,
        };
        let in_sandbox = |needs| {
            before_fork(needs);
            pace::stopped(py, || question.in_sandbox(py, || Ok(scope.clone_ref(py))).0)
        };
        match question.in_place(py, scope).unwrap_or_else(in_sandbox) {
            Answer::Value(value) => shorten(&value.display),
            Answer::Error(error) | Answer::NotUnderstood(error) => format!("<{error}>"),
            _ => String::new(),
        }
    }
}
