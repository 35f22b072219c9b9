//! The terminal debugger, and the commands that list jobs, tasks and sessions.
//!
//! Each entry point takes the cluster file, if one was named, and returns the exit code.

mod args;
mod command;
mod complete;
mod debugger;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod json;
mod lines;
mod listing;
mod prompt;
mod screen;
mod source;
mod table;

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
pub use args::{DebugArgs, JobsArgs, SessionsArgs, TasksArgs};
use hopstep_frontend::{printable, printable_json};
use hopstep_session::{Filter, JobId, Options, Session, Tree};
pub use json::{jobs_as_json, sessions_as_json, tasks_as_json};
use screen::{Screen, Text};
use serde_json::{Value, json};

/// `hopstep debug`. `python` runs scripts and workers.
pub fn debug(args: DebugArgs, cluster: Option<&Path>, python: &Path) -> Result<u8> {
    debugger::run(args, cluster, python).map_err(defused)
}

/// `hopstep jobs`.
pub fn jobs(args: JobsArgs, cluster: Option<&Path>) -> Result<u8> {
    let filter = Filter::try_from(args.label.clone())?;
    look(cluster, |session| {
        let Tree { tasks: mut jobs, missing } = session.find_jobs(&filter, args.finished)?;
        if jobs.is_empty() && !filter.is_empty() && !args.json {
            let ended = if args.finished {
                Tree { tasks: jobs, missing }
            } else {
                session.find_jobs(&filter, true)?
            };
            return Ok(listing::warned(
                listing::no_job_has(&filter, args.finished, &ended.tasks),
                &ended.missing,
            ));
        }
        let fits =
            |wanted: &Option<String>, found: &str| wanted.as_ref().is_none_or(|wanted| wanted == found);
        jobs.retain(|job| {
            fits(&args.user, &job.user)
                && fits(&args.function, &job.function)
                && fits(&args.state, job.state_name())
        });
        let text = match args {
            JobsArgs { json: true, .. } => return Ok(json_text(listing::jobs_json(&jobs, missing))),
            JobsArgs { group: true, .. } => listing::job_groups(&jobs),
            JobsArgs { finished: true, all, .. } => listing::finished_jobs(&jobs, all),
            JobsArgs { all: true, .. } => listing::each_job(&jobs),
            _ => listing::jobs(&jobs),
        };
        Ok(listing::warned(text, &missing))
    })
}

/// `hopstep tasks`.
pub fn tasks(args: TasksArgs, cluster: Option<&Path>) -> Result<u8> {
    let show = |tree: &Tree| {
        if args.json { json_text(listing::tree_json(tree)) } else { listing::tasks(tree) }
    };
    if Path::new(&args.job).is_file() {
        let tasks =
            hopstep_session::kept_tasks(Path::new(&args.job)).map_err(|error| defused(error.into()))?;
        Screen::new().show(show(&tasks));
        return Ok(0);
    }
    let job: JobId = args.job.parse()?;
    look(cluster, |session| {
        if args.all {
            return Ok(show(&session.all_tasks(job)?));
        }
        let tasks = session.tasks(job).wait()?;
        ensure!(!tasks.is_empty(), "job {job} is not running");
        Ok(show(&Tree { tasks, missing: None }))
    })
}

/// `hopstep sessions`.
pub fn sessions(args: SessionsArgs, cluster: Option<&Path>) -> Result<u8> {
    look(cluster, |session| {
        if let Some(id) = args.release {
            session.release(id.parse()?).wait()?;
            return Ok(format!("Released session {id}. Its tasks run on.").into());
        }
        let all = session.sessions().wait()?;
        Ok(if args.json { as_json("sessions", &all, listing::session_json) } else { listing::sessions(&all) })
    })
}

fn look(cluster: Option<&Path>, ask: impl FnOnce(&Session) -> Result<Text>) -> Result<u8> {
    let cluster = cluster.context("name a cluster: --cluster FILE or $HOPSTEP_CLUSTER")?.to_owned();
    let session = Session::connect(Options { cluster, tool: true, ..Options::default() });
    let text = session.map_err(Into::into).and_then(|session| ask(&session)).map_err(defused)?;
    Screen::new().show(text);
    Ok(0)
}

fn as_json<T>(key: &str, rows: &[T], convert: fn(&T) -> Value) -> Text {
    json_text(json!({key: rows.iter().map(convert).collect::<Vec<_>>()}))
}

fn json_text(value: Value) -> Text {
    printable_json(&format!("{value:#}")).into()
}

/// Errors may quote a job's text, and the caller prints them.
fn defused(error: anyhow::Error) -> anyhow::Error {
    anyhow!(printable(&format!("{error:#}")))
}

#[cfg(test)]
fn seeded() -> proptest::test_runner::Config {
    proptest::test_runner::Config { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() }
}
