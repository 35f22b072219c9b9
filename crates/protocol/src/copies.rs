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
    /// From the source, to a node that has the value or is getting it: pass it on, from `offset`.
    Forward { id: CopyId, to: PeerId, offset: u64 },
    /// An empty piece only says that more will come.
    Piece { id: CopyId, source: PeerId, offset: u64, total: u64, bytes: Payload },
    /// To the source, from the node that now has it all.
    Has(CopyId),
    /// To the source: this node gets nothing from the one that was to send it. It has `offset` bytes.
    Stalled { id: CopyId, node: PeerId, offset: u64 },
    /// From the source, which has no more use for the value.
    Drop(CopyId),
    /// From a node that stands in for a client, and has yet to get the value itself: fetch it from the client.
    Refer { object: ObjectId, client: PeerId, gateway: Option<PeerId> },
}
