//! The owner of a saved job that sessions attach to.

use hopstep_protocol::debug::{AgentMessage, AttemptAt, Command, Debug, Hold, Notice, Pace, Refusal};
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{Assigned, JobRequest, JobStatus, SavedJob};
use hopstep_protocol::{JobId, Lapse, Member, PeerId, TaskId, Ticket};
use hopstep_runtime::{Runtime, Settings};

use super::{NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;

const JOB: JobId = JobId(TaskId { origin: 1 << 62 | 7, serial: 1 });

struct Scene(Runtime<SimHost>);

impl Scene {
    /// The job runs on another node.
    fn new() -> Self {
        let settings = Settings { me: NODE, name: "n0".into(), slots: 0, user: String::new(), seed: 0 };
        let mut node = Runtime::new(settings, SimHost::new(NODE, NODE));
        node.on_member(&Member { peer: PeerId::node(2), ..the_node() });
        let (user, blobs, objects, marker) = Default::default();
        let job = SavedJob { call: call(JOB.0), user, blobs, objects, marker, naming: Default::default() };
        node.on_job_assigned(Assigned { job, takeovers: 0, retries: Default::default() });
        node.settle();
        Self(node)
    }

    fn command(&mut self, session: PeerId, command: Command) {
        self.0.on_message(session, Message::Debug(Box::new(Debug::Command(command))));
        self.0.settle();
    }

    fn store_answers(&mut self) {
        self.0.on_job_status(JOB, JobStatus::Running { owner: NODE });
        self.0.settle();
    }

    fn attach(&mut self, session: PeerId) {
        self.command(session, Command::Attach { job: JOB, passive: false });
        self.store_answers();
        self.command(session, Command::Confirm { job: JOB, is_wanted: true });
    }

    fn has_saved_marker_at(&mut self, second: u32) -> bool {
        self.0.set_time(second * SECOND);
        self.0.settle();
        matches!(self.0.host.asked.last(), Some(JobRequest::Mark(JOB, Some(_))))
    }

    fn has_sent(&self, test: impl Fn(&Debug) -> bool) -> bool {
        self.0.host.sent.iter().any(|(_, message)| matches!(message, Message::Debug(debug) if test(debug)))
    }

    fn has_marked(&self) -> bool {
        self.has_sent(|it| matches!(it, Debug::Agent(AgentMessage::Mark { .. })))
    }
}

#[test]
fn no_task_is_marked_until_the_next_owner_would_know_of_the_session() {
    let mut scene = Scene::new();
    scene.command(SESSION, Command::Attach { job: JOB, passive: false });
    assert!(!scene.has_marked());
    scene.command(PeerId::guest(0xe2), Command::Attach { job: JOB, passive: false });
    assert!(
        scene.has_sent(|it| matches!(it, Debug::Notice(Notice::AttachRefused(_, Refusal::Taken { .. }))))
    );
    scene.store_answers();
    scene.command(SESSION, Command::Confirm { job: JOB, is_wanted: true });
    assert!(scene.has_marked());
}

#[test]
fn an_attach_that_the_session_has_given_up_leaves_nothing() {
    let mut scene = Scene::new();
    scene.command(SESSION, Command::Attach { job: JOB, passive: false });
    scene.store_answers();
    scene.command(SESSION, Command::Confirm { job: JOB, is_wanted: false });
    assert!(!scene.has_marked());
    assert!(matches!(scene.0.host.asked.last(), Some(JobRequest::Mark(JOB, None))));
}

#[test]
fn a_job_that_is_left_before_the_store_answers_keeps_no_marker() {
    let mut scene = Scene::new();
    scene.command(SESSION, Command::Attach { job: JOB, passive: true });
    scene.command(SESSION, Command::Leave(JOB));
    scene.store_answers();
    assert!(!scene.has_marked());
    assert!(matches!(scene.0.host.asked.last(), Some(JobRequest::Mark(JOB, None))));
}

#[test]
fn a_silent_session_stays_with_the_job_until_it_has_expired() {
    let mut scene = Scene::new();
    scene.attach(SESSION);
    scene.0.on_peer_quiet(SESSION, true);
    scene.0.settle();
    scene.0.on_lapse(Lapse::Released { session: SESSION, peer: NODE });
    assert!(scene.has_saved_marker_at(3600));
    scene.0.on_lapse(Lapse::Expired(SESSION));
    assert!(!scene.has_saved_marker_at(3600));
}

#[test]
fn a_session_that_detaches_leaves_the_job_at_once() {
    let mut scene = Scene::new();
    scene.attach(SESSION);
    scene.command(SESSION, Command::End);
    assert!(!scene.has_saved_marker_at(0));
}

/// The job's node is lost, and the session has its retry adopt this attempt.
fn retry_adopting(at: AttemptAt) -> Scene {
    let mut scene = Scene::new();
    scene.command(SESSION, Command::Attach { job: JOB, passive: false });
    scene.store_answers();
    scene.command(SESSION, Command::Confirm { job: JOB, is_wanted: true });
    scene.0.on_member(&Member { peer: PeerId::node(2), up: false, ..the_node() });
    scene.command(SESSION, Command::Retry(JOB.0, 1));
    scene.command(SESSION, super::clear(JOB.0, Some(at), true));
    scene
}

fn has_gone_to(scene: &Scene, at: AttemptAt) -> bool {
    scene.0.host.sent.iter().any(|(to, message)| (*to, super::adopts(message)) == (at.peer, Some(at.ticket)))
}

#[test]
fn a_retry_goes_to_an_orphan_on_a_node_that_its_owner_has_yet_to_hear_of() {
    let at = AttemptAt { peer: PeerId::node(3), ticket: Ticket(7) };
    assert!(has_gone_to(&retry_adopting(at), at));
}

/// Whether the job has failed after its owner has lost its channel to the paused task this often.
fn fails_after_lost_channels(count: u32, is_adopted: bool) -> bool {
    let at = AttemptAt { peer: PeerId::node(3), ticket: Ticket(7) };
    let mut scene = retry_adopting(at);
    scene.0.on_member(&Member { name: "third".into(), peer: at.peer, ..the_node() });
    for attempt in 2..2 + count {
        let hold = Hold::new(Pace::Paused, Pace::Paused);
        let paused = AgentMessage::Hold { task: JOB.0, attempt, hold, lag: Default::default() };
        scene.0.on_message(at.peer, Message::Debug(Box::new(Debug::Agent(paused))));
        scene.0.on_peer_lost(at.peer);
        scene.0.on_peer_lost(NODE);
        scene.command(SESSION, Command::Retry(JOB.0, attempt));
        scene.command(SESSION, super::clear(JOB.0, is_adopted.then_some(at), false));
    }
    scene.0.host.asked.iter().any(|asked| matches!(asked, JobRequest::Finish(..)))
}

#[test]
fn taking_a_paused_task_back_uses_up_no_retry() {
    assert!(!fails_after_lost_channels(20, true));
}

#[test]
fn running_it_again_does() {
    assert!(!fails_after_lost_channels(1, false));
    assert!(fails_after_lost_channels(20, false));
}
