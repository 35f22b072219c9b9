//! `hopstep recover`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hopstep_net::Cluster;
use hopstep_node::admin;
use tokio::time::{sleep, timeout};

use crate::connect::{cluster_file, visit};
use crate::say;

const RESUME_WITHIN: Duration = Duration::from_secs(60);
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct RecoverArgs {
    /// The token that `hopstep status` shows. Results that only the missing voters, or another cluster, hold are lost
    #[arg(long, value_name = "TOKEN", value_parser = crate::args::token)]
    accept_data_loss: u32,
}

pub async fn recover(args: RecoverArgs, cluster: Option<&Path>) -> Result<()> {
    let cluster = Cluster::load(cluster_file(cluster)?)?;
    let credential = cluster.load_credential()?;
    visit(&cluster, &credential, async |net| admin::accept_data_loss(net, args.accept_data_loss).await)
        .await?;
    let resuming = async {
        loop {
            if let Ok(it) = visit(&cluster, &credential, admin::group_status).await
                && it.complete
                && it.has_lease
                && it.wait.as_ref().is_none_or(|wait| wait.token != args.accept_data_loss)
            {
                return it;
            }
            sleep(ASK_EVERY).await;
        }
    };
    let status = timeout(RESUME_WITHIN, resuming)
        .await
        .ok()
        .context("the token was taken, but the voters are not yet complete: see `hopstep status`")?;
    if let Some(wait) = status.wait {
        bail!("the token was taken, but {}", wait.notice);
    }
    say("Saving goes on.");
    if status.witness.is_none() {
        say(format_args!("{}.", hopstep_control::MOVE_OLD_FOLDERS));
    }
    Ok(())
}
