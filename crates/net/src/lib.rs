//! TLS links and reliable channels between peers.
//!
//! A driver owns one [`Net`] on a current-thread tokio runtime, and turns like this:
//!
//! ```no_run
//! # async fn drive(mut net: hopstep_net::Net, peer: hopstep_protocol::PeerId, message: u8) {
//! # let handle = drop;
//! loop {
//!     let event = net.next().await; // Cancel-safe, so it can stand in a `select!`.
//!     handle(event);
//!     while let Some(event) = net.try_next() {
//!         handle(event);
//!     }
//!     net.queue(peer, &message);
//!     net.flush(); // One write for each link.
//! }
//! # }
//! ```
//!
//! Nothing runs in the background: a `Net` answers its peers only while `next` is awaited.
//!
//! From the bottom up: a `link` is one TLS connection. The `mesh` carries packets between nodes over links,
//! and may lose or reorder them. A `channel` makes that reliable from end to end, and `peers` keeps every
//! channel's life and timers. A `node` relays for its guests, and a `guest` keeps itself connected, and may
//! open `shortcuts`.

mod backbone;
mod channel;
mod cluster;
mod credential;
mod error;
mod event;
mod frame;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod guest;
mod handshake;
mod line;
mod link;
mod listener;
mod members;
mod mesh;
mod net;
mod node;
mod peers;
mod shared;
mod shortcuts;
mod stream;
mod task_user;
mod tcp;

pub use cluster::{Cluster, Descent, NodeAddress};
pub use credential::{Authority, Credential};
pub use error::Error;
pub use event::{Asker, Counters, Event};
pub use line::Stage;
pub use listener::{Incoming, Listener};
pub use net::Net;
pub use stream::{Stream, StreamReader, StreamWriter, dial, dial_patiently};
pub use task_user::mark_as_task_of;
pub use tcp::connect as connect_tcp;
