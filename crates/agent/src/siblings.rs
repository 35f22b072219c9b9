//! What a parent remembers of its launches, so that a retry's repeats of them are not taken for a paused sibling's twin.
//!
//! A launch carries the latest digests in its marker, and the session is sent the older ones in batches.
//! A digest that is missing or differs only makes a launch wait.

use std::hash::{Hash, Hasher};

use hopstep_protocol::debug::{Fingerprint, LaunchNotice, Notice};
use hopstep_protocol::{Call, Payload, PeerId, Ticket};
use hopstep_runtime::Runtime;
use rustc_hash::FxHasher;

use crate::runtime::Host;
use crate::send::relay;

/// Larger arguments are not parsed, as this is on the path of every marked launch.
const MAX_PARSED_BYTES: usize = 4 << 10;
/// Nor are larger calls hashed, counting the values of their refs.
const MAX_HASHED_BYTES: usize = 256 << 10;
/// The most digests that a marker carries.
const BATCH: usize = 64;
/// The most that an unmarked parent keeps.
const MAX_KEPT: usize = 1 << 16;

/// Leaves out the ids of its refs, which are listed in the order in which they stand.
fn hash_pickle(Payload { bytes, refs }: &Payload, hasher: &mut FxHasher) {
    let mut rest = &bytes[..];
    for id in refs.iter().map(|id| id.0.to_bytes()) {
        let Some(at) = memchr::memmem::find(rest, &id) else { break };
        rest[..at].hash(hasher);
        rest = &rest[at + id.len()..];
    }
    rest.hash(hasher);
}

/// As `Fingerprint::exact`.
fn exact_digest(rt: &Runtime<impl Host>, call: &Call) -> Option<u64> {
    let (mut hasher, mut room) = (FxHasher::default(), MAX_HASHED_BYTES.checked_sub(call.args.bytes.len())?);
    rt.blobs.function_name(call).hash(&mut hasher);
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
    if call.args.bytes.len() <= MAX_PARSED_BYTES {
        crate::keys::digest(&call.args.bytes, &call.args.refs).hash(&mut hasher);
    }
    let exact = exact_digest(rt, call).unwrap_or(0);
    Fingerprint { turn, digest: hasher.finish(), exact, ..Fingerprint::default() }
}

/// For a call that the marked attempt `by` is making now. A `submit` takes no turn, and gives 0.
pub(crate) fn fingerprint(rt: &mut Runtime<impl Host>, by: Ticket, call: &Call, turn: u32) -> Fingerprint {
    let mut fingerprint = bare_fingerprint(rt, call, turn);
    if let Some(parent) = rt.executor.debug_mut(by).filter(|_| by != Ticket::CLIENT) {
        fingerprint.earlier = parent.debug.digests[..].into();
        parent.debug.digests.extend([fingerprint.digest, fingerprint.exact]);
        if parent.debug.digests.len() > BATCH {
            report_launches(rt, by);
        }
    }
    fingerprint
}

/// While a catch is set, any unmarked parent may turn out to be above its match.
pub(crate) fn note_unmarked_launch(rt: &mut Runtime<impl Host>, by: Ticket, call: &Call) {
    let digest = exact_digest(rt, call).filter(|_| by != Ticket::CLIENT);
    if let Some(parent) = rt.executor.debug_mut(by).filter(|it| it.debug.digests.len() < MAX_KEPT) {
        parent.debug.digests.extend(digest);
    }
}

pub(crate) fn report_launches(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let digests = rt.executor.debug_mut(ticket).map(|it| std::mem::take(&mut it.debug.digests));
    if let Some(digests) = digests.filter(|it| !it.is_empty()) {
        relay(rt, ticket, Notice::Launch(Box::new(LaunchNotice::Launched(ticket, digests))));
    }
}
