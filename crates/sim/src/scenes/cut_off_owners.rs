//! A node that keeps its lease, and does not hear a task's owner.

use hopstep_protocol::debug::{Command, Config, Marker, Notice, SessionRoute};
use hopstep_protocol::worker::ToWorker;

use super::executor::Scene;
use super::{NODE, SECOND, SESSION};

#[test]
fn its_marked_task_starts_only_on_the_sessions_word() {
    let mut scene = Scene::new();
    let has_offered = |scene: &Scene| scene.node.host.told.iter().any(|it| matches!(it.1, ToWorker::Run(_)));
    scene.node.host.unanswered.insert(scene.owner, 9 * SECOND);
    scene.send_with(Marker::new(SessionRoute { session: SESSION, via: NODE }));
    scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
    assert!(!has_offered(&scene));
    let asked =
        scene.notices().find_map(|it| if let Notice::Unsure(nonce) = it { Some(*nonce) } else { None });
    scene.command(Command::Sure(asked.expect("the node has asked")));
    assert!(has_offered(&scene));
}
