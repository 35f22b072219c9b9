//! Breakpoints and catches, as a user sets and sees them.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;
use std::time::Duration;

use hopstep_protocol::debug::{Anchor, Catch, Location, Moment, Share};

use crate::limits::CATCH_LASTS;
use crate::{Error, Result};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PointSpec {
    pub location: Location,
    /// The line was picked in the cluster's text. Otherwise it counts in the file here, if there is one.
    pub is_in_cluster: bool,
    /// The session fills this in from the file here.
    pub anchor: Option<Box<Anchor>>,
    pub condition: Option<String>,
    /// Which hits count. Hits are counted across the cluster, after the condition.
    pub hits: Hits,
    /// Report this text as a `log` event, with each `{expression}` filled in, and do not stop.
    pub log: Option<String>,
    /// Remove it at its first stop.
    pub temporary: bool,
    pub enabled: bool,
}

impl PointSpec {
    pub fn at(location: Location) -> Self {
        Self {
            location,
            is_in_cluster: false,
            anchor: None,
            condition: None,
            hits: Hits::All,
            log: None,
            temporary: false,
            enabled: true,
        }
    }
}

/// `FILE:LINE`, or a function's name, perhaps after its module or class.
impl FromStr for PointSpec {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let is_name = |part: &str| {
            part.chars().next().is_some_and(|first| !first.is_numeric())
                && part.chars().all(|letter| letter.is_alphanumeric() || letter == '_')
        };
        let location = match text.rsplit_once(':') {
            Some((file, line)) => match (file.trim_end(), line.trim_start().parse()) {
                (file, Ok(line @ 1..)) if !file.is_empty() => {
                    Some(Location::Line { file: file.into(), line })
                }
                _ => None,
            },
            None if text.ends_with(".py") || !text.split('.').all(is_name) => None,
            None => Some(Location::Function(text.into())),
        };
        let shown: String = text.chars().take(80).collect();
        location
            .map(Self::at)
            .ok_or_else(|| Error::Invalid(format!("{shown:?} is neither FILE:LINE nor a function's name")))
    }
}

/// Which hits of a breakpoint stop. The first hit is number 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hits {
    #[default]
    All,
    Only(u64),
    From(u64),
    Every(NonZeroU64),
}

impl Hits {
    pub fn includes(self, hit: u64) -> bool {
        match self {
            Self::All => true,
            Self::Only(number) => hit == number,
            Self::From(number) => hit >= number,
            Self::Every(number) => hit % number == 0,
        }
    }
}

/// `N` or `==N`, `>=N`, `>N`, `%N`.
impl FromStr for Hits {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let digits = text.find(|letter: char| letter.is_ascii_digit()).unwrap_or(text.len());
        let (operator, number) = text.split_at(digits);
        let hits = number.trim().parse::<u64>().ok().and_then(|number| match operator.trim() {
            "" | "=" | "==" if number > 0 => Some(Self::Only(number)),
            ">=" => Some(Self::From(number)),
            ">" => number.checked_add(1).map(Self::From),
            "%" => NonZeroU64::new(number).map(Self::Every),
            _ => None,
        });
        hits.ok_or_else(|| {
            Error::Invalid("a hit count looks like 5, >=5, >5 or %5, and counts from 1".into())
        })
    }
}

impl fmt::Display for Hits {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::All => write!(f, ">=1"),
            Self::Only(number) => write!(f, "=={number}"),
            Self::From(number) => write!(f, ">={number}"),
            Self::Every(number) => write!(f, "%{number}"),
        }
    }
}

/// What already looks wrong with a breakpoint. It is set all the same, and the user is told.
#[derive(Clone, Debug, Default)]
pub struct Doubts {
    /// Why the source here has no such place.
    pub place: Option<&'static str>,
    /// Why its condition does not parse.
    pub condition: Option<String>,
}

/// A breakpoint as it stands now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Point {
    /// From 1. Catches are numbered in the same series.
    pub id: u32,
    pub spec: PointSpec,
    /// The file and line where it really is, once a worker has loaded that code.
    pub bound: Option<(String, u32)>,
    /// How much further down that line is than in the file here.
    pub shift: i32,
    /// The source here has no such place, or the cluster's lacks it. It stays set, in case other code has it.
    pub unmatched: bool,
    /// The cluster's file that lacks it.
    pub lacking: Option<String>,
    pub hit_count: u64,
    /// Hits that ran on, as too many tasks were paused.
    pub passed: u64,
}

impl Point {
    /// Why a task has run its file and cannot stop at it.
    pub fn why_lacking(&self) -> Option<String> {
        let file = self.lacking.as_ref()?;
        Some(format!(
            "the cluster's {file} differs from the file here, and no line of it is surely this statement"
        ))
    }

    /// `FILE:LINE` or the function's name, as it was asked for.
    pub fn location(&self) -> String {
        match &self.spec.location {
            Location::Line { file, line } => format!("{file}:{line}"),
            Location::Function(name) => name.clone(),
        }
    }
}

/// Takes the next `count` matching tasks out of live traffic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CatchSpec {
    /// A task's function, or `FILE:LINE`.
    pub function: String,
    /// It may only look at plain data.
    pub condition: Option<String>,
    /// Only tasks that raise, which stop in their failed frame.
    pub raises: bool,
    /// Only tasks that return, as they do.
    pub returns: bool,
    /// Only tasks that are still running after this long.
    pub slower: Option<Duration>,
    /// If not, a match leaves a snapshot and runs on.
    pub pause: bool,
    /// A match runs on, and the session gets a copy of its call.
    pub copy: bool,
    /// A job that it pauses is detached after this much of pauses in all.
    pub hold: Option<Duration>,
    pub sample: Share,
    pub count: u32,
    pub lasts: Duration,
}

impl CatchSpec {
    pub fn next(function: impl Into<String>) -> Self {
        Self {
            function: function.into(),
            condition: None,
            raises: false,
            returns: false,
            slower: None,
            pause: true,
            copy: false,
            hold: None,
            sample: Share::ALL,
            count: 1,
            lasts: CATCH_LASTS,
        }
    }

    /// What the nodes are sent.
    pub(crate) fn order(&self, id: u32) -> Result<Catch> {
        let location = match self.function.contains(':') || self.function.ends_with(".py") {
            true => self.function.parse::<PointSpec>()?.location,
            false => Location::Function(self.function.clone()),
        };
        let (place, moment) = match (location, self.raises, self.returns, self.slower) {
            (Location::Function(name), false, false, None) => (name, Moment::Start),
            (Location::Function(name), true, false, None) => (name, Moment::Raise),
            (Location::Function(name), false, true, None) => (name, Moment::Return),
            (Location::Function(name), false, false, Some(limit)) => (name, Moment::Slower(limit)),
            (Location::Line { file, line }, false, false, None) => (file, Moment::Line(line)),
            _ => {
                let why = "a catch has only one of a line, raises and returns, or else slower";
                return Err(Error::Invalid(why.into()));
            }
        };
        let (condition, keeps) = (self.condition.clone(), (!self.pause || self.copy).then_some(self.count));
        if self.hold == Some(Duration::ZERO) {
            return Err(Error::Invalid("hold is over 0 seconds: pause=False and copy stop nothing".into()));
        }
        if self.copy && !self.pause {
            return Err(Error::Invalid("a catch has only one of copy and pause=False".into()));
        }
        Ok(Catch { id, place, moment, condition, sample: self.sample, keeps, copies: self.copy, serial: 0 })
    }
}

/// A catch that is still set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CatchPoint {
    pub id: u32,
    pub spec: CatchSpec,
    pub taken: u32,
}
