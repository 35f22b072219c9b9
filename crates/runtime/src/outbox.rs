use hopstep_protocol::PeerId;
use hopstep_protocol::peer::Message;
use std::time::Duration;
use crate::timers::Alarm;
use crate::x::x;
use crate::{Host, Runtime};

#[derive(Default)]
pub struct Outbox { pub held: Vec<(PeerId, Message)>, pub on: bool, forked_at: [Duration; 2] }

impl<H: Host> Runtime<H> {
    pub fn is_batching(&self) -> bool { self.outbox.on }
    pub(crate) fn refresh_batching(&mut self) {
        crate::x::reload(self.now);
        self.outbox.on = if self.slots == 0 { x('C') > 0 } else { x('M') > 0 && u64::from(self.tempo.longest_run(self.now, self.slots)) >= x('M') };
    }
    pub(crate) fn post(&mut self, to: PeerId, message: Message) {
        let hold = if self.slots == 0 { x('C') } else { x('H') };
        if self.outbox.on && hold > 1 && matches!(message, Message::Run(_) | Message::Done { .. } | Message::Repay(_) | Message::HasWork) {
            self.timers.set(Alarm::Outbox, self.now + Duration::from_micros(hold));
            return self.outbox.held.push((to, message));
        }
        for (_, message) in self.outbox.held.extract_if(.., |(peer, _)| *peer == to) { self.host.send(to, message); }
        self.balance.note_traffic(to);
        self.host.send(to, message);
    }
    pub(crate) fn may_fork(&mut self, lane: crate::lanes::LaneId, ticket: hopstep_protocol::Ticket, habit: crate::habits::Habit) -> bool {
        let depth = self.attempts[&ticket].spec.depth;
        let gap = if depth == 0 { x('A') } else { x('E') };
        if gap == 0 || !lane.is_production() || !habit.may_block() || u64::from(self.lanes.count_workers(lane)) < x('V') { return true; }
        let last = &mut self.outbox.forked_at[depth.min(1) as usize];
        let mut due = *last + Duration::from_millis(gap) / self.slots;
        if x('J') > 0 {
            let still = if self.lanes.busy().is_empty() { self.admission.changed_at.max(*last) } else { self.now };
            due = due.min(still + Duration::from_millis(x('J')));
        }
        if self.now >= due { *last = self.now; return true; }
        self.timers.set(Alarm::Deadlock, due);
        false
    }
    pub(crate) fn release_outbox(&mut self) {
        for (to, message) in self.outbox.held.drain(..) { self.balance.note_traffic(to); self.host.send(to, message); }
    }
    pub(crate) fn end_outbox_turn(&mut self) {
        if self.outbox.on && self.slots > 0 && x('W') > 0 && self.is_saturated() { self.keep_ticking(); }
        if self.outbox.held.is_empty() { return; }
        if !self.timers.is_set(Alarm::Outbox) { self.release_outbox(); }
        else if x('I') > 0 && self.slots > 0 && !self.is_saturated() { self.release_outbox(); self.timers.cancel(Alarm::Outbox); }
    }
}
