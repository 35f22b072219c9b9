//! The retries, submits and timeouts above a call.
//!
//! Most calls have none, and carry nothing. The rest need it so that a debugger that comes later can tell which job
//! repeats which, and whose timeouts a pause must stop though the tasks in between have ended.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{JobId, PeerId, TaskId, Ticket};

/// Only the nearest of each kind are kept, as each job can submit the next for ever.
const MAX_ANCESTORS: usize = 8;

/// The attempts above a call that were retries, submitted a job, or are in its job and have a timeout or a deadline, outermost first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin(pub(crate) Vec<Ancestor>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub job: JobId,
    pub task: TaskId,
    pub depth: u32,
    pub attempt: (PeerId, Ticket),
    /// It does not name the attempt, as a saved job's next owner can use one again.
    pub number: u32,
    /// If the line goes on through a job that it submitted.
    pub submitted: Option<Submission>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub function: SmolStr,
    /// Which of the attempt's submits it is, from 1.
    pub turn: u32,
}

impl Ancestor {
    fn is_only_timed(&self) -> bool {
        self.number == 1 && self.submitted.is_none()
    }
}

impl Origin {
    pub fn below(above: Option<&Self>, parent: Ancestor) -> Arc<Self> {
        let mut line = above.map(|origin| origin.0.clone()).unwrap_or_default();
        // A job does not stop its submitter's timeout.
        line.retain(|it| parent.submitted.is_none() || !it.is_only_timed());
        let is_alike = |it: &Ancestor| it.is_only_timed() == parent.is_only_timed();
        if line.iter().filter(|it| is_alike(it)).count() >= MAX_ANCESTORS {
            line.iter().position(is_alike).into_iter().for_each(|farthest| _ = line.remove(farthest));
        }
        line.push(parent);
        Arc::new(Self(line))
    }

    /// The attempts in the call's own job.
    pub fn in_job(&self) -> impl Iterator<Item = &Ancestor> {
        self.0.iter().rev().take_while(|it| it.submitted.is_none())
    }

    /// Ancestors that have a timeout may have been left out at any depth less than this.
    pub fn forgotten_above(&self) -> u32 {
        self.in_job().filter(|it| it.is_only_timed()).nth(MAX_ANCESTORS - 1).map_or(0, |it| it.depth)
    }

    pub fn retries(&self) -> impl Iterator<Item = &Ancestor> {
        self.0.iter().filter(|it| it.number > 1)
    }

    /// The retries in the call's own job, unless some may have been left out.
    pub fn all_retries_in_job(&self) -> Option<impl Iterator<Item = &Ancestor>> {
        let retries = || self.in_job().filter(|it| it.number > 1);
        (retries().count() < MAX_ANCESTORS).then(retries)
    }

    /// Innermost first. The first submitted the call's own job.
    pub fn submitters(&self) -> impl Iterator<Item = &Ancestor> {
        self.0.iter().rev().filter(|it| it.submitted.is_some())
    }

    /// The origin of the job's top-level call, unless a client submitted that.
    pub fn of_job(&self) -> Option<Self> {
        let submitter = self.0.iter().rposition(|it| it.submitted.is_some())?;
        Some(Self(self.0[..=submitter].to_vec()))
    }

    /// For the origins of two jobs: whether a retry may have submitted this one in place of `old`.
    ///
    /// First attempts are not listed, so one between the top-level task and the submitter is taken to be shared.
    pub fn may_repeat(&self, old: &Self) -> bool {
        let Some((old, new)) = old.parting(self) else { return false };
        let shared = old.iter().zip(new).take_while(|(old, new)| old.attempt == new.attempt).count();
        match (old.get(shared), new.get(shared)) {
            (Some(old), Some(new)) => new.number > 1 && (new.depth < old.depth || new.task == old.task),
            _ => false,
        }
    }

    /// Whether this one comes from an earlier attempt of `later`'s submitter, or of the top-level task above that.
    /// It may run on beside its backup.
    pub fn is_repeated_by(&self, later: &Self) -> bool {
        let Some(([.., own], [.., other])) = self.parting(later) else { return false };
        // Of any other retry, it is not known whether this submitter is below the same task.
        let is_top_retried = later.retries().any(|it| it.job == other.job && it.depth == 0)
            && !self.0.iter().any(|it| it.depth == 0 && later.0.contains(it) && it.job == other.job);
        (own.task == other.task || own.depth == other.depth && is_top_retried) && later.may_repeat(self)
    }

    /// For the origins of two jobs: their submitters in the job that they share, if those are as deep as each other and
    /// below different retries. They are then copies of one call, or in different branches.
    pub fn rival_submitters(&self, other: &Self) -> Option<[TaskId; 2]> {
        fn retries(line: &[Ancestor]) -> impl Iterator<Item = (PeerId, Ticket)> {
            line.iter().filter(|it| it.number > 1).map(|it| it.attempt)
        }
        let ([ours @ .., own], [theirs @ .., other]) = self.parting(other)? else { return None };
        (own.depth == other.depth && retries(ours).ne(retries(theirs))).then_some([own.task, other.task])
    }

    /// The two lines in the innermost job that they share, if they submit the same functions from there down.
    fn parting<'a>(&'a self, other: &'a Self) -> Option<(&'a [Ancestor], &'a [Ancestor])> {
        fn function(line: &[Ancestor]) -> Option<&SmolStr> {
            Some(&line.last()?.submitted.as_ref()?.function)
        }
        let mut alike =
            self.by_job().zip(other.by_job()).take_while(|(own, other)| function(own) == function(other));
        alike.find(|(own, other)| own[0].job == other[0].job)
    }

    /// The ancestors in each job, from the innermost job out.
    fn by_job(&self) -> impl Iterator<Item = &[Ancestor]> {
        self.0.split_inclusive(|it| it.submitted.is_some()).rev()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each ancestor is its job, task, depth and attempt, and the function that it submitted.
    fn origin(line: &[(u64, u64, u32, u64, Option<&str>)]) -> Origin {
        let id = |serial| TaskId { origin: 1, serial };
        let ancestors = line.iter().map(|&(job, task, depth, number, function)| Ancestor {
            job: JobId(id(job)),
            task: id(task),
            depth,
            attempt: (PeerId(task), Ticket(number)),
            number: number as u32,
            submitted: function.map(|function| Submission { function: function.into(), turn: 1 }),
        });
        Origin(ancestors.collect())
    }

    #[test]
    fn only_a_retry_above_the_submitter_repeats_a_job() {
        let old = origin(&[(1, 5, 2, 1, Some("f"))]);
        assert!(origin(&[(1, 5, 2, 2, Some("f"))]).may_repeat(&old));
        assert!(origin(&[(1, 1, 0, 2, None), (1, 9, 2, 1, Some("f"))]).may_repeat(&old));
        assert!(!origin(&[(1, 5, 2, 2, Some("g"))]).may_repeat(&old), "another function");
        assert!(!origin(&[(1, 6, 2, 2, Some("f"))]).may_repeat(&old), "a sibling's retry");
        assert!(!origin(&[(2, 2, 0, 2, Some("f"))]).may_repeat(&old), "another job");
        assert!(!old.may_repeat(&origin(&[(1, 5, 2, 2, Some("f"))])), "the earlier attempt");
        assert!(old.is_repeated_by(&origin(&[(1, 5, 2, 2, Some("f"))])));
        assert!(!old.is_repeated_by(&origin(&[(1, 1, 0, 2, Some("f"))])), "another task's retry");
        assert!(
            old.is_repeated_by(&origin(&[(1, 1, 0, 2, None), (1, 9, 2, 1, Some("f"))])),
            "the top's backup"
        );
        assert!(
            !old.is_repeated_by(&origin(&[(1, 3, 1, 2, None), (1, 9, 2, 1, Some("f"))])),
            "another branch"
        );

        let below_retry = |task| origin(&[(1, 1, 0, 2, None), (1, task, 1, 1, Some("f"))]);
        assert!(!below_retry(3).may_repeat(&below_retry(3)));
        assert!(!below_retry(3).may_repeat(&below_retry(4)));
    }

    #[test]
    fn a_submitters_own_retry_makes_it_no_rival_of_its_sibling() {
        let first = origin(&[(1, 5, 2, 1, Some("f"))]);
        assert!(first.rival_submitters(&origin(&[(1, 6, 2, 2, Some("f"))])).is_none());
        assert!(first.rival_submitters(&origin(&[(1, 3, 1, 2, None), (1, 6, 2, 1, Some("f"))])).is_some());
    }

    #[test]
    fn timeouts_crowd_out_no_retry_and_end_with_their_job() {
        let line = origin(&[(1, 1, 0, 2, None), (1, 2, 1, 1, None), (1, 3, 2, 1, Some("f"))]).0;
        let mut below = Origin::below(None, line[0].clone());
        for _ in 0..100 {
            below = Origin::below(Some(&below), line[1].clone());
        }
        assert_eq!((below.retries().count(), below.in_job().count()), (1, MAX_ANCESTORS + 1));
        let submitted = Origin::below(Some(&below), line[2].clone());
        assert_eq!((&submitted.0, submitted.in_job().count()), (&vec![line[0].clone(), line[2].clone()], 0));
    }

    #[test]
    fn a_retry_repeats_the_jobs_that_its_jobs_submit() {
        let line = |number, job| origin(&[(1, 1, 0, number, Some("f")), (job, job, 0, 1, Some("g"))]);
        assert!(line(2, 8).may_repeat(&line(1, 7)));
        assert!(!line(1, 8).may_repeat(&line(1, 7)));
        assert!(!line(2, 7).may_repeat(&line(2, 7)));
        assert!(line(1, 7).is_repeated_by(&line(2, 8)), "the first attempt runs on beside its backup");
        assert!(!line(1, 7).is_repeated_by(&line(1, 8)));
    }
}
