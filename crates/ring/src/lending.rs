//! Gives workers what they need of other processes' `/proc`, where they may not look. See `hiding`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut, Read, Seek, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::path::Path;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;

use hopstep_protocol::wire;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};

use serde::{Deserialize, Serialize};

const REQUEST_BYTES: usize = 32;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(1));

/// Each comes with a socket, on which a file comes back.
#[derive(Serialize, Deserialize)]
enum Request {
    Value(u64),
    /// As `written_by` gives them.
    WrittenBy(i32),
}

/// In a node, by serial. No other file is ever lent.
static VALUES: Mutex<BTreeMap<u64, Weak<File>>> = Mutex::new(BTreeMap::new());
/// In a fork server and its workers. It is no lock, as a task may fork at any moment.
static LENDER: AtomicI32 = AtomicI32::new(-1);

pub(crate) fn offer(serial: u64, file: &Arc<File>) {
    VALUES.lock().insert(serial, Arc::downgrade(file));
}

pub(crate) fn withdraw(serial: u64) {
    VALUES.lock().remove(&serial);
}

/// In a node. It serves for as long as the process lives, whoever asks by this socket.
pub fn lend_values() -> io::Result<OwnedFd> {
    let (ours, theirs) = UnixDatagram::pair()?;
    thread::Builder::new().name("hopstep-lend".into()).spawn(move || {
        loop {
            // The asker sees its own socket close.
            let _ = answer(&ours);
        }
    })?;
    Ok(theirs.into())
}

fn answer(socket: &UnixDatagram) -> Option<()> {
    let (request, asker) = receive(socket).ok()?;
    let lent = match wire::decode_one(&request).ok()? {
        Request::Value(serial) => {
            let file = VALUES.lock().get(&serial)?.upgrade()?;
            // Opened anew, as a reader's lock must be its own.
            File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?
        }
        Request::WrittenBy(pid) => {
            let mut list = File::from(memfd_create("hopstep-paths", MemfdFlags::CLOEXEC).ok()?);
            list.write_all(&written_by(pid).ok()?).and_then(|()| list.rewind()).ok()?;
            list
        }
    };
    send(asker?, &[0], lent, SendFlags::DONTWAIT).ok()
}

/// The paths of the files that a live process has open for writing, each with a zero after it.
fn written_by(pid: i32) -> io::Result<Vec<u8>> {
    fs::metadata(format!("/proc/{pid}/cwd"))?;
    let links = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
    let written = links.filter(|link| link.metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0));
    let paths = written.flat_map(|link| fs::read_link(link.path()));
    Ok(paths.flat_map(|path| [path.as_os_str().as_bytes(), b"\0"].concat()).collect())
}

/// Whether a process has the file open for writing. It fails if that has ended, or the node may not look into it.
pub fn is_written_by(pid: i32, path: &Path) -> io::Result<bool> {
    let mut paths = Vec::new();
    match ask(&Request::WrittenBy(pid)) {
        Some(list) => _ = list?.read_to_end(&mut paths)?,
        None => paths = written_by(pid)?,
    }
    Ok(paths.split(|byte| *byte == 0).any(|it| it == path.as_os_str().as_bytes()))
}

pub(crate) fn borrow_from(lender: OwnedFd) {
    LENDER.store(lender.into_raw_fd(), Relaxed);
}

/// `None` in a process that opens the node's files itself.
pub(crate) fn borrow(serial: u64) -> Option<io::Result<File>> {
    ask(&Request::Value(serial))
}

fn ask(request: &Request) -> Option<io::Result<File>> {
    let lender = Some(LENDER.load(Relaxed)).filter(|it| *it >= 0)?;
    let ask = || {
        let (ours, theirs) = UnixStream::pair()?;
        // SAFETY: nothing closes it.
        let lender = unsafe { BorrowedFd::borrow_raw(lender) };
        send(lender, &wire::encode_one(request), theirs, SendFlags::empty())?;
        let file = receive(&ours)?.1.map(File::from);
        file.ok_or(io::Error::other("the node no longer has this value, or too many files are open"))
    };
    Some(ask())
}

fn send(socket: impl AsFd, bytes: &[u8], passed: impl AsFd, flags: SendFlags) -> io::Result<()> {
    let passed = [passed.as_fd()];
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    ancillary.push(SendAncillaryMessage::ScmRights(&passed));
    retry_on_intr(|| sendmsg(&socket, &[IoSlice::new(bytes)], &mut ancillary, flags | SendFlags::NOSIGNAL))?;
    Ok(())
}

fn receive(socket: impl AsFd) -> io::Result<(Vec<u8>, Option<OwnedFd>)> {
    let (mut bytes, mut space) = ([0; REQUEST_BYTES], [MaybeUninit::uninit(); ANCILLARY_BYTES]);
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let received = retry_on_intr(|| {
        recvmsg(&socket, &mut [IoSliceMut::new(&mut bytes)], &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    })?;
    let passed = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    Ok((bytes[..received.bytes].to_vec(), passed))
}
