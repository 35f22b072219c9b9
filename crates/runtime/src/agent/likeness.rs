//! Adopting a task whose parent ended before an attach.
//!
//! Its true place ended with that parent, so it has a made-up one. A retry's launch is the same task if it is an
//! equal call, equally deep, below a new attempt of the nearest known ancestor. Several launches can be, on several
//! nodes, so the session gives the made-up place to one of them.

use hopstep_protocol::debug::{Hop, Likeness, Notice, Place};
use hopstep_protocol::{BlobId, Outcome, TaskId};

use crate::owner::Owned;
use crate::{Host, Runtime};

fn below(ancestor: &Hop, call: BlobId) -> Place {
    Place(BlobId::of(&[ancestor.who.place.0, call.0].concat()).0)
}

impl<H: Host> Runtime<H> {
    /// A task whose ref was returned has a launcher, but a higher one.
    pub(super) fn has_lost_its_parent(&self, owned: &Owned) -> bool {
        let launcher = owned.launcher.and_then(|launcher| self.attempts.get(&launcher));
        owned.spec.depth > 0 && launcher.is_none_or(|it| it.spec.depth + 1 != owned.spec.depth)
    }

    /// `None` if the call holds a ref, which only the parent could name, or its arguments have no values yet.
    fn digest_call(&self, owned: &Owned) -> Option<BlobId> {
        let call = &owned.spec.call;
        let values = call.deps.iter().map(|id| self.outcome(*id).and_then(Outcome::payload));
        let mut parts = [&owned.spec.depth.to_le_bytes(), self.function_name(call).as_bytes()].concat();
        for value in values.chain([Some(&call.args)]) {
            parts.extend(hopstep_pickled::digest(&value.filter(|it| it.refs.is_empty())?.bytes, &|_| None));
        }
        Some(BlobId::of(&parts))
    }

    pub(super) fn report_likeness(&mut self, task: TaskId) {
        let owned = &self.owned[&task];
        let Some(marker) = owned.debug.marker().filter(|it| it.lineage.len() < owned.spec.depth as usize)
        else {
            return;
        };
        if self.has_lost_its_parent(owned)
            && let (Some(ancestor), Some(call)) = (marker.lineage.last(), self.digest_call(owned))
        {
            let (call, ancestor) = (below(ancestor, call), ancestor.who.at);
            let likeness = Likeness { place: marker.place, call, ancestor, given_to: None };
            self.notify(marker.route.session, Notice::Unplaced(likeness));
        }
    }

    /// For a marked task that is about to be sent. If this returns true, it waits for the session's word.
    pub(super) fn asks_for_place(&mut self, task: TaskId) -> bool {
        self.report_likeness(task);
        let owned = &self.owned[&task];
        let Some(marker) = owned.debug.marker() else { return false };
        let (session, own) = (marker.route.session, marker.place);
        let Some(config) = self.agent.sessions.get(&session).and_then(|it| it.config.as_ref()) else {
            return false;
        };
        let is_known = || {
            config.likenesses.iter().any(|it| it.place == own)
                || config.offers.iter().any(|offer| offer.0 == own)
        };
        let is_open = !config.likenesses.is_empty() && !is_known();
        let Some(call) = is_open.then(|| self.digest_call(owned)).flatten() else { return false };
        let ancestors: Vec<_> =
            marker.lineage.iter().rev().skip(1).map(|hop| (below(hop, call), hop.who.at)).collect();
        let is_alike =
            |it: &&Likeness| ancestors.iter().any(|(call, at)| *call == it.call && *at != it.ancestor);
        let given_to =
            |to| config.likenesses.iter().filter(is_alike).find(|it| it.given_to == to).map(|it| it.place);
        match (given_to(Some(own)), given_to(None)) {
            (Some(place), _) => {
                self.change_task(task, |state| state.marker.iter_mut().for_each(|it| it.place = place))
            }
            // The session gives each launch one place, and would refuse for ever.
            (None, Some(wanted)) if config.likenesses.iter().all(|it| it.given_to != Some(own)) => {
                self.notify(session, Notice::Resembles { task, own, wanted });
                self.change_task(task, |state| state.asking = true);
                return true;
            }
            (None, _) => {}
        }
        false
    }
}
