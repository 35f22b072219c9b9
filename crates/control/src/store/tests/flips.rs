//! A store with one flipped bit opens with all that it had, or is found to be damaged.

use openraft::storage::RaftLogStorage;
use openraft::{RaftLogReader, RaftSnapshotBuilder};

use super::*;
use crate::store::log::Change;

/// redb's flags, its layout and its two commit slots.
const HEADER_BYTES: usize = 320;
const SAMPLED_BITS: usize = 500;
const FILES: [&str; 2] = [LOG_FILE, STATE_FILE];

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Closed,
    Killed,
    /// As 0.5.0 committed.
    KilledAfterTwoPhases,
}

/// Everything that the store holds.
async fn contents(mut store: Store) -> io::Result<String> {
    let entries = store.log.try_get_log_entries(..).await?;
    let state = (store.machine.applied(), &store.machine.roster().revoked);
    Ok(format!("{:?}", (store.cluster, store.log.vote(), entries, state)))
}

/// The files and the contents of a store in which each commit has added something.
async fn written(path: &Path, ending: Ending) -> ([Vec<u8>; 2], String) {
    let (mut store, vote) = (Store::create(path, CLUSTER).unwrap(), Vote::new(1, 1));
    store.log.save_vote(&vote).await.unwrap();
    for index in 0..8 {
        let name = index.to_string().repeat(1500);
        let entry = Entry::new_normal(LogId::new(vote.leader_id, index), Command::Revoke(name));
        store.log.write_all(vec![Change::Append(vec![entry.clone()])]).await.unwrap();
        store.machine.apply_all(vec![entry]).unwrap();
        store.machine.build_snapshot().await.unwrap();
    }
    if ending == Ending::KilledAfterTwoPhases {
        drop(store);
        tokio::task::yield_now().await;
        let file = Database::open(path.join(LOG_FILE)).unwrap();
        let mut writing = file.begin_write().unwrap();
        writing.set_two_phase_commit(true);
        writing
            .open_table(log::FACTS)
            .unwrap()
            .insert("vote", &encode(&Vote::new(2, 1)).unwrap()[..])
            .unwrap();
        writing.commit().unwrap();
        let files = FILES.map(|name| fs::read(path.join(name)).unwrap());
        drop(file);
        return (files, contents(Store::open(path).unwrap().unwrap()).await.unwrap());
    }
    let read = || FILES.map(|name| fs::read(path.join(name)).unwrap());
    let as_killed = read();
    let expected = contents(store).await.unwrap();
    // The task that wrote the log lets go of it.
    tokio::task::yield_now().await;
    assert!(read().iter().zip(&as_killed).all(|(closed, killed)| closed != killed));
    (if ending == Ending::Closed { read() } else { as_killed }, expected)
}

async fn flip_bits(file: usize, ending: Ending) {
    // In memory, as each opening syncs several times.
    let folder = TempDir::new_in("/dev/shm").unwrap();
    let path = folder.path().join("store");
    let (mut files, expected) = written(&path, ending).await;
    // Most of a file is pages that were never used.
    let used = (HEADER_BYTES * 8..files[file].len() * 8)
        .filter(|bit| files[file][bit / 512 * 64..][..64] != [0; 64]);
    let sample = used.sample(&mut StdRng::seed_from_u64(1), SAMPLED_BITS);
    let (mut wrong, mut damaged) = (Vec::new(), 0);
    for bit in (0..HEADER_BYTES * 8).chain(sample) {
        files[file][bit / 8] ^= 1 << (bit % 8);
        for (name, bytes) in FILES.iter().zip(&files) {
            fs::remove_file(path.join(name)).unwrap();
            fs::write(path.join(name), bytes).unwrap();
        }
        files[file][bit / 8] ^= 1 << (bit % 8);
        match Store::open(&path) {
            Ok(store) => {
                let is_whole = contents(store.unwrap()).await.is_ok_and(|found| found == expected);
                wrong.extend((!is_whole).then(|| (bit / 8, bit % 8, "it has changed".to_owned())));
            }
            Err(why) if why.get_ref().is_some_and(|why| why.is::<Damaged>()) => damaged += 1,
            Err(why) => wrong.push((bit / 8, bit % 8, why.to_string())),
        }
    }
    assert_eq!(wrong, [], "by byte and bit");
    assert!((100..HEADER_BYTES * 8 + SAMPLED_BITS - 100).contains(&damaged), "{damaged}");
}

#[tokio::test]
async fn in_a_closed_log() {
    flip_bits(0, Ending::Closed).await;
}

#[tokio::test]
async fn in_a_killed_nodes_log() {
    flip_bits(0, Ending::Killed).await;
}

#[tokio::test]
async fn in_the_log_of_a_killed_node_of_an_earlier_release() {
    flip_bits(0, Ending::KilledAfterTwoPhases).await;
}

#[tokio::test]
async fn in_a_closed_state() {
    flip_bits(1, Ending::Closed).await;
}

#[tokio::test]
async fn in_a_killed_nodes_state() {
    flip_bits(1, Ending::Killed).await;
}
