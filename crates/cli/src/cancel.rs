//! `hopstep cancel`.

use std::path::Path;

use anyhow::{Result, bail};
use hopstep_client::{Cancellation, Surveyor, Tool};
use hopstep_protocol::JobId;

use crate::connect::cluster_file;
use crate::say;

#[derive(clap::Args)]
pub struct CancelArgs {
    /// The job's id
    job: JobId,
}

pub fn cancel(CancelArgs { job }: CancelArgs, cluster: Option<&Path>) -> Result<()> {
    match Tool::connect(cluster_file(cluster)?)?.cancel_job(job)? {
        Cancellation::Cancelled => say(format!("Cancelled job {job}.")),
        Cancellation::NotRunning => bail!("job {job} is not running"),
        Cancellation::Forbidden(why) => bail!(why),
    }
    Ok(())
}
