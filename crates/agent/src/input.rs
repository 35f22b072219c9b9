//! Where each of the agent's own inputs goes.

use hopstep_protocol::debug::{Admin, AgentMessage, Command, Debug, FromTracer, Notice};
use hopstep_protocol::{PeerId, WorkerId};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::requests;

use crate::actors::{self, release, sharing};
use crate::adoption::{
    copies, deeds, launches, lent, newcomers, orphans, renaming, retries, strays, twin_jobs,
};
use crate::attach::{catch, copying, examinations, leave, limits, recall, reservations, slow, waits};
use crate::credit::jobs::Submission;
use crate::holds::{parentless, reports, showing, unheard};
use crate::marking::{preforks, warm_nodes};
use crate::runtime::Host;
use crate::send::{notify, route_to};
use crate::state::change_attempt;
use crate::steps::claims::Claimant;
use crate::steps::{claims, fence, follow, halt, job_steps, needs, permits, stops, stored};
use crate::subscriptions::{leases, scripts};
use crate::{Agent, Alarm, adoption, attach, credit, holds, listing, marking, race, subscriptions};

#[cold]
pub(crate) fn on_debug(rt: &mut Runtime<impl Host>, from: PeerId, message: Debug) {
    match message {
        Debug::Command(command) => on_command(rt, from, command),
        Debug::Agent(message) => on_agent_message(rt, from, message),
        Debug::Admin(Admin::Record(what)) => {
            let user = rt.host.identity(from).map(|asker| asker.user).unwrap_or_default();
            tracing::info!(target: hopstep_protocol::AUDIT, "session {from} of {user:?}: {what:?}");
        }
        Debug::Notice(_) | Debug::Admin(_) => {}
    }
}

fn on_command(rt: &mut Runtime<impl Host>, session: PeerId, command: Command) {
    // One that is detaching still vouches, and its `End` may come after another node's word of it.
    if rt.agent.leases.has_ended(session) && !matches!(command, Command::End | Command::Sure(_)) {
        return notify(rt, session, Notice::Expired);
    }
    catch::resume_catches(rt, session);
    match command {
        Command::Configure(config) => subscriptions::configure(rt, session, config),
        Command::Rest => subscriptions::note_rest_heard(rt, session),
        Command::End => fence::pass_fence(rt, session, fence::Release::End),
        Command::Move { stop, motion, step, by } => {
            if by.is_some() {
                copies::note_moved_by_engineer(rt, session, stop.ticket);
            }
            permits::take_move(rt, session, stop, motion, step, by)
        }
        Command::Renew { step, by } => permits::take_renewal(rt, session, step, by),
        Command::Discard(ticket) => fence::pass_fence(rt, session, fence::Release::Discard(ticket)),
        Command::Launch(command) => launches::on_launch_command(rt, session, *command),
        Command::Disarm(step) => stops::disarm(rt, session, step),
        Command::Ask { id, ticket, query } => stops::ask(rt, session, id, ticket, query),
        Command::Pause { task, step } => halt::pause_task(rt, session, task, step),
        Command::Attach { job, passive } => reservations::attach(rt, session, job, passive),
        Command::Confirm { job, is_wanted } => reservations::confirm_attach(rt, session, job, is_wanted),
        Command::Leave(job) => leave::leave_job(rt, session, job),
        Command::HoldSpent(job, spent) => limits::take_spent(rt, session, job, spent),
        Command::Sweep { id, jobs } => {
            jobs.iter().for_each(|it| attach::slices::finish(rt, session, it.job));
            parentless::sweep(rt, session, id, jobs)
        }
        Command::PollStep { step, followed } => {
            needs::report_needs(rt, session, step, &followed);
            stops::report_frozen_workers(rt, session, step);
            stored::report_if_unasked(rt, session, step, &followed);
        }
        Command::Retry(task, last) => retries::allow_retry(rt, session, task, last),
        Command::Sure(nonce) => fence::take_assurance(rt, session, nonce),
        Command::Catch { catches, lasts } => catch::set_catches(rt, session, catches, lasts),
        Command::Take { ticket, take } => catch::take_caught(rt, session, ticket, take),
        Command::Guard { id, guards } => twin_jobs::set_guards(rt, session, id, guards),
        Command::Descendants(id, of) => examinations::examine_descendants(rt, session, id, of),
        Command::GiveCall(ticket, step) => copying::give_call(rt, session, ticket, step),
        Command::Keep(ticket) => catch::keep_match(rt, session, ticket),
        Command::List { id, job } => listing::list_tasks(rt, session, id, job),
        Command::Find { id, filter } => listing::find_jobs(rt, session, id, &filter),
        Command::AnyWork(id, submitter) => stored::tell_if_working(rt, session, id, submitter),
        Command::Describe { id, object } => listing::describe(rt, route_to(rt, session), id, object),
    }
}

fn on_agent_message(rt: &mut Runtime<impl Host>, from: PeerId, message: AgentMessage) {
    match message {
        AgentMessage::Hold { task, attempt, hold, lag } => {
            holds::take_hold(rt, from, task, attempt, hold, lag)
        }
        AgentMessage::Below { ancestors, others, task, pace } => {
            parentless::take_below(rt, from, ancestors, others, task, pace)
        }
        AgentMessage::Leaves { task, held } => parentless::pass_on_held(rt, from, task, &held),
        AgentMessage::LeftBelow { ancestors, held } => parentless::take_over_held(rt, &ancestors, &held),
        AgentMessage::AskBelow { ancestors, task } => parentless::answer_below(rt, from, ancestors, task),
        AgentMessage::Probe { task, origin, id } => showing::take_probe(rt, task, origin, id),
        AgentMessage::HeldUnheard { job, user } => unheard::take_held(rt, from, job, user),
        AgentMessage::Probed(id) => showing::take_probed(rt, id),
        AgentMessage::HeldAbove(task) => showing::take_held_above(rt, from, task),
        AgentMessage::MayLand(task) => reports::expect_landing(rt, from, task),
        AgentMessage::Pace { object, pace, lag } => holds::hear_pace(rt, from, object, pace, lag),
        AgentMessage::AskPace(object) => holds::answer_pace(rt, from, object),
        AgentMessage::Ended(_) | AgentMessage::Released(_) | AgentMessage::HoldCount(_)
            if from.is_guest() => {}
        AgentMessage::Detach { job, .. } if from.is_guest() && job.client() != Some(from) => {}
        AgentMessage::HoldCount(count) => waits::take_count(rt, from, count),
        AgentMessage::Detach { session, job } => limits::take_detach(rt, session, job),
        AgentMessage::Ended(session) => leases::take_end(rt, session),
        AgentMessage::Released(session) => leases::take_release(rt, session),
        AgentMessage::Unanswered(session) => catch::suspend_catches(rt, session),
        AgentMessage::Silent { session, wants_release } => {
            leases::relay_silence(rt, from, session, wants_release)
        }
        AgentMessage::KeepTime { task, attempt, start } => race::keep_time(rt, from, (task, attempt), start),
        AgentMessage::PausedAbove { task, limit } => race::hear_of_pause_above(rt, from, task, limit),
        AgentMessage::Renewed { task, by } => race::take_renewed(rt, from, task, by),
        AgentMessage::RenewedBelow { ticket, by } => race::renew_work_of(rt, ticket, by),
        AgentMessage::LateJob { job, lag, lasts } => {
            rt.agent.submissions.entry(job).or_insert(Submission { by: None, lag, lasts });
        }
        AgentMessage::JobTook { job, ticket, took } => race::hear_job_took(rt, job, ticket, took),
        AgentMessage::History { object, history } => credit::take_history(rt, from, object, history),
        AgentMessage::HaltTask { object, halt } => halt::halt_task(rt, object, halt),
        AgentMessage::HaltAttempt { task, halt } => halt::halt_attempt(rt, from, task, halt),
        AgentMessage::HandBack(task, token) => halt::take_back(rt, from, task, token),
        AgentMessage::HaltJob { job, halt } => job_steps::await_job(rt, job, halt),
        AgentMessage::Arm { objects, token, origin, has_value } => {
            follow::take_arm(rt, objects, token, origin, has_value)
        }
        AgentMessage::Armed { token, refusal } => halt::take_armed(rt, token, refusal),
        AgentMessage::Stored { job, arbiters } => stored::take_stored(rt, from, job, arbiters),
        AgentMessage::FollowedInStore { job, object, arbiter, is_followed } => {
            stored::take_announcement(rt, job, object, arbiter, is_followed)
        }
        AgentMessage::Claim { claim, object, is_for_store } => {
            claims::arbitrate(rt, Claimant { peer: from, claim, is_for_store }, object)
        }
        AgentMessage::Claimed { claim, object, token } => {
            claims::take_claimed(rt, from, claim, object, token)
        }
        AgentMessage::Recall { id, objects, arguments, arbiter } => {
            recall::take_recall(rt, from, id, objects, arguments, arbiter)
        }
        AgentMessage::Recalled { id, read } => recall::take_recalled(rt, from, id, read),
        AgentMessage::Mark { job, task, marker } => attach::take_mark(rt, from, job, task, marker),
        AgentMessage::Unmark { session, task } => leave::take_unmark(rt, from, session, task),
        AgentMessage::HeadStart { task, by } => credit::take_head_start(rt, task, by),
        AgentMessage::Adopt(adoption) => adoption::adopt(rt, from, *adoption),
        AgentMessage::LeftUnread { task, attempt, refs } => lent::take_unread(rt, task, attempt, refs),
        AgentMessage::AdoptedReads { task, refs } => claims::take_adopted_reads(rt, task, refs),
        AgentMessage::SawId { task, object, look } => renaming::take_seen_id(rt, task, object, look),
        AgentMessage::Did(task, deed) => deeds::take_deed(rt, task, deed),
        AgentMessage::Actor(actor, news) => actors::on_news(rt, from, actor, news),
        AgentMessage::Release(object) => release::take_release(rt, from, object),
        AgentMessage::ShutDown => scripts::end_workers_of(rt, from),
        AgentMessage::Spare { session, node } => warm_nodes::note_spare(rt, session, node),
        AgentMessage::Prepare { route, prefork } => preforks::expect_step(rt, from, route, prefork),
        AgentMessage::Describe { id, object, route } => listing::describe(rt, route, id, object),
        AgentMessage::Guards { route, guards } => newcomers::borrow_guards(rt, route, guards),
    }
}

#[cold]
pub(crate) fn on_tracer(rt: &mut Runtime<impl Host>, worker: WorkerId, message: FromTracer) {
    match message {
        FromTracer::Enlist(route) => marking::enlist(rt, route),
        FromTracer::ShutDown => scripts::announce_shutdown(rt),
        FromTracer::Configured { session, version } => {
            subscriptions::note_configured(rt, session, worker, version)
        }
        FromTracer::Imported => _ = rt.agent.importing.remove(&worker),
        FromTracer::Paused(paused) => stops::note_paused(rt, worker, paused),
        FromTracer::Resumed(stop) => stops::note_resumed(rt, stop),
        FromTracer::Restless { ticket, is_restless } => copies::note_restless(rt, ticket, is_restless),
        FromTracer::Still { ticket, is_still } => copies::note_still(rt, ticket, is_still),
        FromTracer::SawId { ticket, object, look } => renaming::note_seen_id(rt, ticket, object, look),
        FromTracer::Did(ticket, deed) => deeds::note_deed(rt, ticket, deed),
        FromTracer::Reads { ticket, request } => claims::claim_for_loaded(rt, worker, ticket, request),
        FromTracer::MakesFuture(ticket) => race::expect_future(rt, ticket),
        FromTracer::LooksAtFuture(ticket) => race::await_futures(rt, ticket),
        FromTracer::WaitsAgain(request) => race::expect_turn(rt, request),
        FromTracer::Blocks(ticket) => race::note_blocks(rt, ticket),
        FromTracer::Wakes { ticket, has_timed_out } => race::note_wakes(rt, ticket, has_timed_out),
        FromTracer::Works { ticket, has_ended } => race::charge_work(rt, ticket, has_ended),
        FromTracer::Slept { ticket, length, took } => race::note_sleep(rt, ticket, length, took),
        FromTracer::Doubts { ticket, lag_nanos } => race::doubt(rt, ticket, std::num::Saturating(lag_nanos)),
        FromTracer::Polls { ticket, polled, turn } => race::note_turn(rt, ticket, polled, turn),
        FromTracer::Free { ticket, chosen } => halt::free_launches(rt, ticket, chosen),
        FromTracer::StopChild { ticket, step, child } => halt::stop_child(rt, ticket, step, child),
        FromTracer::Follow { ticket, step, object } => follow::follow(rt, ticket, step, object),
        FromTracer::FollowCall { ticket, step, call } => follow::follow_call(rt, ticket, step, call),
        FromTracer::MayStop { ticket, request, actor } => {
            sharing::ask_if_private(rt, worker, ticket, request, actor)
        }
        FromTracer::Progress { ticket, step, progress } => {
            stops::relay_progress(rt, worker, ticket, step, progress)
        }
        FromTracer::Pace { ticket, pace } => change_attempt(rt, ticket, |state| state.tracing = pace),
        FromTracer::Remark { ticket, remark } => subscriptions::remarks::pass_on(rt, ticket, remark),
        FromTracer::Answer { id, answer } => stops::take_answer(rt, id, answer),
        FromTracer::CatchSeen { session, catch } => notify(rt, session, Notice::CatchSeen(catch)),
        FromTracer::CatchPassed { session, catch, why } => {
            notify(rt, session, Notice::CatchPassed(catch, None, why))
        }
        FromTracer::CatchFailed { session, catch, error } => {
            notify(rt, session, Notice::CatchFailed(catch, error))
        }
        FromTracer::Snapshot { ticket, session, stack } => {
            catch::pass_on_snapshot(rt, ticket, session, stack)
        }
        FromTracer::Reprs { ticket, session, catch, variables } => {
            notify(rt, session, Notice::Reprs { ticket, catch, variables })
        }
        FromTracer::Examined { id, finding } => examinations::take_finding(rt, id, finding),
        FromTracer::Offered { ticket, session, catch } => {
            catch::note_offered(rt, worker, ticket, session, catch)
        }
        FromTracer::Loaded { ticket, request, blocks } => {
            twin_jobs::hold_loaded_if_twin(rt, worker, ticket, request, blocks)
        }
        FromTracer::Matched { ticket, session, catch } => catch::note_matched(rt, ticket, session, catch),
    }
}

#[cold]
pub(crate) fn ring_agent(rt: &mut Runtime<impl Host>, alarm: Alarm) {
    match alarm {
        Alarm::Fence(session) => fence::open_fence(rt, session),
        Alarm::Attach(session) => _ = attach::slices::mark_slice(rt, session),
        Alarm::Line(actor) => actors::lines::on_changed(rt, actor),
        Alarm::Releases => crate::steps::releases::release_some(rt),
        Alarm::LastWord(task) => rt.owner.unblock(task),
        Alarm::Clock(session) => permits::tell_time_if_paused(rt, session),
        Alarm::Show(id) => {
            unheard::announce(rt, id);
            showing::show(rt, id)
        }
        Alarm::Unheard(job) => _ = rt.agent.unheard.remove(&job),
        Alarm::PutOff(ticket) => holds::deadlines::report_put_off(rt, ticket),
        Alarm::PausedAbove(ticket) => {
            let limit = race::watch_polls_below(rt, ticket);
            race::tell_children_of_pause(rt, ticket, limit)
        }
        Alarm::LateAwait(key) => race::end_late_await(rt, key),
        Alarm::Linger(ticket) => reports::end_lingering(rt, ticket),
        Alarm::Order(request) => _ = requests::try_finish(rt, request),
        Alarm::Claim(key) => claims::stop_waiting(rt, key),
        Alarm::Beat => race::beat_if_due(rt),
        Alarm::Cancel(ticket) => orphans::cancel_when_sure(rt, ticket),
        Alarm::Orphan(ticket) => orphans::end_orphan(rt, ticket),
        Alarm::Kept(ticket) => adoption::drop_kept(rt, ticket),
        Alarm::Strays => strays::answer_drops(rt),
        Alarm::Keys => adoption::renew_keys(rt),
        Alarm::NewsOfLoss(task, attempt, until) => lent::judge_unless_awaiting_news(rt, task, attempt, until),
        Alarm::LostArgument(task) => lent::fail_unless_put_off(rt, task),
        Alarm::LostReads(ticket) => renaming::resume_lost_reads(rt, ticket),
        Alarm::Catches(session) => catch::drop_catches(rt, session),
        Alarm::Copying(id) => copying::gather_values(rt, id),
        Alarm::Untaken(ticket) => catch::give_up_on_taker(rt, ticket),
        Alarm::Hold(session, job) => limits::expire(rt, session, job),
        Alarm::Wait(session, job) => waits::look_at_wait(rt, session, job),
        Alarm::Slow => slow::scan(rt),
        Alarm::Examination(id) => examinations::ring(rt, id),
        Alarm::Prefork(session) => preforks::top_up_prefork(rt, session),
        Alarm::Prepare(ticket) => warm_nodes::prepare_next_step(rt, ticket),
        Alarm::Turn(task) => marking::turns::look_at_turn(rt, task),
        Alarm::Queues => actors::look_again(rt),
        Alarm::Private(id) => sharing::answer(rt, id, true),
        Alarm::Release => release::look_again(rt),
        Alarm::Leases => leases::report_silences(rt),
        Alarm::SweepTarget(job) => _ = rt.agent.sweeps.remove(&job),
    }
}

pub(crate) fn on_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    fence::note_eviction(rt, peer);
    waits::waits_lost_peer(rt, peer);
    rt.agent.lent_guards.remove(&peer);
    claims::claims_lost_peer(rt, peer);
    recall::recalls_lost_peer(rt, peer);
    parentless::parentless_lost_peer(rt, peer);
    if rt.agent.sessions.contains_key(&peer) {
        // It has said goodbye, as no silence ends this channel.
        leases::take_end(rt, peer);
    } else if !rt.peers.is_gone(peer) && !rt.agent.leases.has_ended(peer) {
        for session in rt.agent.sessions.keys().copied().collect::<Vec<_>>() {
            notify(rt, session, Notice::LostTouch(peer));
        }
    }
}

pub(crate) fn sessions_and_pauses(rt: &Runtime<impl Host>) -> (u64, u64) {
    let paused = rt.executor.values().filter(|attempt| attempt.debug.is_paused());
    (rt.agent.sessions.len() as u64, paused.count() as u64)
}

impl Agent {
    /// For how long the attempt that stopped first has been paused here, or zero.
    pub fn oldest_pause(rt: &Runtime<impl Host>) -> std::time::Duration {
        let records = rt.executor.values().filter_map(|attempt| attempt.debug.record.as_ref());
        let since = records.filter(|it| !it.pauses.is_empty()).map(|it| it.paused_since).min();
        rt.now.saturating_sub(since.unwrap_or(rt.now))
    }
}

pub(crate) fn agent_is_idle(rt: &Runtime<impl Host>) -> bool {
    let Agent { followed, arming, claims, adoptions, catches, .. } = &rt.agent;
    followed.is_empty()
        && arming.is_empty()
        && claims.is_empty()
        && adoptions.is_empty()
        && catches.is_empty()
        && rt.agent.stored.is_empty()
        && rt.agent.guards.is_empty()
}
