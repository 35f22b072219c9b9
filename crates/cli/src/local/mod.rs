//! `hopstep up` and `hopstep down`: a cluster of detached processes on this machine.

mod launch;
pub mod outsiders;
mod processes;
mod readiness;
mod witness;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hopstep_control::Wait;
use hopstep_net::{Cluster, NodeAddress};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;

use self::launch::Launcher;
use self::processes::Process;
use self::readiness::{NodeEnded, NodeLeaves};
use crate::args::{DownArgs, UpArgs};
use crate::folder::{self, CLUSTER_FILE};
use crate::say;

/// Marks a folder as one that `up` made. It is locked while `up` or `down` runs.
const LOCK_FILE: &str = "up.lock";
const MEMO_FILE: &str = "up.json";
/// A node that was dying as `up` looked at it is started on the next try.
const TRIES: usize = 3;

/// What one `up` leaves for the next.
#[derive(Default, Serialize, Deserialize)]
struct Memo {
    workers: Option<u32>,
    memory: Option<u64>,
    /// Each node's, from n0 on.
    #[serde(default)]
    zones: Vec<u32>,
    #[serde(default)]
    equipment: crate::equipment::Equipment,
    /// The cluster has served, so a node with an empty disk must join it and not found another.
    founded: bool,
    /// The one that the cluster has been given. Should it be missing later, no other is made.
    witness: Option<PathBuf>,
}

pub fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

/// Holds a loopback port, `wanted` if it is free. The socket is bound but does not listen, so the kernel
/// gives the port to nobody who asks for a free one, and yet a node can listen on it.
pub fn reserve_port(wanted: Option<SocketAddr>) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    if wanted.is_none_or(|wanted| socket.bind(wanted).is_err()) {
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    }
    Ok(socket)
}

pub async fn up(args: UpArgs, cluster: Option<&Path>, python: &Path) -> Result<()> {
    ensure!(
        args.zones <= Some(args.nodes),
        "each zone needs a node: give at least as many --nodes as --zones"
    );
    let dir = folder::make_private(&chosen_dir(args.dir, cluster)?)?;
    let file = dir.join(CLUSTER_FILE);
    ensure!(
        !file.exists() || dir.join(LOCK_FILE).exists(),
        "{} is not a cluster that `hopstep up` made: choose another --dir",
        file.display()
    );
    ensure!(
        !has_store(&dir),
        "{0} is itself a node's data folder. To start a cluster from its store, move {0}/control into an empty {0}/n0",
        dir.display()
    );
    let _lock = lock(&dir)?;
    hopstep_node::raise_file_limit();
    folder::ensure_credentials(&dir)?;
    let memo = fs::read(dir.join(MEMO_FILE)).ok().and_then(|text| serde_json::from_slice(&text).ok());
    let memo = memo.unwrap_or(Memo { founded: dir.join(MEMO_FILE).exists(), ..Memo::default() });
    let workers = args.workers.or(memo.workers).unwrap_or((cores() / args.nodes).max(1));
    let memory = args.memory.map(|size| size.as_u64()).or(memo.memory);
    let zones = assign_zones(memo.zones, args.zones, args.nodes);
    let new_witness = args.witness.as_ref().filter(|_| args.witness != memo.witness);
    let witness =
        args.witness.clone().or_else(|| Cluster::load(&file).ok()?.witness).or(memo.witness.clone());
    if let Some(folder) = new_witness {
        witness::check(folder, &dir)?;
        if memo.witness.is_none() {
            hopstep_control::prepare_witness(folder).context("cannot prepare the witness")?;
        }
    }
    let equipment = args.equipment.clone().or(memo.equipment);
    let launcher = Launcher::new(python, &dir, workers, memory, &zones, &equipment, args.accept_data_loss);

    let mut tries = 1;
    let outcome = loop {
        match bring_up(&launcher, &dir, args.nodes, memo.founded, &witness).await {
            Err(error) if tries < TRIES && error.is::<NodeEnded>() => tries += 1,
            Err(error) if !error.is::<NodeLeaves>() => return Err(error),
            // The `up` that starts a leaving node again needs these options too.
            outcome => break outcome,
        }
    };
    let mut memo = Memo {
        workers: Some(workers),
        memory,
        zones,
        equipment,
        founded: true,
        witness: memo.witness.clone(),
    };
    fs::write(dir.join(MEMO_FILE), serde_json::to_vec(&memo)?)?;
    let mut wait = outcome?;
    if let Some(folder) = new_witness {
        wait = witness::give(folder, &dir, memo.witness.take(), wait).await?;
        memo.witness = witness;
        fs::write(dir.join(MEMO_FILE), serde_json::to_vec(&memo)?)?;
    }
    if let Some(wait) = wait {
        eprintln!("hopstep: {}", wait.notice);
    }
    if args.accept_data_loss.is_some() && memo.witness.is_none() {
        eprintln!("hopstep: {}", hopstep_control::MOVE_OLD_FOLDERS);
    }
    say(format_args!("{} serving. Use --cluster, or set HOPSTEP_CLUSTER, with:", count(args.nodes as usize)));
    say(file.display());
    Ok(())
}

/// A node keeps its zone as the cluster grows, unless the number of zones changes.
fn assign_zones(mut zones: Vec<u32>, wanted: Option<u32>, nodes: u32) -> Vec<u32> {
    let before = zones.iter().max().map(|last| last + 1);
    if let Some(count) = wanted.or(before) {
        zones.retain(|_| before == Some(count));
        zones.extend((zones.len() as u32..nodes).map(|index| index * count / nodes));
    }
    zones
}

/// Starts those of the first `count` nodes that are down or frozen, and waits until all of them serve.
async fn bring_up(
    launcher: &Launcher<'_>,
    dir: &Path,
    count: u32,
    founded: bool,
    witness: &Option<PathBuf>,
) -> Result<Option<Wait>> {
    let names: Vec<_> = (0..count).map(|index| format!("n{index}")).collect();
    let mut running = processes::nodes_in(dir)?;
    let mut listed =
        Cluster::load(&dir.join(CLUSTER_FILE)).map_or_else(|_| Vec::new(), |cluster| cluster.nodes);
    for name in &names {
        let address = running.get(name).and_then(|node| node.address_in(dir));
        let address = address.filter(|_| listed.iter().all(|node| node.name != *name));
        listed.extend(address.map(|address| NodeAddress { name: name.clone(), address }));
    }
    let is_listed = |name: &String| listed.iter().any(|node| node.name == *name);
    let unusable =
        running.extract_if(|name, node| names.contains(name) && (node.is_frozen() || !is_listed(name)));
    processes::kill(&unusable.map(|(_, node)| node).collect::<Vec<_>>()).await?;
    let has_survivor = !running.is_empty() || listed.iter().any(|node| has_store(&dir.join(&node.name)));
    let mark = outsiders::mark(dir);
    outsiders::expect_own(dir, names.len(), listed.len())?;

    let down: Vec<_> = names.iter().filter(|name| !running.contains_key(*name)).collect();
    let _ports = assign_ports(&mut listed, &down)?;
    folder::save_cluster(dir, listed.clone(), false, witness.clone())?;
    let starts: Vec<_> = listed.iter().filter(|node| down.contains(&&node.name)).collect();
    running.extend(launcher.start(&starts, !(founded && has_survivor || mark.exists())).await?);
    if mark.exists() && !has_survivor {
        eprintln!(
            "hopstep: no node of `up` has a store, so they wait for the nodes that `hopstep node` added. If those \
             are gone for good, run `hopstep down`, and delete {} to start an empty cluster",
            mark.display()
        );
    }
    let are_all = listed.len() == names.len();
    let with_process = |node: NodeAddress| Some((*running.get(&node.name)?, node));
    let wanted: Vec<(Process, _)> =
        listed.into_iter().filter(|node| names.contains(&node.name)).filter_map(with_process).collect();
    readiness::wait(dir, &wanted, are_all, launcher.accept_data_loss).await
}

pub fn has_store(data_dir: &Path) -> bool {
    fs::read_dir(data_dir.join("control")).is_ok_and(|mut files| files.next().is_some())
}

/// Gives each node its old port if that is free, so that clients that are running find it again.
fn assign_ports(listed: &mut Vec<NodeAddress>, names: &[&String]) -> Result<Vec<TcpSocket>> {
    let places: HashMap<_, _> = listed.iter().zip(0..).map(|(node, at)| (node.name.clone(), at)).collect();
    let mut ports = Vec::new();
    for &name in names {
        let at = places.get(name).copied().unwrap_or_else(|| {
            listed.push(NodeAddress { name: name.clone(), address: String::new() });
            listed.len() - 1
        });
        let port = loop {
            let port = reserve_port(std::mem::take(&mut listed[at].address).parse().ok());
            let port = port.context("cannot reserve a port")?;
            let address = port.local_addr()?.to_string();
            // A free port may be the old one of a node that is still to be given its own.
            if listed.iter().all(|node| node.address != address) {
                listed[at].address = address;
                break port;
            }
        };
        ports.push(port);
    }
    Ok(ports)
}

pub async fn down(args: DownArgs, cluster: Option<&Path>) -> Result<()> {
    let dir = chosen_dir(args.dir, cluster)?;
    // The folder may have been removed under its nodes.
    let dir = dir.canonicalize().or_else(|_| std::path::absolute(&dir))?;
    let is_ours = dir.join(LOCK_FILE).exists();
    let _lock = is_ours.then(|| lock(&dir)).transpose()?;
    let nodes: Vec<_> = processes::nodes_in(&dir)?.into_values().collect();
    ensure!(is_ours || !nodes.is_empty(), "`hopstep up` has started no cluster in {}", dir.display());
    processes::kill(&nodes).await?;
    processes::await_reaping(&nodes).await;
    say(format_args!("{} stopped.", count(nodes.len())));
    Ok(())
}

fn chosen_dir(dir: Option<PathBuf>, cluster: Option<&Path>) -> Result<PathBuf> {
    let beside = cluster.map(|file| file.with_file_name("."));
    dir.or(beside).context("give the cluster's folder with --dir DIR")
}

fn lock(dir: &Path) -> Result<File> {
    let path = dir.join(LOCK_FILE);
    let file = File::create(&path).and_then(|file| file.lock().map(|()| file));
    file.with_context(|| format!("cannot lock {}", path.display()))
}

fn count(nodes: usize) -> String {
    if nodes == 1 { "1 node".into() } else { format!("{nodes} nodes") }
}
