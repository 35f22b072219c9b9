//! The terminal debugger, and the commands that list jobs, tasks and sessions.
//!
//! Each entry point takes the cluster file, if one was named, and the Python that runs scripts and workers.
//! It returns the exit code.

mod args;

use std::path::Path;

use anyhow::Result;
pub use args::{DebugArgs, JobsArgs, SessionsArgs, TasksArgs};

/// `hopstep debug`.
pub fn debug(_args: DebugArgs, _cluster: Option<&Path>, _python: &Path) -> Result<u8> {
    todo!()
}

/// `hopstep jobs`.
pub fn jobs(_args: JobsArgs, _cluster: Option<&Path>, _python: &Path) -> Result<u8> {
    todo!()
}

/// `hopstep tasks`.
pub fn tasks(_args: TasksArgs, _cluster: Option<&Path>, _python: &Path) -> Result<u8> {
    todo!()
}

/// `hopstep sessions`.
pub fn sessions(_args: SessionsArgs, _cluster: Option<&Path>, _python: &Path) -> Result<u8> {
    todo!()
}
