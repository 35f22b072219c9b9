//! Keeping each of many light clients to the few processes that it has.
//!
//! A process serves one client. If each job of hundreds of clients spread as widely as it could, nearly every task
//! would meet a fork, which costs more than a short task. See journal/1072-many-light-clients.md.

use std::time::Duration;

use hopstep_protocol::worker::Readiness;
use hopstep_protocol::{PeerId, Ticket};

use crate::lanes::LaneId;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// With fewer, a node soon has all the processes that they could use.
const CLIENTS_PER_SLOT: u32 = 16;
/// A lane that has more tasks, queued or lately started, is worth more processes.
const FEW_TASKS: usize = 12;
/// A task that has run for this long may go on for any time, so none waits behind it.
const SHORT_TURN: Duration = Duration::from_millis(100);
/// After this long in a queue, a task may go to a node where it needs a fork.
const PATIENCE: Duration = Duration::from_millis(500);
const LOOK_AGAIN: Duration = Duration::from_millis(2);
/// A client that sends a task only this often would not keep more than one node warm.
const SPARSE: Duration = Duration::from_secs(1);
/// After a longer lull so many more may follow sooner, as they do by chance.
const BUNCHED: u32 = 2;

/// Where a client last sent a task, and from when the next counts as sparse.
#[derive(Default)]
pub struct LastNode(Option<(PeerId, Duration)>);

impl LastNode {
    pub fn note(&mut self, node: PeerId, now: Duration) {
        let earliest = now.saturating_sub(BUNCHED * SPARSE);
        self.0 = Some((node, self.0.map_or(earliest, |(_, from)| from.clamp(earliest, now)) + SPARSE));
    }

    pub fn after_a_lull(&self, now: Duration) -> Option<PeerId> {
        self.0.filter(|(_, from)| now >= *from).map(|(node, _)| node)
    }
}

pub fn is_thrifty(rt: &Runtime<impl Host>, lane: LaneId) -> bool {
    rt.lanes.count_clients() > CLIENTS_PER_SLOT * rt.slots
        && lane.is_production()
        && rt.lanes.count_latest(lane) < FEW_TASKS
}

/// Whether a queued attempt is better off here than on an idle node.
pub fn keeps(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor[&ticket];
    rt.now < attempt.arrived + PATIENCE && is_thrifty(rt, attempt.lane())
}

/// Whether the lane had better wait for one of its busy workers than have a new one.
pub fn puts_off_fork(rt: &mut Runtime<impl Host>, lane: LaneId, ticket: Ticket) -> bool {
    if !is_thrifty(rt, lane) {
        return false;
    }
    let call = &rt.executor[&ticket].spec.call;
    let its = rt.lanes.busy().iter().map(|id| &rt.workers[id]);
    let its = its.filter(|it| it.lane == lane && !it.may_block && it.profile.fits(call, false));
    let ends = its.map(|it| match it.readiness {
        Readiness::Starting => it.turn_began + PATIENCE,
        _ => it.turn_began.max(it.starting.end) + SHORT_TURN,
    });
    let waits = ends.max().is_some_and(|end| rt.now < end);
    if waits {
        rt.timers.set(Alarm::Balance, rt.now + LOOK_AGAIN);
    }
    waits
}
