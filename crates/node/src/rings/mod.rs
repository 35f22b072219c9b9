//! Who reads and writes the workers' rings: the loop itself, or threads while the loop is too busy.
//!
//! Waking workers, and copying and coding their messages, are most of a loop's work, and need none of the runtime's
//! state. Either way each worker's messages keep their order. See journal/1100-one-node-on-many-cores.md.

mod group;
mod strain;
mod thread;

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use hopstep_ring::{Doorbell, Urgency};
use tracing::debug;

use self::group::Group;
pub use self::group::{Heard, Order, Place, Ring};
pub use self::strain::Strain;
use self::thread::RingThread;

/// How long a thread or the loop looks for work before it sleeps. Once it sleeps, a worker takes its core.
const SPIN: Duration = Duration::from_micros(200);

pub struct Rings {
    doorbell: Arc<Doorbell>,
    /// The loop's. It has no ring while there are threads.
    own: Group,
    threads: Vec<RingThread>,
    /// For how long the loop has spun in all.
    pub spun: Duration,
}

/// A node that has just one thread has no cores to spare for spinning.
fn patience(threads: usize) -> Duration {
    if threads > 1 { SPIN } else { Duration::ZERO }
}

fn thread_of(place: Place, threads: usize) -> usize {
    place % 64 % threads
}

impl Rings {
    pub fn new(doorbell: Arc<Doorbell>) -> Self {
        Self { doorbell, own: Group::default(), threads: Vec::new(), spun: Duration::ZERO }
    }

    pub fn threads(&self) -> usize {
        self.threads.len()
    }

    /// If the system has not that many threads to spare, the loop keeps the rings.
    pub fn set_threads(&mut self, count: usize) {
        if count == self.threads.len() {
            return;
        }
        self.end_threads();
        for index in 0..count {
            let mask =
                (0..64).filter(|place| thread_of(*place, count) == index).map(|place| 1 << place).sum();
            match RingThread::spawn(self.doorbell.clone(), mask, patience(count)) {
                Ok(thread) => self.threads.push(thread),
                Err(_) => return self.end_threads(),
            }
        }
        self.doorbell.note_awake();
        debug!("{count} threads serve the workers' rings");
        self.own.take_rings().for_each(|(place, ring)| self.order(place, Order::Add(ring)));
    }

    fn end_threads(&mut self) {
        self.threads.iter_mut().for_each(RingThread::close);
        self.threads.drain(..).for_each(|thread| thread.join(&mut self.own));
    }

    /// Follow with `flush`.
    #[inline]
    pub fn order(&mut self, place: Place, order: Order) {
        match self.threads.len() {
            0 => self.own.obey(place, order),
            count => self.threads[thread_of(place, count)].orders.push((place, order)),
        }
    }

    pub fn flush(&mut self) {
        self.own.flush();
        self.threads.iter_mut().for_each(RingThread::send_orders);
    }

    /// The caller takes out what it deals with.
    pub fn hear(&mut self) -> &mut Heard {
        if self.threads.is_empty() {
            self.doorbell.note_awake();
            self.own.read(&self.doorbell, u64::MAX);
        }
        self.threads.iter_mut().for_each(|thread| thread.collect(&mut self.own.heard));
        &mut self.own.heard
    }

    pub fn may_sleep(&mut self, waker: &Waker, woken_by: Urgency) -> bool {
        if !self.own.heard.is_empty() {
            return false;
        } else if self.threads.is_empty() {
            return self.own.may_sleep(&self.doorbell, woken_by);
        }
        let began = Instant::now();
        let has_news =
            thread::spin(patience(self.threads.len()), || self.threads.iter().any(RingThread::has_news));
        self.spun += began.elapsed().min(SPIN);
        !has_news && self.threads.iter().all(|thread| thread.may_sleep(waker))
    }
}

impl Drop for Rings {
    fn drop(&mut self) {
        self.end_threads();
    }
}
