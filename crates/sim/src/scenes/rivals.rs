//! A sweep comes to a part of a job that its session cannot have, or a copy comes to a node after its original's stop.

use hopstep_protocol::debug::{
    AgentMessage, AttemptAt, Command, Config, Debug, LaunchNotice, Marker, Notice, Refusal, SessionRoute,
    Sole, SweepTarget,
};
use hopstep_protocol::peer::{Leeway, Message, Run};
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{JobId, Mint, PeerId, Spec, Ticket, WorkerId};

use super::executor::Scene;
use super::{CLIENT, NODE, SESSION, call};

#[test]
fn a_sweep_hears_of_the_other_session_even_if_the_marker_comes_after_it() {
    let mut scene = Scene::new();
    scene.pause_a_task();
    let (second, task) = (PeerId::guest(0xe2), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    let job = JobId(task);
    let sweep = Command::Sweep { id: 7, jobs: vec![SweepTarget::new(job, false)] };
    let mark =
        AgentMessage::Mark { job, task, marker: Marker::new(SessionRoute { session: second, via: NODE }) };
    scene.node.on_message(second, Message::Debug(Box::new(Debug::Command(sweep))));
    scene.node.on_message(CLIENT, Message::Debug(Box::new(Debug::Agent(mark))));
    let is_refusal = |it: &Notice| {
        let Notice::Swept(7, jobs) = it else { return false };
        matches!(jobs[..], [(_, Err(Refusal::Taken { session: SESSION, .. }))])
    };
    // The session stops listening at the last hop's report.
    assert!(scene.notices().take_while(|it| !matches!(it, Notice::Attached { .. })).any(is_refusal));
}

#[test]
fn a_sweep_hears_that_the_top_of_a_dead_clients_job_runs_on() {
    for has_ended in [false, true] {
        let (mut scene, task) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
        let (job, (deps, loans, marker)) = (JobId(task), Default::default());
        let spec = Spec { call: call(task), job, depth: 0, callers: 0, lineage: Default::default() }.into();
        let run = Run {
            spec,
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps,
            loans,
            marker,
        };
        scene.node.on_message(CLIENT, Message::Run(run));
        scene.node.settle();
        let (worker, ticket) = scene.offered();
        scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        if has_ended {
            scene.returns(worker, ticket);
        }
        let target = SweepTarget { is_ownerless: true, ..SweepTarget::new(job, false) };
        scene.command(Command::Sweep { id: 7, jobs: vec![target] });
        let is_refusal = |it: &Notice| matches!(it, Notice::Swept(7, jobs) if jobs[..] == [(job, Err(Refusal::Ownerless))]);
        assert_eq!(scene.notices().any(is_refusal), !has_ended);
    }
}

#[test]
fn a_copy_that_comes_after_the_stop_asks_before_it_starts() {
    let mut scene = Scene::new();
    scene.pause_a_task();
    let mut tasks = Mint::new(CLIENT, WorkerId::CLIENT);
    let (_paused, job) = (tasks.task(1), JobId(tasks.task(1)));
    let retry_above = Some(AttemptAt { peer: PeerId::node(2), ticket: Ticket(1) });
    let sole = Sole { job, depth: 0, callers: 0, function: "f".into(), retry_above, retry: None };
    scene.command(Command::Configure(Config { version: 2, sole: [(sole, 2)].into(), ..Config::default() }));
    scene.send_with(Marker::new(SessionRoute { session: SESSION, via: NODE }));
    scene.node.settle();
    let asks = |it: &Notice| matches!(it, Notice::Launch(it) if matches!(**it, LaunchNotice::MayBeCopy(..)));
    assert!(scene.notices().any(asks));
    assert!(!scene.node.host.told.iter().any(|(_, it)| matches!(it, ToWorker::Run(_))));
}
