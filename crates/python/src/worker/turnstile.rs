//! Lets a shared worker's threads ask for Python's lock one at a time.
//!
//! A thread that waits for that lock wakes every 5 ms, so thousands that resume together would fill every core.

use pyo3::prelude::*;
use tokio::sync::Mutex;

/// Tokio's, because its guard can leave `Python::detach`.
static TURNSTILE: Mutex<()> = Mutex::const_new(());

pub fn detach<T: Send>(py: Python<'_>, sleep: impl FnOnce() -> T + Send) -> T {
    let (woken, _turn) = py.detach(|| (sleep(), TURNSTILE.blocking_lock()));
    woken
}
