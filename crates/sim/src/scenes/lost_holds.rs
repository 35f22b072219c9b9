//! A client that waits for a held task, whose node is then lost and cannot be evicted.

use std::time::Duration;

use hopstep_protocol::debug::{
    AgentMessage, AttemptAt, Command, Config, Debug, Hold, LaunchDebug, Notice, Pace, SessionRoute, Survivor,
};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{Mint, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;

fn hear(client: &mut Runtime<SimHost>, from: PeerId, message: Debug) {
    client.on_message(from, Message::Debug(Box::new(message)));
    client.settle();
}

/// Whether a `get` for a second times out while the retry, sent to the same node, says nothing.
fn get_times_out(has_paused_descendant: bool) -> bool {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&the_node());
    let (by, task) = (Ticket::CLIENT, Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    let marking = Some(SessionRoute { session: SESSION, via: NODE });
    let debug = Some(Box::new(LaunchDebug { marking, frames: Vec::new(), held: false }));
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by, call: call(task), debug }));
    let (objects, timeout) = (vec![task.result(0)], Some(SECOND));
    let waiting = Waiting { by, request: 1, objects, timeout, aside: false, marking: false };
    client.on_worker(WorkerId::CLIENT, FromWorker::Get(waiting));
    client.settle();
    let hold = Hold { below: Pace::Paused, result: Pace::Paused };
    hear(&mut client, NODE, Debug::Agent(AgentMessage::Hold { task, attempt: 1, hold, lag: Duration::ZERO }));

    client.on_peer_lost(NODE);
    client.settle();
    let place = client.host.sent.iter().find_map(|(_, message)| match message {
        Message::Debug(debug) => match **debug {
            Debug::Notice(Notice::Retrying { place, .. }) => Some(place),
            _ => None,
        },
        _ => None,
    });
    let at = |node| AttemptAt { peer: PeerId::node(node), ticket: Ticket(2) };
    let path = vec![(place.expect("the session is asked"), at(1)), (Default::default(), at(2))];
    let survivors = has_paused_descendant.then_some(Survivor { path, paused: true }).into_iter().collect();
    let config = Config { version: 1, survivors, ..Config::default() };
    hear(&mut client, SESSION, Debug::Command(Command::Configure(config)));
    hear(&mut client, SESSION, Debug::Command(Command::Retry(task, 1)));
    client.set_time(2 * SECOND);
    client.settle();
    client.host.told.iter().any(|(_, told)| matches!(told, ToWorker::Reply { reply: Reply::TimedOut, .. }))
}

#[test]
fn a_paused_task_that_is_lost_holds_no_timer() {
    assert!(get_times_out(false));
}

#[test]
fn a_lost_task_above_a_paused_one_still_holds_them() {
    assert!(!get_times_out(true));
}
