//! How nodes pass a large value on to each other.

use serde::{Deserialize, Serialize};

use crate::{ObjectId, Payload, PeerId};

/// The *source* of a copy is the peer that was sent the `Fetch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyMessage {
    /// From a source to a node that has a copy: send it on.
    Forward { object: ObjectId, to: PeerId },
    /// The answer to a `Fetch`, from its source or from another node.
    Copy { object: ObjectId, source: PeerId, value: Payload },
    /// To the source, from the node that now has a copy.
    Has(ObjectId),
    /// To the source, in answer to `Forward`.
    Lacks { object: ObjectId, to: PeerId },
    /// From the source, which has no more use for the value.
    Drop(ObjectId),
}
