//! *Unread* children: those that are unfinished when their parent ends without returning their refs.
//!
//! No retry from above would launch them again, so they get a standby (`objects::standbys`). A peer above is told of them,
//! and reports their loss if their node is evicted before they have one, or together with that.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, StandbyMessage};
use hopstep_protocol::peer::{Message, UnreadMessage, Verdict};
use hopstep_protocol::survey::FailureRow;
use hopstep_protocol::{JobId, PeerId, Spec, TaskId, Ticket};
use rustc_hash::FxHashMap;

use super::{departures, fence, refs_in, trails};
use crate::agent::DebugTask;
use crate::timers::Alarm;
use crate::{Host, Runtime, failures, objects};

/// A lost channel may have taken an `Ended` along. So a node's notices wait only this long for its eviction.
const EVICTION_WITHIN: Duration = Duration::from_secs(60);
/// For one loss, the client's standard error names so many.
const MOST_PRINTED: usize = 10;
/// So a short task pays nothing for a standby, and a great many take no long turn.
const COVER_EVERY: Duration = Duration::from_millis(5);
/// In bytes of arguments, of which each task counts for some.
const COVERED_AT_ONCE: usize = 1 << 20;
const LEAST_BYTES: usize = 8 << 10;
/// By then a standby that was lost together with its leader has been evicted too.
const STANDBY_LOST_WITHIN: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Unread {
    /// By their parents, which have ended here.
    left: FxHashMap<Ticket, Left>,
    /// Those that are yet to be given a standby, each with the peer above it.
    uncovered: Vec<(TaskId, Option<PeerId>)>,
    notices: BTreeMap<(PeerId, Ticket), Notice>,
}

struct Left {
    count: usize,
    above: Option<PeerId>,
    /// It may list some that have ended, or whose standby has answered.
    unsafe_ones: Vec<TaskId>,
    /// The latest to answer, and the one that the peer above knows of.
    standby: Option<PeerId>,
    told: Option<PeerId>,
}

/// What to report if another node is evicted.
struct Notice {
    row: FailureRow,
    /// It came over a channel that has been lost since.
    is_doubted: bool,
    standby: Option<PeerId>,
}

impl Unread {
    pub(super) fn is_empty(&self) -> bool {
        self.left.is_empty() && self.uncovered.is_empty() && self.notices.is_empty()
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
    let left =
        Left { count: children.len(), above, unsafe_ones: children.clone(), standby: None, told: None };
    rt.executor.unread.left.insert(ticket, left);
    if rt.peers.live.len() > 1 {
        rt.executor.unread.uncovered.extend(children.iter().map(|child| (*child, above)));
        rt.timers.set(Alarm::Cover, rt.now + COVER_EVERY);
    }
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

/// For a task whose returned ref has been dropped.
pub fn cover_soon(rt: &mut Runtime<impl Host>, task: TaskId) {
    rt.executor.unread.uncovered.push((task, None));
    rt.timers.set(Alarm::Cover, rt.now + COVER_EVERY);
}

/// The latest go first, as the others are the likeliest to end meanwhile.
pub fn cover_some(rt: &mut Runtime<impl Host>) {
    let uncovered = &mut rt.executor.unread.uncovered;
    let Some(&(_, above)) = uncovered.last() else { return };
    let (mut tasks, mut bytes) = (Vec::new(), 0);
    while let Some((task, _)) = uncovered.pop_if(|(_, its)| *its == above && bytes < COVERED_AT_ONCE) {
        // What becomes of a debugged task with no owner is its session's affair.
        if let Some(owned) = rt.owner.get(&task).filter(|owned| !owned.debug.is_marked()) {
            bytes += owned.bytes.max(LEAST_BYTES);
            tasks.push(task);
        }
    }
    if !uncovered.is_empty() {
        rt.timers
            .set(Alarm::Cover, rt.now + if bytes < COVERED_AT_ONCE { Duration::ZERO } else { COVER_EVERY });
    }
    objects::cover(rt, tasks, above);
}

pub fn note_covered(rt: &mut Runtime<impl Host>, task: TaskId, standby: PeerId) {
    if let Some(parent) = rt.owner.get(&task).and_then(|owned| owned.unread_by) {
        rt.executor.unread.left.entry(parent).and_modify(|left| left.standby = Some(standby));
        tell_if_covered(rt, parent);
    }
}

/// The peer above then reports the loss of this node alone.
pub fn note_uncovered(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(parent) = rt.owner.get(&task).and_then(|owned| owned.unread_by) else { return };
    let Some(left) = rt.executor.unread.left.get_mut(&parent) else { return };
    left.unsafe_ones.push(task);
    if let Some(above) = left.above.filter(|_| left.told.take().is_some()) {
        crate::actors::send(rt, above, ActorMessage::Standby(StandbyMessage::Covers(parent, rt.me)));
    }
}

fn tell_if_covered(rt: &mut Runtime<impl Host>, parent: Ticket) {
    let Some(mut left) = rt.executor.unread.left.remove(&parent) else { return };
    let is_safe = |task: &mut TaskId| {
        !rt.owner.contains_key(task)
            || objects::standby_of(rt, *task).is_some_and(|(_, has_answered)| has_answered)
    };
    while left.unsafe_ones.pop_if(is_safe).is_some() {}
    if let Some((above, standby)) = left.above.zip(left.standby)
        && left.unsafe_ones.is_empty()
        && left.told.replace(standby) != Some(standby)
    {
        crate::actors::send(rt, above, ActorMessage::Standby(StandbyMessage::Covers(parent, standby)));
    }
    rt.executor.unread.left.insert(parent, left);
}

pub fn take_cover(rt: &mut Runtime<impl Host>, node: PeerId, parent: Ticket, standby: PeerId) {
    rt.executor.unread.notices.entry((node, parent)).and_modify(|notice| notice.standby = Some(standby));
}

/// Those that this peer has been told of, each with the job that it stands by for.
pub(super) fn standbys(rt: &Runtime<impl Host>) -> impl Iterator<Item = (PeerId, JobId)> {
    rt.executor.unread.notices.values().filter_map(|it| Some((it.standby?, it.row.job)))
}

/// At its standby.
#[cold]
pub fn report_lost_child(rt: &mut Runtime<impl Host>, spec: &Spec, node: PeerId) {
    let node = rt.peers.name_of(node);
    let fate = format!(
        " was lost with machine {node} unless it had just finished. It had no retry left, and nobody waited for it"
    );
    report(rt, row(rt, spec, &fate), true);
}

/// One of that attempt's has ended.
#[cold]
pub fn note_unread_ended(rt: &mut Runtime<impl Host>, parent: Ticket) {
    tell_if_covered(rt, parent);
    let Some(Left { count, above, .. }) = rt.executor.unread.left.get_mut(&parent) else { return };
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
            _ = rt
                .executor
                .unread
                .notices
                .insert((from, ticket), Notice { row, is_doubted: false, standby: None })
        }
        UnreadMessage::Ended(ticket) => _ = rt.executor.unread.notices.remove(&(from, ticket)),
    }
}

pub fn unread_lost_peer(rt: &mut Runtime<impl Host>, node: PeerId) {
    let (notices, is_gone) = (&mut rt.executor.unread.notices, rt.peers.is_gone(node));
    let is_lost = |(its, _): &(PeerId, Ticket), notice: &mut Notice| {
        is_gone && rt.peers.is_gone(*its) && notice.standby.is_none_or(|it| rt.peers.is_gone(it))
    };
    let lost = Vec::from_iter(notices.extract_if(.., is_lost));
    let its = notices.range_mut((node, Ticket(0))..=(node, Ticket(u64::MAX)));
    if its.map(|(_, notice)| notice.is_doubted = true).count() > 0 {
        let patience = if is_gone { STANDBY_LOST_WITHIN } else { EVICTION_WITHIN };
        rt.timers.cancel(Alarm::Unread(node));
        rt.timers.set(Alarm::Unread(node), rt.now + patience);
    }
    for (index, (_, notice)) in lost.into_iter().enumerate() {
        report(rt, notice.row, index < MOST_PRINTED);
    }
}

pub fn forget_unread_on(rt: &mut Runtime<impl Host>, node: PeerId) {
    rt.executor.unread.notices.retain(|(its, _), notice| *its != node || !notice.is_doubted);
}
