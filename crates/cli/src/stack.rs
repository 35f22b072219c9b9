//! `hopstep stack`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail};
use hopstep_client::{Surveyor, Tool};
use hopstep_protocol::stacks::{Frame, StackRow, lines_of};
use hopstep_protocol::survey::{Answer, Question, Response};
use hopstep_protocol::{TaskId, printable, printable_json};
use serde_json::{Value, json};

use crate::connect::cluster_file;
use crate::say;

/// Of the tasks that have one stack.
const MAX_NAMED: usize = 5;

#[derive(clap::Args)]
pub struct StackArgs {
    /// A task, or a job for all of its running tasks
    id: TaskId,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// What the nodes have said.
#[derive(Default)]
pub struct Listing {
    /// Parents first, each with its node.
    rows: Vec<(String, StackRow)>,
    queued: u64,
    omitted: u64,
    silent: Vec<String>,
}

pub fn stack(StackArgs { id, json }: StackArgs, cluster: Option<&Path>) -> Result<()> {
    let mut tool = Tool::connect(cluster_file(cluster)?)?;
    let listing = Listing::gather(&mut tool, id)?;
    say(if json { printable_json(&format!("{:#}", listing.json())) } else { printable(&listing.text()) });
    Ok(())
}

impl Listing {
    pub fn gather(tool: &mut Tool, id: TaskId) -> Result<Self> {
        let mut listing = Listing::default();
        for Response { name, answer, .. } in tool.ask_nodes(Question::Stacks(id))? {
            match answer {
                Some(Answer::Stacks(stacks)) => {
                    listing.rows.extend(stacks.rows.into_iter().map(|row| (name.clone(), row)));
                    listing.queued += stacks.queued;
                    listing.omitted += stacks.omitted;
                }
                Some(Answer::Forbidden(user)) => bail!("{id} is {user}'s: its stack needs the oncall role"),
                Some(_) => {}
                None => listing.silent.push(name),
            }
        }
        if listing.rows.is_empty() && listing.queued == 0 {
            match listing.silent.first() {
                Some(node) => bail!("no task of {id} is known to run, but {node} does not answer"),
                None => bail!("no task of {id} is running: it has ended, or has yet to reach a node"),
            }
        }
        listing.rows.sort_by_key(|(_, row)| (row.depth, row.task));
        Ok(listing)
    }

    pub fn json(&self) -> Value {
        let rows = self.rows.iter().map(|(node, row)| {
            let stack = row.stack.clone().unwrap_or_default();
            let threads = stack.threads.iter().map(|frames| json!({"frames": frames_json(frames)}));
            json!({
                "task_id": row.task.to_string(),
                "job_id": row.job.to_string(),
                "function": printable(&row.function),
                "labels": row.labels.to_map(),
                "attempt": row.attempt,
                "node": node,
                "pid": row.pid,
                "running_seconds": row.running_for.as_secs_f64(),
                "frames": frames_json(&stack.frames),
                "threads": threads.collect::<Value>(),
                "error": row.stack.as_ref().err().map(|why| printable(why)),
            })
        });
        let rows: Value = rows.collect();
        json!({"tasks": rows, "queued": self.queued, "omitted": self.omitted, "silent_nodes": self.silent})
    }

    fn text(&self) -> String {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        self.rows.iter().for_each(|it| groups.entry(&it.1.stack).or_default().push(it));
        let mut groups: Vec<_> = groups.into_values().collect();
        groups.sort_by_key(|rows| (rows[0].1.depth, rows[0].1.task));
        let mut parts: Vec<_> = groups.iter().map(|rows| group_text(rows)).collect();
        if self.queued > 0 {
            parts.push(format!("Queued on a node: {}.", self.queued));
        }
        if self.omitted > 0 {
            parts.push(format!("{} more did not fit in the nodes' answers.", self.omitted));
        }
        if !self.silent.is_empty() {
            parts.push(format!("No answer from {}.", self.silent.join(", ")));
        }
        parts.join("\n\n")
    }
}

/// Tasks with the same stack, and then that stack.
fn group_text(rows: &[&(String, StackRow)]) -> String {
    let named = rows.iter().take(MAX_NAMED).map(
        |(node, StackRow { function, task, pid, running_for, labels, .. })| {
            let pid = pid.map(|pid| format!(", pid {pid}")).unwrap_or_default();
            let labels = if labels.is_empty() { String::new() } else { format!(", with {labels}") };
            format!("{function} (task {task}) on {node}{pid}, for {:.1}s{labels}", running_for.as_secs_f64())
        },
    );
    let more = (rows.len() > MAX_NAMED).then(|| format!("and {} more", rows.len() - MAX_NAMED));
    let mut text = named.chain(more).collect::<Vec<_>>().join("\n");
    let stack = match &rows[0].1.stack {
        Ok(stack) => stack,
        Err(why) => return format!("{text}\n  No stack: {why}"),
    };
    if stack.frames.is_empty() {
        text += "\n  It runs no Python code, as when its arguments or its result are being copied.";
    }
    text += &lines_of(&stack.frames);
    for alike in stack.threads.chunk_by(PartialEq::eq) {
        text += &match alike.len() {
            1 => format!("\nAnother thread:{}", lines_of(&alike[0])),
            count => format!("\n{count} other threads:{}", lines_of(&alike[0])),
        };
    }
    text
}

fn frames_json(frames: &[Frame]) -> Value {
    let one = |it: &Frame| json!({"function": printable(&it.function), "file": printable(&it.file), "line": it.line, "source": printable(&it.source)});
    frames.iter().map(one).collect()
}
