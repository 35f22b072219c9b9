//! What only a task that is run from its tape needs, and the refs behind a task's parameters, for `back`.

pub(crate) mod reads;

use std::sync::OnceLock;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{Reason, Variable};
use pyo3::prelude::*;

use crate::frames::{Code, Live, View, address, stack_from};
use crate::guard::contained;
use crate::hooks::RETURNED;
use crate::host::{ThreadHandle, host};
use crate::mode::Mode;
use crate::state;
use crate::stop::{self, Scene, Stage};

/// A top-level argument that was a ref.
#[derive(Clone)]
pub struct Given {
    /// Its position, or else its keyword.
    pub place: Result<usize, String>,
    pub id: hopstep_protocol::ObjectId,
    /// Of the value that the task got.
    pub address: usize,
}

/// Pauses the calling thread where it is. That lands any step of its.
pub fn pause_now(py: Python<'_>, reason: Reason) -> PyResult<()> {
    contained(py, || {
        let me = ThreadHandle::current(py);
        stop::park(py)?;
        let Some(step) = state::with(|state| Some(state.threads.get(&me)?.mode.step())) else {
            return Ok(());
        };
        Scene::of_running(py, me)?.map_or(Ok(()), |scene| stop::pause_here(py, scene, reason, step))
    })
}

/// The `back` that the thread is running for.
pub(crate) fn step_back(py: Python<'_>) -> Option<hopstep_protocol::debug::StepId> {
    state::with(|state| match state.threads.get(&ThreadHandle::current(py))?.mode {
        Mode::Entry { step, reason: Reason::Back, .. } => step,
        _ => None,
    })
}

/// For a `back` into a decorated function, which its decorator may call again, or whose value it may change.
struct Decorated {
    /// The addresses of the outermost wrapper's code, and of the function's own.
    wrapper: usize,
    inner: usize,
    may_be_result: fn(&Bound<'_, PyAny>) -> bool,
}

static DECORATED: OnceLock<Decorated> = OnceLock::new();

/// Before `enter`, in a run that is to stop where the task's result is returned.
pub fn expect_return(function: &Bound<'_, PyAny>, may_be_result: fn(&Bound<'_, PyAny>) -> bool) {
    let wrapper = function
        .get_type()
        .name()
        .is_ok_and(|it| it == "function")
        .then(|| function.getattr("__code__").ok());
    let codes = wrapper.flatten().zip(Code::of_function(function));
    let codes = codes.map(|(wrapper, inner)| (address(&wrapper), address(&inner.0)));
    let dispatches = codes.is_some() && function.hasattr("dispatch").unwrap_or(false);
    if let Some((wrapper, inner)) = codes.filter(|(wrapper, inner)| wrapper != inner && !dispatches) {
        DECORATED.get_or_init(|| Decorated { wrapper, inner, may_be_result });
    }
}

/// Then every function's returns are watched.
pub(crate) fn is_decorated() -> bool {
    DECORATED.get().is_some()
}

/// Lands a `back`, if this is the return of the task's own call. True if the thread paused.
pub(crate) fn on_return(py: Python<'_>, frame: &Live<'_>, value: &Bound<'_, PyAny>) -> PyResult<bool> {
    let Some(step) = step_back(py) else { return Ok(false) };
    let (me, stack) = (ThreadHandle::current(py), stack_from(Some(frame.clone()))?);
    let is_tasks = |view: &View| {
        let code = address(&view.live(py).code().0);
        state::with(|state| state.threads.get(&me).is_some_and(|it| it.mode.watches(code)))
    };
    let is_outermost = |code| {
        address(&frame.code().0) == code
            && stack.iter().rposition(|it| address(&it.live(py).code().0) == code) == Some(0)
    };
    let lands = match DECORATED.get() {
        Some(it) => is_outermost(it.wrapper) || is_outermost(it.inner) && (it.may_be_result)(value),
        None => stack.iter().rposition(is_tasks) == Some(0),
    };
    if !lands {
        return Ok(false);
    }
    let Some(mut scene) = Scene::new(py, stack, Stage::Returning)? else { return Ok(false) };
    scene.show_outcome(RETURNED, value);
    stop::pause_here(py, scene, Reason::Back, Some(step)).map(|()| true)
}

/// Each way to name a parameter of this frame that was given as a ref. Only the task's own frame has any.
/// One that has been assigned since is `first NAME`.
pub(crate) fn given(py: Python<'_>, ticket: Ticket, view: &View) -> PyResult<Vec<Variable>> {
    let callers = stack_from(view.live(py).caller())?;
    if !callers.iter().all(|it| it.live(py).code().is_wrapper().unwrap_or(false)) {
        return Ok(Vec::new());
    }
    let (parameters, locals) = (view.live(py).code().parameters()?, view.scope(py)?.locals.into_bound(py));
    let value = |name: &Bound<'_, PyAny>| locals.get_item(name.to_string()).ok().flatten();
    let mut named = Vec::new();
    for Given { place, id, address: expected } in host().map(|it| it.given(ticket)).unwrap_or_default() {
        let (names, found) = match (place, &parameters.star, &parameters.double_star) {
            (Ok(index), ..) if index < parameters.positional.len() => {
                (vec![parameters.positional[index].to_string()], value(&parameters.positional[index]))
            }
            (Ok(index), Some(star), _) => {
                let all = value(star).and_then(|it| it.cast_into_exact::<pyo3::types::PyTuple>().ok());
                let index = index - parameters.positional.len();
                let from_end =
                    all.as_ref().map(|all| index as isize - all.len() as isize).filter(|it| *it < 0);
                let indices = [index as isize].into_iter().chain(from_end);
                (
                    indices.map(|it| format!("{star}[{it}]")).collect(),
                    all.and_then(|it| it.get_item(index).ok()),
                )
            }
            (Ok(_), None, _) => continue,
            (Err(keyword), _, rest) => {
                let mut names = parameters.positional.iter().chain(&parameters.keyword);
                match (names.find(|it| it.to_string() == keyword), rest) {
                    (Some(name), _) => (vec![keyword], value(name)),
                    (None, Some(rest)) => {
                        let all = value(rest).and_then(|it| it.cast_into_exact::<pyo3::types::PyDict>().ok());
                        (vec![format!("{rest}['{keyword}']")], all.and_then(|it| it.get_item(keyword).ok()?))
                    }
                    (None, None) => continue,
                }
            }
        };
        // A decorator may have changed the arguments, or the task may have assigned the name since.
        if found.is_some_and(|it| address(&it) == expected) {
            named.extend(names.into_iter().map(|name| reads::bare_ref(name, id)));
        } else if callers.is_empty() {
            named.extend(names.into_iter().map(|name| reads::bare_ref(format!("first {name}"), id)));
        }
    }
    Ok(named)
}
