//! The node's side. Nothing here blocks.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Release, SeqCst};

use hopstep_protocol::Ticket;
use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::worker::{FromWorker, OfferCell, ToWorker};

use crate::frames::{Frames, Outgoing};
use crate::segment::{Direction, Segment};
use crate::stream::{Reader, Writer};
use crate::{Descriptors, Doorbell, RingError, Seats};

/// The node's end of the link to one worker. Dropping it makes the worker exit.
pub struct NodeEnd {
    segment: Arc<Segment>,
    writer: Writer,
    reader: Reader,
    outgoing: Outgoing,
    incoming: Frames,
    urgent_bell: UnixStream,
    has_urgent: bool,
}

impl NodeEnd {
    /// Makes a link, and what a worker needs to open its end. No other live worker may have this `place`.
    pub fn new(doorbell: &Doorbell, place: usize) -> io::Result<(Self, Descriptors)> {
        let (segment, memory) = Segment::create()?;
        segment.header().place.store(place as u32, Release);
        let (segment, [page, event]) = (Arc::new(segment), doorbell.descriptors()?);
        let (urgent_bell, theirs) = UnixStream::pair()?;
        urgent_bell.set_nonblocking(true)?;
        let end = Self {
            writer: Writer::new(segment.clone(), Direction::Down),
            reader: Reader::new(segment.clone(), Direction::Up),
            segment,
            outgoing: Outgoing::default(),
            incoming: Frames::default(),
            urgent_bell,
            has_urgent: false,
        };
        Ok((end, Descriptors([memory, theirs.into(), page, event])))
    }

    pub fn view(&self) -> WorkerView {
        WorkerView { segment: self.segment.clone() }
    }

    /// Queues a message until `flush`. An offer's cell must have been filled.
    pub fn tell(&mut self, message: ToWorker) {
        self.has_urgent |= message.is_urgent();
        if !self.outgoing.bypass(&message, &mut self.writer) {
            // One reply may carry many values of the largest size, so this direction has no limit.
            self.outgoing.push(&message, usize::MAX).expect("there is no limit");
        }
    }

    /// Writes what fits and rings the worker. If some is left, the worker calls when there is room.
    pub fn flush(&mut self) -> Result<(), RingError> {
        if !self.needs_flush() {
            return Ok(());
        }
        let (header, mut written) = (self.segment.header(), self.writer.publish());
        if !self.outgoing.is_empty() {
            written += self.outgoing.drain(|bytes| self.writer.write(bytes))?;
        }
        if !self.outgoing.is_empty() {
            header.wants_room_down.store(1, SeqCst);
            // The worker may have made room just before it could see the flag.
            written += self.outgoing.drain(|bytes| self.writer.write(bytes))?;
            self.has_urgent = true;
        }
        if written == 0 {
            return Ok(());
        }
        header.ordinary.0.ring();
        if std::mem::take(&mut self.has_urgent) && header.urgent.swap(1, SeqCst) == 0 {
            // This fails only for a dead worker, which the fork server reports.
            let _ = self.urgent_bell.write(&[0]);
        }
        self.has_urgent = !self.outgoing.is_empty();
        Ok(())
    }

    /// Whether a later `flush` has anything to do, even if nothing more is queued.
    pub fn needs_flush(&self) -> bool {
        self.writer.has_unpublished() || !self.outgoing.is_empty()
    }

    /// Takes in all that the worker has written, for `next_message`, and says how many bytes that was.
    pub fn fill(&mut self) -> Result<usize, RingError> {
        self.incoming.borrow_buffer();
        let before = self.incoming.tail().len();
        if self.reader.read(self.incoming.tail())? {
            self.segment.header().room_up.0.ring();
        }
        Ok(self.incoming.tail().len() - before)
    }

    /// Gives `take` the next whole message. False if there is none.
    #[inline]
    pub fn next_message(&mut self, take: impl FnOnce(FromWorker)) -> Result<bool, RingError> {
        if self.incoming.is_empty() {
            self.incoming.return_buffer();
            return Ok(false);
        }
        self.incoming.pop(MAX_MESSAGE_BYTES, take)
    }
}

/// What a node shares with a worker beside the rings. It needs no lock, whichever thread has the `NodeEnd`.
pub struct WorkerView {
    segment: Arc<Segment>,
}

impl WorkerView {
    pub fn fill_cell(&self, cell: OfferCell) {
        self.segment.header().cells[cell.index()].store(cell.0, Release);
    }

    /// Withdraws an offer. False if the worker has claimed it.
    pub fn take_back(&self, cell: OfferCell) -> bool {
        self.segment.header().win_cell(cell)
    }

    pub fn seats(&self) -> Seats {
        Seats(self.segment.clone())
    }

    /// What was written to `WorkerEnd::crash_report`, which is ASCII.
    pub fn crash_report(&self) -> String {
        self.segment.crash_report()
    }

    /// The attempt that has the worker's slot, or had it when the worker died.
    pub fn running(&self) -> Option<Ticket> {
        let ticket = self.segment.header().running.0.load(SeqCst);
        (ticket != 0).then_some(Ticket(ticket))
    }
}
