//! `catch`: taking the next matching tasks out of live traffic. The session counts, so exactly N are taken.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::actors::Part;
use hopstep_protocol::debug::{AgentMessage, Catch, KeptStack, Moment, Notice, Reason, StepId, ToTracer};
use hopstep_protocol::timing::KEEP_MATCH_FOR;
use hopstep_protocol::{JobId, PeerId, Role, Ticket, WorkerId};
use hopstep_runtime::view::executor;
use hopstep_runtime::{DebugAttempt, Runtime};

use crate::runtime::Host;
use crate::send::{cancel_alarm, notify, route_to, set_alarm, tell_agent, tell_tracer};
use crate::state::{attempt_state, attempts_where, change_attempt};
use crate::steps::fence;
use crate::{Alarm, marking, subscriptions};

pub struct Catching {
    pub session: PeerId,
    catch: Catch,
    only: Option<Vec<JobId>>,
    /// The session has been told that its function is known here.
    is_seen: bool,
    /// The session has left a match unanswered, so nothing more is held for it until it speaks.
    is_suspended: bool,
    /// The session has been told that it has passed a task of another session's, and one while suspended.
    has_told: [bool; 2],
    /// Those that keep it until they are told of its end.
    workers: BTreeSet<WorkerId>,
}

pub(crate) fn set_catches(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    catches: Vec<(Catch, Option<Vec<JobId>>)>,
    lasts: Duration,
) {
    if rt.host.identity(session).is_none_or(|asker| asker.role < Role::Oncall) {
        return notify(
            rt,
            session,
            Notice::CatchRefused("catch needs a credential with the oncall role".into()),
        );
    }
    subscriptions::subscribe_at_rest(rt, session);
    let mut old: Vec<_> = rt.agent.catches.extract_if(.., |catching| catching.session == session).collect();
    let waits_for_failures = catches.iter().any(|(catch, _)| catch.moment == Moment::Raise);
    for (catch, only) in catches {
        let known = old.iter().position(|it| it.catch.id == catch.id).map(|index| old.remove(index));
        let mut catching = known.unwrap_or_else(|| {
            let serial = if catch.lives_in_workers() { rt.next_serial() } else { 0 };
            let (catch, workers) = (Catch { serial, ..catch }, BTreeSet::new());
            Catching {
                session,
                catch,
                only: None,
                is_seen: false,
                is_suspended: false,
                has_told: [false; 2],
                workers,
            }
        });
        if !catching.is_seen && rt.blobs.function_names().any(|name| *name == catching.catch.place) {
            catching.is_seen = true;
            notify(rt, session, Notice::CatchSeen(catching.catch.id));
        }
        rt.agent.catches.push(Catching { only, is_suspended: false, ..catching });
    }
    old.into_iter().for_each(|it| recall(rt, it.catch.serial, it.workers));
    if waits_for_failures {
        watch_running_attempts(rt);
    }
    cancel_alarm(rt, Alarm::Catches(session));
    set_alarm(rt, Alarm::Catches(session), lasts);
    super::slow::scan(rt);
}

pub(crate) fn shortest_limit(rt: &Runtime<impl Host>) -> Option<Duration> {
    rt.agent.catches.iter().filter_map(|it| it.catch.slower()).min()
}

fn recall(rt: &mut Runtime<impl Host>, serial: u64, workers: BTreeSet<WorkerId>) {
    for worker in workers {
        if rt.workers.get(&worker).is_some() {
            tell_tracer(rt, worker, ToTracer::Uncatch(serial));
        }
    }
}

pub(crate) fn drop_catches(rt: &mut Runtime<impl Host>, session: PeerId) {
    let ended: Vec<_> = rt.agent.catches.extract_if(.., |catching| catching.session == session).collect();
    ended.into_iter().for_each(|it| recall(rt, it.catch.serial, it.workers));
}

pub(crate) fn end_catches(rt: &mut Runtime<impl Host>, session: PeerId) {
    drop_catches(rt, session);
    cancel_alarm(rt, Alarm::Catches(session));
    for ticket in attempts_where(rt, |state| state.caught_by == Some(session)) {
        let_caught_go(rt, ticket);
    }
}

/// A task that has already started can still raise.
fn watch_running_attempts(rt: &mut Runtime<impl Host>) {
    let unmarked = rt.executor.iter().filter(|(_, attempt)| attempt.debug.lane().is_none());
    let mut running: Vec<_> = unmarked.filter_map(|(ticket, it)| Some((*ticket, it.worker()?))).collect();
    running.sort_unstable_by_key(|(ticket, _)| *ticket);
    for (ticket, worker) in running {
        let catches = catches_for(rt, ticket);
        if catches.iter().any(|(_, catch)| catch.moment == Moment::Raise) {
            tell_tracer(rt, worker, ToTracer::Watch { ticket, catches });
        }
    }
}

pub(crate) fn tests_for(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    ticket: Ticket,
) -> Vec<(PeerId, Catch)> {
    if rt.agent.catches.is_empty() {
        return Vec::new();
    }
    report_passes(rt, ticket);
    let mut tests = catches_for(rt, ticket);
    for (session, catch) in &tests {
        let own = rt.agent.catches.iter_mut().find(|it| (it.session, it.catch.id) == (*session, catch.id));
        let Some(own) = own else { continue };
        if catch.lives_in_workers() && own.workers.insert(worker) {
            own.workers.retain(|worker| rt.workers.get(worker).is_some());
        }
        if (catch.is_bare_name() || catch.slower().is_some()) && !std::mem::replace(&mut own.is_seen, true) {
            notify(rt, *session, Notice::CatchSeen(catch.id));
        }
    }
    tests.retain(|(_, catch)| catch.slower().is_none());
    tests
}

/// For an attempt that is about to start: tells of the catches that would have tested it, and cannot.
pub(crate) fn report_passes(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let (holder, task) = (rt.executor[&ticket].debug.session(), rt.executor[&ticket].spec.call.task);
    for index in 0..rt.agent.catches.len() {
        let Catching { session, ref catch, is_suspended, has_told, .. } = rt.agent.catches[index];
        let (id, is_anothers) = (catch.id, holder.is_some_and(|it| it != session));
        let (reason, why) = match is_anothers {
            true => (0, "another session is debugging them"),
            false => (1, "the session has been out of touch with a node"),
        };
        if (is_anothers || is_suspended)
            && !has_told[reason]
            && function_of(rt, ticket).is_some_and(|it| catch.may_name(it))
        {
            rt.agent.catches[index].has_told[reason] = true;
            notify(rt, session, Notice::CatchPassed(id, Some(task), why.into()));
        }
    }
}

fn function_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<&str> {
    let call = &rt.executor[&ticket].spec.call;
    match call.options.actor() {
        Some(Part::Life(_)) => None,
        Some(Part::Method(_)) => Some(crate::actors::bare_method_name(call)),
        None => Some(rt.blobs.function_name(call)),
    }
}

/// The catches that may yet take this attempt.
pub(crate) fn catches_for(rt: &Runtime<impl Host>, ticket: Ticket) -> Vec<(PeerId, Catch)> {
    let (attempt, Some(function)) = (&rt.executor[&ticket], function_of(rt, ticket)) else {
        return Vec::new();
    };
    // An actor's other callers would wait behind a stop.
    let may_stop = |session| {
        !attempt.spec.call.options.tenant.is_for_actor
            && !rt.agent.limits.is_detached(session, attempt.spec.job)
    };
    let is_harmless = |it: &&Catching| it.catch.keeps.is_some() || may_stop(it.session);
    let free_for = |session| attempt.debug.session().is_none_or(|holder| holder == session);
    let covers = |it: &&Catching| it.only.as_ref().is_none_or(|jobs| jobs.contains(&attempt.spec.job));
    let matched = attempt_state(rt, ticket).map_or(&[][..], |state| &state.matched);
    let is_new = |it: &&Catching| !it.is_suspended && !matched.contains(&(it.session, it.catch.id));
    let relevant = rt.agent.catches.iter().filter(|it| it.catch.may_name(function) && free_for(it.session));
    let is_due = |it: &&Catching| it.catch.keeps != Some(0) && it.catch.samples(attempt.spec.call.task);
    let due = relevant.filter(is_harmless).filter(covers).filter(is_new).filter(is_due);
    due.map(|it| (it.session, it.catch.clone())).collect()
}

pub(crate) fn pass_on_snapshot(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    session: PeerId,
    stack: KeptStack,
) {
    let Some(spec) = rt.executor.get(&ticket).map(|it| &it.spec) else { return };
    let (job, task, labels) = (spec.job, spec.call.task, spec.call.options.labels().clone());
    let copies = rt
        .agent
        .catches
        .iter()
        .any(|it| (it.session, it.catch.id) == (session, stack.catch) && it.catch.copies);
    if copies {
        super::copying::copy(rt, ticket, session, stack.catch);
    } else if count_snapshot(rt, session, stack.catch) || stack.catch == Catch::OF_STEP {
        notify(rt, session, Notice::Snapshot { ticket, job, task, labels, stack: Box::new(stack) });
    }
}

/// False if the catch wants no more. A node counts too, so that production stops paying even if the session is silent.
pub(crate) fn count_snapshot(rt: &mut Runtime<impl Host>, session: PeerId, catch: u32) -> bool {
    let own = rt.agent.catches.iter_mut().find(|it| (it.session, it.catch.id) == (session, catch));
    let Some(Catching { catch: Catch { keeps: Some(left @ 1..), serial, .. }, workers, .. }) = own else {
        return false;
    };
    *left -= 1;
    if *left == 0 {
        let (serial, workers) = (*serial, std::mem::take(workers));
        recall(rt, serial, workers);
    }
    true
}

/// The attempt runs on while the session attaches to its job.
pub(crate) fn offer_running(rt: &mut Runtime<impl Host>, ticket: Ticket, session: PeerId, catch: u32) {
    if may_offer(rt, ticket, session, catch) {
        change_attempt(rt, ticket, |state| state.is_caught_running = true);
        offer_match(rt, ticket, session, catch);
    }
}

fn may_offer(rt: &Runtime<impl Host>, ticket: Ticket, session: PeerId, catch: u32) -> bool {
    rt.executor.is_working(ticket)
        && attempt_state(rt, ticket).is_none_or(|state| state.caught_by.is_none())
        && catches_for(rt, ticket).iter().any(|(its, it)| (*its, it.id) == (session, catch))
}

/// Unlike a match at its start, the attempt keeps its worker, where its frames are.
pub(crate) fn note_offered(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    ticket: Ticket,
    session: PeerId,
    catch: u32,
) {
    if !may_offer(rt, ticket, session, catch) || rt.executor[&ticket].worker() != Some(worker) {
        return tell_tracer(rt, worker, ToTracer::Take { ticket, take: false });
    }
    change_attempt(rt, ticket, |state| state.is_caught_running = false);
    executor::begin_wait(rt, ticket);
    offer_match(rt, ticket, session, catch);
}

pub(crate) fn note_matched(rt: &mut Runtime<impl Host>, ticket: Ticket, session: PeerId, catch: u32) {
    if !rt.executor.is_working(ticket) {
        return executor::remove_attempt(rt, ticket);
    }
    executor::leave_worker(rt, ticket);
    rt.executor.prepare_again(ticket);
    rt.executor.keep_place(ticket);
    offer_match(rt, ticket, session, catch);
}

fn offer_match(rt: &mut Runtime<impl Host>, ticket: Ticket, session: PeerId, catch: u32) {
    let spec = &rt.executor[&ticket].spec;
    let (job, task) = (spec.job, spec.call.task);
    change_attempt(rt, ticket, |state| {
        state.caught_by = Some(session);
        state.matched.push((session, catch));
    });
    if !rt.agent.catches.iter().any(|it| (it.session, it.catch.id) == (session, catch) && !it.is_suspended) {
        return let_caught_go(rt, ticket);
    }
    subscriptions::welcome(rt, session);
    notify(rt, session, Notice::Matched { ticket, catch, job, task });
    set_alarm(rt, Alarm::Untaken(ticket), KEEP_MATCH_FOR);
}

pub(crate) fn keep_match(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some_and(|state| state.caught_by == Some(session)) {
        cancel_alarm(rt, Alarm::Untaken(ticket));
        set_alarm(rt, Alarm::Untaken(ticket), KEEP_MATCH_FOR);
    }
}

pub(crate) fn take_caught(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket, take: bool) {
    if attempt_state(rt, ticket).is_none_or(|state| state.caught_by != Some(session)) {
        return;
    }
    let is_attached = rt.executor[&ticket].debug.session() == Some(session);
    if take && is_attached && marking::take_attempt(rt, ticket, route_to(rt, session)) {
        change_attempt(rt, ticket, |state| _ = state.entry.get_or_insert((None, Reason::Caught)));
    } else if take {
        report_untaken(rt, ticket, "another session has it");
    }
    let_caught_go(rt, ticket);
}

/// Production must not wait for a session that is out of reach.
pub(crate) fn give_up_on_taker(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let silent = attempt_state(rt, ticket).and_then(|state| state.caught_by);
    let its = rt.agent.catches.iter().filter(|it| Some(it.session) == silent);
    let its: Vec<_> = its.map(|it| (it.session, it.catch.id)).collect();
    change_attempt(rt, ticket, |state| state.matched.extend(its));
    let is_news =
        |session: &PeerId| rt.agent.catches.iter().any(|it| it.session == *session && !it.is_suspended);
    if let Some(session) = silent.filter(is_news) {
        // Or each node would hold a task of its own to find that out.
        for node in rt.peers.live.keys().copied().collect::<Vec<_>>() {
            tell_agent(rt, node, AgentMessage::Unanswered(session));
        }
    }
    report_untaken(rt, ticket, "the session did not answer in time");
    let_caught_go(rt, ticket);
}

/// A session that is in touch with this node answers at once, which resumes them.
pub(crate) fn suspend_catches(rt: &mut Runtime<impl Host>, session: PeerId) {
    let its = rt.agent.catches.iter_mut().filter(|it| it.session == session && !it.is_suspended);
    let mut is_news = false;
    its.for_each(|it| (it.is_suspended, is_news) = (true, true));
    if is_news {
        let nonce = rt.next_serial();
        notify(rt, session, Notice::Unsure(nonce));
    }
}

pub(crate) fn resume_catches(rt: &mut Runtime<impl Host>, session: PeerId) {
    rt.agent.catches.iter_mut().filter(|it| it.session == session).for_each(|it| it.is_suspended = false);
}

/// The session ignores this if the task has stopped.
pub(crate) fn report_untaken(rt: &mut Runtime<impl Host>, ticket: Ticket, why: &str) {
    let Some(state) = attempt_state(rt, ticket).filter(|state| !state.matched.is_empty()) else {
        return;
    };
    let attempt = &rt.executor[&ticket];
    if let Some(session) = state.caught_by.or(attempt.debug.lane()) {
        notify(rt, session, Notice::Untaken(attempt.spec.call.task, why.into()));
    }
}

fn let_caught_go(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    cancel_alarm(rt, Alarm::Untaken(ticket));
    if attempt_state(rt, ticket).is_some_and(|state| state.caught_by.is_some()) {
        change_attempt(rt, ticket, |state| state.caught_by = None);
        if attempt_state(rt, ticket).is_some_and(|state| state.is_caught_running) {
            if rt.executor[&ticket].debug.is_awaited() {
                // No session gives out this id, so the stop is no step's landing.
                fence::pause_thread(rt, ticket, StepId(0), Reason::Caught);
            }
            return;
        }
        match rt.executor[&ticket].worker() {
            Some(worker) => {
                let take = rt.executor[&ticket].debug.is_awaited();
                executor::end_wait(rt, ticket);
                tell_tracer(rt, worker, ToTracer::Take { ticket, take });
            }
            None => executor::prerequisite_ready(rt, ticket),
        }
    }
}
