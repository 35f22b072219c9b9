//! A measurement: five real voters, and a crowd of stand-ins that join and send heartbeats as nodes do.
//!
//! `CROWD=10000 cargo test --release -p hopstep-control --lib -- --ignored --nocapture a_crowd_joins`

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hopstep_net::{Authority, Credential, Listener};
use hopstep_protocol::timing::LONGEST_BEAT_ROUND;
use hopstep_protocol::{Identity, Member, PeerId, Role};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep, sleep_until};

use crate::wire::{Beat, Connection, Hello, Joiner, Pulse, Purpose, Service, Welcome};
use crate::{Config, Control, DEFAULT_RETENTION, DEFAULT_STORE_LIMIT_BYTES, serve};

/// This many reach the first voter by TCP and TLS. All other links are in memory, as a process has only so many files.
const WITH_SOCKETS: usize = 9000;
const JOINING_AT_ONCE: usize = 64;
const BEAT_EVERY: Duration = LONGEST_BEAT_ROUND;

#[derive(Default)]
struct StandIn {
    /// The version of its roster.
    seen: AtomicU64,
    is_frozen: AtomicBool,
    longest_wait_ms: AtomicU64,
}

struct Crowd {
    /// The first one leads, unless it is starved.
    voters: Vec<Control>,
    credential: Credential,
}

fn member(index: usize, address: String, data_dir: String) -> Member {
    let (name, peer) = (format!("n{index}"), PeerId::node(rand::random()));
    Member { name, peer, incarnation: 0, address, slots: 1, pid: 1, data_dir, up: true, ..Member::default() }
}

pub fn node_credential() -> Credential {
    Authority::create().unwrap().issue(&Identity { user: "node".into(), role: Role::Node }).unwrap()
}

/// It adds its address to `join`.
pub fn start_node(
    index: usize,
    folder: &Path,
    credential: &Credential,
    join: &mut Vec<String>,
) -> (Control, Listener) {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let (listener, incoming) = Listener::bind(&address, credential).unwrap();
    join.push(address.clone());
    (Control::start(config_of(index, address, folder, credential, join), incoming).unwrap().0, listener)
}

pub fn config_of(
    index: usize,
    address: String,
    folder: &Path,
    credential: &Credential,
    join: &[String],
) -> Config {
    Config {
        me: member(index, address, folder.join(index.to_string()).display().to_string()),
        join: join.into(),
        data_dir: folder.join(index.to_string()),
        found: index == 0,
        is_first_start: true,
        config_dir: None,
        cluster_file: None,
        lists_all: true,
        accept_data_loss: None,
        retention: DEFAULT_RETENTION,
        store_limit_bytes: DEFAULT_STORE_LIMIT_BYTES,
        credential: credential.clone(),
    }
}

async fn beat(me: Arc<StandIn>, mut connection: Connection) -> std::io::Result<()> {
    let (mut sent_at, mut due) = (None::<Instant>, Instant::now());
    while !me.is_frozen.load(Relaxed) {
        tokio::select! {
            pulse = connection.recv() => match pulse? {
                Pulse::News(news) => _ = me.seen.fetch_max(news.version, Relaxed),
                Pulse::Moved(..) | Pulse::Leader(_) | Pulse::Guests(_) => {}
                Pulse::Ack { .. } => {
                    me.longest_wait_ms.fetch_max(sent_at.take().map_or(0, |at| at.elapsed().as_millis() as u64), Relaxed);
                    due = Instant::now() + BEAT_EVERY;
                }
            },
            () = sleep_until(due), if sent_at.is_none() => {
                sent_at = Some(Instant::now());
                connection.send(Beat { seen: me.seen.load(Relaxed), guests: None, wants_guests: false, silences: Vec::new() }).await?;
            }
        }
    }
    std::future::pending().await
}

impl Crowd {
    fn leader(&self) -> &Control {
        let leads = |voter: &&Control| voter.life.supervisor.replica().is_some_and(|it| it.raft.is_leader());
        self.voters.iter().find(leads).unwrap_or(&self.voters[0])
    }

    async fn dial(&self, voter: &Control, by_socket: bool, purpose: Purpose) -> Connection {
        let mut connection = if by_socket {
            let stream = hopstep_net::dial(&voter.life.config.me.address, &self.credential).await;
            Connection::Remote(stream.unwrap().into())
        } else {
            let ((near, far), _on_its_thread) = (Connection::pair(), voter.runtime.enter());
            serve::spawn(&voter.life, far);
            near
        };
        connection.send(Hello { cluster: voter.life.cluster(), purpose }).await.unwrap();
        connection
    }

    /// Also gives the version of its first roster, and its place among the joiners.
    async fn enter(&self, index: usize) -> (Member, u64, Connection) {
        // It does not listen, so it gives an address that the leader does not try.
        let me = member(index, self.leader().life.config.me.address.clone(), "/var/lib/hopstep".into());
        loop {
            let mut connection = self
                .dial(
                    self.leader(),
                    false,
                    Purpose::Join(Box::new(Joiner {
                        member: me.clone(),
                        log: None,
                        branch: Default::default(),
                        is_voter: false,
                        store: None,
                        may_follow: false,
                        is_directed: true,
                    })),
                )
                .await;
            let mut welcome = connection.recv().await;
            while let Ok(Welcome::Queued(_) | Welcome::Copy(_)) = welcome {
                if matches!(welcome, Ok(Welcome::Copy(_))) {
                    connection.send(0u64).await.unwrap();
                }
                welcome = connection.recv().await;
            }
            match welcome {
                Ok(Welcome::Joined { roster, .. }) => return (me, roster.version, connection),
                _ => sleep(BEAT_EVERY).await,
            }
        }
    }

    async fn dial_to_beat(&self, voter: &Control, by_socket: bool, me: &Member) -> Connection {
        let service = Service::Heartbeat { name: me.name.clone(), peer: me.peer };
        self.dial(voter, by_socket, Purpose::Replica(None, voter.life.raft_node, service)).await
    }

    async fn join(&self, index: usize) -> Arc<StandIn> {
        let (me, version, _place) = self.enter(index).await;
        let stand_in = Arc::new(StandIn { seen: version.into(), ..StandIn::default() });
        for (raft_node, voter) in self.voters.iter().enumerate() {
            let link = self.dial_to_beat(voter, raft_node == 0 && index < WITH_SOCKETS, &me);
            tokio::spawn(beat(stand_in.clone(), link.await));
        }
        stand_in
    }

    /// The CPU time of the first voter's control thread and of its thread for heartbeats, in seconds.
    async fn cpu(&self) -> [f64; 2] {
        let read = async || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap().as_secs_f64();
        let Control { runtime, life, .. } = &self.voters[0];
        [runtime.spawn(read()).await.unwrap(), life.start_beat_thread().unwrap().spawn(read()).await.unwrap()]
    }

    /// Waits until at most this many are members, and all of `nodes` know it. Then prints what that took.
    async fn report(
        &self,
        what: &str,
        (began, cpu): (Instant, [f64; 2]),
        nodes: &[Arc<StandIn>],
        live: usize,
    ) {
        let roster = || self.voters[0].life.supervisor.replica().unwrap().store.machine.roster();
        while Some(roster()).is_some_and(|it| {
            it.live().count() > live || nodes.iter().any(|node| node.seen.load(Relaxed) < it.version)
        }) {
            sleep(Duration::from_millis(20)).await;
        }
        let (took, now) = (began.elapsed().as_secs_f64(), self.cpu().await);
        sleep(BEAT_EVERY).await;
        let wait = nodes.iter().map(|node| node.longest_wait_ms.swap(0, Relaxed)).max().unwrap();
        let [raft, beats] = [0, 1].map(|thread| 100.0 * (now[thread] - cpu[thread]) / took);
        let wronged = live - roster().live().count();
        let term = self.leader().life.leader.borrow().map_or(0, |vote| vote.leader_id.term);
        println!(
            "{what}: {took:.2} s, term {term}, {raft:.0}% + {beats:.0}% busy, a beat waited {wait} ms, {wronged} wrongly evicted"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn a_crowd_joins_rests_and_loses_a_twentieth() {
    let size: usize = std::env::var("CROWD").map_or(1000, |size| size.parse().unwrap());
    let (credential, folder) = (node_credential(), tempfile::tempdir().unwrap());
    let (mut crowd, mut listeners, mut join) =
        (Crowd { voters: Vec::new(), credential }, Vec::new(), Vec::new());
    for index in 0..5 {
        let (voter, listener) = start_node(index, folder.path(), &crowd.credential, &mut join);
        crowd.voters.push(voter);
        listeners.push(listener);
    }
    while crowd.voters.iter().map(Control::group).any(|group| !group.complete || group.voters.len() < 5) {
        sleep(BEAT_EVERY).await;
    }

    let now = async || (Instant::now(), crowd.cpu().await);
    let began = now().await;
    let joins = stream::iter(5..size).map(|index| crowd.join(index));
    let nodes: Vec<_> = joins.buffer_unordered(JOINING_AT_ONCE).collect().await;
    crowd.report("all join", began, &nodes, size).await;

    let began = now().await;
    sleep(Duration::from_secs(5)).await;
    crowd.report("at rest", began, &nodes, size).await;

    let began = now().await;
    crowd.join(size).await;
    crowd.report("one more joins", began, &nodes, size + 1).await;

    let (began, (lost, left)) = (now().await, nodes.split_at(size.div_ceil(20)));
    lost.iter().for_each(|node| node.is_frozen.store(true, Relaxed));
    crowd.report("5% fall silent", began, left, size + 1 - lost.len()).await;
}

#[tokio::test]
async fn a_voter_whose_listener_is_late_evicts_a_silent_node_and_not_one_that_may_be_calling() {
    let (credential, folder) = (node_credential(), tempfile::tempdir().unwrap());
    let (voter, _listener) = start_node(0, folder.path(), &credential, &mut Vec::new());
    let crowd = Crowd { voters: vec![voter], credential };
    let voter = &crowd.voters[0];
    let is_member =
        |name| voter.life.supervisor.replica().unwrap().store.machine.roster().living(name).is_some();
    let until = async |holds: &dyn Fn() -> bool| {
        let began = Instant::now();
        while !holds() {
            assert!(began.elapsed() < Duration::from_secs(60));
            sleep(Duration::from_millis(10)).await;
        }
    };
    until(&|| voter.has_lease()).await;
    let (release, released) = std::sync::mpsc::channel::<()>();
    voter.life.listener.spawn(async move { released.recv() });
    let mut links = Vec::new();
    for index in [1, 2] {
        let (me, ..) = crowd.enter(index).await;
        let mut link = crowd.dial_to_beat(voter, false, &me).await;
        let beat = Beat { seen: 0, guests: None, wants_guests: false, silences: Vec::new() };
        link.send(beat).await.unwrap();
        while !matches!(link.recv().await.unwrap(), Pulse::Ack { .. }) {}
        // The first has lost its connection, and was last heard before the second.
        links.extend((index == 2).then_some(link));
    }
    until(&|| !is_member("n2")).await;
    assert!(is_member("n1"));
    drop(release);
    until(&|| !is_member("n1")).await;
}

#[tokio::test]
async fn joiners_in_a_crowd_copy_the_roster_from_members_and_go_on_without_those_that_are_silent() {
    const FIRST: usize = 70;
    const SIZE: usize = FIRST + 50;
    let (credential, folder, mut join) = (node_credential(), tempfile::tempdir().unwrap(), Vec::new());
    let (voter, _listener) = start_node(0, folder.path(), &credential, &mut join);
    // A third of the nodes give this address, where nothing answers.
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (silent_at, copies) = (silent.local_addr().unwrap(), Arc::new(AtomicU64::new(0)));
    let asked = copies.clone();
    tokio::spawn(async move {
        while let Ok((mut call, _)) = silent.accept().await {
            let asked = asked.clone();
            tokio::spawn(async move {
                let bytes = tokio::io::copy(&mut call, &mut tokio::io::sink()).await;
                // A knock sends nothing.
                asked.fetch_add(bytes.is_ok_and(|it| it > 0).into(), Relaxed);
            });
        }
    });
    let start = |index: usize| {
        let (listener, incoming) = Listener::bind("127.0.0.1:0", &credential).unwrap();
        let address = if index.is_multiple_of(3) { silent_at } else { listener.local_addr() };
        let mut config = config_of(index, address.to_string(), folder.path(), &credential, &join);
        config.me.never_votes = true;
        (Control::start(config, incoming).unwrap().0, listener)
    };
    let names = |node: &Control| Vec::from_iter(node.life.roster.borrow().live().map(|it| it.member.clone()));
    let until = async |holds: &dyn Fn() -> bool| {
        let began = Instant::now();
        while !holds() {
            assert!(began.elapsed() < Duration::from_secs(60));
            sleep(Duration::from_millis(10)).await;
        }
    };
    let mut nodes = Vec::from_iter((1..FIRST).map(start));
    until(&|| nodes.iter().all(|(node, _)| node.has_lease())).await;

    // The rest pile up while the leader's listener is held.
    let (release, released) = std::sync::mpsc::channel::<()>();
    voter.life.listener.spawn(async move { released.recv() });
    nodes.extend((FIRST..SIZE).map(start));
    drop(release);
    until(&|| names(&voter).len() == SIZE && nodes.iter().all(|(node, _)| names(node) == names(&voter)))
        .await;
    assert!(copies.load(Relaxed) > 0);
}
