//! The node's handle on its fork server: one process that forks, kills and reaps all of its workers.
//!
//! Only a parent can signal a pid and be sure whose it is, so kills go through the fork server too.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use hopstep_protocol::{WorkerId, wire};
use rustix::io::Errno;
use rustix::net::{
    AddressFamily, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, Shutdown, SocketFlags,
    SocketType, recv, sendmsg, shutdown, socketpair,
};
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
    /// One for each `import`. An error says why the server is no longer safe to fork.
    Imported(Result<(), String>),
}

/// Only `stop` blocks. Dropping it ends the fork server, its workers and their subprocesses.
pub struct ForkServer {
    process: Child,
    socket: OwnedFd,
    /// Requests that did not fit in the socket. They are sent as reports come back.
    backlog: VecDeque<(Request, Option<Descriptors>)>,
}

impl ForkServer {
    /// Runs `command`, which must call [`serve`](crate::serve). Requests can be made at once.
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        let (socket, theirs) = socket_pair()?;
        Ok(Self {
            process: crate::cores::unconfined(|| command.stdin(theirs).spawn())?,
            socket,
            backlog: VecDeque::new(),
        })
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    pub fn start(&mut self, worker: WorkerId, descriptors: Descriptors) {
        self.backlog.push_back((Request::Start(worker), Some(descriptors)));
        self.send_backlog();
    }

    pub fn kill(&mut self, worker: WorkerId) {
        self.backlog.push_back((Request::Kill(worker), None));
        self.send_backlog();
    }

    /// Later workers start with this module imported.
    pub fn import(&mut self, module: String) {
        self.backlog.push_back((Request::Import(module), None));
        self.send_backlog();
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
        while matches!(self.process.try_wait(), Ok(None)) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        let _ = self.process.kill();
        self.process.wait().map_or_else(|error| error.to_string(), describe)
    }

    fn send_backlog(&mut self) {
        while let Some((request, descriptors)) = self.backlog.front() {
            match send_request(&self.socket, request, descriptors.as_ref().map_or(&[], |all| &all.0)) {
                Ok(()) => drop(self.backlog.pop_front()),
                Err(Errno::AGAIN) => return,
                // The request is lost, so end the fork server: that accounts for every worker.
                Err(_) => return drop(self.process.kill()),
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
