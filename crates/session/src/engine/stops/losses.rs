//! Stops that are lost with a worker or a machine, and that come back if the machine does.

use std::sync::Arc;

use hopstep_protocol::debug::AttemptAt;
use hopstep_protocol::{PeerId, Ticket};

use crate::engine::Engine;
use crate::engine::peer_waits::Heard;
use crate::limits::MAX_LOST_STOPS;
use crate::{CallId, Error, EventKind, Reply, Stop, StopKey, Update};

impl Engine {
    pub(crate) fn check(&mut self, call: CallId, key: StopKey) {
        let peer = self.stops.held.get(&key).map(|held| held.stop.at().peer);
        self.probe(peer, move |engine, _| {
            let reply = engine.stops.loss(key).map_or(Ok(Reply::Done), Err);
            engine.reply(call, reply);
        });
    }

    pub(crate) fn on_worker_lost(&mut self, from: PeerId, ticket: Ticket) {
        let why = format!("the worker process on {} has died", self.peers.name(from));
        let at = AttemptAt { peer: from, ticket };
        self.stops.matching(|stop| stop.at() == at).iter().for_each(|stop| self.permits.close(stop.key));
        self.lose_attempt(at, &why);
    }

    /// The attempt is over for good, with its stops and the steps that still need it.
    pub(crate) fn lose_attempt(&mut self, at: AttemptAt, why: &str) {
        for stop in self.stops.matching(|stop| stop.at() == at) {
            self.mark_lost(&stop, why);
            self.stops.held.remove(&stop.key);
        }
        self.retries.note_change();
        self.fail_steps_from(at, why);
    }

    /// Returns whether the peer had any stop that was not yet reported lost.
    pub(crate) fn silence_stops(&mut self, peer: PeerId, why: &str) -> bool {
        let stops = self.stops.matching(|stop| stop.at().peer == peer);
        stops.iter().filter(|stop| self.mark_lost(stop, why)).count() > 0
    }

    pub(crate) fn forget_stops(&mut self, peer: PeerId) {
        self.stops.held.retain(|_, held| held.stop.at().peer != peer);
        self.stops.leaving.retain(|(on, _)| *on != peer);
        self.permits.forget(peer, self.now, |key| self.stops.held.contains_key(&key));
        self.forget_orphans(peer);
    }

    pub(crate) fn revive_stops(&mut self, peer: PeerId) {
        self.stops.matching(|stop| stop.at().peer == peer).iter().for_each(|stop| self.revive(stop.key));
    }

    /// A lost stop whose machine answers again. One that is still to move is reported when it has.
    fn revivable(&self, key: StopKey) -> Option<Arc<Stop>> {
        let held = self.stops.held.get(&key).filter(|_| self.stops.lost.contains_key(&key))?;
        (held.moving.is_none() && !self.peers.is_lost(held.stop.at().peer)).then(|| held.stop.clone())
    }

    pub(crate) fn revive(&mut self, key: StopKey) {
        let Some(stop) = self.revivable(key) else { return };
        if self.permits.is_open(key) {
            return self.after_tracer(stop.at(), move |engine, has_answered| {
                if has_answered && engine.revivable(key).is_some() {
                    engine.permits.close(key);
                }
                engine.revive(key);
            });
        }
        self.stops.lost.remove(&key);
        if self.stops.usable(key).is_ok() {
            let detail =
                format!("{} answers again, and {stop} is still paused", self.peers.title(stop.at().peer));
            self.event(EventKind::MachineBack, Some(stop.task), Some(stop.node.clone()), detail);
            self.update(Update::Stopped(stop.clone()));
            self.announce(stop);
        }
    }

    /// Returns false if it already was.
    pub(crate) fn mark_lost(&mut self, stop: &Arc<Stop>, why: &str) -> bool {
        if self.stops.lost.contains_key(&stop.key) {
            return false;
        }
        let detail = format!("{why}, where {} (task {}) was paused", stop.task_function, stop.task);
        if self.stops.lost.len() >= MAX_LOST_STOPS {
            self.stops.lost.pop_first();
        }
        self.stops.lost.insert(stop.key, detail.clone());
        self.waiters.lose(stop.key, &detail);
        self.event(EventKind::MachineLost, Some(stop.task), Some(stop.node.clone()), detail.clone());
        self.hear(stop.at().peer, Heard::Lost(stop.key));
        match stop.step.filter(|_| self.stops.held.get(&stop.key).is_some_and(|held| !held.shown)) {
            Some(step) => self.report_failure(step, stop.from, Error::MachineLost(detail)),
            None => self.update(Update::Resumed(stop.clone())),
        }
        true
    }
}
