//! How many of the tasks that are to be spread a node keeps for itself (journal 1141).

/// Spreading means that most tasks leave, even after a few have been bounced back.
const PERCENT_AT_HOME: i32 = 46;
/// A spell with no choice is made up for by at most so many tasks.
const MOST_SPARE: i32 = 16;
const MOST_EXCESS: i32 = 64;

/// Hundredths of a task that were kept past the share.
#[derive(Default)]
pub struct HomeShare(i32);

impl HomeShare {
    pub fn note(&mut self, stays: bool) {
        let change = 100 * i32::from(stays) - PERCENT_AT_HOME;
        self.0 = (self.0 + change).clamp(-100 * MOST_SPARE, 100 * MOST_EXCESS);
    }

    /// How many tasks too many have stayed, unless the share has room.
    pub fn excess(&self) -> Option<u64> {
        Some(u64::try_from(self.0).ok()? / 100)
    }
}
