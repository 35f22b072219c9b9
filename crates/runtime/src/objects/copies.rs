//! Large values: a node keeps its copy while the ref lives, and nodes pass it on to each other.
//!
//! A copy holds no loan, so it keeps nothing alive: its source says when to drop it. Only a value with no refs inside
//! and no arbiter travels this way. The source puts the nodes that ask in a binary tree, in which each passes every
//! piece on as it comes. A node's parent always asked before it, so the tree has no cycle.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::copies::CopyMessage;
use hopstep_protocol::limits::MAX_VALUE_BYTES;
use hopstep_protocol::peer::{Message, Resolved, Transfer};
use hopstep_protocol::wire::SHARED_BYTES;
use hopstep_protocol::{ObjectId, Outcome, Payload, PeerId};
use rustc_hash::FxHashMap;

use super::values;
use crate::timers::Alarm;
use crate::{Host, Runtime};

const PIECE_BYTES: usize = 512 << 10;
const CHILDREN: usize = 2;
/// A node that waits for pieces tells its children so this often. So only a lost node's own children stall.
const CHECK_EVERY: Duration = Duration::from_millis(500);
/// After this long with no piece, a node has the source send the value itself.
const PATIENCE: Duration = Duration::from_secs(3);
/// In case the word to drop it is lost.
const UNUSED_LIFE: Duration = Duration::from_secs(600);

struct Copy {
    value: Bytes,
    /// `None` where the ref itself is kept.
    source: Option<PeerId>,
    used_at: Duration,
    /// The nodes that asked here, each with its parent until it has the value.
    holders: FxHashMap<PeerId, Option<PeerId>>,
    /// A peer for each further child that it can take.
    free: VecDeque<PeerId>,
}

struct Incoming {
    source: PeerId,
    bytes: Vec<u8>,
    total: u64,
    children: Vec<PeerId>,
    /// `None` once the source itself sends it, whose channel loses nothing.
    heard_at: Option<Duration>,
}

#[derive(Default)]
pub struct Copies {
    whole: FxHashMap<ObjectId, Copy>,
    incoming: FxHashMap<ObjectId, Incoming>,
}

impl Copies {
    pub fn is_empty(&self) -> bool {
        self.whole.is_empty() && self.incoming.is_empty()
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.whole.contains_key(&id)
    }
}

/// Has the host move a large value to where workers can map it.
pub(super) fn keep_large(rt: &mut Runtime<impl Host>, id: ObjectId, outcome: &mut Outcome) {
    if let Outcome::Value(Payload { bytes, .. }) = outcome
        && bytes.len() >= SHARED_BYTES
    {
        *bytes = rt.host.keep_value(id, std::mem::take(bytes));
    }
}

pub fn on_value_moved(rt: &mut Runtime<impl Host>, id: ObjectId, kept: &Bytes, moved: Bytes) {
    let own = match rt.objects.table.get_mut(&id).and_then(|object| object.outcome.as_mut()) {
        Some(Outcome::Value(value)) => Some(&mut value.bytes),
        _ => None,
    };
    let values = own.into_iter().chain(rt.objects.copies.whole.get_mut(&id).map(|copy| &mut copy.value));
    values.filter(|value| value.as_ptr() == kept.as_ptr()).for_each(|value| *value = moved.clone());
}

fn keep_copy(rt: &mut Runtime<impl Host>, id: ObjectId, value: Bytes, source: Option<PeerId>) -> &mut Copy {
    rt.timers.set(Alarm::Copies, rt.now + CHECK_EVERY);
    let copy = Copy { value, source, used_at: rt.now, holders: FxHashMap::default(), free: [rt.me].into() };
    let copy = rt.objects.copies.whole.entry(id).or_insert(copy);
    copy.used_at = rt.now;
    copy
}

/// Answers a fetch from this node's own copy, if it has one.
pub(super) fn fetch_own_copy(rt: &mut Runtime<impl Host>, object: ObjectId, source: PeerId) -> bool {
    let Some(copy) = rt.objects.copies.whole.get(&object).filter(|copy| copy.source.is_some()) else {
        return false;
    };
    send_piece(rt, rt.me, object, source, 0, copy.value.len() as u64, copy.value.clone());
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
    let me = rt.me;
    let copy = keep_copy(rt, object, bytes.clone(), None);
    copy.free.retain(|holder| *holder != to);
    // One that asks again may have children already, so it goes under none of them.
    let parent = if copy.holders.contains_key(&to) { me } else { copy.free.pop_front().unwrap_or(me) };
    copy.holders.insert(to, Some(parent));
    copy.free.extend([to; CHILDREN]);
    if parent == me {
        send_pieces(rt, to, object, me, bytes.len() as u64, bytes.clone());
    } else {
        tell_holder(rt, to, CopyMessage::Expect(object));
        tell_holder(rt, parent, CopyMessage::Forward { object, to });
    }
    true
}

fn tell_holder(rt: &mut Runtime<impl Host>, to: PeerId, message: CopyMessage) {
    rt.send(to, Message::Copies(Box::new(message)));
}

fn send_piece(
    rt: &mut Runtime<impl Host>,
    to: PeerId,
    object: ObjectId,
    source: PeerId,
    offset: u64,
    total: u64,
    bytes: Bytes,
) {
    let bytes = Payload { bytes, refs: Vec::new() };
    tell_holder(rt, to, CopyMessage::Piece { object, source, offset, total, bytes });
}

fn send_pieces(
    rt: &mut Runtime<impl Host>,
    to: PeerId,
    object: ObjectId,
    source: PeerId,
    total: u64,
    start: Bytes,
) {
    for offset in (0..start.len()).step_by(PIECE_BYTES) {
        let piece = start.slice(offset..start.len().min(offset + PIECE_BYTES));
        send_piece(rt, to, object, source, offset as u64, total, piece);
    }
}

fn awaits(rt: &Runtime<impl Host>, id: ObjectId, source: PeerId) -> bool {
    rt.objects.table.get(&id).is_some_and(|object| object.outcome.is_none() && object.asked == Some(source))
}

/// `None` unless the value is on its way from this source, or is wanted from it.
fn incoming_from(rt: &mut Runtime<impl Host>, id: ObjectId, source: PeerId) -> Option<&mut Incoming> {
    if awaits(rt, id, source) && rt.objects.copies.incoming.get(&id).is_none_or(|it| it.source != source) {
        let (bytes, children) = Default::default();
        rt.objects
            .copies
            .incoming
            .insert(id, Incoming { source, bytes, total: 0, children, heard_at: Some(rt.now) });
        rt.timers.set(Alarm::Copies, rt.now + CHECK_EVERY);
    }
    rt.objects.copies.incoming.get_mut(&id).filter(|incoming| incoming.source == source)
}

pub fn on_copy_message(rt: &mut Runtime<impl Host>, from: PeerId, message: CopyMessage) {
    match message {
        CopyMessage::Expect(object) => {
            let now = rt.now;
            incoming_from(rt, object, from).into_iter().for_each(|incoming| incoming.heard_at = Some(now));
        }
        CopyMessage::Forward { object, to } if !to.is_guest() && to != rt.me => forward(rt, object, from, to),
        CopyMessage::Piece { object, source, bytes, .. } if from == rt.me => {
            take_copy(rt, object, source, bytes.bytes)
        }
        CopyMessage::Piece { object, source, offset, total, bytes } => {
            take_piece(rt, from, object, source, offset, total, bytes.bytes)
        }
        CopyMessage::Has(object) => {
            let Some(copy) = rt.objects.copies.whole.get_mut(&object) else { return };
            let parent = copy.holders.get_mut(&from).and_then(Option::take);
            // A peer that has it all is the better parent.
            parent.into_iter().for_each(|parent| copy.free.push_front(parent));
        }
        CopyMessage::Stalled { object, node } if !node.is_guest() => {
            match rt.objects.copies.whole.get(&object) {
                Some(Copy { value, .. }) => {
                    send_pieces(rt, node, object, rt.me, value.len() as u64, value.clone())
                }
                None if node == from => values::serve_value(rt, node, object),
                None => {}
            }
        }
        CopyMessage::Drop(object)
            if rt.objects.copies.whole.get(&object).is_some_and(|it| it.source == Some(from)) =>
        {
            drop_copy(rt, object)
        }
        CopyMessage::Forward { .. } | CopyMessage::Stalled { .. } | CopyMessage::Drop(_) => {}
    }
}

fn forward(rt: &mut Runtime<impl Host>, object: ObjectId, source: PeerId, to: PeerId) {
    if let Some(Copy { value, .. }) = rt.objects.copies.whole.get(&object) {
        send_pieces(rt, to, object, source, value.len() as u64, value.clone());
    } else if let Some(incoming) =
        rt.objects.copies.incoming.get_mut(&object).filter(|it| it.source == source)
    {
        incoming.children.push(to);
        let (total, so_far) = (incoming.total, Bytes::copy_from_slice(&incoming.bytes));
        send_pieces(rt, to, object, source, total, so_far);
    } else {
        tell_holder(rt, source, CopyMessage::Stalled { object, node: to });
    }
}

/// Every sender starts from the beginning, so after a change of sender there are repeats and never a gap.
fn take_piece(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    id: ObjectId,
    source: PeerId,
    offset: u64,
    total: u64,
    piece: Bytes,
) {
    let now = rt.now;
    let Some(incoming) = incoming_from(rt, id, source).filter(|_| total <= MAX_VALUE_BYTES as u64) else {
        return;
    };
    incoming.heard_at = incoming.heard_at.filter(|_| from != source).and(Some(now));
    if piece.is_empty() || offset != incoming.bytes.len() as u64 || offset + piece.len() as u64 > total {
        return;
    }
    incoming.total = total;
    incoming.bytes.reserve_exact((total - offset) as usize);
    incoming.bytes.extend_from_slice(&piece);
    let is_whole = incoming.bytes.len() as u64 == total;
    for child in incoming.children.clone() {
        send_piece(rt, child, id, source, offset, total, piece.clone());
    }
    if let Some(Incoming { bytes, .. }) = is_whole.then(|| rt.objects.copies.incoming.remove(&id)).flatten() {
        tell_holder(rt, source, CopyMessage::Has(id));
        take_copy(rt, id, source, bytes.into());
    }
}

fn take_copy(rt: &mut Runtime<impl Host>, id: ObjectId, source: PeerId, bytes: Bytes) {
    if !awaits(rt, id, source) {
        return;
    }
    let bytes = rt.host.keep_value(id, bytes);
    keep_copy(rt, id, bytes.clone(), Some(source));
    let value = Resolved::new(Outcome::Value(Payload { bytes, refs: Vec::new() }), None);
    values::take_value(rt, source, id, value, Transfer::default());
}

/// The object has been freed here. A copy that came from another peer stays until that one says.
pub(super) fn drop_own_copy(rt: &mut Runtime<impl Host>, id: ObjectId) {
    if rt.objects.copies.whole.get(&id).is_some_and(|copy| copy.source.is_none()) {
        drop_copy(rt, id);
    }
}

fn drop_copy(rt: &mut Runtime<impl Host>, object: ObjectId) {
    let holders = rt.objects.copies.whole.remove(&object).map(|copy| copy.holders).unwrap_or_default();
    holders.into_keys().for_each(|holder| tell_holder(rt, holder, CopyMessage::Drop(object)));
}

fn drop_copies(rt: &mut Runtime<impl Host>, is_unwanted: impl Fn(&Copy) -> bool) {
    let unwanted = rt.objects.copies.whole.iter().filter(|(_, copy)| is_unwanted(copy));
    unwanted.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| drop_copy(rt, id));
}

pub fn copies_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    drop_copies(rt, |copy| copy.source == Some(peer));
    rt.objects.copies.incoming.retain(|_, incoming| incoming.source != peer);
    // Pieces may have been lost with the channel, so its child must stall.
    rt.objects
        .copies
        .incoming
        .values_mut()
        .for_each(|incoming| incoming.children.retain(|child| *child != peer));
    for copy in rt.objects.copies.whole.values_mut() {
        copy.free.retain(|other| *other != peer);
    }
}

pub fn check_copies(rt: &mut Runtime<impl Host>) {
    let now = rt.now;
    drop_copies(rt, |copy| now >= copy.used_at + UNUSED_LIFE);
    for object in rt.objects.copies.incoming.keys().copied().collect::<Vec<_>>() {
        let Incoming { source, total, children, heard_at, .. } = &rt.objects.copies.incoming[&object];
        let (source, total, is_stalled) = (*source, *total, heard_at.is_some_and(|at| now >= at + PATIENCE));
        children
            .clone()
            .into_iter()
            .for_each(|child| send_piece(rt, child, object, source, 0, total, Bytes::new()));
        if !awaits(rt, object, source)
            && (is_stalled || !rt.objects.is_pending(object) && rt.objects.table.contains_key(&object))
        {
            rt.objects.copies.incoming.remove(&object);
        } else if is_stalled {
            rt.objects.copies.incoming.entry(object).and_modify(|incoming| incoming.heard_at = None);
            tell_holder(rt, source, CopyMessage::Stalled { object, node: rt.me });
        }
    }
    if !rt.objects.copies.is_empty() {
        rt.timers.set(Alarm::Copies, now + CHECK_EVERY);
    }
}
