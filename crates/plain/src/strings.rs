//! The short strings that were read lately. Most are keys, which then need no allocation and no hashing.

use std::hash::Hasher;

use pyo3::prelude::*;
use pyo3::types::PyString;
use rustc_hash::FxHasher;

pub const SHORT_BYTES: usize = 23;
const ENTRIES: usize = 1024;

/// Each string has one entry, and takes it from the last.
pub struct Strings([Entry; ENTRIES]);

struct Entry {
    string: Option<Py<PyString>>,
    length: u8,
    text: [u8; SHORT_BYTES],
}

impl Strings {
    pub const fn new() -> Self {
        Self([const { Entry { string: None, length: 0, text: [0; SHORT_BYTES] } }; ENTRIES])
    }

    /// `None` unless `text` is UTF-8.
    pub fn get<'py>(&mut self, py: Python<'py>, text: &[u8]) -> Option<Bound<'py, PyString>> {
        if text.len() > SHORT_BYTES {
            return PyString::from_bytes(py, text).ok();
        }
        let mut hasher = FxHasher::default();
        hasher.write(text);
        let entry = &mut self.0[hasher.finish() as usize % ENTRIES];
        if let Some(string) = entry.string.as_ref().filter(|_| entry.text[..entry.length.into()] == *text) {
            return Some(string.bind(py).clone());
        }
        let string = PyString::from_bytes(py, text).ok()?;
        entry.length = text.len() as u8;
        entry.text[..text.len()].copy_from_slice(text);
        entry.string = Some(string.clone().unbind());
        Some(string)
    }
}
