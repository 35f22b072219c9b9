//! A queue that serves deeper tasks first, so that jobs finish before more begin.
//!
//! At each depth, tasks wait in a line. Those of a rush (`owner::rushes`) go on a pile, whose newest is served first.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashSet;

/// Tasks below this depth share one level.
const DEEPEST: usize = 255;
/// One turn in so many goes to the bottom of a pile, where a task that nobody gives up on would else wait out the rush.
const OLDEST_EVERY: u8 = 64;
/// An item that is removed is looked for only this far from the ends of a line.
const NEAR_AN_END: usize = 32;

pub struct DepthQueue<T> {
    levels: Vec<Level<T>>,
    /// No level from here on holds anything.
    top: usize,
    /// With those that are `removed`.
    len: usize,
    /// Items that are still in their places, and are passed over.
    removed: FxHashSet<T>,
    /// Counts what has been served. A line and its pile take turns.
    turn: u8,
}

struct Level<T> {
    line: VecDeque<T>,
    pile: VecDeque<T>,
}

impl<T> Level<T> {
    fn len(&self) -> usize {
        self.line.len() + self.pile.len()
    }

    /// Where the item is whose turn it is.
    fn next(&mut self, turn: u8) -> (&mut VecDeque<T>, usize) {
        match self.pile.len() {
            0 => (&mut self.line, 0),
            _ if turn.is_multiple_of(2) && !self.line.is_empty() => (&mut self.line, 0),
            _ if turn % OLDEST_EVERY == OLDEST_EVERY - 1 => (&mut self.pile, 0),
            height => (&mut self.pile, height - 1),
        }
    }
}

impl<T> Default for DepthQueue<T> {
    fn default() -> Self {
        Self { levels: Vec::new(), top: 0, len: 0, removed: FxHashSet::default(), turn: 0 }
    }
}

impl<T: Copy + Eq + Hash> DepthQueue<T> {
    pub fn len(&self) -> usize {
        self.len - self.removed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// About how many are not top-level tasks.
    pub fn nested(&self) -> usize {
        self.len().min(self.len - self.levels.first().map_or(0, Level::len))
    }

    fn grow(&mut self, depth: u32, item: T) -> &mut Level<T> {
        if !self.removed.is_empty() && self.removed.contains(&item) {
            self.sweep();
        }
        let level = DEEPEST.min(depth as usize);
        if level >= self.levels.len() {
            self.levels.resize_with(level + 1, || Level { line: VecDeque::new(), pile: VecDeque::new() });
        }
        self.top = self.top.max(level + 1);
        self.len += 1;
        &mut self.levels[level]
    }

    pub fn push(&mut self, depth: u32, item: T) {
        self.grow(depth, item).line.push_back(item);
    }

    /// For an item that has waited before.
    pub fn push_front(&mut self, depth: u32, item: T) {
        self.grow(depth, item).line.push_front(item);
    }

    /// It also drops the items at the bottom that are over, which no turn may reach.
    pub fn push_on_pile(&mut self, depth: u32, item: T, is_over: impl Fn(T) -> bool) {
        let pile = &mut self.grow(depth, item).pile;
        let over = pile.iter().take_while(|item| is_over(**item)).count();
        pile.drain(..over);
        pile.push_back(item);
        self.len -= over;
    }

    fn next(&mut self) -> Option<(&mut VecDeque<T>, usize)> {
        loop {
            while self.levels[..self.top].last()?.len() == 0 {
                self.top -= 1;
            }
            let (items, index) = self.levels[self.top - 1].next(self.turn);
            if self.removed.is_empty() || !self.removed.remove(&items[index]) {
                return Some(self.levels[self.top - 1].next(self.turn));
            }
            items.remove(index);
            self.len -= 1;
        }
    }

    pub fn peek(&mut self) -> Option<T> {
        self.next().map(|(items, index)| items[index])
    }

    pub fn pop(&mut self) -> Option<T> {
        let item = self.next().and_then(|(items, index)| items.remove(index))?;
        self.len -= 1;
        self.note_served();
        Some(item)
    }

    /// For an item that is served by `remove`.
    pub fn note_served(&mut self) {
        self.turn = self.turn.wrapping_add(1);
    }

    /// Takes out an item that is here, wherever it was pushed.
    pub fn remove(&mut self, item: T) {
        if let Some((items, index)) = self.next().filter(|(items, index)| items[*index] == item) {
            items.remove(index);
            self.len -= 1;
            return;
        }
        for items in self.levels[..self.top].iter_mut().rev().flat_map(|it| [&mut it.line, &mut it.pile]) {
            let mut inwards = (0..items.len().div_ceil(2).min(NEAR_AN_END))
                .flat_map(|index| [index, items.len() - 1 - index]);
            if let Some(index) = inwards.find(|index| items[*index] == item) {
                items.remove(index);
                self.len -= 1;
                return;
            }
        }
        if self.len > 2 * NEAR_AN_END {
            self.removed.insert(item);
        }
        if self.removed.len() > self.len / 8 {
            self.sweep();
        }
    }

    #[cold]
    fn sweep(&mut self) {
        let removed = std::mem::take(&mut self.removed);
        for items in self.levels.iter_mut().flat_map(|it| [&mut it.line, &mut it.pile]) {
            items.retain(|item| !removed.contains(item));
        }
        self.len = self.levels.iter().map(Level::len).sum();
    }

    /// In about the order in which they would be served.
    pub fn iter(&self) -> impl Iterator<Item = T> + '_ {
        self.levels[..self.top]
            .iter()
            .rev()
            .flat_map(|it| it.line.iter().chain(it.pile.iter().rev()))
            .copied()
            .filter(|item| !self.removed.contains(item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pile_takes_turns_with_its_line_and_yields_to_deeper_tasks() {
        let mut queue = DepthQueue::default();
        [1, 2].into_iter().for_each(|item| queue.push(0, item));
        [11, 12, 13, 14].into_iter().for_each(|item| queue.push_on_pile(0, item, |it| it == 11));
        queue.push(1, 20);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [20, 14, 1, 13, 2, 12]);
        assert!(queue.is_empty());
    }

    #[test]
    fn removing_in_any_order_compares_few_items() {
        #[derive(Clone, Copy)]
        struct Counted<'c>(u32, &'c std::cell::Cell<u32>);
        impl PartialEq for Counted<'_> {
            fn eq(&self, other: &Self) -> bool {
                self.1.update(|count| count + 1);
                self.0 == other.0
            }
        }
        impl Eq for Counted<'_> {}
        impl Hash for Counted<'_> {
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                self.0.hash(state);
            }
        }
        for (stride, most_each) in [(10_006, 3), (3_001, 100)] {
            let comparisons = Default::default();
            let mut queue = DepthQueue::default();
            (0..10_007).for_each(|item| queue.push(0, Counted(item, &comparisons)));
            (1..10_007).for_each(|turn| queue.remove(Counted(turn * stride % 10_007, &comparisons)));
            assert_eq!(Vec::from_iter(queue.iter().map(|item| item.0)), [0]);
            assert!(comparisons.get() <= most_each * 10_007);
        }
    }

    #[test]
    fn an_item_from_the_middle_is_passed_over_or_takes_its_new_place() {
        let mut queue = DepthQueue::default();
        (0..1000).for_each(|item| queue.push(0, item));
        [400, 500].into_iter().for_each(|item| queue.remove(item));
        queue.push_front(0, 500);
        queue.remove(600);
        assert_eq!(queue.len(), 998);
        let rest = (0..1000).filter(|item| ![400, 500, 600].contains(item));
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| queue.pop())),
            Vec::from_iter([500].into_iter().chain(rest))
        );
    }

    #[test]
    fn the_bottom_of_a_pile_that_never_shrinks_is_served() {
        let mut queue = DepthQueue::default();
        queue.push_on_pile(0, 0, |_| false);
        assert!((1..=OLDEST_EVERY).any(|item| {
            queue.push_on_pile(0, item, |_| false);
            queue.pop() == Some(0)
        }));
    }
}
