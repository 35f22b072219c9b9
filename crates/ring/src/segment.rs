//! The layout of the memory that a node shares with one worker.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use std::time::Duration;

use hopstep_protocol::limits::MAX_OFFERS;
use hopstep_protocol::worker::OfferCell;
use rustix::io::Errno;
use rustix::thread::futex;

use crate::mapping::Mapping;
use crate::seats;

/// The size of each direction's ring. Larger messages stream through it.
pub const RING_BYTES: usize = 256 << 10;
const HEADER_BYTES: usize = size_of::<Header>().next_multiple_of(4096);
/// A worker that crashes writes its stack from here on. It comes last, so the sealed size bounds it.
pub const CRASH_REPORT_AT: usize = HEADER_BYTES + 2 * RING_BYTES;
const SEGMENT_BYTES: usize = CRASH_REPORT_AT + (256 << 10);

#[derive(Clone, Copy)]
pub enum Direction {
    /// Node to worker.
    Down = 0,
    Up = 1,
}

/// Keeps a word off the cache lines of words that the other process writes.
#[repr(C, align(64))]
pub struct Line<T>(pub T);

/// How many bytes have ever gone into a ring, and come out of it.
#[repr(C)]
pub struct Cursors {
    pub written: Line<Written>,
    pub read: Line<AtomicU64>,
}

#[repr(C)]
pub struct Written {
    pub count: AtomicU64,
    /// A count at which the stream was at the ring's start. It changes only while the ring is empty.
    pub origin: AtomicU64,
}

/// Atomics only, so any bytes that the other process leaves here are a valid value.
#[repr(C)]
pub struct Header {
    cursors: [Cursors; 2],
    /// The worker's place in its node's doorbell.
    pub place: AtomicU32,
    /// Wakes the worker's idle task thread.
    pub ordinary: Line<Bell>,
    /// Wakes a worker's thread that found the up ring full.
    pub room_up: Line<Bell>,
    /// 1 while the node has more for the down ring than fits.
    pub wants_room_down: AtomicU32,
    /// 1 from when the node rings the urgent doorbell until the worker answers it.
    pub urgent: AtomicU32,
    pub running: Line<AtomicU64>,
    pub cells: [AtomicU64; MAX_OFFERS],
    pub(crate) seats: seats::Table,
}

impl Header {
    pub fn cursors(&self, direction: Direction) -> &Cursors {
        &self.cursors[direction as usize]
    }

    /// Empties an offer cell if it still holds this offer. Of two callers, exactly one succeeds.
    pub fn win_cell(&self, cell: OfferCell) -> bool {
        self.cells[cell.index()].compare_exchange(cell.0, 0, SeqCst, SeqCst).is_ok()
    }
}

/// A doorbell that counts its rings, so that none is missed between a look and a sleep.
#[repr(C)]
pub struct Bell {
    rings: AtomicU32,
    asleep: AtomicU32,
}

impl Bell {
    pub fn rings(&self) -> u32 {
        self.rings.load(SeqCst)
    }

    pub fn ring(&self) {
        self.rings.fetch_add(1, SeqCst);
        if self.asleep.swap(0, SeqCst) != 0 {
            let _ = futex::wake(&self.rings, futex::Flags::empty(), i32::MAX as u32);
        }
    }

    /// Sleeps unless the bell has rung since `rings()` gave `seen`. It may return early. False if a signal came.
    pub fn wait(&self, seen: u32, timeout: Option<Duration>) -> bool {
        self.rings() != seen || {
            self.asleep.store(1, SeqCst);
            let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
            futex::wait(&self.rings, futex::Flags::empty(), seen, timeout.as_ref()) != Err(Errno::INTR)
        }
    }
}

/// One process's mapping of the shared memory.
pub struct Segment(Mapping<SEGMENT_BYTES>);

impl Segment {
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        Mapping::create("hopstep-ring").map(|(mapping, memory)| (Self(mapping), memory))
    }

    pub fn map(memory: impl AsFd) -> io::Result<Self> {
        Mapping::open(memory).map(Self)
    }

    pub fn header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned, holds a header and lives as long as `self`.
        unsafe { self.0.start().cast().as_ref() }
    }

    pub fn crash_report(&self) -> String {
        // SAFETY: each offset is within the mapping, which lives as long as `self`.
        let byte = |at| unsafe { AtomicU8::from_ptr(self.0.start().as_ptr().add(at)) }.load(SeqCst);
        (CRASH_REPORT_AT..SEGMENT_BYTES).map(byte).take_while(|byte| *byte != 0).map(char::from).collect()
    }

    /// The first of a ring's `RING_BYTES` bytes.
    pub fn ring(&self, direction: Direction) -> *mut u8 {
        self.0.start().as_ptr().wrapping_add(HEADER_BYTES + direction as usize * RING_BYTES)
    }
}
