//! An experiment: owners keep their tasks, and a node with a free slot asks for some.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::peer::Message;
use rand::seq::IteratorRandom;

use crate::owner::OwnedState;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// This many refusals in a row are followed by a rest, which doubles up to the longest.
const EAGER_TRIES: u32 = 3;
const LONGEST_REST: Duration = Duration::from_millis(16);

#[derive(Default)]
pub struct Thief {
    asking: bool,
    refusals: u32,
    rests_until: Duration,
}

pub fn is_on() -> bool {
    hopstep_protocol::knob!("STEAL", 0) > 0
}

impl<H: Host> Runtime<H> {
    pub(crate) fn steal_if_hungry(&mut self) {
        let enough = crate::balance::FULL * hopstep_protocol::knob!("STEAL", 0);
        self.refresh_own_load();
        if self.slots == 0 || self.thief.asking || self.pressure(self.me) >= enough {
            return;
        }
        if self.now < self.thief.rests_until {
            self.timers.set(Alarm::Deadlock, self.thief.rests_until);
            return;
        }
        self.peers.choose_neighbours(self.me);
        let others = self.peers.neighbours.iter().copied().filter(|peer| *peer != self.me);
        if let Some(victim) = others.choose(&mut self.random) {
            self.thief.asking = true;
            self.send(victim, Message::WantWork);
        }
    }

    /// Gives away the deeper half of what waits here.
    pub(crate) fn give_work(&mut self, thief: PeerId) {
        let mut given = false;
        for _ in 0..self.backlog.len().div_ceil(2) {
            let Some(task) = self.backlog.pop() else { break };
            if self.owned.get(&task).is_some_and(|owned| owned.state == OwnedState::Ready) {
                self.dispatch(task, thief);
                given = true;
            }
        }
        self.send(thief, Message::GaveWork(given));
    }

    pub(crate) fn note_theft(&mut self, given: bool) {
        let refusals = if given { 0 } else { self.thief.refusals + 1 };
        let rests = refusals.checked_sub(EAGER_TRIES).map(|rests| Duration::from_millis(1 << (rests / 4).min(4)));
        let rests_until = self.now + rests.unwrap_or_default().min(LONGEST_REST);
        self.thief = Thief { asking: false, refusals, rests_until };
    }
}
