//! What `top`, `stack`, `failures` and `cancel` ask of every node, and how a node answers.

mod accounts;
mod cancel;
mod questions;
mod stacks;
mod unheard;
mod usage;

pub use self::accounts::{note_only_attempt, note_unaccounted, note_unbroken};
pub use self::cancel::CancelledJobs;
pub use self::questions::{
    Surveys, begin_survey, end_survey, has_inherited, on_survey, paused_job, permits, send_survey,
    surveys_lost_peer,
};
pub use self::stacks::{StackOrder, on_stacks, read_stacks};
pub use self::unheard::{note_fate, note_inherited, note_silence};
pub use self::usage::{Sample, Tally, Totals, totals};
