//! `hopstep logs`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use hopstep_client::{Surveyor, Tool};
use hopstep_protocol::logs::{Entry, Wanted};
use hopstep_protocol::survey::{Answer, Question, Response};
use hopstep_protocol::{Filter, PeerId, Stream, TaskId, printable, printable_json};
use serde_json::{Value, json};

use crate::connect::cluster_file;

const FOLLOW_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct LogsArgs {
    /// A task, or a job for all of its tasks
    #[arg(required_unless_present = "label")]
    id: Option<TaskId>,
    /// Only the lines of tasks with this label. If it is repeated, all must hold
    #[arg(long, value_name = "KEY=VALUE", value_parser = Filter::label)]
    label: Vec<String>,
    /// Go on printing new lines, until interrupted
    #[arg(short, long)]
    follow: bool,
    /// Print JSON. With --follow, each batch is a line
    #[arg(long)]
    json: bool,
}

/// How far each node's lines have been read.
#[derive(Default)]
pub struct Cursor(BTreeMap<PeerId, u64>);

#[derive(Default)]
pub struct Listing {
    /// Oldest first, each with its node.
    entries: Vec<(String, Entry)>,
    silent: Vec<String>,
}

pub fn logs(LogsArgs { id, label, follow, json }: LogsArgs, cluster: Option<&Path>) -> Result<()> {
    let wanted = Wanted { id, filter: label.try_into()? };
    let mut tool = Tool::connect(cluster_file(cluster)?)?;
    let (mut cursor, mut silent) = (Cursor::default(), Vec::new());
    loop {
        let listing = cursor.read(&mut tool, &wanted)?;
        let text = match (json, follow) {
            (true, false) => printable_json(&format!("{:#}\n", listing.json())),
            (true, true) if !listing.entries.is_empty() => printable_json(&format!("{}\n", listing.json())),
            _ => listing.text(id.is_none()),
        };
        let is_read = io::stdout().write_all(text.as_bytes()).is_ok();
        if !listing.silent.is_empty() && listing.silent != silent {
            let _ = writeln!(io::stderr(), "No answer from {}.", printable(&listing.silent.join(", ")));
        } else if listing.entries.is_empty() && !follow && !json {
            let of = id.map(|id| format!(" of {id}")).unwrap_or_default();
            let with =
                if wanted.filter.is_empty() { String::new() } else { format!(" with {}", wanted.filter) };
            let _ = writeln!(io::stderr(), "No node has a line{of}{with}.");
        }
        if !follow || !is_read {
            return Ok(());
        }
        silent = listing.silent;
        std::thread::sleep(FOLLOW_EVERY);
    }
}

impl Cursor {
    pub fn read(&mut self, tool: &mut Tool, wanted: &Wanted) -> Result<Listing> {
        /// A node keeps fewer pages than this, but its tasks may print faster than they are read.
        const MAX_PAGES: usize = 80;
        let mut listing = Listing::default();
        for Response { peer, name, mut answer } in
            tool.ask_nodes(Question::Logs(wanted.clone(), self.0.clone()))?
        {
            for _ in 0..MAX_PAGES {
                let page = match answer {
                    Some(Answer::Logs(page)) => page,
                    Some(Answer::Forbidden(user)) => {
                        let id = wanted.id.map_or("that".into(), |id| id.to_string());
                        bail!("{id} is {user}'s: its logs need the oncall role")
                    }
                    _ => {
                        listing.silent.push(name);
                        break;
                    }
                };
                let after = BTreeMap::from_iter(page.entries.last().map(|last| (peer, last.serial)));
                self.0.extend(&after);
                listing.entries.extend(page.entries.into_iter().map(|entry| (name.clone(), entry)));
                if !page.has_more {
                    break;
                }
                answer = tool.ask_peer(peer, Question::Logs(wanted.clone(), after))?;
            }
        }
        listing.entries.sort_by_key(|(_, entry)| entry.time);
        Ok(listing)
    }
}

impl Listing {
    fn lines(&self) -> impl Iterator<Item = (&str, &Entry, String)> {
        self.entries
            .iter()
            .flat_map(|(node, it)| it.text.lines().map(move |line| (&**node, it, printable(line))))
    }

    pub fn json(&self) -> Value {
        let lines = self.lines().map(|(node, entry, text)| {
            json!({
                "task_id": entry.task.to_string(),
                "job_id": entry.job.to_string(),
                "labels": entry.labels().to_map(),
                "attempt": entry.attempt,
                "node": node,
                "time": entry.time.as_secs_f64(),
                "stream": if entry.stream == Stream::Stdout { "stdout" } else { "stderr" },
                "text": text,
            })
        });
        json!({"lines": lines.collect::<Value>(), "silent_nodes": self.silent})
    }

    fn text(&self, names_jobs: bool) -> String {
        let lines = self.lines().map(|(node, entry, text)| {
            let time = humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + entry.time);
            let job = if names_jobs { format!("job {} ", entry.job) } else { String::new() };
            format!("{time} {} {job}{} {text}\n", printable(node), entry.task)
        });
        lines.collect()
    }
}
