//! The tracer's one piece of shared state.
//!
//! No Python code runs under its lock, so the lock is safe to take with or without Python's.
//! Messages are sent under it, so they leave in the order in which things happened.

use std::collections::VecDeque;
use std::sync::mpsc::Sender;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use hopstep_protocol::debug::{FromTracer, Pace, Progress, Reason, Remark, StepError, StepId};
use hopstep_protocol::{PeerId, Ticket};
use parking_lot::{Condvar, Mutex};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::breakpoints::Points;
use crate::frames::Shared;
use crate::host::send;
use crate::mode::Mode;
use crate::pace::Meter;
use crate::sites::Sites;
use crate::stop::{Callback, Stop};
use crate::strands::Strand;
use crate::{ThreadHandle, guard};

/// An offer can arrive just after its session's end, but not much later.
const REMEMBERED_ENDS: usize = 64;

static STATE: LazyLock<Mutex<State>> = LazyLock::new(Mutex::default);
static SESSIONS_CHANGED: Condvar = Condvar::new();

#[derive(Default)]
pub(crate) struct State {
    pub sessions: FxHashMap<PeerId, Session>,
    ended: VecDeque<PeerId>,
    pub attempts: FxHashMap<Ticket, Attempt>,
    pub threads: FxHashMap<ThreadHandle, Thread>,
    pub calls: crate::methods::Calls,
    pub last_serial: u32,
    /// When a stop last began or ended.
    pub last_move: Option<Instant>,
    /// Events that were switched off as unwanted may now be wanted.
    pub wants_more: bool,
    /// Dropping a frame can run user code, so that waits until the lock is free.
    discarded: Vec<Box<dyn Send>>,
}

pub(crate) struct Session {
    pub points: Arc<Points>,
    /// By the address of the code.
    pub sites: FxHashMap<usize, Arc<Sites>>,
    /// At this size, `sites` is rid of the code that nothing else holds.
    pub prune_at: usize,
    /// The code that has any sites.
    pub lined: Vec<Shared>,
    /// The breakpoints for which `Bound` (true) or `Lacks` has been sent.
    pub reported: FxHashSet<(u32, bool)>,
    /// It has been told that a stray has passed one of these breakpoints.
    pub knows_of_stray: bool,
    /// The same, for code that hopstep itself has called.
    pub knows_of_unseen: bool,
}

pub(crate) struct Attempt {
    /// A landing can overtake the `Trace` that names the session.
    pub session: Option<PeerId>,
    pub main: ThreadHandle,
    /// The kernel's id for that thread, if it was traced from its start.
    pub main_id: Option<libc::pid_t>,
    /// The `follow` steps during which its breakpoints do not fire, each with the call that it began in.
    pub following: Vec<(StepId, Option<Ticket>)>,
    pub pace: Pace,
    /// Set while it is a copy of a paused task.
    pub standstill: Option<crate::standstill::Standstill>,
    pub reads: crate::past::reads::Reads,
}

pub(crate) struct Thread {
    pub ticket: Ticket,
    pub mode: Mode,
    /// In an actor, the call that `mode` is for, and the modes of the thread's other calls.
    pub call: Option<Ticket>,
    pub shelf: Vec<(Option<Ticket>, Mode)>,
    /// A thread that was blocked when this was set parks at its next event.
    pub stop: Option<Stop>,
    /// It is to park for its attempt's `standstill`.
    pub is_still: bool,
    /// Set while the thread is parked. Dropping it wakes the thread.
    pub callbacks: Option<Sender<Callback>>,
    /// The code whose first line comes next, if it has a function breakpoint.
    pub entering: Option<usize>,
    pub meter: Meter,
    /// The `into` whose line gave this thread its work.
    pub serves: Option<StepId>,
}

impl Thread {
    pub fn watches(&self, code: usize) -> bool {
        self.is_unparked() || self.is_stepped_in(code)
    }

    pub fn is_stepped_in(&self, code: usize) -> bool {
        self.modes().any(|(_, mode)| mode.watches(code))
    }

    pub fn must_park(&self) -> bool {
        self.stop.is_some() || self.is_still
    }

    /// Whether it has been reported as paused or still, but is still running or blocked.
    pub fn is_unparked(&self) -> bool {
        self.must_park() && self.callbacks.is_none()
    }
}

pub(crate) fn with<T>(work: impl FnOnce(&mut State) -> T) -> T {
    let mut state = STATE.lock();
    let result = work(&mut state);
    let discarded = std::mem::take(&mut state.discarded);
    drop(state);
    drop(discarded);
    result
}

/// Waits for a session's first `Configure`. False if the session has ended, or it does not come.
pub(crate) fn await_session(session: PeerId, limit: Duration) -> bool {
    let mut state = STATE.lock();
    let is_unknown =
        |state: &mut State| !state.sessions.contains_key(&session) && !state.ended.contains(&session);
    SESSIONS_CHANGED.wait_while_for(&mut state, is_unknown, limit);
    state.sessions.contains_key(&session)
}

pub(crate) fn cannot_stop(ticket: Ticket, why: impl Into<String>) {
    send(FromTracer::Remark { ticket, remark: Remark::CannotStop(why.into()) });
}

pub(crate) fn fail(ticket: Ticket, step: StepId, error: StepError, why: impl Into<String>) {
    send(FromTracer::Progress { ticket, step, progress: Progress::Failed(error, why.into()) });
}

pub(crate) fn waiting(ticket: Ticket, step: StepId, what: String) {
    send(FromTracer::Progress { ticket, step, progress: Progress::Waiting { on: Vec::new(), what } });
}

impl State {
    pub fn discard(&mut self, objects: impl Send + 'static) {
        self.discarded.push(Box::new(objects));
    }

    pub fn configure(&mut self, session: PeerId, points: Arc<Points>) {
        let fresh = Session {
            points,
            sites: FxHashMap::default(),
            prune_at: 0,
            lined: Vec::new(),
            reported: FxHashSet::default(),
            knows_of_stray: false,
            knows_of_unseen: false,
        };
        let old = self.sessions.insert(session, fresh);
        self.discard(old);
        self.ended.retain(|ended| *ended != session);
        self.wants_more = true;
        SESSIONS_CHANGED.notify_all();
    }

    pub fn end_session(&mut self, session: PeerId) {
        let theirs =
            self.attempts.iter().filter(|(_, attempt)| attempt.session.is_none_or(|own| own == session));
        for ticket in theirs.map(|(ticket, _)| *ticket).collect::<Vec<_>>() {
            self.untrace(ticket);
        }
        let old = self.sessions.remove(&session);
        self.discard(old);
        self.ended.push_front(session);
        self.ended.truncate(REMEMBERED_ENDS);
        SESSIONS_CHANGED.notify_all();
    }

    pub fn untrace(&mut self, ticket: Ticket) {
        match self.attempts.get_mut(&ticket).filter(|it| it.standstill.is_some()) {
            // The pause that it waits for may be another session's.
            Some(attempt) => {
                (attempt.session, attempt.following) = Default::default();
                self.threads_of(ticket).into_iter().for_each(|it| self.run_free(it));
            }
            None => self.remove_attempt(ticket),
        }
    }

    pub fn session_of(&self, thread: ThreadHandle) -> Option<&Session> {
        self.sessions.get(&self.attempts.get(&self.threads.get(&thread)?.ticket)?.session?)
    }

    pub fn threads_of(&self, ticket: Ticket) -> Vec<ThreadHandle> {
        self.threads.iter().filter(|(_, thread)| thread.ticket == ticket).map(|(handle, _)| *handle).collect()
    }

    pub fn is_scripts_side_thread(&self, thread: ThreadHandle) -> bool {
        self.attempts.get(&Ticket::CLIENT).is_some_and(|script| script.main != thread)
    }

    pub fn step_of(&self, thread: ThreadHandle) -> Option<StepId> {
        self.threads.get(&thread)?.mode.step()
    }

    /// The pause that the thread has been asked for, if it has not yet landed.
    pub fn halt_of(&self, thread: ThreadHandle) -> Option<(StepId, Reason)> {
        match &self.threads.get(&thread)?.mode {
            Mode::Halt { step, reason } => Some((*step, reason.clone())),
            _ => None,
        }
    }

    /// Whether breakpoints pass this thread by.
    pub fn is_muted(&self, thread: ThreadHandle) -> bool {
        self.threads.get(&thread).is_none_or(|thread| {
            let follows = |attempt: &Attempt| attempt.following.iter().any(|(_, call)| *call == thread.call);
            thread.mode.mutes_breakpoints() || self.attempts.get(&thread.ticket).is_none_or(follows)
        })
    }

    /// Traces these threads as part of an attempt. If it is new, the first is its own.
    pub fn trace(&mut self, ticket: Ticket, session: Option<PeerId>, threads: &[ThreadHandle]) {
        if let Some(&main) = threads.first() {
            let fresh = Attempt {
                session,
                main,
                main_id: None,
                following: Vec::new(),
                pace: Pace::Normal,
                standstill: None,
                reads: Default::default(),
            };
            self.attempts.entry(ticket).or_insert(fresh);
            guard::set_active(true);
        }
        if let Some(attempt) = self.attempts.get_mut(&ticket) {
            attempt.session = attempt.session.or(session);
        }
        for handle in threads {
            if self.threads.get(handle).is_none_or(|thread| thread.ticket != ticket) {
                self.remove_thread(*handle);
                let meter = Meter::default();
                let fresh = Thread {
                    ticket,
                    mode: Mode::Run,
                    call: None,
                    shelf: Vec::new(),
                    stop: None,
                    is_still: false,
                    callbacks: None,
                    entering: None,
                    meter,
                    serves: None,
                };
                self.threads.insert(*handle, fresh);
            }
        }
    }

    /// A decorator may call the task's function on another thread, so all of them look for its first line.
    pub fn share_entry(&mut self, handle: ThreadHandle) {
        let main = self.threads.get(&handle).and_then(|it| self.attempts.get(&it.ticket)).map(|it| it.main);
        let Some(main) = main.filter(|main| *main != handle).and_then(|main| self.threads.get(&main)) else {
            return;
        };
        if let Mode::Entry { code: code @ Some(_), step, reason } = &main.mode {
            self.set_mode(handle, Mode::Entry { code: code.clone(), step: *step, reason: reason.clone() });
        }
    }

    /// As one thread stops, the others cease to look for the function's first line.
    pub fn end_entry(&mut self, ticket: Ticket, landed: Option<StepId>) {
        let looks = |strand: Strand, mode: &Mode| {
            self.threads[&strand.thread].ticket == ticket
                && matches!(mode, Mode::Entry { step, .. } if *step == landed)
        };
        self.end_modes(self.strands_where(looks));
    }

    pub fn end_modes(&mut self, strands: Vec<Strand>) {
        strands.into_iter().for_each(|it| self.within(it, |state| state.set_mode(it.thread, Mode::Run)));
    }

    /// Any launches that the old mode still holds go free.
    pub fn set_mode(&mut self, handle: ThreadHandle, mode: Mode) {
        let Some(thread) = self.threads.get_mut(&handle) else { return self.discard(mode) };
        self.wants_more |= mode.is_watching();
        let mut old = std::mem::replace(&mut thread.mode, mode);
        if let Mode::Searching(search) = &mut old {
            search.free(thread.ticket, None);
        }
        self.discard(old);
    }

    /// Ends the thread's step with an error, unless that step is `except`.
    pub fn abandon_step(
        &mut self,
        handle: ThreadHandle,
        except: Option<StepId>,
        error: StepError,
        why: &str,
    ) {
        if let Some(thread) = self.threads.get(&handle)
            && let Some(step) = thread.mode.step().filter(|step| Some(*step) != except)
            && !self.has_shared_entry(handle)
        {
            fail(thread.ticket, step, error, why);
        }
        self.set_mode(handle, Mode::Run);
    }

    /// The step of such a thread goes on without it.
    fn has_shared_entry(&self, handle: ThreadHandle) -> bool {
        self.threads.get(&handle).is_some_and(|thread| {
            matches!(thread.mode, Mode::Entry { .. })
                && thread.call.and_then(|call| self.calls.thread_of(call)) != Some(handle)
                && self.attempts.get(&thread.ticket).is_some_and(|attempt| attempt.main != handle)
        })
    }

    fn run_free(&mut self, handle: ThreadHandle) {
        self.resume(handle, Mode::Run, None);
        self.end_modes(self.strands_where(|it, _| it.thread == handle));
    }

    pub fn remove_thread(&mut self, handle: ThreadHandle) {
        if self.threads.contains_key(&handle) {
            self.run_free(handle);
            self.with_meter(handle, std::mem::take);
            let thread = self.threads.remove(&handle);
            self.discard(thread);
        }
    }

    pub fn remove_attempt(&mut self, ticket: Ticket) {
        for handle in self.threads_of(ticket) {
            self.remove_thread(handle);
        }
        let attempt = self.attempts.remove(&ticket);
        self.discard(attempt);
        guard::set_active(!self.attempts.is_empty());
    }
}
