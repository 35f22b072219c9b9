//! A node's log: `node.log` in its data folder.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt;
use tracing_subscriber::prelude::*;

const FILTER_VARIABLE: &str = "HOPSTEP_LOG";
const DEFAULT_FILTER: &str = "hopstep=info";
/// A log that is larger than this when its node starts replaces `node.log.old`.
const SET_ASIDE_BYTES: u64 = 16 << 20;

pub fn path(data_dir: &Path) -> PathBuf {
    data_dir.join("node.log")
}

/// Starts the log, with a copy on standard error if `echo`, and returns its file.
pub fn start(data_dir: &Path, echo: bool) -> Result<File> {
    let path = path(data_dir);
    if fs::metadata(&path).is_ok_and(|log| log.len() > SET_ASIDE_BYTES) {
        fs::rename(&path, path.with_extension("log.old"))?;
    }
    let file = File::options().create(true).append(true).open(&path);
    let file = file.with_context(|| format!("cannot write {}", path.display()))?;
    let filter = std::env::var(FILTER_VARIABLE).unwrap_or_else(|_| DEFAULT_FILTER.into());
    let filter: Targets = filter.parse().with_context(|| format!("${FILTER_VARIABLE} is not a filter"))?;
    // A full disk must not stop the node, so failed writes are dropped.
    let to_file = fmt::layer().with_writer(file.try_clone()?).log_internal_errors(false);
    let to_terminal = fmt::layer().with_writer(io::stderr).with_target(false).log_internal_errors(false);
    tracing_subscriber::registry().with(filter).with(to_file).with(echo.then_some(to_terminal)).try_init()?;
    Ok(file)
}
