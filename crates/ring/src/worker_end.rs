//! The worker's side, in three parts so that each can have a lock of its own, or none.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::time::Duration;

use hopstep_protocol::Ticket;
use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::worker::{FromWorker, OfferCell, ToWorker};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::forking::exit_with_subprocesses;
use crate::frames::{Frames, Outgoing, take_first};
use crate::segment::{CRASH_REPORT_AT, Direction, Segment};
use crate::stream::{Reader, Writer};
use crate::{Doorbell, HomeCore, RingError, Seat, Urgency};

/// The shared memory, the worker's urgent doorbell and the node's doorbell.
pub struct Descriptors(pub(crate) [OwnedFd; 4]);

/// A worker's end of the link to its node. A process that a task forks must not use it.
pub struct WorkerEnd {
    pub sender: Sender,
    pub receiver: Receiver,
    pub signals: Arc<Signals>,
    /// The node can read what is written here once the worker has died. A write never blocks.
    pub crash_report: OwnedFd,
}

impl WorkerEnd {
    pub fn open(Descriptors([memory, urgent_bell, page, event]): Descriptors) -> io::Result<Self> {
        let segment = Arc::new(Segment::map(&memory)?);
        rustix::fs::seek(&memory, rustix::fs::SeekFrom::Start(CRASH_REPORT_AT as u64))?;
        let writer = Writer::new(segment.clone(), Direction::Up);
        let reader = Reader::new(segment.clone(), Direction::Down);
        let (node_bell, place) =
            (Doorbell::open([page, event])?, segment.header().place.load(SeqCst) as usize);
        let signals = Arc::new(Signals { segment, urgent_bell, node_bell, place });
        Ok(Self {
            sender: Sender { writer, outgoing: Outgoing::default(), signals: signals.clone() },
            receiver: Receiver { reader, incoming: Frames::default(), signals: signals.clone() },
            signals,
            crash_report: memory,
        })
    }
}

/// Writes to the node. Keep it under a lock.
pub struct Sender {
    writer: Writer,
    outgoing: Outgoing,
    signals: Arc<Signals>,
}

impl Sender {
    /// Writes a message without waking the node: follow with [`Signals::call_node`]. Once this returns, the message outlives the worker.
    ///
    /// It blocks only while the ring is full, and the node drains that whatever this process does.
    /// After `TooLarge`, nothing was written and the stream is still good.
    pub fn send(&mut self, message: &FromWorker) -> Result<(), RingError> {
        if !self.outgoing.bypass(message, &mut self.writer) {
            return self.stream(message);
        }
        self.writer.publish();
        self.signals.node_bell.note_written(self.signals.place);
        Ok(())
    }

    #[cold]
    fn stream(&mut self, message: &FromWorker) -> Result<(), RingError> {
        self.outgoing.push(message, MAX_MESSAGE_BYTES)?;
        let room = &self.signals.segment.header().room_up.0;
        loop {
            let written = self.outgoing.drain(|bytes| self.writer.write(bytes))?;
            self.signals.node_bell.note_written(self.signals.place);
            if self.outgoing.is_empty() {
                return Ok(());
            }
            if written == 0 {
                let seen = room.rings();
                if self.writer.is_full() {
                    self.signals.call_node(Urgency::Now);
                    room.wait(seen, None);
                }
            }
        }
    }
}

/// Reads the one ordered stream from the node. Keep it under a lock, and any thread may pump it.
pub struct Receiver {
    reader: Reader,
    incoming: Frames,
    signals: Arc<Signals>,
}

impl Receiver {
    /// The next whole message. It never blocks. Call it until `None` before sleeping on either doorbell.
    #[inline]
    pub fn try_recv(&mut self) -> Result<Option<ToWorker>, RingError> {
        loop {
            let mut next = None;
            if self.incoming.is_empty() {
                // SAFETY: a worker runs whatever its node sends, so it trusts that.
                let size = take_first(unsafe { self.reader.peek() }?, |message| next = Some(message))?;
                self.reader.skip(size);
            } else {
                self.incoming.pop(usize::MAX, |message| next = Some(message))?;
            }
            if next.is_some() {
                return Ok(next);
            }
            if !self.reader.read(self.incoming.tail())? {
                return Ok(None);
            }
            let wants_room = &self.signals.segment.header().wants_room_down;
            if wants_room.load(SeqCst) != 0 && wants_room.swap(0, SeqCst) != 0 {
                self.signals.call_node(Urgency::Now);
            }
        }
    }
}

/// Offer cells and doorbells. Any thread may use them with no lock.
pub struct Signals {
    segment: Arc<Segment>,
    urgent_bell: OwnedFd,
    node_bell: Doorbell,
    place: usize,
}

impl Signals {
    /// Wins an offer's cell. False if the node has taken the offer back: forget it.
    pub fn claim(&self, cell: OfferCell) -> bool {
        self.segment.header().win_cell(cell)
    }

    /// Says which attempt has the slot, so that the node knows whom to blame for a crash.
    pub fn set_running(&self, ticket: Option<Ticket>) {
        self.segment.header().running.0.store(ticket.map_or(0, |ticket| ticket.0), Release);
    }

    /// For a thread that is to run tasks.
    pub fn take_seat(&self, thread: u64) -> Seat<'_> {
        self.segment.header().seats.take(thread)
    }

    /// Whether the node has yet to take this offer back.
    pub fn is_offered(&self, cell: OfferCell) -> bool {
        self.segment.header().cells[cell.index()].load(SeqCst) == cell.0
    }

    /// Has the node read what was sent. False if it is left to look by itself, as it will soon enough.
    pub fn call_node(&self, urgency: Urgency) -> bool {
        self.node_bell.call(urgency)
    }

    pub fn home_core(&self) -> &HomeCore {
        self.node_bell.home_core()
    }

    /// How often the ordinary doorbell has rung. Read it, then look for work, then pass it to `wait`.
    pub fn rings(&self) -> u32 {
        self.segment.header().ordinary.0.rings()
    }

    /// Sleeps on the ordinary doorbell, unless it has rung since `seen`. It may return early.
    /// The node rings it after every write. False if a signal came.
    pub fn wait(&self, seen: u32, timeout: Option<Duration>) -> bool {
        self.segment.header().ordinary.0.wait(seen, timeout)
    }

    /// Rings the ordinary doorbell from inside the worker, as after pumping work for an idle thread.
    pub fn ring(&self) {
        self.segment.header().ordinary.0.ring();
    }

    /// Sleeps on the urgent doorbell, which rings for an urgent message and when the ring is full.
    /// For one thread only, which then pumps the receiver. It may return early.
    ///
    /// If the node has gone, this ends the process and its subprocesses at once.
    pub fn wait_urgent(&self, timeout: Option<Duration>) {
        let timeout = timeout.and_then(|timeout| timeout.try_into().ok());
        if poll(&mut [PollFd::new(&self.urgent_bell, PollFlags::IN)], timeout.as_ref()) != Ok(1) {
            return;
        }
        match rustix::io::read(&self.urgent_bell, &mut [0; 8]) {
            Ok(1..) | Err(Errno::INTR) => self.segment.header().urgent.store(0, SeqCst),
            Ok(0) | Err(_) => exit_with_subprocesses(),
        }
    }
}
