//! Questions about one frame's values.

use std::time::{Duration, Instant};

use hopstep_protocol::debug::{Answer, Variable};
use pyo3::prelude::*;

use super::display::{Reprs, Width, exception, variable};
use super::expression::{Expression, Failure, printed};
use super::members::{self, Member};
use super::sandbox;
use crate::frames::Scope;
use crate::hooks::RETURNED;

/// How long the reprs of one answer may take, and those of one variable among several.
const REPRS_LIMIT: Duration = Duration::from_secs(2);
const REPR_LIMIT: Duration = Duration::from_millis(400);
const MAX_CHILDREN: usize = 1000;

pub(crate) enum Question {
    Locals,
    Returned,
    Value(Expression),
    Children { of: Expression, path: Vec<u32>, start: u32, count: u32 },
}

impl Question {
    /// The error says what would have to run.
    pub fn in_place(&self, py: Python<'_>, scope: &Scope) -> Result<Answer, String> {
        match self.answer(py, scope, |expression| expression.in_place(py, scope), |_| Reprs::Refuse) {
            Ok(answer) => Ok(answer),
            Err(Failure::Raised(error)) => Ok(Answer::Error(exception(py, &error))),
            Err(Failure::NeedsSandbox(why)) => Err(why),
        }
    }

    pub fn in_sandbox(&self, py: Python<'_>, scope: &Scope) -> Answer {
        let in_copy = || {
            let deadline = Instant::now() + REPRS_LIMIT;
            let reprs =
                |limit: Duration| Reprs::Call(limit.min(deadline.saturating_duration_since(Instant::now())));
            self.answer(py, scope, |expression| Ok(expression.run(py, scope)?), reprs).map_err(|failure| {
                match failure {
                    Failure::Raised(error) => printed(py, &error),
                    Failure::NeedsSandbox(_) => unreachable!("nothing is refused in the sandbox"),
                }
            })
        };
        sandbox::run(py, in_copy).unwrap_or_else(|why| {
            // A repr that wrecks the copy must not hide the values that can be read in place.
            let named =
                self.answer(py, scope, |expression| expression.in_place(py, scope), |_| Reprs::Stored);
            named.unwrap_or(Answer::Error(why))
        })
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
            Self::Children { of, path, start, count } => {
                let mut value = evaluate(of)?;
                for index in path {
                    let Some((_, member)) = members::page(&value, *index as usize, 1)?.pop() else {
                        return Ok(Answer::Gone);
                    };
                    value = member;
                }
                list(members::page(&value, *start as usize, MAX_CHILDREN.min(*count as usize))?)
            }
        };
        answer.ok_or_else(|| Failure::NeedsSandbox("to call a __repr__".into()))
    }
}
