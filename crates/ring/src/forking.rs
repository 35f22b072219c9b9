//! The fork server's own loop.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;

use hopstep_protocol::{WorkerId, wire};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags, recvmsg, send};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitOptions, getpid, getppid, kill_process, pidfd_open, set_child_subreaper,
    set_parent_process_death_signal, waitpid,
};

use crate::fork_server::{ANCILLARY_BYTES, PACKET_BYTES, Request, describe, send_request, socket_pair};
use crate::lifeline::Lifeline;
use crate::{Descriptors, Report, WorkerEnd, cpu_time_of};

/// A worker that has not been reaped, so its pid is still its own.
struct Child {
    worker: WorkerId,
    pid: Pid,
    /// Readable once it has ended.
    pidfd: OwnedFd,
}

/// A worker that is forked before it is wanted, as a fork with large libraries takes several milliseconds.
struct Standby {
    pid: Pid,
    socket: OwnedFd,
}

enum Forked {
    Server(Standby),
    Child(OwnedFd),
}

impl Standby {
    fn fork(interpreter: &mut impl Interpreter) -> io::Result<Forked> {
        let (socket, theirs) = socket_pair()?;
        Ok(match Pid::from_raw(interpreter.fork()?) {
            Some(pid) => Forked::Server(Self { pid, socket }),
            None => Forked::Child(theirs),
        })
    }

    /// `None` if it has died meanwhile.
    fn start(self, worker: WorkerId, passed: &[OwnedFd]) -> Option<Pid> {
        let sent = send_request(&self.socket, &Request::Start(worker), passed);
        sent.inspect_err(|_| end(self.pid)).ok().map(|()| self.pid)
    }
}

fn is_quiet(socket: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
}

fn end(pid: Pid) {
    let _ = kill_process(pid, Signal::KILL);
    reap(pid);
}

/// What a fork server forks.
pub trait Interpreter {
    /// Returns what `fork(2)` does: 0 in the child.
    fn fork(&mut self) -> io::Result<i32>;
    /// An error says why it is no longer safe to fork.
    fn import(&mut self, module: &str) -> Result<(), String>;
}

/// Serves the node on standard input, and returns `Ok` only in a forked worker, whose input is `/dev/null`.
/// A worker's subprocesses end with it. When the node goes, this process kills its workers and ends.
///
/// Call this on the main thread, with no other running.
pub fn serve(mut interpreter: impl Interpreter) -> io::Result<WorkerEnd> {
    let socket = io::stdin().as_fd().try_clone_to_owned()?;
    rustix::net::sockopt::socket_type(&socket)
        .map_err(|_| io::Error::other("only a hopstep node can start a fork server"))?;
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    // The socket's end would not be noticed by a fork server that is stopped.
    set_parent_process_death_signal(Some(Signal::CONT))?;
    let server = getpid();
    set_child_subreaper(Some(server))?;
    let lifeline = Lifeline::new()?;
    let mut children: Vec<Child> = Vec::new();
    let (mut standby, mut wants_standby, mut has_imports) = (None::<Standby>, false, false);
    loop {
        if wants_standby && is_quiet(&socket) {
            wants_standby = false;
            match Standby::fork(&mut interpreter) {
                Ok(Forked::Server(forked)) => standby = Some(forked),
                Ok(Forked::Child(socket)) => {
                    return become_worker(server, lifeline, || next_request(&socket).1);
                }
                Err(_) => {}
            }
        }
        if let Some(ended) = wait_for_event(&socket, &children)? {
            let Child { worker, pid, .. } = children.swap_remove(ended);
            let how = reap(pid);
            kill_children_but(
                children.iter().map(|child| child.pid).chain(standby.as_ref().map(|it| it.pid)),
            );
            report(&socket, &Report::Exited { worker, how });
            continue;
        }
        match next_request(&socket) {
            (Request::Kill(worker), _) => {
                if let Some(child) = children.iter().find(|child| child.worker == worker) {
                    stop_tree(child.pid).into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
                }
            }
            (Request::Clear, _) => {
                (children, standby, wants_standby) = (Vec::new(), None, false);
                kill_children_but([].into_iter());
                report(&socket, &Report::Cleared);
            }
            (Request::Output, passed) => {
                let output = passed.first().ok_or_else(|| io::Error::other("too many open files"))?;
                rustix::stdio::dup2_stdout(output)?;
                rustix::stdio::dup2_stderr(output)?;
                wants_standby = has_imports;
            }
            (Request::Lender, mut passed) => {
                let lender = passed.pop().ok_or_else(|| io::Error::other("too many open files"))?;
                crate::lending::borrow_from(lender);
            }
            (Request::Import(module), _) => {
                standby.take().into_iter().for_each(|standby| end(standby.pid));
                let cpu_time = || cpu_time_of(server.as_raw_pid()).unwrap_or_default();
                let before = cpu_time();
                let imported = interpreter.import(&module).map(|()| cpu_time().saturating_sub(before));
                (wants_standby, has_imports) = (imported.is_ok(), true);
                report(&socket, &Report::Imported(imported));
            }
            (Request::Start(worker), passed) => {
                wants_standby = has_imports;
                let forked = match standby.take().and_then(|standby| standby.start(worker, &passed)) {
                    Some(pid) => Ok(Some(pid)),
                    None => interpreter.fork().map(Pid::from_raw),
                };
                let started = match forked {
                    Ok(None) => return become_worker(server, lifeline, || passed),
                    Ok(Some(pid)) => watch(worker, pid),
                    Err(error) => Err(error),
                };
                let news = match &started {
                    Ok(child) => Report::Started { worker, pid: child.pid.as_raw_pid() },
                    Err(error) => Report::Exited { worker, how: format!("could not start: {error}") },
                };
                children.extend(started);
                report(&socket, &news);
            }
        }
    }
}

/// Sleeps until a child has ended, and gives its index, or until the socket is readable.
fn wait_for_event(socket: &OwnedFd, children: &[Child]) -> io::Result<Option<usize>> {
    let all = children.iter().map(|child| &child.pidfd).chain([socket]);
    let mut watched: Vec<_> = all.map(|fd| PollFd::new(fd, PollFlags::IN)).collect();
    retry_on_intr(|| poll(&mut watched, None))?;
    Ok(watched[..children.len()].iter().position(|child| !child.revents().is_empty()))
}

fn next_request(socket: &OwnedFd) -> (Request, Vec<OwnedFd>) {
    let mut packet = [0; PACKET_BYTES];
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let received =
        recvmsg(socket, &mut [IoSliceMut::new(&mut packet)], &mut ancillary, RecvFlags::CMSG_CLOEXEC);
    let request = received.ok().and_then(|received| wire::decode(&packet[..received.bytes]).next()?.ok());
    let Some(request) = request else {
        kill_children_but([].into_iter());
        signal_hook::low_level::exit(0)
    };
    let passed = ancillary.drain().filter_map(|message| match message {
        RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors),
        _ => None,
    });
    (request, passed.flatten().collect())
}

fn report(socket: &OwnedFd, report: &Report) {
    let mut packet = Vec::new();
    wire::encode(report, &mut packet);
    // This fails only if the node has gone, which the next read shows.
    let _ = retry_on_intr(|| send(socket, &packet, SendFlags::NOSIGNAL));
}

fn watch(worker: WorkerId, pid: Pid) -> io::Result<Child> {
    let pidfd = pidfd_open(pid, PidfdFlags::empty()).inspect_err(|_| end(pid))?;
    Ok(Child { worker, pid, pidfd })
}

fn reap(pid: Pid) -> String {
    match retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty())) {
        Ok(Some((_, status))) => describe(ExitStatus::from_raw(status.as_raw())),
        Ok(None) | Err(_) => "exit status unknown".to_owned(),
    }
}

/// Stops a worker and all below it, and gives those. None can then act on another's end, as a loader commits when its input does.
fn stop_tree(worker: Pid) -> Vec<Pid> {
    let (mut tree, mut stopped) = (vec![worker], 0);
    while let Some(&pid) = tree.get(stopped) {
        stopped += 1;
        _ = kill_process(pid, Signal::STOP);
        tree.extend(children_of(pid));
    }
    tree
}

/// In a worker whose node has gone. The fork server may come too late to keep this end from its subprocesses.
pub(crate) fn exit_with_subprocesses() -> ! {
    let trees = Vec::from_iter(children_of(getpid()).into_iter().flat_map(stop_tree));
    trees.into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
    signal_hook::low_level::exit(1)
}

fn children_of(pid: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).into_iter().flatten().flatten();
    threads.flat_map(|it| children_in(it.path().join("children"))).collect()
}

fn children_in(list: impl AsRef<Path>) -> Vec<Pid> {
    let listed = fs::read_to_string(list).unwrap_or_default();
    listed.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

/// What a dead worker leaves comes to this process, one generation at a time.
fn kill_children_but(dedicated: impl Iterator<Item = Pid>) {
    let dedicated: HashSet<_> = dedicated.collect();
    loop {
        let mut killed = children_in("/proc/thread-self/children");
        killed.retain(|pid| !dedicated.contains(pid));
        let trees = Vec::from_iter(killed.iter().copied().flat_map(stop_tree));
        let spared = HashSet::<_>::from_iter(
            trees.into_iter().filter(|pid| kill_process(*pid, Signal::KILL).is_err()),
        );
        killed.retain(|pid| !spared.contains(pid));
        if killed.is_empty() {
            return;
        }
        killed.into_iter().for_each(|pid| drop(reap(pid)));
    }
}

fn become_worker(
    server: Pid,
    lifeline: Lifeline,
    passed: impl FnOnce() -> Vec<OwnedFd>,
) -> io::Result<WorkerEnd> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // The signal does not come for a parent that died before it was asked for.
    if getppid() != Some(server) {
        signal_hook::low_level::exit(1);
    }
    lifeline.lead_group()?;
    crate::own_output::reopen_pipes();
    // Or a subprocess whose parent has ended would be taken for a dead worker's.
    set_child_subreaper(Some(getpid()))?;
    WorkerEnd::open(Descriptors(passed().try_into().map_err(|_| io::Error::other("too many open files"))?))
}
