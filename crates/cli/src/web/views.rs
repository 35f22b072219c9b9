//! What a page asks the cluster, once, as it opens. The answers are the commands' own JSON.

use std::path::Path;

use anyhow::{Result, bail};
use hopstep_client::Tool;
use serde_json::Value;

use crate::{failures, logs, stack};

const MAX_LINES: usize = 5000;

pub fn ask(cluster: &Path, view: &str, subject: &str) -> Result<Value> {
    let tool = || Tool::connect(cluster);
    Ok(match (view, subject) {
        ("failures", "all") => failures::all_as_json(&mut tool()?)?,
        ("jobs", "running" | "finished") => hopstep_terminal::jobs_as_json(cluster, subject == "finished")?,
        ("tasks", job) => hopstep_terminal::tasks_as_json(cluster, job.parse()?)?,
        ("stack", id) => stack::Listing::gather(&mut tool()?, id.parse()?)?.json(),
        ("logs", id) => {
            let mut logs = logs::Cursor::default().read(&mut tool()?, id.parse()?)?.json();
            let lines = logs["lines"].as_array_mut();
            logs["omitted"] = lines.map(|it| it.drain(..it.len().saturating_sub(MAX_LINES)).count()).into();
            logs
        }
        _ => bail!("there is no such view"),
    })
}
