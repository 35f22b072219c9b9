//! Hands values' files to workers that may not look into the node's `/proc`. See `hiding`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;

use parking_lot::Mutex;
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};

const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(1));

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
    let (serial, asker) = receive(socket).ok()?;
    let file = VALUES.lock().get(&serial)?.upgrade()?;
    // Opened anew, as a reader's lock must be its own.
    let opened = File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?;
    send(asker?, serial, opened, SendFlags::DONTWAIT).ok()
}

pub(crate) fn borrow_from(lender: OwnedFd) {
    LENDER.store(lender.into_raw_fd(), Relaxed);
}

/// `None` in a process that opens the node's files itself.
pub(crate) fn borrow(serial: u64) -> Option<io::Result<File>> {
    let lender = Some(LENDER.load(Relaxed)).filter(|it| *it >= 0)?;
    let ask = || {
        let (ours, theirs) = UnixStream::pair()?;
        // SAFETY: nothing closes it.
        send(unsafe { BorrowedFd::borrow_raw(lender) }, serial, theirs, SendFlags::empty())?;
        let file = receive(&ours)?.1.map(File::from);
        file.ok_or(io::Error::other("the node no longer has this value, or too many files are open"))
    };
    Some(ask())
}

fn send(socket: impl AsFd, serial: u64, passed: impl AsFd, flags: SendFlags) -> io::Result<()> {
    let (bytes, passed) = (serial.to_le_bytes(), [passed.as_fd()]);
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    ancillary.push(SendAncillaryMessage::ScmRights(&passed));
    retry_on_intr(|| sendmsg(&socket, &[IoSlice::new(&bytes)], &mut ancillary, flags | SendFlags::NOSIGNAL))?;
    Ok(())
}

fn receive(socket: impl AsFd) -> io::Result<(u64, Option<OwnedFd>)> {
    let (mut bytes, mut space) = ([0; 8], [MaybeUninit::uninit(); ANCILLARY_BYTES]);
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    retry_on_intr(|| {
        recvmsg(&socket, &mut [IoSliceMut::new(&mut bytes)], &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    })?;
    let passed = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    Ok((u64::from_le_bytes(bytes), passed))
}
