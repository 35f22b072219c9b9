//! The debugged script, as a child process.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hopstep_session::SessionRoute;
use nix::libc;
use nix::sys::signal::{self, SigHandler, Signal};
use nix::unistd::Pid;

use crate::Happening;
use crate::debuggee::Tell;

/// How long a script has between `SIGTERM` and `SIGKILL`.
const END_WITHIN: Duration = Duration::from_secs(2);
/// How long output may trail the script's end. A process that it left behind can hold its pipes for ever.
const DRAIN_WITHIN: Duration = Duration::from_secs(1);
/// A longer line of output is passed on in pieces.
const MAX_LINE_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Streams {
    /// It shares the debugger's terminal, and reads that while the [`Keyboard`](crate::Keyboard) is lent.
    Shared,
    /// It shares the output. The input holds debugger commands, so it gets none.
    OutputOnly,
    /// Its output comes as [`Happening::Printed`].
    #[default]
    Captured,
}

#[derive(Clone, Debug, Default)]
pub struct Script {
    /// Relative to `cwd`.
    pub program: PathBuf,
    /// Whether `program` is a module's name, as for `python -m`.
    pub is_module: bool,
    pub args: Vec<OsString>,
    pub cwd: Option<PathBuf>,
    /// `None` unsets the variable.
    pub env: BTreeMap<String, Option<String>>,
    pub streams: Streams,
}

impl Script {
    /// The folder that its modules are in. It fails if there is no such script.
    pub(crate) fn folder(&self) -> Result<PathBuf> {
        let cwd = self.cwd.clone().unwrap_or_default();
        if self.is_module {
            return Ok(std::env::current_dir()?.join(cwd));
        }
        let path = cwd.join(&self.program);
        let mut path = path.canonicalize().with_context(|| format!("cannot open {}", path.display()))?;
        ensure!(path.is_file(), "{} is not a file", path.display());
        path.pop();
        Ok(path)
    }

    /// With a `session`, the script stops on its first statement.
    pub(crate) fn command(&self, python: &Path, session: Option<SessionRoute>) -> Command {
        let mut command = Command::new(python);
        command.env("PYTHONUNBUFFERED", "1");
        for (name, value) in &self.env {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        if let Some(SessionRoute { session, via }) = session {
            // Without -P, files in the working folder would shadow the modules that start the script.
            command.args(["-P", "-m", "hopstep._script"]);
            command.env("HOPSTEP_DEBUG_SESSION", format!("{session}:{via}"));
        }
        command.args(self.is_module.then_some("-m")).arg(&self.program).args(&self.args);
        if let Some(cwd) = &self.cwd {
            command.current_dir(cwd);
        }
        match self.streams {
            Streams::Shared => &mut command,
            Streams::OutputOnly => command.stdin(Stdio::null()),
            Streams::Captured => command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()),
        };
        command
    }
}

/// Dropping it ends the script.
pub(crate) struct Process {
    pid: Pid,
    /// Disconnected once the script has ended.
    alive: mpsc::Receiver<()>,
}

impl Process {
    /// With `dies_with_us`, even a debugger that is killed takes the script along.
    pub(crate) fn spawn(mut command: Command, dies_with_us: bool, tell: Tell) -> Result<Self> {
        // SAFETY: between fork and exec this makes only system calls, and installs no handler.
        unsafe {
            command.pre_exec(move || {
                // Ctrl-C is for the debugger. A background group can use a terminal that is not its controlling one.
                nix::unistd::setpgid(Pid::from_raw(0), Pid::from_raw(0))?;
                if let terminal @ 0.. = libc::open(c"/dev/tty".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC) {
                    libc::ioctl(terminal, libc::TIOCNOTTY);
                }
                Ok(nix::sys::prctl::set_pdeathsig(dies_with_us.then_some(Signal::SIGKILL))?)
            });
        }
        let mut child = command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()))?;
        let (running, alive) = mpsc::channel();
        let pid = Pid::from_raw(child.id() as i32);
        pass_on_hang_ups(pid);
        thread::spawn(move || {
            let drained = relay_output(&mut child, &tell);
            let code =
                child.wait().ok().and_then(|end| end.code().or(end.signal().map(|number| 128 + number)));
            SCRIPT.store(0, Ordering::Relaxed);
            drop(running);
            let _ = drained.recv_timeout(DRAIN_WITHIN);
            tell(Happening::ScriptEnded(code.map_or(1, |code| code as u8)));
        });
        Ok(Self { pid, alive })
    }

    pub(crate) fn wait(&self) {
        let _ = self.alive.recv();
    }

    pub(crate) fn end(&self) {
        for (patience, signal) in [(Duration::ZERO, Signal::SIGTERM), (END_WITHIN, Signal::SIGKILL)] {
            if self.alive.recv_timeout(patience) == Err(RecvTimeoutError::Timeout) {
                let _ = signal::kill(self.pid, signal);
            }
        }
        self.wait();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.end();
    }
}

/// The script's process id, while it runs.
static SCRIPT: AtomicI32 = AtomicI32::new(0);

/// With no controlling terminal, the script would not hear that ours has closed.
fn pass_on_hang_ups(script: Pid) {
    extern "C" fn hang_up(_: std::ffi::c_int) {
        if let script @ 1.. = SCRIPT.load(Ordering::Relaxed) {
            let _ = signal::killpg(Pid::from_raw(script), Signal::SIGHUP);
        }
        // SAFETY: this installs no handler.
        let _ = unsafe { signal::signal(Signal::SIGHUP, SigHandler::SigDfl) };
        let _ = signal::raise(Signal::SIGHUP);
    }
    SCRIPT.store(script.as_raw(), Ordering::Relaxed);
    // SAFETY: the handler only reads an atomic and makes system calls. Under `nohup` it is removed again.
    unsafe {
        if matches!(signal::signal(Signal::SIGHUP, SigHandler::Handler(hang_up)), Ok(SigHandler::SigIgn)) {
            let _ = signal::signal(Signal::SIGHUP, SigHandler::SigIgn);
        }
    }
}

pub(crate) fn ignore_requests_to_end() {
    for request in [Signal::SIGTERM, Signal::SIGHUP, Signal::SIGINT] {
        // SAFETY: this installs no handler.
        let _ = unsafe { signal::signal(request, SigHandler::SigIgn) };
    }
}

/// The receiver is disconnected once every captured stream has ended.
fn relay_output(child: &mut Child, tell: &Tell) -> mpsc::Receiver<()> {
    let (open, drained) = mpsc::channel();
    let pipes: [(_, Option<Box<dyn Read + Send>>); 2] = [
        ("stdout", child.stdout.take().map(|pipe| Box::new(pipe) as _)),
        ("stderr", child.stderr.take().map(|pipe| Box::new(pipe) as _)),
    ];
    for (stream, pipe) in pipes {
        let (Some(pipe), tell, open) = (pipe, tell.clone(), open.clone()) else { continue };
        thread::spawn(move || {
            let (mut pipe, mut line) = (BufReader::new(pipe), Vec::new());
            while let Ok(1..) = pipe.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line) {
                tell(Happening::Printed { stream, text: String::from_utf8_lossy(&line).into_owned() });
                line.clear();
            }
            drop(open);
        });
    }
    drained
}
