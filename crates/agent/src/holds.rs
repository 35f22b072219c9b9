//! Holds: stopping exactly the timers that depend on a paused task.
//!
//! Each attempt, task, object and request goes at the slowest pace of what it waits for. A change travels the
//! path that the result would take, and sets out earlier. So a timer that fires before the change arrives would
//! have fired with no debugger too.
//!
//! Waits can form a ring. So a pace comes with its `Trail`, and an attempt ignores one that has come back to it.

pub(crate) mod deadlines;
pub(crate) mod pace;
pub(crate) mod parentless;
pub(crate) mod reports;
pub(crate) mod showing;
pub(crate) mod unheard;

use hopstep_protocol::debug::{AgentMessage, AttemptAt, Elapsed, History, Hold, Pace, Paced};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};
use hopstep_runtime::view::objects::{Waiter, is_lost};
use hopstep_runtime::view::owner::{self, OwnedState};
use hopstep_runtime::view::room::Children;
use hopstep_runtime::view::saved::Purpose;
use hopstep_runtime::view::{requests, survey};
use hopstep_runtime::{DebugAttempt, DebugRequest, Runtime};

use self::pace::{NEGLIGIBLE, ZERO, stands_still};
use crate::actors::{self, lines};
use crate::marking::preforks;
use crate::runtime::{Alarm, Host, Object, Request};
use crate::send::{report_waiting, tell_agent};
use crate::state::{attempt_state, change_attempt, change_task, existing_watch};
use crate::steps::{follow, stepping};
use crate::{credit, race};

#[derive(Clone, Copy)]
pub enum Timed {
    Attempt(Ticket),
    Task(TaskId),
    Request(u64),
    /// The calls that have yet to be sent to this actor.
    Line(TaskId),
}

fn pace_if(condition: bool, pace: Pace) -> Pace {
    if condition { pace } else { Pace::Normal }
}

#[inline]
pub(crate) fn spread_holds(rt: &mut Runtime<impl Host>) {
    if !rt.agent.unsettled.is_empty() || !rt.agent.probes.is_empty() {
        settle_paces(rt);
    }
}

#[cold]
fn settle_paces(rt: &mut Runtime<impl Host>) {
    race::beat_if_due(rt);
    while let Some(timed) = rt.agent.unsettled.pop_front() {
        stepping::note_change(rt, timed);
        match timed {
            Timed::Attempt(ticket) => settle_attempt(rt, ticket),
            Timed::Task(task) => settle_task(rt, task),
            Timed::Request(key) => settle_request(rt, key),
            Timed::Line(actor) => lines::settle_line(rt, actor),
        }
    }
    showing::pass_probes_on(rt);
}

fn settle_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let is_put_off = deadlines::watch_if_put_off(rt, ticket);
    let Some(attempt) = rt.executor.debug_mut(ticket).filter(|attempt| !attempt.given_up) else {
        return;
    };
    let Some(state) = &mut attempt.debug.record else { return };
    state.pause_share = (!state.pauses.is_empty()).then(|| rt.room.pauses.clone());
    let paused = pace_if(!state.pauses.is_empty(), Pace::Paused);
    let is_twin = state.is_twin || state.copy.is_still;
    let is_kept_back = is_twin || state.awaits_resume || state.caught_by.is_some() || state.cancelled;
    let held = paused.max(pace_if(is_kept_back, Pace::Stopped));
    let work = pace_if(state.setting_up || state.is_claiming, Pace::Stopped).max(state.tracing);
    let own = held.max(work);
    // A sleep goes on through a pause, so the result falls behind only once that is over.
    let is_sleeping = state.tracing == Pace::Sleeping && state.pauses.len() + usize::from(is_twin) == 1;
    let at = AttemptAt { peer: rt.me, ticket };
    let waits =
        if state.time.is_working_beside_futures() { Paced::default() } else { state.waits.slowest_for(at) };
    let ahead = if state.instance.trail.has_come_back_to(at) { Paced::default() } else { state.instance };
    let old_job = pace_if(state.awaits_old_job.is_some(), Pace::Paused);
    let awaited = waits.max(state.launching.max(old_job).into()).max(ahead);
    state.has_awaited_pause |= awaited.pace == Pace::Paused;
    // A twin waits for a pause as a reader does, and tasks' own clocks leave out only pauses.
    let twin = pace_if(is_twin && !is_sleeping, Pace::Paused);
    let result = awaited.max(if is_sleeping { Pace::Sleeping } else { own }.max(twin).into());
    // A retry on its way back to a pause stops every timer, but its own clock runs.
    let replay = pace_if(state.replaying, Pace::Stopped);
    let Paced { pace, trail } =
        result.max(replay.max(pace_if(is_put_off, state.children.slowest().pace)).into());
    let below =
        own.max(replay).max(state.children.slowest().pace).max(pace_if(state.is_above_a_stop, Pace::Stopped));
    let hold = Hold::new(below, Paced::new(pace, trail.through(at)));
    let polling = Some(state.polling).filter(|it| it.pace > pace && !it.trail.has_come_back_to(at));
    let told = polling.map_or(hold, |it| Hold::new(below, Paced::new(it.pace, it.trail.through(at))));
    let old = std::mem::replace(&mut state.hold, told);
    if old.below.max(hold.below) == Pace::Paused {
        state.paused_at = Some(rt.now);
    }
    state.timer.set_pace(hold.below.max(hold.result), Alarm::Attempt(ticket), &mut rt.timers, rt.now);
    deadlines::set_pace(&mut state.deadline, hold, rt.now);
    state.time.set_pace(own, result.pace, state.timer.pace, state.marker.is_some(), rt.now);
    let is_owed = std::mem::take(&mut state.unreported);
    if old.of_result() != told.of_result() {
        actors::on_paced(rt, ticket);
    }
    race::note_work_on(rt, ticket, work != Pace::Normal && held.max(awaited.pace) == Pace::Normal);
    reports::report_if_news(rt, ticket, is_owed);
    race::clock_settled(rt, ticket);
}

pub(crate) fn on_awaiting_resume(rt: &mut Runtime<impl Host>, ticket: Ticket, does: bool) {
    if attempt_state(rt, ticket).is_some_and(|state| state.awaits_resume) != does {
        change_attempt(rt, ticket, |state| state.awaits_resume = does);
    }
    if does && rt.executor[&ticket].debug.lane().is_none() {
        actors::production::press_for_memory(rt, ticket);
    }
}

#[cold]
pub(crate) fn on_started(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some() {
        preforks::note_warm(rt, ticket);
        reports::linger_if_landing(rt, ticket);
        let now = rt.now;
        change_attempt(rt, ticket, |state| {
            // Its timeout has just been set, at the normal pace.
            state.timer = Default::default();
            state.time.start(now);
            state.setting_up = false;
            state.entry = None;
        });
    }
}

/// Its new owner has had no word of a hold.
pub(crate) fn on_taken_over(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some() {
        change_attempt(rt, ticket, |state| state.unreported = true);
    }
}

pub(crate) fn take_hold(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    task: TaskId,
    attempt: u32,
    hold: Hold,
    lag: Elapsed,
) {
    owner::keep_only_attempt(rt, from, task, attempt);
    if rt
        .owner
        .get(&task)
        .is_some_and(|owned| owned.state == OwnedState::Sent(from) && owned.attempt == attempt)
    {
        let (now, mut redone) = (rt.now, ZERO);
        change_task(rt, task, |state| (state.reported, redone) = state.inquiry.take_hold(hold, now));
        if redone > ZERO {
            credit::leave_out_redone_work(rt, task, lag, redone);
        }
        credit::hear_executors_lag(rt, task, attempt, lag);
    }
}

fn settle_task(rt: &mut Runtime<impl Host>, task: TaskId) {
    let Some(owned) = rt.owner.debug_mut(task) else { return };
    let Some(state) = &mut owned.debug.record else { return };
    // A step is on its way to the task, and its machine's silence must end that step before any timer does.
    let is_awaited = matches!(owned.state, OwnedState::Sent(_))
        && state.marker.as_ref().is_some_and(|it| it.step.is_some());
    let gate = pace_if(state.is_gated() || is_awaited, Pace::Stopped);
    let twin = pace_if(state.is_twin || state.asking && state.awaits_pause, Pace::Paused);
    let awaited = state.arguments.slowest();
    let result = state.reported.of_result().max(awaited).max(state.ahead).max(gate.max(twin).into());
    let hold = Hold::new(gate.max(state.reported.below), result);
    let old = std::mem::replace(&mut state.hold, hold);
    state.share = stands_still(hold.result).then(|| rt.room.hold(owned.bytes));
    let launcher = owned.launcher;
    if deadlines::set_pace(&mut state.deadline, hold, rt.now) {
        owner::watch_deadline(rt, task);
        deadlines::forget_saved_start_if_held(rt, task, hold);
    }
    shift_child(rt, launcher, old.below, hold.below);
    parentless::hold_ancestors(rt, task);
    if old.of_result() != result {
        if old.result.max(result.pace) == Pace::Paused {
            actors::queues::on_task_paced(rt, task);
        }
        if rt.owner[&task].spec.call.options.actor().is_some() {
            lines::on_paced(rt, task, result.pace);
        }
        for id in rt.owner[&task].results_and_end() {
            // One that was freed and then borrowed again goes at its lender's pace.
            if rt.objects.get(&id).is_some_and(|object| object.task == Some(task)) {
                set_object_pace(rt, id, result);
            }
        }
    }
}

/// A task that back-pressure blocks waits for its children, as in a `wait`.
pub(crate) fn on_launcher_waits(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    children_kind: Option<Children>,
) {
    let state = attempt_state(rt, ticket);
    let pace = match children_kind {
        Some(Children::Held) => Pace::Stopped,
        Some(Children::Moving) => {
            pace_if(state.is_some_and(|it| it.children.slowest().pace == Pace::Slow), Pace::Slow)
        }
        None => Pace::Normal,
    };
    if pace != state.map_or(Pace::Normal, |state| state.launching) {
        change_attempt(rt, ticket, |state| state.launching = pace);
    }
}

pub(crate) fn on_surveyed(rt: &mut Runtime<impl Host>, by: Ticket, is_held: bool) {
    let held = survey::paused_job(rt, by).filter(|_| is_held);
    if by != Ticket::CLIENT && attempt_state(rt, by).and_then(|state| state.awaits_old_job) != held {
        change_attempt(rt, by, |state| state.awaits_old_job = held);
    }
}

pub(crate) fn shift_child(rt: &mut Runtime<impl Host>, launcher: Option<Ticket>, from: Pace, to: Pace) {
    if let Some(launcher) = launcher.filter(|_| from != to) {
        change_attempt(rt, launcher, |state| state.children.shift(from, to));
        // A catch holds its match before the job is marked, and may then let it go.
        if launcher != Ticket::CLIENT && attempt_state(rt, launcher).is_some_and(|state| !state.ordered) {
            race::begin_keeping_order(rt, launcher);
        }
    }
}

pub(crate) fn on_changed_launcher(rt: &mut Runtime<impl Host>, task: TaskId, old: Option<Ticket>) {
    let owned = &rt.owner[&task];
    let Some((below, new)) = owned.debug.record.as_ref().map(|state| (state.hold.below, owned.launcher))
    else {
        return;
    };
    shift_child(rt, old, below, Pace::Normal);
    shift_child(rt, new, Pace::Normal, below);
    rt.agent.unsettled.push_back(Timed::Task(task));
}

pub(crate) fn hear_pace(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    id: ObjectId,
    pace: Paced,
    lag: Option<History>,
) {
    // Only the peer that is to send a value speaks for it. An adoption may have given the ref another source.
    let has_other_source = |object: &Object| object.task.is_none() && object.asked != Some(from);
    if JobId::with_result(id).is_none() && rt.objects.get(&id).is_some_and(has_other_source) {
        return;
    }
    match JobId::with_result(id) {
        Some(_) => credit::hear_jobs_lag(rt, from, id, lag),
        None => lag.into_iter().for_each(|lag| credit::hear_lenders_lag(rt, from, id, lag)),
    }
    take_pace(rt, from, id, pace);
    if let Some(watch) = existing_watch(rt, id) {
        watch.paced_by = Some(from);
    }
}

/// A result has a new source. A hold ends only on a source's word, so it lasts until this one has spoken.
pub(crate) fn ask_if_held(rt: &mut Runtime<impl Host>, source: PeerId, id: ObjectId) {
    if existing_watch(rt, id).is_some_and(|watch| std::mem::take(&mut watch.was_lost_while_held)) {
        presume_held(rt, id);
    }
    if object_pace(rt, id) != Pace::Normal {
        tell_agent(rt, source, AgentMessage::AskPace(id));
    }
}

pub(crate) fn answer_pace(rt: &mut Runtime<impl Host>, asker: PeerId, id: ObjectId) {
    match JobId::with_result(id) {
        Some(job) => tell_job_pace(rt, job, asker),
        None => credit::tell_pace(rt, asker, id, paced(rt, id)),
    }
}

pub(crate) fn take_pace(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId, pace: Paced) {
    let Some(task) = rt.objects.get(&id).and_then(|object| object.task) else {
        return set_object_pace(rt, id, pace);
    };
    // Only its maker speaks for an inherited task. The ref can come round to us again, and its pace with it.
    let owned = rt.owner.get(&task).filter(|owned| owned.state == OwnedState::Inherited(from));
    if owned.is_some_and(|owned| owned.debug.record.is_some() || pace.pace != Pace::Normal) {
        change_task(rt, task, |state| state.reported = Hold::new(pace.pace, pace));
    }
}

pub(crate) fn object_pace(rt: &Runtime<impl Host>, id: ObjectId) -> Pace {
    paced(rt, id).pace
}

pub(crate) fn paced(rt: &Runtime<impl Host>, id: ObjectId) -> Paced {
    credit::result_time(rt, id).map(|it| Paced::new(it.clock.pace, it.held_by)).unwrap_or_default()
}

/// Holds a result until its source has spoken.
pub(crate) fn presume_held(rt: &mut Runtime<impl Host>, id: ObjectId) {
    set_object_pace(rt, id, paced(rt, id).max(Pace::Stopped.into()));
}

/// Whether the timers that wait for a result stand still. `None` unless it is pending.
pub fn is_result_held(rt: &Runtime<impl Host>, id: ObjectId) -> Option<bool> {
    rt.objects.is_pending(id).then(|| stands_still(object_pace(rt, id)))
}

/// Whether an attempt's timeout stands still. `None` unless it works for an owner.
pub fn is_attempt_held(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<bool> {
    let state = attempt_state(rt, ticket).filter(|it| rt.executor.is_working(ticket) && !it.orphan)?;
    Some(stands_still(state.timer.pace))
}

pub(crate) fn set_object_pace(rt: &mut Runtime<impl Host>, id: ObjectId, pace: Paced) {
    let old = paced(rt, id);
    let Some(object) = rt.objects.debug_mut(id).filter(|object| object.outcome.is_none() && old != pace)
    else {
        return;
    };
    let time = &mut object.debug.watch_mut().time;
    time.clock.set_pace(pace.pace, rt.now);
    time.held_by = pace.trail;
    let waiters = object.waiters.to_vec();
    for waiter in waiters {
        shift_waiter(rt, id, waiter, old, pace);
    }
}

#[cold]
pub(crate) fn on_new_waiter(rt: &mut Runtime<impl Host>, id: ObjectId, waiter: Waiter) {
    shift_waiter(rt, id, waiter, Paced::default(), paced(rt, id));
    match waiter {
        Waiter::Request(key) if rt.requests.get(&key).is_some_and(|it| !it.blocks) => {
            let by = rt.requests[&key].by;
            race::note_poll(rt, by, id);
            actors::release::on_poll(rt, by, id)
        }
        Waiter::Request(key) if credit::is_late(rt, id) => {
            race::hold_late_await(rt, key, id);
            rt.agent.unsettled.push_back(Timed::Request(key))
        }
        Waiter::Task(task) if credit::is_late(rt, id) => {
            shift_argument(rt, task, Paced::default(), Paced::default())
        }
        Waiter::Gathering(key) => race::gather_from_behind(rt, key, id),
        _ => {}
    }
    if let Some(peer) = waiter.peer() {
        follow::on_sent_value(rt, id, peer);
    }
}

/// Its submitter no longer waits for any pause behind its arguments.
pub(crate) fn on_withdrawing_submit(rt: &mut Runtime<impl Host>, key: u64) {
    for id in Vec::from_iter(rt.gatherings[&key].awaited()) {
        shift_waiter(rt, id, Waiter::Gathering(key), paced(rt, id), Paced::default());
    }
}

#[cold]
pub(crate) fn on_resolved(rt: &mut Runtime<impl Host>, id: ObjectId, waiters: &[Waiter]) {
    deadlines::date_if_missed(rt, id);
    let (old, is_lost) = (paced(rt, id), rt.objects.outcome(id).is_some_and(is_lost));
    let Some(watch) = rt.objects.debug_mut(id).map(|object| object.debug.watch_mut()) else { return };
    let was_late = watch.time.clock.is_late(rt.now);
    watch.time.end(rt.now, rt.timers.unread_for(rt.now), is_lost);
    watch.was_lost_while_held = is_lost && stands_still(old.pace);
    if let Some(token) = watch.token {
        report_waiting(rt, token, None, "a reader of the result, which is ready".into());
        follow::report_if_produced(rt, token);
    }
    if was_late {
        credit::tell_borrowers_lag(rt, id, waiters);
    }
    for &waiter in waiters.iter().filter(|waiter| waiter.peer().is_none()) {
        shift_waiter(rt, id, waiter, old, Paced::default());
    }
}

pub(crate) fn shift_waiter(
    rt: &mut Runtime<impl Host>,
    id: ObjectId,
    waiter: Waiter,
    from: Paced,
    to: Paced,
) {
    if from == to {
        return;
    }
    match waiter {
        Waiter::Request(key) => {
            if let Some(request) = rt.requests.debug_mut(key).filter(|request| request.blocks) {
                request.debug.record.get_or_insert_default().objects.shift(from, to);
                rt.agent.unsettled.push_back(Timed::Request(key));
            }
        }
        Waiter::Task(task) => shift_argument(rt, task, from, to),
        Waiter::Borrower(peer) | Waiter::LaterOwner(peer) => credit::tell_pace(rt, peer, id, to),
        Waiter::Job(job) => tell_job_watchers(rt, job, to),
        Waiter::Gathering(gathering) => {
            match rt.gatherings.get(&gathering).map(|gathering| &gathering.purpose) {
                Some(&Purpose::Finish { job, .. }) => credit::jobs::shift_gathered(rt, job, from, to),
                Some(&Purpose::Submit { by, .. }) => shift_wait(rt, by, false, from, to),
                None => {}
            }
        }
        Waiter::Attempt(_) | Waiter::Parked(_) | Waiter::Agent => {}
    }
}

fn shift_argument(rt: &mut Runtime<impl Host>, task: TaskId, from: Paced, to: Paced) {
    let mut is_timed = true;
    change_task(rt, task, |state| {
        state.arguments.shift(from, to);
        is_timed = std::mem::replace(&mut state.times_arguments, true);
    });
    if !is_timed {
        credit::time_arguments(rt, task);
    }
}

pub(crate) fn tell_job_watchers(rt: &mut Runtime<impl Host>, job: JobId, pace: Paced) {
    let Some(running) = rt.saved.running(job) else { return };
    let watchers = running.watchers.clone();
    rt.saved.debug_mut(job).into_iter().for_each(|its| its.told = pace);
    watchers.into_iter().for_each(|watcher| tell_job_pace(rt, job, watcher));
}

pub(crate) fn on_new_job_watcher(rt: &mut Runtime<impl Host>, job: JobId, watcher: PeerId) {
    let is_late = credit::jobs::history_of_job(rt, job).is_some_and(|it| it.lag > NEGLIGIBLE);
    if rt.saved.running(job).is_some_and(|running| is_late || running.debug.told.pace != Pace::Normal) {
        tell_job_pace(rt, job, watcher);
    }
}

fn tell_job_pace(rt: &mut Runtime<impl Host>, job: JobId, watcher: PeerId) {
    if let Some(pace) = rt.saved.running(job).map(|running| running.debug.told) {
        let lag = credit::jobs::history_of_job(rt, job);
        tell_agent(rt, watcher, AgentMessage::Pace { object: job.result(), pace, lag });
    }
}

/// A job that was submitted as marked work counts as held until its owner, who may be silent, says otherwise.
pub(crate) fn on_watching_job(rt: &mut Runtime<impl Host>, job: JobId, node: Option<PeerId>) {
    if rt.agent.unheard.contains_key(&job)
        || rt.agent.sessions.values().any(|subscription| subscription.submitted.contains(&job))
    {
        presume_held(rt, job.result());
    }
    if let Some(node) = node.filter(|_| object_pace(rt, job.result()) != Pace::Normal) {
        tell_agent(rt, node, AgentMessage::AskPace(job.result()));
    }
}

fn settle_request(rt: &mut Runtime<impl Host>, key: u64) {
    race::order_late_request(rt, key);
    let Some(request) = rt.requests.debug_mut(key) else { return };
    let Some(state) = &mut request.debug.record else { return };
    let pace = state.objects.slowest();
    let old = std::mem::replace(&mut state.told, pace);
    state.timer.set_pace(pace.pace, Alarm::Request(key), &mut rt.timers, rt.now);
    let (by, aside, keeps_order) = (request.by, request.aside, request.debug.keeps_order());
    race::note_timeout(rt, key);
    shift_wait(rt, by, aside, old, pace);
    if (old.pace == Pace::Paused) != (pace.pace == Pace::Paused) {
        race::tell_client_of_hold(rt, key, pace.pace == Pace::Paused);
    }
    if keeps_order {
        requests::try_finish(rt, key);
    }
}

#[inline]
pub(crate) fn on_closed_request(rt: &mut Runtime<impl Host>, key: u64, request: &Request) {
    if let Some(state) = &request.debug.record {
        shift_wait(rt, request.by, request.aside, state.told, Paced::default());
        race::catch_up(rt, key, request);
    }
}

fn shift_wait(rt: &mut Runtime<impl Host>, by: Ticket, aside: bool, from: Paced, to: Paced) {
    if from == to {
        return;
    }
    if by != Ticket::CLIENT {
        rt.room.held_waits += u32::from(stands_still(to.pace));
        rt.room.held_waits -= u32::from(stands_still(from.pace));
    }
    change_attempt(rt, by, |state| {
        state.waits.shift(from, to);
        if !aside {
            state.time.blocked.shift(from, to);
        }
    });
}
