//! What this life knows of voters that have stopped. Mere silence shows nothing, as this node may be the one that is
//! cut off or frozen (journal/900).

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use hopstep_protocol::timing::SUSPECT_AFTER;
use parking_lot::Mutex;

use super::boot_time;
use crate::command::{LogId, RaftNodeId};

/// For each voter: the last entry that it said it had synced, and until when that holds with no new sign of it.
#[derive(Default)]
pub struct Vigil(Mutex<BTreeMap<RaftNodeId, (Option<LogId>, Duration)>>);

impl Vigil {
    pub fn note_answer(&self, voter: RaftNodeId, synced: Option<LogId>, asked_at: Duration) {
        self.0.lock().insert(voter, (synced, asked_at + SUSPECT_AFTER));
    }

    /// A machine that refuses or closes a heartbeat link is in reach, and runs no replica.
    pub fn note_failure(&self, voter: RaftNodeId, why: &io::Error) {
        use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
        if matches!(why.kind(), BrokenPipe | ConnectionRefused | ConnectionReset | UnexpectedEof)
            && let Some((_, until)) = self.0.lock().get_mut(&voter)
            && boot_time() < *until
        {
            *until = boot_time() + SUSPECT_AFTER;
        }
    }

    pub fn watched(&self) -> BTreeMap<RaftNodeId, Option<LogId>> {
        let all = self.0.lock();
        all.iter().filter(|(_, (_, until))| boot_time() < *until).map(|(id, (log, _))| (*id, *log)).collect()
    }
}
