//! What unmarked work pays for the debugger.

use hopstep_agent::Agent;
use hopstep_protocol::peer::{Message, Resolved};
use hopstep_protocol::wire::encode_one;
use hopstep_protocol::worker::{FromWorker, Launch, Offer, ToWorker};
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
