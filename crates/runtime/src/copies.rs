//! Large values: a node keeps its copy while the ref lives, and nodes that have one serve those that want one.
//!
//! A copy holds no loan, so it keeps nothing alive: its source says when to drop it. Only a value with no refs inside
//! and no arbiter travels this way. Each holder serves one node at a time, so the holders double with each transfer.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::copies::CopyMessage;
use hopstep_protocol::peer::{Estate, Message, Resolved};
use hopstep_protocol::wire::SHARED_BYTES;
use hopstep_protocol::{ObjectId, Outcome, Payload, PeerId};
use rustc_hash::FxHashMap;

use crate::timers::Alarm;
use crate::{Host, Runtime};

/// A transfer that takes this long, and a second for each so many bytes, is made again by the source. It is
/// generous, as a lost node ends the wait anyway, and a needless second transfer slows all the rest.
const PATIENCE: Duration = Duration::from_millis(500);
const SLOW_BYTES_PER_SECOND: f64 = 4e6;
/// In case the word to drop it is lost.
const UNUSED_LIFE: Duration = Duration::from_secs(600);

struct Copy {
    value: Payload,
    /// `None` where the ref itself is kept.
    source: Option<PeerId>,
    used_at: Duration,
    /// The nodes that were given it from here; those of them, and this peer, that are sending nothing; and the
    /// nodes that wait their turn.
    holders: Vec<PeerId>,
    free: VecDeque<PeerId>,
    waiting: VecDeque<PeerId>,
    transfers: Vec<Transfer>,
}

struct Transfer {
    from: PeerId,
    to: PeerId,
    due: Duration,
}

#[derive(Default)]
pub struct Copies(FxHashMap<ObjectId, Copy>);

impl Copies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, id: ObjectId) -> bool {
        self.0.contains_key(&id)
    }

    fn insert(
        &mut self,
        id: ObjectId,
        value: Payload,
        source: Option<PeerId>,
        me: PeerId,
        now: Duration,
    ) -> &mut Copy {
        let (holders, waiting, transfers) = Default::default();
        let copy = Copy { value, source, used_at: now, holders, free: [me].into(), waiting, transfers };
        self.0.entry(id).or_insert(copy)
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
            Some(Outcome::Value(value)) => Some(value),
            _ => None,
        };
        let values = own.into_iter().chain(self.copies.0.get_mut(&id).map(|copy| &mut copy.value));
        values
            .filter(|value| value.bytes.as_ptr() == kept.as_ptr())
            .for_each(|value| value.bytes = moved.clone());
    }

    /// Answers a fetch from this node's own copy, if it has one.
    pub(crate) fn fetch_own_copy(&mut self, object: ObjectId, source: PeerId) -> bool {
        let Some(copy) = self.copies.0.get_mut(&object).filter(|copy| copy.source.is_some()) else {
            return false;
        };
        copy.used_at = self.now;
        let value = copy.value.clone();
        self.tell_holder(self.me, CopyMessage::Copy { object, source, value });
        true
    }

    /// Answers a node's fetch with a copy, in its turn. False for a value that does not travel that way.
    pub(crate) fn serve_copy(&mut self, to: PeerId, id: ObjectId, value: &Resolved) -> bool {
        let Outcome::Value(payload) = &value.outcome else { return false };
        if payload.bytes.len() < SHARED_BYTES
            || !payload.refs.is_empty()
            || to.is_guest()
            || crate::agent::needs_claim(value)
        {
            return false;
        }
        let copy = self.copies.insert(id, payload.clone(), None, self.me, self.now);
        copy.used_at = self.now;
        copy.free.retain(|holder| *holder != to);
        copy.waiting.push_back(to);
        self.start_transfers(id);
        true
    }

    fn start_transfers(&mut self, object: ObjectId) {
        while let Some(copy) = self.copies.0.get_mut(&object)
            && let Some(to) = copy.waiting.pop_front_if(|_| !copy.free.is_empty())
            && let Some(from) = copy.free.pop_front()
        {
            self.start_transfer(object, from, to);
        }
    }

    fn start_transfer(&mut self, object: ObjectId, from: PeerId, to: PeerId) {
        let Some(copy) = self.copies.0.get_mut(&object) else { return };
        let due = self.now
            + PATIENCE
            + Duration::from_secs_f64(copy.value.bytes.len() as f64 / SLOW_BYTES_PER_SECOND);
        copy.transfers.push(Transfer { from, to, due });
        if !copy.holders.contains(&to) {
            copy.holders.push(to);
        }
        if from == self.me {
            let value = copy.value.clone();
            self.tell_holder(to, CopyMessage::Copy { object, source: from, value });
        } else {
            self.tell_holder(from, CopyMessage::Forward { object, to });
        }
        self.timers.set(Alarm::Copies, self.now + PATIENCE);
    }

    /// Ends the transfers that `has_failed` picks. This peer makes another's again, as its own channel loses nothing.
    fn fail_transfers(&mut self, object: ObjectId, has_failed: impl Fn(&Transfer) -> bool) {
        let Some(copy) = self.copies.0.get_mut(&object) else { return };
        let failed: Vec<_> = copy.transfers.extract_if(.., |transfer| has_failed(transfer)).collect();
        if failed.iter().any(|transfer| transfer.from == self.me) && !copy.free.contains(&self.me) {
            copy.free.push_back(self.me);
        }
        for Transfer { from, to, .. } in failed {
            if from != self.me {
                self.start_transfer(object, self.me, to);
            }
        }
        self.start_transfers(object);
    }

    fn tell_holder(&mut self, to: PeerId, message: CopyMessage) {
        self.send(to, Message::Copies(Box::new(message)));
    }

    pub(crate) fn on_copy_message(&mut self, from: PeerId, message: CopyMessage) {
        match message {
            CopyMessage::Forward { object, to } => match self.copies.0.get(&object) {
                Some(copy) if !to.is_guest() => self
                    .tell_holder(to, CopyMessage::Copy { object, source: from, value: copy.value.clone() }),
                _ => self.tell_holder(from, CopyMessage::Lacks { object, to }),
            },
            CopyMessage::Copy { object, source, value } => self.take_copy(from, object, source, value),
            CopyMessage::Has(object) => {
                let Some(copy) = self.copies.0.get_mut(&object) else { return };
                let senders = copy.transfers.extract_if(.., |transfer| transfer.to == from).map(|it| it.from);
                for holder in senders.chain([from]) {
                    if !copy.free.contains(&holder) {
                        copy.free.push_back(holder);
                    }
                }
                self.start_transfers(object);
            }
            CopyMessage::Lacks { object, to } => {
                self.fail_transfers(object, |it| (it.from, it.to) == (from, to))
            }
            CopyMessage::Drop(object) => {
                if self.copies.0.get(&object).is_some_and(|copy| copy.source == Some(from)) {
                    self.drop_copy(object);
                }
            }
        }
    }

    fn take_copy(&mut self, from: PeerId, id: ObjectId, source: PeerId, value: Payload) {
        let is_awaited =
            self.objects.get(&id).is_some_and(|it| it.outcome.is_none() && it.asked == Some(source));
        let mut outcome = Outcome::Value(Payload { refs: Vec::new(), ..value });
        if from != self.me {
            // One that is not wanted any more is not kept, and the source learns that when it next asks.
            self.tell_holder(source, CopyMessage::Has(id));
        }
        if !is_awaited {
            return;
        }
        self.keep_large(id, &mut outcome);
        if let Some(value) = outcome.payload() {
            self.copies.insert(id, value.clone(), Some(source), self.me, self.now);
            self.timers.set(Alarm::Copies, self.now + PATIENCE);
        }
        let value = Resolved {
            outcome,
            #[cfg(feature = "debugger")]
            arbiter: None,
        };
        self.take_value(source, id, value, Estate::default());
    }

    /// The object has been freed here. A copy that came from another peer stays until that one says.
    pub(crate) fn drop_own_copy(&mut self, id: ObjectId) {
        if self.copies.0.get(&id).is_some_and(|copy| copy.source.is_none()) {
            self.drop_copy(id);
        }
    }

    /// Those that still wait for it get it now.
    fn drop_copy(&mut self, object: ObjectId) {
        let Some(Copy { value, holders, waiting, transfers, .. }) = self.copies.0.remove(&object) else {
            return;
        };
        let me = self.me;
        let unserved: Vec<_> =
            transfers.iter().filter(|it| it.from != me).map(|it| it.to).chain(waiting).collect();
        for &to in &unserved {
            self.tell_holder(to, CopyMessage::Copy { object, source: me, value: value.clone() });
        }
        holders
            .into_iter()
            .chain(unserved)
            .for_each(|holder| self.tell_holder(holder, CopyMessage::Drop(object)));
    }

    fn copies_where(&self, is_wanted: impl Fn(&Copy) -> bool) -> Vec<ObjectId> {
        self.copies.0.iter().filter(|(_, copy)| is_wanted(copy)).map(|(id, _)| *id).collect()
    }

    pub(crate) fn copies_lost_peer(&mut self, peer: PeerId) {
        self.copies_where(|copy| copy.source == Some(peer)).into_iter().for_each(|id| self.drop_copy(id));
        for id in self.copies_where(|copy| copy.holders.contains(&peer) || copy.waiting.contains(&peer)) {
            let Some(copy) = self.copies.0.get_mut(&id) else { continue };
            copy.holders.retain(|other| *other != peer);
            copy.waiting.retain(|other| *other != peer);
            copy.free.retain(|other| *other != peer);
            copy.free.extend(copy.transfers.extract_if(.., |it| it.to == peer).map(|it| it.from));
            self.fail_transfers(id, |transfer| transfer.from == peer);
        }
    }

    pub(crate) fn check_copies(&mut self) {
        let now = self.now;
        for id in self.copies_where(|copy| copy.transfers.iter().any(|transfer| transfer.due <= now)) {
            self.fail_transfers(id, |transfer| transfer.due <= now);
        }
        self.copies_where(|copy| now >= copy.used_at + UNUSED_LIFE)
            .into_iter()
            .for_each(|id| self.drop_copy(id));
        if !self.copies.is_empty() {
            self.timers.set(Alarm::Copies, now + PATIENCE);
        }
    }
}
