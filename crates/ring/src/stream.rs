//! A stream of bytes through one ring. Each side keeps its own cursor, and distrusts the other's.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::{ptr, slice};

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
    published: u64,
    origin: u64,
}

impl Writer {
    pub fn new(segment: Arc<Segment>, direction: Direction) -> Self {
        Self { segment, direction, written: 0, published: 0, origin: 0 }
    }

    pub fn is_full(&self) -> bool {
        let read = self.segment.header().cursors(self.direction).read.0.load(SeqCst);
        self.written.wrapping_sub(read) == RING_BYTES as u64
    }

    #[inline]
    fn free_bytes(&mut self) -> Result<usize, RingError> {
        let cursors = self.segment.header().cursors(self.direction);
        let unread = in_flight(self.written, cursors.read.0.load(SeqCst))?;
        if unread == 0 {
            // So a quiet worker keeps to the ring's first pages, and the rest is never touched.
            self.origin = self.written;
            cursors.written.0.origin.store(self.origin, Relaxed);
        }
        Ok(RING_BYTES - unread)
    }

    /// Gives `fill` the free bytes up to the ring's end, to write and not to read. It says how many it has used, which
    /// wait for `publish`. False if it used none.
    #[inline]
    pub fn write_in_place(&mut self, fill: impl FnOnce(&mut [u8]) -> Option<usize>) -> bool {
        let Ok(free) = self.free_bytes() else { return false };
        let (start, count) = span(self.written - self.origin, free);
        // SAFETY: `span` keeps it inside the ring, in bytes that the reader has finished with.
        let room = unsafe { slice::from_raw_parts_mut(self.segment.ring(self.direction).add(start), count) };
        fill(room).map(|used| self.written += used as u64).is_some()
    }

    pub fn has_unpublished(&self) -> bool {
        self.published != self.written
    }

    /// Lets the reader see all that is written, and says how many bytes of that are new.
    #[inline]
    pub fn publish(&mut self) -> usize {
        self.segment.header().cursors(self.direction).written.0.count.store(self.written, SeqCst);
        (self.written - std::mem::replace(&mut self.published, self.written)) as usize
    }

    /// Publishes as many of `bytes` as fit, and says how many.
    pub fn write(&mut self, bytes: &[u8]) -> Result<usize, RingError> {
        let count = bytes.len().min(self.free_bytes()?);
        let (start, before_wrap) = span(self.written - self.origin, count);
        let ring = self.segment.ring(self.direction);
        // SAFETY: `span` keeps both copies inside the ring, in bytes that the reader has finished with.
        unsafe {
            ptr::copy_nonoverlapping(bytes.as_ptr(), ring.add(start), before_wrap);
            ptr::copy_nonoverlapping(bytes.as_ptr().add(before_wrap), ring, count - before_wrap);
        }
        self.written += count as u64;
        self.publish();
        Ok(count)
    }
}

pub struct Reader {
    segment: Arc<Segment>,
    direction: Direction,
    read: u64,
    /// How much of that the writer has been given back.
    freed: u64,
}

impl Reader {
    pub fn new(segment: Arc<Segment>, direction: Direction) -> Self {
        Self { segment, direction, read: 0, freed: 0 }
    }

    /// How many published bytes are unread, and their `span`.
    #[inline]
    fn unread(&self) -> Result<(usize, (usize, usize)), RingError> {
        let written = &self.segment.header().cursors(self.direction).written.0;
        let count = in_flight(written.count.load(SeqCst), self.read)?;
        Ok((count, span(self.read.wrapping_sub(written.origin.load(Relaxed)), count)))
    }

    /// The published bytes up to the ring's end.
    ///
    /// # Safety
    ///
    /// The writer must be trusted not to change bytes that it has published.
    #[inline]
    pub unsafe fn peek(&self) -> Result<&[u8], RingError> {
        let (_, (start, count)) = self.unread()?;
        // SAFETY: `span` keeps it inside the ring, and the caller vouches for the writer.
        Ok(unsafe { slice::from_raw_parts(self.segment.ring(self.direction).add(start), count) })
    }

    /// For bytes that `peek` gave. The next `read` frees them.
    #[inline]
    pub fn skip(&mut self, count: usize) {
        self.read += count as u64;
    }

    /// Moves all published bytes to the end of `into`. False if the writer has gained no room.
    pub fn read(&mut self, into: &mut Vec<u8>) -> Result<bool, RingError> {
        let (count, (start, before_wrap)) = self.unread()?;
        if count > 0 {
            self.copy(start, before_wrap, count, into);
        }
        let has_room = std::mem::replace(&mut self.freed, self.read) != self.read;
        if has_room {
            self.segment.header().cursors(self.direction).read.0.store(self.read, SeqCst);
        }
        Ok(has_room)
    }

    fn copy(&mut self, start: usize, before_wrap: usize, count: usize, into: &mut Vec<u8>) {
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
    }
}
