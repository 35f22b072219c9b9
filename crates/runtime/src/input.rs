//! Where each input goes.

use hopstep_protocol::peer::{Abort, Message};
use hopstep_protocol::worker::{FromWorker, Reply};
use hopstep_protocol::{PeerId, WorkerId};

use crate::lanes::LaneId;
use crate::requests::Goal;
use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    pub fn on_message(&mut self, from: PeerId, message: Message) {
        if self.peers.is_gone(from) {
            return;
        }
        self.balance.note_input();
        match message {
            Message::Run(run) => self.accept_run(from, run),
            Message::Abort { task, why } => self.abort_attempt(from, task, why),
            Message::Done { task, attempt, verdict, estate } => {
                self.take_verdict(from, task, attempt, verdict, estate)
            }
            Message::Needed(task) => self.take_needed(from, task),
            Message::Load(load, stamp) => self.note_load(from, load, stamp),
            Message::HasWork => self.balance.note_has_work(from),
            Message::NeedBlob(blob) => self.serve_blob(from, blob),
            Message::Blob(blob) => self.store_blob(blob),
            Message::NoBlob(blob) => self.take_no_blob(from, blob),
            Message::Fetch(object) => self.serve_value(from, object),
            Message::Copies(message) => self.on_copy_message(from, *message),
            Message::Inherit(object) => self.serve_heir(from, object),
            Message::AskReceipt(object) => self.take_ask_for_receipt(from, object),
            Message::Receipt { object, is_lost } => self.take_receipt(from, object, is_lost),
            Message::Value { object, value, estate } => self.take_value(from, object, value, estate),
            Message::Borrow(object) => self.lend_directly(from, object),
            Message::Lent(object) => self.switch_lender(from, object),
            Message::Repay(object) => self.take_repayment(from, object),
            #[cfg(feature = "debugger")]
            Message::RepayRead(object) => {
                self.note_handed_out(object);
                self.take_repayment(from, object);
            }
            Message::Cancel { object, why } => self.abort_producer(object, why),
            Message::Manner(object, manner) => self.pass_manner_on(from, object, manner),
            Message::Output { job, below, printed } => self.pass_output_up(job, below, printed),
            Message::JobRequest(request) => self.relay_job_request(from, request),
            Message::WatchJob(job) => self.watch_job(from, job),
            Message::JobStatus(job, status) => self.take_job_status(from, job, status),
            Message::Survey(message) => self.on_survey(from, *message),
            Message::JobSaved(job, saved) => self.take_save_answer(job, saved),
            #[cfg(feature = "debugger")]
            Message::Debug(message) => self.on_debug(from, *message),
        }
    }

    pub fn on_worker(&mut self, worker: WorkerId, message: FromWorker) {
        if !self.workers.contains_key(&worker) {
            return;
        }
        self.balance.note_input();
        let message = if self.agent.is_dormant() { message } else { self.with_refs_renamed(worker, message) };
        match message {
            FromWorker::Define(blob) => self.define_blob(worker, blob),
            FromWorker::Forget(blob) => self.forget_blob(worker, blob),
            FromWorker::Launch(launch) => self.launch(worker, launch),
            FromWorker::AskRoom(ask) => self.ask_room(worker, ask),
            FromWorker::Submit { request, launch } => self.submit_job(worker, request, launch),
            FromWorker::OpenJob(job) => self.open_job(worker, job),
            FromWorker::Put { by, object, value } => self.put(worker, by, object, value),
            FromWorker::Get(waiting) => self.begin_request(worker, waiting, Goal::Values { next: 0 }),
            FromWorker::Wait { waiting, count } => {
                self.begin_request(worker, waiting, Goal::Ready { count, ready: 0 })
            }
            FromWorker::Withdraw(request) => self.withdraw(worker, request),
            FromWorker::Cancel(object) => self.abort_producer(object, Abort::Cancelled),
            FromWorker::CancelAs(object, manner) => {
                self.pass_manner_on(self.me, object, manner);
                self.abort_producer(object, Abort::Cancelled);
            }
            FromWorker::Release(object) => self.take_grant_back(worker, object),
            FromWorker::Nodes(request) => self.answer(worker, request, Reply::Nodes(self.peers.live_names())),
            FromWorker::Slots(request) => {
                let slots = self.peers.live.values().map(|node| u64::from(node.slots)).sum();
                self.answer(worker, request, Reply::Slots(slots));
            }
            FromWorker::Survey { by, request, survey } => self.begin_survey(worker, by, request, *survey),
            FromWorker::Restore(objects) => self.restore(worker, objects),
            FromWorker::Abandon | FromWorker::Leave if worker != WorkerId::CLIENT => {}
            FromWorker::Abandon => self.abandon_owned(),
            FromWorker::Leave => self.report_what_is_left(),
            FromWorker::Started(ticket) => self.start_clock(ticket),
            FromWorker::Finished { ticket, ending, micros } => self.finish(ticket, ending, micros),
            FromWorker::LongTurn(function) => self.habits.note_long_turn(function),
            FromWorker::Readiness(readiness) => self.note_readiness(worker, readiness),
            FromWorker::Imports(_) => {}
            FromWorker::Leaving => self.drain(worker),
            FromWorker::Interrupted(_) => self.note_responsive(worker),
            FromWorker::Output { by, stream, text } => self.print(by, stream, text),
            #[cfg(feature = "debugger")]
            FromWorker::Debug(message) => self.on_tracer(worker, *message),
        }
    }

    /// The channel has ended, and all that was shared over it is void. A new one may follow.
    pub fn on_peer_lost(&mut self, peer: PeerId) {
        if peer == self.me {
            return;
        }
        self.balance.note_input();
        self.debugger_lost_peer(peer);
        self.abandon_attempts_of(peer);
        self.backups_lost_peer(peer);
        self.retry_tasks_on(peer);
        self.keep_heirlooms_of(peer);
        self.settle_loans_with(peer);
        self.reclaim_heirlooms_from(peer);
        self.blobs_lost_peer(peer);
        self.copies_lost_peer(peer);
        self.jobs_lost_peer(peer);
        self.surveys_lost_peer(peer);
        self.balance.forget(peer);
        self.outbox.forget(peer);
        self.drain_lane(LaneId::Client(peer.0));
    }
}
