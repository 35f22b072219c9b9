//! A worker's exit handler leaves the removal of tasks' files to the client, which may yet read them.
//!
//! See journal/1858-clean-ups-wait-for-the-client.md.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use crate::imported;

const LIST: &str = "hopstep-clean-ups";

/// In a client, with its pid. Workers append a path and its version, each ended by a zero.
static HANDED_OVER: Mutex<Option<(u32, File)>> = Mutex::new(None);
/// In a worker. A folder comes just before what it holds.
static PUT_OFF: Mutex<BTreeMap<PathBuf, String>> = Mutex::new(BTreeMap::new());
static HAS_PUT_OFF: AtomicBool = AtomicBool::new(false);

/// A file that has been written since the handler's call is not the one that it meant.
fn version(path: &Path) -> io::Result<String> {
    let it = fs::symlink_metadata(path)?;
    Ok(format!("{} {:?}", it.ino(), it.is_file().then(|| (it.len(), it.mtime(), it.mtime_nsec()))))
}

fn remove(path: &Path, meant: &[u8]) {
    if version(path).is_ok_and(|it| it.as_bytes() == meant) {
        _ = fs::remove_file(path).or_else(|_| fs::remove_dir(path));
    }
}

/// In a client, before a launch.
pub fn expect() -> io::Result<()> {
    let (mut list, pid) = (HANDED_OVER.lock(), std::process::id());
    if list.is_none() {
        *list = Some((
            pid,
            memfd_create(format!("{LIST}-{pid}"), MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?.into(),
        ));
    }
    Ok(())
}

/// As the client exits. A worker that finds the list sealed removes its files itself.
#[pyfunction]
pub fn finish() {
    let list = HANDED_OVER.lock();
    let Some((_, file)) = list.as_ref().filter(|it| it.0 == std::process::id()) else { return };
    let (mut file, mut bytes) = (file, Vec::new());
    if fcntl_add_seals(file, SealFlags::WRITE).is_ok() && file.read_to_end(&mut bytes).is_ok() {
        let mut fields = bytes.split(|it| *it == 0);
        while let (Some(path), Some(meant)) = (fields.next(), fields.next()) {
            remove(OsStr::from_bytes(path).as_ref(), meant);
        }
    }
}

/// False for a folder in which no removal has been put off.
#[pyfunction]
pub fn put_off_removal(path: PathBuf) -> io::Result<bool> {
    let (meant, mut all) = (version(&path)?, PUT_OFF.lock());
    let waits = path.is_file() || all.range(path.clone()..).next().is_some_and(|it| it.0.starts_with(&path));
    all.extend(waits.then_some((path, meant)));
    HAS_PUT_OFF.store(true, Relaxed);
    Ok(waits)
}

#[pyfunction]
pub fn hand_over_removals(client: u32) {
    let all = std::mem::take(&mut *PUT_OFF.lock());
    let name = format!("/memfd:{LIST}-{client} (deleted)");
    let hand_over = || {
        let mut links = fs::read_dir(format!("/proc/{client}/fd"))?.flatten().map(|it| it.path());
        let list = links.find(|it| fs::read_link(it).is_ok_and(|it| it == Path::new(&name)));
        let fields = all
            .iter()
            .rev()
            .flat_map(|(path, it)| [path.as_os_str().as_bytes(), b"\0", it.as_bytes(), b"\0"]);
        let mut list = File::options().append(true).open(list.ok_or(io::ErrorKind::NotFound)?)?;
        list.write_all(&Vec::from_iter(fields).concat())
    };
    if !all.is_empty() && hand_over().is_err() {
        all.iter().rev().for_each(|(path, it)| remove(path, it.as_bytes()));
    }
}

/// Whether a handler may find by this audited call that a file is still there.
pub fn may_show(event: &[u8]) -> bool {
    HAS_PUT_OFF.load(Relaxed)
        && !matches!(event, b"os.remove" | b"os.rmdir" | b"shutil.rmtree")
        && ["open", "os.", "shutil.", "sqlite3.", "subprocess."]
            .iter()
            .any(|it| event.starts_with(it.as_bytes()))
}

/// A handler that goes on to use such a path, or runs a command, relies on the removal.
pub fn catch_up(event: &[u8], args: &Bound<'_, PyAny>) -> PyResult<()> {
    let (decode, real) =
        (imported!(args.py(), "os", "fsdecode")?, imported!(args.py(), "os.path", "realpath")?);
    let path = |it: Bound<'_, PyAny>| match it.extract::<u32>() {
        Ok(number) => fs::read_link(format!("/proc/self/fd/{number}")).ok(),
        Err(_) if it.is_none() => std::env::current_dir().ok(),
        Err(_) => real.call1((decode.call1((it,)).ok()?,)).ok()?.extract().ok(),
    };
    let mut used = Vec::from_iter(args.try_iter()?.take(2).flatten().filter_map(path));
    used.extend(matches!(event, b"os.system" | b"subprocess.Popen").then(|| "/".into()));
    let mut all = PUT_OFF.lock();
    for path in &used {
        let top = path.ancestors().filter(|it| all.contains_key(*it)).last().unwrap_or(path);
        let below = all.range(top.to_owned()..).map(|it| it.0.clone()).take_while(|it| it.starts_with(top));
        for path in Vec::from_iter(below).iter().rev() {
            remove(path, all.remove(path).unwrap_or_default().as_bytes());
        }
    }
    Ok(())
}
