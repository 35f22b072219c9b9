//! Jobs, tasks and sessions, as tables and as JSON.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_frontend::{call, printable};
use hopstep_session::{Filter, SessionInfo, TaskInfo, Tree};
use serde_json::{Value, json};

use crate::screen::{NOTICE, Text};

/// The most ids in one cell.
const MAX_IDS: usize = 3;
/// More jobs than this are grouped.
const MAX_UNGROUPED: usize = 50;

pub fn jobs(jobs: &[TaskInfo]) -> Text {
    if jobs.len() <= MAX_UNGROUPED {
        return each_job(jobs);
    }
    job_groups(jobs)
        .join("\n`hopstep jobs --all` lists each. `--label`, `--user`, `--function` and `--state` narrow that.\n`hopstep top` shows each client's load, and `hopstep cancel --user NAME` ends all of a user's jobs.".into())
}

pub fn job_groups(jobs: &[TaskInfo]) -> Text {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    jobs.iter().for_each(|job| groups.entry((&job.user, &job.function)).or_default().push(job));
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by_key(|group| Reverse(group.len()));
    let row = |group: Vec<&TaskInfo>| {
        let (count, oldest) =
            (group.len().to_string(), group.iter().min_by_key(|it| Reverse(it.age)).unwrap_or(&group[0]));
        vec![count, oldest.user.clone(), oldest.function.clone(), oldest.job.to_string(), age(oldest.age)]
    };
    Text::table(&["JOBS", "USER", "FUNCTION", "OLDEST", "AGE"], groups.into_iter().map(row))
}

pub fn each_job(jobs: &[TaskInfo]) -> Text {
    if jobs.is_empty() {
        return "No job is running.".into();
    }
    let row = |job: &TaskInfo| {
        let session = job.session.map_or("-".into(), |session| session.to_string());
        [
            vec![job.job.to_string(), job.user.clone()],
            state_cells(job),
            vec![session, call(&job.function, &job.args)],
        ]
        .concat()
    };
    labelled_table(&["JOB", "USER", "MACHINE", "STATE", "AGE", "SESSION", "CALL"], jobs, row)
}

/// It has a column of labels only if some task has any.
fn labelled_table(headings: &[&str], tasks: &[TaskInfo], row: impl Fn(&TaskInfo) -> Vec<String>) -> Text {
    if tasks.iter().all(|task| task.labels.is_empty()) {
        return Text::table(headings, tasks.iter().map(row));
    }
    let rows = tasks.iter().map(|task| [row(task), vec![task.labels.to_string()]].concat());
    Text::table(&[headings, &["LABELS"]].concat(), rows)
}

/// An order's job has often ended by the time that somebody looks for it.
pub fn no_job_has(filter: &Filter, only_finished: bool, ended: &[TaskInfo]) -> Text {
    if !ended.is_empty() {
        let first = Text::from(format!("No running job has {filter}. These have ended, and are recorded:\n"));
        return first.join(finished_jobs(ended, false));
    }
    let kind = if only_finished { "recorded" } else { "running or recorded" };
    format!("No {kind} job has {filter}. `hopstep logs` and `hopstep failures` take `--label` too, and need no record.")
        .into()
}

/// The jobs are newest first.
pub fn finished_jobs(jobs: &[TaskInfo], all: bool) -> Text {
    if jobs.is_empty() {
        return "No recorded job has ended. `hopstep.init(record=True)` records a client's jobs.".into();
    }
    let row = |job: &TaskInfo| {
        [
            vec![job.job.to_string(), job.user.clone()],
            state_cells(job),
            vec![call(&job.function, &job.args)],
            ending_cells(job),
        ]
        .concat()
    };
    let shown = if all { jobs } else { &jobs[..jobs.len().min(MAX_UNGROUPED)] };
    let table =
        labelled_table(&["JOB", "USER", "MACHINE", "STATE", "AGE", "CALL", "TOOK", "RESULT"], shown, row);
    match jobs.len() - shown.len() {
        0 => table,
        more => table.join(format!("\n`hopstep jobs --finished --all` lists {more} more.").into()),
    }
}

/// How long a task that has ended took, and its result or error.
fn ending_cells(task: &TaskInfo) -> Vec<String> {
    const MAX_LETTERS: usize = 72;
    let Some(it) = &task.ended else { return vec!["-".into(), String::new()] };
    let (Ok(text) | Err(text)) = &it.outcome;
    let shown: String = text.chars().take(MAX_LETTERS).collect();
    let more = if shown.len() < text.len() { "..." } else { "" };
    let took = it.ended.saturating_sub(it.started);
    let took = if took.as_secs() == 0 { format!("{:.1}ms", took.as_secs_f64() * 1e3) } else { age(took) };
    vec![took, shown.replace(['\n', '\t'], " ") + more]
}

pub fn tasks(Tree { tasks, missing }: &Tree) -> Text {
    const MAX_INDENT: usize = 20;
    let has_ended = tasks.iter().any(|task| task.ended.is_some());
    let row = |task: &TaskInfo| {
        let mut text = "  ".repeat(MAX_INDENT.min(task.depth as usize)) + &call(&task.function, &task.args);
        if task.attempt > 1 {
            text += &format!(", attempt {}", task.attempt);
        }
        let pid = task.pid.map_or("-".into(), |pid| pid.to_string());
        let last = if has_ended { ending_cells(task) } else { vec![some_of(&task.waits_for)] };
        [vec![task.task.to_string()], state_cells(task), vec![pid, text], last].concat()
    };
    let last: &[_] = if has_ended { &["TOOK", "RESULT"] } else { &["WAITS FOR"] };
    let table =
        labelled_table(&[&["TASK", "MACHINE", "STATE", "AGE", "PID", "CALL"], last].concat(), tasks, row);
    warned(table, missing)
}

pub fn warned(listing: Text, missing: &Option<String>) -> Text {
    missing.iter().fold(listing, |listing, missing| listing.and(NOTICE, format!("\nWarning: {missing}.")))
}

pub fn jobs_json(jobs: &[TaskInfo], missing: Option<String>) -> Value {
    let mut answer = json!({"jobs": jobs.iter().map(task_json).collect::<Value>()});
    missing.into_iter().for_each(|missing| answer["missing"] = missing.into());
    answer
}

pub fn tree_json(tree: &Tree) -> Value {
    json!({"tasks": tree.tasks.iter().map(task_json).collect::<Value>(), "missing": tree.missing})
}

pub fn sessions(sessions: &[SessionInfo]) -> Text {
    if sessions.is_empty() {
        return "Nobody is debugging.".into();
    }
    let row = |session: &SessionInfo| {
        let paused: Vec<_> =
            session.paused.iter().map(|(_, function, node)| format!("{function} on {node}")).collect();
        let jobs = if session.answered { some_of(&session.jobs) } else { "(no answer)".into() };
        vec![
            session.id.to_string(),
            session.user.clone(),
            role(session),
            session.gateway.clone(),
            jobs,
            some_of(&paused),
        ]
    };
    Text::table(&["SESSION", "USER", "ROLE", "THROUGH", "JOBS", "PAUSED"], sessions.iter().map(row))
}

pub fn task_json(task: &TaskInfo) -> Value {
    json!({
        "task_id": task.task.to_string(),
        "job_id": task.job.to_string(),
        "parent": task.parent.map(|parent| parent.to_string()),
        "depth": task.depth,
        "user": printable(&task.user),
        "function": printable(&task.function),
        "args": printable(&task.args),
        "labels": task.labels.to_map(),
        "attempt": task.attempt,
        "node": task.node,
        "pid": task.pid,
        "state": task.state_name(),
        "age_seconds": task.age.as_secs_f64(),
        "waits_for": strings(&task.waits_for),
        "session": task.session.map(|session| session.to_string()),
        "result": task.ended.as_ref().and_then(|it| it.outcome.as_deref().ok()).map(printable),
        "error": task.ended.as_ref().and_then(|it| it.outcome.as_ref().err()).map(|it| printable(it)),
        "started": task.ended.as_ref().map(|it| it.started.as_secs_f64()),
        "ended": task.ended.as_ref().map(|it| it.ended.as_secs_f64()),
        "queued_seconds": task.ended.as_ref().map(|it| it.queued.as_secs_f64()),
    })
}

pub fn session_json(session: &SessionInfo) -> Value {
    let paused = session.paused.iter().map(|(task, function, node)| {
        json!({"task_id": task.to_string(), "function": printable(function), "node": node})
    });
    json!({
        "id": session.id.to_string(),
        "user": session.user,
        "role": role(session),
        "node": session.gateway,
        "answered": session.answered,
        "jobs": strings(&session.jobs),
        "paused": paused.collect::<Vec<_>>(),
    })
}

fn role(session: &SessionInfo) -> String {
    format!("{:?}", session.role).to_lowercase()
}

fn state_cells(task: &TaskInfo) -> Vec<String> {
    vec![task.node.clone().unwrap_or("-".into()), task.state_name().into(), age(task.age)]
}

fn age(age: Duration) -> String {
    match age.as_secs() {
        0..60 => format!("{:.1}s", age.as_secs_f64()),
        seconds @ 60..3600 => format!("{}m{:02}s", seconds / 60, seconds % 60),
        seconds => format!("{}h{:02}m", seconds / 3600, seconds / 60 % 60),
    }
}

fn strings(items: &[impl ToString]) -> Vec<String> {
    items.iter().map(ToString::to_string).collect()
}

pub fn some_of(items: &[impl ToString]) -> String {
    let (shown, more) = items.split_at(items.len().min(MAX_IDS));
    let shown = strings(shown).join(", ");
    if more.is_empty() { shown } else { format!("{shown} and {} more", more.len()) }
}
