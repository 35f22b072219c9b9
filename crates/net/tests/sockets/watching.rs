//! Whom a session suspects, and how soon.

use std::time::Duration;

use hopstep_net::Event;
use hopstep_protocol::{Member, PeerId};

use crate::proxy::{Flow, Proxy};
use crate::world::{PATIENCE, Peer, World, exchange};

const DEADLINE: Duration = Duration::from_secs(4);

/// A session on the first node, which watches the second.
async fn watching() -> (World, Peer, [Peer; 4]) {
    let (world, mut nodes) = World::start(&[(0, 1)]).await;
    let mut session = world.guest("ada", "n0").await;
    let watched = nodes[1].id;
    session.tell(move |net| net.watch(watched, true));
    exchange(&mut session, &mut nodes[1], 0..1).await;
    (world, session, nodes)
}

async fn assert_no_suspicion(session: &mut Peer) {
    assert_eq!(session.next(Duration::from_secs(5), |it| matches!(it, Event::Suspected(_))).await, None);
}

#[tokio::test]
async fn a_frozen_node_is_suspected_and_recovers() {
    let (_world, mut session, nodes) = watching().await;
    nodes[1].freeze(5.0);
    session.expect(DEADLINE, Event::Suspected(nodes[1].id)).await;
    session.expect(PATIENCE, Event::Recovered(nodes[1].id)).await;
}

#[tokio::test]
async fn a_frozen_node_is_suspected_though_the_gateway_freezes_too() {
    let (_world, mut session, nodes) = watching().await;
    nodes[0].freeze(60.0);
    nodes[1].freeze(60.0);
    session.expect(DEADLINE, Event::Suspected(nodes[1].id)).await;
}

#[tokio::test]
async fn a_killed_node_is_suspected_before_its_silence_would_tell() {
    let (world, [_gateway, mut watched, _relay]) = World::start(&[]).await;
    let mut session = world.guest("ada", "n0").await;
    watched.kill().await;
    let id = watched.id;
    session.tell(move |net| net.watch(id, true));
    session.expect(Duration::from_millis(2900), Event::Suspected(id)).await;
}

#[tokio::test]
async fn a_short_stall_is_no_death() {
    let (_world, mut session, nodes) = watching().await;
    nodes.iter().for_each(|node| node.freeze(0.5));
    assert_no_suspicion(&mut session).await;
}

#[tokio::test]
async fn a_frozen_gateway_is_not_the_watched_nodes_fault() {
    let (_world, mut session, nodes) = watching().await;
    nodes[0].freeze(60.0);
    assert_no_suspicion(&mut session).await;
}

#[tokio::test]
async fn a_gateway_that_takes_over_late_has_time_to_find_the_watched_node() {
    let (mut world, [first, mut watched, second]) = World::start(&[(0, 1), (2, 1)]).await;
    world.cluster.nodes.remove(1);
    let mut session = world.guest("ada", "n0").await;
    let id = watched.id;
    session.tell(move |net| net.watch(id, true));
    exchange(&mut session, &mut watched, 0..1).await;
    first.freeze(60.0);
    second.freeze(2.3);
    world.set_flow(Flow::Silent);
    assert_eq!(session.next(Duration::from_millis(3450), |it| matches!(it, Event::Suspected(_))).await, None);
    assert_eq!(session.ask(|net| net.gateway()).await, second.id);
    session.expect(Duration::from_millis(1500), Event::Suspected(id)).await;
}

#[tokio::test]
async fn a_node_that_answers_on_its_shortcut_is_suspected_only_at_the_last() {
    let (world, mut nodes) = World::behind_proxies([1, 2].map(PeerId::node)).await;
    let mut session = world.guest("ada", "n0").await;
    let id = nodes[1].id;
    // Only the link between the nodes passes this proxy.
    let between = Proxy::to(world.members[1].address.clone()).await;
    let moved = Member { address: between.address.clone(), ..world.members[1].clone() };
    session.ask(move |net| (net.watch(id, true), net.open_shortcut(id))).await;
    nodes[0].ask(move |net| net.set_member(&moved)).await;
    exchange(&mut session, &mut nodes[1], 0..20).await;
    world.set_flow(Flow::Cold);
    between.set(Flow::Silent);
    assert_eq!(session.next(Duration::from_millis(3450), |it| matches!(it, Event::Suspected(_))).await, None);
    session.expect(Duration::from_millis(1500), Event::Suspected(id)).await;
}

#[tokio::test]
async fn a_cut_link_is_not_the_watched_nodes_fault() {
    let (mut world, mut session, _nodes) = watching().await;
    world.set_flow(Flow::Silent);
    assert_no_suspicion(&mut session).await;
    world.proxies.clear();
    assert_no_suspicion(&mut session).await;
}

#[tokio::test]
async fn a_session_that_was_frozen_blames_nobody() {
    let (_world, mut session, _nodes) = watching().await;
    session.freeze(4.0);
    assert_no_suspicion(&mut session).await;
}
