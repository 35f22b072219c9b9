//! TLS links and reliable channels between peers.
//!
//! A driver owns one [`Net`] on a current-thread tokio runtime, and turns like this:
//!
//! ```ignore
//! loop {
//!     let event = net.next().await; // Cancel-safe, so it can stand in a `select!`.
//!     handle(event);
//!     while let Some(event) = net.try_next() {
//!         handle(event);
//!     }
//!     net.queue(peer, &message);
//!     net.flush(); // One write for each link.
//! }
//! ```
//!
//! Nothing runs in the background: a `Net` answers its peers only while `next` is awaited.

mod api;
mod cluster;
mod credential;
mod error;
mod event;

pub use api::*;
pub use cluster::{Cluster, NodeAddress};
pub use credential::{Authority, Credential};
pub use error::Error;
pub use event::{Asker, Counters, Event};
