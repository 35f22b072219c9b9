//! A node's or a client's runtime, with honest workers and peers that say anything.

use std::time::Duration;

use hopstep_protocol::debug::{
    FromTracer, LaunchDebug, Paused, Reason, SessionRoute, StepId, StopId, ToTracer,
};
use hopstep_protocol::peer::{Message, Run, Transfer, Verdict};
use hopstep_protocol::saved::{Assigned, JobRequest, JobStatus};
use hopstep_protocol::worker::{Ending, FromWorker, Launch, OfferCell, ToWorker, Waiting};
use hopstep_protocol::{Blob, BlobId, Call, Identity, ObjectId, Payload, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Host, Runtime, Settings};
use serde::Deserialize;

use crate::{MAX_OUTPUTS, PEERS, Sent, choices, member, oncall, pick};

#[derive(Debug, Deserialize)]
enum Event {
    Any(PeerId, Sent),
    // These three are among `Any`, but lead the furthest.
    Run(PeerId, Run),
    Debug(PeerId, hopstep_protocol::debug::Debug),
    Done(u8, Verdict, Transfer),
    Pass(u8),
    Lost { peer: PeerId, is_evicted: bool },
    Quiet(PeerId, bool),
    Dedicated(Vec<PeerId>),
    Lease(bool),
    Start,
    Do(u8, Deed),
    Stored(JobStatus),
}

/// What a running attempt does.
#[derive(Debug, Deserialize)]
enum Deed {
    Launch(Box<Call>, Option<SessionRoute>),
    Wait { objects: Vec<ObjectId>, count: Option<u32>, timeout: Option<Duration> },
    Put(Payload),
    Cancel(ObjectId),
    Release(ObjectId),
    Finish(Ending),
    Crash,
    Pause(Option<StepId>),
    Resume,
    Follow(StepId, Option<ObjectId>),
}

#[derive(Default)]
struct World {
    outputs: usize,
    offers: Vec<(WorkerId, OfferCell, Ticket)>,
    running: Vec<(WorkerId, Ticket)>,
    answers: Vec<(WorkerId, FromTracer)>,
    killed: Vec<WorkerId>,
    asked: Vec<JobRequest>,
    /// The attempts that were sent to peers.
    sent: Vec<(PeerId, TaskId, u32)>,
    minted: u64,
    lacks_lease: bool,
    now: Duration,
}

impl World {
    fn count_output(&mut self) {
        self.outputs += 1;
        assert!(self.outputs < MAX_OUTPUTS, "it sends without end");
    }

    fn mint(&mut self, me: PeerId, count: u32) -> TaskId {
        let serial = self.minted;
        self.minted += u64::from(count.max(1));
        TaskId { origin: me.0, serial }
    }
}

impl Host for World {
    type Agent = hopstep_agent::Agent;

    fn send(&mut self, to: PeerId, message: Message) {
        self.count_output();
        if let Message::Run(run) = message {
            self.sent.push((to, run.spec.call.task, run.attempt));
        }
    }

    fn tell(&mut self, worker: WorkerId, message: ToWorker) {
        self.count_output();
        match message {
            ToWorker::Run(offer) => self.offers.push((worker, offer.cell, offer.ticket)),
            ToWorker::Debug(message) => {
                if let ToTracer::Configure { session, version, .. } = *message {
                    self.answers.push((worker, FromTracer::Configured { session, version }));
                }
            }
            _ => {}
        }
    }

    fn gateway(&self) -> PeerId {
        PEERS[0]
    }

    fn route_hint(&mut self, _guest: PeerId, _via: PeerId) {}

    fn unanswering(&self, _at_least: Duration) -> Vec<PeerId> {
        vec![PEERS[2]]
    }

    fn clock(&self) -> Duration {
        self.now
    }

    fn identity(&self, guest: PeerId) -> Option<Identity> {
        guest.is_guest().then(oncall)
    }

    fn kill_worker(&mut self, worker: WorkerId) {
        self.killed.push(worker);
    }

    fn take_back(&mut self, worker: WorkerId, cell: OfferCell) -> bool {
        self.offers.extract_if(.., |offer| (offer.0, offer.1) == (worker, cell)).count() > 0
    }

    fn running(&self, worker: WorkerId) -> Option<Ticket> {
        self.running.iter().rfind(|running| running.0 == worker).map(|running| running.1)
    }

    fn has_lease(&self) -> bool {
        !self.lacks_lease
    }

    fn ask_control(&mut self, request: JobRequest) {
        self.asked.push(request);
    }
}

pub fn runtime(bytes: &[u8]) {
    let Some((kind, bytes)) = bytes.split_first() else { return };
    let (me, slots) = if kind % 4 == 0 { (PEERS[3], 0) } else { (PEERS[0], 1) };
    let settings = Settings { me, name: "n1".into(), slots, user: oncall().user, seed: 1 };
    let mut runtime = Runtime::new(settings, World::default());
    PEERS[..3].iter().for_each(|peer| runtime.on_member(&member(*peer, true)));
    let code = Blob { id: BlobId([0; 16]), functions: vec!["price".into()], bytes: Default::default() };
    runtime.on_message(PEERS[1], Message::Blob(code));
    runtime.host.running.extend(me.is_guest().then_some((WorkerId::CLIENT, Ticket::CLIENT)));

    for event in choices::values(bytes) {
        if let Event::Pass(time) = event {
            runtime.host.now += Duration::from_millis(u64::from(time).pow(2));
            runtime.set_time(runtime.host.now);
        }
        happen(&mut runtime, me, event);
        for (worker, answer) in std::mem::take(&mut runtime.host.answers) {
            runtime.on_worker(worker, FromWorker::Debug(answer.into()));
        }
        while let Some(worker) = runtime.host.killed.pop() {
            runtime.on_worker_exit(worker, "killed");
            runtime.host.offers.retain(|offer| offer.0 != worker);
            runtime.host.running.retain(|running| running.0 != worker);
        }
        runtime.settle();
    }
}

fn happen(runtime: &mut Runtime<World>, me: PeerId, event: Event) {
    match event {
        // A channel vouches for its sender, so nobody can speak as the runtime itself.
        Event::Any(from, _) | Event::Run(from, _) | Event::Debug(from, _) if from == me => {}
        Event::Any(from, sent) => sent.arrive().into_iter().for_each(|it| runtime.on_message(from, it)),
        Event::Run(from, run) => runtime.on_message(from, Message::Run(run)),
        Event::Debug(from, message) => runtime.on_message(from, Message::Debug(message.into())),
        Event::Done(choice, verdict, transfer) => {
            if let Some(&(from, task, attempt)) = pick(&runtime.host.sent, choice) {
                runtime.on_message(from, Message::Done { task, attempt, verdict, transfer });
            }
        }
        Event::Pass(_) => {}
        Event::Lost { peer, is_evicted: true } if !peer.is_guest() => runtime.on_member(&member(peer, false)),
        Event::Lost { peer, .. } => runtime.on_peer_lost(peer),
        Event::Quiet(peer, quiet) => runtime.on_peer_quiet(peer, quiet),
        Event::Dedicated(nodes) => runtime.on_dedicated(nodes),
        Event::Lease(is_held) => runtime.host.lacks_lease = !is_held,
        Event::Start if runtime.host.offers.is_empty() => {}
        Event::Start => {
            let (worker, _, ticket) = runtime.host.offers.remove(0);
            runtime.host.running.push((worker, ticket));
            runtime.on_worker(worker, FromWorker::Started(ticket));
        }
        Event::Do(choice, deed) => {
            if let Some(&(worker, ticket)) = pick(&runtime.host.running, choice)
                && let Some(message) = act(&mut runtime.host, me, (worker, ticket), deed)
            {
                runtime.on_worker(worker, message);
            }
        }
        Event::Stored(status) => {
            let Some(request) = runtime.host.asked.pop().filter(|_| !me.is_guest()) else { return };
            let id = request.job();
            if let JobRequest::Save(job) = request {
                runtime.on_job_assigned(Assigned { job: *job, takeovers: 0, retries: Default::default() });
            }
            runtime.on_job_status(id, status);
        }
    }
}

fn act(world: &mut World, me: PeerId, (worker, by): (WorkerId, Ticket), deed: Deed) -> Option<FromWorker> {
    let stop = StopId { ticket: by, serial: 1 };
    let debug = |message: FromTracer| FromWorker::Debug(message.into());
    Some(match deed {
        Deed::Launch(call, marking) => {
            let task = world.mint(me, call.options.returns);
            let debug = marking.map(|_| LaunchDebug { marking, ..Default::default() }.into());
            let args = Payload { refs: call.args.refs, ..Payload::default() };
            FromWorker::Launch(Launch { by, call: Call { task, args, ..*call }, debug })
        }
        Deed::Wait { objects, count, timeout } => {
            let waiting = Waiting { by, request: 1, objects, timeout, aside: true, marking: false };
            match count {
                Some(count) => FromWorker::Wait { waiting, count },
                None => FromWorker::Get(waiting),
            }
        }
        Deed::Put(value) => FromWorker::Put { by, object: world.mint(me, 1).result(0), value },
        Deed::Cancel(object) => FromWorker::Cancel(object),
        Deed::Release(object) => FromWorker::Release(object),
        Deed::Finish(_) | Deed::Crash if by == Ticket::CLIENT => return None,
        Deed::Finish(ending) => {
            world.running.retain(|running| running.1 != by);
            FromWorker::Finished { ticket: by, ending, spent: Default::default() }
        }
        Deed::Crash => {
            world.killed.push(worker);
            return None;
        }
        Deed::Pause(step) => {
            let (reason, frames, args) = (Reason::Step, Vec::new(), String::new());
            debug(FromTracer::Paused(Paused { stop, reason, step, frames, args, call: None }))
        }
        Deed::Resume => debug(FromTracer::Resumed(stop)),
        Deed::Follow(step, object) => debug(FromTracer::Follow { ticket: by, step, object }),
    })
}
