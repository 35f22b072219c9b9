//! What refs resolve to: who holds each object, who waits for it, and when it is freed.

use std::time::Duration;

use hopstep_protocol::peer::{Message, Provenance, Resolved, Transfer};
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, Payload, PeerId, TaskId, Ticket, WorkerId};
use rand::RngExt;
use smallvec::SmallVec;

use super::receipts::Receipts;
use super::{copies, loans, receipts, titles, transfer, unread};
use crate::agent::{DebugObject, Recipient, Records};
use crate::ref_map::Holds;
use crate::saved::delays;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, executor, owner, requests, saved, workers};

/// A larger value does not travel inside a submission.
pub const INLINE_BYTES: usize = 32 << 10;
/// How long a fetched large value outlasts its last use here, as the next task often wants it too.
const LINGER: Duration = Duration::from_secs(1);
/// One turn releases this many pages of what the departed held, which is up to 2,048 refs.
const LEFTOVER_PAGES: usize = 64;
const LEFTOVERS_EVERY: Duration = Duration::from_millis(1);

/// On average, so many waiters are looked at for each that ends.
const SWEPT_FOR_EACH: usize = 32;

pub struct Object<A: Records> {
    /// Grants to workers, loans to peers, and calls and values that contain the ref.
    pub ref_count: u32,
    /// Once set, it holds the refs inside it.
    pub outcome: Option<Outcome>,
    pub owner: PeerId,
    /// Who keeps it alive for us. An owned object has one if it is a returned ref.
    pub lender: Option<PeerId>,
    /// Another owner that a later loan named, as many nodes stand in for a client. It is asked if this one is lost.
    pub(super) other_owner: Option<PeerId>,
    /// Who is going to send the outcome.
    pub asked: Option<PeerId>,
    /// Its owner was lost. The next loan of it is taken up, as a later owner may have made it again.
    pub is_ownerless: bool,
    /// Its lender has heard that its error was read.
    pub is_error_read: bool,
    /// A reader, a task or a peer has been given its outcome, or may have been.
    pub was_handed_out: bool,
    /// What its owner has, until it is ownerless.
    pub provenance: Provenance,
    /// Its owner has it from the store.
    pub(super) is_stored: bool,
    /// It was passed on while it was pending.
    pub has_later_owners: bool,
    /// While any is awaited, the outcome is only for later owners.
    pub(super) receipts: Option<Box<Receipts>>,
    /// It was lent from here in another owner's name, and the borrower may have yet to reach that owner.
    pub(super) was_lent_on: bool,
    /// The attempt here that made it, and that passes it on by returning it.
    pub maker: Option<Ticket>,
    /// The owned task that produces it.
    pub task: Option<TaskId>,
    pub waiters: SmallVec<[Waiter; 1]>,
    pub debug: A::Object,
}

/// An object whose debug record alone can be changed.
pub struct ObjectMut<'a, A: Records> {
    pub debug: &'a mut A::Object,
    pub outcome: &'a Option<Outcome>,
    pub is_ownerless: bool,
    pub maker: Option<Ticket>,
    pub task: Option<TaskId>,
    pub waiters: &'a [Waiter],
}

impl<A: Records> Object<A> {
    #[inline]
    pub(super) fn debug_mut(&mut self) -> ObjectMut<'_, A> {
        ObjectMut {
            debug: &mut self.debug,
            outcome: &self.outcome,
            is_ownerless: self.is_ownerless,
            maker: self.maker,
            task: self.task,
            waiters: &self.waiters,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiter {
    Request(u64),
    /// An owned task that takes it as an argument.
    Task(TaskId),
    /// An attempt here that takes it as an argument.
    Attempt(Ticket),
    Borrower(PeerId),
    LaterOwner(PeerId),
    Gathering(u64),
    /// The saved job whose top-level task produces it.
    Job(JobId),
    /// A worker that keeps the ref, and takes no task meanwhile.
    Parked(WorkerId),
    /// The agent, which wants the value for itself.
    Agent,
}

impl Waiter {
    pub fn peer(self) -> Option<PeerId> {
        match self {
            Self::Borrower(peer) | Self::LaterOwner(peer) => Some(peer),
            _ => None,
        }
    }
}

impl<A: Records> Object<A> {
    pub(super) fn new(owner: PeerId) -> Self {
        Self {
            ref_count: 0,
            outcome: None,
            owner,
            lender: None,
            other_owner: None,
            asked: None,
            is_ownerless: false,
            is_error_read: false,
            was_handed_out: false,
            provenance: Provenance::Original,
            is_stored: false,
            has_later_owners: false,
            receipts: None,
            was_lent_on: false,
            maker: None,
            task: None,
            waiters: SmallVec::new(),
            debug: Default::default(),
        }
    }
}

pub fn lost(object: ObjectId) -> Outcome {
    Outcome::Failed(
        Failure::Lost,
        format!("ref {object} is lost: the client or machine that owned it has gone"),
    )
}

/// For a task's results, whose own owner is still there.
pub fn lost_input(task: TaskId) -> Outcome {
    Outcome::Failed(Failure::Lost, format!("task {task} needs a ref that was lost with its owner"))
}

/// Whether the outcome is either of those, from here or from another machine.
pub fn is_lost(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Failed(Failure::Lost, _))
}

/// The object, made if it is new. A new one lasts to the end of the turn unless something holds it.
pub(super) fn object_or_new<H: Host>(
    rt: &mut Runtime<H>,
    id: ObjectId,
    owner: PeerId,
) -> &mut Object<H::Agent> {
    rt.objects.table.get_or_insert_with(id, || {
        rt.objects.unheld.push(id);
        Object::new(owner)
    })
}

/// Makes an ownerless object pending again, with a new owner.
pub(super) fn revive<H: Host>(rt: &mut Runtime<H>, id: ObjectId, owner: PeerId) -> &mut Object<H::Agent> {
    let stale = object_or_new(rt, id, owner).outcome.take();
    release_all(rt, stale.iter().flat_map(Outcome::refs).copied());
    agent::pending_again(rt, id);
    if stale.is_some() {
        requests::wait_again(rt, id);
    }
    let object = object_or_new(rt, id, owner);
    (object.owner, object.is_ownerless, object.asked) = (owner, false, None);
    (object.task, object.provenance, object.is_stored) = (None, Provenance::Original, false);
    (object.has_later_owners, object.was_lent_on) = (false, false);
    object
}

pub fn retain(rt: &mut Runtime<impl Host>, id: ObjectId) {
    // A ref that nobody lent us must fail, not hang.
    let unknown = || {
        rt.objects.losses += 1;
        Object { outcome: Some(lost(id)), is_ownerless: true, ..Object::new(rt.me) }
    };
    rt.objects.table.get_or_insert_with(id, unknown).ref_count += 1;
}

pub fn release(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    object.ref_count -= 1;
    if object.ref_count == 0 {
        rt.objects.unheld.push(id);
    }
}

pub fn release_all(rt: &mut Runtime<impl Host>, ids: impl IntoIterator<Item = ObjectId>) {
    ids.into_iter().for_each(|id| release(rt, id));
}

/// For a worker or a peer that has gone.
pub fn release_holds(rt: &mut Runtime<impl Host>, holds: Holds) {
    holds.few.into_iter().for_each(|(id, count)| release_all(rt, std::iter::repeat_n(id, count as usize)));
    if !holds.many.is_empty() {
        rt.objects.leftovers.push(holds.many);
        rt.timers.set(Alarm::Leftovers, rt.now + LEFTOVERS_EVERY);
    }
}

pub fn release_leftovers(rt: &mut Runtime<impl Host>) {
    for _ in 0..LEFTOVER_PAGES {
        let Some(pages) = rt.objects.leftovers.last_mut() else { return };
        match pages.pop_page() {
            Some(page) => {
                page.for_each(|(id, count)| release_all(rt, std::iter::repeat_n(id, count as usize)))
            }
            None => drop(rt.objects.leftovers.pop()),
        }
    }
    rt.timers.set(Alarm::Leftovers, rt.now + LEFTOVERS_EVERY);
}

pub fn free_unheld(rt: &mut Runtime<impl Host>) {
    while let Some(id) = rt.objects.unheld.pop() {
        let Some(object) = rt.objects.table.remove_if_unheld(id) else { continue };
        copies::drop_own_copy(rt, id);
        end_delay(rt, id);
        titles::stop_wanting(rt, id);
        agent::freed(rt, &object);
        crate::actors::note_freed(rt, id);
        unread::report_if_unread(rt, id, &object);
        if let Some(receipts) = &object.receipts {
            receipts::give_last_receipt(rt, id, receipts);
        }
        release_all(rt, object.outcome.iter().flat_map(Outcome::refs).copied());
        if let Some(lender) = object.lender {
            rt.send(lender, object.debug.repayment(id));
            match object.task {
                Some(task) if object.outcome.is_none() => receipts::give_up_if_last(rt, task, lender),
                task => owner::prune_inherited(rt, task),
            }
        }
    }
    rt.objects.table.shelve(rt.me);
}

pub fn grant(rt: &mut Runtime<impl Host>, worker: WorkerId, id: ObjectId) {
    if rt.workers.add_grant(worker, id) {
        retain(rt, id);
    }
}

pub fn take_grant_back(rt: &mut Runtime<impl Host>, worker: WorkerId, id: ObjectId) {
    if let Some(is_parked) = rt.workers.remove_grant(worker, id) {
        release(rt, id);
        if is_parked {
            workers::look_soon(rt, worker);
        }
    }
}

pub fn put(rt: &mut Runtime<impl Host>, worker: WorkerId, by: Ticket, id: ObjectId, value: Payload) {
    object_or_new(rt, id, rt.me).maker = Some(by);
    grant(rt, worker, id);
    agent::put(rt, by, id);
    resolve(rt, id, Outcome::Value(value));
}

/// For a value that only its maker has had, whose refs go by other ids from now on.
pub fn replace_unshared(rt: &mut Runtime<impl Host>, id: ObjectId, value: Payload) {
    value.refs.iter().for_each(|inner| retain(rt, *inner));
    let old = object_or_new(rt, id, rt.me).outcome.replace(Outcome::Value(value));
    release_all(rt, old.iter().flat_map(Outcome::refs).copied());
}

pub fn restore(rt: &mut Runtime<impl Host>, worker: WorkerId, objects: Vec<(ObjectId, Outcome)>) {
    let ids: Vec<_> = objects.iter().map(|(id, _)| *id).collect();
    load_stored(rt, objects);
    ids.into_iter().for_each(|id| grant(rt, worker, id));
}

/// Registers a waiter and returns true, unless the outcome can be read already.
pub fn wait_for(rt: &mut Runtime<impl Host>, id: ObjectId, waiter: Waiter) -> bool {
    let Some(object) = rt.objects.table.pending_mut(id) else {
        return false;
    };
    object.waiters.push(waiter);
    let (remote, watched) = (object.owner != rt.me, object.debug.is_watched());
    if remote {
        fetch(rt, id, None);
    }
    if watched {
        agent::new_waiter(rt, id, waiter);
    }
    if rt.saved.delays.has(id) {
        delays::add_waiter(rt, id, waiter);
    }
    true
}

pub fn stop_waiting(rt: &mut Runtime<impl Host>, id: ObjectId, waiter: Waiter) {
    if let Some(object) = rt.objects.table.pending_mut(id) {
        object.waiters.retain(|other| *other != waiter);
    }
    if rt.saved.delays.has(id) {
        delays::remove_waiter(rt, id, waiter);
    }
}

/// One of its waiters is over. A search of a long list for each would cost its square, so such a
/// list is swept now and then. A waiter that has ended does no harm there.
pub fn sweep_waiters(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let Some(object) = rt.objects.table.pending_mut(id) else { return };
    let sweeps = object.waiters.len() / SWEPT_FOR_EACH;
    if sweeps == 0 || rt.random.random_range(0..sweeps) == 0 {
        object.waiters.retain(|other| match other {
            Waiter::Request(key) => rt.requests.contains_key(key),
            Waiter::Task(task) => rt.owner.contains_key(task),
            Waiter::Attempt(ticket) => rt.executor.contains_key(ticket),
            _ => true,
        });
    }
}

/// Asks for a borrowed object's outcome, from a peer that is known to have it or else from its owner.
pub fn fetch(rt: &mut Runtime<impl Host>, id: ObjectId, holder: Option<PeerId>) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    if object.outcome.is_none() && object.asked.is_none() && object.owner != rt.me {
        let source = holder.unwrap_or(object.owner);
        object.asked = Some(source);
        if !copies::fetch_own_copy(rt, id, source) {
            rt.send(source, Message::Fetch(id));
        }
    }
}

/// Sets the outcome, unless there is one: a ref's value never changes.
pub fn resolve(rt: &mut Runtime<impl Host>, id: ObjectId, mut outcome: Outcome) {
    let Some(object) = rt.objects.table.get_mut(&id).filter(|object| object.outcome.is_none()) else {
        return;
    };
    copies::keep_large(&mut rt.host, id, &mut outcome);
    let inner = outcome.refs().to_vec();
    let is_error = !outcome.is_value();
    rt.objects.losses += u64::from(is_lost(&outcome));
    object.outcome = Some(outcome);
    let (waiters, has_receipts) = (std::mem::take(&mut object.waiters), object.receipts.is_some());
    if object.debug.is_watched() {
        agent::resolved(rt, id, &waiters);
    }
    rt.objects.table.note_resolved(id);
    end_delay(rt, id);
    titles::stop_wanting(rt, id);
    inner.into_iter().for_each(|inner| retain(rt, inner));
    if is_error {
        unread::expect_reader_of_ref(rt, id);
    }
    if has_receipts { receipts::wake_later_owners(rt, id, waiters) } else { wake(rt, id, waiters) }
}

#[inline]
fn end_delay(rt: &mut Runtime<impl Host>, id: ObjectId) {
    if rt.saved.delays.has(id) {
        delays::set_delayed(rt, id, false);
    }
}

pub(super) fn wake(rt: &mut Runtime<impl Host>, id: ObjectId, waiters: SmallVec<[Waiter; 1]>) {
    for waiter in waiters {
        match waiter {
            Waiter::Request(request) => requests::advance_request(rt, request),
            Waiter::Task(task) => owner::argument_ready(rt, task),
            Waiter::Attempt(ticket) => executor::prerequisite_ready(rt, ticket),
            Waiter::Borrower(peer) => send_value(rt, peer, id, false),
            Waiter::LaterOwner(peer) => send_value(rt, peer, id, true),
            Waiter::Gathering(gathering) => saved::advance_gathering(rt, gathering, vec![id]),
            Waiter::Job(job) => saved::gather_result(rt, job),
            Waiter::Parked(worker) => workers::look_soon(rt, worker),
            Waiter::Agent => agent::woken(rt),
        }
    }
}

/// The outcome, for someone who may go on to read it.
pub fn hand_out(rt: &mut Runtime<impl Host>, id: ObjectId) -> Resolved {
    unread::note_read(rt, id);
    resolved(rt, id, Recipient::Reader)
}

pub fn hand_out_argument(rt: &mut Runtime<impl Host>, id: ObjectId) -> Resolved {
    unread::note_read(rt, id);
    resolved(rt, id, Recipient::Attempt)
}

fn resolved(rt: &mut Runtime<impl Host>, id: ObjectId, to: Recipient) -> Resolved {
    let mut object = rt.objects.table.get_mut(&id);
    object.iter_mut().for_each(|object| object.was_handed_out = true);
    let outcome = object.as_ref().and_then(|object| object.outcome.clone()).unwrap_or_else(|| lost(id));
    Resolved::new(outcome, object.and_then(|object| object.debug.hand_out(to)))
}

pub fn serve_value(rt: &mut Runtime<impl Host>, to: PeerId, id: ObjectId) {
    if crate::actors::is_handle(rt, id) {
        let value = Resolved::new(crate::actors::value_of_handle(rt, id), None);
        rt.send(to, Message::Value { object: id, value, transfer: Transfer::default() });
    } else if wait_for(rt, id, Waiter::Borrower(to)) {
        owner::note_needed(rt, id);
        copies::refer_borrowers(rt, id);
    } else {
        send_value(rt, to, id, false);
    }
}

/// A later owner also gets the refs that the object's maker made, as returned refs.
pub(super) fn send_value(rt: &mut Runtime<impl Host>, to: PeerId, id: ObjectId, is_later_owner: bool) {
    let maker = if is_later_owner { rt.objects.table[&id].maker } else { None };
    // A borrower may only be waiting for it, and says so if it reads an error.
    if is_later_owner {
        unread::note_read(rt, id);
    }
    // Only an owner, or a node that lends a client's ref, sends copies. Any other borrower sends a task's argument.
    let speaks_for_it = |object: &Object<_>| object.owner == rt.me || object.owner.is_guest();
    let is_copy = !is_later_owner && rt.objects.table.get(&id).is_some_and(speaks_for_it);
    let mut value = resolved(rt, id, if is_copy { Recipient::Borrower } else { Recipient::Reader });
    let transfer = transfer::transfer_refs(rt, to, maker, Some(id), std::slice::from_ref(&value.outcome))
        .unwrap_or_else(|why| {
            value.outcome = Outcome::Failed(Failure::Refused, why);
            Transfer::default()
        });
    agent::sending_value(rt, id, to);
    if is_later_owner || !copies::serve_copy(rt, to, id, &value) {
        let message = Message::Value { object: id, value, transfer };
        if !executor::send_in_pieces(rt, to, &message) {
            rt.send(to, message);
        }
    }
}

pub fn take_value(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    id: ObjectId,
    value: Resolved,
    transfer: Transfer,
) {
    let awaited =
        rt.objects.table.get(&id).filter(|object| object.outcome.is_none() && object.asked == Some(from));
    let Some(object) = awaited else { return transfer::decline_transfer(rt, from, transfer) };
    let (maker, borrowed) = (object.maker, object.owner != rt.me);
    let task = object.task;
    if is_lost(&value.outcome) && owner::takes_over_lost(rt, task, from) {
        return;
    }
    transfer::accept_transfer(rt, from, task, maker, transfer);
    let Some(value) = owner::unless_early(rt, from, id, value) else { return };
    if borrowed
        && value.outcome.size() > INLINE_BYTES
        && !rt.objects.copies.has(id)
        && rt.timers.set(Alarm::Release(id), rt.now + LINGER)
    {
        retain(rt, id);
    }
    take_resolved(rt, id, value);
}

/// Resolves a borrowed or inherited object.
pub fn take_resolved(rt: &mut Runtime<impl Host>, id: ObjectId, value: Resolved) {
    let Some(object) = rt.objects.table.get_mut(&id) else { return };
    let arbitrated = object.debug.arrive(&value);
    // A later owner repays the earlier one now, unless reads are still claimed there or other peers may ask there.
    let is_needed = (arbitrated || object.has_later_owners || object.was_lent_on) && !is_lost(&value.outcome);
    let paid_off = object.lender.take_if(|_| object.owner == rt.me && !is_needed);
    let task = object.task;
    object.is_ownerless |= (task.is_none() || object.has_later_owners) && is_lost(&value.outcome);
    resolve(rt, id, value.outcome);
    if let Some(lender) = paid_off {
        rt.send(lender, Message::Repay(id));
    }
    owner::prune_inherited(rt, task);
}

/// Adds a task's pending result. If a faulty peer has used the id already, its reference count carries over.
#[inline]
pub fn add_result(rt: &mut Runtime<impl Host>, id: ObjectId, task: TaskId, maker: Option<Ticket>) {
    let object = rt.objects.table.get_or_insert_with(id, || Object::new(rt.me));
    *object = Object { ref_count: object.ref_count, maker, task: Some(task), ..Object::new(rt.me) };
}

/// Gives an owned task's result its outcome.
#[inline]
pub fn resolve_result(rt: &mut Runtime<impl Host>, id: ObjectId, task: TaskId, outcome: Outcome) {
    // It may have been freed and then borrowed again, from a later owner that has run the task itself.
    let Some(object) = rt.objects.table.get_mut(&id).filter(|object| object.task == Some(task)) else {
        return;
    };
    // A later owner may make it again and lend it here, and an earlier owner may come to borrow it from here.
    if object.outcome.is_none() && is_lost(&outcome) {
        object.is_ownerless |= object.has_later_owners;
        loans::repay_lender(rt, id);
    }
    resolve(rt, id, outcome);
}

/// Makes gathered values into objects again. They last the turn unless something holds them.
pub fn load_stored(rt: &mut Runtime<impl Host>, objects: Vec<(ObjectId, Outcome)>) {
    for (id, outcome) in &objects {
        if !is_lost(outcome) {
            receipts::give_way_to_store(rt, *id);
        }
        let object = object_or_new(rt, *id, rt.me);
        if object.is_ownerless || object.provenance < Provenance::Original {
            revive(rt, *id, rt.me);
        }
        // With the value here, this peer becomes the owner and ends its loan, so that no cycle of loans can form.
        let me = rt.me;
        let object = object_or_new(rt, *id, me);
        if object.task.is_none() && object.lender.is_some() {
            object.owner = me;
        }
        // The loan of an unread marked value stays, as it keeps a `follow` armed at the lender.
        let lender = object.lender.take_if(|_| object.task.is_none() && !object.debug.is_unread());
        object.is_stored =
            !me.is_guest() && object.owner == me && object.lender.is_none() && !is_lost(outcome);
        if let Some(lender) = lender {
            let repayment = object.debug.repayment(*id);
            rt.send(lender, repayment);
        }
    }
    for (id, outcome) in objects {
        // A value that was stored as lost gives way to any later loan of the ref.
        rt.objects
            .table
            .change(id, |object| object.is_ownerless |= object.outcome.is_none() && is_lost(&outcome));
        resolve(rt, id, outcome);
        // Anyone may have read it from the store.
        hand_out(rt, id);
    }
}

/// Makes the object, as this peer's own, unless it exists. A new one lasts to the end of the turn unless it is held.
pub fn keep<H: Host>(rt: &mut Runtime<H>, id: ObjectId) -> ObjectMut<'_, H::Agent> {
    object_or_new(rt, id, rt.me).debug_mut()
}

/// Makes the object pending again, as this peer's own.
pub fn reset(rt: &mut Runtime<impl Host>, id: ObjectId) {
    revive(rt, id, rt.me);
}
