//! Stopping a chosen task: a child that `into` has picked, an earlier child, or a task named by its id.

use hopstep_protocol::debug::{
    Access, AgentMessage, Halt, Marker, Reason, SessionRoute, StepError, StepId, ToTracer, Token,
};
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, PeerId, Spec, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::owner::OwnedState;
use hopstep_runtime::view::{executor, owner};

use crate::adoption::twin_jobs;
use crate::runtime::Host;
use crate::send::{fail_step, report_waiting, route_to, tell_agent, tell_tracer};
use crate::state::{TaskRecord, attempt_state, attempts_where, change_attempt, change_task, route_of};
use crate::steps::fence::Release;
use crate::steps::{fence, job_steps, stops};
use crate::{actors, marking, subscriptions};

/// Why a step cannot have its target.
pub(crate) type Refusal = (StepError, String);

pub(crate) fn too_late(why: impl Into<String>) -> Option<Refusal> {
    Some((StepError::TaskFinished, why.into()))
}

/// For a step that its session has ordered here, so that its credential is known.
fn begin_token(rt: &Runtime<impl Host>, route: SessionRoute, step: StepId) -> Token {
    let access = rt.host.identity(route.session).map_or(Access::Nobody, |it| Access::of(&it));
    Token { route, step, access }
}

/// The checks of role and of actors, for a task that a step has come to. What its session has marked has passed them.
pub(crate) fn forbids(token: Token, spec: &Spec, marked_by: Option<PeerId>) -> Option<Refusal> {
    let (task, user) = (spec.call.task, &spec.call.options.tenant.user);
    if spec.call.options.tenant.is_for_actor && marked_by != Some(token.route.session) {
        return Some(actors::never_stops(&format!("task {task} is an actor's work, and")));
    }
    let is_allowed = marked_by == Some(token.route.session) || token.access.covers(user);
    let why = || format!("task {task} is {user}'s, and stopping others' tasks needs the oncall role");
    (!is_allowed).then(|| (StepError::Forbidden, why()))
}

pub(crate) fn free_launches(rt: &mut Runtime<impl Host>, ticket: Ticket, chosen: Option<(TaskId, StepId)>) {
    // The step may have ended while its tracer's word was on the way.
    let chosen =
        chosen.filter(|it| attempt_state(rt, ticket).is_some_and(|state| state.landings.contains(&it.1)));
    if let (Some((task, step)), Some(route)) = (chosen, route_of(rt, ticket)) {
        stops::forget_landing(rt, ticket, step);
        let halt = Halt { token: begin_token(rt, route, step), reason: Reason::Into, origin: None };
        match JobId(task).client() {
            Some(_) => halt_task(rt, task.result(0), halt),
            None => job_steps::halt_coming_job(rt, JobId(task), halt),
        }
    }
    let mut held = Vec::new();
    change_attempt(rt, ticket, |state| held = std::mem::take(&mut state.held_launches));
    held.into_iter().for_each(|task| open_gates(rt, task, |state| state.held = false));
}

/// Changes what keeps a task from being sent, and has it looked at again.
pub(crate) fn open_gates(rt: &mut Runtime<impl Host>, task: TaskId, change: impl FnOnce(&mut TaskRecord)) {
    let Some(owned) = rt.owner.get(&task) else { return };
    let gated = owned.debug.record.as_ref().is_some_and(|state| state.is_gated());
    if gated && owned.state == OwnedState::Ready {
        rt.owner.unblock(task);
    }
    change_task(rt, task, change);
}

/// Records that a paused thread waits for `Armed`, and gives its step.
pub(crate) fn begin_arming(rt: &mut Runtime<impl Host>, ticket: Ticket, step: StepId) -> Option<Token> {
    let (route, worker) = (route_of(rt, ticket)?, rt.executor.get(&ticket)?.worker()?);
    rt.agent.arming.insert((route.session, step), worker);
    stops::forget_landing(rt, ticket, step);
    Some(begin_token(rt, route, step))
}

pub(crate) fn take_armed(rt: &mut Runtime<impl Host>, token: Token, refusal: Option<Refusal>) {
    match refusal {
        None => fence::pass_fence(rt, token.route.session, Release::Armed(token.step)),
        Some((error, why)) => {
            fail_step(rt, token, error, why);
            tell_armed(rt, token.route.session, token.step, false);
        }
    }
}

pub(crate) fn tell_armed(rt: &mut Runtime<impl Host>, session: PeerId, step: StepId, success: bool) {
    if let Some(worker) = rt.agent.arming.remove(&(session, step)) {
        tell_tracer(rt, worker, ToTracer::Armed { step, success });
    }
}

pub(crate) fn stop_child(rt: &mut Runtime<impl Host>, ticket: Ticket, step: StepId, child: ObjectId) {
    if let Some(token) = begin_arming(rt, ticket, step) {
        halt_task(rt, child, Halt { token, reason: Reason::Into, origin: Some(rt.me) });
    }
}

pub(crate) fn pause_task(rt: &mut Runtime<impl Host>, session: PeerId, task: TaskId, step: StepId) {
    let halt =
        Halt { token: begin_token(rt, route_to(rt, session), step), reason: Reason::Pause, origin: None };
    let marked = attempts_where(rt, |state| state.is_marked_by(session));
    let running = marked
        .into_iter()
        .find(|ticket| rt.executor[ticket].spec.call.task == task && rt.executor.is_working(*ticket));
    match (running, rt.owner.get(&task)) {
        (Some(ticket), _) => halt_here(rt, ticket, halt),
        (None, Some(owned)) if owned.debug.session() != Some(session) => {
            fail_step(rt, halt.token, StepError::Invalid, "this session has not attached to the task's job");
        }
        (None, _) => halt_task(rt, task.result(0), halt),
    }
}

fn answer_halt(rt: &mut Runtime<impl Host>, halt: Halt, refusal: Option<Refusal>) {
    match (halt.origin, refusal) {
        (Some(origin), refusal) => tell_agent(rt, origin, AgentMessage::Armed { token: halt.token, refusal }),
        (None, Some((error, why))) => fail_step(rt, halt.token, error, why),
        (None, None) => {}
    }
}

pub(crate) fn halt_task(rt: &mut Runtime<impl Host>, id: ObjectId, halt: Halt) {
    let token = halt.token;
    let task = rt.objects.get(&id).and_then(|object| object.task).unwrap_or(id.0);
    if let Some(refusal) = rt.owner.get(&task).and_then(|it| forbids(token, &it.spec, it.debug.session())) {
        return answer_halt(rt, halt, Some(refusal));
    }
    if let Some(Outcome::Failed(Failure::ActorDied, why)) = rt.objects.outcome(id) {
        let error = match why.ends_with("another actor has its name") {
            true => (StepError::TaskFinished, format!("no constructor runs, as {why}")),
            false => (StepError::MachineLost, why.clone()),
        };
        return answer_halt(rt, halt, Some(error));
    }
    // A backup that has yet to be sent would be marked, and stop while the original runs.
    if rt.owner.get(&task).is_some_and(|it| matches!(it.state, OwnedState::Needs(_) | OwnedState::Ready)) {
        owner::withdraw_backup(rt, task);
    }
    let object = rt.objects.get(&id);
    let onward = match rt.owner.get(&task).map(|owned| owned.state) {
        Some(OwnedState::Sent(executor)) => {
            Some((executor, AgentMessage::HaltAttempt { task, halt: halt.clone() }))
        }
        Some(OwnedState::Inherited(maker)) => {
            Some((maker, AgentMessage::HaltTask { object: id, halt: halt.clone() }))
        }
        Some(OwnedState::Needs(_) | OwnedState::Ready) => None,
        None => match object.filter(|object| object.outcome.is_none() && object.owner != rt.me) {
            Some(object) => Some((object.owner, AgentMessage::HaltTask { object: id, halt: halt.clone() })),
            None => {
                return answer_halt(
                    rt,
                    halt,
                    too_late(format!(
                        "task {task} has already finished, or the ref came from put(): `back` opens a finished task's record"
                    )),
                );
            }
        },
    };
    if let Some((peer, message)) = onward {
        report_waiting(rt, token, Some(peer), format!("task {task} to stop on {}", rt.peers.name_of(peer)));
        return tell_agent(rt, peer, message);
    }
    halt_at_start(rt, task, halt);
}

/// For an owned task that has yet to be sent where it will run.
fn halt_at_start(rt: &mut Runtime<impl Host>, task: TaskId, halt: Halt) {
    let token = halt.token;
    match rt.owner[&task].debug.session() {
        Some(other) if other != token.route.session => {
            return answer_halt(rt, halt, too_late(format!("another session has task {task}")));
        }
        None if subscriptions::subscribe(rt, token.route) => {
            marking::mark_task(rt, task, Marker { unattached: true, ..Marker::new(token.route) })
        }
        None => {
            return answer_halt(rt, halt, too_late(format!("{} has lost touch with the session", rt.name)));
        }
        Some(_) => {}
    }
    displace(rt, rt.owner[&task].debug.token(), token);
    if let Some(marker) = rt.owner.debug_mut(task).and_then(|owned| owned.debug.marker_mut()) {
        (marker.step, marker.passive) = (Some(token.step), false);
        rt.agent.stepping.tasks.insert(task);
    }
    report_child(rt, task);
    answer_halt(rt, halt, None);
}

/// Tells the step that is to land in a task where the task has got to.
pub(crate) fn report_child(rt: &mut Runtime<impl Host>, task: TaskId) {
    let owned = &rt.owner[&task];
    if let Some(token) = owned.debug.token() {
        let what = progress_of(rt, task, "start");
        report_waiting(rt, token, owned.peer(), what);
    }
}

/// Words for waiting until an owned task does something.
pub(crate) fn progress_of(rt: &Runtime<impl Host>, task: TaskId, verb: &str) -> String {
    let owned = &rt.owner[&task];
    let function = rt.blobs.function_name(&owned.spec.call);
    match (owned.state, owned.peer()) {
        (OwnedState::Needs(_), _) => {
            format!("the arguments of {function} (task {task}), which other tasks have yet to produce")
        }
        (_, Some(peer)) => format!("{function} (task {task}) to {verb} on {}", rt.peers.name_of(peer)),
        (_, None) => format!("{function} (task {task}) to get a machine"),
    }
}

pub(crate) fn halt_attempt(rt: &mut Runtime<impl Host>, owner: PeerId, task: TaskId, halt: Halt) {
    match rt.executor.ticket_of(owner, task) {
        Some(ticket) => halt_here(rt, ticket, halt),
        // Its verdict is ahead of this on the way, so the owner will know what became of it.
        None => tell_agent(rt, owner, AgentMessage::HaltTask { object: task.result(0), halt }),
    }
}

/// The attempt moves to another node before it has begun, so a step that was to land in it goes along.
pub(crate) fn hand_back(rt: &mut Runtime<impl Host>, ticket: Ticket, route: SessionRoute, step: StepId) {
    let attempt = &rt.executor[&ticket];
    // The step passed the role check as it came here.
    let token = Token { route, step, access: Access::of_user(&attempt.spec.call.options.tenant.user) };
    tell_agent(rt, attempt.owner, AgentMessage::HandBack(attempt.known_as.0, token));
}

pub(crate) fn take_back(rt: &mut Runtime<impl Host>, executor: PeerId, task: TaskId, token: Token) {
    let halt = Halt { token, reason: Reason::Into, origin: None };
    if rt.owner.get(&task).is_some_and(|owned| owned.state == OwnedState::Sent(executor)) {
        owner::withdraw_backup(rt, task);
        halt_at_start(rt, task, halt);
    } else {
        halt_task(rt, task.result(0), halt);
    }
}

/// Its first pause lands every step that has come before it starts. After that, its tracer decides between them.
pub(crate) fn await_landing(rt: &mut Runtime<impl Host>, ticket: Ticket, token: Token) {
    change_attempt(rt, ticket, |state| {
        if let Some((Some(earlier), reason)) = state.entry.clone().filter(|it| it.0 != Some(token.step)) {
            state.also_at_entry.push((earlier, reason));
            state.landings.push(earlier);
        }
        (state.step, state.awaits_landing) = (Some(token.step), true);
        state.landings.push(token.step);
    });
}

fn displace(rt: &mut Runtime<impl Host>, earlier: Option<Token>, by: Token) {
    if let Some(earlier) = earlier.filter(|earlier| earlier.step != by.step) {
        fail_step(rt, earlier, StepError::Overtaken, "a later step is to stop the same task");
    }
}

fn halt_here(rt: &mut Runtime<impl Host>, ticket: Ticket, halt: Halt) {
    if let Some(refusal) = actors::refuses_call(rt, ticket, halt.token) {
        return answer_halt(rt, halt, Some(refusal));
    }
    let (Token { route, step, .. }, attempt) = (halt.token, &rt.executor[&ticket]);
    if let Some(refusal) = forbids(halt.token, &attempt.spec, attempt.debug.session()) {
        return answer_halt(rt, halt, Some(refusal));
    }
    if !marking::take_attempt(rt, ticket, route) {
        return answer_halt(rt, halt, too_late("another session has the task"));
    }
    await_landing(rt, ticket, halt.token);
    stop_soonest(rt, ticket, step, halt.reason.clone());
    twin_jobs::review_attempt(rt, ticket);
    answer_halt(rt, halt, None);
}

/// At its entry, or at its next line if it has started.
pub(crate) fn stop_soonest(rt: &mut Runtime<impl Host>, ticket: Ticket, step: StepId, reason: Reason) {
    if let Some(actor) = rt.executor[&ticket].spec.call.options.callee() {
        return actors::stop_call(rt, actor, ticket, step, reason);
    }
    let scheduled = !matches!(rt.executor[&ticket].state, executor::AttemptState::Preparing(_));
    if executor::unschedule(rt, ticket) {
        change_attempt(rt, ticket, |state| state.entry = Some((Some(step), reason)));
        if scheduled {
            executor::enqueue(rt, ticket, true);
        }
    } else {
        super::fence::pause_thread(rt, ticket, step, reason);
    }
}
