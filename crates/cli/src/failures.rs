//! `hopstep failures`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use hopstep_client::{NoSuchFailure, Surveyor, Tool};
use hopstep_protocol::survey::{Answer, FailureRow, Question, Response};
use hopstep_protocol::{Filter, TaskId, printable, printable_json};
use serde_json::{Value, json};

use crate::connect::cluster_file;
use crate::say;
use crate::table::table;

/// From all nodes together.
const MAX_ANSWER_BYTES: u64 = 32 << 20;
const ERROR_WIDTH: usize = 100;

#[derive(clap::Args)]
pub struct FailuresArgs {
    /// Show this task's failure in full
    task: Option<TaskId>,
    /// Only this function's, each on a line of its own
    #[arg(long, value_name = "NAME", conflicts_with = "task")]
    function: Option<String>,
    /// Only this user's
    #[arg(long, value_name = "NAME", conflicts_with = "task")]
    user: Option<String>,
    /// Only those with this label, each on a line of its own. If it is repeated, all must hold
    #[arg(long, value_name = "KEY=VALUE", value_parser = Filter::label, conflicts_with = "task")]
    label: Vec<String>,
    /// Only those of the last TIME, such as 10min
    #[arg(long, value_name = "TIME", conflicts_with = "task")]
    since: Option<humantime::Duration>,
    /// Also the attempts that were retried
    #[arg(long)]
    retried: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// What the nodes have said.
#[derive(Default)]
struct Listing {
    /// Newest first, each with its node.
    rows: Vec<(String, FailureRow)>,
    omitted: u64,
    hidden: u64,
    silent: Vec<String>,
}

pub fn failures(args: FailuresArgs, cluster: Option<&Path>) -> Result<()> {
    let filter = args.label.clone().try_into()?;
    let question =
        args.task.map_or(Question::Failures { bytes: MAX_ANSWER_BYTES, filter }, Question::Failure);
    let mut tool = Tool::connect(cluster_file(cluster)?)?;
    let responses = tool.ask_nodes(question)?;
    let mut listing = Listing::of(&responses);
    if let Some(task) = args.task.filter(|_| listing.rows.is_empty()) {
        bail!(NoSuchFailure::new(task, &responses));
    }
    listing.rows.retain(|(_, row)| {
        (args.retried || args.task.is_some() || !row.is_retried)
            && args.function.as_ref().is_none_or(|name| *name == row.function)
            && args.user.as_ref().is_none_or(|name| *name == row.user)
            && args.since.is_none_or(|since| row.age <= *since)
    });
    if !args.retried {
        let mut seen = BTreeSet::new();
        listing.rows.retain(|(_, row)| seen.insert(row.task));
    }
    say(match args {
        FailuresArgs { json: true, .. } => printable_json(&format!("{:#}", listing.json())),
        FailuresArgs { task: Some(task), .. } => {
            let job = listing.rows[0].1.job.0;
            let top = (job != task).then(|| tool.ask_nodes(Question::Failure(job))).transpose()?;
            let top = Listing::of(&top.unwrap_or_default()).rows;
            in_full(&listing.rows[0], top.first().map(|(_, row)| row))
        }
        _ => listing.text(args.function.is_none() && args.label.is_empty()),
    });
    Ok(())
}

#[cfg(feature = "debugger")]
pub fn as_json(tool: &mut Tool, filter: Filter) -> Result<Value> {
    Ok(Listing::of(&tool.ask_nodes(Question::Failures { bytes: MAX_ANSWER_BYTES, filter })?).json())
}

impl Listing {
    fn of(responses: &[Response]) -> Self {
        let mut listing = Self::default();
        for Response { name, answer, .. } in responses {
            match answer {
                Some(Answer::Failures(failures)) => {
                    listing.rows.extend(failures.rows.iter().map(|row| (name.clone(), row.clone())));
                    listing.omitted += failures.omitted;
                    listing.hidden += failures.hidden;
                }
                Some(_) => {}
                None => listing.silent.push(name.clone()),
            }
        }
        listing.rows.sort_by_key(|(_, row)| row.age);
        listing
    }

    fn json(&self) -> Value {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let rows = self.rows.iter().map(|(node, row)| {
            json!({
                "task_id": row.task.to_string(),
                "job_id": row.job.to_string(),
                "user": row.user,
                "function": printable(&row.function),
                "args": printable(&row.args),
                "labels": row.labels.to_map(),
                "node": node,
                "attempt": row.attempt,
                "retried": row.is_retried,
                "time": now.saturating_sub(row.age).as_secs_f64(),
                "error": error_of(row),
                "traceback": printable(&row.traceback),
            })
        });
        let rows: Vec<_> = rows.collect();
        json!({"failures": rows, "omitted": self.omitted, "hidden": self.hidden, "silent_nodes": self.silent})
    }

    fn text(&self, is_grouped: bool) -> String {
        let mut lines = vec![match self.rows.len() {
            0 => "No failures are kept.".into(),
            _ if is_grouped => self.groups(),
            _ => self.each(),
        }];
        if self.omitted > 0 {
            lines.push(format!("{} older ones did not fit in the nodes' answers.", self.omitted));
        }
        if self.hidden > 0 {
            lines.push(format!("{} of other users need the oncall role.", self.hidden));
        }
        if !self.silent.is_empty() {
            lines.push(format!("No answer from {}.", self.silent.join(", ")));
        }
        if !self.rows.is_empty() {
            lines.push("`hopstep failures TASK` shows one in full.".into());
        }
        lines.join("\n")
    }

    fn groups(&self) -> String {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (_, row) in &self.rows {
            groups.entry((&row.function, &row.kind, &row.user)).or_default().push(row);
        }
        let mut groups: Vec<_> = groups.into_values().collect();
        groups.sort_by_key(|rows| (Reverse(rows.len()), rows[0].age));
        let rows = groups.into_iter().map(|rows| {
            let (count, latest) = (rows.len().to_string(), rows[0]);
            let (user, task) = (latest.user.to_string(), latest.task.to_string());
            vec![count, latest.function.clone(), user, ago(latest.age), task, short_error(latest)]
        });
        table(&["COUNT", "FUNCTION", "USER", "LATEST", "TASK", "ERROR"], rows)
    }

    fn each(&self) -> String {
        let has_labels = self.rows.iter().any(|(_, row)| !row.labels.is_empty());
        let rows = self.rows.iter().map(|(node, row)| {
            let cells = [row.task.to_string(), node.clone(), ago(row.age), short_error(row), call_of(row)];
            cells.into_iter().chain(has_labels.then(|| row.labels.to_string())).collect()
        });
        let headings = ["TASK", "MACHINE", "WHEN", "ERROR", "CALL"].into_iter();
        table(&Vec::from_iter(headings.chain(has_labels.then_some("LABELS"))), rows)
    }
}

/// `top` is the failure of its job's top-level task.
fn in_full((node, row): &(String, FailureRow), top: Option<&FailureRow>) -> String {
    let FailureRow { task, job, user, attempt, .. } = row;
    let retried = if row.is_retried { ", which was retried" } else { "" };
    let error = if row.traceback.is_empty() { error_of(row) } else { row.traceback.clone() };
    let (call, when) = (call_of(row), ago(row.age));
    let request = top.map(|top| format!(": {}", call_of(top))).unwrap_or_default();
    let labels = if row.labels.is_empty() { String::new() } else { format!("\nlabels {}", row.labels) };
    let mut text = format!(
        "{call}{labels}\ntask {task} of {user}'s job {job}{request}\nattempt {attempt}{retried}, on {node}, {when}\n\n{error}"
    );
    if cfg!(feature = "debugger") {
        text += &format!("\n\n`hopstep debug --replay {task}` runs it again under the debugger.");
        text.extend(top.map(|_| format!("\n`hopstep debug --replay {job}` runs its whole job.")));
    }
    printable(&text)
}

fn call_of(row: &FailureRow) -> String {
    format!("{}({})", row.function, row.args)
}

fn error_of(FailureRow { kind, message, .. }: &FailureRow) -> String {
    printable(&if message.is_empty() { kind.clone() } else { format!("{kind}: {message}") })
}

fn short_error(row: &FailureRow) -> String {
    let error = error_of(row);
    match error.char_indices().nth(ERROR_WIDTH) {
        Some((end, _)) => format!("{}...", &error[..end]),
        None => error,
    }
}

pub fn ago(age: Duration) -> String {
    match age.as_secs() {
        seconds @ 0..120 => format!("{seconds}s ago"),
        seconds @ 120..7200 => format!("{}m ago", seconds / 60),
        seconds => format!("{}h ago", seconds / 3600),
    }
}
