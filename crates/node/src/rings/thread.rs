//! A thread that serves one group of rings for the loop.
//!
//! Nobody ever wakes it, as a wake-up is the very cost that it is to spare the loop. It looks again after a short nap.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use hopstep_ring::Doorbell;
use parking_lot::Mutex;

use super::group::{Group, Heard, Order, Place};

/// The kernel's timer slack adds up to 50 µs.
const NAP: Duration = Duration::from_micros(20);
/// Naps grow to this while there is nothing to do.
const LONGEST_NAP: Duration = Duration::from_millis(1);
/// While the loop has yet to take this much, the rest stays in the rings, where it holds its writers back.
const MOST_UNTAKEN_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Mailbox {
    orders: Vec<(Place, Order)>,
    heard: Heard,
    /// The loop, if it sleeps.
    sleeper: Option<Waker>,
    is_closed: bool,
}

/// Whether the mailbox is worth locking. Each has a cache line, as another thread polls it.
#[derive(Default)]
#[repr(align(64))]
struct Flag(AtomicBool);

#[derive(Default)]
struct Shared {
    mailbox: Mutex<Mailbox>,
    has_orders: Flag,
    has_news: Flag,
}

pub struct RingThread {
    /// Of this turn.
    pub orders: Vec<(Place, Order)>,
    shared: Arc<Shared>,
    /// Swapped with the mailbox's, so that the lock is held only for a moment.
    spare: Heard,
    thread: JoinHandle<Group>,
}

impl RingThread {
    pub fn spawn(doorbell: Arc<Doorbell>, mask: u64, patience: Duration) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let its = shared.clone();
        let thread = thread::Builder::new()
            .name("rings".into())
            .spawn(move || serve(&its, &doorbell, mask, patience))?;
        Ok(Self { orders: Vec::new(), shared, spare: Heard::default(), thread })
    }

    pub fn send_orders(&mut self) {
        if !self.orders.is_empty() {
            match &mut self.shared.mailbox.lock().orders {
                waiting if waiting.is_empty() => mem::swap(waiting, &mut self.orders),
                waiting => waiting.append(&mut self.orders),
            }
            self.shared.has_orders.0.store(true, Relaxed);
        }
    }

    pub fn has_news(&self) -> bool {
        self.shared.has_news.0.load(Relaxed)
    }

    pub fn collect(&mut self, heard: &mut Heard) {
        assert!(!self.thread.is_finished(), "a ring thread has panicked");
        let mut mailbox = self.shared.mailbox.lock();
        mailbox.sleeper = None;
        self.shared.has_news.0.store(false, Relaxed);
        mem::swap(&mut mailbox.heard, &mut self.spare);
        drop(mailbox);
        heard.append(&mut self.spare);
    }

    /// False if there is something to collect. Otherwise the loop is woken when there is.
    pub fn may_sleep(&self, waker: &Waker) -> bool {
        let mut mailbox = self.shared.mailbox.lock();
        mailbox.sleeper = Some(waker.clone());
        mailbox.heard.is_empty()
    }

    /// It ends once it has obeyed every order.
    pub fn close(&mut self) {
        self.send_orders();
        self.shared.mailbox.lock().is_closed = true;
    }

    /// Waits for that, and gives its rings and all that it has heard to `heir`.
    pub fn join(self, heir: &mut Group) {
        let mut group = self.thread.join().expect("a ring thread has panicked");
        heir.heard.append(&mut self.shared.mailbox.lock().heard);
        group.take_rings().for_each(|(place, ring)| heir.obey(place, Order::Add(ring)));
    }
}

fn serve(
    Shared { mailbox, has_orders, has_news }: &Shared,
    doorbell: &Doorbell,
    mask: u64,
    patience: Duration,
) -> Group {
    let (mut group, mut orders, mut nap) = (Group::default(), Vec::new(), NAP);
    loop {
        has_orders.0.store(false, Relaxed);
        let (is_closed, has_room) = {
            let mut mailbox = mailbox.lock();
            mem::swap(&mut mailbox.orders, &mut orders);
            (mailbox.is_closed, mailbox.heard.bytes < MOST_UNTAKEN_BYTES)
        };
        let (had_orders, bytes_before) = (!orders.is_empty(), group.heard.bytes);
        orders.drain(..).for_each(|(place, order)| group.obey(place, order));
        group.flush();
        if has_room {
            group.read(doorbell, mask);
        }
        let has_worked = had_orders || group.heard.bytes > bytes_before;
        if !group.heard.is_empty() {
            let mut mailbox = mailbox.lock();
            mailbox.heard.append(&mut group.heard);
            has_news.0.store(true, Relaxed);
            let sleeper = mailbox.sleeper.take();
            drop(mailbox);
            sleeper.into_iter().for_each(Waker::wake);
        }
        let has_more =
            || has_orders.0.load(Relaxed) || has_room && doorbell.has_callers(group.places(), mask);
        if is_closed {
            return group;
        } else if has_worked {
            nap = NAP;
        } else if nap > NAP || !spin(patience, has_more) {
            thread::sleep(nap);
            nap = LONGEST_NAP.min(nap + NAP);
        }
    }
}

/// False if the time ran out.
pub fn spin(patience: Duration, is_over: impl Fn() -> bool) -> bool {
    let end = Instant::now() + patience;
    while Instant::now() < end {
        if is_over() {
            return true;
        }
        std::hint::spin_loop();
    }
    false
}
