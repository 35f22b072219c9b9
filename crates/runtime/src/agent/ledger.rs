//! What a marked attempt has read through the refs that it was given. It tells its owner just before its verdict.

use hopstep_protocol::debug::{AgentMessage, Reading, Readings};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::{ObjectId, Outcome, PeerId, TaskId, Ticket};
use rustc_hash::{FxHashMap, FxHashSet};

use super::places::digest_of_value;
use crate::executor::refs_in;
use crate::objects::{Waiter, is_lost};
use crate::{Host, Runtime};

#[derive(Default)]
pub struct Ledger {
    /// The refs in its arguments, and those found inside them. Any other is its own, and is adopted with it.
    given: FxHashSet<ObjectId>,
    read: FxHashSet<(ObjectId, Reading)>,
    /// Each ref in its arguments with an adopter's, which stands in if the old one is lost.
    pub spares: Vec<(ObjectId, ObjectId)>,
    /// The spares that have stood in. A ref is paired with itself if it was read as some other alias.
    pub aliases: Vec<(ObjectId, ObjectId)>,
    /// Refs that a running child had before their aliases came, so it may have read their old values.
    passed_on: Vec<ObjectId>,
}

pub(super) fn reading_of(outcome: Option<&Outcome>) -> Reading {
    match outcome {
        Some(Outcome::Value(value)) => {
            Reading::Value { digest: digest_of_value(value), refs: value.refs.clone() }
        }
        // Its type and its message come first. The rest names tasks and machines.
        Some(Outcome::Raised(error)) => {
            Reading::Raised(hopstep_pickled::digest_of_first_arguments(&error.bytes, 2))
        }
        Some(outcome @ Outcome::Failed(failure, _)) if !is_lost(outcome) => Reading::Failed(*failure),
        _ => Reading::Unknown,
    }
}

pub(super) fn refs_of(reading: &Reading) -> &[ObjectId] {
    if let Reading::Value { refs, .. } = reading { refs } else { &[] }
}

impl Ledger {
    fn enter(&mut self, read: Vec<(ObjectId, Reading)>) {
        let mut by_ref = group(read);
        let mut unvisited: Vec<_> = by_ref.keys().copied().filter(|id| self.given.contains(id)).collect();
        while let Some(id) = unvisited.pop() {
            for reading in by_ref.remove(&id).unwrap_or_default() {
                if let Reading::Value { refs, .. } = &reading {
                    self.given.extend(refs);
                    unvisited.extend(refs);
                }
                self.read.insert((id, reading));
            }
        }
    }
}

pub(super) fn group(
    read: impl IntoIterator<Item = (ObjectId, Reading)>,
) -> FxHashMap<ObjectId, Vec<Reading>> {
    let mut by_ref: FxHashMap<_, Vec<_>> = FxHashMap::default();
    read.into_iter().for_each(|(id, reading)| by_ref.entry(id).or_default().push(reading));
    by_ref
}

impl<H: Host> Runtime<H> {
    /// The ledger of an attempt that is or was marked, and is still at work.
    fn ledger(&mut self, ticket: Option<Ticket>) -> Option<&mut Ledger> {
        let attempt = self.attempts.get_mut(&ticket.filter(|ticket| *ticket != Ticket::CLIENT)?)?;
        let is_new = attempt.debug.0.as_ref().filter(|state| state.ordered)?.ledger.given.is_empty();
        let given: Vec<_> = attempt.given_refs().take_while(|_| is_new).collect();
        let ledger = &mut attempt.debug.0.as_mut().filter(|_| !attempt.given_up)?.ledger;
        ledger.given.extend(given);
        Some(ledger)
    }

    fn read_now(&self, objects: impl IntoIterator<Item = ObjectId>) -> Vec<(ObjectId, Reading)> {
        objects.into_iter().map(|id| (id, reading_of(self.outcome(id)))).collect()
    }

    pub(super) fn note_readings(&mut self, by: Ticket, objects: &[ObjectId]) {
        let Some(ledger) = self.ledger(Some(by)) else { return };
        let given: Vec<_> = objects.iter().copied().filter(|id| ledger.given.contains(id)).collect();
        self.enter_readings(by, self.read_now(given));
    }

    /// Any attempt on a node can meet an alias there, and not only the one that was adopted.
    pub(super) fn enter_readings(&mut self, by: Ticket, read: Vec<(ObjectId, Reading)>) {
        let doubted = read.iter().filter(|(id, it)| *it != Reading::Unknown && self.may_be_alias(*id));
        let doubted: Vec<_> = doubted.map(|(id, _)| *id).collect();
        let Some(ledger) = self.ledger(Some(by)) else { return };
        for id in doubted {
            if ledger.aliases.iter().all(|(old, _)| *old != id) {
                ledger.aliases.push((id, id));
            }
        }
        ledger.enter(read);
    }

    /// A task reads its arguments. One that is launched after a detach does not say what else it reads.
    pub(super) fn note_arguments(&mut self, task: TaskId) {
        let owned = &self.owned[&task];
        let (by, spec, is_marked) = (owned.launcher, owned.spec.clone(), owned.debug.marker().is_some());
        let read = match by.filter(|by| self.is_working(*by)) {
            Some(by) if is_marked => return self.note_readings(by, &spec.call.deps),
            Some(by) => self.read_through(by, spec.call.refs()),
            None if is_marked => self.read_now(spec.call.deps.iter().copied()),
            None => return,
        };
        self.pass_readings_up(task, read);
    }

    /// Every given ref that these lead to, through values and pending calls.
    fn read_through(&mut self, by: Ticket, refs: impl Iterator<Item = ObjectId>) -> Vec<(ObjectId, Reading)> {
        let has_refs = self.ledger(Some(by)).is_some_and(|ledger| !ledger.given.is_empty());
        let Some(state) = self.attempt_state(by).filter(|_| has_refs) else { return Vec::new() };
        let mut unvisited: Vec<_> = refs.map(|id| (id, false)).collect();
        let (mut seen, mut found) = (FxHashSet::default(), Vec::new());
        while let Some((id, is_inside_given)) = unvisited.pop() {
            let is_given = is_inside_given || state.ledger.given.contains(&id);
            if seen.insert((id, is_given)) {
                let pending = self.objects.get(&id).and_then(|object| self.owned.get(&object.task?));
                unvisited.extend(pending.iter().flat_map(|it| it.spec.call.refs()).map(|id| (id, false)));
                unvisited
                    .extend(self.outcome(id).into_iter().flat_map(Outcome::refs).map(|id| (*id, is_given)));
                found.extend(is_given.then_some(id));
            }
        }
        self.read_now(found)
    }

    /// What a task has read counts for its launcher or, if that has returned its ref, for the heir's.
    pub(super) fn pass_readings_up(&mut self, task: TaskId, read: Vec<(ObjectId, Reading)>) {
        let Some(owned) = self.owned.get(&task).filter(|_| !read.is_empty()) else { return };
        if let Some(by) = owned.launcher.filter(|by| self.ledger(Some(*by)).is_some()) {
            return self.enter_readings(by, read);
        }
        let owned = &self.owned[&task];
        let results = owned.spec.call.results().filter_map(|id| self.objects.get(&id));
        let heirs = results.flat_map(|object| &object.waiters).filter(|it| matches!(it, Waiter::Heir(_)));
        let (attempt, mut heirs): (_, Vec<_>) = (owned.attempt, heirs.filter_map(|it| it.peer()).collect());
        heirs.sort_unstable();
        heirs.dedup();
        for heir in heirs {
            let readings = Readings { read: read.clone(), ..Readings::default() };
            self.tell_readings(heir, (task, attempt), readings);
        }
    }

    pub(super) fn note_if_passed_on(&mut self, by: Ticket, old: ObjectId) {
        let children = self.attempts[&by].children.iter().filter_map(|child| self.owned.get(child));
        let sent = children.filter(|child| child.peer().is_some());
        let refs: Vec<_> = sent.flat_map(|child| child.spec.call.refs()).collect();
        if self.read_through(by, refs.into_iter()).iter().any(|(id, _)| *id == old) {
            self.change_attempt(by, |state| state.ledger.passed_on.push(old));
        }
    }

    pub(super) fn close_ledger(&mut self, ticket: Ticket, verdict: Option<&Verdict>) -> Readings {
        let Some(verdict @ (Verdict::Returned(_) | Verdict::Raised { .. })) = verdict else {
            return Readings::default();
        };
        let Some(ledger) = self.ledger(Some(ticket)) else { return Readings::default() };
        let (mut aliases, passed_on) = (ledger.aliases.clone(), ledger.passed_on.clone());
        let own: Vec<_> = refs_in(verdict).filter(|id| !ledger.given.contains(id)).collect();
        let (unknown, mut read): (Vec<_>, _) = ledger.read.drain().partition(|it| it.1 == Reading::Unknown);
        read.extend(self.read_through(ticket, unknown.into_iter().map(|(id, _)| id)));
        let mut returned = self.read_through(ticket, own.iter().copied());
        // A child that outlives the attempt says what it has read too late for the audit.
        for (id, reading) in returned.iter_mut().filter(|(id, _)| passed_on.contains(id)) {
            *reading = Reading::Unknown;
            aliases.iter_mut().filter(|it| it.0 == *id).for_each(|it| it.1 = *id);
        }
        let gives_back = own.len() < refs_in(verdict).count();
        Readings { given: self.attempts[&ticket].given_refs().collect(), read, gives_back, returned, aliases }
    }

    pub(super) fn tell_readings(&mut self, to: PeerId, (task, attempt): (TaskId, u32), readings: Readings) {
        if readings.gives_back || !readings.read.is_empty() || !readings.returned.is_empty() {
            self.tell_agent(to, AgentMessage::Read { task, attempt, readings });
        }
    }
}
