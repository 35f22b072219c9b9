//! Giving the place that an attach made up for a task to one launch of a retry, which adopts it.

use std::collections::{BTreeMap, VecDeque};

use hopstep_protocol::debug::{Command, Likeness, Place, Survivor};
use hopstep_protocol::{PeerId, TaskId};

use super::Engine;
use crate::limits::{MAX_LATELY_PAUSED, MAX_UNPLACED};

#[derive(Default)]
pub(super) struct Likenesses {
    /// Those that no retry has concerned yet.
    unpublished: BTreeMap<Place, Likeness>,
    published: VecDeque<Likeness>,
}

impl Likenesses {
    pub fn note(&mut self, likeness: Likeness) {
        if self.published.iter().all(|it| it.place != likeness.place) {
            if self.unpublished.len() == MAX_UNPLACED {
                self.unpublished.pop_first();
            }
            self.unpublished.insert(likeness.place, likeness);
        }
    }

    pub fn publish(&mut self, survivors: &[Survivor]) {
        for (place, _) in survivors.iter().flat_map(|survivor| &survivor.path) {
            self.unpublished.remove(place).into_iter().for_each(|it| self.published.push_front(it));
        }
        self.published.truncate(MAX_LATELY_PAUSED);
    }

    pub fn published(&self) -> Vec<Likeness> {
        self.published.iter().cloned().collect()
    }
}

impl Engine {
    /// The owner then looks again, and finds that place given to it or to another.
    pub(super) fn on_resembles(&mut self, owner: PeerId, task: TaskId, own: Place, wanted: Place) {
        let published = &mut self.likenesses.published;
        let has_one = published.iter().any(|it| it.given_to == Some(own));
        let free = published.iter_mut().find(|it| it.place == wanted && it.given_to.is_none());
        if let Some(likeness) = free.filter(|_| !has_one) {
            likeness.given_to = Some(own);
            self.push_config(|_| {});
        }
        self.command(owner, Command::Retry(task, 0));
    }
}
