//! What a page asks the cluster, once, as it opens. The answers are the commands' own JSON.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use hopstep_client::Tool;
use hopstep_protocol::Filter;
use hopstep_protocol::logs::Wanted;
use hopstep_protocol::saved::{JobState, Search};
use serde_json::{Value, json};

use crate::top::Report;
use crate::{actors, block_on, failures, logs, saved, stack, status};

const SILENT_AFTER: Duration = Duration::from_secs(2);
const MAX_LINES: usize = 5000;
const MAX_SAVED_JOBS: usize = 200;

pub fn ask(cluster: &Path, view: &str, subject: &str) -> Result<Value> {
    let tool = || Tool::connect(cluster);
    // The subject of a search is its terms, in JSON.
    let filter = || serde_json::from_str::<Filter>(subject);
    Ok(match (view, subject) {
        ("absent", "all") => {
            let status = block_on(status::read(cluster))?;
            let usage = Report::gather(&mut tool()?, SILENT_AFTER)?;
            let silent = Vec::from_iter(usage.nodes.iter().filter(|it| !it.answered).map(|it| &it.name));
            let paused: u64 = usage.nodes.iter().map(|it| it.paused).sum();
            json!({"lost": Vec::from_iter(status.lost()), "silent": silent, "paused": paused})
        }
        ("failures", "all") => failures::as_json(&mut tool()?, Filter::default())?,
        ("jobs", "running" | "finished") => {
            hopstep_terminal::jobs_as_json(cluster, &Filter::default(), subject == "finished")?
        }
        ("running" | "finished", _) => {
            hopstep_terminal::jobs_as_json(cluster, &filter()?, view == "finished")?
        }
        ("failed", _) => failures::as_json(&mut tool()?, filter()?)?,
        ("logged", _) => last_lines(&mut tool()?, Wanted { id: None, filter: filter()? })?,
        ("actors", "all") => actors::Listing::gather(&mut tool()?)?.json(),
        ("sessions", "all") => hopstep_terminal::sessions_as_json(cluster)?,
        ("saved", _) => {
            let search = match subject {
                "failed" => Search { state: Some(JobState::Failed), ..Search::default() },
                _ => Search { filter: filter()?, ..Search::default() },
            };
            block_on(saved::newest_as_json(cluster, search, MAX_SAVED_JOBS))?
        }
        ("tasks", job) => hopstep_terminal::tasks_as_json(cluster, job.parse()?)?,
        ("stack", id) => stack::Listing::gather(&mut tool()?, id.parse()?)?.json(),
        ("logs", id) => {
            last_lines(&mut tool()?, Wanted { id: Some(id.parse()?), filter: Filter::default() })?
        }
        _ => bail!("there is no such view"),
    })
}

fn last_lines(tool: &mut Tool, wanted: Wanted) -> Result<Value> {
    let mut logs = logs::Cursor::default().read(tool, &wanted)?.json();
    let lines = logs["lines"].as_array_mut();
    logs["omitted"] = lines.map(|it| it.drain(..it.len().saturating_sub(MAX_LINES)).count()).into();
    Ok(logs)
}
