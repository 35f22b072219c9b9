//! The few neighbours that a session's tasks go to again and again, as those have its breakpoints and a warm worker.
//!
//! One is kept for the task that a step lands in, and is made ready while the engineer is still at the stop before.
//! Each has one of this owner's tasks at a time, so marked work runs as widely as it would have.

use std::time::Duration;

use hopstep_protocol::debug::AgentMessage;
use hopstep_protocol::{PeerId, TaskId, Ticket};
use rand::RngExt;

use super::Alarm;
use crate::cluster::balance::LIGHT_CLIENT;
use crate::owner::OwnedState;
use crate::{Host, Runtime};

/// A wider fan-out goes by load alone.
const MOST_HAUNTS: usize = 8;
/// Tasks that may stop renew the wish for a spare this often. Each stop does too.
const RENEW_AFTER: Duration = Duration::from_secs(10);
/// A stop is shown, and its locals are read, before a fork competes for the core.
pub const AFTER_STOP: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Haunts {
    for_steps: Option<Haunt>,
    prepared_at: Option<Duration>,
    others: Vec<Haunt>,
}

#[derive(Clone, Copy)]
struct Haunt {
    node: PeerId,
    last_task: Option<TaskId>,
}

impl Haunts {
    fn all(&self) -> impl Iterator<Item = &Haunt> {
        self.for_steps.iter().chain(&self.others)
    }
}

impl<H: Host> Runtime<H> {
    /// Where a task that may go anywhere is to go, unless load is to decide.
    #[cold]
    pub(crate) fn choose_haunt(&mut self, task: TaskId) -> Option<PeerId> {
        let owned = &self.owned[&task];
        let marker = owned.debug.marker().filter(|marker| !marker.passive)?;
        let (session, depth, call) = (marker.route.session, owned.spec.depth, &owned.spec.call);
        let is_awaited = marker.step.is_some() || self.has_followed_argument(task);
        if !call.options.spread && self.slots > 0 {
            return Some(self.me).filter(|me| is_awaited && self.is_open(*me, depth));
        }
        self.forget_lost_haunts(session);
        let haunts = &self.agent.sessions.get(&session)?.haunts;
        let mut known = haunts.for_steps.iter().filter(|_| is_awaited).chain(&haunts.others);
        if let Some(haunt) = known.find(|haunt| self.is_free(haunt) && self.is_open(haunt.node, depth)) {
            return Some(haunt.node);
        }
        if haunts.others.len() == MOST_HAUNTS {
            return None;
        }
        let haunt = self.find_new_haunt(session, depth)?;
        self.agent.sessions.get_mut(&session)?.haunts.others.push(haunt);
        Some(haunt.node)
    }

    pub(super) fn note_haunt_taken(&mut self, task: TaskId, node: PeerId) {
        let session = self.owned[&task].debug.session();
        let Some(subscription) = session.and_then(|it| self.agent.sessions.get_mut(&it)) else { return };
        let Haunts { for_steps, others, .. } = &mut subscription.haunts;
        if let Some(haunt) = for_steps.iter_mut().chain(others).find(|haunt| haunt.node == node) {
            haunt.last_task = Some(task);
        }
    }

    fn is_free(&self, haunt: &Haunt) -> bool {
        let last = haunt.last_task.and_then(|task| self.owned.get(&task));
        last.is_none_or(|owned| owned.state != OwnedState::Sent(haunt.node))
    }

    /// Marked work has slots of its own, so a warm node is quicker than a cold one however long production's queue is.
    fn is_open(&self, node: PeerId, depth: u32) -> bool {
        self.has_room(node, LIGHT_CLIENT, depth)
    }

    fn forget_lost_haunts(&mut self, session: PeerId) {
        self.peers.choose_neighbours(self.me);
        let Some(subscription) = self.agent.sessions.get_mut(&session) else { return };
        let is_kept = |haunt: &Haunt| self.peers.neighbours.contains(&haunt.node);
        subscription.haunts.for_steps.take_if(|haunt| !is_kept(haunt));
        subscription.haunts.others.retain(is_kept);
    }

    /// The least busy neighbour that is not one yet. Chance breaks a tie, or every session would have the same.
    fn find_new_haunt(&mut self, session: PeerId, depth: u32) -> Option<Haunt> {
        let first = self.random.random_range(0..self.peers.neighbours.len().max(1));
        let haunts = &self.agent.sessions.get(&session)?.haunts;
        let (before, after) = self.peers.neighbours.split_at(first);
        let is_new = |node: &PeerId| *node != self.me && haunts.all().all(|haunt| haunt.node != *node);
        let open = after.iter().chain(before).copied().filter(|it| is_new(it) && self.is_open(*it, depth));
        open.min_by_key(|node| self.pressure(*node, LIGHT_CLIENT)).map(|node| Haunt { node, last_task: None })
    }

    /// A step can follow a stop at once, so another node gets ready while this attempt is still on its way there.
    pub(super) fn prepare_if_it_may_stop(&mut self, session: PeerId, ticket: Ticket) {
        let attempt = &self.attempts[&ticket];
        let Some(subscription) = self.agent.sessions.get(&session) else { return };
        let mut breakpoints = subscription.config.iter().map(|config| &config.breakpoints);
        let may_stop =
            attempt.debug.is_awaited() || breakpoints.any(|it| it.on_raise || !it.points.is_empty());
        let is_due = subscription.haunts.prepared_at.is_none_or(|at| self.now >= at + RENEW_AFTER);
        if may_stop && is_due && attempt.spec.call.options.spread {
            self.prepare_next_step(ticket);
        }
    }

    pub(super) fn prepare_after_stop(&mut self, ticket: Ticket) {
        self.set_alarm(Alarm::Prepare(ticket), AFTER_STOP);
    }

    /// The guess is that the attempt's children are placed as it was, and are in its module.
    pub(super) fn prepare_next_step(&mut self, ticket: Ticket) {
        let Some(route) = self.route_of(ticket).filter(|_| ticket != Ticket::CLIENT) else { return };
        let spec = self.attempts[&ticket].spec.clone();
        // A module may be fit only for the node that its task names.
        let mut spare = self.spare_for(&spec.call);
        spare.modules.retain(|_| spec.call.options.node.is_none());
        let elsewhere = spec.call.options.spread.then(|| self.haunt_for_steps(route.session, spec.depth + 1));
        let prepare = AgentMessage::Prepare { route, spare };
        if let Some(node) = elsewhere.unwrap_or(Some(self.me)) {
            self.tell_agent(node, prepare);
        }
    }

    fn haunt_for_steps(&mut self, session: PeerId, depth: u32) -> Option<PeerId> {
        self.forget_lost_haunts(session);
        let known = self.agent.sessions.get(&session)?.haunts.for_steps;
        let haunt = known.or_else(|| self.find_new_haunt(session, depth))?;
        let haunts = &mut self.agent.sessions.get_mut(&session)?.haunts;
        (haunts.for_steps, haunts.prepared_at) = (Some(haunt), Some(self.now));
        // While the last step's task is still there, it needs no second worker.
        Some(haunt.node).filter(|_| self.is_free(&haunt))
    }
}
