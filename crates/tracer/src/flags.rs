//! All that the debugger is doing in this process, as one word. So unmarked work reads one cache line for it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static WORD: AtomicU64 = AtomicU64::new(0);

/// The bits above the flags count the sessions that mark.
const ONE_MARKING: u64 = 1 << 8;

#[derive(Clone, Copy)]
pub enum Flag {
    /// Some attempt is traced.
    Tracing = 1,
    /// A catch watches some attempt.
    Watching = 1 << 1,
    /// This is the forked copy in which an expression runs.
    Sandbox = 1 << 2,
    /// Timeouts go by the attempts' clocks.
    Clock = 1 << 3,
    /// This worker runs a copy or a record.
    Confined = 1 << 4,
    /// This client is a script that is being debugged.
    Script = 1 << 5,
    /// An adoption has given some refs new ids.
    Renamed = 1 << 6,
    /// The node is told what some attempt does outside this process.
    Deeds = 1 << 7,
}

impl Flag {
    #[inline]
    pub fn is_set(self) -> bool {
        WORD.load(Relaxed) & self as u64 != 0
    }

    /// Says whether it was set. It takes no lock, so a fork's handler may call it.
    pub fn set(self, is_set: bool) -> bool {
        let bit = self as u64;
        let old = if is_set { WORD.fetch_or(bit, Relaxed) } else { WORD.fetch_and(!bit, Relaxed) };
        old & bit != 0
    }
}

/// False if no flag is set and no session marks.
#[inline]
pub fn is_engaged() -> bool {
    WORD.load(Relaxed) != 0
}

/// Counts a session that has marked something, until it detaches. An asyncio task can keep a marking after its block.
pub struct MarkingSession(());

impl MarkingSession {
    pub fn count() -> Self {
        WORD.fetch_add(ONE_MARKING, Relaxed);
        Self(())
    }

    #[inline]
    pub fn exists() -> bool {
        WORD.load(Relaxed) >= ONE_MARKING
    }
}

impl Drop for MarkingSession {
    fn drop(&mut self) {
        WORD.fetch_sub(ONE_MARKING, Relaxed);
    }
}

/// Keeps `work`, and its locals, out of the caller.
#[cold]
#[inline(never)]
pub fn out_of_line<T>(work: impl FnOnce() -> T) -> T {
    work()
}
