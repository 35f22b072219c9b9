//! Until when each order to move a thread can take effect. `MachineLost` for it is raised no sooner.
//!
//! A node checks that time on its own clock. What that read when it was last told here is a little old, so
//! the node stops honouring an order before the session stops counting on that.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{Command, StepId};
use hopstep_protocol::timing::{MOVE_WITHIN, SUSPECT_AFTER};

use crate::engine::Engine;
use crate::{Error, StopKey};

/// One clock is slower than another by at most one part in this many.
const DRIFT: u32 = 1_000;

#[derive(Default)]
pub(crate) struct Permits {
    /// What each peer's clock read, and when that was heard.
    clocks: BTreeMap<PeerId, (Duration, Duration)>,
    /// The last order from each stop, until its thread is known to have left it or to have stayed.
    orders: BTreeMap<StopKey, Permit>,
}

struct Permit {
    peer: PeerId,
    step: StepId,
    until: Duration,
    is_withdrawn: bool,
}

impl Permits {
    pub fn note_clock(&mut self, peer: PeerId, reading: Duration, now: Duration) {
        self.clocks.insert(peer, (reading, now));
    }

    /// Gives the end of the permit by the peer's clock.
    pub fn grant(&mut self, peer: PeerId, from: StopKey, step: StepId, now: Duration) -> Duration {
        self.grant_until(peer, from, step, now + MOVE_WITHIN)
    }

    fn grant_until(&mut self, peer: PeerId, from: StopKey, step: StepId, until: Duration) -> Duration {
        self.orders.insert(from, Permit { peer, step, until, is_withdrawn: false });
        self.clocks.get(&peer).map_or(Duration::ZERO, |(reading, heard)| {
            let since = until - *heard;
            reading.saturating_add(since - since / DRIFT)
        })
    }

    /// It is not renewed again. Gives the time when it runs out, if that is still to come.
    pub fn withdraw(&mut self, from: StopKey, step: StepId, now: Duration) -> Option<Duration> {
        let permit = self.orders.get_mut(&from).filter(|permit| permit.step == step)?;
        permit.is_withdrawn = true;
        Some(permit.until).filter(|until| *until > now)
    }

    /// Until when each open order can take effect, and on which peer.
    pub fn ends(&self) -> impl Iterator<Item = (&PeerId, &Duration)> {
        self.orders.values().map(|permit| (&permit.peer, &permit.until))
    }

    /// Whether an order from this stop may have moved its thread.
    pub fn is_open(&self, from: StopKey) -> bool {
        self.orders.contains_key(&from)
    }

    pub fn close(&mut self, from: StopKey) {
        self.orders.remove(&from);
    }

    pub fn forget(&mut self, peer: PeerId, now: Duration, is_held: impl Fn(StopKey) -> bool) {
        self.clocks.remove(&peer);
        self.orders.retain(|from, permit| permit.until > now || is_held(*from));
    }
}

impl Engine {
    pub(crate) fn on_overdue(&mut self, peer: PeerId, step: StepId) {
        let order =
            self.permits.orders.iter().find(|(_, permit)| permit.step == step && !permit.is_withdrawn);
        match order.map(|(from, _)| *from).filter(|from| self.stops.is_moving(*from, step)) {
            Some(from) => {
                // The peer has just been heard, and this is long enough for any link that is not taken for silent.
                let by = self.permits.grant_until(peer, from, step, self.now + SUSPECT_AFTER);
                self.command(peer, Command::Renew { step, by });
            }
            None => {
                self.command(peer, Command::Disarm(step));
                // A step that was cancelled too late has spent this one's stop.
                self.fail_step(step, Error::Invalid("the task has already moved on from this stop".into()));
            }
        }
    }
}
