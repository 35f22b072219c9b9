//! A stream of bytes through one ring. Each side keeps its own cursor, and distrusts the other's.

use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::RingError;
use crate::segment::{Direction, RING_BYTES, Segment};

/// Where `count` bytes at `cursor` start, and how many of them come before the ring wraps.
fn span(cursor: u64, count: usize) -> (usize, usize) {
    let start = (cursor % RING_BYTES as u64) as usize;
    (start, count.min(RING_BYTES - start))
}

fn in_flight(written: u64, read: u64) -> Result<usize, RingError> {
    let count = written.wrapping_sub(read);
    if count <= RING_BYTES as u64 { Ok(count as usize) } else { Err(RingError::Corrupt) }
}

pub struct Writer {
    segment: Arc<Segment>,
    direction: Direction,
    written: u64,
    origin: u64,
}

impl Writer {
    pub fn new(segment: Arc<Segment>, direction: Direction) -> Self {
        Self { segment, direction, written: 0, origin: 0 }
    }

    pub fn is_full(&self) -> bool {
        let read = self.segment.header().cursors(self.direction).read.0.load(SeqCst);
        self.written.wrapping_sub(read) == RING_BYTES as u64
    }

    /// Publishes as many of `bytes` as fit, and says how many.
    pub fn write(&mut self, bytes: &[u8]) -> Result<usize, RingError> {
        let cursors = self.segment.header().cursors(self.direction);
        let unread = in_flight(self.written, cursors.read.0.load(SeqCst))?;
        if unread == 0 {
            // So a quiet worker keeps to the ring's first pages, and the rest is never touched.
            self.origin = self.written;
            cursors.written.0.origin.store(self.origin, Relaxed);
        }
        let count = bytes.len().min(RING_BYTES - unread);
        let (start, before_wrap) = span(self.written - self.origin, count);
        let ring = self.segment.ring(self.direction);
        // SAFETY: `span` keeps both copies inside the ring, in bytes that the reader has finished with.
        unsafe {
            ptr::copy_nonoverlapping(bytes.as_ptr(), ring.add(start), before_wrap);
            ptr::copy_nonoverlapping(bytes.as_ptr().add(before_wrap), ring, count - before_wrap);
        }
        self.written += count as u64;
        cursors.written.0.count.store(self.written, SeqCst);
        Ok(count)
    }
}

pub struct Reader {
    segment: Arc<Segment>,
    direction: Direction,
    read: u64,
}

impl Reader {
    pub fn new(segment: Arc<Segment>, direction: Direction) -> Self {
        Self { segment, direction, read: 0 }
    }

    /// Moves all published bytes to the end of `into`. False if there were none.
    pub fn read(&mut self, into: &mut Vec<u8>) -> Result<bool, RingError> {
        let cursors = self.segment.header().cursors(self.direction);
        let count = in_flight(cursors.written.0.count.load(SeqCst), self.read)?;
        if count == 0 {
            return Ok(false);
        }
        let (start, before_wrap) =
            span(self.read.wrapping_sub(cursors.written.0.origin.load(Relaxed)), count);
        let ring = self.segment.ring(self.direction);
        into.reserve(count);
        // SAFETY: `span` keeps both copies inside the ring, and they fill the `count` bytes just reserved.
        unsafe {
            let end = into.as_mut_ptr().add(into.len());
            ptr::copy_nonoverlapping(ring.add(start), end, before_wrap);
            ptr::copy_nonoverlapping(ring, end.add(before_wrap), count - before_wrap);
            into.set_len(into.len() + count);
        }
        self.read += count as u64;
        cursors.read.0.store(self.read, SeqCst);
        Ok(true)
    }
}
