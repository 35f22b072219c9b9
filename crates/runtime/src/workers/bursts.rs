//! Work that wakes many workers at once, but takes no slot: resuming paused tasks, and ending idle workers.
//!
//! A thousand such processes would starve the node's heartbeats. So only about as many compute at once as there are
//! slots. See journal/3150-bursts-take-turns.md.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::{Ticket, WorkerId};

use super::Life;
use crate::{Host, Runtime};

/// How soon whoever was refused a turn asks again.
pub const NEXT_TURN: Duration = Duration::from_millis(5);
/// Those that compute may be polling for one that waits. So the nth beyond the slots goes after n² times this.
const PATIENCE: Duration = Duration::from_millis(10);
/// Each costs a few reads of `/proc`.
const MOST_LOOKED_AT: usize = 16;

#[derive(Default)]
pub(super) struct Bursts {
    /// The next to be looked at is first.
    woken: VecDeque<Woken>,
    last_turn: Duration,
    next_look: Duration,
}

struct Woken {
    worker: WorkerId,
    /// `None` for an exit.
    attempt: Option<Ticket>,
    is_computing: bool,
}

impl Bursts {
    fn has_room(&self, slots: u32, now: Duration) -> bool {
        let computing = self.woken.iter().filter(|it| it.is_computing).count() as u32;
        let beyond = (computing + 1).saturating_sub(slots.max(1));
        now >= self.last_turn + PATIENCE * beyond * beyond
    }
}

/// Whether the worker may be woken now, for this attempt or else to exit. If so, it counts as woken.
pub fn take_turn(rt: &mut Runtime<impl Host>, worker: WorkerId, attempt: Option<Ticket>) -> bool {
    if !rt.workers.bursts.has_room(rt.slots, rt.now) && rt.now >= rt.workers.bursts.next_look {
        look(rt);
    }
    let bursts = &mut rt.workers.bursts;
    let has_room = worker == WorkerId::CLIENT || bursts.has_room(rt.slots, rt.now);
    if has_room {
        bursts.woken.retain(|it| it.worker != worker);
        bursts.woken.push_front(Woken { worker, attempt, is_computing: true });
        // It has yet to get its message.
        (bursts.last_turn, bursts.next_look) = (rt.now, rt.now + NEXT_TURN);
    }
    has_room
}

/// One that sleeps gives up its turn, as it may wait for a lock that a paused task holds.
fn look(rt: &mut Runtime<impl Host>) {
    let mut woken = std::mem::take(&mut rt.workers.bursts.woken);
    woken.retain(|it| {
        let is_running = it.attempt.is_some_and(|ticket| rt.executor.contains_key(&ticket));
        rt.workers.get(&it.worker).is_some_and(|worker| is_running || worker.life >= Life::Exiting)
    });
    let count = woken.len().min(MOST_LOOKED_AT);
    woken.iter_mut().take(count).for_each(|it| it.is_computing = rt.host.is_computing(it.worker));
    woken.rotate_left(count);
    (rt.workers.bursts.woken, rt.workers.bursts.next_look) = (woken, rt.now + NEXT_TURN);
}
