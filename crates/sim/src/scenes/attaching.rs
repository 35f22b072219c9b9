//! The owner of a saved job that sessions attach to.

use hopstep_protocol::debug::{AgentMessage, Command, Debug, Notice, Refusal};
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{Assigned, JobRequest, JobStatus, SavedJob};
use hopstep_protocol::{JobId, Member, PeerId, TaskId};
use hopstep_runtime::{Runtime, Settings};

use super::{NODE, SESSION, call, the_node};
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
        let job = SavedJob { call: call(JOB.0), user, blobs, objects, marker };
        node.on_job_assigned(Assigned { job, takeovers: 0 });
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
