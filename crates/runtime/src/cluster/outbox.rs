//! Tasks and results that wait a moment for others to share their packet.
//!
//! They wait only while every slot is busy with many jobs' short tasks. Any other message to a peer takes along
//! what waits for it, so the order on a channel never changes.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::peer::Message;

use crate::cluster::balance;
use crate::lanes::LaneId;
use crate::timers::Alarm;
use crate::{Host, Runtime};

const LONGEST_WAIT: Duration = Duration::from_millis(2);
/// More than this fill their packets anyway, and would make the list slow to search.
const MOST_HELD: usize = 64;

#[derive(Default)]
pub struct Outbox {
    held: Vec<(PeerId, Message)>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn is_holding_for(&self, peer: PeerId) -> bool {
        self.held.iter().any(|(to, _)| *to == peer)
    }

    /// Nothing that was meant for a lost channel may arrive on the next.
    pub fn forget(&mut self, peer: PeerId) {
        self.held.retain(|(to, _)| *to != peer);
    }
}

/// A session's work never waits, and nor does a light client's beside a batch.
pub fn may_batch(rt: &Runtime<impl Host>, lane: LaneId) -> bool {
    rt.arrival_rate.is_batching() && lane.is_production() && !rt.lanes.is_dwarfed(lane)
}

/// Sends a task or a result of this lane.
pub fn send_for(rt: &mut Runtime<impl Host>, lane: Option<LaneId>, to: PeerId, message: Message) {
    let may_wait = to != rt.me && rt.outbox.held.len() < MOST_HELD;
    if may_wait && lane.is_some_and(|lane| may_batch(rt, lane)) && !rt.peers.is_gone(to) {
        rt.timers.set(Alarm::Outbox, rt.now + LONGEST_WAIT * hopstep_protocol::x!("XHOLD", 4) as u32 / 4);
        rt.outbox.held.push((to, message));
    } else {
        rt.send(to, message);
    }
}

pub fn send_now(rt: &mut Runtime<impl Host>, to: PeerId, message: Message) {
    for (_, earlier) in rt.outbox.held.extract_if(.., |(peer, _)| *peer == to) {
        rt.host.send(to, earlier);
    }
    rt.balance.note_traffic(to);
    rt.host.send(to, message);
}

/// At the end of a turn. With a slot free, the node has CPU to spare for packets.
pub fn release_outbox(rt: &mut Runtime<impl Host>) {
    let may_wait = rt.timers.is_set(Alarm::Outbox) && rt.outbox.held.len() < MOST_HELD;
    if rt.outbox.is_empty() || may_wait && balance::is_saturated(rt) && hopstep_protocol::x!("XHOLD", 4) > 0 {
        return;
    }
    rt.timers.cancel(Alarm::Outbox);
    for (to, message) in rt.outbox.held.drain(..) {
        rt.balance.note_traffic(to);
        rt.host.send(to, message);
    }
}
