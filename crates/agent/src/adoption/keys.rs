//! The strict key of a call. It is worked out only after a failure, for a call that may adopt or be adopted.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use bytes::Bytes;
use hopstep_protocol::debug::{CallKey, RefValue};
use hopstep_protocol::{JobId, ObjectId, Options, Outcome, Payload, PeerId, Spec, TaskId, Ticket, wire};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::objects;
use hopstep_runtime::view::objects::{Waiter, is_lost};

use crate::adoption::renaming::{GivenRefs, Use, search_for};
use crate::runtime::Host;
use crate::state::attempt_state;

/// A larger pickle is compared byte for byte, which takes about as long as copying it.
const MAX_READ_BYTES: usize = 256 << 10;
/// A pickle larger still is not read at all, which would hold up the node for seconds. A miss costs only a second run.
const MAX_HASHED_BYTES: usize = 256 << 20;
/// How many large values' digests are remembered, as many calls may take the same one.
const REMEMBERED: usize = 16;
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
    /// The refs whose values may still come.
    pending: Vec<ObjectId>,
    /// Those that the attempt or its children may have read.
    pub used: Vec<ObjectId>,
}

/// A ref counts by its index among `refs`.
pub(crate) fn digest(pickle: &[u8], refs: &[ObjectId]) -> [u8; 32] {
    let indices: BTreeMap<_, u128> = refs.iter().map(|id| id.0.to_bytes()).zip(0..).collect();
    if pickle.len() <= MAX_READ_BYTES {
        return hopstep_pickled::digest(pickle, &|id| indices.get(id).map(|index| index.to_le_bytes()));
    }
    if pickle.len() > MAX_HASHED_BYTES {
        // It equals no other.
        return blake3::hash(&[(); 2].map(|()| RandomState::new().hash_one(()).to_le_bytes()).concat())
            .into();
    }
    let (mut hasher, mut done) = (blake3::Hasher::new_derive_key("hopstep: a large pickle"), 0);
    for found in search_for(refs).find_iter(pickle) {
        hasher.update(&(found.start() - done).to_le_bytes()).update(&pickle[done..found.start()]);
        hasher.update(&found.pattern().as_u32().to_le_bytes());
        done = found.end();
    }
    hasher.update(&(pickle.len() - done).to_le_bytes()).update(&pickle[done..]).finalize().into()
}

/// The digests of the latest large values.
#[derive(Default)]
pub struct Digests(VecDeque<(ObjectId, [u8; 32])>);

impl Digests {
    fn of(&mut self, id: ObjectId, value: &Payload) -> [u8; 32] {
        // A saved job's key can come to name another job, and so its result's id another value.
        if value.bytes.len() <= MAX_READ_BYTES || JobId(id.0).client().is_none() {
            return digest(&value.bytes, &value.refs);
        }
        if value.bytes.len() > MAX_HASHED_BYTES && is_a_clients(id) {
            return blake3::derive_key("hopstep: a client's ref", &id.0.to_bytes());
        }
        self.0.iter().find(|(known, _)| *known == id).map(|(_, digest)| *digest).unwrap_or_else(|| {
            let digest = digest(&value.bytes, &value.refs);
            self.0.truncate(REMEMBERED - 1);
            self.0.push_front((id, digest));
            digest
        })
    }
}

fn value_of(id: ObjectId, outcome: &Outcome, digests: &mut Digests) -> RefValue {
    let digest = match outcome {
        Outcome::Value(value) => digests.of(id, value),
        Outcome::Raised(error) => hopstep_pickled::digest_of_arguments(&error.bytes, &ERROR_PARTS),
        Outcome::Failed(failure, _) => [*failure as u8; 32],
    };
    RefValue::Known { digest, refs: outcome.refs().to_vec() }
}

/// A client's refs are the same in every attempt, so their values need no comparing.
fn is_a_clients(id: ObjectId) -> bool {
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
        self.refs == other.refs && self.values.iter().map(known).eq(other.values.iter().map(known))
    }

    pub fn key(&self, digests: &mut Digests) -> CallKey {
        let call = &self.spec.call;
        // Numbers follow the pickle's `STOP`, and differ in each attempt. See `hopstep._editions`.
        let end =
            self.function.iter().rposition(|byte| *byte == b'.').map_or(self.function.len(), |at| at + 1);
        let function = digest(&self.function[..end], &call.args.refs);
        let arguments = || [&call.args].into_iter().chain(&self.deps);
        let mut hasher = blake3::Hasher::new();
        let options = Options { origin: None, ..call.options.clone() };
        hasher.update(&wire::encode_one(&(call.code, function, call.function.index, options)));
        hasher.update(&digest(&call.args.bytes, &call.args.refs));
        call.deps.iter().zip(&self.deps).for_each(|(id, dep)| _ = hasher.update(&digests.of(*id, dep)));

        let given = self.refs.iter().map(|id| self.values.get(id)?.as_ref()?.payload());
        let listed = arguments().map(Some).chain(given).zip(0..).take(MAX_LISTED_VALUES);
        let readable = listed
            .filter_map(|(value, index)| Some((value.filter(|it| it.bytes.len() <= MAX_READ_BYTES)?, index)));
        let leaves = readable.flat_map(|(value, index)| hopstep_pickled::leaves(&value.bytes, index));
        let closure = u32::from_le_bytes(std::array::from_fn(|index| function[index]));
        let values = self
            .values
            .iter()
            .map(|(id, it)| (*id, it.as_ref().map_or(RefValue::Unknown, |it| value_of(*id, it, digests))));
        CallKey {
            digest: hasher.finalize().into(),
            refs: self.refs.clone(),
            values: values.collect(),
            leaves: leaves.chain([closure]).collect(),
        }
    }
}

/// `None` until its arguments have values.
pub(crate) fn inputs_of_task(rt: &Runtime<impl Host>, task: TaskId) -> Option<Inputs> {
    let spec = &rt.owner.get(&task)?.spec;
    let deps = spec.call.deps.iter().map(|id| rt.objects.outcome(*id)?.payload().cloned());
    inputs(rt, spec, deps.collect::<Option<_>>()?, None)
}

pub(crate) fn inputs_of_attempt(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<Inputs> {
    let attempt = rt.executor.get(&ticket)?;
    let deps = attempt.deps.iter().map(|dep| dep.as_ref()?.outcome.payload().cloned());
    inputs(rt, &attempt.spec, deps.collect::<Option<_>>()?, Some(&attempt_state(rt, ticket)?.refs))
}

/// `given` is `None` for a task that has not started.
fn inputs(
    rt: &Runtime<impl Host>,
    spec: &Arc<Spec>,
    deps: Vec<Payload>,
    given: Option<&GivenRefs>,
) -> Option<Inputs> {
    let is_id_seen = |id| given.is_some() && rt.objects.get(&id).is_some_and(|it| it.debug.is_id_seen);
    let function = rt.blobs.get(spec.call.function.group)?.bytes.clone();
    let original = spec.call.args.refs.iter().chain(deps.iter().flat_map(|dep| &dep.refs));
    let refs: Vec<_> = original.map(|id| given.map_or(*id, |it| it.present_name(*id))).collect();
    let mut unvisited: Vec<_> = refs.iter().map(|id| (*id, None)).collect();
    let (mut seen, mut values, mut pending) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    while let Some((id, inherited)) = unvisited.pop() {
        let used = given.and_then(|it| it.use_of(id)).max(inherited);
        if seen.get(&id).is_some_and(|earlier| *earlier >= used) {
            continue;
        }
        seen.insert(id, used);
        match rt.objects.outcome(id).filter(|it| !is_lost(it) && !rt.objects.is_pending(id)) {
            _ if is_a_clients(id) || is_id_seen(id) => _ = values.insert(id, None),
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
    let used = seen.into_iter().filter_map(|(id, used)| used.map(|_| id)).collect();
    Some(Inputs { spec: spec.clone(), function, deps, refs, values, pending, used })
}

/// Has `Alarm::Keys` ring when one of the missing values comes.
pub(crate) fn fetch_inputs(rt: &mut Runtime<impl Host>, inputs: &Inputs) {
    for &id in &inputs.pending {
        if rt.objects.get(&id).is_some_and(|object| !object.waiters.contains(&Waiter::Agent)) {
            objects::wait_for(rt, id, Waiter::Agent);
        }
    }
}
