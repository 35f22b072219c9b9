//! Large values and code: a node keeps its copy while the source does, and nodes pass it on to each other.
//!
//! A copy holds no loan, so it keeps nothing alive: its source says when to drop it. A value travels this way only if
//! it has no refs inside and no arbiter. The source puts the nodes that ask in a tree, in which each passes
//! every piece on as it comes. A node's parent always asked before it, so the tree has no cycle. A second child halves
//! its parent's link, so the tree is a chain until that is too long for the value (journal/2820-a-chain-for-tables.md).
//! Streams to one peer take turns, a piece at a time.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::copies::{CopyId, CopyMessage};
use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::peer::{Message, Resolved, Transfer, Verdict};
use hopstep_protocol::spool::Spool;
use hopstep_protocol::wire::{self, SHARED_BYTES};
use hopstep_protocol::{Blob, BlobId, Failure, ObjectId, Outcome, Payload, PeerId};
use rustc_hash::FxHashMap;

use super::pacing::{PIECE_BYTES, takes_piece};
use super::values::{self, Waiter};
use crate::cluster::cells;
use crate::cluster::peers::Peers;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, blobs, executor};

/// A smaller value takes little more memory than its record does.
pub(super) const COUNTED_BYTES: usize = 512;
pub const SEND_EVERY: Duration = Duration::from_millis(1);
/// While no peer takes a piece, the looks become as rare as this.
const SEND_AT_LEAST_EVERY: Duration = Duration::from_millis(16);
const CHILDREN: usize = 2;
/// Each node of a chain lags a piece behind the last. It has one for so many pieces, so all add an eighth to the time.
const PIECES_PER_LINK: usize = 8;
/// With more than this many waiting for a value, a node has tasks enough for when it comes.
const WAITERS_PER_SLOT: usize = 2;
/// A node that waits for pieces, or for room to send them, tells its children so this often.
/// So only a lost node's own children stall.
const CHECK_EVERY: Duration = Duration::from_millis(500);
/// After this long with no piece, a node asks the source for help.
const PATIENCE: Duration = Duration::from_secs(3);
/// For code, and for a value that neither this node nor any below it has had a use for.
const UNUSED_LIFE: Duration = Duration::from_secs(600);

struct Copy {
    value: Bytes,
    /// `None` where the original is kept.
    source: Option<PeerId>,
    used_at: Duration,
    /// The nodes that asked here, each with its parent until it has the value.
    holders: FxHashMap<PeerId, Option<PeerId>>,
    /// A peer for each further child that it can take.
    free: VecDeque<PeerId>,
    /// The node that asked last, and the length of the chain that it ends.
    last: Option<(PeerId, usize)>,
    /// Its source has other nodes in its tree.
    is_shared: bool,
}

impl Copy {
    /// For a node that has not asked before. `None` if no holder can take another child.
    fn parent_for(&mut self, node: PeerId, peers: &Peers) -> Option<PeerId> {
        let longest = self.value.len() / (PIECES_PER_LINK * PIECE_BYTES);
        let is_receiving = |it: &PeerId| matches!(self.holders.get(it), Some(Some(_))) && answers(peers, it);
        // A holder that has it all sends at its full speed, and is the better parent.
        let has_whole = self.free.front().is_some_and(|it| self.holders.get(it) == Some(&None));
        let chain = self.last.filter(|(last, length)| !has_whole && *length < longest && is_receiving(last));
        self.last = Some((node, chain.map_or(1, |(_, length)| length + 1)));
        let in_chain = chain.and_then(|(last, _)| self.free.pop_back_if(|it| *it == last));
        in_chain.or_else(|| self.free.pop_front())
    }
}

fn answers(peers: &Peers, node: &PeerId) -> bool {
    peers.live.get(node).is_some_and(|it| !it.quiet)
}

struct Incoming {
    bytes: Spool,
    total: u64,
    /// The end of `bytes`. A child that has kept up is sent it with no copy.
    last_piece: Bytes,
    /// `None` once the source itself sends it, whose channel loses nothing.
    heard_at: Option<Duration>,
    is_shared: bool,
}

struct Outgoing {
    to: PeerId,
    id: CopyId,
    source: PeerId,
    sent: usize,
    /// `None` while it is still coming here.
    whole: Option<Bytes>,
}

/// What all the pieces of one copy say.
#[derive(Clone, Copy)]
struct Label {
    id: CopyId,
    source: PeerId,
    total: u64,
}

#[derive(Default)]
pub struct Copies {
    whole: FxHashMap<CopyId, Copy>,
    /// By source too, as code can be on its way from several.
    incoming: FxHashMap<(CopyId, PeerId), Incoming>,
    /// The next to have a turn first.
    outgoing: Vec<Outgoing>,
    /// When a piece of those was last sent.
    sent_at: Duration,
}

impl<A: crate::Records> super::Objects<A> {
    pub fn replace_held(&mut self, held: &mut super::Replacer) {
        self.copies.whole.values_mut().for_each(|copy| held.in_bytes(&mut copy.value));
        self.table.replace_held(held);
    }

    /// Whether nodes are fetching the value from here, and none has it yet.
    pub fn is_on_first_trip(&self, id: ObjectId) -> bool {
        self.copies.whole.get(&CopyId::Value(id)).is_some_and(|it| it.holders.values().all(Option::is_some))
    }

    /// Only for a large value that several nodes have asked for, as the next is then likely to need it too.
    pub fn size_if_shared(&self, id: ObjectId) -> Option<u64> {
        let id = CopyId::Value(id);
        let Some(copy) = self.copies.whole.get(&id) else {
            let mut coming = self.copies.incoming.iter().filter(|(key, it)| key.0 == id && it.is_shared);
            return coming.next().map(|(_, it)| it.total);
        };
        (copy.is_shared || copy.holders.len() > 1).then_some(copy.value.len() as u64)
    }
}

impl Copies {
    /// Code does not count, as it is kept until the next sweep of blobs.
    pub fn is_empty(&self) -> bool {
        self.whole.keys().all(|id| matches!(id, CopyId::Code(_))) && self.incoming.is_empty()
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.whole.contains_key(&CopyId::Value(id))
    }

    fn note_shared(&mut self, id: CopyId, source: PeerId) {
        self.incoming.entry((id, source)).and_modify(|it| it.is_shared = true);
        self.whole.entry(id).and_modify(|it| it.is_shared = true);
    }

    /// `None` if the value has stopped coming here.
    fn label_of(&self, Outgoing { id, source, whole, .. }: &Outgoing) -> Option<Label> {
        let coming = || Some(self.incoming.get(&(*id, *source))?.total);
        let total = whole.as_ref().map(|it| it.len() as u64).or_else(coming)?;
        Some(Label { id: *id, source: *source, total })
    }

    /// How much of its value is here.
    fn length_of(&self, Outgoing { id, source, whole, .. }: &Outgoing) -> usize {
        let coming = || self.incoming.get(&(*id, *source)).map_or(0, |it| it.bytes.len());
        whole.as_ref().map_or_else(coming, Bytes::len)
    }

    fn next_piece(&self, stream: &Outgoing) -> Option<Bytes> {
        let (start, length) = (stream.sent, self.length_of(stream));
        let range = start..length.min(start + PIECE_BYTES);
        let Some(whole) = &stream.whole else {
            let Incoming { bytes, last_piece, .. } = self.incoming.get(&(stream.id, stream.source))?;
            return if start + last_piece.len() == length {
                Some(last_piece.clone())
            } else {
                bytes.copy(range).ok()
            };
        };
        Some(whole.slice(range))
    }
}

fn client_of(rt: &Runtime<impl Host>, waiter: &Waiter) -> Option<u64> {
    let ticket = match waiter {
        Waiter::Attempt(ticket) => *ticket,
        Waiter::Request(key) => rt.requests.get(key)?.by,
        _ => return None,
    };
    Some(rt.executor.get(&ticket)?.spec.call.options.tenant.client)
}

/// Whether a large value is on its way here that the client has made, or that one of its tasks waits for.
pub fn is_copying_for(rt: &Runtime<impl Host>, client: u64) -> bool {
    let is_its = |waiter: &Waiter| client_of(rt, waiter) == Some(client);
    rt.objects.copies.incoming.keys().any(|(id, _)| match id {
        CopyId::Value(id) if id.0.origin == client => true,
        CopyId::Value(id) => rt.objects.table.get(id).is_some_and(|it| it.waiters.iter().take(4).any(is_its)),
        CopyId::Code(_) => false,
    })
}

impl<H: Host> Runtime<H> {
    /// The clients of which many tasks wait here for a value that other nodes have, or will have.
    pub(crate) fn held_up_by_copies(&self) -> impl Iterator<Item = u64> {
        let shared = self.objects.copies.incoming.iter().filter(|(_, it)| it.is_shared);
        shared.filter_map(|((id, _), _)| {
            let CopyId::Value(id) = id else { return None };
            client_of(self, self.objects.table.get(id)?.waiters.get(WAITERS_PER_SLOT * self.slots as usize)?)
        })
    }
}

/// Has the host count a value against its memory, and move a large one to where workers can map it.
pub(super) fn keep_large(host: &mut impl Host, id: ObjectId, outcome: &mut Outcome) {
    if let Outcome::Value(Payload { bytes, .. }) = outcome
        && bytes.len() >= COUNTED_BYTES
    {
        *bytes = host.keep_value(id, std::mem::take(bytes));
    }
}

pub fn on_value_moved(rt: &mut Runtime<impl Host>, id: ObjectId, kept: &Bytes, moved: Bytes) {
    let own = match rt.objects.table.get_mut(&id).and_then(|object| object.outcome.as_mut()) {
        Some(Outcome::Value(value)) => Some(&mut value.bytes),
        _ => None,
    };
    let copy = rt.objects.copies.whole.get_mut(&CopyId::Value(id)).map(|copy| &mut copy.value);
    let values = own.into_iter().chain(copy);
    values.filter(|value| value.as_ptr() == kept.as_ptr()).for_each(|value| *value = moved.clone());
}

fn keep_copy(
    rt: &mut Runtime<impl Host>,
    id: CopyId,
    source: Option<PeerId>,
    value: impl FnOnce() -> Bytes,
) -> &mut Copy {
    rt.timers.set(Alarm::Copies, rt.now + CHECK_EVERY);
    let (used_at, holders, free) = (rt.now, FxHashMap::default(), [rt.me].into());
    let copy = rt.objects.copies.whole.entry(id);
    let copy = copy.or_insert_with(|| Copy {
        value: value(),
        source,
        used_at,
        holders,
        free,
        last: None,
        is_shared: false,
    });
    copy.used_at = used_at;
    copy
}

/// Answers a fetch from this node's own copy, if it has one or is still getting one from there.
pub(super) fn fetch_own_copy(rt: &mut Runtime<impl Host>, object: ObjectId, source: PeerId) -> bool {
    let id = CopyId::Value(object);
    let Some(copy) = rt.objects.copies.whole.get(&id).filter(|copy| copy.source.is_some()) else {
        // If no more of it comes, the source is asked.
        let incoming = rt.objects.copies.incoming.get_mut(&(id, source));
        return incoming.map(|incoming| incoming.heard_at = Some(rt.now)).is_some();
    };
    send_piece(rt, rt.me, Label { id, source, total: copy.value.len() as u64 }, 0, copy.value.clone());
    true
}

/// Answers a node's fetch with a place in the tree. False for a value that does not travel that way.
pub(super) fn serve_copy(
    rt: &mut Runtime<impl Host>,
    to: PeerId,
    object: ObjectId,
    value: &Resolved,
) -> bool {
    let Outcome::Value(Payload { bytes, refs }) = &value.outcome else { return false };
    if bytes.len() < SHARED_BYTES || !refs.is_empty() || to.is_guest() || value.arbiter().is_some() {
        return false;
    }
    add_to_tree(rt, to, CopyId::Value(object), || bytes.clone());
    cells::note_transfer(rt, object, bytes.len());
    true
}

/// A node lends a client's ref in its own name. While it is getting the value itself, those that ask it join the client's
/// tree, and need not wait for that to end.
pub(super) fn refer_borrowers(rt: &mut Runtime<impl Host>, object: ObjectId) {
    let incoming = &rt.objects.copies.incoming;
    let is_coming =
        |client: PeerId| client.is_guest() && incoming.contains_key(&(CopyId::Value(object), client));
    let record = if incoming.is_empty() { None } else { rt.objects.table.get_mut(&object) };
    let Some(record) = record.filter(|it| it.asked == Some(it.owner) && is_coming(it.owner)) else { return };
    let is_node = |waiter: &mut Waiter| matches!(waiter, Waiter::Borrower(peer) if !peer.is_guest());
    let (client, mut nodes) = (record.owner, Vec::new());
    record.waiters.retain(|waiter| {
        nodes.extend(waiter.peer().filter(|_| is_node(waiter)));
        !is_node(waiter)
    });
    let gateway = rt.host.route_to(client);
    nodes.into_iter().for_each(|node| tell_holder(rt, node, CopyMessage::Refer { object, client, gateway }));
}

/// If the client is lost, the ref's owner here is asked again.
fn take_referral(rt: &mut Runtime<impl Host>, object: ObjectId, client: PeerId, gateway: Option<PeerId>) {
    if client.is_guest() && !rt.me.is_guest() {
        let is_news = rt.host.route_to(client).is_none();
        gateway.filter(|it| is_news && !it.is_guest()).inspect(|via| rt.host.route_hint(client, *via));
        rt.objects.stop_asking(object);
        values::fetch(rt, object, Some(client));
        agent::asked_new_source(rt, client, object);
    }
}

/// As `serve_copy`, for a node that needs code.
pub fn serve_code(rt: &mut Runtime<impl Host>, to: PeerId, blob: &Blob) -> bool {
    let is_passed_on = blob.bytes.len() >= SHARED_BYTES && !to.is_guest() && to != rt.me;
    if is_passed_on {
        let id = CopyId::Code(blob.id);
        let kept = rt.objects.copies.whole.get(&id).map(|copy| copy.value.clone());
        let encoded = kept.unwrap_or_else(|| rt.blobs.encode(blob));
        add_to_tree(rt, to, id, || encoded);
    }
    is_passed_on
}

fn add_to_tree(rt: &mut Runtime<impl Host>, to: PeerId, id: CopyId, value: impl FnOnce() -> Bytes) {
    let me = rt.me;
    keep_copy(rt, id, None, value);
    let Some(copy) = rt.objects.copies.whole.get_mut(&id) else { return };
    copy.free.retain(|holder| *holder != to);
    // One that asks again may have children already, so it goes under none of them.
    let parent =
        if copy.holders.contains_key(&to) { me } else { copy.parent_for(to, &rt.peers).unwrap_or(me) };
    copy.holders.insert(to, Some(parent));
    copy.free.extend([to; CHILDREN]);
    if parent == me {
        pass_on(rt, id, me, to, 0);
    } else {
        tell_holder(rt, to, CopyMessage::Expect(id));
        tell_holder(rt, parent, CopyMessage::Forward { id, to, offset: 0 });
    }
}

fn tell_holder(rt: &mut Runtime<impl Host>, to: PeerId, message: CopyMessage) {
    rt.send(to, Message::Copies(Box::new(message)));
}

fn send_piece(rt: &mut Runtime<impl Host>, to: PeerId, label: Label, offset: usize, bytes: Bytes) {
    let (Label { id, source, total }, bytes) = (label, Payload { bytes, refs: Vec::new() });
    tell_holder(rt, to, CopyMessage::Piece { id, source, offset: offset as u64, total, bytes });
}

pub fn send_pieces(rt: &mut Runtime<impl Host>) {
    let (mut turns, mut is_held_up) =
        (VecDeque::from(std::mem::take(&mut rt.objects.copies.outgoing)), false);
    while let Some(mut stream) = turns.pop_front() {
        // With no more to pass on, the child stalls, and turns to the source.
        let Some(label) = rt.objects.copies.label_of(&stream) else { continue };
        let has_more = stream.sent < rt.objects.copies.length_of(&stream);
        if has_more && takes_piece(rt, stream.to) {
            let Some(piece) = rt.objects.copies.next_piece(&stream) else { continue };
            let offset = stream.sent;
            (stream.sent, rt.objects.copies.sent_at) = (offset + piece.len(), rt.now);
            send_piece(rt, stream.to, label, offset, piece);
            turns.push_back(stream);
        } else if has_more || stream.whole.is_none() {
            is_held_up |= has_more;
            rt.objects.copies.outgoing.push(stream);
        }
    }
    if is_held_up {
        let stood_still = rt.now.saturating_sub(rt.objects.copies.sent_at);
        rt.timers.set(Alarm::Pieces, rt.now + (stood_still / 4).clamp(SEND_EVERY, SEND_AT_LEAST_EVERY));
    }
}

/// Sends the value from `offset`, as it comes if need be. False if it is neither here nor coming.
fn pass_on(rt: &mut Runtime<impl Host>, id: CopyId, source: PeerId, to: PeerId, offset: u64) -> bool {
    let copies = &mut rt.objects.copies;
    let whole = copies.whole.get(&id).map(|copy| copy.value.clone());
    if whole.is_none() && !copies.incoming.contains_key(&(id, source)) {
        return false;
    }
    copies.outgoing.retain(|it| (it.to, it.id, it.source) != (to, id, source));
    copies.outgoing.push(Outgoing { to, id, source, sent: offset.try_into().unwrap_or(0), whole });
    send_pieces(rt);
    true
}

fn awaits(rt: &Runtime<impl Host>, id: CopyId, source: PeerId) -> bool {
    match id {
        CopyId::Value(id) => {
            rt.objects.table.get(&id).is_some_and(|it| it.outcome.is_none() && it.asked == Some(source))
        }
        CopyId::Code(id) => rt.blobs.is_awaited_from(id, source),
    }
}

/// `None` unless the value is on its way from this source, or is wanted from it.
fn incoming_from(rt: &mut Runtime<impl Host>, id: CopyId, source: PeerId) -> Option<&mut Incoming> {
    if awaits(rt, id, source) && !rt.objects.copies.incoming.contains_key(&(id, source)) {
        let bytes = if matches!(id, CopyId::Value(_)) { Spool::for_value() } else { Spool::default() };
        let last_piece = Bytes::new();
        rt.objects.copies.incoming.insert(
            (id, source),
            Incoming { bytes, total: 0, last_piece, heard_at: Some(rt.now), is_shared: false },
        );
        rt.timers.set(Alarm::Copies, rt.now + CHECK_EVERY);
        if let CopyId::Value(object) = id {
            refer_borrowers(rt, object);
        }
    }
    rt.objects.copies.incoming.get_mut(&(id, source))
}

pub fn on_copy_message(rt: &mut Runtime<impl Host>, from: PeerId, message: CopyMessage) {
    match message {
        CopyMessage::Expect(id) => {
            let now = rt.now;
            incoming_from(rt, id, from).into_iter().for_each(|incoming| incoming.heard_at = Some(now));
            rt.objects.copies.note_shared(id, from);
        }
        CopyMessage::Forward { id, to, offset } if !to.is_guest() && to != rt.me => {
            rt.objects.copies.note_shared(id, from);
            if !pass_on(rt, id, from, to, offset) {
                tell_holder(rt, from, CopyMessage::Stalled { id, node: to, offset });
            }
        }
        CopyMessage::Refer { object, client, gateway } if awaits(rt, CopyId::Value(object), from) => {
            take_referral(rt, object, client, gateway)
        }
        CopyMessage::Piece { id, source, bytes, .. } if from == rt.me => {
            take_copy(rt, id, source, bytes.bytes)
        }
        CopyMessage::Piece { id, source, offset, total, bytes } if total <= MAX_MESSAGE_BYTES as u64 => {
            take_piece(rt, from, Label { id, source, total }, offset, bytes.bytes)
        }
        CopyMessage::Has(id) => {
            let Some(copy) = rt.objects.copies.whole.get_mut(&id) else { return };
            let parent = copy.holders.get_mut(&from).and_then(Option::take);
            // A peer that has it all is the better parent, but a client's link may be slow.
            copy.free.push_front(parent.filter(|parent| !parent.is_guest()).unwrap_or(from));
        }
        CopyMessage::Stalled { id, node, offset } if !node.is_guest() => {
            match id {
                _ if help_stalled(rt, id, node, from, offset) || node != from => {}
                CopyId::Value(id) => values::serve_value(rt, node, id),
                CopyId::Code(id) => blobs::serve_blob(rt, node, id),
            };
        }
        CopyMessage::Drop(id)
            if rt.objects.copies.whole.get(&id).is_some_and(|it| it.source == Some(from)) =>
        {
            drop_copy(rt, id)
        }
        CopyMessage::Drop(id) => forget_incoming(rt, id, from),
        CopyMessage::Forward { .. }
        | CopyMessage::Piece { .. }
        | CopyMessage::Stalled { .. }
        | CopyMessage::Refer { .. } => {}
    }
}

/// The source may no longer have the value. If that is wanted here all the same, the ref's owner is asked for it.
fn forget_incoming(rt: &mut Runtime<impl Host>, id: CopyId, source: PeerId) {
    if let CopyId::Value(object) = id
        && rt.objects.copies.incoming.remove(&(id, source)).is_some()
        && awaits(rt, id, source)
    {
        rt.objects.stop_asking(object);
        values::fetch(rt, object, None);
    }
}

/// Puts a node that gets no pieces under one that the source is sending to, or else sends it the value.
/// If the source sent to all that stall, its link would be split, and the rest would stall too.
/// `from` is the node itself, or a parent that has nothing to give it. False if there is no whole copy here.
fn help_stalled(rt: &mut Runtime<impl Host>, id: CopyId, node: PeerId, from: PeerId, offset: u64) -> bool {
    let me = rt.me;
    let Some(copy) = rt.objects.copies.whole.get_mut(&id) else { return false };
    if from != node {
        copy.holders.entry(from).and_modify(|parent| *parent = None);
    }
    let is_served = |peer: &PeerId| copy.holders.get(peer) == Some(&Some(me));
    // It asked before the first piece came.
    if is_served(&node) && rt.objects.copies.outgoing.iter().any(|it| it.to == node && it.id == id) {
        return true;
    }
    let served =
        copy.holders.keys().copied().filter(|it| *it != node && is_served(it) && answers(&rt.peers, it));
    let parent = served.min().filter(|_| !is_served(&node)).unwrap_or(me);
    copy.holders.insert(node, Some(parent));
    if parent == me {
        return pass_on(rt, id, me, node, offset);
    }
    tell_holder(rt, node, CopyMessage::Expect(id));
    tell_holder(rt, parent, CopyMessage::Forward { id, to: node, offset });
    true
}

/// A sender starts from no further than this node has come, so a change of sender may bring repeats, and never a gap.
fn take_piece(rt: &mut Runtime<impl Host>, from: PeerId, label: Label, offset: u64, piece: Bytes) {
    let (now, Label { id, source, total }) = (rt.now, label);
    rt.counters.copied_bytes += piece.len() as u64;
    if let (CopyId::Value(value), 0, false) = (id, offset, piece.is_empty()) {
        rt.tally.note_copy(value);
    }
    if offset == 0 && !piece.is_empty() && !rt.host.has_room_for(total) {
        drop_unused_values(rt);
    }
    let Some(incoming) = incoming_from(rt, id, source) else { return };
    incoming.heard_at = incoming.heard_at.filter(|_| from != source).and(Some(now));
    // A sender that is catching up cuts its pieces elsewhere.
    let known = (incoming.bytes.len() as u64).checked_sub(offset).filter(|known| *known < piece.len() as u64);
    let Some(known) = known.filter(|_| offset + piece.len() as u64 <= total) else { return };
    (incoming.total, incoming.last_piece) = (total, piece.slice(known as usize..));
    if let Err(error) = incoming.bytes.append(&incoming.last_piece, total as usize..total as usize + 1) {
        return refuse(rt, label, &error);
    }
    let is_whole = incoming.bytes.len() as u64 == total;
    let whole = is_whole.then(|| rt.objects.copies.incoming.remove(&(id, source))).flatten();
    match whole.map(|it| (it.bytes.into_bytes(), it.is_shared)) {
        Some((Ok(bytes), is_shared)) => {
            take_whole(rt, id, source, bytes);
            rt.objects.copies.whole.entry(id).and_modify(|it| it.is_shared |= is_shared);
        }
        Some((Err(error), _)) => refuse(rt, label, &error),
        None => {}
    }
    send_pieces(rt);
}

fn take_whole(rt: &mut Runtime<impl Host>, id: CopyId, source: PeerId, bytes: Bytes) {
    let children = rt.objects.copies.outgoing.iter_mut().filter(|it| (it.id, it.source) == (id, source));
    children.for_each(|child| _ = child.whole.get_or_insert_with(|| bytes.clone()));
    tell_holder(rt, source, CopyMessage::Has(id));
    match id {
        // The tasks that wanted it have been given up, and the next is likely to want it too.
        CopyId::Value(object)
            if !rt.objects.table.contains_key(&object) && rt.host.has_room_for(bytes.len() as u64) =>
        {
            let bytes = rt.host.keep_value(object, bytes);
            keep_copy(rt, id, Some(source), || bytes);
        }
        _ => take_copy(rt, id, source, bytes),
    }
}

/// Its children stall, and turn to the source.
fn refuse(rt: &mut Runtime<impl Host>, Label { id, source, total }: Label, error: &io::Error) {
    rt.objects.copies.incoming.remove(&(id, source));
    if !awaits(rt, id, source) {
        return;
    }
    let no_room = |what| format!("{} has no room for {what} of {} MiB: {error}", rt.name, total >> 20);
    match id {
        CopyId::Value(id) => refuse_value(rt, id, source, no_room("a value")),
        CopyId::Code(id) => blobs::decline_attempts_of(rt, id, &no_room("a function")),
    }
}

/// No room is never the ref's value. It counts as lost here, and whoever needs it is tried on another node.
pub(super) fn refuse_value(rt: &mut Runtime<impl Host>, id: ObjectId, source: PeerId, why: String) {
    for waiter in rt.objects.table[&id].waiters.clone() {
        let reader = match waiter {
            Waiter::Attempt(ticket) => {
                executor::decline(rt, ticket, Failure::Refused, why.clone());
                continue;
            }
            Waiter::Request(key) => rt.requests.get(&key).map(|request| request.by),
            Waiter::Task(task) => rt.owner.get(&task).and_then(|owned| owned.launcher),
            _ => None,
        };
        // An actor would lose its state, so its method sees the error.
        if let Some(reader) = reader.filter(|it| !rt.executor.is_instance(*it)) {
            executor::give_up(rt, reader, Some(Verdict::Failed(Failure::OutOfMemory, why.clone())));
        }
    }
    let value = Resolved::new(Outcome::Failed(Failure::Lost, why), None);
    values::take_value(rt, source, id, value, Transfer::default());
}

fn take_copy(rt: &mut Runtime<impl Host>, id: CopyId, source: PeerId, bytes: Bytes) {
    if !awaits(rt, id, source) {
        return;
    }
    match id {
        CopyId::Value(object) => {
            let bytes = rt.host.keep_value(object, bytes);
            keep_copy(rt, id, Some(source), || bytes.clone());
            let value = Resolved::new(Outcome::Value(Payload { bytes, refs: Vec::new() }), None);
            values::take_value(rt, source, object, value, Transfer::default());
        }
        CopyId::Code(wanted) => {
            let blob = wire::decode_shared::<Blob>(&bytes).next().and_then(Result::ok);
            let Some(blob) = blob.filter(|blob| blob.id == wanted) else {
                return blobs::take_no_blob(rt, source, wanted);
            };
            keep_copy(rt, id, Some(source), || bytes);
            blobs::store_blob(rt, blob);
        }
    }
}

/// The object has been freed here. A copy that came from another peer stays until that one says.
pub(super) fn drop_own_copy(rt: &mut Runtime<impl Host>, id: ObjectId) {
    if rt.objects.copies.whole.get(&CopyId::Value(id)).is_some_and(|copy| copy.source.is_none()) {
        drop_copy(rt, CopyId::Value(id));
    }
}

pub fn drop_copy_of_code(rt: &mut Runtime<impl Host>, id: BlobId) {
    drop_copy(rt, CopyId::Code(id));
}

fn drop_copy(rt: &mut Runtime<impl Host>, id: CopyId) {
    if matches!(id, CopyId::Value(_)) {
        rt.objects.copies.outgoing.retain(|it| (it.id, it.source) != (id, rt.me));
    }
    let holders = rt.objects.copies.whole.remove(&id).map(|copy| copy.holders).unwrap_or_default();
    holders.into_keys().for_each(|holder| tell_holder(rt, holder, CopyMessage::Drop(id)));
}

fn drop_copies(rt: &mut Runtime<impl Host>, is_unwanted: impl Fn(&Copy) -> bool) {
    let unwanted = rt.objects.copies.whole.iter().filter(|(_, copy)| is_unwanted(copy));
    unwanted.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| drop_copy(rt, id));
}

/// Those that nothing here holds can be fetched again. False if there are none.
pub fn drop_unused_values(rt: &mut Runtime<impl Host>) -> bool {
    let is_unused = |id: &CopyId| matches!(id, CopyId::Value(id) if !rt.objects.table.contains_key(id));
    let unused: Vec<_> = rt.objects.copies.whole.keys().copied().filter(is_unused).collect();
    unused.iter().for_each(|id| drop_copy(rt, *id));
    !unused.is_empty()
}

pub fn copies_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    drop_copies(rt, |copy| copy.source == Some(peer));
    rt.objects.copies.incoming.retain(|(_, source), _| *source != peer);
    // Pieces may have been lost with the channel, so a child there must stall.
    rt.objects.copies.outgoing.retain(|outgoing| outgoing.to != peer);
    for copy in rt.objects.copies.whole.values_mut() {
        copy.free.retain(|other| *other != peer);
        copy.holders.entry(peer).and_modify(|parent| *parent = None);
    }
}

/// It has come some other way.
fn is_here(rt: &Runtime<impl Host>, id: CopyId) -> bool {
    match id {
        CopyId::Value(id) => !rt.objects.is_pending(id) && rt.objects.table.contains_key(&id),
        CopyId::Code(id) => rt.blobs.get(id).is_some(),
    }
}

pub fn check_copies(rt: &mut Runtime<impl Host>) {
    let now = rt.now;
    for (id, copy) in &mut rt.objects.copies.whole {
        if matches!(id, CopyId::Value(id) if !copy.holders.is_empty() || rt.objects.table.contains_key(id)) {
            copy.used_at = now;
        }
    }
    drop_copies(rt, |copy| now >= copy.used_at + UNUSED_LIFE);
    for key @ (id, source) in rt.objects.copies.incoming.keys().copied().collect::<Vec<_>>() {
        let Incoming { bytes, heard_at, .. } = &rt.objects.copies.incoming[&key];
        let (offset, is_stalled) = (bytes.len() as u64, heard_at.is_some_and(|at| now >= at + PATIENCE));
        if !awaits(rt, id, source) && (is_stalled || is_here(rt, id)) {
            rt.objects.copies.incoming.remove(&key);
        } else if is_stalled {
            rt.objects.copies.incoming.entry(key).and_modify(|incoming| incoming.heard_at = None);
            tell_holder(rt, source, CopyMessage::Stalled { id, node: rt.me, offset });
        }
    }
    send_pieces(rt);
    let copies = &rt.objects.copies;
    for (to, label) in
        Vec::from_iter(copies.outgoing.iter().filter_map(|it| Some((it.to, copies.label_of(it)?))))
    {
        send_piece(rt, to, label, 0, Bytes::new());
    }
    let Copies { whole, incoming, outgoing, .. } = &rt.objects.copies;
    if !(whole.is_empty() && incoming.is_empty() && outgoing.is_empty()) {
        rt.timers.set(Alarm::Copies, now + CHECK_EVERY);
    }
}
