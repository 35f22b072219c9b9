//! An evicted node joins again as a new image of the same process. Its fork servers hold no task, so they stay.
//!
//! They and a memory file that describes them are the only descriptors to outlast the `exec`.
//! See journal/2643-fork-servers-outlive-an-eviction.md.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{FromRawFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use hopstep_protocol::wire;
use hopstep_ring::{Bequest, ForkServer};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use super::preloads::{Lessons, Preload};
use super::{Environment, ForkServers};

/// The next image may be another release, which must be able to read this and end the servers.
#[derive(Serialize, Deserialize)]
struct Will {
    servers: Vec<Bequest>,
    tracers_address: String,
    /// All that a server is given as it starts. Only a node that would give the same can read the rest.
    basis: Vec<u8>,
    rest: Vec<u8>,
}

type Rest = (Vec<(Environment, Preload)>, Lessons);

/// Dropping it ends the servers.
pub struct Estate {
    will: Will,
    servers: Vec<ForkServer>,
}

fn file_name() -> String {
    format!("hopstep-servers-of-{}", std::process::id())
}

impl Estate {
    pub fn take() -> Option<Self> {
        let target = PathBuf::from(format!("/memfd:{} (deleted)", file_name()));
        let mut open = fs::read_dir("/proc/self/fd").ok()?.flatten();
        let entry = open.find(|it| fs::read_link(it.path()).is_ok_and(|it| it == target))?;
        // SAFETY: the last image left it open, and nothing in this one knows of it.
        let _file = unsafe { File::from_raw_fd(entry.file_name().to_str()?.parse().ok()?) };
        let will: Will = wire::decode_one(&fs::read(entry.path()).ok()?).ok()?;
        // SAFETY: the file bears this process's id, and is closed as this returns.
        let servers = will.servers.iter().map(|it| unsafe { ForkServer::inherit(*it) });
        Some(Self { servers: servers.collect::<io::Result<_>>().ok()?, will })
    }

    pub fn tracers_address(&self) -> String {
        self.will.tracers_address.clone()
    }
}

impl ForkServers {
    fn basis(&self) -> Vec<u8> {
        let paths = [&self.python, &self.files, &self.folder].map(|it| it.as_os_str().as_bytes());
        let texts = [env!("CARGO_PKG_VERSION"), &self.hash_seed, &self.authority, self.tracers.address()];
        wire::encode_one(&(paths, texts))
    }

    /// No worker runs on after this.
    pub fn leave_to_next_life(mut self) {
        let (spent, sound): (Vec<_>, Vec<_>) =
            self.all.drain(..).partition(|it| it.is_outdated || it.is_importing());
        let sound = sound.into_iter().map(|it| (it.process.into_inner(), (it.environment, it.preload)));
        let (servers, described): (_, Vec<_>) = ForkServer::bequeath(sound.collect()).into_iter().unzip();
        drop(spent);
        let rest = wire::encode_one::<Rest>(&(described, std::mem::take(&mut self.lessons)));
        let will =
            Will { servers, tracers_address: self.tracers.address().into(), basis: self.basis(), rest };
        let write = || {
            let mut file = File::from(memfd_create(file_name(), MemfdFlags::empty())?);
            file.write_all(&wire::encode_one(&will)).map(|()| file.into_raw_fd())
        };
        if let Err(error) = write() {
            warn!("the fork servers cannot be kept: {error}");
            // SAFETY: the bequests reach no later image, so this one takes them back.
            will.servers.iter().for_each(|it| drop(unsafe { ForkServer::inherit(*it) }));
        }
    }

    pub(super) fn inherit(&mut self, Estate { will, servers }: Estate) {
        let rest = (will.basis == self.basis()).then(|| wire::decode_one::<Rest>(&will.rest));
        let Some(Ok((described, lessons))) = rest else { return };
        self.lessons = lessons;
        for (process, (environment, preload)) in servers.into_iter().zip(described) {
            if let Err(error) = self.take_over(process, environment, preload) {
                warn!("a fork server cannot be kept: {error}");
            }
        }
        info!("{} fork servers are kept from the last life", self.all.len());
    }

    fn take_over(
        &mut self,
        mut process: ForkServer,
        environment: Environment,
        preload: Preload,
    ) -> io::Result<()> {
        if environment.is_keyless {
            self.keys.lend_to(&mut process)?;
        }
        // The pipe that it had has lost its reader.
        if let Some(output) = &self.output {
            process.set_output(output.try_clone()?.into());
        }
        let server = self.add(environment, process)?;
        (server.imported, server.cpu, server.has_forked) = (preload.imports.len(), server.cpu_time(), true);
        server.preload = preload;
        Ok(())
    }
}
