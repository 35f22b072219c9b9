//! A node that has borrowed a ref whose owner is lost, or has moved.

mod receipts;

use hopstep_protocol::peer::{
    Leeway, Loan, Message, Provenance, Resolved, ReturnedRef, ReturnedRefState, Run, Transfer, Verdict,
};
use hopstep_protocol::saved::{Assigned, JobStatus, SavedJob};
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
    let spec =
        Spec { call: call(task), job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }.into();
    Message::Run(Run {
        spec,
        attempt: 1,
        sharing: Default::default(),
        leeway: Leeway::PassOn,
        haste: Default::default(),
        deps: Vec::new(),
        loans: vec![loan],
        marker: None,
    })
}

fn node() -> Runtime<SimHost> {
    let settings = Settings { me: NODE, name: "n0".into(), slots: 1, user: String::new(), seed: 0 };
    let mut node = Runtime::new(settings, SimHost::new(NODE, NODE));
    node.on_member(&the_node());
    node
}

/// One task there holds the ref.
fn node_with_a_copy(mint: &mut Mint) -> (Runtime<SimHost>, ObjectId) {
    let (mut node, object) = (node(), mint.object());
    node.on_message(CLIENT, run(mint, Loan { object, owner: MAKER, provenance: Provenance::Original }));
    node.on_message(CLIENT, Message::Fetch(object));
    let outcome = Outcome::Value(Value::plain(0).pickle(Vec::new(), false));
    let value = Resolved { outcome, arbiter: Some(OTHER) };
    node.on_message(MAKER, Message::Value { object, value, transfer: Transfer::default() });
    node.on_member(&Member { peer: MAKER, up: false, ..the_node() });
    (node, object)
}

/// Whether the node repays such a loan at once, and so keeps its own copy.
fn keeps_its_copy_against(provenance: Provenance) -> bool {
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    let (mut node, object) = node_with_a_copy(&mut mint);
    node.on_message(OTHER, run(&mut mint, Loan { object, owner: OTHER, provenance }));
    node.host.sent.iter().any(|(to, message)| *to == OTHER && matches!(message, Message::Repay(_)))
}

fn start_next(node: &mut Runtime<SimHost>) -> (WorkerId, Ticket) {
    node.settle();
    let offered = node.host.told.drain(..).find_map(|(worker, message)| match message {
        ToWorker::Run(offer) => Some((worker, offer.ticket)),
        _ => None,
    });
    let (worker, ticket) = offered.expect("a task is offered");
    node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
    node.on_worker(worker, FromWorker::Started(ticket));
    (worker, ticket)
}

#[test]
fn a_task_that_submits_a_lost_ref_is_retried_and_saves_nothing() {
    let (mut node, mut mint) = (node(), Mint::new(CLIENT, WorkerId::CLIENT));
    let (object, functions) = (mint.object(), ["f".to_owned()].into());
    node.on_message(CLIENT, Message::Blob(Blob { id: CODE, functions, bytes: Default::default() }));
    node.on_message(CLIENT, run(&mut mint, Loan { object, owner: MAKER, provenance: Provenance::Original }));
    let (worker, by) = start_next(&mut node);
    let call = Call { deps: vec![object], ..call(JobId::saved(b"key").0) };
    node.on_worker(
        worker,
        FromWorker::Submit {
            request: 1,
            launch: Launch { by, call, debug: None },
            naming: Default::default(),
        },
    );
    node.on_member(&Member { peer: MAKER, up: false, ..the_node() });
    node.settle();
    assert!(node.host.asked.is_empty());
    let is_retried = |it: &Message| matches!(it, Message::Done { verdict: Verdict::LostRef, .. });
    assert!(node.host.sent.iter().any(|(_, message)| is_retried(message)), "{:?}", node.host.sent);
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
    node.on_worker(childs_worker, FromWorker::Finished { ticket, ending, spent: Default::default() });
    node.settle();
    [worker, childs_worker].into_iter().for_each(|worker| node.on_worker_exit(worker, "killed"));
    node.settle();
    assert_eq!(node.stats().objects, 0);
}

#[test]
fn a_result_brings_a_client_the_value_of_a_ref_that_another_task_made() {
    let (mut node, mut mint) = (node(), Mint::new(CLIENT, WorkerId::CLIENT));
    let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
    node.on_message(CLIENT, Message::Blob(code));
    let unused = Loan { object: mint.object(), owner: CLIENT, provenance: Provenance::Original };
    node.on_message(CLIENT, run(&mut mint, unused));
    let (worker, by) = start_next(&mut node);
    let (object, value) = (Mint::new(NODE, worker).object(), Value::plain(0).pickle(Vec::new(), false));
    node.on_worker(worker, FromWorker::Put { by, object, value: value.clone() });
    let ending = Ending::Returned([value].into_iter().collect());
    node.on_worker(worker, FromWorker::Finished { ticket: by, ending, spent: Default::default() });

    node.on_message(CLIENT, run(&mut mint, Loan { object, owner: NODE, provenance: Provenance::Original }));
    let (worker, ticket) = start_next(&mut node);
    let ending = Ending::Returned([Value::plain(0).pickle(vec![object], false)].into_iter().collect());
    node.on_worker(worker, FromWorker::Finished { ticket, ending, spent: Default::default() });
    node.settle();
    let last = node.host.sent.iter().rev().find_map(|(_, message)| match message {
        Message::Done { transfer, .. } => Some((transfer.loans.len(), transfer.returned_refs.len())),
        _ => None,
    });
    assert_eq!(last, Some((0, 1)));
}

#[test]
fn two_copies_never_come_to_borrow_from_each_other() {
    assert!(keeps_its_copy_against(Provenance::Copy));
    assert!(keeps_its_copy_against(Provenance::Lost));
}

#[test]
fn a_copy_gives_way_to_a_new_owner() {
    assert!(!keeps_its_copy_against(Provenance::Original));
}

#[test]
fn a_saved_job_owns_a_ref_that_its_node_had_borrowed_as_lost() {
    let (mut node, mut mint) = (node(), Mint::new(CLIENT, WorkerId::CLIENT));
    node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
    let object = mint.object();
    node.on_message(OTHER, run(&mut mint, Loan { object, owner: OTHER, provenance: Provenance::Lost }));

    let mut call = Call { args: Value::plain(0).pickle(vec![object], false), ..call(mint.task(1)) };
    call.options.node = Some("other".into());
    let objects = vec![(object, Outcome::Value(Value::plain(1).pickle(Vec::new(), false)))];
    let job = SavedJob {
        call,
        user: String::new(),
        blobs: Vec::new(),
        objects,
        marker: None,
        naming: Default::default(),
    };
    node.on_job_assigned(Assigned { job, takeovers: 1, retries: Default::default() });
    // It first waits for an offer of the running job.
    node.set_time(std::time::Duration::from_secs(1));
    node.settle();
    let mut sent = node.host.sent.iter();
    let loans = sent.find_map(|(_, it)| if let Message::Run(run) = it { Some(&run.loans[..]) } else { None });
    assert!(matches!(loans, Some([Loan { provenance: Provenance::Stored, .. }])), "{loans:?}");
}

#[test]
fn a_later_owner_keeps_a_ref_at_the_old_owner_that_its_own_loans_have_named() {
    let (mut node, mut mint) = (node(), Mint::new(CLIENT, WorkerId::CLIENT));
    let (outer, object) = (mint.object(), mint.object());
    for object in [outer, object] {
        node.on_message(
            MAKER,
            run(&mut mint, Loan { object, owner: MAKER, provenance: Provenance::Original }),
        );
    }
    node.on_message(OTHER, Message::Borrow(object));
    node.on_message(OTHER, Message::Fetch(outer));
    let resolved =
        |refs| Resolved { outcome: Outcome::Value(Value::plain(0).pickle(refs, false)), arbiter: None };
    let returned_refs =
        vec![ReturnedRef { history: None, object, state: ReturnedRefState::Ready(resolved(Vec::new())) }];
    let transfer = Transfer { returned_refs, ..Transfer::default() };
    node.on_message(MAKER, Message::Value { object: outer, value: resolved(vec![object]), transfer });
    let repaid = node.host.sent.iter().filter(|(_, it)| matches!(it, Message::Repay(id) if *id == object));
    assert_eq!(repaid.count(), 1, "one of the two loans stays");
}

#[test]
fn a_copy_with_a_lost_ref_inside_is_fetched_again_for_a_retry() {
    let (mut node, mut mint) = (node(), Mint::new(CLIENT, WorkerId::CLIENT));
    let (object, inner) = (mint.object(), mint.object());
    for _ in 0..2 {
        node.on_message(
            CLIENT,
            run(&mut mint, Loan { object, owner: MAKER, provenance: Provenance::Original }),
        );
        node.on_message(CLIENT, Message::Fetch(object));
        assert!(node.host.sent.drain(..).any(|(to, it)| to == MAKER && matches!(it, Message::Fetch(_))));
        let value =
            Resolved { outcome: Outcome::Value(Value::plain(0).pickle(vec![inner], false)), arbiter: None };
        let loans = vec![Loan { object: inner, owner: OTHER, provenance: Provenance::Original }];
        node.on_message(
            MAKER,
            Message::Value { object, value, transfer: Transfer { loans, ..Transfer::default() } },
        );
        node.on_peer_lost(OTHER);
    }
}

#[test]
fn a_copy_never_comes_to_borrow_from_its_own_later_owner() {
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    let (mut node, object) = node_with_a_copy(&mut mint);
    node.on_message(OTHER, Message::Borrow(object));
    node.on_message(OTHER, run(&mut mint, Loan { object, owner: OTHER, provenance: Provenance::Original }));
    assert!(node.host.sent.iter().any(|(to, message)| *to == OTHER && matches!(message, Message::Repay(_))));
}

#[test]
fn an_owner_that_has_freed_a_ref_still_takes_over_its_loan() {
    let (mut node, object) = (node(), Mint::new(CLIENT, WorkerId::CLIENT).object());
    node.on_message(OTHER, Message::Borrow(object));
    assert!(matches!(node.host.sent[..], [(OTHER, Message::Lent(_))]));
    node.on_message(OTHER, Message::Repay(object));
    node.settle();
    assert_eq!(node.stats().objects, 0);
}

#[test]
fn a_ref_outlives_its_first_lender_if_another_task_had_it_from_a_second() {
    let (mut node, mut mint) = (node(), Mint::new(CLIENT, WorkerId::CLIENT));
    let object = mint.object();
    for owner in [MAKER, OTHER] {
        node.on_message(owner, run(&mut mint, Loan { object, owner, provenance: Provenance::Original }));
    }
    node.on_message(CLIENT, Message::Fetch(object));
    node.host.sent.clear();
    node.on_member(&Member { peer: MAKER, up: false, ..the_node() });
    let sent = &node.host.sent;
    assert!(matches!(sent[..], [(OTHER, Message::Borrow(_)), (OTHER, Message::Fetch(_)), ..]), "{sent:?}");
}

#[test]
fn a_borrower_takes_no_loan_with_the_title_from_a_node_that_borrows_from_it() {
    [true, false].into_iter().for_each(is_returned_by_its_borrower);
}

fn is_returned_by_its_borrower(has_value: bool) {
    let (mut node, mut mint) = (node(), Mint::new(CLIENT, WorkerId::CLIENT));
    let (outer, object) = (mint.object(), mint.object());
    let resolved = |refs| Resolved {
        outcome: Outcome::Value(Value::plain(0).pickle(refs, false)),
        arbiter: Some(MAKER),
    };
    for (object, owner) in [(outer, OTHER), (object, MAKER)] {
        node.on_message(owner, run(&mut mint, Loan { object, owner, provenance: Provenance::Original }));
        node.on_message(CLIENT, Message::Fetch(object));
    }
    if has_value {
        node.on_message(
            MAKER,
            Message::Value { object, value: resolved(Vec::new()), transfer: Transfer::default() },
        );
    }
    node.on_message(OTHER, Message::Borrow(object));
    let returned_refs =
        vec![ReturnedRef { history: None, object, state: ReturnedRefState::Ready(resolved(Vec::new())) }];
    let transfer = Transfer { returned_refs, ..Transfer::default() };
    node.on_message(OTHER, Message::Value { object: outer, value: resolved(vec![object]), transfer });
    let repaid = node.host.sent.iter().filter(|(_, it)| matches!(it, Message::Repay(id) if *id == object));
    assert_eq!(repaid.map(|(to, _)| *to).collect::<Vec<_>>(), [OTHER]);
}

#[test]
fn opening_a_job_again_sends_no_debug_message() {
    let (mut node, job) = (node(), JobId::saved(b"key"));
    node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
    node.on_message(
        CLIENT,
        Message::Blob(Blob { id: CODE, functions: ["f".into()].into(), bytes: Default::default() }),
    );
    let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
    let loan = Loan { object: mint.object(), owner: CLIENT, provenance: Provenance::Original };
    node.on_message(CLIENT, run(&mut mint, loan));
    let (worker, _) = start_next(&mut node);
    node.on_worker(worker, FromWorker::OpenJob(job));
    node.settle();
    node.on_job_status(job, JobStatus::Running { owner: OTHER });
    node.on_worker(worker, FromWorker::Release(job.result()));
    node.settle();
    node.host.sent.clear();
    node.on_worker(worker, FromWorker::OpenJob(job));
    assert!(matches!(node.host.sent[..], [(OTHER, Message::WatchJob(_))]), "{:?}", node.host.sent);
}
