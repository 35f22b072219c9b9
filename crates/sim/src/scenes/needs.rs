//! The peers that a step needs, and the arbiters that a reader needs.

use hopstep_protocol::debug::{
    AgentMessage, Command, Debug, Marker, Notice, Progress, SessionRoute, StepError, StepId, Token,
};
use hopstep_protocol::peer::{Dep, Leeway, Loan, Message, Provenance, Resolved, Run, Transfer, Verdict};
use hopstep_protocol::saved::{Assigned, JobRequest, SavedJob};
use hopstep_protocol::timing::SUSPECT_AFTER;
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{
    Call, Failure, JobId, Member, Mint, ObjectId, Outcome, PeerId, Spec, TaskId, WorkerId,
};

use super::executor::Scene;
use super::{CLIENT, NODE, SESSION, call, the_node};
use crate::value::Value;

const OTHER: PeerId = PeerId::node(2);
const TOKEN: Token = Token::new(SessionRoute { session: SESSION, via: NODE }, StepId(1));

fn value() -> Outcome {
    Outcome::Value(Value::plain(0).pickle(Vec::new(), false))
}

impl Scene {
    fn hear_from(&mut self, peer: PeerId, message: Message) {
        self.node.on_message(peer, message);
        self.node.settle();
    }

    fn agent_says(&mut self, peer: PeerId, message: AgentMessage) {
        self.hear_from(peer, Message::Debug(Box::new(Debug::Agent(message))));
    }

    fn progress(&self) -> Vec<&Progress> {
        self.notices()
            .filter_map(|it| if let Notice::Progress(_, it) = it { Some(it) } else { None })
            .collect()
    }

    fn claim(&self) -> u64 {
        let claim = self.debug_messages().find_map(|it| match it {
            Debug::Agent(AgentMessage::Claim { claim, .. }) => Some(*claim),
            _ => None,
        });
        claim.expect("it has claimed")
    }

    fn poll(&mut self, followed: &[ObjectId]) -> Vec<&Progress> {
        self.node.host.sent.clear();
        self.command(Command::PollStep { step: TOKEN.step, followed: followed.to_vec() });
        self.progress()
    }

    /// A task here launches two on `OTHER`, and `give` hands the first one's result to the second.
    fn with_a_reader(give: fn(&mut Call, ObjectId)) -> (Self, ObjectId) {
        let mut scene = Self::new();
        scene.node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
        let (worker, stop) = scene.pause_a_task();
        let mut mint = Mint::new(NODE, worker);
        let [producer, mut reader] = [mint.task(1), mint.task(1)].map(call);
        let result = producer.task.result(0);
        give(&mut reader, result);
        for mut call in [producer, reader] {
            call.options.node = Some("other".into());
            scene.worker_says(worker, FromWorker::Launch(Launch { by: stop.ticket, call, debug: None }));
        }
        (scene, result)
    }

    fn produce(&mut self, result: ObjectId) {
        let (verdict, transfer) = (Verdict::Returned([value()].into()), Transfer::default());
        let task = self.node.host.sent.iter().find_map(|(_, message)| match message {
            Message::Run(run) => Some(run.spec.call.task).filter(|task| task.result(0) == result),
            _ => None,
        });
        self.node.host.sent.clear();
        self.hear_from(
            OTHER,
            Message::Done { task: task.expect("it was sent"), attempt: 1, verdict, transfer },
        );
    }
}

#[test]
fn a_peer_names_those_to_whom_it_has_passed_a_followed_result_in_any_way() {
    let ways: [fn(&mut Call, ObjectId); 2] =
        [|call, id| call.args.refs.push(id), |call, id| call.deps.push(id)];
    for give in ways {
        let (mut scene, result) = Scene::with_a_reader(give);
        scene.produce(result);
        assert_eq!(scene.poll(&[result]), [&Progress::Needs(vec![OTHER])]);
        assert!(scene.poll(&[]).is_empty());
    }
}

#[test]
fn an_arbiter_that_lets_the_producers_node_go_names_it_again_if_it_has_the_ref() {
    let (mut scene, result) = Scene::with_a_reader(|call, id| call.args.refs.push(id));
    let arm = AgentMessage::Arm { objects: vec![result], token: TOKEN, origin: OTHER, has_value: false };
    scene.agent_says(OTHER, arm);
    assert!(!scene.progress().contains(&&Progress::Produced));
    scene.produce(result);
    assert!(scene.progress().ends_with(&[&Progress::Produced, &Progress::Needs(vec![OTHER])]));
}

#[test]
fn a_step_needs_a_silent_arbiter_of_its_targets_other_argument() {
    for is_a_child in [false, true] {
        let (mut scene, mut mint) = (Scene::new(), Mint::new(CLIENT, WorkerId::CLIENT));
        let (ours, theirs, task) = (mint.task(1).result(0), mint.task(1).result(0), mint.task(1));
        let spec = Spec {
            call: Call { deps: vec![ours, theirs], ..call(task) },
            job: JobId(task),
            depth: 0,
            callers: 0,
            lineage: Default::default(),
        };
        let deps = [CLIENT, OTHER].map(|it| Dep::Inline(Resolved { outcome: value(), arbiter: Some(it) }));
        let marker =
            is_a_child.then(|| Box::new(Marker { step: Some(TOKEN.step), ..Marker::new(TOKEN.route) }));
        let run = Run {
            spec: spec.into(),
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::PassOn,
            haste: Default::default(),
            deps: deps.into(),
            loans: Vec::new(),
            marker,
        };
        scene.hear_from(CLIENT, Message::Run(run));
        scene.command(Command::Configure(Default::default()));
        let (claim, token) = (scene.claim(), Some(TOKEN).filter(|_| !is_a_child));
        scene.agent_says(CLIENT, AgentMessage::Claimed { claim, object: ours, token });
        assert!(scene.poll(&[]).is_empty());
        scene.node.host.unanswered.insert(OTHER, SUSPECT_AFTER);
        assert_eq!(scene.poll(&[]), [&Progress::Needs(vec![OTHER]), &Progress::CutOff(vec![OTHER])]);
    }
}

#[test]
fn a_saved_jobs_argument_keeps_its_arbiter() {
    let (mut scene, object) = (Scene::new(), Mint::new(OTHER, WorkerId(1)).task(1).result(0));
    let (worker, stop) = scene.pause_a_task();
    let task = Mint::new(NODE, worker).task(1);
    scene.node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
    let mut child = call(task);
    child.options.node = Some("other".into());
    scene.worker_says(worker, FromWorker::Launch(Launch { by: stop.ticket, call: child, debug: None }));
    let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(vec![object], false))].into());
    let loans = vec![Loan { object, owner: OTHER, provenance: Provenance::Original }];
    let transfer = Transfer { loans, ..Transfer::default() };
    scene.hear_from(OTHER, Message::Done { task, attempt: 1, verdict, transfer });

    let call = Call { deps: vec![object], ..call(TaskId { origin: 1 << 62 | 7, serial: 1 }) };
    let launch = Launch { by: stop.ticket, call, debug: None };
    scene.worker_says(worker, FromWorker::Submit { request: 1, launch, naming: Default::default() });
    let (value, transfer) = (Resolved { outcome: value(), arbiter: Some(OTHER) }, Transfer::default());
    scene.hear_from(OTHER, Message::Value { object, value, transfer });
    let Some(JobRequest::Save(mut job)) = scene.node.host.asked.pop() else { panic!("it is not saved") };
    job.call.options.node = Some("other".into());
    scene.node.on_job_assigned(Assigned { job: *job, takeovers: 0, retries: Default::default() });
    scene.node.settle();
    let Some(Dep::Inline(argument)) = scene.node.host.sent.iter().find_map(|(_, message)| match message {
        Message::Run(run) => run.deps.first(),
        _ => None,
    }) else {
        panic!("the job has not started")
    };
    assert_eq!(argument.arbiter, Some(OTHER));
}

#[test]
fn a_follow_fails_when_its_result_comes_as_lost() {
    let (mut scene, result) = Scene::with_a_reader(|call, id| call.args.refs.push(id));
    let arm = AgentMessage::Arm { objects: vec![result], token: TOKEN, origin: OTHER, has_value: false };
    scene.agent_says(OTHER, arm);
    let (verdict, transfer) = (Verdict::Failed(Failure::Lost, String::new()), Transfer::default());
    scene.hear_from(OTHER, Message::Done { task: result.0, attempt: 1, verdict, transfer });
    assert!(matches!(scene.progress().last(), Some(Progress::Failed(StepError::MachineLost, _))));
}

#[test]
fn a_read_right_behind_the_stores_claim_gets_the_step() {
    let mut scene = Scene::new();
    scene.node.on_member(&Member { name: "other".into(), peer: OTHER, ..the_node() });
    let (worker, stop) = scene.pause_a_task();
    let (inner, job) = (Mint::new(NODE, worker).task(1), JobId::saved(b"key"));
    let [child, top] = [inner, job.0].map(|task| {
        let mut call = call(task);
        call.options.node = Some("other".into());
        call
    });
    let (by, object) = (stop.ticket, inner.result(0));
    scene.worker_says(worker, FromWorker::Launch(Launch { by, call: child, debug: None }));
    let arm = AgentMessage::Arm { objects: vec![object], token: TOKEN, origin: OTHER, has_value: false };
    scene.agent_says(OTHER, arm);

    // The job's result holds the ref, so the store waits for its value before the task does.
    let saved = SavedJob {
        call: top,
        user: String::new(),
        blobs: Vec::new(),
        objects: Vec::new(),
        marker: None,
        naming: Default::default(),
    };
    scene.node.on_job_assigned(Assigned { job: saved, takeovers: 0, retries: Default::default() });
    scene.node.settle();
    let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(vec![object], false))].into());
    scene.hear_from(OTHER, Message::Done { task: job.0, attempt: 1, verdict, transfer: Transfer::default() });
    let waiting =
        Waiting { by, request: 1, objects: vec![object], timeout: None, aside: false, marking: false };
    scene.worker_says(worker, FromWorker::Get(waiting));
    scene.produce(object);
    let mut told = scene.node.host.told.iter();
    assert!(told.any(|(_, it)| matches!(it, ToWorker::Reply { reply: Reply::Landed(..), .. })));
}
