//! What a parent remembers of its launches, so that a retry's repeats of them are not taken for a paused sibling's twin.
//!
//! A launch carries the latest digests in its marker, and the session is sent the older ones in batches.
//! A digest that is missing or differs only makes a launch wait.

use std::hash::{Hash, Hasher};

use hopstep_protocol::debug::{Fingerprint, LaunchNotice, Notice};
use hopstep_protocol::{Call, Payload, PeerId, Ticket};
use rustc_hash::FxHasher;

use crate::{Host, Runtime};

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

impl<H: Host> Runtime<H> {
    /// As `Fingerprint::exact`.
    fn exact_digest(&self, call: &Call) -> Option<u64> {
        let (mut hasher, mut room) =
            (FxHasher::default(), MAX_HASHED_BYTES.checked_sub(call.args.bytes.len())?);
        self.function_name(call).hash(&mut hasher);
        hash_pickle(&call.args, &mut hasher);
        for id in call.refs() {
            // A client's refs are the same in every attempt.
            if PeerId(id.0.origin).is_guest() {
                id.hash(&mut hasher);
            } else {
                let value = self.outcome(id)?.payload()?;
                room = room.checked_sub(value.bytes.len())?;
                hash_pickle(value, &mut hasher);
            }
        }
        Some(hasher.finish())
    }

    /// For a call whose siblings are not known.
    pub(super) fn bare_fingerprint(&self, call: &Call, turn: u32) -> Fingerprint {
        let mut hasher = FxHasher::default();
        self.function_name(call).hash(&mut hasher);
        if call.args.bytes.len() <= MAX_PARSED_BYTES {
            super::keys::digest(&call.args.bytes, &call.args.refs).hash(&mut hasher);
        }
        let exact = self.exact_digest(call).unwrap_or(0);
        Fingerprint { turn, digest: hasher.finish(), exact, ..Fingerprint::default() }
    }

    /// For a call that the marked attempt `by` is making now. A `submit` takes no turn, and gives 0.
    pub(super) fn fingerprint(&mut self, by: Ticket, call: &Call, turn: u32) -> Fingerprint {
        let mut fingerprint = self.bare_fingerprint(call, turn);
        if let Some(parent) = self.attempts.get_mut(&by).filter(|_| by != Ticket::CLIENT) {
            fingerprint.earlier = parent.digests[..].into();
            parent.digests.extend([fingerprint.digest, fingerprint.exact]);
            if parent.digests.len() > BATCH {
                self.report_launches(by);
            }
        }
        fingerprint
    }

    /// While a catch is set, any unmarked parent may turn out to be above its match.
    pub(super) fn note_unmarked_launch(&mut self, by: Ticket, call: &Call) {
        let digest = self.exact_digest(call).filter(|_| by != Ticket::CLIENT);
        if let Some(parent) = self.attempts.get_mut(&by).filter(|it| it.digests.len() < MAX_KEPT) {
            parent.digests.extend(digest);
        }
    }

    pub(super) fn report_launches(&mut self, ticket: Ticket) {
        let digests = self.attempts.get_mut(&ticket).map(|it| std::mem::take(&mut it.digests));
        if let Some(digests) = digests.filter(|it| !it.is_empty()) {
            self.relay(ticket, Notice::Launch(Box::new(LaunchNotice::Launched(ticket, digests))));
        }
    }
}
