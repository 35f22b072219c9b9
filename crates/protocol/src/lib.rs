//! Ids, messages, the marker and limits: what every other crate agrees on.

pub mod actors;
pub mod copies;
#[cfg(feature = "debugger")]
pub mod debug;
mod ids;
mod labels;
pub mod limits;
pub mod logs;
mod membership;
mod needs;
mod options;
mod origin;
pub mod peer;
pub mod saved;
pub mod spool;
pub mod stacks;
pub mod stored;
pub mod survey;
pub mod tapes;
mod task;
mod text;
pub mod timing;
pub mod usage;
pub mod wire;
pub mod worker;

pub use ids::*;
pub use labels::*;
pub use membership::*;
pub use needs::*;
pub use options::*;
pub use origin::*;
pub use task::*;
pub use text::{printable, printable_json};

/// The `tracing` target of the lines that say who did what, which a node also keeps in `audit.log`.
pub const AUDIT: &str = "hopstep::audit";
