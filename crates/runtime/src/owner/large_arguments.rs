//! Large arguments follow their task in pieces. So other messages get their turn, and a node that has no room
//! for them declines that one task.

use std::sync::Arc;

use bytes::Bytes;
use hopstep_protocol::peer::{Message, Run};
use hopstep_protocol::{Payload, PeerId, TaskId};

use super::OwnedState;
use crate::objects::{PIECE_BYTES, SEND_EVERY, takes_piece};
use crate::timers::Alarm;
use crate::{Host, Runtime};

pub const LARGE_BYTES: usize = 4 << 20;

pub(super) struct Upload {
    to: PeerId,
    task: TaskId,
    all: Bytes,
    sent: usize,
}

pub(super) fn send_run(rt: &mut Runtime<impl Host>, to: PeerId, mut run: Run) {
    let call = &mut Arc::make_mut(&mut run.spec).call;
    let (task, all) = (call.task, std::mem::take(&mut call.args.bytes));
    rt.send(to, Message::LargeRun(Box::new(run)));
    rt.owner.uploads.retain(|it| (it.to, it.task) != (to, task));
    rt.owner.uploads.push(Upload { to, task, all, sent: 0 });
    send_arguments(rt);
}

pub fn send_arguments(rt: &mut Runtime<impl Host>) {
    for Upload { to, task, all, mut sent } in std::mem::take(&mut rt.owner.uploads) {
        let is_there = rt.owner.get(&task).is_some_and(|owned| owned.state == OwnedState::Sent(to));
        if !is_there && !rt.owner.backups.has_original_on(task, to) {
            continue;
        }
        while sent < all.len() && takes_piece(rt, to) {
            let bytes = all.slice(sent..all.len().min(sent + PIECE_BYTES));
            let (offset, total) = (sent as u64, all.len() as u64);
            sent += bytes.len();
            rt.send(
                to,
                Message::Arguments { task, offset, total, piece: Payload { bytes, refs: Vec::new() } },
            );
        }
        if sent < all.len() {
            rt.owner.uploads.push(Upload { to, task, all, sent });
            rt.timers.set(Alarm::Arguments, rt.now + SEND_EVERY);
        }
    }
}
