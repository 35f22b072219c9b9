//! What a runtime remembers of the nodes that have come and gone.

use hopstep_protocol::{Member, PeerId};

use super::executor::Scene;
use super::{SECOND, the_node};

/// An expected failure. Only this memory tells that a ref's owner will never answer, however old the ref is.
#[test]
#[should_panic(expected = "every life is remembered")]
fn a_node_forgets_some_of_the_machines_that_were_replaced_long_ago() {
    let (mut scene, lives) = (Scene::new(), 2..5002);
    for hour in lives.clone() {
        let spot = Member { name: format!("spot{hour}"), peer: PeerId::node(hour.into()), ..the_node() };
        scene.node.on_member(&spot);
        scene.pass(3600 * hour * SECOND);
        scene.node.on_member(&Member { up: false, ..spot });
    }
    let remembered = lives.clone().filter(|it| scene.node.peers.is_gone(PeerId::node((*it).into())));
    assert!(remembered.count() < lives.len(), "every life is remembered");
}
