//! `hopstep jobs --saved`. It prints each page as it comes, as there may be millions of rows.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result};
use hopstep_net::{Cluster, Net};
use hopstep_node::admin;
use hopstep_protocol::saved::{JobRow, JobState, Search};
use hopstep_protocol::{Filter, GuestKind, printable_json};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::connect::{ANSWER_WITHIN, cluster_file};
use crate::failures::ago;
use crate::is_heard;
use crate::table::{cell, widths};

const HEADINGS: [&str; 8] = ["JOB", "STATE", "ENDED", "USER", "FUNCTION", "KEY", "LABELS", "ERROR"];
const CELL_WIDTH: usize = 80;

#[derive(clap::Args)]
pub struct SavedArgs {
    /// The saved jobs that are still kept, newest first. The other listings need the debugger
    #[arg(long)]
    pub saved: bool,
    /// Only this user's
    #[arg(long, value_name = "NAME")]
    pub user: Option<String>,
    /// Only those of this function
    #[arg(long, value_name = "NAME")]
    pub function: Option<String>,
    /// Only those in this state: running, succeeded, failed or cancelled
    #[arg(long)]
    pub state: Option<String>,
    /// Only those that have this label. If it is repeated, all must hold
    #[arg(long, value_name = "KEY=VALUE", value_parser = Filter::label)]
    pub label: Vec<String>,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

pub async fn list(args: SavedArgs, cluster: Option<&Path>) -> Result<()> {
    let SavedArgs { user, function, state, label, json, saved: _ } = args;
    let state = state.as_deref().map(state_named).transpose()?;
    let search = Search { user, function, state, filter: Filter::try_from(label)?, from: None };
    let mut printer = Printer { json, ..Printer::default() };
    if read(cluster_file(cluster)?, search, |rows| is_heard(printer.rows(rows))).await? {
        is_heard(printer.end());
    }
    Ok(())
}

/// The newest that match, for the web view, and whether those are all.
#[cfg(feature = "debugger")]
pub async fn newest_as_json(cluster: &Path, search: Search, most: usize) -> Result<Value> {
    let mut jobs = Vec::new();
    read(cluster, search, |rows| {
        jobs.extend(rows.iter().map(json_of));
        jobs.len() <= most
    })
    .await?;
    Ok(json!({"jobs": jobs[..jobs.len().min(most)], "has_more": jobs.len() > most}))
}

/// False if `take` has had enough before the end.
async fn read(cluster: &Path, search: Search, take: impl FnMut(&[JobRow]) -> bool) -> Result<bool> {
    let cluster = Cluster::load(cluster)?;
    let mut net = Net::guest(&cluster, &cluster.load_credential()?, GuestKind::Tool, None).await?;
    let listed = read_pages(&mut net, search, take).await;
    net.close().await;
    listed
}

fn state_named(name: &str) -> Result<JobState> {
    let state = JobState::ALL.into_iter().find(|it| it.name() == name);
    state.with_context(|| {
        format!("a saved job is running, succeeded, failed or cancelled, and never {name:?}")
    })
}

async fn read_pages(
    net: &mut Net,
    mut search: Search,
    mut take: impl FnMut(&[JobRow]) -> bool,
) -> Result<bool> {
    loop {
        let page = timeout(ANSWER_WITHIN, admin::saved_jobs(net, search.clone())).await.ok();
        let page = page.with_context(|| format!("the cluster did not answer within {ANSWER_WITHIN:?}"))?;
        let page = page.context("cannot list the saved jobs")?;
        if !take(&page.rows) {
            return Ok(false);
        }
        search.from = page.next;
        if search.from.is_none() {
            return Ok(true);
        }
    }
}

#[derive(Default)]
struct Printer {
    json: bool,
    has_begun: bool,
    /// Of each column so far.
    widths: [usize; HEADINGS.len()],
}

impl Printer {
    fn rows(&mut self, rows: &[JobRow]) -> String {
        let mut text = String::new();
        if rows.is_empty() {
            return text;
        }
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        if self.json {
            let lead = if is_first { "{\"jobs\": [" } else { "," };
            return format!(
                "{lead}\n{}",
                Vec::from_iter(rows.iter().map(|it| printable_json(&json_of(it).to_string()))).join(",\n")
            );
        }
        let headings = is_first.then(|| HEADINGS.map(String::from).to_vec());
        let lines = Vec::from_iter(headings.into_iter().chain(rows.iter().map(cells_of)));
        self.widths.iter_mut().zip(widths(&lines)).for_each(|(width, now)| *width = now.max(*width));
        for line in lines {
            line.iter().zip(self.widths).for_each(|(cell, width)| _ = write!(text, "{cell:width$}  "));
            text.truncate(text.trim_end().len());
            text.push('\n');
        }
        text
    }

    fn end(&self) -> &'static str {
        match (self.json, self.has_begun) {
            (true, true) => "\n]}\n",
            (true, false) => "{\"jobs\": []}\n",
            (false, true) => "",
            (false, false) => "No such saved job is kept.\n",
        }
    }
}

fn json_of(row: &JobRow) -> Value {
    json!({
        "job_id": row.job.to_string(),
        "key": row.key,
        "function": row.function,
        "labels": row.labels.to_map(),
        "error": row.error,
        "state": row.state.name(),
        "user": row.user,
        "ended_seconds_ago": row.age.map(|it| it.as_secs_f64()),
        "retry_of": row.retry_of.map(|it| it.to_string()),
        "retried_as": row.retried_as.map(|it| it.to_string()),
    })
}

fn cells_of(row: &JobRow) -> Vec<String> {
    let shown = |text: Option<&str>| {
        let text = cell(text.filter(|it| !it.is_empty()).unwrap_or("-"));
        match text.char_indices().nth(CELL_WIDTH) {
            Some((end, _)) => format!("{}...", &text[..end]),
            None => text,
        }
    };
    let state = format!("{}{}", row.state.name(), if row.retried_as.is_some() { ", retried" } else { "" });
    let (ended, labels) = (row.age.map(ago), Some(row.labels.to_string()));
    let texts = [&ended, &row.user, &row.function, &row.key, &labels, &row.error];
    [row.job.to_string(), state].into_iter().chain(texts.map(|it| shown(it.as_deref()))).collect()
}
