//! The stops that the session holds, and how each is resumed.

pub(crate) mod admission;
pub(crate) mod ancestors;
pub(crate) mod inspect;
mod locks;
pub(crate) mod losses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{AttemptAt, Command, Hop, Motion, Reason, StepId, StopId, Stopped, Who};
use hopstep_protocol::timing::ACK_WITHIN;

use crate::engine::Engine;
use crate::engine::peer_waits::{Expect, Heard};
use crate::{CallId, Error, EventKind, Reply, Result, Stop, StopGroup, StopKey, Update};

#[derive(Default)]
pub(crate) struct Stops {
    /// Every pause that has neither resumed nor been lost for good.
    pub held: BTreeMap<StopKey, Held>,
    /// Why each lost stop is. One that is also held is on a silent machine, and may come back.
    pub lost: BTreeMap<StopKey, String>,
    /// Pauses that were told to run on unseen, and have yet to.
    pub leaving: BTreeSet<(PeerId, StopId)>,
    /// Steps that have come to a stop which is not yet shown.
    pub early: Vec<(StopKey, Stopped)>,
    /// The jobs that each run a task from its tape.
    pub pasts: BTreeMap<hopstep_protocol::JobId, Arc<crate::Past>>,
    pub locks: locks::Locks,
    pub last_key: u64,
    /// Hits that ran on because of the limit.
    pub passed: u64,
}

pub(crate) struct Held {
    pub stop: Arc<Stop>,
    /// The step whose `Move` is on its way.
    pub moving: Option<StepId>,
    /// False while its job is being attached, which fills in its backtrace.
    pub shown: bool,
}

impl Stops {
    pub fn peers(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.held().map(|stop| stop.at().peer)
    }

    /// Those on silent machines too.
    pub fn held(&self) -> impl Iterator<Item = &Arc<Stop>> {
        self.held.values().map(|held| &held.stop)
    }

    pub fn loss(&self, key: StopKey) -> Option<Error> {
        self.lost.get(&key).map(|why| Error::MachineLost(why.clone()))
    }

    pub fn usable(&self, key: StopKey) -> Result<Arc<Stop>> {
        match (self.loss(key), self.held.get(&key)) {
            (Some(error), _) => Err(error),
            (None, Some(Held { stop, moving: None, shown: true })) => Ok(stop.clone()),
            (None, Some(_)) => Err(Error::NotPaused("a step from this stop is already under way".into())),
            (None, None) => Err(Error::NotPaused(
                "the task has run on since this stop: use the stop that the last step returned".into(),
            )),
        }
    }

    pub fn is_unshown(&self, key: StopKey) -> bool {
        self.held.get(&key).is_some_and(|held| !held.shown) && !self.lost.contains_key(&key)
    }

    pub fn is_moving(&self, key: StopKey, step: StepId) -> bool {
        self.held.get(&key).is_some_and(|held| held.moving == Some(step))
    }

    /// Makes the stop usable again, if the step had not yet moved it.
    pub fn call_off(&mut self, key: StopKey, step: StepId) {
        if let Some(held) = self.held.get_mut(&key) {
            held.moving.take_if(|moving| *moving == step);
        }
    }

    pub fn retrace(&mut self, from: PeerId, who: &Who, lineage: &[Arc<Hop>]) {
        let at = AttemptAt { peer: from, ticket: who.at.ticket };
        for held in self.held.values_mut().filter(|held| held.stop.at() == at) {
            Arc::make_mut(&mut held.stop).retrace(Who { at, ..who.clone() }, lineage.to_vec());
        }
    }

    pub fn matching(&self, test: impl Fn(&Stop) -> bool) -> Vec<Arc<Stop>> {
        self.held().filter(|stop| test(stop)).cloned().collect()
    }
}

impl Engine {
    /// Every stop that can be used, oldest first.
    pub fn stops(&self) -> Vec<Arc<Stop>> {
        self.stops.matching(|stop| self.stops.usable(stop.key).is_ok())
    }

    pub fn stop_groups(&self) -> Vec<StopGroup> {
        let mut groups: Vec<StopGroup> = Vec::new();
        for stop in self.stops() {
            let is_alike = |first: &Stop| {
                matches!(stop.reason, Reason::Breakpoint(_) | Reason::Hardcoded | Reason::Raised(_))
                    && (first.line, &first.file, first.reason_name())
                        == (stop.line, &stop.file, stop.reason_name())
            };
            match groups.iter_mut().find(|group| is_alike(&group.stops[0])) {
                Some(group) => group.stops.push(stop),
                None => groups.push(StopGroup { stops: vec![stop] }),
            }
        }
        groups
    }

    pub(crate) fn start_moving(&mut self, stop: &Stop, motion: Motion) -> StepId {
        let step = StepId(self.next_serial());
        self.stops.held.entry(stop.key).and_modify(|held| held.moving = Some(step));
        self.waiters.unqueue(stop.key);
        if motion == Motion::Continue {
            self.end_run_if_at_effect(stop);
        }
        let by = Some(self.permits.grant(stop.at().peer, stop.key, step, self.now));
        self.tell_of_unshown_twins(stop);
        self.command(stop.at().peer, Command::Move { stop: stop.id(), motion, step, by });
        step
    }

    pub(crate) fn resume(&mut self, call: CallId, key: StopKey) -> Result<()> {
        let stop = self.stops.usable(key)?;
        let (peer, step) = (stop.at().peer, self.start_moving(&stop, Motion::Continue));
        self.gather([peer], Expect::Spent([key].into()), ACK_WITHIN, move |engine, _| {
            let runs_out =
                engine.stops.loss(key).and_then(|_| engine.permits.withdraw(key, step, engine.now));
            let left = runs_out.map_or(Duration::ZERO, |at| at - engine.now);
            engine.after(left, move |engine| {
                let loss = engine.stops.loss(key);
                if loss.is_some() {
                    engine.stops.call_off(key, step);
                    engine.command(peer, Command::Disarm(step));
                    engine.revive(key);
                }
                engine.reply(call, loss.map_or(Ok(Reply::Done), Err));
            });
        });
        Ok(())
    }

    pub(crate) fn resume_all(&mut self, call: CallId) {
        let stops = self.stops();
        let count = stops.len();
        self.resume_these(&stops, move |engine| engine.reply(call, Ok(Reply::Count(count))));
    }

    pub(crate) fn resume_these(
        &mut self,
        stops: &[Arc<Stop>],
        then: impl FnOnce(&mut Self) + Send + 'static,
    ) {
        for stop in stops {
            self.start_moving(stop, Motion::Continue);
        }
        let keys: BTreeSet<_> = stops.iter().map(|stop| stop.key).collect();
        let peers = stops.iter().map(|stop| stop.at().peer);
        self.gather(peers, Expect::Spent(keys), ACK_WITHIN, |engine, _| then(engine));
    }

    pub(crate) fn on_resumed(&mut self, from: PeerId, id: StopId) {
        self.stops.leaving.remove(&(from, id));
        for stop in self.stops.matching(|stop| stop.raw.paused.stop == id && stop.at().peer == from) {
            self.stops.held.remove(&stop.key);
            self.permits.close(stop.key);
            self.waiters.unqueue(stop.key);
            self.retries.note_resumed(&stop, self.now);
            self.hear(from, Heard::Resumed(stop.key));
            if self.stops.lost.remove(&stop.key).is_none() {
                self.update(Update::Resumed(stop));
            } else {
                let detail = format!("{} answers again, and {stop} has run on", self.peers.title(from));
                self.event(EventKind::MachineBack, Some(stop.task), Some(stop.node.clone()), detail);
            }
        }
    }
}
