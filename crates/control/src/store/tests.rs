use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::*;
use crate::command::Types;

struct Fresh;

impl StoreBuilder<Types, Log, Machine, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, Log, Machine), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let store = Store::create(&folder.path().join("store"), 1).unwrap();
        Ok((folder, store.log, store.machine))
    }
}

#[tokio::test]
async fn the_store_passes_openrafts_suite() {
    Suite::test_all(Fresh).await.unwrap();
}

#[test]
fn a_later_format_is_refused_by_number() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("store");
    drop(Store::create(&path, 1).unwrap());
    let file = Database::open(path.join(LOG_FILE)).unwrap();
    let writing = file.begin_write().unwrap();
    writing.open_table(log::FACTS).unwrap().insert("format", &encode(&99_u32).unwrap()[..]).unwrap();
    writing.commit().unwrap();
    drop(file);
    let why = Store::open(&path).err().unwrap().to_string();
    assert_eq!(why, "it has format 99, and this release knows 1: upgrade hopstep");
}

#[test]
fn a_damaged_store_is_an_error_and_not_an_empty_one() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("store");
    drop(Store::create(&path, 1).unwrap());
    fs::write(path.join(STATE_FILE), [0xa5; 10_000]).unwrap();
    assert!(Store::open(&path).is_err());
}
