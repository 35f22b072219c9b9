//! What has become of each attempt, by its owners' word.
//!
//! An owner knows an attempt by a task and a number, and an adopter by another such name. Only names are matched, as
//! a place and a node can each have had many attempts.

use std::collections::BTreeMap;

use hopstep_protocol::debug::{AttemptAt, Fate, Who};
use hopstep_protocol::{PeerId, TaskId};

type Name = (TaskId, u32);

#[derive(Default)]
pub(super) struct Fates {
    /// Each attempt that an owner has replaced, and how many reports came before.
    failures: BTreeMap<Name, (Fate, u64)>,
    /// Where those ran, if the owner knew.
    nodes: BTreeMap<Name, PeerId>,
    reports: u64,
    /// The most takeovers that an owner of each saved job has counted.
    takeovers: BTreeMap<TaskId, u32>,
    adoptions: BTreeMap<AttemptAt, Adoption>,
    /// How many reports came before the latest attach, for each top-level task that has failed.
    attaches: BTreeMap<TaskId, u64>,
}

#[derive(Default)]
struct Adoption {
    /// The present owner's is the last.
    names: Vec<Name>,
    /// The attempt has outlived this many reports, as it was there to be adopted after them.
    outlived: u64,
}

impl Fates {
    pub fn is_empty(&self) -> bool {
        self.failures.is_empty()
    }

    /// The last attempt of the task that has been replaced.
    pub fn last_failed(&self, task: TaskId) -> Option<u32> {
        self.failures.range((task, 0)..=(task, u32::MAX)).next_back().map(|((_, attempt), _)| *attempt)
    }

    pub fn note_failure(&mut self, name: Name, fate: Fate, on: Option<PeerId>) {
        self.nodes.extend(on.map(|on| (name, on)));
        // The attempt that was lost had been sent to take over those before it.
        let before = self.failures.range_mut((name.0, 0)..name).rev().map(|(_, (earlier, _))| earlier);
        before.take_while(|it| fate == Fate::Lost && **it == Fate::Ownerless).for_each(|it| *it = Fate::Lost);
        self.failures.insert(name, (fate, self.reports));
        self.reports += 1;
    }

    pub fn note_attach(&mut self, top: TaskId) {
        if self.last_failed(top).is_some() {
            self.attaches.insert(top, self.reports);
        }
    }

    /// An attach has found this to be its job's top-level attempt.
    ///
    /// A saved job's next owner counts only its takeovers. So it does not know of earlier retries, and if it runs the
    /// job unmarked, it can use a number again.
    pub fn note_top(&mut self, top: &Who) {
        let name = (top.task, top.attempt);
        let attached = self.attaches.get(&top.task);
        // No owner leads an attach to an attempt that it has already replaced.
        let is_another = self.report_on(name).zip(attached).is_some_and(|((_, before), at)| before < *at)
            || self.nodes.get(&name).is_some_and(|on| *on != top.at.peer);
        match self.last_failed(top.task) {
            None if top.attempt > 1 => self.note_failure((top.task, top.attempt - 1), Fate::Ended, None),
            Some(last) if self.of(top).is_some() && is_another => {
                self.note_adoption(top.at, (top.task, last.saturating_add(1)));
            }
            _ => {}
        }
    }

    /// False for word from an owner whose successor has already spoken.
    pub fn note_takeover(&mut self, task: TaskId, count: u32) -> bool {
        let most = self.takeovers.entry(task).or_default();
        *most = count.max(*most);
        *most == count
    }

    pub fn note_adoption(&mut self, at: AttemptAt, name: Name) {
        let adoption = self.adoptions.entry(at).or_default();
        adoption.names.push(name);
        adoption.outlived = self.reports;
    }

    pub fn is_adopted(&self, at: AttemptAt) -> bool {
        self.adoptions.contains_key(&at)
    }

    pub fn is_known_as(&self, who: &Who, task: TaskId) -> bool {
        let mut adopters = self.adoptions.get(&who.at).into_iter().flat_map(|adoption| &adoption.names);
        who.task == task || adopters.any(|name| name.0 == task)
    }

    /// A report also stands for the earlier attempts that had none.
    fn report_on(&self, (task, attempt): Name) -> Option<(Fate, u64)> {
        self.failures.range((task, attempt)..=(task, u32::MAX)).next().map(|(_, report)| *report)
    }

    /// `None` unless another attempt has taken its place.
    pub fn of(&self, who: &Who) -> Option<Fate> {
        let own = (who.task, who.attempt);
        let Some(Adoption { names, outlived }) = self.adoptions.get(&who.at) else {
            return self.report_on(own).map(|(fate, _)| fate);
        };
        // The present owner's report can overtake the news that it is the owner.
        let present = names.last().and_then(|name| self.report_on(*name));
        let reports = names.iter().chain([&own]).filter_map(|name| self.report_on(*name));
        let fates = reports.filter(|(_, before)| before >= outlived).chain(present).map(|(fate, _)| fate);
        fates.max()
    }

    /// Whether a retry has replaced the attempt or taken it over.
    pub fn is_disturbed(&self, who: &Who) -> bool {
        self.is_adopted(who.at) || self.of(who).is_some()
    }
}
