//! How a node gets ready for a client's tasks before any comes.

use serde::{Deserialize, Serialize};

use super::Loan;
use crate::worker::Profile;
use crate::{BlobId, Import, Needs, PeerId, Variables};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WarmingMessage {
    /// Answered by `Done`, also if the node cannot do all of it.
    Order(Order),
    /// For this client.
    Done(u64),
    /// Between nodes. Answered by `Lesson`.
    AskLesson(Profile),
    /// Between nodes. It may come unasked. The sender has so many processes for the client.
    Lesson { profile: Profile, needs: Needs, lesson: Lesson, workers: u32 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    /// Of the process to start.
    pub profile: Profile,
    pub functions: BlobId,
    /// Large values, each with its size.
    pub values: Vec<(Loan, u64)>,
    /// A node that has run such tasks, and so knows which libraries they import.
    pub teacher: Option<PeerId>,
}

/// What a node has learned of the imports that one version of code makes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lesson {
    /// Installed modules, in order.
    pub imports: Vec<Import>,
    /// What the code sets, and they read.
    pub variables: Variables,
}
