//! Looks at a call that runs on, from another thread. The task is not traced.

use hopstep_protocol::debug::{CallStack, Examination, Finding, FromTracer};
use pyo3::prelude::*;

use crate::frames::{View, stack_of_task};
use crate::host::{host, send};
use crate::inspect::catch::holds;
use crate::inspect::sandbox::Aside;
use crate::names::is_named;
use crate::{ThreadHandle, alarm, snapshots};

const NO_STACK: Finding = Finding::Match { stack: None, awaits_reprs: false };

/// Waits for Python's lock, and answers the agent. It calls `is_done` once it needs that lock no more.
pub fn examine(order: &Examination, is_done: impl FnOnce()) {
    let report = |finding| send(FromTracer::Examined { id: order.id, finding });
    let found = alarm::attached(|py| find(py, order).map(Some));
    is_done();
    let (finding, copy) =
        found.unwrap_or((if order.test.is_some() { Finding::NoMatch } else { NO_STACK }, None));
    report(finding);
    if let Some(mut copy) = copy {
        report(Finding::Reprs(copy.answer()));
    }
}

fn find(py: Python<'_>, order: &Examination) -> PyResult<(Finding, Option<Aside>)> {
    let mut stack = if crate::check_python(py).is_ok() { stack_of(py, order)? } else { Vec::new() };
    let is_own = |view: &View| view.shown.function == order.function;
    let own = (!stack.is_empty()).then(|| CallStack::trim(&mut stack, is_own));
    if !passes(py, order, own.map(|own| &stack[own]))? {
        return Ok((Finding::NoMatch, None));
    }
    let Some(own) = own.filter(|_| order.wants_stack) else {
        return Ok((NO_STACK, None));
    };
    let scopes = stack.iter().map(|view| view.scope(py)).collect::<PyResult<Vec<_>>>()?;
    let (variables, copy) = snapshots::variables(py, &scopes, own, None);
    let frames = stack.into_iter().map(|view| view.shown).collect();
    let stack = Some(CallStack { frames, variables, own: own as u32 });
    Ok((Finding::Match { stack, awaits_reprs: copy.is_some() }, copy))
}

fn passes(py: Python<'_>, order: &Examination, own: Option<&View>) -> PyResult<bool> {
    let Some((session, catch)) = &order.test else { return Ok(true) };
    let Some(own) = own else {
        if order.call.is_some() {
            let error =
                "a slow call of an actor was on no thread, as when it awaits, so it could not be tested";
            send(FromTracer::CatchFailed { session: *session, catch: catch.id, error: error.into() });
        }
        return Ok(false);
    };
    let frame = own.live(py);
    let is_meant = catch.is_bare_name() || is_named(&frame.code(), &frame.globals()?, &catch.place)?;
    Ok(is_meant && holds(py, *session, catch, &own.scope(py)?))
}

/// Empty if it has ended meanwhile.
fn stack_of(py: Python<'_>, order: &Examination) -> PyResult<Vec<View>> {
    let Some(host) = host() else { return Ok(Vec::new()) };
    let on = |thread| {
        stack_of_task(py, thread).map(|it| Vec::from_iter(it.into_iter().map(|view| view.on(thread))))
    };
    if order.call.is_none() {
        return host.threads(py, order.ticket).first().copied().map_or(Ok(Vec::new()), on);
    }
    for thread in ThreadHandle::all(py) {
        let stack = on(thread)?;
        if let Some(view) = stack.iter().find(|view| view.shown.function == order.function) {
            let _context = view.scope(py)?.home.enter(py)?;
            if host.call(py) == order.call {
                return Ok(stack);
            }
        }
    }
    Ok(Vec::new())
}
