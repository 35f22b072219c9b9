//! A queue that serves deeper tasks first, so that jobs finish before more begin.

use std::collections::VecDeque;

/// Tasks below this depth share one level.
const DEEPEST: usize = 255;

pub struct DepthQueue<T> {
    levels: Vec<VecDeque<T>>,
    /// No level from here on holds anything.
    top: usize,
    len: usize,
}

impl<T> Default for DepthQueue<T> {
    fn default() -> Self {
        Self { levels: Vec::new(), top: 0, len: 0 }
    }
}

impl<T: Copy + PartialEq> DepthQueue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// How many are not top-level tasks.
    pub fn nested(&self) -> usize {
        self.len - self.levels.first().map_or(0, VecDeque::len)
    }

    fn grow(&mut self, depth: u32) -> &mut VecDeque<T> {
        let level = DEEPEST.min(depth as usize);
        if level >= self.levels.len() {
            self.levels.resize_with(level + 1, VecDeque::new);
        }
        self.top = self.top.max(level + 1);
        self.len += 1;
        &mut self.levels[level]
    }

    pub fn push(&mut self, depth: u32, item: T) {
        self.grow(depth).push_back(item);
    }

    /// For an item that has waited before.
    pub fn push_front(&mut self, depth: u32, item: T) {
        self.grow(depth).push_front(item);
    }

    pub fn peek(&mut self) -> Option<T> {
        while self.levels[..self.top].last()?.is_empty() {
            self.top -= 1;
        }
        self.levels[self.top - 1].front().copied()
    }

    pub fn pop(&mut self) -> Option<T> {
        self.peek()?;
        self.len -= 1;
        self.levels[self.top - 1].pop_front()
    }

    /// Takes an item out, wherever it was pushed. It is quick for one near the front.
    pub fn remove(&mut self, item: T) {
        for level in self.levels[..self.top].iter_mut().rev() {
            if let Some(index) = level.iter().position(|other| *other == item) {
                level.remove(index);
                self.len -= 1;
                return;
            }
        }
    }

    /// In the order in which they would be served.
    pub fn iter(&self) -> impl Iterator<Item = T> + '_ {
        self.levels[..self.top].iter().rev().flatten().copied()
    }
}
