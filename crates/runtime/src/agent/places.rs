//! Places: telling that a retried parent has launched the same child again.
//!
//! A retry's refs have new ids, so each counts as the way in which the parent came by it: as its n-th argument,
//! as a result of such a call, as a `put` of such a value, or inside such a ref's value. An attach cannot tell
//! how a running parent came by its refs, so the places of its calls with refs are made up, and `likeness` takes over.

use hopstep_protocol::debug::{Marker, Place};
use hopstep_protocol::{BlobId, Call, JobId, ObjectId, Outcome, Payload, TaskId, Ticket};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Host, Runtime};

/// What an attempt has to remember to give its children their places.
#[derive(Default)]
pub struct Places {
    names: FxHashMap<ObjectId, Place>,
    /// How often it has launched each call, as equal calls need places of their own.
    calls: FxHashMap<Place, u32>,
    pub given: FxHashSet<Place>,
    /// It was running when an attach came by, so a retry may have other names for its refs.
    pub is_partial: bool,
}

impl Places {
    /// Whether the attempt is known to have had this ref.
    pub fn knows(&self, id: ObjectId) -> bool {
        self.names.contains_key(&id)
    }

    /// For another session, which marks the children that are left afresh.
    pub fn forget_children(&mut self) {
        self.calls.clear();
        self.given.clear();
    }
}

fn hash(parts: &[&[u8]]) -> Place {
    Place(BlobId::of(&parts.concat()).0)
}

fn nth(of: Place, index: usize) -> Place {
    hash(&[&of.0, &index.to_le_bytes()])
}

pub fn top_place(job: JobId) -> Place {
    hash(&[&job.0.to_bytes()])
}

fn digest(value: &Payload, name: impl Fn(usize, ObjectId) -> Place) -> [u8; 32] {
    let indices: FxHashMap<_, _> = value.refs.iter().zip(0..).collect();
    hopstep_pickled::digest(&value.bytes, &|bytes| {
        let id = ObjectId(TaskId::from_bytes(*bytes));
        Some(name(*indices.get(&id)?, id).0)
    })
}

/// Equal for equal values, whichever refs they hold.
pub fn digest_of_value(value: &Payload) -> [u8; 32] {
    digest(value, |index, _| nth(Place::default(), index))
}

impl<H: Host> Runtime<H> {
    /// The code, the function's pickle with all that it captures, and the number of results.
    pub(super) fn function_digest(&self, call: &Call) -> [u8; 16] {
        let numbers = [call.function.index, call.options.returns].map(u32::to_le_bytes);
        hash(&[&call.code.0, &call.function.group.0, numbers.as_flattened()]).0
    }

    fn name_refs(&mut self, by: Ticket, of: Place, refs: impl IntoIterator<Item = ObjectId>) {
        self.change_attempt(by, |state| {
            for (index, id) in refs.into_iter().enumerate() {
                state.places.names.entry(id).or_insert_with(|| nth(of, index));
            }
        });
    }

    fn name_arguments(&mut self, ticket: Ticket) {
        if self.attempt_state(ticket).is_some_and(|state| state.places.names.is_empty()) {
            let refs: Vec<_> = self.attempts[&ticket].given_refs().collect();
            self.name_refs(ticket, Place::default(), refs);
        }
    }

    #[cold]
    pub(crate) fn debugger_reading(&mut self, by: Ticket, objects: &[ObjectId]) {
        self.note_readings(by, objects);
        if by == Ticket::CLIENT || self.route_of(by).is_none() {
            return;
        }
        self.name_arguments(by);
        for &id in objects {
            if let Some(inner) = self.outcome(id).map(Outcome::refs).filter(|inner| !inner.is_empty()) {
                self.name_refs(by, self.name_of(Some(by), id), inner.to_vec());
            }
        }
    }

    /// A `put` that holds no refs is named only if it is passed on, as it may be large.
    pub(super) fn name_put(&mut self, by: Ticket, id: ObjectId, value: &Payload) {
        if by != Ticket::CLIENT && !value.refs.is_empty() {
            self.name_arguments(by);
            self.name_refs(by, hash(&[&digest(value, |_, inner| self.name_of(Some(by), inner))]), [id]);
        }
    }

    fn name_of(&self, by: Option<Ticket>, id: ObjectId) -> Place {
        let named = by.and_then(|by| self.attempt_state(by)?.places.names.get(&id).copied());
        let of_put = || {
            let put = self.objects.get(&id).filter(|object| object.task.is_none() && object.maker == by)?;
            let value = put.outcome.as_ref()?.payload().filter(|value| value.refs.is_empty())?;
            Some(hash(&[&digest(value, |_, _| Place::default())]))
        };
        named.or_else(of_put).unwrap_or(Place(id.0.to_bytes()))
    }

    /// Turns the parent's place into all that can be known of the child's before its arguments have values.
    pub(super) fn begin_place(&mut self, by: Option<Ticket>, call: &Call, marker: &mut Marker) {
        by.into_iter().for_each(|by| self.name_arguments(by));
        let arguments = digest(&call.args, |_, id| self.name_of(by, id));
        let key = hash(&[&self.function_digest(call), &arguments]);
        let deps: Vec<_> = call.deps.iter().map(|id| self.name_of(by, *id)).collect();
        let whole_call = deps.iter().fold(key, |so_far, dep| hash(&[&so_far.0, &dep.0]));
        by.into_iter().for_each(|by| self.name_refs(by, whole_call, call.results()));
        let is_partial = by.and_then(|by| self.attempt_state(by)).is_some_and(|it| it.places.is_partial);
        marker.is_made_up = is_partial && call.refs().next().is_some();
        marker.turn = self.owned[&call.task].turn;
        // The parent may have ended before the arguments have values, and then nothing counts equal calls.
        let earlier = if deps.is_empty() { 0 } else { self.count_call(by, whole_call) };
        (marker.place, marker.unplaced) = (nth(hash(&[&marker.place.0, &key.0]), earlier), Some(deps));
    }

    fn count_call(&mut self, by: Option<Ticket>, call: Place) -> usize {
        let Some(state) = by.and_then(|by| self.attempts.get_mut(&by)?.debug.0.as_mut()) else { return 0 };
        let count = state.places.calls.entry(call).or_default();
        std::mem::replace(count, *count + 1) as usize
    }

    /// Completes a marked task's place, if its arguments have values.
    pub(super) fn find_place(&mut self, task: TaskId) {
        let Some(owned) = self.owned.get(&task) else { return };
        let Some(Marker { place, unplaced: Some(names), .. }) = owned.debug.marker() else { return };
        let mut place = *place;
        for (id, name) in owned.spec.call.deps.iter().zip(names) {
            let Some(value) = self.outcome(*id).and_then(Outcome::payload) else { return };
            place = hash(&[&place.0, &digest(value, |index, _| nth(*name, index))]);
        }
        let launcher = owned.launcher.and_then(|launcher| self.attempts.get_mut(&launcher));
        let mut ended = Places::default();
        let places =
            launcher.and_then(|it| it.debug.0.as_mut()).map_or(&mut ended, |state| &mut state.places);
        let earlier = places.calls.entry(place).or_default();
        // A likeness may have given the next one to a sibling.
        let place = loop {
            let place = nth(place, std::mem::replace(earlier, *earlier + 1) as usize);
            if places.given.insert(place) {
                break place;
            }
        };
        self.change_task(task, |state| {
            state.marker.iter_mut().for_each(|marker| (marker.place, marker.unplaced) = (place, None));
        });
    }
}
