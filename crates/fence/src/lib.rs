//! Keeps code that a worker runs again from destroying files, at the system call.
//!
//! A thread [`enter`]s the fence and runs on untraced, behind a tripwire. Its first call that could change anything
//! has the node's [`Tracers`] attach, and from then on the policy judges each call of that thread, and of the threads
//! and commands that it starts.
//!
//! See journal/2420-a-fence-at-the-system-call.md.

mod appends;
pub mod calls;
mod handlers;
mod later;
mod own_uses;
mod policy;
mod registers;
mod server;
mod tracee;
mod tracer;
mod tripwire;
mod worker;

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

pub use later::remove_later;
pub use own_uses::{OwnUses, Uses};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use server::{Tracers, can_trace};
pub use worker::{Scope, enter, is_fenced, pass_next, reads, set_paused};

/// In a worker's environment: where its node's tracers listen.
pub const ADDRESS_VARIABLE: &str = "HOPSTEP_FENCE";

/// What the policy is told of the code that it is to judge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// When the program began. A file that is older holds none of its rows.
    pub began_ns: i64,
    /// The one file system that this machine shares with the client's, unless it is the client's.
    pub disk: Option<u64>,
    /// The files and folders that no other process knows of, by their real paths.
    pub own: Vec<Vec<u8>>,
    /// False if the process's other threads may be a task's.
    pub has_all_threads: bool,
    pub code: Code,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Code {
    /// With the keys of the files that the client's imports have opened to write.
    Import(Vec<u64>),
    /// It may not append to a file that it opens itself.
    SetUp,
    /// Exit handlers, with the client's pid if that is on this machine. Only what they open themselves is guarded.
    Handlers(Option<i32>),
}

/// What became of the fenced code.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// The first call that was refused, as in "remove /srv/rows".
    pub refused: Option<String>,
    /// Some call seemed to work, and did less than was asked.
    pub has_left_out: bool,
    pub made: Vec<Vec<u8>>,
}

fn path_of(bytes: Vec<u8>) -> PathBuf {
    <std::ffi::OsString as std::os::unix::ffi::OsStringExt>::from_vec(bytes).into()
}

#[derive(Serialize, Deserialize)]
enum Request {
    Trace { thread: i32, terms: Terms },
    RemoveLater { client: i32, path: Vec<u8> },
}

/// What a traced thread says to its tracer. It is the value of a signal, as a paused thread's calls go unseen.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(usize)]
enum Word {
    Pause = 0x686f_7001,
    Resume,
    /// It asks for the first refusal since it last did.
    Report,
    /// It asks for the files that exit handlers have read.
    Reads,
    /// Its next call that names a file has been judged already.
    Pass,
    Leave,
}

/// It does nothing by default.
const WORD_SIGNAL: i32 = libc::SIGURG;

fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
    Ok([&(body.len() as u32).to_le_bytes(), &body[..]].concat())
}

fn send(mut stream: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    stream.write_all(&encode(message)?)
}

fn receive<T: DeserializeOwned>(mut stream: &UnixStream) -> io::Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut body = Vec::new();
    stream.take(u32::from_le_bytes(length).into()).read_to_end(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
