//! An adopted attempt's result counts only if it rests on the values that a new attempt would have read.
//!
//! Its old refs may have other values than the retry's, and those may not exist yet when it is adopted. So an adopter
//! takes the attempt's ledger, waits for the same refs of its own call, as the task would have, and runs the task
//! again if one differs.

use std::iter::zip;
use std::mem::replace;

use aho_corasick::AhoCorasick;
use hopstep_protocol::debug::{Hold, Reading, Readings};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::{Failure, ObjectId, Outcome, PeerId, TaskId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::ledger::{group, reading_of, refs_of};
use crate::executor::refs_in;
use crate::objects::Waiter;
use crate::owner::{Mishap, Owned, OwnedState};
use crate::{Host, Runtime};

pub struct Audit {
    executor: PeerId,
    /// Pairs of an old ref and the new call's.
    unchecked: Vec<(ObjectId, ObjectId)>,
    checked: FxHashSet<(ObjectId, ObjectId)>,
    successors: FxHashMap<ObjectId, ObjectId>,
    readings: FxHashMap<ObjectId, Vec<Reading>>,
    aliases: Vec<(ObjectId, ObjectId)>,
    /// It holds the refs inside it.
    verdict: Option<Verdict>,
}

/// An attempt can come back to its first owner, after a lost channel has given its refs another adopter's values.
fn may_differ(old: ObjectId, new: ObjectId, aliases: &[(ObjectId, ObjectId)]) -> bool {
    old != new || aliases.iter().any(|(aliased, _)| *aliased == old)
}

fn rename_refs(verdict: &mut Verdict, successors: &FxHashMap<ObjectId, ObjectId>) {
    let outcomes = match verdict {
        Verdict::Returned(outcomes) => &mut outcomes[..],
        Verdict::Raised { error, .. } => std::slice::from_mut(error),
        _ => return,
    };
    for outcome in outcomes {
        let (Outcome::Value(value) | Outcome::Raised(value)) = outcome else { continue };
        let renamed = value.refs.iter().filter_map(|old| Some((*old, *successors.get(old)?)));
        let renamed =
            renamed.filter(|(old, new)| old != new).map(|(old, new)| (old.0.to_bytes(), new.0.to_bytes()));
        let (old, new): (Vec<_>, Vec<_>) = renamed.unzip();
        if old.is_empty() {
            continue;
        }
        let search = AhoCorasick::new(old).expect("a message has too few refs to reach the search's limits");
        value.bytes = search.replace_all_bytes(&value.bytes, &new).into();
        value.refs.iter_mut().for_each(|id| *id = successors.get(id).copied().unwrap_or(*id));
    }
}

impl Audit {
    /// Whether the old ref's readings agree with the new one's outcome. The refs inside are checked later.
    fn agrees(&mut self, old: ObjectId, new: &Reading) -> bool {
        self.readings[&old].iter().all(|old| match (old, new) {
            (Reading::Value { digest, refs }, Reading::Value { digest: other, refs: new_refs }) => {
                self.unchecked.extend(zip(refs.iter().copied(), new_refs.iter().copied()));
                digest == other
            }
            _ => *new != Reading::Unknown && old == new,
        })
    }
}

impl<H: Host> Runtime<H> {
    /// For a task that no longer waits for a ref. True if it has run already, and only its audit was waiting.
    #[cold]
    pub(crate) fn debugger_unblocked(&mut self, task: TaskId) -> bool {
        if self.owned.get(&task).is_none_or(|owned| owned.state != OwnedState::Ready) {
            return false;
        }
        self.note_arguments(task);
        self.resumes_audit(task)
    }

    pub(super) fn take_readings(&mut self, from: PeerId, task: TaskId, attempt: u32, readings: Readings) {
        let is_current = |it: &Owned| it.peer() == Some(from) && (it.is_inherited() || it.attempt == attempt);
        let Some(owned) = self.owned.get(&task).filter(|owned| is_current(owned)) else { return };
        let pairs = zip(readings.given, self.refs_inside(&owned.spec.call));
        // An alias can be inside the value of a ref that has none.
        let unchecked: Vec<_> =
            pairs.filter(|(old, new)| old != new || !readings.aliases.is_empty()).collect();
        if !unchecked.is_empty() {
            let by_ref = group(readings.read.iter().cloned().chain(readings.returned));
            let ((checked, successors), aliases) = (Default::default(), readings.aliases);
            let audit = Audit {
                executor: from,
                unchecked,
                checked,
                successors,
                readings: by_ref,
                aliases,
                verdict: None,
            };
            self.change_task(task, |state| state.audit = Some(Box::new(audit)));
        }
        self.pass_readings_up(task, readings.read);
    }

    /// Gives the verdict back, unless it has to be checked first.
    #[cold]
    pub(crate) fn unless_audited(&mut self, task: TaskId, verdict: Verdict) -> Option<Verdict> {
        let is_result = matches!(verdict, Verdict::Returned(_) | Verdict::Raised { .. });
        let Some(mut audit) = self.take_audit(task).filter(|_| is_result) else { return Some(verdict) };
        refs_in(&verdict).for_each(|id| self.hold(id));
        audit.verdict = Some(verdict);
        self.change_task(task, |state| (state.audit, state.reported) = (Some(audit), Hold::default()));
        self.resumes_audit(task);
        None
    }

    fn take_audit(&mut self, task: TaskId) -> Option<Box<Audit>> {
        self.owned.get_mut(&task)?.debug.state.as_mut()?.audit.take()
    }

    fn resumes_audit(&mut self, task: TaskId) -> bool {
        let Some(mut audit) = self.take_audit(task).filter(|it| it.verdict.is_some()) else { return false };
        let (mut is_sound, mut is_same_ref) = (true, false);
        while let Some((old, new)) = audit.unchecked.pop().filter(|_| is_sound) {
            audit.successors.insert(old, new);
            let is_doubted = may_differ(old, new, &audit.aliases);
            let Some(readings) = audit.readings.get_mut(&old) else { continue };
            if !is_doubted {
                if audit.checked.insert((old, new)) {
                    audit.unchecked.extend(readings.iter().flat_map(refs_of).map(|id| (*id, *id)));
                }
                continue;
            }
            if old != new && audit.aliases.contains(&(old, new)) {
                readings.retain(|reading| *reading != Reading::Unknown);
            }
            let is_comparable = !readings.contains(&Reading::Unknown);
            if !readings.is_empty() && is_comparable && self.wait_for(new, Waiter::Task(task)) {
                audit.unchecked.push((old, new));
                self.owned.entry(task).and_modify(|owned| owned.state = OwnedState::Needs(1));
                self.change_task(task, |state| state.audit = Some(audit));
                return true;
            }
            if audit.checked.insert((old, new)) {
                let reading = reading_of(self.outcome(new));
                (is_sound, is_same_ref) = (audit.agrees(old, &reading), old == new);
                self.pass_readings_up(task, vec![(new, reading)]);
            }
        }
        self.owned.entry(task).and_modify(|owned| owned.state = OwnedState::Sent(audit.executor));
        let Some(mut verdict) = audit.verdict else { return true };
        self.release_all(refs_in(&verdict));
        if is_sound {
            rename_refs(&mut verdict, &audit.successors);
            self.act_on_verdict(audit.executor, task, verdict);
        } else if is_same_ref
            && self.owned.get_mut(&task).is_some_and(|it| replace(&mut it.has_met_alias, true))
        {
            // Our loan has not replaced the alias, so a further free attempt would meet it too.
            self.act_on_verdict(audit.executor, task, Verdict::LostRef);
        } else {
            let why =
                format!("task {task} was adopted, but its caller's retry gave other values to its refs");
            self.retry_or_fail(task, Mishap::Outdated, Outcome::Failed(Failure::Crashed, why));
        }
        true
    }

    pub(super) fn drop_audit(&mut self, audit: Option<&Audit>) {
        self.release_all(audit.and_then(|audit| audit.verdict.as_ref()).into_iter().flat_map(refs_in));
    }
}
