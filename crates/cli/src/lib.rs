//! The hopstep command.

use std::ffi::OsString;
use std::path::PathBuf;

/// Runs the command and gives its exit code. `args` leaves out the program's name, and `python` is the
/// interpreter that has this package. Call it on the main thread, without Python's lock.
pub fn main(args: Vec<OsString>, python: PathBuf) -> i32 {
    todo!("{args:?} {python:?}")
}
