//! The way round a cut link: choosing a relay, checking it with echoes, and giving it up.

use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::timing::{CHANGE_RELAY_AFTER, PROBE_EVERY, SUSPECT_AFTER};
use rand::seq::IteratorRandom;

use super::allowance::BURST;
use super::{Detour, Mesh, is_sound};
use crate::frame::{Endpoint, Frame, Packet, Signal};
use crate::link::{LinkId, Links};
use crate::members::Members;

impl Mesh {
    /// Begins, checks or ends the detour of a path that is in trouble.
    pub(super) fn mend(&mut self, node: PeerId, links: &mut Links, members: &Members) {
        let now = links.now;
        let Some(path) = self.paths.get_mut(&node) else { return };
        let direct = path.best(links).filter(|id| is_sound(links, *id)).and_then(|id| links.get(id));
        if path.detour.take_if(|detour| direct.is_some_and(|link| link.answered > detour.began)).is_some() {
            return tracing::debug!("the link to {node} works again");
        }
        if !path.is_wanted(now) {
            return;
        }
        let mut detour = path.detour.take();
        let slowly = if detour.as_ref().is_some_and(|it| now - it.began >= SUSPECT_AFTER) { 2 } else { 1 };
        let mut must_echo = detour.as_ref().is_none_or(|it| now - it.echoed >= slowly * PROBE_EVERY);
        if detour.as_ref().is_none_or(|it| now - it.trusted >= slowly * CHANGE_RELAY_AFTER)
            && let Some(relay) = self.choose_relay(node, detour.as_ref().map(|it| it.relay), links, members)
        {
            tracing::debug!("reaching {node} through {relay}");
            self.detours += u64::from(detour.is_none());
            detour =
                Some(Detour { relay, began: detour.map_or(now, |it| it.began), trusted: now, echoed: now });
            must_echo = true;
        }
        detour = detour.filter(|it| members.address(it.relay).is_some());
        if let Some(detour) = detour.as_mut().filter(|_| must_echo) {
            detour.echoed = now;
            if let Some(link) = self.link_for_detour(detour.relay, links, members) {
                links.send(link, &self.probe(node, Signal::Echo), &[]);
            }
            if let Some(link) = self.link_to(node, links, members) {
                links.ping(link);
            }
        }
        self.paths.entry(node).or_default().detour = detour;
    }

    /// A way that is warm to its end comes first, as a new connection can take seconds, and then a warm link.
    /// After a failure any node may be next, so the one that works is found.
    fn choose_relay(
        &self,
        node: PeerId,
        failed: Option<PeerId>,
        links: &Links,
        members: &Members,
    ) -> Option<PeerId> {
        let rng = &mut rand::rng();
        let eligible = |it: &PeerId| {
            *it != node && *it != self.me && Some(*it) != failed && members.address(*it).is_some()
        };
        let sound = self.far_ends.iter().filter(|(link, _)| is_sound(links, **link)).map(|(_, far)| *far);
        let sound = sound.filter(|far| !members.is_dedicated(*far));
        let between = self.backbone.between(self.me, node);
        let is_linked = |it: &PeerId| between.contains(it) || self.backbone.are_mates(*it, node);
        let mut linked: Vec<_> = sound.clone().filter(is_linked).filter(eligible).collect();
        // Any other relay has to dial the node, which may only be slow, and has dozens of peers doing the same.
        linked.extend(failed.filter(|it| linked.is_empty() && is_linked(it)));
        let warm_to_the_end = linked.into_iter().choose(rng);
        let warm = sound.filter(eligible).choose(rng);
        let is_taken = |chance| failed.is_none() || rand::random_bool(chance);
        let any =
            members.iter().map(|it| it.peer).filter(|it| failed.is_some() || !members.is_dedicated(*it));
        warm_to_the_end.filter(|_| is_taken(0.9)).or(warm.filter(|_| is_taken(0.75))).or_else(|| {
            any.filter(eligible)
                .filter(|it| !self.paths.get(it).is_some_and(|path| path.is_cut(links)))
                .choose(rng)
        })
    }

    pub(super) fn link_for_detour(
        &mut self,
        node: PeerId,
        links: &mut Links,
        members: &Members,
    ) -> Option<LinkId> {
        let best = self.paths.get(&node).and_then(|path| path.best(links));
        if best.is_some() || !self.detour_dials.take(BURST, links.now) {
            return best;
        }
        self.link_to(node, links, members)
    }

    /// `node` cannot reach us directly, so our own packets had better take the same way back.
    pub fn on_echo(&mut self, node: PeerId, link: LinkId, links: &mut Links) {
        let Some(relay) = self.far_end(link).filter(|relay| *relay != node) else { return };
        links.send(link, &self.probe(node, Signal::EchoReply), &[]);
        let now = links.now;
        let path = self.paths.entry(node).or_default();
        path.detour.get_or_insert(Detour { relay, began: now, trusted: now, echoed: now });
        if let Some(direct) = path.best(links) {
            links.ping(direct);
        }
    }

    pub fn on_echo_reply(&mut self, node: PeerId, link: LinkId, now: Duration) {
        let relay = self.far_end(link);
        if let Some(detour) = self.paths.get_mut(&node).and_then(|path| path.detour.as_mut())
            && relay == Some(detour.relay)
        {
            detour.trusted = now;
        }
    }

    fn probe(&self, node: PeerId, signal: Signal) -> Frame {
        Frame::Packet(Packet {
            detoured: true,
            ..Packet::new(Endpoint::node(self.me), Endpoint::node(node), signal)
        })
    }
}
