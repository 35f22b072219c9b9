//! What a `Net` tells its driver.

use bytes::Bytes;
use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::{Guest, Identity, Member, PeerId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Whole messages, for `wire::decode`.
    Batch { from: PeerId, bytes: Bytes },
    /// The channel has ended. What is sent from now on starts a new one.
    Lost(PeerId),
    /// A node has left data or a ping unanswered for 0.4 to 1 s, or a guest whose channel is held open has been silent for
    /// the grace time. Or either answers again.
    Quiet(PeerId, bool),
    /// A watched peer is silent on every route, or its process is gone.
    Suspected(PeerId),
    /// A suspected peer answers again.
    Recovered(PeerId),

    /// For a guest: a node has joined or its life is over. Those known at the start come first.
    Member(Member),
    /// For a guest: the whole set of nodes that are to get no work that another could do. It starts empty.
    Dedicated(Vec<PeerId>),
    /// For a guest: one that was given after it first connected. It comes before all else from a new gateway.
    Cancel(Box<CancelOrder>),
    /// For a guest: it has moved to this node. Its channels carry on.
    Gateway(PeerId),
    /// For a guest: it reaches no node, and why. It keeps trying, and `Gateway` follows if it succeeds.
    /// It comes again if a node then refuses it, as that says more.
    Unreachable(String),
    /// For a guest: after `Unreachable`, enough listed nodes have refused it to fail a first connection. It keeps trying.
    TurnedAway(String),
    /// For a guest: its credential has been revoked. It has stopped trying.
    Refused(String),
    /// For a guest: answers `ask_guests`.
    Guests(Vec<Guest>),
    /// For a guest: answers `request`.
    Reply { request: u64, body: Bytes },

    /// For a node: call `set_directory` with the guests of the whole cluster, when they are known.
    NeedDirectory,
    /// For a node: one of its own guests asks something. Answer with `reply`.
    Request { asker: Asker, identity: Identity, body: Bytes },
    /// For a node: `guests()` has changed.
    GuestsChanged,
}

/// Where the reply to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker {
    pub guest: PeerId,
    pub(crate) request: u64,
}

/// Three gauges, then counters since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub links: u64,
    pub guests: u64,
    pub channels: u64,
    pub messages_sent: u64,
    pub batches_sent: u64,
    pub batches_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub packets_relayed: u64,
    /// How often a link was routed around.
    pub detours: u64,
}
