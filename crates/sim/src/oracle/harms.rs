//! What each fault harmed and for how long, and which work depended on that. Only such work is excused.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hopstep_protocol::{PeerId, TaskId};

use super::timers::LATENESS;
use super::{DEADLINE, Oracle};
use crate::plan::ScriptId;
use crate::world::TICK;

pub type Peers = BTreeSet<PeerId>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// A peer, or one of its workers.
    Peer(PeerId),
    Link(PeerId, PeerId),
    /// The control group has no leader.
    Control,
    /// No node is a member.
    Cluster,
}

/// What some work depends on.
#[derive(Default)]
pub struct Reliance {
    peers: Peers,
    /// On the control group, and on whichever node a client asks it through.
    is_saved: bool,
}

impl Reliance {
    pub fn and(mut self, peers: impl IntoIterator<Item = PeerId>) -> Self {
        self.peers.extend(peers);
        self
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.peers.iter().copied()
    }

    fn is_hit_by(&self, harm: Harm) -> bool {
        let has = |peer: PeerId| self.peers.contains(&peer) || self.is_saved && !peer.is_guest();
        match harm {
            Harm::Peer(peer) => has(peer),
            Harm::Link(one, other) => has(one) && has(other),
            Harm::Control => self.is_saved,
            Harm::Cluster => true,
        }
    }
}

#[derive(Default)]
pub struct Harms {
    /// When each began, and every tick for which it lasted.
    times: BTreeMap<Harm, Vec<Duration>>,
    /// The peers that have owned each script's task, or have been sent it.
    hosts: BTreeMap<ScriptId, Peers>,
    /// Whom each peer has asked for code.
    suppliers: BTreeMap<PeerId, Peers>,
    names: BTreeMap<PeerId, String>,
    births: BTreeMap<PeerId, Duration>,
    /// When a task of each script last failed for good.
    pub(super) gave_up: BTreeMap<ScriptId, Duration>,
    /// The scripts of which an attempt has ended for a lost ref.
    pub(super) met_lost_ref: BTreeSet<ScriptId>,
}

impl Oracle {
    pub fn note_harm(&mut self, harm: Harm) {
        self.last_trouble = Some(self.now);
        self.harms.times.entry(harm).or_default().push(self.now);
    }

    pub fn note_node(&mut self, peer: PeerId, name: &str) {
        self.harms.names.insert(peer, name.into());
        self.harms.births.insert(peer, self.now);
    }

    /// Whether the node that the script names had been evicted by then, and was not yet known to be back.
    pub(super) fn names_lost_node(&self, script: ScriptId, at: Duration) -> bool {
        let pin = self.plan.scripts[script].options.node.as_deref();
        let lives = || self.harms.names.iter().filter(|(_, name)| pin == Some(name)).map(|(peer, _)| peer);
        let is_over = |life: &PeerId| self.evicted.contains(life) && self.severed[life] <= at;
        let is_news = |life: &PeerId| at < self.harms.births[life] + LATENESS;
        lives().any(is_over) && lives().all(|life| is_over(life) || is_news(life))
    }

    pub(super) fn note_host(&mut self, script: ScriptId, peer: PeerId) {
        self.harms.hosts.entry(script).or_default().insert(peer);
    }

    pub(super) fn note_supplier(&mut self, of: PeerId, supplier: PeerId) {
        self.harms.suppliers.entry(of).or_default().insert(supplier);
    }

    pub(super) fn script_of(&self, task: TaskId) -> Option<ScriptId> {
        self.launches.get(&task).map(|launch| launch.script)
    }

    /// The script, and those above it.
    pub(super) fn line_of(&self, script: ScriptId) -> impl Iterator<Item = ScriptId> {
        std::iter::successors(Some(script), |script| self.plan.scripts[*script].parent)
    }

    /// Where these scripts were owned or run.
    pub(super) fn hosts(&self, scripts: impl IntoIterator<Item = ScriptId>) -> Reliance {
        let hosts = scripts.into_iter().filter_map(|script| self.harms.hosts.get(&script));
        Reliance::default().and(hosts.flatten().copied())
    }

    /// The same, and where their code came from.
    pub(super) fn hosts_and_suppliers(&self, scripts: impl IntoIterator<Item = ScriptId>) -> Reliance {
        let (mut unvisited, mut found) = (Vec::from_iter(self.hosts(scripts).peers), Reliance::default());
        while let Some(peer) = unvisited.pop() {
            if found.peers.insert(peer) {
                unvisited.extend(self.harms.suppliers.get(&peer).into_iter().flatten());
            }
        }
        found
    }

    /// These scripts, all whose results they may need, and the ancestors that may come to own those.
    pub(super) fn kin_of(&self, scripts: Vec<ScriptId>) -> BTreeSet<ScriptId> {
        self.plan.needed_by(scripts).into_iter().flat_map(|script| self.line_of(script)).collect()
    }

    /// All that the results of these scripts depend on.
    pub(super) fn reliance_of(&self, scripts: Vec<ScriptId>) -> Reliance {
        let is_saved = self.plan.needed_by(scripts.clone()).iter().any(|it| self.plan.scripts[*it].is_saved);
        Reliance { is_saved, ..self.hosts_and_suppliers(self.kin_of(scripts)) }
    }

    /// All whose harm can end an attempt of the script or of one above it, by its loss or by its timeout.
    pub(super) fn reliance_of_line(&self, script: ScriptId) -> Reliance {
        let timed = self.line_of(script).filter(|it| self.plan.scripts[*it].options.timeout.is_some());
        self.reliance_of(timed.collect()).and(self.hosts(self.line_of(script)).peers)
    }

    fn harm_times(&self, on: &Reliance) -> impl Iterator<Item = &Vec<Duration>> {
        self.harms.times.iter().filter(|(harm, _)| on.is_hit_by(**harm)).map(|(_, times)| times)
    }

    pub(super) fn last_harm(&self, on: &Reliance) -> Option<Duration> {
        self.harm_times(on).filter_map(|times| times.last().copied()).max()
    }

    pub(super) fn first_harm(&self, on: &Reliance) -> Option<Duration> {
        self.harm_times(on).filter_map(|times| times.first().copied()).min()
    }

    pub(super) fn was_harmed(&self, on: &Reliance) -> bool {
        self.last_harm(on).is_some()
    }

    pub(super) fn time_harmed(&self, on: &Reliance, since: Duration) -> Duration {
        let ticks: BTreeSet<_> = self.harm_times(on).flatten().filter(|at| **at >= since).collect();
        TICK * ticks.len() as u32
    }

    /// The stretches since then in which something was harmed.
    pub(super) fn spells_of_harm(&self, on: &Reliance, since: Duration) -> Vec<Range<Duration>> {
        let times: BTreeSet<_> = self.harm_times(on).flatten().copied().filter(|at| *at >= since).collect();
        let times = Vec::from_iter(times);
        let spells = times.chunk_by(|one, next| *next <= *one + TICK);
        spells.map(|spell| spell[0]..spell[spell.len() - 1] + TICK).collect()
    }

    /// Whether a report to a session blames only what has been harmed since then, as far as that session can tell.
    /// `None` if it names no machine.
    pub(super) fn blames_rightly(&self, session: PeerId, text: &str, since: Duration) -> Option<bool> {
        let nodes = self.harms.names.iter().filter(|(_, name)| text.contains(&format!("machine {name}")));
        let clients = self.runs.iter().filter(|run| run.task.is_none() && text.contains("the client"));
        let named: Peers = nodes.map(|(peer, _)| *peer).chain(clients.map(|run| run.peer)).collect();
        let blames = |harm: &Harm| match *harm {
            Harm::Peer(peer) => peer == session || named.contains(&peer),
            Harm::Link(one, other) => named.contains(&one) || named.contains(&other),
            Harm::Control | Harm::Cluster => false,
        };
        let mut recent = self.harms.times.iter().filter(|(_, times)| times.last() >= Some(&since));
        // A client that has died stays lost, though it holds up nothing more.
        let is_away = named.iter().any(|peer| peer.is_guest() && self.silent_since.contains_key(peer));
        (!named.is_empty()).then(|| is_away || recent.any(|(harm, _)| blames(harm)))
    }

    /// Whether the text names an evicted machine that the script had been sent to, and its task has just failed.
    pub(super) fn names_evicted_host(&self, text: &str, script: ScriptId) -> bool {
        let is_named =
            |peer: PeerId| text.ends_with(&format!("lost with machine {}", self.harms.names[&peer]));
        let has_failed = self.harms.gave_up.get(&script).is_some_and(|at| self.now <= *at + DEADLINE);
        has_failed && self.hosts([script]).peers().any(|peer| self.evicted.contains(&peer) && is_named(peer))
    }
}
