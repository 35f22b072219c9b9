//! Messages about the nodes that each client's work keeps to. None is on the path of a task.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::PeerId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CellMessage {
    /// To the keeper, about the cells that the sender has lately used. It answers where the versions differ.
    Report(Vec<CellUse>),
    /// From the keeper.
    Cell(Arc<Cell>),
    /// From a keeper that has taken over, for the cell of this client. Answered by `Known`.
    Unknown(u64),
    Known(Arc<Cell>),
}

/// Hashes of a user's name and of a script's. Clients that have the same rank the nodes alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    pub user: u32,
    pub script: u32,
}

/// The nodes of one client.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    #[serde(with = "crate::wire::word")]
    pub client: u64,
    pub service: Service,
    /// The higher replaces the lower. It is never 0.
    pub version: u64,
    pub warm: Vec<PeerId>,
    /// An owner has each of these get warm before it sends one a task.
    pub joining: Vec<PeerId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellUse {
    #[serde(with = "crate::wire::word")]
    pub client: u64,
    pub service: Service,
    /// A few bits of the id of its first task's code, which tell a deploy from one more client of the same.
    pub code: u32,
    /// 0 asks for the cell.
    pub version: u64,
    pub load: CellLoad,
    /// The sender has a process for the client, and waits for none of its values.
    pub is_warm: bool,
    /// From a client, how many jobs a second have come to wait for a table that no node has yet.
    pub held_jobs: u32,
}

/// One client's load on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellLoad {
    /// Thousandths of a slot, over the last second.
    pub used: u32,
    /// The same for the next second, from the tasks that wait.
    pub queued: u32,
    /// It has had a queue for two seconds on end.
    pub is_behind: bool,
    /// It waits for a value or an import, or has lately. The rest then says nothing of its load.
    pub is_excused: bool,
}
