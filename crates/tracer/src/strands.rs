//! Which of an actor's calls a mode is for. An event loop's calls share a thread, and each has a mode of its own.
//!
//! `Thread::mode` is that of the call which the thread was last seen in. The others' wait on its `shelf`.

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{Reason, Remark, StepError, StepId};
use pyo3::prelude::*;

use crate::mode::Mode;
use crate::state::{self, State, Thread};
use crate::{ThreadHandle, methods};

/// What a thread does for one call. With no `call` it is a task's work, or an actor's own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Strand {
    pub thread: ThreadHandle,
    pub call: Option<Ticket>,
}

impl Thread {
    pub fn modes(&self) -> impl Iterator<Item = (Option<Ticket>, &Mode)> {
        [(self.call, &self.mode)].into_iter().chain(self.shelf.iter().map(|(call, mode)| (*call, mode)))
    }

    pub fn mode_for(&mut self, call: Option<Ticket>) -> Option<&mut Mode> {
        let shelved = self.shelf.iter_mut().find(|it| it.0 == call).map(|it| &mut it.1);
        if self.call == call { Some(&mut self.mode) } else { shelved }
    }

    fn turn_to(&mut self, call: Option<Ticket>) {
        if self.call == call {
            return;
        }
        let wanted = self.shelf.extract_if(.., |it| it.0 == call).last().map(|it| it.1);
        let old = std::mem::replace(&mut self.mode, wanted.unwrap_or_default());
        let its_call = std::mem::replace(&mut self.call, call);
        self.shelf.extend((!matches!(old, Mode::Run)).then_some((its_call, old)));
    }
}

/// Before a thread looks at its own mode.
pub(crate) fn focus(py: Python<'_>) {
    if methods::is_serving() {
        let (me, call) = (ThreadHandle::current(py), methods::current(py));
        state::with(|state| state.turn_to(Strand { thread: me, call: state.calls.if_open(call) }));
    }
}

impl State {
    pub fn turn_to(&mut self, strand: Strand) {
        self.threads.entry(strand.thread).and_modify(|it| it.turn_to(strand.call));
    }

    /// Whether the thread is in an actor's own work, which has no result.
    pub fn is_between_calls(&self, thread: ThreadHandle) -> bool {
        methods::is_serving() && self.strand_on(thread).call.is_none()
    }

    /// The strand that the thread was last seen in.
    pub fn strand_on(&self, thread: ThreadHandle) -> Strand {
        Strand { thread, call: self.threads.get(&thread).and_then(|it| it.call) }
    }

    /// Does `work` with this strand's mode as its thread's.
    pub fn within<T>(&mut self, strand: Strand, work: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.strand_on(strand.thread);
        self.turn_to(strand);
        let result = work(self);
        self.turn_to(before);
        result
    }

    pub fn strands_where(&self, test: impl Fn(Strand, &Mode) -> bool) -> Vec<Strand> {
        let all = self
            .threads
            .iter()
            .flat_map(|(&thread, it)| it.modes().map(move |(call, mode)| (Strand { thread, call }, mode)));
        all.filter(|(strand, mode)| test(*strand, mode)).map(|(strand, _)| strand).collect()
    }

    pub fn strand_with(&self, thread: ThreadHandle, step: StepId) -> Option<Strand> {
        let (call, _) = self.threads.get(&thread)?.modes().find(|(_, mode)| mode.step() == Some(step))?;
        Some(Strand { thread, call })
    }

    /// As `abandon_step`, for every call on the thread.
    pub fn abandon_steps(
        &mut self,
        thread: ThreadHandle,
        except: Option<StepId>,
        error: StepError,
        why: &str,
    ) {
        for strand in self.strands_where(|it, _| it.thread == thread) {
            self.within(strand, |state| state.abandon_step(thread, except, error, why));
        }
    }

    /// An answered call's thread or coroutine is the actor's own from now on, and keeps its step.
    pub fn hand_to_actor(&mut self, strand: Strand) {
        let Strand { thread, call } = strand;
        let take = |state: &mut Self| Some(std::mem::take(&mut state.threads.get_mut(&thread)?.mode));
        if let Some(mode) = self.within(strand, take).filter(|it| !matches!(it, Mode::Run)) {
            self.within(Strand { thread, call: None }, |state| {
                state.abandon_step(
                    thread,
                    None,
                    StepError::Overtaken,
                    "a later step is in the same event loop",
                );
                state.set_mode(thread, mode);
            });
        }
        if self.strand_on(thread).call == call {
            self.turn_to(Strand { thread, call: None });
        }
    }

    /// A stop that was ordered for the actor as a whole lands in whichever call comes to a line.
    pub fn take_actors_arrival(&mut self, me: ThreadHandle) {
        let Some(thread) = self.threads.get_mut(&me).filter(|it| matches!(it.mode, Mode::Run)) else {
            return;
        };
        let is_arrival = |it: &mut (Option<Ticket>, Mode)| {
            matches!(it, (None, Mode::Entry { .. } | Mode::Halt { reason: Reason::Pause, .. }))
        };
        if let Some((_, mode)) = thread.shelf.extract_if(.., is_arrival).last() {
            thread.mode = mode;
        }
    }

    /// True if a stop of the calling thread would hold up another call's step. The session is then told.
    pub fn gives_way(&mut self, me: ThreadHandle) -> bool {
        let Some(thread) = self.threads.get(&me) else { return false };
        let is_beside = |call: Ticket| Some(call) != thread.call && self.calls.thread_of(call) == Some(me);
        let followers = self.attempts.get(&thread.ticket).into_iter().flat_map(|it| &it.following);
        let followed = followers.filter(|(_, call)| call.is_some_and(is_beside)).map(|(step, _)| *step);
        let is_step = |mode: &&Mode| !matches!(mode, Mode::Halt { reason: Reason::Pause, .. });
        let stepped = thread.shelf.iter().map(|(_, mode)| mode).filter(is_step).filter_map(Mode::step);
        let Some(step) = stepped.chain(followed).max() else { return false };
        if self.calls.gave_way_to.replace(step) != Some(step) {
            state::cannot_stop(thread.ticket, Remark::GAVE_WAY);
        }
        true
    }
}
