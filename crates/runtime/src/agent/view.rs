//! The rest of the runtime, as the agent calls it.

use hopstep_protocol::peer::{Abort, Loan, Verdict};
use hopstep_protocol::worker::{Profile, Reply};
use hopstep_protocol::{Call, JobId, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};

use crate::cluster::balance;
use crate::lanes::LaneId;
use crate::objects::{Object, Waiter};
use crate::workers::Worker;
use crate::{Host, Runtime, executor, objects, owner, requests, saved, workers};

impl<H: Host> Runtime<H> {
    pub(super) fn outcome(&self, id: ObjectId) -> Option<&Outcome> {
        self.objects.outcome(id)
    }

    pub(super) fn is_pending(&self, id: ObjectId) -> bool {
        self.objects.is_pending(id)
    }

    pub(super) fn is_working(&self, ticket: Ticket) -> bool {
        self.attempts.is_working(ticket)
    }

    pub(super) fn function_name<'a>(&'a self, call: &'a Call) -> &'a str {
        self.blobs.function_name(call)
    }

    pub(super) fn pressure(&self, peer: PeerId, client: u64) -> u64 {
        balance::pressure(self, peer, client)
    }

    pub(super) fn has_room(&self, peer: PeerId, client: u64, depth: u32) -> bool {
        balance::has_room(self, peer, client, depth)
    }

    pub(super) fn prerequisite_ready(&mut self, ticket: Ticket) {
        executor::prerequisite_ready(self, ticket)
    }

    pub(super) fn attempt_timed_out(&mut self, ticket: Ticket) {
        executor::attempt_timed_out(self, ticket)
    }

    pub(super) fn unlist(&mut self, ticket: Ticket, owner: PeerId, task: TaskId) {
        executor::unlist(self, ticket, owner, task)
    }

    pub(super) fn send_verdict(
        &mut self,
        owner: PeerId,
        known_as: (TaskId, u32),
        by: Ticket,
        verdict: Verdict,
    ) {
        executor::send_verdict(self, owner, known_as, by, verdict)
    }

    pub(super) fn give_up(&mut self, ticket: Ticket, verdict: Option<Verdict>) {
        executor::give_up(self, ticket, verdict)
    }

    pub(super) fn remove_attempt(&mut self, ticket: Ticket) {
        executor::remove_attempt(self, ticket)
    }

    pub(super) fn begin_wait(&mut self, ticket: Ticket) {
        executor::begin_wait(self, ticket)
    }

    pub(super) fn end_wait(&mut self, ticket: Ticket) {
        executor::end_wait(self, ticket)
    }

    pub(super) fn leave_worker(&mut self, ticket: Ticket) {
        executor::leave_worker(self, ticket)
    }

    pub(super) fn enqueue(&mut self, ticket: Ticket, again: bool) {
        executor::enqueue(self, ticket, again)
    }

    pub(super) fn unschedule(&mut self, ticket: Ticket) -> bool {
        executor::unschedule(self, ticket)
    }

    pub(super) fn leads_to_lost_ref(&self, refs: impl Iterator<Item = ObjectId>) -> bool {
        objects::leads_to_lost_ref(self, refs)
    }

    pub(super) fn lend(&mut self, to: PeerId, id: ObjectId) -> Loan {
        objects::lend(self, to, id)
    }

    pub(super) fn borrow(&mut self, from: PeerId, loan: Loan) {
        objects::borrow(self, from, loan)
    }

    pub(super) fn repay_lender(&mut self, id: ObjectId) {
        objects::repay_lender(self, id)
    }

    pub(super) fn tell_client(&mut self, job: JobId, task: TaskId, text: String) {
        objects::tell_client(self, job, task, text)
    }

    pub(super) fn object_or_new(&mut self, id: ObjectId, owner: PeerId) -> &mut Object {
        objects::object_or_new(self, id, owner)
    }

    pub(super) fn hold(&mut self, id: ObjectId) {
        objects::hold(self, id)
    }

    pub(super) fn release(&mut self, id: ObjectId) {
        objects::release(self, id)
    }

    pub(super) fn release_all(&mut self, ids: impl IntoIterator<Item = ObjectId>) {
        objects::release_all(self, ids)
    }

    pub(super) fn wait_for(&mut self, id: ObjectId, waiter: Waiter) -> bool {
        objects::wait_for(self, id, waiter)
    }

    pub(super) fn stop_waiting(&mut self, id: ObjectId, waiter: Waiter) {
        objects::stop_waiting(self, id, waiter)
    }

    pub(super) fn resolve(&mut self, id: ObjectId, outcome: Outcome) {
        objects::resolve(self, id, outcome)
    }

    pub(super) fn unseal(&mut self, objects: Vec<(ObjectId, Outcome)>) {
        objects::unseal(self, objects)
    }

    pub(super) fn withdraw_backup(&mut self, task: TaskId) {
        owner::withdraw_backup(self, task)
    }

    pub(super) fn fail(&mut self, task: TaskId, error: Outcome) {
        owner::fail(self, task, error)
    }

    pub(super) fn abort_task(&mut self, task: TaskId, why: Abort) {
        owner::abort_task(self, task, why)
    }

    pub(super) fn try_finish(&mut self, key: u64) -> bool {
        requests::try_finish(self, key)
    }

    pub(super) fn reply_timed_out(&mut self, key: u64) {
        requests::reply_timed_out(self, key)
    }

    pub(super) fn reply(&mut self, key: u64, reply: Reply) {
        requests::reply(self, key, reply)
    }

    pub(super) fn advance_seals_with(&mut self, id: ObjectId) {
        saved::advance_seals_with(self, id)
    }

    pub(super) fn fork_worker(&mut self, lane: LaneId, profile: Profile) -> WorkerId {
        workers::fork_worker(self, lane, profile)
    }

    pub(super) fn kill(&mut self, id: WorkerId) {
        workers::kill(self, id)
    }

    pub(super) fn drain(&mut self, id: WorkerId) {
        workers::drain(self, id)
    }

    pub(super) fn drain_lane(&mut self, lane: LaneId) {
        workers::drain_lane(self, lane)
    }

    pub(super) fn workers_where(&self, is_wanted: impl Fn(&Worker) -> bool) -> Vec<WorkerId> {
        workers::workers_where(self, is_wanted)
    }
}
