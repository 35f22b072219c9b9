//! A marked task claims its arguments once it is loaded. An import can take seconds, and another task may read a
//! followed result meanwhile.

use std::cell::Cell;

use hopstep_protocol::debug::{FromTracer, OfferDebug, Reason, StepId};
use hopstep_protocol::worker::{FromWorker, Offer, Reply};
use pyo3::prelude::*;

use crate::link::{Caller, Slot};
use crate::worker::Loaded;

thread_local! {
    /// The `follow` that is to land in the task which this thread has loaded.
    static LANDING: Cell<Option<StepId>> = const { Cell::new(None) };
}

pub fn claim_arguments(offer: &Offer, loaded: &PyResult<Loaded<'_>>) {
    let must_claim = offer.debug.as_ref().is_some_and(|it| it.claims_when_loaded(&offer.spec.call));
    // It fails only for an attempt that is interrupted, whose code is then not called.
    LANDING.set(loaded.as_ref().ok().filter(|_| must_claim).and_then(|it| ask(it.function.py()).ok()?));
}

fn ask(py: Python<'_>) -> PyResult<Option<StepId>> {
    let caller = Caller::here(py)?;
    let (ticket, request) = (caller.ticket(), caller.new_request());
    let question = FromWorker::Debug(Box::new(FromTracer::Reads { ticket, request }));
    Ok(if let Reply::Landed(_, step) = caller.ask(py, request, question, Slot::Kept)? {
        Some(step)
    } else {
        None
    })
}

/// The offer with a stop at its entry, if its claim has brought a step.
pub fn with_landing(offer: &Offer) -> Option<Offer> {
    let (step, &OfferDebug::Marked { session, .. }) = (LANDING.take()?, offer.debug.as_deref()?) else {
        return None;
    };
    let debug = Some(Box::new(OfferDebug::Marked { session, stop: Some((Some(step), Reason::Follow)) }));
    Some(Offer { debug, spec: offer.spec.clone(), deps: offer.deps.clone(), ..*offer })
}
