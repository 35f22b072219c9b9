//! Owned tasks that wait for a node with room. Each client's wait apart, so that a batch holds up no other's.

use hopstep_protocol::TaskId;

use crate::queue::DepthQueue;

#[derive(Default)]
pub struct Backlog(Vec<(u64, DepthQueue<TaskId>)>);

impl Backlog {
    pub fn len(&self) -> usize {
        self.0.iter().map(|(_, queue)| queue.len()).sum()
    }

    /// With their clients.
    pub fn lengths(&self) -> impl Iterator<Item = (u64, usize)> {
        self.0.iter().map(|(client, queue)| (*client, queue.len())).filter(|(_, length)| *length > 0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|(_, queue)| queue.is_empty())
    }

    pub fn queue_of(&mut self, client: u64) -> &mut DepthQueue<TaskId> {
        // An empty queue is used again, for its memory.
        let its = self.0.iter().position(|(owner, _)| *owner == client);
        let entry = match its.or_else(|| self.0.iter().position(|(_, queue)| queue.is_empty())) {
            Some(index) => &mut self.0[index],
            None => self.0.push_mut((client, DepthQueue::default())),
        };
        entry.0 = client;
        &mut entry.1
    }

    /// The shortest comes first.
    pub fn queues(&mut self) -> impl Iterator<Item = (u64, &mut DepthQueue<TaskId>)> {
        self.0.sort_by_key(|(_, queue)| queue.len());
        self.0.iter_mut().filter(|(_, queue)| !queue.is_empty()).map(|(client, queue)| (*client, queue))
    }
}
