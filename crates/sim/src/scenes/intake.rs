//! A node of one slot, which is sent more jobs than it should have waiting.

use std::time::Duration;

use hopstep_protocol::copies::{CopyId, CopyMessage};
use hopstep_protocol::peer::{Haste, Leeway, Loan, Message, Provenance, Resolved, Run};
use hopstep_protocol::worker::{FromWorker, Readiness, Waiting};
use hopstep_protocol::{JobId, Mint, ObjectId, Outcome, Spec, WorkerId};

use super::executor::Scene;
use super::{CLIENT, SECOND, call};
use crate::value::Value;

const JOBS: usize = 100;
const OTHER: u64 = 7;
/// Its task never waits, and never ends.
const HOG: u64 = 9;

struct Node {
    scene: Scene,
    mint: Mint,
    /// What every task but the hog's waits for. The client has it.
    awaited: ObjectId,
    is_large: bool,
    deadline: Option<Duration>,
}

impl Node {
    fn new(is_full: bool, pauses: usize) -> Self {
        let mut mint = Mint::new(CLIENT, WorkerId(5));
        let mut node =
            Self { scene: Scene::new(), awaited: mint.object(), mint, is_large: false, deadline: None };
        node.send(usize::from(is_full), HOG, 0);
        node.pass(5 * SECOND);
        node.scene.node.host.told.clear();
        (0..pauses).for_each(|_| _ = node.scene.pause_a_task());
        node
    }

    fn send(&mut self, count: usize, client: u64, depth: u32) {
        for _ in 0..count {
            let mut call = call(self.mint.task(1));
            (call.options.tenant.client, call.args.refs) = (client, vec![self.awaited]);
            call.function.index = 1 + depth;
            let spec = Spec { job: JobId(call.task), call, depth, callers: 0, lineage: Default::default() };
            let loans = vec![Loan { object: self.awaited, owner: CLIENT, provenance: Provenance::Original }];
            let (sharing, deps, marker) = Default::default();
            let haste = Haste { left: self.deadline, ..Haste::default() };
            let (spec, leeway) = (spec.into(), Leeway::None);
            let run = Run { spec, attempt: 1, sharing, leeway, haste, deps, loans, marker };
            self.scene.node.on_message(CLIENT, Message::Run(run));
        }
    }

    fn pass(&mut self, time: Duration) {
        let until = self.scene.node.now + time;
        while self.scene.node.now < until {
            self.scene.pass(self.scene.node.now + SECOND / 200);
            if self.is_large {
                let news = CopyMessage::Expect(CopyId::Value(self.awaited));
                self.scene.node.on_message(CLIENT, Message::Copies(news.into()));
            }
            let runnable = self.scene.node.executor.iter().filter(|(_, it)| it.is_runnable());
            let on_workers =
                runnable.filter_map(|(by, it)| Some((*by, it.worker()?, it.spec.call.options.tenant.client)));
            for (by, worker, client) in Vec::from_iter(on_workers) {
                self.scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
                self.scene.worker_says(worker, FromWorker::Readiness(Readiness::Ready));
                if !self.scene.node.objects.is_pending(self.awaited) {
                    self.scene.returns(worker, by);
                } else if client != HOG {
                    let waiting = Waiting { aside: false, ..Waiting::aside(by, by.0, self.awaited, None) };
                    self.scene.worker_says(worker, FromWorker::Get(waiting));
                }
            }
        }
    }

    /// The value arrives, and every task that waits for it can end.
    fn resolve(&mut self) {
        let value = Resolved::new(Outcome::Value(Value::plain(0).pickle(Vec::new(), false)), None);
        let (object, transfer) = (self.awaited, Default::default());
        self.scene.node.on_message(CLIENT, Message::Value { object, value, transfer });
    }

    fn waiting(&self, client: u64, depth: u32) -> usize {
        let all = self.scene.node.executor.values().filter(|it| it.waits > 0);
        all.filter(|it| (it.spec.call.options.tenant.client, it.spec.depth) == (client, depth)).count()
    }

    fn waiting_after(mut self, time: Duration) -> usize {
        self.send(JOBS, CLIENT.0, 0);
        self.pass(time);
        self.waiting(CLIENT.0, 0)
    }
}

#[test]
fn a_full_node_starts_few_more_jobs_while_many_tasks_wait_and_counts_no_paused_one() {
    let [plain, beside_pauses] = [0, 20].map(|pauses| Node::new(true, pauses).waiting_after(9 * SECOND));
    assert!((12..=20).contains(&plain), "{plain}");
    assert_eq!(beside_pauses, plain);
}

#[test]
fn jobs_that_all_wait_for_the_last_all_start() {
    assert_eq!(Node::new(false, 0).waiting_after(5 * SECOND), JOBS);
    assert_eq!(Node::new(true, 0).waiting_after(100 * SECOND), JOBS);
}

#[test]
fn while_a_table_arrives_only_its_clients_new_jobs_are_held_back() {
    let mut node = Node { is_large: true, ..Node::new(false, 0) };
    node.send(JOBS, CLIENT.0, 0);
    node.pass(20 * SECOND);
    assert_eq!(node.waiting(CLIENT.0, 0), 12);

    node.send(10, CLIENT.0, 1);
    node.send(3, OTHER, 0);
    node.pass(SECOND / 10);
    assert_eq!([(CLIENT.0, 0), (CLIENT.0, 1), (OTHER, 0)].map(|it| node.waiting(it.0, it.1)), [12, 10, 3]);

    node.resolve();
    node.pass(2 * SECOND);
    assert_eq!(node.scene.node.stats().tasks_finished as usize, JOBS + 13);
}

#[test]
fn a_table_holds_back_no_job_that_has_a_deadline_and_no_other_for_ever() {
    let beside_a_table = |deadline| Node { is_large: true, deadline, ..Node::new(false, 0) };
    assert_eq!(beside_a_table(Some(1000 * SECOND)).waiting_after(5 * SECOND), JOBS);
    assert_eq!(beside_a_table(None).waiting_after(65 * SECOND), JOBS);
}

#[test]
fn a_fast_client_keeps_as_many_jobs_under_way_as_it_had() {
    let mut node = Node::new(false, 0);
    node.send(50, CLIENT.0, 0);
    node.pass(3 * SECOND);
    node.is_large = true;
    node.pass(SECOND / 100);
    node.send(JOBS, CLIENT.0, 0);
    node.pass(SECOND);
    assert_eq!(node.waiting(CLIENT.0, 0), 50);
    node.is_large = false;
    node.resolve();
    node.pass(SECOND / 2);
    assert!(node.scene.node.stats().tasks_finished >= 50 + 50);
}

#[test]
fn a_batch_that_follows_its_table_at_once_is_not_held_back() {
    let finished_by_step = |is_large| {
        let mut node = Node { is_large, ..Node::new(false, 0) };
        node.send(1, CLIENT.0, 0);
        node.pass(SECOND);
        node.resolve();
        node.send(JOBS, CLIENT.0, 0);
        [(); 20].map(|()| {
            node.pass(SECOND / 20);
            node.scene.node.stats().tasks_finished as usize
        })
    };
    let [plain, after_a_table] = [false, true].map(finished_by_step);
    assert_eq!((after_a_table, plain[19]), (plain, JOBS + 1));
}

#[test]
fn a_busy_node_forks_seldom_for_parents_while_their_processes_come_free_and_only_then() {
    let forks = |is_full, has_freed| {
        let mut node = Node::new(is_full, 0);
        node.send(5, CLIENT.0, 1);
        node.pass(SECOND / 10);
        let waits = node.scene.node.executor.iter().find(|(_, it)| it.waits > 0);
        let (ticket, worker) = waits.map(|(ticket, it)| (*ticket, it.worker().unwrap())).unwrap();
        if has_freed {
            node.scene.returns(worker, ticket);
        }
        let before = node.scene.node.stats().workers_started;
        node.send(10, CLIENT.0, 1);
        node.pass(SECOND / 2);
        let forks = node.scene.node.stats().workers_started - before;
        node.pass(SECOND);
        assert_eq!(node.waiting(CLIENT.0, 1), 15 - usize::from(has_freed), "none waits for long");
        forks
    };
    assert!(forks(true, true) <= 2);
    assert_eq!((forks(true, false), forks(false, true)), (10, 9));
}
