//! A guest's side: one link to a gateway, and the search for another when that fails.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::survey::{CancelOrder, wall_clock_ms};
use hopstep_protocol::timing::{
    CHECK_AFTER, DOUBT_GATEWAY_AFTER, GATEWAY_STALLED_AFTER, LEAVE_GATEWAY_AFTER, SUSPECT_AFTER,
};
use hopstep_protocol::{GuestKind, Member, PeerId};
use rand::seq::{IteratorRandom, SliceRandom};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cluster::{Cluster, NodeAddress};
use crate::credential::Credential;
use crate::error::Error;
use crate::event::Event;
use crate::frame::Frame;
use crate::handshake::{Hello, Welcome, guest_id};
use crate::link::{Input, LinkId};
use crate::members::Members;
use crate::node::LOOK_UP_EVERY;
use crate::shared::Shared;
use crate::shortcuts::Shortcuts;

/// The next candidate is dialled this long after the last, which goes on trying. The first to answer wins.
const STAGGER: Duration = Duration::from_millis(240);
/// The head start of a node that the user named.
const HEAD_START: Duration = Duration::from_secs(2);
/// The least time on a gateway before silent nodes are blamed on it.
const STAY_FOR: Duration = Duration::from_millis(1500);
const UNREACHABLE_AFTER: Duration = Duration::from_secs(2);
/// How many addresses a round of the search takes from the cluster file, and how many from the membership.
const CANDIDATES: usize = 3;
/// A first connection fails once this many nodes have refused the credential or the version.
const ENOUGH_REFUSALS: usize = 3;
/// The first and the longest pause between tries to leave a dedicated node, which may be the only kind in reach.
const MOVE_PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(64));

#[derive(Default)]
struct Search {
    candidates: VecDeque<String>,
    dials: FxHashMap<LinkId, String>,
    began: Duration,
    next_dial: Duration,
    /// It ends after one round, and does not mean that the gateway has failed.
    optional: bool,
    /// It is only for the gateway's sake, and gives way to any other search.
    is_leaving_dedicated: bool,
    refusals: usize,
    /// The addresses of the cluster file that have refused.
    refusers: FxHashSet<String>,
}

/// What the driver has been told of a search that goes on, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outage {
    Silence,
    SomeRefuse,
    TurnedAway,
}

pub(crate) struct Guest {
    pub me: PeerId,
    credential: Credential,
    nonce: u64,
    kind: GuestKind,
    cluster: Cluster,
    /// The node that the user named, which is kept even if it is dedicated.
    named: Option<String>,
    next_move: Duration,
    move_pause: Duration,
    link: Option<LinkId>,
    shortcuts: Shortcuts,
    /// Of the gateway, as it was dialled.
    address: String,
    steady_since: Duration,
    /// When the gateway was last missing, or late with a receipt.
    doubted: Duration,
    search: Option<Search>,
    /// The most telling reason why a dial failed.
    trouble: Option<Error>,
    outage: Option<Outage>,
    stopped: bool,
    requests: BTreeMap<u64, Bytes>,
    last_request: u64,
    wants_guests: bool,
    next_look_up: Duration,
    began_ms: u64,
    known_cancels: FxHashSet<u64>,
}

impl Guest {
    pub fn new(cluster: Cluster, named: Option<&str>, credential: Credential, kind: GuestKind) -> Self {
        let nonce = rand::random();
        Self {
            me: guest_id(&credential.holder, nonce),
            credential,
            nonce,
            kind,
            cluster,
            named: named.map(str::to_owned),
            next_move: Duration::ZERO,
            move_pause: MOVE_PAUSE.0,
            link: None,
            shortcuts: Shortcuts::default(),
            address: String::new(),
            steady_since: Duration::ZERO,
            doubted: Duration::ZERO,
            search: None,
            trouble: None,
            outage: None,
            stopped: false,
            requests: BTreeMap::new(),
            last_request: 0,
            wants_guests: false,
            next_look_up: Duration::ZERO,
            began_ms: wall_clock_ms(),
            known_cancels: FxHashSet::default(),
        }
    }

    /// Tries `preferred`, and then every listed node unless there is a gateway already.
    pub fn connect(&mut self, preferred: Option<&str>, shared: &mut Shared) {
        let others =
            self.cluster.nodes.iter().map(|node| &node.address).filter(|it| Some(it.as_str()) != preferred);
        let mut candidates: VecDeque<_> = others.filter(|_| self.link.is_none()).cloned().collect();
        candidates.make_contiguous().shuffle(&mut rand::rng());
        preferred.inspect(|address| candidates.push_front((*address).to_owned()));
        self.search = Some(Search { candidates, optional: true, ..Search::default() });
        self.continue_search(shared);
        if let Some(search) = self.search.as_mut().filter(|_| preferred.is_some()) {
            search.next_dial = shared.links.now + HEAD_START;
        }
    }

    /// Looks for another gateway if this one is dedicated. False if there is no call for that now.
    pub fn leave_dedicated_gateway(&mut self, shared: &mut Shared) -> bool {
        let (now, gateway, members) = (shared.links.now, shared.peers.here.node, &shared.members);
        let named = self.named.as_ref().and_then(|name| members.named(name));
        let is_unwanted =
            members.is_dedicated(gateway) && named.is_none_or(|it| it.peer != gateway || it.is_draining());
        if !is_unwanted || self.is_searching() || now < self.next_move {
            return false;
        }
        self.next_move = now + self.move_pause;
        self.move_pause = (2 * self.move_pause).min(MOVE_PAUSE.1);
        // A member comes first, or every guest would end up on the few listed nodes that are not dedicated.
        let is_fit =
            |node: &&NodeAddress| !members.named(&node.name).is_some_and(|it| members.is_dedicated(it.peer));
        let listed = self.sample(self.cluster.nodes.iter().filter(is_fit).map(|node| &node.address));
        let candidates = in_turn(&self.sample_members(members), &listed, []);
        self.search =
            Some(Search { candidates, optional: true, is_leaving_dedicated: true, ..Search::default() });
        self.continue_search(shared);
        true
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn has_gateway(&self) -> bool {
        self.link.is_some()
    }

    /// Why, if the gateway has failed and no other node has answered since.
    pub fn isolation(&self) -> Option<String> {
        self.search.as_ref().filter(|search| !search.optional).map(|_| describe(self.trouble.as_ref()))
    }

    /// Whether `connect` found a gateway.
    pub fn outcome(&mut self) -> Result<(), Error> {
        match self.trouble.take() {
            _ if self.link.is_some() => Ok(()),
            Some(error @ (Error::Refused { .. } | Error::Revoked(_))) => Err(error),
            other => Err(Error::NoNode(describe(other.as_ref()))),
        }
    }

    pub fn stop(&mut self) {
        (self.stopped, self.link, self.search) = (true, None, None);
    }

    pub fn on_input(&mut self, link: LinkId, input: Input, shared: &mut Shared) {
        if let Some(node) = self.shortcuts.far_end(link) {
            return self.shortcuts.on_input(node, input, shared);
        }
        match input {
            Input::Frame(frame, body) if self.link == Some(link) => self.on_frame(frame, body, shared),
            Input::Closed(_) if self.link == Some(link) => self.leave(shared),
            Input::Frame(..) | Input::Closed(_) => {}
            Input::Opened(welcome) if shared.peers.is_gone(welcome.node) => {
                self.on_failed(link, Error::NoNode("the one that did has been evicted".into()), shared);
            }
            Input::Opened(welcome) if self.cluster.has_replaced(&welcome.descent) => {
                let address =
                    self.search.as_ref().and_then(|it| it.dials.get(&link)).cloned().unwrap_or_default();
                let why =
                    "a restored cluster has replaced that node's, as \"replaces\" in the cluster file says, \
                           or as this client has heard from that cluster"
                        .into();
                self.on_failed(link, Error::Refused { address, why }, shared);
            }
            Input::Opened(welcome) => self.settle(link, &welcome, shared),
            Input::Failed(error) => self.on_failed(link, error, shared),
        }
    }

    fn on_frame(&mut self, frame: Frame, body: Bytes, shared: &mut Shared) {
        match frame {
            Frame::Packet(packet) => shared.peers.on_packet(packet, body),
            Frame::Member(member) => self.on_member(&member, shared),
            Frame::Cancels(orders) => self.on_cancels(&orders, shared),
            Frame::Dedicated(nodes) => note_dedicated(nodes, shared),
            Frame::Guests(directory) => {
                shared.peers.on_directory(&directory);
                if std::mem::take(&mut self.wants_guests) {
                    shared.peers.emit(Event::Guests(each_once(directory)));
                }
            }
            Frame::Reply(request) if self.requests.remove(&request).is_some() => {
                shared.peers.emit(Event::Reply { request, body });
            }
            Frame::Reply(_) | Frame::Ping | Frame::ListGuests | Frame::Request(_) => {}
        }
    }

    /// The first gateway may have lacked an old order, so the clocks have a say too.
    fn on_cancels(&mut self, orders: &[CancelOrder], shared: &mut Shared) {
        for order in
            orders.iter().filter(|it| it.given_ms > self.began_ms && self.known_cancels.insert(it.id))
        {
            shared.peers.emit(Event::Cancel(order.clone().into()));
        }
    }

    fn on_member(&mut self, member: &Member, shared: &mut Shared) {
        shared.update_member(member, |shared, news| shared.peers.emit(Event::Member(news.clone())));
        if self.link.is_some() && shared.peers.is_gone(shared.peers.here.node) {
            self.leave(shared);
        } else if member.is_draining() && member.peer == shared.peers.here.node {
            (self.next_move, self.move_pause) = (Duration::ZERO, MOVE_PAUSE.0);
            self.leave_dedicated_gateway(shared);
        }
    }

    fn on_failed(&mut self, link: LinkId, error: Error, shared: &mut Shared) {
        shared.links.close(link);
        let Some(search) = &mut self.search else { return };
        let address = search.dials.remove(&link);
        let is_listed = |address: &String| self.cluster.nodes.iter().any(|node| node.address == *address);
        search.refusers.extend(address.filter(|it| matches!(error, Error::Refused { .. }) && is_listed(it)));
        if !search.candidates.is_empty() {
            search.next_dial = shared.links.now;
        }
        search.refusals += usize::from(matches!(error, Error::Refused { .. }));
        if search.optional && search.refusals >= ENOUGH_REFUSALS {
            search.candidates.clear();
        }
        if let Error::Revoked(_) = error {
            shared.peers.emit(Event::Refused(error.to_string()));
            shared.links.close_all();
            self.stop();
            self.trouble = Some(error);
        } else if !matches!(self.trouble, Some(Error::Refused { .. })) {
            self.trouble = Some(error);
        }
        self.continue_search(shared);
    }

    fn settle(&mut self, link: LinkId, welcome: &Welcome, shared: &mut Shared) {
        let Some(address) = self.search.as_mut().and_then(|search| search.dials.remove(&link)) else {
            return;
        };
        self.end_search(shared);
        if let Some(old) = self.link.replace(link) {
            shared.links.close(old);
        }
        (self.address, self.steady_since, self.outage) = (address, shared.links.now, None);
        self.trouble = None;
        self.cluster.learn_restores(&welcome.descent);
        if shared.peers.moves == 0 {
            self.known_cancels.extend(welcome.cancels.iter().map(|order| order.id));
        }
        self.on_cancels(&welcome.cancels, shared);
        shared.peers.here.node = welcome.node;
        shared.peers.moves += 1;
        shared.peers.ping_all(false);
        shared.links.ping(link);
        for (request, body) in &self.requests {
            shared.links.send(link, &Frame::Request(*request), body);
        }
        if self.wants_guests {
            self.ask_guests(shared);
        }
        // After a restore the cluster counts lives anew. And it may have forgotten one that ended while we were away.
        let is_new_era = shared.members.era != welcome.era;
        let listed: FxHashSet<_> = welcome.members.iter().map(|it| it.peer).collect();
        let is_over = |it: &Member| {
            !listed.contains(&it.peer) && (is_new_era || it.number <= welcome.lives && welcome.lives > 0)
        };
        for member in Vec::from_iter(shared.members.iter().filter(|it| it.up && is_over(it)).cloned()) {
            self.on_member(&Member { up: false, ..member }, shared);
        }
        if is_new_era {
            shared.members.begin(welcome.era, |member| listed.contains(&member.peer));
        }
        for member in &welcome.members {
            self.on_member(member, shared);
        }
        note_dedicated(welcome.dedicated.clone(), shared);
        if shared.peers.moves > 1 {
            shared.peers.emit(Event::Gateway(welcome.node));
        }
    }

    fn leave(&mut self, shared: &mut Shared) {
        if let Some(link) = self.link.take() {
            shared.links.close(link);
        }
        self.begin_search(false, shared);
    }

    fn begin_search(&mut self, optional: bool, shared: &mut Shared) {
        let now = shared.links.now;
        if self.search.as_ref().is_some_and(|search| search.is_leaving_dedicated) {
            self.end_search(shared);
        }
        match &mut self.search {
            Some(search) if search.optional && !optional => (search.optional, search.began) = (false, now),
            Some(_) => {}
            None => {
                let candidates = self.candidates(optional, shared);
                self.search = Some(Search { candidates, began: now, optional, ..Search::default() });
            }
        }
        self.continue_search(shared);
    }

    /// The file's addresses take turns with the members', as a laptop may reach only the former.
    fn candidates(&self, optional: bool, shared: &Shared) -> VecDeque<String> {
        let is_down = |node: &&NodeAddress| shared.members.named(&node.name).is_some_and(|it| !it.up);
        let listed =
            self.sample(self.cluster.nodes.iter().filter(|node| !is_down(node)).map(|node| &node.address));
        let members = self.sample_members(&shared.members);
        let restarted = self.sample(self.cluster.nodes.iter().filter(is_down).map(|node| &node.address));
        let last_resorts = [&self.address].into_iter().chain(&restarted).filter(|_| !optional);
        in_turn(&listed, &members, last_resorts)
    }

    fn sample_members(&self, members: &Members) -> Vec<String> {
        self.sample(members.iter().filter(|it| it.up && !members.is_dedicated(it.peer)).map(|it| &it.address))
    }

    fn sample<'a>(&self, addresses: impl Iterator<Item = &'a String>) -> Vec<String> {
        let mut few =
            addresses.filter(|it| **it != self.address).cloned().sample(&mut rand::rng(), CANDIDATES);
        few.shuffle(&mut rand::rng());
        few
    }

    fn continue_search(&mut self, shared: &mut Shared) {
        let now = shared.links.now;
        let Some(mut search) = self.search.take() else { return };
        if now >= search.next_dial {
            if search.candidates.is_empty() && !search.optional {
                search.candidates = self.candidates(false, shared);
            }
            search.candidates.retain(|address| search.dials.values().all(|dialled| dialled != address));
            if let Some(address) = search.candidates.pop_front() {
                let hello = Hello::Guest { nonce: self.nonce, kind: self.kind };
                search.dials.insert(shared.links.dial(&address, &self.credential, hello), address);
            }
            search.next_dial = now + STAGGER;
        }
        if !search.optional && now - search.began >= UNREACHABLE_AFTER {
            self.report_outage(search.refusers.len(), shared);
        }
        if !search.optional || !search.candidates.is_empty() || !search.dials.is_empty() {
            self.search = Some(search);
        }
    }

    fn report_outage(&mut self, refusers: usize, shared: &mut Shared) {
        let outage = match self.trouble {
            _ if refusers >= ENOUGH_REFUSALS.min(self.cluster.nodes.len()).max(1) => Outage::TurnedAway,
            Some(Error::Refused { .. }) => Outage::SomeRefuse,
            _ => Outage::Silence,
        };
        if self.outage < Some(outage) {
            self.outage = Some(outage);
            shared.peers.emit(Event::Unreachable(describe(self.trouble.as_ref())));
            if outage == Outage::TurnedAway {
                shared.peers.emit(Event::TurnedAway(describe(self.trouble.as_ref())));
            }
        }
    }

    fn end_search(&mut self, shared: &mut Shared) {
        for link in self.search.take().into_iter().flat_map(|search| search.dials.into_keys()) {
            shared.links.close(link);
        }
    }

    /// Returns whether a timer is running.
    pub fn on_tick(&mut self, shared: &mut Shared) -> bool {
        let now = shared.links.now;
        let link = self.link.and_then(|id| Some((id, shared.links.get(id)?)));
        let waited = link.map(|(_, link)| link.waited(now).unwrap_or_default());
        // Behind our own large values, every node seems silent.
        let is_congested =
            self.kind == GuestKind::Client && (shared.links.is_congested() || shared.peers.is_downloading());
        let is_full = is_congested || link.is_some_and(|(_, link)| link.is_full());
        if is_congested {
            shared.peers.congested = now;
        }
        if let Some((id, _)) = link.filter(|(_, link)| now - link.answered >= CHECK_AFTER) {
            shared.links.ping(id);
        }
        if waited.is_none_or(|waited| waited >= DOUBT_GATEWAY_AFTER) {
            (self.steady_since, self.doubted) = (now, now);
        }
        if waited.is_none_or(|waited| waited >= GATEWAY_STALLED_AFTER) {
            shared.peers.gateway_stalled = now;
        }
        let is_given_up = self.search.as_ref().is_some_and(|search| !search.optional);
        if self.kind == GuestKind::Client && self.link.is_some() && is_given_up {
            shared.peers.cut_off = Some(now);
        }
        // All of a client's work waits for its gateway.
        let leave_after = if self.kind == GuestKind::Client && !is_full {
            shared.peers.patience()
        } else if is_congested {
            SUSPECT_AFTER
        } else {
            LEAVE_GATEWAY_AFTER
        };
        // One that has just taken over may need a detour before it reaches a node.
        let is_reliable = now - self.steady_since >= DOUBT_GATEWAY_AFTER && now - self.doubted >= STAY_FOR;
        let findings = shared.peers.on_tick(is_reliable);
        if self.stopped {
            return false;
        }
        self.shortcuts.on_tick(shared);
        match waited {
            Some(waited) if waited >= leave_after => self.begin_search(false, shared),
            Some(_) if self.search.as_ref().is_some_and(|search| !search.optional) => {
                self.end_search(shared);
                self.trouble = None;
                if self.outage.take().is_some() {
                    shared.peers.emit(Event::Gateway(shared.peers.here.node));
                }
            }
            // The gateway answers us, but may itself be cut off from the others.
            Some(_) if findings.try_elsewhere && !is_full && now - self.steady_since >= STAY_FOR => {
                self.begin_search(true, shared);
            }
            _ => self.continue_search(shared),
        }
        if now - self.steady_since >= STAY_FOR {
            self.leave_dedicated_gateway(shared);
        }
        if findings.needs_directory && now >= self.next_look_up {
            self.next_look_up = now + LOOK_UP_EVERY;
            self.send(&Frame::ListGuests, &[], shared);
        }
        findings.busy || self.is_searching()
    }

    pub fn transmit(&self, Shared { links, peers, .. }: &mut Shared) {
        peers.transmit(|packet, body| {
            if let Some(link) = self.shortcuts.link_for(&packet, body, links).or(self.link) {
                links.send(link, &Frame::Packet(packet), body);
            }
        });
    }

    pub fn open_shortcut(&mut self, node: PeerId, shared: &mut Shared) {
        if !self.stopped {
            let hello = Hello::Shortcut { nonce: self.nonce, kind: self.kind };
            self.shortcuts.open(node, &self.credential, hello, shared);
        }
    }

    pub fn ask_guests(&mut self, shared: &mut Shared) {
        self.wants_guests = true;
        self.send(&Frame::ListGuests, &[], shared);
    }

    pub fn request(&mut self, body: Bytes, shared: &mut Shared) -> u64 {
        self.last_request += 1;
        self.send(&Frame::Request(self.last_request), &body, shared);
        self.requests.insert(self.last_request, body);
        self.last_request
    }

    fn send(&self, frame: &Frame, body: &[u8], shared: &mut Shared) {
        if let Some(link) = self.link {
            shared.links.send(link, frame, body);
        }
    }
}

fn in_turn<'a>(
    first: &'a [String],
    second: &'a [String],
    last: impl IntoIterator<Item = &'a String>,
) -> VecDeque<String> {
    let mut candidates = VecDeque::new();
    for address in
        (0..CANDIDATES).flat_map(|index| [first.get(index), second.get(index)]).flatten().chain(last)
    {
        if !candidates.contains(address) {
            candidates.push_back(address.clone());
        }
    }
    candidates
}

fn note_dedicated(nodes: Vec<PeerId>, shared: &mut Shared) {
    if shared.members.dedicated != nodes {
        shared.members.dedicated.clone_from(&nodes);
        shared.peers.emit(Event::Dedicated(nodes));
    }
}

/// A guest that has just moved is listed by both gateways. Our own gateway's entries come last, and win.
fn each_once(directory: Vec<hopstep_protocol::Guest>) -> Vec<hopstep_protocol::Guest> {
    let by_id: BTreeMap<_, _> = directory.into_iter().map(|guest| (guest.peer, guest)).collect();
    by_id.into_values().collect()
}

fn describe(trouble: Option<&Error>) -> String {
    match trouble {
        Some(Error::NoNode(why)) => why.clone(),
        Some(error) => error.to_string(),
        None => "every address is silent".into(),
    }
}
