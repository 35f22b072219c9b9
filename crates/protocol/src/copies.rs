//! How nodes pass a large value, or large code, on to each other.

use serde::{Deserialize, Serialize};

use crate::{BlobId, ObjectId, Payload, PeerId};

/// What is copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CopyId {
    Value(ObjectId),
    /// It travels as the encoding of its `Blob`.
    Code(BlobId),
}

/// The *source* of a copy is the peer that was sent the `Fetch` or `NeedBlob`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyMessage {
    /// From the source: another node will send it.
    Expect(CopyId),
    /// From the source, to a node that has the value or is getting it: pass it on.
    Forward { id: CopyId, to: PeerId },
    /// An empty piece only says that more will come.
    Piece { id: CopyId, source: PeerId, offset: u64, total: u64, bytes: Payload },
    /// To the source, from the node that now has it all.
    Has(CopyId),
    /// To the source: this node gets nothing from the one that was to send it.
    Stalled { id: CopyId, node: PeerId },
    /// From the source, which has no more use for the value.
    Drop(CopyId),
}
