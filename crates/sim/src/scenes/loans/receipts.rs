//! A node whose task has returned the ref of a running child, which another machine also waits for.

use std::time::Duration;

use hopstep_protocol::peer::{
    Abort, Leeway, Loan, Message, Provenance, Resolved, ReturnedRef, ReturnedRefState, Run, TitleMessage,
    Transfer, Verdict,
};
use hopstep_protocol::worker::{Ending, FromWorker, Launch, Waiting};
use hopstep_protocol::{
    Blob, JobId, Member, Mint, ObjectId, Outcome, PeerId, Spec, TaskId, Ticket, WorkerId,
};
use hopstep_runtime::Runtime;

use super::{node, start_next};
use crate::host::SimHost;
use crate::scenes::{CLIENT, CODE, NODE, SECOND, call, the_node};
use crate::value::Value;

const LATER_OWNER: PeerId = PeerId::node(2);
const READER: PeerId = PeerId::node(3);
const EXECUTOR: PeerId = PeerId::node(4);

struct Scene {
    node: Runtime<SimHost>,
    returned: ObjectId,
}

fn value() -> Outcome {
    Outcome::Value(Value::plain(1).pickle(Vec::new(), false))
}

fn member(peer: PeerId) -> Member {
    Member { name: peer.to_string(), peer, ..the_node() }
}

impl Scene {
    /// The node is the ref's maker.
    fn new() -> Self {
        let mut scene = Self { node: node(), returned: Mint::new(NODE, WorkerId(9)).task(1).result(0) };
        scene.node.on_member(&member(EXECUTOR));
        let running = scene.start_for(LATER_OWNER, scene.returned.0);
        scene.returns(running);
        scene.hear(READER, Message::Fetch(scene.returned));
        scene
    }

    /// Starts a task, which launches `child` on the executor.
    fn start_for(&mut self, owner: PeerId, child: TaskId) -> (WorkerId, Ticket) {
        self.start_on(owner, child, EXECUTOR.to_string())
    }

    fn start_on(&mut self, owner: PeerId, child: TaskId, childs_node: String) -> (WorkerId, Ticket) {
        let task = Mint::new(owner, WorkerId(1)).task(1);
        let spec =
            Spec { call: call(task), job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }
                .into();
        let (deps, loans) = Default::default();
        self.hear(
            owner,
            Message::Run(Run {
                spec,
                attempt: 1,
                sharing: Default::default(),
                leeway: Leeway::PassOn,
                haste: Default::default(),
                deps,
                loans,
                marker: None,
            }),
        );
        let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
        self.hear(owner, Message::Blob(code));
        let (worker, by) = start_next(&mut self.node);
        let mut call = call(child);
        call.options.node = Some(childs_node.into());
        self.node.on_worker(worker, FromWorker::Launch(Launch { by, call, debug: None }));
        self.node.settle();
        (worker, by)
    }

    /// Starts a task, whose child returns the ref with this line of owners.
    fn inherit_for(&mut self, owner: PeerId, line: Vec<PeerId>) -> (WorkerId, Ticket) {
        let task = Mint::new(NODE, WorkerId(8)).task(1);
        let running = self.start_for(owner, task);
        self.executor_returns(task, self.returned, line, None);
        running
    }

    fn executor_returns(
        &mut self,
        task: TaskId,
        object: ObjectId,
        line: Vec<PeerId>,
        left: Option<Duration>,
    ) {
        let spec = Spec {
            call: call(object.0),
            job: JobId(task),
            depth: 2,
            callers: 0,
            lineage: Default::default(),
        }
        .into();
        let state = ReturnedRefState::Pending {
            spec,
            line,
            attempt: 1,
            retries_used: 0,
            is_joining: false,
            left,
            debug: Default::default(),
        };
        let transfer = Transfer {
            returned_refs: vec![ReturnedRef { history: None, object, state }],
            ..Transfer::default()
        };
        let boxed = Outcome::Value(Value::plain(0).pickle(vec![object], false));
        self.hear(
            EXECUTOR,
            Message::Done { task, attempt: 1, verdict: Verdict::Returned([boxed].into()), transfer },
        );
    }

    fn returns(&mut self, (worker, ticket): (WorkerId, Ticket)) {
        let ending = Ending::Returned([Value::plain(0).pickle(vec![self.returned], false)].into());
        self.node.on_worker(worker, FromWorker::Finished { ticket, ending, spent: Default::default() });
        self.node.settle();
    }

    fn hear(&mut self, from: PeerId, message: Message) {
        self.node.on_message(from, message);
        self.node.settle();
    }

    fn child_ends(&mut self) {
        let (task, verdict) = (self.returned.0, Verdict::Returned([value()].into()));
        self.hear(EXECUTOR, Message::Done { task, attempt: 1, verdict, transfer: Transfer::default() });
    }

    fn receipt_from(&mut self, later_owner: PeerId) {
        self.hear(later_owner, Message::Receipt { object: self.returned, is_lost: false });
    }

    fn wait_until(&mut self, time: Duration) {
        self.node.set_time(time);
        self.node.settle();
    }

    /// Whether the peer was last sent the value, or else that it is lost.
    fn has_value(&self, peer: PeerId) -> Option<bool> {
        self.node.host.sent.iter().rev().find_map(|(to, message)| match message {
            Message::Value { value, .. } if *to == peer => Some(value.outcome.is_value()),
            _ => None,
        })
    }
}

#[test]
fn nobody_reads_a_returned_ref_before_its_later_owner_has_the_value() {
    let mut scene = Scene::new();
    scene.child_ends();
    assert_eq!((scene.has_value(LATER_OWNER), scene.has_value(READER)), (Some(true), None));
    scene.receipt_from(LATER_OWNER);
    assert_eq!(scene.has_value(READER), Some(true));
}

#[test]
fn a_value_that_is_freed_for_want_of_its_later_owner_has_been_read_by_nobody() {
    let mut scene = Scene::new();
    scene.node.on_peer_lost(LATER_OWNER);
    scene.child_ends();
    scene.wait_until(59 * SECOND);
    assert_eq!(scene.has_value(READER), None);
    scene.wait_until(60 * SECOND);
    assert_eq!(scene.has_value(READER), Some(false));
    scene.hear(LATER_OWNER, Message::Inherit(scene.returned));
    assert_eq!(scene.has_value(LATER_OWNER), Some(false));
}

#[test]
fn a_receipt_that_was_lost_with_its_channel_is_asked_for_again() {
    let mut scene = Scene::new();
    scene.child_ends();
    scene.node.host.sent.clear();
    scene.node.on_peer_lost(LATER_OWNER);
    assert!(scene.node.host.sent.iter().any(|sent| matches!(sent, (LATER_OWNER, Message::AskReceipt(_)))));
}

#[test]
fn the_later_owner_of_an_evicted_later_owner_gets_the_value_and_answers_for_it() {
    let mut scene = Scene::new();
    scene.node.on_member(&Member { up: false, ..member(LATER_OWNER) });
    scene.hear(CLIENT, Message::Inherit(scene.returned));
    scene.child_ends();
    assert_eq!((scene.has_value(CLIENT), scene.has_value(READER)), (Some(true), None));
    scene.receipt_from(CLIENT);
    assert_eq!(scene.has_value(READER), Some(true));
}

#[test]
fn nobody_waits_for_the_receipt_of_an_evicted_later_owner() {
    let mut scene = Scene::new();
    scene.child_ends();
    scene.node.on_member(&Member { up: false, ..member(LATER_OWNER) });
    assert_eq!(scene.has_value(READER), Some(false));
}

#[test]
fn a_later_owner_in_the_middle_gives_its_receipt_only_after_the_next() {
    let mut scene = Scene { node: node(), returned: Mint::new(EXECUTOR, WorkerId(1)).task(1).result(0) };
    scene.node.on_member(&member(EXECUTOR));
    let running = scene.inherit_for(LATER_OWNER, vec![EXECUTOR]);
    scene.returns(running);
    let (object, value) = (scene.returned, Resolved { outcome: value(), arbiter: None });
    scene.hear(EXECUTOR, Message::Value { object, value, transfer: Transfer::default() });
    scene.hear(EXECUTOR, Message::AskReceipt(object));
    let is_receipt = |sent: &(_, _)| matches!(sent, (EXECUTOR, Message::Receipt { is_lost: false, .. }));
    assert!(!scene.node.host.sent.iter().any(is_receipt));
    scene.receipt_from(LATER_OWNER);
    assert!(scene.node.host.sent.iter().any(is_receipt));
}

#[test]
fn a_ref_that_comes_back_to_its_maker_waits_only_for_later_later_owners() {
    let mut scene = Scene::new();
    let running = scene.inherit_for(CLIENT, vec![NODE, LATER_OWNER, EXECUTOR]);
    scene.returns(running);
    scene.child_ends();
    assert_eq!([CLIENT, LATER_OWNER, READER].map(|peer| scene.has_value(peer)), [Some(true), None, None]);
    scene.receipt_from(CLIENT);
    assert_eq!([LATER_OWNER, READER].map(|peer| scene.has_value(peer)), [Some(true); 2]);
}

#[test]
fn a_ref_inside_one_that_comes_back_comes_back_with_it() {
    let mut scene = Scene::new();
    let (outer, inner) = (scene.returned, Mint::new(EXECUTOR, WorkerId(1)).task(1).result(0));
    scene.executor_returns(outer.0, inner, vec![EXECUTOR], None);
    scene.inherit_for(CLIENT, vec![NODE, LATER_OWNER, EXECUTOR]);
    scene.node.on_member(&Member { up: false, ..member(LATER_OWNER) });
    scene.hear(READER, Message::Fetch(inner));
    scene.node.host.sent.clear();
    let value = Resolved { outcome: value(), arbiter: None };
    scene.hear(EXECUTOR, Message::Value { object: inner, value, transfer: Transfer::default() });
    assert_eq!(scene.has_value(READER), Some(true));
}

#[test]
fn a_task_that_boxes_a_returned_ref_does_not_make_it_its_callers_child() {
    let mut scene = Scene::new();
    let (task, object) = (Mint::new(NODE, WorkerId(8)).task(1), Mint::new(NODE, WorkerId(7)).object());
    let (worker, by) = scene.start_on(CLIENT, task, the_node().name);
    let objects = vec![task.result(0)];
    let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: false };
    scene.node.on_worker(worker, FromWorker::Get(waiting));
    let (worker, by) = start_next(&mut scene.node);
    let boxed = |id| Value::plain(0).pickle(vec![id], false);
    scene.node.on_worker(worker, FromWorker::Put { by, object, value: boxed(scene.returned) });
    scene.node.on_worker(
        worker,
        FromWorker::Finished {
            ticket: by,
            ending: Ending::Returned([boxed(object)].into()),
            spent: Default::default(),
        },
    );
    scene.node.settle();
    scene
        .hear(CLIENT, Message::Abort { task: Mint::new(CLIENT, WorkerId(1)).task(1), why: Abort::Cancelled });
    assert!(!scene.node.host.sent.iter().any(|sent| matches!(sent, (EXECUTOR, Message::Abort { .. }))));
}

#[test]
fn a_later_later_owners_receipt_counts_though_it_comes_before_the_news_of_the_eviction() {
    let mut scene = Scene::new();
    scene.child_ends();
    scene.hear(CLIENT, Message::Inherit(scene.returned));
    scene.receipt_from(CLIENT);
    scene.node.on_member(&Member { up: false, ..member(LATER_OWNER) });
    assert_eq!(scene.has_value(READER), Some(true));
}

#[test]
fn a_maker_whose_copy_holds_a_lost_ref_reads_its_later_owners() {
    let mut scene = Scene::new();
    let (returned, inner) = (scene.returned, Mint::new(EXECUTOR, WorkerId(1)).task(1).result(0));
    let loan = |object, owner| Loan { object, owner, provenance: Provenance::Original };
    let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(vec![inner], false))].into());
    let transfer = Transfer { loans: vec![loan(inner, EXECUTOR)], ..Transfer::default() };
    scene.hear(EXECUTOR, Message::Done { task: returned.0, attempt: 1, verdict, transfer });
    scene.receipt_from(LATER_OWNER);
    scene.node.on_member(&Member { up: false, ..member(EXECUTOR) });

    let task = Mint::new(LATER_OWNER, WorkerId(1)).task(2);
    let mut call = call(task);
    call.args = Value::plain(0).pickle(vec![returned], false);
    let spec = Spec { call, job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }.into();
    let (deps, loans) = (Default::default(), [loan(returned, LATER_OWNER)].into_iter().collect());
    scene.hear(
        LATER_OWNER,
        Message::Run(Run {
            spec,
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps,
            loans,
            marker: None,
        }),
    );
    let ((worker, by), objects) = (start_next(&mut scene.node), vec![returned]);
    let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: false };
    scene.node.on_worker(worker, FromWorker::Get(waiting));
    scene.node.settle();
    assert!(
        scene
            .node
            .host
            .sent
            .iter()
            .any(|it| matches!(it, (LATER_OWNER, Message::Fetch(id)) if *id == returned))
    );
    let is_repaid = |it: &_| matches!(it, (LATER_OWNER, Message::Repay(id)) if *id == returned);
    assert!(scene.node.host.sent.iter().any(is_repaid), "the two must not borrow from each other");
}

#[test]
fn an_owner_that_has_dropped_a_value_takes_no_loan_of_it_from_its_own_borrower() {
    let mut scene = Scene::new();
    let object = scene.returned;
    scene.hear(READER, Message::Borrow(object));
    scene.child_ends();
    scene.node.on_member(&Member { up: false, ..member(LATER_OWNER) });
    scene.node.host.sent.clear();
    let loan = Loan { object, owner: READER, provenance: Provenance::Original };
    scene.hear(READER, super::run(&mut Mint::new(READER, WorkerId(1)), loan));
    let sent = &scene.node.host.sent;
    assert!(matches!(sent[..], [(READER, Message::Fetch(_)), (READER, Message::Repay(_)), ..]), "{sent:?}");
}

#[test]
fn a_saved_jobs_copy_of_a_value_needs_no_receipt_at_the_node_that_made_it() {
    for has_ended in [true, false] {
        let mut scene = Scene::new();
        if has_ended {
            scene.child_ends();
        }
        let stored = Outcome::Value(Value::plain(2).pickle(Vec::new(), false));
        hopstep_runtime::view::objects::load_stored(&mut scene.node, vec![(scene.returned, stored.clone())]);
        scene.node.on_member(&Member { up: false, ..member(LATER_OWNER) });
        scene.node.settle();
        let read = scene.node.host.sent.iter().rev().find_map(|(to, message)| match message {
            Message::Value { value, .. } if *to == READER => Some(format!("{:?}", value.outcome)),
            _ => None,
        });
        assert_eq!(read, Some(format!("{stored:?}")));
    }
}

impl Scene {
    /// The ref's maker returns it once more. Says whether this caller becomes its owner.
    fn returns_again_to(&mut self, caller: PeerId, by: Option<Ticket>) -> bool {
        let by = by.or(self.node.objects[&self.returned].maker).expect("it was made here");
        let verdict =
            Verdict::Returned([Outcome::Value(Value::plain(0).pickle(vec![self.returned], false))].into());
        let task = Mint::new(caller, WorkerId(1)).task(1);
        hopstep_runtime::view::executor::send_verdict(&mut self.node, caller, (task, 1), by, verdict);
        self.node.settle();
        let mut sent = self.node.host.sent.iter().rev();
        let passes = sent.find_map(|(to, message)| match message {
            Message::Done { transfer, .. } if *to == caller => Some(!transfer.returned_refs.is_empty()),
            _ => None,
        });
        passes.expect("it has the verdict")
    }
}

#[test]
fn a_ref_that_an_adopted_task_returns_to_two_callers_passes_only_to_the_first() {
    let mut scene = Scene::new();
    scene.node.on_member(&member(LATER_OWNER));
    assert!(!scene.returns_again_to(PeerId::node(5), None), "both could run its call again");
    scene.child_ends();
    scene.receipt_from(LATER_OWNER);
    assert_eq!(scene.has_value(READER), Some(true));
}

#[test]
fn a_client_is_not_given_a_kept_refs_value_before_its_later_owner_has_that() {
    let mut scene = Scene::new();
    scene.child_ends();
    let (_, by) = scene.start_for(CLIENT, Mint::new(NODE, WorkerId(7)).task(1));
    assert!(!scene.returns_again_to(CLIENT, Some(by)), "read early");
    scene.receipt_from(LATER_OWNER);
    assert!(scene.returns_again_to(CLIENT, Some(by)));
}

/// The evicted caller could have passed the ref on, to a peer that runs its call again.
#[test]
fn a_ref_that_an_adopted_task_returns_to_two_callers_is_not_read_on_the_doomed_ones_receipt() {
    let (mut scene, adopter) = (Scene::new(), PeerId::node(5));
    scene.node.on_member(&member(LATER_OWNER));
    scene.node.on_peer_quiet(LATER_OWNER, true);
    let is_owner = scene.returns_again_to(adopter, None);
    scene.node.on_peer_quiet(LATER_OWNER, false);
    scene.child_ends();
    scene.receipt_from(LATER_OWNER);
    scene.node.on_member(&Member { up: false, ..member(adopter) });
    assert!(!is_owner || scene.has_value(READER) != Some(true), "read early");
}

#[test]
fn a_ref_passes_to_no_second_caller_though_the_first_is_silent_or_evicted() {
    for is_evicted in [false, true] {
        let mut scene = Scene::new();
        scene.node.on_member(&Member { up: !is_evicted, ..member(LATER_OWNER) });
        scene.node.on_peer_quiet(LATER_OWNER, true);
        assert!(!scene.returns_again_to(PeerId::node(5), None), "both could run its call again");
    }
}

#[test]
fn a_ref_inside_a_value_passes_with_that_round_an_owner_whose_eviction_is_not_yet_known() {
    let mut scene = Scene::new();
    scene.node.on_member(&member(LATER_OWNER));
    let (outer, inner) = (scene.returned, Mint::new(EXECUTOR, WorkerId(1)).task(1).result(0));
    scene.executor_returns(outer.0, inner, vec![EXECUTOR], None);
    scene.hear(CLIENT, Message::Inherit(outer));
    let passes =
        |it: &_| matches!(it, (CLIENT, Message::Value { transfer, .. }) if transfer.returned_refs.len() == 1);
    assert!(scene.node.host.sent.iter().any(passes));
}

#[test]
fn a_ref_whose_line_a_client_has_joined_is_only_lent_to_its_makers_caller() {
    let mut scene = Scene { node: node(), returned: Mint::new(NODE, WorkerId(9)).task(1).result(0) };
    scene.node.on_member(&member(EXECUTOR));
    scene.start_for(LATER_OWNER, scene.returned.0);
    scene.hear(CLIENT, Message::Title(scene.returned, TitleMessage::Ask));
    assert!(!scene.returns_again_to(LATER_OWNER, None), "both could run its call again");
    scene.hear(LATER_OWNER, Message::Fetch(scene.returned));
    scene.child_ends();
    assert_eq!([CLIENT, LATER_OWNER].map(|peer| scene.has_value(peer)), [Some(true), None]);
    scene.receipt_from(CLIENT);
    assert_eq!(scene.has_value(LATER_OWNER), Some(true));
}

#[test]
fn a_later_owner_that_has_failed_a_ref_for_its_deadline_has_the_makers_value_dropped() {
    let mut scene = Scene { node: node(), returned: Mint::new(EXECUTOR, WorkerId(1)).task(1).result(0) };
    scene.node.on_member(&member(EXECUTOR));
    let task = Mint::new(NODE, WorkerId(8)).task(1);
    scene.start_for(LATER_OWNER, task);
    scene.executor_returns(task, scene.returned, vec![EXECUTOR], Some(SECOND));
    scene.hear(READER, Message::Fetch(scene.returned));
    scene.wait_until(SECOND);
    scene.wait_until(9 * SECOND);
    assert_eq!(scene.has_value(READER), None, "a value that was made in time may be on its way");
    scene.node.on_peer_quiet(EXECUTOR, true);
    scene.wait_until(10 * SECOND);
    assert_eq!(scene.has_value(READER), Some(false));
    scene.hear(EXECUTOR, Message::AskReceipt(scene.returned));
    let is_dropped = |sent: &(_, _)| matches!(sent, (EXECUTOR, Message::Receipt { is_lost: true, .. }));
    assert!(scene.node.host.sent.iter().any(is_dropped));
}

#[test]
fn a_clients_lost_channel_is_no_receipt() {
    let mut scene = Scene { node: node(), returned: Mint::new(NODE, WorkerId(9)).task(1).result(0) };
    scene.node.on_member(&member(EXECUTOR));
    let running = scene.start_for(CLIENT, scene.returned.0);
    scene.returns(running);
    scene.node.on_worker(running.0, FromWorker::Release(scene.returned));
    scene.hear(READER, Message::Fetch(scene.returned));
    scene.node.on_peer_lost(CLIENT);
    scene.child_ends();
    scene.wait_until(61 * SECOND);
    scene.hear(CLIENT, Message::Inherit(scene.returned));
    assert_eq!(scene.has_value(CLIENT), Some(false), "so it runs the call again");
    assert_eq!(scene.has_value(READER), Some(false), "the ref has two values");
}
