//! What a marked launch remembers of its siblings, so that their repeats by a retry are not taken for its own.

use hopstep_protocol::debug::Fingerprint;
use hopstep_protocol::{Call, Ticket};
use rustc_hash::FxHashMap;

use crate::{Host, Runtime};

/// Larger arguments are not read, as this is on the path of every marked launch.
const MAX_READ_BYTES: usize = 4 << 10;
/// The most calls of one function that a parent tells apart.
const MAX_SIBLINGS: usize = 64;

/// The digests of an attempt's launches, by function.
#[derive(Default)]
pub struct Siblings {
    digests: FxHashMap<String, Vec<u32>>,
    /// The turn of the last launch that was noted, unless one has been missed.
    turn: u32,
}

impl Siblings {
    /// Gives the digests before this one, if they are all known.
    fn note(&mut self, function: &str, digest: u32, launches_before: u32) -> Option<std::sync::Arc<[u32]>> {
        let digests = self.digests.entry(function.into()).or_default();
        let is_whole = self.turn == launches_before && digests.len() <= MAX_SIBLINGS;
        let earlier = is_whole.then(|| digests[..].into());
        if is_whole && !digests.contains(&digest) {
            digests.push(digest);
        }
        earlier
    }

    /// For a launch or a `put` by a marked attempt.
    pub fn note_turn(&mut self, turn: u32) {
        self.turn += u32::from(self.turn.wrapping_add(1) == turn);
    }
}

pub(super) fn digest_of(call: &Call) -> u32 {
    if call.args.bytes.len() > MAX_READ_BYTES {
        return 0;
    }
    let digest = super::keys::digest(&call.args.bytes, &call.args.refs);
    u32::from_le_bytes(std::array::from_fn(|index| digest[index]))
}

impl<H: Host> Runtime<H> {
    /// For a call that `by` is making now. A `submit` takes no turn, and gives 0.
    pub(super) fn fingerprint(&mut self, by: Ticket, call: &Call, turn: u32) -> Fingerprint {
        let (digest, function) = (digest_of(call), self.function_name(call).to_owned());
        let parent = self.attempts.get_mut(&by).filter(|_| by != Ticket::CLIENT);
        let earlier = parent.and_then(|parent| {
            let before = parent.launches.wrapping_sub(u32::from(turn > 0));
            let siblings = &mut parent.debug.0.as_mut()?.siblings;
            let earlier = siblings.note(&function, digest, before);
            siblings.note_turn(turn);
            earlier
        });
        Fingerprint { turn, digest, earlier }
    }
}
