//! The node's side: a thread for each fence whose tripwire has been touched.
//!
//! The node traces as it is its workers' ancestor, which is all that Yama asks by default.

use std::io::{self, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitOptions, geteuid, getpid, kill_process, waitpid};

use crate::later::Removals;
use crate::tracee::Tracee;
use crate::tracer::{Tracer, seize};
use crate::{Request, path_of, receive, registers, send};

/// After running out of descriptors.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// Serves this process's descendants, until it is dropped.
pub struct Tracers {
    address: String,
    listener: Arc<UnixListener>,
    removals: Removals,
}

impl Tracers {
    /// `report` is told why a worker, which it names by its pid, has been ended.
    pub fn listen(report: fn(i32, &str)) -> io::Result<Self> {
        Self::listen_at(format!("hopstep-fence-{:016x}", rand::random::<u64>()), report)
    }

    /// For descendants that were given this address by an earlier image of this process.
    pub fn listen_at(address: String, report: fn(i32, &str)) -> io::Result<Self> {
        let listener = Arc::new(UnixListener::bind_addr(&SocketAddr::from_abstract_name(&address)?)?);
        let removals = Removals::default();
        let (accepting, shared) = (listener.clone(), removals.clone());
        thread::Builder::new().name("hopstep-fence".into()).spawn(move || {
            for stream in accepting.incoming() {
                match stream.map(|it| (worker_at(&it), it)) {
                    Ok((Some(pid), stream)) => {
                        let removals = shared.clone();
                        _ = thread::Builder::new().spawn(move || serve(stream, pid, &removals, report))
                    }
                    Ok((None, _)) => {}
                    Err(error) if error.kind() == io::ErrorKind::InvalidInput => break,
                    Err(_) => thread::sleep(ACCEPT_AGAIN_AFTER),
                }
            }
        })?;
        Ok(Self { address, listener, removals })
    }

    /// For [`crate::ADDRESS_VARIABLE`].
    pub fn address(&self) -> &str {
        &self.address
    }
}

impl Drop for Tracers {
    fn drop(&mut self) {
        _ = rustix::net::shutdown(&*self.listener, rustix::net::Shutdown::Read);
        self.removals.make_all();
    }
}

/// Anyone on the machine can connect.
fn worker_at(stream: &UnixStream) -> Option<Tracee> {
    let peer = rustix::net::sockopt::socket_peercred(stream).ok()?;
    let worker = Tracee(peer.pid.as_raw_pid());
    let mut ancestors = std::iter::successors(worker.parent(), |it| it.parent());
    (peer.uid == geteuid() && ancestors.any(|it| it.0 == getpid().as_raw_pid())).then_some(worker)
}

/// One byte says that the thread is traced.
fn serve(
    mut stream: UnixStream,
    worker: Tracee,
    removals: &Removals,
    report: fn(i32, &str),
) -> io::Result<()> {
    let (thread, terms) = match receive(&stream)? {
        Request::Trace { thread, terms } => (thread, terms),
        Request::RemoveLater { client, path } => {
            return send(&stream, &removals.add(client, path_of(path)).is_ok());
        }
    };
    if !worker.threads().any(|it| it == thread) {
        return Ok(());
    }
    // A filter may refuse this and not ptrace.
    worker.read(0, 0)?;
    let tracer = Tracer::attach(thread, terms)?;
    stream.write_all(&[1])?;
    tracer.run(&stream).inspect_err(|why| report(worker.0, &why.to_string()))
}

/// Whether this process may trace its descendants. Yama, a container's filter or another tracer can forbid it.
pub fn can_trace() -> bool {
    static BYTE: u8 = 1;
    // SAFETY: the child only waits to be killed.
    let child = unsafe {
        match libc::fork() {
            0 => {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                libc::pause();
                libc::_exit(0)
            }
            child => child,
        }
    };
    let Some(pid) = Pid::from_raw(child.max(0)) else { return false };
    let works =
        registers::IS_KNOWN && Tracee(child).read(&raw const BYTE as u64, 1).is_ok() && seize(child).is_ok();
    _ = kill_process(pid, Signal::KILL);
    while waitpid(Some(pid), WaitOptions::empty())
        .is_ok_and(|it| it.is_some_and(|(_, status)| status.stopped()))
    {}
    works
}
