//! `get` and `wait`.

use hopstep_protocol::peer::Verdict;
use hopstep_protocol::worker::{Reply, RequestId, ToWorker, Waiting};
use hopstep_protocol::{Failure, ObjectId, Outcome, Ticket, WorkerId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::agent::{DebugObject, DebugRequest, Records};
use crate::objects::{MAX_CARGO_BYTES, Object, Waiter, is_lost, too_large};
use crate::saved::delays;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, executor, objects, owner, saved};

#[derive(Default)]
pub struct Requests<A: Records> {
    open: FxHashMap<u64, Request<A>>,
    /// The keys of those that have had to wait, by their askers' names for them.
    waiting: FxHashMap<(WorkerId, RequestId), u64>,
}

read_only!(Requests<A>.open: FxHashMap<u64, Request<A>>);

impl<A: Records> Requests<A> {
    #[inline]
    pub fn debug_mut(&mut self, key: u64) -> Option<RequestMut<'_, A>> {
        self.open.get_mut(&key).map(|it| it.debug_mut())
    }
}

pub struct Request<A: Records> {
    pub worker: WorkerId,
    pub by: Ticket,
    pub id: RequestId,
    pub objects: Vec<ObjectId>,
    pub goal: Goal,
    pub aside: bool,
    /// False for a poll, which has a timeout of zero.
    pub blocks: bool,
    pub timed: bool,
    /// It is among the waiters of its pending objects.
    pub registered: bool,
    pub debug: A::Request,
}

/// A request whose debug record alone can be changed.
pub struct RequestMut<'a, A: Records> {
    pub debug: &'a mut A::Request,
    pub by: Ticket,
    pub aside: bool,
    pub blocks: bool,
}

impl<A: Records> Request<A> {
    #[inline]
    fn debug_mut(&mut self) -> RequestMut<'_, A> {
        RequestMut { debug: &mut self.debug, by: self.by, aside: self.aside, blocks: self.blocks }
    }
}

#[derive(Clone, Copy)]
pub enum Goal {
    /// All before `next` are values. It ends at the first error in list order, so timing never picks the error.
    Values { next: usize, reads: Reads },
    /// `ready` is counted only while the request is registered.
    Ready { count: u32, ready: u32 },
}

/// Whether user code sees the values.
#[derive(Clone, Copy)]
pub enum Reads {
    Yes,
    No,
    /// An `await` can be cancelled while its reply is on the way.
    Maybe,
}

pub fn begin_request(rt: &mut Runtime<impl Host>, worker: WorkerId, waiting: Waiting, mut goal: Goal) {
    let Waiting { by, timeout, .. } = waiting;
    if rt.executor.get(&by).is_some_and(|attempt| attempt.given_up) {
        return;
    }
    let blocks = timeout.is_none_or(|timeout| !timeout.is_zero());
    if blocks {
        executor::begin_wait(rt, by);
    } else {
        executor::note_poll(rt, by, &waiting.objects);
    }
    let key = rt.next_serial();
    let debug = agent::new_request(rt, &waiting);
    let objects = waiting.objects;
    if let Goal::Ready { ready, .. } = &mut goal {
        *ready = objects.iter().filter(|id| !rt.objects.is_pending(**id)).count() as u32;
    }
    let (id, aside, timed) = (waiting.request, waiting.aside, timeout.is_some());
    rt.requests.open.insert(
        key,
        Request { worker, by, id, objects, goal, aside, blocks, timed, registered: false, debug },
    );
    agent::requested(rt, by, key, timeout);
    if try_finish(rt, key) {
        return;
    }
    rt.requests.waiting.insert((worker, id), key);
    if let Some(timeout) = timeout {
        rt.timers.set(Alarm::Request(key), rt.now.saturating_add(timeout));
    }
    let objects = rt.requests.open.get_mut(&key).map(|request| {
        request.registered = true;
        (std::mem::take(&mut request.objects), request.debug.keeps_order())
    });
    let (objects, keeps_order) = objects.unwrap_or_default();
    for &id in &objects {
        let is_anothers = |object: &Object<_>| object.maker != Some(by);
        if objects::wait_for(rt, id, Waiter::Request(key)) && rt.objects.get(&id).is_some_and(is_anothers) {
            owner::note_needed(rt, id);
        }
    }
    rt.requests.open.entry(key).and_modify(|request| request.objects = objects);
    if rt.saved.delays.has_request(key) {
        delays::count_pending(rt, key);
    }
    if keeps_order {
        agent::request_waits(rt, key);
    }
}

/// The object is pending again, so the requests that had counted it as ready must not.
pub fn wait_again(rt: &mut Runtime<impl Host>, id: ObjectId) {
    if !rt.objects.contains_key(&id) {
        return;
    }
    for (key, request) in rt.requests.open.iter_mut().filter(|(_, request)| request.registered) {
        for index in (0..request.objects.len()).filter(|index| request.objects[*index] == id) {
            rt.objects.add_waiter(id, Waiter::Request(*key));
            match &mut request.goal {
                Goal::Values { next, .. } => *next = index.min(*next),
                Goal::Ready { ready, .. } => *ready = ready.saturating_sub(1),
            }
        }
    }
}

/// One of its objects has its outcome.
pub fn advance_request(rt: &mut Runtime<impl Host>, key: u64) {
    if let Some(Goal::Ready { ready, .. }) = rt.requests.open.get_mut(&key).map(|request| &mut request.goal) {
        *ready += 1;
    }
    if rt.saved.delays.has_request(key) {
        delays::note_advance(rt, key);
    }
    try_finish(rt, key);
}

/// Says whether the request waits for no more objects.
pub fn try_finish(rt: &mut Runtime<impl Host>, key: u64) -> bool {
    let mut request = rt.requests.open.get_mut(&key);
    if request.as_ref().is_some_and(|request| rt.agent.may_have_touched(request.by)) {
        if agent::defers_lost_read(rt, key) {
            return false;
        }
        request = rt.requests.open.get_mut(&key);
    }
    let Some(request) = request.filter(|request| !request.debug.is_claiming()) else {
        return true;
    };
    match &mut request.goal {
        Goal::Values { next, reads } => {
            let outcome = |id| rt.objects.get(id).map(|it| it.outcome.as_ref().filter(|_| it.is_readable()));
            *next += request.objects[*next..]
                .iter()
                .take_while(|id| outcome(*id).flatten().is_some_and(Outcome::is_value))
                .count();
            let is_watched = |id| rt.objects.get(id).is_some_and(|it| it.debug.is_watched());
            let reads = match reads {
                Reads::Yes => true,
                Reads::No => false,
                Reads::Maybe => !request.objects.iter().any(is_watched),
            };
            let read = match request.objects.get(*next) {
                Some(id) if matches!(outcome(id), Some(None)) => return false,
                failed if !reads => {
                    let failed = failed.map(|_| *next as u32);
                    reply(rt, key, Reply::Ready(failed.into_iter().collect()));
                    return true;
                }
                Some(&failed) => SmallVec::from_slice(&[failed]),
                None => SmallVec::from_slice(&request.objects),
            };
            if request.debug.keeps_order() && agent::misses_deadline(rt, key) {
                reply_timed_out(rt, key);
                return true;
            }
            deliver(rt, key, read)
        }
        Goal::Ready { count, ready } if *ready < (*count).min(request.objects.len() as u32) => false,
        // With no refs it is a sleep, which frees the slot.
        Goal::Ready { .. } if request.objects.is_empty() && request.timed && request.blocks => false,
        Goal::Ready { .. } if request.debug.keeps_order() => agent::finish_in_order(rt, key),
        Goal::Ready { .. } => {
            reply_ready(rt, key);
            true
        }
    }
}

fn reply_ready(rt: &mut Runtime<impl Host>, key: u64) {
    let Some(request) = rt.requests.open.get(&key) else { return };
    let is_ready = |id| !rt.objects.is_pending(id) && !agent::is_too_late(rt, request, id);
    let ready = (0..).zip(&request.objects).filter(|(_, id)| is_ready(**id)).map(|(index, _)| index);
    reply(rt, key, Reply::Ready(ready.collect()));
}

fn is_ownerless(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    rt.objects.outcome(id).is_none_or(is_lost)
}

/// Whoever retries the task gives it refs that work. It must not take the loss for an answer, or for a task's end.
fn ends_for_lost_ref(rt: &mut Runtime<impl Host>, by: Ticket) -> bool {
    // An actor would lose its state, so its method sees the error.
    if rt.executor.get(&by).is_some_and(|it| it.spec.call.options.actor().is_some()) {
        return false;
    }
    let ends = by != Ticket::CLIENT && rt.executor.is_working(by);
    executor::give_up(rt, by, Some(Verdict::LostRef));
    ends
}

/// Hands values, or one error, to user code. False if that has to wait.
fn deliver(rt: &mut Runtime<impl Host>, key: u64, objects: SmallVec<[ObjectId; 8]>) -> bool {
    let by = rt.requests.open[&key].by;
    if objects.iter().any(|id| is_ownerless(rt, *id)) && ends_for_lost_ref(rt, by) {
        return true;
    }
    let is_error = objects.first().and_then(|id| rt.objects.outcome(*id)).is_some_and(|it| !it.is_value());
    if is_error && executor::runs_again_for_taken(rt, by, false) {
        return true;
    }
    agent::reading(rt, by, &objects);
    if rt.executor.is_instance(by) {
        crate::actors::note_read_by_instance(rt, objects.to_vec());
    }
    let mut arbiters = Vec::new();
    let hand_out = |id| {
        let value = objects::hand_out(rt, id);
        if let Some(arbiter) = value.arbiter() {
            arbiters.push((id, arbiter));
        }
        value.outcome
    };
    let outcomes: Vec<_> = objects.iter().copied().map(hand_out).collect();
    if let Some(error) = outcomes.first().filter(|outcome| !outcome.is_value()) {
        executor::retire_late_reader(rt, by, error);
    }
    if !arbiters.is_empty() {
        agent::claim_and_reply(rt, key, arbiters, outcomes);
        return true;
    }
    reply(rt, key, Reply::Got(outcomes));
    true
}

pub fn request_timed_out(rt: &mut Runtime<impl Host>, key: u64) {
    if agent::extends_timeout(rt, key) || delays::extends_timeout(rt, key) {
        return;
    }
    reply_timed_out(rt, key);
}

pub fn reply_timed_out(rt: &mut Runtime<impl Host>, key: u64) {
    agent::timed_out(rt, key);
    if let Some(request) = rt.requests.open.get(&key) {
        rt.saved.note_timeout(&request.objects);
    }
    match rt.requests.open.get(&key).map(|request| request.goal) {
        Some(Goal::Values { .. }) => reply(rt, key, Reply::TimedOut),
        Some(Goal::Ready { .. }) => reply_ready(rt, key),
        None => {}
    }
}

pub fn reply(rt: &mut Runtime<impl Host>, key: u64, mut reply: Reply) {
    let Some(&Request { worker, id: request, aside, by, ref objects, .. }) = rt.requests.open.get(&key)
    else {
        return;
    };
    if let Reply::Ready(ready) = &reply
        && rt.objects.losses() > 0
        && ready.iter().any(|index| is_ownerless(rt, objects[*index as usize]))
        && ends_for_lost_ref(rt, by)
    {
        return;
    }
    if let Some(outcomes) = reply.outcomes_mut() {
        let bytes = outcomes.iter().map(Outcome::size).sum();
        if bytes > MAX_CARGO_BYTES && worker != WorkerId::CLIENT {
            *outcomes =
                vec![Outcome::Failed(Failure::Refused, too_large("the values of one get in a task", bytes))];
        }
        outcomes.iter().flat_map(Outcome::refs).for_each(|id| objects::grant(rt, worker, *id));
    }
    let is_childless = executor::is_childless(rt, by);
    rt.host.tell(worker, ToWorker::Reply { request, reply, aside, is_childless });
    close_request(rt, key);
}

/// Replies to a request that never took the slot away.
pub fn answer(rt: &mut Runtime<impl Host>, worker: WorkerId, request: RequestId, reply: Reply) {
    if rt.workers.contains_key(&worker) {
        rt.host.tell(worker, ToWorker::Reply { request, reply, aside: true, is_childless: false });
    }
}

fn close_request(rt: &mut Runtime<impl Host>, key: u64) {
    let Some(request) = rt.requests.open.remove(&key) else { return };
    rt.requests.waiting.remove(&(request.worker, request.id));
    unregister(rt, &request);
    if rt.saved.delays.has_request(key) {
        delays::forget_request(rt, key);
    }
    if request.timed {
        rt.timers.cancel(Alarm::Request(key));
    }
    if request.blocks {
        executor::end_wait(rt, request.by);
    }
    agent::request_closed(rt, key, &request);
}

fn unregister<H: Host>(rt: &mut Runtime<H>, request: &Request<H::Agent>) {
    let pending = match request.goal {
        _ if !request.registered => &[],
        Goal::Values { next, .. } => &request.objects[next..],
        Goal::Ready { .. } => &request.objects[..],
    };
    pending.iter().for_each(|id| objects::sweep_waiters(rt, *id));
}

pub fn withdraw(rt: &mut Runtime<impl Host>, worker: WorkerId, id: RequestId) {
    match rt.requests.waiting.get(&(worker, id)) {
        Some(&key) => close_request(rt, key),
        None => saved::withdraw_submits(rt, saved::Submits::One(worker, id)),
    }
}

pub fn drop_requests<H: Host>(rt: &mut Runtime<H>, unwanted: impl Fn(&Request<H::Agent>) -> bool) {
    let keys = rt.requests.open.iter().filter(|(_, request)| unwanted(request));
    for key in keys.map(|(key, _)| *key).collect::<Vec<_>>() {
        close_request(rt, key);
    }
}

/// Has a registered request wait for other objects, among whose waiters it must be already.
pub fn replace_objects(rt: &mut Runtime<impl Host>, key: u64, objects: Vec<ObjectId>) {
    let count = objects.iter().filter(|id| !rt.objects.is_pending(**id)).count() as u32;
    let Some(request) = rt.requests.open.get_mut(&key) else { return };
    match &mut request.goal {
        Goal::Values { next, .. } => *next = 0,
        Goal::Ready { ready, .. } => *ready = count,
    }
    request.objects = objects;
}
