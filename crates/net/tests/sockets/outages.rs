//! Connections whose packets are lost, so that TCP backs off.

use hopstep_net::{Event, Net};
use hopstep_protocol::timing::SUSPECT_AFTER;
use hopstep_protocol::{GuestKind, Role};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::proxy::Proxy;
use crate::world::{PATIENCE, World, exchange};

#[tokio::test]
async fn a_link_that_backs_off_is_replaced_before_its_node_counts_as_lost() {
    let (world, [mut a, mut b]) = World::start(&[(0, 1)]).await;
    exchange(&mut a, &mut b, 0..10).await;
    world.proxies.values().for_each(Proxy::drop_packets_of_open_connections);
    timeout(SUSPECT_AFTER, exchange(&mut a, &mut b, 10..20)).await.unwrap();
}

#[tokio::test]
async fn a_node_that_is_only_slow_is_not_dialled_again() {
    let (_world, [mut a, mut b]) = World::start(&[]).await;
    exchange(&mut a, &mut b, 0..1).await;
    b.freeze(60.0);
    a.send(b.id, 1..2);
    a.expect(PATIENCE, Event::Quiet(b.id, true)).await;
    sleep(SUSPECT_AFTER / 3).await;
    assert_eq!(a.ask(|net| net.counters().links).await, 1);
}

#[tokio::test]
async fn a_dial_does_not_wait_for_an_attempt_that_was_lost() {
    let (mut world, [_node]) = World::start(&[]).await;
    let proxy = Proxy::to(world.members[0].address.clone()).await;
    proxy.drop_packets_of_half_the_new_connections();
    world.cluster.nodes[0].address = proxy.address.clone();
    let mut guests = JoinSet::new();
    for _ in 0..16 {
        let (cluster, credential) = (world.cluster.clone(), world.credential("ada", Role::Engineer));
        guests.spawn(async move { Net::guest(&cluster, &credential, GuestKind::Tool, None).await.is_ok() });
    }
    assert_eq!(guests.join_all().await, [true; 16]);
}
