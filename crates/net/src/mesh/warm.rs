//! Keeping the backbone's links open, and choosing between them and a link of a node's own.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::timing::KEEP_WARM_AFTER;
use rand::seq::IteratorRandom;

use super::allowance::BURST;
use super::{FORGET_AFTER, Mesh, is_sound};
use crate::backbone::Backbone;
use crate::frame::Packet;
use crate::link::{Link, LinkId, Links};
use crate::members::Members;

/// The backbone follows the membership this much later, so that a crowd of joins rebuilds it only once.
const REBUILD_AFTER: Duration = Duration::from_secs(3);
const BACKBONE_DIALS_PER_TICK: usize = 2;
/// A node gets a link of its own once this much goes to it within `FORGET_AFTER`.
const TRICKLE_BYTES: usize = 64 << 10;
/// What a packet between two nodes counts for at least. One question and its answer are not worth a handshake.
const OWN_PACKET_BYTES: usize = TRICKLE_BYTES / 3;

impl Mesh {
    /// The first is built at once: without one, a guest that speaks to every node would have them all dialled.
    pub fn plan_rebuild(&mut self, now: Duration) {
        let is_first = self.backbone.nodes().next().is_none();
        self.rebuild_at.get_or_insert(if is_first { now } else { now + REBUILD_AFTER });
    }

    fn rebuild_if_due(&mut self, now: Duration, members: &Members) {
        if self.rebuild_at.take_if(|at| now >= *at).is_some() {
            let live: Vec<_> = members.iter().filter(|it| it.up).map(|it| it.peer).collect();
            self.backbone = Backbone::new(self.me, &live, &members.dedicated);
        }
    }

    /// A link into the group of a node that has no open link here. Its far end mends the rest of the way.
    pub(super) fn warm_way_to(
        &mut self,
        node: PeerId,
        links: &mut Links,
        members: &Members,
    ) -> Option<LinkId> {
        self.rebuild_if_due(links.now, members);
        let contact = self.backbone.towards(node)?;
        let own_link = self.paths.get(&node).and_then(|path| path.best(links));
        if own_link.and_then(|id| links.get(id)).is_some_and(Link::is_open) {
            return None;
        }
        let to_contact = self.link_to(contact, links, members);
        let can_stand_in = |far| self.backbone.are_mates(far, node) && !members.is_dedicated(far);
        let into_group = self.far_ends.iter().filter(|(_, far)| can_stand_in(**far));
        let mut ways = to_contact.into_iter().chain(into_group.map(|(link, _)| *link));
        if let Some(sound) = ways.find(|link| is_sound(links, *link)) {
            return Some(sound);
        }
        let is_opening = to_contact.is_some() && !self.paths[&contact].is_cut(links);
        let goes_alone =
            !is_opening && (self.paths.contains_key(&node) || self.direct_dials.take(BURST, links.now));
        to_contact.filter(|_| !goes_alone)
    }

    pub(super) fn note_trickle(
        &mut self,
        packet: &Packet,
        bytes: usize,
        links: &mut Links,
        members: &Members,
    ) {
        let node = packet.to.node;
        let is_own = packet.from.peer == self.me && packet.to.peer == node;
        let trickled = self.trickled.entry(node).or_default();
        *trickled += if is_own { bytes.max(OWN_PACKET_BYTES) } else { bytes };
        // Half of the allowance is kept for the nodes behind a contact that has failed.
        if *trickled > TRICKLE_BYTES
            && self.paths.get(&node).is_none_or(|path| path.links.is_empty())
            && self.direct_dials.take(BURST / 2, links.now)
        {
            self.link_to(node, links, members);
        }
    }

    pub(super) fn tend_backbone(&mut self, links: &mut Links, members: &Members) {
        let now = links.now;
        self.rebuild_if_due(now, members);
        if now - self.trickled_since >= FORGET_AFTER {
            self.trickled.clear();
            self.trickled_since = now;
        }
        let mut missing = Vec::new();
        for node in self.backbone.nodes().filter(|node| members.address(*node).is_some()) {
            match self.paths.get(&node).map(|path| path.best(links)) {
                Some(Some(id)) if links.get(id).is_some_and(|it| now - it.used >= KEEP_WARM_AFTER) => {
                    links.ping(id);
                }
                // A path with no link has failed lately, and is tried again once that is forgotten.
                Some(_) => {}
                None => missing.push(node),
            }
        }
        for node in missing.into_iter().sample(&mut rand::rng(), BACKBONE_DIALS_PER_TICK) {
            self.link_to(node, links, members).inspect(|id| links.ping(*id));
        }
    }
}
