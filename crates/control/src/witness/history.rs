//! What the replicated state knows of its witness. These types are part of the stored format, from format 8.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::Mark;
use crate::Wait;

/// Random, so that two logs which part ways share no later one, even under one leader whose memory was rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    /// From the kernel, which reseeds when a virtual machine is put back. A generator in this process would repeat itself.
    pub fn new() -> Self {
        let mut bytes = rand::random::<u64>().to_le_bytes();
        // It fails only before the kernel has seeded itself.
        let _ = rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::NONBLOCK);
        Self(u64::from_le_bytes(bytes))
    }
}

/// The time from a founding, a restore or a token to the next. Random, so the witness is never in one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era(pub u64);

impl Era {
    pub fn new() -> Self {
        Self(rand::random())
    }
}

/// Where the witness is. A copy or a backup that is tried with credentials of its own must leave it alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub folder: PathBuf,
    pub authority: String,
}

/// Why nothing is confirmed just now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessWait {
    pub notice: String,
    pub token: u32,
    /// The era of the history that has the mark, or `None` if the witness is away.
    pub found: Option<Era>,
}

impl WitnessWait {
    /// For stores that differ. It is no matter of the witness, and has no token.
    pub fn for_disagreement(notice: String) -> Self {
        Self { notice, token: Wait::NO_TOKEN, found: None }
    }
}

impl From<WitnessWait> for Wait {
    fn from(WitnessWait { notice, token, .. }: WitnessWait) -> Self {
        Self { voters: Vec::new(), missing: Vec::new(), silent: Vec::new(), token, notice }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WitnessChange {
    /// Names the witness. A cluster that has never had one may make it, and begins this era if it has none.
    Give(Place, Era),
    /// The mark has been this history's. From now on, a witness without one is away.
    Noted(Place),
    /// A token for missing voters.
    Restart(Era),
    /// A token for the witness, which was `found` in that era, or else is to be made anew.
    Accept {
        era: Era,
        found: Option<Era>,
    },
    Wait(Option<WitnessWait>),
}

/// How a history stands to the mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has the marked entry, or an operator has given up the marked era for it.
    MayNote,
    /// It is in the marked era, and lacks the entry.
    RolledBack,
    Replaced,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub place: Option<Place>,
    /// The last is the present one. An operator has given up the others.
    eras: Vec<Era>,
    /// From the last that a leader knew to be on the witness's disk. So none that the mark can have is ever dropped.
    stamps: Vec<Stamp>,
    was_noted: bool,
    pub may_create: bool,
    /// The era of a restore that has yet to take the witness over. All copies of a restored folder have the same.
    pub restore: Option<Era>,
    /// The cluster that was backed up had a witness, which then stops it.
    pub fences_predecessor: bool,
}

impl History {
    pub fn era(&self) -> Option<Era> {
        self.eras.last().copied()
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.stamps.last().copied()
    }

    pub fn has_had_witness(&self) -> bool {
        self.was_noted || self.may_create
    }

    /// Whether `Noted` would change nothing.
    pub fn is_settled_at(&self, place: &Place) -> bool {
        self.was_noted && !self.may_create && self.restore.is_none() && self.place.as_ref() == Some(place)
    }

    pub fn standing(&self, mark: &Mark) -> Standing {
        if self.stamps.contains(&mark.stamp) {
            Standing::MayNote
        } else if self.era() == Some(mark.era) {
            Standing::RolledBack
        } else if self.eras.contains(&mark.era) {
            Standing::MayNote
        } else {
            Standing::Replaced
        }
    }

    pub fn add_stamp(&mut self, stamp: Stamp, noted: Option<Stamp>) {
        self.stamps.drain(..self.stamps.iter().position(|it| Some(*it) == noted).unwrap_or(0));
        self.stamps.push(stamp);
    }

    pub fn apply(&mut self, change: &WitnessChange) {
        match change {
            WitnessChange::Give(place, era) => {
                (self.place, self.may_create) = (Some(place.clone()), self.may_create || !self.was_noted);
                self.eras.extend(self.eras.is_empty().then_some(era));
            }
            WitnessChange::Noted(place) => {
                self.place = Some(place.clone());
                (self.was_noted, self.may_create, self.restore) = (true, false, None);
            }
            WitnessChange::Restart(era) => self.eras.push(*era),
            WitnessChange::Accept { era, found } => {
                self.eras.extend(found.iter().chain([era]));
                self.may_create = found.is_none();
            }
            // There is a witness, so should it go missing, that is no reason to make one.
            WitnessChange::Wait(Some(WitnessWait { found: Some(_), .. })) => {
                (self.was_noted, self.may_create) = (true, false);
            }
            WitnessChange::Wait(_) => {}
        }
    }

    /// That of a cluster which is restored from a backup with this one.
    pub fn restored(mut self) -> Self {
        let era = Era::new();
        self.eras.push(era);
        Self {
            stamps: Vec::new(),
            may_create: false,
            restore: Some(era),
            fences_predecessor: self.was_noted,
            ..self
        }
    }
}
