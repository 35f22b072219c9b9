//! A client whose session ends at about the time that its task's node is evicted.

use std::time::Duration;

use hopstep_protocol::debug::{Command, Debug, LaunchDebug, Notice, SessionRoute};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;

const OTHER_NODE: PeerId = PeerId::node(2);

type Client = Runtime<SimHost>;

fn evict(client: &mut Client) {
    client.on_member(&Member { up: false, ..the_node() });
}

fn detach(client: &mut Client) {
    client.on_message(SESSION, Message::Debug(Box::new(Debug::Command(Command::End))));
}

fn lose_the_session(client: &mut Client) {
    client.on_peer_lost(SESSION);
}

fn wait_long(client: &mut Client) {
    client.set_time(10 * SECOND);
}

fn client_with_marked_task() -> Client {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&the_node());
    let (by, call) = (Ticket::CLIENT, call(Mint::new(CLIENT, WorkerId::CLIENT).task(1)));
    let marking = Some(SessionRoute { session: SESSION, via: NODE });
    let debug = Some(Box::new(LaunchDebug { marking, ..Default::default() }));
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by, call, debug }));
    client.settle();
    client
}

/// When a marked task is sent to the other node, to a quarter of a second.
fn time_of_retry(events: &[fn(&mut Client)], from: Duration) -> Option<Duration> {
    let mut client = client_with_marked_task();
    client.on_member(&Member { name: "spare".into(), peer: OTHER_NODE, ..the_node() });
    for event in events {
        event(&mut client);
        client.settle();
    }
    (0..20).map(|quarters| from + SECOND * quarters / 4).find(|now| {
        client.set_time(*now);
        client.settle();
        client.host.sent.iter().any(|sent| matches!(sent, (OTHER_NODE, Message::Run(_))))
    })
}

#[test]
fn a_retry_waits_until_the_word_of_an_ended_session_has_run_out() {
    for end in [detach, lose_the_session] {
        assert_eq!(time_of_retry(&[evict, end], Duration::ZERO), Some(2 * SECOND));
        assert_eq!(time_of_retry(&[end, evict], Duration::ZERO), Some(2 * SECOND));
    }
}

#[test]
fn a_later_eviction_is_retried_at_once() {
    assert_eq!(time_of_retry(&[detach, wait_long, evict], 10 * SECOND), Some(10 * SECOND));
}

#[test]
fn a_session_hears_of_a_lost_node_but_not_of_another_sessions_goodbye() {
    let (mut client, other) = (client_with_marked_task(), PeerId::guest(0xe2));
    client.on_message(other, Message::Debug(Box::new(Debug::Command(Command::End))));
    client.on_peer_lost(other);
    client.on_peer_lost(NODE);
    let lost = client.host.sent.iter().filter_map(|sent| match sent {
        (SESSION, Message::Debug(debug)) => match **debug {
            Debug::Notice(Notice::LostTouch(peer)) => Some(peer),
            _ => None,
        },
        _ => None,
    });
    assert_eq!(lost.collect::<Vec<_>>(), [NODE]);
}
