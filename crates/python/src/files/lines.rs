//! A text file's buffer fills in the middle of a line, and another process may append before the rest comes.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;
use pyo3::types::{PyWeakrefMethods, PyWeakrefReference};

use crate::imported;

/// A text file passes on less than this only when it is flushed.
const LEAST_CHUNK_BYTES: usize = 4096;

#[pyfunction]
pub fn keep_lines_whole(file: &Bound<'_, PyAny>) -> PyResult<()> {
    if !file.get_type().is(imported!(file.py(), "io", "TextIOWrapper")?) {
        return Ok(());
    }
    let newline = "\n".into_pyobject(file.py())?.call_method1("encode", (file.getattr("encoding")?,))?;
    if newline.contains(0)? {
        return Ok(());
    }
    let buffer = file.getattr("buffer")?;
    buffer.setattr(
        "write",
        Write { buffer: PyWeakrefReference::new(&buffer)?.unbind(), has_start: false.into() },
    )
}

#[pyclass(frozen, module = "hopstep._core")]
struct Write {
    buffer: Py<PyWeakrefReference>,
    /// Whether the start of a line waits in the buffer.
    has_start: AtomicBool,
}

#[pymethods]
impl Write {
    fn __call__(&self, data: &Bound<'_, PyAny>) -> PyResult<usize> {
        let buffer = self.buffer.bind(data.py()).upgrade().into_pyobject(data.py())?;
        let write = buffer.get_type().getattr("write")?;
        let has_start = self.has_start.load(Relaxed);
        let Some(bytes) =
            data.extract::<&[u8]>().ok().filter(|it| has_start || it.len() >= LEAST_CHUNK_BYTES)
        else {
            return write.call1((buffer, data))?.extract();
        };
        let start = memchr::memchr(b'\n', bytes).filter(|_| has_start).map_or(0, |it| it + 1);
        let last_line = memchr::memrchr(b'\n', bytes).map_or(0, |it| it + 1);
        let end = if is_printing(data.py()).unwrap_or(false) { last_line } else { bytes.len() };
        for lines in [&bytes[..start], &bytes[start..end]].into_iter().filter(|it| !it.is_empty()) {
            write.call1((&buffer, lines))?;
            buffer.call_method0("flush")?;
        }
        self.has_start.store(end < bytes.len(), Relaxed);
        write.call1((buffer, &bytes[end..]))?;
        Ok(bytes.len())
    }
}

/// What one `write` was given must stay together, wherever its line breaks are.
fn is_printing(py: Python<'_>) -> PyResult<bool> {
    let names = imported!(py, "sys", "_getframe")?.call0()?.getattr("f_code")?.getattr("co_names")?;
    Ok(names.contains("print")? && !names.contains("write")?)
}
