//! A node that has an actor which can restart.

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

fn send(scene: &mut Scene, task: TaskId, part: Part) {
    let mut call = call(task);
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
    scene.node.on_message(CLIENT, Message::Run(run));
    scene.node.settle();
}

impl Actor {
    fn new() -> Self {
        let (mut scene, mut tasks) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT));
        scene.node.on_member(&Member { name: "other".into(), peer: PeerId::node(2), ..the_node() });
        let (id, life) = (
            tasks.task(1),
            Life { name: None, is_detached: false, concurrency: None, description: "".into() },
        );
        send(&mut scene, id, Part::Life(life.into()));
        let mut actor = Self { instance: scene.offered(), scene, tasks, id };
        actor.fetch();
        let open = ActorMessage::Open { actor: id, epoch: 1 };
        actor.scene.node.on_message(CLIENT, Message::Actors(open.into()));
        actor
    }

    fn call(&mut self) -> TaskId {
        let task = self.tasks.task(1);
        send(&mut self.scene, task, Part::Method(self.id));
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
        let call = actor.call();
        assert_eq!(actor.ended(), []);
        actor.scene.pass(SECOND * seconds);
        assert_eq!((actor.fetch(), actor.ended()), (vec![], vec![call]));
    }
}
