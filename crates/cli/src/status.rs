//! `hopstep status`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use hopstep_control::voters_for;
use hopstep_net::{Cluster, Event, Net, NodeAddress};
use hopstep_node::admin;
use hopstep_protocol::timing::SUSPECT_AFTER;
use hopstep_protocol::{Member, PeerId};
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use crate::args::StatusArgs;
use crate::connect::{cluster_file, visit};
use crate::say;
use crate::table::table;

const PROBE_FOR: Duration = SUSPECT_AFTER.saturating_add(Duration::from_millis(500));

#[derive(Serialize)]
pub struct Status {
    nodes: Vec<Row>,
    /// `None` while the control group has no majority.
    leader: Option<String>,
    saving_waits: Option<SavingWaits>,
    witness: Option<PathBuf>,
    /// The nodes of the cluster file.
    #[serde(skip)]
    listed: Vec<NodeAddress>,
}

#[cfg(feature = "debugger")]
impl Status {
    /// The nodes that are gone, and did not leave by a drain.
    pub fn lost(&self) -> impl Iterator<Item = &str> {
        self.nodes.iter().filter(|it| it.state != "up" && !it.left).map(|it| &*it.name)
    }

    /// Whether it has a leader, and as many live nodes as have answered.
    pub fn is_well(&self, answered: usize) -> bool {
        self.leader.is_some() && self.nodes.iter().filter(|it| it.state == "up").count() == answered
    }
}

#[derive(Serialize)]
struct SavingWaits {
    missing: Vec<String>,
    command: Option<String>,
    notice: String,
}

#[derive(Serialize)]
struct Row {
    name: String,
    address: String,
    state: &'static str,
    pid: u32,
    data_dir: String,
    workers: u32,
    incarnation: u64,
    voter: bool,
    behind: bool,
    draining: bool,
    zone: Option<String>,
    version: Option<String>,
    left: bool,
    fenced: bool,
    may_vote: bool,
    quarantined: bool,
}

pub async fn status(args: StatusArgs, cluster: Option<&Path>) -> Result<()> {
    let status = read(cluster_file(cluster)?).await?;
    say(if args.json { serde_json::to_string_pretty(&status)? } else { text(&status) });
    Ok(())
}

#[cfg(feature = "debugger")]
pub async fn warn_if_saving_waits(cluster: Option<&Path>) -> Result<()> {
    let cluster = Cluster::load(cluster_file(cluster)?)?;
    if let Some(wait) = visit(&cluster, &cluster.load_credential()?, admin::group_status).await?.wait {
        eprintln!("hopstep: unfinished saved jobs may not be listed, while {}", wait.notice);
    }
    Ok(())
}

pub async fn read(cluster_file: &Path) -> Result<Status> {
    let cluster = Cluster::load(cluster_file)?;
    let status = visit(&cluster, &cluster.load_credential()?, gather).await?;
    Ok(Status { listed: cluster.nodes, ..status })
}

async fn gather(net: &mut Net) -> Result<Status> {
    let group_status = admin::group_status(net).await?;
    // With no majority nobody is evicted, so the list of members cannot say who is lost.
    let silent = if group_status.has_lease { HashSet::new() } else { probe(net).await };
    let given = |text: &str| (!text.is_empty()).then(|| text.to_owned());
    let row = |member: &Member| Row {
        name: member.name.clone(),
        address: member.address.clone(),
        state: if member.up && !silent.contains(&member.peer) { "up" } else { "lost" },
        pid: member.pid,
        data_dir: member.data_dir.clone(),
        workers: member.slots,
        incarnation: member.incarnation,
        draining: member.is_draining(),
        voter: group_status.voters.contains(&member.name),
        behind: group_status.behind.contains(&member.name),
        zone: given(&member.zone),
        version: given(&member.version),
        left: member.left,
        fenced: !member.is_unfenced,
        may_vote: !member.never_votes,
        quarantined: member.quarantine().is_some() && !group_status.voters.contains(&member.name),
    };
    let mut nodes: Vec<_> = net.members().filter(|it| it.incarnation > 0).map(row).collect();
    // Shorter names first, so that n2 comes before n10.
    nodes.sort_by_cached_key(|row| (row.name.len(), row.name.clone()));
    let saving_waits = group_status.wait.map(|wait| SavingWaits {
        missing: wait.missing,
        command: (wait.token != hopstep_control::Wait::NO_TOKEN)
            .then(|| format!("hopstep recover --accept-data-loss={:08x}", wait.token)),
        notice: wait.notice,
    });
    Ok(Status {
        nodes,
        saving_waits,
        listed: Vec::new(),
        witness: group_status.witness,
        leader: group_status.leader.filter(|_| group_status.has_lease),
    })
}

/// The members that do not answer.
async fn probe(net: &mut Net) -> HashSet<PeerId> {
    let peers: Vec<_> = net.members().filter(|member| member.up).map(|member| member.peer).collect();
    peers.into_iter().for_each(|peer| net.watch(peer, true));
    let mut silent = HashSet::new();
    let deadline = Instant::now() + PROBE_FOR;
    while let Ok(event) = timeout_at(deadline, net.next()).await {
        match event {
            Event::Suspected(peer) => silent.insert(peer),
            Event::Recovered(peer) => silent.remove(&peer),
            _ => continue,
        };
    }
    silent
}

/// The zone whose loss would stop saving, in a cluster that has zones.
fn zone_with_majority(nodes: &[Row]) -> Option<&str> {
    let voters: Vec<_> = nodes.iter().filter(|node| node.voter).map(|node| node.zone.as_deref()).collect();
    let has_majority = |zone: &&str| voters.iter().filter(|it| **it == Some(zone)).count() * 2 > voters.len();
    voters.iter().flatten().copied().find(has_majority)
}

/// The zone whose loss would leave a new client no node to call, though others are up.
fn only_listed_zone(status: &Status) -> Option<&str> {
    let zone_of = |listed: &NodeAddress| {
        let node = status.nodes.iter().find(|it| it.name == listed.name || it.address == listed.address);
        node.map(|it| it.zone.as_deref())
    };
    let mut zones = status.listed.iter().filter_map(zone_of);
    let first = zones.next()?;
    let has_others = status.nodes.iter().any(|it| it.state == "up" && it.zone.as_deref() != first);
    first.filter(|_| has_others && zones.all(|zone| zone == first))
}

/// As "n3 and 2 more".
fn some_of<'a>(mut nodes: impl Iterator<Item = &'a Row>) -> Option<String> {
    let first = &nodes.next()?.name;
    Some(match nodes.count() {
        0 => first.clone(),
        more => format!("{first} and {more} more"),
    })
}

fn notes_on_votes(nodes: &[Row]) -> String {
    let (mut text, up) = (String::new(), || nodes.iter().filter(|node| node.state == "up"));
    if let Some(names) = some_of(up().filter(|node| node.voter && !node.may_vote)) {
        text += &format!("\nDespite --no-vote, a vote stays on {names} until another node can take it.");
    }
    let (voters, electable) =
        (nodes.iter().filter(|it| it.voter).count(), up().filter(|it| it.may_vote).count());
    if voters_for(up().count()) > voters.max(voters_for(electable)) {
        text += &format!(
            "\nOnly {electable} of the nodes may vote, so saved jobs are on {voters} disk(s). With five they outlast the loss of any two."
        );
    }
    text
}

fn text(status: &Status) -> String {
    let has_zones = status.nodes.iter().any(|node| node.zone.is_some());
    let rows = status.nodes.iter().map(|node| {
        let leads = status.leader.as_ref() == Some(&node.name);
        let part = [(leads, "leader"), (node.voter, "voter"), (!node.may_vote, "no-vote")]
            .into_iter()
            .find(|(plays, _)| *plays);
        let (slots, pid) =
            (if node.draining { "draining".into() } else { node.workers.to_string() }, node.pid.to_string());
        let part = part.map_or("-", |(_, part)| part);
        let zone = has_zones.then(|| node.zone.as_deref().unwrap_or("-"));
        let cells = [&node.name, node.state, &node.address, &slots, part, &pid].into_iter().chain(zone);
        cells.chain([&*node.data_dir]).map(String::from).collect()
    });
    let heads = ["NAME", "STATE", "ADDRESS", "SLOTS", "CONTROL", "PID", "ZONE", "DATA"];
    let mut text = table(&Vec::from_iter(heads.into_iter().filter(|it| has_zones || *it != "ZONE")), rows);
    if let Some(zone) = zone_with_majority(&status.nodes) {
        text += &format!(
            "\nZone {zone} has most of the voters, so its loss would stop saving. Three zones of two nodes each avoid that."
        );
    }
    if let Some(zone) = only_listed_zone(status) {
        text += &format!(
            "\nThe cluster file lists only zone {zone}, so without it no new client or node could connect. List nodes of each zone."
        );
    }
    text += &notes_on_votes(&status.nodes);
    if let Some(names) = some_of(status.nodes.iter().filter(|node| node.quarantined)) {
        text += &format!(
            "\nIn quarantine, for falling silent again and again: {names}. Such a node joins once its link is steady, or it is restarted."
        );
    }
    for Row { name, .. } in status.nodes.iter().filter(|node| node.behind) {
        text += &format!("\nThe store on {name} has not caught up. If that lasts, see its log and its disk.");
    }
    let unfenced = status.nodes.iter().filter(|node| node.state == "up" && !node.fenced);
    if let Some(names) = some_of(unfenced) {
        text += &format!(
            "\nThere is no fence on {names}, where ptrace is refused: code that a worker repeats can destroy files."
        );
    }
    if status.leader.is_none() {
        text += "\nThe control group has no leader: tasks run on, but saved jobs and joins wait.";
    }
    if let Some(folder) = status.witness.as_ref().filter(|_| status.saving_waits.is_none()) {
        text += &format!("\nThe witness is in {}.", folder.display());
    }
    if let Some(waits) = &status.saving_waits {
        text += &format!("\nTasks and debugging work, but {}", waits.notice);
    }
    text
}
