//! The node's handle on its fork server: one process that forks, kills and reaps all of its workers.
//!
//! Only a parent can signal a pid and be sure whose it is, so kills go through the fork server too.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use hopstep_protocol::{WorkerId, wire};
use rustix::io::{Errno, FdFlags, fcntl_setfd, retry_on_intr};
use rustix::net::{
    AddressFamily, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, Shutdown, SocketFlags,
    SocketType, recv, sendmsg, shutdown, socketpair,
};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde::{Deserialize, Serialize};

use crate::Descriptors;

/// More than any request or report needs.
pub(crate) const PACKET_BYTES: usize = 512;
pub(crate) const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(4));
const STOP_WITHIN: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Comes with the worker's descriptors.
    Start(WorkerId),
    Kill(WorkerId),
    Import(String),
    /// Kills all that is below it.
    Clear,
    /// Comes with the file for descriptors 1 and 2.
    Output,
    /// Comes with the socket from `lend_values`.
    Lender,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    Started {
        worker: WorkerId,
        pid: i32,
    },
    /// It has been reaped, or could not be started. `how` is like "killed by SIGSEGV" or "exit code 3".
    Exited {
        worker: WorkerId,
        how: String,
    },
    /// One for each `import`, with its CPU time. An error says why the server is no longer safe to fork.
    Imported(Result<Duration, String>),
    /// Nothing is left below it.
    Cleared,
}

/// Only `stop` blocks. Dropping it ends the fork server, its workers and their subprocesses.
pub struct ForkServer {
    pid: Pid,
    /// Once it has been reaped. Its pid may then be another's.
    ending: Option<String>,
    socket: OwnedFd,
    /// Requests that did not fit in the socket. They are sent as reports come back.
    backlog: VecDeque<(Request, Vec<OwnedFd>)>,
}

/// A fork server with no workers, which outlasts an `exec` of its node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bequest {
    pid: i32,
    socket: RawFd,
}

impl ForkServer {
    /// Runs `command`, which must call [`serve`](crate::serve). Requests can be made at once.
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        let (socket, theirs) = socket_pair()?;
        let pid = Pid::from_child(&crate::cores::unconfined(|| command.stdin(theirs).spawn())?);
        Ok(Self { pid, ending: None, socket, backlog: VecDeque::new() })
    }

    /// Kills the workers of all these, and gives those that have then said so. No worker runs on after this.
    pub fn bequeath<T>(mut all: Vec<(Self, T)>) -> Vec<(Bequest, T)> {
        for (server, _) in &mut all {
            server.backlog.clear();
            server.request(Request::Clear, Vec::new());
        }
        let deadline = Instant::now() + STOP_WITHIN;
        let bequeath = |(mut server, label): (Self, T)| {
            if !server.awaits_clearing(deadline) || fcntl_setfd(&server.socket, FdFlags::empty()).is_err() {
                server.end();
                return None;
            }
            let bequest = Bequest { pid: server.pid.as_raw_pid(), socket: server.socket.as_raw_fd() };
            std::mem::forget(server);
            Some((bequest, label))
        };
        all.into_iter().filter_map(bequeath).collect()
    }

    /// False if it has not said so in time.
    fn awaits_clearing(&mut self, deadline: Instant) -> bool {
        loop {
            match self.next_report() {
                Ok(Report::Cleared) => return true,
                Ok(_) => {}
                Err(error) if error.kind() != io::ErrorKind::WouldBlock || Instant::now() >= deadline => {
                    return false;
                }
                Err(_) => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    /// # Safety
    ///
    /// This process must have made the bequest before its last `exec`, and must take it only once.
    pub unsafe fn inherit(bequest: Bequest) -> io::Result<Self> {
        // SAFETY: nothing in this image has opened or closed that descriptor.
        let socket = unsafe { OwnedFd::from_raw_fd(bequest.socket) };
        fcntl_setfd(&socket, FdFlags::CLOEXEC)?;
        let pid = Pid::from_raw(bequest.pid.max(0)).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { pid, ending: None, socket, backlog: VecDeque::new() })
    }

    pub fn pid(&self) -> u32 {
        self.pid.as_raw_pid().cast_unsigned()
    }

    fn request(&mut self, request: Request, passed: Vec<OwnedFd>) {
        self.backlog.push_back((request, passed));
        self.send_backlog();
    }

    /// For its descriptors 1 and 2, and those of later workers.
    pub fn set_output(&mut self, output: OwnedFd) {
        self.request(Request::Output, vec![output]);
    }

    /// Later workers get values' files from there.
    pub fn set_lender(&mut self, lender: OwnedFd) {
        self.request(Request::Lender, vec![lender]);
    }

    pub fn start(&mut self, worker: WorkerId, descriptors: Descriptors) {
        self.request(Request::Start(worker), descriptors.0.into());
    }

    pub fn kill(&mut self, worker: WorkerId) {
        self.request(Request::Kill(worker), Vec::new());
    }

    /// Later workers start with this module imported.
    pub fn import(&mut self, module: String) {
        self.request(Request::Import(module), Vec::new());
    }

    /// The next report. `WouldBlock` means none yet, and any other error that the fork server is dead.
    pub fn next_report(&mut self) -> io::Result<Report> {
        self.send_backlog();
        let mut packet = [0; PACKET_BYTES];
        let (length, _) = recv(&self.socket, &mut packet, RecvFlags::DONTWAIT)?;
        let report = wire::decode(&packet[..length]).next().ok_or(io::ErrorKind::UnexpectedEof)?;
        report.map_err(io::Error::other)
    }

    /// Ends and reaps the fork server, and says how it ended. No worker runs on after this.
    pub fn stop(&mut self) -> String {
        // It kills all that is below it when its socket ends.
        let _ = shutdown(&self.socket, Shutdown::Both);
        let deadline = Instant::now() + STOP_WITHIN;
        while self.reap(WaitOptions::NOHANG).is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        self.end();
        self.reap(WaitOptions::empty()).unwrap_or_default()
    }

    /// Its workers die with it.
    fn end(&self) {
        if self.ending.is_none() {
            let _ = kill_process(self.pid, Signal::KILL);
        }
    }

    /// Says how it ended, if it has.
    fn reap(&mut self, options: WaitOptions) -> Option<String> {
        if self.ending.is_none() {
            self.ending = match retry_on_intr(|| waitpid(Some(self.pid), options)) {
                Ok(ended) => ended.map(|(_, status)| describe(ExitStatus::from_raw(status.as_raw()))),
                Err(error) => Some(error.to_string()),
            };
        }
        self.ending.clone()
    }

    fn send_backlog(&mut self) {
        while let Some((request, passed)) = self.backlog.front() {
            match send_request(&self.socket, request, passed) {
                Ok(()) => drop(self.backlog.pop_front()),
                Err(Errno::AGAIN) => return,
                // The request is lost, so end the fork server: that accounts for every worker.
                Err(_) => return self.end(),
            }
        }
    }
}

impl AsRawFd for ForkServer {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl Drop for ForkServer {
    fn drop(&mut self) {
        self.stop();
    }
}

pub(crate) fn socket_pair() -> Result<(OwnedFd, OwnedFd), Errno> {
    socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
}

pub(crate) fn send_request(socket: &OwnedFd, request: &Request, passed: &[OwnedFd]) -> Result<(), Errno> {
    let (packet, passed) = (wire::encode_one(request), Vec::from_iter(passed.iter().map(AsFd::as_fd)));
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    ancillary.push(SendAncillaryMessage::ScmRights(&passed));
    sendmsg(socket, &[IoSlice::new(&packet)], &mut ancillary, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)
        .map(drop)
}

pub(crate) fn describe(status: ExitStatus) -> String {
    match (status.code(), status.signal().and_then(signal_hook::low_level::signal_name)) {
        (Some(code), _) => format!("exit code {code}"),
        (None, Some(signal)) => format!("killed by {signal}"),
        (None, None) => status.to_string(),
    }
}
