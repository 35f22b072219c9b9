//! The attempts that a launch takes over instead of running again.
//!
//! One rule keeps a paused task from being duplicated: once a retry has touched the line that leads to a stop, that
//! line is on offer, and each attempt in it stays so until its own node says that it is over. What owners report,
//! and in which order, only ever adds to the offers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{AttemptAt, Place, Who};

use super::lines::Line;
use crate::StopKey;

/// What an attempt has to do with a stop. Of several at one place, the last of these is adopted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tie {
    Above,
    HasPaused,
    /// It is paused, or in a step.
    InHand,
}

/// Whether an offer was out in time for every launch at its place.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trust {
    Sound,
    /// It was made for a stop that is being vetted, and vouches for no other.
    OnTrial,
    Withdrawn,
}

#[derive(Default)]
pub(super) struct Offers {
    all: BTreeMap<AttemptAt, Offer>,
}

struct Offer {
    place: Place,
    tie: Tie,
    trust: Trust,
    /// The newest stop at or below it.
    stop: StopKey,
    /// It is on a line that leads to a stop, and so is on offer even when it is over: its result may have been kept.
    is_on_a_line: bool,
    is_over: bool,
    /// Its retried caller has ended without it.
    is_unwanted: bool,
}

impl Offers {
    /// Takes the lines, each from its first attempt that a retry has touched down to a stop.
    pub fn renew(&mut self, lines: Vec<(Line, Tie)>, may_have_work: impl Fn(PeerId) -> bool) {
        for offer in self.all.values_mut() {
            (offer.is_on_a_line, offer.tie) = (false, offer.tie.min(Tie::HasPaused));
        }
        for (line, tie) in lines {
            for &Who { at, place, .. } in line.hops() {
                let (stop, tie) = (line.stop.key, if at == line.stop.at() { tie } else { Tie::Above });
                let (is_on_a_line, is_over, is_unwanted) = Default::default();
                let new = Offer { place, tie, trust: Trust::Sound, stop, is_on_a_line, is_over, is_unwanted };
                let offer = self.all.entry(at).or_insert(new);
                (offer.place, offer.is_on_a_line) = (place, true);
                (offer.tie, offer.stop) = (offer.tie.max(tie), offer.stop.max(stop));
            }
        }
        self.all.retain(|at, offer| {
            offer.is_on_a_line || offer.trust != Trust::Withdrawn && !offer.is_over && may_have_work(at.peer)
        });
    }

    /// By place, and the one to adopt first.
    pub fn list(&self, may_have_work: impl Fn(PeerId) -> bool) -> Vec<(Place, AttemptAt)> {
        let mut all: Vec<_> = self.all.iter().filter(|(_, it)| it.trust != Trust::Withdrawn).collect();
        all.sort_by_key(|(at, offer)| {
            let is_there = !offer.is_over && may_have_work(at.peer);
            (offer.place, Reverse((is_there, offer.tie, offer.stop)))
        });
        all.into_iter().map(|(at, offer)| (offer.place, *at)).collect()
    }

    pub fn has(&self, at: AttemptAt) -> bool {
        self.all.contains_key(&at)
    }

    pub fn note_all_over(&mut self, peer: PeerId) {
        self.all.iter_mut().for_each(|(at, offer)| offer.is_over |= at.peer == peer);
    }

    pub fn note_over(&mut self, at: AttemptAt) {
        self.all.entry(at).and_modify(|offer| offer.is_over = true);
    }

    pub fn note_unwanted(&mut self, at: AttemptAt) {
        self.all.entry(at).and_modify(|offer| offer.is_unwanted = true);
    }

    pub fn is_sound(&self, at: AttemptAt) -> bool {
        self.all.get(&at).is_some_and(|it| it.trust == Trust::Sound)
    }

    pub fn set_trust(&mut self, attempts: &[AttemptAt], trust: Trust) {
        attempts.iter().for_each(|at| _ = self.all.entry(*at).and_modify(|offer| offer.trust = trust));
    }

    /// Whether the attempt is still there, for all that is known, and a retry or the user may yet want it.
    pub fn is_open(&self, at: AttemptAt) -> bool {
        self.is_sound(at)
            && self.all.get(&at).is_some_and(|it| !it.is_over && (!it.is_unwanted || it.tie > Tie::Above))
    }
}
