//! `hopstep recover`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use hopstep_net::Cluster;
use hopstep_node::admin;
use tokio::time::{sleep, timeout};

use crate::connect::{cluster_file, visit};
use crate::say;

const RESUME_WITHIN: Duration = Duration::from_secs(60);
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct RecoverArgs {
    /// The token that `hopstep status` shows. Results that only the missing voters hold are lost
    #[arg(long, value_name = "TOKEN", value_parser = crate::args::token)]
    accept_data_loss: u32,
}

pub async fn recover(args: RecoverArgs, cluster: Option<&Path>) -> Result<()> {
    let cluster = Cluster::load(cluster_file(cluster)?)?;
    let credential = cluster.load_credential()?;
    visit(&cluster, &credential, async |net| admin::accept_data_loss(net, args.accept_data_loss).await)
        .await?;
    let resuming = async {
        while !visit(&cluster, &credential, admin::group_status)
            .await
            .is_ok_and(|it| it.complete && it.has_lease)
        {
            sleep(ASK_EVERY).await;
        }
    };
    timeout(RESUME_WITHIN, resuming)
        .await
        .ok()
        .context("the token was taken, but the voters are not yet complete: see `hopstep status`")?;
    say(format_args!("Saving goes on.\n{}.", hopstep_control::MOVE_OLD_FOLDERS));
    Ok(())
}
