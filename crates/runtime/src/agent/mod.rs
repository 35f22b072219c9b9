//! The agent: a runtime's side of debugging.
//!
//! The rest of the runtime reaches it through the hooks that `no_agent.rs` lists. For work that no session has
//! touched, each is one test of an empty `Option`.

mod adoption;
mod attach;
mod catch;
mod claims;
mod credit;
mod fence;
mod follow;
mod halt;
mod haunts;
mod holds;
mod job_steps;
mod keys;
mod launches;
mod leases;
mod leave;
mod listing;
mod marking;
mod needs;
mod orphans;
mod pace;
mod permits;
mod race;
mod recall;
mod renaming;
mod reports;
mod reservations;
mod retries;
mod showing;
mod siblings;
mod spares;
mod state;
mod stops;
mod stored;
mod strays;
mod subscriptions;
mod twin_jobs;
mod urge;
mod view;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use claims::Claimant;
pub use claims::needs_claim;
use hopstep_protocol::debug::{
    Admin, AgentMessage, Command, Debug, FromTracer, Halt, Notice, Paused, Progress, SessionRoute, Sought,
    StepError, StepId, ToTracer, Token,
};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{BlobId, JobId, ObjectId, PeerId, TaskId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};
pub use state::{AttemptDebug, ObjectDebug, OwnedDebug, RequestDebug};

use crate::{Host, Runtime};

#[derive(Default)]
pub struct Agent {
    sessions: FxHashMap<PeerId, subscriptions::Subscription>,
    leases: leases::Leases,
    /// When each of the latest evictions was heard of, oldest first.
    evictions: VecDeque<(std::time::Duration, PeerId)>,
    /// Whatever may have changed its pace.
    unsettled: VecDeque<holds::Timed>,
    stalls: race::Stalls,
    /// Pauses whose holds are still on their way up, oldest first.
    unshown: BTreeMap<u64, Paused>,
    probes: Vec<showing::Probe>,
    /// The objects that each `follow` has armed here.
    followed: FxHashMap<(PeerId, StepId), Vec<ObjectId>>,
    /// Steps that wait for `Armed`, and the workers that they come from.
    arming: FxHashMap<(PeerId, StepId), WorkerId>,
    /// Steps into saved jobs that are on their way here.
    coming_jobs: FxHashMap<JobId, Halt>,
    /// The function groups that each worker has loaded for marked tasks.
    warm: FxHashMap<WorkerId, FxHashSet<BlobId>>,
    /// The spares that are still importing these modules.
    importing: FxHashMap<WorkerId, Vec<String>>,
    stored: stored::Stored,
    claims: FxHashMap<u64, claims::Claim>,
    recalls: BTreeMap<u64, recall::Recall>,
    adoptions: adoption::Adoptions,
    catches: Vec<catch::Catching>,
    guards: twin_jobs::Guards,
    reservations: reservations::Reservations,
    /// Each record on an attempt or a task holds a clone.
    records: Arc<()>,
    /// The jobs that were swept for lately, and each one's last sweep.
    sought: FxHashMap<JobId, (SessionRoute, Sought, u64)>,
}

impl Agent {
    /// No attempt or task here is of interest to a session, so a hook need not even look its own up.
    #[inline]
    pub fn is_dormant(&self) -> bool {
        Arc::strong_count(&self.records) == 1 && self.catches.is_empty() && self.sought.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Alarm {
    Fence(PeerId),
    LastWord(TaskId),
    Clock(PeerId),
    Order(u64),
    Beat,
    Show(u64),
    Linger(Ticket),
    Cancel(Ticket),
    Orphan(Ticket),
    Kept(Ticket),
    Keys,
    LostReads(Ticket),
    Catches(PeerId),
    Untaken(Ticket),
    Sought(JobId),
    Leases,
    Prepare(Ticket),
    Spare(PeerId),
}

impl<H: Host> Runtime<H> {
    #[cold]
    pub(crate) fn on_debug(&mut self, from: PeerId, message: Debug) {
        match message {
            Debug::Command(command) => self.on_command(from, command),
            Debug::Agent(message) => self.on_agent_message(from, message),
            Debug::Admin(Admin::Record(what)) => {
                let user = self.host.identity(from).map(|asker| asker.user).unwrap_or_default();
                tracing::info!("session {from} of {user:?}: {what:?}");
            }
            Debug::Notice(_) | Debug::Admin(_) => {}
        }
    }

    fn on_command(&mut self, session: PeerId, command: Command) {
        // One that is detaching still vouches, and its `End` may come after another node's word of it.
        if self.agent.leases.has_ended(session) && !matches!(command, Command::End | Command::Sure(_)) {
            return self.notify(session, Notice::Expired);
        }
        match command {
            Command::Configure(config) => self.configure(session, config),
            Command::Rest => self.note_rest_heard(session),
            Command::End => self.pass_fence(session, fence::Release::End),
            Command::Move { stop, motion, step, by } => self.take_move(session, stop, motion, step, by),
            Command::Renew { step, by } => self.take_renewal(session, step, by),
            Command::Discard(ticket) => self.pass_fence(session, fence::Release::Discard(ticket)),
            Command::Launch(command) => self.on_launch_command(session, *command),
            Command::Disarm(step) => self.disarm(session, step),
            Command::Ask { id, ticket, query } => self.ask(session, id, ticket, query),
            Command::Pause { task, step } => self.pause_task(session, task, step),
            Command::Attach { job, passive } => self.attach(session, job, passive),
            Command::Confirm { job, is_wanted } => self.confirm_attach(session, job, is_wanted),
            Command::Leave(job) => self.leave_job(session, job),
            Command::Sweep { id, jobs } => self.sweep(session, id, jobs),
            Command::Urge { step, followed, round } => {
                self.report_needs(session, step, &followed);
                self.report_if_unasked(session, step, &followed);
                self.urge_step(session, step, !followed.is_empty(), round);
            }
            Command::GoFirst { request, asked_at } => self.let_step_go_first(request, asked_at),
            Command::Retry(task, last) => self.allow_retry(session, task, last),
            Command::Sure(nonce) => self.take_assurance(session, nonce),
            Command::Catch { catches, lasts } => self.set_catches(session, catches, lasts),
            Command::Take { ticket, take } => self.take_caught(session, ticket, take),
            Command::Guard { id, guards } => self.set_guards(session, id, guards),
            Command::Keep(ticket) => self.keep_match(session, ticket),
            Command::List { id, job } => self.list_tasks(session, id, job),
            Command::AnyWork(id) => self.tell_if_working(session, id),
            Command::Describe { id, object } => self.describe(self.route_to(session), id, object),
        }
    }

    fn on_agent_message(&mut self, from: PeerId, message: AgentMessage) {
        match message {
            AgentMessage::Hold { task, attempt, hold, lag } => self.take_hold(from, task, attempt, hold, lag),
            AgentMessage::Below { ancestors, stray, pace } => self.take_below(from, ancestors, stray, pace),
            AgentMessage::Urge { object, round } => self.urge_object(object, round),
            AgentMessage::UrgeAttempt { task, round } => self.urge_producer(from, task, round),
            AgentMessage::FindReader(search) => self.search_for_reader(search),
            AgentMessage::UrgeHolders { object, round } => self.urge_holders(object, round),
            AgentMessage::Probe { task, origin, id } => self.take_probe(task, origin, id),
            AgentMessage::Probed(id) => self.take_probed(id),
            AgentMessage::MayLand(task) => self.expect_landing(from, task),
            AgentMessage::Pace { object, pace, lag } => self.hear_pace(from, object, pace, lag),
            AgentMessage::AskPace(object) => self.answer_pace(from, object),
            AgentMessage::Ended(_) | AgentMessage::Released(_) if from.is_guest() => {}
            AgentMessage::Ended(session) => self.take_end(session),
            AgentMessage::Released(session) => self.take_release(session),
            AgentMessage::Silent { session, wants_release } => {
                self.relay_silence(from, session, wants_release)
            }
            AgentMessage::KeepTime { task, attempt, start } => self.keep_time(from, (task, attempt), start),
            AgentMessage::Renewed { task, by } => self.take_renewed(from, task, by),
            AgentMessage::JobTook { job, ticket, took } => self.hear_job_took(job, ticket, took),
            AgentMessage::History { object, history } => self.take_history(from, object, history),
            AgentMessage::HaltTask { object, halt } => self.halt_task(object, halt),
            AgentMessage::HaltAttempt { task, halt } => self.halt_attempt(from, task, halt),
            AgentMessage::HaltJob { job, halt } => self.await_job(job, halt),
            AgentMessage::Arm { objects, token, origin, has_value } => {
                self.take_arm(objects, token, origin, has_value)
            }
            AgentMessage::Armed { token, refusal } => self.take_armed(token, refusal),
            AgentMessage::Stored { job, arbiters } => self.take_stored(from, job, arbiters),
            AgentMessage::FollowedInStore { job, object, arbiter, is_followed } => {
                self.agent.stored.hear(job, object, arbiter, is_followed)
            }
            AgentMessage::Claim { claim, object, is_for_store } => {
                self.arbitrate(Claimant { peer: from, claim, is_for_store }, object)
            }
            AgentMessage::Claimed { claim, object, token } => self.take_claimed(from, claim, object, token),
            AgentMessage::Recall { id, objects, arbiter } => self.take_recall(from, id, objects, arbiter),
            AgentMessage::Recalled { id, read } => self.take_recalled(from, id, read),
            AgentMessage::Mark { job, task, marker } => self.take_mark(from, job, task, marker),
            AgentMessage::Unmark { session, task } => self.take_unmark(from, session, task),
            AgentMessage::HeadStart { task, by } => self.take_head_start(task, by),
            AgentMessage::Adopt(adoption) => self.adopt(from, *adoption),
            AgentMessage::AdoptedReads { task, refs } => self.take_adopted_reads(task, refs),
            AgentMessage::SawId { task, object } => self.take_seen_id(task, object),
            AgentMessage::Prepare { route, spare } => self.expect_step(from, route, spare),
            AgentMessage::Describe { id, object, route } => self.describe(route, id, object),
        }
    }

    #[cold]
    pub(crate) fn on_tracer(&mut self, worker: WorkerId, message: FromTracer) {
        match message {
            FromTracer::Enlist(route) => self.enlist(route),
            FromTracer::Configured { session, version } => self.note_configured(session, worker, version),
            FromTracer::Imported => _ = self.agent.importing.remove(&worker),
            FromTracer::Paused(paused) => self.note_paused(worker, paused),
            FromTracer::Resumed(stop) => self.note_resumed(stop),
            FromTracer::SawId { ticket, object } => self.note_seen_id(ticket, object),
            FromTracer::Free { ticket, chosen } => self.free_launches(ticket, chosen),
            FromTracer::StopChild { ticket, step, child } => self.stop_child(ticket, step, child),
            FromTracer::Follow { ticket, step, object } => self.follow(ticket, step, object),
            FromTracer::Progress { ticket, step, progress } => {
                self.relay_progress(worker, ticket, step, progress)
            }
            FromTracer::Pace { ticket, pace } => self.change_attempt(ticket, |state| state.tracing = pace),
            FromTracer::Remark { ticket, remark } => {
                if let Some(who) = self.who(ticket) {
                    self.relay(ticket, Notice::Remark(who, remark));
                }
            }
            FromTracer::Answer { id, answer } => self.take_answer(id, answer),
            FromTracer::CatchSeen { session, catch } => self.notify(session, Notice::CatchSeen(catch)),
            FromTracer::CatchFailed { session, catch, error } => {
                self.notify(session, Notice::CatchFailed(catch, error))
            }
            FromTracer::Raised { ticket, session, catch } => self.note_raised(worker, ticket, session, catch),
            FromTracer::Matched { ticket, session, catch } => self.note_matched(ticket, session, catch),
        }
    }

    #[cold]
    pub(crate) fn ring_agent(&mut self, alarm: Alarm) {
        match alarm {
            Alarm::Fence(session) => self.open_fence(session),
            Alarm::LastWord(task) => self.owned.unblock(task),
            Alarm::Clock(session) => self.tell_time_if_paused(session),
            Alarm::Show(id) => self.show(id),
            Alarm::Linger(ticket) => self.end_lingering(ticket),
            Alarm::Order(request) => _ = self.try_finish(request),
            Alarm::Beat => self.beat_if_due(),
            Alarm::Cancel(ticket) => self.cancel_unless_paused(ticket),
            Alarm::Orphan(ticket) => self.end_orphan(ticket),
            Alarm::Kept(ticket) => self.drop_kept(ticket),
            Alarm::Keys => self.renew_keys(),
            Alarm::LostReads(ticket) => self.resume_lost_reads(ticket),
            Alarm::Catches(session) => self.agent.catches.retain(|catching| catching.session != session),
            Alarm::Untaken(ticket) => self.give_up_on_taker(ticket),
            Alarm::Spare(session) => self.top_up_spare(session),
            Alarm::Prepare(ticket) => self.prepare_next_step(ticket),
            Alarm::Leases => self.report_silences(),
            Alarm::Sought(job) => _ = self.agent.sought.remove(&job),
        }
    }

    pub(crate) fn debugger_lost_peer(&mut self, peer: PeerId) {
        self.note_eviction(peer);
        self.claims_lost_peer(peer);
        self.recalls_lost_peer(peer);
        self.strays_lost_peer(peer);
        if self.agent.sessions.contains_key(&peer) {
            // It has said goodbye, as no silence ends this channel.
            self.take_end(peer);
        } else if !self.peers.is_gone(peer) && !self.agent.leases.has_ended(peer) {
            for session in self.agent.sessions.keys().copied().collect::<Vec<_>>() {
                self.notify(session, Notice::LostTouch(peer));
            }
        }
    }

    pub(crate) fn sessions_and_pauses(&self) -> (u64, u64) {
        let paused = self.attempts.values().filter(|attempt| attempt.debug.is_paused());
        (self.agent.sessions.len() as u64, paused.count() as u64)
    }

    pub(crate) fn agent_is_idle(&self) -> bool {
        let Agent { followed, arming, claims, adoptions, catches, .. } = &self.agent;
        followed.is_empty()
            && arming.is_empty()
            && claims.is_empty()
            && adoptions.is_empty()
            && catches.is_empty()
            && self.agent.stored.is_empty()
            && self.agent.guards.is_empty()
    }

    fn route_to(&self, session: PeerId) -> SessionRoute {
        SessionRoute { session, via: self.host.route_to(session).unwrap_or(session) }
    }

    fn notify(&mut self, session: PeerId, notice: Notice) {
        self.send(session, Message::Debug(Box::new(Debug::Notice(notice))));
    }

    /// Tells the session that has marked this attempt.
    fn relay(&mut self, ticket: Ticket, notice: Notice) {
        if let Some(route) = self.route_of(ticket) {
            self.notify(route.session, notice);
        }
    }

    fn report(&mut self, token: Token, progress: Progress) {
        self.learn_route(token.route);
        self.notify(token.route.session, Notice::Progress(token.step, progress));
    }

    fn report_waiting(&mut self, token: Token, on: Option<PeerId>, what: String) {
        self.report(token, Progress::Waiting { on: on.into_iter().collect(), what });
    }

    fn fail_step(&mut self, token: Token, error: StepError, why: impl Into<String>) {
        self.report(token, Progress::Failed(error, why.into()));
    }

    fn tell_agent(&mut self, peer: PeerId, message: AgentMessage) {
        self.send(peer, Message::Debug(Box::new(Debug::Agent(message))));
    }

    fn tell_tracer(&mut self, worker: WorkerId, message: ToTracer) {
        if self.workers.contains_key(&worker) {
            self.host.tell(worker, ToWorker::Debug(Box::new(message)));
        }
    }

    fn set_alarm(&mut self, alarm: Alarm, after: std::time::Duration) {
        self.timers.set(crate::timers::Alarm::Agent(alarm), self.now.saturating_add(after));
    }

    fn cancel_alarm(&mut self, alarm: Alarm) {
        self.timers.cancel(crate::timers::Alarm::Agent(alarm));
    }
}
