//! A limit on the links that a node opens by choice. Handshakes make a slow node slower, its links then stall, and
//! without a limit each stall would call for more of them.

use std::time::Duration;

const DIAL_EVERY: Duration = Duration::from_millis(125);
pub const BURST: u32 = 32;

#[derive(Default)]
pub struct Allowance {
    /// When the dials made so far are all paid for.
    paid_at: Duration,
}

impl Allowance {
    /// Counts one dial, unless more than `burst` would then be unpaid.
    pub fn take(&mut self, burst: u32, now: Duration) -> bool {
        let paid_at = self.paid_at.max(now) + DIAL_EVERY;
        let is_allowed = paid_at - now <= burst * DIAL_EVERY;
        if is_allowed {
            self.paid_at = paid_at;
        }
        is_allowed
    }
}
