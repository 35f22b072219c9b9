//! What only a large cluster does.

use std::time::Duration;

use hopstep_net::{Event, Net};
use hopstep_protocol::{GuestKind, Member, PeerId, Role};
use tokio::time::{sleep, timeout};

use crate::proxy::{Flow, Proxy};
use crate::world::{PATIENCE, Peer, World, exchange, introduce};

/// A gateway and its mate, its contact in another group and that one's mate, and a guest of the gateway.
///
/// The members that make the cluster large are all in a third group, and never answer as themselves.
async fn large_cluster() -> [Peer; 5] {
    let (mut world, []) = World::start(&[]).await;
    // These ids pair the two groups off, so each node has a link to just one of the other group.
    let [gateway, mate, mut a, mut b] = [0x100, 0x200, 0x101, 0x201].map(|id| world.add_node_as(PeerId(id)));
    let absent = (1..70).map(|n| Member {
        name: format!("absent {n}"),
        peer: PeerId(n << 8 | 2),
        ..world.members[0].clone()
    });
    for member in world.members.iter().cloned().chain(absent) {
        for node in [&gateway, &mate, &a, &b] {
            let member = member.clone();
            node.tell(move |net| net.set_member(&member));
        }
    }
    let mut guest = world.guest("ada", "n0").await;
    // The backbone is built 3 s after a change, at two links a second or more.
    sleep(Duration::from_secs(6)).await;
    exchange(&mut guest, &mut a, 0..1).await;
    exchange(&mut guest, &mut b, 0..1).await;
    if relayed(&a).await > relayed(&b).await {
        [gateway, mate, a, b, guest]
    } else {
        [gateway, mate, b, a, guest]
    }
}

async fn relayed(node: &Peer) -> u64 {
    node.ask(|net| net.counters().packets_relayed).await
}

#[tokio::test]
async fn a_trickle_takes_the_backbone_and_a_flood_gets_its_own_link() {
    let [_gateway, _mate, contact, mut far, mut guest] = large_cluster().await;
    let before = relayed(&contact).await;
    exchange(&mut guest, &mut far, 1..10).await;
    assert!(relayed(&contact).await > before);

    let flood = async {
        loop {
            let before = relayed(&contact).await;
            exchange(&mut guest, &mut far, 0..20_000).await;
            if relayed(&contact).await == before {
                break;
            }
        }
    };
    timeout(PATIENCE, flood).await.unwrap();
}

#[tokio::test]
async fn a_frozen_contact_casts_no_suspicion_on_the_node_behind_it() {
    let [_gateway, _mate, contact, mut far, mut guest] = large_cluster().await;
    let watched = far.id;
    guest.tell(move |net| net.watch(watched, true));
    contact.freeze(60.0);
    let suspected = guest.next(Duration::from_secs(4), |event| *event == Event::Suspected(watched));
    assert_eq!(suspected.await, None);
    exchange(&mut guest, &mut far, 1..100).await;
}

#[tokio::test]
async fn a_frozen_contact_is_passed_on_links_that_are_already_open() {
    // Six groups of eight, and one of members that never answer. Few of the gateway's links lead to `far`.
    let ids = (0..48).map(|n| PeerId((n / 6 + 1) << 8 | (n % 6)));
    let (world, mut nodes) = World::behind_proxies(ids).await;
    let absent =
        |n: u64| Member { name: format!("absent {n}"), peer: PeerId(n << 8 | 7), ..world.members[0].clone() };
    introduce(&nodes, &(1..20).map(absent).collect::<Vec<_>>()).await;
    let mut guest = world.guest("ada", "n0").await;
    sleep(Duration::from_secs(8)).await;
    world.set_flow(Flow::Cold);
    for group in 1..6 {
        let mut mates: Vec<_> = nodes.iter_mut().skip(group).step_by(6).collect();
        let mut relays = Vec::new();
        for mate in &mut mates {
            exchange(&mut guest, mate, 0..1).await;
        }
        for mate in &mates {
            relays.push(relayed(mate).await);
        }
        let contact = (0..relays.len()).max_by_key(|index| relays[*index]).unwrap();
        mates.remove(contact).freeze(60.0);
        for far in mates.iter().map(|mate| mate.id) {
            guest.tell(move |net| net.watch(far, true));
        }
    }
    assert_eq!(guest.next(Duration::from_secs(5), |it| matches!(it, Event::Suspected(_))).await, None);
}

#[tokio::test]
async fn slow_connections_set_off_no_storm_of_dials() {
    let (world, mut nodes) = World::behind_proxies([1, 2].map(PeerId::node)).await;
    let cold = Proxy::to(String::new()).await;
    cold.set(Flow::Cold);
    let unreached = |n: u64| Member {
        name: format!("unreached {n}"),
        peer: PeerId::node(n),
        address: cold.address.clone(),
        ..world.members[0].clone()
    };
    introduce(&nodes, &(3..800).map(unreached).collect::<Vec<_>>()).await;
    let [sender, relay] = &mut nodes[..] else { unreachable!() };
    exchange(sender, relay, 0..1).await;
    (3..53).for_each(|n| sender.send(PeerId::node(n), 0..1));
    sleep(Duration::from_secs(5)).await;
    // For its own 50 peers, for the backbone, and for detours: 32 at once and 8 a second.
    let links = sender.ask(|net| net.counters().links).await;
    assert!((50..=50 + 56 + 32 + 8 * 6).contains(&links), "{links}");
}

#[tokio::test]
async fn a_guest_that_speaks_to_every_node_through_a_new_or_slow_gateway_has_few_dialled() {
    let (world, nodes) = World::behind_proxies([1].map(PeerId::node)).await;
    let cold = Proxy::to(String::new()).await;
    cold.set(Flow::Cold);
    let others = || (2..800).map(PeerId::node);
    let member = world.members[0].clone();
    let unreached = |peer| Member {
        name: format!("unreached {peer}"),
        peer,
        address: cold.address.clone(),
        ..member.clone()
    };
    introduce(&nodes, &others().map(unreached).collect::<Vec<_>>()).await;
    let guest = world.guest("ada", "n0").await;
    others().for_each(|node| guest.send(node, 0..1));
    sleep(Duration::from_secs(4)).await;
    // The backbone, and twice 32 at once and 8 a second. A slow host may take longer than the sleep.
    let links = nodes[0].ask(|net| net.counters().links).await;
    assert!((56..=56 + 2 * (32 + 8 * 8)).contains(&links), "{links}");
}

#[tokio::test]
async fn one_silent_node_among_many_does_not_move_a_client() {
    let (world, mut nodes) = World::start::<16>(&[]).await;
    let mut guest = world.guest("ada", "n0").await;
    let [others @ .., silent] = &mut nodes;
    silent.freeze(60.0);
    guest.send(silent.id, 0..1);
    for round in 0..15 {
        for node in others.iter_mut() {
            exchange(&mut guest, node, round..round + 1).await;
        }
        sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(guest.ask(|net| net.gateway()).await, others[0].id);
}

async fn dedicate(nodes: &[Peer], dedicated: &[PeerId]) {
    for node in nodes {
        let dedicated = dedicated.to_vec();
        node.ask(move |net| net.set_dedicated(&dedicated)).await;
    }
}

async fn guest_of_any(world: &World) -> Peer {
    let credential = world.credential("ada", Role::Engineer);
    Peer::drive(Net::guest(&world.cluster, &credential, GuestKind::Client, None).await.unwrap())
}

#[tokio::test]
async fn a_guest_leaves_a_dedicated_node_unless_it_named_it() {
    let (mut world, mut nodes) = World::start::<2>(&[]).await;
    world.cluster.nodes.truncate(1);
    let (mut early, mut named) = (guest_of_any(&world).await, world.guest("bob", "n0").await);
    exchange(&mut early, &mut nodes[0], 0..1).await;
    exchange(&mut named, &mut nodes[0], 0..1).await;
    let [voter, other] = [nodes[0].id, nodes[1].id];
    dedicate(&nodes, &[voter]).await;
    for mut guest in [early, guest_of_any(&world).await] {
        guest.expect(PATIENCE, Event::Dedicated(vec![voter])).await;
        guest.expect(PATIENCE, Event::Gateway(other)).await;
        exchange(&mut guest, &mut nodes[0], 1..100).await;
    }
    assert_eq!(named.next(Duration::from_secs(3), |it| matches!(it, Event::Gateway(_))).await, None);
}

#[tokio::test]
async fn a_guest_that_reaches_only_dedicated_nodes_uses_them_and_still_fails_over() {
    let (mut world, mut nodes) = World::behind_proxies((1..=6).map(PeerId::node)).await;
    world.cluster.nodes.truncate(2);
    dedicate(&nodes, &[1, 2].map(PeerId::node)).await;
    (2..6).for_each(|index| world.proxies[&(index, index)].set(Flow::Cold));
    let mut guest = guest_of_any(&world).await;
    let first = usize::from(guest.ask(|net| net.gateway()).await == nodes[1].id);
    exchange(&mut guest, &mut nodes[first], 0..100).await;
    nodes[first].kill().await;
    let second = &mut nodes[1 - first];
    // Well before the dials to the others time out.
    guest.expect(Duration::from_secs(3), Event::Gateway(second.id)).await;
    exchange(&mut guest, second, 0..100).await;
}

#[tokio::test]
async fn a_detour_takes_a_dedicated_node_only_when_it_must() {
    let (world, mut nodes) = World::start::<8>(&[(0, 1)]).await;
    let dedicated: Vec<_> = nodes[3..].iter().map(|node| node.id).collect();
    dedicate(&nodes, &dedicated).await;
    let [a, b, relay, voters @ ..] = &mut nodes;
    for other in voters.iter_mut().chain([&mut *relay]) {
        exchange(a, other, 0..1).await;
        exchange(b, other, 0..1).await;
    }
    world.set_flow(Flow::Silent);
    exchange(a, b, 0..100).await;
    for voter in voters {
        assert_eq!(relayed(voter).await, 0);
    }
    relay.kill().await;
    exchange(a, b, 100..200).await;
}
