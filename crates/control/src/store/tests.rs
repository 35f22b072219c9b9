mod flips;
mod listed;
mod pinned;

use std::collections::BTreeMap;

use bytes::Bytes;
use hopstep_protocol::saved::{JobRequest, SavedJob, SavedResult};
use hopstep_protocol::{BlobId, Call, Failure, Function, JobId, Member, Outcome, Payload, PeerId};
use openraft::StorageError;
use openraft::entry::RaftEntry;
use openraft::testing::log::{StoreBuilder, Suite};
use rand::prelude::*;
use redb::Database;
use tempfile::TempDir;

use super::*;
use crate::command::{Command, Effect, Entry, LogId, Request, StoreId, Types, Vote, Work, size_of};

const CLUSTER: Lineage = Lineage::first(1);

struct Fresh;

impl StoreBuilder<Types, Log, Machine, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, Log, Machine), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let store = Store::create(&folder.path().join("store"), CLUSTER).unwrap();
        Ok((folder, store.log, store.machine))
    }
}

#[tokio::test]
async fn the_store_passes_openrafts_suite() {
    Suite::test_all(Fresh).await.unwrap();
}

#[tokio::test]
async fn an_earlier_releases_log_is_a_copy_only_beside_a_later_releases_stamp() {
    for (format, has_stamp, seal) in
        [(2_u32, false, Seal::Whole), (2, true, Seal::Copied), (3, true, Seal::Whole)]
    {
        let folder = TempDir::new().unwrap();
        let path = folder.path().join("store");
        let store = Store::create(&path, CLUSTER).unwrap();
        store.seal(StoreId(1)).await.unwrap();
        store.mark("later").await.unwrap();
        drop(store);
        let file = Database::open(path.join(LOG_FILE)).unwrap();
        let writing = file.begin_write().unwrap();
        writing.open_table(log::FACTS).unwrap().insert("format", &encode(&format).unwrap()[..]).unwrap();
        writing.commit().unwrap();
        drop(file);
        let files = fs::read_dir(&path).unwrap().map(|it| it.unwrap().path());
        files.filter(|it| !has_stamp && it.extension().is_none()).for_each(|it| fs::remove_file(it).unwrap());
        // The second opening finds the new format.
        for _ in 0..2 {
            let store = Store::open(&path).unwrap().unwrap();
            assert_eq!(
                (store.seal_state(), store.may_be_restored().await.unwrap()),
                (seal, seal == Seal::Copied)
            );
        }
    }
}

#[tokio::test]
async fn a_seal_leaves_no_second_mark() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("store");
    let store = Store::create(&path, CLUSTER).unwrap();
    for name in ["mark-own", "mark-copied"] {
        fs::write(path.join(name), "").unwrap();
    }
    store.seal(StoreId(1)).await.unwrap();
    drop(store);
    assert_eq!(Store::open(&path).unwrap().unwrap().seal_state(), Seal::Whole);
}

#[test]
fn a_later_format_is_refused_by_number() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("store");
    drop(Store::create(&path, CLUSTER).unwrap());
    let file = Database::open(path.join(LOG_FILE)).unwrap();
    let writing = file.begin_write().unwrap();
    writing.open_table(log::FACTS).unwrap().insert("format", &encode(&99_u32).unwrap()[..]).unwrap();
    writing.commit().unwrap();
    drop(file);
    let why = Store::open(&path).err().unwrap().to_string();
    assert_eq!(why, "it has format 99, and this release knows 10: upgrade hopstep");
}

#[test]
fn a_damaged_store_is_an_error_and_not_an_empty_one() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("store");
    drop(Store::create(&path, CLUSTER).unwrap());
    fs::write(path.join(STATE_FILE), [0xa5; 10_000]).unwrap();
    assert!(Store::open(&path).is_err());
}

fn values_of(frozen: &Frozen) -> BTreeMap<u128, Bytes> {
    let mut cursor = Cursor::default();
    let chunks = std::iter::repeat_with(|| frozen.read(&mut cursor, 50).unwrap());
    let mut pieces: Chunk = chunks.take_while(|chunk| !chunk.is_empty()).flatten().collect();
    pieces.sort();
    let mut values = BTreeMap::<_, Vec<u8>>::new();
    for (key, piece) in pieces {
        values
            .entry(u128::from_be_bytes(key[1..17].try_into().unwrap()))
            .or_default()
            .extend_from_slice(&piece);
    }
    values.into_iter().map(|(key, value)| (key, decode(&value).unwrap())).collect()
}

#[test]
fn buffered_rows_behave_as_one_sorted_map() {
    const SUBTABLE: subtable::Subtable<Bytes> = subtable::Subtable::tagged(b't');
    let folder = TempDir::new().unwrap();
    let file = Database::create(folder.path().join("rows")).unwrap();
    let (mut rows, mut model) = (rows::Rows::open(&file).unwrap(), BTreeMap::new());
    let (mut random, mut flushing) = (StdRng::seed_from_u64(1), None);
    let mut backup: Option<(Frozen, BTreeMap<u128, Bytes>)> = None;
    for step in 0..20_000 {
        if step % 100 == 0
            && let Some((frozen, then)) = backup.replace((rows.freeze().unwrap(), model.clone()))
        {
            assert_eq!(values_of(&frozen), then);
        }
        let key = random.random_range(0..40);
        match random.random_range(0..20) {
            0 | 1 => match flushing.take() {
                None => {
                    let flush = rows.begin_flush();
                    flushing = Some((flush.write(&file).unwrap(), flush));
                }
                Some((written, flush)) => rows.end_flush(&flush, written),
            },
            2..10 => {
                // With its length, a value falls just short of whole pieces, fills them, or spills over.
                let pieces: usize = if random.random_bool(0.1) { random.random_range(1..4) } else { 0 };
                let value = Bytes::from(vec![
                    random.random();
                    (pieces * rows::PIECE_BYTES + random.random_range(0..9))
                        .saturating_sub(5)
                ]);
                SUBTABLE.put(&mut rows, key, &value).unwrap();
                model.insert(key, value);
            }
            _ => assert_eq!(
                SUBTABLE.remove(&mut rows, key).unwrap(),
                model.remove(&key).map_or(0, |it| size_of(&it))
            ),
        }
        let start = random.random_range(0..40);
        let expected = model.range(start..=start + 3).next().map(|(key, value)| (*key, value.clone()));
        assert_eq!(SUBTABLE.first_in(&rows, start, start + 3).unwrap(), expected);
    }
}

#[test]
fn a_late_batch_changes_nothing() {
    let folder = TempDir::new().unwrap();
    let (machine, mut index) = (Store::create(&folder.path().join("store"), CLUSTER).unwrap().machine, 0);
    let mut apply = |command| {
        index += 1;
        let entry = Entry::new_normal(LogId::new(Vote::new(1, 1).leader_id, index), command);
        machine.apply_all(vec![entry]).unwrap().remove(0)
    };
    let join = |peer: u64| {
        let (name, peer, address, data_dir) = (peer.to_string(), PeerId(peer), String::new(), String::new());
        Command::Join(Member {
            name,
            peer,
            incarnation: 0,
            address,
            slots: 1,
            pid: 0,
            data_dir,
            up: true,
            ..Member::default()
        })
    };
    let work = |asker, batch, request: &JobRequest| {
        let work = Work { asker: PeerId(asker), blobs: Vec::new(), requests: vec![Request::of(request)] };
        Command::Work { now_ms: 0, batch, work }
    };
    let (id, code) = (JobId::saved(b"nightly"), BlobId([7; 16]));
    let (function, args) =
        (Function { group: code, index: 0 }, Payload { bytes: "args".into(), refs: Vec::new() });
    let call = Call { task: id.0, code, function, args, deps: Vec::new(), options: Default::default() };
    let job = SavedJob {
        call,
        user: "ada".into(),
        blobs: Vec::new(),
        objects: Vec::new(),
        marker: None,
        naming: Default::default(),
    };
    let result = SavedResult { outcome: Outcome::Failed(Failure::Crashed, "".into()), objects: Vec::new() };
    let (save, finish) = (JobRequest::Save(job.into()), JobRequest::Finish(id, result));

    (1..=3).for_each(|peer| drop(apply(join(peer))));
    apply(Command::Evict(vec![PeerId(3)]));
    assert_eq!(apply(work(3, 1, &save)), [], "from a life that is over");
    assert_eq!(apply(work(1, 5, &save)), [Effect::Stored]);
    assert_eq!(apply(work(2, 1, &finish)), [Effect::Nothing], "from another than the owner");
    assert_eq!(apply(work(1, 4, &finish)), [], "from before the job");
    assert_eq!(apply(work(1, 6, &finish)), [Effect::Stored]);
}
