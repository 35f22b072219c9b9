//! A client that launches a stream of jobs while their table is on its way to a node.

use std::time::Duration;

use hopstep_protocol::copies::{CopyId, CopyMessage};
use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, ObjectId, Outcome, Payload, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SECOND, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

const JOBS: usize = 100;

struct Scene {
    client: Runtime<SimHost>,
    mint: Mint,
    table: ObjectId,
    now: Duration,
}

impl Scene {
    /// `early` jobs are launched as the node asks for the table, and `JOBS` a second later.
    fn new(early: usize) -> Self {
        let mut scene = Self::with_no_later_jobs(early);
        scene.launch(JOBS, &[scene.table]);
        scene
    }

    fn with_no_later_jobs(early: usize) -> Self {
        let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
        let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
        client.on_member(&Member { slots: 100, ..the_node() });
        let mut mint = Mint::new(CLIENT, WorkerId::CLIENT);
        let (table, value) = (mint.object(), Payload { bytes: vec![0; 16 << 20].into(), refs: Vec::new() });
        client.on_worker(WorkerId::CLIENT, FromWorker::Put { by: Ticket::CLIENT, object: table, value });
        client.on_message(NODE, Message::Fetch(table));
        let mut scene = Self { client, mint, table, now: Duration::ZERO };
        scene.launch(early, &[table]);
        assert_eq!(scene.sent_within(SECOND).len(), early);
        scene
    }

    fn launch(&mut self, count: usize, refs: &[ObjectId]) {
        for _ in 0..count {
            let mut call = call(self.mint.task(1));
            call.args.refs = refs.into();
            let launch = Launch { by: Ticket::CLIENT, call, debug: None };
            self.client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
        }
    }

    fn sent_within(&mut self, time: Duration) -> Vec<TaskId> {
        let until = self.now + time;
        while self.now < until {
            self.now += SECOND / 20;
            self.client.set_time(self.now);
            self.client.settle();
        }
        let sent = std::mem::take(&mut self.client.host.sent).into_iter();
        sent.filter_map(|(_, it)| if let Message::Run(run) = it { Some(run.spec.call.task) } else { None })
            .collect()
    }

    fn finish(&mut self, task: TaskId) {
        let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(Vec::new(), false))].into());
        let transfer = Default::default();
        self.client.on_message(NODE, Message::Done { task, attempt: 1, verdict, transfer });
    }

    fn table_arrives(&mut self) {
        self.client.on_message(NODE, Message::Copies(CopyMessage::Has(CopyId::Value(self.table)).into()));
    }
}

#[test]
fn few_jobs_are_under_way_until_their_table_has_arrived_and_other_tasks_pass_them() {
    let mut scene = Scene::new(0);
    let first = scene.sent_within(10 * SECOND);
    assert_eq!(first.len(), 4);
    scene.launch(7, &[]);
    assert_eq!(scene.sent_within(SECOND).len(), 7);
    scene.finish(first[0]);
    assert_eq!(scene.sent_within(SECOND).len(), 1);
}

#[test]
fn a_fast_client_keeps_as_many_under_way_as_it_had() {
    let mut scene = Scene::new(50);
    assert_eq!(scene.sent_within(SECOND), []);
    scene.table_arrives();
    assert_eq!(scene.sent_within(SECOND / 2).len(), 50);
}

#[test]
fn a_batch_that_follows_the_table_at_once_is_not_held_back() {
    let mut scene = Scene::with_no_later_jobs(1);
    scene.table_arrives();
    scene.launch(JOBS, &[scene.table]);
    assert_eq!(scene.sent_within(SECOND / 20).len(), JOBS);
}

#[test]
fn quick_jobs_catch_up_with_no_burst() {
    let mut scene = Scene::new(0);
    let mut under_way = scene.sent_within(SECOND);
    scene.table_arrives();
    for _ in 0..JOBS / 4 {
        assert_eq!(under_way.len(), 4);
        under_way.into_iter().for_each(|task| scene.finish(task));
        under_way = scene.sent_within(SECOND / 10);
    }
    assert_eq!(scene.sent_within(SECOND), []);
    scene.launch(JOBS, &[scene.table]);
    assert_eq!(scene.sent_within(SECOND / 20).len(), JOBS, "then there is no limit");
}

#[test]
fn jobs_that_wait_for_each_other_all_start_even_if_the_node_never_has_the_table() {
    let mut scene = Scene::new(0);
    scene.table_arrives();
    assert_eq!(scene.sent_within(5 * SECOND).len(), JOBS);
    assert_eq!(Scene::new(0).sent_within(70 * SECOND).len(), JOBS);
}

#[test]
fn a_job_with_a_deadline_is_not_held_back() {
    let mut scene = Scene::new(0);
    scene.sent_within(SECOND);
    let mut call = call(scene.mint.task(1));
    (call.args.refs, call.options.deadline) = (vec![scene.table], Some(3 * SECOND));
    let task = call.task;
    scene
        .client
        .on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by: Ticket::CLIENT, call, debug: None }));
    assert_eq!(scene.sent_within(SECOND), [task]);
}
