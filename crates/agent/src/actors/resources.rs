//! An attempt that waits for a GPU or a resource goes at the pace of those who hold that here, while any is paused.

use std::collections::BTreeSet;

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{Pace, Paced};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::resources::{holders, waiters};

use super::{pace_of, set_pace};
use crate::runtime::Host;

#[cold]
pub(crate) fn review(rt: &mut Runtime<impl Host>) {
    let paced = holders(rt).map(|(holder, held)| (held, pace_of(rt, holder)));
    let paused = Vec::from_iter(paced.filter(|(_, pace)| pace.pace == Pace::Paused));
    let mut held: Vec<(Ticket, Paced)> = Vec::new();
    for (wanted, queue) in waiters(rt) {
        let rivals = paused.iter().filter(|(held, _)| wanted.keys().any(|name| held.contains_key(name)));
        if let Some(pace) = rivals.map(|(_, pace)| *pace).max() {
            held.extend(queue.iter().map(|waiter| (*waiter, pace)));
        }
    }
    let now = BTreeSet::from_iter(held.iter().map(|(waiter, _)| *waiter));
    let before = std::mem::replace(&mut rt.agent.actors.behind_holders, now);
    held.extend(before.difference(&rt.agent.actors.behind_holders).map(|freed| (*freed, Paced::default())));
    held.into_iter().for_each(|(waiter, pace)| set_pace(rt, waiter, pace));
}
