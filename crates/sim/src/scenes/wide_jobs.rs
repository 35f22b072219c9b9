//! Each kind of request about a very wide job, debugged and not, costs no more than the job is wide.

use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, Life, Part};
use hopstep_protocol::debug::{
    AgentMessage, Command, Config, Debug, FromTracer, Hold, Marker, Notice, Pace, SessionRoute, SweepTarget,
};
use hopstep_protocol::peer::{Abort, Leeway, Loan, Message, Provenance, Run};
use hopstep_protocol::worker::{Ending, FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{Call, JobId, Member, Mint, ObjectId, PeerId, Spec, TaskId, Ticket, WorkerId};

use super::executor::Scene;
use super::work::assert_linear_time;
use super::{CLIENT, NODE, SECOND, SESSION, call, the_node};

const ROUTE: SessionRoute = SessionRoute { session: SESSION, via: NODE };
const OTHER: PeerId = PeerId::node(2);
/// As many as a driver gives one turn.
const MESSAGES: usize = 1024;

/// A task that runs on `NODE`, whose children stay there or go to a node that never answers.
struct Job {
    scene: Scene,
    top: TaskId,
    worker: WorkerId,
    by: Ticket,
    mint: Mint,
    requests: u32,
    /// The most messages that one turn has sent.
    longest_turn: usize,
}

impl Job {
    fn start(is_marked: bool, loans: Vec<Loan>) -> Self {
        let mut scene = Scene::new_as(&Member { name: "here".into(), ..the_node() });
        scene.node.on_member(&Member { name: "there".into(), peer: OTHER, ..the_node() });
        let top = Mint::new(CLIENT, WorkerId::CLIENT).task(1);
        let mut call = call(top);
        call.args.refs = loans.iter().map(|it| it.object).collect();
        let spec = Spec { call, job: JobId(top), depth: 0, callers: 0, lineage: Default::default() }.into();
        let (sharing, haste, deps) = Default::default();
        let marker = is_marked.then(|| Marker::new(ROUTE).into());
        let run = Run { spec, attempt: 1, sharing, leeway: Leeway::None, haste, deps, loans, marker };
        scene.node.on_message(CLIENT, Message::Run(run));
        scene.node.settle();
        if is_marked {
            scene.command(Command::Configure(Config { version: 1, ..Config::default() }));
        }
        let (worker, by) = scene.offered();
        scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        scene.worker_says(worker, FromWorker::Started(by));
        Self { scene, top, worker, by, mint: Mint::new(NODE, worker), requests: 0, longest_turn: 0 }
    }

    fn turn(&mut self, after: Duration, input: impl FnOnce(&mut Scene)) {
        let before = self.scene.node.host.sent.len();
        input(&mut self.scene);
        self.scene.pass(self.scene.node.now + after);
        self.longest_turn = self.longest_turn.max(self.scene.node.host.sent.len() - before);
    }

    /// Takes turns until the node has nothing more to do at once.
    fn rest(&mut self) {
        const SOON: Duration = Duration::from_micros(200);
        while self.scene.node.next_wake().is_some_and(|at| at <= self.scene.node.now + SOON) {
            self.turn(SOON, |_| {});
        }
    }

    fn says(&mut self, messages: impl IntoIterator<Item = FromWorker>) {
        let (worker, mut messages) = (self.worker, messages.into_iter().peekable());
        while messages.peek().is_some() {
            let some = messages.by_ref().take(MESSAGES);
            self.turn(Duration::ZERO, |scene| some.for_each(|it| scene.node.on_worker(worker, it)));
        }
        self.rest();
    }

    fn hears(&mut self, from: PeerId, message: Message) {
        self.turn(Duration::ZERO, |scene| scene.node.on_message(from, message));
        self.rest();
    }

    fn launch(&mut self, width: usize, node: &str, change: impl Fn(&mut Call)) -> Vec<ObjectId> {
        let (by, tasks) = (self.by, Vec::from_iter((0..width).map(|_| self.mint.task(1))));
        self.says(tasks.iter().map(|task| {
            let mut call = call(*task);
            call.options.node = Some(node.into());
            change(&mut call);
            FromWorker::Launch(Launch { by, call, debug: None })
        }));
        tasks.iter().map(|task| task.result(0)).collect()
    }

    fn waiting(&mut self, objects: Vec<ObjectId>, timeout: Option<Duration>) -> Waiting {
        self.requests += 1;
        Waiting { by: self.by, request: self.requests.into(), objects, timeout, aside: false, marking: true }
    }

    /// Gives their requests.
    fn make_futures(&mut self, refs: impl Iterator<Item = ObjectId>) -> Vec<FromWorker> {
        let (by, all) = (self.by, Vec::from_iter(refs.map(|id| self.waiting(vec![id], None))));
        let withdrawals = all.iter().map(|it| FromWorker::Withdraw(it.request)).collect();
        self.says(all.into_iter().flat_map(|waiting| {
            let future = FromWorker::Wait { waiting: Waiting { aside: true, ..waiting }, count: 1 };
            [FromWorker::Debug(FromTracer::MakesFuture(by).into()), future]
        }));
        withdrawals
    }

    fn attach(&mut self) {
        let mark = AgentMessage::Mark { job: JobId(self.top), task: self.top, marker: Marker::new(ROUTE) };
        self.hears(CLIENT, Message::Debug(Debug::Agent(mark).into()));
    }

    fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.scene.node.host.told.iter().filter_map(|(_, it)| match it {
            ToWorker::Reply { reply, .. } => Some(reply),
            _ => None,
        })
    }
}

fn assert_linear_either_way(scene: impl Fn(&mut Job, usize)) {
    for is_marked in [false, true] {
        assert_linear_time(|width| scene(&mut Job::start(is_marked, Vec::new()), width));
    }
}

fn shuffled<T>(mut items: Vec<T>) -> Vec<T> {
    rand::seq::SliceRandom::shuffle(
        &mut items[..],
        &mut <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(0),
    );
    items
}

#[test]
fn queued_tasks_are_cancelled_in_any_order() {
    assert_linear_either_way(|job, width| {
        let refs = job.launch(width, "here", |_| {});
        job.says(shuffled(refs).into_iter().map(FromWorker::Cancel));
        assert!(job.scene.node.owner.is_empty());
    });
}

#[test]
fn their_parent_is_cancelled() {
    assert_linear_either_way(|job, width| {
        job.launch(width, "here", |_| {});
        job.hears(CLIENT, Message::Abort { task: job.top, why: Abort::Cancelled });
        assert!(job.scene.node.owner.is_empty());
    });
}

#[test]
fn their_client_is_lost() {
    assert_linear_either_way(|job, width| {
        job.launch(width, "here", |_| {});
        job.turn(SECOND, |scene| scene.node.on_peer_lost(CLIENT));
        job.rest();
        assert!(job.scene.node.owner.is_empty());
    });
}

#[test]
fn their_node_is_lost() {
    assert_linear_either_way(|job, width| {
        job.launch(width, "there", |_| {});
        job.turn(SECOND, |scene| scene.node.on_peer_lost(OTHER));
        job.rest();
        assert_eq!(job.scene.node.stats().tasks_retried, width as u64);
    });
}

#[test]
fn their_deadlines_pass() {
    assert_linear_either_way(|job, width| {
        job.launch(width, "here", |call| call.options.deadline = Some(SECOND));
        job.turn(2 * SECOND, |_| {});
        job.rest();
        assert!(job.scene.node.owner.is_empty());
    });
}

#[test]
fn a_get_and_a_wait_time_out() {
    assert_linear_either_way(|job, width| {
        let refs = job.launch(width, "there", |_| {});
        let [get, waiting] = [(); 2].map(|()| job.waiting(refs.clone(), Some(SECOND)));
        job.says([FromWorker::Get(get), FromWorker::Wait { waiting, count: 1 }]);
        job.turn(2 * SECOND, |_| {});
        assert_eq!(job.replies().count(), 2);
    });
}

#[test]
fn futures_of_one_ref_are_withdrawn() {
    assert_linear_either_way(|job, width| {
        let gate = job.launch(1, "there", |_| {})[0];
        let withdrawals = job.make_futures(std::iter::repeat_n(gate, width));
        job.says(shuffled(withdrawals));
        assert!(job.scene.node.requests.is_empty());
    });
}

#[test]
fn futures_are_answered_while_their_task_works_on() {
    assert_linear_either_way(|job, width| {
        let gate = job.launch(1, "there", |_| {})[0];
        let refs = job.launch(width, "here", |call| call.deps = vec![gate]);
        job.make_futures(refs.iter().copied());
        for some in refs.chunks(4) {
            job.says(some.iter().copied().map(FromWorker::Cancel));
        }
        job.turn(SECOND, |_| {});
        assert_eq!(job.replies().count(), width);
    });
}

#[test]
fn tasks_that_end_as_they_wait_for_a_ref_leave_nothing_on_it() {
    assert_linear_either_way(|job, width| {
        let gate = job.launch(1, "there", |_| {})[0];
        let refs = job.launch(width, "here", |call| call.deps = vec![gate]);
        job.says(shuffled(refs).into_iter().map(FromWorker::Cancel));
        assert_eq!(job.scene.node.objects[&gate].waiters.len(), 0);
    });
}

#[test]
fn borrowed_refs_are_cancelled_beside_a_long_queue() {
    assert_linear_time(|width| {
        let mut mint = Mint::new(OTHER, WorkerId(7));
        let refs = Vec::from_iter((0..width).map(|_| mint.task(1).result(0)));
        let loans =
            refs.iter().map(|&object| Loan { object, owner: OTHER, provenance: Provenance::Original });
        let mut job = Job::start(false, loans.collect());
        job.launch(width, "here", |_| {});
        job.says(refs.into_iter().map(FromWorker::Cancel));
        let cancels = job.scene.node.host.sent.iter().filter(|(_, it)| matches!(it, Message::Cancel { .. }));
        assert_eq!(cancels.count(), width);
    });
}

/// For an event that sends a message for each task.
fn assert_sliced(scene: impl Fn(&mut Job, usize)) {
    let [narrow, wide] = [4096, 16_384].map(|width| {
        let mut job = Job::start(false, Vec::new());
        scene(&mut job, width);
        job.longest_turn
    });
    assert!(wide < 2 * narrow, "the longest turn grew from {narrow} to {wide}");
}

#[test]
fn an_attach_goes_in_slices_and_names_each_hop_that_is_to_report() {
    assert_sliced(|job, width| {
        job.launch(width, "there", |_| {});
        job.longest_turn = 0;
        job.attach();
        assert!(job.scene.node.owner.values().all(|it| hopstep_runtime::DebugTask::is_marked(&it.debug)));
        let mut due = std::collections::BTreeSet::from([(NODE, job.top)]);
        for notice in job.scene.notices() {
            if let Notice::Attached { task: Some(task), next, .. } = notice {
                assert!(due.remove(&(NODE, *task)));
                due.extend(next);
            }
        }
        assert!(due.len() == width && due.iter().all(|(node, _)| *node == OTHER));
    });
}

#[test]
fn a_sweep_that_overtakes_the_slices_takes_no_child_for_an_orphan() {
    let mut job = Job::start(false, Vec::new());
    job.launch(4096, "there", |_| {});
    let mark = AgentMessage::Mark { job: JobId(job.top), task: job.top, marker: Marker::new(ROUTE) };
    job.scene.node.on_message(CLIENT, Message::Debug(Debug::Agent(mark).into()));
    job.scene.command(Command::Sweep { id: 1, jobs: vec![SweepTarget::new(JobId(job.top), false)] });
    assert!(job.scene.node.owner.values().all(|it| hopstep_runtime::DebugTask::is_marked(&it.debug)));
    assert!(job.scene.notices().any(|it| matches!(it, Notice::Swept(_, orphans) if orphans.is_empty())));
}

#[test]
fn brief_stops_of_a_mailbox_do_not_each_cost_the_calls_that_wait_for_it() {
    assert_linear_time(|width| {
        let mut job = Job::start(true, Vec::new());
        let life = Life { name: None, is_detached: false, concurrency: None, description: "".into() };
        let as_part =
            |part: Part| move |it: &mut Call| it.options.change_process(|it| it.actor = Some(part.clone()));
        let actor = job.launch(1, "there", as_part(Part::Life(life.into())))[0].0;
        job.hears(OTHER, Message::Actors(ActorMessage::Started { actor, epoch: 1, concurrency: 1 }.into()));
        let calls = job.launch(1024 + width, "there", as_part(Part::Method(actor)));
        let mut hold = |pace: Pace| {
            let (task, hold) = (calls[0].0, Hold::new(pace, pace));
            let hold = AgentMessage::Hold { task, attempt: 1, hold, lag: Default::default() };
            job.hears(OTHER, Message::Debug(Debug::Agent(hold).into()));
        };
        (0..width / 64).for_each(|_| [Pace::Stopped, Pace::Normal].into_iter().for_each(&mut hold));
        // A pause does not wait for the line's rest to end.
        hold(Pace::Paused);
        assert!(hopstep_runtime::DebugTask::is_held(&job.scene.node.owner[&calls[1023 + width].0].debug));
    });
}

#[test]
fn tasks_that_one_result_frees_are_placed_in_slices() {
    assert_sliced(|job, width| {
        let gate = job.launch(1, "here", |_| {})[0];
        job.launch(width, "there", |call| call.deps = vec![gate]);
        let waiting = job.waiting(vec![gate], None);
        job.scene.node.host.told.clear();
        job.says([FromWorker::Get(waiting)]);
        let (worker, ticket) = job.scene.offered();
        job.longest_turn = 0;
        job.turn(Duration::ZERO, |scene| {
            let ending = Ending::Returned([Default::default()].into());
            scene.node.on_worker(worker, FromWorker::Finished { ticket, ending, spent: Default::default() })
        });
        job.rest();
        assert!(job.scene.node.owner.values().all(|it| it.peer() == Some(OTHER)));
    });
}
