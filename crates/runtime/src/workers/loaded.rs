//! The function groups that a worker holds. A program may make a closure over a large value for every call, so
//! the least recently used are dropped.

use hopstep_protocol::BlobId;
use rustc_hash::FxHashMap;

const FIRST_BUDGET_BYTES: usize = 8 << 20;
const MOST_BUDGET_BYTES: usize = 1 << 30;

#[derive(Default)]
pub struct LoadedGroups {
    /// Every group that it has been sent.
    all: FxHashMap<BlobId, Group>,
    bytes: usize,
    /// The sizes of those that were dropped and then needed again. The budget grows by them.
    missed_bytes: usize,
    uses: u64,
}

struct Group {
    bytes: usize,
    /// `None` once it is dropped.
    last_use: Option<u64>,
}

impl LoadedGroups {
    /// False if the worker does not hold it.
    pub fn touch(&mut self, id: BlobId) -> bool {
        self.uses += 1;
        let held = self.all.get_mut(&id).and_then(|group| group.last_use.as_mut());
        held.map(|last_use| *last_use = self.uses).is_some()
    }

    /// Gives those that the worker must drop to make room.
    pub fn insert(&mut self, id: BlobId, bytes: usize) -> Vec<BlobId> {
        if self.all.contains_key(&id) {
            self.missed_bytes += bytes;
        }
        self.bytes += bytes;
        let mut dropped = Vec::new();
        if self.bytes > self.budget() {
            let mut held: Vec<_> = self.all.iter().filter_map(|(id, it)| Some((it.last_use?, *id))).collect();
            held.sort_unstable_by_key(|(last_use, _)| *last_use);
            // Dropping a small one would gain little, and lose what its globals have cached.
            held.retain(|(_, id)| self.all[id].bytes >= FIRST_BUDGET_BYTES / 1024);
            for (_, old) in held {
                if self.bytes > self.budget() {
                    let group = self.all.get_mut(&old).expect("it was just listed");
                    (group.last_use, self.bytes) = (None, self.bytes - group.bytes);
                    dropped.push(old);
                }
            }
        }
        self.all.insert(id, Group { bytes, last_use: Some(self.uses) });
        dropped
    }

    fn budget(&self) -> usize {
        MOST_BUDGET_BYTES.min(FIRST_BUDGET_BYTES + self.missed_bytes)
    }

    pub fn count_ever_sent(&self) -> usize {
        self.all.len()
    }

    pub fn held(&self) -> impl Iterator<Item = &BlobId> {
        self.all.iter().filter(|(_, group)| group.last_use.is_some()).map(|(id, _)| id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_that_are_used_in_turn_end_up_held_and_the_rest_do_not() {
        let (mut groups, mut sends) = (LoadedGroups::default(), 0);
        for round in 0..100 {
            for id in [0, 1, 2, 3 + round].map(|name| BlobId([name; 16])) {
                if !groups.touch(id) {
                    groups.insert(id, 5 << 20);
                    sends += 1;
                }
            }
        }
        assert_eq!((sends, groups.held().count()), (106, 4));
    }
}
