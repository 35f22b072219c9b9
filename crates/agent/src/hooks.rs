//! What the agent does at each of the runtime's hooks. `hopstep_runtime::Agent` says when each is called,
//! and has the test that keeps unmarked work from it.

mod gate;

use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::actors::Letter;
use hopstep_protocol::peer::{Abort, Resolved, ReturnedRef, Run, Verdict};
use hopstep_protocol::saved::JobStatus;
use hopstep_protocol::timing::GRACE;
use hopstep_protocol::worker::{FromWorker, Launch, Offer};
use hopstep_protocol::{Call, JobId, Lapse, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId, debug};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::objects::Waiter;
use hopstep_runtime::view::owner::AttemptEnd;
use hopstep_runtime::view::room::Children;
use rustc_hash::FxHashSet;

use crate::actors::{self, lines};
use crate::adoption::{launches, lent, newcomers, orphans, renaming, retries, siblings, twin_jobs};
use crate::attach::{recall, reservations};
use crate::marking::{libraries, origins, preforks, warm_nodes};
use crate::runtime::{Host, Object, Owned, Request};
use crate::state::OwnedDebug;
use crate::steps::{claims, fence, follow, job_steps, stops, stored};
use crate::subscriptions::leases;
use crate::{Agent, Alarm, adoption, attach, credit, holds, input, listing, marking, race, subscriptions};

/// A marked task that waits for an unmarked one has only the results of that watched.
fn may_be_timed(rt: &Runtime<impl Host>, task: TaskId, returns: u32) -> bool {
    let is_watched = |index| rt.objects.get(&task.result(index)).is_some_and(|it| it.debug.watch.is_some());
    rt.agent.census.may_have(task) || (0..returns).any(is_watched)
}

impl<H: Host> hopstep_runtime::Agent<H> for Agent {
    fn message(rt: &mut Runtime<H>, from: PeerId, message: debug::Debug) {
        input::on_debug(rt, from, message)
    }

    fn stacks_read(rt: &mut Runtime<H>, id: u64, stacks: hopstep_protocol::stacks::Stacks) {
        attach::examinations::take_stacks(rt, id, stacks)
    }

    fn tracer_message(rt: &mut Runtime<H>, worker: WorkerId, message: debug::FromTracer) {
        input::on_tracer(rt, worker, message)
    }

    fn lapse(rt: &mut Runtime<H>, lapse: Lapse) {
        leases::take_lapse(rt, lapse)
    }

    fn alarm(rt: &mut Runtime<H>, alarm: Alarm) {
        input::ring_agent(rt, alarm)
    }

    fn peer_lost(rt: &mut Runtime<H>, peer: PeerId) {
        rt.agent.stalls.note_silence(peer, false, rt.now);
        input::on_lost_peer(rt, peer)
    }

    fn node_joined(rt: &mut Runtime<H>, node: PeerId) {
        newcomers::lend_guards_if_paused(rt, node);
        stored::announce_to_newcomer(rt, node)
    }

    fn peer_quiet(rt: &mut Runtime<H>, peer: PeerId, is_quiet: bool) {
        rt.agent.stalls.note_silence(peer, is_quiet, rt.now);
        leases::on_found_quiet(rt, peer, is_quiet)
    }

    fn worker_lost(rt: &mut Runtime<H>, worker: WorkerId) {
        subscriptions::on_lost_worker(rt, worker)
    }

    fn worker_message(rt: &mut Runtime<H>, worker: WorkerId, message: &mut FromWorker) {
        renaming::with_refs_renamed(rt, worker, message);
        if matches!(message, FromWorker::LongImport(_)) {
            libraries::teach_if_it_may_stop(rt, worker);
        }
        race::on_worker_message(rt, message)
    }

    fn settle(rt: &mut Runtime<H>) {
        holds::spread_holds(rt)
    }

    fn sessions_and_pauses(rt: &Runtime<H>) -> (u64, u64) {
        input::sessions_and_pauses(rt)
    }

    fn has_leftovers(rt: &Runtime<H>) -> bool {
        !input::agent_is_idle(rt)
    }

    fn new_task(rt: &mut Runtime<H>, by: Ticket, call: &Call) -> OwnedDebug {
        OwnedDebug { turn: siblings::note_launch(rt, by, call), record: None }
    }

    fn extend_origin(rt: &mut Runtime<H>, launch: &mut Launch) {
        origins::add_launcher(rt, launch, None)
    }

    fn launched(rt: &mut Runtime<H>, by: Ticket, task: TaskId, debug: Option<Box<debug::LaunchDebug>>) {
        marking::mark_launch(rt, by, task, debug)
    }

    fn withholds(rt: &mut Runtime<H>, task: TaskId) -> bool {
        holds::deadlines::is_late_by_arguments(rt, task) || !retries::is_cleared_for_dispatch(rt, task)
    }

    fn choose_node(rt: &mut Runtime<H>, task: TaskId) -> Option<PeerId> {
        warm_nodes::choose_warm_node(rt, task)
    }

    fn dispatching(rt: &mut Runtime<H>, run: &mut Run, node: PeerId) -> bool {
        newcomers::lend_guards_ahead_of(rt, run, node);
        rt.agent.census.may_have(run.spec.call.task) && marking::mark_run(rt, run, node)
    }

    fn dispatched(rt: &mut Runtime<H>, task: TaskId, returns: u32, node: PeerId) {
        if may_be_timed(rt, task, returns) {
            credit::on_dispatched(rt, task, node)
        }
    }

    fn verdict_received(rt: &mut Runtime<H>, task: TaskId, returns: u32, attempt: u32) {
        if may_be_timed(rt, task, returns) {
            credit::on_verdict(rt, task, attempt)
        }
    }

    fn launcher_changed(rt: &mut Runtime<H>, task: TaskId, old: Option<Ticket>) {
        holds::on_changed_launcher(rt, task, old)
    }

    fn defers_retry(rt: &mut Runtime<H>, task: TaskId, end: AttemptEnd, cost: Option<&Outcome>) -> bool {
        retries::defers_retry(rt, task, end, cost)
    }

    fn attempt_failed(rt: &mut Runtime<H>, task: TaskId, end: AttemptEnd, error: &Outcome, will_retry: bool) {
        retries::on_attempt_failed(rt, task, end, error, will_retry)
    }

    fn awaits_news_of_loss(rt: &mut Runtime<H>, task: TaskId) -> bool {
        lent::awaits_news(rt, task, rt.now + GRACE)
    }

    fn task_failing(rt: &mut Runtime<H>, task: TaskId, error: &Outcome) -> bool {
        launches::on_failing(rt, task, error);
        actors::on_failing(rt, task, error);
        lent::puts_off_failure(rt, task, error)
    }

    fn task_removed(rt: &mut Runtime<H>, owned: &Owned) {
        lent::on_child_ended(rt, owned);
        stops::on_disowned(rt, owned)
    }

    fn time_taken_from_task(rt: &Runtime<H>, task: TaskId) -> Duration {
        holds::deadlines::time_taken_from_task(rt, task)
    }

    fn launcher_blocked(rt: &mut Runtime<H>, ticket: Ticket, by: Option<Children>) {
        holds::on_launcher_waits(rt, ticket, by)
    }

    fn marker_arrived(rt: &mut Runtime<H>, ticket: Ticket, marker: debug::Marker) {
        marking::mark_arrival(rt, ticket, marker)
    }

    fn delays_start(rt: &mut Runtime<H>, ticket: Ticket) -> bool {
        twin_jobs::hold_attempt_if_twin(rt, ticket)
    }

    fn prepared(rt: &mut Runtime<H>, ticket: Ticket) {
        race::on_prepared(rt, ticket)
    }

    fn fences_start(rt: &mut Runtime<H>, ticket: Ticket) -> bool {
        fence::fences_start(rt, ticket)
    }

    fn awaits_resume(rt: &mut Runtime<H>, ticket: Ticket, does: bool) {
        holds::on_awaiting_resume(rt, ticket, does)
    }

    fn choosing_worker(rt: &mut Runtime<H>, ticket: Ticket) {
        preforks::end_preforks_unfit_for(rt, ticket)
    }

    fn claims_arguments(rt: &mut Runtime<H>, ticket: Ticket) -> bool {
        claims::must_claim_arguments(rt, ticket)
    }

    fn offering(rt: &mut Runtime<H>, worker: WorkerId, offer: &mut Offer) {
        if rt.agent.census.may_have(offer.ticket) || !rt.agent.catches.is_empty() {
            offer.debug = marking::debug_offer(rt, worker, offer.ticket);
        }
    }

    fn taken_over(rt: &mut Runtime<H>, ticket: Ticket) {
        holds::on_taken_over(rt, ticket)
    }

    fn started(rt: &mut Runtime<H>, ticket: Ticket) {
        holds::on_started(rt, ticket)
    }

    fn time_taken_from_attempt(rt: &Runtime<H>, ticket: Ticket) -> Duration {
        holds::deadlines::time_taken_from_attempt(rt, ticket)
    }

    fn defers_abort(rt: &mut Runtime<H>, ticket: Ticket, why: Abort) -> bool {
        orphans::defers_abort(rt, ticket, why)
    }

    fn concluding(rt: &mut Runtime<H>, ticket: Ticket, verdict: &mut Option<Verdict>) {
        if rt.agent.census.may_have(ticket) || !rt.agent.sweeps.is_empty() {
            *verdict = stops::on_concluding(rt, ticket, verdict.take())
        }
    }

    fn actor_changed(rt: &mut Runtime<H>, actor: TaskId) {
        lines::on_changed(rt, actor)
    }

    fn resources_changed(rt: &mut Runtime<H>, ticket: Ticket) {
        if !rt.agent.census.is_empty() || !rt.agent.paused_resources.is_empty() {
            actors::resources::on_changed(rt, ticket)
        }
    }

    fn call_arrived(rt: &mut Runtime<H>, instance: Ticket, call: Ticket) {
        actors::on_call(rt, instance, call)
    }

    fn delivering(rt: &mut Runtime<H>, instance: Ticket, letters: &mut [Letter], is_idle: bool) {
        actors::on_delivering(rt, instance, letters, is_idle)
    }

    fn uses_actor(rt: &mut Runtime<H>, by: Ticket, call: &Call) {
        actors::makers::note_launch(rt, by, call);
        adoption::deeds::note_outside_call(rt, by, call)
    }

    fn put(rt: &mut Runtime<H>, by: Ticket, id: ObjectId) {
        marking::on_put(rt, by, id)
    }

    fn new_waiter(rt: &mut Runtime<H>, id: ObjectId, waiter: Waiter) {
        holds::on_new_waiter(rt, id, waiter)
    }

    fn resolved(rt: &mut Runtime<H>, id: ObjectId, waiters: &[Waiter]) {
        holds::on_resolved(rt, id, waiters)
    }

    fn woken(rt: &mut Runtime<H>) {
        adoption::on_key_changed(rt)
    }

    fn sending_value(rt: &mut Runtime<H>, id: ObjectId, to: PeerId) {
        follow::on_sent_value(rt, id, to)
    }

    fn read_by_borrower(rt: &mut Runtime<H>, id: ObjectId) {
        recall::note_handed_out(rt, id)
    }

    fn pending_again(rt: &mut Runtime<H>, id: ObjectId) {
        renaming::on_revived(rt, id)
    }

    fn freed(rt: &mut Runtime<H>, object: &Object) {
        follow::on_freed(rt, object)
    }

    fn client_leaving(rt: &mut Runtime<H>) {
        listing::report_unfinished_marked_tasks(rt)
    }

    fn returning_ref(rt: &Runtime<H>, returned: &mut ReturnedRef) {
        marking::mark_returned_ref(rt, returned)
    }

    fn taking_ref(rt: &mut Runtime<H>, from: PeerId, returned: &mut ReturnedRef) {
        marking::take_returned_ref(rt, from, returned)
    }

    fn took_pending_ref(
        rt: &mut Runtime<H>,
        from: PeerId,
        id: ObjectId,
        is_new: bool,
        debug: (Option<Box<debug::Marker>>, debug::Pace),
    ) {
        marking::take_pending(rt, from, id, is_new, debug)
    }

    fn took_refs(rt: &mut Runtime<H>, source: TaskId, objects: &[ObjectId]) {
        attach::on_inherited(rt, source, objects)
    }

    fn asked_new_source(rt: &mut Runtime<H>, owner: PeerId, id: ObjectId) {
        holds::ask_if_held(rt, owner, id)
    }

    fn later_owner_lost(rt: &mut Runtime<H>, owner: PeerId, objects: &[ObjectId]) {
        follow::fail_follows_lent_to(rt, owner, objects)
    }

    fn requested(rt: &mut Runtime<H>, _: Ticket, key: u64, timeout: Option<Duration>) {
        race::on_new_request(rt, key, timeout)
    }

    fn request_waits(rt: &mut Runtime<H>, key: u64) {
        race::on_waiting(rt, key)
    }

    fn defers_lost_read(rt: &mut Runtime<H>, key: u64) -> bool {
        renaming::puts_off_lost_read(rt, key)
    }

    fn finish_in_order(rt: &mut Runtime<H>, key: u64) -> bool {
        race::finish_in_order(rt, key)
    }

    fn is_too_late(rt: &Runtime<H>, request: &Request, id: ObjectId) -> bool {
        race::is_too_late(rt, request, id)
    }

    fn misses_deadline(rt: &Runtime<H>, key: u64) -> bool {
        race::misses_deadline(rt, key)
    }

    fn reading(rt: &mut Runtime<H>, by: Ticket, objects: &[ObjectId]) {
        holds::deadlines::note_reading(rt, by, objects);
        renaming::on_reading(rt, by, objects)
    }

    fn claim_and_reply(
        rt: &mut Runtime<H>,
        key: u64,
        arbiters: Vec<(ObjectId, PeerId)>,
        outcomes: Vec<Outcome>,
    ) {
        claims::claim_for_request(rt, key, arbiters, outcomes)
    }

    fn extends_timeout(rt: &mut Runtime<H>, key: u64) -> bool {
        race::extends_timeout(rt, key)
    }

    fn timed_out(rt: &mut Runtime<H>, key: u64) {
        race::on_timed_out(rt, key)
    }

    fn request_closed(rt: &mut Runtime<H>, key: u64, request: &Request) {
        holds::on_closed_request(rt, key, request)
    }

    fn surveyed(rt: &mut Runtime<H>, by: Ticket, is_held: bool) {
        holds::on_surveyed(rt, by, is_held)
    }

    fn set_origin(rt: &mut Runtime<H>, launch: &mut Launch) {
        origins::set_origin_of_job(rt, launch)
    }

    fn marker_to_save(rt: &mut Runtime<H>, launch: &Launch) -> Option<Bytes> {
        reservations::marker_to_save(rt, launch)
    }

    fn defers_lost_submit(rt: &mut Runtime<H>, by: Ticket) -> bool {
        renaming::puts_off_lost_submit(rt, by)
    }

    fn begins_submit(rt: &mut Runtime<H>, by: Ticket) {
        race::on_begins_submit(rt, by)
    }

    fn withdraws_submit(rt: &mut Runtime<H>, gathering: u64) {
        holds::on_withdrawing_submit(rt, gathering)
    }

    fn submitting(rt: &mut Runtime<H>, by: Ticket, job: JobId, values: &[(ObjectId, Outcome)]) {
        race::on_submitting(rt, by, job, values)
    }

    fn saving_job(rt: &mut Runtime<H>, gateway: PeerId, job: JobId, values: &[(ObjectId, Outcome)]) {
        stored::lend_beside_store(rt, gateway, job, values.iter().map(|(id, _)| *id).collect())
    }

    fn job_assigned(rt: &mut Runtime<H>, job: JobId, marker: Option<Bytes>) {
        credit::jobs::on_job_assigned(rt, job);
        reservations::mark_saved_job(rt, job.0, marker);
        job_steps::on_job_assigned(rt, job);
    }

    fn job_status(rt: &mut Runtime<H>, job: JobId, status: &JobStatus) {
        credit::jobs::on_job_status(rt, job, status);
        holds::unheard::on_job_status(rt, job);
        job_steps::on_job_status(rt, job, status)
    }

    fn watching_job(rt: &mut Runtime<H>, job: JobId, node: Option<PeerId>) {
        holds::on_watching_job(rt, job, node)
    }

    fn new_job_watcher(rt: &mut Runtime<H>, job: JobId, watcher: PeerId) {
        holds::on_new_job_watcher(rt, job, watcher)
    }

    fn job_ended(rt: &mut Runtime<H>, job: JobId) {
        credit::jobs::begin_gathering(rt, job);
        stored::on_job_ended(rt, job)
    }

    fn storing(rt: &mut Runtime<H>, job: JobId, id: ObjectId, value: &Resolved) {
        credit::jobs::on_gathering_value(rt, job, id, &value.outcome);
        claims::on_stored(rt, job, id, value)
    }

    fn gathered(rt: &mut Runtime<H>, job: JobId) {
        credit::jobs::on_gathered(rt, job)
    }

    fn withholds_values(rt: &Runtime<H>, objects: &FxHashSet<ObjectId>) -> bool {
        claims::is_claiming_for_store(rt, objects)
    }

    fn withholds_result(rt: &Runtime<H>, job: JobId) -> bool {
        stored::is_result_followed(rt, job)
    }

    fn job_loaded(rt: &mut Runtime<H>, job: JobId, is_wanted: bool) {
        stored::settle_stored_loans(rt, job, is_wanted)
    }
}
