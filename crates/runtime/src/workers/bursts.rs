//! Work that wakes many workers at once, but takes no slot: resuming paused tasks, and ending idle workers.
//!
//! A thousand such processes would starve the node's heartbeats. So only about as many of one line compute at once as
//! there are slots. See journal/3150-bursts-take-turns.md.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::{PeerId, Ticket, WorkerId};

use super::Life;
use crate::{Host, Runtime};

/// How soon whoever was refused a turn asks again.
pub const NEXT_TURN: Duration = Duration::from_millis(5);
/// Those that compute may be polling for one that waits. So the nth beyond the slots goes after n² times this.
const PATIENCE: Duration = Duration::from_millis(10);
/// Each costs a few reads of `/proc`.
const MOST_LOOKED_AT: usize = 16;

/// A session, and whether the tasks are production's. Exits are the node's own line. No line waits for another.
type Line = (PeerId, bool);

#[derive(Default)]
pub(super) struct Bursts {
    /// The next to be looked at is first.
    woken: VecDeque<Woken>,
    next_look: Duration,
}

struct Woken {
    line: Line,
    worker: WorkerId,
    /// `None` for an exit.
    attempt: Option<Ticket>,
    at: Duration,
    is_computing: bool,
}

fn has_room(rt: &Runtime<impl Host>, line: Line) -> bool {
    // A loop that passes a breakpoint must not wait for a look at each round.
    let waits_again = |it: &Woken| {
        let worker = rt.workers.get(&it.worker);
        worker.is_some_and(|worker| worker.alive > 0 && worker.runnable == 0 && worker.turn_began > it.at)
    };
    let woken = rt.workers.bursts.woken.iter().filter(|it| it.line == line);
    let computing = woken.clone().filter(|it| it.is_computing && !waits_again(it)).count() as u32;
    let beyond = (computing + 1).saturating_sub(rt.slots.max(1));
    woken.map(|it| it.at).max().is_none_or(|latest| rt.now >= latest + PATIENCE * beyond * beyond)
}

/// Whether the worker may be woken now, for this attempt or else to exit. If so, it counts as woken.
pub fn take_turn(rt: &mut Runtime<impl Host>, line: Line, worker: WorkerId, attempt: Option<Ticket>) -> bool {
    if rt.now >= rt.workers.bursts.next_look {
        forget_ended(rt);
        if !has_room(rt, line) {
            look(rt);
        }
    }
    let has_room = worker == WorkerId::CLIENT || has_room(rt, line);
    if has_room {
        let woken = &mut rt.workers.bursts.woken;
        woken.retain(|it| it.worker != worker);
        woken.push_front(Woken { line, worker, attempt, at: rt.now, is_computing: true });
    }
    has_room
}

fn forget_ended(rt: &mut Runtime<impl Host>) {
    rt.workers.bursts.woken.retain(|it| {
        let is_running = it.attempt.is_some_and(|ticket| rt.executor.contains_key(&ticket));
        rt.workers.table.get(&it.worker).is_some_and(|worker| is_running || worker.life >= Life::Exiting)
    });
}

/// One that sleeps gives up its turn, as it may wait for a lock that a paused task holds.
fn look(rt: &mut Runtime<impl Host>) {
    let bursts = &mut rt.workers.bursts;
    let count = bursts.woken.len().min(MOST_LOOKED_AT);
    for it in bursts.woken.iter_mut().take(count) {
        // It may have yet to get its message.
        it.is_computing = rt.now < it.at + NEXT_TURN || rt.host.is_computing(it.worker);
    }
    bursts.woken.rotate_left(count);
    bursts.next_look = rt.now + NEXT_TURN;
}
