//! The short strings that were read lately. Most are keys, which then need no allocation and no hashing.

use std::hash::Hasher;

use pyo3::prelude::*;
use pyo3::types::PyString;
use rustc_hash::FxHasher;

pub const SHORT_BYTES: usize = 23;
const PLACES: usize = 1024;

/// Each string has one place, and takes it from the last.
pub struct Strings([Place; PLACES]);

struct Place {
    string: Option<Py<PyString>>,
    length: u8,
    text: [u8; SHORT_BYTES],
}

impl Strings {
    pub const fn new() -> Self {
        Self([const { Place { string: None, length: 0, text: [0; SHORT_BYTES] } }; PLACES])
    }

    /// `None` unless `text` is UTF-8.
    pub fn get<'py>(&mut self, py: Python<'py>, text: &[u8]) -> Option<Bound<'py, PyString>> {
        if text.len() > SHORT_BYTES {
            return PyString::from_bytes(py, text).ok();
        }
        let mut hasher = FxHasher::default();
        hasher.write(text);
        let place = &mut self.0[hasher.finish() as usize % PLACES];
        if let Some(string) = place.string.as_ref().filter(|_| place.text[..place.length.into()] == *text) {
            return Some(string.bind(py).clone());
        }
        let string = PyString::from_bytes(py, text).ok()?;
        place.length = text.len() as u8;
        place.text[..text.len()].copy_from_slice(text);
        place.string = Some(string.clone().unbind());
        Some(string)
    }
}
