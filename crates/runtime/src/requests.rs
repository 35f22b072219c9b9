//! `get` and `wait`.

use hopstep_protocol::peer::Verdict;
use hopstep_protocol::worker::{Reply, RequestId, ToWorker, Waiting};
use hopstep_protocol::{Failure, ObjectId, Outcome, Ticket, WorkerId};

use crate::agent::RequestDebug;
use crate::estate::{MAX_CARGO_BYTES, too_large};
use crate::objects::{Object, Waiter, is_lost};
use crate::timers::Alarm;
use crate::{Host, Runtime};

pub struct Request {
    pub worker: WorkerId,
    pub by: Ticket,
    id: RequestId,
    pub objects: Vec<ObjectId>,
    pub goal: Goal,
    pub aside: bool,
    /// False for a poll, which has a timeout of zero.
    pub blocks: bool,
    pub timed: bool,
    /// It is among the waiters of its pending objects.
    pub registered: bool,
    pub debug: RequestDebug,
}

#[derive(Clone, Copy)]
pub enum Goal {
    /// All before `next` are values. It ends at the first error in list order, so timing never picks the error.
    Values { next: usize },
    /// `ready` is counted only while the request is registered.
    Ready { count: u32, ready: u32 },
}

impl<H: Host> Runtime<H> {
    pub(crate) fn begin_request(&mut self, worker: WorkerId, waiting: Waiting, mut goal: Goal) {
        let Waiting { by, timeout, .. } = waiting;
        if self.attempts.get(&by).is_some_and(|attempt| attempt.given_up) {
            return;
        }
        let blocks = timeout.is_none_or(|timeout| !timeout.is_zero());
        if blocks {
            self.begin_wait(by);
        }
        let key = self.next_serial();
        let debug = self.debug_request(&waiting);
        let objects = waiting.objects;
        if let Goal::Ready { ready, .. } = &mut goal {
            *ready = objects.iter().filter(|id| !self.is_pending(**id)).count() as u32;
        }
        let (id, aside, timed) = (waiting.request, waiting.aside, timeout.is_some());
        self.requests.insert(
            key,
            Request { worker, by, id, objects, goal, aside, blocks, timed, registered: false, debug },
        );
        #[cfg(feature = "debugger")]
        if !self.agent.is_dormant() {
            self.debugger_new_request(key, timeout);
        }
        if self.try_finish(key) {
            return;
        }
        if let Some(timeout) = timeout {
            self.timers.set(Alarm::Request(key), self.now.saturating_add(timeout));
        }
        let objects = self.requests.get_mut(&key).map(|request| {
            request.registered = true;
            (std::mem::take(&mut request.objects), request.debug.keeps_order())
        });
        let (objects, keeps_order) = objects.unwrap_or_default();
        for &id in &objects {
            let is_anothers = |object: &Object| object.maker != Some(by);
            if self.wait_for(id, Waiter::Request(key)) && self.objects.get(&id).is_some_and(is_anothers) {
                self.note_needed(id);
            }
        }
        self.requests.entry(key).and_modify(|request| request.objects = objects);
        if keeps_order {
            self.debugger_waiting(key);
        }
    }

    /// The object is pending again, so the requests that had counted it as ready must not.
    pub(crate) fn wait_again(&mut self, id: ObjectId) {
        let Some(object) = self.objects.get_mut(&id) else { return };
        for (key, request) in self.requests.iter_mut().filter(|(_, request)| request.registered) {
            for index in (0..request.objects.len()).filter(|index| request.objects[*index] == id) {
                object.waiters.push(Waiter::Request(*key));
                match &mut request.goal {
                    Goal::Values { next } => *next = index.min(*next),
                    Goal::Ready { ready, .. } => *ready = ready.saturating_sub(1),
                }
            }
        }
    }

    /// One of its objects has its outcome.
    pub(crate) fn advance_request(&mut self, key: u64) {
        if let Some(Goal::Ready { ready, .. }) = self.requests.get_mut(&key).map(|request| &mut request.goal)
        {
            *ready += 1;
        }
        self.try_finish(key);
    }

    /// Says whether the request waits for no more objects.
    pub(crate) fn try_finish(&mut self, key: u64) -> bool {
        if !self.agent.is_dormant() && self.puts_off_lost_read(key) {
            return false;
        }
        let Some(request) = self.requests.get_mut(&key).filter(|request| !request.debug.is_claiming()) else {
            return true;
        };
        match &mut request.goal {
            Goal::Values { next } => {
                let outcome =
                    |id| self.objects.get(id).map(|it| it.outcome.as_ref().filter(|_| it.is_readable()));
                *next += request.objects[*next..]
                    .iter()
                    .take_while(|id| outcome(*id).flatten().is_some_and(Outcome::is_value))
                    .count();
                let read = match request.objects.get(*next) {
                    Some(id) if matches!(outcome(id), Some(None)) => return false,
                    Some(&failed) => vec![failed],
                    None => request.objects.clone(),
                };
                #[cfg(feature = "debugger")]
                if request.debug.keeps_order() && self.misses_deadline(key) {
                    self.reply_timed_out(key);
                    return true;
                }
                self.read(key, read)
            }
            Goal::Ready { count, ready } if *ready < (*count).min(request.objects.len() as u32) => false,
            Goal::Ready { .. } if request.debug.keeps_order() => self.finish_in_order(key),
            Goal::Ready { .. } => {
                self.reply_ready(key);
                true
            }
        }
    }

    fn reply_ready(&mut self, key: u64) {
        let Some(request) = self.requests.get(&key) else { return };
        let is_ready = |id| !self.is_pending(id);
        #[cfg(feature = "debugger")]
        let is_ready = |id| is_ready(id) && !self.is_too_late(request, id);
        let ready = (0..).zip(&request.objects).filter(|(_, id)| is_ready(**id)).map(|(index, _)| index);
        self.reply(key, Reply::Ready(ready.collect()));
    }

    /// Hands values, or one error, to user code. False if that has to wait.
    fn read(&mut self, key: u64, objects: Vec<ObjectId>) -> bool {
        let by = self.requests[&key].by;
        let ownerless = |id: &ObjectId| self.outcome(*id).is_none_or(is_lost);
        if by != Ticket::CLIENT && self.is_working(by) && objects.iter().any(ownerless) {
            // Whoever retries the task gives it refs that work. It must not see this error as an answer.
            self.give_up(by, Some(Verdict::LostRef));
            return true;
        }
        if !self.agent.is_dormant() {
            self.debugger_reading(by, &objects);
        }
        #[cfg(feature = "debugger")]
        let mut arbiters = Vec::new();
        let hand_out = |id| {
            let value = self.hand_out(id);
            #[cfg(feature = "debugger")]
            if let Some(arbiter) = value.arbiter {
                arbiters.push((id, arbiter));
            }
            value.outcome
        };
        let outcomes = objects.iter().copied().map(hand_out).collect();
        #[cfg(feature = "debugger")]
        if !arbiters.is_empty() {
            self.claim_for_request(key, arbiters, outcomes);
            return true;
        }
        self.reply(key, Reply::Got(outcomes));
        true
    }

    pub(crate) fn request_timed_out(&mut self, key: u64) {
        #[cfg(feature = "debugger")]
        if self.extends_timeout(key) {
            return;
        }
        self.reply_timed_out(key);
    }

    pub(crate) fn reply_timed_out(&mut self, key: u64) {
        self.debugger_timed_out(key);
        if let Some(request) = self.requests.get(&key) {
            self.saved.note_timeout(&request.objects);
        }
        match self.requests.get(&key).map(|request| request.goal) {
            Some(Goal::Values { .. }) => self.reply(key, Reply::TimedOut),
            Some(Goal::Ready { .. }) => self.reply_ready(key),
            None => {}
        }
    }

    pub(crate) fn reply(&mut self, key: u64, mut reply: Reply) {
        let Some(&Request { worker, id: request, aside, .. }) = self.requests.get(&key) else { return };
        if let Some(outcomes) = reply.outcomes_mut() {
            let bytes = outcomes.iter().map(Outcome::size).sum();
            if bytes > MAX_CARGO_BYTES && worker != WorkerId::CLIENT {
                *outcomes = vec![Outcome::Failed(
                    Failure::Refused,
                    too_large("the values of one get in a task", bytes),
                )];
            }
            outcomes.iter().flat_map(Outcome::refs).for_each(|id| self.grant(worker, *id));
        }
        self.host.tell(worker, ToWorker::Reply { request, reply, aside });
        self.close_request(key);
    }

    /// Replies to a request that never took the slot away.
    pub(crate) fn answer(&mut self, worker: WorkerId, request: RequestId, reply: Reply) {
        if self.workers.contains_key(&worker) {
            self.host.tell(worker, ToWorker::Reply { request, reply, aside: true });
        }
    }

    fn close_request(&mut self, key: u64) {
        let Some(request) = self.requests.remove(&key) else { return };
        self.unregister(key, &request);
        if request.timed {
            self.timers.cancel(Alarm::Request(key));
        }
        if request.blocks {
            self.end_wait(request.by);
        }
        #[cfg(feature = "debugger")]
        self.debugger_closed_request(key, &request);
    }

    fn unregister(&mut self, key: u64, request: &Request) {
        let pending = match request.goal {
            _ if !request.registered => &[],
            Goal::Values { next } => &request.objects[next..],
            Goal::Ready { .. } => &request.objects[..],
        };
        pending.iter().for_each(|id| self.stop_waiting(*id, Waiter::Request(key)));
    }

    pub(crate) fn withdraw(&mut self, worker: WorkerId, id: RequestId) {
        self.drop_requests(|request| request.worker == worker && request.id == id);
    }

    pub(crate) fn drop_requests(&mut self, unwanted: impl Fn(&Request) -> bool) {
        let keys = self.requests.iter().filter(|(_, request)| unwanted(request));
        for key in keys.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.close_request(key);
        }
    }
}
