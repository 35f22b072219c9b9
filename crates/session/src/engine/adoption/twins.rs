//! Whether a retry's launch may be an orphan's call over again, with other arguments.
//!
//! It may, unless it repeats another call that the lost parent had made.
//! A wrong yes delays a launch until a resume, and a wrong no starts a second copy.

use std::cell::Cell;

use hopstep_protocol::debug::{AttemptAt, Question, Who};

use crate::Stop;
use crate::engine::adoption::fates::Fates;
use crate::engine::recent::Recent;
use crate::limits::MAX_SIBLING_DIGESTS;

/// What is known of the calls that the parents of stops have made.
#[derive(Default)]
pub(crate) struct Siblings {
    digests: Recent<(AttemptAt, u64), MAX_SIBLING_DIGESTS>,
    /// How many pairs of calls have been compared by all their digests.
    pub comparisons: Cell<u64>,
}

/// Tells in a few instructions that a launch repeats a call which was made beside a stop or one of its ancestors.
///
/// A retry of a wide parent asks this for each of its launches and each stop, and nearly always that is all there is to know.
pub(crate) struct Strangers<'a> {
    siblings: &'a Siblings,
    new: Option<&'a Who>,
    /// The last parent that was asked about, and whether it made the call.
    last: Cell<Option<(AttemptAt, bool)>>,
}

impl Strangers<'_> {
    pub fn has(&self, stop: &Stop) -> bool {
        let Some(new) = self.new.filter(|new| new.fingerprint.digest != 0) else { return false };
        let mut chain = stop.raw.lineage.iter().map(|hop| &hop.who).chain([&stop.raw.who]).rev();
        let (Some(old), Some(parent)) = (chain.find(|old| old.depth <= new.depth), chain.next()) else {
            return false;
        };
        let digest = new.fingerprint.digest;
        (old.depth, parent.depth + 1) == (new.depth, new.depth)
            && old.task != new.task
            && ![0, digest].contains(&old.fingerprint.digest)
            && self.last.get().filter(|(at, _)| *at == parent.at).map_or_else(
                || {
                    let is_known = self.siblings.digests.all().contains(&(parent.at, digest));
                    self.last.set(Some((parent.at, is_known)));
                    is_known
                },
                |(_, is_known)| is_known,
            )
    }
}

/// The two chains' attempts at each depth that both know.
fn pairs<'a>(old: &'a [&Who], new: &'a [&Who]) -> impl Iterator<Item = (&'a Who, &'a Who)> {
    new.iter().filter_map(|new| Some((*old.iter().find(|old| old.depth == new.depth)?, *new)))
}

/// From the deepest task that the two share.
fn knows_each_depth(old: &[&Who], new: &[&Who]) -> bool {
    let shared = pairs(old, new).filter(|(old, new)| old.task == new.task).last().map_or(0, |it| it.0.depth);
    let known = pairs(old, new).filter(|it| it.0.depth >= shared).count();
    new.last().is_some_and(|last| known > last.depth.saturating_sub(shared) as usize)
}

impl Siblings {
    pub fn strangers_to<'a>(&'a self, question: &'a Question) -> Strangers<'a> {
        Strangers { siblings: self, new: question.chain.last(), last: Cell::default() }
    }

    pub fn note(&mut self, parent: AttemptAt, digests: Vec<u64>) {
        digests.into_iter().for_each(|digest| self.digests.insert((parent, digest)));
    }

    /// Whether `new` is not the call that `old` is, but repeats another that its `parent` made.
    pub fn repeats_sibling(&self, parent: Option<&Who>, old: &Who, new: &Who) -> bool {
        self.comparisons.update(|count| count + 1);
        let is_known = |digest: u64| {
            old.fingerprint.earlier.contains(&digest)
                || parent.is_some_and(|it| self.digests.all().contains(&(it.at, digest)))
        };
        let digests_of =
            |Who { fingerprint: it, .. }: &Who| [it.digest, it.exact, it.samples[0], it.samples[1]];
        let mut digests = digests_of(old).into_iter().zip(digests_of(new));
        old.task != new.task
            && digests.any(|(own, other)| ![0, other].contains(&own) && other != 0 && is_known(other))
    }

    /// Whether an attempt in `new` repeats a call that was made beside the one in `old`.
    pub fn are_apart(&self, old: &[&Who], new: &[&Who]) -> bool {
        let parent_of = |who: &Who| old.iter().copied().find(|it| it.depth.saturating_add(1) == who.depth);
        pairs(old, new).any(|(old, new)| self.repeats_sibling(parent_of(old), old, new))
    }

    /// The attempt in `old` that the last of `new`, which is below a retry, may repeat.
    pub fn counterpart<'a>(&self, old: &[&'a Who], new: &[&Who], fates: &Fates) -> Option<&'a Who> {
        let own = new.last()?;
        let at = old.iter().position(|who| (who.depth, &who.function) == (own.depth, &own.function))?;
        (fates.is_retry_of(&old[..=at], new) && !self.are_apart(&old[..=at], new)).then_some(old[at])
    }

    /// Whether each launch in `new` came after as many others as the one in `old` did.
    pub fn is_in_place(&self, old: &[&Who], new: &[&Who]) -> bool {
        let is_same_task = new.last().is_some_and(|new| old.iter().any(|old| old.task == new.task));
        is_same_task
            || knows_each_depth(old, new)
                && pairs(old, new).all(|(old, new)| is_in_turn(old, new))
                && !self.are_apart(old, new)
    }
}

fn is_in_turn(old: &Who, new: &Who) -> bool {
    let turn = old.fingerprint.turn;
    old.task == new.task || old.function == new.function && turn > 0 && turn == new.fingerprint.turn
}
