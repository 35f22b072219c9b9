//! The time of a task that is adopted.

use std::num::Saturating;
use std::time::Duration;

use hopstep_protocol::debug::{
    Adoption, AgentMessage, AttemptAt, Command, Config, Debug, Elapsed, FromTracer, History, Hold,
    LaunchCommand, LaunchNotice, Marker, Notice, Pace, Paused, Reason, SessionRoute, Start, StopId, Time,
    Timeline,
};
use hopstep_protocol::peer::{Leeway, Loan, Message, Provenance, Resolved, Run, Transfer, Verdict};
use hopstep_protocol::saved::{JobStatus, SavedResult};
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{
    Call, JobId, Member, Mint, ObjectId, Outcome, PeerId, Spec, TaskId, Ticket, WorkerId,
};
use hopstep_runtime::view::objects;

use super::executor::Scene;
use super::{CLIENT, NODE, SECOND, SESSION, call, clear, the_node};
use crate::value::Value;

fn lent(object: ObjectId) -> Vec<Loan> {
    vec![Loan { object, owner: CLIENT, provenance: Provenance::Original }]
}

/// A marked task's second attempt, which has been given a ref of the client's and is running.
fn start() -> (Scene, WorkerId, Ticket, ObjectId) {
    let (mut scene, mut mint) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT));
    let (given, task) = (mint.task(1).result(0), mint.task(1));
    let mut call = call(task);
    call.args = Value::plain(0).pickle(vec![given], false);
    scene.node.on_message(
        CLIENT,
        Message::Run(Run {
            spec: Spec { call, job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }.into(),
            attempt: 2,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps: Vec::new(),
            loans: lent(given),
            marker: Some(Box::new(Marker::new(SessionRoute { session: SESSION, via: NODE }))),
        }),
    );
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    let (worker, ticket) = scene.offered();
    scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
    scene.worker_says(worker, FromWorker::Started(ticket));
    (scene, worker, ticket, given)
}

fn hear(scene: &mut Scene, from: PeerId, message: AgentMessage) {
    scene.node.on_message(from, Message::Debug(Box::new(Debug::Agent(message))));
    scene.node.settle();
}

fn seconds(count: i64) -> Time {
    Saturating(count * 1_000_000_000)
}

/// Gives the attempt a retry's clock.
fn begin_late(scene: &mut Scene, ticket: Ticket, lag: i64) {
    let (task, attempt) = scene.node.executor[&ticket].known_as;
    let timeline = Timeline { is_renewed: true, ..Timeline::default() };
    let start = Start { lag: seconds(lag), timeline, lasts: 60 * SECOND };
    hear(scene, CLIENT, AgentMessage::KeepTime { task, attempt, start });
}

/// With no stall.
fn run_until(scene: &mut Scene, end: Duration) {
    while scene.node.now < end {
        scene.pass(scene.node.now + SECOND / 100);
    }
}

fn holds(scene: &Scene) -> impl Iterator<Item = (Hold, bool)> {
    scene.debug_messages().filter_map(|it| match it {
        Debug::Agent(AgentMessage::Hold { hold, lag, .. }) => Some((*hold, lag.is_undisturbed)),
        _ => None,
    })
}

#[test]
fn an_adopted_task_is_not_charged_for_its_wait_for_a_frozen_client() {
    let (mut scene, worker, ticket, given) = start();
    let stop = StopId { ticket, serial: 1 };
    let paused = Paused {
        stop,
        reason: Reason::Hardcoded,
        step: None,
        frames: Vec::new(),
        args: String::new(),
        call: None,
    };
    scene.tracer_says(worker, FromTracer::Paused(paused));
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    let (objects, timeout) = (vec![given], Some(20 * SECOND));
    let waiting = Waiting { by: ticket, request: 1, objects, timeout, aside: false, marking: true };
    scene.worker_says(worker, FromWorker::Get(waiting));
    scene.pass(14 * SECOND);
    scene.node.on_peer_lost(CLIENT);
    [14, 35].into_iter().for_each(|second| scene.pass(second * SECOND));

    scene.command(Command::Launch(Box::new(LaunchCommand::Watch { ticket, was_lost: true })));
    let Some(Notice::Launch(notice)) = scene.notices().last() else { panic!("the watch is answered") };
    let LaunchNotice::OrphanKey { version, .. } = **notice else { panic!("it can be adopted") };
    let (task, renames, loans) =
        (scene.node.executor[&ticket].known_as.0, [(given, given)].into(), lent(given));
    let adoption = Adoption { ticket, version, task, attempt: 3, renames, loans, step: None, passive: false };
    let adopt = AgentMessage::Adopt(Box::new(adoption));
    scene.node.on_message(CLIENT, Message::Debug(Box::new(Debug::Agent(adopt))));
    scene.node.settle();
    let outcome = Outcome::Value(Value::plain(0).pickle(Vec::new(), false));
    let (value, transfer) = (Resolved { outcome, arbiter: None }, Transfer::default());
    scene.node.on_message(CLIENT, Message::Value { object: given, value, transfer });
    scene.node.settle();
    let reply = scene.node.host.told.iter().find_map(|(_, message)| match message {
        ToWorker::Reply { reply, .. } => Some(reply),
        _ => None,
    });
    assert!(matches!(reply, Some(Reply::Got(_))), "{reply:?}");
}

#[test]
fn an_attempt_that_ends_with_no_lease_may_have_lost_time_to_that() {
    for has_lease in [true, false] {
        let (mut scene, worker, ticket, _) = start();
        scene.node.host.has_lease = has_lease;
        scene.returns(worker, ticket);
        assert_eq!(holds(&scene).last().map(|(_, is_undisturbed)| is_undisturbed), Some(has_lease));
    }
}

#[test]
fn a_launch_whose_ref_was_dropped_tells_the_task_that_it_adopts_its_time() {
    let (mut scene, worker, by, _) = start();
    let other = PeerId::node(2);
    scene.node.on_member(&Member { name: "other".into(), peer: other, ..the_node() });
    let task = Mint::new(NODE, worker).task(1);
    scene.worker_says(worker, FromWorker::Launch(Launch { by, call: call(task), debug: None }));
    scene.worker_says(worker, FromWorker::Release(task.result(0)));
    scene.command(clear(task, Some(AttemptAt { peer: other, ticket: Ticket(7) }), true));
    let is_told =
        |it: &Debug| matches!(it, Debug::Agent(AgentMessage::KeepTime { task: its, .. }) if *its == task);
    assert!(scene.debug_messages().any(is_told));
}

#[test]
fn a_timeout_stands_while_the_session_says_that_a_stop_is_below_it() {
    let (mut scene, _, ticket, _) = start();
    for (version, is_above) in [(2, true), (3, false)] {
        let above_stops = is_above.then_some(AttemptAt { peer: NODE, ticket }).into_iter().collect();
        scene.command(Command::Configure(Config { version, above_stops, ..Config::default() }));
        assert_eq!(hopstep_agent::is_attempt_held(&scene.node, ticket), Some(is_above));
    }
}

/// It stops again once the session has heard of the loss.
#[test]
#[should_panic(expected = "open bug")]
fn a_lost_channel_does_not_free_the_timeout_above_an_ended_parent() {
    let ((mut scene, _, ticket, _), owner) = (start(), PeerId::node(2));
    let (ancestors, task) = (vec![ticket], Mint::new(owner, WorkerId(1)).task(1));
    hear(&mut scene, owner, AgentMessage::Below { ancestors, others: None, task, pace: Pace::Paused });
    assert_eq!(hopstep_agent::is_attempt_held(&scene.node, ticket), Some(true));
    scene.node.on_peer_lost(owner);
    scene.node.settle();
    assert!(scene.debug_messages().any(|it| matches!(it, Debug::Notice(Notice::LostTouch(_)))));
    assert_eq!(hopstep_agent::is_attempt_held(&scene.node, ticket), Some(true), "open bug: it runs");
}

#[test]
fn a_paused_result_that_is_borrowed_again_is_held_until_its_owner_has_spoken() {
    let (mut scene, worker, ticket, given) = start();
    let stop = StopId { ticket, serial: 1 };
    let (frames, args) = Default::default();
    scene.tracer_says(
        worker,
        FromTracer::Paused(Paused { stop, reason: Reason::Hardcoded, step: None, frames, args, call: None }),
    );
    scene.tracer_says(worker, FromTracer::Resumed(stop));
    let (objects, timeout) = (vec![given], Some(SECOND));
    let waiting = Waiting { by: ticket, request: 1, objects, timeout, aside: false, marking: true };
    scene.worker_says(worker, FromWorker::Get(waiting));
    let held = AgentMessage::Pace { object: given, pace: Pace::Paused.into(), lag: None };
    scene.node.on_message(CLIENT, Message::Debug(Box::new(Debug::Agent(held))));
    assert_eq!(hopstep_agent::is_result_held(&scene.node, given), Some(true));
    scene.node.on_peer_lost(CLIENT);
    lent(given).into_iter().for_each(|loan| objects::borrow(&mut scene.node, CLIENT, loan));
    scene.node.settle();
    assert_eq!(hopstep_agent::is_result_held(&scene.node, given), Some(true));
    assert!(scene.debug_messages().any(|it| matches!(it, Debug::Agent(AgentMessage::AskPace(_)))));
    hear(&mut scene, CLIENT, AgentMessage::Pace { object: given, pace: Pace::Normal.into(), lag: None });
    assert_eq!(hopstep_agent::is_result_held(&scene.node, given), Some(false));
}

/// The seconds that an adopter is charged for a task that took 3 s, of which its machine stalled from 0.9 s to 2.4 s.
fn age_after_a_stall(is_seen_to_sleep: bool) -> f64 {
    let (mut scene, worker, ticket, _) = start();
    begin_late(&mut scene, ticket, 0);
    run_until(&mut scene, 9 * SECOND / 10);
    scene.pass(24 * SECOND / 10);
    run_until(&mut scene, 3 * SECOND);
    if is_seen_to_sleep {
        scene.tracer_says(worker, FromTracer::Slept { ticket, length: 3 * SECOND, took: 3 * SECOND });
    }
    final_age(&mut scene, worker, ticket)
}

/// Ends the attempt, and gives the seconds that an adopter would be charged for it.
fn final_age(scene: &mut Scene, worker: WorkerId, ticket: Ticket) -> f64 {
    scene.returns(worker, ticket);
    reported_age(scene)
}

fn reported_age(scene: &mut Scene) -> f64 {
    let ages = scene.debug_messages().filter_map(|it| match it {
        Debug::Agent(AgentMessage::Hold { lag, .. }) => Some(lag.age.0 as f64 / 1e9),
        _ => None,
    });
    ages.last().expect("its result is dated")
}

#[test]
fn the_work_before_a_stall_is_not_taken_for_part_of_it() {
    let age = age_after_a_stall(false);
    assert!((1.39..=1.5).contains(&age), "{age}");
}

/// A wait for an outside service goes on through a stall as a sleep does, but nothing reports it.
#[test]
#[should_panic(expected = "open bug")]
fn a_stall_is_not_taken_out_of_a_wait_that_the_worker_cannot_see() {
    assert!(age_after_a_stall(true) > 2.9);
    assert!(age_after_a_stall(false) > 2.9, "open bug: the task counts as quicker");
}

/// The seconds that an adopter is charged for a task that has spent 20 s on a job that it submits, and still waits.
fn age_after_asking_the_voters(is_saved: bool, has_lease: bool) -> f64 {
    let (mut scene, worker, by, _) = start();
    let job = JobId::saved(b"key");
    let hear_pace = |scene: &mut Scene, pace: Pace| {
        let (lag, lost, setback, is_taken_over, trail) = Default::default();
        let lag = Some(History { lag, lost, saved_job: Some(job), setback, is_taken_over, trail });
        hear(scene, OTHER, AgentMessage::Pace { object: job.result(), pace: pace.into(), lag });
    };
    begin_late(&mut scene, by, 0);
    let launch = Launch { by, call: call(job.0), debug: None };
    scene.worker_says(worker, FromWorker::Submit { request: 1, launch, naming: Default::default() });
    if is_saved {
        scene.node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
        scene.node.on_job_status(job, JobStatus::Running { owner: OTHER });
        scene.worker_says(worker, FromWorker::OpenJob(job));
        let objects = vec![job.result()];
        let waiting = Waiting { by, request: 2, objects, timeout: None, aside: false, marking: true };
        scene.worker_says(worker, FromWorker::Get(waiting));
        scene.node.on_job_status(job, JobStatus::Running { owner: OTHER });
        // By then it has asked the job's owner.
        run_until(&mut scene, SECOND / 5);
        hear_pace(&mut scene, Pace::Normal);
    }
    scene.node.host.has_lease = has_lease;
    run_until(&mut scene, 20 * SECOND);
    match is_saved {
        true => hear_pace(&mut scene, Pace::Paused),
        false => scene.returns(worker, by),
    }
    reported_age(&mut scene)
}

#[test]
fn an_outage_is_no_part_of_an_age_though_the_wait_is_still_open() {
    for is_saved in [false, true] {
        let ages = [false, true].map(|has_lease| age_after_asking_the_voters(is_saved, has_lease));
        assert!(ages[0] <= 1.0 && ages[1] > 19.0, "{is_saved}: {ages:?}");
    }
}

#[test]
fn a_retry_is_not_charged_for_the_outage_that_delayed_the_job_that_it_submits_again() {
    let (mut scene, worker, by, _) = start();
    let (other, job) = (PeerId::node(2), JobId::saved(b"key"));
    scene.node.on_member(&Member { name: "other".into(), peer: other, ..the_node() });
    begin_late(&mut scene, by, 30);
    let launch = Launch { by, call: call(job.0), debug: None };
    scene.worker_says(worker, FromWorker::Submit { request: 1, launch, naming: Default::default() });
    scene.node.on_job_status(job, JobStatus::Running { owner: other });
    scene.worker_says(worker, FromWorker::OpenJob(job));
    let (objects, timeout) = (vec![job.result()], Some(20 * SECOND));
    let waiting = Waiting { by, request: 2, objects, timeout, aside: false, marking: true };
    scene.worker_says(worker, FromWorker::Get(waiting));
    scene.node.on_job_status(job, JobStatus::Running { owner: other });
    for (pace, second) in [(Pace::Paused, 0), (Pace::Normal, 40)] {
        run_until(&mut scene, second * SECOND);
        let (lost, setback, is_taken_over, trail) = Default::default();
        let lag = History {
            lag: seconds(second.into()),
            lost,
            saved_job: Some(job),
            setback,
            is_taken_over,
            trail,
        };
        hear(
            &mut scene,
            other,
            AgentMessage::Pace { object: job.result(), pace: pace.into(), lag: Some(lag) },
        );
    }
    let outcome = Outcome::Value(Value::plain(0).pickle(Vec::new(), false));
    let done = JobStatus::Done(SavedResult { outcome, objects: Vec::new() }, Default::default());
    scene.node.on_message(other, Message::JobStatus(job, done));
    scene.node.settle();
    let reply = scene.node.host.told.iter().find_map(|(_, message)| match message {
        ToWorker::Reply { request: 2, reply, .. } => Some(reply),
        _ => None,
    });
    assert!(matches!(reply, Some(Reply::Got(_))), "{reply:?}");
}

const OTHER: PeerId = PeerId::node(2);

fn plain() -> Outcome {
    Outcome::Value(Value::plain(0).pickle(Vec::new(), false))
}

fn get(scene: &mut Scene, worker: WorkerId, by: Ticket, object: ObjectId) {
    let waiting =
        Waiting { by, request: 1, objects: vec![object], timeout: None, aside: false, marking: true };
    scene.worker_says(worker, FromWorker::Get(waiting));
}

fn launch_on_other(scene: &mut Scene, worker: WorkerId, by: Ticket, deps: Vec<ObjectId>) -> TaskId {
    scene.node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
    let task = Mint::new(NODE, worker).task(1);
    let mut call = Call { deps, ..call(task) };
    call.options.node = Some("other".into());
    scene.worker_says(worker, FromWorker::Launch(Launch { by, call, debug: None }));
    task
}

#[test]
fn an_adopter_is_not_charged_for_a_wait_for_a_saved_job_while_the_voters_are_down() {
    for has_lease in [true, false] {
        let ((mut scene, worker, by, _), job) = (start(), JobId::saved(b"key"));
        begin_late(&mut scene, by, 0);
        scene.worker_says(worker, FromWorker::OpenJob(job));
        get(&mut scene, worker, by, job.result());
        run_until(&mut scene, 5 * SECOND);
        scene.node.host.has_lease = has_lease;
        run_until(&mut scene, 30 * SECOND);
        scene.node.host.has_lease = true;
        let result = SavedResult { outcome: plain(), objects: Vec::new() };
        scene.node.on_job_status(job, JobStatus::Done(result, Default::default()));
        scene.node.settle();
        let age = final_age(&mut scene, worker, by);
        assert!(if has_lease { age > 29.0 } else { (2.0..4.0).contains(&age) }, "{age}");
    }
}

#[test]
fn an_argument_that_nobody_timed_does_not_turn_a_faults_time_into_work() {
    let (mut scene, worker, by, given) = start();
    let (task, attempt) = scene.node.executor[&by].known_as;
    let timeline = Timeline { lost: seconds(25), is_renewed: true, ..Timeline::default() };
    let start = Start { lag: seconds(0), timeline, lasts: 60 * SECOND };
    hear(&mut scene, CLIENT, AgentMessage::KeepTime { task, attempt, start });
    let child = launch_on_other(&mut scene, worker, by, vec![given]);
    let (value, transfer) = (Resolved { outcome: plain(), arbiter: None }, Transfer::default());
    scene.node.on_message(CLIENT, Message::Value { object: given, value, transfer });
    scene.node.settle();
    scene.command(clear(child, None, false));
    let lost = scene.debug_messages().find_map(|it| match it {
        Debug::Agent(AgentMessage::KeepTime { start, .. }) => Some(start.timeline.lost),
        _ => None,
    });
    assert_eq!(lost, Some(seconds(25)));
}

#[test]
fn a_retry_on_its_way_to_a_pause_is_charged_for_all_of_the_child_that_it_adopts() {
    let (mut scene, worker, by, _) = start();
    begin_late(&mut scene, by, 0);
    let replaying = [scene.node.executor[&by].known_as.0].into();
    scene.command(Command::Configure(Config { version: 2, replaying, ..Config::default() }));
    let task = launch_on_other(&mut scene, worker, by, Vec::new());
    get(&mut scene, worker, by, task.result(0));
    scene.command(clear(task, Some(AttemptAt { peer: OTHER, ticket: Ticket(7) }), true));
    let elapsed = Elapsed { age: seconds(3), ..Elapsed::default() };
    hear(&mut scene, OTHER, AgentMessage::HeadStart { task, by: elapsed });
    let (verdict, transfer) = (Verdict::Returned([plain()].into()), Transfer::default());
    scene.node.on_message(OTHER, Message::Done { task, attempt: 1, verdict, transfer });
    scene.node.settle();
    assert_eq!(final_age(&mut scene, worker, by), 3.0);
}
