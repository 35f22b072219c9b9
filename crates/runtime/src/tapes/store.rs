//! The ring of tapes. Room is made by the user who has the most, so one user's flood displaces nobody else's.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::tapes::Take;
use hopstep_protocol::{Blob, BlobId, JobId, ObjectId, Outcome, Spec, TaskId};
use rustc_hash::FxHashMap;
use smol_str::SmolStr;

pub const KEPT_FOR: Duration = Duration::from_secs(24 * 60 * 60);
/// What a tape costs besides its pickles and lists.
const TAPE_BYTES: usize = 2 * size_of::<Kept>() + size_of::<Spec>() + 128;

pub struct Kept {
    /// These are in `spec` too, but a search reads no other memory.
    pub task: TaskId,
    pub job: JobId,
    pub returns: u32,
    /// As `Labels::sketch`.
    pub labels: u32,
    pub spec: Arc<Spec>,
    pub attempt: u32,
    pub pid: Option<u32>,
    pub arrived: Duration,
    pub ended: Duration,
    /// `None` if it did not end by itself.
    pub take: Option<Take>,
    /// The values of `spec.call.deps`, and then its own outcomes.
    pub values: Vec<Outcome>,
    /// The large values that it has a share in.
    pub large: Vec<ObjectId>,
    pub is_whole: bool,
    pub sequel: Sequel,
}

/// What has become of an attempt's verdict, as far as its node knows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sequel {
    Final,
    Retried,
    /// Its owner had given it up, as another attempt answered first.
    Discarded,
}

impl Kept {
    pub fn size(&self) -> usize {
        let (call, script) = (&self.spec.call, self.take.as_ref().and_then(|it| it.script.as_ref()));
        let ids = call.deps.len() + call.args.refs.len() + self.large.len();
        let values = self.values.iter().map(|it| 2 * size_of::<Outcome>() + it.size() + 16 * it.refs().len());
        TAPE_BYTES
            + call.options.process.as_ref().map_or(0, |it| size_of_val(&**it) + it.labels.heap_bytes())
            + call.args.bytes.len()
            + script.map_or(0, |it| it.len())
            + 16 * ids
            + values.sum::<usize>()
    }
}

/// Each thing, and how many tapes have it.
type Shared<K, V> = FxHashMap<K, (V, u32)>;

/// True if it is new.
fn share<K: Hash + Eq, V: Clone>(shared: &mut Shared<K, V>, key: K, value: &V) -> bool {
    let (_, users) = shared.entry(key).or_insert_with(|| (value.clone(), 0));
    *users += 1;
    *users == 1
}

/// Gives it if that was its last user.
fn unshare<K: Hash + Eq, V>(shared: &mut Shared<K, V>, key: K) -> Option<V> {
    let Entry::Occupied(mut entry) = shared.entry(key) else { return None };
    entry.get_mut().1 -= 1;
    (entry.get().1 == 0).then(|| entry.remove().0)
}

/// One user's.
#[derive(Default)]
pub struct Shelf {
    /// Oldest first.
    pub tapes: VecDeque<Kept>,
    pub blobs: Shared<BlobId, Blob>,
    pub values: Shared<ObjectId, Outcome>,
    bytes: usize,
}

impl Shelf {
    fn release(&mut self, large: &[ObjectId]) {
        for &id in large {
            self.bytes -= unshare(&mut self.values, id).map_or(0, |it| it.size());
        }
    }

    fn drop_oldest(&mut self) {
        let Some(kept) = self.tapes.pop_front() else { return };
        self.bytes -= kept.size();
        self.release(&kept.large);
        for id in [kept.spec.call.code, kept.spec.call.function.group] {
            self.bytes -= unshare(&mut self.blobs, id).map_or(0, |it| it.bytes.len());
        }
    }
}

#[derive(Default)]
pub struct Store {
    pub shelves: BTreeMap<SmolStr, Shelf>,
    bytes: usize,
}

impl Store {
    fn change(&mut self, user: &SmolStr, change: impl FnOnce(&mut Shelf)) {
        let shelf = self.shelves.entry(user.clone()).or_default();
        self.bytes -= shelf.bytes;
        change(shelf);
        self.bytes += shelf.bytes;
    }

    /// Takes a share in a large value, if there is room for it.
    pub fn hold(&mut self, user: &SmolStr, id: ObjectId, value: &Outcome, budget: usize) -> bool {
        if value.size() > budget / 2 {
            return false;
        }
        self.change(user, |it| it.bytes += if share(&mut it.values, id, value) { value.size() } else { 0 });
        let fits = self.make_room(budget);
        if !fits {
            self.release(user, &[id]);
        }
        fits
    }

    /// A saved job's id can come again, and only its latest tape is shown.
    pub fn renew(&mut self, user: &SmolStr, id: ObjectId, value: &Outcome) {
        self.change(user, |shelf| {
            if let Some((old, _)) = shelf.values.get_mut(&id) {
                shelf.bytes = shelf.bytes - old.size() + value.size();
                old.clone_from(value);
            }
        });
    }

    pub fn release(&mut self, user: &SmolStr, large: &[ObjectId]) {
        self.change(user, |shelf| shelf.release(large));
    }

    pub fn keep(&mut self, user: &SmolStr, kept: Kept, blobs: [&Blob; 2], budget: usize) {
        self.change(user, |shelf| {
            for blob in blobs {
                shelf.bytes += if share(&mut shelf.blobs, blob.id, blob) { blob.bytes.len() } else { 0 };
            }
            shelf.bytes += kept.size();
            shelf.tapes.push_back(kept);
        });
        self.make_room(budget);
    }

    /// False if the largest shelf has only the values of tasks that are still running.
    fn make_room(&mut self, budget: usize) -> bool {
        while self.bytes > budget {
            let largest = self.shelves.values_mut().max_by_key(|shelf| shelf.bytes);
            let Some(shelf) = largest.filter(|shelf| !shelf.tapes.is_empty()) else { return false };
            self.bytes -= shelf.bytes;
            shelf.drop_oldest();
            self.bytes += shelf.bytes;
        }
        true
    }

    pub fn expire(&mut self, now: Duration) {
        for shelf in self.shelves.values_mut() {
            while shelf.tapes.front().is_some_and(|kept| now - kept.ended >= KEPT_FOR) {
                shelf.drop_oldest();
            }
            shelf.tapes.shrink_to(2 * shelf.tapes.len());
        }
        self.shelves.retain(|_, shelf| shelf.bytes > 0);
        self.bytes = self.shelves.values().map(|shelf| shelf.bytes).sum();
    }
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::{Call, Function, Options, Payload};

    use super::*;

    const BUDGET: usize = 1 << 20;

    fn payload(size: usize) -> Payload {
        Payload { bytes: vec![0; size].into(), refs: Vec::new() }
    }

    /// A tape that ends at second `serial`.
    fn keep(store: &mut Store, user: &str, serial: u64, large: Vec<ObjectId>) {
        let (task, code) = (TaskId { origin: 1, serial }, BlobId([0; 16]));
        let (function, options) = (Function { group: code, index: 0 }, Options::default());
        let call = Call { task, code, function, args: payload(5000), deps: Vec::new(), options };
        let (job, ended) = (JobId(task), Duration::from_secs(serial));
        let spec = Arc::new(Spec { call, job, depth: 0, callers: 0, lineage: Default::default() });
        let (attempt, pid, take, values) = (1, None, None, Vec::new());
        let kept = Kept {
            task,
            job,
            returns: 1,
            labels: 0,
            spec,
            attempt,
            pid,
            arrived: ended,
            ended,
            take,
            values,
            large,
            is_whole: true,
            sequel: Sequel::Final,
        };
        let blob = Blob { id: code, functions: Vec::new(), bytes: payload(100).bytes };
        store.keep(&user.into(), kept, [&blob; 2], BUDGET);
    }

    #[test]
    fn a_flood_displaces_only_its_own_oldest() {
        let mut store = Store::default();
        (0..50).for_each(|serial| keep(&mut store, "ada", serial, Vec::new()));
        (50..5000).for_each(|serial| keep(&mut store, "bob", serial, Vec::new()));
        assert!((BUDGET - 8000..=BUDGET).contains(&store.bytes));
        assert_eq!(store.shelves["ada"].tapes.len(), 50);
        assert!(store.shelves["bob"].tapes.iter().all(|kept| kept.task.serial > 4800));

        // Nor do the values of a task that is still running.
        let (bob, value) = ("bob".into(), Outcome::Value(payload(BUDGET / 4)));
        let id = |serial| ObjectId(TaskId { origin: 2, serial });
        assert_eq!((0..9).filter(|serial| store.hold(&bob, id(*serial), &value, BUDGET)).count(), 2);
        assert_eq!(store.shelves["ada"].tapes.len(), 50);
    }

    #[test]
    fn a_large_value_counts_once_and_all_is_freed_in_time() {
        let (mut store, ada) = (Store::default(), "ada".into());
        let (id, table) = (ObjectId(TaskId { origin: 2, serial: 1 }), Outcome::Value(payload(BUDGET / 3)));
        for serial in 0..20 {
            assert!(store.hold(&ada, id, &table, BUDGET));
            keep(&mut store, "ada", serial, vec![id]);
        }
        assert!(!store.hold(&ada, id, &Outcome::Value(payload(BUDGET / 2 + 1)), BUDGET));
        store.expire(KEPT_FOR + Duration::from_secs(9));
        assert_eq!(store.shelves["ada"].tapes.len(), 10);
        store.expire(2 * KEPT_FOR);
        assert_eq!((store.bytes, store.shelves.len()), (0, 0));
    }
}
