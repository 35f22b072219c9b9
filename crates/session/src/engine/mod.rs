//! The session as a state machine.
//!
//! A driver calls `set_time`, then any number of `on_*` methods, then `settle`. It then drains `poll_output`,
//! and sleeps until more input comes or `next_wake` is due.

mod admin;
mod adoption;
mod attach;
mod copies;
mod listing;
mod peer_waits;
mod peers;
mod points;
mod recent;
mod steps;
mod stops;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopstep_protocol::debug::{AttemptAt, Command, Debug, Notice, SessionRoute, StepId};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{Guest, Identity, JobId, PeerId, TaskId};

use self::peer_waits::{Heard, PeerWait};
use crate::limits::{MAX_EVENTS, MAX_TEXT_BYTES};
use crate::{CallId, Error, Event, EventKind, Output, Reply, Request, Result, Update};

pub struct Engine {
    me: PeerId,
    identity: Identity,
    now: Duration,
    /// The last number given to a step or a question. It starts at random, as sessions can share a tracer.
    serial: u64,
    /// Why the session is ending, once it is.
    ending: Option<String>,
    vouching: steps::vouching::Vouching,
    outputs: VecDeque<Output>,
    events: VecDeque<Event>,
    peer_waits: Vec<PeerWait>,
    peers: peers::Peers,
    points: points::Points,
    catches: attach::catches::Catches,
    snapshots: attach::snapshots::Snapshots,
    matches: attach::matches::Matches,
    limits: attach::limits::Limits,
    copies: copies::Copies,
    guards: adoption::twin_jobs::Guards,
    stops: stops::Stops,
    steps: BTreeMap<StepId, steps::Step>,
    permits: steps::permits::Permits,
    waiters: steps::waiters::Waiters,
    retries: adoption::retries::Retries,
    attached: BTreeSet<JobId>,
    /// The job of each whole attach that waits for its owner.
    attaching: Vec<JobId>,
    sweeps: attach::sweeps::Sweeps,
}

impl Engine {
    pub fn new(me: PeerId, identity: Identity, gateway: PeerId) -> Self {
        Self {
            me,
            identity,
            now: Duration::ZERO,
            serial: me.0 << 24 >> 1,
            ending: None,
            vouching: steps::vouching::Vouching::default(),
            outputs: VecDeque::new(),
            events: VecDeque::new(),
            peer_waits: Vec::new(),
            peers: peers::Peers::new(gateway),
            points: points::Points::default(),
            catches: attach::catches::Catches::default(),
            snapshots: attach::snapshots::Snapshots::default(),
            matches: attach::matches::Matches::default(),
            limits: attach::limits::Limits::default(),
            copies: copies::Copies::default(),
            guards: adoption::twin_jobs::Guards::default(),
            stops: stops::Stops::default(),
            steps: BTreeMap::new(),
            permits: steps::permits::Permits::default(),
            waiters: steps::waiters::Waiters::default(),
            retries: adoption::retries::Retries::default(),
            attached: BTreeSet::new(),
            attaching: Vec::new(),
            sweeps: attach::sweeps::Sweeps::default(),
        }
    }

    /// Time since any fixed moment. It never goes back.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn on_request(&mut self, call: CallId, request: Request) {
        if let Err(error) = self.begin(call, request) {
            self.reply(call, Err(error));
        }
    }

    /// `sender` is whose credential `from` holds, if it is a guest.
    pub fn on_message(&mut self, from: PeerId, sender: Option<&Identity>, message: Message) {
        match message {
            Message::JobStatus(job, status) => self.hear(from, Heard::Job(job, status)),
            Message::Debug(debug) => match *debug {
                Debug::Notice(notice) => self.on_notice(from, notice),
                Debug::Admin(admin) => self.on_admin(from, sender, admin),
                Debug::Command(_) | Debug::Agent(_) => {}
            },
            _ => {}
        }
    }

    /// Answers `Output::ListGuests`.
    pub fn on_guests(&mut self, guests: Vec<Guest>) {
        self.hear(self.me, Heard::Guests(guests));
    }

    /// Fires due timers, and sends what the inputs since the last call have made necessary.
    pub fn settle(&mut self) {
        self.expire_catches();
        self.tend_matches();
        self.expire_waiters();
        self.poll_steps();
        self.finish_peer_waits();
        self.review_guards();
        self.review_copies();
        if !self.stops.early.is_empty() {
            self.land_early_steps();
            self.review_guards();
            self.review_copies();
        }
        self.review_launches();
        self.refresh_watches();
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn next_wake(&self) -> Option<Duration> {
        let peer_waits = self.peer_waits.iter().map(|peer_wait| peer_wait.deadline);
        let polls = self.steps.values().map(|step| step.poll_at);
        let others = [
            self.waiters.next_deadline(),
            self.catches.next_deadline(),
            self.matches.next_deadline(),
            self.retries.launches.next_review,
            self.guards.next_review,
            self.retries.copies.next_review,
        ];
        peer_waits.chain(polls).chain(others.into_iter().flatten()).min()
    }

    /// What marks work as this session's.
    pub fn route(&self) -> SessionRoute {
        SessionRoute { session: self.me, via: self.peers.gateway }
    }

    pub fn events(&self) -> Vec<Event> {
        self.events.iter().cloned().collect()
    }

    fn begin(&mut self, call: CallId, request: Request) -> Result<()> {
        if let Some(why) = &self.ending {
            return Err(Error::Closed(why.clone()));
        }
        match request {
            Request::SetPoint { id, spec, doubts } => self.set_point(call, id, spec, doubts)?,
            Request::RemovePoint(id) if self.catches.has(id) => self.remove_catch(call, id),
            Request::RemovePoint(id) => self.remove_point(call, id)?,
            Request::StopOnRaise(on) => self.stop_on_raise(call, on),
            Request::Replay { job, of } => self.expect_replay(call, job, of),
            Request::Catch(spec) => self.add_catch(call, spec)?,
            Request::Attach(job) => {
                self.attach(job, move |engine, done| engine.reply(call, done.map(|()| Reply::Done)));
            }
            Request::Wait { timeout } => self.wait(call, timeout),
            Request::Step { from, motion, timeout } => self.step(call, from, motion, timeout)?,
            Request::Pause { task, timeout } => self.pause(call, task, timeout),
            Request::Revisit { goal, timeout } => self.revisit(call, goal, timeout)?,
            Request::CancelStep(step) => self.cancel_step(call, step),
            Request::Resume(key) => self.resume(call, key)?,
            Request::ResumeAll => self.resume_all(call),
            Request::Check(key) => self.check(call, key),
            Request::Inspect { stop, frame, what } => self.inspect(call, stop, frame, what)?,
            Request::Source { stop, file } => self.source(call, stop, file)?,
            Request::Describe { stop, frame, object } => self.describe(call, stop, frame, object)?,
            Request::Jobs => self.list_jobs(call),
            Request::Find(filter) => self.find_jobs(call, filter),
            Request::Tasks(job) => self.list_tasks(call, job),
            Request::Sessions => self.list_sessions(call),
            Request::Release(session) => self.release(call, session)?,
        }
        Ok(())
    }

    fn on_notice(&mut self, from: PeerId, notice: Notice) {
        match notice {
            Notice::Subscribe | Notice::Paused(_) | Notice::Retrying { .. } | Notice::Matched { .. }
                if self.ending.is_some() =>
            {
                self.command(from, Command::End);
            }
            Notice::Subscribe => self.on_subscribe(from),
            Notice::Resting => self.on_resting(from),
            Notice::Paused(stopped) => self.on_paused(from, *stopped),
            Notice::Traced { who, lineage } => {
                self.stops.retrace(from, &who, &lineage);
                self.enter_orphans_below(who.task, false);
            }
            Notice::Resumed(stop) => self.on_resumed(from, stop),
            Notice::WorkerLost(ticket) => self.on_worker_lost(from, ticket),
            Notice::LostTouch(peer) => {
                self.note_lost_touch();
                self.fail_steps_between(from, peer);
            }
            Notice::Expired if from.is_guest() => {}
            Notice::Expired => self.expire(),
            Notice::Released(peer) => self.on_released(from, peer),
            Notice::Progress(step, progress) => self.on_progress(from, step, progress),
            Notice::Remark(who, remark) => self.on_remark(&who, remark),
            Notice::Retrying { task, failed, on, fate, why, passive } => {
                on.into_iter().for_each(|node| self.miss_caught(node, Some(task), &why));
                self.on_retrying(
                    from,
                    &adoption::retries::Failure { task, attempt: failed, on, fate, why, passive },
                );
            }
            Notice::GaveUp { task, why } => self.on_gave_up(task, &why),
            Notice::Launch(notice) => self.on_launch_notice(from, *notice),
            Notice::CancelWaits(who) => {
                // If its machine is lost first, no retry will hold its ancestors.
                self.retries.cancelled.insert(who.task);
                self.retries.note_change();
                let detail = format!("{} was cancelled, which takes effect when it resumes", who.function);
                self.event(EventKind::CancelWaits, Some(who.task), Some(who.node), detail);
            }
            Notice::Unsure(serial) => self.on_unsure(from, serial),
            Notice::Adrift(serial) => self.on_adrift(from, serial),
            Notice::Evicted(nodes) => nodes.into_iter().for_each(|node| self.on_evicted(node)),
            Notice::Clock(reading) => self.permits.note_clock(from, reading, self.now),
            Notice::Overdue(step) => self.on_overdue(from, step),
            Notice::Matched { ticket, catch, job, task } => {
                self.on_matched(AttemptAt { peer: from, ticket }, catch, job, task)
            }
            Notice::Snapshot { ticket, job, task, labels, stack } => {
                self.on_snapshot(AttemptAt { peer: from, ticket }, job, task, labels, *stack)
            }
            Notice::Slow { ticket, catch, call } => {
                self.on_slow(AttemptAt { peer: from, ticket }, catch, *call)
            }
            Notice::Reprs { ticket, catch, variables } => {
                self.finish_snapshot(AttemptAt { peer: from, ticket }, catch, variables)
            }
            Notice::CatchFailed(catch, error) => {
                self.on_bad_condition(catch, error, None, Some(self.peers.name(from)))
            }
            Notice::Untaken(task, why) => self.miss_caught(from, Some(task), &why),
            Notice::HoldSpent(..) | Notice::HoldExpired { .. }
                if from.is_guest() || self.ending.is_some() => {}
            Notice::HoldSpent(job, spent) => self.on_hold_spent(from, job, spent),
            Notice::HoldExpired { job, who, limit, is_nodes } => {
                self.on_hold_expired(job, who, limit, is_nodes)
            }
            Notice::Unasked(step, job) => self.on_unasked(step, job),
            Notice::Guard(notice) => self.on_guard_notice(from, notice),
            Notice::Call(purpose, call) => self.on_call(purpose, call),
            Notice::OriginalEnded(task, ending) => self.on_original_ended(task, ending),
            Notice::CatchSeen(catch) => self.catches.note_seen(catch),
            Notice::CatchPassed(catch, task, why) => self.on_catch_passed(from, catch, task, why),
            Notice::CatchRefused(why) => self.on_catch_refused(&why),
            Notice::Attached { job, task, .. } => {
                self.matches.note_hop(from, job, task);
                self.sweeps.note_hop(from, job);
                self.hear(from, Heard::Notice(notice));
            }
            Notice::Reserved(job) => {
                let is_wanted = self.attaching.contains(&job) && self.ending.is_none();
                self.command(from, Command::Confirm { job, is_wanted });
                self.hear(from, Heard::Notice(notice));
            }
            Notice::Swept(id, ref findings) => {
                self.sweeps.note_answer(from, id, findings);
                self.hear(from, Heard::Notice(notice));
            }
            Notice::Guarded(id) => {
                self.guards.note_answer(from, id);
                self.hear(from, Heard::Notice(notice));
            }
            Notice::Top(ref top) => {
                if !self.peers.is_evicted(from) {
                    self.retries.note_top(top);
                }
                self.hear(from, Heard::Notice(notice));
            }
            Notice::Configured(_)
            | Notice::Ended
            | Notice::Answer(..)
            | Notice::AttachRefused(..)
            | Notice::Tasks(..)
            | Notice::HasWork(..)
            | Notice::Descendants(..)
            | Notice::Object(..) => self.hear(from, Heard::Notice(notice)),
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn send(&mut self, to: PeerId, message: Message) {
        if !self.peers.is_evicted(to) {
            self.outputs.push_back(Output::Send(to, message));
        }
    }

    fn command(&mut self, to: PeerId, command: Command) {
        self.send(to, Message::Debug(Box::new(Debug::Command(command))));
    }

    fn reply(&mut self, call: CallId, mut reply: Result<Reply>) {
        if let Err(Error::MachineLost(why)) = &mut reply {
            self.peers.add_isolation(why);
        }
        self.outputs.push_back(Output::Reply(call, reply));
    }

    fn update(&mut self, update: Update) {
        self.outputs.push_back(Output::Update(update));
    }

    fn event(&mut self, kind: EventKind, task: Option<TaskId>, node: Option<String>, detail: String) {
        if matches!(kind, EventKind::Attached | EventKind::Caught | EventKind::Snapshot | EventKind::Released)
        {
            self.record(detail.clone());
        }
        let event = Event { kind, task, node, detail };
        if self.events.len() == MAX_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back(event.clone());
        self.update(Update::Event(event));
    }
}

fn check_length(text: &str) -> Result<()> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(Error::Invalid(format!("the text is longer than the limit of {MAX_TEXT_BYTES} bytes")));
    }
    Ok(())
}
