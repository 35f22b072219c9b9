//! Several `Control`s in one process, on real loopback sockets and real folders.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hopstep_control::{Config, Control, DEFAULT_RETENTION, DEFAULT_STORE_LIMIT_BYTES, Error, Event, Events};
use hopstep_net::{Authority, Credential, Listener};
use hopstep_protocol::saved::{Assigned, JobRequest, JobStatus, SavedJob, SavedResult};
use hopstep_protocol::{
    Blob, BlobId, Call, Function, Identity, JobId, Lapse, Member, Options, Outcome, Payload, PeerId, Role,
};
use tempfile::TempDir;

/// Generous, as it only bounds a test that is failing anyway.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Node {
    pub control: Control,
    pub peer: PeerId,
    pub events: Events,
    _listener: Listener,
    pub joined: bool,
    pub evicted: bool,
    pub failure: Option<Error>,
    pub members: Vec<Member>,
    pub assigned: Vec<Assigned>,
    /// How many jobs it had been assigned as each briefing came.
    pub briefed_after: Vec<usize>,
    pub statuses: HashMap<JobId, JobStatus>,
    pub revoked: Vec<String>,
    pub dedicated: Vec<PeerId>,
    pub lapses: Vec<Lapse>,
}

impl Node {
    pub fn sees_up(&self, peer: PeerId) -> Option<bool> {
        self.members.iter().rfind(|member| member.peer == peer).map(|member| member.up)
    }

    fn take_events(&mut self) {
        while let Ok(event) = self.events.try_recv() {
            match event {
                Event::Member(member) => self.members.push(member),
                Event::Dedicated(nodes) => self.dedicated = nodes,
                Event::Joined => self.joined = true,
                Event::Evicted => self.evicted = true,
                Event::Failed(why) => self.failure = Some(why),
                Event::Briefing(_) => self.briefed_after.push(self.assigned.len()),
                Event::JobAssigned(assigned) => self.assigned.push(assigned),
                Event::JobStatus(job, JobStatus::Done(result, _)) => {
                    self.statuses.insert(job, JobStatus::Done(result, Default::default()));
                }
                Event::JobStatus(job, status) => drop(self.statuses.insert(job, status)),
                Event::Lapse(lapse) => self.lapses.push(lapse),
                Event::Revoked(names) => self.revoked = names,
                Event::Forgotten { names, .. } => {
                    self.members.retain(|it| !names.contains(&it.name.as_str().into()))
                }
                Event::SavingWaits(_) | Event::Era(..) | Event::Cancels(_) | Event::JobGivenUp(_) => {}
            }
        }
    }
}

pub struct Rig {
    pub nodes: BTreeMap<usize, Node>,
    pub retention: Duration,
    pub store_limit_bytes: u64,
    pub addresses: Vec<String>,
    /// Where the others are told to find a node, if not where it listens.
    pub advertised: HashMap<usize, String>,
    /// Each node's, if they have any.
    pub zones: Vec<&'static str>,
    /// The nodes that start with no vote.
    pub spots: Vec<usize>,
    credential: Credential,
    folder: TempDir,
}

impl Rig {
    /// Room for this many nodes, none of them started.
    pub fn new(size: usize) -> Self {
        // A loopback address of its own, so that no other test takes the port of a node that is down.
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let ports: Vec<_> = (0..size).map(|_| TcpListener::bind((host, 0)).unwrap()).collect();
        let identity = Identity { user: "node".into(), role: Role::Node };
        Self {
            nodes: BTreeMap::new(),
            retention: DEFAULT_RETENTION,
            store_limit_bytes: DEFAULT_STORE_LIMIT_BYTES,
            addresses: ports.iter().map(|port| port.local_addr().unwrap().to_string()).collect(),
            advertised: HashMap::new(),
            zones: Vec::new(),
            spots: Vec::new(),
            credential: Authority::create().unwrap().issue(&identity).unwrap(),
            folder: TempDir::new().unwrap(),
        }
    }

    pub fn up(size: usize) -> Self {
        let mut rig = Self::new(size);
        rig.start_all();
        rig
    }

    pub fn start_all(&mut self) {
        let founds = !self.data_dir(0).exists() && !self.data_dir(1).exists();
        for index in 0..self.addresses.len() {
            if !self.nodes.contains_key(&index) {
                self.start_as(index, &format!("n{index}"), founds && index == 0).unwrap();
            }
        }
        self.settle();
    }

    pub fn start(&mut self, index: usize) {
        self.start_as(index, &format!("n{index}"), false).unwrap();
    }

    pub fn start_as(&mut self, index: usize, name: &str, found: bool) -> Result<(), Error> {
        let (address, peer) = (self.addresses[index].clone(), PeerId::node(rand::random()));
        let deadline = Instant::now() + PATIENCE;
        // A dropped listener's thread closes the port in its own time.
        let (_listener, incoming) = loop {
            match Listener::bind(&address, &self.credential) {
                Ok(bound) => break bound,
                Err(why) => assert!(Instant::now() < deadline, "{why}"),
            }
            sleep(Duration::from_millis(5));
        };
        let data_dir = self.data_dir(index).display().to_string();
        let config = Config {
            me: Member {
                name: name.into(),
                peer,
                incarnation: 0,
                address: self.advertised.get(&index).cloned().unwrap_or(address),
                slots: 1,
                pid: 1,
                data_dir,
                up: true,
                zone: self.zones.get(index).copied().unwrap_or_default().into(),
                never_votes: self.spots.contains(&index),
                ..Member::default()
            },
            join: (self.addresses.iter().enumerate().take(5))
                .map(|(index, address)| self.advertised.get(&index).unwrap_or(address).clone())
                .collect(),
            data_dir: self.data_dir(index),
            found,
            is_first_start: true,
            config_dir: None,
            cluster_file: None,
            lists_all: false,
            accept_data_loss: None,
            retention: self.retention,
            store_limit_bytes: self.store_limit_bytes,
            credential: self.credential.clone(),
        };
        let (control, events) = Control::start(config, incoming)?;
        let (members, assigned, statuses, revoked, dedicated, lapses) = Default::default();
        let (joined, evicted, failure) = Default::default();
        let node = Node {
            control,
            peer,
            events,
            _listener,
            joined,
            evicted,
            failure,
            members,
            assigned,
            briefed_after: Vec::new(),
            statuses,
            revoked,
            dedicated,
            lapses,
        };
        self.nodes.insert(index, node);
        Ok(())
    }

    pub fn kill(&mut self, index: usize) -> PeerId {
        self.nodes.remove(&index).unwrap().peer
    }

    pub fn data_dir(&self, index: usize) -> PathBuf {
        self.folder.path().join(format!("n{index}"))
    }

    pub fn wipe(&self, index: usize) {
        fs::remove_dir_all(self.data_dir(index)).unwrap();
    }

    pub fn back_up(&self, index: usize) {
        copy(&self.data_dir(index), &self.data_dir(index).with_extension("old"));
    }

    /// Overwrites the files in place, as a rolled-back disk does, so that they look like the originals.
    pub fn roll_back(&self, index: usize) {
        for file in ["control/store/log.redb", "control/store/state.redb", "control/voters"] {
            let (old, present) =
                (self.data_dir(index).with_extension("old").join(file), self.data_dir(index).join(file));
            if old.exists() {
                fs::create_dir_all(present.parent().unwrap()).unwrap();
                fs::copy(old, present).unwrap();
            }
        }
    }

    /// Puts the backup's own files in place of the originals.
    pub fn restore(&self, index: usize) {
        self.wipe(index);
        fs::rename(self.data_dir(index).with_extension("old"), self.data_dir(index)).unwrap();
    }

    pub fn holds_within(&mut self, limit: Duration, holds: impl Fn(&Self) -> bool) -> bool {
        let deadline = Instant::now() + limit;
        while Instant::now() < deadline {
            self.nodes.values_mut().for_each(Node::take_events);
            if holds(self) {
                return true;
            }
            sleep(Duration::from_millis(2));
        }
        false
    }

    #[track_caller]
    pub fn until(&mut self, holds: impl Fn(&Self) -> bool) {
        let held = self.holds_within(PATIENCE, holds);
        let states =
            self.nodes.iter().map(|(n, it)| (n, it.joined, it.evicted, &it.failure, it.control.group()));
        assert!(held, "gave up waiting: {:?}", states.take(8).collect::<Vec<_>>());
    }

    /// Until every running node has joined and sees the others, and the voters have caught up.
    #[track_caller]
    pub fn settle(&mut self) {
        self.until(|rig| {
            rig.nodes.values().all(|node| {
                let group = node.control.group();
                node.joined
                    && group.complete
                    && group.leader.is_some()
                    && rig.nodes.values().all(|other| node.sees_up(other.peer) == Some(true))
            })
        });
    }

    pub fn voters(&self) -> Vec<usize> {
        self.nodes.values().next().unwrap().control.group().voters.iter().map(|name| index_of(name)).collect()
    }

    pub fn leader(&mut self) -> usize {
        loop {
            self.settle();
            if let Some(name) = self.nodes.values().next().unwrap().control.group().leader {
                return index_of(&name);
            }
        }
    }

    #[track_caller]
    pub fn ask_all(
        &mut self,
        index: usize,
        requests: impl IntoIterator<Item = JobRequest>,
    ) -> Vec<JobStatus> {
        let control = &self.nodes[&index].control;
        let jobs: Vec<_> =
            requests.into_iter().map(|request| (request.job(), control.ask(request)).0).collect();
        self.until(|rig| rig.nodes[&index].statuses.len() == jobs.len());
        jobs.iter().map(|job| self.nodes.get_mut(&index).unwrap().statuses.remove(job).unwrap()).collect()
    }

    #[track_caller]
    pub fn ask(&mut self, index: usize, request: JobRequest) -> JobStatus {
        self.ask_all(index, [request]).remove(0)
    }

    /// Saves a job, and a result that holds its key.
    #[track_caller]
    pub fn complete(&mut self, index: usize, key: &str) {
        assert!(matches!(self.ask(index, save(key, "args")), JobStatus::Running { .. }));
        assert_eq!(self.ask(index, finish(key, key)), done(key));
    }

    #[track_caller]
    pub fn assert_complete(&mut self, key: &str) {
        for index in self.nodes.keys().copied().collect::<Vec<_>>() {
            assert_eq!(self.ask(index, find(key)), done(key), "through n{index}");
        }
    }
}

fn index_of(name: &str) -> usize {
    name[1..].parse().unwrap()
}

pub fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

fn payload(bytes: impl AsRef<[u8]>) -> Payload {
    Payload { bytes: Bytes::copy_from_slice(bytes.as_ref()), refs: Vec::new() }
}

pub fn id(key: &str) -> JobId {
    JobId::saved(key.as_bytes())
}

pub fn job(key: &str, args: impl AsRef<[u8]>) -> SavedJob {
    let code = Blob {
        id: BlobId([7; 16]),
        functions: vec!["price".into()],
        bytes: Bytes::from_static(&[7; 10_000]),
    };
    let call = Call {
        task: id(key).0,
        code: code.id,
        function: Function { group: code.id, index: 0 },
        args: payload(args),
        deps: Vec::new(),
        options: Options::default(),
    };
    SavedJob {
        call,
        user: "ada".into(),
        blobs: vec![code],
        objects: Vec::new(),
        marker: None,
        naming: Default::default(),
    }
}

pub fn save(key: &str, args: impl AsRef<[u8]>) -> JobRequest {
    JobRequest::Save(job(key, args).into())
}

pub fn find(key: &str) -> JobRequest {
    JobRequest::Find(id(key))
}

fn result(value: impl AsRef<[u8]>) -> SavedResult {
    SavedResult { outcome: Outcome::Value(payload(value)), objects: Vec::new() }
}

pub fn finish(key: &str, value: impl AsRef<[u8]>) -> JobRequest {
    JobRequest::Finish(id(key), result(value))
}

pub fn done(value: impl AsRef<[u8]>) -> JobStatus {
    JobStatus::Done(result(value), Default::default())
}

pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(work)
}
