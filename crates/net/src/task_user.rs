//! Whose task has started this process. A child inherits the node's variables, which may lead to the operator's credential.

use std::os::fd::IntoRawFd;
use std::{env, fs, io, iter};

use hopstep_protocol::{TASK_AUTHORITY_VARIABLE, TASK_USER_VARIABLE};
use rustix::fs::{MemfdFlags, memfd_create};

const MARK: &str = "hopstep-task";

/// For a worker. It keeps a file open whose name has the user, as its children may be given only chosen variables.
pub fn mark_as_task_of(user: &str) -> io::Result<()> {
    let name = format!("{MARK} {} {user}", env::var(TASK_AUTHORITY_VARIABLE).unwrap_or_default());
    let _kept_open = memfd_create(name, MemfdFlags::CLOEXEC)?.into_raw_fd();
    Ok(())
}

/// `None` unless a task has, of a cluster with this authority if one is given.
pub(crate) fn task_user(authority: Option<&str>) -> Option<String> {
    let is_meant = |found: &str| authority.is_none_or(|it| it == found);
    if env::var(TASK_AUTHORITY_VARIABLE).is_ok_and(|it| is_meant(&it))
        && let Ok(user) = env::var(TASK_USER_VARIABLE)
    {
        return Some(user);
    }
    let prefix = format!("/memfd:{MARK} ");
    let ancestors = iter::successors(parent_of("self"), |pid| parent_of(pid));
    let mut files = ancestors.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd"))).flatten().flatten();
    files.find_map(|file| {
        let target = fs::read_link(file.path()).ok()?;
        let (found, user) =
            target.to_str()?.strip_prefix(&prefix)?.strip_suffix(" (deleted)")?.split_once(' ')?;
        is_meant(found).then(|| user.to_owned())
    })
}

fn parent_of(pid: &str) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').nth(1)?.to_owned())
}
