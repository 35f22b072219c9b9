//! Starting detached nodes.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use hopstep_net::NodeAddress;
use rustix::process::Pid;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;

use super::cores;
use super::processes::{NODE_WORDS, Process};
use super::readiness::NodeEnded;
use crate::equipment::Equipment;
use crate::folder::CLUSTER_FILE;
use crate::node::LISTENING;
use crate::python_module;

pub struct Launcher<'a> {
    python: &'a Path,
    dir: &'a Path,
    workers: u32,
    memory: Option<u64>,
    zones: &'a [u32],
    equipment: &'a Equipment,
    pub accept_data_loss: Option<u32>,
}

impl<'a> Launcher<'a> {
    pub fn new(
        python: &'a Path,
        dir: &'a Path,
        workers: u32,
        memory: Option<u64>,
        zones: &'a [u32],
        equipment: &'a Equipment,
        accept_data_loss: Option<u32>,
    ) -> Self {
        // Whoever ran this command may wait for the end of a pipe that it passed, so no node may inherit one.
        // SAFETY: this takes no pointers and closes nothing: it only marks descriptors close-on-exec.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        Self { python, dir, workers, memory, zones, equipment, accept_data_loss }
    }

    /// Returns once every node listens. `n0` founds the cluster if `found`.
    ///
    /// Only one for each core starts at a time, or the load would make those that have joined look dead.
    pub async fn start(&self, nodes: &[&NodeAddress], found: bool) -> Result<Vec<(String, Process)>> {
        let start = async |node: &&NodeAddress| {
            Ok((node.name.clone(), self.start_one(node, found && node.name == "n0").await?))
        };
        stream::iter(nodes).map(start).buffer_unordered(cores() as usize).try_collect().await
    }

    async fn start_one(&self, NodeAddress { name, address }: &NodeAddress, found: bool) -> Result<Process> {
        let (output, input) = io::pipe()?;
        let mut command = python_module(self.python, "hopstep");
        command.args(NODE_WORDS).arg(self.dir.join(name)).args(["--name", name, "--listen", address]);
        command.arg("--cluster").arg(self.dir.join(CLUSTER_FILE));
        command.args(["--workers", &self.workers.to_string()]).args(found.then_some("--found"));
        command.args(self.equipment.arguments());
        command.args(self.memory.map(|bytes| format!("--memory={bytes}")));
        command.args(self.zones.get(name[1..].parse::<usize>()?).map(|zone| format!("--zone=z{zone}")));
        command.args(self.accept_data_loss.map(|token| format!("--accept-data-loss={token:08x}")));
        command.stdin(Stdio::null()).stdout(input.try_clone()?).stderr(input);
        // SAFETY: setsid is one system call, which is safe between fork and exec.
        unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        drop(command);

        let mut said = Vec::new();
        pipe::Receiver::from_owned_fd(output.into())?.read_to_end(&mut said).await?;
        let said = String::from_utf8_lossy(&said);
        let last_words = said.lines().last().unwrap_or_default();
        let process = Process::read(Pid::from_child(&child)).filter(|_| last_words == LISTENING);
        Ok(process.ok_or_else(|| NodeEnded::new(name, last_words))?)
    }
}
