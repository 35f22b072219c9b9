//! The executor's side of an actor: the calls that wait for its instance, and its answers.
//!
//! A call's attempt is never offered to a worker. The instance asks for its mail, and all that a method does is done
//! by the instance's own attempt. It takes and answers calls only under its node's lease, as it may else have been
//! declared dead, and another may have its name or its place.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopstep_protocol::actors::{ActorMessage, ActorReply, Letter};
use hopstep_protocol::peer::{CancelMode, Verdict};
use hopstep_protocol::usage::Spent;
use hopstep_protocol::worker::{Ending, Reply, RequestId, ToWorker};
use hopstep_protocol::{Failure, JobId, ObjectId, PeerId, TaskId, Ticket, WorkerId};

use super::{bequests, exits, heirs, kills, lives, names, send};
use crate::agent::DebugAttempt;
use crate::executor::AttemptState;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, executor, objects, owner, resources};

const MOST_LETTERS: usize = 128;
const MOST_MAIL_BYTES: usize = 1 << 20;
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// Calls fail once their node has had no lease for this long.
const LEASE_PATIENCE: Duration = Duration::from_secs(15);
/// After that they fail only this often, or those with retries would go to and fro without a rest.
const FAIL_EVERY: Duration = Duration::from_secs(1);
/// A drain keeps an instance's mail back, so that it falls idle. But a call that has begun may need a later one, so
/// that is only for the first part of each round.
const DRAIN_HOLD_SECONDS: u64 = 5;
const DRAIN_ROUND_SECONDS: u64 = 20;

pub(super) struct Mailbox {
    instance: Ticket,
    worker: WorkerId,
    epoch: u32,
    concurrency: u32,
    can_restart: bool,
    callers: BTreeSet<PeerId>,
    /// In the order of arrival. It may list calls that have been withdrawn.
    waiting: VecDeque<Ticket>,
    /// The instance has these, so each may have run.
    delivered: BTreeSet<Ticket>,
    withdrawn: Vec<Ticket>,
    /// The saved jobs that have made calls which have no verdict yet, by caller and call.
    jobs: BTreeMap<(PeerId, TaskId), JobId>,
    /// Such calls that have one, though the instance has yet to finish with them.
    unfinished: BTreeMap<Ticket, JobId>,
    request: Option<(RequestId, bool)>,
    answers: Vec<(Ticket, Ending, Spent)>,
    /// When its calls are next to fail, while the node has no lease.
    fails_at: Option<Duration>,
    draining_since: Option<Duration>,
}

/// Once its constructor has returned.
pub fn instance_of(rt: &Runtime<impl Host>, actor: TaskId) -> Option<Ticket> {
    rt.actors.mailboxes.get(&actor).map(|mailbox| mailbox.instance)
}

/// Whether the second attempt is a call of the first, an instance.
pub fn is_answering(rt: &Runtime<impl Host>, instance: Ticket, call: Option<Ticket>) -> bool {
    let callee = call.and_then(|call| rt.executor.get(&call)?.spec.call.options.callee());
    let made = rt.executor.get(&instance).map(|it| it.spec.call.task);
    callee.is_some() && callee == made
}

pub(super) fn concurrency_of(rt: &Runtime<impl Host>, actor: TaskId) -> Option<u32> {
    rt.actors.mailboxes.get(&actor).map(|mailbox| mailbox.concurrency)
}

/// The calls that have no verdict yet, and whether the instance has fetched each.
pub fn calls_in_mailbox(rt: &Runtime<impl Host>, actor: TaskId) -> impl Iterator<Item = (Ticket, bool)> {
    let calls =
        rt.actors.mailboxes.get(&actor).into_iter().flat_map(|Mailbox { delivered, waiting, .. }| {
            delivered.iter().map(|call| (*call, true)).chain(waiting.iter().map(|call| (*call, false)))
        });
    calls.filter(|(call, _)| rt.executor.is_working(*call))
}

pub(super) fn ask_for_mail(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    by: Ticket,
    request: RequestId,
    aside: bool,
    concurrency: u32,
) {
    let attempt = rt.executor.get(&by).filter(|it| !it.given_up && it.spec.call.options.life().is_some());
    let Some(attempt) = attempt else { return };
    let (actor, owner, epoch) = (attempt.spec.call.task, attempt.owner, attempt.number);
    let can_restart = attempt.spec.call.options.max_retries >= epoch;
    if !rt.actors.mailboxes.contains_key(&actor) {
        // This wait never ends, so the instance holds no slot.
        executor::begin_wait(rt, by);
        send(rt, owner, ActorMessage::Started { actor, epoch, concurrency });
        names::occupy(rt, worker, by);
    }
    let mailbox = rt.actors.mailboxes.entry(actor).or_insert_with(|| {
        let (callers, waiting, delivered, withdrawn, request, answers) = Default::default();
        Mailbox {
            instance: by,
            worker,
            epoch,
            concurrency,
            can_restart,
            callers,
            waiting,
            delivered,
            withdrawn,
            jobs: BTreeMap::new(),
            unfinished: BTreeMap::new(),
            request,
            answers,
            fails_at: None,
            draining_since: None,
        }
    });
    mailbox.request = Some((request, aside));
    rt.actors.changed.insert(actor);
}

pub(super) fn add_caller(rt: &mut Runtime<impl Host>, caller: PeerId, actor: TaskId, epoch: u32) {
    match rt.actors.mailboxes.get_mut(&actor).filter(|mailbox| mailbox.epoch == epoch) {
        Some(mailbox) => _ = mailbox.callers.insert(caller),
        None => send(rt, caller, ActorMessage::Over { actor, epoch }),
    }
}

pub(super) fn remove_caller(rt: &mut Runtime<impl Host>, caller: PeerId, actor: TaskId) {
    rt.actors.mailboxes.entry(actor).and_modify(|mailbox| _ = mailbox.callers.remove(&caller));
}

pub(super) fn lose_caller(rt: &mut Runtime<impl Host>, caller: PeerId) {
    for mailbox in rt.actors.mailboxes.values_mut() {
        mailbox.callers.remove(&caller);
        mailbox.jobs.retain(|&(by, call), _| by != caller || rt.executor.ticket_of(by, call).is_some());
    }
}

pub(super) fn note_job(rt: &mut Runtime<impl Host>, from: PeerId, actor: TaskId, call: TaskId, job: JobId) {
    rt.actors.mailboxes.entry(actor).and_modify(|mailbox| _ = mailbox.jobs.insert((from, call), job));
}

pub(super) fn has_calls_of(rt: &Runtime<impl Host>, job: JobId) -> bool {
    let mut jobs = rt.actors.mailboxes.values().flat_map(|it| it.jobs.values().chain(it.unfinished.values()));
    jobs.any(|it| *it == job)
}

/// The instance has finished with the call.
pub(super) fn note_over(rt: &mut Runtime<impl Host>, by: Ticket, call: Ticket) {
    let Some(actor) = rt.executor.get(&by).map(|attempt| attempt.spec.call.task) else { return };
    rt.actors.mailboxes.entry(actor).and_modify(|mailbox| _ = mailbox.unfinished.remove(&call));
}

pub fn accept_call(rt: &mut Runtime<impl Host>, caller: PeerId, actor: TaskId, ticket: Ticket) {
    let options = |ticket| rt.executor.get(&ticket).map(|it| &it.spec.call.options);
    let may_call = |instance| {
        let both = options(instance).map(|it| &it.tenant.user).zip(options(ticket));
        both.is_some_and(|(user, call)| call.tenant.user == *user || call.namer().1 == *user)
    };
    let verdict = match rt.actors.mailboxes.get_mut(&actor).filter(|it| it.callers.contains(&caller)) {
        Some(mailbox) if may_call(mailbox.instance) => {
            let instance = mailbox.instance;
            mailbox.waiting.push_back(ticket);
            return agent::call_arrived(rt, instance, ticket);
        }
        Some(_) => Verdict::Failed(Failure::Forbidden, format!("actor {actor} is another user's")),
        None => Verdict::Bounced(None),
    };
    executor::give_up(rt, ticket, Some(verdict));
}

/// The call has its verdict. If that is not the instance's own answer, the instance is told.
pub(super) fn withdraw(rt: &mut Runtime<impl Host>, actor: TaskId, ticket: Ticket) {
    if let Some(mailbox) = rt.actors.mailboxes.get_mut(&actor) {
        let (attempt, delivered) = (&rt.executor[&ticket], mailbox.delivered.take(&ticket));
        let job = mailbox.jobs.remove(&(attempt.owner, attempt.spec.call.task));
        let running = delivered.filter(|call| !mailbox.answers.iter().any(|(it, ..)| it == call));
        mailbox.unfinished.extend(running.zip(job));
        mailbox.withdrawn.extend(delivered);
        rt.actors.changed.insert(actor);
    }
}

pub(super) fn take_answer(
    rt: &mut Runtime<impl Host>,
    by: Ticket,
    call: Ticket,
    ending: Ending,
    spent: Spent,
) {
    let Some(actor) = rt.executor.get(&by).map(|attempt| attempt.spec.call.task) else { return };
    if let Some(mailbox) = rt.actors.mailboxes.get_mut(&actor).filter(|mailbox| mailbox.instance == by) {
        let refs = refs_in(&ending);
        mailbox.unfinished.remove(&call);
        mailbox.answers.push((call, ending, spent));
        // The instance lets go of them now, and the answer may have to wait for a lease.
        refs.iter().for_each(|id| objects::retain(rt, *id));
        rt.actors.changed.insert(actor);
        if !refs.is_empty()
            && let Some(caller) = rt.executor.get(&call).filter(|it| !it.given_up).map(|it| it.owner)
        {
            owner::give_away(rt, &refs);
            objects::close_lines(rt, &refs, caller);
        }
    }
}

/// A standby has answered, or is lost.
pub fn send_held_answers(rt: &mut Runtime<impl Host>) {
    let holding = rt.actors.mailboxes.iter().filter(|(_, mailbox)| !mailbox.answers.is_empty());
    rt.actors.changed.extend(holding.map(|(actor, _)| actor));
}

fn refs_in(ending: &Ending) -> Vec<ObjectId> {
    match ending {
        Ending::Returned(values) => values.iter().flat_map(|value| &value.refs).copied().collect(),
        Ending::Raised { error, .. } => error.refs.clone(),
        _ => Vec::new(),
    }
}

/// False if the instance may have been given up elsewhere.
fn send_answers(rt: &mut Runtime<impl Host>, actor: TaskId, is_last_chance: bool) -> bool {
    let is_in_doubt = heirs::is_in_doubt(rt, actor);
    let mailbox = rt.actors.mailboxes.get_mut(&actor).filter(|_| !is_in_doubt && rt.host.has_lease());
    let Some(mailbox) = mailbox else { return false };
    mailbox.fails_at = None;
    let mut answers = std::mem::take(&mut mailbox.answers).into_iter();
    while let Some((call, ending, spent)) = answers.next() {
        let refs = refs_in(&ending);
        if !refs.is_empty() && !is_last_chance && objects::awaits_standby(rt, &refs) {
            let held = [(call, ending, spent)].into_iter().chain(answers).collect();
            rt.actors.mailboxes.entry(actor).and_modify(|mailbox| mailbox.answers = held);
            rt.timers.set(Alarm::Actors, rt.now + LOOK_AGAIN);
            break;
        }
        if rt.actors.mailboxes.get_mut(&actor).is_some_and(|mailbox| mailbox.delivered.remove(&call)) {
            executor::finish(rt, call, ending, spent);
        }
        objects::release_all(rt, refs);
    }
    true
}

fn await_lease(rt: &mut Runtime<impl Host>, actor: TaskId) {
    let Some(mailbox) = rt.actors.mailboxes.get_mut(&actor) else { return };
    rt.timers.set(Alarm::Actors, rt.now + LOOK_AGAIN);
    // A pause fails no call.
    if rt.executor[&mailbox.instance].debug.is_protected() {
        mailbox.fails_at = None;
    } else if rt.now >= *mailbox.fails_at.get_or_insert(rt.now + LEASE_PATIENCE) {
        mailbox.fails_at = Some(rt.now + FAIL_EVERY);
        let whom = if rt.host.has_lease() { "the oldest node" } else { "the voters" };
        let why = format!("actor {actor} is unavailable: {} cannot reach {whom}", rt.name);
        let calls = Vec::from_iter(mailbox.delivered.iter().copied().chain(mailbox.waiting.drain(..)));
        // A later call that is on its way must not get ahead of these.
        let callers = calls.iter().filter_map(|call| Some(rt.executor.get(call)?.owner));
        for caller in Vec::from_iter(callers.filter(|caller| mailbox.callers.remove(caller))) {
            send(rt, caller, ActorMessage::Shut(actor));
        }
        for call in calls {
            executor::give_up(rt, call, Some(Verdict::Failed(Failure::ActorUnavailable, why.clone())));
        }
    }
}

pub fn look_again(rt: &mut Runtime<impl Host>) {
    rt.actors.changed.extend(rt.actors.mailboxes.keys());
    names::serve_deferred(rt);
    kills::repeat(rt);
    lives::complete_wills(rt);
    bequests::drop_old_answers(rt);
    resources::pass_on_waiting(rt);
}

pub(super) fn deliver(rt: &mut Runtime<impl Host>, actor: TaskId) {
    if !send_answers(rt, actor, false) {
        return await_lease(rt, actor);
    }
    let Some(mailbox) = rt.actors.mailboxes.get_mut(&actor) else { return };
    let must_move = mailbox.can_restart && rt.peers.live.get(&rt.me).is_some_and(|node| node.is_draining);
    if must_move && rt.peers.live.values().any(|node| !node.is_draining) {
        if mailbox.delivered.is_empty() && !rt.executor[&mailbox.instance].debug.is_protected() {
            let (instance, why) = (mailbox.instance, format!("{} is draining", rt.name));
            return executor::give_up(rt, instance, Some(Verdict::Failed(Failure::Crashed, why)));
        }
        let drained_for = rt.now - *mailbox.draining_since.get_or_insert(rt.now);
        rt.timers.set(Alarm::Actors, rt.now + LOOK_AGAIN);
        if drained_for.as_secs() % DRAIN_ROUND_SECONDS < DRAIN_HOLD_SECONDS {
            return;
        }
    }
    let Some((request, aside)) = mailbox.request else { return };
    let (mut letters, mut bytes, is_idle) = (Vec::new(), 0, mailbox.delivered.is_empty());
    // A call that still lacks something holds back only those from the same peer.
    let (mut slow_callers, mut passed, mut readers) = (Vec::new(), Vec::new(), Vec::new());
    while let Some(&ticket) = mailbox.waiting.front().filter(|_| letters.len() < MOST_LETTERS) {
        if let Some(attempt) = rt.executor.get(&ticket) {
            if attempt.state != AttemptState::Preparing(0) && !slow_callers.contains(&attempt.owner) {
                slow_callers.push(attempt.owner);
            }
            // Its claim to be a result's first reader must come as it starts, and not from behind other calls.
            if attempt.reads_marked_result() && !slow_callers.contains(&attempt.owner) {
                if mailbox.delivered.len() + readers.len() >= mailbox.concurrency as usize {
                    break;
                }
                readers.push(ticket);
                slow_callers.push(attempt.owner);
            }
            if slow_callers.contains(&attempt.owner) {
                passed.extend(mailbox.waiting.pop_front());
                continue;
            }
            let deps = attempt.deps.iter().flatten().filter_map(|value| value.outcome.payload());
            bytes += deps.clone().chain([&attempt.spec.call.args]).map(|it| it.bytes.len()).sum::<usize>();
            if bytes > MOST_MAIL_BYTES && !letters.is_empty() {
                break;
            }
            letters.push(Letter {
                ticket,
                spec: attempt.spec.clone(),
                deps: deps.cloned().collect(),
                #[cfg(feature = "debugger")]
                debug: None,
            });
            mailbox.delivered.insert(ticket);
        }
        mailbox.waiting.pop_front();
    }
    passed.into_iter().rev().for_each(|call| mailbox.waiting.push_front(call));
    let (instance, worker, withdrawn) =
        (mailbox.instance, mailbox.worker, std::mem::take(&mut mailbox.withdrawn));
    let has_mail = !letters.is_empty() || !withdrawn.is_empty();
    mailbox.request.take_if(|_| has_mail);
    readers.into_iter().for_each(|call| _ = agent::claims_arguments(rt, call));
    if !has_mail {
        return;
    }
    agent::delivering(rt, instance, &mut letters, is_idle);
    let payloads = letters.iter().flat_map(|letter| letter.deps.iter().chain([&letter.spec.call.args]));
    let given = Vec::from_iter(payloads.flat_map(|payload| &payload.refs).copied());
    given.iter().for_each(|id| objects::grant(rt, worker, *id));
    let reply = Reply::Actors(Box::new(ActorReply::Mail(letters, withdrawn)));
    rt.host.tell(worker, ToWorker::Reply { request, reply, aside, is_childless: false });
}

/// The instance's attempt is over. The calls that it never got go back to their callers, at no cost.
pub(super) fn close(rt: &mut Runtime<impl Host>, instance: Ticket, verdict: Option<&Verdict>) {
    let actor = rt.executor[&instance].spec.call.task;
    if rt.actors.mailboxes.get(&actor).is_none_or(|mailbox| mailbox.instance != instance) {
        return;
    }
    send_answers(rt, actor, true);
    let Some(Mailbox { epoch, can_restart, callers, waiting, delivered, answers, .. }) =
        rt.actors.mailboxes.remove(&actor)
    else {
        return;
    };
    answers.iter().for_each(|(_, ending, _)| objects::release_all(rt, refs_in(ending)));
    callers.into_iter().for_each(|caller| send(rt, caller, ActorMessage::Over { actor, epoch }));
    let (may_return, why) = match verdict {
        Some(Verdict::Failed(how, why)) => (matches!(how, Failure::Crashed | Failure::OutOfMemory), &**why),
        _ => (true, "its owner has gone"),
    };
    let failed = match may_return && can_restart {
        true => Verdict::Failed(
            Failure::ActorUnavailable,
            format!("actor {actor} was lost during the call: {why}"),
        ),
        false => Verdict::Failed(Failure::ActorDied, format!("actor {actor} has died: {why}")),
    };
    delivered.into_iter().for_each(|call| executor::give_up(rt, call, Some(failed.clone())));
    waiting.into_iter().for_each(|call| executor::give_up(rt, call, Some(Verdict::Bounced(None))));
}

pub(super) fn exit(rt: &mut Runtime<impl Host>, instance: Ticket, why: String, is_crash: bool) {
    let failure = if is_crash { Failure::Crashed } else { Failure::ActorDied };
    executor::give_up(rt, instance, Some(Verdict::Failed(failure, why)));
}

pub(super) fn stop(
    rt: &mut Runtime<impl Host>,
    owner: PeerId,
    actor: TaskId,
    restarts: bool,
    is_forced: bool,
) {
    heirs::end_unclaimed(rt, owner, actor);
    if let Some(instance) = rt.executor.ticket_of(owner, actor) {
        rt.executor.set_cancel_mode(owner, actor, CancelMode { is_forced, keeps_children: false });
        let failure = if restarts { Failure::Crashed } else { Failure::ActorDied };
        let why = if is_forced { lives::KILLED } else { "its maker has ended" };
        executor::give_up(rt, instance, Some(Verdict::Failed(failure, why.into())));
    }
    if is_forced && !restarts {
        exits::cut_short(rt, owner, actor);
    }
    exits::tell_once_over(rt, owner, actor);
}
