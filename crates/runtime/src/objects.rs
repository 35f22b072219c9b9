//! What refs resolve to: who holds each object, who waits for it, and when it is freed.

use std::time::Duration;

use hopstep_protocol::peer::{Estate, Message, Resolved, Standing};
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, Payload, PeerId, TaskId, Ticket, WorkerId};
use smallvec::SmallVec;

use crate::agent::ObjectDebug;
use crate::succession::Receipts;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// A larger value does not travel inside a submission.
pub const INLINE_BYTES: usize = 32 << 10;
/// How long a fetched large value outlasts its last use here, as the next task often wants it too.
const LINGER: Duration = Duration::from_secs(1);

pub struct Object {
    /// Grants to workers, loans to peers, and calls and values that contain the ref.
    pub holds: u32,
    /// Once set, it holds the refs inside it.
    pub outcome: Option<Outcome>,
    pub owner: PeerId,
    /// Who keeps it alive for us. An owned object has one if it is an heirloom.
    pub lender: Option<PeerId>,
    /// Another owner that a later loan named, as many nodes stand in for a client. It is asked if this one is lost.
    pub other_owner: Option<PeerId>,
    /// Who is going to send the outcome.
    pub asked: Option<PeerId>,
    /// Its owner was lost. The next loan of it is taken up, as an heir may have made it again.
    pub stranded: bool,
    /// What its owner has, until it is stranded.
    pub standing: Standing,
    /// It was passed on while it was pending.
    pub has_heirs: bool,
    /// While any is awaited, the outcome is only for heirs.
    pub receipts: Option<Box<Receipts>>,
    /// It was lent from here in another owner's name, and the borrower may have yet to reach that owner.
    pub was_lent_on: bool,
    /// The attempt here that made it, and that passes it on by returning it.
    pub maker: Option<Ticket>,
    /// The owned task that produces it.
    pub task: Option<TaskId>,
    pub waiters: SmallVec<[Waiter; 1]>,
    pub debug: ObjectDebug,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiter {
    Request(u64),
    /// An owned task that takes it as an argument.
    Task(TaskId),
    /// An attempt here that takes it as an argument.
    Attempt(Ticket),
    Borrower(PeerId),
    Heir(PeerId),
    Seal(u64),
    /// The saved job whose top-level task produces it.
    Job(JobId),
    /// The key of an orphan, or of a launch that may adopt one.
    #[cfg(feature = "debugger")]
    Key,
}

impl Waiter {
    pub fn peer(self) -> Option<PeerId> {
        match self {
            Self::Borrower(peer) | Self::Heir(peer) => Some(peer),
            _ => None,
        }
    }
}

impl Object {
    pub fn new(owner: PeerId) -> Self {
        Self {
            holds: 0,
            outcome: None,
            owner,
            lender: None,
            other_owner: None,
            asked: None,
            stranded: false,
            standing: Standing::Title,
            has_heirs: false,
            receipts: None,
            was_lent_on: false,
            maker: None,
            task: None,
            waiters: SmallVec::new(),
            debug: ObjectDebug::default(),
        }
    }
}

pub fn lost(object: ObjectId) -> Outcome {
    Outcome::Failed(Failure::Lost, lost_text(object))
}

pub fn lost_text(object: ObjectId) -> String {
    format!("ref {object} is lost: the client or machine that owned it has gone")
}

/// Whether the outcome comes from `lost`, here or on another machine, and for this ref or for an argument.
pub fn is_lost(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Failed(Failure::Lost, why) if why.starts_with("ref "))
}

impl<H: Host> Runtime<H> {
    /// The object, made if it is new. A new one lasts to the end of the turn unless something holds it.
    pub(crate) fn object_or_new(&mut self, id: ObjectId, owner: PeerId) -> &mut Object {
        self.objects.entry(id).or_insert_with(|| {
            self.unheld.push(id);
            Object::new(owner)
        })
    }

    pub(crate) fn outcome(&self, id: ObjectId) -> Option<&Outcome> {
        self.objects.get(&id)?.outcome.as_ref()
    }

    /// Makes a stranded object pending again, with a new owner.
    pub(crate) fn revive(&mut self, id: ObjectId, owner: PeerId) -> &mut Object {
        let stale = self.object_or_new(id, owner).outcome.take();
        self.release_all(stale.iter().flat_map(Outcome::refs).copied());
        self.debugger_revived(id);
        if stale.is_some() {
            self.wait_again(id);
        }
        let object = self.object_or_new(id, owner);
        (object.owner, object.stranded, object.asked) = (owner, false, None);
        (object.task, object.standing) = (None, Standing::Title);
        (object.has_heirs, object.was_lent_on) = (false, false);
        object
    }

    pub(crate) fn is_pending(&self, id: ObjectId) -> bool {
        self.objects.get(&id).is_some_and(|object| !object.is_readable())
    }

    pub(crate) fn hold(&mut self, id: ObjectId) {
        // A ref that nobody lent us must fail, not hang.
        let unknown = || Object { outcome: Some(lost(id)), stranded: true, ..Object::new(self.me) };
        self.objects.entry(id).or_insert_with(unknown).holds += 1;
    }

    pub(crate) fn release(&mut self, id: ObjectId) {
        let Some(object) = self.objects.get_mut(&id) else { return };
        object.holds -= 1;
        if object.holds == 0 {
            self.unheld.push(id);
        }
    }

    pub(crate) fn release_all(&mut self, ids: impl IntoIterator<Item = ObjectId>) {
        ids.into_iter().for_each(|id| self.release(id));
    }

    pub(crate) fn free_unheld(&mut self) {
        while let Some(id) = self.unheld.pop() {
            let std::collections::hash_map::Entry::Occupied(entry) = self.objects.entry(id) else { continue };
            if entry.get().holds > 0 {
                continue;
            }
            let object = entry.remove();
            self.drop_own_copy(id);
            self.debugger_freed(&object);
            self.report_if_unread(id, &object);
            if let Some(receipts) = &object.receipts {
                self.give_last_receipt(id, receipts);
            }
            self.release_all(object.outcome.iter().flat_map(Outcome::refs).copied());
            if let Some(lender) = object.lender {
                self.send(lender, object.debug.repayment(id));
                self.prune_inherited(object.task);
            }
        }
    }

    pub(crate) fn grant(&mut self, worker: WorkerId, id: ObjectId) {
        let Some(worker) = self.workers.get_mut(&worker) else { return };
        *worker.grants.entry(id).or_default() += 1;
        self.hold(id);
    }

    pub(crate) fn take_grant_back(&mut self, worker: WorkerId, id: ObjectId) {
        if self
            .workers
            .get_mut(&worker)
            .is_some_and(|worker| crate::loans::count_down(&mut worker.grants, id))
        {
            self.release(id);
        }
    }

    pub(crate) fn put(&mut self, worker: WorkerId, by: Ticket, id: ObjectId, value: Payload) {
        self.object_or_new(id, self.me).maker = Some(by);
        self.grant(worker, id);
        self.debugger_put(by, id);
        self.resolve(id, Outcome::Value(value));
    }

    pub(crate) fn restore(&mut self, worker: WorkerId, objects: Vec<(ObjectId, Outcome)>) {
        let ids: Vec<_> = objects.iter().map(|(id, _)| *id).collect();
        self.unseal(objects);
        ids.into_iter().for_each(|id| self.grant(worker, id));
    }

    /// Registers a waiter and returns true, unless the outcome can be read already.
    pub(crate) fn wait_for(&mut self, id: ObjectId, waiter: Waiter) -> bool {
        let Some(object) = self.objects.get_mut(&id).filter(|object| !object.is_readable()) else {
            return false;
        };
        object.waiters.push(waiter);
        let (remote, watched) = (object.owner != self.me, object.debug.is_watched());
        if remote {
            self.fetch(id, None);
        }
        if watched {
            self.debugger_new_waiter(id, waiter);
        }
        true
    }

    pub(crate) fn stop_waiting(&mut self, id: ObjectId, waiter: Waiter) {
        if let Some(object) = self.objects.get_mut(&id) {
            object.waiters.retain(|other| *other != waiter);
        }
    }

    /// Asks for a borrowed object's outcome, from a peer that is known to have it or else from its owner.
    pub(crate) fn fetch(&mut self, id: ObjectId, holder: Option<PeerId>) {
        let Some(object) = self.objects.get_mut(&id) else { return };
        if object.outcome.is_none() && object.asked.is_none() && object.owner != self.me {
            let source = holder.unwrap_or(object.owner);
            object.asked = Some(source);
            if !self.fetch_own_copy(id, source) {
                self.send(source, Message::Fetch(id));
            }
        }
    }

    /// Sets the outcome, unless there is one: a ref's value never changes.
    pub(crate) fn resolve(&mut self, id: ObjectId, mut outcome: Outcome) {
        self.keep_large(id, &mut outcome);
        let Some(object) = self.objects.get_mut(&id).filter(|object| object.outcome.is_none()) else {
            return;
        };
        let inner = outcome.refs().to_vec();
        let is_error = !outcome.is_value();
        object.outcome = Some(outcome);
        let (waiters, has_receipts) = (std::mem::take(&mut object.waiters), object.receipts.is_some());
        if object.debug.is_watched() {
            self.debugger_resolved(id, &waiters);
        }
        inner.into_iter().for_each(|inner| self.hold(inner));
        if is_error {
            self.expect_reader_of_ref(id);
        }
        if has_receipts { self.wake_heirs(id, waiters) } else { self.wake(id, waiters) }
    }

    pub(crate) fn wake(&mut self, id: ObjectId, waiters: SmallVec<[Waiter; 1]>) {
        for waiter in waiters {
            match waiter {
                Waiter::Request(request) => self.advance_request(request),
                Waiter::Task(task) => self.argument_ready(task),
                Waiter::Attempt(ticket) => self.prerequisite_ready(ticket),
                Waiter::Borrower(peer) => self.send_value(peer, id, false),
                Waiter::Heir(peer) => self.send_value(peer, id, true),
                Waiter::Seal(seal) => self.advance_seal(seal),
                Waiter::Job(job) => self.seal_result(job),
                #[cfg(feature = "debugger")]
                Waiter::Key => self.debugger_key_changed(),
            }
        }
    }

    /// The outcome, for someone who may go on to read it.
    pub(crate) fn hand_out(&mut self, id: ObjectId) -> Resolved {
        self.resolved(id, false)
    }

    fn resolved(&mut self, id: ObjectId, _is_copy: bool) -> Resolved {
        let object = self.objects.get_mut(&id);
        object.iter().for_each(|object| self.unread.note_read(id, object));
        Resolved {
            outcome: object.as_ref().and_then(|object| object.outcome.clone()).unwrap_or_else(|| lost(id)),
            #[cfg(feature = "debugger")]
            arbiter: object.and_then(|object| object.debug.hand_out(_is_copy)),
        }
    }

    pub(crate) fn serve_value(&mut self, to: PeerId, id: ObjectId) {
        if self.wait_for(id, Waiter::Borrower(to)) {
            self.note_needed(id);
        } else {
            self.send_value(to, id, false);
        }
    }

    /// An heir also gets the refs that the object's maker made, as heirlooms.
    pub(crate) fn send_value(&mut self, to: PeerId, id: ObjectId, is_heir: bool) {
        let maker = if is_heir { self.objects[&id].maker } else { None };
        // Any other borrower serves only the arguments of its own tasks.
        let speaks_for_it = |object: &Object| object.owner == self.me || object.owner.is_guest();
        let mut value = self.resolved(id, !is_heir && self.objects.get(&id).is_some_and(speaks_for_it));
        let estate = self.bequeath(to, maker, std::slice::from_ref(&value.outcome)).unwrap_or_else(|why| {
            value.outcome = Outcome::Failed(Failure::Refused, why);
            Estate::default()
        });
        self.debugger_sent_value(id, to);
        if is_heir || !self.serve_copy(to, id, &value) {
            self.send(to, Message::Value { object: id, value, estate });
        }
    }

    pub(crate) fn take_value(&mut self, from: PeerId, id: ObjectId, value: Resolved, estate: Estate) {
        let awaited =
            self.objects.get(&id).filter(|object| object.outcome.is_none() && object.asked == Some(from));
        let Some(object) = awaited else { return self.decline(from, estate) };
        let (maker, borrowed) = (object.maker, object.owner != self.me);
        let task = object.task;
        if is_lost(&value.outcome) && self.takes_over_lost(task, from) {
            return;
        }
        self.inherit(from, task, maker, estate);
        let Some(value) = self.unless_early(from, id, value) else { return };
        if borrowed
            && value.outcome.size() > INLINE_BYTES
            && !self.copies.has(id)
            && self.timers.set(Alarm::Release(id), self.now + LINGER)
        {
            self.hold(id);
        }
        self.take_resolved(id, value);
    }

    /// Resolves a borrowed or inherited object.
    pub(crate) fn take_resolved(&mut self, id: ObjectId, value: Resolved) {
        let Some(object) = self.objects.get_mut(&id) else { return };
        let arbitrated = object.debug.arrive(&value);
        // An heir has no more need of the old owner, unless reads are claimed there, or its heirs or borrowers may ask there.
        let is_needed = (arbitrated || object.has_heirs || object.was_lent_on) && !is_lost(&value.outcome);
        let paid_off = object.lender.take_if(|_| object.owner == self.me && !is_needed);
        let task = object.task;
        object.stranded |= (task.is_none() || object.has_heirs) && is_lost(&value.outcome);
        self.resolve(id, value.outcome);
        if let Some(lender) = paid_off {
            self.send(lender, Message::Repay(id));
        }
        self.prune_inherited(task);
    }
}
