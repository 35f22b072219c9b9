//! A map by ref that never rehashes more than a few thousand entries, however many it has (journal/1002).

use std::collections::{BTreeMap, btree_map, hash_map};

use hopstep_protocol::{ObjectId, TaskId};
use rustc_hash::FxHashMap;

/// It fills a hash table of 8,192 places. The rest go to pages.
pub const FEW: usize = 7168;
const PAGE_REFS: u64 = u32::BITS as u64;

/// One launcher's ids are consecutive, so a page has many of them, and no entry needs a key or a spare place.
pub struct Pages<V> {
    /// By the first id of each. None is empty.
    pages: BTreeMap<u128, Page<V>>,
    len: usize,
}

struct Page<V> {
    /// A bit for each id that has a value.
    present: u32,
    values: Vec<V>,
}

/// The page's first id, and the ref's bit.
#[inline]
fn locate(ObjectId(TaskId { origin, serial }): ObjectId) -> (u128, u32) {
    (u128::from(origin) << 64 | u128::from(serial - serial % PAGE_REFS), 1 << (serial % PAGE_REFS))
}

fn ids_in(first: u128, present: u32) -> impl Iterator<Item = ObjectId> {
    let first = TaskId::from_bytes(first.to_be_bytes());
    (0..u32::BITS).filter(move |place| present >> place & 1 == 1).map(move |place| first.result(place))
}

impl<V> Page<V> {
    fn find(&self, bit: u32) -> Result<usize, usize> {
        let index = (self.present & (bit - 1)).count_ones() as usize;
        if self.present & bit == 0 { Err(index) } else { Ok(index) }
    }
}

impl<V> Default for Pages<V> {
    fn default() -> Self {
        Self { pages: BTreeMap::new(), len: 0 }
    }
}

impl<V> Pages<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, id: ObjectId) -> Option<&V> {
        let (first, bit) = locate(id);
        self.pages.get(&first).and_then(|page| Some(&page.values[page.find(bit).ok()?]))
    }

    pub fn get_mut(&mut self, id: ObjectId) -> Option<&mut V> {
        let (first, bit) = locate(id);
        let page = self.pages.get_mut(&first)?;
        page.find(bit).ok().map(|index| &mut page.values[index])
    }

    pub fn get_or_insert_with(&mut self, id: ObjectId, make: impl FnOnce() -> V) -> &mut V {
        let (first, bit) = locate(id);
        let page =
            self.pages.entry(first).or_insert_with(|| Page { present: 0, values: Vec::with_capacity(1) });
        let index = page.find(bit).unwrap_or_else(|index| {
            if page.values.len() == page.values.capacity() {
                page.values
                    .reserve_exact((page.values.len() * 3).min(PAGE_REFS as usize - page.values.len()));
            }
            page.values.insert(index, make());
            page.present |= bit;
            self.len += 1;
            index
        });
        &mut page.values[index]
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<V> {
        let (first, bit) = locate(id);
        let btree_map::Entry::Occupied(mut entry) = self.pages.entry(first) else { return None };
        let page = entry.get_mut();
        let value = page.values.remove(page.find(bit).ok()?);
        page.present &= !bit;
        self.len -= 1;
        if page.values.is_empty() {
            entry.remove();
        } else if page.values.len() * 8 <= page.values.capacity() {
            page.values.shrink_to_fit();
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, &V)> {
        self.pages.iter().flat_map(|(first, page)| ids_in(*first, page.present).zip(&page.values))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ObjectId, &mut V)> {
        self.pages.iter_mut().flat_map(|(first, page)| ids_in(*first, page.present).zip(&mut page.values))
    }

    /// Takes out the entries of one page.
    pub fn pop_page(&mut self) -> Option<impl Iterator<Item = (ObjectId, V)> + use<V>> {
        let (first, page) = self.pages.pop_first()?;
        self.len -= page.values.len();
        Some(ids_in(first, page.present).zip(page.values))
    }
}

/// No ref is in both parts.
pub struct RefMap<V> {
    pub few: FxHashMap<ObjectId, V>,
    pub many: Pages<V>,
}

impl<V> Default for RefMap<V> {
    fn default() -> Self {
        Self { few: FxHashMap::default(), many: Pages::default() }
    }
}

impl<V> RefMap<V> {
    pub fn len(&self) -> usize {
        self.few.len() + self.many.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn contains_key(&self, id: &ObjectId) -> bool {
        self.get(id).is_some()
    }

    #[inline]
    pub fn get(&self, id: &ObjectId) -> Option<&V> {
        self.few.get(id).or_else(|| (!self.many.is_empty()).then(|| self.many.get(*id))?)
    }

    #[inline]
    pub fn get_mut(&mut self, id: &ObjectId) -> Option<&mut V> {
        self.few.get_mut(id).or_else(|| (!self.many.is_empty()).then(|| self.many.get_mut(*id))?)
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, id: ObjectId, make: impl FnOnce() -> V) -> &mut V {
        let is_paged = match self.few.len() >= FEW {
            true => !self.few.contains_key(&id),
            false => !self.many.is_empty() && self.many.get(id).is_some(),
        };
        if is_paged {
            self.many.get_or_insert_with(id, make)
        } else {
            self.few.entry(id).or_insert_with(make)
        }
    }

    /// Removes the entry if `is_over` says so, which may change it.
    #[inline]
    pub fn remove_if(&mut self, id: ObjectId, is_over: impl FnOnce(&mut V) -> bool) -> Option<V> {
        if self.many.is_empty() || self.few.contains_key(&id) {
            let hash_map::Entry::Occupied(mut entry) = self.few.entry(id) else { return None };
            return is_over(entry.get_mut()).then(|| entry.remove());
        }
        is_over(self.many.get_mut(id)?).then(|| self.many.remove(id))?
    }

    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, &V)> {
        self.few.iter().map(|(id, value)| (*id, value)).chain(self.many.iter())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ObjectId, &mut V)> {
        self.few.iter_mut().map(|(id, value)| (*id, value)).chain(self.many.iter_mut())
    }

    pub fn keys(&self) -> impl Iterator<Item = ObjectId> {
        self.iter().map(|(id, _)| id)
    }
}

/// How often each ref is held. There is no entry for zero.
pub type Holds = RefMap<u32>;

impl Holds {
    #[inline]
    pub fn count_up(&mut self, id: ObjectId) {
        *self.get_or_insert_with(id, || 0) += 1;
    }

    /// Says whether there was one to take.
    #[inline]
    pub fn count_down(&mut self, id: ObjectId) -> bool {
        let mut was_held = false;
        self.remove_if(id, |count| {
            (was_held, *count) = (true, *count - 1);
            *count == 0
        });
        was_held
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_and_its_hash_table_stays_small() {
        let (mut random, mut holds, mut plain) =
            (SmallRng::seed_from_u64(1), Holds::default(), BTreeMap::new());
        for rising in [0.8, 0.1, 0.6, 0.0] {
            for _ in 0..100_000 {
                let serial = random.random_range(0..20_000u64).wrapping_sub(10_000);
                let id = ObjectId(TaskId { origin: random.random_range(0..3), serial });
                let count = plain.entry(id).or_insert(0u32);
                if random.random_bool(rising) {
                    holds.count_up(id);
                    *count += 1;
                } else {
                    assert_eq!(holds.count_down(id), *count > 0);
                    *count = count.saturating_sub(1);
                }
                assert_eq!(holds.get(&id).copied().unwrap_or(0), *count);
            }
            plain.retain(|_, count| *count > 0);
            assert_eq!(BTreeMap::from_iter(holds.iter().map(|(id, count)| (id, *count))), plain);
            assert!(holds.len() == plain.len() && holds.few.capacity() <= 2 * FEW);
        }
    }
}
