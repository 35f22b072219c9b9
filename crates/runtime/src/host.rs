//! What the state machine needs from the world.

use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::peer::Message;
use hopstep_protocol::peer::warming::Lesson;
use hopstep_protocol::saved::JobRequest;
use hopstep_protocol::stacks::Frame;
use hopstep_protocol::worker::{OfferCell, Profile, ToWorker};
use hopstep_protocol::{Identity, ObjectId, PeerId, Silence, Ticket, WorkerId};

use crate::StackOrder;

/// Implemented by a node, by a client and by the simulation. No method calls back, and only `stack_now` blocks.
///
/// A client has no worker processes and no control group, so it keeps the defaults.
pub trait Host: Sized {
    /// The debugger's side of the runtime, or `NoAgent`.
    type Agent: crate::Agent<Self>;

    /// Queues a message for another peer. It arrives once and in order, or `on_peer_lost` follows.
    fn send(&mut self, to: PeerId, message: Message);

    /// Queues a message for a worker, which may still be starting. For an offer, this also fills its offer cell.
    fn tell(&mut self, worker: WorkerId, message: ToWorker);

    /// How many bytes wait to be sent to the peer, or to be acknowledged.
    fn backlog(&self, _to: PeerId) -> usize {
        0
    }

    /// The node through which a guest is connected, or a node's own id.
    fn gateway(&self) -> PeerId;

    /// False while a guest is between gateways.
    fn has_gateway(&self) -> bool {
        true
    }

    /// A node through which `guest` could lately be reached.
    fn route_hint(&mut self, guest: PeerId, via: PeerId);

    /// The gateway of a guest that has sent us something.
    fn route_to(&self, _guest: PeerId) -> Option<PeerId> {
        None
    }

    /// Whether nothing here depends on this peer, so that its silence need not be noticed soon.
    fn set_idle(&mut self, _peer: PeerId, _idle: bool) {}

    /// Replaces the set of nodes whose silence is to bring `on_peer_quiet` soon, though they owe no answer.
    fn expect_answers(&mut self, _nodes: Vec<PeerId>) {}

    /// While this is on, the session's silence brings `on_peer_quiet` and does not end its channel.
    fn hold_open(&mut self, _session: PeerId, _on: bool) {}

    /// Replaces what this node tells the control group of silent sessions. `on_lapse` may follow.
    fn report_silences(&mut self, _silences: Vec<Silence>) {}

    /// Replaces what a node is to hear, as if from itself, just before it takes over jobs that this node hands out as leader.
    fn set_briefing(&mut self, _briefing: Vec<Message>) {}

    /// Whether the guest is connected to this node.
    fn is_gateway_of(&self, _guest: PeerId) -> bool {
        false
    }

    /// The guests that are connected to this node.
    fn guests(&self) -> Vec<hopstep_protocol::Guest> {
        Vec::new()
    }

    /// Whether a signal has stopped the worker's process.
    fn is_frozen(&self, _worker: WorkerId) -> bool {
        false
    }

    /// Whether any of the worker's threads has a core or waits for one.
    fn is_computing(&self, _worker: WorkerId) -> bool {
        false
    }

    /// Whether a process that the worker's tasks have started is still running.
    fn has_subprocesses(&self, _worker: WorkerId) -> bool {
        false
    }

    /// The peers that have left a message unanswered for this long.
    fn unanswering(&self, at_least: Duration) -> Vec<PeerId>;

    /// Time since any fixed moment, as the clock reads now. A freeze can begin in the middle of a turn.
    fn clock(&self) -> Duration;

    /// Time since 1970. It is only ever shown.
    fn date(&self) -> Duration {
        std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// Whose credential a guest that has sent us something holds.
    fn identity(&self, guest: PeerId) -> Option<Identity>;

    /// Starts a process. If that fails, or when it ends, `on_worker_exit` follows.
    fn start_worker(
        &mut self,
        _: WorkerId,
        _session: Option<PeerId>,
        _: &Profile,
        _: hopstep_protocol::Needs,
    ) {
    }

    /// The imports that this node's workers of that code have made.
    fn lesson(&self, _code: hopstep_protocol::BlobId) -> Lesson {
        Lesson::default()
    }

    /// Whether they take so long that a step should not have to make them.
    fn has_dear_imports(&self, _code: hopstep_protocol::BlobId) -> bool {
        false
    }

    /// Makes those imports once, for all the workers that will be started with this profile.
    fn learn(&mut self, _: &Profile, _: hopstep_protocol::Needs, _: Lesson) {}

    /// What `CUDA_VISIBLE_DEVICES` calls one of this node's GPUs.
    fn name_of_gpu(&self, index: u64) -> String {
        index.to_string()
    }

    fn kill_worker(&mut self, _worker: WorkerId) {}

    /// Withdraws an offer. False if the worker has already started it. It works during `on_worker_exit` too.
    fn take_back(&mut self, _worker: WorkerId, _cell: OfferCell) -> bool {
        false
    }

    /// The attempt that has the worker's slot, or had it when the worker died.
    fn running(&self, _worker: WorkerId) -> Option<Ticket> {
        None
    }

    /// Each attempt that one of the worker's threads has begun, and how long ago.
    fn started(&self, _worker: WorkerId) -> Vec<(Ticket, Duration)> {
        Vec::new()
    }

    fn pid(&self, _worker: WorkerId) -> Option<u32> {
        None
    }

    /// Where an attempt is that is about to be ended, if that can be learnt in a moment.
    fn stack_now(&mut self, _worker: WorkerId, _ticket: Ticket) -> Option<Vec<Frame>> {
        None
    }

    /// Where the worker was as it died. It works only during `on_worker_exit`, which gives `how`.
    fn stack_at_crash(&self, _worker: WorkerId, _how: &str) -> Option<Vec<Frame>> {
        None
    }

    /// Fills in the stacks of attempts that `started` has named. `on_stacks` follows.
    fn read_stacks(&mut self, _order: StackOrder) {}

    /// Gives the same large value, in memory that workers can map or that is counted against a budget.
    /// `on_value_moved` may follow.
    fn keep_value(&mut self, _id: ObjectId, value: Bytes) -> Bytes {
        value
    }

    /// Gives the same bytes of a job that may wait for long. They count against the values' budget, or are on disk.
    fn keep_waiting(&mut self, bytes: Bytes) -> Bytes {
        bytes
    }

    /// Whether one more large value of this size would leave room to spare.
    fn has_room_for(&self, _bytes: u64) -> bool {
        true
    }

    /// The same for the disk alone.
    fn has_disk_for(&self, _bytes: u64) -> bool {
        true
    }

    /// Moves about `wanted` bytes to disk: of `held`, and of the values that it keeps. If true, `on_spilled` follows.
    fn spill(&mut self, _held: Vec<Bytes>, _wanted: u64) -> bool {
        false
    }

    /// Whether the kernel is about to end a process for memory, which may be the node's own.
    fn is_machine_full(&self) -> bool {
        false
    }

    /// Asks the control group. `on_job_status` follows.
    fn ask_control(&mut self, _request: JobRequest) {}

    /// Whether this node cannot have been evicted, by the clock as it reads now.
    fn has_lease(&self) -> bool {
        true
    }
}
