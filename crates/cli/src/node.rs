//! `hopstep node`: in the foreground, detached by `hopstep up`, or embedded in a script.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result, anyhow, ensure};
use hopstep_net::{Cluster, Credential, NodeAddress};
use hopstep_node::{Config, Ending, Node, RevokedList};
use hopstep_protocol::Member;
use rustix::fs::{Access, AtFlags, CWD, accessat};
use rustix::process::{DumpableBehavior, geteuid, getuid, set_dumpable_behavior};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use crate::args::{NodeArgs, node_name};
use crate::backup::restore_drafts;
use crate::folder::{self, CLUSTER_FILE, FIRST_START_FILE, NODE_CREDENTIAL};
use crate::local::{cores, has_store, outsiders, reserve_port};
use crate::{listen, logging, orphans, python_module, say};

/// The last line that a detached node writes to `hopstep up`.
pub const LISTENING: &str = "listening";

pub async fn node(args: NodeArgs, cluster: Option<&Path>, python: &Path, words: &[OsString]) -> Result<()> {
    hopstep_node::share_heaps();
    if std::process::id() == 1 {
        tokio::spawn(orphans::reap());
    }
    // Workers open large values through the node's /proc, which a file capability on Python would close to them.
    if getuid() == geteuid() {
        set_dumpable_behavior(DumpableBehavior::Dumpable)?;
    }
    let ending =
        if args.embedded { embedded(args, python).await? } else { member(args, cluster, python).await? };
    if ending != Ending::Evicted {
        return Ok(());
    }
    // A new image under the same pid leaves nothing of the old life: no thread, socket or lock.
    let again = words.iter().filter(|word| *word != "--found");
    Err(python_module(python, "hopstep").args(again).exec()).context("cannot start again")
}

async fn member(args: NodeArgs, cluster: Option<&Path>, python: &Path) -> Result<Ending> {
    let (detached, drain_for) = (args.detached, args.drain_for.into());
    let beside_credential = credential_file(&args, cluster)?.with_file_name(FIRST_START_FILE);
    let mut config = configure(args, cluster, python)?;
    let revoked = RevokedList::beside(&beside_credential, &config.credential)?;
    ensure!(
        restore_drafts(&config.data_dir)?.is_empty() || has_store(&config.data_dir),
        "a restore into {} has not finished: run `hopstep restore` again",
        config.data_dir.display()
    );
    let first_starts = [beside_credential, config.data_dir.join(FIRST_START_FILE)];
    // A file that cannot be deleted would say the same after the next lost disk.
    config.is_first_start |= first_starts.iter().any(|it| {
        it.exists() && accessat(CWD, it.with_file_name("."), Access::WRITE_OK, AtFlags::EACCESS).is_ok()
    });
    let log = logging::start(&config.data_dir, !detached)?;
    config.output = Some(logging::pipe_to(log.clone())?);
    let (drain, stop) = on_signals(drain_for)?;
    let home = config.data_dir.with_file_name("");
    config.lists_all &= !outsiders::mark(&home).exists();
    listen::warn_if_out_of_reach(&config);
    let mut node = Node::open(config).map_err(listen::advise)?;
    node.keep_revoked(revoked);
    if detached {
        node.watch_members(move |member| outsiders::note(&home, member));
        say(LISTENING);
        rustix::stdio::dup2_stdout(&log)?;
        rustix::stdio::dup2_stderr(&log)?;
    }
    node.run(drain, stop, || first_starts.iter().for_each(|it| drop(fs::remove_file(it)))).await
}

async fn embedded(args: NodeArgs, python: &Path) -> Result<Ending> {
    let dir = folder::make_private(&args.data_dir)?;
    let (file, data_dir) = (dir.join(CLUSTER_FILE), dir.join("embedded"));
    // The folder will be removed, so it must hold nothing of anyone else's.
    ensure!(data_dir.exists() || fs::read_dir(&dir)?.next().is_none(), "{} is not empty", dir.display());
    let life = async {
        folder::make_private(&data_dir)?;
        let name = if args.for_debugger { Member::DEBUGGERS } else { "n0" }.to_owned();
        let before = Cluster::load(&file).ok().and_then(|cluster| cluster.nodes[0].address.parse().ok());
        let port = reserve_port(before)?;
        let (address, found) = (port.local_addr()?.to_string(), args.beside.is_none());
        if found {
            folder::ensure_credentials(&dir)?;
            folder::save_cluster(
                &dir,
                vec![NodeAddress { name: name.clone(), address: address.clone() }],
                true,
                None,
            )?;
        }
        let file = args.beside.clone().unwrap_or(file);
        let workers = if args.for_debugger { Some(0) } else { args.workers };
        let args = NodeArgs { name: Some(name), listen: Some(address), data_dir, found, workers, ..args };
        let config = configure(args, Some(&file), python)?;
        logging::start(&config.data_dir, false)?;
        let ((_, signalled), orphaned) = (on_signals(Duration::ZERO)?, on_end_of_input());
        let stop = async {
            tokio::select! { _ = signalled => {}, _ = orphaned => {} }
            if found { Ending::Abandoned } else { Ending::Left }
        };
        Node::open(config)?.run(std::future::pending::<()>(), stop, || say(file.display())).await
    };
    let ending = life.await;
    if !matches!(ending, Ok(Ending::Evicted)) {
        // The script may be removing it too.
        let _ = fs::remove_dir_all(&dir);
    }
    ending
}

fn credential_file(args: &NodeArgs, cluster: Option<&Path>) -> Result<PathBuf> {
    args.credential
        .clone()
        .or(cluster.map(|file| file.with_file_name(NODE_CREDENTIAL)))
        .context("a node needs --cluster FILE or --credential FILE: `hopstep credentials create` makes both")
}

fn configure(args: NodeArgs, cluster: Option<&Path>, python: &Path) -> Result<Config> {
    let credential = credential_file(&args, cluster)?;
    // Whoever starts these has looked at all the cluster's folders.
    let is_local = args.detached || args.embedded;
    let name = match args.name {
        Some(name) => name,
        None => node_name(&rustix::system::uname().nodename().to_string_lossy())
            .map_err(|why| anyhow!("the host name will not do, so give --name: {why}"))?,
    };
    let listed = cluster.map(Cluster::load).transpose()?.map_or_else(Vec::new, |cluster| cluster.nodes);
    let (own, others): (Vec<_>, Vec<_>) = listed.into_iter().partition(|node| node.name == name);
    let own = own.into_iter().next().map(|node| node.address);
    let join: Vec<_> =
        if args.join.is_empty() { others.into_iter().map(|node| node.address).collect() } else { args.join };
    let (listen, advertise) = listen::addresses(args.listen, args.advertise, own, &join)?;
    Ok(Config {
        name,
        resources: args.equipment.resources(),
        zone: args.zone.unwrap_or_default().into(),
        listen,
        advertise,
        found: args.found,
        max_hold: args.equipment.max_hold,
        never_votes: args.no_vote,
        is_first_start: is_local,
        lists_all: is_local,
        accept_data_loss: args.accept_data_loss,
        join,
        credential: Credential::load(&credential)?,
        keys: folder::keys_beside(&credential, cluster)?,
        data_dir: folder::make_private(&args.data_dir)?,
        config_dir: (!args.embedded).then_some(std::path::absolute(&credential)?.with_file_name("")),
        cluster_file: cluster.map(Path::to_owned),
        slots: args.workers.unwrap_or_else(cores),
        memory: args.memory.map(|size| size.as_u64()),
        metrics: args.metrics,
        retention: args.retention.into(),
        store_limit_bytes: args.store_limit.as_u64(),
        python: python.to_owned(),
        output: None,
    })
}

/// `SIGTERM` begins a drain. A second one ends it, and so do Ctrl-C and the time limit.
fn on_signals(drain_for: Duration) -> io::Result<(impl Future, impl Future<Output = Ending>)> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (begin, drain) = oneshot::channel();
    let terminated = async move {
        terminate.recv().await;
        let _ = begin.send(());
        let _ = tokio::time::timeout(drain_for, terminate.recv()).await;
    };
    let stop = async move {
        tokio::select! { () = terminated => {}, _ = interrupt.recv() => {} }
        Ending::Left
    };
    Ok((drain, stop))
}

fn on_end_of_input() -> impl Future {
    let (ended, waiter) = oneshot::channel();
    thread::spawn(move || ended.send(io::copy(&mut io::stdin(), &mut io::sink())));
    waiter
}
