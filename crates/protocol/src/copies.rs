//! How nodes pass a large value on to each other.

use serde::{Deserialize, Serialize};

use crate::{ObjectId, Payload, PeerId};

/// The *source* of a copy is the peer that was sent the `Fetch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyMessage {
    /// From the source: another node will send it.
    Expect(ObjectId),
    /// From the source, to a node that has the value or is getting it: pass it on.
    Forward { object: ObjectId, to: PeerId },
    /// An empty piece only says that more will come.
    Piece { object: ObjectId, source: PeerId, offset: u64, total: u64, bytes: Payload },
    /// To the source, from the node that now has it all.
    Has(ObjectId),
    /// To the source: this node gets nothing from the one that was to send it.
    Stalled { object: ObjectId, node: PeerId },
    /// From the source, which has no more use for the value.
    Drop(ObjectId),
}
