//! A paused task is never run twice, even if an ancestor is retried.
//!
//! The owner of a marked task asks the session before each retry. The session knows every stop, and offers
//! the attempts that lead to those below the task. A launch at the place of an offer goes to the node of the old attempt,
//! which answers to its new owner instead of starting again. If that attempt is over, the launch goes on to the next offer.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Notice, Pace, Place, Readings, Survivor};
use hopstep_protocol::limits::GRACE;
use hopstep_protocol::peer::{Abort, Run, Verdict};
use hopstep_protocol::{Failure, PeerId, TaskId, Ticket};

use super::Alarm;
use crate::executor::{outcomes_of, refs_in};
use crate::objects::lost;
use crate::owner::cancelled;
use crate::{Host, Runtime};

/// How long an orphan that is no longer paused, or its result, waits to be adopted.
pub const ADOPTION_PATIENCE: Duration = Duration::from_secs(60);
/// How long a cancellation waits for a step to land, as the line may be the very thing that never ends.
const STEP_PATIENCE: Duration = Duration::from_secs(2);
/// A result that was probably delivered is kept only if it is this small.
const KEPT_BYTES: usize = 1 << 20;

/// The verdict of an attempt that was paused lately, in case its owner turns out to have been lost.
pub struct Kept {
    session: PeerId,
    place: Place,
    pub owner: PeerId,
    pub undelivered: bool,
    verdict: Verdict,
    readings: Readings,
    took: Duration,
}

impl<H: Host> Runtime<H> {
    /// An attempt above a paused survivor is doing again what was done before the pause, so its timers stop.
    pub(super) fn review_replay(&mut self, ticket: Ticket) {
        let replaying = self.survivors_below(ticket).any(|survivor| survivor.paused);
        self.change_attempt(ticket, |state| state.replaying = replaying);
    }

    fn survivors_below(&self, ticket: Ticket) -> impl Iterator<Item = &Survivor> {
        let marker = self.attempts.get(&ticket).and_then(|attempt| attempt.debug.marker());
        marker.into_iter().flat_map(move |marker| {
            self.survivors(marker.route.session).iter().filter(move |survivor| {
                let mut above = survivor.path.iter().rev().skip(1);
                above.any(|(place, at)| *place == marker.place && (at.peer, at.ticket) != (self.me, ticket))
            })
        })
    }

    /// Whether it is paused or above a pause, or was so lately that its owner's loss may have come first.
    fn was_protected(&self, ticket: Ticket) -> bool {
        let debug = &self.attempts[&ticket].debug;
        let lately =
            debug.0.as_ref().and_then(|state| state.paused_at).is_some_and(|at| self.now < at + GRACE);
        debug.marker().is_some() && (debug.is_protected() || lately)
    }

    /// For an owner that has no more use for an attempt. True if the attempt has another, and goes on for that.
    pub(crate) fn drops_owner(&mut self, ticket: Ticket, owner: PeerId, task: TaskId) -> bool {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return false };
        let Some(state) = attempt.debug.0.as_mut().filter(|it| !it.earlier_owners.is_empty()) else {
            return false;
        };
        state.earlier_owners.retain(|(earlier, known_as)| (*earlier, known_as.0) != (owner, task));
        if let Some(earlier) =
            state.earlier_owners.pop_if(|_| (attempt.owner, attempt.known_as.0) == (owner, task))
        {
            (attempt.owner, attempt.known_as) = earlier;
        }
        self.unlist(ticket, owner, task);
        true
    }

    pub(crate) fn defers_abort(&mut self, ticket: Ticket, why: Abort) -> bool {
        let attempt = &self.attempts[&ticket];
        match why {
            Abort::Cancelled if attempt.debug.is_paused() || self.is_stepping(ticket) => {
                self.change_attempt(ticket, |state| state.cancelled = true);
                self.cancel_if_free(ticket);
                self.who(ticket).into_iter().for_each(|who| self.relay(ticket, Notice::CancelWaits(who)));
                true
            }
            Abort::Abandoned if self.was_protected(ticket) => {
                self.unlist(ticket, attempt.owner, attempt.known_as.0);
                self.change_attempt(ticket, |state| state.orphan = true);
                self.set_alarm(Alarm::Orphan(ticket), ADOPTION_PATIENCE);
                self.end_if_unwanted(ticket);
                true
            }
            Abort::Cancelled | Abort::Abandoned => false,
        }
    }

    fn is_stepping(&self, ticket: Ticket) -> bool {
        self.attempt_state(ticket).is_some_and(|state| state.step.is_some() && !state.awaits_landing)
    }

    /// A paused child may hold refs to its siblings' results, so none of them is abandoned.
    pub(crate) fn spares_children(&mut self, ticket: Ticket) -> bool {
        let spares = self
            .attempt_state(ticket)
            .is_some_and(|it| it.children.slowest() == Pace::Paused && !it.unwanted);
        if spares {
            for child in self.tasks_where(|owned| owned.launcher == Some(ticket)) {
                self.change_task(child, |state| state.spared = true);
            }
        }
        spares
    }

    pub(super) fn cancel_if_free(&mut self, ticket: Ticket) {
        let Some(state) = self.attempt_state(ticket).filter(|state| state.cancelled) else { return };
        if state.step.is_none() {
            return self.cancel_unless_paused(ticket);
        }
        self.cancel_alarm(Alarm::Cancel(ticket));
        self.set_alarm(Alarm::Cancel(ticket), STEP_PATIENCE);
    }

    pub(super) fn cancel_unless_paused(&mut self, ticket: Ticket) {
        if self.attempt_state(ticket).is_some_and(|state| state.pauses.is_empty()) {
            self.carry_out_abort(ticket);
        }
    }

    pub(super) fn carry_out_abort(&mut self, ticket: Ticket) {
        let Some(task) = self.attempts.get(&ticket).map(|attempt| attempt.known_as.0) else { return };
        self.give_up(ticket, Some(Verdict::Failed(Failure::Cancelled, cancelled(task))));
    }

    pub(super) fn discard(&mut self, session: PeerId, ticket: Ticket) {
        if self.traced_worker(session, ticket).is_some() {
            // If anything still waits for it, it gets a retry and not an error.
            self.give_up(ticket, Some(Verdict::Bystander));
        }
    }

    pub(super) fn end_orphan(&mut self, ticket: Ticket) {
        if !self.attempt_state(ticket).is_some_and(|state| state.orphan) {
            return;
        }
        if self.was_protected(ticket) {
            self.set_alarm(Alarm::Orphan(ticket), ADOPTION_PATIENCE);
        } else {
            self.give_up(ticket, None);
        }
    }

    /// Keeps a verdict that a retried parent may yet want, and gives the one that is to be sent now.
    pub(super) fn keep_for_adoption(&mut self, ticket: Ticket, verdict: Option<Verdict>) -> Option<Verdict> {
        let readings = self.close_ledger(ticket, verdict.as_ref());
        let (attempt, Some(state)) = (&self.attempts[&ticket], self.attempt_state(ticket)) else {
            return verdict;
        };
        let (owner, known_as, orphan) = (attempt.owner, attempt.known_as, state.orphan);
        let as_cancelled = || Verdict::Failed(Failure::Cancelled, cancelled(attempt.known_as.0));
        let verdict = state.cancelled.then(as_cancelled).or(verdict);
        let marked = attempt.debug.marker().map(|marker| (marker.route.session, marker.place));
        if let (
            Some((session, place)),
            Some(ending @ (Verdict::Returned(_) | Verdict::Raised { retry: false, .. })),
        ) = (marked, &verdict)
        {
            let outcomes = outcomes_of(ending);
            let light =
                outcomes.iter().all(|outcome| outcome.refs().is_empty() && outcome.size() <= KEPT_BYTES);
            if orphan || light && self.was_protected(ticket) {
                refs_in(ending).for_each(|id| self.hold(id));
                let took = self.undebugged_age(ticket);
                self.agent.kept.insert(
                    ticket,
                    Kept {
                        session,
                        place,
                        owner,
                        undelivered: orphan,
                        verdict: ending.clone(),
                        readings: readings.clone(),
                        took,
                    },
                );
                self.set_alarm(Alarm::Kept(ticket), ADOPTION_PATIENCE);
            }
            if !orphan {
                for place in self.not_launched_again(ticket, place) {
                    self.notify(session, Notice::NotAdopted(place));
                }
            }
        }
        if let Some((session, _)) = marked.filter(|_| !self.agent.kept.contains_key(&ticket)) {
            self.withdraw_offer(session, ticket);
        }
        for (owner, known_as) in
            self.attempt_state(ticket).map(|it| it.earlier_owners.clone()).unwrap_or_default()
        {
            self.unlist(ticket, owner, known_as.0);
            self.tell_readings(owner, known_as, readings.clone());
            self.send_verdict(owner, known_as, ticket, verdict.clone().unwrap_or(Verdict::Bystander));
        }
        if !orphan {
            self.tell_readings(owner, known_as, readings);
        }
        verdict.filter(|_| !orphan)
    }

    /// The places just below an attempt that lead to survivors, and that it has given to no child.
    fn not_launched_again(&self, ticket: Ticket, place: Place) -> Vec<Place> {
        let is_given =
            |child: &Place| self.attempt_state(ticket).is_some_and(|it| it.places.given.contains(child));
        let hops = self.survivors_below(ticket).flat_map(|survivor| survivor.path.windows(2));
        let missing =
            hops.filter(|hop| hop[0].0 == place).map(|hop| hop[1].0).filter(|child| !is_given(child));
        let children = || self.attempts[&ticket].children.iter().filter_map(|child| self.owned.get(child));
        // A child that still waits for its arguments may turn out to be any of them.
        let is_settled = children().all(|child| child.debug.marker().is_none_or(|it| it.unplaced.is_none()));
        // A made-up place may yet be given to any child, or to a task below one.
        let may_be_given = |place: &Place| {
            let session = self.route_of(ticket).map(|route| route.session);
            children().next().is_some() && session.is_some_and(|it| self.is_made_up(it, *place))
        };
        missing.filter(|place| is_settled && !may_be_given(place)).collect()
    }

    /// The verdict's refs last to the end of the turn.
    pub(super) fn take_kept(&mut self, ticket: Ticket) -> Option<Verdict> {
        let Kept { session, verdict, .. } = self.agent.kept.remove(&ticket)?;
        self.withdraw_offer(session, ticket);
        self.cancel_alarm(Alarm::Kept(ticket));
        self.release_all(refs_in(&verdict));
        Some(verdict)
    }

    /// Answers a submission that names an older attempt, and says whether it did name one.
    #[cold]
    pub(crate) fn adopt(&mut self, owner: PeerId, run: &Run) -> bool {
        let Some((marker, ticket)) = run.marker.as_ref().and_then(|marker| Some((marker, marker.adopt?)))
        else {
            return false;
        };
        let known_as = (run.spec.call.task, run.attempt);
        // The session has since let a stop below it go, which the new owner's own launch will make.
        let session = marker.route.session;
        let knows_better = marker.version > 0 && self.config_version(session) > Some(marker.version);
        let is_withdrawn = knows_better && !self.is_on_offer(session, ticket);
        let usable = |kept: &&Kept| {
            !is_withdrawn
                && kept.place == marker.place
                && (kept.undelivered || marker.after_loss && run.attempt == 1)
                && !self.leads_to_lost_ref(refs_in(&kept.verdict))
        };
        if let Some(by) = self.agent.kept.get(&ticket).filter(usable).map(|kept| kept.took) {
            self.tell_agent(owner, AgentMessage::HeadStart { task: known_as.0, by });
            self.tell_readings(owner, known_as, self.agent.kept[&ticket].readings.clone());
            self.notify(marker.route.session, Notice::Adopted(ticket, known_as.0, known_as.1));
            self.take_kept(ticket)
                .into_iter()
                .for_each(|verdict| self.send_verdict(owner, known_as, ticket, verdict));
            return true;
        }
        let same_place = self
            .attempts
            .get(&ticket)
            .and_then(|it| it.debug.marker())
            .is_some_and(|it| it.place == marker.place);
        if !same_place || !self.is_working(ticket) || is_withdrawn {
            // A kept verdict was of no use, so all that led to it is done again.
            if self.agent.kept.contains_key(&ticket) {
                self.notify(marker.route.session, Notice::Over(ticket));
            }
            self.send_verdict(owner, known_as, ticket, Verdict::Bounced(None));
            return true;
        }
        self.tell_agent(owner, AgentMessage::HeadStart { task: known_as.0, by: self.undebugged_age(ticket) });
        self.rebind(ticket, owner, known_as);
        self.alias_refs(ticket, run);
        [run.spec.call.code, run.spec.call.function.group]
            .into_iter()
            .for_each(|blob| self.ask_elsewhere(blob));
        self.notify(marker.route.session, Notice::Adopted(ticket, known_as.0, known_as.1));
        if let Some(step) = marker.step {
            let token = hopstep_protocol::debug::Token { route: marker.route, step };
            let reason = hopstep_protocol::debug::Reason::Into;
            self.halt_attempt(
                owner,
                known_as.0,
                hopstep_protocol::debug::Halt { token, reason, origin: None },
            );
        }
        true
    }

    fn rebind(&mut self, ticket: Ticket, owner: PeerId, known_as: (TaskId, u32)) {
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let old_owner = std::mem::replace(&mut attempt.owner, owner);
        let old_name = std::mem::replace(&mut attempt.known_as, known_as);
        self.cancel_alarm(Alarm::Orphan(ticket));
        // A cancellation that waits for the resume was the old owner's wish, and not the new one's.
        if self.attempt_state(ticket).is_some_and(|state| state.cancelled) {
            self.cancel_alarm(Alarm::Cancel(ticket));
            self.unlist(ticket, old_owner, old_name.0);
            let verdict = Verdict::Failed(Failure::Cancelled, cancelled(old_name.0));
            self.send_verdict(old_owner, old_name, ticket, verdict);
        }
        self.tickets.insert((owner, known_as.0), ticket);
        self.change_attempt(ticket, |state| {
            state.earlier_owners.extend((!state.orphan && !state.cancelled).then_some((old_owner, old_name)));
            (state.orphan, state.cancelled, state.unwanted, state.unreported) = (false, false, false, true);
        });
    }

    pub(super) fn end_adoptions(&mut self, session: PeerId) {
        let kept = self.agent.kept.iter().filter(|(_, kept)| kept.session == session);
        for ticket in kept.map(|(ticket, _)| *ticket).collect::<Vec<_>>() {
            self.take_kept(ticket);
        }
        let stranded = self.objects.iter().filter(|(_, object)| object.stranded && object.outcome.is_none());
        for id in stranded.map(|(id, _)| *id).collect::<Vec<_>>() {
            if !self.awaits_adoption(id) {
                self.resolve(id, lost(id));
            }
        }
    }
}
