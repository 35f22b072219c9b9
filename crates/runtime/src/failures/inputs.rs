//! The code and values of kept calls. Many calls name the same ones, so each is held and counted once.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use hopstep_protocol::survey::FailedCall;
use hopstep_protocol::{Blob, BlobId, ObjectId, Outcome};
use rustc_hash::FxHashMap;

use crate::objects::Replacer;

/// What a call's mention of a value is taken to cost.
const ENTRY_BYTES: usize = 128;

#[derive(Default)]
pub struct Inputs {
    blobs: Shared<BlobId, Blob>,
    values: Shared<ObjectId, Outcome>,
    pub bytes: usize,
}

/// Each value, and how many calls have it.
type Shared<K, V> = FxHashMap<K, (V, u32)>;

/// Puts the one copy in `value`. True if it is new.
fn share<K: Hash + Eq, V: Clone>(shared: &mut Shared<K, V>, key: K, value: &mut V) -> bool {
    let (first, users) = shared.entry(key).or_insert_with(|| (value.clone(), 0));
    value.clone_from(first);
    *users += 1;
    *users == 1
}

/// True if it was the last user.
fn unshare<K: Hash + Eq, V>(shared: &mut Shared<K, V>, key: K) -> bool {
    let Entry::Occupied(mut entry) = shared.entry(key) else {
        unreachable!("a kept call's inputs are shared")
    };
    entry.get_mut().1 -= 1;
    let is_last = entry.get().1 == 0;
    if is_last {
        entry.remove();
    }
    is_last
}

fn own_bytes(call: &FailedCall) -> usize {
    call.call.args.bytes.len() + ENTRY_BYTES * (call.objects.len() + call.call.args.refs.len())
}

/// As if it shared nothing.
pub fn size_of(call: &FailedCall) -> usize {
    let blobs = call.blobs.iter().map(|blob| blob.bytes.len());
    own_bytes(call) + blobs.chain(call.objects.iter().map(|(_, value)| value.size())).sum::<usize>()
}

impl Inputs {
    pub fn add(&mut self, call: &mut FailedCall) {
        self.bytes += own_bytes(call);
        for blob in &mut call.blobs {
            self.bytes += if share(&mut self.blobs, blob.id, blob) { blob.bytes.len() } else { 0 };
        }
        for (id, value) in &mut call.objects {
            self.bytes += if share(&mut self.values, *id, value) { value.size() } else { 0 };
        }
    }

    pub fn replace_held(&mut self, held: &mut Replacer) {
        self.blobs.values_mut().for_each(|(blob, _)| held.in_bytes(&mut blob.bytes));
        self.values.values_mut().for_each(|(value, _)| held.in_outcome(value));
    }

    pub fn remove(&mut self, call: &FailedCall) {
        self.bytes -= own_bytes(call);
        for blob in &call.blobs {
            self.bytes -= if unshare(&mut self.blobs, blob.id) { blob.bytes.len() } else { 0 };
        }
        for (id, value) in &call.objects {
            self.bytes -= if unshare(&mut self.values, *id) { value.size() } else { 0 };
        }
    }
}
