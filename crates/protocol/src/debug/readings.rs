//! What an attempt has made of the refs that it was given, which must still hold for a task that adopts it.

use serde::{Deserialize, Serialize};

use crate::{Failure, ObjectId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Readings {
    /// The refs in its arguments, in order.
    pub given: Vec<ObjectId>,
    /// What it and its descendants have read, or passed to work that does not report.
    pub read: Vec<(ObjectId, Reading)>,
    /// Whether its results hold refs that it was given. An adopter puts its own in their place.
    pub gives_back: bool,
    /// What can be read through its own refs in its results.
    pub returned: Vec<(ObjectId, Reading)>,
    /// Its lost refs, and those of a retry whose values they were given.
    pub aliases: Vec<(ObjectId, ObjectId)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reading {
    /// The digest does not depend on the ids of `refs`.
    Value {
        digest: [u8; 32],
        refs: Vec<ObjectId>,
    },
    /// The digest of an exception's type and message.
    Raised([u8; 32]),
    Failed(Failure),
    /// It had no value on the attempt's node.
    Unknown,
}
