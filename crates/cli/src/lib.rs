//! The hopstep command.

mod actors;
mod args;
mod backup;
mod cancel;
mod connect;
mod credentials;
mod drain;
mod equipment;
mod failures;
mod folder;
mod listen;
mod local;
mod logging;
mod logs;
mod node;
mod orphans;
mod recover;
mod retry;
mod saved;
mod stack;
mod status;
mod table;
mod top;
#[cfg(feature = "debugger")]
mod web;

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process;

use anyhow::{Context, Result};
use clap::Parser;
pub use hopstep_node::BUNDLE_READER;
use hopstep_protocol::printable;

use crate::args::{Cli, Command};

const CLUSTER_VARIABLE: &str = "HOPSTEP_CLUSTER";

/// Runs the command and gives its exit code. `args` leaves out the program's name, and `python` is the
/// interpreter that has this package. Call it on the main thread, without Python's lock.
pub fn main(args: Vec<OsString>, python: PathBuf) -> i32 {
    // Python leaves a standard descriptor closed, and the next file that is opened would take its place.
    while let Ok(null) = std::fs::File::options().read(true).write(true).open("/dev/null")
        && null.as_raw_fd() <= 2
    {
        let _ = rustix::io::fcntl_setfd(&null, rustix::io::FdFlags::empty());
        std::mem::forget(null);
    }
    let cli = match Cli::try_parse_from([OsString::from("hopstep")].iter().chain(&args)) {
        Ok(cli) => cli,
        Err(usage) => {
            let _ = usage.print();
            return usage.exit_code();
        }
    };
    run(cli, &args, &python).map_or_else(report, i32::from)
}

fn run(cli: Cli, args: &[OsString], python: &Path) -> Result<u8> {
    let from_variable = std::env::var_os(CLUSTER_VARIABLE).filter(|path| !path.is_empty());
    let cluster = cli.cluster.clone().or(from_variable.map(PathBuf::from));
    let cluster = cluster.as_deref();
    match cli.command {
        Command::Up(up) => block_on(local::up(up, cluster, python))?,
        Command::Down(down) => block_on(local::down(down, cluster))?,
        Command::Status(status) => block_on(status::status(status, cluster))?,
        Command::Top(top) => top::top(top, cluster)?,
        Command::Stack(stack) => stack::stack(stack, cluster)?,
        Command::Logs(logs) => logs::logs(logs, cluster)?,
        #[cfg(feature = "debugger")]
        Command::Web(web) => web::web(web, cluster)?,
        Command::Actors(args) => actors::actors(args, cluster)?,
        Command::Failures(failures) => failures::failures(failures, cluster)?,
        Command::Cancel(cancel) => cancel::cancel(cancel, cluster)?,
        Command::Retry(retry) => retry::retry(retry, cluster)?,
        Command::Node(node) => block_on(node::node(*node, cluster, python, args))?,
        Command::Drain(drain) => block_on(drain::drain(drain, cluster))?,
        Command::Backup(backup) => block_on(backup::backup(backup, cluster))?,
        Command::Restore(restore) => block_on(backup::restore(restore))?,
        Command::Recover(recover) => block_on(recover::recover(recover, cluster))?,
        Command::Credentials(action) => block_on(credentials::credentials(action, cluster))?,
        Command::Demo(mut rest) => {
            // It takes no cluster from the variable, which may name production.
            rest.args.extend(cli.cluster.into_iter().flat_map(|file| ["--cluster".into(), file.into()]));
            return kestrel("demo", &rest.args, None, python);
        }
        Command::Bench(rest) => return kestrel("bench", &rest.args, cluster, python),
        #[cfg(feature = "debugger")]
        Command::Debug(debug) => return hopstep_terminal::debug(debug, cluster, python),
        #[cfg(feature = "debugger")]
        Command::Dap(dap) => return hopstep_dap::dap(dap, cluster, python),
        #[cfg(feature = "debugger")]
        Command::Jobs(hopstep_terminal::JobsArgs {
            saved: true, user, function, state, label, json, ..
        }) => {
            let args = saved::SavedArgs { saved: true, user, function, state, label, json };
            block_on(saved::list(args, cluster))?
        }
        #[cfg(not(feature = "debugger"))]
        Command::Jobs(args) if args.saved => block_on(saved::list(args, cluster))?,
        #[cfg(feature = "debugger")]
        Command::Jobs(jobs) => {
            let code = hopstep_terminal::jobs(jobs, cluster)?;
            // The list has been shown, whether or not this is answered.
            let _ = block_on(status::warn_if_saving_waits(cluster));
            return Ok(code);
        }
        #[cfg(feature = "debugger")]
        Command::Tasks(tasks) => return hopstep_terminal::tasks(tasks, cluster),
        #[cfg(feature = "debugger")]
        Command::Sessions(sessions) => return hopstep_terminal::sessions(sessions, cluster),
        #[cfg(not(feature = "debugger"))]
        Command::Debug(_) | Command::Jobs(_) => {
            anyhow::bail!("this hopstep was built without the debugger, which this command needs")
        }
    }
    UNWRITTEN
        .get()
        .map_or(Ok(0), |why| Err(anyhow::anyhow!("the command ran, but its output is lost: {why}")))
}

fn report(error: anyhow::Error) -> i32 {
    // Libraries' errors often quote their own cause.
    let mut text = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    let _ = writeln!(io::stderr(), "hopstep: {}", printable(text.trim_end()));
    1
}

/// Prints a line. A reader that has gone, as `head` does, is no error.
fn say(line: impl std::fmt::Display) {
    is_heard(format_args!("{line}\n"));
}

/// Prints the text. False if there is no use in printing more.
fn is_heard(text: impl std::fmt::Display) -> bool {
    let Err(why) = write!(io::stdout(), "{text}") else { return true };
    if why.kind() != io::ErrorKind::BrokenPipe {
        let _ = UNWRITTEN.set(why);
    }
    false
}

/// Why a line could not be printed, as to a full disk.
static UNWRITTEN: std::sync::OnceLock<io::Error> = std::sync::OnceLock::new();

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    // The thread that looks names up is kept, as a node's tasks may leave it no other.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.thread_keep_alive(std::time::Duration::MAX).enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A name look-up that is still under way must not hold the exit.
    runtime.shutdown_background();
    outcome
}

/// Runs one of this package's modules. Without -P, files in the working folder could shadow it.
fn python_module(python: &Path, module: &str) -> process::Command {
    let mut command = process::Command::new(python);
    command.args(["-P", "-m", module]);
    command
}

fn kestrel(name: &str, args: &[OsString], cluster: Option<&Path>, python: &Path) -> Result<u8> {
    let mut command = python_module(python, "hopstep.kestrel");
    command.arg(name).args(args).envs(cluster.map(|file| (CLUSTER_VARIABLE, file)));
    Err(command.exec()).with_context(|| format!("cannot run {}", python.display()))
}
