//! A one-node cluster that ends with the process that started it.

use std::ffi::OsStr;
use std::fs::Permissions;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use hopstep_protocol::worker::CLEAN_UP_TIME;
use tempfile::TempDir;

use crate::Error;

const START_WITHIN: Duration = Duration::from_secs(60);
const END_WITHIN: Duration = CLEAN_UP_TIME.saturating_mul(2).saturating_add(Duration::from_secs(5));

/// The node ends and removes its folder when its stdin closes, which even `kill -9` of this process does.
/// Dropping this ends it too, and waits for that.
pub struct Embedded {
    node: Child,
    folder: TempDir,
}

impl Embedded {
    /// Returns once the node serves. It has a slot for each core unless `num_cpus` says otherwise.
    pub fn start(python: &Path, num_cpus: Option<u32>, options: &[String]) -> Result<Self, Error> {
        Self::start_node(
            &hopstep_command(python),
            &Vec::from_iter(options.iter().map(OsStr::new)),
            num_cpus,
            None,
        )
    }

    /// A cluster with no slots, for a session whose script has yet to start its own node.
    pub fn start_for_debugger(python: &Path) -> Result<Self, Error> {
        Self::start_node(&hopstep_command(python), &["--for-debugger".as_ref()], None, None)
    }

    /// `start`, for a debugged script: the node joins the debugger's cluster, which has this file.
    pub fn start_beside(
        python: &Path,
        num_cpus: Option<u32>,
        options: &[String],
        cluster_file: &Path,
        variable: Option<(&str, String)>,
    ) -> Result<Self, Error> {
        Self::start_node(
            &hopstep_command(python),
            &Vec::from_iter(
                options.iter().map(OsStr::new).chain(["--beside".as_ref(), cluster_file.as_ref()]),
            ),
            num_cpus,
            variable,
        )
    }

    /// `start`, with the words that run hopstep's command line.
    pub fn start_with(command: &[impl AsRef<OsStr>], num_cpus: Option<u32>) -> Result<Self, Error> {
        Self::start_node(command, &[], num_cpus, None)
    }

    fn start_node(
        command: &[impl AsRef<OsStr>],
        options: &[&OsStr],
        num_cpus: Option<u32>,
        variable: Option<(&str, String)>,
    ) -> Result<Self, Error> {
        let (program, arguments) = command.split_first().ok_or(Error::Embedded("no command".into()))?;
        let slots = match num_cpus {
            Some(slots) => slots as usize,
            None => thread::available_parallelism()?.get(),
        };
        let folder = tempfile::Builder::new()
            .prefix("hopstep-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir()?;
        let mut node = Command::new(program)
            .args(arguments)
            .args(["node", "--embedded", "--workers", &slots.to_string(), "--dir"])
            .arg(folder.path())
            .args(options)
            .envs(variable)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Ctrl-C at the terminal is meant for the script, which may well go on.
            .process_group(0)
            .spawn()
            .map_err(|why| Error::Embedded(format!("{}: {why}", program.as_ref().display())))?;
        let stdout = node.stdout.take().expect("stdout is piped");
        let embedded = Self { node, folder };

        let (serving, outcome) = mpsc::channel();
        thread::Builder::new().spawn(move || serving.send(BufReader::new(stdout).lines().next()))?;
        match outcome.recv_timeout(START_WITHIN) {
            Ok(Some(Ok(_))) => Ok(embedded),
            Ok(_) => Err(Error::Embedded("its node ended before it served".into())),
            Err(_) => Err(Error::Embedded(format!("its node did not serve within {START_WITHIN:?}"))),
        }
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.folder.path().join("cluster.json")
    }

    pub fn has_ended(&mut self) -> bool {
        !matches!(self.node.try_wait(), Ok(None))
    }

    /// For a forked child: lets go of the node without ending it, so that it still ends with the parent.
    pub fn disown(mut self) {
        drop(self.node.stdin.take());
        std::mem::forget(self);
    }
}

/// Without -P, files in the working folder could shadow the node's modules.
fn hopstep_command(python: &Path) -> [&OsStr; 4] {
    [python.as_os_str(), "-P".as_ref(), "-m".as_ref(), "hopstep".as_ref()]
}

impl Drop for Embedded {
    fn drop(&mut self) {
        drop(self.node.stdin.take());
        let deadline = Instant::now() + END_WITHIN;
        while matches!(self.node.try_wait(), Ok(None)) {
            if Instant::now() > deadline {
                let _ = self.node.kill();
            }
            thread::sleep(Duration::from_millis(2));
        }
    }
}
