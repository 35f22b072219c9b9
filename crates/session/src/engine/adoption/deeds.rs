//! The orphans that no launch may adopt, however equal their keys, as somebody could tell.
//!
//! The launch is then a twin: it waits, and runs after the resume, as it would have with no debugger.

use std::collections::{BTreeMap, VecDeque};

use hopstep_protocol::debug::{AttemptAt, CallKey, Deed, Deeds, Fate, LaunchCommand, Who};

use crate::engine::Engine;
use crate::{Error, Result, Stop};

const MAX_DOERS: usize = 4096;

/// The latest debugged attempts that have themselves changed something, each with its chain.
#[derive(Default)]
pub(crate) struct Doers {
    all: BTreeMap<AttemptAt, (Vec<AttemptAt>, Deeds)>,
    order: VecDeque<AttemptAt>,
}

impl Doers {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn note(&mut self, chain: Vec<AttemptAt>, deed: Deed) {
        let Some(&at) = chain.last() else { return };
        let (_, deeds) = self.all.entry(at).or_insert_with(|| {
            self.order.push_back(at);
            (chain, Deeds::default())
        });
        deeds.add(deed);
        for oldest in self.order.drain(..self.order.len().saturating_sub(MAX_DOERS)) {
            self.all.remove(&oldest);
        }
    }
}

impl Engine {
    /// Whether replaced work may have taken what the orphan gave, so that the retry would never get it.
    fn may_be_consumed(&self, old: &[&Who], key: &CallKey, new: &[&Who]) -> bool {
        let replaced = old.iter().find(|it| new.iter().all(|who| who.at != it.at));
        let Some((replaced, orphan)) = replaced.zip(old.last()).filter(|_| key.deeds != Deeds::default())
        else {
            return false;
        };
        // Another orphan may be adopted too.
        let is_kept = |at| self.retries.orphans.all.contains_key(at) && old.iter().all(|who| who.at != *at);
        self.retries.doers.all.iter().any(|(at, (chain, deeds))| {
            deeds.may_have_consumed(&key.deeds)
                && chain.contains(&replaced.at)
                && !chain.contains(&orphan.at)
                && !is_kept(at)
        })
    }

    /// What the attempts in `new` that have taken the place of those in `old` have done.
    pub(super) fn resets<'a>(&'a self, old: &'a [&Who], new: &'a [&Who]) -> impl Iterator<Item = &'a Deeds> {
        let is_new = |who: &&&Who| old.iter().all(|it| it.at != who.at);
        new.iter().filter(is_new).flat_map(|who| self.resets_by(who))
    }

    pub(super) fn resets_by<'a>(&'a self, who: &'a Who) -> impl Iterator<Item = &'a Deeds> {
        who.fingerprint.resets.as_deref().into_iter().chain(self.retries.resets.get(&who.at))
    }

    /// Whether the retry may have wiped out what the orphan has done so far.
    pub(super) fn is_undone(&self, old: &[&Who], key: &CallKey, new: &[&Who]) -> bool {
        self.resets(old, new).any(|it| it.may_undo(&key.deeds)) || self.may_be_consumed(old, key, new)
    }

    /// Whether an adoption would fail a ref that others may hold. Only an attempt that raised leaves its refs working.
    pub(super) fn may_be_held_by_others(&self, old: &[&Who], new: &[&Who]) -> bool {
        let has_lent = |who: &&Who| {
            self.retries.fates.of(who) == Some(Fate::Raised) && self.retries.lenders.all().contains(&who.at)
        };
        old.last().map(|it| it.task) != new.last().map(|it| it.task) && old.iter().any(has_lent)
    }

    /// With no debugger an orphan would have ended with its lost caller, and must not now write into the retry's state.
    /// So it ends, at its resume if it is paused, unless it is adopted first. False if it runs on with no debugger too.
    pub(super) fn end_unless_adopted(&mut self, at: AttemptAt) -> bool {
        let (fates, orphans) = (&self.retries.fates, &self.retries.orphans.all);
        let chain = orphans.get(&at).map(|it| it.chain(at, fates)).unwrap_or_default();
        let lost = chain.iter().skip_while(|who| fates.of(who).is_none_or(|fate| fate == Fate::Raised));
        let lost: Vec<_> = lost.map(|who| who.at).filter(|at| orphans.contains_key(at)).collect();
        if lost.iter().any(|at| orphans[at].promised.is_some()) {
            return false;
        }
        lost.iter().for_each(|at| self.tell_launch(at.peer, LaunchCommand::Abandon(at.ticket)));
        !lost.is_empty()
    }

    pub(crate) fn check_may_step(&self, stop: &Stop) -> Result<()> {
        match self.retries.orphans.all.get(&stop.at()).is_some_and(|it| it.is_undone) {
            true => Err(Error::TaskFinished(format!(
                "{stop} cannot move, as its caller's retry may have reset something that it has used. \
                 Resume it, and the retry runs it from its start"
            ))),
            false => Ok(()),
        }
    }
}
