//! An attempt that waits for a GPU or a resource goes at the pace of those who hold that here, while any is paused.

use std::collections::BTreeMap;

use hopstep_protocol::Ticket;
use hopstep_protocol::actors::Resources;
use hopstep_protocol::debug::{Pace, Paced};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::resources::{awaited_by, holders, waiters};

use super::makers::pace_of_holder;
use super::{production, set_pace};
use crate::runtime::Host;

/// The slowest holder of each resource that a paused attempt has.
#[derive(Default, PartialEq)]
pub(crate) struct PausedResources(BTreeMap<String, Paced>);

impl PausedResources {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn pace_for(&self, wanted: &Resources) -> Option<Paced> {
        wanted.keys().filter_map(|name| self.0.get(name.as_str())).copied().max()
    }
}

/// The attempt has begun or ceased to wait for resources, or to hold them.
#[cold]
pub(crate) fn on_changed(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    pace_waiter(rt, ticket);
    if awaited_by(rt, ticket).is_none() {
        review(rt);
    }
}

/// There may be very many waiters, so they are looked at only as a pause begins or ends.
#[cold]
pub(crate) fn review(rt: &mut Runtime<impl Host>) {
    let mut paused = PausedResources::default();
    for (holder, held) in holders(rt) {
        let pace = pace_of_holder(rt, holder);
        for name in held.keys().filter(|_| pace.pace == Pace::Paused) {
            let slowest = paused.0.entry(name.to_string()).or_default();
            *slowest = pace.max(*slowest);
        }
    }
    if std::mem::replace(&mut rt.agent.paused_resources, paused) != rt.agent.paused_resources {
        Vec::from_iter(waiters(rt)).into_iter().for_each(|waiter| pace_waiter(rt, waiter));
    }
}

fn pace_waiter(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    match awaited_by(rt, ticket).and_then(|wanted| rt.agent.paused_resources.pace_for(wanted)) {
        Some(pace) => {
            rt.agent.actors.behind_holders.insert(ticket);
            set_pace(rt, ticket, pace);
            production::note_resources(rt, ticket, true);
        }
        None if rt.agent.actors.behind_holders.remove(&ticket) => {
            set_pace(rt, ticket, Paced::default());
            production::note_resources(rt, ticket, false);
        }
        None => {}
    }
}
