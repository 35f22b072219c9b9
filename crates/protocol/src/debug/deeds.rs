//! What an attempt and its descendants may have done to state outside their results.
//!
//! Equal keys prove equal inputs, but not that an orphan's work so far still counts: the retry may have begun afresh.
//! So whatever is not known to be harmless counts as a change of anything (journal/3700).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

const MAX_FILES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deed {
    /// It has dealt with another process, as through a socket, an actor or a saved job, or nobody saw what it did.
    Unknown,
    /// It has given an unfinished ref to an actor or a saved job, which no retry replaces.
    LentRef,
    /// It has made, moved or removed a file, or written it other than at its end.
    Changed(FileName),
    /// It has moved a folder, or changed a link.
    ChangedAny,
    /// It has read a file, or appended to it.
    Used(FileName),
    /// A handler of `logging` has appended to this one.
    Logged(FileName),
    /// It has adopted a task that had done any of these. That was before its own start, and so reset nothing.
    Inherited,
}

impl Deed {
    pub fn may_reset(self) -> bool {
        matches!(self, Self::Unknown | Self::Changed(_) | Self::ChangedAny)
    }
}

/// A hash of a path's last part, which is the same however the folder is spelt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileName(u64);

impl FileName {
    pub fn new(name: &[u8]) -> Self {
        Self(std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, name))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Files {
    names: BTreeSet<FileName>,
    may_be_any: bool,
}

impl Files {
    fn insert(&mut self, name: FileName) -> bool {
        if self.names.len() < MAX_FILES || self.names.contains(&name) {
            return self.names.insert(name);
        }
        !std::mem::replace(&mut self.may_be_any, true)
    }

    fn is_empty(&self) -> bool {
        self.names.is_empty() && !self.may_be_any
    }

    fn may_overlap(&self, other: &Self) -> bool {
        !self.is_empty()
            && !other.is_empty()
            && (self.may_be_any || other.may_be_any || !self.names.is_disjoint(&other.names))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deeds {
    is_unknown: bool,
    has_inherited: bool,
    pub lends_refs: bool,
    changed: Files,
    used: Files,
    logged: Files,
}

impl Deeds {
    /// Says whether it is news.
    pub fn add(&mut self, deed: Deed) -> bool {
        match deed {
            Deed::Unknown => !std::mem::replace(&mut self.is_unknown, true),
            Deed::Inherited => !std::mem::replace(&mut self.has_inherited, true),
            Deed::LentRef => !std::mem::replace(&mut self.lends_refs, true),
            Deed::Changed(name) => self.changed.insert(name),
            Deed::ChangedAny => !std::mem::replace(&mut self.changed.may_be_any, true),
            Deed::Used(name) => self.used.insert(name),
            Deed::Logged(name) => self.logged.insert(name),
        }
    }

    /// Whether a retry that has done these may have started some state afresh.
    pub fn may_reset(&self) -> bool {
        self.is_unknown || !self.changed.is_empty()
    }

    /// Whether work that did these and was then lost may have taken what an `orphan` gave, as from a queue.
    pub fn may_have_consumed(&self, orphan: &Self) -> bool {
        self.is_unknown && (orphan.is_unknown || orphan.has_inherited)
            || [&orphan.changed, &orphan.used].iter().any(|it| self.changed.may_overlap(it))
    }

    /// Whether that may be state which an `orphan` has changed or read.
    pub fn may_undo(&self, orphan: &Self) -> bool {
        let files = [&orphan.changed, &orphan.used];
        self.may_reset() && (orphan.is_unknown || orphan.has_inherited)
            || self.is_unknown && files.iter().any(|it| !it.is_empty())
            || files.iter().chain([&&orphan.logged]).any(|it| self.changed.may_overlap(it))
    }
}
