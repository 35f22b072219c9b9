//! Everything that only the debugger sends.

mod agent;
mod anchor;
mod catch;
mod deeds;
mod inspect;
mod launches;
mod lineage;
mod marker;
mod session;
mod slow;
mod step;
mod time;
mod tracer;
mod trail;
mod twin_jobs;

pub use agent::*;
pub use anchor::*;
pub use catch::*;
pub use deeds::*;
pub use inspect::*;
pub use launches::*;
pub use lineage::*;
pub use marker::*;
use serde::{Deserialize, Serialize};
pub use session::*;
pub use slow::*;
pub use step::*;
pub use time::*;
pub use tracer::*;
pub use trail::*;
pub use twin_jobs::*;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Debug {
    /// From a session to an agent: the debugging side of a node or of a client.
    Command(Command),
    /// From an agent to a session.
    Notice(Notice),
    /// Between agents.
    Agent(AgentMessage),
    /// From a tool or a session to a session.
    Admin(Admin),
}
