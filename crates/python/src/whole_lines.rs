//! Keeps the rows that several processes print to one file from being cut into each other.
//!
//! `print` writes a row in pieces, and a buffer can fill between two. See journal/2444-a-shared-files-rows.md.

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyBytes};
use pyo3::{PyTraverseError, PyVisit, intern};

/// As in Python's own text files.
const WRITTEN_FROM: usize = 8 << 10;
/// Then it has no lines, or another encoding's.
const MOST_HELD: usize = 1 << 20;

/// It stands before a text file's buffer. It only chooses between which writes to flush, so it never cuts one.
#[pyclass(frozen, module = "hopstep._core")]
struct WholeLines {
    buffer: Py<PyAny>,
    held: Mutex<Vec<u8>>,
}

#[pymethods]
impl WholeLines {
    fn write(&self, data: &Bound<'_, PyAny>) -> PyResult<usize> {
        let py = data.py();
        let Ok(bytes) = data.cast::<PyBytes>().map(|it| it.as_bytes()) else {
            self.flush(py)?;
            return self.buffer.bind(py).get_type().call_method1("write", (&self.buffer, data))?.extract();
        };
        let mut held = self.held.lock();
        held.extend_from_slice(bytes);
        let is_due = held.len() >= if bytes.ends_with(b"\n") { WRITTEN_FROM } else { MOST_HELD };
        drop(held);
        if is_due {
            self.flush(py)?;
        }
        Ok(bytes.len())
    }

    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        let (held, class) = (std::mem::take(&mut *self.held.lock()), self.buffer.bind(py).get_type());
        if !held.is_empty() {
            class.call_method1(intern!(py, "write"), (&self.buffer, PyBytes::new(py, &held)))?;
        }
        class.call_method1(intern!(py, "flush"), (&self.buffer,)).map(drop)
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.buffer)
    }
}

/// It leaves alone all but a buffered text file that is only written.
#[pyfunction]
pub fn write_whole_lines(file: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = file.py();
    if !file.get_type().is(crate::imported!(py, "io", "TextIOWrapper")?) {
        return Ok(());
    }
    let buffer = file.getattr("buffer")?;
    if !buffer.get_type().is(crate::imported!(py, "io", "BufferedWriter")?)
        || buffer.getattr("__dict__")?.contains("write")?
        || file.getattr("line_buffering")?.is_truthy()?
    {
        return Ok(());
    }
    file.call_method("reconfigure", (), Some(&[("write_through", true)].into_py_dict(py)?))?;
    let lines = Bound::new(py, WholeLines { buffer: buffer.clone().unbind(), held: Mutex::default() })?;
    ["write", "flush"].into_iter().try_for_each(|it| buffer.setattr(it, lines.getattr(it)?))
}
