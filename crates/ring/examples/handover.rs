//! Times the hand-over between a node and a worker, through the rings and through a Unix socket.
//!
//! `cargo run --release -p hopstep-ring --example handover`. Each side is a thread. The worker answers each
//! message with one of its own, and in both designs each answer outlives it once sent.

use std::io::{BufReader, Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::{Duration, Instant};

use hopstep_protocol::worker::{FromWorker, ToWorker};
use hopstep_protocol::{Blob, BlobId, wire};
use hopstep_ring::{Doorbell, NodeEnd, Urgency, WorkerEnd};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::time::{ClockId, clock_gettime};

const MESSAGES: usize = 100_000;

fn blob() -> Blob {
    Blob { id: BlobId([0; 16]), functions: Vec::new(), bytes: vec![7; 200].into() }
}

fn work(time: Duration) {
    let start = Instant::now();
    while start.elapsed() < time {}
}

/// A function that sleeps until `source` has news, as the node's event loop does.
fn sleeper(source: &dyn AsRawFd) -> impl FnMut() + use<> {
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
    // SAFETY: `source` keeps the descriptor open for the whole call.
    let fd = unsafe { BorrowedFd::borrow_raw(source.as_raw_fd()) };
    epoll::add(&poller, fd, EventData::new_u64(0), EventFlags::IN | EventFlags::ET).unwrap();
    move || drop(epoll::wait(&poller, &mut [std::mem::MaybeUninit::uninit()], None))
}

fn through_rings(window: usize, task: Duration) {
    let doorbell = Doorbell::new().unwrap();
    let (mut node, descriptors) = NodeEnd::new(&doorbell, 0).unwrap();
    let WorkerEnd { mut sender, mut receiver, signals, .. } = WorkerEnd::open(descriptors).unwrap();
    let worker = thread::spawn(move || {
        for _ in 0..MESSAGES {
            let blob = loop {
                let seen = signals.rings();
                if let Some(ToWorker::Functions(blob)) = receiver.try_recv().unwrap() {
                    break blob;
                }
                signals.call_node(Urgency::Now);
                signals.wait(seen, None);
            };
            work(task);
            sender.send(&FromWorker::Define(blob)).unwrap();
        }
        signals.call_node(Urgency::Now);
    });
    let (mut sleep, message) = (sleeper(&doorbell), ToWorker::Functions(blob()));
    let (mut sent, mut answered) = (0, 0);
    while answered < MESSAGES {
        (sent..MESSAGES.min(answered + window)).for_each(|_| node.tell(message.clone()));
        sent = MESSAGES.min(answered + window);
        node.flush().unwrap();
        if doorbell.may_sleep(1, Urgency::Soon) {
            sleep();
        }
        doorbell.note_awake();
        doorbell.take_callers(1, u64::MAX, &mut Vec::new());
        node.fill().unwrap();
        while node.next_message(|_| answered += 1).unwrap() {}
    }
    worker.join().unwrap();
}

fn encoded(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(message, &mut bytes);
    bytes
}

fn through_a_socket(window: usize, task: Duration) {
    let (mut node, theirs) = UnixStream::pair().unwrap();
    let message = ToWorker::Functions(blob());
    // Every message here has one size, which spares the socket any framing.
    let size = encoded(&message).len();
    let worker = thread::spawn(move || {
        let (mut reader, mut frame) = (BufReader::with_capacity(1 << 16, &theirs), vec![0; size]);
        for _ in 0..MESSAGES {
            reader.read_exact(&mut frame).unwrap();
            let Some(Ok(ToWorker::Functions(blob))) = wire::decode(&frame).next() else { unreachable!() };
            work(task);
            (&theirs).write_all(&encoded(&FromWorker::Define(blob))).unwrap();
        }
    });
    node.set_nonblocking(true).unwrap();
    let (mut sleep, mut buffer, mut batch) = (sleeper(&node), vec![0; 1 << 16], Vec::new());
    let (mut sent, mut answered) = (0, 0);
    while answered < MESSAGES {
        batch.clear();
        (sent..MESSAGES.min(answered + window)).for_each(|_| wire::encode(&message, &mut batch));
        sent = MESSAGES.min(answered + window);
        if !batch.is_empty() {
            node.write_all(&batch).unwrap();
        }
        sleep();
        let length = node.read(&mut buffer).unwrap_or(0);
        answered += wire::decode::<FromWorker>(&buffer[..length]).count();
    }
    worker.join().unwrap();
}

fn main() {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    println!("in flight  task µs  design  wall µs  CPU µs, less the task");
    for (window, task_micros) in [(1, 0), (32, 0), (32, 10)] {
        let task = Duration::from_micros(task_micros);
        for (design, run) in [("rings", through_rings as fn(_, _)), ("socket", through_a_socket)] {
            let (start, cpu_before) = (Instant::now(), cpu());
            run(window, task);
            let each = |total: Duration| total.as_secs_f64() * 1e6 / MESSAGES as f64;
            let (wall, cost) = (each(start.elapsed()), each(cpu() - cpu_before) - task_micros as f64);
            println!("{window:9}  {task_micros:7}  {design:6}  {wall:7.2}  {cost:6.2}");
        }
    }
}
