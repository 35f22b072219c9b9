//! The table of objects. Past a quarter of a million, a value that is only kept is *shelved* (journal/1002).
//!
//! A shelved object takes a third of the memory, and names no other peer, so the loss of one need not look at it.
//! Readers cannot tell: whoever looks one up gets it whole, and it is put back at the end of the turn.

use std::cell::{OnceCell, RefCell};
use std::ops::Index;

use bytes::Bytes;
use hopstep_protocol::peer::Provenance;
use hopstep_protocol::{ObjectId, Outcome, Payload, PeerId, TaskId, Ticket};

use super::Object;
use crate::agent::{DebugObject, Records};
use crate::ref_map::{Pages, RefMap};

/// More than one launcher may have unfinished, so a steady stream of tasks pays nothing for the shelf.
const SHELVED_FROM: usize = 250_000;
/// As much as fits in the place of a `Bytes`.
const INLINE_BYTES: usize = 23;

#[derive(Default)]
pub struct Table<A: Records> {
    whole: RefMap<Object<A>>,
    shelf: Pages<Shelved<A>>,
    /// Who owns all that is shelved.
    me: Option<PeerId>,
    /// Those to shelve at the end of the turn, if they are fit for that.
    touched: RefCell<Vec<ObjectId>>,
}

struct Shelved<A: Records> {
    ref_count: u32,
    /// Which of its task's results it is, counting from 1. 0 if it has no task.
    result: u32,
    /// `Ticket::NONE` if it has none.
    maker: Ticket,
    value: Value,
    debug: A::Object,
    /// For the readers of this turn.
    view: OnceCell<Box<Object<A>>>,
}

enum Value {
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Bytes),
}

impl<A: Records> Shelved<A> {
    /// `None` unless `whole` would give the same object back.
    fn of(id: ObjectId, object: &Object<A>, me: PeerId) -> Option<Self> {
        // Every field is named, so that a new one cannot be dropped here unnoticed.
        let Object {
            ref_count: ref_count @ 1..,
            outcome: Some(Outcome::Value(Payload { bytes, refs })),
            owner,
            lender: None,
            other_owner: None,
            asked: None,
            is_ownerless: false,
            is_error_read: false,
            was_handed_out: _,
            provenance: Provenance::Original,
            is_stored: false,
            has_later_owners: false,
            receipts: None,
            was_lent_on: false,
            maker,
            task,
            waiters,
            debug,
        } = object
        else {
            return None;
        };
        let result = match task {
            Some(task) if task.origin != id.0.origin => return None,
            Some(task) => u32::try_from(id.0.serial.wrapping_sub(task.serial)).ok()?.checked_add(1)?,
            None => 0,
        };
        let is_plain = *owner == me && refs.is_empty() && waiters.is_empty() && *maker != Some(Ticket::NONE);
        let debug = debug.unwatched_copy().filter(|_| is_plain)?;
        let mut inline = [0; INLINE_BYTES];
        let value = match inline.get_mut(..bytes.len()) {
            Some(start) => {
                start.copy_from_slice(bytes);
                Value::Inline(bytes.len() as u8, inline)
            }
            None => Value::Shared(bytes.clone()),
        };
        let maker = maker.unwrap_or(Ticket::NONE);
        Some(Self { ref_count: *ref_count, result, maker, value, debug, view: OnceCell::new() })
    }

    fn whole(&self, ObjectId(id): ObjectId, me: PeerId) -> Object<A> {
        let bytes = match &self.value {
            Value::Inline(length, inline) => Bytes::copy_from_slice(&inline[..usize::from(*length)]),
            Value::Shared(bytes) => bytes.clone(),
        };
        let task = |index: u32| TaskId { serial: id.serial.wrapping_sub(index.into()), ..id };
        Object {
            ref_count: self.ref_count,
            outcome: Some(Outcome::Value(Payload { bytes, refs: Vec::new() })),
            maker: Some(self.maker).filter(|maker| *maker != Ticket::NONE),
            task: self.result.checked_sub(1).map(task),
            debug: self.debug.unwatched_copy().unwrap_or_default(),
            was_handed_out: true,
            ..Object::new(me)
        }
    }
}

impl<A: Records> Table<A> {
    pub fn len(&self) -> usize {
        self.whole.len() + self.shelf.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn contains_key(&self, id: &ObjectId) -> bool {
        self.whole.contains_key(id) || self.is_shelved(*id)
    }

    #[inline]
    fn is_shelved(&self, id: ObjectId) -> bool {
        !self.shelf.is_empty() && self.shelf.get(id).is_some()
    }

    #[inline]
    pub fn is_pending(&self, id: ObjectId) -> bool {
        self.whole.get(&id).is_some_and(|object| !object.is_readable())
    }

    #[inline]
    pub fn get(&self, id: &ObjectId) -> Option<&Object<A>> {
        self.whole.get(id).or_else(|| (!self.shelf.is_empty()).then(|| self.view(*id))?)
    }

    fn view(&self, id: ObjectId) -> Option<&Object<A>> {
        let (shelved, me) = (self.shelf.get(id)?, self.me?);
        Some(shelved.view.get_or_init(|| {
            self.touched.borrow_mut().push(id);
            shelved.whole(id, me).into()
        }))
    }

    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, &Object<A>)> {
        self.whole.iter().chain(self.shelf.iter().filter_map(|(id, _)| Some((id, self.view(id)?))))
    }

    /// All that name another peer, have a waiter, or are watched by the agent, among others.
    pub(super) fn unshelved(&self) -> impl Iterator<Item = (ObjectId, &Object<A>)> {
        self.whole.iter()
    }

    pub(super) fn unshelved_mut(&mut self) -> impl Iterator<Item = (ObjectId, &mut Object<A>)> {
        self.whole.iter_mut()
    }

    pub(super) fn replace_held(&mut self, held: &mut super::Replacer) {
        self.whole.iter_mut().flat_map(|(_, it)| &mut it.outcome).for_each(|it| held.in_outcome(it));
        for (_, shelved) in self.shelf.iter_mut() {
            if let Value::Shared(bytes) = &mut shelved.value {
                held.in_bytes(bytes);
            }
        }
    }

    #[inline]
    fn take_down(&mut self, id: ObjectId) {
        if !self.shelf.is_empty()
            && let Some((mut shelved, me)) = self.shelf.remove(id).zip(self.me)
        {
            let object = shelved.view.take().map_or_else(|| shelved.whole(id, me), |view| *view);
            self.whole.get_or_insert_with(id, || object);
            self.touched.get_mut().push(id);
        }
    }

    #[inline]
    pub(super) fn get_mut(&mut self, id: &ObjectId) -> Option<&mut Object<A>> {
        self.take_down(*id);
        self.whole.get_mut(id)
    }

    #[inline]
    pub(super) fn pending_mut(&mut self, id: ObjectId) -> Option<&mut Object<A>> {
        self.whole.get_mut(&id).filter(|object| !object.is_readable())
    }

    #[inline]
    pub(super) fn change(&mut self, id: ObjectId, change: impl FnOnce(&mut Object<A>)) {
        self.get_mut(&id).map(change);
    }

    #[inline]
    pub(super) fn get_or_insert_with(
        &mut self,
        id: ObjectId,
        make: impl FnOnce() -> Object<A>,
    ) -> &mut Object<A> {
        self.take_down(id);
        self.whole.get_or_insert_with(id, make)
    }

    /// One that is shelved is held.
    #[inline]
    pub(super) fn remove_if_unheld(&mut self, id: ObjectId) -> Option<Object<A>> {
        self.whole.remove_if(id, |object| object.ref_count == 0)
    }

    #[inline]
    pub(super) fn note_resolved(&mut self, id: ObjectId) {
        if self.len() > SHELVED_FROM {
            self.touched.get_mut().push(id);
        }
    }

    /// Ends a turn.
    #[inline]
    pub(super) fn shelve(&mut self, me: PeerId) {
        while let Some(id) = self.touched.get_mut().pop() {
            let mut shelved = None;
            self.whole.remove_if(id, |object| {
                shelved = Shelved::of(id, object, me);
                shelved.is_some()
            });
            match shelved {
                Some(shelved) => {
                    self.me = Some(me);
                    self.shelf.get_or_insert_with(id, || shelved);
                }
                None => drop(self.shelf.get_mut(id).and_then(|shelved| shelved.view.take())),
            }
        }
    }
}

impl<A: Records> Index<&ObjectId> for Table<A> {
    type Output = Object<A>;

    fn index(&self, id: &ObjectId) -> &Object<A> {
        self.get(id).expect("the object is held")
    }
}
