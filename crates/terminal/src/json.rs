//! The listings, for the web view.

use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use hopstep_session::{Filter, JobId, Options, Session};
use serde_json::{Value, json};

use crate::listing::{jobs_json, session_json, tree_json};

fn connect(cluster: &Path) -> Result<Session> {
    Ok(Session::connect(Options { cluster: cluster.into(), tool: true, ..Options::default() })?)
}

pub fn jobs_as_json(cluster: &Path, filter: &Filter, finished: bool) -> Result<Value> {
    let jobs = connect(cluster)?.find_jobs(filter, finished)?;
    Ok(jobs_json(&jobs.tasks, jobs.missing))
}

pub fn sessions_as_json(cluster: &Path) -> Result<Value> {
    let sessions = connect(cluster)?.sessions().wait()?;
    Ok(json!({"sessions": sessions.iter().map(session_json).collect::<Value>()}))
}

/// With the time from which the ages count back.
pub fn tasks_as_json(cluster: &Path, job: JobId) -> Result<Value> {
    let tree = connect(cluster)?.all_tasks(job)?;
    ensure!(!tree.tasks.is_empty(), "job {job} is not running, and was not recorded");
    let mut answer = tree_json(&tree);
    answer["time"] = UNIX_EPOCH.elapsed()?.as_secs_f64().into();
    Ok(answer)
}
