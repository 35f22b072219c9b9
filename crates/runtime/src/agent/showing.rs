//! A stop is shown only once its hold has passed every ancestor's machine.
//!
//! Otherwise a machine that failed just after the engineer saw the stop could take the hold with it, and the
//! timers above it would run. A probe follows the hold up the tree, and the last node on the way answers.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Notice, Paused, Stopped};
use hopstep_protocol::{PeerId, TaskId, Ticket};

use super::Alarm;
use crate::{Host, Runtime};

/// An ancestor that is silent for this long does not keep a stop from being shown.
const PROBE_PATIENCE: Duration = Duration::from_millis(250);

/// A probe that is to go to this attempt's owner, once the turn's holds have been sent.
pub struct Probe {
    through: Option<Ticket>,
    origin: PeerId,
    id: u64,
}

impl<H: Host> Runtime<H> {
    pub(super) fn show_when_held(&mut self, paused: Paused) {
        let id = self.next_serial();
        self.agent.probes.push(Probe { through: Some(paused.stop.ticket), origin: self.me, id });
        self.agent.unshown.insert(id, paused);
        self.set_alarm(Alarm::Show(id), PROBE_PATIENCE);
    }

    pub(super) fn take_probe(&mut self, task: TaskId, origin: PeerId, id: u64) {
        let through = self.owned.get(&task).and_then(|owned| owned.launcher);
        self.agent.probes.push(Probe { through, origin, id });
    }

    pub(super) fn pass_probes_on(&mut self) {
        for Probe { through, origin, id } in std::mem::take(&mut self.agent.probes) {
            let attempt = through.and_then(|ticket| self.attempts.get(&ticket));
            let onward = attempt.filter(|it| !it.owner.is_guest() && !self.peers.is_gone(it.owner));
            match onward.map(|attempt| (attempt.owner, attempt.known_as.0)) {
                Some((owner, task)) => self.tell_agent(owner, AgentMessage::Probe { task, origin, id }),
                None => self.tell_agent(origin, AgentMessage::Probed(id)),
            }
        }
    }

    /// Before any later word about the attempt, which the session could not place otherwise.
    pub(super) fn show_stops_of(&mut self, ticket: Ticket) {
        let own = self.agent.unshown.iter().filter(|(_, paused)| paused.stop.ticket == ticket);
        for id in own.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.show(id);
        }
    }

    /// A later word on a stop must not overtake an earlier one, though its probe may.
    pub(super) fn show(&mut self, id: u64) {
        let Some(stop) = self.agent.unshown.get(&id).map(|paused| paused.stop) else { return };
        let due = self.agent.unshown.range(..=id).filter(|(_, paused)| paused.stop == stop);
        due.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.tell_of_pause(id));
    }

    fn tell_of_pause(&mut self, id: u64) {
        let Some(paused) = self.agent.unshown.remove(&id) else { return };
        self.cancel_alarm(Alarm::Show(id));
        let ticket = paused.stop.ticket;
        let (Some(attempt), Some(who)) = (self.attempts.get(&ticket), self.who(ticket)) else { return };
        let (job, marker) = (attempt.spec.job, attempt.debug.marker());
        let (lineage, unattached) =
            marker.map(|marker| (marker.lineage.clone(), marker.unattached)).unwrap_or_default();
        self.route_of(ticket).into_iter().for_each(|route| self.tell_time(route.session));
        self.relay(ticket, Notice::Paused(Box::new(Stopped { paused, who, job, lineage, unattached })));
    }
}
