//! OpenTelemetry's span and baggage go from a launch to its task, as W3C headers (journal/1261).

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hopstep_protocol::Options;
use pyo3::exceptions::PyImportError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyDict;

use crate::imported;

static HAS_ENTERED: AtomicBool = AtomicBool::new(false);

struct Api {
    context: Py<PyModule>,
    /// The program's own choice is set only in the client, and both ends must agree.
    propagators: [Py<PyAny>; 2],
}

/// `None` if this process lacks it.
fn api(py: Python<'_>) -> PyResult<Option<&'static Api>> {
    static API: PyOnceLock<Option<Api>> = PyOnceLock::new();
    if let Some(known) = API.get(py) {
        return Ok(known.as_ref());
    }
    let make = |module, class| hopstep_discreet::import(py, module)?.call_method0(class).map(Bound::unbind);
    let load = || -> PyResult<_> {
        // A task that never asked for it must not fail for its version.
        let is_refused = imported!(py, "hopstep._workers._versions", "is_refused")?;
        if is_refused.call1(("opentelemetry.context",))?.is_truthy()? {
            return Ok(None);
        }
        let propagators = [
            make("opentelemetry.trace.propagation.tracecontext", "TraceContextTextMapPropagator")?,
            make("opentelemetry.baggage.propagation", "W3CBaggagePropagator")?,
        ];
        let context = hopstep_discreet::import(py, "opentelemetry.context")?.unbind();
        Ok(Some(Api { context, propagators }))
    };
    let found = match load() {
        Err(error) if error.is_instance_of::<PyImportError>(py) => None,
        found => found?,
    };
    Ok(API.get_or_init(py, || found).as_ref())
}

/// Gives a call the caller's context, if it has one.
#[inline]
pub fn inject(py: Python<'_>, options: &mut Options) -> PyResult<()> {
    match imported!(py, "sys", "modules")?.contains(intern!(py, "opentelemetry.context"))? {
        true => inject_current(py, options),
        false => Ok(()),
    }
}

#[cold]
fn inject_current(py: Python<'_>, options: &mut Options) -> PyResult<()> {
    // Another thread may be importing it.
    let Some(module) = hopstep_discreet::loaded(py, "opentelemetry.context") else { return Ok(()) };
    let Some(get) = module.getattr_opt(intern!(py, "get_current"))? else { return Ok(()) };
    if !get.call0()?.is_truthy()? {
        return Ok(());
    }
    let headers = PyDict::new(py);
    for propagator in api(py)?.iter().flat_map(|api| &api.propagators) {
        propagator.call_method1(py, intern!(py, "inject"), (&headers,))?;
    }
    let trace = headers.extract()?;
    options.change_process(|process| process.trace = trace);
    Ok(())
}

/// A call's context, while it is the current one.
pub struct Entered(&'static Api, Py<PyAny>);

/// Makes the imports that `enter` needs, as a task is loaded.
#[inline]
pub fn prepare(py: Python<'_>, options: &Options) -> PyResult<()> {
    if options.process().trace.is_empty() { Ok(()) } else { api(py).map(drop) }
}

#[inline]
pub fn enter(py: Python<'_>, options: &Options) -> PyResult<Option<Entered>> {
    let Some(process) = &options.process else { return Ok(None) };
    // A method's call that has none must not take that of its actor's creation.
    let is_needed = !process.trace.is_empty() || options.callee().is_some() && HAS_ENTERED.load(Relaxed);
    if is_needed { attach(py, &process.trace) } else { Ok(None) }
}

#[cold]
fn attach(py: Python<'_>, headers: &BTreeMap<String, String>) -> PyResult<Option<Entered>> {
    #[cfg(feature = "debugger")]
    let _unseen = hopstep_tracer::unseen();
    let Some(api) = api(py)? else { return Ok(None) };
    HAS_ENTERED.store(true, Relaxed);
    let mut context = api.context.call_method0(py, intern!(py, "Context"))?;
    for propagator in &api.propagators {
        context = propagator.call_method1(py, intern!(py, "extract"), (headers, context))?;
    }
    Ok(Some(Entered(api, api.context.call_method1(py, intern!(py, "attach"), (context,))?)))
}

impl Entered {
    pub fn leave(self, py: Python<'_>) -> PyResult<()> {
        #[cfg(feature = "debugger")]
        let _unseen = hopstep_tracer::unseen();
        self.0.context.call_method1(py, intern!(py, "detach"), (self.1,)).map(drop)
    }
}
