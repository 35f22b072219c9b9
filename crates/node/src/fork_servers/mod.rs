//! The node's fork servers. Each environment has a plain one, and one for each set of libraries that work imports.
//!
//! A server imports only while it has no workers, and forks only while it imports nothing. So no worker is
//! lost to an import that fails.

mod choice;
mod keys;
mod next_life;
mod preloads;
mod teaching;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::task::Context;
use std::task::Poll::Ready;
use std::time::{Duration, Instant};

use hopstep_fence::Tracers;
use hopstep_net::Credential;
use hopstep_protocol::worker::{Misfit, Profile};
use hopstep_protocol::{BlobId, Import, Needs, PeerId, Variables, WorkerId};
use hopstep_ring::{Descriptors, FILES_VARIABLE, ForkServer, GIVEN_VARIABLE, Report, encode_given};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tracing::{debug, info, warn};

use self::choice::Order;
use self::keys::Keys;
use self::next_life::Estate;
use self::preloads::{Lessons, Preload};

/// Numerical libraries size their pools by these, once, as they are imported.
const THREAD_COUNTS: [&str; 6] = [
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "POLARS_MAX_THREADS",
    "RAYON_NUM_THREADS",
];
/// Importing pyarrow, as pandas does, would otherwise start a thread that no fork has.
const ARROW_ALLOCATOR: (&str, &str) = ("JE_ARROW_MALLOC_CONF", "background_thread:false");
/// With more servers than this, the least recently used that has no workers is ended.
const KEPT_SERVERS: usize = 8;
/// With this many, no more libraries are preloaded.
const MAX_SERVERS: usize = 24;
const MAX_IMPORTING_SERVERS: usize = 2;
/// A session's few workers make a quicker import themselves. A server's start takes several times as long, and
/// production's new workers would wait for it too (journal/2800-sessions-started-fork-servers.md).
const WORTH_A_SERVER: Duration = Duration::from_millis(50);
/// How often a busy node asks whether a worker has waited long enough.
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub enum News {
    /// With its pid.
    Started(WorkerId, i32),
    /// It should take no more tasks: a new worker would have libraries that it has yet to import.
    Cold(WorkerId),
    /// A server is making the imports that it is in, and its successor would wait for that.
    Overtaken(WorkerId),
    /// It has been reaped, or was never forked. The text says how.
    Exited(WorkerId, String),
}

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Environment {
    threads: u32,
    variables: BTreeMap<String, String>,
    /// What the code sets itself, and its libraries may read as they are imported.
    given: Variables,
    is_keyless: bool,
}

struct Server {
    environment: Environment,
    /// Empty for a plain server.
    preload: Preload,
    /// How many of its imports it has finished.
    imported: usize,
    /// When its imports began or last made progress, and its CPU time then.
    moved_at: Instant,
    cpu: Duration,
    /// What its workers have spent on imports of their own.
    forks_cpu: Duration,
    /// The versions that are known to need what it is importing.
    awaited_by: FxHashSet<BlobId>,
    /// And the sessions.
    needed_by: FxHashSet<PeerId>,
    /// It forks no more: another has all that it has, or its libraries have changed on disk.
    is_outdated: bool,
    has_forked: bool,
    last_use: u64,
    process: AsyncFd<ForkServer>,
    workers: FxHashMap<WorkerId, Forked>,
}

impl Server {
    fn is_importing(&self) -> bool {
        self.imported < self.preload.imports.len()
    }

    fn is_plain(&self) -> bool {
        self.preload.imports.is_empty()
    }

    fn import(&mut self, more: &Preload) {
        if !self.is_importing() {
            self.moved_at = Instant::now();
            self.awaited_by.clear();
            self.needed_by.clear();
        }
        for import in more.imports.iter().filter(|import| self.preload.add(import)) {
            self.process.get_mut().import(import.module.clone());
        }
    }
}

struct Forked {
    session: Option<PeerId>,
    code: BlobId,
    needs: Arc<Needs>,
    /// What it has imported for itself.
    imports: Preload,
    at: Instant,
}

/// Removes what copies have written, once their workers have gone. It may be much.
pub fn sweep_layers() {
    drop(std::thread::Builder::new().spawn(hopstep_confine::sweep));
}

struct SweptLayers;

impl Drop for SweptLayers {
    fn drop(&mut self) {
        hopstep_confine::sweep();
    }
}

/// Dropping this kills every worker.
pub struct ForkServers {
    python: PathBuf,
    output: Option<File>,
    /// One for the cluster, as its tasks must agree on a string's hash. An outsider cannot guess it.
    hash_seed: String,
    authority: String,
    keys: Keys,
    /// Where workers put their clients' files.
    files: PathBuf,
    /// The node's working folder, by the name that it had at the start.
    folder: PathBuf,
    tracers: Tracers,
    all: Vec<Server>,
    lessons: Lessons,
    uses: u64,
    /// For a server's imports.
    waiting: Vec<Order>,
    next_look: Instant,
    news: Vec<News>,
    /// It comes after the servers, so that it is dropped after their workers have ended.
    _layers: SweptLayers,
}

impl ForkServers {
    /// Starts the server for default options, which warms up while the node joins.
    pub fn new(
        python: PathBuf,
        output: Option<File>,
        data_dir: &Path,
        credential: &Credential,
        keys: Vec<PathBuf>,
    ) -> io::Result<Self> {
        let [a, b, c, d, ..] = credential.cluster_digest;
        let hash_seed = u32::from_le_bytes([a, b, c, d]).to_string();
        let files = data_dir.join("hopstep-cache");
        // They are never synced, so those of an earlier life may be damaged.
        for kind in Vec::from_iter(std::fs::read_dir(&files).into_iter().flatten().flatten()) {
            hopstep_ring::discard(&kind.path());
        }
        sweep_layers();
        let (all, lessons, uses, waiting, news) = Default::default();
        let (estate, report) =
            (Estate::take(), |pid, why: &str| warn!("the worker with pid {pid} is ended, as {why}"));
        let same_tracers =
            estate.as_ref().and_then(|it| Tracers::listen_at(it.tracers_address(), report).ok());
        let mut servers = Self {
            python,
            output,
            hash_seed,
            authority: credential.authority(),
            keys: Keys::new(keys),
            files,
            folder: std::env::current_dir().unwrap_or_default(),
            tracers: same_tracers.map_or_else(|| Tracers::listen(report), Ok)?,
            all,
            lessons,
            uses,
            waiting,
            next_look: Instant::now(),
            news,
            _layers: SweptLayers,
        };
        estate.into_iter().for_each(|estate| servers.inherit(estate));
        let usual = Environment { threads: 1, ..Environment::default() };
        if !servers.all.first().is_some_and(|it| it.environment == usual && it.is_plain()) {
            servers.spawn(usual)?;
            servers.all.rotate_right(1);
        }
        Ok(servers)
    }

    /// False if there is none.
    fn end_oldest_unused(&mut self, may_go: fn(&Server) -> bool) -> bool {
        // The first is the plain server for default options.
        let others = self.all.iter().enumerate().skip(1);
        let unused = others.filter(|(_, it)| it.workers.is_empty() && !it.is_importing() && may_go(it));
        let oldest = unused.min_by_key(|(_, it)| it.last_use).map(|(index, _)| index);
        oldest.map(|index| end(self.all.remove(index))).is_some()
    }

    fn spawn(&mut self, environment: Environment) -> io::Result<&mut Server> {
        if self.all.len() >= KEPT_SERVERS {
            self.end_oldest_unused(|_| true);
        }
        let process = match environment.is_keyless {
            true => self.keys.spawn_without(self.command(&environment)?, self.command(&environment)?)?,
            false => ForkServer::spawn(self.command(&environment)?)?,
        };
        self.add(environment, process)
    }

    fn command(&self, environment: &Environment) -> io::Result<Command> {
        let mut command = Command::new(&self.python);
        // Without -P, files in the node's working folder would shadow a client's modules.
        command.args(["-P", "-m", "hopstep._worker"]).stdout(io::stderr());
        if let Some(output) = &self.output {
            command.stdout(output.try_clone()?).stderr(output.try_clone()?);
        }
        let threads = environment.threads.to_string();
        let defaults = THREAD_COUNTS
            .map(|name| (name, threads.as_str()))
            .into_iter()
            .chain([ARROW_ALLOCATOR, ("PYTHONHASHSEED", &self.hash_seed)]);
        command.envs(defaults.filter(|(name, _)| std::env::var_os(name).is_none()));
        command
            .envs(&environment.variables)
            .env(GIVEN_VARIABLE, encode_given(&environment.given))
            .env(FILES_VARIABLE, &self.files)
            .env(hopstep_confine::STORE_VARIABLE, hopstep_confine::store())
            .env(hopstep_fence::ADDRESS_VARIABLE, self.tracers.address())
            .env(hopstep_protocol::TASK_AUTHORITY_VARIABLE, &self.authority)
            .env("HOPSTEP_NODE_FOLDER", &self.folder);
        Ok(command)
    }

    fn add(&mut self, environment: Environment, process: ForkServer) -> io::Result<&mut Server> {
        let process = watch(process)?;
        let (preload, imported, is_outdated, has_forked, workers) = Default::default();
        let last_use = self.uses;
        Ok(self.all.push_mut(Server {
            environment,
            preload,
            imported,
            moved_at: Instant::now(),
            cpu: Duration::ZERO,
            forks_cpu: Duration::ZERO,
            awaited_by: FxHashSet::default(),
            needed_by: FxHashSet::default(),
            is_outdated,
            has_forked,
            last_use,
            process,
            workers,
        }))
    }

    pub fn start(
        &mut self,
        worker: WorkerId,
        session: Option<PeerId>,
        profile: &Profile,
        mut needs: Needs,
        descriptors: Descriptors,
    ) -> io::Result<()> {
        let (code, environment) = (profile.code, self.environment_for(profile, &mut needs));
        let asked_for = needs.preload.iter().map(|it| Import { module: it.clone(), is_chosen: true });
        self.await_imports(&environment, code, &needs, asked_for.collect());
        let (needs, at) = (Arc::new(needs), Instant::now());
        self.place(Order { worker, session, at, environment, code, needs, descriptors })
    }

    /// `needs` loses its libraries if no server can import them as the code would.
    fn environment_for(&self, profile: &Profile, needs: &mut Needs) -> Environment {
        let mut variables = std::mem::take(&mut needs.env);
        variables.extend(profile.env.clone());
        let given = self.lessons.variables(profile.code);
        needs.libraries.take_if(|_| given.is_none());
        let Profile { threads, is_keyless, .. } = *profile;
        Environment { threads, variables, given: given.unwrap_or_default(), is_keyless }
    }

    /// The version's workers are to wait for a server that has made these.
    fn await_imports(&mut self, environment: &Environment, code: BlobId, needs: &Needs, all: Vec<Import>) {
        let mut wanted = Preload::default();
        all.iter().filter(|it| needs.permits(it)).for_each(|import| _ = wanted.add(import));
        if !wanted.imports.is_empty()
            && let Some(server) = self.provide(environment, code, needs, &wanted)
        {
            server.awaited_by.insert(code);
        }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn kill(&mut self, worker: WorkerId) {
        if let Some(index) = self.waiting.iter().position(|order| order.worker == worker) {
            self.waiting.remove(index);
            self.news.push(News::Exited(worker, "killed before it was forked".to_owned()));
        } else if let Some(server) = self.all.iter_mut().find(|server| server.workers.contains_key(&worker)) {
            server.process.get_mut().kill(worker);
        }
    }

    /// A worker has begun these imports. A server makes them too, so that later workers need not.
    pub fn note_imports(&mut self, worker: WorkerId, imports: &[Import], cpu: Duration) {
        self.follow_imports(worker, imports, cpu);
    }

    /// They are so dear that the version's workers had better wait for that server, this one too.
    pub fn note_long_import(&mut self, worker: WorkerId, imports: &[Import]) {
        let session = self.all.iter().find_map(|server| server.workers.get(&worker)?.session);
        if let Some((code, server)) = self.follow_imports(worker, imports, Duration::MAX) {
            server.needed_by.extend(session);
            server.awaited_by.insert(code);
            self.news.push(News::Overtaken(worker));
        }
    }

    /// A worker has given way.
    pub fn note_misfit(&mut self, worker: WorkerId, why: &Misfit) {
        let Some(server) = self.all.iter_mut().find(|it| it.workers.contains_key(&worker)) else { return };
        let code = server.workers[&worker].code;
        match why {
            Misfit::Cold => {}
            Misfit::Variables(set) => self.lessons.note_variables(code, &server.environment.given, set),
            Misfit::Outdated => server.is_outdated = true,
            Misfit::Circumstances => self.lessons.note_own_imports(code),
        }
    }

    /// Gives the worker's version, and the server that is on its way to have all of its imports.
    fn follow_imports(
        &mut self,
        worker: WorkerId,
        imports: &[Import],
        cpu: Duration,
    ) -> Option<(BlobId, &mut Server)> {
        let parent = self.all.iter_mut().find(|server| server.workers.contains_key(&worker))?;
        let forked = parent.workers.get_mut(&worker)?;
        imports
            .iter()
            .filter(|it| forked.needs.permits(it))
            .for_each(|import| _ = forked.imports.add(import));
        forked.imports.cpu = forked.imports.cpu.saturating_add(cpu);
        if forked.session.is_some() && forked.imports.cpu < WORTH_A_SERVER {
            return None;
        }
        let mut wanted = parent.preload.clone();
        forked.imports.imports.iter().for_each(|import| _ = wanted.add(import));
        // A new server repeats all of this one's imports. For a few more modules, that must first have paid.
        parent.forks_cpu = parent.forks_cpu.saturating_add(cpu);
        if wanted.libraries == parent.preload.libraries && parent.forks_cpu < parent.cpu {
            return None;
        }
        let (environment, code, needs) = (parent.environment.clone(), forked.code, forked.needs.clone());
        Some((code, self.provide(&environment, code, &needs, &wanted)?))
    }

    /// Has a server import what it can of `wanted`, and gives that server while it is worth waiting for.
    fn provide(
        &mut self,
        environment: &Environment,
        code: BlobId,
        needs: &Needs,
        wanted: &Preload,
    ) -> Option<&mut Server> {
        needs.libraries.as_ref()?;
        self.lessons.note_imports(code, wanted);
        let wanted = self.lessons.safe_part(environment, wanted);
        let serves = |lessons: &Lessons, it: &Server| {
            it.environment == *environment
                && !it.is_outdated
                && it.preload.covers(&wanted)
                && lessons.allows(code, needs, &it.preload)
        };
        if !self.all.iter().any(|it| serves(&self.lessons, it)) {
            self.preload(environment.clone(), wanted.clone(), needs);
        }
        let serving = self.all.iter_mut().filter(|it| serves(&self.lessons, it));
        serving.min_by_key(|it| it.is_importing()).filter(|it| it.is_awaited())
    }

    fn preload(&mut self, environment: Environment, mut wanted: Preload, needs: &Needs) {
        let alike = |it: &Server| {
            it.environment == environment
                && !it.is_plain()
                && !it.is_outdated
                && it.preload.imports.iter().all(|import| needs.permits(import))
        };
        // Libraries that two sets have in common are worth a server of their own, for a third.
        let is_common = |part: &Preload| {
            let has_more = |it: &Server| it.preload.libraries.len() > part.libraries.len();
            self.all
                .iter()
                .any(|it| alike(it) && has_more(it) && it.preload.libraries.is_superset(&part.libraries))
        };
        let can_grow = |it: &Server| {
            let libraries = &it.preload.libraries;
            let is_kept = !libraries.is_empty() && is_common(&it.preload);
            alike(it)
                && it.workers.is_empty()
                && (*libraries == wanted.libraries
                    || !it.has_forked && !is_kept && wanted.libraries.is_superset(libraries))
        };
        if let Some(index) = self.all.iter().position(can_grow) {
            return self.all[index].import(&wanted);
        }
        let importing = self.all.iter().filter(|it| it.is_importing()).count();
        if wanted.imports.is_empty() || importing >= MAX_IMPORTING_SERVERS || self.all.len() >= MAX_SERVERS {
            return;
        }
        if let Some(earlier) =
            self.all.iter().rfind(|it| alike(it) && it.preload.libraries == wanted.libraries)
        {
            earlier.preload.imports.iter().for_each(|import| _ = wanted.add(import));
        }
        debug!("a fork server imports {:?}", wanted.libraries);
        match self.spawn(environment) {
            Ok(server) => server.import(&wanted),
            Err(error) => warn!("could not start a fork server: {error}"),
        }
    }

    /// Every worker that was started gets one `Exited`. The task is woken when a server has more.
    pub fn read_news(&mut self, context: &mut Context) -> Vec<News> {
        if self.keys.have_mounts_changed(context) {
            for server in self.all.iter_mut().filter(|it| it.environment.is_keyless) {
                server.is_outdated = true;
                self.news.extend(server.workers.keys().copied().map(News::Cold));
            }
        }
        let mut index = 0;
        while index < self.all.len() {
            match self.read_server(index, context) {
                Ok(()) if self.all[index].is_outdated && self.all[index].workers.is_empty() => {
                    end(self.all.remove(index))
                }
                Ok(()) => index += 1,
                Err(why) => self.lose(index, &why),
            }
        }
        // Each set of variables has a plain server, and any number may have been in use at once.
        while self.all.len() > KEPT_SERVERS && self.end_oldest_unused(Server::is_plain) {}
        if !self.waiting.is_empty() && Instant::now() >= self.next_look {
            self.next_look = Instant::now() + LOOK_EVERY;
            self.place_waiting();
            // A server that this has started has yet to be polled.
            context.waker().wake_by_ref();
        }
        std::mem::take(&mut self.news)
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    /// An error says why the server is of no more use.
    fn read_server(&mut self, index: usize, context: &mut Context) -> Result<(), String> {
        while let Ready(Ok(mut ready)) = self.all[index].process.poll_read_ready_mut(context) {
            let Ok(report) = ready.try_io(|process| process.get_mut().next_report()) else { continue };
            let server = &mut self.all[index];
            match report.map_err(|_| format!("its fork server ended: {}", server.process.get_mut().stop()))? {
                Report::Imported(Err(why)) => return Err(why),
                Report::Imported(Ok(cpu)) => {
                    server.imported += 1;
                    server.preload.cpu += cpu;
                    if !server.is_importing() {
                        server.cpu = server.cpu_time();
                        self.outdate_by(index);
                        self.replace_cold_workers(index);
                        self.next_look = Instant::now();
                    }
                }
                Report::Exited { worker, how } => {
                    if server.workers.remove(&worker).is_some_and(|it| it.session.is_some()) {
                        sweep_layers();
                    }
                    self.news.push(News::Exited(worker, how));
                }
                Report::Cleared => {}
                Report::Started { worker, pid } => self.news.push(News::Started(worker, pid)),
            }
        }
        Ok(())
    }

    fn outdate_by(&mut self, index: usize) {
        let (earlier, later) = self.all.split_at_mut(index);
        let new = &later[0];
        for old in earlier.iter_mut().filter(|old| old.environment == new.environment && !old.is_plain()) {
            old.is_outdated |=
                old.preload.libraries == new.preload.libraries && new.preload.covers(&old.preload);
        }
    }

    fn lose(&mut self, index: usize, why: &str) {
        let mut server = self.all.remove(index);
        if let Some(culprit) = server.preload.imports.get(server.imported) {
            info!("each worker will import {} for itself, as {why}", culprit.module);
            self.lessons.note_unsafe(server.environment.clone(), culprit.module.clone());
            let rest = self.lessons.safe_part(&server.environment, &server.preload);
            self.preload(server.environment.clone(), rest, &Needs::default());
        } else {
            warn!("{} workers are lost, as {why}", server.workers.len());
        }
        self.news.extend(server.workers.drain().map(|(worker, _)| News::Exited(worker, why.to_owned())));
        self.next_look = Instant::now();
        end(server);
    }
}

/// On another thread, as it waits for the process.
fn end(server: Server) {
    let process = server.process.into_inner();
    drop(std::thread::Builder::new().spawn(move || drop(process)));
}

pub fn watch<T: AsRawFd>(source: T) -> io::Result<AsyncFd<T>> {
    // SAFETY: a `Doorbell` and a `ForkServer` each own their descriptor, which stays open until they are dropped.
    Ok(unsafe { AsyncFd::register_with_interest(source, Interest::READABLE) }?)
}
