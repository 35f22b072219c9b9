//! The time of a task that is adopted.

use hopstep_protocol::debug::{
    Adoption, AgentMessage, AttemptAt, Command, Config, Debug, FromTracer, Hold, LaunchCommand, LaunchNotice,
    Marker, Notice, Pace, Paused, Reason, SessionRoute, StopId,
};
use hopstep_protocol::peer::{Leeway, Loan, Message, Provenance, Resolved, Run, Transfer};
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{JobId, Member, Mint, ObjectId, Outcome, PeerId, Spec, Ticket, WorkerId};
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
            spec: Spec { call, job: JobId(task), depth: 0, callers: 0 }.into(),
            attempt: 2,
            solo: false,
            leeway: Leeway::PassOn,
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
    let paused =
        Paused { stop, reason: Reason::Hardcoded, step: None, frames: Vec::new(), args: String::new() };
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

/// An expected failure. The hold ends with the channel, and comes back only with the owner's next word.
#[test]
fn a_wait_for_a_paused_result_still_runs_for_a_round_trip_once_it_is_borrowed_again() {
    let (mut scene, worker, ticket, given) = start();
    let stop = StopId { ticket, serial: 1 };
    let (frames, args) = Default::default();
    scene.tracer_says(
        worker,
        FromTracer::Paused(Paused { stop, reason: Reason::Hardcoded, step: None, frames, args }),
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
    assert_eq!(hopstep_agent::is_result_held(&scene.node, given), Some(false));
}
