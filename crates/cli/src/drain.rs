//! `hopstep drain`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use hopstep_net::{Cluster, Event, Net};
use hopstep_node::admin;
use hopstep_protocol::{GuestKind, Member, PeerId};
use tokio::time::timeout;

use crate::connect::{ANSWER_WITHIN, cluster_file};
use crate::say;

#[derive(clap::Args)]
pub struct DrainArgs {
    /// The node's name
    node: String,
}

pub async fn drain(DrainArgs { node }: DrainArgs, cluster: Option<&Path>) -> Result<()> {
    let cluster = Cluster::load(cluster_file(cluster)?)?;
    let mut net = Net::guest(&cluster, &cluster.load_credential()?, GuestKind::Tool, None).await?;
    let outcome = see_off(&mut net, &node).await;
    net.close().await;
    outcome
}

async fn see_off(net: &mut Net, node: &str) -> Result<()> {
    let member = net.members().find(|it| it.name == node && it.incarnation > 0).cloned();
    let mut member = member.with_context(|| format!("the cluster has no node named {node:?}"))?;
    let is_last = net.members().all(|it| it.peer == member.peer || !it.up || it.slots == 0);
    ensure!(
        member.up || member.slots == 0,
        "{node} is lost, so it cannot be drained. If it is only stalled or cut off, it will join again and take work"
    );
    // After a signal the voters still count on the node to come back.
    if member.up || (member.has_drained && member.retired_at.is_none()) {
        timeout(ANSWER_WITHIN, admin::drain(net, member.peer))
            .await
            .context("the cluster did not answer")??;
    }
    if member.up {
        say(format_args!("{node} takes no more work, and leaves when its tasks have ended."));
        member = await_end(net, member.peer).await?;
    }
    ensure!(
        member.has_drained,
        "{node} was {} before it had drained. Its tasks may have been cut short, and it takes work again if it comes back",
        if member.left { "stopped" } else { "lost" }
    );
    if is_last {
        say(format_args!(
            "{node} has left the cluster. No node stays, so keep the data folders: they hold the saved jobs."
        ));
        return Ok(());
    }
    let checked = timeout(ANSWER_WITHIN, admin::check_copies(net)).await.ok().context("no node answers");
    checked.flatten().with_context(|| {
        format!("{node} has stopped, but keep its data folder, as the others may lack some saved jobs")
    })?;
    let group =
        timeout(ANSWER_WITHIN, admin::group_status(net)).await.context("the cluster did not answer")??;
    let caveat = match group.voters.iter().any(|voter| voter == node) {
        true => {
            " It is still a voter, so keep its data folder until it is back or a new node has taken its vote."
        }
        false => "",
    };
    say(format_args!("{node} has left the cluster.{caveat}"));
    Ok(())
}

async fn await_end(net: &mut Net, node: PeerId) -> Result<Member> {
    loop {
        match net.next().await {
            Event::Member(member) if member.peer == node && !member.up => return Ok(member),
            Event::Unreachable(why) | Event::Refused(why) => {
                bail!("lost touch with the cluster before the drain had ended: {why}")
            }
            _ => {}
        }
    }
}
