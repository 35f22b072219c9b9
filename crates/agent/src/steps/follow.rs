//! `follow`: arming a result at its arbiter, which gives the step to exactly one reader.

use hopstep_protocol::debug::{AgentMessage, Progress, StepError, StepId, Token};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::view::objects::is_lost;
use hopstep_runtime::{Records, Runtime};

use crate::attach::recall;
use crate::attach::recall::Asker;
use crate::holds::reports;
use crate::holds::showing::Probe;
use crate::runtime::{Host, Object};
use crate::send::{fail_step, report, report_waiting, tell_agent};
use crate::state::{attempt_state, change_attempt};
use crate::steps::{halt, needs, stored};
use crate::{credit, subscriptions};

fn orphaned(rt: &Runtime<impl Host>, owner: PeerId) -> String {
    let node = rt.peers.name_of(owner);
    format!("the task's parent on {node} was lost, and no retry of it has taken the task over")
}

pub(crate) fn follow(rt: &mut Runtime<impl Host>, ticket: Ticket, step: StepId, object: Option<ObjectId>) {
    let Some(token) = halt::begin_arming(rt, ticket, step) else { return };
    if let Some(id) = object {
        return arm(rt, vec![id], token, rt.me);
    }
    let attempt = &rt.executor[&ticket];
    if ticket == Ticket::CLIENT {
        return halt::take_armed(rt, token, halt::too_late("the script has no result to follow"));
    }
    if attempt.spec.call.options.life().is_some() {
        let why = "outside its methods, an actor has no result of its own: name a ref to follow";
        return halt::take_armed(rt, token, Some((StepError::Invalid, why.into())));
    }
    if let Some(state) = attempt_state(rt, ticket).filter(|state| state.orphan) {
        let (error, why) = match state.cancelled {
            // No retry is to come, however long ago its caller was lost.
            true => {
                (StepError::TaskFinished, "the task was cancelled, and nobody will read its result".into())
            }
            false => (StepError::MachineLost, orphaned(rt, attempt.owner)),
        };
        fail_step(rt, token, error, why);
        return halt::tell_armed(rt, token.route.session, step, false);
    }
    follow_results(rt, ticket, token);
}

pub(crate) fn follow_call(rt: &mut Runtime<impl Host>, instance: Ticket, step: StepId, call: Ticket) {
    let Some(token) = halt::begin_arming(rt, instance, step) else { return };
    // The actor may end once it has answered, and the result is read all the same.
    change_attempt(rt, instance, |state| _ = state.step.take_if(|it| *it == step));
    match rt.executor.is_working(call) {
        true => follow_results(rt, call, token),
        false => {
            halt::take_armed(rt, token, halt::too_late("the call was cancelled, or its caller was lost"))
        }
    }
}

fn follow_results(rt: &mut Runtime<impl Host>, ticket: Ticket, token: Token) {
    let (attempt, step) = (&rt.executor[&ticket], token.step);
    let objects =
        (0..attempt.spec.call.options.returns).map(|index| attempt.known_as.0.result(index)).collect();
    let owner = attempt.owner;
    change_attempt(rt, ticket, |state| {
        // The step may have been cancelled, and a later one begun, before the tracer's word came.
        if state.awaits_landing || state.step.is_none_or(|current| current <= step) {
            state.step = Some(step);
        }
    });
    forward_arm(rt, owner, objects, token, rt.me);
}

fn forward_arm(
    rt: &mut Runtime<impl Host>,
    to: PeerId,
    objects: Vec<ObjectId>,
    token: Token,
    origin: PeerId,
) {
    report_waiting(rt, token, Some(to), format!("{}, which holds the result", rt.peers.name_of(to)));
    let has_value = objects.first().is_some_and(|id| rt.objects.outcome(*id).is_some());
    tell_agent(rt, to, AgentMessage::Arm { objects, token, origin, has_value });
}

pub(crate) fn take_arm(
    rt: &mut Runtime<impl Host>,
    objects: Vec<ObjectId>,
    token: Token,
    origin: PeerId,
    has_value: bool,
) {
    // An arbiter can lose its later owner, forget the result and borrow the ref again. The step would go round for ever.
    if has_value
        && objects.first().is_some_and(|id| rt.objects.is_pending(*id) && rt.objects.outcome(*id).is_none())
    {
        let refusal = halt::too_late("the result may have been read, on a machine that was lost");
        return tell_agent(rt, origin, AgentMessage::Armed { token, refusal });
    }
    // The user's code can drop a ref, but only the loss of its caller takes an unfinished task from its owner.
    let is_let_go = |id: &ObjectId| {
        !rt.owner.contains_key(&id.0) && rt.objects.get(id).is_none_or(|object| object.ref_count == 0)
    };
    if !has_value && !objects.is_empty() && objects.iter().all(is_let_go) {
        let refusal = Some((StepError::MachineLost, orphaned(rt, rt.me)));
        return tell_agent(rt, origin, AgentMessage::Armed { token, refusal });
    }
    arm(rt, objects, token, origin);
}

/// The next peer on the way to an object's arbiter.
fn nearer_the_arbiter(rt: &Runtime<impl Host>, object: &Object) -> Option<PeerId> {
    let next = match &object.outcome {
        Some(_) => object.debug.arbiter().or(object.debug.is_loose_copy.then_some(object.owner)),
        None if object.owner == rt.me => object.lender,
        None => Some(object.owner),
    };
    next.filter(|next| *next != rt.me)
}

pub(crate) fn arm(rt: &mut Runtime<impl Host>, mut objects: Vec<ObjectId>, token: Token, origin: PeerId) {
    objects.retain(|id| rt.objects.get(id).is_some_and(|object| object.ref_count > 0));
    if let Some(next) = objects.first().and_then(|id| nearer_the_arbiter(rt, &rt.objects[id])) {
        return forward_arm(rt, next, objects, token, origin);
    }
    let mut refusal = "the result's last ref has been dropped unread";
    objects.retain(|id| {
        let debug = &rt.objects[id].debug;
        refusal = match debug.watch.as_deref() {
            Some(watch) if watch.read => "the result has already been read",
            Some(watch) if watch.token.is_some() => "another step is following the result",
            _ if debug.handed_out || debug.is_loose_copy => {
                "the result may have already been read, as it was handed on before the attach"
            }
            _ => return true,
        };
        false
    });
    if objects
        .iter()
        .any(|id| rt.objects[id].debug.has_loose_copies || rt.objects[id].debug.loose_arguments > 0)
    {
        return recall::recall(rt, objects, rt.me, Asker::Step { token, origin });
    }
    let armed = !objects.is_empty() && subscriptions::subscribe(rt, token.route);
    if armed {
        set_tokens(rt, objects, token);
    }
    tell_agent(
        rt,
        origin,
        AgentMessage::Armed { token, refusal: halt::too_late(refusal).filter(|_| !armed) },
    );
}

pub(crate) fn set_tokens(rt: &mut Runtime<impl Host>, objects: Vec<ObjectId>, token: Token) {
    report(rt, token, Progress::Following(objects.clone()));
    report_waiting(rt, token, None, "a reader of the result, which is ready".into());
    let mut producer = None;
    for &id in &objects {
        let Some(object) = rt.objects.debug_mut(id) else { continue };
        let watch = object.debug.watch_mut();
        (watch.arbiter, watch.token) = (Some(rt.me), Some(token));
        producer = object.task;
        for peer in borrowers(rt, id) {
            on_sent_value(rt, id, peer);
        }
    }
    rt.agent.followed.entry((token.route.session, token.step)).or_default().extend(objects);
    report_if_produced(rt, token);
    producer.into_iter().for_each(|task| report_producer(rt, task));
    // The reader is most often the producer's parent, or another of its children.
    if let Some(parent) = producer.and_then(|task| rt.owner.get(&task)?.launcher) {
        reports::linger(rt, parent);
    }
}

pub(crate) fn report_if_produced(rt: &mut Runtime<impl Host>, token: Token) {
    let objects = rt.agent.followed.get(&(token.route.session, token.step));
    if let Some(objects) = objects.filter(|it| !it.iter().any(|id| rt.objects.is_pending(*id))).cloned() {
        // Whatever reads a lost ref ends before it can claim the read.
        if objects.iter().all(|id| rt.objects.outcome(*id).is_some_and(is_lost)) {
            let why = "the result was lost, or a retry has taken its task over";
            return fail_step(rt, token, StepError::MachineLost, why);
        }
        report(rt, token, Progress::Produced);
        needs::report_needs(rt, token.route.session, token.step, &objects);
    }
}

pub(crate) fn borrowers(rt: &Runtime<impl Host>, id: ObjectId) -> Vec<PeerId> {
    rt.objects.loans().iter().filter(|(_, loans)| loans.contains_key(&id)).map(|(peer, _)| *peer).collect()
}

pub(crate) fn tokens_on_results(rt: &Runtime<impl Host>, task: TaskId) -> Vec<Token> {
    let results = rt.owner.get(&task).into_iter().flat_map(|owned| owned.spec.call.results());
    let mut tokens: Vec<_> = results.filter_map(|id| rt.objects.get(&id)?.debug.token()).collect();
    tokens.dedup();
    tokens
}

/// Tells the steps that follow a task's results where the task is.
pub(crate) fn report_producer(rt: &mut Runtime<impl Host>, task: TaskId) {
    for token in tokens_on_results(rt, task) {
        report_waiting(rt, token, rt.owner[&task].peer(), halt::progress_of(rt, task, "finish"));
    }
}

pub(crate) fn has_followed_argument(rt: &Runtime<impl Host>, task: TaskId) -> bool {
    let is_followed = |id| rt.objects.get(id).is_some_and(|object| object.debug.token().is_some());
    rt.owner[&task].spec.call.deps.iter().any(is_followed)
}

pub(crate) fn warn_reader(rt: &mut Runtime<impl Host>, task: TaskId, node: PeerId) {
    if has_followed_argument(rt, task) {
        rt.agent.probes.push(Probe::ByReader { task, node });
    }
}

/// A peer that gets a followed result, or asks for it, may hold its reader.
pub(crate) fn on_sent_value(rt: &mut Runtime<impl Host>, id: ObjectId, to: PeerId) {
    if !rt.agent.is_dormant() {
        credit::tell_history(rt, to, id);
    }
    if rt.agent.followed.is_empty() {
        return;
    }
    if let Some(token) = rt.objects.get(&id).and_then(|object| object.debug.token()) {
        report_waiting(
            rt,
            token,
            Some(to),
            format!("a reader of the result, which is wanted on {}", rt.peers.name_of(to)),
        );
    }
}

pub(crate) fn unfollow(rt: &mut Runtime<impl Host>, session: PeerId, step: StepId) {
    for id in rt.agent.followed.remove(&(session, step)).unwrap_or_default() {
        rt.objects.change_debug(id, |object| object.debug.watch_mut().token = None);
    }
    rt.agent.handed_on.remove(&(session, step));
    stored::unfollow_stored(rt, session, step);
}

/// The step goes with this result to its next arbiter, and stays armed on the task's others.
pub(crate) fn hand_on(rt: &mut Runtime<impl Host>, token: Token, id: ObjectId, to: PeerId) {
    let (session, step) = (token.route.session, token.step);
    let Some(objects) = rt.agent.followed.get_mut(&(session, step)) else { return };
    objects.retain(|other| *other != id);
    if objects.is_empty() {
        unfollow(rt, session, step);
    } else if to != rt.me {
        rt.agent.handed_on.insert((session, step), (id, to));
    }
}

#[cold]
pub(crate) fn on_freed(rt: &mut Runtime<impl Host>, object: &Object) {
    if let Some(token) = object.debug.token() {
        report(rt, token, Progress::DroppedUnread);
    }
}

/// The readers may have gone with the later owner, and the refs are kept for longer than a step may take to say so.
pub(crate) fn fail_follows_lent_to(rt: &mut Runtime<impl Host>, later_owner: PeerId, objects: &[ObjectId]) {
    let tokens = objects.iter().filter_map(|id| rt.objects.get(id)?.debug.token());
    for token in tokens.collect::<Vec<_>>() {
        let why = format!("{} had the ref, and was lost", rt.peers.name_of(later_owner));
        fail_step(rt, token, StepError::MachineLost, why);
    }
}

/// Their refs are about to be dropped, but not by the user's code.
pub(crate) fn fail_follows_held_by(rt: &mut Runtime<impl Host>, worker: WorkerId) {
    let held = rt.agent.followed.values().flatten().filter(|id| rt.workers[&worker].grants.contains_key(id));
    for token in held.filter_map(|id| rt.objects.get(id)?.debug.token()).collect::<Vec<_>>() {
        fail_step(
            rt,
            token,
            StepError::MachineLost,
            format!("the worker on {} that held the ref was lost", rt.name),
        );
    }
}
