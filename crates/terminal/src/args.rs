//! The command lines of `hopstep debug`, `jobs`, `tasks` and `sessions`.

use std::ffi::OsString;
use std::path::PathBuf;

/// Run a script under the debugger, or join a running job
#[derive(Debug, Default, clap::Args)]
pub struct DebugArgs {
    /// Join this running job
    #[arg(long, value_name = "JOB", conflicts_with = "script")]
    pub attach: Option<String>,
    /// Run this failed task's call again, and stop where it raises: see `hopstep failures`
    #[arg(long, value_name = "TASK", conflicts_with_all = ["script", "attach"])]
    pub replay: Option<String>,
    /// Replay with the modules in this folder, to try a fix
    #[arg(long, value_name = "DIR", requires = "replay")]
    pub code: Option<PathBuf>,
    /// Step through a recorded job or task that has ended, or through a kept file. This runs its code
    #[arg(long, value_name = "ID | FILE", conflicts_with_all = ["script", "attach", "replay"])]
    pub job: Option<String>,
    /// Run the debugger commands in this file first
    #[arg(short = 'x', long, value_name = "FILE")]
    pub commands: Vec<PathBuf>,
    /// Run this debugger command first, after any files
    #[arg(short = 'c', long, value_name = "COMMAND")]
    pub ex: Vec<String>,
    /// SCRIPT is the name of a module, as for `python -m`
    #[arg(short = 'm', requires = "script")]
    pub module: bool,
    /// The script and its arguments. With no script and no job, you get a prompt for `catch` and `attach`
    #[arg(trailing_var_arg = true, value_name = "SCRIPT [ARGS]")]
    pub script: Vec<OsString>,
}

/// List the jobs that are running
#[derive(Debug, clap::Args)]
pub struct JobsArgs {
    /// The recorded jobs that have ended instead, newest first
    #[arg(long)]
    pub finished: bool,
    /// The saved jobs that are still kept instead, newest first: running, succeeded, failed or cancelled
    #[arg(long, conflicts_with_all = ["finished", "group"])]
    pub saved: bool,
    /// Only this user's
    #[arg(long, value_name = "NAME")]
    pub user: Option<String>,
    /// Only those of this function
    #[arg(long, value_name = "NAME")]
    pub function: Option<String>,
    /// Only those in this state, such as running, queued, blocked or paused
    #[arg(long)]
    pub state: Option<String>,
    /// Only those with a task that has this label. If it is repeated, all must hold
    #[arg(long, value_name = "KEY=VALUE", value_parser = hopstep_session::Filter::label)]
    pub label: Vec<String>,
    /// A line for each user and function [default: when there are over 50 jobs]
    #[arg(long, conflicts_with_all = ["all", "json"])]
    pub group: bool,
    /// A line for each job, however many there are
    #[arg(long)]
    pub all: bool,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

/// Show the live tasks of a job as a tree
#[derive(Debug, clap::Args)]
pub struct TasksArgs {
    /// The job's id, or a kept file
    pub job: String,
    /// Also the tasks that have ended, with their results, if the job is recorded
    #[arg(long)]
    pub all: bool,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

/// Show who is debugging what
#[derive(Debug, clap::Args)]
pub struct SessionsArgs {
    /// End this session and resume its tasks (operators only)
    #[arg(long, value_name = "SESSION", conflicts_with = "json")]
    pub release: Option<String>,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}
