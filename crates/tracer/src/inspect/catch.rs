//! Tests a production task's arguments against `catch` conditions, in place.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopstep_protocol::debug::{Catch, Frame, FromTracer, Moment};
use hopstep_protocol::{PeerId, Ticket};
use parking_lot::Mutex;
use pyo3::exceptions::PyNameError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

use super::display::exception;
use super::expression::{Expression, Failure};
use crate::failures;
use crate::frames::{Code, Scope, instance_dict, unwrapped};
use crate::guard::contained;
use crate::host::send;
use crate::names::{is_function_named, is_named};
use crate::sites::first_line;
use crate::snapshots::Snapshot;

const MAX_REMEMBERED_CONDITIONS: usize = 64;

/// Every task of a caught function brings the same few conditions.
static PARSED: Mutex<Vec<(String, Arc<Expression>)>> = Mutex::new(Vec::new());

/// The catches whose failures this process has reported.
static REPORTED: Mutex<BTreeSet<(PeerId, u32)>> = Mutex::new(BTreeSet::new());

/// The catches with a dotted name whose function this process has reported.
static SEEN: Mutex<BTreeSet<(PeerId, u32)>> = Mutex::new(BTreeSet::new());

/// For `OfferDebug::Test`: the session and id of the first catch that this call matches. No user code runs:
/// a condition that needs any does not match, and nor does one that raises. The session is told of both.
/// `function` is what people know `called` by, beneath decorators that `__wrapped__` does not show.
pub fn test_catches(
    ticket: Ticket,
    catches: &[(PeerId, Catch)],
    called: &Bound<'_, PyAny>,
    function: &Bound<'_, PyAny>,
    args: &Bound<'_, PyTuple>,
    kwargs: Option<&Bound<'_, PyDict>>,
) -> Option<(PeerId, u32)> {
    let py = function.py();
    failures::watch(ticket, catches);
    report_sightings(catches, function);
    let is_due = |catch: &Catch| catch.moment == Moment::Start && !awaits_entry(catch, called, function);
    let conditions = catches.iter().filter_map(|(_, catch)| catch.condition.as_ref());
    let is_called = |name: &str| conditions.clone().any(|it| it.contains(&format!("{name}(")));
    let mut catches = catches.iter().filter(|(_, catch)| is_due(catch)).peekable();
    catches.peek()?;
    let test = || {
        let (scope, mut first) = (bind(function, args, kwargs, &is_called)?, None);
        for &(session, ref catch) in catches {
            if !is_function_named(function, &catch.place)? || !holds(py, session, catch, &scope) {
                continue;
            }
            if catch.keeps.is_none() {
                first = first.or(Some((session, catch.id)));
            } else {
                let frames = vec![(first_frame(function, catch)?, scope.clone_ref(py))];
                Snapshot { ticket, session, catch }.keep(py, frames, None);
            }
        }
        Ok(first)
    };
    contained(py, test).unwrap_or(None)
}

/// A decorator can change the arguments, so only the function's own frame has its parameters.
pub(crate) fn awaits_entry(catch: &Catch, called: &Bound<'_, PyAny>, function: &Bound<'_, PyAny>) -> bool {
    let is_entered = |inner: Bound<'_, PyAny>| {
        let globals = inner.getattr("__globals__")?.cast_into()?;
        is_named(&Code(inner.getattr("__code__")?), &globals, &catch.place)
    };
    // `singledispatch` passes them on as they are, and to another function.
    let dispatches =
        || instance_dict(function).is_some_and(|dict| dict.contains("dispatch").unwrap_or(false));
    let inner = || unwrapped(function).filter(|inner| !inner.is(called));
    catch.reads_parameters()
        && inner().is_some_and(|inner| !dispatches() && is_entered(inner).unwrap_or(false))
}

/// Where the task is about to begin.
fn first_frame(function: &Bound<'_, PyAny>, catch: &Catch) -> PyResult<Frame> {
    Ok(match Code::of_function(function) {
        Some(code) => Frame { function: code.name()?, file: code.file()?, line: first_line(&code)? },
        None => Frame { function: catch.place.clone(), file: String::new(), line: 0 },
    })
}

fn report_sightings(catches: &[(PeerId, Catch)], function: &Bound<'_, PyAny>) {
    let is_dotted = |catch: &Catch| !catch.is_bare_name() && !matches!(catch.moment, Moment::Line(_));
    for (session, catch) in catches.iter().filter(|(_, catch)| is_dotted(catch)) {
        let is_new = !SEEN.lock().contains(&(*session, catch.id));
        if is_new && contained(function.py(), || is_function_named(function, &catch.place)).unwrap_or(false) {
            SEEN.lock().insert((*session, catch.id));
            send(FromTracer::CatchSeen { session: *session, catch: catch.id });
        }
    }
}

pub(crate) fn holds(py: Python<'_>, session: PeerId, catch: &Catch, scope: &Scope) -> bool {
    let Some(text) = &catch.condition else { return true };
    parsed(py, text).is_true_in_place(py, scope).unwrap_or_else(|failure| {
        if REPORTED.lock().insert((session, catch.id)) {
            send(FromTracer::CatchFailed { session, catch: catch.id, error: explain(py, catch, failure) });
        }
        false
    })
}

fn explain(py: Python<'_>, catch: &Catch, failure: Failure) -> String {
    let why = match failure {
        Failure::NeedsSandbox(needs) => {
            format!("it cannot be judged, as it needs {needs}, and a catch runs no code in live traffic")
        }
        Failure::Raised(error) => match error.value(py).getattr("name") {
            Ok(name) if error.is_instance_of::<PyNameError>(py) => {
                let kind = if matches!(catch.moment, Moment::Line(_) | Moment::Return) {
                    "variable"
                } else {
                    "parameter"
                };
                format!("{} has no {kind} {name}", catch.place)
            }
            _ => exception(py, &error),
        },
    };
    why + ". Such calls do not match"
}

/// Refuses a condition that is not an expression.
pub fn check_syntax(py: Python<'_>, text: &str) -> Result<(), String> {
    Expression::parse(py, text).is_simple(py).map(drop).map_err(|error| exception(py, &error))
}

/// Refuses a condition that could never match, as it is not one that can be tested in place.
pub fn check_catch_condition(py: Python<'_>, text: &str) -> Result<(), String> {
    match Expression::parse(py, text).is_simple(py) {
        Ok(true) => Ok(()),
        Ok(false) => {
            Err("a catch's condition may only look at plain data: use fields, indexing, comparisons, \
            arithmetic, and simple functions such as len, isinstance, max, any and Decimal"
                .to_owned())
        }
        Err(error) => Err(exception(py, &error)),
    }
}

fn parsed(py: Python<'_>, text: &str) -> Arc<Expression> {
    if let Some((_, known)) = PARSED.lock().iter().find(|(known, _)| known == text) {
        return known.clone();
    }
    let expression = Arc::new(Expression::condition(py, text));
    let mut parsed = PARSED.lock();
    if parsed.len() == MAX_REMEMBERED_CONDITIONS {
        parsed.remove(0);
    }
    parsed.push((text.to_owned(), expression.clone()));
    expression
}

/// Gives each of the function's parameters its value, as the call would. Every task of the function pays for this.
fn bind<'py>(
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
    is_called: &dyn Fn(&str) -> bool,
) -> PyResult<Scope> {
    let py = function.py();
    if function.get_type().name()? == "method"
        && let inner = function.getattr(intern!(py, "__func__"))?
        && unwrapped(&inner).is_some_and(|it| it.is(&inner))
    {
        let args = Vec::from_iter([function.getattr(intern!(py, "__self__"))?].into_iter().chain(args));
        let mut scope = bind(&inner, &PyTuple::new(py, args)?, kwargs, is_called)?;
        // A condition may also name a keyword that goes into `**`. It is no variable, so it hides no global, and no snapshot shows it.
        // Nor does it hide a built-in that the condition calls.
        if let Some(kwargs) = kwargs.filter(|kwargs| !kwargs.is_empty())
            && Code(inner.getattr(intern!(py, "__code__"))?).parameters()?.double_star.is_some()
        {
            let globals = PyDict::new(py);
            for (name, value) in
                kwargs.iter().filter(|(name, _)| !name.extract().is_ok_and(|it: String| is_called(&it)))
            {
                globals.set_item(name, value)?;
            }
            globals.update(scope.globals.bind(py).as_mapping())?;
            scope.globals = globals.unbind();
        }
        return Ok(scope);
    }
    let kwargs = kwargs.map_or_else(|| PyDict::new(py), Bound::clone);
    let Some(function) = unwrapped(function) else {
        return Ok(Scope::new(kwargs, PyDict::new(py)));
    };
    let code = Code(function.getattr(intern!(py, "__code__"))?);
    let (names, bound) = (code.parameters()?, PyDict::new(py));
    if let Ok(defaults) = function.getattr(intern!(py, "__defaults__"))?.cast::<PyTuple>() {
        names
            .positional
            .iter()
            .rev()
            .zip(defaults.iter().rev())
            .try_for_each(|(name, value)| bound.set_item(name, value))?;
    }
    names.positional.iter().zip(args).try_for_each(|(name, value)| bound.set_item(name, value))?;
    if let Ok(defaults) = function.getattr(intern!(py, "__kwdefaults__"))?.cast::<PyDict>() {
        bound.update(defaults.as_mapping())?;
    }
    let extras = PyDict::new(py);
    for (name, value) in kwargs {
        let mut named =
            names.positional.iter().skip(code.number("co_posonlyargcount")? as usize).chain(&names.keyword);
        let is_named = named.any(|it| it.eq(&name).unwrap_or(false));
        if is_named { &bound } else { &extras }.set_item(name, value)?;
    }
    if let Some(name) = names.star {
        bound.set_item(name, args.get_slice(names.positional.len(), args.len()))?;
    }
    if let Some(name) = names.double_star {
        bound.set_item(name, extras)?;
    }
    let globals = function.getattr(intern!(py, "__globals__"))?.cast_into()?;
    Ok(Scope::new(bound, globals))
}
