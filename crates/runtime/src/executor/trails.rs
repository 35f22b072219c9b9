//! How a cancel finds the tasks whose parents have ended.
//!
//! An attempt that ends before its descendants leaves a trail here, and tells its owner. That adds it to the trail of
//! the attempt's parent. A trail is cleared once all below it has ended.
//!
//! An owner also knows the next trails on other nodes, so it can go round a node that is lost or has left. That may
//! not be enough, so the trails above such a node are *broken*, and a cancel that meets one is told to every node (`strays`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::peer::{CancelMode, Descendant, Message, TrailMessage};
use hopstep_protocol::{JobId, ObjectId, PeerId, Spec, TaskDigest, TaskId, Ticket};

use super::{Executor, cancel_everywhere, departures};
use crate::agent::Records;
use crate::timers::Alarm;
use crate::{Host, Runtime, objects, owner, survey};

/// Trails are polled, so that a task's end costs nothing for their sake.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// An attempt's node, and its ticket there.
type Place = (PeerId, Ticket);

#[derive(Default)]
struct Trail {
    /// Who has been told of it.
    owner: Option<PeerId>,
    /// Those that were unfinished when the attempt ended. Each stays until it ends, even if its ref is returned.
    children: Vec<TaskId>,
    /// The trails that its children have left.
    below: BTreeSet<Place>,
    /// A child may have ended before the cancel reached it, and its trail has yet to come.
    cancelled: Option<CancelMode>,
    /// The attempt's task, once that has ended.
    task: Option<Ended>,
    is_broken: bool,
}

struct Ended {
    job: JobId,
    id: TaskId,
    depth: u32,
    ancestors: Vec<TaskDigest>,
}

impl Ended {
    fn of(spec: &Spec) -> Self {
        Self { job: spec.job, id: spec.call.task, depth: spec.depth, ancestors: spec.ancestors().collect() }
    }

    /// Those that are unfinished, and that it has caused. Another's task becomes its child if a child returns that ref.
    fn descendants_among(&self, rt: &Runtime<impl Host>, children: &[TaskId]) -> Vec<TaskId> {
        let is_below = |spec: &Spec| spec.job == self.job && spec.may_be_below(self.id, self.depth);
        children
            .iter()
            .copied()
            .filter(|child| rt.owner.get(child).is_some_and(|it| is_below(&it.spec)))
            .collect()
    }
}

#[derive(Default)]
pub struct Trails {
    all: BTreeMap<Ticket, Trail>,
    /// For each trail that is below one here: that one, and their job.
    parents: BTreeMap<Place, (Ticket, JobId)>,
    /// For those too, the nearest trails below them on other nodes. Some may have been cleared.
    beyond: BTreeMap<Place, BTreeSet<Place>>,
}

impl Trails {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.parents.is_empty()
    }
}

impl<A: Records> Executor<A> {
    /// The attempt's children that have ended before their descendants.
    pub fn trails_below(&self, ticket: Ticket) -> Vec<Place> {
        self.trails.all.get(&ticket).into_iter().flat_map(|trail| &trail.below).copied().collect()
    }

    pub fn has_trail(&self, ticket: Ticket) -> bool {
        self.trails.all.contains_key(&ticket)
    }

    /// The peer from which a cancel would come to an attempt that has ended.
    pub fn owner_of_trail(&self, ticket: Ticket) -> Option<PeerId> {
        self.trails.all.get(&ticket)?.owner
    }

    /// The attempt here, live or ended, that is above that node's trail.
    pub fn parent_of_trail(&self, node: PeerId, ticket: Ticket) -> Option<Ticket> {
        self.trails.parents.get(&(node, ticket)).map(|(parent, _)| *parent)
    }
}

/// The attempt here, live or ended, that is above a descendant of which `from` speaks.
pub fn parent_of(rt: &Runtime<impl Host>, from: PeerId, below: Descendant) -> Option<Ticket> {
    match below {
        Descendant::Task(task) => rt.owner.get(&task)?.launcher,
        Descendant::Trail(ticket) => rt.executor.parent_of_trail(from, ticket),
    }
}

/// The peer above an attempt, live or ended, and what that knows it as.
pub fn as_descendant(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<(PeerId, Descendant)> {
    Some(match rt.executor.get(&ticket) {
        Some(attempt) if !attempt.given_up => (attempt.owner, Descendant::Task(attempt.known_as.0)),
        _ => (rt.executor.owner_of_trail(ticket)?, Descendant::Trail(ticket)),
    })
}

pub(super) fn is_unfinished_child(rt: &Runtime<impl Host>, parent: Ticket, child: TaskId) -> bool {
    rt.owner.get(&child).is_some_and(|owned| owned.launcher == Some(parent))
}

/// The attempt's unfinished children that these refs do not lead to.
pub(super) fn unread_children(
    rt: &Runtime<impl Host>,
    ticket: Ticket,
    returned: Vec<ObjectId>,
) -> Vec<TaskId> {
    let returned = objects::tasks_behind(rt, returned);
    let children = rt.executor[&ticket].children.iter().copied();
    children.filter(|child| is_unfinished_child(rt, ticket, *child) && !returned.contains(child)).collect()
}

/// For an attempt that has ended, ahead of its verdict if it has one. False if it leaves none.
pub(super) fn lay(rt: &mut Runtime<impl Host>, ticket: Ticket, has_verdict: bool) -> bool {
    let attempt = &rt.executor.attempts[&ticket];
    let children = attempt.children.iter().copied().filter(|child| is_unfinished_child(rt, ticket, *child));
    let children: Vec<_> = children.collect();
    let is_broken = attempt.has_broken_trail;
    if children.is_empty() && !is_broken && !rt.executor.trails.all.contains_key(&ticket) {
        return false;
    }
    let has_caller = attempt.spec.depth > 0 || attempt.owner.is_guest();
    let (owner, task) = ((has_verdict && has_caller).then_some(attempt.owner), attempt.known_as.0);
    let trail = rt.executor.trails.all.entry(ticket).or_default();
    (trail.owner, trail.children, trail.task) = (owner, children, Some(Ended::of(&attempt.spec)));
    owner.into_iter().for_each(|owner| rt.send(owner, Message::Trail(TrailMessage::Laid(task, ticket))));
    tell_all_beyond(rt, ticket);
    if is_broken {
        note_broken(rt, ticket);
    }
    rt.timers.set(Alarm::Trails, rt.now + LOOK_EVERY);
    true
}

/// The news climbs to the nearest live attempt, as the trails on the way may be cleared before a cancel comes.
pub fn note_broken(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(trail) = rt.executor.trails.all.get_mut(&ticket).filter(|trail| trail.task.is_some()) else {
        rt.executor.attempts.entry(ticket).and_modify(|attempt| attempt.has_broken_trail = true);
        return;
    };
    if std::mem::replace(&mut trail.is_broken, true) {
        return;
    }
    let top_of = trail.task.as_ref().filter(|it| it.depth == 0).map(|it| it.job);
    match (trail.cancelled.zip(trail.task.as_ref().map(|it| it.id)), trail.owner) {
        (Some((mode, task)), _) => cancel_everywhere(rt, task, mode),
        (None, Some(owner)) => rt.send(owner, Message::Trail(TrailMessage::Broken(ticket))),
        (None, None) => {}
    }
    top_of.into_iter().for_each(|job| survey::note_unaccounted(rt, job));
}

/// The attempt, live or ended, has begun work whose end no trail will show. Only a saved job's retry waits for that.
pub fn note_out_of_sight(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let ended = || Some(rt.executor.trails.all.get(&ticket)?.task.as_ref()?.job);
    let job = rt.executor.get(&ticket).map(|it| it.spec.job).or_else(ended);
    if ticket != Ticket::CLIENT && job.is_some_and(|it| it.client().is_none()) {
        note_broken(rt, ticket);
    }
}

/// Cancels the trail of each task for which, or for one of whose ancestors, this gives a mode.
pub(super) fn cancel_where(
    rt: &mut Runtime<impl Host>,
    mode_below: impl Fn(JobId, TaskDigest) -> Option<CancelMode>,
) {
    let chosen = rt.executor.trails.all.iter().filter_map(|(ticket, trail)| {
        let Ended { job, id, ancestors, .. } = trail.task.as_ref()?;
        Some((*ticket, ancestors.iter().copied().chain([(*id).into()]).find_map(|it| mode_below(*job, it))?))
    });
    Vec::from_iter(chosen).into_iter().for_each(|(ticket, mode)| cancel(rt, ticket, mode));
}

/// The deadline of all that the attempt has launched has passed. Their own count may have begun after a stall.
pub(super) fn pass_lateness_on(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let children = match (rt.executor.trails.all.get(&ticket), rt.executor.get(&ticket)) {
        (Some(Trail { task: Some(task), children, .. }), _) => task.descendants_among(rt, children),
        (_, Some(attempt)) => Ended::of(&attempt.spec).descendants_among(rt, &attempt.children),
        _ => return,
    };
    children.into_iter().for_each(|child| owner::expire_deadline(rt, child));
    for (node, ticket) in rt.executor.trails_below(ticket) {
        rt.send(node, Message::Trail(TrailMessage::Late(ticket)));
    }
}

fn tell_beyond(rt: &mut Runtime<impl Host>, ticket: Ticket, (node, below): Place) {
    let owner = rt.executor.trails.all.get(&ticket).and_then(|trail| trail.owner);
    if let Some(owner) = owner.filter(|owner| node != rt.me && !owner.is_guest()) {
        rt.send(owner, Message::Trail(TrailMessage::Beyond(ticket, node, below)));
    }
}

fn tell_all_beyond(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let trails = &rt.executor.trails;
    let below = &trails.all[&ticket].below;
    let through_here = below.iter().filter(|(node, _)| *node == rt.me).filter_map(|it| trails.beyond.get(it));
    let places: Vec<_> = below.iter().chain(through_here.flatten()).copied().collect();
    places.into_iter().for_each(|place| tell_beyond(rt, ticket, place));
}

fn note_beyond(rt: &mut Runtime<impl Host>, place: Place, beyond: Place) {
    let Some(&(parent, _)) = rt.executor.trails.parents.get(&place) else { return };
    if rt.executor.trails.beyond.entry(place).or_default().insert(beyond) && place.0 == rt.me {
        tell_beyond(rt, parent, beyond);
    }
}

fn change_owner(rt: &mut Runtime<impl Host>, ticket: Ticket, owner: PeerId) {
    let cleared = Message::Trail(TrailMessage::Cleared(ticket));
    let Some(trail) = rt.executor.trails.all.get_mut(&ticket) else { return rt.send(owner, cleared) };
    // It may have lost only a channel.
    if let Some(old) = trail.owner.replace(owner).filter(|old| *old != owner) {
        rt.send(old, cleared);
    }
    tell_all_beyond(rt, ticket);
}

/// Cancels all that an ended attempt has launched.
pub(super) fn cancel(rt: &mut Runtime<impl Host>, ticket: Ticket, mode: CancelMode) {
    let trail = rt.executor.trails.all.get(&ticket).filter(|trail| trail.cancelled != Some(mode));
    let Some(Trail { task: Some(task), children, is_broken, .. }) = trail else { return };
    let children = task.descendants_among(rt, children);
    if *is_broken {
        cancel_everywhere(rt, task.id, mode);
    }
    rt.executor.trails.all.entry(ticket).and_modify(|trail| trail.cancelled = Some(mode));
    rt.executor.trails_below(ticket).into_iter().for_each(|place| cancel_at(rt, place, mode));
    children.into_iter().for_each(|child| owner::cancel_task(rt, child, mode));
}

fn cancel_at(rt: &mut Runtime<impl Host>, (node, ticket): Place, mode: CancelMode) {
    rt.send(node, Message::Trail(TrailMessage::Cancel(ticket, mode)));
}

pub fn on_trail_message(rt: &mut Runtime<impl Host>, from: PeerId, message: TrailMessage) {
    match message {
        TrailMessage::Late(ticket) => {
            let client = rt.executor.trails.all.get(&ticket).and_then(|it| it.task.as_ref()?.job.client());
            if !from.is_guest() || client == Some(from) {
                pass_lateness_on(rt, ticket);
            }
        }
        TrailMessage::DepartedAfter(job) => departures::take_departure_after(rt, from, job),
        _ if from.is_guest() => {}
        TrailMessage::Laid(task, ticket) => join(rt, task, (from, ticket)),
        TrailMessage::Cleared(ticket) => forget(rt, (from, ticket)),
        TrailMessage::Cancel(ticket, mode) => cancel(rt, ticket, mode),
        TrailMessage::Beyond(ticket, node, below) => note_beyond(rt, (from, ticket), (node, below)),
        TrailMessage::Broken(ticket) => {
            if let Some(&(parent, _)) = rt.executor.trails.parents.get(&(from, ticket)) {
                note_broken(rt, parent);
            }
        }
        TrailMessage::TakeOver(ticket) => change_owner(rt, ticket, from),
    }
}

fn join(rt: &mut Runtime<impl Host>, task: TaskId, place: Place) {
    rt.owner.note_trail(task, place);
    if rt.owner.get(&task).is_some_and(|owned| owned.is_late()) {
        rt.send(place.0, Message::Trail(TrailMessage::Late(place.1)));
    }
    let can_be_cancelled =
        |it: &Ticket| rt.executor.is_working(*it) || rt.executor.trails.all.contains_key(it);
    let parent =
        rt.owner.get(&task).and_then(|it| Some((it.launcher.filter(can_be_cancelled)?, it.spec.job)));
    if let Some(parent) = parent {
        add_below(rt, parent, place);
    }
}

fn add_below(rt: &mut Runtime<impl Host>, parent: (Ticket, JobId), place: Place) {
    let (parent, _) = *rt.executor.trails.parents.entry(place).or_insert(parent);
    let trail = rt.executor.trails.all.entry(parent).or_default();
    trail.below.insert(place);
    trail.cancelled.into_iter().for_each(|mode| cancel_at(rt, place, mode));
    tell_beyond(rt, parent, place);
}

fn forget(rt: &mut Runtime<impl Host>, place: Place) {
    let Some((parent, _)) = rt.executor.trails.parents.remove(&place) else { return };
    rt.executor.trails.beyond.remove(&place);
    rt.executor.trails.all.entry(parent).and_modify(|trail| _ = trail.below.remove(&place));
    clear_if_over(rt, parent);
}

fn clear_if_over(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(mut trail) = rt.executor.trails.all.remove(&ticket) else { return };
    while trail.children.pop_if(|child| !is_unfinished_child(rt, ticket, *child)).is_some() {}
    if !trail.children.is_empty() || !trail.below.is_empty() {
        rt.executor.trails.all.insert(ticket, trail);
    } else if let Some(owner) = trail.owner {
        rt.send(owner, Message::Trail(TrailMessage::Cleared(ticket)));
    }
}

pub(super) fn nodes_below<H: Host>(rt: &Runtime<H>) -> impl Iterator<Item = (PeerId, JobId)> {
    rt.executor.trails.parents.iter().map(|((node, _), (_, job))| (*node, *job))
}

/// The jobs that have a broken trail here, or one below a live attempt.
pub(super) fn broken_jobs<H: Host>(rt: &Runtime<H>) -> impl Iterator<Item = JobId> {
    let ended = rt.executor.trails.all.values().filter(|it| it.is_broken).filter_map(|it| it.task.as_ref());
    let live = rt.executor.attempts.values().filter(|it| it.has_broken_trail);
    ended.map(|task| task.job).chain(live.map(|attempt| attempt.spec.job))
}

pub fn clear_trails(rt: &mut Runtime<impl Host>) {
    for ticket in rt.executor.trails.all.keys().copied().collect::<Vec<_>>() {
        clear_if_over(rt, ticket);
    }
    if !rt.executor.trails.all.is_empty() {
        rt.timers.set(Alarm::Trails, rt.now + LOOK_EVERY);
    }
}

pub fn trails_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    if peer.is_guest() {
        rt.executor.trails.all.values_mut().for_each(|trail| _ = trail.owner.take_if(|it| *it == peer));
    }
    let there = rt.executor.trails.parents.iter().filter(|((node, _), _)| *node == peer);
    for (place, parent) in there.map(|(place, parent)| (*place, *parent)).collect::<Vec<_>>() {
        for (node, ticket) in rt.executor.trails.beyond.remove(&place).unwrap_or_default() {
            if rt.peers.live.contains_key(&node) {
                add_below(rt, parent, (node, ticket));
                rt.send(node, Message::Trail(TrailMessage::TakeOver(ticket)));
            }
        }
        note_broken(rt, parent.0);
        forget(rt, place);
    }
}
