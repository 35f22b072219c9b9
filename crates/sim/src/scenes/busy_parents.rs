//! Parents on a node that is busy with short tasks: where their children go, and how often they are woken.

use std::time::Duration;

use hopstep_protocol::peer::{Leeway, Load, Message, Run, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch, Waiting};
use hopstep_protocol::{Call, JobId, Member, Mint, Outcome, PeerId, Spec, TaskId, Ticket, WorkerId};

use super::cells::give_cell;
use super::executor::Scene;
use super::{CLIENT, NODE, call, the_node};
use crate::value::Value;

const MS: Duration = Duration::from_millis(1);
const OTHER: PeerId = PeerId::node(2);

struct Busy {
    scene: Scene,
    jobs: Mint,
    children: Mint,
}

type Parent = (WorkerId, Ticket);

impl Busy {
    /// It has just had this many jobs in a tenth of a second.
    fn after(jobs: usize, nodes: u64) -> Self {
        let (scene, children) = (Scene::new(), Mint::new(NODE, WorkerId(999)));
        let mut busy = Self { scene, jobs: Mint::new(CLIENT, WorkerId::CLIENT), children };
        (0..jobs).for_each(|_| busy.send_job());
        busy.scene.pass(100 * MS);
        while let Some(it) = busy.scene.node.executor.iter().find_map(|(by, it)| Some((it.worker()?, *by))) {
            busy.finish(it);
        }
        for index in 2..=nodes {
            busy.scene.node.on_member(&Member {
                name: format!("n{index}"),
                peer: PeerId::node(index),
                ..the_node()
            });
        }
        give_cell(&mut busy.scene.node, 0, 1..=nodes);
        busy
    }

    fn send_job(&mut self) {
        let task = self.jobs.task(1);
        let spec =
            Spec { call: call(task), job: JobId(task), depth: 0, callers: 0, lineage: Default::default() }
                .into();
        let (haste, deps, loans, marker) = Default::default();
        let run = Run {
            spec,
            attempt: 1,
            sharing: Default::default(),
            leeway: Leeway::None,
            haste,
            deps,
            loans,
            marker,
        };
        self.scene.node.on_message(CLIENT, Message::Run(run));
    }

    fn offer(&mut self) -> Parent {
        self.scene.node.host.told.clear();
        self.send_job();
        self.scene.node.settle();
        self.scene.offered()
    }

    fn start(&mut self) -> Parent {
        let parent = self.offer();
        self.claim_offers();
        parent
    }

    fn claim_offers(&mut self) {
        self.scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
    }

    fn finish(&mut self, (worker, ticket): Parent) {
        self.claim_offers();
        self.scene.returns(worker, ticket);
    }

    fn launch(&mut self, (worker, by): Parent, change: impl FnOnce(&mut Call)) -> TaskId {
        let task = self.children.task(1);
        let mut call = call(task);
        call.function.index = 1;
        change(&mut call);
        self.scene.worker_says(worker, FromWorker::Launch(Launch { by, call, debug: None }));
        task
    }

    fn get(&mut self, (worker, by): Parent, child: TaskId) {
        self.scene.node.host.told.clear();
        let waiting = Waiting { aside: false, ..Waiting::aside(by, child.serial, child.result(0), None) };
        self.scene.worker_says(worker, FromWorker::Get(waiting));
    }

    fn end(&mut self, task: TaskId, verdict: Verdict) {
        self.scene
            .node
            .on_message(OTHER, Message::Done { task, attempt: 1, verdict, transfer: Default::default() });
        self.scene.node.settle();
    }

    /// Gives a parent that has read its only child.
    fn ending_parent(&mut self) -> Parent {
        let parent = self.start();
        let child = self.launch(parent, |it| it.options.node = Some("n2".into()));
        self.get(parent, child);
        self.end(child, value());
        parent
    }
}

fn value() -> Verdict {
    Verdict::Returned([Outcome::Value(Value::plain(0).pickle(Vec::new(), false))].into_iter().collect())
}

#[test]
fn a_new_parent_queues_behind_an_ending_one_unless_that_waits_again_or_runs_on() {
    for waits_again in [true, false] {
        let mut busy = Busy::after(100, 2);
        let mut ending = None;
        for _ in 0..8 {
            ending.into_iter().for_each(|parent| busy.finish(parent));
            ending = Some(busy.ending_parent());
        }
        // Two come together, and the second finds the slots as the first has left them.
        busy.send_job();
        let (ending, next) = (ending.unwrap(), busy.offer());
        assert_eq!(next.0, ending.0);
        if waits_again {
            let child = busy.launch(ending, |it| it.options.node = Some("n2".into()));
            busy.get(ending, child);
        } else {
            (101..110).for_each(|millis| busy.scene.pass(millis * MS));
        }
        assert_ne!(busy.scene.node.executor[&next.1].worker(), Some(ending.0));
    }
}

#[test]
fn most_spread_tasks_leave_a_cluster_of_any_size_and_those_with_values_last() {
    for (nodes, one_in) in [(2, 1), (2, 5), (8, 5), (16, 5), (1000, 1), (1000, 5)] {
        let mut busy = Busy::after(100, nodes);
        let parent = busy.start();
        let argument = busy.launch(parent, |it| it.options.node = Some("n2".into()));
        busy.end(argument, value());
        let awaited = busy.launch(parent, |it| it.options.node = Some("n2".into()));
        busy.get(parent, awaited);
        let (mut kept, mut received) = ([0; 2], std::collections::BTreeMap::from([(OTHER, 2)]));
        for has_value in (0..1000).map(|index| index % one_in == 0) {
            let task = busy.launch(parent, |it| {
                it.options.spread = true;
                it.deps.extend(has_value.then_some(argument.result(0)));
            });
            let node = busy.scene.node.owner[&task].peer().expect("it is placed");
            if let Some(ticket) = busy.scene.node.executor.ticket_of(NODE, task) {
                kept[usize::from(has_value)] += 1;
                busy.finish((busy.scene.node.executor[&ticket].worker().expect("it runs"), ticket));
            } else {
                let received = *received.entry(node).and_modify(|count| *count += 1).or_insert(1);
                busy.scene.node.on_message(
                    node,
                    Message::Load(Load { received, ..Load::default() }, Default::default()),
                );
            }
        }
        assert!((400..490).contains(&(kept[0] + kept[1])), "{nodes} nodes keep {kept:?}");
        assert!(kept[1] >= 200, "{nodes} nodes keep {kept:?}");
    }
}
