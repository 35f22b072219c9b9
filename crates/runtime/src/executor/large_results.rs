//! A large verdict or value goes in pieces, so that a node with no room for it harms no other task.
//!
//! They are all queued at once, as loans and a debugger's messages depend on the verdict's place in the channel.

use hopstep_protocol::peer::{Message, ReturnedRefState};
use hopstep_protocol::wire::{self, Batch};
use hopstep_protocol::{Outcome, Payload, PeerId};

use super::outcomes_of;
use crate::objects::PIECE_BYTES;
use crate::owner::LARGE_BYTES;
use crate::{Host, Runtime};

/// For a `Done` or a `Value`. False if it is small, or is for a client, which has no limit on its memory.
pub fn send_in_pieces(rt: &mut Runtime<impl Host>, to: PeerId, message: &Message) -> bool {
    let (outcomes, transfer) = match message {
        Message::Done { verdict, transfer, .. } => (outcomes_of(verdict), transfer),
        Message::Value { value, transfer, .. } => (std::slice::from_ref(&value.outcome), transfer),
        _ => return false,
    };
    let returned = transfer.returned_refs.iter().map(|returned| match &returned.state {
        ReturnedRefState::Ready(value) => value.outcome.size(),
        ReturnedRefState::Pending { spec, .. } => spec.call.args.bytes.len(),
    });
    let code = transfer.blobs.iter().map(|blob| blob.bytes.len());
    let sizes = outcomes.iter().map(Outcome::size).chain(returned).chain(code);
    if to == rt.me || to.is_guest() || sizes.sum::<usize>() <= LARGE_BYTES {
        return false;
    }
    let mut batch = Batch::default();
    wire::encode(message, &mut batch);
    batch.pieces.push(batch.tail.into());
    let total = batch.pieces.iter().map(|part| part.len() as u64).sum();
    let lent = transfer.lent().collect();
    match *message {
        Message::Done { task, attempt, .. } => rt.send(to, Message::LargeDone { task, attempt, total, lent }),
        Message::Value { object, .. } => rt.send(to, Message::LargeValue { object, total, lent }),
        _ => {}
    }
    for part in batch.pieces {
        for piece in part.chunks(PIECE_BYTES) {
            rt.send(to, Message::DonePiece(Payload { bytes: part.slice_ref(piece), refs: Vec::new() }));
        }
    }
    true
}
