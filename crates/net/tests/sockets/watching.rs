//! Whom a session suspects, and how soon.

use std::time::Duration;

use hopstep_net::Event;

use crate::proxy::Flow;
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
