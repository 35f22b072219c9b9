//! A client's states as they now are. Functions share one unless they differ in what is the worker's own.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use hopstep_protocol::{Blob, BlobId};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use rustc_hash::FxHashMap;

use super::churn::{self, Cause};
use super::connections::Connections;
use super::counters::Counters;
use super::loaded::{self, Loaded};
use super::reach::{self, Scope, Watches};
use super::settings::{self, Settings};
use super::verdict::{self, Verdict};
use super::{EPOCH, GENERATION, Watch, clears, origins, reset, resets, stored};
use crate::function::RemoteFunction;
use crate::refs::ObjectRef;
use crate::{bundle, imported, pickling};

const OLDEST_GENERATION: u8 = 2;

/// What it holds is dropped outside the lock, as that can run finalisers.
static STATES: LazyLock<Mutex<States>> = LazyLock::new(Mutex::default);
/// With `module_state="fresh"`.
static FRESH: Mutex<Option<(Stamp, Arc<Code>)>> = Mutex::new(None);
static COLLECTS: PyOnceLock<()> = PyOnceLock::new();

/// The epoch and the bundle.
type Stamp = (u64, BlobId);
/// With the counters' values.
type ForLaunch = (Arc<Code>, Option<Arc<stored::State>>);

/// A bundle with a state.
pub struct Code {
    pub blob: Arc<Blob>,
    /// The refs in the state. Every call lists them.
    pub captured: Vec<Py<ObjectRef>>,
}

#[derive(Default)]
struct States {
    by_verdict: FxHashMap<String, Arc<State>>,
    by_scope: FxHashMap<u128, Arc<Judged>>,
    /// How often `by_scope` has been emptied for code that tasks may be given.
    passes: u64,
}

/// It holds for as long as the stamp and the settings are the same, and the copies show no change.
struct State {
    stamp: Stamp,
    settings: Arc<Settings>,
    watches: Watches,
    counters: Counters,
    code: Arc<Code>,
}

struct Judged {
    state: Arc<State>,
    watch: Watch,
    reloads: Vec<Arc<Loaded>>,
    settings_serial: u64,
    connections: Connections,
}

impl Code {
    fn new(bundle: &Arc<Blob>, state: &Bound<'_, PyAny>) -> PyResult<Arc<Self>> {
        if state.is_none() {
            return Ok(Arc::new(Self { blob: bundle.clone(), captured: Vec::new() }));
        }
        let state = pickling::dump(state, || "the module globals that tasks can read".into())?;
        Ok(Arc::new(Self { blob: Arc::new(bundle::with_state(bundle, &state.bytes)), captured: state.refs }))
    }
}

impl State {
    /// `None` if more has come into reach meanwhile: pickling can show more code, and can import modules.
    fn new(
        py: Python<'_>,
        verdict: &Verdict<'_>,
        stamp: Stamp,
        settings: &Arc<Settings>,
    ) -> PyResult<Option<Self>> {
        // The copies come before the pickle, so that they show what another thread changes meanwhile.
        let mut reached = reach::explore(py, &verdict.left)?;
        let arguments = reached.for_snapshot(py, GENERATION.load(Relaxed), &verdict.object)?;
        let (packed, moving) =
            imported!(py, "hopstep._modules._snapshot", "pack")?.call1(arguments)?.extract()?;
        let counters = Counters::take(moving, &mut reached)?;
        let packed = imported!(py, "hopstep._modules._snapshot", "with_connections")?
            .call1::<(Bound<PyAny>, _)>((packed, verdict.connections.describe(py)))?;
        let code = Code::new(&bundle::current(py)?, &packed)?;
        if stamp != stamp_now(py)? {
            return Ok(None);
        }
        churn::note_state(code.blob.id);
        COLLECTS.get_or_try_init(py, || {
            let callback = wrap_pyfunction!(release_outdated, py)?;
            imported!(py, "gc", "callbacks")?.call_method1("append", (callback,)).map(drop)
        })?;
        let is_alone = STATES.lock().by_verdict.is_empty();
        clears::watch(py, reached.watched(), is_alone)?;
        Ok(Some(Self { stamp, settings: settings.clone(), watches: reached.into_watches(), counters, code }))
    }

    /// `None` if it is out of date. Given a scope, it may be so in what that cannot reach.
    fn for_launch(&self, py: Python<'_>, stamp: Stamp, scope: Option<&Scope>) -> PyResult<Option<ForLaunch>> {
        if self.stamp != stamp
            || self.watches.show_change(py, scope.filter(|_| self.code.captured.is_empty()))?
        {
            return Ok(None);
        }
        Ok(self.counters.read(py)?.ok().map(|values| (self.code.clone(), values)))
    }

    /// A value that is equal to an earlier one must not meet what tasks have made of that.
    fn retire(self: &Arc<Self>, py: Python<'_>) {
        let mut states = STATES.lock();
        let users: Vec<_> = states.by_scope.extract_if(|_, it| Arc::ptr_eq(&it.state, self)).collect();
        let itself: Vec<_> = states.by_verdict.extract_if(|_, it| Arc::ptr_eq(it, self)).collect();
        drop(states);
        if !itself.is_empty() {
            churn::blame(|| self.watches.cause_of_change(py));
        }
        if !itself.is_empty() && self.watches.show_assignment(py) {
            GENERATION.fetch_add(1, Relaxed);
        }
        drop(users);
    }
}

fn stamp_now(py: Python<'_>) -> PyResult<Stamp> {
    let bundle = bundle::current(py)?.id;
    Ok((EPOCH.load(Relaxed), bundle))
}

/// The code and the state for a client's launch.
pub fn code(function: &Bound<'_, RemoteFunction>, scope: &Scope, has_refs: bool) -> PyResult<ForLaunch> {
    let py = function.py();
    if super::is_fresh() {
        return Ok((fresh(py)?, None));
    }
    if clears::take(py) | resets::take(py) {
        reset();
        loaded::release();
    }
    // A ref's value may have any of the client's code.
    let checked = Some(scope).filter(|_| !has_refs);
    let judged = STATES.lock().by_scope.get(&scope.id).cloned();
    if let Some(judged) = judged {
        loaded::check(py, &judged.reloads);
        match judged.state.for_launch(py, stamp_now(py)?, checked)? {
            None => judged.state.retire(py),
            Some(found)
                if judged.settings_serial == settings::serial(py)?
                    && !judged.watch.has_changed(py)
                    && !judged.connections.have_changed(py) =>
            {
                return Ok(found);
            }
            Some(_) => {}
        }
    }
    loaded::check_all(py);
    loop {
        if let Some(found) = verdict::packing(|| judge(function, scope, checked))? {
            return Ok(found);
        }
    }
}

fn judge(
    function: &Bound<'_, RemoteFunction>,
    scope: &Scope,
    checked: Option<&Scope>,
) -> PyResult<Option<ForLaunch>> {
    let py = function.py();
    let (stamp, settings, passes) = (stamp_now(py)?, settings::read(py)?, STATES.lock().passes);
    all_states()
        .iter()
        .filter(|it| it.stamp != stamp || it.watches.show_rebinding(py))
        .for_each(|it| it.retire(py));
    origins::release(py, false);
    let verdict = Verdict::of(function, scope)?;
    let known = STATES.lock().by_verdict.get(&verdict.key).cloned();
    let found = match &known {
        Some(state) if settings.glance.bind(py).eq(&state.settings.glance)? => {
            state.for_launch(py, stamp_now(py)?, checked)?
        }
        Some(_) => {
            churn::blame(|| Some(Cause::Setting));
            None
        }
        None => None,
    };
    let (state, found) = match (known, found) {
        (Some(state), Some(found)) => (state, found),
        (outdated, _) => {
            outdated.inspect(|it| it.retire(py));
            let Some(state) = State::new(py, &verdict, stamp, &settings)? else { return Ok(None) };
            let Ok(values) = state.counters.read(py)? else { return Ok(None) };
            let found = (state.code.clone(), values);
            (Arc::new(state), found)
        }
    };
    let judged = Arc::new(Judged {
        state: state.clone(),
        watch: verdict.watch,
        reloads: verdict.reloads,
        settings_serial: settings.serial,
        connections: verdict.connections,
    });
    let mut states = STATES.lock();
    let earlier = states.by_verdict.insert(verdict.key, state);
    // Nothing watches what is the worker's own, so nothing would show that the client has undone a conflict.
    let is_lasting = !verdict.is_refusal && states.passes == passes;
    let replaced = is_lasting.then(|| states.by_scope.insert(scope.id, judged.clone()));
    drop(states);
    drop((earlier, replaced));
    Ok(Some(found))
}

fn fresh(py: Python<'_>) -> PyResult<Arc<Code>> {
    let (stamp, known) = (stamp_now(py)?, FRESH.lock().clone());
    if let Some((_, code)) = known.filter(|(known, _)| *known == stamp) {
        return Ok(code);
    }
    let hook = imported!(py, "hopstep._modules._snapshot", "of_hook")?.call0()?;
    let state = imported!(py, "hopstep._context", "with_namespace")?.call1((hook,))?;
    let code = Code::new(&bundle::current(py)?, &state)?;
    *FRESH.lock() = Some((stamp, code.clone()));
    Ok(code)
}

fn all_states() -> Vec<Arc<State>> {
    STATES.lock().by_verdict.values().cloned().collect()
}

pub fn forget_verdicts() {
    let mut states = STATES.lock();
    states.passes += 1;
    let forgotten = std::mem::take(&mut states.by_scope);
    drop(states);
    drop(forgotten);
}

/// For `gc.callbacks`. An outdated state's watches hold what the program has let go of.
#[pyfunction]
fn release_outdated(py: Python<'_>, phase: &str, details: &Bound<'_, PyAny>) -> PyResult<()> {
    if phase == "start" && details.get_item("generation")?.eq(OLDEST_GENERATION)? {
        loaded::check_all(py);
        let is_outdated =
            |it: &&Arc<State>| it.stamp.0 != EPOCH.load(Relaxed) || it.watches.show_rebinding(py);
        all_states().iter().filter(is_outdated).for_each(|it| it.retire(py));
    }
    Ok(())
}

/// As the client exits, so that its objects are finalised as they would be without hopstep.
#[pyfunction]
pub fn release_state(py: Python<'_>) {
    let states = std::mem::take(&mut *STATES.lock());
    drop(states);
    loaded::release();
    origins::release(py, true);
}
