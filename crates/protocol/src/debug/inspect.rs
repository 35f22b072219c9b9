//! Breakpoints, frames and values: what a session asks a tracer, and what it gets.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Anchor, StepId};
use crate::ObjectId;

/// What a session wants its marked work to stop at.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakpoints {
    pub points: Vec<Breakpoint>,
    /// Stop in the failed frame when an exception is about to end a task.
    pub on_raise: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakpoint {
    pub id: u32,
    pub location: Location,
    /// What the line is in the engineer's file. With none, its number counts in whatever text a task runs.
    pub anchor: Option<Anchor>,
    pub condition: Option<String>,
    /// Report this text, with each `{expression}` filled in, and do not stop.
    pub log: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Location {
    /// `file` is a path, or its last components. A line with no statement means the next that has one.
    Line { file: String, line: u32 },
    /// Before the first statement of any function whose full name, with its module and class, ends so.
    Function(String),
}

/// What a tracer reports without stopping.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remark {
    Logged {
        point: u32,
        text: String,
    },
    /// Where a breakpoint really is.
    Bound {
        point: u32,
        file: String,
        line: u32,
        /// How much further down that is than in the engineer's file.
        shift: i32,
    },
    /// This version of the breakpoint's file lacks its statement.
    Lacks {
        point: u32,
        file: String,
    },
    /// A condition could not be evaluated. The task stops, as in pdb.
    BadCondition {
        point: u32,
        error: String,
    },
    /// A condition or a log message is evaluated in a forked copy. The text completes "it needs ...".
    Forks {
        point: u32,
        needs: String,
    },
    /// Why breakpoints cannot stop some of the task's code, such as a subprocess's.
    CannotStop(String),
    /// This step has run off the end of the task, which returned this.
    Returned {
        step: StepId,
        value: Variable,
    },
    /// Its pauses are over, as an actor's unmarked calls were behind them. The text says so.
    Released(String),
    /// The locks and connections that its process has at this pause, which follows. Each completes "it has ...".
    Holds(super::StopId, Vec<String>),
    /// The first way in which this run of a tape has differed from it.
    Differs(String),
}

impl Remark {
    /// A text for `CannotStop`. Unlike the others it is shown each time, as it tells of a stop's end.
    pub const THREAD_RUNS_ON: &str = "the task has finished, so its paused thread runs on undebugged";
    /// Another that is shown each time. It is sent once for each step.
    pub const GAVE_WAY: &str = "a call of an async actor has passed a breakpoint, as a stop would have held up the step in another call";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub function: String,
    pub file: String,
    pub line: u32,
}

/// A frame at the moment of a launch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchFrame {
    pub frame: Frame,
    /// Which call of its function it is, among all in its process.
    pub call: u64,
    /// Names and short displays, made without running any user code.
    pub variables: Vec<(String, String)>,
}

/// Which frame a query is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameOf {
    /// An index into `Paused::frames`.
    Stop { serial: u32, index: u32 },
    /// A launching frame, by `LaunchFrame::call`. The answer is `Gone` unless that call is still on a stack.
    Live { call: u64 },
    /// An index into the frames of one of the stop's `ChainedError`s.
    Chained { serial: u32, number: u32, index: u32 },
}

/// The error that a stop is about, or one that it wraps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainedError {
    pub text: String,
    /// Innermost first. It has none if it was not raised in this process.
    pub frames: Vec<Frame>,
}

/// Python text from the engineer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    pub text: String,
    /// The engineer's own names that it mentions, each with its pickle. The session keeps them.
    pub scratch: Vec<(String, Bytes)>,
}

impl From<String> for Input {
    fn from(text: String) -> Self {
        Self { text, scratch: Vec::new() }
    }
}

/// What came of an input that ran in a copy of the task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub value: Option<Variable>,
    pub pickle: Option<Bytes>,
    pub printed: String,
    /// The engineer's own names that it has set or deleted.
    pub scratch: Vec<(String, Option<Bytes>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Locals(FrameOf),
    Eval(FrameOf, Input),
    /// A line or a block from a prompt: statements, an expression, or the one and then the other.
    Exec(FrameOf, Input),
    /// The expression's value itself.
    Pickle(FrameOf, Input),
    /// The items or attributes of what the expression gives, after `path` indices into such lists.
    Children {
        frame: FrameOf,
        expression: Input,
        /// Each with the name that it had, as a live value can change.
        path: Vec<(u32, String)>,
        start: u32,
        count: u32,
    },
    /// The text of a file, as the task's code was loaded from it.
    Source(String),
    /// What the function that a `finish` has just left returned: one variable, or none.
    Returned(FrameOf),
    /// Where a running attempt is now. It need not be traced.
    Stack,
    /// The parameters that were given as refs. Only their names and objects are set.
    Given(FrameOf),
    Errors(FrameOf),
    /// The refs whose `get` returned the expression's value. Only their objects are set.
    Reads(FrameOf, Input),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Innermost first.
    Stack(Vec<LaunchFrame>),
    Variables(Vec<Variable>),
    Value(Variable),
    Ran(Box<Outcome>),
    Source(String),
    /// The expression raised or ran out of time, or there is no such file.
    Error(String),
    /// The same, where the text is not Python or has an undefined name.
    NotUnderstood(String),
    /// The stop, frame or attempt no longer exists.
    Gone,
    /// Oldest first.
    Errors(Vec<ChainedError>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variable {
    pub name: String,
    /// The repr, cut short if it is huge. It may hold control codes.
    pub display: String,
    pub type_name: String,
    pub children: u32,
    /// Set if the value is a ref.
    pub object: Option<ObjectId>,
}
