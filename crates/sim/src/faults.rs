//! Faults. Most are aimed: they follow a stop or a step, at a machine that the stop's job runs on.

use std::ops::Range;
use std::time::Duration;

use hopstep_protocol::{PeerId, WorkerId};

use rand::RngExt;

use crate::context::Event;
use crate::oracle::{Harm, Run};
use crate::plan::SHORT_RACER;
use crate::world::World;

/// A stall that is no death, one that may be, and one that outlasts every channel.
const LENGTHS_MS: [u64; 4] = [500, 4_000, 8_000, 30_000];

/// A client that is suspended for longer than any channel lasts.
const SUSPENDED_MS: Range<u64> = 16_000..45_000;

/// How many faults of each kind a peer is under.
#[derive(Default)]
pub struct Ailments {
    pub frozen: u32,
    pub deaf: u32,
    pub mute: u32,
    pub no_control: u32,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Freeze(PeerId),
    Deafen(PeerId),
    Mute(PeerId),
    Isolate(PeerId),
    /// It hears its peers, and is evicted without knowing it.
    CutFromControl(PeerId),
    /// One way, with no route around it.
    Cut(PeerId, PeerId),
    NoLeader,
}

#[derive(Clone, Copy)]
enum Action {
    Strike,
    Freeze(PeerId),
    Heal(Fault),
    /// Starts a new life of this node.
    Restart(usize),
}

#[derive(Default)]
pub struct Faults {
    /// How many more there may be.
    pub budget: u32,
    is_storm: bool,
    due: Vec<(Duration, Action)>,
}

impl Faults {
    pub fn brew_storm(&mut self) {
        (self.is_storm, self.budget) = (true, 2 + 2 * self.budget);
    }

    pub fn are_over(&self) -> bool {
        self.due.is_empty()
    }
}

impl World {
    fn plan_action(&mut self, at: Duration, action: Action) {
        self.faults.due.push((at, action));
        self.cx.schedule(Event::Fault, at);
    }

    pub fn plan_fault(&mut self, within_ms: &[u64]) {
        if let Some(left) = self.faults.budget.checked_sub(1) {
            self.faults.budget = left;
            let at = self.cx.within_any(within_ms);
            self.plan_action(at, Action::Strike);
        }
    }

    /// A short racer has little time left in which to meet a fault, so chance alone seldom finds it.
    pub fn plan_freeze(&mut self, peer: PeerId) {
        if self.faults.budget > 0 && self.cx.chance(0.5) {
            self.faults.budget -= 1;
            let at = self.cx.within(SHORT_RACER);
            self.plan_action(at, Action::Freeze(peer));
        }
    }

    pub fn act_on_faults(&mut self) {
        for (at, action) in std::mem::take(&mut self.faults.due) {
            match action {
                _ if at > self.cx.now => self.plan_action(at, action),
                Action::Strike => self.strike(),
                Action::Freeze(peer) => {
                    self.begin(Fault::Freeze(peer), "faults: frozen after a racer's resume")
                }
                Action::Heal(fault) => self.apply(fault, -1),
                Action::Restart(_) if self.control.outages > 0 => {
                    self.plan_action(self.cx.now + Duration::from_secs(1), action);
                }
                Action::Restart(index) => self.start_node(index),
            }
        }
    }

    fn strike(&mut self) {
        let alive = self.peers.iter().filter(|(_, peer)| !peer.is_dead()).map(|(id, _)| *id);
        let (guests, nodes): (Vec<_>, Vec<_>) = alive.partition(|id| id.is_guest());
        let targets = self.targets();
        let aimed = self.cx.choose(targets).filter(|_| self.cx.chance(0.8));
        let idle = self.cx.choose(&nodes).map(|node| (*node, WorkerId(1)));
        let Some((node, worker)) = aimed.or(idle) else { return };
        let victim = self.cx.choose(&guests).filter(|_| self.cx.chance(0.15)).map_or(node, |guest| *guest);
        let other = self.cx.choose(guests.iter().chain(&nodes).filter(|other| **other != victim)).copied();
        // A crashed worker is retried at once, and a reset channel leaves the old attempts running.
        let kinds = if self.faults.is_storm && self.cx.chance(0.5) { 0..3 } else { 0..14 };
        let clients: Vec<_> = guests.iter().filter(|it| !self.peers[it].is_session()).collect();
        match (self.cx.choose(kinds).unwrap_or_default(), other) {
            _ if self.has_zones && self.cx.chance(0.7) => self.strike_zone(node, &nodes),
            _ if self.cx.chance(0.08) => {
                self.cx.choose(clients).into_iter().for_each(|client| self.suspend(*client))
            }
            (0..=1, _) => self.crash_worker(node, worker),
            (2, Some(other)) if self.peers[&victim].is_awake() && self.is_in_touch(victim, other) => {
                trace!(self.cx, "FAULT: {victim} ends its channel to {other}");
                self.cx.oracle.count("faults: channel reset");
                self.end_channel(victim, other);
            }
            (3, Some(other)) => self.begin(Fault::Cut(other, victim), "faults: link cut one way"),
            (4..=5, _) => self.begin(Fault::Freeze(victim), "faults: frozen"),
            (6, _) => self.begin(Fault::Isolate(victim), "faults: cut off"),
            (7, _) if self.cx.chance(0.5) => self.begin(Fault::Deafen(victim), "faults: cut off one way"),
            (7, _) => self.begin(Fault::Mute(victim), "faults: cut off one way"),
            (8, _) => self.begin(Fault::CutFromControl(node), "faults: cut from the control group"),
            (9, _) => self.begin(Fault::NoLeader, "faults: no leader"),
            _ => {
                trace!(self.cx, "FAULT: {victim} is killed");
                self.cx.oracle.count("faults: killed");
                self.kill(victim);
            }
        }
        if self.faults.is_storm && self.cx.chance(0.7) {
            self.plan_fault(&[0, 2, 10, 50, 3_500]);
        } else if self.cx.chance(0.4) {
            self.plan_fault(&[0, 50, 3_500]);
        }
    }

    /// All of `nodes` in this one's zone crash, freeze, or reach only each other.
    fn strike_zone(&mut self, node: PeerId, nodes: &[PeerId]) {
        let zone = self.zone_of(node);
        let inside: Vec<_> = nodes.iter().copied().filter(|it| self.zone_of(*it) == zone).collect();
        let outside: Vec<_> = self.peers.keys().copied().filter(|it| !inside.contains(it)).collect();
        let cut_off = |node: &PeerId| {
            let (node, others) = (*node, outside.iter());
            others
                .flat_map(move |it| [Fault::Cut(node, *it), Fault::Cut(*it, node)])
                .chain([Fault::CutFromControl(node)])
        };
        let (faults, name): (Vec<_>, _) = match self.cx.rng.random_range(0..3) {
            0 => (inside.iter().flat_map(cut_off).collect(), "faults: zone cut off"),
            1 => (inside.iter().map(|it| Fault::Freeze(*it)).collect(), "faults: zone frozen"),
            _ => {
                trace!(self.cx, "FAULT: {inside:?} are killed");
                inside.iter().for_each(|it| self.kill(*it));
                (Vec::new(), "faults: zone killed")
            }
        };
        self.cx.oracle.count(name);
        let at = self.cx.within_any(&LENGTHS_MS);
        for fault in faults {
            self.apply(fault, 1);
            self.plan_action(at, Action::Heal(fault));
        }
    }

    /// The workers that run a task. A storm prefers any attempt of a task that has led to a stop.
    fn targets(&self) -> Vec<(PeerId, WorkerId)> {
        let on_nodes = |run: &Run| {
            (!run.peer.is_guest() && !self.peers[&run.peer].is_dead()).then_some((run.peer, run.worker))
        };
        let above = self.faults.is_storm.then(|| self.cx.oracle.runs_above_stops().filter_map(on_nodes));
        let above: Vec<_> = above.into_iter().flatten().collect();
        if above.is_empty() { self.cx.oracle.live_runs().filter_map(on_nodes).collect() } else { above }
    }

    fn is_in_touch(&self, peer: PeerId, other: PeerId) -> bool {
        self.peers[&peer].ends.contains_key(&other) && !self.peers[&other].is_evicted
    }

    fn crash_worker(&mut self, node: PeerId, id: WorkerId) {
        if let Some(worker) = self.peer(node).worker(id) {
            worker.is_dead = true;
            trace!(self.cx, "FAULT: {node} loses {id:?}");
            self.cx.oracle.count("faults: worker crashed");
            self.cx.oracle.note_crash(node, Some(id));
            let at = self.cx.arrival();
            self.cx.schedule(Event::Turn(node), at);
        }
    }

    /// A node is started again, sometimes before anyone has noticed.
    pub fn kill(&mut self, id: PeerId) {
        self.peer(id).machine = None;
        self.cx.oracle.note_crash(id, None);
        for other in self.peers[&id].ends.keys().copied().collect::<Vec<_>>() {
            self.lose_last_words(id, other);
        }
        if let Some(index) = self.peers[&id].node_index {
            let at = self.cx.within_any(&LENGTHS_MS);
            self.plan_action(at, Action::Restart(index));
        }
    }

    fn suspend(&mut self, client: PeerId) {
        self.cx.oracle.count("faults: client suspended");
        self.apply(Fault::Freeze(client), 1);
        let length = Duration::from_millis(self.cx.rng.random_range(SUSPENDED_MS));
        self.plan_action(self.cx.now + length, Action::Heal(Fault::Freeze(client)));
    }

    fn begin(&mut self, fault: Fault, name: &'static str) {
        self.cx.oracle.count(name);
        self.apply(fault, 1);
        let at = self.cx.within_any(&LENGTHS_MS);
        self.plan_action(at, Action::Heal(fault));
    }

    fn apply(&mut self, fault: Fault, change: i32) {
        trace!(self.cx, "FAULT: {fault:?} {}", if change > 0 { "begins" } else { "ends" });
        self.cx.oracle.note_harm(match fault {
            Fault::Freeze(peer)
            | Fault::Deafen(peer)
            | Fault::Mute(peer)
            | Fault::Isolate(peer)
            | Fault::CutFromControl(peer) => Harm::Peer(peer),
            Fault::Cut(from, to) => Harm::Link(from, to),
            Fault::NoLeader => Harm::Control,
        });
        let shift = |count: &mut u32| *count = count.saturating_add_signed(change);
        match fault {
            Fault::Freeze(peer) => shift(&mut self.peer(peer).ailments.frozen),
            Fault::Deafen(peer) => shift(&mut self.peer(peer).ailments.deaf),
            Fault::Mute(peer) => shift(&mut self.peer(peer).ailments.mute),
            Fault::Isolate(peer) => {
                shift(&mut self.peer(peer).ailments.deaf);
                shift(&mut self.peer(peer).ailments.mute);
            }
            Fault::CutFromControl(peer) => shift(&mut self.peer(peer).ailments.no_control),
            Fault::Cut(from, to) => shift(&mut self.end(to, from).cuts),
            Fault::NoLeader => shift(&mut self.control.outages),
        }
        for (id, peer) in self.peers.iter_mut().filter(|_| change < 0) {
            // What waited in its sockets may be read before the news of its eviction comes.
            let at = self.cx.arrival();
            peer.news.iter_mut().for_each(|(due, _)| *due = at.max(*due));
            self.cx.schedule(Event::Turn(*id), self.cx.now);
        }
    }
}
