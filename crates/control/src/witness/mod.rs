//! The witness: a folder outside the cluster, which names the last entry that was confirmed to anybody (journal/2460).
//!
//! From inside, a rollback looks like a power cut. So each entry that saves something bears a random *stamp*, and a
//! leader answers only once it has moved the witness's *mark* from a stamp of its own history to its latest one.
//! Two histories cannot both do that. Only an operator hands the mark to another history, and each time begins an *era*.
//!
//! `history` is the replicated side, `folder` the witness itself, and `replica::witness` the leader's duty.

mod folder;
mod history;

pub use folder::{Folder, Mark, prepare_witness};
pub use history::{Era, History, Place, Stamp, Standing, WitnessChange, WitnessWait};

#[cfg(test)]
mod tests;
