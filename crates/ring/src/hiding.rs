//! Starts a process for which some files are empty, and which cannot reach them through another process either.
//!
//! See journal/3550-keys-are-hidden-from-tasks.md.

use std::ffi::{CStr, CString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{MountPropagationFlags, mount_bind, mount_change};
use rustix::process::{getegid, geteuid};
use rustix::thread::{CapabilitySet, UnshareFlags, remove_capability_from_bounding_set, unshare_unsafe};

/// With these, root could undo a mount, open a file by its inode, or read the node's memory.
const WAYS_ROUND: [CapabilitySet; 5] = [
    CapabilitySet::SYS_ADMIN,
    CapabilitySet::SYS_PTRACE,
    CapabilitySet::DAC_READ_SEARCH,
    CapabilitySet::SYS_MODULE,
    CapabilitySet::SYS_RAWIO,
];

pub fn hide_from(command: &mut Command, files: &[PathBuf]) {
    let files = files.iter().filter(|it| it.is_file());
    let files = Vec::from_iter(files.flat_map(|it| CString::new(it.as_os_str().as_bytes())));
    let (user, group) = (geteuid(), getegid());
    let maps = [user.as_raw(), group.as_raw()].map(|id| format!("{id} {id} 1"));
    let hide = move || {
        // In a namespace of users, root would lose its right to others' files.
        let own_users = if user.is_root() { UnshareFlags::empty() } else { UnshareFlags::NEWUSER };
        // SAFETY: the child has one thread, and keeps its descriptors.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS | own_users) }?;
        if !user.is_root() {
            write(c"/proc/self/setgroups", "deny")?;
            write(c"/proc/self/uid_map", &maps[0])?;
            write(c"/proc/self/gid_map", &maps[1])?;
        }
        mount_change(c"/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        files.iter().try_for_each(|file| mount_bind(c"/dev/null", &**file))?;
        Ok(WAYS_ROUND.into_iter().try_for_each(remove_capability_from_bounding_set)?)
    };
    // SAFETY: it makes only system calls, and allocates nothing.
    unsafe { command.pre_exec(hide) };
}

/// Whether such a start failed because the machine allows no namespaces, as most containers do not.
pub fn is_hiding_refused(error: &io::Error) -> bool {
    let refusals = [Errno::PERM, Errno::ACCESS, Errno::NOSPC, Errno::INVAL, Errno::NOSYS];
    Errno::from_io_error(error).is_some_and(|it| refusals.contains(&it))
}

fn write(file: &CStr, text: &str) -> rustix::io::Result<()> {
    let file = rustix::fs::open(file, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
    rustix::io::write(file, text.as_bytes()).map(drop)
}
