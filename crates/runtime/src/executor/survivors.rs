//! A saved job's top-level task outlives the node that owned it, so that the job does not start again.
//!
//! Its executor asks the control group who owns the job now, and offers the attempt there (`saved::heirs`). Only a job's
//! owner can save a result, so there is still one. Marked work is left to the debugger's own adoption.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::peer::{Abort, Loan, Message, SurvivorMessage, Verdict};
use hopstep_protocol::saved::{JobRequest, JobStatus};
use hopstep_protocol::{Failure, JobId, PeerId, Ticket};

use super::attempts::{self, refs_in};
use super::{deadlines, slots};
use crate::agent::DebugAttempt;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, objects, owner, survey};

const ASK_EVERY: Duration = Duration::from_millis(25);
/// The result of a shorter attempt is not worth two more messages.
const LONG_ATTEMPT: Duration = Duration::from_millis(250);

pub(super) type Survivors = BTreeMap<Ticket, Survivor>;

pub(super) struct Survivor {
    job: JobId,
    owner: PeerId,
    attempt: u32,
    /// Once it has ended. It holds the refs inside it.
    verdict: Option<Verdict>,
    search: Search,
}

/// For the job's next owner.
#[derive(Clone, Copy, PartialEq)]
enum Search {
    /// Its owner lives, and has been sent the verdict.
    Needless,
    Due,
    Asking,
}

fn send(rt: &mut Runtime<impl Host>, to: PeerId, message: SurvivorMessage) {
    rt.send(to, Message::Survivor(message.into()));
}

fn may_survive(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    let attempt = &rt.executor[&ticket];
    attempt.spec.depth == 0
        && attempt.spec.job.client().is_none()
        && !attempt.debug.is_marked()
        && !attempt.is_job_over
}

/// A late attempt is offered like any other, so that its job does not start again. That stops once the error is saved,
/// as the key may come to name another job.
pub(super) fn await_saved_lateness(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if may_survive(rt, ticket) {
        let attempt = &rt.executor[&ticket];
        send(rt, attempt.owner, SurvivorMessage::Keeps(attempt.spec.job, ticket));
    }
}

fn add(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<Verdict>, search: Search) {
    let it = &rt.executor[&ticket];
    let survivor = Survivor { job: it.spec.job, owner: it.owner, attempt: it.number, verdict, search };
    rt.executor.survivors.insert(ticket, survivor);
}

/// For an attempt whose owner is lost. One that is only cut off retries the task itself.
pub(super) fn survives(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let survives = rt.peers.is_gone(rt.executor[&ticket].owner)
        && may_survive(rt, ticket)
        && !slots::unschedule(rt, ticket);
    if survives {
        add(rt, ticket, None, Search::Due);
        rt.timers.set(Alarm::Survivors, rt.now);
    }
    survives
}

pub fn survivors_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let is_gone = rt.peers.is_gone(peer);
    rt.executor.survivors.retain(|_, it| is_gone || it.owner != peer);
    for survivor in rt.executor.survivors.values_mut().filter(|it| it.owner == peer) {
        survivor.search = Search::Due;
        rt.timers.set(Alarm::Survivors, rt.now);
    }
}

/// For an attempt at a saved job that has ended. Gives the verdict that is to be sent now.
pub(super) fn keep_verdict(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    verdict: Option<Verdict>,
) -> Option<Verdict> {
    let attempt = &rt.executor[&ticket];
    match (&verdict, attempt.spec.job) {
        (Some(Verdict::Raised { .. }), job) if !attempt.has_broken_trail => {
            survey::note_unbroken(rt, job, ticket)
        }
        (_, job) => survey::note_unaccounted(rt, job),
    }
    let search = rt.executor.survivors.remove(&ticket).map(|it| it.search);
    let result = match &verdict {
        _ if !may_survive(rt, ticket) => return verdict,
        Some(_) if deadlines::is_late(rt, ticket) => {
            &Verdict::Failed(Failure::Late, owner::late(rt, &rt.executor[&ticket].spec.call))
        }
        Some(result @ (Verdict::Returned(_) | Verdict::Raised { retry: false, .. })) => result,
        _ => return verdict,
    };
    if let Some(search) = search {
        refs_in(result).for_each(|id| objects::retain(rt, id));
        add(rt, ticket, Some(result.clone()), search);
        return None;
    }
    // Its owner may be dead already, with nobody aware. The refs in a result pass to one later owner only.
    let attempt = &rt.executor[&ticket];
    let (owner, job) = (attempt.owner, attempt.spec.job);
    if owner != rt.me && rt.now >= attempt.arrived + LONG_ATTEMPT && refs_in(result).next().is_none() {
        add(rt, ticket, Some(result.clone()), Search::Needless);
        send(rt, owner, SurvivorMessage::Keeps(job, ticket));
    }
    verdict
}

pub fn ask_for_heirs(rt: &mut Runtime<impl Host>) {
    for survivor in rt.executor.survivors.values_mut().filter(|it| it.search == Search::Due) {
        survivor.search = Search::Asking;
        rt.host.ask_control(JobRequest::Find(survivor.job));
    }
}

pub fn offer_survivors(rt: &mut Runtime<impl Host>, job: JobId, status: &JobStatus) {
    let its = rt.executor.survivors.iter().filter(|(_, it)| it.job == job && it.search == Search::Asking);
    for (ticket, attempt) in its.map(|(ticket, it)| (*ticket, it.attempt)).collect::<Vec<_>>() {
        match *status {
            JobStatus::Running { owner } if is_on_offer(rt, ticket) => {
                let left = deadlines::time_left(rt, ticket);
                send(rt, owner, SurvivorMessage::Offer { job, ticket, attempt, left });
                rt.executor.survivors.entry(ticket).and_modify(|it| it.search = Search::Due);
                rt.timers.set(Alarm::Survivors, rt.now + ASK_EVERY);
            }
            _ => forget_survivor(rt, ticket),
        }
    }
}

fn is_on_offer(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.executor.survivors.get(&ticket).is_some_and(|it| it.verdict.is_some() || may_survive(rt, ticket))
}

pub fn forget_survivor(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    match rt.executor.survivors.remove(&ticket) {
        Some(Survivor { verdict: Some(verdict), .. }) => objects::release_all(rt, refs_in(&verdict)),
        Some(Survivor { owner, job, .. }) => attempts::abort_attempt(rt, owner, job.0, Abort::Abandoned),
        None => {
            _ = rt
                .executor
                .attempts
                .entry(ticket)
                .and_modify(|it| it.is_job_over = it.due == Some(Duration::ZERO))
        }
    }
}

pub fn hand_survivor_to(
    rt: &mut Runtime<impl Host>,
    heir: PeerId,
    job: JobId,
    ticket: Ticket,
    attempt: u32,
    loans: Vec<Loan>,
) {
    loans.iter().for_each(|loan| objects::borrow(rt, heir, *loan));
    let is_offered =
        rt.executor.survivors.get(&ticket).is_some_and(|it| it.job == job) && is_on_offer(rt, ticket);
    if !is_offered {
        forget_survivor(rt, ticket);
        return attempts::send_verdict(rt, heir, (job.0, attempt), Ticket::NONE, Verdict::Bystander);
    }
    if let Some(verdict) = rt.executor.survivors.remove(&ticket).and_then(|it| it.verdict) {
        // They last to the end of the turn.
        objects::release_all(rt, refs_in(&verdict));
        return attempts::send_verdict(rt, heir, (job.0, attempt), ticket, verdict);
    }
    attempts::add_refs(rt, ticket, loans.iter().map(|loan| loan.object));
    attempts::change_owner(rt, ticket, heir, (job.0, attempt));
    agent::taken_over(rt, ticket);
}
