//! A stop is shown only once its hold has passed every ancestor's machine.
//!
//! Otherwise a machine that failed just after the engineer saw the stop could take the hold with it, and the
//! timers above it would run. A probe follows the hold up the tree, and the last node on the way answers.
//! That is the first whose own hold is known to have passed, which for most steps is the stop's own.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Notice, Paused, ProbeId, Stopped};
use hopstep_protocol::{PeerId, TaskId, Ticket};

use super::Alarm;
use crate::{Host, Runtime};

/// An ancestor that is silent for this long does not keep a stop from being shown.
pub(super) const PROBE_PATIENCE: Duration = Duration::from_millis(250);

/// A probe that waits for the turn's holds to be sent.
pub enum Probe {
    Own(Ticket),
    /// One that a task is to send out itself, once it has got to this node.
    ByReader {
        task: TaskId,
        node: PeerId,
    },
    Passing {
        through: Option<Ticket>,
        origin: PeerId,
        id: ProbeId,
    },
}

impl<H: Host> Runtime<H> {
    pub(super) fn show_when_held(&mut self, paused: Paused) {
        let id = self.next_serial();
        self.probe_above(paused.stop.ticket);
        self.agent.unshown.insert(id, paused);
        self.set_alarm(Alarm::Show(id), PROBE_PATIENCE);
    }

    pub(super) fn probe_above(&mut self, ticket: Ticket) {
        self.agent.probes.push(Probe::Own(ticket));
    }

    pub(super) fn take_probe(&mut self, task: TaskId, origin: PeerId, id: ProbeId) {
        let through = self.owned.get(&task).and_then(|owned| owned.launcher);
        self.agent.probes.push(Probe::Passing { through, origin, id });
    }

    pub(super) fn pass_probes_on(&mut self) {
        for probe in std::mem::take(&mut self.agent.probes) {
            match probe {
                Probe::Own(ticket) => self.send_probe(ticket),
                Probe::ByReader { task, node } => self.tell_agent(node, AgentMessage::MayLand(task)),
                Probe::Passing { through, origin, id } => self.pass_probe(through, origin, id),
            }
        }
    }

    fn send_probe(&mut self, ticket: Ticket) {
        let Some(state) = self.attempts.get_mut(&ticket).and_then(|it| it.debug.0.as_mut()) else { return };
        let (id, was_probed) = (
            ProbeId { ticket, rises: state.report.rises },
            std::mem::replace(&mut state.report.is_probed, true),
        );
        if !was_probed || self.next_to_probe(ticket).is_none() {
            self.pass_probe(Some(ticket), self.me, id);
        }
    }

    fn pass_probe(&mut self, through: Option<Ticket>, origin: PeerId, id: ProbeId) {
        match through
            .filter(|ticket| !self.is_in_a_ring(*ticket))
            .and_then(|ticket| self.next_to_probe(ticket))
        {
            Some((owner, task)) => self.tell_agent(owner, AgentMessage::Probe { task, origin, id }),
            None => self.tell_agent(origin, AgentMessage::Probed(id)),
        }
    }

    /// A faulty peer can make a task its own ancestor here, and a probe would then keep this turn from ending.
    fn is_in_a_ring(&self, ticket: Ticket) -> bool {
        let Some(attempt) = self.attempts.get(&ticket).filter(|it| it.owner == self.me) else { return false };
        let parent =
            self.owned.get(&attempt.known_as.0).and_then(|owned| self.attempts.get(&owned.launcher?));
        parent.is_some_and(|parent| parent.spec.depth >= attempt.spec.depth)
    }

    /// The attempt's owner and its name for the task, unless there is nothing to find out above it.
    fn next_to_probe(&self, ticket: Ticket) -> Option<(PeerId, TaskId)> {
        let attempt = self.attempts.get(&ticket)?;
        let is_confirmed = self.attempt_state(ticket).is_some_and(|it| it.report.is_confirmed(self.now));
        let is_last = is_confirmed || attempt.owner.is_guest() || self.peers.is_gone(attempt.owner);
        (!is_last).then_some((attempt.owner, attempt.known_as.0))
    }

    pub(super) fn take_probed(&mut self, ProbeId { ticket, rises }: ProbeId) {
        let state = self.attempts.get_mut(&ticket).and_then(|attempt| attempt.debug.0.as_mut());
        if state.is_some_and(|state| state.report.confirm(rises)) {
            self.show_stops_of(ticket);
        }
    }

    /// Before any later word about the attempt, which the session could not place otherwise.
    pub(super) fn show_stops_of(&mut self, ticket: Ticket) {
        let own = self.agent.unshown.iter().filter(|(_, paused)| paused.stop.ticket == ticket);
        for id in own.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.show(id);
        }
    }

    /// A later word on a stop must not overtake an earlier one.
    pub(super) fn show(&mut self, id: u64) {
        let Some(stop) = self.agent.unshown.get(&id).map(|paused| paused.stop) else { return };
        let due = self.agent.unshown.range(..=id).filter(|(_, paused)| paused.stop == stop);
        due.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.tell_of_pause(id));
    }

    fn tell_of_pause(&mut self, id: u64) {
        let Some(paused) = self.agent.unshown.remove(&id) else { return };
        self.cancel_alarm(Alarm::Show(id));
        let ticket = paused.stop.ticket;
        if self.route_of(ticket).is_some_and(|route| self.passes_pause(route.session, &paused)) {
            return;
        }
        let (Some(attempt), Some(who)) = (self.attempts.get(&ticket), self.who(ticket)) else { return };
        let (job, marker) = (attempt.spec.job, attempt.debug.marker());
        let origin = attempt.spec.call.options.origin.clone();
        let (lineage, submitters, unattached) =
            marker.map(|it| (it.lineage.clone(), it.submitters.clone(), it.unattached)).unwrap_or_default();
        self.route_of(ticket).into_iter().for_each(|route| self.tell_time(route.session));
        self.relay(
            ticket,
            Notice::Paused(Box::new(Stopped { paused, who, job, lineage, submitters, origin, unattached })),
        );
    }
}
