//! What a running thread is on its way to.

use hopstep_protocol::debug::{Reason, StepId};
use pyo3::prelude::*;

use crate::frames::{Live, Shared, View, address};
use crate::search::Search;

/// The frame that a step is measured from. It goes by address: a reference would keep the variables of a
/// generator alive after the task has dropped it.
#[derive(Clone)]
pub(crate) struct Anchor {
    frame: usize,
    code: usize,
    pub file: String,
    line: u32,
    /// While a coroutine awaits, it is on no thread's stack. Its end is always seen.
    coroutine: Option<Shared>,
}

impl Anchor {
    pub fn new(py: Python<'_>, view: &View) -> Self {
        let (frame, code) = (view.live(py), view.live(py).code());
        let coroutine = code.can_await().is_ok_and(|it| it).then(|| view.frame.clone());
        Self {
            frame: address(&frame.0),
            code: address(&code.0),
            file: view.shown.file.clone(),
            line: view.shown.line,
            coroutine,
        }
    }

    pub fn coroutine<'py>(&self, py: Python<'py>) -> Option<Live<'py>> {
        self.coroutine.as_ref().map(|frame| Live(frame.bind(py).clone()))
    }

    pub fn is(&self, frame: usize, code: usize) -> bool {
        (self.frame, self.code) == (frame, code)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stride {
    /// To the next line anywhere, or perhaps into a task that is launched before that.
    Step { enters_launch: bool },
    /// To the frame's next line.
    Next,
    /// To the frame's first line at or past this one.
    Until(u32),
    /// To the frame's return.
    Finish,
}

#[derive(Default)]
pub(crate) enum Mode {
    #[default]
    Run,
    /// To the first line of this code, or of any. For `Back` it is to its return, and for `Up` to a launch.
    Entry {
        code: Option<Shared>,
        step: Option<StepId>,
        reason: Reason,
    },
    /// To the next line of the user's own, or as a wait returns.
    Halt {
        step: StepId,
        reason: Reason,
    },
    Stepping {
        step: StepId,
        stride: Stride,
        anchor: Anchor,
    },
    /// The step has left the thread's outermost frame.
    Leaving(StepId),
    Searching(Box<Search>),
}

/// A line that is about to run.
pub(crate) struct Position {
    pub frame: usize,
    pub code: usize,
    pub line: u32,
    pub in_comprehension: bool,
    pub in_library: bool,
}

impl Mode {
    pub fn step(&self) -> Option<StepId> {
        match self {
            Self::Run => None,
            Self::Entry { step, .. } => *step,
            Self::Halt { step, .. } | Self::Stepping { step, .. } | Self::Leaving(step) => Some(*step),
            Self::Searching(search) => Some(search.step),
        }
    }

    /// The step that goes on to the reader of the result, if the task ends now.
    pub fn step_to_reader(&self) -> Option<StepId> {
        match self {
            Self::Leaving(step) | Self::Stepping { step, .. } | Self::Halt { step, reason: Reason::Step } => {
                Some(*step)
            }
            _ => None,
        }
    }

    pub fn anchor(&self) -> Option<&Anchor> {
        match self {
            Self::Stepping { anchor, .. } => Some(anchor),
            Self::Searching(search) => Some(&search.anchor),
            _ => None,
        }
    }

    /// Whether it needs events at all.
    pub fn is_watching(&self) -> bool {
        !matches!(self, Self::Run | Self::Leaving(_))
    }

    /// Whether it needs the lines and returns of this code.
    pub fn watches(&self, code: usize) -> bool {
        match self {
            Self::Run | Self::Leaving(_) => false,
            Self::Entry { code: wanted, .. } => {
                wanted.as_ref().is_none_or(|wanted| wanted.as_ptr() as usize == code)
            }
            Self::Halt { .. } | Self::Stepping { stride: Stride::Step { .. }, .. } => true,
            Self::Stepping { anchor, .. } => anchor.code == code,
            Self::Searching(search) => search.anchor.code == code,
        }
    }

    pub fn mutes_breakpoints(&self) -> bool {
        matches!(self, Self::Entry { .. } | Self::Searching(_))
    }

    /// Why the thread stops here, if this is where it was going.
    pub fn lands_at(&self, here: &Position) -> Option<Reason> {
        match self {
            Self::Halt { .. } if here.in_library => None,
            Self::Entry { reason: Reason::Back | Reason::Up, .. } => None,
            Self::Entry { reason, .. } | Self::Halt { reason, .. } => {
                self.watches(here.code).then(|| reason.clone())
            }
            Self::Stepping { stride: Stride::Finish, .. } => None,
            Self::Stepping { stride: Stride::Until(line), .. } if here.line < *line => None,
            Self::Stepping { anchor, .. } if anchor.is(here.frame, here.code) => {
                (here.line != anchor.line).then_some(Reason::Step)
            }
            Self::Stepping { stride: Stride::Step { .. }, .. } => {
                (!here.in_comprehension).then_some(Reason::Step)
            }
            _ => None,
        }
    }
}
