//! Adopting a task whose parent ended, or came by its refs, before an attach.
//!
//! Its true place is not known, so it has a made-up one. A retry's launch is the same task if it is an
//! equal call, equally deep, below a new attempt of the nearest known ancestor. Several launches can be, on several
//! nodes, so the session gives the made-up place to one of them.
//!
//! Refs cannot be compared yet, as the retry's may have no values. So a call that holds any must also come at the
//! same turn among its parent's launches, and the audit compares the values later.

use std::collections::BTreeMap;

use hopstep_protocol::debug::{Hop, Likeness, Notice, Place, Reading};
use hopstep_protocol::{BlobId, Call, ObjectId, Outcome, PeerId, TaskId, Ticket};

use super::ledger::{reading_of, refs_of};
use super::places::digest_of_value;
use crate::owner::Owned;
use crate::{Host, Runtime};

fn below(ancestor: &Hop, call: BlobId) -> Place {
    Place(BlobId::of(&[ancestor.who.place.0, call.0].concat()).0)
}

impl<H: Host> Runtime<H> {
    /// A task whose ref was returned has a launcher, but a higher one. A client is as deep as its top-level tasks.
    pub(super) fn has_lost_its_parent(&self, owned: &Owned) -> bool {
        let launcher =
            owned.launcher.filter(|by| *by != Ticket::CLIENT).and_then(|by| self.attempts.get(&by));
        owned.spec.depth > 0 && launcher.is_none_or(|it| it.spec.depth + 1 != owned.spec.depth)
    }

    /// `None` if its arguments have no values yet, or its turn matters and is not known.
    fn digest_call(&self, owned: &Owned) -> Option<BlobId> {
        let call = &owned.spec.call;
        let values = call.deps.iter().map(|id| self.outcome(*id).and_then(Outcome::payload));
        let mut parts = [&owned.spec.depth.to_le_bytes()[..], &self.function_digest(call)].concat();
        for value in values.chain([Some(&call.args)]) {
            parts.extend(digest_of_value(value?));
        }
        if !self.refs_inside(call).is_empty() {
            parts.extend(owned.debug.marker().map(|it| it.turn).filter(|turn| *turn > 0)?.to_le_bytes());
        }
        Some(BlobId::of(&parts))
    }

    /// The refs that the task gets as refs.
    pub(super) fn refs_inside(&self, call: &Call) -> Vec<ObjectId> {
        let in_values = call.deps.iter().filter_map(|id| self.outcome(*id)).flat_map(Outcome::refs);
        call.args.refs.iter().chain(in_values).copied().collect()
    }

    /// The value of each ref that these lead to, or `Unknown` if it is neither here nor in `known`.
    pub(super) fn values_behind(
        &self,
        mut refs: Vec<ObjectId>,
        known: &BTreeMap<ObjectId, Reading>,
    ) -> BTreeMap<ObjectId, Reading> {
        let mut values = BTreeMap::new();
        while let Some(id) = refs.pop() {
            values.entry(id).or_insert_with(|| {
                let reading = known
                    .get(&id)
                    .filter(|it| **it != Reading::Unknown)
                    .cloned()
                    .unwrap_or_else(|| reading_of(self.outcome(id)));
                refs.extend(refs_of(&reading));
                reading
            });
        }
        values
    }

    /// Nothing says what an attempt has read before an attach, so it counts as having read all that it could.
    pub(super) fn assume_readings(&mut self, ticket: Ticket, values: &BTreeMap<ObjectId, Reading>) {
        let mut read: Vec<_> = values.iter().map(|(id, it)| (*id, it.clone())).collect();
        // A value can overtake the attach, and reach a child that then ends unmarked.
        let has_children = self.attempts[&ticket].launches > 0;
        read.retain(|(_, it)| has_children || *it != Reading::Unknown);
        for (id, _) in read.iter().filter(|(_, it)| *it == Reading::Unknown) {
            self.fetch(*id, None);
        }
        self.enter_readings(ticket, read);
    }

    /// With no parent, only what is known here can tell the audit what the task may have read.
    fn can_be_audited(&self, owned: &Owned) -> bool {
        let mut refs = self.refs_inside(&owned.spec.call);
        let mut seen = rustc_hash::FxHashSet::default();
        while let Some(id) = refs.pop() {
            match self.outcome(id) {
                Some(outcome) if seen.insert(id) => refs.extend(outcome.refs()),
                None if self.objects.get(&id).is_none_or(|object| object.task.is_none()) => return false,
                _ => {}
            }
        }
        true
    }

    pub(super) fn report_likeness(&mut self, task: TaskId) {
        let owned = &self.owned[&task];
        let Some(marker) = owned.debug.marker().filter(|it| it.is_made_up) else { return };
        if (!self.has_lost_its_parent(owned) || self.can_be_audited(owned))
            && let (Some(ancestor), Some(call)) = (marker.lineage.last(), self.digest_call(owned))
        {
            let (call, ancestor) = (below(ancestor, call), ancestor.who.at);
            let likeness = Likeness { place: marker.place, call, ancestor, given_to: None };
            self.notify(marker.route.session, Notice::Unplaced(likeness));
        }
    }

    pub(super) fn is_made_up(&self, session: PeerId, place: Place) -> bool {
        let config = self.agent.sessions.get(&session).and_then(|it| it.config.as_ref());
        config.is_some_and(|config| config.likenesses.iter().any(|it| it.place == place))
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
        // An attempt on an evicted node is not on offer, but those below it may be.
        let is_known = || {
            let mut known = config.survivors.iter().flat_map(|it| &it.path).chain(&config.offers);
            self.is_made_up(session, own) || known.any(|(place, _)| *place == own)
        };
        let is_open = !config.likenesses.is_empty() && !is_known();
        let Some(call) = is_open.then(|| self.digest_call(owned)).flatten() else { return false };
        let ancestors: Vec<_> = marker.lineage.iter().map(|hop| (below(hop, call), hop.who.at)).collect();
        let is_alike =
            |it: &&Likeness| ancestors.iter().any(|(call, at)| *call == it.call && *at != it.ancestor);
        let siblings = owned.launcher.and_then(|launcher| self.attempt_state(launcher));
        let is_free = |it: &&Likeness| siblings.is_none_or(|state| !state.places.given.contains(&it.place));
        let given_to = |to| {
            config
                .likenesses
                .iter()
                .filter(is_alike)
                .filter(is_free)
                .find(|it| it.given_to == to)
                .map(|it| it.place)
        };
        match (given_to(Some(own)), given_to(None)) {
            (Some(place), _) => {
                if let Some(launcher) = owned.launcher {
                    self.change_attempt(launcher, |state| _ = state.places.given.insert(place));
                }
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
