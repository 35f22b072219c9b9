//! The other nodes, and which of them take work.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use hopstep_protocol::timing::GRACE;
use hopstep_protocol::{FormerSize, Member, PeerId, Zone};
use rustc_hash::FxHashMap;

use super::cells;
use crate::{Host, Runtime, agent, objects, owner, survey};

/// How long a task waits for a lost node, if no other can take it. That is time for a machine to start again.
const RETURN_PATIENCE: Duration = Duration::from_secs(300);

pub struct Node {
    pub name: String,
    /// As in `Member`. The oldest node has the lowest.
    pub number: u64,
    pub zone: Zone,
    pub address: String,
    pub resources: hopstep_protocol::actors::Resources,
    pub slots: u32,
    /// 0 if it is not known.
    pub memory: u64,
    pub quiet: bool,
    pub is_draining: bool,
    /// It has been quiet for so long that its channel ended. With no majority, no eviction follows.
    pub is_out_of_reach: bool,
}

impl Node {
    pub fn keeps_pinned_tasks(&self) -> bool {
        !self.is_draining && !self.is_out_of_reach
    }
}

/// A name's last life, until it has another.
pub struct Absence {
    pub life: PeerId,
    pub resources: hopstep_protocol::actors::Resources,
    pub slots: u32,
    /// This peer, or one that has told it, knew it alive. Any other may have been gone for months.
    pub was_witnessed: bool,
    pub until: Duration,
}

#[derive(Default)]
pub struct Peers {
    pub live: FxHashMap<PeerId, Node>,
    /// Those of them that declare resources.
    pub equipped: std::collections::BTreeSet<PeerId>,
    /// Every name that has ever joined, with its life if it has one.
    names: BTreeMap<String, Option<PeerId>>,
    /// Lives that are over, with their names and zones.
    gone: FxHashMap<PeerId, (String, Zone)>,
    absences: BTreeMap<String, Absence>,
    former_sizes: BTreeMap<String, Vec<FormerSize>>,
    /// The highest `Member::number` that has been given out.
    pub latest_number: u64,
    /// How often this client has reached no node, and until when a lost node is put down to the last time.
    outages: u32,
    outage_until: Duration,

    /// The voters of a large cluster. They get only the tasks that no other node can take.
    pub dedicated: Vec<PeerId>,
}

impl Peers {
    pub fn is_gone(&self, peer: PeerId) -> bool {
        self.gone.contains_key(&peer)
    }

    /// Whether it is a node that takes work which another could do.
    pub fn is_willing(&self, peer: PeerId) -> bool {
        self.live.get(&peer).is_some_and(|it| !it.quiet && !it.is_draining) && !self.dedicated.contains(&peer)
    }

    /// `None` for a name that has never joined, `Some(None)` for one that is lost.
    pub fn named(&self, name: &str) -> Option<Option<PeerId>> {
        self.names.get(name).copied()
    }

    /// The lives that have lately ended, and have no successor yet.
    pub fn lately_lost(&self, now: Duration) -> impl Iterator<Item = &Absence> {
        self.absences.values().filter(move |it| now < it.until)
    }

    pub fn may_return(&self, name: &str, now: Duration) -> bool {
        self.absences.get(name).is_some_and(|it| now < it.until)
    }

    /// The sizes that a saved job which began then may have counted on, and that their names now lack.
    pub fn sizes_lost_since(&self, began_at: u64) -> impl Iterator<Item = (&str, &FormerSize)> {
        let all =
            self.former_sizes.iter().flat_map(|(name, sizes)| sizes.iter().map(|it| (name.as_str(), it)));
        all.filter(move |(_, size)| began_at < size.until)
    }

    /// For a name's latest life.
    fn note_sizes(&mut self, member: &Member) {
        self.latest_number = self.latest_number.max(member.retired_at.unwrap_or(member.number));
        let until = member.retired_at.unwrap_or(u64::MAX);
        let own = (!member.up).then(|| FormerSize { slots: member.size(), memory: member.memory, until });
        match Vec::from_iter(own.into_iter().chain(member.former_size.as_deref().copied())) {
            sizes if sizes.is_empty() => self.former_sizes.remove(&member.name),
            sizes => self.former_sizes.insert(member.name.clone(), sizes),
        };
    }

    pub fn note_witnessed(&mut self, life: PeerId, patience: Duration, now: Duration) {
        let absence = self.gone.get(&life).and_then(|(name, _)| self.absences.get_mut(name));
        if let Some(absence) = absence.filter(|it| it.life == life && !it.was_witnessed) {
            (absence.was_witnessed, absence.until) = (true, now + patience.min(RETURN_PATIENCE));
        }
    }

    /// The number of the outage that this client is in, or has just come out of.
    pub fn outage(&self, now: Duration) -> Option<u32> {
        (now < self.outage_until).then_some(self.outages)
    }

    pub fn note_outage(&mut self, is_on: bool, now: Duration) {
        if is_on {
            (self.outages, self.outage_until) = (self.outages + 1, Duration::MAX);
        } else {
            // The nodes have ended their channels meanwhile, which takes a while to find out.
            self.outage_until = self.outage_until.min(now + GRACE);
        }
    }

    pub fn note_lost_channel(&mut self, peer: PeerId, now: Duration) {
        let is_own_fault = self.outage(now).is_some();
        self.live.entry(peer).and_modify(|node| node.is_out_of_reach = node.quiet && !is_own_fault);
    }

    pub fn name_of(&self, peer: PeerId) -> &str {
        let name = self.live.get(&peer).map(|node| &node.name).or_else(|| Some(&self.gone.get(&peer)?.0));
        name.map_or("the client", String::as_str)
    }

    pub fn zone_of(&self, peer: PeerId) -> Option<&Zone> {
        let zone = self.live.get(&peer).map(|node| &node.zone).or_else(|| Some(&self.gone.get(&peer)?.1));
        zone.filter(|zone| !zone.is_empty())
    }

    pub fn live_names(&self) -> Vec<String> {
        let mut names: Vec<_> = self.live.values().map(|node| node.name.clone()).collect();
        // Shorter first, so that n2 comes before n10.
        names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        names
    }
}

pub fn on_member(rt: &mut Runtime<impl Host>, member: &Member) {
    if rt.peers.is_gone(member.peer) {
        return;
    }
    survey::note_fate(rt, member);
    crate::actors::choose_registrar(rt, member);
    cells::note_change(rt);
    let peers = &mut rt.peers;
    if member.peer == rt.me {
        let address = member.address.parse::<SocketAddr>();
        rt.arrival_rate.is_on_one_host = address.is_ok_and(|address| address.ip().is_loopback());
    }
    let life = peers.names.entry(member.name.clone()).or_default();
    if member.up {
        *life = Some(member.peer);
        let node = Node {
            name: member.name.clone(),
            number: member.number,
            zone: member.zone.clone(),
            address: member.address.clone(),
            resources: member.resources.clone(),
            slots: member.size(),
            memory: member.memory,
            quiet: false,
            is_draining: false,
            is_out_of_reach: false,
        };
        let is_back = peers.absences.remove(&member.name).is_some();
        peers.note_sizes(member);
        peers.equipped.extend((!member.resources.is_empty()).then_some(member.peer));
        // A debugger's own node has no slots either, and takes as little work.
        let is_new = !peers.live.contains_key(&member.peer);
        peers.live.entry(member.peer).or_insert(node).is_draining = member.slots == 0;
        if is_new && member.peer != rt.me {
            agent::node_joined(rt, member.peer);
        }
        if is_back && member.peer != rt.me {
            owner::note_return_of(rt, &member.name);
        }
        if member.is_draining() && member.peer != rt.me {
            objects::turn_from_draining(rt, member.peer);
        }
    } else if member.peer != rt.me {
        life.take_if(|life| *life == member.peer);
        // A backup's names are for its unfinished jobs, which nodes own.
        let is_only_in_backup = member.left && member.incarnation == 0;
        if life.is_none() && member.name != Member::DEBUGGERS && !(is_only_in_backup && rt.me.is_guest()) {
            let known = peers.live.get(&member.peer).map(|node| node.slots);
            let (slots, until) = (known.unwrap_or(member.size()), rt.now + RETURN_PATIENCE);
            let absence = Absence {
                life: member.peer,
                resources: member.resources.clone(),
                slots,
                was_witnessed: known.is_some(),
                until,
            };
            peers.absences.insert(member.name.clone(), absence);
            peers.note_sizes(member);
        }
        peers.gone.insert(member.peer, (member.name.clone(), member.zone.clone()));
        peers.live.remove(&member.peer);
        peers.equipped.remove(&member.peer);
        rt.on_peer_lost(member.peer);
    }
}

pub fn on_dedicated(rt: &mut Runtime<impl Host>, nodes: Vec<PeerId>) {
    rt.peers.dedicated = nodes;
    cells::note_change(rt);
}

pub fn on_peer_quiet(rt: &mut Runtime<impl Host>, peer: PeerId, quiet: bool) {
    agent::peer_quiet(rt, peer, quiet);
    if let Some(node) = rt.peers.live.get_mut(&peer) {
        node.quiet = quiet;
        node.is_out_of_reach &= quiet;
        cells::note_change(rt);
        survey::note_silence(rt, peer, quiet);
        if quiet { owner::start_backups(rt, peer) } else { owner::withdraw_backups(rt, peer) }
    }
}
