//! The executor's side of adoption: telling the session an orphan's key, and handing the orphan to a new launch.
//!
//! Invariant: an attempt answers to one launch at a time. It changes hands in one step, and only while its inputs
//! are still those of the key that the session compared. So nothing is left to check when it ends.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::{Adoption, AgentMessage, Elapsed, Halt, LaunchNotice, Reason, Token};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::{Failure, ObjectId, Outcome, PeerId, TaskId, Ticket};

use super::Alarm;
use super::keys::{Digests, Inputs};
use super::pace::ZERO;
use super::renaming::rename_in;
use crate::executor::{outcomes_of, refs_in};
use crate::objects::lost_text;
use crate::owner::cancelled;
use crate::{Host, Runtime};

/// How long an orphan that is no longer paused, or its result, waits to be adopted.
pub const ADOPTION_PATIENCE: Duration = Duration::from_secs(60);
/// A result that was probably delivered is kept only if it and its inputs are this small.
const KEPT_BYTES: usize = 4 << 20;
/// Values that come within this time make one new key.
const KEY_DELAY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Adoptions {
    kept: BTreeMap<Ticket, Kept>,
    watched: BTreeMap<Ticket, Watched>,
    pub digests: Digests,
}

/// The verdict of an attempt that was paused lately, in case its owner turns out to have been lost.
struct Kept {
    session: PeerId,
    /// It has gone to the attempt's owner too.
    was_sent: bool,
    verdict: Verdict,
    inputs: Inputs,
    took: Elapsed,
}

/// The last key that the session was sent.
struct Watched {
    session: PeerId,
    version: u64,
    /// `None` once the attempt has ended.
    inputs: Option<Inputs>,
}

impl Adoptions {
    /// The session then counts on hearing of an adoption or an end, and a launch may wait for that.
    pub fn is_watched_by(&self, session: PeerId) -> bool {
        self.watched.values().any(|watched| watched.session == session)
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty() && self.watched.is_empty()
    }
}

/// For an owner in work that a retry has replaced. Whatever reads this ends too.
pub(super) fn replaced(task: TaskId) -> Verdict {
    Verdict::Failed(Failure::Lost, lost_text(task.result(0)))
}

impl<H: Host> Runtime<H> {
    pub(super) fn watch_orphan(&mut self, session: PeerId, ticket: Ticket, was_lost: bool) {
        if !was_lost && self.agent.adoptions.kept.get(&ticket).is_some_and(|kept| kept.was_sent) {
            self.drop_kept(ticket);
        }
        self.send_orphan_key(session, ticket);
    }

    fn send_orphan_key(&mut self, session: PeerId, ticket: Ticket) {
        let is_running =
            self.is_working(ticket) && self.route_of(ticket).is_some_and(|it| it.session == session);
        let is_running = is_running && !self.agent.adoptions.kept.contains_key(&ticket);
        let inputs = if is_running { self.inputs_of_attempt(ticket) } else { None };
        let Adoptions { kept, digests, .. } = &mut self.agent.adoptions;
        let kept = kept.get(&ticket).filter(|kept| kept.session == session);
        let Some(key) = kept.map(|kept| &kept.inputs).or(inputs.as_ref()).map(|inputs| inputs.key(digests))
        else {
            return self.tell_launch(session, LaunchNotice::Over(ticket));
        };
        inputs.iter().for_each(|inputs| self.fetch_inputs(inputs));
        let (version, is_running) = (self.next_serial(), inputs.is_some());
        self.agent.adoptions.watched.insert(ticket, Watched { session, version, inputs });
        self.tell_launch(session, LaunchNotice::OrphanKey { ticket, version, key, is_running });
    }

    /// Says whether a watched attempt has a new key, or is over.
    fn renews_orphan_key(&mut self, ticket: Ticket) -> bool {
        let Some(Watched { session, inputs: Some(sent), .. }) = self.agent.adoptions.watched.get(&ticket)
        else {
            return false;
        };
        let is_news = self.inputs_of_attempt(ticket).is_none_or(|inputs| !inputs.is_same(sent));
        if is_news {
            self.send_orphan_key(*session, ticket);
        }
        is_news
    }

    /// A paused task's node keeps the values that its refs lead to, as their owner may be lost before it resumes.
    pub(super) fn keep_values_of(&mut self, ticket: Ticket) {
        self.inputs_of_attempt(ticket).into_iter().for_each(|inputs| self.fetch_inputs(&inputs));
    }

    pub(crate) fn debugger_key_changed(&mut self) {
        self.set_alarm(Alarm::Keys, KEY_DELAY);
    }

    pub(super) fn renew_keys(&mut self) {
        self.attempts_where(|state| !state.pauses.is_empty())
            .into_iter()
            .for_each(|it| self.keep_values_of(it));
        for ticket in self.agent.adoptions.watched.keys().copied().collect::<Vec<_>>() {
            self.renews_orphan_key(ticket);
        }
        self.renew_launch_keys();
    }

    /// Keeps a verdict that a retry may yet want, and gives the one that is to be sent now.
    pub(super) fn keep_for_adoption(&mut self, ticket: Ticket, verdict: Option<Verdict>) -> Option<Verdict> {
        let (attempt, Some(state)) = (&self.attempts[&ticket], self.attempt_state(ticket)) else {
            return verdict;
        };
        let (is_orphan, is_unwanted, session) = (state.orphan, state.unwanted, attempt.debug.session());
        let as_cancelled = || Verdict::Failed(Failure::Cancelled, cancelled(attempt.known_as.0));
        let verdict = state.cancelled.then(as_cancelled).or(verdict);
        if let (Some(session), Some(result @ (Verdict::Returned(_) | Verdict::Raised { retry: false, .. }))) =
            (session, &verdict)
        {
            self.end_replay(ticket);
            let inputs =
                (self.may_be_adopted(ticket) && !is_unwanted).then(|| self.inputs_of_attempt(ticket));
            // The refs in a result pass to one heir.
            let can_be_copied = |inputs: &Inputs| {
                let size = inputs.size() + outcomes_of(result).iter().map(Outcome::size).sum::<usize>();
                size <= KEPT_BYTES && refs_in(result).next().is_none()
            };
            if let Some(inputs) = inputs.flatten().filter(|inputs| is_orphan || can_be_copied(inputs)) {
                refs_in(result).for_each(|id| self.hold(id));
                let took = self.head_start(ticket);
                let kept = Kept { session, was_sent: !is_orphan, verdict: result.clone(), inputs, took };
                self.agent.adoptions.kept.insert(ticket, kept);
                self.set_alarm(Alarm::Kept(ticket), ADOPTION_PATIENCE);
            }
        }
        match self.agent.adoptions.watched.get(&ticket).map(|watched| watched.session) {
            Some(session) if self.agent.adoptions.kept.contains_key(&ticket) => {
                self.send_orphan_key(session, ticket)
            }
            _ => self.end_watch(ticket, LaunchNotice::Over),
        }
        verdict.filter(|_| !is_orphan)
    }

    fn end_watch(&mut self, ticket: Ticket, notice: fn(Ticket) -> LaunchNotice) {
        if let Some(watched) = self.agent.adoptions.watched.remove(&ticket) {
            self.tell_launch(watched.session, notice(ticket));
        }
    }

    /// The verdict's refs last to the end of the turn.
    fn take_kept(&mut self, ticket: Ticket) -> Option<Kept> {
        let kept = self.agent.adoptions.kept.remove(&ticket)?;
        self.cancel_alarm(Alarm::Kept(ticket));
        self.release_all(refs_in(&kept.verdict));
        Some(kept)
    }

    pub(super) fn drop_kept(&mut self, ticket: Ticket) {
        if self.take_kept(ticket).is_some() {
            self.end_watch(ticket, LaunchNotice::Over);
        }
    }

    pub(super) fn adopt(&mut self, owner: PeerId, adoption: Adoption) {
        let Adoption { ticket, version, task, attempt, ref renames, ref loans, step } = adoption;
        loans.iter().for_each(|loan| self.borrow(owner, *loan));
        let is_current = self.agent.adoptions.watched.get(&ticket).is_some_and(|it| it.version == version);
        let (verdict, by) = match self.agent.adoptions.kept.contains_key(&ticket) {
            _ if !is_current || self.renews_orphan_key(ticket) => (Verdict::Bounced(None), None),
            true => self.adopt_verdict(owner, &adoption),
            false => {
                self.renew(ticket, ZERO);
                let by = self.head_start(ticket);
                self.tell_agent(owner, AgentMessage::HeadStart { task, by });
                let used = self.inputs_of_attempt(ticket).map(|inputs| inputs.used).unwrap_or_default();
                self.tell_reads(owner, &adoption, &used);
                self.change_hands(ticket, owner, (task, attempt));
                self.give_refs(ticket, renames);
                if let (Some(step), Some(route)) = (step, self.route_of(ticket)) {
                    let halt = Halt { token: Token { route, step }, reason: Reason::Into, origin: None };
                    self.halt_attempt(owner, task, halt);
                }
                return;
            }
        };
        by.into_iter().for_each(|by| self.tell_agent(owner, AgentMessage::HeadStart { task, by }));
        self.send_verdict(owner, (task, attempt), ticket, verdict);
    }

    /// Gives the verdict for the adopter, and how long it took to reach.
    fn adopt_verdict(
        &mut self,
        owner: PeerId,
        adoption @ Adoption { ticket, renames, .. }: &Adoption,
    ) -> (Verdict, Option<Elapsed>) {
        if let Some(Kept { mut verdict, took, inputs, .. }) = self.take_kept(*ticket) {
            let outcomes = match &mut verdict {
                Verdict::Returned(outcomes) => &mut outcomes[..],
                Verdict::Raised { error, .. } => std::slice::from_mut(error),
                _ => &mut [],
            };
            for outcome in outcomes {
                if let Outcome::Value(value) | Outcome::Raised(value) = outcome {
                    rename_in(value, renames);
                }
            }
            if !self.leads_to_lost_ref(refs_in(&verdict)) {
                self.tell_reads(owner, adoption, &inputs.used);
                self.end_watch(*ticket, LaunchNotice::Adopted);
                return (verdict, Some(took));
            }
        }
        self.end_watch(*ticket, LaunchNotice::Over);
        (Verdict::Bounced(None), None)
    }

    /// A `follow` of one of the adopter's refs must not take a later reader for the first.
    fn tell_reads(&mut self, owner: PeerId, Adoption { task, renames, .. }: &Adoption, used: &[ObjectId]) {
        let refs =
            used.iter().filter_map(|old| renames.get(old).filter(|new| *new != old)).copied().collect();
        self.tell_agent(owner, AgentMessage::AdoptedReads { task: *task, refs });
    }

    fn change_hands(&mut self, ticket: Ticket, owner: PeerId, known_as: (TaskId, u32)) {
        debug_assert!(self.is_working(ticket), "a watch ends with its attempt");
        self.end_watch(ticket, LaunchNotice::Adopted);
        let is_orphan = self.attempt_state(ticket).is_some_and(|state| state.orphan);
        let Some(attempt) = self.attempts.get_mut(&ticket) else { return };
        let old_owner = std::mem::replace(&mut attempt.owner, owner);
        let old_name = std::mem::replace(&mut attempt.known_as, known_as);
        self.unlist(ticket, old_owner, old_name.0);
        self.attempts.list(ticket, owner, known_as.0);
        // An earlier owner of the same task has been evicted, or has given up on this attempt.
        if !is_orphan && old_name.0 != known_as.0 {
            self.send_verdict(old_owner, old_name, ticket, replaced(old_name.0));
        }
        // A cancellation that waits for the resume was the old owner's wish.
        [Alarm::Orphan(ticket), Alarm::Cancel(ticket)].into_iter().for_each(|alarm| self.cancel_alarm(alarm));
        self.change_attempt(ticket, |state| {
            (state.orphan, state.cancelled, state.unwanted, state.unreported) = (false, false, false, true);
        });
    }

    pub(super) fn end_adoptions(&mut self, session: PeerId) {
        self.agent.adoptions.watched.retain(|_, watched| watched.session != session);
        let kept = self.agent.adoptions.kept.iter().filter(|(_, kept)| kept.session == session);
        for ticket in kept.map(|(ticket, _)| *ticket).collect::<Vec<_>>() {
            self.take_kept(ticket);
        }
    }
}
