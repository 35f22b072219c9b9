//! Guests, their gateways and the routes to them.

use std::time::Duration;

use bytes::Bytes;
use hopstep_net::{Cluster, Error, Event, Net};
use hopstep_protocol::timing::GRACE;
use hopstep_protocol::{Guest, GuestKind, Identity, Member, PeerId, Role};

use crate::proxy::{Flow, Proxy};
use crate::world::{PATIENCE, World, exchange};

#[tokio::test]
async fn a_gateway_relays_and_vouches() {
    let (world, [gateway, mut far]) = World::start(&[]).await;
    let (mut ada, mut bob) = (world.guest("ada", "n0").await, world.guest("bob", "n1").await);
    assert_eq!(ada.ask(|net| (net.gateway(), net.counters().links)).await, (gateway.id, 1));
    exchange(&mut ada, &mut far, 0..500).await;
    let (id, via) = (ada.id, gateway.id);
    bob.tell(move |net| net.route_hint(id, via));
    exchange(&mut bob, &mut ada, 0..500).await;
    for peer in [gateway, far, bob] {
        assert_eq!(
            peer.ask(move |net| net.identity(id)).await,
            Some(Identity { user: "ada".into(), role: Role::Engineer })
        );
    }
}

#[tokio::test]
async fn nothing_is_lost_when_the_gateway_dies_freezes_or_is_cut_off() {
    for fault in ["dies", "freezes", "is cut off"] {
        let (world, [mut gateway, mut far]) = World::start(&[(0, 1)]).await;
        let mut guest = world.guest("ada", "n0").await;
        exchange(&mut guest, &mut far, 0..10).await;
        guest.send(far.id, 10..3000);
        far.send(guest.id, 10..3000);
        match fault {
            "dies" => gateway.kill().await,
            "freezes" => gateway.freeze(60.0),
            _ => world.set_flow(Flow::Silent),
        }
        far.receive(guest.id, 10..3000).await;
        guest.receive(far.id, 10..3000).await;
        assert_eq!(guest.ask(|net| net.gateway()).await, far.id, "the gateway {fault}");
    }
}

#[tokio::test]
async fn two_guests_that_lose_one_gateway_find_each_other_without_a_directory() {
    let (world, mut nodes) = World::start::<8>(&[]).await;
    let (mut ada, mut bob) = (world.guest("ada", "n0").await, world.guest("bob", "n0").await);
    exchange(&mut ada, &mut nodes[1], 0..1).await;
    exchange(&mut bob, &mut nodes[1], 0..1).await;
    exchange(&mut ada, &mut bob, 0..10).await;
    nodes[0].kill().await;
    exchange(&mut ada, &mut bob, 10..20).await;
}

#[tokio::test]
async fn one_listed_node_is_enough_to_find_the_others() {
    let (world, [_first, second]) = World::start(&[]).await;
    let cluster = Cluster { nodes: world.cluster.nodes[..1].to_vec(), ..world.cluster.clone() };
    let credential = world.credential("ada", Role::Engineer);
    let net = Net::guest(&cluster, &credential, GuestKind::Tool, Some("n1")).await.unwrap();
    assert_eq!((net.gateway(), net.members().count()), (second.id, 2));
    let unknown = Net::guest(&cluster, &credential, GuestKind::Tool, Some("n7")).await;
    assert!(matches!(unknown, Err(Error::UnknownNode(name)) if name == "n7"));
}

#[tokio::test]
async fn a_new_life_of_a_name_ends_the_old_one() {
    let (world, [gateway, mut far]) = World::start(&[]).await;
    let mut guest = world.guest("ada", "n0").await;
    exchange(&mut guest, &mut far, 0..1).await;
    let old = world.members[1].clone();
    let new = Member { peer: PeerId::node(7), incarnation: 2, ..old.clone() };
    let told = new.clone();
    gateway.tell(move |net| net.set_member(&told));
    for event in [Event::Member(Member { up: false, ..old }), Event::Lost(far.id), Event::Member(new)] {
        assert_eq!(guest.next(PATIENCE, |_| true).await, Some(event));
    }
}

#[tokio::test]
async fn a_guest_learns_that_a_forgotten_name_has_gone_and_that_it_has_come_back() {
    let (world, [mut first, second]) = World::start(&[]).await;
    let old = Member {
        name: "old".into(),
        peer: PeerId::node(7),
        incarnation: 5,
        number: 3,
        ..world.members[0].clone()
    };
    let unheard = Member { name: "unheard".into(), peer: PeerId::node(8), number: 5, ..old.clone() };
    let told = [old.clone(), unheard];
    first.ask(move |net| told.iter().for_each(|it| net.set_member(it))).await;
    second.ask(|net| net.forget(&["old"], 4)).await;
    let mut guest = world.guest("ada", "n0").await;
    first.kill().await;
    guest.expect(PATIENCE, Event::Member(Member { up: false, ..old.clone() })).await;
    assert!(guest.ask(|net| net.members().any(|it| it.name == "unheard" && it.up)).await);

    let back = Member { peer: PeerId::node(9), incarnation: 1, number: 6, ..old };
    let told = back.clone();
    second.tell(move |net| net.set_member(&told));
    guest.expect(PATIENCE, Event::Member(back)).await;
}

#[tokio::test]
async fn the_directory_finds_a_guest() {
    let (world, [mut gateway, mut far]) = World::start(&[]).await;
    let mut guest = world.guest("ada", "n0").await;
    gateway.expect(PATIENCE, Event::GuestsChanged).await;
    let directory = gateway.ask(|net| net.guests()).await;
    far.send(guest.id, 0..5);
    far.expect(PATIENCE, Event::NeedDirectory).await;
    let told = directory.clone();
    far.tell(|net| net.set_directory(told));
    guest.receive(far.id, 0..5).await;

    guest.tell(Net::ask_guests);
    gateway.expect(PATIENCE, Event::NeedDirectory).await;
    let stale = Guest { gateway: far.id, ..directory[0].clone() };
    gateway.tell(|net| net.set_directory(vec![stale]));
    guest.expect(PATIENCE, Event::Guests(directory)).await;
}

/// A gateway goes on listing a guest whose connection has gone silent.
#[tokio::test]
async fn the_directory_finds_a_guest_that_two_gateways_list() {
    for is_stale_last in [false, true] {
        let (world, [mut gateway, old, mut far]) = World::start(&[]).await;
        let mut guest = world.guest("ada", "n0").await;
        gateway.expect(PATIENCE, Event::GuestsChanged).await;
        let mut directory = gateway.ask(|net| net.guests()).await;
        directory.insert(is_stale_last.into(), Guest { gateway: old.id, ..directory[0].clone() });
        let (id, via) = (guest.id, old.id);
        far.tell(move |net| net.route_hint(id, via));
        far.send(id, 0..5);
        let answer = async {
            loop {
                far.expect(PATIENCE, Event::NeedDirectory).await;
                let told = directory.clone();
                far.tell(|net| net.set_directory(told));
            }
        };
        let sender = world.members[2].peer;
        tokio::select! {
            () = guest.receive(sender, 0..5) => {}
            _ = answer => {}
        }
    }
}

#[tokio::test]
async fn a_gateway_finds_a_guest_that_has_left_it_without_a_word() {
    let (world, mut nodes) = World::behind_proxies([1, 2].map(PeerId::node)).await;
    let [old, new] = &mut nodes[..] else { unreachable!() };
    let mut guest = world.guest("ada", "n0").await;
    old.expect(PATIENCE, Event::GuestsChanged).await;
    world.proxies[&(0, 0)].set(Flow::Silent);
    new.expect(PATIENCE, Event::GuestsChanged).await;
    let directory = new.ask(|net| net.guests()).await;
    old.send(guest.id, 0..5);
    old.expect(PATIENCE, Event::NeedDirectory).await;
    old.tell(|net| net.set_directory(directory));
    guest.receive(old.id, 0..5).await;
}

#[tokio::test]
async fn a_request_outlives_its_gateway() {
    let (world, [mut first, mut second]) = World::start(&[]).await;
    let mut guest = world.guest("ada", "n0").await;
    let request = guest.ask(|net| net.request(Bytes::from("revoke"))).await;
    first.kill().await;
    let asked = second.next(PATIENCE, |it| matches!(it, Event::Request { .. })).await;
    let Some(Event::Request { asker, identity, body }) = asked else { panic!("nothing was asked") };
    assert_eq!((identity.user.as_str(), &body[..]), ("ada", &b"revoke"[..]));
    second.tell(move |net| net.reply(asker, Bytes::from("done")));
    guest.expect(PATIENCE, Event::Reply { request, body: Bytes::from("done") }).await;
}

#[tokio::test]
async fn a_goodbye_comes_after_the_data_and_reaches_latecomers() {
    let (world, [gateway, mut far, mut late]) = World::start(&[]).await;
    let guest = world.guest("ada", "n0").await;
    guest.send(far.id, 0..1000);
    guest.close();
    far.receive(guest.id, 0..1000).await;
    far.expect(PATIENCE, Event::Lost(guest.id)).await;
    let (id, via) = (guest.id, gateway.id);
    late.tell(move |net| net.route_hint(id, via));
    late.send(id, 0..1);
    late.expect(PATIENCE, Event::Lost(id)).await;
}

#[tokio::test]
async fn an_idle_guest_stays_and_a_killed_one_is_lost() {
    let (world, [_gateway, mut far]) = World::start(&[]).await;
    let (mut idle, mut killed) = (world.guest("ada", "n0").await, world.guest("bob", "n0").await);
    exchange(&mut idle, &mut far, 0..1).await;
    exchange(&mut killed, &mut far, 0..1).await;
    killed.kill().await;
    let is_loss = |event: &Event| matches!(event, Event::Lost(_));
    assert_eq!(far.next(GRACE + PATIENCE, is_loss).await, Some(Event::Lost(killed.id)));
    assert_eq!(far.next(Duration::from_secs(2), is_loss).await, None);
    exchange(&mut idle, &mut far, 1..2).await;
}

#[tokio::test]
async fn a_guest_that_reaches_no_node_says_so_and_comes_back() {
    let (mut world, [mut node]) = World::start(&[]).await;
    let proxy = Proxy::to(world.members[0].address.clone()).await;
    world.cluster.nodes[0].address = proxy.address.clone();
    let moved = Member { address: proxy.address.clone(), ..world.members[0].clone() };
    node.ask(move |net| net.set_member(&moved)).await;
    let mut guest = world.guest("ada", "n0").await;
    proxy.set(Flow::Silent);
    guest.send(node.id, 0..100);
    assert!(guest.next(PATIENCE, |it| matches!(it, Event::Unreachable(_))).await.is_some());
    proxy.set(Flow::Open);
    guest.expect(PATIENCE, Event::Gateway(node.id)).await;
    node.receive(guest.id, 0..100).await;
}
