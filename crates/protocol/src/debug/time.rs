//! What agents tell each other of undebugged time. Only differences are sent, so machines' clocks need not agree.

use std::num::Saturating;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Trail;
use crate::JobId;

/// Nanoseconds. It is signed, as an undebugged time can be before a runtime's start, or still to come.
pub type Time = Saturating<i64>;

/// How a clock relates to the others of its job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// How much of its reading faults took.
    pub lost: Time,
    /// How much later it would read had it been launched anew, and not adopted.
    pub shift: Time,
    /// It or an ancestor is a retry after a fault, or was adopted.
    pub is_renewed: bool,
    /// The longest that an earlier attempt of it or of an ancestor had run, which bounds the work that it does again.
    pub redone: Time,
}

/// Where an attempt's clock begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Start {
    /// How long ago it would have been sent with no debugger.
    pub lag: Time,
    pub timeline: Timeline,
    /// What it launches unmarked is timed too, for this long.
    pub lasts: Duration,
}

/// An executor's reading of an attempt's clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Elapsed {
    /// How long ago it would have got this far with no debugger.
    pub lag: Time,
    /// How long that would have taken with no debugger and no fault.
    pub age: Time,
    /// The way by which a wait has set the clock back.
    pub trail: Trail,
    /// In its last word: it was in its own code, and no fault had cost it any time.
    pub is_undisturbed: bool,
}

/// What a race or a deadline needs to know of a result that is passed on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct History {
    /// How long ago it would have ended with no debugger, or have got as far as it has.
    pub lag: Time,
    /// How much sooner still with no fault.
    pub lost: Time,
    /// The saved job by whose clocks that is. Each starts afresh, so its times mean nothing outside it.
    pub saved_job: Option<JobId>,
    /// For a saved job: how far a wait for an earlier result has set its clock back past its owner's start.
    /// That part of `lag` goes when the wait ends.
    pub setback: Time,
    /// For a saved job: it had an earlier owner, whose count is not in `lag`.
    pub is_taken_over: bool,
    /// As `Elapsed::trail`.
    pub trail: Trail,
}

/// Where a loop that may be polling has got to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// What came before was not this loop's.
    pub is_first: bool,
    /// It has used up one of a fixed number of turns, which the pause does not give back.
    pub is_spent: bool,
}
