//! Carries packets between nodes: on a link that opens on demand, or through a third node while that is cut.
//! In a large cluster the backbone carries them until that link is open, and a trickle opens none.

mod allowance;
mod detours;
mod warm;

use std::io;
use std::time::Duration;

use hopstep_protocol::timing::{CLOSE_IDLE_AFTER, CLOSE_STALLED_AFTER, LINK_STALLED_AFTER};
use hopstep_protocol::{Member, PeerId};
use rustc_hash::FxHashMap;

use self::allowance::{Allowance, BURST};
use crate::backbone::Backbone;
use crate::credential::Credential;
use crate::error::Error;
use crate::frame::{Frame, Packet};
use crate::handshake::Hello;
use crate::link::{Link, LinkId, Links};
use crate::members::Members;

const REDIAL_FAILED_AFTER: Duration = Duration::from_millis(500);
/// A detour that carries nothing for this long is given up.
const FORGET_AFTER: Duration = Duration::from_secs(5);

/// How to reach one other node.
#[derive(Default)]
struct Path {
    /// Each with whether the lower id dialled it. Several if both sides dialled at once, or after lost packets.
    links: Vec<(LinkId, bool)>,
    detour: Option<Detour>,
    /// When it last carried a packet of ours or of our guests. Only such a path takes a detour: if relays
    /// took their own, one dead node would set the whole cluster dialling.
    wanted: Option<Duration>,
    failure: Option<Failure>,
}

struct Failure {
    at: Duration,
    /// Nothing listens there, or another peer does.
    gone: bool,
}

struct Detour {
    relay: PeerId,
    began: Duration,
    /// When the relay was chosen or last proved itself.
    trusted: Duration,
    echoed: Duration,
}

pub(crate) struct Mesh {
    pub detours: u64,
    me: PeerId,
    credential: Credential,
    paths: FxHashMap<PeerId, Path>,
    far_ends: FxHashMap<LinkId, PeerId>,
    backbone: Backbone,
    rebuild_at: Option<Duration>,
    /// The bytes that have gone towards each node by the backbone, and since when they are counted.
    trickled: FxHashMap<PeerId, usize>,
    trickled_since: Duration,
    detour_dials: Allowance,
    redials: Allowance,
    /// For links to nodes that the backbone leads to.
    direct_dials: Allowance,
}

impl Path {
    /// Both sides come to choose the same link, so the other falls idle and closes.
    fn best(&self, links: &Links) -> Option<LinkId> {
        if let [(only, _)] = self.links[..] {
            return Some(only);
        }
        self.links
            .iter()
            .max_by_key(|(id, by_lower)| (is_sound(links, *id), *by_lower, *id))
            .map(|(id, _)| *id)
    }

    fn is_cut(&self, links: &Links) -> bool {
        match self.best(links).and_then(|id| links.get(id)) {
            Some(link) => link.waited(links.now) >= Some(LINK_STALLED_AFTER),
            None => self.failure.is_some(),
        }
    }

    fn is_gone(&self, now: Duration) -> bool {
        self.failure.as_ref().is_some_and(|it| it.gone && now - it.at < 3 * REDIAL_FAILED_AFTER)
    }

    fn has_just_failed(&self, now: Duration) -> bool {
        self.failure.as_ref().is_some_and(|it| now - it.at < REDIAL_FAILED_AFTER)
    }

    fn is_wanted(&self, now: Duration) -> bool {
        self.wanted.is_some_and(|at| now - at < FORGET_AFTER)
    }
}

fn is_sound(links: &Links, id: LinkId) -> bool {
    links.get(id).is_some_and(|link| link.is_open() && link.waited(links.now) < Some(LINK_STALLED_AFTER))
}

impl Mesh {
    pub fn new(me: PeerId, credential: Credential) -> Self {
        Self {
            detours: 0,
            me,
            credential,
            paths: FxHashMap::default(),
            far_ends: FxHashMap::default(),
            backbone: Backbone::default(),
            rebuild_at: None,
            trickled: FxHashMap::default(),
            trickled_since: Duration::ZERO,
            detour_dials: Allowance::default(),
            redials: Allowance::default(),
            direct_dials: Allowance::default(),
        }
    }

    pub fn on_member(&mut self, member: &Member, links: &mut Links) {
        self.plan_rebuild(links.now);
        if !member.up {
            for (link, _) in self.paths.remove(&member.peer).into_iter().flat_map(|path| path.links) {
                self.close(link, links);
            }
        }
    }

    pub fn far_end(&self, link: LinkId) -> Option<PeerId> {
        self.far_ends.get(&link).copied()
    }

    /// Sends a packet towards `packet.to.node`. False if every node that could be asked finds it gone.
    pub fn send(&mut self, links: &mut Links, members: &Members, mut packet: Packet, body: &[u8]) -> bool {
        let node = packet.to.node;
        if members.address(node).is_none() && !self.paths.contains_key(&node) {
            return true;
        }
        if !packet.detoured
            && let Some(link) = self.warm_way_to(node, links, members)
        {
            self.note_trickle(&packet, body.len(), links, members);
            links.send(link, &Frame::Packet(packet), body);
            return true;
        }
        let path = self.paths.entry(node).or_default();
        let mut hop = node;
        if !packet.detoured {
            path.wanted = Some(links.now);
            if let Some(detour) = &path.detour {
                (hop, packet.detoured) = (detour.relay, true);
            }
        }
        let gone = hop == node && path.is_gone(links.now);
        let link = if packet.detoured {
            self.link_for_detour(hop, links, members)
        } else {
            self.link_to(hop, links, members)
        };
        if let Some(link) = link {
            links.send(link, &Frame::Packet(packet), body);
        }
        !gone
    }

    fn link_to(&mut self, node: PeerId, links: &mut Links, members: &Members) -> Option<LinkId> {
        let path = self.paths.entry(node).or_default();
        let best = path.best(links);
        if best.is_some() || path.has_just_failed(links.now) {
            return best;
        }
        self.dial(node, links, members)
    }

    /// A new connection is through as soon as the network is back, while TCP leaves the old one waiting.
    fn redial_if_backing_off(&mut self, node: PeerId, links: &mut Links, members: &Members) {
        let Some(path) = self.paths.get(&node).filter(|path| path.is_wanted(links.now)) else { return };
        let is_lost = |id| !is_sound(links, id) && links.get(id).is_some_and(Link::is_backing_off);
        if !path.links.is_empty()
            && !path.has_just_failed(links.now)
            && path.links.iter().all(|(id, _)| is_lost(*id))
            && self.redials.take(BURST, links.now)
        {
            self.dial(node, links, members);
        }
    }

    fn dial(&mut self, node: PeerId, links: &mut Links, members: &Members) -> Option<LinkId> {
        let link = links.dial(members.address(node)?, &self.credential, Hello::Node(self.me));
        self.paths.entry(node).or_default().links.push((link, self.me < node));
        self.far_ends.insert(link, node);
        Some(link)
    }

    pub fn on_accepted(&mut self, link: LinkId, node: PeerId) {
        let path = self.paths.entry(node).or_default();
        path.links.push((link, node < self.me));
        path.failure = None;
        self.far_ends.insert(link, node);
    }

    pub fn on_opened(&mut self, link: LinkId, node: PeerId, links: &mut Links, members: &Members) {
        if self.far_end(link) != Some(node) {
            self.fail(link, true, links, members);
        } else if let Some(path) = self.paths.get_mut(&node) {
            path.failure = None;
        }
    }

    pub fn on_failed(&mut self, link: LinkId, error: &Error, links: &mut Links, members: &Members) {
        tracing::debug!("{error}");
        let gone = matches!(error, Error::Unreachable { source, .. } if source.kind() == io::ErrorKind::ConnectionRefused);
        self.fail(link, gone, links, members);
    }

    fn fail(&mut self, link: LinkId, gone: bool, links: &mut Links, members: &Members) {
        let Some(node) = self.close(link, links) else { return };
        let Some(path) = self.paths.get_mut(&node) else { return };
        path.failure = Some(Failure { at: links.now, gone: gone && path.links.is_empty() });
        if path.links.is_empty() {
            self.mend(node, links, members);
        }
    }

    pub fn close(&mut self, link: LinkId, links: &mut Links) -> Option<PeerId> {
        links.close(link);
        let node = self.far_ends.remove(&link)?;
        self.paths.get_mut(&node)?.links.retain(|(id, _)| *id != link);
        Some(node)
    }

    pub fn on_tick(&mut self, links: &mut Links, members: &Members) {
        let now = links.now;
        let is_spent = |id: &LinkId| {
            links.get(*id).is_none_or(|link| {
                link.is_open() && link.waited(now) >= Some(CLOSE_STALLED_AFTER)
                    || now - link.used >= CLOSE_IDLE_AFTER
            })
        };
        for link in self.far_ends.keys().copied().filter(is_spent).collect::<Vec<_>>() {
            self.close(link, links);
        }
        self.paths.retain(|_, path| {
            if !path.is_wanted(now) {
                path.detour.take_if(|detour| now - detour.began >= FORGET_AFTER);
                path.failure.take_if(|failure| now - failure.at >= FORGET_AFTER);
            }
            !path.links.is_empty() || path.detour.is_some() || path.failure.is_some()
        });
        let troubled = self.paths.iter().filter(|(_, path)| path.detour.is_some() || path.is_cut(links));
        for node in troubled.map(|(node, _)| *node).collect::<Vec<_>>() {
            self.redial_if_backing_off(node, links, members);
            self.mend(node, links, members);
        }
        self.tend_backbone(links, members);
    }
}
