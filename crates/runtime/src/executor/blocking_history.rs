//! What a node has lately seen each function's calls do with their first turn.

use hopstep_protocol::Function;
use rustc_hash::FxHashMap;

/// Every closure is a function of its own, so the table is emptied when it has this many.
const MOST_FUNCTIONS: usize = 4096;
/// A long turn is remembered for this many calls. Now and then one only looks long, having lost its core.
const LONG_TURN: u8 = 4;

#[derive(Clone, Copy, Default)]
pub struct BlockingHistory {
    /// A bit for each of the last eight calls that blocked, the latest lowest.
    blocked: u8,
    slowness: u8,
}

impl BlockingHistory {
    pub fn may_block(self) -> bool {
        self.blocked != 0
    }

    /// Whether a call is likely to block or end within `BRIEF_TURN`.
    pub fn is_brief(self) -> bool {
        self.may_block() && (self.slowness == 0 || self.blocked == u8::MAX && self.slowness < 2 * LONG_TURN)
    }
}

/// It lists only functions that have blocked.
#[derive(Default)]
pub struct BlockingHistories(FxHashMap<Function, BlockingHistory>);

impl BlockingHistories {
    pub fn of(&self, function: Function) -> BlockingHistory {
        self.0.get(&function).copied().unwrap_or_default()
    }

    pub fn note_blocked(&mut self, function: Function) {
        if self.0.len() == MOST_FUNCTIONS {
            self.0.clear();
        }
        // A call must show that it is brief, which a process's first cannot.
        let history = self.0.entry(function).or_insert(BlockingHistory { blocked: 0, slowness: LONG_TURN });
        *history = BlockingHistory {
            blocked: history.blocked << 1 | 1,
            slowness: history.slowness.saturating_sub(1),
        };
    }

    pub fn note_never_blocked(&mut self, function: Function) {
        if let Some(history) = self.0.get_mut(&function) {
            *history = BlockingHistory {
                blocked: history.blocked << 1,
                slowness: history.slowness.saturating_sub(1),
            };
        }
    }

    pub fn note_long_turn(&mut self, function: Function) {
        if let Some(history) = self.0.get_mut(&function) {
            history.slowness = (history.slowness + LONG_TURN + 1).min(4 * LONG_TURN);
        }
    }
}
