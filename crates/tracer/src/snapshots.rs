//! Snapshots. Plain data and generated reprs are written out at once. Other reprs run in a forked copy, while the task goes on.

use hopstep_protocol::debug::{Catch, Frame, FromTracer, KeptStack, KeptVariables};
use hopstep_protocol::{PeerId, Ticket};
use pyo3::prelude::*;

use crate::frames::{Scope, View};
use crate::host::send;
use crate::inspect::display::{Reprs, Width, display};
use crate::inspect::question::{REPR_LIMIT, REPRS_LIMIT};
use crate::inspect::{members, sandbox};
use crate::watches;

const MAX_FRAMES: usize = 24;
const MAX_VARIABLES: usize = 200;
/// Past this much text, values are shown in short. The task waits while it is written.
const DETAILED_BYTES: usize = 16 << 10;

/// What the task returned or raised, and the name for that.
type Outcome<'a, 'py> = Option<(&'static str, &'a Bound<'py, PyAny>)>;

pub(crate) struct Snapshot<'a> {
    pub ticket: Ticket,
    pub session: PeerId,
    pub catch: &'a Catch,
}

impl Snapshot<'_> {
    pub fn keep_stack<'py>(
        &self,
        py: Python<'py>,
        stack: &[View],
        outcome: Outcome<'_, 'py>,
    ) -> PyResult<()> {
        let frames = stack.iter().take(MAX_FRAMES).map(|view| Ok((view.shown.clone(), view.scope(py)?)));
        self.keep(py, frames.collect::<PyResult<_>>()?, outcome);
        Ok(())
    }

    pub fn keep<'py>(&self, py: Python<'py>, frames: Vec<(Frame, Scope)>, outcome: Outcome<'_, 'py>) {
        let Self { ticket, session, catch: &Catch { id: catch, serial, .. } } = *self;
        let (frames, scopes): (Vec<_>, Vec<_>) = frames.into_iter().unzip();
        if scopes.is_empty() || watches::has_ended(serial) {
            return;
        }
        if self.catch.copies {
            let stack = KeptStack { catch, frames: Vec::new(), variables: Vec::new(), awaits_reprs: false };
            return send(FromTracer::Snapshot { ticket, session, stack });
        }
        let (variables, copy) = variables(py, &scopes, 0, outcome);
        let stack = KeptStack { catch, frames, variables, awaits_reprs: copy.is_some() };
        send(FromTracer::Snapshot { ticket, session, stack });
        if let Some(copy) = copy {
            copy.then(move |variables| send(FromTracer::Reprs { ticket, session, catch, variables }));
        }
    }
}

/// With the copy that is running the other reprs, if there are any. The frame `first` has the outcome, and is shown in full.
pub(crate) fn variables<'py>(
    py: Python<'py>,
    scopes: &[Scope],
    first: usize,
    outcome: Outcome<'_, 'py>,
) -> (KeptVariables, Option<sandbox::Aside>) {
    let named = |scope: &Scope| members::named(scope.locals.bind(py));
    let mut values: Vec<_> = scopes.iter().map(named).collect();
    values[first].splice(..0, outcome.map(|(name, value)| (name.to_owned(), value.clone())));
    values[..=first].rotate_right(1);
    let mut is_plain = true;
    let variables = written(&values, first, |value, width| {
        display(value, width, Reprs::Known).or_else(|| {
            is_plain = false;
            display(value, width, Reprs::Stored)
        })
    });
    let in_copy = |_: &Scope| {
        let began = std::time::Instant::now();
        let limit = || REPR_LIMIT.min(REPRS_LIMIT.saturating_sub(began.elapsed()));
        Ok(written(&values, first, |value, width| display(value, width, Reprs::Call(limit()))))
    };
    (variables, if is_plain { None } else { sandbox::Aside::fork(py, &scopes[0], in_copy) })
}

/// The first of the frames goes back to `place`.
fn written<'py>(
    frames: &[Vec<members::Member<'py>>],
    place: usize,
    mut show: impl FnMut(&Bound<'py, PyAny>, Width) -> Option<String>,
) -> KeptVariables {
    let mut spent = 0;
    let mut write = |(name, value): &members::Member<'py>| {
        let width = if spent < DETAILED_BYTES { Width::SNAPSHOT } else { Width::BRIEF };
        let text = show(value, width).unwrap_or_default();
        spent += text.len();
        (name.clone(), text)
    };
    let all = frames.iter().map(|members| members.iter().take(MAX_VARIABLES).map(&mut write).collect());
    let mut all: KeptVariables = all.collect();
    all[..=place].rotate_left(1);
    all
}
