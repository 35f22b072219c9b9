//! The strict key of a call. It is worked out only after a failure, for a call that may adopt or be adopted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use hopstep_protocol::actors::{GPU, VISIBLE_DEVICES};
use hopstep_protocol::debug::{CallKey, Deeds, Leaves, Look, RefValue};
use hopstep_protocol::{JobId, ObjectId, Options, Outcome, Payload, PeerId, Spec, TaskId, Ticket, wire};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::objects::{Waiter, is_lost};
use hopstep_runtime::view::{actors, executor, objects};

use crate::adoption::deeds::deeds_of;
use crate::adoption::lent;
use crate::adoption::renaming::{GivenRefs, Use, search_for};
use crate::runtime::Host;
use crate::state::attempt_state;

/// A larger pickle is compared byte for byte, which takes about as long as copying it.
const MAX_READ_BYTES: usize = 256 << 10;
/// One larger still is hashed this much at a time, as the whole would hold up the node.
const SLICE_BYTES: usize = 32 << 20;
/// How many large values' digests are remembered, as many calls may take the same one.
const REMEMBERED: usize = 16;
/// And how many of those that take several slices. A key is whole only once all of its own are remembered.
const REMEMBERED_SLICED: usize = 4096;
/// Only this many of a call's values have their leaves listed.
const MAX_LISTED_VALUES: usize = 16;
/// Of the arguments that rebuild an exception: its type, its message and its pickles. The rest names machines.
const ERROR_PARTS: [usize; 3] = [0, 1, 4];

/// All that a key is made from. It shares its bytes with the originals, so it is cheap to take.
pub struct Inputs {
    spec: Arc<Spec>,
    function: Bytes,
    deps: Vec<Payload>,
    refs: Vec<ObjectId>,
    /// As `CallKey::values`.
    values: BTreeMap<ObjectId, Option<Outcome>>,
    hashed: BTreeSet<ObjectId>,
    /// The refs whose values may still come.
    pending: Vec<ObjectId>,
    /// Those that the attempt or its children may have read.
    pub used: Vec<ObjectId>,
    /// The attempt has missed its deadline, so what it launches fails, where a new launch's would not.
    is_late: bool,
    pub deeds: Deeds,
}

/// A ref counts by its index among `refs`.
pub(crate) fn digest(pickle: &[u8], refs: &[ObjectId]) -> [u8; 32] {
    if pickle.len() > MAX_READ_BYTES {
        return Hashing::default().advance(pickle, refs, pickle.len());
    }
    let indices: BTreeMap<_, u128> = refs.iter().map(|id| id.0.to_bytes()).zip(0..).collect();
    hopstep_pickled::digest(pickle, &|id| indices.get(id).map(|index| index.to_le_bytes()))
}

/// The digest of a large pickle's first `done` bytes.
#[derive(Default)]
struct Hashing {
    hasher: blake3::Hasher,
    done: usize,
}

impl Hashing {
    fn advance(&mut self, pickle: &[u8], refs: &[ObjectId], bytes: usize) -> [u8; 32] {
        let (start, end) = (self.done, pickle.len().min(self.done + bytes));
        // An id may lie across the slice's end.
        for found in
            search_for(refs).find_iter(&pickle[start..pickle.len().min(end + size_of::<ObjectId>() - 1)])
        {
            self.take(&pickle[..start + found.start()]);
            self.hasher.update(&found.pattern().as_u32().to_le_bytes());
            self.done += found.len();
        }
        if self.done < end {
            self.take(&pickle[..end]);
        }
        self.hasher.finalize().into()
    }

    fn take(&mut self, so_far: &[u8]) {
        self.hasher.update(&so_far.len().to_le_bytes()).update(&so_far[self.done..]);
        self.done = so_far.len();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Pickle {
    ValueOf(ObjectId),
    ArgumentsOf(TaskId),
}

/// The digests of the latest large pickles.
#[derive(Default)]
pub struct Digests {
    whole: VecDeque<(Pickle, Hashing)>,
    sliced: VecDeque<(Pickle, Hashing)>,
    /// One that the present key has asked for is not finished.
    is_behind: bool,
}

impl Digests {
    fn of(&mut self, name: Pickle, Payload { bytes, refs }: &Payload) -> [u8; 32] {
        match name {
            _ if bytes.len() <= MAX_READ_BYTES => return digest(bytes, refs),
            // A saved job's key can come to name another job, and so its result's id another value.
            Pickle::ValueOf(id) if JobId(id.0).client().is_none() => return digest(bytes, refs),
            Pickle::ValueOf(id) if bytes.len() > SLICE_BYTES && is_a_clients(id) => {
                return blake3::derive_key("hopstep: a client's ref", &id.0.to_bytes());
            }
            _ => {}
        }
        let (latest, most) = match bytes.len() > SLICE_BYTES {
            true => (&mut self.sliced, REMEMBERED_SLICED),
            false => (&mut self.whole, REMEMBERED),
        };
        let index = latest.iter().position(|(known, _)| *known == name).unwrap_or_else(|| {
            latest.truncate(most - 1);
            latest.push_front((name, Hashing::default()));
            0
        });
        let digest = latest[index].1.advance(bytes, refs, SLICE_BYTES);
        self.is_behind |= latest[index].1.done < bytes.len();
        digest
    }
}

fn value_of(id: ObjectId, outcome: &Outcome, digests: &mut Digests) -> RefValue {
    let digest = match outcome {
        Outcome::Value(value) => digests.of(Pickle::ValueOf(id), value),
        Outcome::Raised(error) => hopstep_pickled::digest_of_arguments(&error.bytes, &ERROR_PARTS),
        Outcome::Failed(failure, _) => [*failure as u8; 32],
    };
    RefValue::Known { digest, refs: outcome.refs().to_vec() }
}

/// A client's refs are the same in every attempt, so their values need no comparing.
pub(crate) fn is_a_clients(id: ObjectId) -> bool {
    PeerId(id.0.origin).is_guest()
}

impl Inputs {
    pub fn size(&self) -> usize {
        let deps = self.deps.iter().map(|dep| dep.bytes.len());
        deps.chain(self.values.values().flatten().map(Outcome::size)).sum::<usize>()
            + self.spec.call.args.bytes.len()
    }

    /// Whether two takes of one call give the same key.
    pub fn is_same(&self, other: &Self) -> bool {
        let known = |(id, value): (&ObjectId, &Option<Outcome>)| (*id, value.is_some());
        (&self.refs, &self.hashed, self.is_late) == (&other.refs, &other.hashed, other.is_late)
            && self.deeds == other.deeds
            && self.values.iter().map(known).eq(other.values.iter().map(known))
    }

    fn function_digest(&self) -> [u8; 32] {
        // Numbers follow the pickle's `STOP`, and differ in each attempt. See `hopstep._pickles._editions`.
        let end =
            self.function.iter().rposition(|byte| *byte == b'.').map_or(self.function.len(), |at| at + 1);
        digest(&self.function[..end], &self.spec.call.args.refs)
    }

    pub fn key(&self, digests: &mut Digests) -> CallKey {
        let call = &self.spec.call;
        let mut hasher = blake3::Hasher::new();
        let mut options = Options { origin: None, ..call.options.clone() };
        // It changes with a saved job's owner.
        options.tenant.began_at = 0;
        options.change_process(|process| {
            // A retry's spans have new ids.
            process.trace.retain(|name, _| name == "baggage");
            // They say whom a call is for, and a retry may say that in other words.
            process.labels = Default::default();
            // Only an attempt has devices, which its node has chosen.
            if process.resources.contains_key(GPU) {
                process.env.remove(VISIBLE_DEVICES);
            }
        });
        hasher.update(&wire::encode_one(&(call.code, self.function_digest(), call.function.index, options)));
        hasher.update(&[self.is_late.into()]);
        hasher.update(&digests.of(Pickle::ArgumentsOf(call.task), &call.args));
        for (id, dep) in call.deps.iter().zip(&self.deps) {
            hasher.update(&digests.of(Pickle::ValueOf(*id), dep));
        }
        let values = self
            .values
            .iter()
            .map(|(id, it)| (*id, it.as_ref().map_or(RefValue::Unknown, |it| value_of(*id, it, digests))));
        CallKey {
            digest: hasher.finalize().into(),
            refs: self.refs.clone(),
            values: values.collect(),
            hashed: self.hashed.clone(),
            is_partial: std::mem::take(&mut digests.is_behind),
            deeds: self.deeds.clone(),
        }
    }

    pub fn leaves(&self, digests: &mut Digests) -> Leaves {
        let given = self.refs.iter().map(|id| self.values.get(id)?.as_ref()?.payload());
        let arguments = [&self.spec.call.args].into_iter().chain(&self.deps);
        let listed = arguments.map(Some).chain(given).zip(0..).take(MAX_LISTED_VALUES);
        let readable = listed
            .filter_map(|(value, index)| Some((value.filter(|it| it.bytes.len() <= MAX_READ_BYTES)?, index)));
        let leaves = readable.flat_map(|(value, index)| hopstep_pickled::leaves(&value.bytes, index));
        let short = |digest: [u8; 32]| u32::from_le_bytes(std::array::from_fn(|index| digest[index]));
        leaves.chain([self.function_digest(), self.key(digests).digest].map(short)).collect()
    }
}

/// `None` until its arguments have values.
pub(crate) fn inputs_of_task(rt: &Runtime<impl Host>, task: TaskId) -> Option<Inputs> {
    let spec = &rt.owner.get(&task)?.spec;
    let deps = spec.call.deps.iter().map(|id| rt.objects.outcome(*id)?.payload().cloned());
    inputs(rt, spec, deps.collect::<Option<_>>()?, None, &BTreeSet::new())
}

pub(crate) fn inputs_of_attempt(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Inputs> {
    let attempt = rt.executor.get(&ticket)?;
    let deps = attempt.deps.iter().map(|dep| dep.as_ref()?.outcome.payload().cloned());
    inputs(
        rt,
        &attempt.spec,
        deps.collect::<Option<_>>()?,
        Some(&attempt_state(rt, ticket)?.refs),
        &lent::out_of_reach(rt, ticket),
    )
    .map(|inputs| Inputs {
        is_late: executor::is_late(rt, ticket),
        deeds: deeds_of(rt, ticket),
        ..inputs
    })
}

/// `given` is `None` for a task that has not started.
fn inputs(
    rt: &Runtime<impl Host>,
    spec: &Arc<Spec>,
    deps: Vec<Payload>,
    given: Option<&GivenRefs>,
    lent: &BTreeSet<ObjectId>,
) -> Option<Inputs> {
    let look = |id| given.and(rt.objects.get(&id)).and_then(|it| it.debug.look);
    // Two actors have two states, so one's handle never stands for the other's.
    let is_actors = |id: ObjectId| actors::route(rt, id.0).is_some() || actors::is_handle(rt, id);
    let function = rt.blobs.get(spec.call.function.group)?.bytes.clone();
    let original = spec.call.args.refs.iter().chain(deps.iter().flat_map(|dep| &dep.refs));
    let refs: Vec<_> = original.map(|id| given.map_or(*id, |it| it.present_name(*id))).collect();
    let mut unvisited: Vec<_> = refs.iter().map(|id| (*id, None)).collect();
    let (mut seen, mut values, mut pending) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    while let Some((id, inherited)) = unvisited.pop() {
        let used = given
            .and_then(|it| it.use_of(id))
            .max(inherited)
            .max(lent.contains(&id).then_some(Use::PassedOn));
        if seen.get(&id).is_some_and(|earlier| *earlier >= used) {
            continue;
        }
        seen.insert(id, used);
        match rt.objects.outcome(id).filter(|it| !is_lost(it) && !rt.objects.is_pending(id)) {
            _ if is_a_clients(id) || look(id) == Some(Look::Id) || is_actors(id) => {
                _ = values.insert(id, None)
            }
            Some(outcome) => {
                let inherited = used.filter(|it| *it == Use::PassedOn);
                unvisited.extend(outcome.refs().iter().map(|inner| (*inner, inherited)));
                values.insert(id, Some(outcome.clone()));
            }
            None => {
                values.extend(used.map(|_| (id, None)));
                pending.extend(rt.objects.is_pending(id).then_some(id));
            }
        }
    }
    let may_have_hashed = given.is_some_and(|it| it.may_have_hashed);
    let hashed = seen.keys().copied().filter(|id| may_have_hashed || look(*id).is_some()).collect();
    let used = seen.into_iter().filter_map(|(id, used)| used.map(|_| id)).collect();
    let (is_late, deeds) = Default::default();
    Some(Inputs { spec: spec.clone(), function, deps, refs, values, hashed, pending, used, is_late, deeds })
}

/// Has `Alarm::Keys` ring when one of the missing values comes.
pub(crate) fn fetch_inputs(rt: &mut Runtime<impl Host>, inputs: &Inputs) {
    fetch(rt, &inputs.pending)
}

pub(crate) fn fetch(rt: &mut Runtime<impl Host>, refs: &[ObjectId]) {
    for &id in refs {
        if rt.objects.get(&id).is_some_and(|object| !object.waiters.contains(&Waiter::Agent)) {
            objects::wait_for(rt, id, Waiter::Agent);
        }
    }
}
