//! Waiting until a local cluster serves.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use hopstep_control::Wait;
use hopstep_net::{Cluster, Credential, Net, NodeAddress};
use hopstep_node::{NEEDS_OPERATOR, NEEDS_VOTERS, admin};
use hopstep_protocol::Member;
use tokio::time::{Instant, sleep};

use super::cores;
use super::processes::Process;
use crate::connect::visit;
use crate::folder::NODE_CREDENTIAL;
use crate::logging;

const SERVE_WITHIN: Duration = Duration::from_secs(60);
const MORE_FOR_EACH_NODE: Duration = Duration::from_millis(200);
const ASK_EVERY: Duration = Duration::from_millis(10);
const CHECK_PROCESSES_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
#[error("{name} ended before it served: {last_words}")]
pub struct NodeEnded {
    name: String,
    last_words: String,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} is leaving, and takes no work: run `hopstep up` again once it has ended")]
pub struct NodeLeaves(String);

impl NodeEnded {
    pub fn new(name: &str, last_words: &str) -> Self {
        Self { name: name.to_owned(), last_words: last_words.trim_start_matches("hopstep: ").to_owned() }
    }
}

/// Waits until each node, asked itself, knows the present life of all of them and a full set of voters.
/// Then work that names a node goes there, whichever node the client connects through.
/// `are_all` is false if the folder has other nodes, which were not started. Saving may then wait for them.
/// Gives what saving waits for.
pub async fn wait(
    dir: &Path,
    nodes: &[(Process, NodeAddress)],
    are_all: bool,
    token: Option<u32>,
) -> Result<Option<Wait>> {
    // No revocation can lock the nodes' own credential out.
    let credential = Credential::load(&dir.join(NODE_CREDENTIAL))?;
    let pids: HashSet<_> = nodes.iter().map(|(process, _)| process.pid.as_raw_pid() as u32).collect();
    let settled = async |node: &NodeAddress| {
        let only =
            Cluster { nodes: vec![node.clone()], credential: NODE_CREDENTIAL.into(), ..Cluster::default() };
        loop {
            match visit(&only, &credential, async |net| sees_all(net, nodes, &pids, token).await).await {
                Err(why) if !why.is::<NodeLeaves>() => sleep(ASK_EVERY).await,
                outcome => return outcome,
            }
        }
    };
    let all_settled = async {
        // One node is asked first, so that the others are spared the polling while they join.
        let wait = settled(&nodes[0].1).await?;
        let others = stream::iter(&nodes[1..]);
        others.for_each_concurrent(cores() as usize, async |(_, node)| drop(settled(node).await)).await;
        Ok(wait)
    };
    tokio::select! {
        outcome = all_settled => outcome,
        failure = watch(dir, nodes, are_all) => failure.map(|()| None),
    }
}

/// Gives the reason if saving waits for other nodes than these, or for an operator.
async fn sees_all(
    net: &mut Net,
    nodes: &[(Process, NodeAddress)],
    pids: &HashSet<u32>,
    token: Option<u32>,
) -> Result<Option<Wait>> {
    let is_started =
        |name: &String| nodes.iter().any(|(_, node)| [&node.name, &node.address].contains(&name));
    loop {
        let group_status = admin::group_status(net).await?;
        while net.try_next().is_some() {}
        let is_wanted = |it: &Member| is_started(&it.name) && pids.contains(&it.pid);
        if let Some(member) = net.members().find(|it| it.is_draining() && is_wanted(it)) {
            bail!(NodeLeaves(member.name.clone()));
        }
        let seen = net.members().filter(|member| member.up && pids.contains(&member.pid)).count();
        match group_status.wait {
            _ if seen < pids.len() || !group_status.has_lease => {}
            None if group_status.complete => return Ok(None),
            Some(wait) if wait.is_for_witness() && !group_status.complete => {}
            // Nodes that were running already have not been given it.
            Some(wait) if Some(wait.token) == token => {
                admin::accept_data_loss(net, wait.token).await?;
                sleep(CHECK_PROCESSES_EVERY).await;
            }
            Some(wait) if !wait.notice.starts_with(NEEDS_OPERATOR) && !wait.silent.iter().any(is_started) => {
                return Ok(Some(wait));
            }
            _ => {}
        }
        sleep(ASK_EVERY).await;
    }
}

/// Fails when a node ends, the voters need an operator, or the time is up.
async fn watch(dir: &Path, nodes: &[(Process, NodeAddress)], are_all: bool) -> Result<()> {
    let patience = SERVE_WITHIN + MORE_FOR_EACH_NODE * nodes.len() as u32;
    let deadline = Instant::now() + patience;
    let log_of = |node: &NodeAddress| logging::path(&dir.join(&node.name));
    let mut logs: Vec<_> = nodes.iter().filter_map(|(_, node)| File::open(log_of(node)).ok()).collect();
    logs.iter_mut().try_for_each(|log| log.seek(SeekFrom::End(0)).map(drop))?;
    while Instant::now() < deadline {
        sleep(CHECK_PROCESSES_EVERY).await;
        if let Some((_, node)) = nodes.iter().find(|(process, _)| Process::read(process.pid).is_none()) {
            let log = fs::read(log_of(node)).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            bail!(NodeEnded::new(&node.name, log.lines().last().unwrap_or("its log is empty")));
        }
        for log in &mut logs {
            let mut news = Vec::new();
            log.read_to_end(&mut news)?;
            let news = String::from_utf8_lossy(&news);
            let start_in =
                |line: &str| line.find(NEEDS_OPERATOR).or(line.find(NEEDS_VOTERS).filter(|_| !are_all));
            if let Some(notice) = news.lines().find_map(|line| Some(&line[start_in(line)?..])) {
                bail!(
                    "{notice}. To restart nodes, run `hopstep down` and then `hopstep up`, which takes that option"
                );
            }
        }
    }
    bail!(
        "the nodes did not all serve within {} s, and are still running. Their logs say what they wait for: see {}",
        patience.as_secs(),
        logging::path(&dir.join("n*")).display(),
    )
}
