//! An owner that has lost one node of a zone, and cannot yet know of the others.

use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Member, Mint, PeerId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::cells::give_cell;
use super::{CLIENT, NODE, call, the_node};
use crate::host::SimHost;

fn member(number: u64, zone: &str) -> Member {
    Member { name: format!("n{number}"), peer: PeerId::node(number), zone: zone.into(), ..the_node() }
}

fn runs(client: &mut Runtime<SimHost>) -> Vec<PeerId> {
    client.settle();
    client.host.sent.drain(..).filter_map(|(to, it)| matches!(it, Message::Run(_)).then_some(to)).collect()
}

/// A client whose one task has gone to the first of these nodes, which was then the only one.
fn client_of(members: &[Member], seed: u64) -> Runtime<SimHost> {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&members[0]);
    let mut launch =
        Launch { by: Ticket::CLIENT, call: call(Mint::new(CLIENT, WorkerId::CLIENT).task(1)), debug: None };
    launch.call.options.max_retries = 3;
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
    assert_eq!(runs(&mut client), [members[0].peer]);
    members.iter().for_each(|member| client.on_member(member));
    give_cell(&mut client, CLIENT.0, 1..=8);
    client
}

#[test]
fn a_retry_and_a_backup_leave_the_zone_however_few_nodes_are_outside_it() {
    for (size, is_lost) in [(10, true), (10, false), (500, true), (500, false)] {
        for outsider in 2..10 {
            let members = Vec::from_iter((1..size).map(|n| member(n, if n == outsider { "b" } else { "a" })));
            let mut client = client_of(&members, outsider);
            match is_lost {
                true => client.on_member(&Member { up: false, ..members[0].clone() }),
                false => client.on_peer_quiet(members[0].peer, true),
            }
            assert_eq!(runs(&mut client), [PeerId::node(outsider)]);
        }
    }
}

#[test]
fn a_task_that_has_met_every_zone_still_runs() {
    let members = [member(1, "a"), member(2, "b"), member(3, "a")];
    let mut client = client_of(&members, 0);
    for lost in 0..2 {
        client.on_member(&Member { up: false, ..members[lost].clone() });
        assert_eq!(runs(&mut client), [members[lost + 1].peer]);
    }
}
