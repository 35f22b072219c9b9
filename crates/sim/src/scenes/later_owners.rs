//! A client that has inherited a pending task with no retries, whose earlier owner is then evicted.

use std::sync::Arc;

use hopstep_protocol::debug::{AgentMessage, AttemptAt, Command, Debug, Marker, Notice, Pace, SessionRoute};
use hopstep_protocol::peer::{Message, ReturnedRef, ReturnedRefState, Transfer, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch, ToWorker, Waiting};
use hopstep_protocol::{JobId, Member, Mint, Outcome, PeerId, Spec, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SESSION, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

const PAUSED: AttemptAt = AttemptAt { peer: PeerId::node(3), ticket: Ticket(7) };

struct Scene {
    client: Runtime<SimHost>,
    top: TaskId,
    leaf: TaskId,
}

impl Scene {
    fn new() -> Self {
        let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
        let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
        client.on_member(&the_node());
        let (top, leaf) = (Mint::new(CLIENT, WorkerId::CLIENT).task(1), Mint::new(NODE, WorkerId(1)).task(1));
        let launch = Launch { by: Ticket::CLIENT, call: call(top), debug: None };
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
        client.settle();
        client.on_member(&Member { name: "third".into(), peer: PAUSED.peer, ..the_node() });
        Self { client, top, leaf }
    }

    fn command(&mut self, command: Command) {
        self.client.on_message(SESSION, Message::Debug(Box::new(Debug::Command(command))));
        self.client.settle();
    }

    fn attach(&mut self) {
        self.command(Command::Attach { job: JobId(self.top), passive: true });
    }

    fn inherit(&mut self, marker: Option<Marker>) {
        let (object, mut call) = (self.leaf.result(0), call(self.leaf));
        call.options.max_retries = 0;
        let spec =
            Arc::new(Spec { call, job: JobId(self.top), depth: 1, callers: 0, lineage: Default::default() });
        let debug = (marker.map(Box::new), Pace::Normal);
        let state = ReturnedRefState::Pending {
            spec,
            line: vec![NODE],
            attempt: 1,
            retries_used: 0,
            is_joining: false,
            left: None,
            debug,
        };
        let transfer = Transfer {
            returned_refs: vec![ReturnedRef { object, state, history: None }],
            ..Transfer::default()
        };
        let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(vec![object], false))].into());
        self.client.on_message(NODE, Message::Done { task: self.top, attempt: 1, verdict, transfer });
        self.client.settle();
    }

    fn debug_messages(&self) -> impl Iterator<Item = &Debug> {
        self.client.host.sent.iter().filter_map(|(_, message)| match message {
            Message::Debug(debug) => Some(&**debug),
            _ => None,
        })
    }

    /// The session has the retry adopt the paused attempt, or else run.
    fn lose_maker(&mut self, is_adopted: bool) {
        self.client.on_member(&Member { up: false, ..the_node() });
        self.client.settle();
        assert!(self.debug_messages().any(|it| matches!(it, Debug::Notice(Notice::Retrying { .. }))));
        self.command(Command::Retry(self.leaf, 1));
        self.command(super::clear(self.leaf, is_adopted.then_some(PAUSED), false));
    }

    /// For each time that the task has been sent, the attempt that it was to adopt.
    fn runs(&self) -> Vec<Option<Ticket>> {
        let runs = self.client.host.sent.iter().filter_map(|(_, message)| match message {
            Message::Run(run) if run.spec.call.task == self.leaf => Some(None),
            _ => super::adopts(message).map(Some),
        });
        runs.collect()
    }

    fn has_ended(&mut self) -> bool {
        let (by, objects) = (Ticket::CLIENT, vec![self.leaf.result(0)]);
        let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: false };
        self.client.on_worker(WorkerId::CLIENT, FromWorker::Get(waiting));
        self.client.settle();
        self.client.host.told.iter().any(|(_, told)| matches!(told, ToWorker::Reply { .. }))
    }
}

fn marked_from_the_start(is_adopted: bool) -> Scene {
    let mut scene = Scene::new();
    scene.inherit(Some(Marker::new(SessionRoute { session: SESSION, via: NODE })));
    scene.lose_maker(is_adopted);
    scene
}

#[test]
fn it_is_adopted_though_no_hold_has_come() {
    let mut scene = marked_from_the_start(true);
    assert_eq!((scene.runs(), scene.has_ended()), (vec![Some(PAUSED.ticket)], false));
}

#[test]
fn it_fails_if_there_is_nothing_to_adopt() {
    let mut scene = marked_from_the_start(false);
    assert_eq!((scene.runs(), scene.has_ended()), (vec![], true));
}

#[test]
fn an_attach_makes_its_later_owner_ask_the_session() {
    let mut scene = Scene::new();
    scene.inherit(None);
    scene.attach();
    scene.lose_maker(true);
    assert_eq!(scene.runs(), [Some(PAUSED.ticket)]);
}

#[test]
fn so_does_one_that_has_passed_its_ref_on_the_way() {
    let mut scene = Scene::new();
    scene.attach();
    scene.inherit(None);
    let is_its_mark =
        |it: &Debug| matches!(it, Debug::Agent(AgentMessage::Mark { task, .. }) if *task == scene.leaf);
    assert!(scene.debug_messages().any(is_its_mark));
    scene.lose_maker(true);
    assert_eq!(scene.runs(), [Some(PAUSED.ticket)]);
}

/// Else the last owner would count the attempts afresh, if the two before it were lost together.
#[test]
fn a_retry_waits_until_the_whole_line_has_heard_of_it() {
    let mut scene = Scene::new();
    scene.inherit(None);
    let (task, last) = (scene.leaf, PAUSED.peer);
    let mut answers = |from, message| {
        scene.client.on_message(from, message);
        scene.client.settle();
        scene.client.host.sent.iter().any(|it| matches!(it, (NODE, Message::HeardOfRetry(..))))
    };
    answers(last, Message::Inherit(task.result(0)));
    assert!(!answers(NODE, Message::Retry { task, attempt: 2, retries_used: 0 }));
    assert!(answers(last, Message::HeardOfRetry(task, 2)));
}
