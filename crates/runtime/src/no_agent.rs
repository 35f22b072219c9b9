//! The agent's seam in the build without the debugger: every state is empty, and every hook does nothing.

use hopstep_protocol::peer::{Abort, Message, Resolved, Verdict};
use hopstep_protocol::worker::{FromWorker, Waiting};
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};

use crate::objects::{Object, Waiter};
use crate::owner::{Mishap, Owned};
use crate::{Host, Runtime};

#[derive(Default)]
pub struct Agent {}
#[derive(Default)]
pub struct ObjectDebug {}
#[derive(Default)]
pub struct OwnedDebug {}
#[derive(Default)]
pub struct AttemptDebug {}
#[derive(Default)]
pub struct RequestDebug {}

/// Defines methods that give their type's default: nothing, false or `None`.
macro_rules! absent {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        $(pub(crate) fn $name(&self, $(_: $argument),*) $(-> $result)? {
            Default::default()
        })*
    };
}

pub fn needs_claim(_: &Resolved) -> bool {
    false
}

impl Agent {
    pub fn is_dormant(&self) -> bool {
        true
    }
}

impl ObjectDebug {
    pub fn repayment(&self, id: ObjectId) -> Message {
        Message::Repay(id)
    }

    absent! {
        is_watched() -> bool;
        is_unread() -> bool;
        arrive(&Resolved) -> bool;
    }
}

impl OwnedDebug {
    absent! {
        is_held() -> bool;
        is_touched() -> bool;
        note_launch(std::time::Duration);
    }
}

impl AttemptDebug {
    absent! {
        lane() -> Option<PeerId>;
        is_awaited() -> bool;
        is_protected() -> bool;
    }
}

impl RequestDebug {
    absent! {
        is_claiming() -> bool;
        keeps_order() -> bool;
    }
}

impl<H: Host> Runtime<H> {
    absent! {
        debug_request(&Waiting) -> RequestDebug;
        debugger_changed_launcher(TaskId, Option<Ticket>);
        debugger_timed_out(u64);
        debugger_disowned(&Owned);
        debugger_failing(TaskId, &Outcome);
        debugger_found_quiet(PeerId, bool);
        debugger_freed(&Object);
        debugger_inherited(TaskId, &[ObjectId]);
        debugger_launcher_waits(Ticket, Option<crate::room::Crowd>);
        debugger_lost_peer(PeerId);
        debugger_lost_worker(WorkerId);
        debugger_mishap(TaskId, Mishap, &Outcome, bool);
        debugger_job_assigned(JobId);
        debugger_job_status(JobId, &hopstep_protocol::saved::JobStatus);
        debugger_new_job_watcher(JobId, PeerId);
        debugger_new_waiter(ObjectId, Waiter);
        debugger_put(Ticket, ObjectId);
        debugger_reading(Ticket, &[ObjectId]);
        debugger_resolved(ObjectId, &[Waiter]);
        debugger_revived(ObjectId);
        debugger_sent_value(ObjectId, PeerId);
        debugger_started(Ticket);
        debugger_stored(JobId, ObjectId, &Resolved);
        debugger_watching_job(JobId, Option<PeerId>);
        debugger_waiting(u64);
        defers_abort(Ticket, Abort) -> bool;
        finish_in_order(u64) -> bool;
        is_claiming_for_store(&rustc_hash::FxHashSet<ObjectId>) -> bool;
        is_result_followed(JobId) -> bool;
        must_claim_arguments(Ticket) -> bool;
        puts_off_lost_read(u64) -> bool;
        puts_off_lost_submit(Ticket) -> bool;
        sessions_and_pauses() -> (u64, u64);
        spread_holds();
    }

    pub fn on_lapse(&mut self, _: hopstep_protocol::Lapse) {}

    pub(crate) fn agent_is_idle(&self) -> bool {
        true
    }

    pub(crate) fn with_refs_renamed(&self, _: WorkerId, message: FromWorker) -> FromWorker {
        message
    }

    pub(crate) fn debugger_concluding(&self, _: Ticket, verdict: Option<Verdict>) -> Option<Verdict> {
        verdict
    }
}
