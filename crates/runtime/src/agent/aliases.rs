//! The refs of an adopted task, whose owner was lost. They stay pending, and get the values of the retry's.
//!
//! Such an alias lasts only until the real ref is heard of, as its owner may just have been out of touch.

use std::iter::zip;
use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Pace};
use hopstep_protocol::peer::{Abort, Dep, Loan, Run, Standing, Verdict};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket};

use super::Alarm;
use super::adoption::ADOPTION_PATIENCE;
use super::holds::Timed;
use super::state::AttemptRecord;
use crate::executor::Attempt;
use crate::objects::{Object, Waiter, lost};
use crate::owner::{Owned, OwnedState};
use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    /// The refs in the new call become spares for those in the adopted task's arguments.
    pub(super) fn alias_refs(&mut self, ticket: Ticket, run: &Run) {
        let attempt = &self.attempts[&ticket];
        let mut pairs: Vec<_> = zip(attempt.spec.call.args.refs.clone(), &run.spec.call.args.refs).collect();
        for (old, new) in zip(&attempt.deps, &run.deps) {
            if let (Some(old), Dep::Inline(new)) = (old, new) {
                pairs.extend(zip(old.outcome.refs().to_vec(), new.outcome.refs()));
            }
        }
        for (old, &new) in pairs {
            if self.objects.get(&old).is_none_or(|object| object.task.is_some() && !object.has_heirs) {
                continue;
            }
            let is_lost = self.leads_to_lost_ref([old].into_iter());
            if old == new {
                if is_lost || self.is_pending(old) {
                    self.relend(ticket, &[old]);
                }
                continue;
            }
            self.hold(new);
            self.attempts.entry(ticket).and_modify(|attempt| attempt.borrowed.push(new));
            self.change_attempt(ticket, |state| state.ledger.spares.push((old, new)));
            // A ref that works keeps its own value, as others may hold it. The adopter may want to know that value.
            if !is_lost || !self.takes_spare(old) {
                self.fetch(old, None);
            }
        }
    }

    /// Gives a lost ref the value of the retry's, if a task that holds it has been adopted.
    pub(crate) fn takes_spare(&mut self, old: ObjectId) -> bool {
        if self.agent.is_dormant() {
            return false;
        }
        let spare_in = |state: &AttemptRecord| Some(state.ledger.spares.iter().rfind(|it| it.0 == old)?.1);
        let mut holders = self.attempts_where(|state| spare_in(state).is_some());
        let Some(new) = holders.last().and_then(|ticket| spare_in(self.attempt_state(*ticket)?)) else {
            return false;
        };
        // Two retries can adopt each other's tasks. Neither ref would ever have a value, or count as lost.
        if self.is_pending_alias_of(new, old) {
            return false;
        }
        self.end_unaudited_readers(old, self.me);
        holders.retain(|ticket| self.attempts.contains_key(ticket));
        holders.iter().for_each(|ticket| self.note_if_passed_on(*ticket, old));
        let alias = self.revive(old, self.me);
        (alias.standing, alias.debug.handed_out) = (Standing::Alias, true);
        self.repay_lender(old);
        self.hold(new);
        if !self.wait_for(new, Waiter::Alias(old)) {
            self.resolve_alias(old, new);
        }
        for ticket in holders {
            self.change_attempt(ticket, |state| state.ledger.aliases.push((old, new)));
            self.relend(ticket, &[old]);
        }
        true
    }

    fn is_pending_alias_of(&self, alias: ObjectId, of: ObjectId) -> bool {
        let mut waiters = self.objects.get(&of).into_iter().flat_map(|object| &object.waiters);
        waiters
            .any(|it| matches!(*it, Waiter::Alias(id) if id == alias || self.is_pending_alias_of(alias, id)))
    }

    /// A value that comes for a ref that was lent as lost may be an alias's too.
    pub(super) fn may_be_alias(&self, id: ObjectId) -> bool {
        self.objects
            .get(&id)
            .is_some_and(|object| matches!(object.standing, Standing::Lost | Standing::Alias))
    }

    /// Only an adopted attempt may pass an alias on as its own. One that has ended cannot be asked.
    pub(crate) fn is_anothers_alias(&self, old: ObjectId, by: Option<Ticket>) -> bool {
        let attempt = by.and_then(|by| self.attempts.get(&by));
        let is_adopted = |state: &AttemptRecord| state.ledger.spares.iter().any(|it| it.0 == old);
        attempt.is_some_and(|it| !it.debug.0.as_deref().is_some_and(is_adopted))
    }

    /// No audit covers an argument, or unmarked work. These end as if they had read the lost ref.
    ///
    /// An unmarked task goes on if its launcher does, here or at the alias's `lender`, as that answers for it.
    pub(crate) fn end_unaudited_readers(&mut self, old: ObjectId, lender: PeerId) {
        let Some(object) = self.objects.get(&old) else { return };
        let is_unanswered = |it: &Owned| {
            let is_orphan = it.launcher.is_some_and(|by| !self.is_working(by)) && !it.is_inherited();
            is_orphan && it.debug.marker().is_none() && self.leads_to(it.spec.call.refs(), |id, _| id == old)
        };
        let is_stranger = |it: &Attempt| {
            ![self.me, lender].contains(&it.owner)
                && it.debug.0.as_ref().is_none_or(|state| !state.ordered)
                && self.leads_to(it.borrowed.iter().copied(), |id, _| id == old)
        };
        let readers = self.attempts.iter().filter(|(ticket, attempt)| {
            object.waiters.contains(&Waiter::Attempt(**ticket)) || is_stranger(attempt)
        });
        let mut readers: Vec<_> = readers.map(|(ticket, _)| *ticket).collect();
        readers.sort_unstable();
        for task in self.tasks_where(is_unanswered) {
            self.abort_task(task, Abort::Abandoned);
        }
        readers.into_iter().for_each(|ticket| self.give_up(ticket, Some(Verdict::LostRef)));
    }

    /// The lender had the real ref in mind. Who is going to hold it is known only at the end of the turn.
    #[cold]
    pub(crate) fn doubt_readers_of(&mut self, alias: ObjectId) {
        self.cancel_alarm(Alarm::Stranded(alias));
        self.set_alarm(Alarm::Stranded(alias), Duration::ZERO);
    }

    /// Parts an alias from the retry's ref. The spare stays, in case the real ref is lost again.
    fn end_alias(&mut self, old: ObjectId) {
        let is_awaited = |object: &Object| object.waiters.contains(&Waiter::Alias(old));
        if let Some((&new, _)) = self.objects.iter().find(|(_, object)| is_awaited(object)) {
            self.stop_waiting(new, Waiter::Alias(old));
            self.release(new);
        }
        for ticket in self.attempts_where(|state| state.ledger.aliases.iter().any(|it| it.0 == old)) {
            self.change_attempt(ticket, |state| {
                state.ledger.aliases.iter_mut().filter(|it| it.0 == old).for_each(|it| it.1 = old);
            });
        }
    }

    pub(crate) fn resolve_alias(&mut self, old: ObjectId, new: ObjectId) {
        let value = self.hand_out(new);
        self.debugger_stored(new, &value);
        self.resolve(old, value.outcome);
        self.release(new);
    }

    /// Offers the refs afresh to the children that they were passed on to.
    fn relend(&mut self, ticket: Ticket, objects: &[ObjectId]) {
        for task in self.attempts[&ticket].children.clone() {
            let Some((owned, OwnedState::Sent(peer))) =
                self.owned.get(&task).map(|owned| (owned, owned.state))
            else {
                continue;
            };
            let passed: Vec<_> = owned.spec.call.refs().filter(|id| objects.contains(id)).collect();
            if !passed.is_empty() {
                let loans = passed.into_iter().map(|id| self.lend(peer, id)).collect();
                self.tell_agent(peer, AgentMessage::Relend { task, loans });
            }
        }
    }

    pub(super) fn take_relent(&mut self, owner: PeerId, task: TaskId, loans: Vec<Loan>) {
        for &loan in &loans {
            // News of the old owner's loss may not have got here yet. Our own loan, come round, is no such news.
            let old = self
                .objects
                .get_mut(&loan.object)
                .filter(|it| it.outcome.is_none() && it.owner != self.me && loan.owner != self.me);
            old.into_iter().for_each(|object| object.stranded = true);
            // The new owner may have asked here first, and the two would pass its pace round for ever.
            self.objects.entry(loan.object).and_modify(|object| {
                object.waiters.retain(|waiter| !matches!(waiter, Waiter::Borrower(it) if *it == loan.owner));
            });
            self.borrow(owner, loan);
        }
        if let Some(&ticket) = self.tickets.get(&(owner, task)) {
            let objects: Vec<_> = loans.iter().map(|loan| loan.object).collect();
            self.relend(ticket, &objects);
            for id in objects {
                if self.may_be_alias(id) {
                    self.end_unaudited_readers(id, owner);
                }
            }
        }
    }

    /// Whether a ref whose owner is lost should stay pending, as an adoption may give it a value.
    pub(crate) fn awaits_adoption(&mut self, id: ObjectId) -> bool {
        let holds_it = |attempt: &Attempt| attempt.debug.marker().is_some() && attempt.borrowed.contains(&id);
        let awaits =
            !self.agent.sessions.is_empty() && self.attempts.values().any(|attempt| holds_it(attempt));
        self.debugger_revived(id);
        if awaits {
            self.set_object_pace(id, Pace::Stopped);
            self.set_alarm(Alarm::Stranded(id), ADOPTION_PATIENCE);
        }
        awaits
    }

    /// Reading a lost ref ends an attempt, so a paused one does not read it yet. An adoption may still mend the ref.
    pub(crate) fn puts_off_lost_read(&mut self, key: u64) -> bool {
        let Some(request) = self.requests.get_mut(&key) else { return false };
        let is_paused = self.attempts.get(&request.by).is_some_and(|attempt| attempt.debug.is_paused());
        if is_paused && request.blocks {
            let state = request.debug.0.get_or_insert_default();
            if !std::mem::replace(&mut state.put_off, true) {
                state.objects.shift(Pace::Normal, Pace::Stopped);
                self.agent.unsettled.push_back(Timed::Request(key));
            }
        }
        is_paused
    }

    pub(super) fn resume_lost_reads(&mut self, ticket: Ticket) {
        if self.attempts.get(&ticket).is_none_or(|attempt| attempt.waits == 0) {
            return;
        }
        let mut put_off = Vec::new();
        for (key, request) in self.requests.iter_mut().filter(|(_, request)| request.by == ticket) {
            if let Some(state) = request.debug.0.as_mut().filter(|state| state.put_off) {
                state.put_off = false;
                state.objects.shift(Pace::Stopped, Pace::Normal);
                put_off.push(*key);
            }
        }
        for key in put_off {
            self.agent.unsettled.push_back(Timed::Request(key));
            self.try_finish(key);
        }
    }

    /// No adoption is to be expected once nothing waits for one.
    pub(super) fn give_up_on_adoption(&mut self, id: ObjectId) {
        if let Some(alias) = self.objects.get(&id).filter(|object| object.standing == Standing::Alias) {
            self.end_unaudited_readers(id, alias.owner);
        }
        if self.objects.get(&id).is_none_or(|object| !object.stranded || object.outcome.is_some()) {
            return;
        }
        let mut survivors = self.agent.sessions.keys().flat_map(|session| self.survivors(*session));
        if survivors.any(|survivor| survivor.paused) {
            self.set_alarm(Alarm::Stranded(id), ADOPTION_PATIENCE);
        } else {
            self.resolve(id, lost(id));
        }
    }

    /// Only the old owner knew how the object stood, and whether it had been read.
    pub(crate) fn debugger_revived(&mut self, id: ObjectId) {
        if self.objects.get(&id).is_some_and(|object| object.standing == Standing::Alias) {
            self.end_alias(id);
        }
        self.set_object_pace(id, Pace::Normal);
        self.objects.entry(id).and_modify(|object| object.debug.handed_out |= object.stranded);
    }
}
