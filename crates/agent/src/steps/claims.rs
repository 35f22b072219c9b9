//! The marker on the return path: asking a result's arbiter before user code sees the result.

use std::time::Duration;

use hopstep_protocol::debug::{
    AgentMessage, Progress, Reason, StepError, StepId, Token, may_claim_when_loaded,
};
use hopstep_protocol::peer::Resolved;
use hopstep_protocol::worker::{Reply, RequestId};
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::view::executor::AttemptState;
use hopstep_runtime::view::{executor, requests, saved};
use hopstep_runtime::{DebugAttempt, DebugObject, Recipient, Runtime};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::marking;
use crate::runtime::{Alarm, Attempt, Host};
use crate::send::{cancel_alarm, fail_step, report, report_waiting, set_alarm, tell_agent};
use crate::state::{attempt_state, change_attempt};
use crate::steps::halt::{Refusal, too_late};
use crate::steps::{follow, halt, stops, stored};

const CLIENT_READ: &str = "the result's first reader is a client that is not under `hopstep debug`";

/// How long unmarked work waits for a client's answer. No eviction ends the silence of one that is suspended.
/// It is longer than a step waits for a silent machine, so that a stall on the way fails no step.
const CLIENT_PATIENCE: Duration = Duration::from_secs(4);

pub struct Claim {
    objects: Vec<ObjectId>,
    /// How many answers each arbiter owes.
    unanswered: FxHashMap<PeerId, u32>,
    tokens: Vec<Token>,
    reader: Reader,
}

#[derive(Clone, Copy)]
pub struct Claimant {
    pub peer: PeerId,
    pub claim: u64,
    pub is_for_store: bool,
}

enum Reader {
    Get {
        request: u64,
        outcomes: Vec<Outcome>,
    },
    Arguments(Ticket),
    /// The same, for a task whose worker has loaded it and waits for this answer.
    Loaded(Ticket, WorkerId, RequestId),
    /// The control group, which keeps it as part of a job's result.
    Store(JobId, ObjectId),
    /// A peer that takes this one for the arbiter, as it was until the value went to the store.
    Peer(Claimant, ObjectId),
    /// Anything here, unannounced, as the channel to the arbiter was lost.
    Unknown,
    /// An adopted task, which had the equal ref of a lost attempt.
    Adopted,
}

#[cold]
pub(crate) fn claim_for_request(
    rt: &mut Runtime<impl Host>,
    request: u64,
    mut arbiters: Vec<(ObjectId, PeerId)>,
    outcomes: Vec<Outcome>,
) {
    // A `get` may read very many results. Those that are arbitrated here and not followed need no message.
    arbiters.retain(|&(id, arbiter)| {
        let must_ask = arbiter != rt.me || rt.objects.get(&id).is_some_and(|it| it.debug.token().is_some());
        if !must_ask {
            note_read(rt, id);
        }
        must_ask
    });
    if let Some(request) = rt.requests.debug_mut(request) {
        request.debug.record.get_or_insert_default().claiming = true;
    }
    rt.timers.cancel(Alarm::Request(request));
    claim(rt, arbiters, Reader::Get { request, outcomes });
}

/// For an attempt that is about to start. If this returns true, it is queued again later.
///
/// A marked task claims later still, from its worker. Any other must be free to move to a session's worker.
#[cold]
pub(crate) fn must_claim_arguments(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let Attempt { debug, spec, .. } = &*rt.executor[&ticket];
    if may_claim_when_loaded(&spec.call) && debug.lane().is_some() && !debug.is_awaited() {
        return false;
    }
    let arbiters = rt.executor.take_arbiters(ticket);
    if arbiters.is_empty() {
        return false;
    }
    rt.executor.prepare_again(ticket);
    claim_arguments(rt, ticket, arbiters, Reader::Arguments(ticket));
    true
}

pub(crate) fn claim_for_loaded(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    ticket: Ticket,
    request: RequestId,
) {
    let is_its = rt.executor.is_working(ticket) && rt.executor[&ticket].worker() == Some(worker);
    let arbiters = if is_its { rt.executor.take_arbiters(ticket) } else { Vec::new() };
    claim_arguments(rt, ticket, arbiters, Reader::Loaded(ticket, worker, request));
}

fn claim_arguments(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    arbiters: Vec<(ObjectId, PeerId)>,
    reader: Reader,
) {
    if arbiters.iter().any(|(_, arbiter)| *arbiter != rt.me) && rt.executor[&ticket].debug.marker().is_some()
    {
        change_attempt(rt, ticket, |state| state.is_claiming = true);
    }
    claim(rt, arbiters, reader);
}

pub(crate) fn on_stored(rt: &mut Runtime<impl Host>, job: JobId, id: ObjectId, value: &Resolved) {
    if let Some(arbiter) = value.arbiter {
        claim(rt, vec![(id, arbiter)], Reader::Store(job, id));
    }
}

/// An adopted task is the first reader of its arguments, and of the refs whose old values it has used.
pub(crate) fn take_adopted_reads(rt: &mut Runtime<impl Host>, task: TaskId, mut read: Vec<ObjectId>) {
    read.extend(rt.owner.get(&task).iter().flat_map(|owned| &owned.spec.call.deps));
    let hand_out = |id| Some((id, rt.objects.debug_mut(id)?.debug.hand_out(Recipient::Reader)?));
    let arbiters = read.into_iter().filter_map(hand_out).collect();
    claim(rt, arbiters, Reader::Adopted);
}

/// A read from the store asks nobody, so the arbiter must hear of it before a value is saved.
pub(crate) fn is_claiming_for_store(rt: &Runtime<impl Host>, objects: &FxHashSet<ObjectId>) -> bool {
    rt.agent
        .claims
        .values()
        .any(|claim| matches!(claim.reader, Reader::Store(_, id) if objects.contains(&id)))
}

fn claim(rt: &mut Runtime<impl Host>, arbiters: Vec<(ObjectId, PeerId)>, reader: Reader) {
    let claim = rt.next_serial();
    let mut unanswered = FxHashMap::default();
    let is_for_store =
        matches!(reader, Reader::Store(..) | Reader::Peer(Claimant { is_for_store: true, .. }, _));
    let objects = arbiters.iter().map(|(id, _)| *id).collect();
    let is_unmarked = attempt_of(rt, &reader)
        .and_then(|it| rt.executor.get(&it))
        .is_some_and(|it| it.debug.marker().is_none());
    if is_unmarked && arbiters.iter().any(|(_, arbiter)| arbiter.is_guest() && *arbiter != rt.me) {
        set_alarm(rt, crate::Alarm::Claim(claim), CLIENT_PATIENCE);
    }
    for (object, arbiter) in arbiters {
        if !rt.peers.is_gone(arbiter) {
            *unanswered.entry(arbiter).or_default() += 1;
            tell_agent(rt, arbiter, AgentMessage::Claim { claim, object, is_for_store });
        }
    }
    rt.agent.claims.insert(claim, Claim { objects, unanswered, tokens: Vec::new(), reader });
    finish_claim(rt, claim);
}

/// The reader goes on. The claim stays, so that a step which a late answer brings fails, and lands in no later reader.
pub(crate) fn stop_waiting(rt: &mut Runtime<impl Host>, key: u64) {
    let Some(claim) = rt.agent.claims.get_mut(&key) else { return };
    let (unanswered, objects) = (std::mem::take(&mut claim.unanswered), claim.objects.clone());
    for id in &objects {
        if rt.objects.get(id).is_some_and(|it| it.debug.token().is_none()) {
            note_read(rt, *id);
        }
    }
    finish_claim(rt, key);
    rt.agent.claims.insert(key, Claim { objects, unanswered, tokens: Vec::new(), reader: Reader::Unknown });
}

pub(crate) fn arbitrate(rt: &mut Runtime<impl Host>, claimant: Claimant, id: ObjectId) {
    let object = rt.objects.get(&id).filter(|object| object.outcome.is_some());
    let successor = object.and_then(|object| object.debug.arbiter()).filter(|it| *it != rt.me);
    // This also ends a claim that would go round in a ring.
    let token = note_read(rt, id);
    if let Some(token) = token
        && let Some(&(stored, arbiter)) = rt.agent.handed_on.get(&(token.route.session, token.step))
        && !(claimant.is_for_store && claimant.peer == arbiter)
    {
        return refer(rt, claimant, id, token, (stored, arbiter));
    }
    match successor.filter(|_| token.is_none()) {
        Some(successor) => claim(rt, vec![(id, successor)], Reader::Peer(claimant, id)),
        None => answer_claim(rt, claimant, id, token),
    }
}

/// The step has gone to the store with another result, and only that one's arbiter may now give it out.
fn refer(
    rt: &mut Runtime<impl Host>,
    claimant: Claimant,
    id: ObjectId,
    token: Token,
    heir: (ObjectId, PeerId),
) {
    let given_up = rt.agent.followed.get(&(token.route.session, token.step)).map_or(0, Vec::len);
    follow::unfollow(rt, token.route.session, token.step);
    if claimant.is_for_store {
        let why = "the task's results have gone to several saved jobs: follow one of its refs";
        fail_step(rt, token, StepError::TaskFinished, why);
        return answer_claim(rt, claimant, id, None);
    }
    // So the step still ends if that result has been dropped.
    (0..given_up).for_each(|_| report(rt, token, Progress::DroppedUnread));
    claim(rt, vec![heir], Reader::Peer(claimant, id));
}

fn answer_claim(rt: &mut Runtime<impl Host>, claimant: Claimant, id: ObjectId, token: Option<Token>) {
    let Claimant { peer: reader, claim, is_for_store } = claimant;
    if let Some(token) = token {
        match is_for_store {
            true => follow::hand_on(rt, token, id, reader),
            false => follow::unfollow(rt, token.route.session, token.step),
        }
        // Saving is not reading, and the copies that name this peer may yet be read.
        if let Some(object) = rt.objects.debug_mut(id).filter(|_| is_for_store) {
            let watch = object.debug.watch_mut();
            (watch.read, watch.arbiter) = (false, Some(reader));
        }
        report_waiting(
            rt,
            token,
            Some(reader),
            format!("the reader to stop on {}", rt.peers.name_of(reader)),
        );
    }
    // Another peer hears of the token before any claim that is passed on to it. So must this one.
    if reader == rt.me && is_for_store && token.is_some() {
        return take_claimed(rt, reader, claim, id, token);
    }
    tell_agent(rt, reader, AgentMessage::Claimed { claim, object: id, token });
}

/// Later reads here need no claim. Gives the token, if this is the arbiter and there is one.
pub(crate) fn note_read(rt: &mut Runtime<impl Host>, id: ObjectId) -> Option<Token> {
    let watch = rt.objects.debug_mut(id).filter(|object| object.outcome.is_some())?.debug.watch.as_mut()?;
    (watch.read, watch.arbiter) = (true, None);
    watch.token.take()
}

pub(crate) fn take_claimed(
    rt: &mut Runtime<impl Host>,
    arbiter: PeerId,
    key: u64,
    id: ObjectId,
    token: Option<Token>,
) {
    note_read(rt, id);
    let Some(claim) = rt.agent.claims.get_mut(&key) else { return };
    claim.tokens.extend(token);
    claim.unanswered.entry(arbiter).and_modify(|owed| *owed = owed.saturating_sub(1));
    finish_claim(rt, key);
}

pub(crate) fn claims_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    rt.agent.stored.forget_arbiter(peer);
    let mut readable = Vec::new();
    for (id, object) in rt.objects.all_debug_mut().filter(|(_, object)| object.debug.arbiter() == Some(peer))
    {
        readable.extend(object.outcome.is_some().then_some((id, peer)));
        // Only the arbiter knew whether it had been read.
        (object.debug.watch_mut().arbiter, object.debug.handed_out) = (None, true);
    }
    let owed =
        rt.agent.claims.iter_mut().filter_map(|(key, claim)| claim.unanswered.remove(&peer).map(|_| *key));
    for key in owed.collect::<Vec<_>>() {
        finish_claim(rt, key);
    }
    // If it lives, it must not take a later reader for the first.
    claim(rt, readable, Reader::Unknown);
}

/// The value came here with no arbiter, and this peer has only now heard that it is followed.
pub(crate) fn claim_late(rt: &mut Runtime<impl Host>, id: ObjectId, arbiter: PeerId) {
    let Some(object) = rt.objects.debug_mut(id).filter(|it| it.outcome.is_some()) else { return };
    let it = &object.debug;
    match it.arbiter().is_none() && !it.is_loose_copy {
        true if it.handed_out || it.has_loose_copies || it.loose_arguments > 0 => {
            claim(rt, vec![(id, arbiter)], Reader::Unknown)
        }
        true => object.debug.watch_mut().arbiter = Some(arbiter),
        false => {}
    }
}

/// Those that have yet to answer a reader which the step is in, or has been given to.
pub(crate) fn arbiters_awaited_by(
    rt: &Runtime<impl Host>,
    step: StepId,
) -> impl Iterator<Item = PeerId> + '_ {
    let holds_it_up = move |claim: &&Claim| {
        let state = attempt_of(rt, &claim.reader).and_then(|ticket| attempt_state(rt, ticket));
        claim.tokens.iter().any(|token| token.step == step) || state.is_some_and(|it| it.step == Some(step))
    };
    let arbiters = rt.agent.claims.values().filter(holds_it_up).flat_map(|claim| &claim.unanswered);
    arbiters.filter(|(_, owed)| **owed > 0).map(|(arbiter, _)| *arbiter)
}

fn attempt_of(rt: &Runtime<impl Host>, reader: &Reader) -> Option<Ticket> {
    match reader {
        Reader::Get { request, .. } => rt.requests.get(request).map(|request| request.by),
        Reader::Arguments(ticket) | Reader::Loaded(ticket, ..) => Some(*ticket),
        Reader::Store(..) | Reader::Peer(..) | Reader::Unknown | Reader::Adopted => None,
    }
}

fn finish_claim(rt: &mut Runtime<impl Host>, key: u64) {
    if rt.agent.claims.get(&key).is_some_and(|claim| claim.unanswered.values().any(|owed| *owed > 0)) {
        return;
    }
    let Some(Claim { tokens, reader, .. }) = rt.agent.claims.remove(&key) else { return };
    cancel_alarm(rt, crate::Alarm::Claim(key));
    if let Reader::Peer(claimant, id) = reader {
        return answer_claim(rt, claimant, id, tokens.first().copied());
    }
    let ticket = attempt_of(rt, &reader);
    let mut landing = None;
    let state = ticket.and_then(|ticket| attempt_state(rt, ticket));
    let earlier_step = state.and_then(|state| state.step);
    if let Some(ticket) = ticket.filter(|_| state.is_some_and(|state| state.is_claiming)) {
        change_attempt(rt, ticket, |state| state.is_claiming = false);
    }
    for token in tokens {
        let refusal = match reader {
            Reader::Store(job, id) => {
                stored::follow_stored(rt, job, id, token);
                continue;
            }
            Reader::Unknown => too_late("the result may have been read, on a machine that was out of touch"),
            Reader::Adopted => {
                too_late("the result's first reader is an adopted task, which had its value already")
            }
            _ if landing.is_some() => {
                too_late("the result has been read, by a task that stopped for another step")
            }
            _ => prepare_reader(rt, ticket, token),
        };
        match refusal {
            Some((error, why)) => fail_step(rt, token, error, why),
            None => landing = Some(token.step),
        }
    }
    match (reader, landing) {
        (Reader::Get { request, outcomes }, Some(step)) => {
            requests::reply(rt, request, Reply::Landed(outcomes, step))
        }
        (Reader::Get { request, outcomes }, None) => requests::reply(rt, request, Reply::Got(outcomes)),
        (Reader::Arguments(ticket), _) => start_reader(rt, ticket, landing),
        (Reader::Loaded(ticket, worker, request), _) => {
            let landing = land_at_entry(rt, ticket, landing, earlier_step);
            let reply = landing.map_or(Reply::Got(Vec::new()), |step| Reply::Landed(Vec::new(), step));
            requests::answer(rt, worker, request, reply)
        }
        (Reader::Store(_, id), _) => saved::advance_gatherings_with(rt, id),
        (Reader::Peer(..) | Reader::Unknown | Reader::Adopted, _) => {}
    }
}

fn prepare_reader(rt: &mut Runtime<impl Host>, ticket: Option<Ticket>, token: Token) -> Option<Refusal> {
    let (route, Some(ticket)) = (token.route, ticket.filter(|ticket| rt.executor.is_working(*ticket))) else {
        return too_late("the result's first reader has ended");
    };
    if ticket == Ticket::CLIENT && stops::traced_worker(rt, route.session, ticket).is_none() {
        return too_late(CLIENT_READ);
    }
    if let Some((error, why)) = crate::actors::refuses_call(rt, ticket, token) {
        return Some((error, format!("the result has been read, and {why}")));
    }
    let reader = &rt.executor[&ticket];
    if let Some((error, why)) = halt::forbids(token, &reader.spec, reader.debug.session()) {
        return Some((error, format!("the result has been read, and its reader runs on: {why}")));
    }
    if !marking::take_attempt(rt, ticket, route) {
        return too_late("the result has been read, by a task that another session has");
    }
    halt::await_landing(rt, ticket, token);
    crate::adoption::twin_jobs::review_attempt(rt, ticket);
    if let Some(who) = marking::who(rt, ticket).filter(|_| rt.executor[&ticket].debug.is_paused()) {
        let what = format!("the reader, {} (task {}), to be resumed", who.function, who.task);
        report_waiting(rt, token, None, what);
    }
    None
}

/// Gives the step for which the worker is to stop. If another has come while it loaded, both land on that one's pause.
fn land_at_entry(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    landing: Option<StepId>,
    earlier: Option<StepId>,
) -> Option<StepId> {
    let step = landing?;
    change_attempt(rt, ticket, |state| match earlier {
        Some(_) => {
            state.also_at_entry.push((step, Reason::Follow));
            state.step = earlier;
        }
        None => state.entry = Some((landing, Reason::Follow)),
    });
    landing.filter(|_| earlier.is_none())
}

fn start_reader(rt: &mut Runtime<impl Host>, ticket: Ticket, landing: Option<StepId>) {
    if landing.is_some() {
        change_attempt(rt, ticket, |state| state.entry = Some((landing, Reason::Follow)));
    }
    let task = rt.executor.get(&ticket).filter(|attempt| attempt.spec.call.options.callee().is_none());
    match task.map(|attempt| attempt.state) {
        Some(AttemptState::Preparing(1)) => executor::enqueue(rt, ticket, true),
        _ => executor::prerequisite_ready(rt, ticket),
    }
}
