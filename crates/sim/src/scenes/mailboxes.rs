//! A node that has an actor.

use hopstep_protocol::actors::{ActorMessage, ActorReply, ActorRequest, Life, Part};
use hopstep_protocol::peer::{Leeway, Message, Run};
use hopstep_protocol::worker::{Ending, FromWorker, Reply, ToWorker};
use hopstep_protocol::{JobId, Member, Mint, PeerId, Spec, TaskId, Ticket, WorkerId};

use super::executor::Scene;
use super::{CLIENT, SECOND, call, the_node};

struct Actor {
    scene: Scene,
    tasks: Mint,
    id: TaskId,
    instance: (WorkerId, Ticket),
}

const OLDEST: PeerId = PeerId::node(2);

fn send(scene: &mut Scene, from: PeerId, task: TaskId, part: Part, max_retries: u32) {
    let mut call = call(task);
    call.options.max_retries = max_retries;
    call.options.change_process(|process| process.actor = Some(part));
    let spec = Spec { call, job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }.into();
    let (haste, deps, loans, marker) = Default::default();
    let run = Run {
        spec,
        attempt: 1,
        sharing: Default::default(),
        leeway: Leeway::None,
        haste,
        deps,
        loans,
        marker,
    };
    scene.node.on_message(from, Message::Run(run));
    scene.node.on_message(from, Message::Start(task, 1));
    scene.node.settle();
}

impl Actor {
    fn new() -> Self {
        Self::of(CLIENT, 3)
    }

    /// One that a node owns is detached.
    fn of(owner: PeerId, max_restarts: u32) -> Self {
        let (mut scene, mut tasks) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT));
        scene.node.on_member(&Member { name: "other".into(), peer: OLDEST, ..the_node() });
        let (id, life) = (
            tasks.task(1),
            Life { name: None, is_detached: !owner.is_guest(), concurrency: None, description: "".into() },
        );
        send(&mut scene, owner, id, Part::Life(life.into()), max_restarts);
        let ticket = scene.node.executor.ticket_of(owner, id).expect("it has arrived");
        if !owner.is_guest() {
            scene.node.on_message(owner, Message::Actors(ActorMessage::Begin(ticket).into()));
            scene.node.settle();
        }
        let mut actor = Self { instance: scene.offered(), scene, tasks, id };
        actor.fetch();
        actor.open();
        actor
    }

    fn hears(&mut self, from: PeerId, message: ActorMessage) {
        self.scene.node.on_message(from, Message::Actors(message.into()));
        self.scene.node.settle();
    }

    fn open(&mut self) {
        self.hears(CLIENT, ActorMessage::Open { actor: self.id, epoch: 1 });
    }

    fn call(&mut self) -> TaskId {
        let task = self.tasks.task(1);
        send(&mut self.scene, CLIENT, task, Part::Method(self.id), 3);
        task
    }

    fn says(&mut self, request: ActorRequest) {
        self.scene.worker_says(self.instance.0, FromWorker::Actors(request.into()));
    }

    fn fetch(&mut self) -> Vec<Ticket> {
        let (by, request) = (self.instance.1, Default::default());
        self.says(ActorRequest::Next { by, request, aside: false, concurrency: 2 });
        let mut calls = Vec::new();
        for (_, told) in self.scene.node.host.told.drain(..) {
            if let ToWorker::Reply { reply: Reply::Actors(reply), .. } = told
                && let ActorReply::Mail(letters, ..) = *reply
            {
                calls.extend(letters.iter().map(|it| it.ticket));
            }
        }
        calls
    }

    fn answer(&mut self, call: Ticket) {
        let (ending, spent) = (Ending::Returned(Default::default()), Default::default());
        self.says(ActorRequest::Answer { by: self.instance.1, call, ending, spent });
    }

    fn ended(&mut self) -> Vec<TaskId> {
        let sent = self.scene.node.host.sent.drain(..);
        sent.filter_map(|(_, it)| if let Message::Done { task, .. } = it { Some(task) } else { None })
            .collect()
    }
}

/// The node drains while one call runs, and then another comes.
fn drained() -> (Actor, [TaskId; 2], Ticket) {
    let mut actor = Actor::new();
    let (first, ticket) = (actor.call(), actor.fetch()[0]);
    actor.scene.node.on_member(&Member { slots: 0, ..the_node() });
    let second = actor.call();
    assert_eq!(actor.fetch(), []);
    (actor, [first, second], ticket)
}

#[test]
fn a_drain_moves_an_actor_whose_calls_overlap() {
    let (mut actor, [answered, given_back], ticket) = drained();
    assert_eq!(actor.ended(), []);
    actor.answer(ticket);
    assert_eq!(actor.ended(), [answered, given_back, actor.id]);
}

#[test]
fn in_a_drain_a_call_still_gets_the_later_one_that_it_needs() {
    let (mut actor, ..) = drained();
    actor.scene.pass(SECOND * 6);
    assert_eq!((actor.fetch().len(), actor.ended()), (1, vec![]));
}

#[test]
fn with_no_lease_a_call_that_is_sent_again_rests_before_it_fails_again() {
    let mut actor = Actor::new();
    actor.scene.node.host.has_lease = false;
    for seconds in [15, 16] {
        actor.open();
        let call = actor.call();
        assert_eq!(actor.ended(), []);
        actor.scene.pass(SECOND * seconds);
        assert_eq!((actor.fetch(), actor.ended()), (vec![], vec![call]));
    }
}

#[test]
fn a_call_that_is_on_its_way_does_not_pass_those_that_were_sent_back() {
    let mut actor = Actor::new();
    actor.scene.node.host.has_lease = false;
    let first = actor.call();
    actor.scene.pass(SECOND * 16);
    assert_eq!(actor.ended(), [first]);
    actor.scene.node.host.has_lease = true;
    let second = actor.call();
    assert_eq!((actor.fetch(), actor.ended()), (vec![], vec![second]));
    actor.open();
    actor.call();
    assert_eq!(actor.fetch().len(), 1);
}

#[test]
fn one_that_cannot_restart_answers_only_under_a_lease_too() {
    let mut actor = Actor::of(CLIENT, 0);
    let (call, ticket) = (actor.call(), actor.fetch()[0]);
    actor.scene.node.host.has_lease = false;
    actor.answer(ticket);
    assert_eq!(actor.ended(), []);
    actor.scene.node.host.has_lease = true;
    actor.scene.pass(SECOND);
    assert_eq!(actor.ended(), [call]);
}

#[test]
fn a_detached_one_outlives_its_channel_and_answers_once_it_is_claimed() {
    let mut actor = Actor::of(OLDEST, 0);
    let (call, ticket) = (actor.call(), actor.fetch()[0]);
    actor.scene.node.on_peer_lost(OLDEST);
    actor.answer(ticket);
    assert_eq!(actor.ended(), []);
    actor.hears(OLDEST, ActorMessage::Claim { actor: actor.id, epoch: 1 });
    assert_eq!(actor.ended(), [call]);
}
