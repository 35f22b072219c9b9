//! What a parent remembers of its launches, so that a retry's repeats of them are not taken for a paused sibling's twin.
//!
//! A launch carries the latest digests in its marker, and the session is sent the older ones in batches.
//! An unmarked parent keeps one short digest of each launch, in case it is attached later.
//! A digest that is missing or differs only makes a launch wait.
//!
//! Invariant: a digest does not depend on when it is taken, or a twin could match the paused call's own earlier digest.

use std::hash::{Hash, Hasher};

use hopstep_protocol::debug::{Fingerprint, LaunchNotice, Notice};
use hopstep_protocol::{Call, Function, ObjectId, Outcome, Payload, PeerId, Ticket};
use hopstep_runtime::Runtime;
use rustc_hash::FxHasher;

use crate::runtime::Host;
use crate::send::relay;

/// Larger arguments are not parsed, as this is on the path of every marked launch.
const MAX_PARSED_BYTES: usize = 4 << 10;
/// Larger calls have no exact digest, counting the values of their refs.
const MAX_HASHED_BYTES: usize = 256 << 10;
/// Of a longer pickle, a sample has only this many bytes from each end, as unmarked work pays for it.
const SAMPLED_BYTES: usize = 512;
/// And it has the values of only this many refs.
const SAMPLED_REFS: usize = 4;
/// The most digests that a marker carries.
const BATCH: usize = 64;
/// The most that an unmarked parent keeps.
const MAX_KEPT: usize = 1 << 16;

/// Leaves out the ids of `refs`, which are listed in the order in which they stand.
fn hash_bytes<'a>(mut rest: &[u8], refs: impl Iterator<Item = &'a ObjectId>, hasher: &mut FxHasher) {
    for id in refs.map(|id| id.0.to_bytes()) {
        if let Some(at) = memchr::memmem::find(rest, &id) {
            rest[..at].hash(hasher);
            rest = &rest[at + id.len()..];
        }
    }
    rest.hash(hasher);
}

fn hash_pickle(Payload { bytes, refs }: &Payload, hasher: &mut FxHasher) {
    hash_bytes(bytes, refs.iter(), hasher);
}

fn hash_sample(Payload { bytes, refs }: &Payload, hasher: &mut FxHasher) {
    let refs = refs.iter().take(SAMPLED_REFS);
    if bytes.len() <= 2 * SAMPLED_BYTES {
        return hash_bytes(bytes, refs, hasher);
    }
    bytes.len().hash(hasher);
    hash_bytes(&bytes[..SAMPLED_BYTES], refs.clone(), hasher);
    hash_bytes(&bytes[bytes.len() - SAMPLED_BYTES..], refs, hasher);
}

/// As `Fingerprint::samples`. The hasher has had the function's name.
fn sample_digests(rt: &Runtime<impl Host>, call: &Call, mut hasher: FxHasher) -> (u64, Option<u64>) {
    hash_sample(&call.args, &mut hasher);
    let bare = hasher.finish();
    for id in call.refs().take(SAMPLED_REFS) {
        if PeerId(id.0.origin).is_guest() {
            id.hash(&mut hasher);
        } else if let Some(value) = rt.objects.outcome(id).and_then(Outcome::payload) {
            hash_sample(value, &mut hasher);
        } else {
            return (bare, None);
        }
    }
    (bare, Some(hasher.finish()))
}

/// As `Fingerprint::exact`.
fn exact_digest(rt: &Runtime<impl Host>, call: &Call, mut hasher: FxHasher) -> Option<u64> {
    let mut room = MAX_HASHED_BYTES.checked_sub(call.args.bytes.len())?;
    hash_pickle(&call.args, &mut hasher);
    for id in call.refs() {
        // A client's refs are the same in every attempt.
        if PeerId(id.0.origin).is_guest() {
            id.hash(&mut hasher);
        } else {
            let value = rt.objects.outcome(id)?.payload()?;
            room = room.checked_sub(value.bytes.len())?;
            hash_pickle(value, &mut hasher);
        }
    }
    Some(hasher.finish())
}

/// For a call whose siblings are not known.
pub(crate) fn bare_fingerprint(rt: &Runtime<impl Host>, call: &Call, turn: u32) -> Fingerprint {
    let mut hasher = FxHasher::default();
    rt.blobs.function_name(call).hash(&mut hasher);
    let exact = exact_digest(rt, call, hasher.clone()).unwrap_or(0);
    let (bare, full) = sample_digests(rt, call, hasher.clone());
    if call.args.bytes.len() <= MAX_PARSED_BYTES {
        crate::adoption::keys::digest(&call.args.bytes, &call.args.refs).hash(&mut hasher);
    } else {
        hash_pickle(&call.args, &mut hasher);
    }
    let samples = [bare, full.unwrap_or(0)];
    Fingerprint { turn, digest: hasher.finish(), exact, samples, ..Fingerprint::default() }
}

/// For a call that the marked attempt `by` is making now. A `submit` takes no turn, and gives 0.
pub(crate) fn fingerprint(rt: &mut Runtime<impl Host>, by: Ticket, call: &Call, turn: u32) -> Fingerprint {
    let mut fingerprint = bare_fingerprint(rt, call, turn);
    if let Some(parent) = rt.executor.debug_mut(by).filter(|_| by != Ticket::CLIENT) {
        let digests = &mut parent.debug.past_mut().digests;
        fingerprint.earlier = digests[..].into();
        let Fingerprint { digest, exact, samples: [bare, full], .. } = fingerprint;
        digests.extend([digest, [exact, full].into_iter().find(|it| *it != 0).unwrap_or(bare)]);
        if digests.len() > BATCH {
            report_launches(rt, by);
        }
    }
    fingerprint
}

/// The function of the latest launch, and a hasher that has had its name. A parent's launches mostly repeat it.
#[derive(Default)]
pub(crate) struct LastName(Option<(Function, FxHasher)>);

#[inline]
fn hasher_with_name(rt: &mut Runtime<impl Host>, call: &Call) -> FxHasher {
    match &rt.agent.last_name.0 {
        Some((function, hasher)) if *function == call.function => hasher.clone(),
        _ => hash_new_name(rt, call),
    }
}

#[inline(never)]
fn hash_new_name(rt: &mut Runtime<impl Host>, call: &Call) -> FxHasher {
    let (mut hasher, Function { group, index }) = (FxHasher::default(), call.function);
    let name = rt.blobs.get(group).and_then(|group| group.functions.get(index as usize));
    name.map_or_else(|| rt.blobs.function_name(call), String::as_str).hash(&mut hasher);
    rt.agent.last_name.0 = name.map(|_| (call.function, hasher.clone()));
    hasher
}

/// While a catch is set, an attach is likely enough to hash whole calls.
#[inline(never)]
fn best_digest(rt: &Runtime<impl Host>, call: &Call, named: FxHasher) -> u64 {
    let exact = if rt.agent.catches.is_empty() { None } else { exact_digest(rt, call, named.clone()) };
    exact.unwrap_or_else(|| {
        let (bare, full) = sample_digests(rt, call, named);
        full.unwrap_or(bare)
    })
}

/// Gives the launch's turn. An unmarked parent keeps its digest too, as any may be attached later.
#[inline]
pub(crate) fn note_launch(rt: &mut Runtime<impl Host>, by: Ticket, call: &Call) -> u32 {
    if by == Ticket::CLIENT {
        return 0;
    }
    let (mut hasher, Payload { bytes, refs }) = (hasher_with_name(rt, call), &call.args);
    // All the digests of such a call are the same.
    let digest = if call.deps.is_empty() && refs.is_empty() && bytes.len() <= 2 * SAMPLED_BYTES {
        bytes[..].hash(&mut hasher);
        hasher.finish()
    } else {
        best_digest(rt, call, hasher)
    };
    let Some(parent) = rt.executor.debug_mut(by) else { return 0 };
    if parent.debug.marker().is_none() {
        let digests = &mut parent.debug.past_mut().digests;
        if digests.len() < MAX_KEPT {
            digests.push(digest);
        }
    }
    parent.debug.count_launch()
}

pub(crate) fn report_launches(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let past = rt.executor.debug_mut(ticket).and_then(|it| it.debug.past.as_mut());
    if let Some(digests) = past.map(|it| std::mem::take(&mut it.digests)).filter(|it| !it.is_empty()) {
        relay(rt, ticket, Notice::Launch(Box::new(LaunchNotice::Launched(ticket, digests.into_vec()))));
    }
}
