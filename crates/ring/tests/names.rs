//! A file's name leads to its own value, or to none.

use std::task::Waker;

use bytes::Bytes;
use hopstep_protocol::{Mint, PeerId, WorkerId};
use hopstep_ring::{FileName, Files};

const BYTES: usize = 300_000;

fn descriptors() -> Vec<String> {
    let all = std::fs::read_dir("/proc/self/fd").unwrap().map(|it| it.unwrap().path());
    let of_values = all.filter(|it| it.metadata().is_ok_and(|it| it.len() >= BYTES as u64 / 2));
    of_values.map(|it| it.display().to_string()).collect()
}

#[test]
fn a_freed_values_name_never_maps_a_later_value() {
    let mut files = Files::new(std::env::temp_dir(), 0, true);
    let id = Mint::new(PeerId::guest(1), WorkerId::CLIENT).object();
    let mut keep = |value: Vec<u8>, budget| {
        files.budget = budget;
        let value = files.keep(id, Bytes::from(value));
        let name = FileName::in_place_of(&files.name_for(&value).unwrap()).unwrap();
        while files.written(Waker::noop()).is_empty() {
            std::thread::yield_now();
        }
        (value, name)
    };
    let free = |value: Bytes| {
        drop(value);
        while !descriptors().is_empty() {
            std::thread::yield_now();
        }
    };
    for budget in [0, u64::MAX] {
        for later_bytes in [BYTES, BYTES - 1, BYTES + 1] {
            let (first, name) = keep(vec![1; BYTES], budget);
            assert_eq!(name.map().unwrap()[..], first[..]);
            // As a filesystem does that gives the inode's number to the next file.
            let (path, whole) = (descriptors().remove(0), std::fs::read(&descriptors()[0]).unwrap());
            if budget == 0 {
                std::fs::write(&path, vec![2; later_bytes]).unwrap();
                assert!(name.map().is_err());
            }
            free(first);
            // The longer one begins with all that the first file had.
            let (later, _) = keep(if later_bytes > BYTES { whole } else { vec![2; later_bytes] }, budget);
            assert!(name.map().is_err());
            free(later);
        }
    }
}
