//! What a retry's launches, the session and the nodes of orphans say to each other.
//!
//! An *orphan* is an attempt that is or was paused, or is above one that is, and whose caller has been replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{AttemptAt, Deeds, StepId, Who};
use crate::peer::Loan;
use crate::{JobId, ObjectId, Origin, PeerId, TaskId, Ticket};

/// How a launch differs from its siblings. It decides who waits, and never who gets a result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Which of its parent's launches it is, from 1, or 0 if that is not known.
    pub turn: u32,
    /// Of its function's name and its arguments, whichever refs they hold.
    pub digest: u64,
    /// Of its function's name, the bytes of its arguments and the values of their refs, or 0 if those were not at hand.
    pub exact: u64,
    /// The same from only the ends of long pickles: without its refs' values, and with the first few of them or else 0.
    pub samples: [u64; 2],
    /// Two digests of each of the parent's earlier launches, back to its last `LaunchNotice::Launched`.
    pub earlier: Arc<[u64]>,
    /// Its parent had ended when an attach found it, so nothing has confirmed that the attempts above it still count.
    pub is_parentless: bool,
    pub strays: Vec<Stray>,
    /// Only for an actor's instance, as the ancestor of a task. Its restart replaces none of its tasks.
    pub serves: Option<Served>,
    /// Only for an ancestor at or below a retry: what it had done by the launch, if that may have reset any state.
    pub resets: Option<Arc<Deeds>>,
}

/// The attempts for whose sake an actor has launched a task, outermost first: its callers, and the call or the
/// constructor. A retry of one may launch that task again.
pub type Served = Arc<[(TaskId, u32)]>;

/// Another attempt of the task, which its owner has given up without knowing that its node has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stray {
    pub owner: PeerId,
    pub node: PeerId,
    pub task: TaskId,
    pub attempt: u32,
}

/// All that a call's result can depend on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CallKey {
    /// Of the code, the function's pickle, the options and the arguments. A ref counts by its index in `refs`.
    pub digest: [u8; 32],
    /// The refs that the task gets as refs.
    pub refs: Vec<ObjectId>,
    /// Each ref that those lead to, unless it has no value yet and nothing depends on what that will be.
    pub values: BTreeMap<ObjectId, RefValue>,
    /// Those that the task may have hashed. A set's order goes by that.
    pub hashed: BTreeSet<ObjectId>,
    /// A very large value is still being hashed, so a later key will tell.
    pub is_partial: bool,
    /// An orphan's, so far.
    pub deeds: Deeds,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefValue {
    Known {
        digest: [u8; 32],
        refs: Vec<ObjectId>,
    },
    /// It is equal only to the same ref.
    Unknown,
}

/// How much of a ref's id a task's code has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Look {
    Hash,
    /// As text or bytes.
    Id,
}

/// Each of an orphan's refs, and the one that a launch has in its place.
pub type Renames = BTreeMap<ObjectId, ObjectId>;

#[derive(Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal(Renames),
    /// It turns on refs of the launch that have no values yet.
    Pending,
    Different,
}

impl CallKey {
    /// Whether the orphan with this key has done nothing but what the `launch` would do.
    pub fn compare(&self, launch: &Self) -> Comparison {
        let (mut renames, mut is_pending) = (Renames::new(), false);
        if self.is_partial || launch.is_partial {
            return Comparison::Pending;
        }
        if self.digest != launch.digest || self.refs.len() != launch.refs.len() {
            return Comparison::Different;
        }
        let mut unvisited: Vec<_> = self.refs.iter().zip(&launch.refs).collect();
        while let Some((old, new)) = unvisited.pop() {
            match (renames.insert(*old, *new), self.values.get(old), launch.values.get(new)) {
                (Some(earlier), ..) if earlier != *new => return Comparison::Different,
                _ if self.hashed.contains(old) && old.0.place() != new.0.place() => {
                    return Comparison::Different;
                }
                (Some(_), ..) | (_, None, _) => {}
                _ if old == new => {}
                (_, Some(RefValue::Known { .. }), None) => is_pending = true,
                (
                    _,
                    Some(RefValue::Known { digest, refs }),
                    Some(RefValue::Known { digest: same, refs: new }),
                ) if digest == same && refs.len() == new.len() => unvisited.extend(refs.iter().zip(new)),
                _ => return Comparison::Different,
            }
        }
        // Refs that the task can tell apart must stay apart.
        let new: BTreeSet<_> = renames.values().collect();
        if new.len() < renames.len() || renames.iter().any(|(old, its)| old != its && new.contains(old)) {
            return Comparison::Different;
        }
        if is_pending { Comparison::Pending } else { Comparison::Equal(renames) }
    }
}

/// For a saved job that a task submitted: the attempts from the top of that task's job down to the task, and
/// before those the same for that job.
pub type Submitters = Arc<[Vec<Who>]>;

/// Every retry above a call in its job, with its task and depth. Empty if some are not known.
pub type RetriesAbove = Vec<(AttemptAt, TaskId, u32)>;

pub fn retries_above(origin: Option<&Origin>) -> RetriesAbove {
    let retries = origin.and_then(Origin::all_retries_in_job).into_iter().flatten();
    retries.map(|it| (AttemptAt { peer: it.attempt.0, ticket: it.attempt.1 }, it.task, it.depth)).collect()
}

/// What every call carries of the tasks above it, so that it is known of those that had ended before an attach.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Descent {
    pub depth: u32,
    pub launchers: crate::Lineage,
    pub origin: Option<Arc<Origin>>,
}

impl Descent {
    /// Whether one of the retries above another call of the job may have replaced an attempt above this one.
    pub fn may_be_replaced_by(&self, retries: &RetriesAbove) -> bool {
        let own = || self.origin.iter().flat_map(|it| it.retries());
        let replaces = |&(at, task, depth): &(AttemptAt, TaskId, u32)| {
            (depth == 0 || self.launchers.may_have(self.depth, task, depth))
                && own().all(|it| it.attempt != (at.peer, at.ticket))
        };
        retries.is_empty() || retries.iter().any(replaces)
    }
}

/// A retry or work below one, by as much as shows whether it may repeat a task whose ancestors are not known.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rival {
    pub job: JobId,
    pub depth: u32,
    pub function: String,
    /// As `Spec::callers`.
    pub callers: u32,
    /// As `Who::retry_above`.
    pub retry_above: Option<AttemptAt>,
    pub retries: RetriesAbove,
    /// Its task and attempt, if it is itself a retry that did not ask the session.
    pub retry: Option<(TaskId, u32)>,
}

/// A paused task at or below a retry, by as much as a node can tell of what may repeat it. The fields are as in `Who`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sole {
    pub job: JobId,
    pub depth: u32,
    pub callers: u32,
    pub function: String,
    /// A copy has another, unless it is an earlier attempt of `retry`.
    pub retry_above: Option<AttemptAt>,
    /// Its task and attempt, if an earlier one may still be running.
    pub retry: Option<(TaskId, u32)>,
}

/// An attempt that may be a copy of a paused task, and cannot stand still.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restless {
    pub task: TaskId,
    pub job: JobId,
    pub depth: u32,
    pub function: String,
    /// The pauses in other jobs that it repeats.
    pub pauses: BTreeSet<AttemptAt>,
}

/// A task that waits at its owner for a `Clearance`, or an attempt that waits for `RunOn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    pub job: JobId,
    /// Outermost first, and then the attempt that is to be made.
    pub chain: Vec<Who>,
    pub submitters: Submitters,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Clearance {
    Run {
        /// It stands for a caught task, and so is debugged.
        is_caught: bool,
        /// The version of the `Config` that names it as replaying, or 0.
        version: u64,
    },
    Adopt {
        at: AttemptAt,
        /// The orphan's `OrphanKey` that was compared.
        version: u64,
        renames: Renames,
        is_caught: bool,
        /// The orphan is paused, or above a pause.
        is_paused: bool,
    },
    /// A task above it has been replaced.
    Abandon,
}

/// From a launch's owner to an orphan's node, in place of `Run`. Answered by `Done`, as a bounce if it is too late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Adoption {
    pub ticket: Ticket,
    pub version: u64,
    pub task: TaskId,
    pub attempt: u32,
    pub renames: Renames,
    /// Of the new refs.
    pub loans: Vec<Loan>,
    /// As `Marker::step`.
    pub step: Option<StepId>,
    /// As `Marker::passive`.
    pub passive: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LaunchCommand {
    /// Answers `Asks`.
    Clear(TaskId, Clearance),
    /// Answered by `LaunchKey`, and again when more of the task's refs have values.
    SendKey(TaskId),
    /// Answered by `OrphanKey`, now and whenever that changes, and at last by `Adopted` or `Over`.
    Watch {
        ticket: Ticket,
        /// The caller was lost. One that raised or timed out may have done so for the result that it got.
        was_lost: bool,
    },
    /// End this attempt if its owner has gone, or goes. A paused one ends when it resumes, unless it is adopted first.
    Abandon(Ticket),
    /// Act as if its owner's word had come. Answered by `Dropped`.
    Drop(Stray),
    /// The answer to `Asks` waits for a paused task.
    AwaitsPause(TaskId, AttemptAt),
    /// As `ActorNews::Release`.
    Release(Ticket),
    /// The retry has made this orphan's call with other arguments, so no adoption is to be counted on.
    Relaunched(Ticket),
    /// Answers `MayBeCopy`.
    RunOn(Ticket),
    /// Ahead of the engineer's `Move` of this attempt, which does not let it run beside these pauses, as they are not yet shown.
    Unshown(Ticket, Vec<AttemptAt>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LaunchNotice {
    Asks(Question),
    LaunchKey(TaskId, CallKey),
    /// From a marked job's first owner. An earlier job with its key had the same id, and counted its own attempts.
    NewJob(JobId),
    /// An attach has come to the owner of this work, which began without asking.
    Found(Rival),
    /// An attach has come to an attempt that was adopted under another session. This is its adopter's chain.
    KnownAs(Ticket, Vec<Who>),
    /// The digests of this attempt's launches since its last such notice.
    Launched(Ticket, Vec<u64>),
    /// The last of these attempts, which is below the others, has done a `Deed::LentRef`.
    LentRef(Vec<AttemptAt>),
    /// From a retry. What it launched earlier may have waited for this, and yet lacks it in `Fingerprint::resets`.
    MayHaveReset(Ticket, super::Deed),
    /// The last of these attempts, which is below the others, has itself done this. It may be lost above a pause.
    MayHaveConsumed(Vec<AttemptAt>, super::Deed),
    /// The task has ended before its attempt began.
    Withdrawn(TaskId),
    /// Only the latest version can be adopted.
    OrphanKey {
        ticket: Ticket,
        version: u64,
        key: CallKey,
        is_running: bool,
    },
    /// The attempt now answers to the launch that was cleared for it.
    Adopted(Ticket),
    /// The attempt has ended, and left no result to adopt.
    Over(Ticket),
    /// A replaying task has ended, and has left no launch that is yet to ask.
    ReplayEnded(TaskId),
    /// From the owner of a marked task that has ended as cancelled.
    Cancelled(TaskId),
    Dropped(Stray),
    /// An attempt cannot stop again, which was adopted, or was paused in a guarded job.
    Ended(Ticket),
    /// The attempt is like one of `Config::sole`, and stands still until `RunOn`.
    MayBeCopy(Ticket, Question, Descent),
    /// `None` once it stands still, has ended, or is known to be no copy.
    Restless(Ticket, Option<Restless>),
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(serial: u64) -> ObjectId {
        TaskId { origin: 1, serial }.result(0)
    }

    fn known(value: u8, refs: &[u64]) -> RefValue {
        RefValue::Known { digest: [value; 32], refs: refs.iter().copied().map(id).collect() }
    }

    fn key<const N: usize>(refs: &[u64], values: [(u64, RefValue); N]) -> CallKey {
        let values = values.into_iter().map(|(serial, value)| (id(serial), value)).collect();
        CallKey { refs: refs.iter().copied().map(id).collect(), values, ..CallKey::default() }
    }

    #[test]
    fn a_ref_is_replaced_only_by_an_equal_one_or_before_it_matters() {
        let equal =
            |pairs: &[(u64, u64)]| Comparison::Equal(pairs.iter().map(|it| (id(it.0), id(it.1))).collect());
        let boxed = key(&[1], [(1, known(7, &[2]))]);
        assert_eq!(
            boxed.compare(&key(&[3], [(3, known(7, &[4])), (4, known(9, &[]))])),
            equal(&[(1, 3), (2, 4)])
        );
        assert_eq!(boxed.compare(&key(&[3], [(3, known(8, &[4]))])), Comparison::Different);
        assert_eq!(boxed.compare(&key(&[3], [])), Comparison::Pending);

        let passed_on = key(&[1], [(1, RefValue::Unknown)]);
        assert_eq!(passed_on.compare(&key(&[1], [])), equal(&[(1, 1)]));
        assert_eq!(passed_on.compare(&key(&[3], [(3, RefValue::Unknown)])), Comparison::Different);
        assert_eq!(key(&[1, 1], []).compare(&key(&[3, 4], [])), Comparison::Different);
        assert_eq!(key(&[1, 2], []).compare(&key(&[3, 3], [])), Comparison::Different);
        assert_eq!(key(&[1, 2], []).compare(&key(&[2, 3], [])), Comparison::Different);
    }
}
