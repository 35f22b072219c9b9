//! The short strings that were read lately. Most are keys, which then need no allocation and no hashing.

use std::hash::Hasher;

use pyo3::prelude::*;
use pyo3::types::PyString;
use rustc_hash::FxHasher;

pub const SHORT_BYTES: usize = 23;
const RECENT: usize = 1024;
/// Python 3.12 never frees an interned string, so there are few. Most of `places` stays empty.
const FIRST: usize = 96;

/// In this order, so that a worker that has just woken finds all that it needs in one page.
#[repr(C)]
pub struct Strings {
    /// By a byte of its hash, or the next that is free: a string's index in `first`, plus one.
    places: [u8; 256],
    count: u8,
    /// They stay, and are interned, so a key is the very object that the task's code names.
    first: [Entry; FIRST],
    /// Each other string has one entry, and takes it from the last.
    recent: [Entry; RECENT],
}

struct Entry {
    string: Option<Py<PyString>>,
    length: u8,
    text: [u8; SHORT_BYTES],
}

impl Entry {
    const EMPTY: Self = Self { string: None, length: 0, text: [0; SHORT_BYTES] };

    fn get<'py>(&self, py: Python<'py>, text: &[u8]) -> Option<Bound<'py, PyString>> {
        self.string
            .as_ref()
            .filter(|_| self.text[..self.length.into()] == *text)
            .map(|it| it.bind(py).clone())
    }

    fn set(&mut self, text: &[u8], string: &Bound<'_, PyString>) {
        self.length = text.len() as u8;
        self.text[..text.len()].copy_from_slice(text);
        self.string = Some(string.clone().unbind());
    }
}

impl Strings {
    pub const fn new() -> Self {
        Self { places: [0; 256], count: 0, first: [Entry::EMPTY; FIRST], recent: [Entry::EMPTY; RECENT] }
    }

    /// `None` unless `text` is UTF-8.
    pub fn get<'py>(&mut self, py: Python<'py>, text: &[u8]) -> Option<Bound<'py, PyString>> {
        if text.len() > SHORT_BYTES {
            return PyString::from_bytes(py, text).ok();
        }
        let mut hasher = FxHasher::default();
        hasher.write(text);
        let hash = hasher.finish() as usize;
        let mut place = hash as u8;
        while let Some(index) = self.places[usize::from(place)].checked_sub(1) {
            if let Some(string) = self.first[usize::from(index)].get(py, text) {
                return Some(string);
            }
            place = place.wrapping_add(1);
        }
        if let Some(entry) = self.first.get_mut(usize::from(self.count)) {
            let string = PyString::intern(py, str::from_utf8(text).ok()?);
            entry.set(text, &string);
            self.count += 1;
            self.places[usize::from(place)] = self.count;
            return Some(string);
        }
        let entry = &mut self.recent[hash % RECENT];
        entry.get(py, text).or_else(|| PyString::from_bytes(py, text).ok().inspect(|it| entry.set(text, it)))
    }
}
