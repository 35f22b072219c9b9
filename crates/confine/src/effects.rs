//! The calls that no layer can stand in for: those that reach a server, take a port or run a command.

use std::ffi::{OsStr, OsString};
use std::mem::offset_of;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{fmt, fs, io};

use crate::caller::Caller;
use crate::calls::Subject;
use crate::fail;
use crate::files::Files;

pub const MOST_ADDRESS_BYTES: u64 = 128;
/// `UIO_MAXIOV`, past which the kernel sends no more at once.
const MOST_MESSAGES: u64 = 1024;
/// `MAX_ARG_STRLEN`.
const MOST_ARGUMENT_BYTES: usize = 128 << 10;
const MOST_SHOWN_LETTERS: usize = 400;
/// The C library tries this cache before it reads the files itself.
const NAME_CACHE: &str = "nscd/socket";

/// The supervisor itself would have this effect, to answer a call.
#[derive(Debug)]
pub struct Unallowed(pub String);

impl fmt::Display for Unallowed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Unallowed {}

/// A call that waits. Dropping this makes it fail with `errno`.
pub struct Effect {
    /// As in "connect to 10.0.0.7:5432".
    pub what: String,
    /// The kernel's id for the thread of this process that makes the call, or that started the process which does.
    pub thread: i32,
    /// The socket and the address, for a `connect` by this process itself.
    pub connect: Option<(i32, Vec<u8>)>,
    pub errno: i32,
    pub(crate) call: u64,
    pub(crate) is_allowed: bool,
    pub(crate) verdicts: Arc<Verdicts>,
}

/// The way back to the supervisor.
pub(crate) struct Verdicts {
    /// Each call, with what is allowed from now on, or else its `errno`.
    pub sender: mpsc::Sender<(u64, Result<String, i32>)>,
    pub bell: OwnedFd,
}

impl Effect {
    /// Lets this call through, and every later one that does the same.
    pub fn allow(mut self) {
        self.is_allowed = true;
    }
}

impl Drop for Effect {
    fn drop(&mut self) {
        _ = self
            .verdicts
            .sender
            .send((self.call, self.is_allowed.then(|| self.what.clone()).ok_or(self.errno)));
        _ = rustix::io::write(&self.verdicts.bell, &1u64.to_ne_bytes());
    }
}

/// `localhost` is two addresses, and a client may try both.
pub fn same_as(what: &str) -> String {
    what.replacen("connect to [::1]:", "connect to 127.0.0.1:", 1)
}

enum Address {
    /// It leads nowhere, or the kernel is to choose the port.
    Nowhere,
    Internet(SocketAddr),
    /// A name that begins with 0 is no path.
    Local(Vec<u8>),
}

fn address_at(caller: Caller, address: u64, length: u64) -> io::Result<Address> {
    if address == 0 || length == 0 {
        return Ok(Address::Nowhere);
    }
    let mut bytes = caller.read(address, length.min(MOST_ADDRESS_BYTES))?;
    let given = bytes.len();
    bytes.resize(MOST_ADDRESS_BYTES as usize, 0);
    let port = u16::from_be_bytes([bytes[2], bytes[3]]);
    let host = match u16::from_ne_bytes([bytes[0], bytes[1]]).into() {
        libc::AF_UNIX => return Ok(Address::Local(bytes[2..given.max(2)].to_vec())),
        libc::AF_INET6 => Ipv6Addr::from(std::array::from_fn::<u8, 16, _>(|it| bytes[8 + it])).to_canonical(),
        // A datagram takes an address of no family for one of its own.
        libc::AF_INET | libc::AF_UNSPEC => IpAddr::from([bytes[4], bytes[5], bytes[6], bytes[7]]),
        _ => return fail(libc::EAFNOSUPPORT),
    };
    Ok(if port == 0 { Address::Nowhere } else { Address::Internet(SocketAddr::new(host, port)) })
}

pub fn of_connect(files: &Files, caller: Caller, address: u64, length: u64) -> io::Result<Option<String>> {
    let place = match address_at(caller, address, length)? {
        Address::Nowhere => return Ok(None),
        Address::Internet(address) if address.port() == 53 => format!("the name server {address}"),
        Address::Internet(address) => address.to_string(),
        Address::Local(name) if name.first() == Some(&0) => format!("@{}", name[1..].escape_ascii()),
        Address::Local(name) => {
            let path = Path::new(OsStr::from_bytes(name.split(|it| *it == 0).next().unwrap_or_default()));
            let entry = files.find_path(caller, libc::AT_FDCWD, path, true)?;
            if entry.real.is_none() || entry.is_diverted || path.ends_with(NAME_CACHE) {
                return fail(libc::ENOENT);
            }
            entry.path.display().to_string()
        }
    };
    Ok(Some(format!("connect to {place}")))
}

pub fn of_messages(files: &Files, caller: Caller, first: u64, count: u64) -> io::Result<Vec<String>> {
    let effect = |index: u64| {
        let header = first.wrapping_add(index * size_of::<libc::mmsghdr>() as u64);
        let length = caller.word(header.wrapping_add(offset_of!(libc::msghdr, msg_namelen) as u64))?;
        of_connect(files, caller, caller.word(header)?, length & 0xffff_ffff)
    };
    (0..count.min(MOST_MESSAGES)).filter_map(|index| effect(index).transpose()).collect()
}

pub fn of_bind(caller: Caller, address: u64, length: u64) -> io::Result<Option<String>> {
    match address_at(caller, address, length)? {
        Address::Nowhere => Ok(None),
        Address::Internet(address) => Ok(Some(format!("listen on {address}"))),
        Address::Local(name) => match name.split_first() {
            None => Ok(None),
            Some((0, name)) => Ok(Some(format!("listen on @{}", name.escape_ascii()))),
            // The kernel would make a real file.
            Some(_) => fail(libc::EACCES),
        },
    }
}

/// What an allowed command runs in turn is part of it. It is as confined as its caller.
pub fn of_command(files: &Files, caller: Caller, program: Subject, list: u64) -> io::Result<Option<String>> {
    let entry = files.find(caller, program)?;
    if !entry.existing()?.is_file() || entry.is_diverted {
        // The kernel would look for it among the real files.
        return fail(libc::EACCES);
    }
    rustix::fs::access(&entry.path, rustix::fs::Access::EXEC_OK)?;
    if fs::read(caller.proc("cmdline"))? != fs::read(Caller::root().proc("cmdline"))? {
        return Ok(None);
    }
    let mut words = Vec::new();
    while list != 0
        && let word @ 1.. = caller.word(list.wrapping_add(8 * words.len() as u64))?
    {
        words.push(caller.text(word, MOST_ARGUMENT_BYTES)?);
    }
    Ok(Some(to_run(&words)))
}

/// The effect that a command with these arguments is.
pub fn to_run(words: &[OsString]) -> String {
    let line = Vec::from_iter(words.iter().map(|it| quoted(&it.to_string_lossy()))).join(" ");
    match line.char_indices().nth(MOST_SHOWN_LETTERS) {
        // Two long commands that begin alike are not the same one.
        Some((end, _)) => {
            format!("run {}... ({})", &line[..end], &blake3::hash(line.as_bytes()).to_hex()[..8])
        }
        None => format!("run {line}"),
    }
}

fn quoted(word: &str) -> String {
    let is_plain =
        !word.is_empty() && word.chars().all(|it| it.is_alphanumeric() || "-_./=:,+@%".contains(it));
    if is_plain { word.into() } else { format!("'{}'", word.replace('\'', r"'\''")) }
}
