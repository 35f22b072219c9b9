//! What unmarked work pays for the debugger.

use std::num::Saturating;

use hopstep_agent::Agent;
use hopstep_protocol::debug::{AgentMessage, Command, Debug, Elapsed, Hold, Pace, ToTracer};
use hopstep_protocol::peer::{Message, Resolved, Verdict};
use hopstep_protocol::wire::encode_one;
use hopstep_protocol::worker::{FromWorker, Launch, Offer, Reply, ToWorker, Waiting};
use hopstep_protocol::{Mint, Outcome, Ticket, WorkerId};
use hopstep_runtime::{DebugAttempt, DebugTask, Records, Runtime, Settings};

use super::executor::Scene;
use super::{CLIENT, NODE, SECOND, call, the_node};
use crate::host::SimHost;

#[test]
fn each_record_has_at_most_three_words_of_the_debuggers() {
    let sizes = [
        size_of::<<Agent as Records>::Task>(),
        size_of::<<Agent as Records>::Attempt>(),
        size_of::<<Agent as Records>::Object>(),
        size_of::<<Agent as Records>::Request>(),
    ];
    assert_eq!(sizes, [16, 24, 16, 24], "more belongs in the box that only debugged work has");
}

#[test]
fn a_launch_and_a_value_each_carry_one_byte_for_it() {
    let launch =
        Launch { by: Ticket::CLIENT, call: call(Mint::new(CLIENT, WorkerId::CLIENT).task(1)), debug: None };
    assert_eq!(encode_one(&launch).len(), encode_one(&(launch.by, &launch.call)).len() + 1);
    let value = Resolved::new(Outcome::Value(Default::default()), None);
    assert_eq!(encode_one(&value).len(), encode_one(&value.outcome).len() + 1);
}

#[test]
fn a_task_beside_a_paused_one_takes_the_quick_side_of_the_hooks() {
    let mut scene = Scene::new();
    let (_, stop) = scene.pause_a_task();
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&the_node());
    let mut tasks = Mint::new(CLIENT, WorkerId::CLIENT);
    let [_paused, task] = [(); 2].map(|()| tasks.task(1));
    let launch = |by, task| FromWorker::Launch(Launch { by, call: call(task), debug: None });
    client.on_worker(WorkerId::CLIENT, launch(Ticket::CLIENT, task));
    client.settle();
    let runs =
        client.host.sent.drain(..).filter(|(_, it)| matches!(it, Message::Run(run) if run.marker.is_none()));
    runs.for_each(|(_, run)| scene.node.on_message(CLIENT, run));
    scene.pass(SECOND);

    let (worker, ticket) = scene.offered();
    let is_bare = |it: &ToWorker| matches!(it, ToWorker::Run(Offer { debug: None, .. }));
    assert!(scene.node.host.told.iter().any(|(_, it)| is_bare(it)));
    let child = Mint::new(NODE, worker).task(1);
    scene.worker_says(worker, launch(ticket, child));
    let node = &scene.node;
    assert!(!node.executor[&ticket].debug.is_touched() && !node.owner[&child].debug.is_touched());
    assert!(node.agent.may_have_touched(stop.ticket) && !node.agent.may_have_touched(ticket));
}

/// A client's task launches a child and gets its result. Gives how often the node's hooks got past their tests.
#[cfg(debug_assertions)]
fn hooks_called_by_a_job(scene: &mut Scene, tasks: &mut Mint) -> u64 {
    let before = scene.node.agent.hooks_called();
    let launch = |by, task| FromWorker::Launch(Launch { by, call: call(task), debug: None });
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&the_node());
    let started = client.agent.hooks_called();
    client.on_worker(WorkerId::CLIENT, launch(Ticket::CLIENT, tasks.task(1)));
    client.settle();
    let runs = client.host.sent.drain(..).filter(|(_, it)| matches!(it, Message::Run(_)));
    runs.for_each(|(_, run)| scene.node.on_message(CLIENT, run));

    let take_offer = |scene: &mut Scene| {
        scene.pass(scene.node.now + SECOND / 10);
        let offered = scene.offered();
        scene.node.host.told.clear();
        scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
        offered
    };
    let (worker, by) = take_offer(scene);
    let child = Mint::new(NODE, WorkerId(100 + by.0 as u32)).task(1);
    scene.node.on_worker(worker, launch(by, child));
    let waiting = Waiting { aside: false, ..Waiting::aside(by, 1, child.result(0), None) };
    scene.worker_says(worker, FromWorker::Get(waiting));
    let (childs_worker, ticket) = take_offer(scene);
    scene.returns(childs_worker, ticket);
    let is_got = |it: &ToWorker| matches!(it, ToWorker::Reply { reply: Reply::Got(_), .. });
    assert!(scene.node.host.told.drain(..).any(|(_, it)| is_got(&it)));
    scene.worker_says(worker, FromWorker::Release(child.result(0)));
    scene.returns(worker, by);
    assert!(scene.node.executor.get(&by).is_none());
    client.agent.hooks_called() - started + scene.node.agent.hooks_called() - before
}

#[test]
#[cfg(debug_assertions)]
fn no_hook_is_called_for_a_job_before_a_session_or_after_it() {
    let (mut scene, mut tasks) = (Scene::new(), Mint::new(CLIENT, WorkerId(7)));
    assert_eq!(hooks_called_by_a_job(&mut scene, &mut tasks), 0, "a hook on a task's path needs a `where`");

    let (worker, stop) = scene.pause_a_task();
    assert!(scene.node.agent.is_awake());
    scene.command(Command::End);
    scene.returns(worker, stop.ticket);
    scene.pass(scene.node.now + SECOND);
    scene.node.host.told.clear();
    assert!(!scene.node.agent.is_awake());
    assert_eq!(hooks_called_by_a_job(&mut scene, &mut tasks), 0);
}

#[test]
fn a_client_forgets_a_pause_once_it_has_dropped_the_late_result() {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&the_node());
    let mut tasks = Mint::new(CLIENT, WorkerId::CLIENT);
    // Runs a job, and says whether the client was told that its wait may end late.
    let mut run = |client: &mut Runtime<SimHost>, is_paused: bool| {
        let (task, by) = (tasks.task(1), Ticket::CLIENT);
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by, call: call(task), debug: None }));
        let waiting = Waiting::aside(by, task.serial, task.result(0), None);
        client
            .on_worker(WorkerId::CLIENT, FromWorker::Get(Waiting { aside: false, marking: true, ..waiting }));
        client.settle();
        for (pace, lag) in
            [(Pace::Paused, 0), (Pace::Normal, 1_000_000_000)].into_iter().filter(|_| is_paused)
        {
            client.set_time(client.now + SECOND);
            let (hold, lag) = (Hold::new(pace, pace), Elapsed { lag: Saturating(lag), ..Elapsed::default() });
            let hold = AgentMessage::Hold { task, attempt: 1, hold, lag };
            client.on_message(NODE, Message::Debug(Box::new(Debug::Agent(hold))));
            client.settle();
        }
        let verdict = Verdict::Returned([Outcome::Value(Default::default())].into_iter().collect());
        client.on_message(NODE, Message::Done { task, attempt: 1, verdict, transfer: Default::default() });
        client.settle();
        assert!(matches!(client.host.told.last(), Some((_, ToWorker::Reply { reply: Reply::Got(_), .. }))));
        let is_warning =
            |it: &ToWorker| matches!(it, ToWorker::Debug(it) if matches!(**it, ToTracer::MayEndLate));
        (task.result(0), client.host.told.drain(..).any(|(_, it)| is_warning(&it)))
    };
    let (late, is_warned) = run(&mut client, true);
    assert!(is_warned);
    assert!(!run(&mut client, false).1);
    assert!(client.agent.is_awake(), "the late result may yet be waited for again");
    client.on_worker(WorkerId::CLIENT, FromWorker::Release(late));
    client.settle();
    assert!(!run(&mut client, false).1);
    assert!(!client.agent.is_awake());
}
