//! TLS connections, polled by their owner's own task: a frame costs no hand-over and no wake-up.
//!
//! Every frame carries a receipt, the count of frames that its sender has read. So a link knows within a
//! fraction of a second that it is cut, in either direction, and idle links need no traffic at all.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hopstep_protocol::wire;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncBufRead, AsyncWrite};

use crate::channel::CHUNK_BYTES;
use crate::credential::Credential;
use crate::error::Error;
use crate::frame::{self, Frame, MAX_FRAME_BYTES};
use crate::handshake::{self, Hello, Refusal, Socket, Welcome};

/// Packets beyond this backlog are dropped, and their channels send them again.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// The most that one link reads before the others and the driver get a turn.
const READ_PER_TURN_BYTES: usize = 512 << 10;
/// A backlog of this size is written without waiting for the end of the turn, while it is in the cache.
const WRITE_AT_BYTES: usize = CHUNK_BYTES;
const FREE_BUFFERS_AFTER: Duration = Duration::from_secs(2);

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
    /// Whether it is listed in `Links::dirty`.
    dirty: bool,
    /// A write must wait for the socket's wake-up.
    blocked: bool,
    broken: Option<io::Error>,
    sent: u32,
    receipted: u32,
    received: u32,
    owes_receipt: bool,
    waiting_since: Option<Duration>,
    /// When a receipt last made progress.
    pub answered: Duration,
    /// When a frame last came.
    pub heard: Duration,
    /// When a frame last went either way.
    pub used: Duration,
}

impl Link {
    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    /// For how long frames have had no receipt.
    pub fn waited(&self, now: Duration) -> Option<Duration> {
        self.waiting_since.map(|since| now - since)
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

    fn write(&mut self) {
        let State::Open(socket) = &mut self.state else { return };
        if self.blocked {
            return;
        }
        let cx = &mut Context::from_waker(&self.waker);
        let mut write_all = || {
            while self.written < self.outbox.len() {
                match ready!(Pin::new(&mut *socket).poll_write(cx, &self.outbox[self.written..]))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => self.written += count,
                }
            }
            Pin::new(&mut *socket).poll_flush(cx)
        };
        match write_all() {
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

    /// Returns how many bytes it read.
    fn read(&mut self, now: Duration, input: &mut impl FnMut(Input)) -> io::Result<usize> {
        let mut total = 0;
        while let State::Open(socket) = &mut self.state {
            if total >= READ_PER_TURN_BYTES {
                self.waker.wake_by_ref();
                break;
            }
            let cx = &mut Context::from_waker(&self.waker);
            let Poll::Ready(bytes) = Pin::new(&mut *socket).poll_fill_buf(cx)? else {
                // What came before a failed write, such as a goodbye, has now been read.
                return self.broken.take().map_or(Ok(total), Err);
            };
            let count = bytes.len();
            if count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.inbox.extend_from_slice(bytes);
            Pin::new(socket).consume(count);
            total += count;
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
    fn poll(&mut self, now: Duration, read_bytes: &mut u64, mut input: impl FnMut(Input)) -> bool {
        if let State::Dialing(dial) = &mut self.state {
            match dial.as_mut().poll(&mut Context::from_waker(&self.waker)) {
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
        self.read(now, &mut input)
            .map(|count| *read_bytes += count as u64)
            .map_err(|error| input(Input::Closed(error)))
            .is_ok()
    }
}

/// The links whose sockets have something to say, and the task to wake for them.
#[derive(Default)]
struct Woken {
    links: Vec<LinkId>,
    task: Option<Waker>,
}

struct LinkWaker(LinkId, Arc<Mutex<Woken>>);

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut woken = self.1.lock();
        woken.links.push(self.0);
        woken.task.as_ref().inspect(|task| task.wake_by_ref());
    }
}

#[derive(Default)]
pub(crate) struct Links {
    pub now: Duration,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    table: FxHashMap<LinkId, Link>,
    last_id: LinkId,
    woken: Arc<Mutex<Woken>>,
    polling: Vec<LinkId>,
    dirty: Vec<LinkId>,
}

impl Links {
    pub fn get(&self, id: LinkId) -> Option<&Link> {
        self.table.get(&id)
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// Frames sent before it opens wait for it.
    pub fn dial(&mut self, address: &str, credential: &Credential, hello: Hello) -> LinkId {
        self.insert(State::Dialing(Box::pin(handshake::connect(
            address.to_owned(),
            credential.clone(),
            hello,
        ))))
    }

    /// Takes on a connection, and answers its hello.
    pub fn accept(&mut self, mut socket: Socket, answer: &Result<Welcome, Refusal>) -> io::Result<LinkId> {
        handshake::adopt(&mut socket)?;
        let id = self.insert(State::Open(Box::new(socket)));
        self.table
            .entry(id)
            .and_modify(|link| frame::append(&mut link.outbox, |it| wire::encode(answer, it)));
        Ok(id)
    }

    fn insert(&mut self, state: State) -> LinkId {
        self.last_id += 1;
        let waker = Waker::from(Arc::new(LinkWaker(self.last_id, self.woken.clone())));
        waker.wake_by_ref();
        let link = Link {
            state,
            waker,
            inbox: BytesMut::new(),
            outbox: Vec::new(),
            written: 0,
            dirty: false,
            blocked: false,
            broken: None,
            sent: 0,
            receipted: 0,
            received: 0,
            owes_receipt: false,
            waiting_since: None,
            answered: self.now,
            heard: self.now,
            used: self.now,
        };
        self.table.insert(self.last_id, link);
        self.last_id
    }

    pub fn close(&mut self, id: LinkId) {
        self.table.remove(&id);
    }

    pub fn close_all(&mut self) {
        self.table.clear();
    }

    pub fn send(&mut self, id: LinkId, frame: &Frame, body: &[u8]) {
        let Some(link) = self.table.get_mut(&id) else { return };
        match frame {
            Frame::Packet(_) if link.backlog() > MAX_BACKLOG_BYTES => return,
            // Other frames are never sent twice on one link, so the link ends instead.
            _ if link.backlog() > MAX_BACKLOG_BYTES + 2 * MAX_FRAME_BYTES => {
                link.broken = Some(io::Error::other("the far side does not read"));
                return link.waker.wake_by_ref();
            }
            _ => {}
        }
        let before = link.outbox.len();
        link.append(Some(frame), body);
        self.bytes_sent += (link.outbox.len() - before) as u64;
        link.used = self.now;
        if frame.needs_receipt(body) {
            link.sent = link.sent.wrapping_add(1);
            link.waiting_since.get_or_insert(self.now);
        }
        if link.backlog() >= WRITE_AT_BYTES {
            link.write();
        } else if !std::mem::replace(&mut link.dirty, true) {
            self.dirty.push(id);
        }
    }

    /// Asks for a receipt, unless one is due anyway.
    pub fn ping(&mut self, id: LinkId) {
        if self.get(id).is_some_and(|link| link.waiting_since.is_none()) {
            self.send(id, &Frame::Ping, &[]);
        }
    }

    /// Asks at once for the receipts that are due.
    pub fn hurry(&mut self) {
        let waiting: Vec<_> =
            self.table.iter().filter(|(_, it)| it.waiting_since.is_some()).map(|(id, _)| *id).collect();
        for id in waiting {
            self.send(id, &Frame::Ping, &[]);
        }
    }

    /// Whether every frame has its receipt, except on links that have been silent for `patience`.
    pub fn is_drained(&self, patience: Duration) -> bool {
        self.table.values().all(|link| link.waited(self.now).is_none_or(|waited| waited >= patience))
    }

    pub fn flush(&mut self) {
        for id in self.dirty.drain(..) {
            if let Some(link) = self.table.get_mut(&id) {
                link.dirty = false;
                link.write();
            }
        }
    }

    /// Reads every link that has woken. Call `flush` afterwards.
    pub fn poll(&mut self, cx: &Context, inputs: &mut VecDeque<(LinkId, Input)>) {
        let mut woken = self.woken.lock();
        std::mem::swap(&mut woken.links, &mut self.polling);
        woken.task.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        drop(woken);
        self.polling.sort_unstable();
        self.polling.dedup();
        for id in self.polling.drain(..) {
            let Some(link) = self.table.get_mut(&id) else { continue };
            if !link.poll(self.now, &mut self.bytes_received, |input| inputs.push_back((id, input))) {
                self.table.remove(&id);
                continue;
            }
            let must_write = std::mem::take(&mut link.blocked) || link.backlog() > 0;
            if must_write && !std::mem::replace(&mut link.dirty, true) {
                self.dirty.push(id);
            }
        }
    }

    /// Sends the receipts that found no frame to ride on. True if any link awaits one.
    pub fn on_tick(&mut self) -> bool {
        let mut busy = false;
        for (id, link) in &mut self.table {
            if link.owes_receipt {
                link.append(None, &[]);
                if !std::mem::replace(&mut link.dirty, true) {
                    self.dirty.push(*id);
                }
            } else if self.now - link.used >= FREE_BUFFERS_AFTER && link.inbox.is_empty() {
                link.inbox = BytesMut::new();
                link.outbox.shrink_to_fit();
            }
            busy |= link.waiting_since.is_some();
        }
        busy
    }
}
