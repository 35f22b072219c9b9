//! *Unread* children: those that are unfinished when their parent ends without returning their refs.
//!
//! Only the parent's node can retry them, so they are lost with it. A peer above is told of them, and reports that.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::peer::{Message, UnreadMessage, Verdict};
use hopstep_protocol::survey::FailureRow;
use hopstep_protocol::{PeerId, Spec, Ticket};
use rustc_hash::FxHashMap;

use super::{departures, fence, refs_in, trails};
use crate::timers::Alarm;
use crate::{Host, Runtime, failures, objects};

/// A lost channel may have taken an `Ended` along. So a node's notices wait only this long for its eviction.
const EVICTION_WITHIN: Duration = Duration::from_secs(60);
/// For one loss, the client's standard error names so many.
const MOST_PRINTED: usize = 10;

#[derive(Default)]
pub(super) struct Unread {
    /// For each ended attempt here: how many it still has, and who has been told.
    left: FxHashMap<Ticket, (usize, Option<PeerId>)>,
    /// What to report if each other node is evicted, and whether that came over a channel which has been lost since.
    notices: BTreeMap<(PeerId, Ticket), (FailureRow, bool)>,
}

impl Unread {
    pub(super) fn is_empty(&self) -> bool {
        self.left.is_empty() && self.notices.is_empty()
    }
}

fn send(rt: &mut Runtime<impl Host>, to: PeerId, message: UnreadMessage) {
    rt.send(to, Message::Unread(message.into()));
}

/// For an attempt that ends with a trail. Any other verdict ends its children too.
#[cold]
pub(super) fn note_left(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: &Verdict) {
    if !matches!(verdict, Verdict::Returned(_) | Verdict::Raised { .. }) {
        return;
    }
    let mut children = trails::unread_children(rt, ticket, refs_in(verdict).collect());
    children.retain(|child| rt.owner.note_unread(*child, ticket));
    let Some(first) = children.first() else { return };
    let job = rt.executor[&ticket].spec.job;
    let above = fence::nearest_other_owner(rt, ticket).or(job.client().filter(|it| it.is_guest()));
    rt.executor.unread.left.insert(ticket, (children.len(), above));
    let others = match children.len() - 1 {
        0 => String::new(),
        others => format!(", or any of {others} other such tasks,"),
    };
    let (spec, parent) = (&rt.owner[first].spec, rt.blobs.function_name(&rt.executor[&ticket].spec.call));
    let fate = format!("{others} was lost with machine {} unless it had just finished", rt.name);
    let row = row(rt, spec, &format!("{fate}, as {parent} had ended without waiting for it"));
    above.into_iter().for_each(|above| send(rt, above, UnreadMessage::Left(ticket, row.clone())));
}

fn row(rt: &Runtime<impl Host>, spec: &Spec, fate: &str) -> FailureRow {
    let function = rt.blobs.function_name(&spec.call);
    failures::loss_of(spec, function, format!("{function} (task {}){fate}", spec.call.task))
}

/// One of that attempt's has ended.
#[cold]
pub fn note_unread_ended(rt: &mut Runtime<impl Host>, parent: Ticket) {
    let Some((count, above)) = rt.executor.unread.left.get_mut(&parent) else { return };
    *count -= 1;
    if let (0, above) = (*count, *above) {
        rt.executor.unread.left.remove(&parent);
        above.into_iter().for_each(|above| send(rt, above, UnreadMessage::Ended(parent)));
    }
}

/// An unread child has lost a ref that it was given, and no parent is left to give it another.
#[cold]
pub fn report_lost_input(rt: &mut Runtime<impl Host>, spec: &Spec) {
    if !departures::has_departed(rt, spec.job) {
        let fate =
            " needs a ref that was lost with its owner, and its parent has ended without waiting for it";
        report(rt, row(rt, spec, fate), true);
    }
}

fn report(rt: &mut Runtime<impl Host>, row: FailureRow, prints: bool) {
    if prints {
        objects::tell_client(rt, row.job, row.task, format!("hopstep: {}\n", row.message));
    }
    if rt.me.is_guest() {
        let answering = rt.peers.live.iter().filter(|(_, node)| !node.quiet).map(|(peer, _)| *peer);
        let keeper = answering.min_by_key(|node| (*node != rt.host.gateway(), *node));
        keeper.into_iter().for_each(|node| send(rt, node, UnreadMessage::Lost(row.clone())));
    } else {
        failures::keep_loss(rt, row);
    }
}

pub fn on_unread_message(rt: &mut Runtime<impl Host>, from: PeerId, message: UnreadMessage) {
    match message {
        UnreadMessage::Lost(row) => {
            // A guest speaks only for the user of its credential.
            if let Some(identity) = rt.host.identity(from).filter(|_| from.is_guest() && !rt.me.is_guest()) {
                failures::keep_loss(rt, FailureRow { user: identity.user.into(), ..row });
            }
        }
        _ if from.is_guest() => {}
        UnreadMessage::Left(ticket, row) => {
            _ = rt.executor.unread.notices.insert((from, ticket), (row, false))
        }
        UnreadMessage::Ended(ticket) => _ = rt.executor.unread.notices.remove(&(from, ticket)),
    }
}

pub fn unread_lost_peer(rt: &mut Runtime<impl Host>, node: PeerId) {
    let (notices, its) = (&mut rt.executor.unread.notices, (node, Ticket(0))..=(node, Ticket(u64::MAX)));
    if rt.peers.is_gone(node) {
        for (index, (_, (row, _))) in
            Vec::from_iter(notices.extract_if(its, |_, _| true)).into_iter().enumerate()
        {
            report(rt, row, index < MOST_PRINTED);
        }
    } else if notices.range_mut(its).map(|(_, (_, is_doubted))| *is_doubted = true).count() > 0 {
        rt.timers.cancel(Alarm::Unread(node));
        rt.timers.set(Alarm::Unread(node), rt.now + EVICTION_WITHIN);
    }
}

pub fn forget_unread_on(rt: &mut Runtime<impl Host>, node: PeerId) {
    rt.executor.unread.notices.retain(|(its, _), (_, is_doubted)| *its != node || !*is_doubted);
}
