//! `hopstep cancel`.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use hopstep_client::{Cancellation, Surveyor, Sweep, Tool};
use hopstep_protocol::survey::Whose;
use hopstep_protocol::{JobId, PeerId, printable};

use crate::connect::cluster_file;
use crate::say;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct CancelArgs {
    /// The jobs' ids
    #[arg(value_name = "JOB")]
    jobs: Vec<JobId>,
    /// Every job of this client, by its id in `hopstep top`
    #[arg(long, value_name = "ID")]
    client: Option<PeerId>,
    /// Every job of this user
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
}

pub fn cancel(CancelArgs { jobs, client, user }: CancelArgs, cluster: Option<&Path>) -> Result<()> {
    let tool = &mut Tool::connect(cluster_file(cluster)?)?;
    match (client, user) {
        (Some(client), _) => cancel_all(tool, &format!("client {client}"), Whose::Client(client)),
        (_, Some(user)) => cancel_all(tool, &printable(&user), Whose::User(user.into())),
        _ => cancel_each(tool, jobs),
    }
}

fn cancel_each(tool: &mut Tool, jobs: Vec<JobId>) -> Result<()> {
    let mut problems = Vec::new();
    for job in jobs {
        match tool.cancel_job(job)? {
            Cancellation::Cancelled => say(format!("Cancelled job {job}.")),
            Cancellation::NotRunning { may_run_on } if may_run_on.is_empty() => {
                problems.push(format!("job {job} is not running"));
            }
            Cancellation::NotRunning { may_run_on } => problems.push(format!(
                "job {job} is not running, but there is no answer from {}, so its tasks may run on there",
                may_run_on.join(", ")
            )),
            Cancellation::ClientIsSilent { had_tasks: false, .. } => {
                problems.push(format!("job {job} is not running on any node, and its client does not answer"));
            }
            Cancellation::ClientIsSilent { is_stored: true, .. } => problems.push(format!(
                "the tasks of job {job} are cancelled, but its client does not answer. It is told if it comes back"
            )),
            Cancellation::ClientIsSilent { .. } => problems.push(format!(
                "the tasks of job {job} are cancelled, but its client does not answer. If that comes back, only a \
                 node that has started since would run the job again"
            )),
            Cancellation::InDoubt { why, had_tasks: true } => problems.push(format!("{why}. Its other tasks are cancelled")),
            Cancellation::Forbidden(why) | Cancellation::NotSaved(why) | Cancellation::InDoubt { why, .. } => problems.push(why),
        }
    }
    ensure!(problems.is_empty(), problems.join("\n"));
    Ok(())
}

fn cancel_all(tool: &mut Tool, name: &str, whose: Whose) -> Result<()> {
    let Sweep { jobs, had_tasks, has_all_saved, silent, is_stored, may_run_on, forbidden } =
        tool.cancel_all(whose)?;
    let jobs = jobs.len();
    if let Some(user) = forbidden {
        bail!("that work is {user}'s: cancelling it needs the oncall role");
    }
    if !silent.is_empty() {
        say(format!("No answer from {}.", Vec::from_iter(silent).join(", ")));
    }
    let doubt = "the voters or a node did not answer, so saved jobs may run on: try again";
    ensure!(has_all_saved || jobs > 0 || had_tasks, doubt);
    say(match jobs {
        0 if had_tasks => format!("Cancelled the remaining tasks of {name}."),
        0 => bail!("{name} has no running job"),
        1 => format!("Cancelled 1 job of {name}."),
        _ => format!("Cancelled {jobs} jobs of {name}."),
    });
    ensure!(has_all_saved, doubt);
    ensure!(!may_run_on, "tasks may run on where a node did not answer");
    ensure!(
        is_stored,
        "the voters did not answer, so a client that is away may run its jobs again: try again"
    );
    Ok(())
}
