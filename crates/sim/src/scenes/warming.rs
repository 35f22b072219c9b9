//! A client that has a node get ready for its tasks.

use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::peer::warming::{Lesson, WarmingMessage};
use hopstep_protocol::worker::{FromWorker, Launch, Profile, Readiness, ToWorker};
use hopstep_protocol::{Blob, Import, JobId, Member, Mint, Payload, PeerId, Spec, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings, warming};

use super::{CLIENT, CODE, NODE, SECOND, call, the_node};
use crate::host::SimHost;

const TEACHER: PeerId = PeerId::node(2);
const TABLE_BYTES: usize = 1 << 20;

struct Scene {
    client: Runtime<SimHost>,
    node: Runtime<SimHost>,
    /// It has a table that two other nodes have had, and a part that none has.
    spec: Arc<Spec>,
    for_teacher: Vec<Message>,
    now: Duration,
}

impl Scene {
    fn new() -> Self {
        let [mut client, node] = [(CLIENT, 0), (NODE, 1)].map(|(me, slots)| {
            let settings = Settings { me, name: "n0".into(), slots, user: String::new(), seed: 0 };
            let mut runtime = Runtime::new(settings, SimHost::new(me, NODE));
            runtime.on_member(&the_node());
            runtime
        });
        let code = Blob { id: CODE, functions: ["f".to_owned()].into(), bytes: Default::default() };
        client.on_worker(WorkerId::CLIENT, FromWorker::Define(code));
        let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
        let (table, part, mut call) = (mint.object(), mint.object(), call(mint.task(1)));
        for object in [table, part] {
            let value = Payload { bytes: vec![0; TABLE_BYTES].into(), refs: Vec::new() };
            client.on_worker(WorkerId::CLIENT, FromWorker::Put { by: Ticket::CLIENT, object, value });
        }
        [TEACHER, PeerId::node(3)].into_iter().for_each(|it| client.on_message(it, Message::Fetch(table)));
        // So that the joiner is sent it by the client.
        [TEACHER, PeerId::node(3)].into_iter().for_each(|it| client.on_peer_lost(it));
        (call.args.refs, call.options.tenant.client) = (vec![table, part], CLIENT.0);
        let spec = Spec { job: JobId(call.task), call, depth: 0, callers: 0, lineage: Default::default() };
        warming::ask(&mut client, NODE, &spec, Some(TEACHER));
        Self { client, node, spec: spec.into(), for_teacher: Vec::new(), now: Duration::ZERO }
    }

    fn pass(&mut self, time: Duration) {
        let until = self.now + time;
        while self.now < until {
            self.now += SECOND / 100;
            for runtime in [&mut self.client, &mut self.node] {
                runtime.set_time(self.now);
                runtime.settle();
            }
            let sent = self.client.host.sent.drain(..).filter(|(to, _)| *to == NODE);
            sent.for_each(|(_, message)| self.node.on_message(CLIENT, message));
            for (to, message) in self.node.host.sent.drain(..) {
                if to == CLIENT {
                    self.client.on_message(NODE, message)
                } else {
                    self.for_teacher.push(message)
                }
            }
        }
    }

    fn is_awaited(&self) -> bool {
        self.client.warming.is_awaited(NODE, CLIENT.0)
    }
}

#[test]
fn a_node_is_warm_once_it_has_the_shared_values_the_libraries_and_a_process() {
    let mut scene = Scene::new();
    scene.pass(SECOND / 2);
    assert_eq!(scene.node.stats().copied_bytes, TABLE_BYTES as u64);
    assert_eq!(scene.node.stats().workers, 0, "it would lack the libraries");

    let Some(Message::Warming(asked)) = scene.for_teacher.pop() else { panic!("no lesson was asked for") };
    let WarmingMessage::AskLesson(profile) = *asked else { panic!("{asked:?}") };
    let imports = vec![Import { module: "pandas".into(), is_chosen: true }];
    let lesson = Lesson { imports, ..Lesson::default() };
    let answer =
        WarmingMessage::Lesson { profile, needs: Default::default(), lesson: lesson.clone(), workers: 1 };
    scene.node.on_message(TEACHER, Message::Warming(answer.into()));
    scene.pass(SECOND / 10);
    assert_eq!(scene.node.host.lessons, [lesson]);
    let [(worker, ToWorker::Setup { .. })] = scene.node.host.told[..] else {
        panic!("it only starts a worker")
    };
    assert!(scene.is_awaited());

    scene.node.on_worker(worker, FromWorker::Readiness(Readiness::Ready));
    scene.pass(SECOND / 10);
    assert!(!scene.is_awaited());

    let mut call = scene.spec.call.clone();
    call.deps = vec![call.args.refs[0]];
    let launch = Launch { by: Ticket::CLIENT, call, debug: None };
    scene.client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
    scene.pass(SECOND / 10);
    assert!(scene.node.host.told.iter().any(|it| matches!(it, (to, ToWorker::Run(_)) if *to == worker)));
    let stats = scene.node.stats();
    assert_eq!((stats.workers_started, stats.copied_bytes), (1, TABLE_BYTES as u64));
}

#[test]
fn a_node_starts_as_many_processes_as_its_teacher_has_one_at_a_time_and_twelve_at_most() {
    for (workers, expected) in [(5, 5), (100, 12)] {
        let mut scene = Scene::new();
        scene.pass(SECOND / 10);
        let profile = Profile::of(&scene.spec.call, false);
        let (needs, lesson) = Default::default();
        let answer = WarmingMessage::Lesson { profile, needs, lesson, workers };
        scene.node.on_message(TEACHER, Message::Warming(answer.into()));
        scene.pass(SECOND / 10);
        for _ in 0..expected {
            let [(worker, ToWorker::Setup { .. })] = std::mem::take(&mut scene.node.host.told)[..] else {
                panic!("it starts one worker")
            };
            assert!(scene.is_awaited());
            scene.node.on_worker(worker, FromWorker::Readiness(Readiness::Ready));
            scene.pass(SECOND / 10);
        }
        assert_eq!((scene.is_awaited(), scene.node.stats().workers_started), (false, expected));
    }
}

#[test]
fn nobody_waits_for_ever_for_a_node_to_get_warm() {
    let mut scene = Scene::new();
    scene.pass(2 * SECOND);
    assert_eq!(scene.node.stats().workers, 1, "it does without a silent teacher");
    assert!(scene.is_awaited());
    scene.pass(29 * SECOND);
    assert!(!scene.is_awaited());
    assert!(!scene.client.has_loans());

    let mut scene = Scene::new();
    scene.client.on_member(&Member { up: false, ..the_node() });
    assert!(!scene.is_awaited());
}
