//! The thread that answers held calls. It starts before the filter, and so has none.
//!
//! Its descriptors are its own: the confined code cannot close them, and closing one drops none of that code's locks.
//! It must start no thread and run no other crate's callback, as those would be unconfined.

use std::fs::File;
use std::mem::{MaybeUninit, zeroed};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::{Arc, mpsc};
use std::{io, ptr, thread};

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

use crate::caller::Caller;
use crate::calls::Request;
use crate::effects::{self, Effect, Unallowed, Verdicts};
use crate::files::Files;
use crate::layer::Layer;
use crate::{check, fail, filter};

/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`: the caller and the supervisor take turns on one core.
const TAKE_TURNS: libc::c_ulong = 1;

pub enum Answer {
    /// The kernel makes the call.
    Passes,
    Returns(i64),
    /// The call gives a descriptor for this file. With the flags of its open.
    Opens(File, i32),
    /// The same, for a file that has just entered the layer. Each of these descriptors of the real one gets the file beside it.
    Replaces(File, i32, Vec<(i32, File, i32)>),
    /// It passes once each of these effects is allowed.
    Needs(Vec<String>),
}

struct Supervisor {
    listener: RawFd,
    files: Files,
    /// The calls that wait for a verdict.
    held: Vec<libc::seccomp_notif>,
    effects: mpsc::Sender<Effect>,
    verdicts: Arc<Verdicts>,
}

pub fn start(owner: u64, run: u64) -> io::Result<mpsc::Receiver<Effect>> {
    let ((effects, asked), (sender, answered)) = (mpsc::channel(), mpsc::channel());
    let ((give_listener, listener), (report, readiness)) = (mpsc::channel(), mpsc::channel());
    let verdicts = Arc::new(Verdicts { sender, bell: eventfd(0, EventfdFlags::CLOEXEC)? });
    let (announce, has_begun) = mpsc::channel();
    let serve = move || {
        _ = announce.send(());
        let Ok(listener) = listener.recv() else { return };
        // It is never dropped, as the number of its bell is in both tables.
        std::mem::forget(verdicts.clone());
        match keep_only([listener, verdicts.bell.as_raw_fd()]).and_then(|()| Layer::open(owner, run)) {
            Ok(layer) => {
                let (files, held) = (Files::new(layer), Vec::new());
                _ = report.send(Ok(()));
                Supervisor { listener, files, held, effects, verdicts }.run(&answered)
            }
            Err(error) => _ = report.send(Err(error)),
        }
    };
    without_signals(|| thread::Builder::new().name("hopstep-confine".into()).spawn(serve))?;
    // A thread's start takes the C library's locks, which a held call's thread may have.
    has_begun.recv().map_err(io::Error::other)?;
    let listener = filter::install()?;
    give_listener.send(listener.as_raw_fd()).map_err(io::Error::other)?;
    readiness.recv().map_err(io::Error::other)??;
    drop(listener);
    // Each part of an answer has to work: reading the caller's memory, and handing it a descriptor.
    File::options().write(true).open("/dev/null")?;
    Ok(asked)
}

/// A handler must not run unconfined.
fn without_signals<T>(spawn: impl FnOnce() -> T) -> T {
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: `sigfillset` and the first `pthread_sigmask` each fill the set that is read afterwards.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
        let spawned = spawn();
        libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), ptr::null_mut());
        spawned
    }
}

/// Gives this thread a table of descriptors of its own, with only these and the standard ones.
fn keep_only(mut kept: [RawFd; 2]) -> io::Result<()> {
    kept.sort_unstable();
    let gaps = [(kept[1] + 1, RawFd::MAX), (kept[0] + 1, kept[1] - 1), (3, kept[0] - 1)];
    for (first, last) in gaps.into_iter().filter(|(first, last)| first <= last) {
        // SAFETY: the other threads keep the old table, and this one uses none of the descriptors that it closes.
        check(unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) })?;
    }
    Ok(())
}

impl Supervisor {
    fn run(mut self, verdicts: &mpsc::Receiver<(u64, Result<String, i32>)>) {
        // SAFETY: it takes a number. Before Linux 6.6 it fails, and each answer takes longer.
        unsafe { libc::ioctl(self.listener, libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, TAKE_TURNS) };
        // SAFETY: nothing closes it.
        let (listener, shared) = (unsafe { BorrowedFd::borrow_raw(self.listener) }, self.verdicts.clone());
        loop {
            let mut watched =
                [PollFd::new(&listener, PollFlags::IN), PollFd::new(&shared.bell, PollFlags::IN)];
            if poll(&mut watched, None).is_err() {
                continue;
            }
            if !watched[1].revents().is_empty() {
                _ = rustix::io::read(&shared.bell, &mut [0; 8]);
                verdicts.try_iter().for_each(|(call, allowed)| self.take_verdict(call, allowed));
            }
            if watched[0].revents().contains(PollFlags::HUP) {
                return;
            }
            // SAFETY: any bytes are a valid `seccomp_notif`.
            let mut call: libc::seccomp_notif = unsafe { zeroed() };
            let has_call = watched[0].revents().contains(PollFlags::IN);
            if has_call && self.request(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call).is_ok() {
                self.serve(call);
            }
        }
    }

    fn request<T>(&self, request: libc::Ioctl, value: &mut T) -> io::Result<()> {
        // SAFETY: each caller gives the struct that its request is for.
        check(unsafe { libc::ioctl(self.listener, request, ptr::from_mut(value)) }.into()).map(drop)
    }

    fn take_verdict(&mut self, id: u64, allowed: Result<String, i32>) {
        let Some(index) = self.held.iter().position(|it| it.id == id) else { return };
        let call = self.held.swap_remove(index);
        match allowed {
            Ok(what) => {
                self.files.layer.allowed.insert(effects::same_as(&what));
                self.serve(call);
            }
            Err(errno) => self.reply(id, 0, errno, 0),
        }
    }

    /// It fails only if the caller has gone.
    fn reply(&self, id: u64, val: i64, errno: i32, flags: u32) {
        let mut reply = libc::seccomp_notif_resp { id, val, error: -errno, flags };
        _ = self.request(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut reply);
    }

    fn serve(&mut self, call: libc::seccomp_notif) {
        let (id, caller) = (call.id, Caller(call.pid as i32));
        let answer = self.answer(caller, Request::of(call.data.nr as u32, call.data.args));
        let pass = |this: &Self| this.reply(id, 0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32);
        let sent = answer.and_then(|answer| {
            match answer {
                Answer::Passes => pass(self),
                Answer::Returns(value) => self.reply(id, value, 0, 0),
                Answer::Opens(file, flags) => self.give(id, &file, flags, None)?,
                Answer::Replaces(file, flags, readers) => {
                    for (descriptor, reader, flags) in readers {
                        self.give(id, &reader, flags, Some(descriptor))?;
                    }
                    self.give(id, &file, flags, None)?;
                }
                Answer::Needs(all) => {
                    let allowed = &self.files.layer.allowed;
                    match all.into_iter().find(|it| !allowed.contains(&effects::same_as(it))) {
                        None => pass(self),
                        Some(what) => self.hold(call, what),
                    }
                }
            }
            Ok(())
        });
        match sent.map_err(io::Error::downcast) {
            Ok(()) => {}
            Err(Ok(Unallowed(what))) => self.hold(call, what),
            Err(Err(error)) => self.reply(id, 0, error.raw_os_error().unwrap_or(libc::EIO), 0),
        }
    }

    /// Puts the file in place of one of the caller's descriptors, or else answers the call with a new one.
    fn give(&self, id: u64, file: &File, flags: i32, in_place_of: Option<i32>) -> io::Result<()> {
        let how = in_place_of.map_or(libc::SECCOMP_ADDFD_FLAG_SEND, |_| libc::SECCOMP_ADDFD_FLAG_SETFD);
        let mut gift = libc::seccomp_notif_addfd {
            id,
            flags: how as u32,
            srcfd: file.as_raw_fd() as u32,
            newfd: in_place_of.unwrap_or(0) as u32,
            newfd_flags: (flags & libc::O_CLOEXEC) as u32,
        };
        self.request(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut gift)
    }

    fn hold(&mut self, call: libc::seccomp_notif, what: String) {
        let (caller, [socket, address, length, ..]) = (Caller(call.pid as i32), call.data.args);
        let is_own = i64::from(call.data.nr) == libc::SYS_connect && caller.process() == Caller::root();
        let address =
            is_own.then(|| caller.read(address, length.min(effects::MOST_ADDRESS_BYTES)).ok()).flatten();
        let (thread, verdicts) = (caller.thread_of_root().0, self.verdicts.clone());
        let connect = address.map(|it| (socket as i32, it));
        self.held.push(call);
        let errno = libc::EPERM;
        _ = self.effects.send(Effect {
            what,
            thread,
            connect,
            errno,
            call: call.id,
            is_allowed: false,
            verdicts,
        });
    }

    fn answer(&mut self, caller: Caller, request: Request) -> io::Result<Answer> {
        let files = &mut self.files;
        let needs = |effect: Option<String>| Answer::Needs(Vec::from_iter(effect));
        match request {
            Request::Harmless | Request::Passes => Ok(Answer::Passes),
            Request::Fails(errno) => fail(errno),
            Request::Opens { name, flags, mode } => files.open(caller, name, flags, mode),
            Request::Looks(subject, look) => files.look(caller, subject, look),
            Request::Changes(subject, change) => files.change(caller, subject, change),
            Request::MakesFolder(name, mode) => files.make_folder(caller, name, mode),
            Request::MakesSymlink { target, name } => files.make_symlink(caller, target, name),
            Request::Links { from, to } => files.link(caller, from, to),
            Request::Removes { name, is_folder } => files.remove(caller, name, is_folder),
            Request::Moves { from, to, flags } => files.rename(caller, from, to, flags),
            Request::Lists { descriptor, out, size } => files.list(caller, descriptor, out, size),
            Request::Enters(subject) => files.enter(caller, subject),
            Request::AsksFolder { out, size } => files.tell_folder(caller, out, size),
            Request::Locks(descriptor) => files.lock(caller, descriptor),
            Request::Resizes(descriptor) => files.resize(caller, descriptor),
            Request::Connects { address, length } => {
                effects::of_connect(files, caller, address, length).map(needs)
            }
            Request::Binds { address, length } => effects::of_bind(caller, address, length).map(needs),
            Request::Sends { messages, count } => {
                effects::of_messages(files, caller, messages, count).map(Answer::Needs)
            }
            Request::Runs { program, arguments } => {
                effects::of_command(files, caller, program, arguments).map(needs)
            }
            Request::Touches(id) => touch(id),
            Request::TouchesByDescriptor(descriptor) => {
                match caller.field(&format!("fdinfo/{descriptor}"), "Pid:", 10) {
                    Some(id @ 1..) => touch(id as i32),
                    Some(_) => fail(libc::ESRCH),
                    None => fail(libc::EPERM),
                }
            }
        }
    }
}

/// 0 is the caller or its group, which the confined process or one below it leads.
fn touch(id: i32) -> io::Result<Answer> {
    match Caller(id.saturating_abs()) {
        target if id == 0 || id != -1 && target.is_confined() => Ok(Answer::Passes),
        target if target.proc("").exists() => fail(libc::EPERM),
        _ => fail(libc::ESRCH),
    }
}
