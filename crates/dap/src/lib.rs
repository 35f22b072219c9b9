//! The Debug Adapter Protocol, on standard input and output.

use std::path::Path;

/// Speak the Debug Adapter Protocol on standard input and output, for an editor
#[derive(Debug, clap::Args)]
pub struct DapArgs {}

/// `hopstep dap`. `cluster` serves requests that name none, and `python` runs scripts and workers.
/// Returns the exit code.
pub fn dap(_args: DapArgs, _cluster: Option<&Path>, _python: &Path) -> anyhow::Result<u8> {
    todo!()
}
