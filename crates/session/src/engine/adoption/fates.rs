//! Which attempts have been replaced, by their owners' word.
//!
//! An owner names an attempt by its task and its number. An adopted attempt goes by its adopter's name, and has its
//! adopter's ancestors.

use std::collections::BTreeMap;

use hopstep_protocol::debug::{AttemptAt, Fate, Who};
use hopstep_protocol::limits::MAX_DEPTH;
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket};

type Name = (TaskId, u32);

/// Attempts as they were launched, outermost first.
pub(crate) trait Chain<'a>: IntoIterator<Item = &'a Who, IntoIter: DoubleEndedIterator> {}

impl<'a, T: IntoIterator<Item = &'a Who, IntoIter: DoubleEndedIterator>> Chain<'a> for T {}

#[derive(Default)]
pub(crate) struct Fates {
    failures: BTreeMap<Name, Failure>,
    /// The highest number among each task's failed attempts. The next attempt gets a higher one.
    last_failed: BTreeMap<TaskId, u32>,
    /// The most takeovers that an owner of each saved job has counted.
    takeovers: BTreeMap<TaskId, u32>,
    /// The chain of the launch that each attempt now answers to.
    adopters: BTreeMap<AttemptAt, Vec<Who>>,
}

struct Failure {
    fate: Fate,
    on: Option<PeerId>,
    /// An attach to its job has begun since.
    is_before_attach: bool,
}

impl Fates {
    pub fn is_empty(&self) -> bool {
        self.failures.is_empty()
    }

    /// The last attempt of the task that has been replaced.
    pub fn last_failed(&self, task: TaskId) -> Option<u32> {
        self.last_failed.get(&task).copied()
    }

    pub fn note_failure(&mut self, name: Name, fate: Fate, on: Option<PeerId>) {
        self.last_failed.entry(name.0).and_modify(|last| *last = name.1.max(*last)).or_insert(name.1);
        self.failures.insert(name, Failure { fate, on, is_before_attach: false });
    }

    /// A later attempt shows that the one before has failed, maybe before an attach. Gives the tasks of which that is news.
    pub fn note_retries(&mut self, chain: &[Who]) -> Vec<TaskId> {
        let mut news = Vec::new();
        for who in chain.iter().filter(|who| who.attempt > 1 && !who.is_actor()) {
            if self.last_failed(who.task).is_none() {
                // Only a task that raised leaves work running.
                self.note_failure((who.task, who.attempt - 1), Fate::Raised, None);
                news.push(who.task);
            }
        }
        news
    }

    pub fn forget(&mut self, top: TaskId) {
        if self.last_failed.remove(&top).is_some() {
            self.failures.retain(|(task, _), _| *task != top);
        }
        self.takeovers.remove(&top);
    }

    pub fn note_attach(&mut self, top: TaskId) {
        self.failures.range_mut((top, 0)..=(top, u32::MAX)).for_each(|(_, it)| it.is_before_attach = true);
    }

    /// An attach has found this to be its job's top-level attempt, or the last if that task has ended.
    ///
    /// A saved job's next owner counts only its takeovers. So it does not know of earlier retries, and if it runs the
    /// job unmarked, it can use a number again. No owner leads an attach to an attempt that it has replaced.
    pub fn note_top(&mut self, top: &Who) {
        let report = self.failures.range((top.task, top.attempt)..=(top.task, u32::MAX)).next();
        let is_of_another = |((_, attempt), it): (&Name, &Failure)| {
            it.is_before_attach || *attempt == top.attempt && it.on.is_some_and(|on| on != top.at.peer)
        };
        if JobId(top.task).client().is_none() && report.is_some_and(is_of_another) {
            self.failures.retain(|(task, attempt), _| *task != top.task || *attempt < top.attempt);
        }
        // A late report of the attempt before may have cleared that one's failure.
        let earlier = top.attempt.saturating_sub(1);
        if earlier > 0 && self.failures.range((top.task, earlier)..=(top.task, u32::MAX)).next().is_none() {
            self.note_failure((top.task, earlier), Fate::Ended, None);
        }
    }

    /// False for word from an owner whose successor has already spoken.
    pub fn note_takeover(&mut self, task: TaskId, count: u32) -> bool {
        let most = self.takeovers.entry(task).or_default();
        *most = count.max(*most);
        *most == count
    }

    pub fn note_adoption(&mut self, at: AttemptAt, mut chain: Vec<Who>) {
        chain.last_mut().into_iter().for_each(|own| own.at = at);
        self.adopters.insert(at, chain);
    }

    pub fn is_adopted(&self, at: AttemptAt) -> bool {
        self.adopters.contains_key(&at)
    }

    /// The present chain of an adopted attempt.
    pub fn adopter_of(&self, at: AttemptAt) -> Option<Vec<&Who>> {
        self.adopters.get(&at).map(|chain| self.chain(chain))
    }

    /// `None` unless the attempt has been replaced. A report also stands for the earlier attempts that had none.
    ///
    /// An actor that has restarted is not replaced as an ancestor, since the tasks that it has returned still count.
    pub fn of(&self, who: &Who) -> Option<Fate> {
        let report = self.failures.range((who.task, who.attempt)..=(who.task, u32::MAX)).next();
        report.filter(|_| !who.is_actor()).map(|(_, it)| it.fate)
    }

    pub fn may_run_before(&self, who: &Who) -> bool {
        self.failures.range((who.task, 0)..(who.task, who.attempt)).any(|(_, it)| it.fate.may_run())
    }

    /// A chain of attempts, innermost first, as it stands after all adoptions. A debugged script is left out.
    pub fn ancestry<'a>(&'a self, launched: impl Chain<'a>) -> impl Iterator<Item = &'a Who> {
        let (mut launched, mut adopted) = (launched.into_iter(), None::<std::slice::Iter<Who>>);
        let next = move || {
            let who = adopted.as_mut().map_or_else(|| launched.next_back(), |it| it.next_back())?;
            let Some((adopter, above)) = self.adopters.get(&who.at).and_then(|it| it.split_last()) else {
                return Some(who);
            };
            adopted = Some(above.iter());
            Some(adopter)
        };
        std::iter::from_fn(next).take(MAX_DEPTH as usize + 2).filter(|who| who.at.ticket != Ticket::CLIENT)
    }

    /// The same, outermost first.
    pub fn chain<'a>(&'a self, launched: impl Chain<'a>) -> Vec<&'a Who> {
        let mut chain: Vec<_> = self.ancestry(launched).collect();
        chain.reverse();
        chain
    }

    /// Whether `new` is at or below a later attempt of a task that has failed in `old`.
    pub fn is_retry_of(&self, old: &[&Who], new: &[&Who]) -> bool {
        let is_retried = |old: &Who| new.iter().any(|new| new.task == old.task && new.attempt > old.attempt);
        old.iter().any(|who| self.of(who).is_some() && is_retried(who))
    }
}
