//! Limits on how long production stays paused: a catch's `hold`, and the node's `--max-hold` (journal/2760).
//!
//! A node counts the time for which any task of a job is paused on it, and needs no word from the session for that.
//! When the time is up it tells every peer to *detach* the job, which does to one job what a session's end does to all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, HoldCount, Notice, StepError, ToTracer, Token, Who};
use hopstep_protocol::{JobId, PeerId, Ticket};
use hopstep_runtime::Runtime;

use crate::adoption::{launches, twin_jobs};
use crate::attach::reservations;
use crate::holds::showing;
use crate::runtime::{Host, Owned};
use crate::send::{cancel_alarm, fail_step, notify, set_alarm, tell_agent, tell_tracer};
use crate::state::{attempt_state, attempts_where, route_of, tasks_where};
use crate::steps::fence::{self, Release};
use crate::steps::{follow, releases};
use crate::{Alarm, marking, subscriptions};

const DETACHED_REMEMBERED: usize = 1024;
const DETACHED: &str = "the job has been paused for as long as it may, so it runs on undebugged";

#[derive(Default)]
pub struct Limits {
    pub max_hold: Option<Duration>,
    /// Newest first. A marker that was already on its way counts for nothing.
    detached: VecDeque<(PeerId, JobId)>,
}

impl Limits {
    pub fn is_detached(&self, session: PeerId, job: JobId) -> bool {
        self.detached.contains(&(session, job))
    }
}

/// A session's production jobs that are paused here, or have been and have a limit.
pub type Accounts = BTreeMap<JobId, Account>;

#[derive(Default)]
pub struct Account {
    paused: BTreeSet<Ticket>,
    limit: Option<Duration>,
    spent: Duration,
    /// When `spent` was last brought up to date.
    counted_at: Duration,
    /// The peers that would retry a task that has paused here, or an ancestor of one.
    above: BTreeSet<PeerId>,
}

impl Account {
    fn count(&mut self, now: Duration) {
        let since = std::mem::replace(&mut self.counted_at, now);
        if !self.paused.is_empty() {
            self.spent = self.spent.saturating_add(now.saturating_sub(since));
        }
    }
}

fn account(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) -> Option<&mut Account> {
    let account = rt.agent.sessions.get_mut(&session)?.accounts.get_mut(&job)?;
    account.count(rt.now);
    Some(account)
}

fn production_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<(PeerId, JobId)> {
    let attempt = rt.executor.get(&ticket)?;
    attempt.debug.marker().filter(|it| !it.is_own).map(|it| (it.route.session, it.account(attempt.spec.job)))
}

pub(crate) fn begin_pause(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some((session, job)) = production_of(rt, ticket) else { return };
    if rt.agent.limits.is_detached(session, job) {
        // A step has marked it since.
        return fence::pass_fence(rt, session, Release::Detach(job));
    }
    let Some(subscription) = rt.agent.sessions.get_mut(&session) else { return };
    let account = subscription.accounts.entry(job).or_default();
    account.count(rt.now);
    let attempt = &rt.executor[&ticket];
    let lineage = attempt.debug.marker().into_iter().flat_map(|it| it.lineage.iter().chain(&it.callers));
    account.above.extend(lineage.map(|hop| hop.who.at.peer).chain([attempt.owner]).chain(job.client()));
    if account.paused.insert(ticket) && account.paused.len() == 1 {
        review(rt, session, job);
        report(rt, session, job);
    }
}

/// The attempt's last paused thread has moved, or the attempt is ending.
pub(crate) fn end_pause(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some((session, job)) = production_of(rt, ticket) else { return };
    if account(rt, session, job).is_some_and(|it| it.paused.remove(&ticket) && it.paused.is_empty()) {
        review(rt, session, job);
        report(rt, session, job);
    }
}

fn report(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    let Some(it) = account(rt, session, job) else { return };
    let Some(limit) = it.limit else { return };
    let count = HoldCount { session, job, limit, spent: it.spent, is_counting: !it.paused.is_empty() };
    for peer in it.above.clone() {
        if !rt.peers.is_gone(peer) {
            tell_agent(rt, peer, AgentMessage::HoldCount(count));
        }
    }
    notify(rt, session, Notice::HoldSpent(job, count.spent));
}

pub(super) fn hold_of(rt: &Runtime<impl Host>, session: PeerId, job: JobId) -> Option<Duration> {
    rt.agent.sessions.get(&session)?.config.as_ref()?.holds.get(&job).copied()
}

/// Whether a job that is paused here may have run out of time since this node had its lease. Its retry then waits for
/// no session, so a session's word is not enough to move a thread.
pub(crate) fn may_be_detached(rt: &Runtime<impl Host>, session: PeerId) -> bool {
    let lapsed = rt.host.clock().saturating_sub(rt.agent.leases.held_at);
    let mut accounts = rt.agent.sessions.get(&session).into_iter().flat_map(|it| it.accounts.values());
    accounts.any(|it| {
        let paused_for = rt.now.saturating_sub(it.counted_at);
        !it.paused.is_empty() && it.limit.is_some_and(|limit| it.spent + paused_for + lapsed >= limit)
    })
}

/// What other nodes have counted.
pub(crate) fn take_spent(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId, spent: Duration) {
    if let Some(account) = account(rt, session, job) {
        account.spent = account.spent.max(spent);
        review(rt, session, job);
    }
}

/// A new `Config` may limit a job that is paused already.
pub(crate) fn review_paused(rt: &mut Runtime<impl Host>, session: PeerId) {
    let accounts = rt.agent.sessions.get(&session).into_iter().flat_map(|it| &it.accounts);
    let paused: Vec<_> = accounts.filter(|(_, it)| !it.paused.is_empty()).map(|(job, _)| *job).collect();
    paused.into_iter().for_each(|job| review(rt, session, job));
}

fn review(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    cancel_alarm(rt, Alarm::Hold(session, job));
    let hold = hold_of(rt, session, job);
    let Some(subscription) = rt.agent.sessions.get_mut(&session) else { return };
    let Some(account) = subscription.accounts.get_mut(&job) else { return };
    account.count(rt.now);
    account.limit = [account.limit, hold, rt.agent.limits.max_hold].into_iter().flatten().min();
    match (account.limit.map(|limit| limit.saturating_sub(account.spent)), account.paused.is_empty()) {
        (Some(left), false) => set_alarm(rt, Alarm::Hold(session, job), left),
        (None, true) => _ = subscription.accounts.remove(&job),
        _ => {}
    }
}

pub(crate) fn expire(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    let Some(Account { paused, limit: Some(limit), .. }) = account(rt, session, job).map(std::mem::take)
    else {
        return;
    };
    // A stop spends its catch, however short its time was.
    paused.iter().for_each(|ticket| showing::show_stops_of(rt, *ticket));
    let who = paused.iter().find_map(|ticket| marking::who(rt, *ticket));
    let is_nodes = rt.agent.limits.max_hold == Some(limit);
    detach_everywhere(rt, session, job, who, limit, is_nodes);
}

pub(super) fn detach_everywhere(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    job: JobId,
    who: Option<Who>,
    limit: Duration,
    is_nodes: bool,
) {
    if let Some(who) = who {
        notify(rt, session, Notice::HoldExpired { job, who, limit, is_nodes });
    }
    tracing::info!(target: hopstep_protocol::AUDIT, "session {session} has paused job {job} for {limit:?}, the limit");
    take_detach(rt, session, job);
    let others = rt.peers.live.keys().copied().chain(job.client().filter(|it| it.is_guest()));
    for peer in others.filter(|it| *it != rt.me).collect::<Vec<_>>() {
        tell_agent(rt, peer, AgentMessage::Detach { session, job });
    }
}

pub(crate) fn take_detach(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    if !rt.agent.limits.is_detached(session, job) {
        rt.agent.limits.detached.truncate(DETACHED_REMEMBERED - 1);
        rt.agent.limits.detached.push_front((session, job));
    }
    if rt.agent.sessions.contains_key(&session) {
        fence::pass_fence(rt, session, Release::Detach(job));
    }
}

/// Once the fence has let it through.
pub(crate) fn detach(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    cancel_alarm(rt, Alarm::Hold(session, job));
    rt.agent.sessions.entry(session).and_modify(|it| _ = (it.accounts.remove(&job), it.waits.remove(&job)));
    rt.agent.sweeps.retain(|swept, (route, ..)| (route.session, *swept) != (session, job));
    reservations::give_up_job(rt, session, job);
    for ticket in attempts_where(rt, |state| state.is_marked_by(session)) {
        if production_of(rt, ticket) == Some((session, job)) {
            detach_attempt(rt, session, ticket);
        }
    }
    releases::release_some(rt);
    twin_jobs::end_guards_for(rt, session, job);
    let is_its = |owned: &Owned| {
        let marker = owned.debug.marker().filter(|it| it.route.session == session && !it.is_own);
        marker.is_some_and(|it| it.account(owned.spec.job) == job)
    };
    for task in tasks_where(rt, is_its) {
        let Some(owned) = rt.owner.get(&task) else { continue };
        let tokens = owned.debug.token().into_iter().chain(follow::tokens_on_results(rt, task));
        for token in tokens.filter(|it| it.route.session == session).collect::<Vec<_>>() {
            follow::unfollow(rt, session, token.step);
            fail_step(rt, token, StepError::TaskFinished, DETACHED);
        }
        launches::withdraw_question_of(rt, task);
        subscriptions::unmark_task(rt, task);
    }
}

fn detach_attempt(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    showing::show_stops_of(rt, ticket);
    let (Some(route), Some(state)) = (route_of(rt, ticket), attempt_state(rt, ticket)) else { return };
    let steps = BTreeSet::from_iter(state.landings.iter().copied().chain(state.step));
    // Its tracer's word would find no marker to go by.
    state.pauses.clone().into_iter().for_each(|stop| notify(rt, session, Notice::Resumed(stop)));
    for step in steps {
        fail_step(rt, Token::new(route, step), StepError::TaskFinished, DETACHED);
    }
    let worker = rt.executor[&ticket].worker();
    subscriptions::let_attempt_go(rt, session, ticket);
    match releases::paused_worker(rt, ticket) {
        Some(worker) => releases::queue(rt, (session, true), worker, ticket, ToTracer::Untrace(ticket)),
        None => worker.into_iter().for_each(|worker| tell_tracer(rt, worker, ToTracer::Untrace(ticket))),
    }
}
