//! A stop, from Python.

use std::sync::Arc;

use hopstep_session::{Goal, Motion, Reason, Stop, Target};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use super::calls::{OpenSession, seconds};
use super::records::{FrameRecord, RefRecord, VariableRecord};

#[pyclass(frozen, module = "hopstep._core")]
pub(super) struct StopHandle {
    pub open: Arc<OpenSession>,
    pub first: Arc<Stop>,
}

#[derive(FromPyObject)]
enum IntoTarget {
    #[pyo3(annotation = "int")]
    Index(i64),
    #[pyo3(annotation = "str")]
    Name(String),
}

#[derive(IntoPyObject)]
struct StopRecord {
    task_id: String,
    job_id: String,
    parent_id: Option<String>,
    node: String,
    attempt: u32,
    function: String,
    file: String,
    line: u32,
    args: String,
    labels: std::collections::BTreeMap<String, String>,
    reason: &'static str,
    exception: Option<String>,
    detail: Option<String>,
    copy_of: Option<String>,
}

impl StopHandle {
    fn stop(&self) -> Arc<Stop> {
        self.open.current(&self.first)
    }

    fn revisit(&self, py: Python<'_>, goal: Goal, timeout: Option<f64>) -> PyResult<Self> {
        let timeout = timeout.map(seconds).transpose()?;
        self.open.stop(py, |session| session.revisit(goal, timeout))
    }

    fn go(&self, py: Python<'_>, motion: Motion, timeout: Option<f64>) -> PyResult<Self> {
        let timeout = timeout.map(seconds).transpose()?;
        self.open.stop(py, |session| session.step(self.stop().key, motion, timeout))
    }
}

/// What an expression prints appears here, as a task's printing does.
fn show(py: Python<'_>, printed: &str) -> PyResult<()> {
    if !printed.is_empty() {
        py.import("hopstep._workers._output")?.call_method1("show", ("stdout", printed))?;
    }
    Ok(())
}

#[pymethods]
impl StopHandle {
    fn fields(&self) -> StopRecord {
        let stop = self.stop();
        StopRecord {
            task_id: stop.task.to_string(),
            job_id: stop.job.to_string(),
            parent_id: stop.parent.map(|parent| parent.to_string()),
            node: stop.node.clone(),
            attempt: stop.attempt,
            function: stop.function.clone(),
            file: stop.file.clone(),
            line: stop.line,
            args: stop.args.clone(),
            labels: stop.labels().to_map(),
            reason: stop.reason_name(),
            detail: if let Reason::Effect(what) = &stop.reason { Some(what.clone()) } else { None },
            copy_of: stop.copy.as_ref().map(|copy| copy.of.to_string()),
            exception: if let Reason::Raised(exception) = &stop.reason {
                Some(exception.clone())
            } else {
                None
            },
        }
    }

    fn next(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Self> {
        self.go(py, Motion::Next, timeout)
    }

    fn step(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Self> {
        self.go(py, Motion::Step, timeout)
    }

    fn until(&self, py: Python<'_>, line: Option<u32>, timeout: Option<f64>) -> PyResult<Self> {
        self.go(py, Motion::Until(line), timeout)
    }

    fn retval(&self, py: Python<'_>) -> PyResult<Option<String>> {
        let mut scope = self.open.call(py, |session| session.returned(self.stop().key))?;
        Ok(scope.variables.pop().map(|variable| variable.display))
    }

    fn finish(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Self> {
        self.go(py, Motion::Finish, timeout)
    }

    #[pyo3(name = "into")]
    fn enter(&self, py: Python<'_>, target: Option<IntoTarget>, timeout: Option<f64>) -> PyResult<Self> {
        let target = match target {
            None => Target::Only,
            Some(IntoTarget::Name(name)) => Target::Name(name),
            Some(IntoTarget::Index(index)) => Target::Index(
                index.try_into().map_err(|_| PyValueError::new_err("a launch's index counts from 0"))?,
            ),
        };
        self.go(py, Motion::Into(target), timeout)
    }

    fn follow(&self, py: Python<'_>, expression: Option<String>, timeout: Option<f64>) -> PyResult<Self> {
        self.go(py, Motion::Follow(expression), timeout)
    }

    fn back(&self, py: Python<'_>, expression: String, frame: usize, timeout: Option<f64>) -> PyResult<Self> {
        self.revisit(py, Goal::Back { from: self.stop().key, frame, expression }, timeout)
    }

    fn up(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Self> {
        self.revisit(py, Goal::Up(self.stop().key), timeout)
    }

    fn allow(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Self> {
        self.go(py, Motion::Allow, timeout)
    }

    fn rerun(
        &self,
        py: Python<'_>,
        code: Option<std::path::PathBuf>,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        self.revisit(py, Goal::Rerun { from: self.stop().key, code }, timeout)
    }

    fn differs(&self, py: Python<'_>) -> PyResult<Option<String>> {
        let Some(past) = &self.first.past else { return Ok(None) };
        loop {
            match py.detach(|| past.differs(super::calls::SIGNAL_CHECK)) {
                Some(difference) => return Ok(difference),
                None => py.check_signals()?,
            }
        }
    }

    fn resume(&self, py: Python<'_>) -> PyResult<()> {
        self.open.call(py, |session| session.resume(self.stop().key))
    }

    fn exceptions(&self, py: Python<'_>, choose: Option<u32>) -> PyResult<Vec<String>> {
        let errors = self.open.call(py, |session| session.errors(self.stop().key))?;
        let chosen = choose.map(|number| self.stop().choose_error(&errors, number)).transpose();
        chosen.map_err(|why| PyValueError::new_err(why.to_string()))?;
        Ok(errors.into_iter().map(|it| it.text).collect())
    }

    fn backtrace(&self, py: Python<'_>) -> PyResult<Vec<FrameRecord>> {
        let stop = self.stop();
        self.open.call(py, |session| session.check(stop.key))?;
        self.open.call(py, |session| session.find_ancestors(stop.key))?;
        Ok(stop.backtrace().into_iter().map(Into::into).collect())
    }

    /// Also gives whether they are live.
    fn locals(&self, py: Python<'_>, frame: usize) -> PyResult<(Vec<(String, String)>, bool)> {
        let scope = self.open.call(py, |session| session.locals(self.stop().key, frame))?;
        Ok((
            scope.variables.into_iter().map(|variable| (variable.name, variable.display)).collect(),
            scope.live,
        ))
    }

    fn eval(&self, py: Python<'_>, expression: &str, frame: usize) -> PyResult<String> {
        let scope = self.open.call(py, |session| session.eval(self.stop().key, frame, expression))?;
        show(py, &scope.printed)?;
        Ok(scope.variables.into_iter().map(|variable| variable.display).collect())
    }

    fn exec(&self, py: Python<'_>, code: &str, frame: usize) -> PyResult<Option<String>> {
        let mut scope = self.open.call(py, |session| session.exec(self.stop().key, frame, code))?;
        show(py, &scope.printed)?;
        Ok(scope.variables.pop().map(|variable| variable.display))
    }

    fn value<'py>(&self, py: Python<'py>, expression: &str, frame: usize) -> PyResult<Bound<'py, PyBytes>> {
        let outcome = self.open.call(py, |session| session.pickle(self.stop().key, frame, expression))?;
        show(py, &outcome.printed)?;
        Ok(PyBytes::new(py, &outcome.pickle.unwrap_or_default()))
    }

    fn children(
        &self,
        py: Python<'_>,
        expression: &str,
        frame: usize,
        start: u32,
        count: u32,
    ) -> PyResult<Vec<VariableRecord>> {
        let range = start..start.saturating_add(count);
        let scope = self.open.call(py, |session| {
            session.children(self.stop().key, frame, session.input(expression), &[], range)
        })?;
        Ok(scope.variables.into_iter().map(Into::into).collect())
    }

    fn describe(&self, py: Python<'_>, expression: &str, frame: usize) -> PyResult<RefRecord> {
        let key = self.stop().key;
        let scope = self.open.call(py, |session| session.eval(key, frame, expression))?;
        let object = scope.variables.iter().find_map(|variable| variable.object);
        let object = object.ok_or_else(|| PyValueError::new_err(format!("{expression} is not a ref")))?;
        self.open.call(py, |session| session.describe(key, frame, object)).map(Into::into)
    }

    fn source(&self, py: Python<'_>, file: Option<&str>) -> PyResult<String> {
        let stop = self.stop();
        self.open.call(py, |session| session.source(stop.key, file.unwrap_or(&stop.file)))
    }
}
