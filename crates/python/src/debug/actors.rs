//! Where actors meet the tracer.

use hopstep_protocol::actors::Part;
use hopstep_protocol::debug::{FromTracer, OfferDebug};
use hopstep_protocol::worker::{FromWorker, Reply};
use hopstep_protocol::{Options, Ticket};
use hopstep_tracer as tracer;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::imported;
use crate::link::{Caller, Slot};
use crate::worker::Loaded;

/// Whether a step could land in what these options launch. No actor's work is recorded, so none can from a record.
pub fn may_stop(py: Python<'_>, caller: &Caller, options: &Options) -> PyResult<bool> {
    match options.actor() {
        _ if super::tape::replay::get().is_some() => Ok(false),
        Some(&Part::Method(actor)) => {
            let (ticket, request) = (caller.ticket(), caller.new_request());
            let question = FromWorker::Debug(Box::new(FromTracer::MayStop { ticket, request, actor }));
            Ok(matches!(caller.ask(py, request, question, Slot::Kept)?, Reply::Room(true)))
        }
        _ => Ok(options.life().is_none_or(|life| !life.is_detached)),
    }
}

#[cold]
pub fn enter_method(
    call: Ticket,
    debug: &OfferDebug,
    Loaded { function, args, kwargs }: &Loaded<'_>,
) -> PyResult<()> {
    let py = function.py();
    let (function, instance) = match function.get_type().is(imported!(py, "types", "MethodType")?) {
        true => (function.getattr("__func__")?, Some(function.getattr("__self__")?)),
        false => (function.clone(), None),
    };
    match debug {
        OfferDebug::Marked { stop, .. } => tracer::enter_method(call, stop.clone(), &function),
        OfferDebug::Test(catches) => {
            let args = PyTuple::new(py, Vec::from_iter(instance.into_iter().chain(args)))?;
            tracer::test_catches(call, catches, &function, &function, &args, Some(kwargs));
            tracer::watch(call, catches, &function, &function)?;
        }
    }
    Ok(())
}

#[cold]
pub fn leave_method(
    py: Python<'_>,
    instance: Ticket,
    call: Ticket,
    debug: &OfferDebug,
    error: Option<&PyErr>,
) -> PyResult<()> {
    match debug {
        OfferDebug::Marked { .. } => {
            let paused = tracer::leave_method(py, instance, call, error);
            super::clock::threads::report_work(call);
            paused
        }
        OfferDebug::Test(_) => {
            tracer::unwatch(py);
            error.map_or(Ok(()), |error| tracer::raised(py, call, error).map(drop))
        }
    }
}
