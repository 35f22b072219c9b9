//! Who is in the cluster.

use serde::{Deserialize, Serialize};

use crate::PeerId;

/// One life of a named node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub peer: PeerId,
    /// Counts this name's lives, from 1.
    pub incarnation: u64,
    pub address: String,
    pub slots: u32,
    pub pid: u32,
    pub data_dir: String,
    /// False once this life is over. It never turns true again.
    pub up: bool,
}

impl Member {
    pub const MAX_SLOTS: u32 = 1024;
}

/// Whose credential a connection presented.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub user: String,
    pub role: Role,
}

/// Each role may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Runs jobs, and debugs their own.
    Engineer,
    /// Also attaches to others' jobs and catches live traffic.
    Oncall,
    /// Also revokes credentials and releases sessions.
    Operator,
    Node,
}

/// A connected client or session, as its gateway node reports it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guest {
    pub peer: PeerId,
    pub gateway: PeerId,
    pub identity: Identity,
    pub kind: GuestKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GuestKind {
    Client,
    Session,
    /// A command such as `hopstep status`.
    Tool,
}
