//! One TLS connection.
//!
//! Every frame carries a receipt, the count of frames that its sender has read. So a link knows within a
//! fraction of a second that it is cut, in either direction, and idle links need no traffic at all.

mod queue;
mod table;

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hopstep_protocol::timing::PROBE_EVERY;
use hopstep_protocol::wire;
use queue::Queue;
pub(crate) use table::Links;
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::task::coop::unconstrained;

use crate::channel::{BULK_BYTES, CHUNK_BYTES, WINDOW_BYTES};
use crate::error::Error;
use crate::frame::{self, Frame, MAX_FRAME_BYTES};
use crate::handshake::{Socket, Welcome};
use crate::tcp;

/// Packets beyond this backlog are dropped, and their channels send them again.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// Behind this much that the socket has not taken, packets wait in the `Queue`. That costs a copy, which
/// a channel that has the link to itself never pays.
const FULL_BYTES: usize = WINDOW_BYTES + 2 * CHUNK_BYTES;
/// The queue gives the socket this much at a time.
const REFILL_BYTES: usize = 4 * CHUNK_BYTES;

/// A link with much on its way counts as slow, and not as cut, while it makes progress this often.
pub(crate) const BULK_PATIENCE: Duration = Duration::from_millis(1500);

/// Later links have higher ids.
pub(crate) type LinkId = u64;
type Dial = Pin<Box<dyn Future<Output = Result<(Socket, Welcome), Error>> + Send>>;

pub(crate) enum Input {
    Opened(Welcome),
    Failed(Error),
    Frame(Frame, Bytes),
    Closed(io::Error),
}

enum State {
    Dialing(Dial),
    Open(Box<Socket>),
}

pub(crate) struct Link {
    state: State,
    waker: Waker,
    inbox: BytesMut,
    outbox: Vec<u8>,
    /// How much of `outbox` is written.
    written: usize,
    queue: Queue,
    /// Whether it is listed in `Links::dirty`.
    dirty: bool,
    /// A write must wait for the socket's wake-up.
    blocked: bool,
    broken: Option<io::Error>,
    sent: u32,
    receipted: u32,
    received: u32,
    pub owes_receipt: bool,
    waiting_since: Option<Duration>,
    /// The number of the last large frame that has no receipt, and since when there has always been one.
    bulk: Option<(u32, Duration)>,
    /// For a shortcut: its channel's latest data went this way.
    pub has_last_chunk: bool,
    /// When any bytes last came.
    read_at: Duration,
    /// When a receipt last made progress.
    pub answered: Duration,
    /// When a frame last came.
    pub heard: Duration,
    /// When a frame last went either way.
    pub used: Duration,
}

/// Tokio refuses a task its 129th read or write in one poll, and all links share a task. With that many busy,
/// the first links' reads would leave nothing for the others, or for any write, turn after turn.
fn poll_freely<T>(waker: &Waker, poll: impl FnMut(&mut Context) -> Poll<T>) -> Poll<T> {
    pin!(unconstrained(poll_fn(poll))).poll(&mut Context::from_waker(waker))
}

impl Link {
    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    /// For how long frames have had no receipt.
    pub fn waited(&self, now: Duration) -> Option<Duration> {
        self.waiting_since.map(|since| now - since)
    }

    /// Whether its connection has lost packets, and is waiting to send them again.
    pub fn is_backing_off(&self) -> bool {
        matches!(&self.state, State::Open(socket) if tcp::is_backing_off(socket.get_ref().0.get_ref()))
    }

    /// Whether packets come faster than it carries them.
    pub fn is_full(&self) -> bool {
        !self.queue.is_empty() || self.backlog() >= FULL_BYTES
    }

    /// Whether it is slowly carrying large frames, either way. Anything that shares its wire is then late.
    pub fn is_congested(&self, now: Duration) -> bool {
        let is_sending = self.bulk.is_some_and(|(_, since)| self.answered > since + PROBE_EVERY);
        is_sending && now - self.answered < BULK_PATIENCE
            || !self.inbox.is_empty() && now - self.read_at < BULK_PATIENCE
    }

    fn backlog(&self) -> usize {
        self.outbox.len() - self.written
    }

    fn append(&mut self, frame: Option<&Frame>, body: &[u8]) {
        frame::append(&mut self.outbox, |bytes| {
            bytes.extend_from_slice(&self.received.to_le_bytes());
            frame.inspect(|frame| wire::encode(frame, bytes));
            bytes.extend_from_slice(body);
        });
        self.owes_receipt = false;
    }

    fn note_sent(&mut self, needs_receipt: bool, size: usize, now: Duration) {
        self.used = now;
        if needs_receipt {
            self.sent = self.sent.wrapping_add(1);
            self.waiting_since.get_or_insert(now);
            if size >= BULK_BYTES {
                self.bulk = Some((self.sent, self.bulk.map_or(now, |(_, since)| since)));
            }
        }
    }

    /// Leaves packets in the queue only if the outbox is not empty, so the socket's wake-up will follow.
    fn write(&mut self, now: Duration) {
        self.write_outbox();
        while self.backlog() == 0 && !self.queue.is_empty() {
            while self.backlog() < REFILL_BYTES
                && let Some(packet) = self.queue.pop()
            {
                self.append(None, &packet.bytes);
                self.note_sent(packet.needs_receipt, packet.bytes.len(), now);
            }
            self.write_outbox();
        }
    }

    fn write_outbox(&mut self) {
        let State::Open(socket) = &mut self.state else { return };
        if self.blocked {
            return;
        }
        let write_all = |cx: &mut Context| {
            while self.written < self.outbox.len() {
                match ready!(Pin::new(&mut *socket).poll_write(cx, &self.outbox[self.written..]))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => self.written += count,
                }
            }
            Pin::new(&mut *socket).poll_flush(cx)
        };
        match poll_freely(&self.waker, write_all) {
            Poll::Ready(Ok(())) => {}
            Poll::Ready(Err(error)) => {
                self.broken = Some(error);
                self.waker.wake_by_ref();
            }
            Poll::Pending => self.blocked = true,
        }
        if self.written >= self.backlog() {
            self.outbox.drain(..self.written);
            self.written = 0;
        }
    }

    /// Stops after about `share` bytes, and returns how many it read.
    fn read(&mut self, now: Duration, share: usize, input: &mut impl FnMut(Input)) -> io::Result<usize> {
        let mut total = 0;
        while let State::Open(socket) = &mut self.state {
            if total >= share {
                self.waker.wake_by_ref();
                break;
            }
            let read_some = |cx: &mut Context| {
                Pin::new(&mut *socket).poll_fill_buf(cx).map_ok(|bytes| {
                    self.inbox.extend_from_slice(bytes);
                    bytes.len()
                })
            };
            let Poll::Ready(count) = poll_freely(&self.waker, read_some)? else {
                // What came before a failed write, such as a goodbye, has now been read.
                return self.broken.take().map_or(Ok(total), Err);
            };
            if count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            Pin::new(socket).consume(count);
            (total, self.read_at) = (total + count, now);
            while let Some(bytes) = frame::take(&mut self.inbox, MAX_FRAME_BYTES)? {
                self.on_frame(bytes, now, input)?;
            }
        }
        Ok(total)
    }

    fn on_frame(&mut self, bytes: Bytes, now: Duration, input: &mut impl FnMut(Input)) -> io::Result<()> {
        // On a slow link, receipts queue behind a large value, whose own progress is proof enough.
        let is_bulk = bytes.len() >= CHUNK_BYTES;
        let (receipt, content) = frame::parse(bytes)?;
        if receipt != self.receipted || is_bulk {
            self.receipted = receipt;
            self.answered = now;
            self.bulk.take_if(|(number, _)| receipt.wrapping_sub(*number).cast_signed() >= 0);
            self.waiting_since = (receipt != self.sent).then_some(now);
        }
        self.heard = now;
        if let Some((frame, body)) = content {
            if frame.needs_receipt(&body) {
                self.received = self.received.wrapping_add(1);
                self.owes_receipt = true;
            }
            self.used = now;
            if matches!(frame, Frame::Ping) && self.backlog() < MAX_BACKLOG_BYTES {
                self.append(None, &[]);
            }
            input(Input::Frame(frame, body));
        }
        Ok(())
    }

    /// False if the link has ended.
    fn poll(
        &mut self,
        now: Duration,
        share: usize,
        read_bytes: &mut u64,
        mut input: impl FnMut(Input),
    ) -> bool {
        if let State::Dialing(dial) = &mut self.state {
            match poll_freely(&self.waker, |cx| dial.as_mut().poll(cx)) {
                Poll::Pending => return true,
                Poll::Ready(Err(error)) => {
                    input(Input::Failed(error));
                    return false;
                }
                Poll::Ready(Ok((socket, welcome))) => {
                    self.state = State::Open(Box::new(socket));
                    (self.answered, self.heard) = (now, now);
                    self.waiting_since = self.waiting_since.and(Some(now));
                    input(Input::Opened(welcome));
                }
            }
        }
        self.read(now, share, &mut input)
            .map(|count| *read_bytes += count as u64)
            .map_err(|error| input(Input::Closed(error)))
            .is_ok()
    }
}
