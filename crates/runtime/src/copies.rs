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
use hopstep_protocol::peer::{Estate, Message, Resolved};
use hopstep_protocol::wire::SHARED_BYTES;
use hopstep_protocol::{ObjectId, Outcome, Payload, PeerId};
use rustc_hash::FxHashMap;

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

impl<H: Host> Runtime<H> {
    /// Has the host move a large value to where workers can map it.
    pub(crate) fn keep_large(&mut self, id: ObjectId, outcome: &mut Outcome) {
        if let Outcome::Value(Payload { bytes, .. }) = outcome
            && bytes.len() >= SHARED_BYTES
        {
            *bytes = self.host.keep_value(id, std::mem::take(bytes));
        }
    }

    /// `kept` is what `Host::keep_value` gave for the object, and `moved` is equal to it.
    pub fn on_value_moved(&mut self, id: ObjectId, kept: &Bytes, moved: Bytes) {
        let own = match self.objects.get_mut(&id).and_then(|object| object.outcome.as_mut()) {
            Some(Outcome::Value(value)) => Some(&mut value.bytes),
            _ => None,
        };
        let values = own.into_iter().chain(self.copies.whole.get_mut(&id).map(|copy| &mut copy.value));
        values.filter(|value| value.as_ptr() == kept.as_ptr()).for_each(|value| *value = moved.clone());
    }

    fn keep_copy(&mut self, id: ObjectId, value: Bytes, source: Option<PeerId>) -> &mut Copy {
        self.timers.set(Alarm::Copies, self.now + CHECK_EVERY);
        let copy =
            Copy { value, source, used_at: self.now, holders: FxHashMap::default(), free: [self.me].into() };
        let copy = self.copies.whole.entry(id).or_insert(copy);
        copy.used_at = self.now;
        copy
    }

    /// Answers a fetch from this node's own copy, if it has one.
    pub(crate) fn fetch_own_copy(&mut self, object: ObjectId, source: PeerId) -> bool {
        let Some(copy) = self.copies.whole.get(&object).filter(|copy| copy.source.is_some()) else {
            return false;
        };
        self.send_piece(self.me, object, source, 0, copy.value.len() as u64, copy.value.clone());
        true
    }

    /// Answers a node's fetch with a place in the tree. False for a value that does not travel that way.
    pub(crate) fn serve_copy(&mut self, to: PeerId, object: ObjectId, value: &Resolved) -> bool {
        let Outcome::Value(Payload { bytes, refs }) = &value.outcome else { return false };
        if bytes.len() < SHARED_BYTES || !refs.is_empty() || to.is_guest() || crate::agent::needs_claim(value)
        {
            return false;
        }
        let me = self.me;
        let copy = self.keep_copy(object, bytes.clone(), None);
        copy.free.retain(|holder| *holder != to);
        // One that asks again may have children already, so it goes under none of them.
        let parent = if copy.holders.contains_key(&to) { me } else { copy.free.pop_front().unwrap_or(me) };
        copy.holders.insert(to, Some(parent));
        copy.free.extend([to; CHILDREN]);
        if parent == me {
            self.send_pieces(to, object, me, bytes.len() as u64, bytes.clone());
        } else {
            self.tell_holder(to, CopyMessage::Expect(object));
            self.tell_holder(parent, CopyMessage::Forward { object, to });
        }
        true
    }

    fn tell_holder(&mut self, to: PeerId, message: CopyMessage) {
        self.send(to, Message::Copies(Box::new(message)));
    }

    fn send_piece(
        &mut self,
        to: PeerId,
        object: ObjectId,
        source: PeerId,
        offset: u64,
        total: u64,
        bytes: Bytes,
    ) {
        let bytes = Payload { bytes, refs: Vec::new() };
        self.tell_holder(to, CopyMessage::Piece { object, source, offset, total, bytes });
    }

    fn send_pieces(&mut self, to: PeerId, object: ObjectId, source: PeerId, total: u64, start: Bytes) {
        for offset in (0..start.len()).step_by(PIECE_BYTES) {
            let piece = start.slice(offset..start.len().min(offset + PIECE_BYTES));
            self.send_piece(to, object, source, offset as u64, total, piece);
        }
    }

    fn awaits(&self, id: ObjectId, source: PeerId) -> bool {
        self.objects.get(&id).is_some_and(|object| object.outcome.is_none() && object.asked == Some(source))
    }

    /// `None` unless the value is on its way from this source, or is wanted from it.
    fn incoming(&mut self, id: ObjectId, source: PeerId) -> Option<&mut Incoming> {
        if self.awaits(id, source) && self.copies.incoming.get(&id).is_none_or(|it| it.source != source) {
            let (bytes, children) = Default::default();
            self.copies
                .incoming
                .insert(id, Incoming { source, bytes, total: 0, children, heard_at: Some(self.now) });
            self.timers.set(Alarm::Copies, self.now + CHECK_EVERY);
        }
        self.copies.incoming.get_mut(&id).filter(|incoming| incoming.source == source)
    }

    pub(crate) fn on_copy_message(&mut self, from: PeerId, message: CopyMessage) {
        match message {
            CopyMessage::Expect(object) => {
                let now = self.now;
                self.incoming(object, from).into_iter().for_each(|incoming| incoming.heard_at = Some(now));
            }
            CopyMessage::Forward { object, to } if !to.is_guest() && to != self.me => {
                self.forward(object, from, to)
            }
            CopyMessage::Piece { object, source, bytes, .. } if from == self.me => {
                self.take_copy(object, source, bytes.bytes)
            }
            CopyMessage::Piece { object, source, offset, total, bytes } => {
                self.take_piece(from, object, source, offset, total, bytes.bytes)
            }
            CopyMessage::Has(object) => {
                let Some(copy) = self.copies.whole.get_mut(&object) else { return };
                let parent = copy.holders.get_mut(&from).and_then(Option::take);
                // A peer that has it all is the better parent.
                parent.into_iter().for_each(|parent| copy.free.push_front(parent));
            }
            CopyMessage::Stalled { object, node } if !node.is_guest() => match self.copies.whole.get(&object)
            {
                Some(Copy { value, .. }) => {
                    self.send_pieces(node, object, self.me, value.len() as u64, value.clone())
                }
                None if node == from => self.serve_value(node, object),
                None => {}
            },
            CopyMessage::Drop(object)
                if self.copies.whole.get(&object).is_some_and(|it| it.source == Some(from)) =>
            {
                self.drop_copy(object)
            }
            CopyMessage::Forward { .. } | CopyMessage::Stalled { .. } | CopyMessage::Drop(_) => {}
        }
    }

    fn forward(&mut self, object: ObjectId, source: PeerId, to: PeerId) {
        if let Some(Copy { value, .. }) = self.copies.whole.get(&object) {
            self.send_pieces(to, object, source, value.len() as u64, value.clone());
        } else if let Some(incoming) = self.copies.incoming.get_mut(&object).filter(|it| it.source == source)
        {
            incoming.children.push(to);
            let (total, so_far) = (incoming.total, Bytes::copy_from_slice(&incoming.bytes));
            self.send_pieces(to, object, source, total, so_far);
        } else {
            self.tell_holder(source, CopyMessage::Stalled { object, node: to });
        }
    }

    /// Every sender starts from the beginning, so after a change of sender there are repeats and never a gap.
    fn take_piece(
        &mut self,
        from: PeerId,
        id: ObjectId,
        source: PeerId,
        offset: u64,
        total: u64,
        piece: Bytes,
    ) {
        let now = self.now;
        let Some(incoming) = self.incoming(id, source).filter(|_| total <= MAX_VALUE_BYTES as u64) else {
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
            self.send_piece(child, id, source, offset, total, piece.clone());
        }
        if let Some(Incoming { bytes, .. }) = is_whole.then(|| self.copies.incoming.remove(&id)).flatten() {
            self.tell_holder(source, CopyMessage::Has(id));
            self.take_copy(id, source, bytes.into());
        }
    }

    fn take_copy(&mut self, id: ObjectId, source: PeerId, bytes: Bytes) {
        if !self.awaits(id, source) {
            return;
        }
        let bytes = self.host.keep_value(id, bytes);
        self.keep_copy(id, bytes.clone(), Some(source));
        let value = Resolved {
            outcome: Outcome::Value(Payload { bytes, refs: Vec::new() }),
            #[cfg(feature = "debugger")]
            arbiter: None,
        };
        self.take_value(source, id, value, Estate::default());
    }

    /// The object has been freed here. A copy that came from another peer stays until that one says.
    pub(crate) fn drop_own_copy(&mut self, id: ObjectId) {
        if self.copies.whole.get(&id).is_some_and(|copy| copy.source.is_none()) {
            self.drop_copy(id);
        }
    }

    fn drop_copy(&mut self, object: ObjectId) {
        let holders = self.copies.whole.remove(&object).map(|copy| copy.holders).unwrap_or_default();
        holders.into_keys().for_each(|holder| self.tell_holder(holder, CopyMessage::Drop(object)));
    }

    fn drop_copies(&mut self, is_unwanted: impl Fn(&Copy) -> bool) {
        let unwanted = self.copies.whole.iter().filter(|(_, copy)| is_unwanted(copy));
        unwanted.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.drop_copy(id));
    }

    pub(crate) fn copies_lost_peer(&mut self, peer: PeerId) {
        self.drop_copies(|copy| copy.source == Some(peer));
        self.copies.incoming.retain(|_, incoming| incoming.source != peer);
        // Pieces may have been lost with the channel, so its child must stall.
        self.copies
            .incoming
            .values_mut()
            .for_each(|incoming| incoming.children.retain(|child| *child != peer));
        for copy in self.copies.whole.values_mut() {
            copy.free.retain(|other| *other != peer);
        }
    }

    pub(crate) fn check_copies(&mut self) {
        let now = self.now;
        self.drop_copies(|copy| now >= copy.used_at + UNUSED_LIFE);
        for object in self.copies.incoming.keys().copied().collect::<Vec<_>>() {
            let Incoming { source, total, children, heard_at, .. } = &self.copies.incoming[&object];
            let (source, total, is_stalled) =
                (*source, *total, heard_at.is_some_and(|at| now >= at + PATIENCE));
            children
                .clone()
                .into_iter()
                .for_each(|child| self.send_piece(child, object, source, 0, total, Bytes::new()));
            if !self.awaits(object, source)
                && (is_stalled || !self.is_pending(object) && self.objects.contains_key(&object))
            {
                self.copies.incoming.remove(&object);
            } else if is_stalled {
                self.copies.incoming.entry(object).and_modify(|incoming| incoming.heard_at = None);
                self.tell_holder(source, CopyMessage::Stalled { object, node: self.me });
            }
        }
        if !self.copies.is_empty() {
            self.timers.set(Alarm::Copies, now + CHECK_EVERY);
        }
    }
}
