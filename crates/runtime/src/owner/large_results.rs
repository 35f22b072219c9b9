//! Putting together a verdict that comes in pieces.

use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::peer::{Message, Transfer, Verdict};
use hopstep_protocol::spool::Spool;
use hopstep_protocol::{Failure, ObjectId, PeerId, TaskId, wire};

use super::take_verdict;
use crate::{Host, Runtime};

pub(super) struct Download {
    task: TaskId,
    attempt: u32,
    total: usize,
    lent: Vec<ObjectId>,
    bytes: Spool,
}

pub fn expect_verdict(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    task: TaskId,
    attempt: u32,
    total: u64,
    lent: Vec<ObjectId>,
) {
    if !from.is_guest() && total <= MAX_MESSAGE_BYTES as u64 {
        let (total, bytes) = (total as usize, Spool::default());
        rt.owner.downloads.insert(from, Download { task, attempt, total, lent, bytes });
    }
}

pub fn take_verdict_piece(rt: &mut Runtime<impl Host>, from: PeerId, piece: &[u8]) {
    let Some(mut download) = rt.owner.downloads.remove(&from) else { return };
    let Download { task, attempt, total, .. } = download;
    let whole = match download.bytes.append(piece, total..total + 1) {
        Ok(()) if download.bytes.len() < total => {
            rt.owner.downloads.insert(from, download);
            return;
        }
        appended => appended.and_then(|()| download.bytes.into_bytes()),
    };
    match whole {
        Ok(bytes) => {
            let done = wire::decode_shared(&bytes).next();
            if let Some(Ok(Message::Done { task, attempt, verdict, transfer })) = done {
                take_verdict(rt, from, task, attempt, verdict, transfer);
            }
        }
        Err(error) => {
            download.lent.into_iter().for_each(|id| rt.send(from, Message::Repay(id)));
            let (node, size) = (&rt.name, total >> 20);
            let why = format!("{node} has no room for the result of task {task}, of {size} MiB: {error}");
            let verdict = Verdict::Failed(Failure::OutOfMemory, why);
            take_verdict(rt, from, task, attempt, verdict, Transfer::default());
        }
    }
}

pub fn drop_download_from(rt: &mut Runtime<impl Host>, peer: PeerId) {
    rt.owner.downloads.remove(&peer);
}
