//! A connect whose caller keeps Python's lock, as libpq's does, cannot stop. If it does not block, it seems to be under way.
//!
//! The caller gets one end of a pair in place of its socket, and soon waits for an answer without the lock. Only once the
//! effect is allowed is the real socket connected, and joined to the other end. See journal/3405-a-connect-that-keeps-the-lock.md.

use std::io;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use hopstep_confine::Effect;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

use crate::worker::ending::spawn_without_signals;

/// Dropping this closes the caller's connection.
pub struct Relay {
    near: UnixStream,
    real: OwnedFd,
    address: Vec<u8>,
}

impl Relay {
    /// If the effect is such a connect. Its call then returns as the effect is dropped.
    pub fn for_effect(effect: &mut Effect) -> Option<Self> {
        let (descriptor, address) = effect.connect.clone()?;
        // SAFETY: its caller is a thread of this process, and is held in a call on it.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        if !fcntl_getfl(socket).ok()?.contains(OFlags::NONBLOCK) || !is_stream(socket) {
            return None;
        }
        let (real, (near, callers)) = (socket.try_clone_to_owned().ok()?, UnixStream::pair().ok()?);
        callers.set_nonblocking(true).ok()?;
        // SAFETY: it takes numbers, and the old descriptor's user finds the new one.
        if unsafe { libc::dup3(callers.as_raw_fd(), descriptor, libc::O_CLOEXEC) } < 0 {
            return None;
        }
        effect.errno = libc::EINPROGRESS;
        Some(Self { near, real, address })
    }

    /// Returns once the server has closed the connection.
    pub fn run(self) -> io::Result<()> {
        let Self { near, real, address } = self;
        fcntl_setfl(&real, OFlags::empty())?;
        // SAFETY: the kernel reads that many bytes.
        if unsafe { libc::connect(real.as_raw_fd(), address.as_ptr().cast(), address.len() as _) } < 0 {
            return Err(io::Error::last_os_error());
        }
        // Only `read`, `write` and `shutdown` are used, which suit any family.
        let far = UnixStream::from(real);
        let (from, to) = (near.try_clone()?, far.try_clone()?);
        spawn_without_signals(move || pass_on(&from, &to))?;
        pass_on(&far, &near);
        Ok(())
    }
}

fn pass_on(mut from: &UnixStream, mut to: &UnixStream) {
    _ = io::copy(&mut from, &mut to);
    _ = to.shutdown(Shutdown::Write);
}

fn is_stream(socket: BorrowedFd) -> bool {
    let (mut kind, mut size) = (0, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel writes one `int`.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_TYPE,
            (&raw mut kind).cast(),
            &mut size,
        )
    };
    kind == libc::SOCK_STREAM
}
