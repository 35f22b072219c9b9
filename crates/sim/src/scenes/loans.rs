//! A node with a copy of a value whose owner is lost.

use hopstep_protocol::peer::{Estate, Loan, Message, Resolved, Run, Standing};
use hopstep_protocol::worker::{Ending, FromWorker, Launch, ToWorker, Waiting};
use hopstep_protocol::{Blob, Call, JobId, Member, Mint, ObjectId, Outcome, PeerId, Spec, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, CODE, NODE, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

const MAKER: PeerId = PeerId::node(2);
const OTHER: PeerId = PeerId::node(3);

fn run(mint: &mut Mint, loan: Loan) -> Message {
    let task = mint.task(1);
    let spec = Spec { call: call(task), job: JobId(task), depth: 0 }.into();
    Message::Run(Run { spec, attempt: 1, solo: false, deps: Vec::new(), loans: vec![loan], marker: None })
}

/// One task there holds the ref.
fn node_with_a_copy(mint: &mut Mint) -> (Runtime<SimHost>, ObjectId) {
    let settings = Settings { me: NODE, name: "n0".into(), slots: 1, user: String::new(), seed: 0 };
    let (mut node, object) = (Runtime::new(settings, SimHost::new(NODE, NODE)), mint.object());
    node.on_member(&the_node());
    node.on_message(CLIENT, run(mint, Loan { object, owner: MAKER, standing: Standing::Title }));
    node.on_message(CLIENT, Message::Fetch(object));
    let outcome = Outcome::Value(Value::plain(0).pickle(Vec::new(), false));
    let value = Resolved { outcome, arbiter: Some(OTHER) };
    node.on_message(MAKER, Message::Value { object, value, estate: Estate::default() });
    node.on_member(&Member { peer: MAKER, up: false, ..the_node() });
    (node, object)
}

/// Whether the node repays such a loan at once, and so keeps its own copy.
fn keeps_its_copy_against(standing: Standing) -> bool {
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    let (mut node, object) = node_with_a_copy(&mut mint);
    node.on_message(OTHER, run(&mut mint, Loan { object, owner: OTHER, standing }));
    node.host.sent.iter().any(|(to, message)| *to == OTHER && matches!(message, Message::Repay(_)))
}

fn start_next(node: &mut Runtime<SimHost>) -> (WorkerId, Ticket) {
    node.settle();
    let offered = node.host.told.drain(..).find_map(|(worker, message)| match message {
        ToWorker::Run(offer) => Some((worker, offer.ticket)),
        _ => None,
    });
    let (worker, ticket) = offered.expect("a task is offered");
    node.host.workers.values_mut().for_each(|worker| worker.seats.clear());
    node.on_worker(worker, FromWorker::Started(ticket));
    (worker, ticket)
}

#[test]
fn a_copy_that_is_returned_within_a_node_is_freed_at_last() {
    let (mut node, object) = node_with_a_copy(&mut Mint::new(CLIENT, WorkerId::CLIENT));
    let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
    node.on_message(CLIENT, Message::Blob(code));
    let (worker, by) = start_next(&mut node);
    let (task, boxed) = (Mint::new(NODE, worker).task(1), Value::plain(0).pickle(vec![object], false));
    let call = Call { args: boxed.clone(), ..call(task) };
    node.on_worker(worker, FromWorker::Launch(Launch { by, call, debug: None }));
    let objects = vec![task.result(0)];
    let waiting = Waiting { by, request: 1, objects, timeout: None, aside: false, marking: false };
    node.on_worker(worker, FromWorker::Get(waiting));
    let (childs_worker, ticket) = start_next(&mut node);
    let ending = Ending::Returned([boxed].into_iter().collect());
    node.on_worker(childs_worker, FromWorker::Finished { ticket, ending });
    node.settle();
    [worker, childs_worker].into_iter().for_each(|worker| node.on_worker_exit(worker, "killed"));
    node.settle();
    assert_eq!(node.stats().objects, 0);
}

#[test]
fn two_copies_never_come_to_borrow_from_each_other() {
    assert!(keeps_its_copy_against(Standing::Copy));
    assert!(keeps_its_copy_against(Standing::Lost));
}

#[test]
fn a_copy_gives_way_to_a_new_owner() {
    assert!(!keeps_its_copy_against(Standing::Title));
}
