//! Channels between nodes.

use std::time::Duration;

use hopstep_net::Event;
use hopstep_protocol::Member;
use hopstep_protocol::limits::MAX_PICKLE_BYTES;
use hopstep_protocol::timing::GRACE;

use crate::proxy::Flow;
use crate::world::{PATIENCE, World, exchange};

#[tokio::test]
async fn one_link_opens_on_demand_and_serves_both_ways() {
    let (_world, [mut a, mut b, idle]) = World::start(&[]).await;
    exchange(&mut a, &mut b, 0..2000).await;
    assert_eq!(a.ask(|net| net.counters().links).await, 1);
    assert_eq!(idle.ask(|net| net.counters().links).await, 0);
}

#[tokio::test]
async fn dialling_each_other_at_once_keeps_the_order() {
    let (_world, [mut a, mut b]) = World::start(&[]).await;
    a.send(b.id, 0..5000);
    b.send(a.id, 0..5000);
    b.receive(a.id, 0..5000).await;
    a.receive(b.id, 0..5000).await;
}

#[tokio::test]
async fn a_node_that_is_not_yet_known_is_heard_and_reached() {
    let (mut world, [mut old]) = World::start(&[]).await;
    let mut new = world.add_node();
    new.send(old.id, 0..3);
    let member = world.members[0].clone();
    new.tell(move |net| net.set_member(&member));
    old.receive(new.id, 0..3).await;
    exchange(&mut old, &mut new, 3..6).await;
}

#[tokio::test]
async fn a_cut_link_is_routed_around_until_it_heals() {
    for cut in [Flow::Silent, Flow::SilentInwards] {
        let (world, [mut a, mut b, relay]) = World::start(&[(0, 1)]).await;
        exchange(&mut a, &mut b, 0..100).await;
        world.set_flow(cut);
        exchange(&mut a, &mut b, 100..1000).await;
        assert!(relay.ask(|net| net.counters().packets_relayed).await > 0);

        world.set_flow(Flow::Open);
        let direct_again = async {
            loop {
                let before = relay.ask(|net| net.counters().packets_relayed).await;
                exchange(&mut a, &mut b, 0..100).await;
                if relay.ask(|net| net.counters().packets_relayed).await == before {
                    break;
                }
            }
        };
        tokio::time::timeout(PATIENCE, direct_again).await.unwrap();
    }
}

#[tokio::test]
async fn a_link_that_refuses_is_routed_around_past_a_frozen_relay() {
    let (mut world, [mut a, mut b, mut frozen, _relay]) = World::start(&[(0, 1)]).await;
    exchange(&mut a, &mut frozen, 0..1).await;
    frozen.freeze(60.0);
    world.proxies.clear();
    exchange(&mut a, &mut b, 0..1000).await;
}

#[tokio::test]
async fn an_evicted_node_is_lost_at_once_and_for_good() {
    let (world, [mut a, mut b]) = World::start(&[]).await;
    exchange(&mut a, &mut b, 0..1).await;
    let evicted = Member { up: false, ..world.members[1].clone() };
    a.tell(move |net| net.set_member(&evicted));
    a.expect(PATIENCE, Event::Lost(b.id)).await;
    b.send(a.id, 1..2);
    a.send(b.id, 1..2);
    assert_eq!(a.next(PATIENCE, |_| true).await, Some(Event::Lost(b.id)));
    assert_eq!(a.next(Duration::from_secs(1), |_| true).await, None);
}

#[tokio::test]
async fn a_silent_node_is_quiet_then_lost_and_can_begin_again() {
    let (_world, [mut a, mut b]) = World::start(&[]).await;
    exchange(&mut a, &mut b, 0..1).await;
    b.freeze(GRACE.as_secs_f64() + 4.0);
    tokio::task::yield_now().await;
    a.send(b.id, 1..2);
    a.expect(PATIENCE, Event::Quiet(b.id, true)).await;
    a.expect(GRACE + PATIENCE, Event::Lost(b.id)).await;
    a.send(b.id, 7..8);
    b.expect(PATIENCE, Event::Lost(a.id)).await;
    b.receive(a.id, 7..8).await;
    a.expect(PATIENCE, Event::Quiet(b.id, false)).await;
}

#[tokio::test]
async fn nodes_that_were_frozen_together_blame_nobody() {
    let (_world, [mut a, mut b]) = World::start(&[]).await;
    exchange(&mut a, &mut b, 0..1).await;
    b.freeze(GRACE.as_secs_f64() + 1.2);
    a.send(b.id, 1..2);
    a.freeze(GRACE.as_secs_f64() + 1.0);
    assert_eq!(a.next(GRACE + Duration::from_secs(3), |it| matches!(it, Event::Lost(_))).await, None);
    b.receive(a.id, 1..2).await;
}

#[tokio::test]
async fn the_largest_value_passes_a_gateway_while_others_are_served() {
    let (world, [mut gateway, mut far]) = World::start(&[]).await;
    let (guest, mut other) = (world.guest("ada", "n0").await, world.guest("bob", "n0").await);
    let value: Vec<u8> = (0..251).collect::<Vec<_>>().repeat(MAX_PICKLE_BYTES / 251);
    let (hash, to) = (blake3::hash(&value), far.id);
    guest.ask(move |net| net.send(to, &value)).await;
    exchange(&mut other, &mut far, 0..10).await;
    exchange(&mut gateway, &mut far, 0..10).await;
    let Some(Event::Batch { bytes, .. }) =
        far.next(6 * PATIENCE, |it| matches!(it, Event::Batch { .. })).await
    else {
        panic!("the value never came");
    };
    assert_eq!(blake3::hash(&bytes), hash);
}

#[tokio::test]
async fn progress_on_a_slow_link_counts_as_life() {
    let (world, [mut a, mut b]) = World::start(&[(0, 1)]).await;
    exchange(&mut a, &mut b, 0..1).await;
    world.set_flow(Flow::Slow);
    let sender = a.id;
    b.tell(move |net| net.watch(sender, true));
    let to = b.id;
    a.tell(move |net| net.send(to, &vec![7; 6 << 20]));
    let first = b.next(6 * PATIENCE, |_| true).await;
    assert!(matches!(first, Some(Event::Batch { bytes, .. }) if bytes.len() == 6 << 20));
}
