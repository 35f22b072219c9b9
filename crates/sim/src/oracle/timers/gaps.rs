//! A timer that has stopped for a pause stays stopped for as long as the pause, whichever of its ancestors fail.
//!
//! The shortest gap fires a timer that has nearly run out. The programs' timeouts are too long to show that, so this
//! asks the runtimes.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::worker::{FromWorker, RequestId, ToWorker};
use hopstep_protocol::{ObjectId, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::Runtime;

use super::LATENESS;
use crate::host::SimHost;
use crate::oracle::{Oracle, Run, RunId};

pub type RequestKey = (PeerId, WorkerId, RequestId);

struct Request {
    by: Ticket,
    objects: Vec<ObjectId>,
    since: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Attempt(Ticket, RunId),
    Wait(Ticket, RequestId, ObjectId),
}

/// A timer on a peer, and the waits that lead from it to a pause. An answer to any of them frees it.
type Dependant = (PeerId, Timer, Vec<RequestKey>);

#[derive(Default)]
pub struct Gaps {
    open: BTreeMap<RequestKey, Request>,
    /// By the run and the start of the pause that has stopped them.
    stopped: BTreeMap<(PeerId, Timer, RunId, Duration), Vec<RequestKey>>,
}

impl Timer {
    fn is_held(self, runtime: &Runtime<SimHost>) -> Option<bool> {
        match self {
            Self::Attempt(ticket, _) => hopstep_agent::is_attempt_held(runtime, ticket),
            Self::Wait(by, ..)
                if by != Ticket::CLIENT && hopstep_agent::is_attempt_held(runtime, by).is_none() =>
            {
                None
            }
            Self::Wait(.., id) => hopstep_agent::is_result_held(runtime, id),
        }
    }
}

impl Oracle {
    pub fn note_from_worker(&mut self, peer: PeerId, worker: WorkerId, message: &FromWorker) {
        match message {
            _ if self.checks_only_answers => {}
            FromWorker::Get(it) | FromWorker::Wait { waiting: it, .. } => {
                let request = Request { by: it.by, objects: it.objects.clone(), since: self.now };
                self.pauses.gaps.open.insert((peer, worker, it.request), request);
            }
            FromWorker::Withdraw(request) => self.close_request((peer, worker, *request)),
            _ => {}
        }
    }

    pub fn note_to_worker(&mut self, peer: PeerId, worker: WorkerId, message: &ToWorker) {
        match message {
            _ if self.checks_only_answers => {}
            ToWorker::Reply { request, .. } => self.close_request((peer, worker, *request)),
            _ => {}
        }
    }

    fn close_request(&mut self, key: RequestKey) {
        self.pauses.gaps.open.remove(&key);
        self.pauses.gaps.stopped.retain(|_, through| !through.contains(&key));
    }

    /// The timeouts of a paused run's ancestors, and the waits for it and for those of them that wait for it.
    fn dependants(&self, paused: RunId) -> Vec<Dependant> {
        let (mut timers, mut held_up) = (Vec::new(), BTreeMap::new());
        for run in self.present_line(paused).into_iter().rev().filter(|run| self.live.contains(run)) {
            let Run { peer, ticket, task, .. } = self.runs[run];
            let Some(((job, _), task)) = task.zip(self.present_task(run)) else { continue };
            // A saved job's submitter is not its ancestor.
            if self.runs[paused].task.is_some_and(|it| it.0 == job) {
                timers.push((peer, Timer::Attempt(ticket, run), Vec::new()));
            }
            let is_own = |it: &Dependant| it.0 == peer && matches!(it.1, Timer::Wait(by, ..) if by == ticket);
            let own = self.waits_on(&held_up).into_iter().find(is_own).map(|it| it.2);
            held_up.extend(if run == paused { Some(Vec::new()) } else { own }.map(|it| (task, it)));
        }
        timers.extend(self.waits_on(&held_up));
        timers
    }

    /// Leaves out those that are too young for their news to have come round.
    fn waits_on(&self, tasks: &BTreeMap<TaskId, Vec<RequestKey>>) -> Vec<Dependant> {
        let mut waits = Vec::new();
        for (key, request) in self.pauses.gaps.open.iter().filter(|it| it.1.since + LATENESS < self.now) {
            for id in &request.objects {
                if let Some(through) = self.producer_of(*id).and_then(|task| tasks.get(&task)) {
                    waits.push((key.0, Timer::Wait(request.by, key.2, *id), [through, &[*key][..]].concat()));
                }
            }
        }
        waits
    }

    fn is_still_paused(&self, run: RunId, since: Duration) -> bool {
        self.is_in_safe_hands(run) && self.pauses.paused_at[&run] == since
    }

    /// Notes the timers that have stopped for a pause.
    pub fn note_holds<'a>(&mut self, runtime_of: impl Fn(PeerId) -> Option<&'a Runtime<SimHost>>) {
        let mut stopped = std::mem::take(&mut self.pauses.gaps.stopped);
        stopped.retain(|(.., run, since), _| self.is_still_paused(*run, *since));
        for &run in self.live.iter().filter(|run| !self.checks_only_answers && self.is_in_safe_hands(**run)) {
            // Until the pause's own hold has come, a timer may stand still for another reason.
            let since = self.pauses.paused_at[&run];
            let harmed = self.last_harm(&self.hosts(self.line_of(self.runs[run].script)));
            if self.now < harmed.unwrap_or_default().max(since) + LATENESS {
                continue;
            }
            for (peer, timer, through) in self.dependants(run) {
                if runtime_of(peer).and_then(|it| timer.is_held(it)) == Some(true) {
                    stopped.insert((peer, timer, run, since), through);
                }
            }
        }
        self.pauses.gaps.stopped = stopped;
    }

    /// It has been replaced, or a task between the two has ended and left no way up: its machine has been lost, or
    /// it was not debugged and the ancestor has no timeout to stop.
    fn is_no_longer_above(&self, ancestor: RunId, paused: RunId) -> bool {
        let is_lost = |id: RunId| self.evicted.contains(&self.runs[id].peer);
        let is_retried = |id: RunId| self.runs[id + 1..].iter().any(|it| it.script == self.runs[id].script);
        let has_ended = |id: RunId| self.runs[id].ended.is_some() && !self.runs[id].crashed;
        // A hold that passes over an ended task is sent again when its channel is lost.
        let is_cut_off =
            self.severed.get(&self.runs[ancestor].peer).is_some_and(|at| self.now < *at + LATENESS);
        let line = self.line_of_runs(paused).into_iter();
        let line = line.skip_while(|id| self.runs[*id].script != self.runs[ancestor].script);
        let scripts: Vec<_> = line.map(|id| self.runs[id].script).collect();
        // A retry may have taken an attempt's place between the two.
        let mut between = (0..self.runs.len()).filter(|id| scripts.contains(&self.runs[*id].script));
        let is_attached = self.ancestry(paused).any(|it| it.marked_by != self.runs[paused].seen_by);
        let has_timeout = self.plan.scripts[self.runs[ancestor].script].options.timeout.is_some();
        self.line_of_runs(ancestor).into_iter().any(|id| is_lost(id) || is_retried(id))
            || between.any(|id| has_ended(id) && (is_lost(id) || is_attached && !has_timeout || is_cut_off))
    }

    /// At the end of each of a runtime's turns.
    pub fn check_holds(&mut self, me: PeerId, runtime: &Runtime<SimHost>) {
        let is_running = |&&(peer, timer, run, since): &&(PeerId, Timer, RunId, Duration)| {
            peer == me
                && timer.is_held(runtime) == Some(false)
                && self.is_still_paused(run, since)
                && !self.evicted.contains(&me)
        };
        let running: Vec<_> = self.pauses.gaps.stopped.keys().filter(is_running).copied().collect();
        for key @ (_, timer, run, _) in running {
            if let Timer::Attempt(_, own) = timer
                && excuse!(self, "timeouts that run above a pause", self.is_no_longer_above(own, run))
            {
                self.pauses.gaps.stopped.remove(&key);
                continue;
            }
            let rule = match timer {
                Timer::Attempt(..) => "an ancestor's timeout stays stopped for the whole pause",
                Timer::Wait(..) => "a wait's timeout stays stopped for the whole pause",
            };
            self.broken(rule, format!("{timer:?} runs on {me} while {} is paused", self.name(run)));
        }
    }
}
