//! Back-pressure on launches.
//!
//! A client blocks while its own runtime is overloaded. A task cannot simply do that, as the work that fills its
//! node may be waiting for this very task. It blocks only while it has many unfinished children of its own, and
//! those need nothing from it but its slot, which it frees.

use std::time::Duration;

use hopstep_protocol::limits::{LAUNCH_RATION, LAUNCH_RATION_BYTES};
use hopstep_protocol::worker::{AskRoom, Reply, ToWorker};
use hopstep_protocol::{Ticket, WorkerId};

use crate::timers::Alarm;
use crate::{Host, Runtime};

/// A runtime is overloaded past this many unfinished tasks, or this many bytes of their arguments.
const MAX_OWNED_TASKS: usize = 200_000;
const MAX_OWNED_BYTES: usize = 512 << 20;
/// Blocked launchers are polled, so that a task's end costs nothing for their sake.
const LOOK_AGAIN: Duration = Duration::from_millis(20);

impl<H: Host> Runtime<H> {
    pub fn is_overloaded(&self) -> bool {
        self.owned.len() > MAX_OWNED_TASKS || self.owned_bytes > MAX_OWNED_BYTES
    }

    fn has_room_to_launch(&self, by: Ticket) -> bool {
        let Some(attempt) = self.attempts.get(&by).filter(|_| self.is_overloaded()) else { return true };
        let mut bytes = 0;
        let unfinished = attempt.children.iter().rev().filter_map(|child| self.owned.get(child));
        (1..).zip(unfinished).all(|(count, child)| {
            bytes += child.spec.call.args.bytes.len();
            count < LAUNCH_RATION && bytes < LAUNCH_RATION_BYTES
        })
    }

    pub(crate) fn ask_room(&mut self, worker: WorkerId, ask: AskRoom) {
        if ask.blocks {
            self.begin_wait(ask.by);
            self.blocked_launchers.push((worker, ask));
            self.timers.set(Alarm::Room, self.now + LOOK_AGAIN);
        } else {
            self.answer(worker, ask.request, Reply::Room(self.has_room_to_launch(ask.by)));
        }
    }

    pub(crate) fn wake_launchers(&mut self) {
        for (worker, ask) in std::mem::take(&mut self.blocked_launchers) {
            if !self.is_working(ask.by) || !self.workers.contains_key(&worker) {
                continue;
            }
            if self.has_room_to_launch(ask.by) {
                let AskRoom { request, aside, .. } = ask;
                self.host.tell(worker, ToWorker::Reply { request, reply: Reply::Room(true), aside });
                self.end_wait(ask.by);
            } else {
                self.blocked_launchers.push((worker, ask));
                self.timers.set(Alarm::Room, self.now + LOOK_AGAIN);
            }
        }
    }
}
