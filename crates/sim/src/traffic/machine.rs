//! One peer's machine: its processes, which share its cores evenly, and what waits to leave on its link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{Ending, FromWorker, Launch, Offer, OfferCell, Profile, Readiness, Reply};
use hopstep_protocol::worker::{ToWorker, Waiting};
use hopstep_protocol::{Identity, Mint, Needs, ObjectId, Payload, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Host, NoAgent};
use rand::rngs::SmallRng;

use super::program::Program;

/// What a cold start takes, in seconds of a core.
#[derive(Clone, Copy)]
pub struct Costs {
    pub import: f64,
    pub fork: f64,
    pub load: f64,
    /// Of all the machine's work.
    pub slowdown: f64,
}

struct Task {
    offer: Offer,
    children: Vec<ObjectId>,
    is_blocked: bool,
}

#[derive(Default)]
struct Process {
    service: u8,
    is_ready: bool,
    has_loaded: bool,
    offers: VecDeque<Offer>,
    task: Option<Task>,
}

#[derive(Clone, Copy, PartialEq)]
enum Work {
    Import(u8),
    Fork(WorkerId),
    Load(WorkerId),
    Task(WorkerId),
    /// The pieces of large values.
    Copy,
}

/// What has happened in a turn, for the record.
pub enum Note {
    Forked,
    Began { client: u64, depth: u32 },
    Answered(u64),
}

pub struct Machine {
    me: PeerId,
    now: Duration,
    rng: SmallRng,
    cores: f64,
    /// Packets have the cores until then.
    busy_until: Duration,
    costs: Costs,
    /// Stands for every copy of a table, to spare memory.
    table: Bytes,
    processes: BTreeMap<WorkerId, Process>,
    /// Whether each service's import has ended.
    imports: BTreeMap<u8, bool>,
    /// Each with the seconds of a core that it still needs, and its client if it is a task.
    work: Vec<(Work, f64, Option<u64>)>,
    /// When each sleeping task wakes.
    sleeps: BTreeMap<WorkerId, Duration>,
    /// The seconds of a core that each client's tasks have had, since this was last emptied.
    pub used: BTreeMap<u64, f64>,
    pub said: Vec<(WorkerId, FromWorker)>,
    pub exited: BTreeSet<WorkerId>,
    pub sent: Vec<(PeerId, Message)>,
    pub unsent_bytes: BTreeMap<PeerId, usize>,
    pub notes: Vec<Note>,
}

impl Machine {
    pub fn new(me: PeerId, cores: u32, costs: Costs, table: Bytes, rng: SmallRng) -> Self {
        let (now, processes, imports, work, used, said, exited, sent, unsent_bytes, notes) =
            Default::default();
        let cores = cores.into();
        Self {
            me,
            now,
            rng,
            cores,
            busy_until: now,
            costs,
            table,
            processes,
            imports,
            work,
            sleeps: BTreeMap::new(),
            used,
            said,
            exited,
            sent,
            unsent_bytes,
            notes,
        }
    }

    fn speed(&self) -> f64 {
        (self.cores / self.work.len() as f64).min(1.0) / self.costs.slowdown
    }

    pub fn spend_on_packets(&mut self, time: Duration) {
        self.busy_until = self.busy_until.max(self.now) + time.mul_f64(self.costs.slowdown / self.cores);
    }

    pub fn spend_on_pieces(&mut self, time: Duration) {
        match self.work.iter_mut().find(|it| it.0 == Work::Copy) {
            Some((_, left, _)) => *left = left.min(0.1) + time.as_secs_f64(),
            None => self.work.push((Work::Copy, time.as_secs_f64(), None)),
        }
    }

    /// When the next piece of work or sleep will end.
    pub fn next_end(&self) -> Option<Duration> {
        self.sleeps.values().copied().chain(self.end_of_work()).min()
    }

    fn end_of_work(&self) -> Option<Duration> {
        let least = self.work.iter().map(|it| it.1).min_by(f64::total_cmp)?;
        Some(
            self.now.max(self.busy_until)
                + Duration::from_secs_f64(least / self.speed())
                + Duration::from_nanos(1),
        )
    }

    pub fn advance(&mut self, now: Duration) {
        let since = std::mem::replace(&mut self.now, now).max(self.busy_until);
        let done = now.saturating_sub(since).as_secs_f64() * self.speed();
        for (_, left, client) in &mut self.work {
            client.iter().for_each(|client| *self.used.entry(*client).or_default() += done.min(*left));
            *left -= done;
        }
        for (id, _) in Vec::from_iter(self.sleeps.extract_if(.., |_, at| *at <= now)) {
            self.launch_children(id);
        }
        for (work, ..) in Vec::from_iter(self.work.extract_if(.., |it| it.1 <= 0.0)) {
            match work {
                Work::Import(service) => {
                    self.imports.insert(service, true);
                    let waiting = self.processes.iter().filter(|(_, it)| it.service == service);
                    self.work.extend(waiting.map(|(id, _)| (Work::Fork(*id), self.costs.fork, None)));
                }
                Work::Fork(id) => {
                    self.processes.entry(id).and_modify(|it| it.is_ready = true);
                    self.said.push((id, FromWorker::Readiness(Readiness::Ready)));
                    self.start_next(id);
                }
                Work::Task(id) => self.launch_children(id),
                Work::Load(id) => {
                    self.said.push((id, FromWorker::Readiness(Readiness::Ready)));
                    self.begin(id);
                }
                Work::Copy => {}
            }
        }
    }

    fn start_next(&mut self, id: WorkerId) {
        let Some(process) = self.processes.get_mut(&id).filter(|it| it.is_ready && it.task.is_none()) else {
            return;
        };
        let Some(offer) = process.offers.pop_front() else { return };
        let (call, depth) = (&offer.spec.call, offer.spec.depth);
        self.notes.push(Note::Began { client: call.options.tenant.client, depth });
        process.task = Some(Task { offer, children: Vec::new(), is_blocked: false });
        if std::mem::replace(&mut process.has_loaded, true) || self.costs.load == 0.0 {
            return self.begin(id);
        }
        self.said.push((id, FromWorker::Readiness(Readiness::Importing)));
        self.work.push((Work::Load(id), self.costs.load, None));
    }

    fn begin(&mut self, id: WorkerId) {
        let Some(Task { offer, .. }) = self.task(id) else { return };
        let call = &offer.spec.call;
        let table = matches!(Program::of(call), Program::Leaf { .. }).then(|| call.args.refs.clone());
        match table.filter(|refs| !refs.is_empty()) {
            Some(table) => self.get(id, table),
            None => self.compute(id),
        }
    }

    fn task(&mut self, id: WorkerId) -> Option<&mut Task> {
        self.processes.get_mut(&id)?.task.as_mut()
    }

    fn compute(&mut self, id: WorkerId) {
        let Some(spec) = self.task(id).map(|task| task.offer.spec.clone()) else { return };
        let work = Program::of(&spec.call).work(&mut self.rng).as_secs_f64();
        let client = spec.call.options.tenant.client;
        if let Program::Sleep { .. } = Program::of(&spec.call) {
            self.sleeps.insert(id, self.now + Duration::from_secs_f64(work));
            *self.used.entry(client).or_default() += work;
        } else {
            self.work.push((Work::Task(id), work, Some(client)));
        }
    }

    fn get(&mut self, id: WorkerId, objects: Vec<ObjectId>) {
        let Some(task) = self.task(id) else { return };
        task.is_blocked = true;
        let by = task.offer.ticket;
        let waiting = Waiting { by, request: by.0, objects, timeout: None, aside: false, marking: false };
        self.said.push((id, FromWorker::Get(waiting)));
    }

    fn launch_children(&mut self, id: WorkerId) {
        let Some(Offer { ticket: by, spec, .. }) = self.task(id).map(|task| task.offer.clone()) else {
            return;
        };
        let mut mint = Mint::new(self.me, id).for_attempt(by, spec.call.task, spec.depth);
        let mut children = Vec::new();
        for child in Program::of(&spec.call).children() {
            let call = child.call(mint.task(1), spec.call.code, &spec.call.args.refs);
            children.push(call.task.result(0));
            self.said.push((id, FromWorker::Launch(Launch { by, call, debug: None })));
        }
        if children.is_empty() {
            return self.finish(id, Ending::Returned([Payload::default()].into()));
        }
        self.task(id).into_iter().for_each(|task| task.children.clone_from(&children));
        self.get(id, children);
    }

    fn finish(&mut self, id: WorkerId, ending: Ending) {
        let Some(Task { offer, children, .. }) = self.processes.get_mut(&id).and_then(|it| it.task.take())
        else {
            return;
        };
        self.work.retain(|it| it.0 != Work::Task(id));
        self.sleeps.remove(&id);
        if self.work.extract_if(.., |it| it.0 == Work::Load(id)).count() > 0 {
            self.said.push((id, FromWorker::Readiness(Readiness::Ready)));
        }
        self.said
            .push((id, FromWorker::Finished { ticket: offer.ticket, ending, spent: Default::default() }));
        self.release(id, children.iter().chain(&offer.spec.call.args.refs));
        self.start_next(id);
    }

    fn release<'a>(&mut self, id: WorkerId, refs: impl IntoIterator<Item = &'a ObjectId>) {
        self.said.extend(refs.into_iter().map(|it| (id, FromWorker::Release(*it))));
    }
}

impl Host for Machine {
    type Agent = NoAgent;

    fn send(&mut self, to: PeerId, message: Message) {
        *self.unsent_bytes.entry(to).or_default() += super::cluster::size_of(&message);
        self.sent.push((to, message));
    }

    fn tell(&mut self, id: WorkerId, message: ToWorker) {
        match message {
            ToWorker::Reply { request, reply, .. } if id == WorkerId::CLIENT => {
                assert!(matches!(&reply, Reply::Got(it) if it[0].is_value()), "a job failed: {reply:?}");
                self.notes.push(Note::Answered(request));
            }
            ToWorker::Run(offer) => {
                self.processes.entry(id).and_modify(|it| it.offers.push_back(offer));
                self.start_next(id);
            }
            ToWorker::Reply { request, .. } => {
                let Some(task) = self.task(id).filter(|task| task.offer.ticket.0 == request) else { return };
                task.is_blocked = false;
                match task.children.is_empty() {
                    true => self.compute(id),
                    false => self.finish(id, Ending::Returned([Payload::default()].into())),
                }
            }
            ToWorker::Interrupt(ticket) if self.task(id).is_some_and(|it| it.offer.ticket == ticket) => {
                self.finish(id, Ending::Interrupted)
            }
            ToWorker::Exit => self.kill_worker(id),
            _ => {}
        }
    }

    fn backlog(&self, to: PeerId) -> usize {
        self.unsent_bytes.get(&to).copied().unwrap_or_default()
    }

    fn gateway(&self) -> PeerId {
        self.me
    }

    fn route_hint(&mut self, _: PeerId, _: PeerId) {}

    fn unanswering(&self, _: Duration) -> Vec<PeerId> {
        Vec::new()
    }

    fn clock(&self) -> Duration {
        self.now
    }

    fn identity(&self, guest: PeerId) -> Option<Identity> {
        guest.is_guest().then(crate::host::identity)
    }

    fn start_worker(&mut self, id: WorkerId, _: Option<PeerId>, profile: &Profile, _: Needs) {
        let service = profile.code.0[0];
        self.notes.push(Note::Forked);
        self.processes.insert(id, Process { service, ..Process::default() });
        match self.imports.get(&service) {
            Some(true) => self.work.push((Work::Fork(id), self.costs.fork, None)),
            Some(false) => {}
            None => {
                self.imports.insert(service, false);
                self.work.push((Work::Import(service), self.costs.import, None));
            }
        }
    }

    fn kill_worker(&mut self, id: WorkerId) {
        self.work.retain(|it| ![Work::Task(id), Work::Load(id), Work::Fork(id)].contains(&it.0));
        self.sleeps.remove(&id);
        self.exited.extend(self.processes.remove(&id).map(|_| id));
    }

    fn take_back(&mut self, id: WorkerId, cell: OfferCell) -> bool {
        let Some(process) = self.processes.get_mut(&id) else { return true };
        let offer =
            process.offers.iter().position(|it| it.cell == cell).and_then(|it| process.offers.remove(it));
        offer.map(|offer| self.release(id, &offer.spec.call.args.refs)).is_some()
    }

    fn running(&self, id: WorkerId) -> Option<Ticket> {
        let task = self.processes.get(&id)?.task.as_ref()?;
        (!task.is_blocked).then_some(task.offer.ticket)
    }

    fn keep_value(&mut self, _: ObjectId, value: Bytes) -> Bytes {
        self.table.slice(..value.len())
    }
}
