//! Turns the runtime between the mailbox and the network, on the client's thread or on a caller's.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use hopstep_net::{Event, Net};
use hopstep_protocol::ObjectId;
use hopstep_protocol::copies::CopyMessage;
use hopstep_protocol::peer::Message;
use hopstep_protocol::timing::GRACE;
use hopstep_protocol::worker::{FromWorker, RequestId, ToWorker};
use hopstep_protocol::{CLIENT_NAME, Identity, PeerId, WorkerId, wire};
use hopstep_ring::Files;
use hopstep_runtime::{Host, Runtime, Settings};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::mailbox::{Due, Mailbox};
use crate::{Delivery, GIVE_UP_AFTER};

/// The longest that a note waits in the mailbox.
const LINGER: Duration = Duration::from_millis(10);
/// While batches arrive closer together than this, launches are written in the next one's turn, or by a caller
/// that blocks. So a busy client wakes no thread for a launch, and puts several in a packet.
const BUSY_GAP: Duration = Duration::from_millis(1);
/// A node that gets this many tasks is worth a handshake, which spares the gateway from relaying the rest.
const TASKS_PER_SHORTCUT: u32 = 16;

struct ClientHost {
    files: Files,
    net: Net,
    told: Vec<ToWorker>,
    /// To each node, since its shortcut was last asked for.
    tasks_sent: BTreeMap<PeerId, u32>,
    born: Instant,
}

/// A value of this size is worth a shortcut too, as other clients share the gateway's link.
const BYTES_PER_SHORTCUT: u64 = 4 << 20;
/// Past this, large values that a client holds go to its temporary folder.
const VALUE_BUDGET_BYTES: u64 = 1 << 30;

impl Host for ClientHost {
    #[cfg(feature = "debugger")]
    type Agent = hopstep_agent::Agent;
    #[cfg(not(feature = "debugger"))]
    type Agent = hopstep_runtime::NoAgent;

    fn send(&mut self, to: PeerId, message: Message) {
        if matches!(message, Message::Run(_)) {
            let sent = self.tasks_sent.entry(to).or_default();
            *sent = (*sent + 1) % TASKS_PER_SHORTCUT;
            if *sent == 0 {
                self.net.open_shortcut(to);
            }
        } else if let Message::Copies(copy) = &message
            && matches!(**copy, CopyMessage::Piece { offset: 0, total: BYTES_PER_SHORTCUT.., .. })
        {
            self.net.open_shortcut(to);
        }
        self.net.queue(to, &message);
    }

    fn tell(&mut self, _worker: WorkerId, message: ToWorker) {
        self.told.push(message);
    }

    fn keep_value(&mut self, id: ObjectId, value: Bytes) -> Bytes {
        self.files.keep(id, value)
    }

    fn backlog(&self, to: PeerId) -> usize {
        self.net.backlog(to)
    }

    fn gateway(&self) -> PeerId {
        self.net.gateway()
    }

    fn has_gateway(&self) -> bool {
        self.net.has_gateway()
    }

    fn route_hint(&mut self, guest: PeerId, via: PeerId) {
        self.net.route_hint(guest, via);
    }

    fn expect_answers(&mut self, nodes: Vec<PeerId>) {
        self.net.expect_answers(nodes);
    }

    fn hold_open(&mut self, session: PeerId, on: bool) {
        self.net.hold_open(session, on);
    }

    fn route_to(&self, guest: PeerId) -> Option<PeerId> {
        self.net.route_to(guest)
    }

    fn unanswering(&self, at_least: Duration) -> Vec<PeerId> {
        self.net.unanswering(at_least)
    }

    fn clock(&self) -> Duration {
        self.born.elapsed()
    }

    fn identity(&self, guest: PeerId) -> Option<Identity> {
        self.net.identity(guest)
    }
}

/// Empty before the client has connected, and after its end.
pub(crate) type Shared = Mutex<Option<Driver>>;

pub(crate) struct Driver {
    runtime: Runtime<ClientHost>,
    mailbox: Arc<Mailbox>,
    deliver: Box<dyn FnMut(Delivery) + Send>,
    /// The client's thread, which is woken for all that a turn leaves unfinished.
    thread: Waker,
    tokio: Handle,
    born: Instant,
    /// By the wall clock, which runs on while the machine sleeps.
    last_turn: SystemTime,
    alarm: Pin<Box<Sleep>>,
    /// Kept between turns for its capacity.
    messages: Vec<FromWorker>,
    /// Until then, another turn is sure to follow.
    lingers_until: Instant,
    last_batch: Instant,
    /// The same as `lingers_until`, for a busy client.
    busy_until: Instant,
    /// The requests that have had no reply yet.
    unanswered: BTreeSet<RequestId>,
    /// From when those fail unless a node answers first, and why.
    outage: Option<(Instant, String)>,
    /// Why the cluster has turned this client away for good.
    refusal: Option<String>,
    is_open: bool,
}

/// The whole life of the client's thread.
pub(crate) async fn run(shared: &Shared, driver: Driver) {
    *shared.lock() = Some(driver);
    let mut driver = poll_fn(|_| {
        let mut shared = shared.lock();
        shared.iter_mut().for_each(|driver| driver.turn(None));
        shared.take_if(|driver| !driver.is_open).map_or(Poll::Pending, Poll::Ready)
    })
    .await;
    match driver.refusal.take() {
        Some(why) => (driver.deliver)(Delivery::Failed(why)),
        None => driver.runtime.host.net.close().await,
    }
}

impl Driver {
    pub async fn new(
        net: Net,
        user: &str,
        script: &str,
        mailbox: Arc<Mailbox>,
        deliver: Box<dyn FnMut(Delivery) + Send>,
    ) -> Self {
        let settings = Settings {
            me: net.me(),
            name: CLIENT_NAME.into(),
            slots: 0,
            user: user.into(),
            seed: rand::random(),
        };
        let thread = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        mailbox.set_reader(thread.clone());
        let born = Instant::now();
        let files = Files::new(std::env::temp_dir(), VALUE_BUDGET_BYTES, false);
        let host = ClientHost { files, net, told: Vec::new(), tasks_sent: BTreeMap::new(), born };
        let mut runtime = Runtime::new(settings, host);
        runtime.set_script(script);
        Self {
            runtime,
            mailbox,
            deliver,
            thread,
            tokio: Handle::current(),
            born,
            last_turn: SystemTime::now(),
            alarm: Box::pin(sleep_until(born)),
            messages: Vec::new(),
            lingers_until: born,
            last_batch: born,
            busy_until: born,
            unanswered: BTreeSet::new(),
            outage: None,
            refusal: None,
            is_open: true,
        }
    }

    /// A turn on the thread of a caller that would otherwise wait for the client's.
    pub fn turn_here(&mut self, asked: Option<RequestId>) {
        let tokio = self.tokio.clone();
        let _inside = tokio.enter();
        self.turn(asked);
    }

    fn turn(&mut self, asked: Option<RequestId>) {
        let now = Instant::now();
        self.runtime.wake(now - self.born);
        self.notice_sleep();
        let has_news = self.drain_net(now);
        self.read_mailbox(now);
        for moved in self.runtime.host.files.written(&self.thread) {
            self.runtime.on_value_moved(moved.id, &moved.from, moved.to);
        }
        self.mailbox.set_overloaded(self.runtime.is_overloaded());
        let is_answer = |told: &_| matches!(told, ToWorker::Reply { request, .. } if Some(*request) == asked);
        // The alarm is set, and this caller has more to do, which may well be to launch.
        if now < self.busy_until && !has_news && self.runtime.host.told.iter().any(is_answer) {
            return self.deliver();
        }
        self.runtime.host.net.flush();
        self.deliver();
        if let Some((_, why)) = self.outage.as_ref().filter(|(at, _)| *at <= now) {
            self.fail_requests(why.clone());
        }
        if self.refusal.is_some() {
            self.mailbox.close();
        }
        // The net must be polled after a flush, to finish its writes and set its timers.
        if self.drain_net(now) || self.set_alarm(now).is_ready() {
            self.thread.wake_by_ref();
        }
    }

    /// The net's ticks bring two turns a second. To the nodes, a client that has missed them was out of reach.
    fn notice_sleep(&mut self) {
        let before = std::mem::replace(&mut self.last_turn, SystemTime::now());
        if self.last_turn > before + GRACE / 2 && self.outage.is_none() {
            self.runtime.on_outage(true);
            self.runtime.on_outage(false);
        }
    }

    fn read_mailbox(&mut self, now: Instant) {
        let comes = match now {
            _ if now < self.busy_until => Due::NextBatch,
            _ if now < self.lingers_until => Due::Soon,
            _ => Due::OwnTurn,
        };
        self.is_open = self.mailbox.take(&mut self.messages, comes);
        if !self.messages.is_empty() {
            self.lingers_until = now + LINGER;
        }
        for message in self.messages.drain(..) {
            self.unanswered.extend(message.request());
            if let FromWorker::Withdraw(request) = &message {
                self.unanswered.remove(request);
            }
            self.runtime.on_worker(WorkerId::CLIENT, message);
        }
        self.runtime.settle();
    }

    /// What the client holds itself has been answered already.
    fn fail_requests(&mut self, why: String) {
        self.mailbox.set_outage(Some(why.clone()));
        let requests = Vec::from_iter(std::mem::take(&mut self.unanswered));
        if !requests.is_empty() {
            requests.iter().for_each(|request| self.mailbox.push(FromWorker::Withdraw(*request), Due::Now));
            (self.deliver)(Delivery::Unanswered(requests, why));
        }
    }

    fn deliver(&mut self) {
        for told in &self.runtime.host.told {
            if let ToWorker::Reply { request, .. } = told {
                self.unanswered.remove(request);
            }
        }
        if !self.runtime.host.told.is_empty() {
            (self.deliver)(Delivery::Messages(std::mem::take(&mut self.runtime.host.told)));
        }
    }

    /// Does one round of IO and handles what it brought. False if that was nothing.
    fn drain_net(&mut self, now: Instant) -> bool {
        let context = &mut Context::from_waker(&self.thread);
        let Poll::Ready(first) = self.runtime.host.net.poll_next(context) else { return false };
        self.on_event(first, now);
        while let Some(event) = self.runtime.host.net.try_next() {
            self.on_event(event, now);
        }
        true
    }

    /// Waking too early is harmless, and cheaper than moving the timer on every turn.
    fn set_alarm(&mut self, now: Instant) -> Poll<()> {
        let wanted = [
            self.runtime.next_wake().and_then(|wake| self.born.checked_add(wake)),
            self.outage.as_ref().map(|(at, _)| *at).filter(|at| *at > now),
            Some(self.lingers_until).filter(|until| *until > now),
            Some(self.busy_until).filter(|until| *until > now),
        ];
        let due = wanted.into_iter().flatten().fold(now + GIVE_UP_AFTER, Instant::min);
        if due == self.busy_until && due > self.alarm.deadline() {
            // A timer that is only put off still wakes the thread at its old time.
            self.alarm.set(sleep_until(due));
        } else if self.alarm.is_elapsed() || due < self.alarm.deadline() {
            self.alarm.as_mut().reset(due);
        }
        self.alarm.as_mut().poll(&mut Context::from_waker(&self.thread))
    }

    fn on_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Batch { from, bytes } => {
                let before = std::mem::replace(&mut self.last_batch, now);
                if before < now && now < before + BUSY_GAP {
                    self.busy_until = now + BUSY_GAP;
                }
                for message in wire::decode_shared(&bytes) {
                    match message {
                        Ok(message) => self.runtime.on_message(from, message),
                        Err(error) => self.runtime.host.net.reject(from, error),
                    }
                }
            }
            Event::Lost(peer) => {
                self.runtime.host.tasks_sent.remove(&peer);
                self.runtime.on_peer_lost(peer);
            }
            Event::Quiet(peer, quiet) => self.runtime.on_peer_quiet(peer, quiet),
            Event::Member(member) => self.runtime.on_member(&member),
            Event::Cancel(order) => self.runtime.on_cancel_order(*order),
            Event::Dedicated(nodes) => self.runtime.on_dedicated(nodes),
            Event::Gateway(_) if self.outage.take().is_some() => {
                self.mailbox.set_outage(None);
                self.runtime.on_outage(false);
            }
            Event::Unreachable(why) => {
                let why = format!("no node has answered for {} s ({why})", GIVE_UP_AFTER.as_secs());
                let from = self.outage.as_ref().map_or(now + GIVE_UP_AFTER, |(from, _)| *from);
                if self.outage.replace((from, why)).is_none() {
                    self.runtime.on_outage(true);
                }
            }
            // Waiting would only hide the reason behind missed deadlines.
            Event::TurnedAway(why) => self.outage = Some((now, why)),
            Event::Refused(why) => self.refusal = Some(why),
            _ => {}
        }
    }
}
