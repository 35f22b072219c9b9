//! Every input that a driver can give, and the part that it goes to.

use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::peer::{Message, MoveMessage};
use hopstep_protocol::saved::{Assigned, JobStatus};
use hopstep_protocol::usage::Lag;
use hopstep_protocol::worker::{FromWorker, Reply};
use hopstep_protocol::{JobId, Lapse, Member, ObjectId, PeerId, Ticket, WorkerId};

use crate::cluster::{balance, cells, moves, peers, waiting};
use crate::lanes::LaneId;
use crate::requests::{Goal, Reads};
use crate::{
    Host, MemoryUse, Runtime, agent, blobs, executor, objects, output, owner, requests, room, saved, survey,
    workers,
};

impl<H: Host> Runtime<H> {
    pub fn on_message(&mut self, from: PeerId, message: Message) {
        if self.peers.is_gone(from) {
            return;
        }
        self.balance.note_input();
        match message {
            Message::Run(run) => executor::accept_run(self, from, run, true),
            Message::LargeRun(run) => executor::accept_run(self, from, *run, false),
            Message::Arguments { task, offset, total, piece } => {
                executor::take_arguments(self, from, task, offset, total, &piece.bytes)
            }
            Message::Abort { task, why } => executor::abort_attempt(self, from, task, why),
            Message::Done { task, attempt, verdict, transfer } => {
                owner::take_verdict(self, from, task, attempt, verdict, transfer)
            }
            Message::LargeDone { task, attempt, total, lent } => {
                owner::expect_pieces(self, from, owner::Cargo::Verdict { task, attempt }, total, lent)
            }
            Message::LargeValue { object, total, lent } => {
                owner::expect_pieces(self, from, owner::Cargo::Value(object), total, lent)
            }
            Message::DonePiece(piece) => owner::take_piece(self, from, &piece.bytes),
            Message::Arrived(task, attempt) => owner::allow_start(self, from, task, attempt),
            Message::Start(task, attempt) => executor::take_start(self, from, task, attempt),
            Message::AskInTouch => self.send(from, Message::InTouch),
            Message::InTouch => executor::take_in_touch(self, from),
            Message::Needed(task) => executor::take_needed(self, from, task),
            Message::HoldsUp(task) => executor::take_holds_up(self, from, task),
            Message::Unfit { task, was_called } => owner::note_unfit(self, from, task, was_called),
            Message::Absent(life, patience) => self.peers.note_witnessed(life, patience, self.now),
            Message::Load(load, stamp) => balance::note_load(self, from, load, stamp),
            Message::HasWork => self.balance.note_has_work(from),
            Message::Moves(message) => match message {
                MoveMessage::Waiting(shape, count) => moves::note_waiting(self, from, shape, count),
                MoveMessage::Watch => waiting::take_watch(self, from),
                MoveMessage::GiveBack(shape, count, to) => waiting::give_back(self, from, shape, count, to),
            },
            Message::Cells(message) => cells::on_message(self, from, *message),
            Message::NeedBlob(blob) => blobs::serve_blob(self, from, blob),
            Message::Blob(blob) => blobs::store_blob(self, blob),
            Message::NoBlob(blob) => blobs::take_no_blob(self, from, blob),
            Message::Fetch(object) => objects::serve_value(self, from, object),
            Message::Copies(message) => objects::on_copy_message(self, from, *message),
            Message::Inherit(object) => objects::serve_later_owner(self, from, object),
            Message::AskReceipt(object) => objects::take_ask_for_receipt(self, from, object),
            Message::Receipt { object, is_lost } => objects::take_receipt(self, from, object, is_lost),
            Message::Value { object, value, transfer } => {
                objects::take_value(self, from, object, value, transfer)
            }
            Message::Borrow(object) => objects::lend_directly(self, from, object),
            Message::Lent(object) => objects::switch_lender(self, from, object),
            Message::AskOffers { holders, wanted } => objects::offer_loans(self, from, holders, wanted),
            Message::Offer(object) => objects::take_offer(self, from, object),
            Message::ReadError(object) => objects::note_read(self, object),
            Message::Repay(object) => objects::take_repayment(self, from, object),
            #[cfg(feature = "debugger")]
            Message::RepayRead(object) => {
                agent::read_by_borrower(self, object);
                objects::take_repayment(self, from, object);
            }
            Message::Cancel { object, why, mode } => owner::abort_producer(self, object, why, mode),
            Message::Echo(echo) => saved::take_echo(self, from, *echo),
            Message::Delayed(id, is_delayed) => saved::delays::set_delayed(self, id, is_delayed),
            Message::Joining(task, is_joining) => owner::take_joining(self, from, task, is_joining),
            Message::Retry { task, attempt, retries_used } => {
                owner::take_retry(self, from, task, attempt, retries_used)
            }
            Message::HeardOfRetry(task, attempt) => owner::take_heard_of_retry(self, from, task, attempt),
            Message::Unread(message) => executor::on_unread_message(self, from, *message),
            Message::Title(object, message) => objects::on_title_message(self, from, object, message),
            Message::CancelMode(task, mode) => self.executor.set_cancel_mode(from, task, mode),
            Message::Trail(message) => executor::on_trail_message(self, from, message),
            Message::CancelBelow(tasks) => executor::cancel_below(self, from, tasks),
            Message::EndRun(end) => executor::take_end_of_run(self, from, *end),
            Message::Departed(jobs) => executor::take_departure(self, from, jobs),
            Message::Output { job, below, printed } => output::pass_output_up(self, job, below, printed),
            Message::JobRequest(request) => saved::relay_job_request(self, from, request),
            Message::WatchJob(job) => saved::watch_job(self, from, job),
            Message::JobStatus(job, status) => saved::take_job_status(self, from, job, status),
            Message::Survey(message) => survey::on_survey(self, from, *message),
            Message::Actors(message) => crate::actors::on_message(self, from, *message),
            Message::StartingUp(below, took) => executor::take_starting_up(self, from, below, took),
            Message::Warming(message) => crate::warming::on_message(self, from, *message),
            Message::Probe { origin, task } => room::rings::take_probe(self, from, origin, task),
            Message::Late(task) => executor::take_late(self, from, task),
            Message::Survivor(message) => saved::on_survivor_message(self, from, *message),
            Message::JobSaved(job, saved) => saved::take_save_answer(self, job, saved),
            #[cfg(feature = "debugger")]
            Message::Debug(message) => agent::message(self, from, *message),
        }
    }

    pub fn on_worker(&mut self, worker: WorkerId, mut message: FromWorker) {
        if !self.workers.contains_key(&worker) {
            return;
        }
        self.balance.note_input();
        agent::worker_message(self, worker, &mut message);
        match message {
            FromWorker::Define(blob) => blobs::define_blob(self, worker, blob),
            FromWorker::Forget(blob) => self.workers.note_forgotten(worker, blob),
            FromWorker::Launch(launch) => owner::launch(self, worker, launch),
            FromWorker::Actors(message) => crate::actors::on_worker(self, worker, *message),
            FromWorker::AskRoom(ask) => room::ask_room(self, worker, ask),
            FromWorker::Submit { request, launch, naming } => {
                saved::submit_job(self, worker, request, launch, naming)
            }
            FromWorker::DoubtAnswer(job) => saved::doubt_answer(self, job),
            FromWorker::OpenJob(job) => saved::open_job(self, worker, job),
            FromWorker::Put { by, object, value } => objects::put(self, worker, by, object, value),
            FromWorker::Get(waiting) => {
                requests::begin_request(self, worker, waiting, Goal::Values { next: 0, reads: Reads::Yes })
            }
            FromWorker::Await(waiting) => {
                requests::begin_request(self, worker, waiting, Goal::Values { next: 0, reads: Reads::Maybe })
            }
            FromWorker::Check(waiting) => {
                requests::begin_request(self, worker, waiting, Goal::Values { next: 0, reads: Reads::No })
            }
            FromWorker::Join(waiting) => executor::join(self, worker, waiting),
            FromWorker::Wait { waiting, count } => {
                requests::begin_request(self, worker, waiting, Goal::Ready { count, ready: 0 })
            }
            FromWorker::Withdraw(request) => requests::withdraw(self, worker, request),
            FromWorker::Cancel(object) => owner::cancel_producer(self, object, Default::default()),
            FromWorker::CancelAs(object, mode) => owner::cancel_producer(self, object, mode),
            FromWorker::Keep(object) => objects::grant(self, worker, object),
            FromWorker::Release(object) => objects::take_grant_back(self, worker, object),
            FromWorker::Nodes(request) => {
                requests::answer(self, worker, request, Reply::Nodes(self.peers.live_names()))
            }
            FromWorker::Survey { by, request, survey } => {
                survey::begin_survey(self, worker, by, request, *survey)
            }
            FromWorker::Restore(objects) => objects::restore(self, worker, objects),
            FromWorker::Abandon | FromWorker::Leave if worker != WorkerId::CLIENT => {}
            FromWorker::Abandon => {
                saved::withdraw_submits(self, saved::Submits::By(Ticket::CLIENT));
                executor::announce_departure(self);
                owner::abandon_owned(self);
            }
            FromWorker::Leave => {
                executor::announce_departure(self);
                objects::give_up_titles(self);
                objects::report_what_is_left(self);
            }
            FromWorker::Loading(ticket, grace) => executor::limit_loading(self, ticket, grace),
            FromWorker::Started(ticket) => executor::start_clock(self, ticket),
            FromWorker::Finished { ticket, ending, spent } => executor::finish(self, ticket, ending, spent),
            FromWorker::LongTurn(function) => self.executor.note_long_turn(function),
            FromWorker::Readiness(readiness) => self.workers.note_readiness(worker, readiness, self.now),
            FromWorker::Imports(..) | FromWorker::LongImport(_) => {}
            FromWorker::Pulse => workers::note_answer(self, worker),
            FromWorker::GivesWay(_) => executor::start_elsewhere(self, worker),
            FromWorker::Taped(taped) => crate::tapes::on_taped(self, *taped),
            FromWorker::Kept(refs) => workers::park(self, worker, refs),
            FromWorker::Took(take) => executor::note_taken(self, take),
            FromWorker::Leaving => workers::note_leaving(self, worker),
            FromWorker::LeftSubprocess { is_only } => workers::note_subprocess(self, worker, is_only),
            FromWorker::CleaningUp => self.workers.note_cleaning_up(worker),
            FromWorker::Interrupted(_) => self.workers.note_responsive(worker),
            FromWorker::Output { by, stream, text } => output::print(self, by, None, stream, text),
            FromWorker::Record { by, job, text } => output::pass_on_record(self, by, job, text),
            #[cfg(feature = "debugger")]
            FromWorker::Debug(message) => agent::tracer_message(self, worker, *message),
        }
    }

    /// The channel has ended, and all that was shared over it is void. A new one may follow.
    pub fn on_peer_lost(&mut self, peer: PeerId) {
        if peer == self.me {
            return;
        }
        self.balance.note_input();
        self.peers.note_lost_channel(peer, self.now);
        agent::peer_lost(self, peer);
        executor::survivors_lost_peer(self, peer);
        executor::abandon_attempts_of(self, peer);
        executor::fence_lost_peer(self, peer);
        executor::trails_lost_peer(self, peer);
        executor::unread_lost_peer(self, peer);
        owner::drop_download_from(self, peer);
        owner::backups_lost_peer(self, peer);
        owner::retries_lost_peer(self, peer);
        owner::retry_tasks_on(self, peer);
        objects::keep_returned_refs_of(self, peer);
        objects::settle_loans_with(self, peer);
        owner::reclaim_returned_refs_from(self, peer);
        objects::ask_again_for_receipts(self, peer);
        objects::titles_lost_peer(self, peer);
        blobs::blobs_lost_peer(self, peer);
        objects::copies_lost_peer(self, peer);
        crate::warming::warming_lost_peer(self, peer);
        saved::jobs_lost_peer(self, peer);
        survey::surveys_lost_peer(self, peer);
        crate::actors::actors_lost_peer(self, peer);
        self.balance.forget(peer);
        cells::cells_lost_peer(self, peer);
        self.moves.forget(peer);
        self.waiting.forget(peer);
        self.outbox.forget(peer);
        workers::drain_lane(self, LaneId::Client(peer.0));
    }

    /// A node has joined (this one too), or its life is over. The latter implies `on_peer_lost`.
    pub fn on_member(&mut self, member: &Member) {
        self.tapes.note_member(member, self.now);
        crate::resources::note_declared(self, member);
        peers::on_member(self, member)
    }

    /// The whole set of nodes that are to get no work that another could do.
    pub fn on_dedicated(&mut self, nodes: Vec<PeerId>) {
        peers::on_dedicated(self, nodes)
    }

    /// Whether a peer has stopped answering. Such a node gets no new work, and its tasks get backups.
    pub fn on_peer_quiet(&mut self, peer: PeerId, quiet: bool) {
        peers::on_peer_quiet(self, peer, quiet)
    }

    /// Whether this client reaches no node at all.
    pub fn on_outage(&mut self, is_on: bool) {
        self.peers.note_outage(is_on, self.now)
    }

    /// Gives the production tasks that have not started back to their owners, if another node can take them.
    pub fn hand_on_queue(&mut self) {
        executor::hand_on_queue(self)
    }

    /// The driver has just gone this long without taking in a message.
    pub fn on_stall(&mut self, length: Duration) {
        self.tally.note_stall(length, self.now)
    }

    /// The driver has timed the workers that `worker_to_time` has named.
    pub fn on_lag(&mut self, lag: Lag) {
        self.balance.set_lag(lag);
        workers::go_round_silent(self);
    }

    pub fn on_memory(&mut self, memory: MemoryUse) {
        executor::on_memory(self, memory)
    }

    /// Each of `moved` was given to `Host::spill`, and comes with its equal in a file. `bytes` is all that has moved.
    pub fn on_spilled(&mut self, moved: Vec<(Bytes, Bytes)>, bytes: u64) {
        executor::on_spilled(self, moved, bytes)
    }

    /// After the last of its messages.
    pub fn on_worker_exit(&mut self, id: WorkerId, how: &str) {
        executor::on_worker_exit(self, id, how)
    }

    /// `kept` is what `Host::keep_value` gave for the object, and `moved` is equal to it.
    pub fn on_value_moved(&mut self, id: ObjectId, kept: &Bytes, moved: Bytes) {
        objects::on_value_moved(self, id, kept, moved)
    }

    pub fn on_stacks(&mut self, order: survey::StackOrder) {
        survey::on_stacks(self, order)
    }

    pub fn on_job_assigned(&mut self, assigned: Assigned) {
        saved::on_job_assigned(self, assigned)
    }

    pub fn on_job_status(&mut self, job: JobId, status: JobStatus) {
        executor::offer_survivors(self, job, &status);
        if !survey::has_inherited(self, job) {
            saved::on_job_status(self, job, status)
        }
    }

    /// Why saved jobs wait for voters, or `None` once they no longer do.
    pub fn on_saving_waits(&mut self, notice: Option<String>) {
        saved::on_saving_waits(self, notice)
    }

    /// What the control group has decided about a session.
    pub fn on_lapse(&mut self, lapse: Lapse) {
        agent::lapse(self, lapse);
    }
}
