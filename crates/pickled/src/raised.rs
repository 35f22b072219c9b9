//! A task's exception, as `hopstep._pickles._errors.Packed` pickles it.

use crate::read;
use crate::value::{Kind, Value};

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Raised {
    /// The name of its type.
    pub kind: String,
    pub message: String,
    pub traceback: String,
    /// It began in another task, whose result this one read.
    pub is_passed_on: bool,
    /// The name of the cluster's own error that it is or was raised from, or empty.
    pub condition: String,
}

/// `None` for any other pickle.
pub fn raised(pickle: &[u8]) -> Option<Raised> {
    let graph = read::read(pickle)?;
    let Value::Object(call) = &graph[graph.root] else { return None };
    let arguments = graph.items(call.args, Kind::Tuple)?;
    let text = |index: usize| Some(String::from_utf8_lossy(graph.str(*arguments.get(index)?)?).into_owned());
    Some(Raised {
        kind: text(0)?,
        message: text(1)?,
        traceback: text(3)?,
        condition: text(8).unwrap_or_default(),
        is_passed_on: arguments.get(5).is_some_and(|flag| matches!(graph[*flag], Value::Bool(true))),
    })
}
