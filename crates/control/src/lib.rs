//! Membership, leases and saved jobs, on Raft.
#![allow(unused_variables)]

mod api;

use hopstep_net::Incoming;
use hopstep_protocol::Guest;
use hopstep_protocol::saved::JobRequest;
use tokio::sync::mpsc;

pub use api::*;

/// One life of a node in the control group. Dropping it stops its thread without a goodbye.
pub struct Control;

impl Control {
    /// Starts a thread that founds or joins the cluster, and keeps trying until it has. Needs no runtime.
    pub fn start(config: Config, incoming: Incoming) -> Result<(Self, Events), Error> {
        todo!()
    }

    /// `Event::JobStatus` follows, once. The request waits for as long as there is no leader.
    pub fn ask(&self, request: JobRequest) {}

    /// Whether this life cannot have been evicted, by the clock as it reads now. Takes no lock.
    pub fn has_lease(&self) -> bool {
        todo!()
    }

    /// Replaces the list of guests that are connected to this node.
    pub fn set_guests(&self, guests: Vec<Guest>) {}

    /// The guests of the whole cluster, or only this node's if no voter answers.
    pub fn guests(&self) -> impl Future<Output = Vec<Guest>> + Send + use<> {
        async { todo!() }
    }

    /// Adds a user name or a credential's fingerprint to the revoked set. Ends once a majority has synced it.
    pub fn revoke(&self, name: String) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        async { todo!() }
    }

    pub fn group(&self) -> Group {
        todo!()
    }

    /// Ends this life, so that others need not wait to find out. It takes half a second at most.
    pub async fn leave(self) {}
}

pub type Events = mpsc::UnboundedReceiver<Event>;
