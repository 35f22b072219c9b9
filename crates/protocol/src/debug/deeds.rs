//! What an attempt and its descendants have done to state outside their results.
//!
//! Equal keys prove equal inputs, but not that an orphan's work so far still counts: the retry may have begun afresh.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

const MAX_FILES: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Deed {
    /// It has made or called one.
    UsedActor,
    /// It has given an unfinished ref to an actor or a saved job, which no retry replaces.
    LentRef,
    Wrote(FileName),
    /// It has emptied, overwritten, moved or removed a file that had contents.
    Emptied(FileName),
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
pub struct Files {
    names: BTreeSet<FileName>,
    /// There are too many, or nobody was watching.
    pub may_be_any: bool,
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
    uses_actors: bool,
    pub lends_refs: bool,
    pub written: Files,
    emptied: Files,
}

impl Deeds {
    /// Says whether it is news.
    pub fn add(&mut self, deed: Deed) -> bool {
        match deed {
            Deed::UsedActor => !std::mem::replace(&mut self.uses_actors, true),
            Deed::LentRef => !std::mem::replace(&mut self.lends_refs, true),
            Deed::Wrote(name) => self.written.insert(name),
            Deed::Emptied(name) => self.emptied.insert(name),
        }
    }

    /// Whether a retry that has done these may have started some state afresh.
    pub fn may_reset(&self) -> bool {
        self.uses_actors || !self.emptied.is_empty()
    }

    /// Whether that may be state which an `orphan` has changed or read.
    pub fn may_undo(&self, orphan: &Self) -> bool {
        self.uses_actors && orphan.uses_actors || self.emptied.may_overlap(&orphan.written)
    }
}
