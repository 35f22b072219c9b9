//! A second session's attach comes to a task that the first still has.

use hopstep_protocol::debug::{
    AgentMessage, Command, Debug, Marker, Notice, Refusal, SessionRoute, SweepTarget,
};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{JobId, Mint, PeerId, WorkerId};

use super::executor::Scene;
use super::{CLIENT, NODE, SESSION};

#[test]
fn a_sweep_hears_of_the_other_session_even_if_the_marker_comes_after_it() {
    let mut scene = Scene::new();
    scene.pause_a_task();
    let (second, task) = (PeerId::guest(0xe2), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    let job = JobId(task);
    let sweep = Command::Sweep { id: 7, jobs: vec![SweepTarget { job, passive: false, top: None }] };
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
