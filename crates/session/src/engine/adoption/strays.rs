//! Attempts that their owners have given up, on nodes that may not have heard.
//!
//! Invariant: a stop is shown only once each stray of its task and its ancestors has been dropped, or its node evicted.
//! A silent node may be running a later attempt, so the stop is then given back. An earlier attempt there is like any
//! on a lost machine: it starts only with a lease or its owner's word, and ends with that channel.

use std::time::Duration;

use hopstep_protocol::debug::{LaunchCommand, Stray};
use hopstep_protocol::timing::ACK_WITHIN;

use crate::engine::Engine;
use crate::engine::peer_waits::Expect;
use crate::engine::recent::Recent;
use crate::engine::steps::Landing;
use crate::limits::{MAX_DROPPED, REVIEW_DOUBT_EVERY};
use crate::{Error, Stop, StopKey};

/// Those that have been dropped.
pub(crate) type Strays = Recent<Stray, MAX_DROPPED>;

impl Engine {
    fn strays_of(&self, stop: &Stop) -> Vec<Stray> {
        let chain = self.retries.fates.ancestry(stop.chain());
        let all = chain.flat_map(|who| who.fingerprint.strays.iter().map(move |it| (it, who.attempt)));
        let is_open = |(it, attempt): &(&Stray, u32)| {
            let is_earlier_and_lost = it.attempt < *attempt && self.peers.is_lost(it.node);
            !(self.retries.dropped.all().contains(it)
                || self.peers.is_evicted(it.node)
                || is_earlier_and_lost)
        };
        all.filter(is_open).map(|(it, _)| *it).collect()
    }

    pub(crate) fn show_when_alone(&mut self, key: StopKey, landing: Option<Landing>) {
        let strays = self.stops.held.get(&key).map(|held| self.strays_of(&held.stop)).unwrap_or_default();
        strays.iter().for_each(|stray| self.tell_launch(stray.node, LaunchCommand::Drop(*stray)));
        self.await_drops(key, landing, self.now + ACK_WITHIN);
    }

    fn await_drops(&mut self, key: StopKey, landing: Option<Landing>, until: Duration) {
        let Some(stop) = self.stops.held.get(&key).map(|held| held.stop.clone()) else { return };
        let open = self.strays_of(&stop).first().copied().filter(|_| !self.stops.lost.contains_key(&key));
        let Some(stray) = open else { return self.show_when_guarded(key, landing) };
        let again = move |engine: &mut Self| engine.await_drops(key, landing, until);
        if self.now >= until {
            let node = self.peers.title(stray.node);
            let why = format!("{node} does not answer, and may have a second copy of {stop}, so it runs on");
            self.give_back(key, Error::MachineLost, why);
        } else if self.peers.is_lost(stray.node) {
            self.after(REVIEW_DOUBT_EVERY, again);
        } else {
            self.gather([stray.node], Expect::Dropped(stray), until - self.now, |engine, _| again(engine));
        }
    }
}
