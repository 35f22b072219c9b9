//! `py_executable`. A fork server starts in the node's Python, and becomes the client's once that has proved fit.
//! If it has not, the server stays as it is, and its workers turn their tasks down with the reason (journal/1262).

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pyo3::prelude::*;

/// It is among the client's `env_vars`, by which a node keeps fork servers apart.
pub const VARIABLE: &str = "HOPSTEP_PY_EXECUTABLE";
const VERSION: &str = env!("CARGO_PKG_VERSION");
const ANSWER_WITHIN: Duration = Duration::from_secs(60);

static REFUSAL: OnceLock<String> = OnceLock::new();
static FORKS: AtomicU64 = AtomicU64::new(0);

/// Why this is not the Python that the client asked for.
#[inline]
pub fn refusal() -> Option<&'static String> {
    REFUSAL.get()
}

/// In a fork server, before it forks.
pub fn note_fork() {
    FORKS.fetch_add(1, Relaxed);
}

/// The Python may have been installed since, so only a server's first worker goes by its refusal.
pub fn is_outdated() -> bool {
    refusal().is_some() && FORKS.load(Relaxed) > 1
}

/// Returns only if it cannot.
#[pyfunction]
pub fn change_python(python: &str) {
    let why = check(python)
        .err()
        .unwrap_or_else(|| Command::new(python).args(["-P", "-m", "hopstep._worker"]).exec());
    REFUSAL.get_or_init(|| format!("cannot use the py_executable {python}: {why}"));
}

fn check(python: &str) -> std::io::Result<()> {
    let program = format!(
        "import sys\nsys.tracebacklimit = 0\nfrom hopstep._core import __version__ as it\n\
         sys.exit('fit' if it == '{VERSION}' else 'it has hopstep ' + it)"
    );
    let mut command = Command::new(python);
    command.args(["-P", "-c", &program]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
    let (mut child, began, mut said) = (command.spawn()?, Instant::now(), Vec::new());
    while child.try_wait()?.is_none() {
        if began.elapsed() > ANSWER_WITHIN {
            child.kill()?;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    if let Some(mut errors) = child.stderr {
        // A wrapper's child may still hold the pipe.
        rustix::io::ioctl_fionbio(&errors, true)?;
        let _ = errors.read_to_end(&mut said);
    }
    match String::from_utf8_lossy(&said).lines().last().unwrap_or("it did not answer") {
        "fit" => Ok(()),
        why => Err(std::io::Error::other(format!("it must be a Python with hopstep {VERSION} ({why})"))),
    }
}
