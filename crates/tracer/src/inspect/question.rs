//! Questions about one frame's values.

use std::time::{Duration, Instant};

use hopstep_protocol::debug::{Answer, Input, Outcome, Variable};
use hopstep_protocol::timing::LONGEST_EVALUATION;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyNameError, PySyntaxError};
use pyo3::prelude::*;

use super::display::{Reprs, Width, exception, variable};
use super::expression::{Expression, Failure, printed};
use super::members::{self, Member};
use super::sandbox::{self, Ran};
use super::statements;
use crate::frames::Scope;
use crate::guard::in_sandbox;
use crate::hooks::RETURNED;

/// How long the reprs of one answer may take, and those of one variable among several.
pub(crate) const REPRS_LIMIT: Duration = Duration::from_secs(2);
pub(crate) const REPR_LIMIT: Duration = Duration::from_millis(400);
const MAX_CHILDREN: usize = 1000;

pub(crate) enum Question {
    Locals,
    Returned,
    Value(Expression),
    Pickle(Expression),
    Exec(Input),
    Reads(Expression, crate::past::reads::Reads),
    Children { of: Expression, path: Vec<(u32, String)>, start: u32, count: u32 },
}

impl Question {
    pub fn exec(py: Python<'_>, input: Input) -> Self {
        // With `:=`, or through one of the engineer's own names, an expression can change those too.
        let only_looks = input.scratch.is_empty() && !input.text.contains(":=");
        match only_looks && statements::is_expression(py, &input.text) {
            true => Self::Value(Expression::of(py, input)),
            false => Self::Exec(input),
        }
    }

    /// The error says what would have to run.
    pub fn in_place(&self, py: Python<'_>, scope: &Scope) -> Result<Answer, String> {
        match self.answer(py, scope, |expression| expression.in_place(py, scope), |_| Reprs::Refuse) {
            Ok(answer) => Ok(answer),
            Err(Failure::Raised(error)) => Ok(raised(py, &error, exception(py, &error))),
            Err(Failure::NeedsSandbox(why)) => Err(why),
        }
    }

    /// Also gives what was printed.
    pub fn in_sandbox(&self, py: Python<'_>, scope: impl Fn() -> PyResult<Scope>) -> (Answer, String) {
        let in_copy = |scope: &Scope| {
            // The reprs' time begins once the expression has been evaluated.
            let deadline = std::cell::LazyCell::new(|| Instant::now() + REPRS_LIMIT);
            let reprs =
                |limit: Duration| Reprs::Call(limit.min(deadline.saturating_duration_since(Instant::now())));
            let answer = match self {
                Self::Exec(input) => exec(py, scope, input, reprs).map_err(Failure::Raised),
                Self::Pickle(expression) => pickle(py, scope, expression).map_err(Failure::Raised),
                _ => self.answer(py, scope, |expression| Ok(expression.run(py, scope)?), reprs),
            };
            answer.or_else(|failure| match failure {
                Failure::Raised(error) => match raised(py, &error, printed(py, &error)) {
                    Answer::Error(why) => Err(why),
                    answer => Ok(answer),
                },
                Failure::NeedsSandbox(_) => unreachable!("nothing is refused in the sandbox"),
            })
        };
        let limit = if matches!(self, Self::Exec(_) | Self::Pickle(_)) {
            LONGEST_EVALUATION
        } else {
            sandbox::TIME_LIMIT
        };
        let Ran { answer, printed } = sandbox::run(py, limit, &scope, in_copy);
        let answer = answer.unwrap_or_else(|why| {
            // A repr that wrecks the copy must not hide the values that can be read in place.
            let stored = |scope: Scope| {
                self.answer(py, &scope, |expression| expression.in_place(py, &scope), |_| Reprs::Stored).ok()
            };
            scope().ok().and_then(stored).unwrap_or(Answer::Error(why))
        });
        (answer, printed)
    }

    fn answer<'py>(
        &self,
        py: Python<'py>,
        scope: &Scope,
        evaluate: impl Fn(&Expression) -> Result<Bound<'py, PyAny>, Failure>,
        reprs: impl Fn(Duration) -> Reprs,
    ) -> Result<Answer, Failure> {
        let list = |members: Vec<Member<'py>>| {
            let describe =
                |(name, value): &Member<'py>| variable(name, value, Width::VARIABLE, reprs(REPR_LIMIT));
            members.iter().map(describe).collect::<Option<Vec<Variable>>>().map(Answer::Variables)
        };
        let page = |value: &Bound<'py, PyAny>, start: u32, count: usize| {
            let page = members::page(value, start as usize, count)?;
            page.ok_or_else(|| Failure::NeedsSandbox("code to list the items".into()))
        };
        let answer = match self {
            Self::Locals => list(members::named(scope.locals.bind(py))),
            Self::Returned => {
                let value = scope.locals.bind(py).get_item(RETURNED)?;
                list(value.map(|value| (RETURNED.to_owned(), value)).into_iter().collect())
            }
            Self::Value(expression) => {
                let value = evaluate(expression)?;
                variable("", &value, Width::EXPRESSION, reprs(REPRS_LIMIT)).map(Answer::Value)
            }
            Self::Reads(expression, reads) => Some(reads.matching(&evaluate(expression)?)),
            Self::Pickle(_) | Self::Exec(_) => None,
            Self::Children { of, path, start, count } => {
                let mut value = match of.as_statements() {
                    None => evaluate(of)?,
                    Some(input) if in_sandbox() => {
                        statements::run(py, scope, input)?.0.into_bound_py_any(py)?
                    }
                    Some(_) => return Err(Failure::NeedsSandbox("to run statements".into())),
                };
                for (index, name) in path {
                    let Some((_, member)) = page(&value, *index, 1)?.pop().filter(|(its, _)| its == name)
                    else {
                        return Ok(Answer::Error(format!("{name} has moved or gone: list its parent again")));
                    };
                    value = member;
                }
                list(page(&value, *start, MAX_CHILDREN.min(*count as usize))?)
            }
        };
        answer.ok_or_else(|| Failure::NeedsSandbox("to call a __repr__".into()))
    }
}

fn raised(py: Python<'_>, error: &PyErr, text: String) -> Answer {
    let error = error.value(py);
    let is_misread =
        error.is_exact_instance_of::<PySyntaxError>() || error.is_exact_instance_of::<PyNameError>();
    if is_misread { Answer::NotUnderstood(text) } else { Answer::Error(text) }
}

fn exec(py: Python<'_>, scope: &Scope, input: &Input, reprs: impl Fn(Duration) -> Reprs) -> PyResult<Answer> {
    let (value, outcome) = statements::run(py, scope, input)?;
    let value = value.and_then(|value| variable("", &value, Width::EXPRESSION, reprs(REPRS_LIMIT)));
    Ok(Answer::Ran(Box::new(Outcome { value, ..outcome })))
}

fn pickle(py: Python<'_>, scope: &Scope, expression: &Expression) -> PyResult<Answer> {
    let pickle = Some(statements::pickle(&expression.run(py, scope)?)?.into());
    Ok(Answer::Ran(Box::new(Outcome { pickle, ..Outcome::default() })))
}

/// An answer for the engineer, who also sees what the expression printed. What reprs print is left out of lists.
pub(crate) fn with_printed((answer, printed): (Answer, String)) -> Answer {
    match answer {
        _ if printed.is_empty() => answer,
        Answer::Value(value) => {
            Answer::Ran(Box::new(Outcome { value: Some(value), printed, ..Outcome::default() }))
        }
        Answer::Ran(outcome) => {
            Answer::Ran(Box::new(Outcome { printed: printed + &outcome.printed, ..*outcome }))
        }
        Answer::Error(error) | Answer::NotUnderstood(error) => {
            Answer::Error(format!("{error}\nIt printed:\n{}", printed.trim_end()))
        }
        other => other,
    }
}
