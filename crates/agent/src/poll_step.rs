//! Letting a step go first, where an ordered `wait` at any depth would keep it from landing until a pause ends.
//!
//! While a step is under way, its session sends round after round of a search down the step's held waits, as in
//! deadlock detection. A round leaves nothing behind, so nothing is to be undone when the step ends.
//!
//! A round may have lain in a frozen node's socket. So a wait that it finds gives way only once the session has said,
//! just now, that the step is still under way. Nothing else lets a step decide a race.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Notice, Pace, ReaderSearch, Round, StepId, Token};
use hopstep_protocol::limits::ASSURANCE;
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::owner::OwnedState;
use hopstep_runtime::view::requests;
use hopstep_runtime::view::requests::Goal;
use rustc_hash::FxHashSet;

use crate::runtime::{Attempt, Host};
use crate::send::{notify, route_to, tell_agent};
use crate::state::{AttemptRecord, RequestRecord, attempt_state, attempts_where, route_of, tasks_where};
use crate::{follow, subscriptions};

pub(crate) fn poll_step(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    step: StepId,
    follows: bool,
    number: u64,
) {
    let round = Round { token: Token { route: route_to(rt, session), step }, number };
    if follows {
        for object in rt.agent.followed.get(&(session, step)).cloned().unwrap_or_default() {
            if rt.objects.is_pending(object) {
                poll_object(rt, object, round);
            } else {
                search_for_reader(rt, ReaderSearch { object, round, peers: vec![rt.me], next: 0 });
            }
        }
        return;
    }
    // A step from elsewhere stops an attempt where it is, so no wait of that attempt is in its way.
    let takes_it = |state: &AttemptRecord| state.step == Some(step) && !state.awaits_landing;
    for ticket in attempts_where(rt, |state| state.is_marked_by(session) && takes_it(state)) {
        poll_attempt(rt, ticket, round);
    }
    for task in tasks_where(rt, |owned| owned.debug.token().is_some_and(|token| token.step == step)) {
        poll_arguments(rt, task, round);
    }
}

pub(crate) fn poll_object(rt: &mut Runtime<impl Host>, id: ObjectId, round: Round) {
    if let Some(job) = JobId::with_result(id).filter(|job| rt.saved.running(*job).is_some()) {
        let tops = tasks_where(rt, |owned| owned.spec.job == job && owned.launcher.is_none());
        let results: Vec<_> = tops.iter().flat_map(|task| rt.owner[task].spec.call.results()).collect();
        return results.into_iter().filter(|top| *top != id).for_each(|top| poll_object(rt, top, round));
    }
    let Some(object) = rt.objects.debug_mut(id).filter(|object| object.outcome.is_none()) else {
        return;
    };
    let Some(watch) = object.debug.watch.as_mut().filter(|it| it.time.clock.pace >= Pace::Stopped) else {
        return;
    };
    if watch.polled.replace(round.number) == Some(round.number) {
        return;
    }
    let (producer, source) = (object.task, watch.paced_by);
    let onward = AgentMessage::PollObject { object: id, round };
    match producer.and_then(|task| Some((task, rt.owner.get(&task)?.state))) {
        Some((task, OwnedState::Sent(executor))) => {
            tell_agent(rt, executor, AgentMessage::PollAttempt { task, round })
        }
        Some((_, OwnedState::Inherited(maker))) => tell_agent(rt, maker, onward),
        Some((task, _)) => poll_arguments(rt, task, round),
        None => source.into_iter().for_each(|peer| tell_agent(rt, peer, onward.clone())),
    }
}

/// Through the inbox, as a chain of arguments can be very long.
fn poll_arguments(rt: &mut Runtime<impl Host>, task: TaskId, round: Round) {
    for object in rt.owner[&task].spec.call.deps.clone() {
        tell_agent(rt, rt.me, AgentMessage::PollObject { object, round });
    }
}

pub(crate) fn poll_producer(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId, round: Round) {
    if let Some(ticket) = rt.executor.ticket_of(owner, task) {
        poll_attempt(rt, ticket, round);
    }
}

fn held_requests(rt: &Runtime<impl Host>, by: Ticket) -> impl Iterator<Item = u64> + '_ {
    let is_stopped = attempt_state(rt, by).is_some_and(|state| state.time.clock.pace >= Pace::Stopped);
    let is_held = move |state: &RequestRecord| {
        state.timer.pace >= Pace::Stopped || is_stopped && state.order.is_some_and(|it| it.is_queued())
    };
    rt.requests
        .iter()
        .filter(move |(_, it)| it.by == by && it.debug.record.as_deref().is_some_and(is_held))
        .map(|(key, _)| *key)
}

fn poll_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket, round: Round) {
    for key in held_requests(rt, ticket).collect::<Vec<_>>() {
        let Some(request) = rt.requests.get(&key) else { continue };
        if matches!(request.goal, Goal::Ready { count, ready } if ready >= count) {
            let Token { route, step } = round.token;
            subscriptions::learn_route(rt, route);
            notify(rt, route.session, Notice::Stuck { step, request: key, asked_at: rt.now });
        } else {
            request.objects.clone().into_iter().for_each(|object| poll_object(rt, object, round));
        }
    }
}

pub(crate) fn let_step_go_first(rt: &mut Runtime<impl Host>, key: u64, asked_at: Duration) {
    if rt.now < asked_at.saturating_add(ASSURANCE) {
        set_polled(rt, key, true);
        requests::try_finish(rt, key);
        set_polled(rt, key, false);
    }
}

fn set_polled(rt: &mut Runtime<impl Host>, key: u64, polled: bool) {
    if let Some(state) = rt.requests.debug_mut(key).and_then(|request| request.debug.record.as_mut()) {
        state.polled = polled;
    }
}

/// Whether one of these is the ref, or leads to a value with it inside.
fn leads_to(rt: &Runtime<impl Host>, refs: impl Iterator<Item = ObjectId>, id: ObjectId) -> bool {
    let (mut unvisited, mut seen) = (Vec::from_iter(refs), FxHashSet::default());
    while let Some(other) = unvisited.pop().filter(|_| !seen.contains(&id)) {
        if seen.insert(other) {
            unvisited.extend(rt.objects.outcome(other).into_iter().flat_map(Outcome::refs));
        }
    }
    seen.contains(&id)
}

/// A shared worker's refs are those of all its tasks. Each task has only what it was given or has made.
fn may_keep(rt: &Runtime<impl Host>, ticket: Ticket, attempt: &Attempt, id: ObjectId) -> bool {
    let Some(worker) = attempt.worker().and_then(|worker| rt.workers.get(&worker)) else {
        return false;
    };
    let granted = || worker.grants.keys().copied();
    let made = granted().filter(|id| rt.objects.get(id).is_some_and(|it| it.maker == Some(ticket)));
    let is_own = || leads_to(rt, made.chain(attempt.given_refs()), id);
    leads_to(rt, granted(), id) && (ticket == Ticket::CLIENT || !worker.profile.is_shared || is_own())
}

/// The attempts and the unsent tasks here that have the ref, and so may come to read it.
fn holders(rt: &Runtime<impl Host>, id: ObjectId) -> (Vec<Ticket>, Vec<TaskId>) {
    let maker = rt.objects.get(&id).and_then(|object| object.maker);
    let has_it = |ticket: Ticket, attempt: &Attempt| {
        let was_given = attempt.debug.record.as_ref().is_some_and(|state| state.refs.is_new_name(id));
        was_given
            || (maker == Some(ticket) || attempt.debug.marker().is_some())
                && may_keep(rt, ticket, attempt, id)
            || attempt.spec.call.refs().any(|other| other == id)
    };
    // No step lands in a client that is not under `hopstep debug`.
    let can_land = |ticket| {
        rt.executor.is_working(ticket) && (ticket != Ticket::CLIENT || route_of(rt, ticket).is_some())
    };
    let attempts = rt.executor.iter().filter(|(ticket, it)| has_it(**ticket, it) && can_land(**ticket));
    let tasks = tasks_where(rt, |it| it.peer().is_none() && it.spec.call.refs().any(|other| other == id));
    (attempts.map(|(ticket, _)| *ticket).collect(), tasks)
}

/// A followed result that is ready is stuck only if all who have it are, so the search visits each peer in turn.
pub(crate) fn search_for_reader(rt: &mut Runtime<impl Host>, mut search: ReaderSearch) {
    let (object, round) = (search.object, search.round);
    let (attempts, tasks) = holders(rt, object);
    let is_free = |ticket: &Ticket| {
        !rt.executor[ticket].debug.is_paused() && held_requests(rt, *ticket).next().is_none()
    };
    let is_held = |task: &TaskId| {
        rt.owner[task].debug.record.as_ref().is_some_and(|it| it.hold.result >= Pace::Stopped)
    };
    if attempts.iter().any(is_free) || !tasks.iter().all(is_held) {
        return;
    }
    let borrowers = follow::borrowers(rt, object).into_iter().filter(|peer| !search.peers.contains(peer));
    search.peers.extend(borrowers.collect::<Vec<_>>());
    search.next = search.next.saturating_add(1);
    match search.peers.get(search.next as usize) {
        Some(&peer) => tell_agent(rt, peer, AgentMessage::FindReader(search)),
        None => {
            for peer in search.peers {
                tell_agent(rt, peer, AgentMessage::PollHolders { object, round });
            }
        }
    }
}

pub(crate) fn poll_holders(rt: &mut Runtime<impl Host>, object: ObjectId, round: Round) {
    let (attempts, tasks) = holders(rt, object);
    tasks.into_iter().for_each(|task| poll_arguments(rt, task, round));
    attempts.into_iter().for_each(|ticket| poll_attempt(rt, ticket, round));
}
