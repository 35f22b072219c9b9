//! A large verdict goes in pieces, so that an owner with no room for it fails that one task.
//!
//! They are all queued at once, as loans and a debugger's messages depend on the verdict's place in the channel.

use hopstep_protocol::peer::{Message, ReturnedRefState};
use hopstep_protocol::wire::{self, Batch};
use hopstep_protocol::{Outcome, Payload, PeerId};

use super::outcomes_of;
use crate::objects::PIECE_BYTES;
use crate::owner::LARGE_BYTES;
use crate::{Host, Runtime};

/// False if `done` is small, or its owner is one that sets no limit on what it takes.
pub(super) fn send_in_pieces(rt: &mut Runtime<impl Host>, owner: PeerId, done: &Message) -> bool {
    let &Message::Done { task, attempt, ref verdict, ref transfer } = done else { return false };
    let returned = transfer.returned_refs.iter().map(|returned| match &returned.state {
        ReturnedRefState::Ready(value) => value.outcome.size(),
        ReturnedRefState::Pending { spec, .. } => spec.call.args.bytes.len(),
    });
    let code = transfer.blobs.iter().map(|blob| blob.bytes.len());
    let sizes = outcomes_of(verdict).iter().map(Outcome::size).chain(returned).chain(code);
    if owner == rt.me || owner.is_guest() || sizes.sum::<usize>() <= LARGE_BYTES {
        return false;
    }
    let mut batch = Batch::default();
    wire::encode(done, &mut batch);
    batch.pieces.push(batch.tail.into());
    let total = batch.pieces.iter().map(|part| part.len() as u64).sum();
    rt.send(owner, Message::LargeDone { task, attempt, total, lent: transfer.lent().collect() });
    for part in batch.pieces {
        for piece in part.chunks(PIECE_BYTES) {
            rt.send(owner, Message::DonePiece(Payload { bytes: part.slice_ref(piece), refs: Vec::new() }));
        }
    }
    true
}
