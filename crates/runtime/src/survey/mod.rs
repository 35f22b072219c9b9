//! What `top`, `failures` and `cancel` ask of every node, and how a node answers.

mod cancel;
mod questions;
mod usage;

pub use self::cancel::CancelledJobs;
pub use self::questions::{Surveys, permits};
pub(crate) use self::questions::{begin_survey, end_survey, on_survey, surveys_lost_peer};
pub(crate) use self::usage::totals;
pub use self::usage::{Sample, Tally, Totals};
