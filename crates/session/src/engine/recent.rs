//! A set that forgets its oldest members.

use std::collections::{BTreeSet, VecDeque};

pub(crate) struct Recent<T, const MAX: usize> {
    all: BTreeSet<T>,
    order: VecDeque<T>,
}

impl<T, const MAX: usize> Default for Recent<T, MAX> {
    fn default() -> Self {
        Self { all: BTreeSet::new(), order: VecDeque::new() }
    }
}

impl<T: Ord + Clone, const MAX: usize> Recent<T, MAX> {
    pub fn all(&self) -> &BTreeSet<T> {
        &self.all
    }

    pub fn insert(&mut self, member: T) {
        if self.all.insert(member.clone()) {
            self.order.push_back(member);
        }
        for oldest in self.order.drain(..self.order.len().saturating_sub(MAX)) {
            self.all.remove(&oldest);
        }
    }
}
