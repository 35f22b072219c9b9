//! The Debug Adapter Protocol, on standard input and output.
//!
//! One thread takes requests and the session's news in order. A step only starts there, and a request that
//! looks at a task is answered from a thread of its own, so nothing waits behind either.

mod adapter;
mod arguments;
mod breakpoints;
mod completions;
mod env_file;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod inspect;
mod launch;
mod sources;
mod stepping;
mod threads;
mod wire;

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use adapter::{Adapter, Input};
use anyhow::Context;
use wire::{Editor, Incoming};

/// Speak the Debug Adapter Protocol on standard input and output, for an editor
#[derive(Debug, clap::Args)]
pub struct DapArgs {}

/// How many requests and reports may wait for the adapter before their senders do.
const MAX_WAITING: usize = 64;

/// `hopstep dap`. `cluster` serves requests that name none, and `python` runs scripts and workers.
/// Returns the exit code.
pub fn dap(_args: DapArgs, cluster: Option<&Path>, python: &Path) -> anyhow::Result<u8> {
    let (sender, inputs) = mpsc::sync_channel(MAX_WAITING);
    let requests = sender.clone();
    thread::spawn(move || {
        let mut stdin = io::stdin().lock();
        loop {
            let incoming = wire::read(&mut stdin);
            let last = matches!(incoming, Ok(Incoming::End) | Err(_));
            if requests.send(Input::Editor(incoming)).is_err() || last {
                return;
            }
        }
    });
    let adapter = Adapter::new(Arc::new(Editor::new(io::stdout())), cluster, python, sender);
    adapter.serve(inputs).context("cannot read the editor's message")?;
    Ok(0)
}
