//! The group's clock, by which results expire. It counts the time that leaders have seen pass, and reads no wall clock.
//!
//! Each leader goes on from the last time in the log. What passed since that entry is not counted, so the clock may be
//! slow, and is never fast (journal/150).

use std::io;
use std::time::Duration;

use tokio::sync::Mutex;

use super::Replica;
use crate::boot_time;
use crate::command::{Command, Vote};
use crate::store::blocking;

#[derive(Default)]
pub struct Clock(Mutex<Option<Origin>>);

/// The group's clock and this machine's, as one term of leadership began.
#[derive(Clone, Copy)]
struct Origin {
    term: Option<Vote>,
    group_ms: u64,
    local: Duration,
}

impl Replica {
    /// The time to put in a command. It fails unless this replica leads.
    pub(super) async fn now_ms(&self) -> io::Result<u64> {
        let mut known = self.clock.0.lock().await;
        let term = *self.leader.borrow();
        let origin = match known.filter(|origin| origin.term == term) {
            Some(origin) => origin,
            None => {
                // Once this is applied, so are the times of all earlier leaders.
                self.commit(Command::StartClock).await?;
                let machine = self.store.machine.clone();
                let group_ms = blocking(move || machine.lookup().clock_ms()).await?;
                *known.insert(Origin { term, group_ms, local: boot_time() })
            }
        };
        Ok(origin.group_ms + (boot_time() - origin.local).as_millis() as u64)
    }
}
