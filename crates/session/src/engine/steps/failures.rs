//! How a step fails. `MachineLost` waits until the step can no longer move its thread.

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{AttemptAt, Command, StepId};
use hopstep_protocol::timing::GRACE;

use crate::engine::Engine;
use crate::engine::steps::Step;
use crate::{Error, EventKind, StopKey, Update};

impl Engine {
    pub(crate) fn fail_step(&mut self, id: StepId, error: Error) {
        let Some(step) = self.steps.get_mut(&id) else { return };
        if step.doom.is_some() && !matches!(error, Error::Cancelled) {
            return;
        }
        let origin = step.origin().map(|stop| (stop.key, stop.at()));
        if let (Error::MachineLost(_), Some((key, at))) = (&error, origin)
            && let Some(runs_out) = self.permits.withdraw(key, id, self.now)
        {
            (step.doom, step.poll_at) = (Some(error), runs_out);
            // A silent machine may yet wake and land the step. One that answers can give the permit back.
            if !self.peers.is_lost(at.peer) {
                self.command(at.peer, Command::Disarm(id));
                self.after_tracer(at, move |engine, has_answered| {
                    if has_answered && engine.steps.contains_key(&id) {
                        engine.permits.close(key);
                        engine.meet_doom(id);
                    }
                });
            }
            return;
        }
        self.disarm(id, None);
        self.report_failure(id, origin.map(|(key, _)| key), error);
        origin.into_iter().for_each(|(key, _)| self.revive(key));
    }

    pub(crate) fn meet_doom(&mut self, id: StepId) {
        if let Some(error) = self.steps.get_mut(&id).and_then(|step| step.doom.take()) {
            self.fail_step(id, error);
        }
    }

    pub(crate) fn report_failure(&mut self, step: StepId, from: Option<StopKey>, error: Error) {
        let usable = from.is_some_and(|key| self.stops.usable(key).is_ok());
        self.update(Update::StepFailed { step, from, usable, error: error.clone() });
        self.deliver(step, Err(error));
    }

    /// With `report`, it also emits the `machine_lost` event, which otherwise came with the peer's stops.
    pub(crate) fn fail_steps_needing(&mut self, peer: PeerId, why: &str, report: bool) {
        let needing =
            self.steps.iter().filter(|(_, step)| step.depends.contains(&peer) && step.doom.is_none());
        for id in needing.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.fail_for_lack_of(id, peer, why, report);
        }
    }

    fn fail_for_lack_of(&mut self, id: StepId, peer: PeerId, why: &str, report: bool) {
        let Some(step) = self.steps.get(&id) else { return };
        let (task, detail) = (step.task, format!("{why}; the step was waiting for {}", step.waiting_for));
        if report {
            self.event(EventKind::MachineLost, Some(task), Some(self.peers.name(peer)), why.into());
        }
        self.fail_step(id, Error::MachineLost(detail));
    }

    pub(crate) fn fail_steps_between(&mut self, one: PeerId, other: PeerId) {
        for id in self.steps.keys().copied().collect::<Vec<_>>() {
            self.steps.entry(id).and_modify(|step| step.severed.push(([one, other], self.now)));
            self.fail_if_severed(id);
        }
    }

    pub(crate) fn fail_if_severed(&mut self, id: StepId) {
        let Some(Step { severed, depends, .. }) = self.steps.get_mut(&id) else { return };
        // By then each peer that it needed has named the next, or has failed it by its silence.
        severed.retain(|(_, lost_at)| self.now < self.peers.woke.max(*lost_at) + GRACE);
        let is_needed = |ends: &[PeerId; 2]| ends.iter().all(|end| depends.contains(end));
        if let Some([one, other]) = severed.iter().map(|(ends, _)| *ends).find(is_needed) {
            let (one, other) = (self.peers.title(one), self.peers.title(other));
            let why = format!("{one} has lost its connection to {other}, which the step needed");
            self.fail_step(id, Error::MachineLost(why));
        }
    }

    pub(crate) fn fail_if_cut_off(&mut self, id: StepId, from: PeerId, unreached: &[PeerId]) {
        let Some(step) = self.steps.get(&id).filter(|it| it.depends.contains(&from) && it.doom.is_none())
        else {
            return;
        };
        let Some(&peer) = unreached.iter().find(|peer| step.depends.contains(peer)) else { return };
        let why = format!("{} has stopped answering {}", self.peers.title(peer), self.peers.title(from));
        self.fail_for_lack_of(id, peer, &why, true);
    }

    pub(crate) fn fail_steps_from(&mut self, at: AttemptAt, why: &str) {
        let needs = |step: &Step| {
            step.origin().is_some_and(|stop| stop.at() == at) && step.depends.contains(&at.peer)
        };
        let ids: Vec<_> = self.steps.iter().filter(|(_, step)| needs(step)).map(|(id, _)| *id).collect();
        for id in ids {
            self.fail_step(id, Error::MachineLost(why.into()));
        }
    }
}
