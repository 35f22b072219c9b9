//! Catches, which take tasks out of live traffic, and the snapshots that they keep.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Frame;
use crate::TaskId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catch {
    pub id: u32,
    /// A function or, for `Moment::Line`, a file, as in `Location`.
    pub place: String,
    pub moment: Moment,
    /// It may only look at plain data.
    pub condition: Option<String>,
    pub sample: Share,
    /// It stops nothing, and keeps this many snapshots.
    pub keeps: Option<u32>,
    /// In place of each snapshot, the session gets the call, to run a copy of it.
    pub copies: bool,
    /// A node's own number for it, if `lives_in_workers`. A node that drops it and gets it again gives it another.
    pub serial: u64,
}

/// When a task is tested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Moment {
    Start,
    Line(u32),
    Return,
    Raise,
    /// Once it has run for this long. Its node keeps the time, and no offer names the catch.
    Slower(Duration),
}

impl Catch {
    /// The id of `for_step`, which no session gives out.
    pub const OF_STEP: u32 = 0;

    /// Keeps the arguments of one call that a step could not land in.
    pub fn for_step(function: &str) -> Self {
        let (id, place, moment) = (Self::OF_STEP, function.into(), Moment::Start);
        Self {
            id,
            place,
            moment,
            condition: None,
            sample: Share::ALL,
            keeps: Some(1),
            copies: false,
            serial: u64::MAX,
        }
    }

    /// A node knows a function by its bare name, and any may come to a line. The tracer checks the rest.
    pub fn may_name(&self, bare: &str) -> bool {
        matches!(self.moment, Moment::Line(_)) || self.place.rsplit('.').next() == Some(bare)
    }

    pub fn is_bare_name(&self) -> bool {
        !matches!(self.moment, Moment::Line(_)) && !self.place.contains('.')
    }

    /// Whether a worker that was offered it needs `ToTracer::Uncatch`.
    pub fn lives_in_workers(&self) -> bool {
        matches!(self.moment, Moment::Line(_) | Moment::Return)
            || self.keeps.is_some() && self.slower().is_none()
            || self.reads_parameters()
    }

    pub fn slower(&self) -> Option<Duration> {
        if let Moment::Slower(limit) = self.moment { Some(limit) } else { None }
    }

    /// Whether only a worker can tell that a call of a function with its bare name matches.
    pub fn needs_test(&self) -> bool {
        self.condition.is_some() || !self.is_bare_name()
    }

    pub fn reads_parameters(&self) -> bool {
        self.moment == Moment::Start && (self.condition.is_some() || self.keeps.is_some())
    }

    /// The same for each attempt of a task. The id is mixed, as launches often take turns among functions.
    pub fn samples(&self, task: TaskId) -> bool {
        let mix = |word: u64| (word ^ (word >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let draw = mix(mix(mix(task.origin ^ u64::from(self.id)) ^ task.serial));
        (draw >> 32) as f64 / 2f64.powi(32) < self.sample.get()
    }
}

/// Why a session is sent a call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CopyFor {
    Catch(u32),
    Rerun(super::StepId),
}

/// How a call has ended, for the comparison with a copy of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// As in "returned 3".
    pub words: String,
    /// Its result, if that is small.
    pub pickle: Option<bytes::Bytes>,
}

impl Ending {
    /// Of a task, from those of its results.
    pub fn of_all(results: impl Iterator<Item = Self>) -> Self {
        let mut results = Vec::from_iter(results);
        let values: Option<Vec<_>> = results.iter().map(|it| it.words.strip_prefix("returned ")).collect();
        match values.as_deref() {
            Some([]) => Self { words: "returned".into(), pickle: None },
            Some(values @ [_, _, ..]) => {
                Self { words: format!("returned ({})", values.join(", ")), pickle: None }
            }
            _ => results.swap_remove(0),
        }
    }
}

/// Over 0, and at most 1. It holds the number's bits, so that it is `Eq`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share(u64);

impl Share {
    pub const ALL: Self = Self(1f64.to_bits());

    pub fn new(share: f64) -> Result<Self, &'static str> {
        let is_valid = share > 0.0 && share <= 1.0;
        is_valid
            .then_some(Self(share.to_bits()))
            .ok_or("sample is a share of the calls: over 0, and at most 1")
    }

    pub fn get(self) -> f64 {
        f64::from_bits(self.0)
    }
}

/// For each frame, its variables' names and reprs.
pub type KeptVariables = Vec<Vec<(String, String)>>;

/// What a tracer keeps of a match that does not stop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptStack {
    pub catch: u32,
    /// Innermost first.
    pub frames: Vec<Frame>,
    pub variables: KeptVariables,
    /// Some values show only their types. A copy of the task is running their reprs, and `Reprs` follows.
    pub awaits_reprs: bool,
}
