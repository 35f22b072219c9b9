//! The Python face of a debug session. `hopstep.debug` gives it types and documentation.

mod calls;
mod records;
mod replay;
mod stop;

use std::path::PathBuf;
use std::sync::{Arc, Weak};

use hopstep_protocol::PeerId;
use hopstep_session::{CatchSpec, Hits, Options, PointSpec, Session, SessionRoute, Share};
use parking_lot::Mutex;
use pyo3::prelude::*;

use self::calls::{OpenSession, parse, seconds};
pub(crate) use self::calls::{is_driving_thread, raise};
use self::records::{
    CatchOptions, CatchRecord, EventRecord, PointRecord, SessionRecord, SnapshotRecord, TaskRecord,
};
use self::stop::StopHandle;
use crate::debug::MarkingSession;

pub(crate) fn register(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<SessionHandle>()?;
    crate::debug::look_up_early(module.py())?;
    hopstep_client::replay::MENDER.get_or_init(|| crate::bundle::mended::mend);
    hopstep_session::check_python_with(hopstep_session::PythonChecks {
        version: || Python::attach(hopstep_tracer::check_python),
        syntax: |text| Python::attach(|py| hopstep_tracer::check_syntax(py, text)),
        catch: |text| Python::attach(|py| hopstep_tracer::check_catch_condition(py, text)),
    });
    module.py().import("atexit")?.call_method1("register", (wrap_pyfunction!(detach_all, module)?,)).map(drop)
}

static OPEN: Mutex<Vec<(PeerId, Weak<OpenSession>)>> = Mutex::new(Vec::new());

/// As `Session::edits`, for one of this process's sessions.
pub(crate) fn edits_of(session: PeerId) -> u64 {
    let open = OPEN.lock().iter().find(|(id, _)| *id == session).and_then(|(_, open)| open.upgrade());
    open.map_or(0, |open| open.session.edits())
}

/// Python need not free a session as it exits, and then its tasks would stay paused for the grace time.
#[pyfunction]
fn detach_all(py: Python<'_>) {
    let open = std::mem::take(&mut *OPEN.lock());
    py.detach(|| open.iter().filter_map(|(_, it)| it.upgrade()).for_each(|handle| handle.session.detach()));
}

#[pyclass(frozen, module = "hopstep._core")]
struct SessionHandle(Arc<OpenSession>, Mutex<Option<MarkingSession>>, PathBuf);

/// The marking that `mark` replaced.
#[pyclass(frozen, module = "hopstep._core")]
struct OuterMarking(Option<SessionRoute>);

#[pymethods]
impl OuterMarking {
    fn restore(&self, py: Python<'_>) -> PyResult<()> {
        crate::debug::set_marking(py, self.0).map(drop)
    }
}

/// A breakpoint as Python gives it.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct PointOptions {
    location: String,
    condition: Option<String>,
    hits: Option<String>,
    log: Option<String>,
    temporary: bool,
    enabled: bool,
}

#[pymethods]
impl SessionHandle {
    #[new]
    fn new(
        py: Python<'_>,
        address: Option<PathBuf>,
        node: Option<String>,
        sources: Vec<PathBuf>,
    ) -> PyResult<Self> {
        hopstep_tracer::check_python(py).map_err(pyo3::exceptions::PyRuntimeError::new_err)?;
        let (cluster, node) = match address {
            Some(address) => (address, node),
            None => (crate::cluster_file(py)?, node.or_else(crate::preferred_node)),
        };
        let cluster = std::path::absolute(cluster)?;
        let options = Options { cluster: cluster.clone(), node, tool: false, sources };
        let session = py.detach(|| Session::connect(options)).map_err(|error| calls::raise(py, error))?;
        let handle = Arc::new(OpenSession::new(session));
        let mut open = OPEN.lock();
        open.retain(|(_, handle)| handle.strong_count() > 0);
        open.push((handle.session.route().session, Arc::downgrade(&handle)));
        Ok(Self(handle, Mutex::default(), cluster))
    }

    #[getter]
    fn id(&self) -> String {
        self.0.session.route().session.to_string()
    }

    fn detach(&self, py: Python<'_>) {
        self.1.lock().take();
        py.detach(|| self.0.detach());
    }

    fn mark(&self, py: Python<'_>) -> PyResult<OuterMarking> {
        crate::client::expect_cluster(&self.2)?;
        self.1.lock().get_or_insert_with(MarkingSession::count);
        crate::debug::set_marking(py, Some(self.0.session.route())).map(OuterMarking)
    }

    fn set_point(&self, py: Python<'_>, id: Option<u32>, options: PointOptions) -> PyResult<u32> {
        let PointOptions { location, condition, hits, log, temporary, enabled } = options;
        let hits = hits.map_or(Ok(Hits::All), |hits| parse(&hits))?;
        let spec = PointSpec { condition, hits, log, temporary, enabled, ..parse(&location)? };
        let point = self.0.call(py, |session| match id {
            Some(id) => session.change_point(id, spec),
            None => session.add_point(spec),
        })?;
        Ok(point.id)
    }

    fn remove_point(&self, py: Python<'_>, id: u32) -> PyResult<()> {
        self.0.call(py, |session| session.remove_point(id))
    }

    fn points(&self) -> Vec<PointRecord> {
        self.0.session.points().into_iter().map(Into::into).collect()
    }

    fn stop_on_raise(&self, py: Python<'_>, on: bool) -> PyResult<()> {
        self.0.call(py, |session| session.stop_on_raise(on))
    }

    fn catch(&self, py: Python<'_>, options: CatchOptions) -> PyResult<u32> {
        let CatchOptions {
            function,
            condition,
            raises,
            returns,
            slower,
            hold,
            pause,
            copy,
            sample,
            count,
            expires,
        } = options;
        let (sample, lasts) =
            (Share::new(sample).map_err(pyo3::exceptions::PyValueError::new_err)?, seconds(expires)?);
        let limit = |name, it| {
            let why = |_| {
                pyo3::exceptions::PyValueError::new_err(format!("{name} is a number of seconds, not {it}"))
            };
            std::time::Duration::try_from_secs_f64(it).map_err(why)
        };
        let slower = slower.map(|it| limit("slower", it)).transpose()?;
        let hold = hold.map(|it| limit("hold", it)).transpose()?;
        let spec = CatchSpec {
            function,
            condition,
            raises,
            returns,
            slower,
            hold,
            pause,
            copy,
            sample,
            count,
            lasts,
        };
        Ok(self.0.call(py, |session| session.catch(spec))?.id)
    }

    fn catches(&self) -> Vec<CatchRecord> {
        self.0.session.catches().into_iter().map(Into::into).collect()
    }

    fn snapshots(&self) -> Vec<SnapshotRecord> {
        self.0.session.snapshots().iter().map(|it| it.as_ref().into()).collect()
    }

    fn attach(&self, py: Python<'_>, job: &str) -> PyResult<()> {
        let job = parse(job)?;
        self.0.call(py, |session| session.attach(job))
    }

    fn wait(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<StopHandle> {
        let timeout = timeout.map(seconds).transpose()?;
        self.0.stop(py, |session| session.wait(timeout))
    }

    fn pause(&self, py: Python<'_>, task: &str, timeout: Option<f64>) -> PyResult<StopHandle> {
        let (task, timeout) = (parse(task)?, timeout.map(seconds).transpose()?);
        self.0.stop(py, |session| session.pause(task, timeout))
    }

    fn cancel_step(&self, py: Python<'_>) -> PyResult<()> {
        self.0.call(py, |session| session.cancel_step(None))
    }

    fn resume_all(&self, py: Python<'_>) -> PyResult<usize> {
        self.0.call(py, Session::resume_all)
    }

    fn stops(&self) -> Vec<StopHandle> {
        self.0.session.stops().into_iter().map(|stop| self.0.handle(stop)).collect()
    }

    fn stop_groups(&self) -> Vec<Vec<StopHandle>> {
        let groups = self.0.session.stop_groups().into_iter();
        groups.map(|group| group.stops.into_iter().map(|stop| self.0.handle(stop)).collect()).collect()
    }

    fn events(&self) -> Vec<EventRecord> {
        self.0.session.events().into_iter().map(Into::into).collect()
    }

    fn replay(&self, py: Python<'_>, task: &str, code: Option<PathBuf>) -> PyResult<crate::refs::ObjectRef> {
        replay::replay(py, &self.0, parse(task)?, code.as_deref())
    }

    fn jobs(&self, py: Python<'_>) -> PyResult<Vec<TaskRecord>> {
        Ok(self.0.call(py, Session::jobs)?.into_iter().map(Into::into).collect())
    }

    fn find_jobs(&self, py: Python<'_>, terms: Vec<String>, finished: bool) -> PyResult<Vec<TaskRecord>> {
        let filter = hopstep_session::Filter::try_from(terms);
        let filter = filter.map_err(|why| pyo3::exceptions::PyValueError::new_err(why.to_string()))?;
        let jobs =
            py.detach(|| self.0.session.find_jobs(&filter, finished)).map_err(|error| raise(py, error))?;
        warned(py, jobs, "")
    }

    fn tasks(&self, py: Python<'_>, job: &str) -> PyResult<Vec<TaskRecord>> {
        let job = parse(job)?;
        Ok(self.0.call(py, |session| session.tasks(job))?.into_iter().map(Into::into).collect())
    }

    fn open(&self, py: Python<'_>, what: String, timeout: Option<f64>) -> PyResult<StopHandle> {
        let timeout = timeout.map(seconds).transpose()?;
        self.0.stop(py, |session| session.revisit(hopstep_session::Goal::Open(what), timeout))
    }

    fn finished_jobs(&self, py: Python<'_>) -> PyResult<Vec<TaskRecord>> {
        let jobs = py.detach(|| self.0.session.finished_jobs()).map_err(|error| raise(py, error))?;
        warned(py, jobs, "")
    }

    fn all_tasks(&self, py: Python<'_>, job: &str) -> PyResult<Vec<TaskRecord>> {
        let job = parse(job)?;
        let tree = py.detach(|| self.0.session.all_tasks(job)).map_err(|error| raise(py, error))?;
        warned(py, tree, &format!("job {job}: "))
    }

    fn sessions(&self, py: Python<'_>) -> PyResult<Vec<SessionRecord>> {
        Ok(self.0.call(py, Session::sessions)?.into_iter().map(Into::into).collect())
    }

    fn release(&self, py: Python<'_>, id: &str) -> PyResult<()> {
        let id = parse(id)?;
        self.0.call(py, |session| session.release(id))
    }
}

fn warned(py: Python<'_>, tree: hopstep_session::Tree, subject: &str) -> PyResult<Vec<TaskRecord>> {
    if let Some(missing) = tree.missing {
        let kind = py.get_type::<pyo3::exceptions::PyRuntimeWarning>();
        py.import("warnings")?.call_method1("warn", (format!("{subject}{missing}"), kind, 2))?;
    }
    Ok(tree.tasks.into_iter().map(Into::into).collect())
}
