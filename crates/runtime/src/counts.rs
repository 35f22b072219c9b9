//! Tables of counts, which have no entry for zero.

use rustc_hash::FxHashMap;

/// Takes one from a count, and says whether there was one to take.
pub fn count_down<K: Eq + std::hash::Hash>(counts: &mut FxHashMap<K, u32>, id: K) -> bool {
    let std::collections::hash_map::Entry::Occupied(mut count) = counts.entry(id) else { return false };
    *count.get_mut() -= 1;
    if *count.get() == 0 {
        count.remove();
    }
    true
}
