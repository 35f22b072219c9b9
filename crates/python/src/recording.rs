//! A program's side of recording: which jobs are recorded, the job of a ref, and `keep`.

use std::path::Path;

use hopstep_protocol::{JobId, TaskId};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;

use crate::refs::ObjectRef;
use crate::worker::attempts;

/// The share of a client's jobs that are recorded, out of 2^32.
#[derive(Clone, Copy, Default)]
pub struct Share(pub u64);

impl Share {
    /// Of `init(record=)`.
    pub fn parse(value: &Bound<'_, PyAny>) -> PyResult<Self> {
        let complaint = || format!("record must be True, False or a share from 0 to 1, not {value:?}");
        let share: Option<f64> = value.extract().map_err(|_| PyTypeError::new_err(complaint()))?;
        match share.unwrap_or(0.0) {
            0.0 => Ok(Self(0)),
            share @ 0.0..=1.0 => check_build().map(|()| Self((share * 2f64.powi(32)).ceil() as u64)),
            _ => Err(PyValueError::new_err(complaint())),
        }
    }

    /// Multiples of the golden ratio spread evenly, and fall in step with no pattern in the traffic.
    #[inline]
    #[cfg(feature = "debugger")]
    pub fn includes(self, job: TaskId) -> bool {
        job.serial.wrapping_add(job.origin).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32 < self.0
    }
}

pub fn check_build() -> PyResult<()> {
    match cfg!(feature = "debugger") {
        true => Ok(()),
        false => Err(PyValueError::new_err("this build of hopstep has no debugger, so it records nothing")),
    }
}

pub fn job_of(py: Python<'_>, found: &ObjectRef) -> PyResult<JobId> {
    let id = found.live_id()?;
    let job = match (found.result_index, attempts::of_this_thread()) {
        (Some(_), Some(attempt)) => Some(attempt.job_as_seen()),
        (Some(index), None) => Some(JobId(TaskId { serial: id.0.serial.wrapping_sub(index.into()), ..id.0 })),
        (None, _) => searches::job_of(py, id)?,
    };
    job.ok_or_else(|| {
        PyValueError::new_err(format!(
            "the job of ObjectRef({id}) is not known: it is not from a .remote() here, nor from a recorded task"
        ))
    })
}

pub fn keep(py: Python<'_>, job: JobId, path: &Path) -> PyResult<()> {
    searches::keep(py, job, path)
}

#[cfg(not(feature = "debugger"))]
mod searches {
    use super::*;

    pub fn job_of(_: Python<'_>, _: hopstep_protocol::ObjectId) -> PyResult<Option<JobId>> {
        Ok(None)
    }

    pub fn keep(_: Python<'_>, _: JobId, _: &Path) -> PyResult<()> {
        check_build()
    }
}

#[cfg(feature = "debugger")]
mod searches {
    use hopstep_client::Surveyor;
    use hopstep_client::recordings::{self, NoRecord, Search, file};
    use hopstep_protocol::ObjectId;
    use hopstep_protocol::survey::{Response, Survey};
    use hopstep_protocol::tapes::Wanted;

    use super::*;
    use crate::link::Caller;
    use crate::surveys::Asker;

    type Ask<'a> = &'a mut dyn FnMut(Survey) -> Result<Vec<Response>, String>;

    fn search<T>(py: Python<'_>, find: impl FnOnce(Search<Ask>) -> Result<T, NoRecord>) -> PyResult<T> {
        let (mut asker, mut raised) = (Asker(py, Caller::here(py)?), None);
        let found =
            find(Search::new(&mut |survey| asker.survey(survey).map_err(|it| raised.insert(it).to_string())));
        found.map_err(|why| raised.unwrap_or_else(|| crate::session::raise(py, why.into())))
    }

    pub fn job_of(py: Python<'_>, id: ObjectId) -> PyResult<Option<JobId>> {
        Ok(search(py, |mut it| it.rows(Wanted::Maker(id)))?.0.first().map(|row| row.job))
    }

    pub fn keep(py: Python<'_>, job: JobId, path: &Path) -> PyResult<()> {
        let recording = search(py, |mut it| it.job(job))?;
        py.detach(|| file::write(path, &recording))?;
        let Some(gaps) = recordings::gaps(&recording) else { return Ok(()) };
        let kind = py.get_type::<pyo3::exceptions::PyRuntimeWarning>();
        py.import("warnings")?.call_method1("warn", (gaps, kind)).map(drop)
    }
}
