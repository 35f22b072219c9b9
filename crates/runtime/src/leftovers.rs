//! Finding leaks.

use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    /// The tables that are not empty. Some minutes after the last work and the last ref have gone, none is.
    pub fn leftovers(&self) -> Vec<&'static str> {
        let stats = self.stats();
        let tables = [
            ("tasks", stats.tasks_owned == 0 && self.owned_bytes == 0 && self.backups.is_empty()),
            ("room", self.room.is_empty() && self.admission.is_empty()),
            ("attempts", stats.tasks_alive == 0 && self.tickets.is_empty()),
            ("objects", stats.objects == 0 && self.copies.is_empty() && self.unread.is_empty()),
            ("loans", self.peers.loans.values().all(|loans| loans.is_empty())),
            ("workers", stats.workers == 0),
            ("requests", self.requests.is_empty()),
            ("saved jobs", self.seals.is_empty() && self.saved.is_empty()),
            ("timers", self.next_wake().is_none()),
            ("sessions", stats.sessions == 0),
            ("steps and claims", self.agent_is_idle()),
        ];
        tables.into_iter().filter(|(_, is_empty)| !is_empty).map(|(name, _)| name).collect()
    }
}
