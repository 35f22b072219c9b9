//! Catches by line, by result and beneath a decorator. A watched task is not traced: only the code that a catch names gives events.
//!
//! A process keeps a catch from its first offer until `Uncatch`, so that its lines are looked for only once.

mod toll;

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, Once};
use std::time::{Duration, Instant};

use hopstep_protocol::debug::{Catch, FromTracer, Location, Moment, Reason};
use hopstep_protocol::{PeerId, Ticket};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use rustc_hash::FxHashMap;
use toll::Toll;

use crate::backend::watching;
use crate::flags::Flag;
use crate::frames::{Code, Live, Scope, Shared, address, share, stack_from};
use crate::guard::{contained, in_sandbox};
use crate::hooks::RETURNED;
use crate::host::{host, send};
use crate::inspect::catch::{awaits_entry, holds};
use crate::names::is_function_named;
use crate::sites::{Sites, When, take_dead_code};
use crate::snapshots::Snapshot;
use crate::stop::{self, Scene, Stage};
use crate::strays::{is_programs_thread, runs_one_task};
use crate::{ThreadHandle, control, failures, interrupts, state};

/// An offer can start after its catch's end, but not much later.
const REMEMBERED_ENDS: usize = 256;

/// Locked only with Python's lock held, and no Python code runs under it.
static WATCHES: LazyLock<Mutex<Watches>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Watches {
    catches: Vec<Kept>,
    ended: VecDeque<u64>,
    attempts: FxHashMap<Key, Watched>,
}

/// A task goes by its own thread. An actor's calls may share one.
#[derive(PartialEq, Eq, Hash)]
enum Key {
    Thread(ThreadHandle),
    Call(Ticket),
}

impl Key {
    fn here(py: Python<'_>) -> Self {
        crate::methods::current(py).map_or_else(|| Self::Thread(ThreadHandle::current(py)), Self::Call)
    }
}

type Order = Arc<(PeerId, Catch)>;

struct Kept {
    order: Order,
    /// For a line, by the address of the code.
    sites: FxHashMap<usize, Arc<Sites>>,
    prune_at: usize,
    has_told_of_blindness: bool,
}

#[derive(Clone)]
struct Watched {
    ticket: Ticket,
    /// The code of its function, if a catch waits for that to start or return.
    code: Option<Shared>,
    /// Those that have yet to match it.
    orders: Vec<Order>,
    toll: Arc<Toll>,
}

/// Which events of some code a catch needs.
#[derive(Clone, Copy, Default)]
pub(crate) struct Interest {
    pub lines: bool,
    pub returns: bool,
}

impl Watches {
    fn by_line(&self) -> impl Iterator<Item = &Kept> {
        self.catches.iter().filter(|it| it.order.1.moment != Moment::Return)
    }

    fn find(&mut self, serial: u64) -> Option<&mut Kept> {
        self.catches.iter_mut().find(|it| it.order.1.serial == serial)
    }
}

/// Whether any attempt in this process is watched.
#[inline]
pub(crate) fn is_on() -> bool {
    Flag::Watching.is_set() && !in_sandbox()
}

pub(crate) fn has_ended(serial: u64) -> bool {
    WATCHES.lock().ended.contains(&serial)
}

pub(crate) fn has_lines() -> bool {
    WATCHES.lock().by_line().next().is_some()
}

pub(crate) fn has_returns() -> bool {
    WATCHES.lock().catches.iter().any(|it| it.order.1.moment == Moment::Return)
}

/// Gives what `work` does, after letting go of the attempts that it has left with no catch.
fn change<T>(py: Python<'_>, work: impl FnOnce(&mut Watches) -> T) -> T {
    extern "C" fn in_child() {
        Flag::Watching.set(false);
    }
    // A process that a task forks has no agent.
    static ON_FORK: Once = Once::new();
    // SAFETY: the handler only stores to an atomic.
    ON_FORK.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(in_child)) });
    let mut watches = WATCHES.lock();
    let result = work(&mut watches);
    let _spent: Vec<_> = watches.attempts.extract_if(|_, it| it.orders.is_empty()).collect();
    Flag::Watching.set(!watches.attempts.is_empty());
    drop(watches);
    watching::note_attempts(py);
    result
}

/// For `OfferDebug::Test`: on the task's thread, just before `function` is called.
pub fn watch(
    ticket: Ticket,
    catches: &[(PeerId, Catch)],
    called: &Bound<'_, PyAny>,
    function: &Bound<'_, PyAny>,
) -> PyResult<()> {
    let py = function.py();
    contained(py, || {
        let is_watching = |catch: &Catch| match catch.moment {
            Moment::Line(_) => Ok(true),
            Moment::Slower(_) => Ok(false),
            Moment::Return => is_function_named(function, &catch.place),
            Moment::Start | Moment::Raise => Ok(awaits_entry(catch, called, function)),
        };
        let mut orders = Vec::new();
        for order in catches {
            if is_watching(&order.1)? {
                orders.extend(keep(py, order)?);
            }
        }
        let has = |moment| orders.iter().any(|order| order.1.moment == moment);
        let code = (has(Moment::Start) || has(Moment::Return)).then(|| Code::of_function(function)).flatten();
        if let Some(code) = code.as_ref().filter(|_| has(Moment::Return)) {
            watching::watch_returns(&code.0)?;
        }
        if !orders.is_empty() {
            let watched =
                Watched { ticket, code: code.map(|it| share(&it.0)), orders, toll: Toll::new(ticket) };
            let key = Key::here(py);
            change(py, |watches| watches.attempts.insert(key, watched));
            watching::note_new_attempt(py)?;
        }
        Ok(())
    })
}

/// `None` if the catch has ended, or this Python cannot be debugged.
fn keep(py: Python<'_>, order: &(PeerId, Catch)) -> PyResult<Option<Order>> {
    if let Some(kept) = WATCHES.lock().find(order.1.serial) {
        return Ok(Some(kept.order.clone()));
    }
    if crate::check_python(py).is_err() || has_ended(order.1.serial) {
        return Ok(None);
    }
    let order = Arc::new(order.clone());
    WATCHES.lock().catches.push(Kept {
        order: order.clone(),
        sites: FxHashMap::default(),
        prune_at: 0,
        has_told_of_blindness: false,
    });
    watching::note_new_catch(py).map(|()| Some(order))
}

/// For every attempt: on its thread, after its function.
#[inline]
pub fn unwatch(py: Python<'_>) {
    if Flag::Watching.is_set() {
        let keys = [Key::here(py), Key::Thread(ThreadHandle::current(py))];
        change(py, |watches| keys.map(|key| watches.attempts.remove(&key)));
    }
}

pub(crate) fn end_catch(py: Python<'_>, serial: u64) -> PyResult<()> {
    change(py, |watches| {
        watches.ended.truncate(REMEMBERED_ENDS - 1);
        watches.ended.push_front(serial);
        watches.attempts.values_mut().for_each(|it| it.orders.retain(|order| order.1.serial != serial));
        watches.catches.extract_if(.., |it| it.order.1.serial == serial).collect::<Vec<_>>()
    });
    watching::note_ended_catch(py)
}

/// `None` until `bind` has seen the code.
pub(crate) fn interest(code: usize) -> Option<Interest> {
    let watches = WATCHES.lock();
    let mut interest = Interest::default();
    for kept in &watches.catches {
        if kept.order.1.moment == Moment::Return {
            let mut functions = watches.attempts.values().filter_map(|it| it.code.as_ref());
            interest.returns = functions.any(|it| it.as_ptr() as usize == code);
        } else {
            interest.lines |= !kept.sites.get(&code)?.all.is_empty();
        }
    }
    Some(interest)
}

/// Looks for each catch's line in this code, unless that has been done.
pub(crate) fn bind(code: &Code<'_>, globals: &Bound<'_, PyDict>) -> PyResult<()> {
    let (py, key) = (code.0.py(), address(&code.0));
    let unbound = || Some(WATCHES.lock().by_line().find(|it| !it.sites.contains_key(&key))?.order.clone());
    while let Some(order) = unbound() {
        let (session, catch) = (order.0, &order.1);
        let location = match catch.moment {
            Moment::Line(line) => Location::Line { file: catch.place.clone(), line },
            _ => Location::Function(catch.place.clone()),
        };
        let sites = match Sites::find(code, globals, [(&location, None)].into_iter()) {
            Err(error) if interrupts::is_interrupt(py, &error) => return Err(error),
            sites => Arc::new(sites.unwrap_or_else(|_| Sites::none(code))),
        };
        if !sites.all.is_empty() && is_on() {
            send(FromTracer::CatchSeen { session, catch: catch.id });
        }
        let _dead = WATCHES.lock().find(catch.serial).map(|kept| {
            (take_dead_code(py, &mut kept.sites, &mut kept.prune_at), kept.sites.insert(key, sites.clone()))
        });
    }
    Ok(())
}

/// Whether some catch has a site in this code that passes `test`.
pub(crate) fn has_site(code: usize, test: impl Fn(&Sites) -> bool) -> bool {
    WATCHES.lock().by_line().any(|kept| kept.sites.get(&code).is_some_and(|sites| test(sites)))
}

/// The watched attempt that the calling thread works for.
fn own(py: Python<'_>) -> Option<Watched> {
    let (me, key) = (ThreadHandle::current(py), is_on().then(|| Key::here(py))?);
    let watches = WATCHES.lock();
    if let watched @ Some(_) = watches.attempts.get(&key) {
        return watched.cloned();
    } else if let Key::Call(_) = key {
        return None;
    }
    let (host, takes_all) = (host()?, is_programs_thread() && runs_one_task());
    watches.attempts.values().find(|it| takes_all || host.threads(py, it.ticket).contains(&me)).cloned()
}

/// For as long as `why` lasts, only the calling thread is watched, or none is. Each catch's session is told once.
pub(crate) fn report_blindness(py: Python<'_>, is_own_watched: bool, why: &str) {
    let (me, Some(host)) = (ThreadHandle::current(py), host()) else { return };
    let mut watches = WATCHES.lock();
    let Watches { catches, attempts, .. } = &mut *watches;
    for kept in catches.iter_mut().filter(|it| !it.has_told_of_blindness) {
        let misses = |it: &Watched| {
            it.orders.iter().any(|order| Arc::ptr_eq(order, &kept.order))
                && (!is_own_watched || host.threads(py, it.ticket) != [me])
        };
        if attempts.values().any(misses) {
            kept.has_told_of_blindness = true;
            send(FromTracer::CatchPassed { session: kept.order.0, catch: kept.order.1.id, why: why.into() });
        }
    }
}

/// Counts a line of the calling thread that a catch has made an event of.
pub(crate) fn count_line(py: Python<'_>) {
    own(py).inspect(|watched| _ = watched.pays_for_line(py));
}

/// The calling thread has lost this much to its catches, outside their tests.
pub(crate) fn charge(py: Python<'_>, lost: Duration) {
    // The exception is about to be thrown into a generator, and a look at the context would lose it.
    if let Some(watched) = (!PyErr::occurred(py)).then(|| own(py)).flatten() {
        watched.toll.add(|meter| meter.charge(lost));
        watched.pays_for_line(py);
    }
}

impl Watched {
    /// False if the attempt has lost too much time, and is no longer watched.
    fn pays_for_line(&self, py: Python<'_>) -> bool {
        self.toll.add(|meter| meter.count(false, || None));
        if !self.toll.is_too_high() {
            return true;
        }
        let by_line = self.orders.iter().filter(|order| order.1.moment != Moment::Return);
        for order in by_line.filter(|order| take_turn(py, self.ticket, order)) {
            let error = "watching for it has cost a task over a second, so the rest of that task ran unwatched. \
                         Catch outside its busy loop";
            send(FromTracer::CatchFailed { session: order.0, catch: order.1.id, error: error.into() });
        }
        false
    }
}

/// The calling thread has come to a line, or jumps within it. True if it has paused there.
pub(crate) fn on_line(frame: &Live<'_>, line: u32, is_jump: bool) -> PyResult<bool> {
    let (py, code) = (frame.0.py(), frame.code());
    let Some(Watched { ticket, orders, code: tasks, toll }) = own(py).filter(|it| it.pays_for_line(py))
    else {
        return Ok(false);
    };
    let mut has_paused = false;
    for order in orders {
        let began = Instant::now();
        if order.1.moment == Moment::Start && tasks.as_ref().is_none_or(|it| !code.0.is(&**it)) {
            continue;
        }
        let sites_in =
            |code: &Code<'_>| WATCHES.lock().find(order.1.serial)?.sites.get(&address(&code.0)).cloned();
        let (Some(sites), offset) = (sites_in(&code), frame.offset()?) else { continue };
        let is_due = |when| match when {
            When::Turning(at) => is_jump && at == offset,
            When::At(at) => !is_jump && at == offset,
            When::Always | When::Entering => !is_jump,
        };
        let Some(site) = sites.all.iter().find(|it| it.line == line && is_due(it.when)) else { continue };
        let scope = if code.is_comprehension()? || code.name()? == "<lambda>" {
            // The function around it has been tested on this line, with all of its variables.
            if frame.outwards().skip(1).any(|it| sites_in(&it.code()).is_some_and(|it| !it.all.is_empty())) {
                continue;
            }
            stack_from(Some(frame.clone()))?.first().map_or_else(|| frame.scope(), |view| view.scope(py))?
        } else {
            frame.scope()?
        };
        has_paused |= Visit { ticket, frame, line: site.shown, returned: None, toll: &toll, began }
            .test(&order, scope)?;
    }
    Ok(has_paused)
}

/// The calling thread's innermost frame is returning `value`.
pub(crate) fn on_return<'py>(frame: &Live<'py>, value: &Bound<'py, PyAny>) -> PyResult<()> {
    let Some(Watched { ticket, code: Some(code), orders, toll }) = own(value.py()) else { return Ok(()) };
    let is_tasks = |frame: &Live<'_>| frame.code().0.is(&*code);
    if !is_tasks(frame) || frame.outwards().skip(1).any(|caller| is_tasks(&caller)) {
        return Ok(());
    }
    for order in orders.iter().filter(|order| order.1.moment == Moment::Return) {
        let (began, scope) = (Instant::now(), frame.scope()?);
        scope.locals.bind(value.py()).set_item(RETURNED, value)?;
        Visit { ticket, frame, line: frame.line(), returned: Some(value), toll: &toll, began }
            .test(order, scope)?;
    }
    Ok(())
}

/// A watched thread at the place of a catch.
struct Visit<'a, 'py> {
    ticket: Ticket,
    frame: &'a Live<'py>,
    line: u32,
    returned: Option<&'a Bound<'py, PyAny>>,
    toll: &'a Arc<Toll>,
    began: Instant,
}

impl Visit<'_, '_> {
    /// True if the thread paused, and has now been resumed.
    fn test(&self, order: &Order, scope: Scope) -> PyResult<bool> {
        let (py, ticket, session, catch) = (self.frame.0.py(), self.ticket, order.0, &order.1);
        let is_match = holds(py, session, catch, &scope);
        drop(scope);
        interrupts::raise_kept()?;
        self.toll.add(|meter| meter.charge(self.began.elapsed()));
        // A loop can come back to a function's first line, with other values.
        let is_last = catch.moment == Moment::Start || is_match && self.frame.is_shown()?;
        if !(is_last && take_turn(py, ticket, order) && is_match) {
            return Ok(false);
        }
        let mut stack = stack_from(Some(self.frame.clone()))?;
        stack.iter_mut().take(1).for_each(|view| view.shown.line = self.line);
        if catch.keeps.is_some() {
            let outcome = self.returned.map(|value| (RETURNED, value));
            return Snapshot { ticket, session, catch }.keep_stack(py, &stack, outcome).map(|()| false);
        }
        let stage = if self.returned.is_some() { Stage::Returning } else { Stage::InLine };
        let Some(mut scene) = Scene::new(py, stack, stage)? else { return Ok(false) };
        self.returned.inspect(|value| scene.show_outcome(RETURNED, value));
        if stop::is_stopped_or_stepping(ticket) || !failures::offer(py, ticket, session, catch.id) {
            return Ok(false);
        }
        control::trace(py, ticket, Some(session));
        state::with(|state| state.trace(ticket, None, &[ThreadHandle::current(py)]));
        stop::pause_here(py, scene, Reason::Caught, None).map(|()| true)
    }
}

/// A catch has one turn at an attempt, though a loop or another thread may match again.
fn take_turn(py: Python<'_>, ticket: Ticket, order: &Order) -> bool {
    change(py, |watches| {
        let own = watches.attempts.values_mut().find(|it| it.ticket == ticket);
        own.is_some_and(|own| own.orders.extract_if(.., |it| Arc::ptr_eq(it, order)).count() > 0)
    })
}
