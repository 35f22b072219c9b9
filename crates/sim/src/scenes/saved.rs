//! A node that speaks to the control group, and owns or runs saved jobs that have a deadline.

use hopstep_protocol::peer::{Haste, Message, Run, Verdict};
use hopstep_protocol::saved::{Assigned, JobRequest, JobStatus, SavedJob, SavedResult};
use hopstep_protocol::worker::{Ending, FromWorker, Launch, ToWorker, Waiting};
use hopstep_protocol::{Blob, Failure, JobId, Member, Mint, Outcome, PeerId, Spec};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, CODE, NODE, SECOND, call, the_node};
use crate::host::SimHost;

const OTHER: PeerId = PeerId::node(2);

fn node() -> Runtime<SimHost> {
    let settings = Settings { me: NODE, name: "n0".into(), slots: 1, user: String::new(), seed: 0 };
    let mut node = Runtime::new(settings, SimHost::new(NODE, NODE));
    node.on_member(&the_node());
    node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
    node
}

fn assign(node: &mut Runtime<SimHost>, job: JobId) {
    let (mut call, (user, blobs, objects, marker)) = (call(job.0), Default::default());
    (call.options.node, call.options.deadline) = (Some("other".into()), Some(SECOND));
    node.on_job_assigned(Assigned {
        job: SavedJob { call, user, blobs, objects, marker, naming: Default::default() },
        takeovers: 0,
        retries: Default::default(),
    });
    node.settle();
}

fn result_to_save(node: &mut Runtime<SimHost>) -> Option<SavedResult> {
    node.settle();
    node.host.asked.drain(..).find_map(|it| if let JobRequest::Finish(_, it) = it { Some(it) } else { None })
}

#[test]
fn a_job_is_not_called_unknown_on_the_answer_to_an_earlier_question() {
    let (mut node, job) = (node(), JobId::saved(b"daily"));
    node.on_message(OTHER, Message::WatchJob(job));
    node.on_message(CLIENT, Message::WatchJob(job));
    node.on_job_status(job, JobStatus::Unknown);
    node.on_job_status(job, JobStatus::Running { owner: OTHER });
    let answers = node.host.sent.drain(..).filter_map(|(to, message)| match message {
        Message::JobStatus(_, status) => Some((to, status)),
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(answers),
        [(OTHER, JobStatus::Unknown), (CLIENT, JobStatus::Running { owner: OTHER })]
    );
}

#[test]
fn a_late_jobs_value_is_not_taken_for_that_of_the_next_with_its_key() {
    let (mut node, job) = (node(), JobId::saved(b"daily"));
    assign(&mut node, job);
    node.set_time(SECOND);
    let late = result_to_save(&mut node).expect("the deadline has passed");
    node.on_job_status(job, JobStatus::Done(late, Default::default()));
    assign(&mut node, job);
    let verdict = Verdict::Returned([Outcome::Value(Default::default())].into());
    node.on_message(OTHER, Message::Done { task: job.0, attempt: 1, verdict, transfer: Default::default() });
    assert_eq!(result_to_save(&mut node), None);
}

#[test]
fn an_exception_after_the_deadline_does_not_beat_the_owners_timer() {
    ends_as_late(Ending::Raised { error: Default::default(), retry: false });
}

#[test]
fn nor_does_a_value() {
    ends_as_late(Ending::Returned([Default::default()].into()));
}

#[test]
fn a_task_that_has_read_its_children_need_not_ask_to_join() {
    // An earlier format's job does not join, so it is told nothing.
    for joins in [true, false] {
        let (mut node, job) = (node(), JobId::saved(b"daily"));
        let (mut top, (user, objects, marker)) = (call(job.0), Default::default());
        (top.options.node, top.options.tenant.joins) = (Some("n0".into()), joins);
        node.on_member(&Member { name: "n0".into(), ..the_node() });
        let blobs = vec![Blob { id: CODE, functions: Vec::new(), bytes: Default::default() }];
        node.on_job_assigned(Assigned {
            job: SavedJob { call: top, user, blobs, objects, marker, naming: Default::default() },
            takeovers: 0,
            retries: Default::default(),
        });
        node.settle();
        let Some((worker, ToWorker::Run(offer))) = node.host.told.pop() else { panic!("the job is offered") };
        assert_eq!(offer.spec.joins(), joins);
        let (by, mut mint) = (offer.ticket, Mint::new(NODE, worker));
        let children = [mint.task(1), mint.task(1)];
        for (request, &task) in (1..).zip(&children) {
            let mut call = call(task);
            call.options.node = Some("other".into());
            node.on_worker(worker, FromWorker::Launch(Launch { by, call, debug: None }));
            node.on_worker(worker, FromWorker::Get(Waiting::aside(by, request, task.result(0), None)));
        }
        node.settle();
        for task in children {
            let verdict = Verdict::Returned([Outcome::Value(Default::default())].into());
            node.on_message(OTHER, Message::Done { task, attempt: 1, verdict, transfer: Default::default() });
        }
        let told = node.host.told.iter().filter_map(|(_, told)| match told {
            ToWorker::Reply { is_childless, .. } => Some(*is_childless),
            _ => None,
        });
        assert_eq!(Vec::from_iter(told), [false, joins]);
    }
}

fn ends_as_late(ending: Ending) {
    let (mut node, job) = (node(), JobId::saved(b"daily"));
    let (lineage, leeway, deps, loans, marker) = Default::default();
    let spec = Spec { call: call(job.0), job, depth: 0, callers: 0, lineage }.into();
    let haste = Haste { left: Some(SECOND), ..Haste::default() };
    node.on_message(
        OTHER,
        Message::Run(Run {
            spec,
            attempt: 1,
            sharing: Default::default(),
            leeway,
            haste,
            deps,
            loans,
            marker,
        }),
    );
    node.on_message(
        OTHER,
        Message::Blob(Blob { id: CODE, functions: Vec::new(), bytes: Default::default() }),
    );
    node.settle();
    let Some((worker, ToWorker::Run(offer))) = node.host.told.pop() else { panic!("the job is offered") };
    node.set_time(SECOND);
    node.on_worker(worker, FromWorker::Finished { ticket: offer.ticket, ending, spent: Default::default() });
    node.settle();
    let is_late =
        |it: &_| matches!(it, (OTHER, Message::Done { verdict: Verdict::Failed(Failure::Late, _), .. }));
    assert!(node.host.sent.iter().any(is_late), "{:?}", node.host.sent);
}

#[test]
fn a_saved_jobs_task_is_not_refused_for_want_of_a_large_node_that_is_long_lost() {
    for (lost_slots, takeovers, is_refused) in [(4, 0, false), (2, 0, true), (2, 1, false)] {
        let (mut node, job) = (node(), JobId::saved(b"wide"));
        let lost = Member { name: "large".into(), peer: PeerId::node(3), up: false, ..the_node() };
        node.on_member(&Member { slots: lost_slots, ..lost });
        let (mut call, (user, blobs, objects, marker)) = (call(job.0), Default::default());
        call.options.milli_cpus = 4000;
        node.on_job_assigned(Assigned {
            job: SavedJob { call, user, blobs, objects, marker, naming: Default::default() },
            takeovers,
            retries: Default::default(),
        });
        let has_result = (1..1000).any(|seconds| {
            node.set_time(SECOND * seconds);
            result_to_save(&mut node).is_some()
        });
        assert_eq!(has_result, is_refused);
    }
}

#[test]
fn a_new_job_waits_only_for_a_size_that_is_expected_back() {
    let small = Member { memory: 1 << 30, number: 3, ..the_node() };
    let lost = Member { name: "large".into(), peer: PeerId::node(3), up: false, number: 1, ..small.clone() };
    let (wide, deep) = (Member { slots: 4, ..lost.clone() }, Member { memory: 4 << 30, ..lost.clone() });
    let retired = |it: &Member| Member { retired_at: Some(4), ..it.clone() };
    for (gone, cpus, memory, waits) in [
        (retired(&wide), 4, 0, false),
        (retired(&deep), 1, 2 << 30, false),
        (wide, 4, 0, true),
        (deep, 1, 2 << 30, true),
        (lost, 1, 2 << 30, false),
    ] {
        let settings = Settings { me: NODE, name: "n0".into(), slots: 1, user: String::new(), seed: 0 };
        let (mut node, job) = (Runtime::new(settings, SimHost::new(NODE, NODE)), JobId::saved(b"large"));
        node.on_member(&Member { name: "other".into(), peer: OTHER, ..small.clone() });
        node.on_member(&gone);
        let (mut call, (user, blobs, objects, marker)) = (call(job.0), Default::default());
        (call.options.milli_cpus, call.options.tenant.began_at) = (cpus * 1000, 4);
        call.options.change_process(|it| it.memory = memory);
        node.on_job_assigned(Assigned {
            job: SavedJob { call, user, blobs, objects, marker, naming: Default::default() },
            takeovers: 0,
            retries: Default::default(),
        });
        let is_given_up = (1..1000).any(|seconds| {
            node.set_time(SECOND * seconds);
            result_to_save(&mut node).is_some()
                || node.host.sent.iter().any(|(_, it)| matches!(it, Message::Run(_)))
        });
        assert_eq!(is_given_up, !waits, "{gone:?}");
    }
}

#[test]
fn a_saved_job_waits_for_a_resource_that_a_node_has_had_for_it() {
    let gpu = || [("GPU".to_owned(), 1000)].into();
    let life = |number, up, resources| Member {
        name: "gpu".into(),
        peer: PeerId::node(number),
        number,
        up,
        resources,
        ..the_node()
    };
    let (lost, bare) = (life(3, false, gpu()), life(5, true, Default::default()));
    let retired = Member { retired_at: Some(4), ..lost.clone() };
    for (lives, pin, began_at, waits) in [
        (vec![lost.clone()], None, 4, true),
        (vec![lost.clone(), bare.clone()], None, 4, true),
        (vec![lost.clone(), bare.clone()], Some("gpu"), 4, true),
        (vec![lost.clone(), bare.clone()], Some("gpu"), 5, false),
        (vec![lost], Some("other"), 4, false),
        (vec![retired.clone()], None, 3, true),
        (vec![retired], None, 4, false),
        (vec![bare], None, 4, false),
    ] {
        let (mut node, job) = (node(), JobId::saved(b"train"));
        lives.iter().for_each(|life| node.on_member(life));
        let (mut call, (user, blobs, objects, marker)) = (call(job.0), Default::default());
        (call.options.node, call.options.tenant.began_at) = (pin.map(Into::into), began_at);
        call.options.change_process(|it| it.resources = gpu());
        node.on_job_assigned(Assigned {
            job: SavedJob { call, user, blobs, objects, marker, naming: Default::default() },
            takeovers: 0,
            retries: Default::default(),
        });
        let is_refused = (1..1000).any(|seconds| {
            node.set_time(SECOND * seconds);
            result_to_save(&mut node).is_some()
        });
        assert_eq!(is_refused, !waits, "{lives:?}, pinned to {pin:?}, from {began_at}");
        node.on_member(&life(6, true, gpu()));
        node.set_time(SECOND * 1010);
        node.settle();
        let is_sent = |it: &_| matches!(it, (to, Message::Run(_)) if *to == PeerId::node(6));
        assert_eq!(node.host.sent.iter().any(is_sent), waits);
    }
}

#[test]
fn an_inherited_job_waits_for_its_large_node_however_long_and_holds_up_no_drain() {
    let (mut node, job) = (node(), JobId::saved(b"wide"));
    let large = |peer, up| Member { name: "large".into(), peer, slots: 4, up, ..the_node() };
    node.on_member(&large(PeerId::node(3), false));
    let (mut call, (user, blobs, objects, marker)) = (call(job.0), Default::default());
    call.options.milli_cpus = 4000;
    node.on_job_assigned(Assigned {
        job: SavedJob { call, user, blobs, objects, marker, naming: Default::default() },
        takeovers: 1,
        retries: Default::default(),
    });
    for seconds in 1..1000 {
        node.set_time(SECOND * seconds);
        assert!(result_to_save(&mut node).is_none(), "after {seconds} s");
    }
    assert!(!node.has_work());
    node.on_member(&large(PeerId::node(4), true));
    node.set_time(SECOND * 1010);
    node.settle();
    assert!(node.host.sent.iter().any(|(to, it)| *to == PeerId::node(4) && matches!(it, Message::Run(_))));
    assert!(node.has_work());
}
