//! Where running tasks are, for `hopstep stack` and for the errors of tasks that did not raise.

use std::fmt::Write;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{JobId, TaskId};

const HEADING: &str = "\nStack (most recent call last):";
/// An error's text has this many of the outermost frames, and of the innermost.
const ENDS_IN_ERROR: (usize, usize) = (8, 24);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Frame {
    pub function: String,
    pub file: String,
    /// 0 if it is not known.
    pub line: u32,
    /// That line's text, or empty. Only `hopstep stack` asks for it.
    pub source: String,
}

/// Frames are innermost first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stack {
    pub frames: Vec<Frame>,
    /// The other threads of a process that the task has to itself.
    pub threads: Vec<Vec<Frame>>,
    /// The positional ones of the outermost frame that have values. Only a node's own agent gets them.
    pub parameters: Vec<Parameter>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Parameter {
    pub name: String,
    /// As py-spy writes it. It is never shown, as it has the text that a subclass of `str` may hide.
    pub value: String,
}

impl Parameter {
    /// Whether it still has the argument that a listing shows so. It may have been assigned to, or an earlier one deleted.
    pub fn has(&self, argument: &str) -> bool {
        let letters = |text: &str| String::from_iter(text.chars().filter(|it| it.is_alphanumeric()));
        let start =
            self.value.split(" at 0x").next().and_then(|it| it.split("...").next()).unwrap_or_default();
        let known = if start.starts_with('<') { start.rsplit('.').next().unwrap_or(start) } else { start };
        match start == self.value {
            true => letters(argument.trim_end_matches(".0")) == letters(known),
            false => letters(argument).starts_with(&letters(known)),
        }
    }
}

/// One node's part of a job, or one task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stacks {
    pub rows: Vec<StackRow>,
    /// Those that have yet to start.
    pub queued: u64,
    /// Those that did not fit in the answer.
    pub omitted: u64,
}

/// Any text may hold control codes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StackRow {
    pub task: TaskId,
    pub job: JobId,
    pub depth: u32,
    pub function: String,
    pub labels: crate::Labels,
    pub attempt: u32,
    pub pid: Option<u32>,
    pub running_for: Duration,
    /// Or why it could not be read.
    pub stack: Result<Stack, String>,
}

/// As in a traceback. Each line begins with a line break.
pub fn lines_of(frames: &[Frame]) -> String {
    let mut text = String::new();
    for run in frames.chunk_by(PartialEq::eq).rev() {
        let Frame { function, file, line, source } = &run[0];
        let _ = write!(text, "\n  File \"{file}\", line {line}, in {function}");
        if run.len() > 1 {
            let _ = write!(text, " ({} times)", run.len());
        }
        if !source.is_empty() {
            let _ = write!(text, "\n    {source}");
        }
    }
    text
}

/// The stack is part of a failure's text, so it goes wherever that is shown, passed on or stored.
pub fn with_stack(why: String, frames: &[Frame]) -> String {
    let (outer, inner) = ENDS_IN_ERROR;
    match frames.len().saturating_sub(outer + inner) {
        _ if frames.is_empty() => why,
        0 => format!("{why}{HEADING}{}", lines_of(frames)),
        more => {
            let (outer, inner) = (lines_of(&frames[inner + more..]), lines_of(&frames[..inner]));
            format!("{why}{HEADING}{outer}\n  [{more} more]{inner}")
        }
    }
}

/// The two parts of what `with_stack` gave, if it had frames.
pub fn split_stack(text: &str) -> Option<(&str, &str)> {
    text.find(HEADING).map(|at| (&text[..at], &text[at + 1..]))
}
