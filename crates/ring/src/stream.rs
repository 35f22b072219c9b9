//! A stream of bytes through one ring. Each side keeps its own cursor, and distrusts the other's.

use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::RingError;
use crate::segment::{Direction, RING_BYTES, Segment};

/// Where `count` bytes at `cursor` start, and how many of them come before the ring wraps.
fn span(cursor: u64, rewound: u64, count: usize) -> (usize, usize) {
    let start = (cursor.wrapping_sub(rewound) % RING_BYTES as u64) as usize;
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
    rewound: u64,
}

impl Writer {
    pub fn new(segment: Arc<Segment>, direction: Direction) -> Self {
        Self { segment, direction, written: 0, rewound: 0 }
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
            // Going round would drag the whole ring through both sides' caches.
            self.rewound = self.written;
            cursors.rewound.store(self.rewound, Relaxed);
        }
        let count = bytes.len().min(RING_BYTES - unread);
        let (start, before_wrap) = span(self.written, self.rewound, count);
        let ring = self.segment.ring(self.direction);
        // SAFETY: `span` keeps both copies inside the ring, in bytes that the reader has finished with.
        unsafe {
            ptr::copy_nonoverlapping(bytes.as_ptr(), ring.add(start), before_wrap);
            ptr::copy_nonoverlapping(bytes.as_ptr().add(before_wrap), ring, count - before_wrap);
        }
        self.written += count as u64;
        cursors.written.store(self.written, SeqCst);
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

    pub fn is_empty(&self) -> bool {
        self.segment.header().cursors(self.direction).written.load(SeqCst) == self.read
    }

    /// Moves all published bytes to the end of `into`. False if there were none.
    pub fn read(&mut self, into: &mut Vec<u8>) -> Result<bool, RingError> {
        let cursors = self.segment.header().cursors(self.direction);
        let count = in_flight(cursors.written.load(SeqCst), self.read)?;
        if count == 0 {
            return Ok(false);
        }
        let (start, before_wrap) = span(self.read, cursors.rewound.load(Relaxed), count);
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

#[cfg(test)]
mod tests {
    use super::*;

    fn ends() -> (Writer, Reader) {
        let segment = Arc::new(Segment::map(Segment::create().unwrap()).unwrap());
        (Writer::new(segment.clone(), Direction::Up), Reader::new(segment, Direction::Up))
    }

    #[test]
    fn a_reader_that_keeps_up_leaves_the_rest_of_the_ring_untouched() {
        let ((mut writer, mut reader), mut read) = (ends(), Vec::new());
        for _ in 0..100 {
            writer.write(&[7; 1000]).unwrap();
            reader.read(&mut read).unwrap();
        }
        assert_eq!(read, [7; 100_000]);
        // SAFETY: the byte is inside the ring, and nothing writes meanwhile.
        assert_eq!(unsafe { *reader.segment.ring(Direction::Up).add(1000) }, 0);
    }

    #[test]
    fn bytes_come_in_order_while_the_writer_rewinds_and_wraps() {
        let ((mut writer, mut reader), mut read) = (ends(), Vec::new());
        let sent: Vec<u8> = (0..100 * RING_BYTES).map(|index| (index % 251) as u8).collect();
        let mut rest = &sent[..];
        std::thread::scope(|scope| {
            scope.spawn(move || {
                for size in [1, 700, 30_000, RING_BYTES].into_iter().cycle() {
                    rest = &rest[writer.write(&rest[..size.min(rest.len())]).unwrap()..];
                    if rest.is_empty() {
                        break;
                    }
                }
            });
            while read.len() < sent.len() {
                reader.read(&mut read).unwrap();
            }
        });
        assert!(read == sent);
    }
}
