//! Both ends of a link, on threads. The fork server is tested on real nodes, in `tests/cluster`.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::thread;

use bytes::Bytes;
use hopstep_protocol::worker::{FromWorker, OfferCell, ToWorker};
use hopstep_protocol::{Blob, BlobId, Ticket};
use hopstep_ring::{Doorbell, NodeEnd, Urgency, WorkerEnd};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const PLACE: usize = 70;
const PLACES: usize = PLACE + 1;

fn callers(doorbell: &Doorbell) -> Vec<usize> {
    let mut callers = Vec::new();
    doorbell.note_awake();
    doorbell.take_callers(PLACES, u64::MAX, &mut callers);
    callers
}

fn link() -> (Doorbell, NodeEnd, WorkerEnd) {
    let doorbell = Doorbell::new().unwrap();
    let (node, descriptors) = NodeEnd::new(&doorbell, PLACE).unwrap();
    (doorbell, node, WorkerEnd::open(descriptors).unwrap())
}

/// Whether the doorbell rings within `seconds`. This resets it.
fn rings_within(doorbell: &Doorbell, seconds: i64) -> bool {
    // SAFETY: `doorbell` keeps the descriptor open for the whole call.
    let fd = unsafe { BorrowedFd::borrow_raw(doorbell.as_raw_fd()) };
    poll(&mut [PollFd::new(&fd, PollFlags::IN)], Some(&Timespec { tv_sec: seconds, tv_nsec: 0 })).unwrap();
    rustix::io::read(fd, &mut [0; 8]).is_ok()
}

fn next_message(node: &mut NodeEnd) -> Option<FromWorker> {
    let mut next = None;
    node.next_message(|message| next = Some(message)).unwrap();
    next
}

/// Turns as a node does until a message comes. A lost wake-up fails the test.
fn receive(doorbell: &Doorbell, node: &mut NodeEnd) -> FromWorker {
    loop {
        if callers(doorbell) == [PLACE] {
            node.fill().unwrap();
        }
        node.flush().unwrap();
        if let Some(message) = next_message(node) {
            return message;
        }
        assert!(
            !doorbell.may_sleep(PLACES, Urgency::Soon) || rings_within(doorbell, 60),
            "the node was never woken"
        );
    }
}

fn blob(size: usize) -> Blob {
    let bytes: Bytes = (0..size).map(|index| (index % 251) as u8).collect();
    Blob { id: BlobId::of(&bytes), functions: Vec::new(), bytes }
}

#[test]
fn messages_of_any_size_come_back_in_order_with_no_lost_wake_up() {
    let (doorbell, mut node, WorkerEnd { mut sender, mut receiver, signals, .. }) = link();
    let sizes: Vec<usize> = (0..5_000).map(|n| n % 700).chain([262_100, 262_144, 5 << 20, 0]).collect();
    let count = sizes.len();
    let echo = thread::spawn(move || {
        let mut echoed = 0;
        while echoed < count {
            let seen = signals.rings();
            match receiver.try_recv().unwrap() {
                Some(ToWorker::Functions(blob)) => {
                    sender.send(&FromWorker::Define(blob)).unwrap();
                    signals.call_node(Urgency::Now);
                    echoed += 1;
                }
                Some(other) => panic!("{other:?}"),
                None => _ = signals.wait(seen, None),
            }
        }
    });
    for size in sizes {
        node.tell(ToWorker::Functions(blob(size)));
        assert!(matches!(receive(&doorbell, &mut node), FromWorker::Define(back) if back == blob(size)));
    }
    echo.join().unwrap();
}

#[test]
fn a_full_ring_wakes_the_thread_on_the_urgent_doorbell() {
    let (doorbell, mut node, WorkerEnd { mut sender, mut receiver, signals, .. }) = link();
    let control = thread::spawn(move || {
        while receiver.try_recv().unwrap().is_none() {
            signals.wait_urgent(None);
        }
        sender.send(&FromWorker::Nodes(7)).unwrap();
        signals.call_node(Urgency::Now);
    });
    node.tell(ToWorker::Functions(blob(3 << 20)));
    assert!(matches!(receive(&doorbell, &mut node), FromWorker::Nodes(7)));
    control.join().unwrap();
}

#[test]
fn the_doorbell_rings_only_for_a_sleeping_node() {
    let (doorbell, _node, worker) = link();
    worker.signals.call_node(Urgency::Now);
    assert!(!rings_within(&doorbell, 0) && !doorbell.may_sleep(PLACES, Urgency::Soon));
    assert_eq!(callers(&doorbell), []);
    assert!(doorbell.may_sleep(PLACES, Urgency::Soon));
    worker.signals.call_node(Urgency::Now);
    assert!(rings_within(&doorbell, 0));
    worker.signals.call_node(Urgency::Now);
    assert!(!rings_within(&doorbell, 0));
}

#[test]
fn what_a_worker_wrote_outlives_it() {
    let (_doorbell, mut node, mut worker) = link();
    worker.sender.send(&FromWorker::Started(Ticket(9))).unwrap();
    worker.signals.set_running(Some(Ticket(9)));
    drop(worker);
    node.fill().unwrap();
    assert!(matches!(next_message(&mut node), Some(FromWorker::Started(Ticket(9)))));
    assert_eq!(node.view().running(), Some(Ticket(9)));
}

#[test]
fn exactly_one_side_wins_each_cell() {
    let (_doorbell, node, WorkerEnd { signals, .. }) = link();
    for round in 0..200 {
        let cells = || (0..64).map(|index| OfferCell::new(round + 2, index));
        cells().for_each(|cell| node.view().fill_cell(cell));
        assert!(!signals.claim(OfferCell::new(round + 1, 0)), "a stale offer won a seat");
        let (claimed, taken) = thread::scope(|scope| {
            let worker = scope.spawn(|| cells().map(|cell| signals.claim(cell)).collect());
            let taken: Vec<bool> = cells().map(|cell| node.view().take_back(cell)).collect();
            let claimed: Vec<bool> = worker.join().unwrap();
            (claimed, taken)
        });
        assert!(claimed.iter().zip(&taken).all(|(claimed, taken)| claimed != taken));
    }
}

#[test]
fn a_lazy_write_wakes_only_a_node_that_would_not_look_by_itself() {
    let (doorbell, _node, mut worker) = link();
    assert!(doorbell.may_sleep(PLACES, Urgency::Prompt));
    worker.sender.send(&FromWorker::Nodes(1)).unwrap();
    worker.signals.call_node(Urgency::Soon);
    assert!(!rings_within(&doorbell, 0) && !doorbell.may_sleep(PLACES, Urgency::Soon));
    assert_eq!(callers(&doorbell), [PLACE]);
    assert!(doorbell.may_sleep(PLACES, Urgency::Soon));
    worker.signals.call_node(Urgency::Soon);
    assert!(rings_within(&doorbell, 0));
}
