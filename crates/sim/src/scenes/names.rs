//! The registrar of actors' names, as it thaws or has no lease.

use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, Life, Name, Part, WillChange};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{Member, Mint, PeerId, TaskId, WorkerId};

use super::executor::Scene;
use super::{CLIENT, SECOND, call, the_node};

const ASKER: PeerId = PeerId::guest(0xa2);

fn name() -> Name {
    Name { user: String::new(), namespace: "shop".into(), name: "till".into() }
}

fn actor() -> TaskId {
    Mint::new(CLIENT, WorkerId::CLIENT).task(1)
}

fn hears(scene: &mut Scene, from: PeerId, message: ActorMessage) {
    scene.node.on_message(from, Message::Actors(message.into()));
    scene.node.settle();
}

fn passes(scene: &mut Scene, turns: u32, each: Duration) {
    for _ in 0..turns {
        scene.node.set_time(scene.node.now + each);
        scene.node.settle();
    }
}

/// The questions that have gone on to the owner, and those that were told that there is no such actor.
fn outcomes(scene: &mut Scene) -> (Vec<u64>, Vec<u64>) {
    let (mut relayed, mut missed) = (Vec::new(), Vec::new());
    for (_, message) in scene.node.host.sent.drain(..) {
        let Message::Actors(message) = message else { continue };
        match *message {
            ActorMessage::Lend(_, (_, search)) => relayed.push(search),
            ActorMessage::Found((_, search), None) => missed.push(search),
            _ => {}
        }
    }
    (relayed, missed)
}

/// A question is on its way to the name's owner as that channel is lost.
fn asked() -> Scene {
    let mut scene = Scene::new();
    hears(&mut scene, CLIENT, ActorMessage::Register(name(), actor()));
    hears(&mut scene, ASKER, ActorMessage::Find(name(), 1));
    assert_eq!(outcomes(&mut scene), (vec![1], vec![]));
    scene
}

#[test]
fn the_question_of_an_asker_whose_channel_was_lost_is_not_served_again() {
    let mut scene = asked();
    [ASKER, CLIENT].into_iter().for_each(|peer| scene.node.on_peer_lost(peer));
    passes(&mut scene, 100, SECOND / 10);
    assert_eq!(outcomes(&mut scene), (vec![], vec![]));
}

#[test]
fn a_lost_owner_keeps_its_name_through_a_freeze_and_while_there_is_no_lease() {
    let mut scene = asked();
    scene.node.on_peer_lost(CLIENT);
    passes(&mut scene, 1, 20 * SECOND);
    scene.node.host.has_lease = false;
    passes(&mut scene, 200, SECOND / 10);
    scene.node.host.has_lease = true;
    passes(&mut scene, 10, SECOND / 10);
    hears(&mut scene, CLIENT, ActorMessage::Restore(name(), actor()));
    passes(&mut scene, 1, SECOND / 10);
    assert_eq!(outcomes(&mut scene), (vec![1], vec![]));
}

#[test]
fn a_lost_owners_name_is_free_after_two_seconds() {
    let mut scene = asked();
    scene.node.on_peer_lost(CLIENT);
    passes(&mut scene, 21, SECOND / 10);
    assert_eq!(outcomes(&mut scene), (vec![], vec![1]));
}

#[test]
fn a_will_is_kept_outside_its_owners_zone() {
    let mut scene = Scene::new();
    for (number, zone) in [(2, ""), (3, ""), (4, ""), (5, "east"), (6, "east")] {
        let (name, peer) = (format!("n{number}"), PeerId::node(number));
        scene.node.on_member(&Member { name, peer, number, zone: zone.into(), ..the_node() });
    }
    let life = Life { name: None, is_detached: true, concurrency: None, description: "".into() };
    let mut call = Box::new(call(actor()));
    call.options.change_process(|process| process.actor = Some(Part::Life(life.into())));
    let (blobs, loans, values) = Default::default();
    hears(&mut scene, CLIENT, ActorMessage::Keep { call, blobs, loans, values });
    let is_will = |it: &ActorMessage| matches!(it, ActorMessage::Will(_, WillChange::Deposit(_)));
    let wills =
        scene.node.host.sent.iter().filter(|(_, it)| matches!(it, Message::Actors(it) if is_will(it)));
    assert_eq!(Vec::from_iter(wills.map(|(deputy, _)| *deputy)), [2, 3, 5].map(PeerId::node));
}
