//! Workers' Python stacks. The node reads them from outside, so a task neither helps nor notices (journal/920).

mod crash;
mod reader;
mod sources;

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hopstep_protocol::stacks::Frame;
use hopstep_protocol::{Ticket, WorkerId};
use hopstep_runtime::StackOrder;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

pub use self::crash::frames_at_crash;
pub use self::reader::Target;
use self::reader::{Reader, Reading};
pub use self::sources::BUNDLE_READER;
use self::sources::Sources;
use crate::workers::Workers;

/// The longest that the node waits for a failing task's stack. A read can block, as on a page in swap.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// Beyond one such wait, they take one part in this many of the node's time. Past that, errors have no stack.
const TIME_SHARE: u32 = 20;
/// A shared worker's tasks often time out together, and one reading has them all.
const FRESH_FOR: Duration = Duration::from_millis(20);
/// So that the answer comes before the asker takes the node for silent.
const ORDER_WITHIN: Duration = Duration::from_secs(2);
const MAX_WAITING_JOBS: usize = 64;

type Job = Box<dyn FnOnce(&mut Reader) + Send>;

/// Its threads end when it is dropped.
pub struct StackReaders {
    /// Apart from the other, as the node waits for this one.
    for_failures: SyncSender<Job>,
    for_orders: SyncSender<Job>,
    filled: (UnboundedSender<StackOrder>, UnboundedReceiver<StackOrder>),
    /// When the waits so far will have been paid for.
    paid_at: Instant,
    latest: (Instant, Reading),
    newest_prepared: WorkerId,
}

fn spawn_reader() -> io::Result<SyncSender<Job>> {
    let (sender, jobs) = sync_channel::<Job>(MAX_WAITING_JOBS);
    let serve = move || {
        let mut reader = Reader::default();
        jobs.into_iter().for_each(|job| job(&mut reader));
    };
    std::thread::Builder::new().name("hopstep-stacks".into()).spawn(serve).map(|_| sender)
}

impl StackReaders {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            for_failures: spawn_reader()?,
            for_orders: spawn_reader()?,
            filled: unbounded_channel(),
            paid_at: Instant::now(),
            latest: (Instant::now(), Reading::default()),
            newest_prepared: WorkerId::CLIENT,
        })
    }

    /// For a worker whose task may time out. The first read of a fork server's workers is too slow to wait for.
    pub fn prepare(&mut self, worker: WorkerId, workers: &Workers) {
        if worker > self.newest_prepared
            && let Some(pid) = workers.pid(worker)
        {
            self.newest_prepared = worker;
            let _ = self.for_failures.try_send(Box::new(move |reader| reader.prepare(pid)));
        }
    }

    /// For an attempt that is about to be ended.
    pub fn read_now(&mut self, target: Target, ticket: Ticket) -> Option<Vec<Frame>> {
        let began = Instant::now();
        if began > self.latest.0 + FRESH_FOR || !self.latest.1.contains_key(&ticket) {
            if self.paid_at > began + LONGEST_WAIT * TIME_SHARE {
                return None;
            }
            let (sender, answer) = sync_channel(1);
            self.for_failures
                .try_send(Box::new(move |reader| _ = sender.send(reader.read(&target, false))))
                .ok()?;
            let reading = answer.recv_timeout(LONGEST_WAIT);
            self.paid_at = self.paid_at.max(began) + began.elapsed().min(LONGEST_WAIT) * TIME_SHARE;
            tracing::debug!("waited {:?} for a failing task's stack", began.elapsed());
            self.latest = (Instant::now(), reading.ok()?.ok()?);
        }
        self.latest.1.remove(&ticket).map(|stack| stack.frames)
    }

    /// `poll_filled` gives it back. With too many waiting it is dropped, and its asker gets no answer.
    pub fn order(&self, mut order: StackOrder, targets: FxHashMap<WorkerId, Target>) {
        let (filled, deadline) = (self.filled.0.clone(), Instant::now() + ORDER_WITHIN);
        let _ = self.for_orders.try_send(Box::new(move |reader| {
            let (mut readings, wants_parameters) = (FxHashMap::default(), order.wants_parameters());
            for (row, (worker, ticket)) in order.stacks.rows.iter_mut().zip(&order.attempts) {
                let reading = readings.entry(*worker).or_insert_with(|| match targets.get(worker) {
                    _ if Instant::now() > deadline => Err("its node had no time to read it".into()),
                    // Reading variables fails more often, and the frames matter more.
                    Some(target) if wants_parameters => {
                        reader.read(target, true).or_else(|_| reader.read(target, false))
                    }
                    Some(target) => reader.read(target, false),
                    None => Ok(Reading::default()),
                });
                row.stack = match reading {
                    Ok(stacks) => stacks.remove(ticket).ok_or_else(|| "it has just ended".into()),
                    Err(why) => Err(why.clone()),
                };
            }
            let mut sources = Sources::default();
            for (row, code) in order.stacks.rows.iter_mut().zip(&order.code).filter(|_| !wants_parameters) {
                if let (Ok(stack), Some(code)) = (&mut row.stack, code) {
                    sources.fill(stack, code);
                }
            }
            let _ = filled.send(order);
        }));
    }

    pub fn poll_filled(&mut self, context: &mut Context) -> Poll<Option<StackOrder>> {
        self.filled.1.poll_recv(context)
    }
}

/// A worker is run by `python -m`.
fn is_runpy(frame: &Frame) -> bool {
    frame.file == "<frozen runpy>" || frame.file.ends_with("/runpy.py")
}

/// Leaves out the frames by which a worker comes to call a task.
fn without_worker(mut frames: Vec<Frame>) -> Vec<Frame> {
    let is_ours = |file: &str| file.rsplit_once("/hopstep/").is_some_and(|(_, rest)| rest.starts_with('_'));
    while frames.pop_if(|frame| is_runpy(frame) || is_ours(&frame.file)).is_some() {}
    frames
}
