//! A large value that arrives in pieces, on a node.

use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::Duration;

use hopstep_protocol::spool::Spool;
use hopstep_protocol::{Mint, PeerId, WorkerId};
use hopstep_ring::{FileName, Files};

const PIECE_BYTES: usize = 1 << 20;
const TOTAL_BYTES: usize = 32 * PIECE_BYTES;

fn memory_files() -> usize {
    let targets =
        std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| it.ok()?.path().read_link().ok());
    targets.filter(|it| it.to_string_lossy().contains("hopstep-value")).count()
}

fn eventually(mut is_so: impl FnMut() -> bool) {
    for _ in 0..30_000 {
        if is_so() {
            return;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    panic!("it never came about");
}

fn spool_of(pieces: u8) -> Spool {
    let mut spool = Spool::for_value();
    (0..pieces).for_each(|it| spool.append(&vec![it; PIECE_BYTES], TOTAL_BYTES..TOTAL_BYTES + 1).unwrap());
    spool
}

#[test]
fn it_is_put_together_in_the_file_that_workers_map_and_counts_as_it_comes() {
    let mut files = Files::new(std::env::temp_dir(), 0, true);
    let (in_files, id) = (files.in_files(), Mint::new(PeerId::guest(1), WorkerId::CLIENT).object());
    let held = || (memory_files(), in_files.load(Relaxed) as usize);

    let given_up = spool_of(3);
    assert_eq!(held(), (1, 3 * PIECE_BYTES));
    assert_eq!(given_up.copy(PIECE_BYTES - 1..PIECE_BYTES + 1).unwrap(), [0, 1][..]);
    drop((given_up, spool_of(32).into_bytes().unwrap()));
    assert_eq!(held(), (0, 0));

    for (budget, in_memory) in [(u64::MAX, (1, TOTAL_BYTES)), (0, (0, 0))] {
        files.budget = budget;
        let value = files.keep(id, spool_of(32).into_bytes().unwrap());
        assert_eq!(memory_files(), 1);
        let name = FileName::in_place_of(&files.name_for(&value).unwrap()).unwrap();
        assert!(name.map().unwrap().iter().step_by(PIECE_BYTES).copied().eq(0..32));
        let mut moved = None;
        eventually(|| {
            moved = files.written(Waker::noop()).pop().map(|it| it.to);
            moved.is_some()
        });
        drop(value);
        eventually(|| held() == in_memory);
        drop(moved);
        eventually(|| held() == (0, 0));
    }
}
