//! An engine, with the test playing every agent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::*;
use hopstep_protocol::peer::Message;
use hopstep_protocol::{Identity, JobId, Member, PeerId, Role, TaskId, Ticket};
use hopstep_session::{CallId, Engine, EventKind, Output, Reply, Request, Result, Stop};

pub const N1: PeerId = PeerId(1);
pub const N2: PeerId = PeerId(2);
pub const N3: PeerId = PeerId(3);
pub const JOB: JobId = JobId(TaskId { origin: 1 << 63 | 7, serial: 1 });
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Bench {
    pub engine: Engine,
    pub shortcuts: Vec<PeerId>,
    now: Duration,
    calls: u64,
    sent: Vec<(PeerId, Command)>,
    sweeps: Vec<(PeerId, u64)>,
    replies: BTreeMap<CallId, Result<Reply>>,
}

/// The first attempt of task `number`, whose ticket and depth come from that number too.
pub fn who(number: u8, peer: PeerId) -> Who {
    Who {
        at: AttemptAt { peer, ticket: Ticket(100 + u64::from(number)) },
        task: TaskId { origin: 9, serial: number.into() },
        attempt: 1,
        depth: u32::from(number) - 1,
        callers: 0,
        retry_above: None,
        fingerprint: Fingerprint { turn: 1, ..Fingerprint::default() },
        node: format!("n{}", peer.0),
        function: format!("task{number}"),
    }
}

/// A pause of the last of `chain`.
pub fn paused(chain: &[Who], serial: u32, reason: Reason, step: Option<StepId>) -> Notice {
    let (who, ancestors) = chain.split_last().unwrap();
    let frames = vec![Frame { function: who.function.clone(), file: "tasks.py".into(), line: 1 }];
    let stop = StopId { ticket: who.at.ticket, serial };
    Notice::Paused(Box::new(Stopped {
        paused: Paused { stop, reason, step, frames, args: String::new(), call: None },
        who: who.clone(),
        job: JOB,
        account: JOB,
        lineage: ancestors.iter().map(|who| Arc::new(Hop { who: who.clone(), frames: Vec::new() })).collect(),
        submitters: Default::default(),
        origin: None,
        launchers: ancestors.iter().map(|who| who.task).collect(),
        unattached: false,
        is_over_budget: false,
        has_more: false,
        callers: Vec::new(),
        method: None,
        labels: Default::default(),
    }))
}

pub fn member(peer: PeerId, up: bool) -> Member {
    let (name, address, data_dir) = (format!("n{}", peer.0), String::new(), String::new());
    Member { name, peer, incarnation: 1, address, slots: 1, pid: 1, data_dir, up, ..Member::default() }
}

impl Bench {
    /// Three nodes, all subscribed.
    pub fn new() -> Self {
        let identity = Identity { user: "ada".into(), role: Role::Oncall };
        let engine = Engine::new(PeerId::guest(5), identity, N1);
        let mut bench = Self {
            engine,
            shortcuts: Vec::new(),
            now: Duration::ZERO,
            calls: 0,
            sent: Vec::new(),
            sweeps: Vec::new(),
            replies: BTreeMap::new(),
        };
        for peer in [N1, N2, N3] {
            bench.engine.on_member(&member(peer, true));
            bench.tell(peer, Notice::Subscribe);
        }
        bench.sent.clear();
        bench
    }

    pub fn settle(&mut self) {
        self.engine.settle();
        while let Some(output) = self.engine.poll_output() {
            match output {
                Output::Send(to, Message::Debug(debug)) => {
                    if let Debug::Command(command) = *debug {
                        if let Command::Sweep { id, .. } = command {
                            self.sweeps.push((to, id));
                        }
                        self.sent.push((to, command));
                    }
                }
                Output::Reply(call, reply) => {
                    assert!(self.replies.insert(call, reply).is_none(), "two replies")
                }
                Output::Shortcut(node) => self.shortcuts.push(node),
                _ => {}
            }
        }
    }

    pub fn pass(&mut self, time: Duration) {
        self.now += time;
        self.engine.set_time(self.now);
        self.settle();
    }

    pub fn freeze(&mut self, time: Duration) {
        self.now += time;
        self.engine.set_time(self.now);
        self.engine.on_thaw(time);
    }

    pub fn tell(&mut self, from: PeerId, notice: Notice) {
        self.engine.on_message(from, None, Message::Debug(Box::new(Debug::Notice(notice))));
        self.settle();
    }

    pub fn quiet(&mut self, peer: PeerId, quiet: bool) {
        self.engine.on_peer_quiet(peer, quiet);
        self.settle();
    }

    pub fn ask(&mut self, request: Request) -> CallId {
        self.calls += 1;
        self.engine.on_request(CallId(self.calls), request);
        self.settle();
        CallId(self.calls)
    }

    pub fn reply(&mut self, call: CallId) -> Option<Result<Reply>> {
        self.settle();
        self.replies.remove(&call)
    }

    /// The commands since the last call.
    pub fn sent(&mut self) -> Vec<(PeerId, Command)> {
        self.settle();
        std::mem::take(&mut self.sent)
    }

    /// These peers answer every probe and edit that they have been sent.
    pub fn acknowledge(&mut self, peers: &[PeerId]) {
        for (peer, command) in self.sent.clone().into_iter().filter(|(peer, _)| peers.contains(peer)) {
            match command {
                Command::List { id, .. } => self.tell(peer, Notice::Tasks(id, Vec::new())),
                Command::Configure(config) => self.tell(peer, Notice::Configured(config.version)),
                _ => {}
            }
        }
    }

    /// The nodes answer each sweep that they have been sent, and have found nothing.
    pub fn answer_sweeps(&mut self) {
        for (node, id) in std::mem::take(&mut self.sweeps) {
            self.tell(node, Notice::Swept(id, Vec::new()));
        }
    }

    /// What `wait` gives at once, if anything.
    pub fn collect(&mut self) -> Option<Result<Reply>> {
        let call = self.ask(Request::Wait { timeout: None });
        self.engine.withdraw(call);
        self.reply(call)
    }

    pub fn stop_at(&mut self, chain: &[Who]) -> Arc<Stop> {
        self.tell(chain.last().unwrap().at.peer, paused(chain, 1, Reason::Hardcoded, None));
        match self.collect() {
            Some(Ok(Reply::Stop(stop))) => stop,
            other => panic!("no stop, but {other:?}"),
        }
    }

    /// Starts a step with a timeout of a second.
    pub fn step(&mut self, from: &Stop, motion: Motion) -> (CallId, StepId) {
        let call = self.ask(Request::Step { from: from.key, motion, timeout: Some(SECOND) });
        match self.sent().pop() {
            Some((_, Command::Move { step, .. })) => (call, step),
            other => panic!("no move, but {other:?}"),
        }
    }

    pub fn events(&self) -> Vec<EventKind> {
        self.engine.events().iter().map(|event| event.kind).collect()
    }
}
