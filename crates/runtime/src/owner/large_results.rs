//! Putting together a verdict or a value that comes in pieces.

use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::peer::{Message, Transfer, Verdict};
use hopstep_protocol::spool::Spool;
use hopstep_protocol::{Failure, ObjectId, PeerId, TaskId, wire};

use super::take_verdict;
use crate::{Host, Runtime, objects};

#[derive(Clone, Copy)]
pub enum Cargo {
    Verdict { task: TaskId, attempt: u32 },
    Value(ObjectId),
}

pub(super) struct Download {
    cargo: Cargo,
    total: usize,
    lent: Vec<ObjectId>,
    bytes: Spool,
}

pub fn expect_pieces(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    cargo: Cargo,
    total: u64,
    lent: Vec<ObjectId>,
) {
    if total <= MAX_MESSAGE_BYTES as u64 {
        let (total, bytes) = (total as usize, Spool::default());
        rt.owner.downloads.insert(from, Download { cargo, total, lent, bytes });
    }
}

pub fn take_piece(rt: &mut Runtime<impl Host>, from: PeerId, piece: &[u8]) {
    let Some(mut download) = rt.owner.downloads.remove(&from) else { return };
    let Download { cargo, total, .. } = download;
    let whole = match download.bytes.append(piece, total..total + 1) {
        Ok(()) if download.bytes.len() < total => {
            rt.owner.downloads.insert(from, download);
            return;
        }
        appended => appended.and_then(|()| download.bytes.into_bytes()),
    };
    match whole {
        Ok(bytes) => match wire::decode_shared(&bytes).next() {
            Some(Ok(Message::Done { task, attempt, verdict, transfer })) => {
                take_verdict(rt, from, task, attempt, verdict, transfer)
            }
            Some(Ok(Message::Value { object, value, transfer })) => {
                objects::take_value(rt, from, object, value, transfer)
            }
            _ => {}
        },
        Err(error) => {
            download.lent.into_iter().for_each(|id| rt.send(from, Message::Repay(id)));
            let no_room =
                |what: &str| format!("{} has no room for {what} of {} MiB: {error}", rt.name, total >> 20);
            match cargo {
                Cargo::Verdict { task, attempt } => {
                    let verdict = Verdict::Failed(
                        Failure::OutOfMemory,
                        no_room(&format!("the result of task {task},")),
                    );
                    take_verdict(rt, from, task, attempt, verdict, Transfer::default());
                }
                Cargo::Value(id) => objects::lack_room_for(rt, id, from, no_room("a value")),
            }
        }
    }
}

pub fn drop_download_from(rt: &mut Runtime<impl Host>, peer: PeerId) {
    rt.owner.downloads.remove(&peer);
}
