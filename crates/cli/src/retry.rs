//! `hopstep retry`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use hopstep_client::{Tool, retrying};
use hopstep_protocol::{GuestKind, JobId, Printed, Stream, printable};

use crate::connect::cluster_file;
use crate::say;

#[derive(clap::Args)]
pub struct RetryArgs {
    /// The jobs' ids, as in `hopstep jobs --saved --state failed`
    #[arg(value_name = "JOB", required = true)]
    jobs: Vec<JobId>,
    /// Run the modules that this folder has, in place of the job's own
    #[arg(long, value_name = "DIR")]
    code: Option<PathBuf>,
    /// Go on though the old job may still work: on a node that does not answer, in a thread, or in an actor's call
    #[arg(long)]
    force: bool,
}

/// Only the new ids go to the standard output.
fn tell(text: &str) {
    let _ = writeln!(io::stderr(), "{}", printable(text.trim_end()));
}

pub fn retry(RetryArgs { jobs, code, force }: RetryArgs, cluster: Option<&Path>) -> Result<()> {
    // A node says in this way why saving waits.
    let show = |it: Printed| {
        if it.stream == Stream::Stderr && it.text.starts_with("hopstep: ") {
            tell(&it.text);
        }
    };
    // Tasks check the code first.
    let kind = if code.is_some() { GuestKind::Client } else { GuestKind::Tool };
    let tool = &mut Tool::connect_as(kind, cluster_file(cluster)?, show)?;
    let mut problems = Vec::new();
    for job in jobs {
        match retrying::retry(tool, job, code.as_deref(), force, |notice| {
            tell(&format!("hopstep: {notice}"))
        })? {
            Ok(new) => say(new),
            Err(refusal) => problems.push(refusal.to_string()),
        }
    }
    ensure!(problems.is_empty(), problems.join("\n"));
    Ok(())
}
