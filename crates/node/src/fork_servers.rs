//! The node's fork servers: one for each environment that its workers need.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::task::Context;
use std::task::Poll::Ready;

use hopstep_protocol::WorkerId;
use hopstep_protocol::worker::Profile;
use hopstep_ring::{Descriptors, FILES_VARIABLE, ForkServer, Report};
use rustc_hash::FxHashSet;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tracing::warn;

/// Numerical libraries size their pools by these, once, as they are imported.
const THREAD_COUNTS: [&str; 6] = [
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "POLARS_MAX_THREADS",
    "RAYON_NUM_THREADS",
];
/// With more servers than this, one that has no workers is ended.
const KEPT_SERVERS: usize = 8;

struct Server {
    threads: u32,
    env: BTreeMap<String, String>,
    process: AsyncFd<ForkServer>,
    workers: FxHashSet<WorkerId>,
}

/// Dropping this kills every worker.
pub struct ForkServers {
    python: PathBuf,
    /// Where workers put their clients' files.
    files: PathBuf,
    all: Vec<Server>,
}

impl ForkServers {
    /// Starts the server for default options, which warms up while the node joins.
    pub fn new(python: PathBuf, data_dir: &Path) -> io::Result<Self> {
        let files = data_dir.join("files");
        // They are never synced, so those of an earlier life may be damaged.
        let _ = std::fs::remove_dir_all(&files);
        let mut servers = Self { python, files, all: Vec::new() };
        servers.server(1, &BTreeMap::new())?;
        Ok(servers)
    }

    fn server(&mut self, threads: u32, env: &BTreeMap<String, String>) -> io::Result<&mut Server> {
        if let Some(index) = self.all.iter().position(|it| it.threads == threads && it.env == *env) {
            return Ok(&mut self.all[index]);
        }
        if self.all.len() >= KEPT_SERVERS
            && let Some(unused) = self.all.iter().rposition(|it| it.workers.is_empty())
        {
            self.all.remove(unused);
        }
        let mut command = Command::new(&self.python);
        // Without -P, files in the node's working folder would shadow a client's modules.
        command.args(["-P", "-m", "hopstep._worker"]).stdout(io::stderr()).env(FILES_VARIABLE, &self.files);
        let counts = THREAD_COUNTS.into_iter().filter(|name| std::env::var_os(name).is_none());
        command.envs(counts.map(|name| (name, threads.to_string()))).envs(env);
        let process = watch(ForkServer::spawn(command)?)?;
        Ok(self.all.push_mut(Server { threads, env: env.clone(), process, workers: FxHashSet::default() }))
    }

    pub fn start(&mut self, worker: WorkerId, profile: &Profile, descriptors: Descriptors) -> io::Result<()> {
        let server = self.server(profile.threads, &profile.env)?;
        server.workers.insert(worker);
        server.process.get_mut().start(worker, descriptors);
        Ok(())
    }

    pub fn kill(&mut self, worker: WorkerId) {
        if let Some(server) = self.all.iter_mut().find(|server| server.workers.contains(&worker)) {
            server.process.get_mut().kill(worker);
        }
    }

    /// Every worker that was started gets one `Exited`. The task is woken when there is more.
    pub fn read_reports(&mut self, context: &mut Context, mut take: impl FnMut(Report)) {
        self.all.retain_mut(|server| {
            while let Ready(Ok(mut ready)) = server.process.poll_read_ready_mut(context) {
                match ready.try_io(|process| process.get_mut().next_report()) {
                    Err(_would_block) => {}
                    Ok(Ok(report)) => {
                        if let Report::Exited { worker, .. } = &report {
                            server.workers.remove(worker);
                        }
                        take(report);
                    }
                    Ok(Err(_)) => {
                        let how = format!("its fork server ended: {}", server.process.get_mut().stop());
                        warn!("{} workers are lost, as {how}", server.workers.len());
                        server
                            .workers
                            .drain()
                            .for_each(|worker| take(Report::Exited { worker, how: how.clone() }));
                        return false;
                    }
                }
            }
            true
        });
    }
}

pub fn watch<T: AsRawFd>(source: T) -> io::Result<AsyncFd<T>> {
    // SAFETY: a `Doorbell` and a `ForkServer` each own their descriptor, which stays open until they are dropped.
    Ok(unsafe { AsyncFd::register_with_interest(source, Interest::READABLE) }?)
}
