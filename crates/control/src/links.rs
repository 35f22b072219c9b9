//! One task for each replica of a set that changes.

use std::collections::{BTreeMap, BTreeSet};

use tokio::task::JoinSet;

use crate::command::RaftNodeId;

/// Dropping it ends the tasks.
#[derive(Default)]
pub struct Links(BTreeMap<RaftNodeId, JoinSet<()>>);

impl Links {
    pub fn keep<F>(&mut self, raft_nodes: impl Iterator<Item = RaftNodeId>, start: impl Fn(RaftNodeId) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let raft_nodes: BTreeSet<_> = raft_nodes.collect();
        self.0.retain(|raft_node, _| raft_nodes.contains(raft_node));
        for raft_node in raft_nodes {
            self.0.entry(raft_node).or_insert_with(|| JoinSet::from_iter([start(raft_node)]));
        }
    }
}
