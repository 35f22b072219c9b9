//! Keeps the cluster's keys from the tasks of everyone but the operator, whose they are.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::Command;
use std::task::Context;
use std::task::Poll::Ready;

use hopstep_ring::{ForkServer, hide_from, is_hiding_refused, lend_values};
use tokio::io::unix::AsyncFd;
use tracing::warn;

const MOUNTS: &str = "/proc/self/mountinfo";

pub struct Keys {
    files: Vec<PathBuf>,
    /// Unknown before the first try. Once it has worked, a failure is no reason to go without.
    can_hide: Option<bool>,
    lender: Option<OwnedFd>,
    /// With the private ones as they were last seen.
    mounts: Option<(AsyncFd<File>, String)>,
}

/// Only a shared mount reaches the namespaces that were made before it. Under systemd all are.
fn private_mounts() -> String {
    let all = fs::read(MOUNTS).unwrap_or_default();
    let all = String::from_utf8_lossy(&all);
    all.lines().filter(|it| !it.contains(" shared:") && !it.contains(" master:")).collect()
}

impl Keys {
    pub fn new(files: Vec<PathBuf>) -> Self {
        Self { files, can_hide: None, lender: None, mounts: None }
    }

    /// The two commands are alike, as one that has been made to hide cannot be used without.
    pub fn spawn_without(&mut self, mut hidden: Command, plain: Command) -> io::Result<ForkServer> {
        if self.can_hide == Some(false) {
            return ForkServer::spawn(plain);
        }
        self.watch_mounts()?;
        hide_from(&mut hidden, &self.files);
        match ForkServer::spawn(hidden) {
            Ok(mut server) => {
                self.can_hide = Some(true);
                self.lend_to(&mut server).map(|()| server)
            }
            Err(why) if self.can_hide.is_none() && is_hiding_refused(&why) => {
                let server = ForkServer::spawn(plain)?;
                warn!(
                    "every user's tasks can read this node's keys, as the machine allows it no namespace: {why}"
                );
                self.can_hide = Some(false);
                Ok(server)
            }
            Err(error) => Err(error),
        }
    }

    fn watch_mounts(&mut self) -> io::Result<()> {
        if self.mounts.is_none() {
            self.mounts = Some((super::watch(File::open(MOUNTS)?)?, private_mounts()));
        }
        Ok(())
    }

    /// Whether the machine has mounted or unmounted something that the servers with no keys do not see.
    pub fn have_mounts_changed(&mut self, context: &mut Context) -> bool {
        let Some((file, seen)) = self.mounts.as_mut().filter(|_| self.can_hide == Some(true)) else {
            return false;
        };
        let mut has_changed = false;
        while let Ready(Ok(mut ready)) = file.poll_read_ready(context) {
            ready.clear_ready();
            has_changed |= std::mem::replace(seen, private_mounts()) != *seen;
        }
        has_changed
    }

    pub fn lend_to(&mut self, server: &mut ForkServer) -> io::Result<()> {
        self.watch_mounts()?;
        let lender = self.lender.take().map_or_else(lend_values, Ok)?;
        server.set_lender(self.lender.insert(lender).try_clone()?);
        Ok(())
    }
}
