//! One life of a node: take the data folder and the ports, join, serve, and end.

use std::cell::Cell;
use std::fs::File;
use std::future::poll_fn;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hopstep_control::{self as control, Control};
use hopstep_net::{Credential, Incoming, Listener, Net};
use hopstep_protocol::actors::{GPU, VISIBLE_DEVICES};
use hopstep_protocol::{Member, PeerId, Zone};
use hopstep_runtime::{Runtime, Settings};
use rustix::process::{Resource, Rlimit, getpgrp, getrlimit, setpgid, setrlimit};
use rustix::termios::tcgetpgrp;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval_at};
use tracing::{info, warn};

use crate::drain::Cause;
use crate::driver::seldom::when_woken;
use crate::driver::{Driver, ending_in};
use crate::host::NodeHost;
use crate::workers::Workers;
use crate::{RevokedList, metrics};

/// Each takes 8 bytes of the kernel's memory.
const RESERVED_FILES: u64 = 16 << 10;
/// A process that was just killed can keep its lock for a moment.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
const FIRST_WAITING_NOTICE: Duration = Duration::from_secs(2);
const NEXT_WAITING_NOTICES: Duration = Duration::from_secs(30);

pub struct Config {
    pub name: String,
    pub zone: Zone,
    pub resources: hopstep_protocol::actors::Resources,
    pub listen: String,
    /// Where others reach this node, if not at the address that it listens on.
    pub advertise: Option<String>,
    pub join: Vec<String>,
    /// Start a new cluster, unless this node or one on its join list has been in one.
    pub found: bool,
    pub never_votes: bool,
    /// How long a debugger may keep a production job paused here.
    pub max_hold: Option<Duration>,
    /// These credentials have had no cluster.
    pub is_first_start: bool,
    /// The cluster has no other nodes than this one and those on its join list.
    pub lists_all: bool,
    /// What a waiting node printed, to go on from its store without a majority.
    pub accept_data_loss: Option<u32>,
    /// An absolute path. The folder must exist.
    pub data_dir: PathBuf,
    /// The folder of its credential.
    pub config_dir: Option<PathBuf>,
    pub cluster_file: Option<PathBuf>,
    pub slots: u32,
    /// The bytes that workers may use, if not most of the machine.
    pub memory: Option<u64>,
    pub credential: Credential,
    /// The files that only the operator's tasks may read. They need not exist.
    pub keys: Vec<PathBuf>,
    pub metrics: Option<SocketAddr>,
    pub retention: Duration,
    pub store_limit_bytes: u64,
    /// The interpreter that runs the fork server.
    pub python: PathBuf,
    /// For what workers write to their descriptors 1 and 2, if not this process's standard error.
    pub output: Option<File>,
}

/// How a life ended. Its workers have been killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It was asked to stop, and told the others.
    Left,
    /// It was asked to stop, and there was nobody to tell.
    Abandoned,
    /// The cluster has declared it dead. It may start again as a new peer.
    Evicted,
}

/// A node that holds its data folder and its ports, and has not yet joined.
pub struct Node {
    config: Config,
    me: Member,
    listener: Listener,
    incoming: Incoming,
    metrics: Option<TcpListener>,
    on_member: Box<dyn Fn(&Member)>,
    revoked: Option<RevokedList>,
    _lock: File,
}

impl Node {
    /// This also gives the process a group of its own, and raises its limit on open files.
    pub fn open(config: Config) -> Result<Self> {
        check_gpus(&config)?;
        lead_group()?;
        raise_file_limit();
        // It forks, so it comes before any lock or listener.
        let is_unfenced = !hopstep_fence::can_trace();
        let lock = lock(&config.data_dir)?;
        reserve_file_table(&lock);
        let (listener, incoming) = Listener::bind(&config.listen, &config.credential)?;
        let local = listener.local_addr();
        ensure!(
            config.advertise.is_some() || !local.ip().is_unspecified(),
            "other machines cannot connect to {local}: give this one's address with --advertise"
        );
        let metrics = config.metrics.map(|address| {
            TcpListener::bind(address).with_context(|| format!("cannot serve metrics on {address}"))
        });
        let me = Member {
            name: config.name.clone(),
            peer: PeerId::node(rand::random()),
            incarnation: 0,
            address: config.advertise.clone().unwrap_or_else(|| local.to_string()),
            slots: config.slots,
            memory: crate::memory::limit(config.memory)?,
            pid: std::process::id(),
            data_dir: config.data_dir.to_string_lossy().into_owned(),
            up: true,
            zone: config.zone.clone(),
            resources: config.resources.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            is_unfenced,
            never_votes: config.never_votes,
            ..Member::default()
        };
        Ok(Self {
            config,
            me,
            listener,
            incoming,
            metrics: metrics.transpose()?,
            on_member: Box::new(|_| {}),
            revoked: None,
            _lock: lock,
        })
    }

    /// Bars those on the list whatever the store says, and adds those that the store has.
    pub fn keep_revoked(&mut self, list: RevokedList) {
        self.revoked = Some(list);
    }

    /// Has `act` called with each change of membership.
    pub fn watch_members(&mut self, act: impl Fn(&Member) + 'static) {
        self.on_member = Box::new(act);
    }

    /// Joins, calls `on_serving`, and serves until it is evicted or has drained, or `stop` says how to end.
    ///
    /// It begins to drain when `drain` is ready, or when an operator says so.
    pub async fn run(
        self,
        drain: impl Future,
        stop: impl Future<Output = Ending>,
        on_serving: impl FnOnce(),
    ) -> Result<Ending> {
        let Self { mut config, me, listener, incoming, metrics, on_member, revoked, _lock } = self;
        let (mut drain, mut stop) = (pin!(drain), pin!(stop));
        info!("{} is listening on {}, as pid {}", me.name, listener.local_addr(), me.pid);
        let workers = Workers::new(
            config.python.clone(),
            config.output.take(),
            &config.data_dir,
            &config.credential,
            config.keys.clone(),
        )
        .context("cannot start the fork server")?;
        let (control, mut events) = Control::start(control_config(&config, &me), incoming)?;
        // Before joining, or a probe would have a node ended while it waits for the others.
        let ((scraper, scrapes), is_ready) = (mpsc::channel(1), Arc::<AtomicBool>::default());
        let metrics =
            metrics.map(|listener| metrics::serve(listener, scraper, is_ready.clone())).transpose()?;
        let mut known = Vec::new();
        let ended = tokio::select! {
            ended = join(&config, &mut events, &mut known) => ended?,
            ending = &mut stop => Some(ending),
            _ = &mut drain => Some(Ending::Left),
        };
        if let Some(ending) = ended {
            if ending == Ending::Evicted {
                workers.kill_all();
            }
            return Ok(ending);
        }

        if let Some(address) = metrics {
            info!("metrics are at http://{address}/metrics");
        }
        let files = hopstep_ring::Files::new(config.data_dir.clone(), 0, true);
        let memory = crate::memory::watch(workers.pids(), files.in_files(), config.memory)?;
        let stacks = crate::stacks::StackReaders::new()?;
        let user = config.credential.identity().user.clone();
        let settings =
            Settings { me: me.peer, name: me.name.clone(), slots: me.slots, user, seed: rand::random() };
        let net = Net::node(me.peer, listener);
        let host = NodeHost {
            stacks,
            workers,
            files,
            net,
            control,
            print_gates: Default::default(),
            is_machine_full: false,
            born: Duration::ZERO,
        };
        #[cfg_attr(not(feature = "debugger"), expect(unused_mut))]
        let mut runtime = Runtime::new(settings, host);
        #[cfg(feature = "debugger")]
        runtime.agent.set_max_hold(config.max_hold);
        let mut driver = Driver::new(runtime, me.name.clone(), events, scrapes, memory);
        (driver.on_member, driver.revoked) = (on_member, revoked);
        if !known.iter().any(|event| matches!(event, control::Event::Revoked(_))) {
            driver.on_revoked(Vec::new());
        }
        known.into_iter().for_each(|event| driver.on_control(event));
        info!("{} is serving at {}, with {} task slots", me.name, me.address, me.slots);
        on_serving();

        let was_stopped = Cell::new(false);
        let mut stop = pin!(async { (stop.await, was_stopped.set(true)).0 });
        let ending = tokio::select! {
            biased;
            ending = when_woken(&mut stop) => Some(ending),
            _ = when_woken(drain) => None,
            ending = poll_fn(|context| {
                let turn = driver.turn(context);
                is_ready.store(!driver.is_draining(), Ordering::Relaxed);
                turn
            }) => Some(ending?),
        };
        is_ready.store(false, Ordering::Relaxed);
        let ending = match ending {
            Some(ending) => ending,
            None => {
                // With no leader to tell the others, it still leaves once it is idle.
                tokio::spawn(driver.runtime.host.control.drain(me.peer));
                driver.begin_drain(Cause::Signal);
                tokio::select! {
                    biased;
                    ending = &mut stop => ending,
                    ending = poll_fn(|context| driver.turn(context)) => ending?,
                }
            }
        };
        // It was to stop, so it must not join again.
        let ending =
            if ending == Ending::Evicted && driver.is_draining() { Ending::Abandoned } else { ending };
        let has_drained = driver.is_draining() && !was_stopped.get();
        let is_retired = driver.drain_cause() == Some(Cause::Order);
        let NodeHost { workers, control, mut net, .. } = driver.runtime.host;
        match ending {
            // Whoever waits for the news may start it again at once, so that comes last.
            Ending::Left if has_drained => {
                info!("{} has drained, and is leaving the cluster", me.name);
                workers.close().await;
                tokio::select! { () = control.leave_drained(is_retired) => {}, _ = stop => {} }
                control.leave().await;
                let listed = net.members().find(|it| it.peer == me.peer).cloned().unwrap_or(me);
                net.say_last_word(Member { up: false, left: true, has_drained: true, ..listed });
            }
            Ending::Left => {
                info!("{} is leaving the cluster", me.name);
                tokio::join!(workers.close(), control.leave());
            }
            Ending::Evicted => {
                workers.kill_all();
                warn!("the cluster declared {} lost, so it has ended all its tasks", me.name);
            }
            Ending::Abandoned => workers.close().await,
        }
        Ok(ending)
    }
}

fn control_config(config: &Config, me: &Member) -> control::Config {
    control::Config {
        me: me.clone(),
        join: config.join.clone(),
        data_dir: config.data_dir.clone(),
        found: config.found,
        is_first_start: config.is_first_start,
        config_dir: config.config_dir.clone(),
        cluster_file: config.cluster_file.clone(),
        lists_all: config.lists_all,
        accept_data_loss: config.accept_data_loss,
        retention: config.retention,
        store_limit_bytes: config.store_limit_bytes,
        credential: config.credential.clone(),
    }
}

/// Keeps the events that come before this life is a member. `Some` if it ends first.
async fn join(
    config: &Config,
    events: &mut control::Events,
    known: &mut Vec<control::Event>,
) -> Result<Option<Ending>> {
    let mut notices = interval_at(Instant::now() + FIRST_WAITING_NOTICE, NEXT_WAITING_NOTICES);
    loop {
        tokio::select! {
            _ = notices.tick() => info!("{}", waiting_notice(&config.join)),
            event = events.recv() => match (ending_in(event.as_ref())?, event) {
                (None, Some(control::Event::Joined)) => return Ok(None),
                (None, event) => known.extend(event),
                (ending, _) => return Ok(ending),
            },
        }
    }
}

fn waiting_notice(join: &[String]) -> String {
    let whom = match join {
        [] => "the nodes that this one last knew".to_owned(),
        [only] => only.clone(),
        [first, rest @ ..] => format!("{first} and {} more", rest.len()),
    };
    format!(
        "waiting to join through {whom}. A majority of the cluster's voters must be up. \
         If this is a new cluster, start one of its nodes with --found"
    )
}

/// A node in a terminal's foreground stays in the group that it was started in, as only that hears Ctrl-C.
fn lead_group() -> Result<()> {
    // A script gives its background jobs /dev/null to read.
    // With no terminal `getpgrp` is not asked: a group from outside a container has the id 0, which is no `Pid`.
    if tcgetpgrp(std::io::stdin()).is_ok_and(|foreground| foreground == getpgrp()) {
        return Ok(());
    }
    match setpgid(None, None) {
        // It leads a session, and so a group.
        Err(rustix::io::Errno::PERM) => Ok(()),
        made => made.context("cannot make a process group"),
    }
}

fn lock(data_dir: &Path) -> Result<File> {
    let path = data_dir.join("node.lock");
    let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
    let deadline = std::time::Instant::now() + LOCK_PATIENCE;
    while file.try_lock().is_err() {
        if std::time::Instant::now() > deadline {
            bail!(
                "another node is running in {}: give this one a data folder of its own",
                data_dir.display()
            );
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(file)
}

/// Lets this process open as many files as it may: each link, guest and worker takes one.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Failing only leaves the limit where it was.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Each time that a process with threads outgrows its table of open files, the kernel stalls it for tens of
/// milliseconds. A table never shrinks, so this pays once, before the node serves.
fn reserve_file_table(any_file: &File) {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let _ = rustix::io::fcntl_dupfd_cloexec(any_file, limit.min(RESERVED_FILES) as i32 - 1);
}

/// A name for any further GPU would be a guess, and could be that of one which is in use.
fn check_gpus(config: &Config) -> Result<()> {
    let visible = std::env::var(VISIBLE_DEVICES).unwrap_or_default();
    let gpus = config.resources.get(GPU).map_or(0, |thousandths| thousandths / 1000);
    ensure!(
        visible.is_empty() || gpus <= visible.split_terminator(',').count() as u64,
        "this node cannot give out {gpus} GPUs, as {VISIBLE_DEVICES} is {visible:?}"
    );
    Ok(())
}
