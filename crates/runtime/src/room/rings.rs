//! A launcher that is blocked for its calls waits for their actor, which may in turn be waiting for that launcher.
//!
//! So it sends a probe along the waits. If that comes back, only more calls can end the ring, and it may make them for a
//! while. See journal/3806-actors-that-blocked-each-other.md.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{PeerId, TaskId, Ticket};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::owner::OwnedState;
use crate::{Host, Runtime, actors};

const PROBE_EVERY: Duration = Duration::from_millis(200);
const FREE_FOR: Duration = Duration::from_secs(1);
/// Of each wait. If those end, a later probe has the next.
const MOST_FOLLOWED: usize = 64;

/// The launcher that has sent a probe.
type Origin = (PeerId, Ticket);

#[derive(Default)]
pub(super) struct Rings {
    next_probe: Duration,
    /// The probes that each attempt here has passed on since then.
    passed: (Duration, FxHashSet<(Origin, Ticket)>),
    free_until: FxHashMap<Ticket, Duration>,
}

impl Rings {
    pub fn frees(&self, launcher: Ticket, now: Duration) -> bool {
        self.free_until.get(&launcher).is_some_and(|until| now < *until)
    }
}

pub(super) fn probe_if_due(rt: &mut Runtime<impl Host>) {
    let rings = &mut rt.room.rings;
    if rt.now < rings.next_probe {
        return;
    }
    rings.next_probe = rt.now + PROBE_EVERY;
    rings.free_until.retain(|_, until| rt.now < *until);
    for by in BTreeSet::from_iter(rt.room.blocked.iter().map(|(_, ask)| ask.by)) {
        if actors::unsent_calls(rt, by).next().is_some() {
            pass_on(rt, (rt.me, by), by);
        }
    }
}

pub(crate) fn take_probe(rt: &mut Runtime<impl Host>, from: PeerId, origin: Origin, task: TaskId) {
    let Some(ticket) = actors::instance_of(rt, task).or(rt.executor.ticket_of(from, task)) else { return };
    let rings = &mut rt.room.rings;
    if rt.now >= rings.passed.0 + PROBE_EVERY / 2 {
        rings.passed = (rt.now, FxHashSet::default());
    }
    if origin == (rt.me, ticket) {
        rings.free_until.insert(ticket, rt.now + FREE_FOR);
    } else if rings.passed.1.insert((origin, ticket)) {
        pass_on(rt, origin, ticket);
    }
}

/// The actors for which the attempt's calls wait here. Each one's calls come together, so most need no look.
fn callees_of<H: Host>(rt: &Runtime<H>, by: Ticket) -> impl Iterator<Item = TaskId> {
    let mut calls = actors::unsent_calls(rt, by);
    std::iter::from_fn(move || {
        let actor = rt.owner.get(&calls.next()?)?.spec.call.options.callee()?;
        let its = actors::route(rt, actor)?.unsent().filter(|(caller, _)| *caller == by);
        calls.by_ref().take(its.count() - 1).for_each(drop);
        Some(actor)
    })
}

fn pass_on(rt: &mut Runtime<impl Host>, origin: Origin, ticket: Ticket) {
    let is_blocked = rt.room.blocked.iter().any(|(_, ask)| ask.by == ticket);
    let callees = callees_of(rt, ticket).take_while(|_| is_blocked);
    let requests = rt.requests.values().filter(|it| it.by == ticket && it.blocks);
    let awaited = requests
        .flat_map(|it| it.objects.iter().filter(|id| rt.objects.is_pending(**id)).take(MOST_FOLLOWED));
    let mut next =
        BTreeSet::from_iter(callees.filter_map(|actor| Some((actors::node_of(rt, actor)?, actor))));
    for owned in awaited.filter_map(|id| rt.owner.get(&rt.objects.get(id)?.task?)) {
        next.extend(match (owned.spec.call.options.callee(), owned.state) {
            (Some(actor), _) => actors::node_of(rt, actor).map(|node| (node, actor)),
            (None, OwnedState::Sent(node)) => Some((node, owned.spec.call.task)),
            _ => None,
        });
    }
    next.into_iter().for_each(|(node, task)| rt.send(node, Message::Probe { origin, task }));
}
