//! How all of a node's workers call it. One shared page says which of them have written, so a node's turn costs
//! nothing for the processes that only wait.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

use crate::HomeCore;
use crate::mapping::Mapping;
use crate::segment::Line;

/// The most workers that one node can have.
pub const MAX_WORKERS: usize = 16 << 10;
const PAGE_BYTES: usize = 4096;
const _: () = assert!(size_of::<Page>() <= PAGE_BYTES);

/// How soon a worker needs its node. A node sleeps through calls below the urgency that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Within a millisecond or two.
    Soon = 1,
    /// At once, unless every slot has work queued.
    Prompt = 2,
    Now = 3,
}

/// Values of `Page::node`, beside the urgency that wakes it.
const AWAKE: u32 = 0;
const CALLED: u32 = 4;

/// Atomics only, so any bytes that another process leaves here are a valid value.
#[repr(C)]
struct Page {
    node: Line<AtomicU32>,
    /// A bit for each worker that has written since the node last looked.
    callers: [AtomicU64; MAX_WORKERS / 64],
    home_core: Line<HomeCore>,
}

/// Watch it edge-triggered.
pub struct Doorbell {
    mapping: Mapping<PAGE_BYTES>,
    memory: OwnedFd,
    event: OwnedFd,
}

impl Doorbell {
    pub fn new() -> io::Result<Self> {
        let (mapping, memory) = Mapping::create("hopstep-doorbell")?;
        Ok(Self { mapping, memory, event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)? })
    }

    pub(crate) fn descriptors(&self) -> io::Result<[OwnedFd; 2]> {
        Ok([self.memory.try_clone()?, self.event.try_clone()?])
    }

    pub(crate) fn open([memory, event]: [OwnedFd; 2]) -> io::Result<Self> {
        Ok(Self { mapping: Mapping::open(&memory)?, memory, event })
    }

    fn page(&self) -> &Page {
        // SAFETY: the mapping is aligned, holds a `Page` and lives as long as `self`.
        unsafe { self.mapping.start().cast().as_ref() }
    }

    pub fn home_core(&self) -> &HomeCore {
        &self.page().home_core.0
    }

    fn words(&self, places: usize) -> &[AtomicU64] {
        &self.page().callers[..places.div_ceil(64)]
    }

    pub fn has_callers(&self, places: usize, mask: u64) -> bool {
        self.words(places).iter().any(|word| word.load(SeqCst) & mask != 0)
    }

    /// No call rings from now on.
    pub fn note_awake(&self) {
        self.page().node.0.store(AWAKE, SeqCst);
    }

    /// Adds the places, of the first `places`, whose workers have written. Of every 64 it takes those in `mask`.
    pub fn take_callers(&self, places: usize, mask: u64, callers: &mut Vec<usize>) {
        for (index, word) in self.words(places).iter().enumerate() {
            let mut bits =
                if word.load(SeqCst) & mask == 0 { 0 } else { word.fetch_and(!mask, SeqCst) & mask };
            while bits != 0 {
                callers.push(index * 64 + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
    }

    /// Has calls of at least this urgency ring from now on. False if there is something to read first.
    pub fn may_sleep(&self, places: usize, woken_by: Urgency) -> bool {
        self.page().node.0.swap(woken_by as u32, SeqCst) != CALLED
            && (woken_by != Urgency::Soon || !self.has_callers(places, u64::MAX))
    }

    /// Forgets earlier rings. Call it before `may_sleep`.
    pub fn clear(&self) {
        let _ = rustix::io::read(&self.event, &mut [0; 8]);
    }

    /// Blocks until it has rung since `clear`, or the time is up.
    pub fn wait(&self, most: Duration) {
        let _ = poll(&mut [PollFd::new(&self.event, PollFlags::IN)], most.try_into().ok().as_ref());
    }

    /// For a worker, after it has written.
    pub(crate) fn note_written(&self, place: usize) {
        let (word, bit) = (&self.page().callers[place / 64], 1 << (place % 64));
        if word.load(SeqCst) & bit == 0 {
            word.fetch_or(bit, SeqCst);
        }
    }

    /// For a worker. False if the node is left to look by itself. It is a system call only if the node sleeps.
    pub(crate) fn call(&self, urgency: Urgency) -> bool {
        let node = &self.page().node.0;
        let is_needed = match node.load(SeqCst) {
            CALLED => return true,
            AWAKE => urgency != Urgency::Soon,
            woken_by => urgency as u32 >= woken_by,
        };
        if is_needed && !matches!(node.swap(CALLED, SeqCst), AWAKE | CALLED) {
            // SAFETY: it takes no pointer. The debugger takes a write that bypasses the C library for a task's.
            unsafe { libc::eventfd_write(self.event.as_raw_fd(), 1) };
        }
        is_needed
    }
}

impl AsRawFd for Doorbell {
    fn as_raw_fd(&self) -> RawFd {
        self.event.as_raw_fd()
    }
}
