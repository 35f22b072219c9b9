//! Pickles and unpickles plain data, without the set-up that Python's own machinery needs for each value.
//!
//! Plain data is refs, and exactly `None`, `bool`, `int` of 64 bits, `float`, `str`, `bytes`, `tuple`, `list`
//! and `dict`. What is written is an ordinary pickle. Both directions give `None` for whatever they do not
//! know, and the caller then asks Python, so every error is Python's own.

mod read;
mod strings;
mod write;

use hopstep_pickled::op;
pub use read::read;
pub use write::{write, write_arguments};

pub const PROTOCOL: u8 = 5;
/// A `bytes` of this size is not plain: the caller has better ways to copy it.
pub const LONG_BYTES: usize = 64 << 10;

pub type RefId = [u8; 16];

/// A ref is `hopstep._core._ref(id)`: a `GLOBAL`, these bytes, the id, and `AFTER_REF`.
const BEFORE_REF: &[u8] = b"hopstep._core\n_ref\nC\x10";
const AFTER_REF: &[u8] = &[op::TUPLE1, op::REDUCE];
