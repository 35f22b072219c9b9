//! A node gives up the memory that it holds itself before it ends a task (journal/1650).
//!
//! Values, arguments, code and the inputs of failures go to disk. If that has no room, what can be done without is dropped.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::{Host, MemoryUse, Runtime, objects};

/// The node spills while under a quarter of its memory is left, and under this much.
const MOST_MARGIN_BYTES: u64 = 2 << 30;
/// Each round goes through all that the node holds, so it moves at least this much if it can.
const ROUND_BYTES: u64 = 128 << 20;
/// A round that moves less has not helped, and the next can wait.
const HELPFUL_BYTES: u64 = 1 << 20;
const REST: Duration = Duration::from_secs(2);
/// A measurement that is this many after a round was begun after it.
const FRESH_LOOK: u32 = 3;

#[derive(Default)]
pub struct Relief {
    is_spilling: bool,
    has_helped: bool,
    /// The measurements since the last round ended.
    looks: u32,
    /// How many measurements have yet to come before one shows all that has been freed.
    stale_looks: u32,
    next_round: Duration,
}

/// What tasks have reserved and have yet to fill counts as used, so that it is there when they do.
pub(super) fn spill_if_short(rt: &mut Runtime<impl Host>, memory: &MemoryUse) {
    rt.executor.relief.looks = rt.executor.relief.looks.saturating_add(1);
    rt.executor.relief.stale_looks = rt.executor.relief.stale_looks.saturating_sub(1);
    let (admission, attempts) = (&rt.executor.admission, &rt.executor.attempts);
    let filled = |ticket| attempts[&ticket].worker().map_or(0, |worker| admission.size_of(worker));
    let unfilled = admission.reservations.held().map(|(ticket, bytes)| bytes.saturating_sub(filled(ticket)));
    let needed = unfilled.fold((memory.limit / 4).min(MOST_MARGIN_BYTES), u64::saturating_add);
    if needed > memory.left && rt.now >= rt.executor.relief.next_round {
        begin_round(rt, needed - memory.left);
    }
}

/// For a node that is about to end a task. True if it should first see what its own memory gives.
pub(super) fn may_yet_help(rt: &mut Runtime<impl Host>) -> bool {
    let Relief { is_spilling, has_helped, looks, stale_looks, .. } = rt.executor.relief;
    if is_spilling || stale_looks > 0 {
        return true;
    }
    if has_helped || looks > FRESH_LOOK {
        return begin_round(rt, 0);
    }
    let has_dropped =
        !rt.host.has_disk_for(ROUND_BYTES) && objects::drop_unused_values(rt) | rt.failures.drop_inputs();
    if has_dropped {
        rt.executor.relief.stale_looks = FRESH_LOOK;
    }
    has_dropped
}

/// False if the host does not spill.
fn begin_round(rt: &mut Runtime<impl Host>, wanted: u64) -> bool {
    if !rt.executor.relief.is_spilling {
        let mut held = Vec::new();
        replace_held(rt, &mut |bytes| {
            held.push(bytes.clone());
            None
        });
        rt.blobs.sweep_soon();
        rt.executor.relief.is_spilling = rt.host.spill(held, wanted.max(ROUND_BYTES));
    }
    rt.executor.relief.is_spilling
}

pub fn on_spilled(rt: &mut Runtime<impl Host>, moved: Vec<(Bytes, Bytes)>, bytes: u64) {
    let place = |bytes: &Bytes| (bytes.as_ptr().addr(), bytes.len());
    let by_place: FxHashMap<_, _> = moved.iter().map(|(old, new)| (place(old), new)).collect();
    if !by_place.is_empty() {
        replace_held(rt, &mut |old| by_place.get(&place(old)).copied().cloned());
    }
    let has_helped = bytes >= HELPFUL_BYTES;
    let next_round = if has_helped { rt.now } else { rt.now + REST };
    let stale_looks = if has_helped { FRESH_LOOK } else { rt.executor.relief.stale_looks };
    rt.executor.relief = Relief { is_spilling: false, has_helped, looks: 0, stale_looks, next_round };
}

/// Shows `replace` all that the node holds, beginning with what is least likely to be read.
fn replace_held(rt: &mut Runtime<impl Host>, replace: &mut dyn FnMut(&Bytes) -> Option<Bytes>) {
    let held = &mut objects::Replacer(replace);
    rt.failures.replace_held(held);
    rt.owner.replace_held(held);
    for attempt in rt.executor.attempts.values_mut() {
        held.in_spec(&mut attempt.spec);
        attempt.deps.iter_mut().flatten().for_each(|value| held.in_outcome(&mut value.outcome));
    }
    rt.objects.replace_held(held);
    rt.blobs.replace_held(held);
}
