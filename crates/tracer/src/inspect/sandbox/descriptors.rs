//! Gives a copy descriptors of its own.
//!
//! Every number stays taken, or a file object of the job's would come to read whatever is opened next. What can
//! be made anew is: a file that is open only for reading, and the means by which a native event loop wakes itself,
//! as polars's does. Any other descriptor fails, except in `fstat`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;

use super::check;

/// `printed` becomes standard output and error, and `answer` stays.
pub(super) fn replace(answer: RawFd, printed: RawFd) -> io::Result<()> {
    let dead = File::options().read(true).custom_flags(libc::O_PATH).open("/dev/null")?;
    let entries = fs::read_dir("/proc/self/fd")?.flatten();
    let open: Vec<RawFd> = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
    let open = open.into_iter().filter(|it| ![answer, printed, dead.as_raw_fd()].contains(it));
    // The listing's own descriptor has been closed, and drops out here.
    let mut old: Vec<_> = open.filter_map(Old::read).collect();
    // An epoll comes after the counters that it watches.
    old.sort_by_key(|old| old.is("eventpoll"));
    let mut counters = BTreeMap::new();
    for old in old {
        let anew = match () {
            () if old.is("eventfd") => old.counter(&mut counters),
            () if old.is("eventpoll") => old.epoll(&counters),
            () => old.file().or_else(|| old.only_to_stat()),
        };
        let new = anew.as_ref().map_or(dead.as_raw_fd(), AsRawFd::as_raw_fd);
        // SAFETY: it takes numbers, and the old descriptor's users find the new one.
        check(unsafe { libc::dup2(if matches!(old.number, 1 | 2) { printed } else { new }, old.number) })?;
    }
    Ok(())
}

/// The numbers of the counters that have been made anew, each with the id of the job's.
type Counters = BTreeMap<RawFd, Option<u64>>;

/// A descriptor of the job's, as `/proc` shows it.
struct Old {
    number: RawFd,
    target: String,
    info: String,
}

impl Old {
    fn read(number: RawFd) -> Option<Self> {
        let target = fs::read_link(format!("/proc/self/fd/{number}")).ok()?.display().to_string();
        let info = fs::read_to_string(format!("/proc/self/fdinfo/{number}")).unwrap_or_default();
        Some(Self { number, target, info })
    }

    fn is(&self, kind: &str) -> bool {
        self.target == format!("anon_inode:[{kind}]")
    }

    fn flags(&self) -> Option<libc::c_int> {
        field(&self.info, "flags:", 8).map(|flags| flags as libc::c_int)
    }

    fn file(&self) -> Option<OwnedFd> {
        let path = format!("/proc/self/fd/{}", self.number);
        let only_reads = self.flags()? & (libc::O_ACCMODE | libc::O_PATH) == libc::O_RDONLY;
        let mut file =
            (only_reads && fs::metadata(&path).ok()?.is_file()).then(|| File::open(&path).ok())??;
        file.seek(SeekFrom::Start(field(&self.info, "pos:", 10)?)).ok().map(|_| file.into())
    }

    fn only_to_stat(&self) -> Option<OwnedFd> {
        let path = format!("/proc/self/fd/{}", self.number);
        File::options().read(true).custom_flags(libc::O_PATH).open(path).ok().map(OwnedFd::from)
    }

    fn counter(&self, counters: &mut Counters) -> Option<OwnedFd> {
        let id = field(&self.info, "eventfd-id:", 10);
        let twin = counters.iter().find(|(_, its)| id.is_some() && **its == id).map(|(number, _)| *number);
        let count = field(&self.info, "eventfd-count:", 16)?.min(u32::MAX.into()) as u32;
        let is_semaphore = field(&self.info, "eventfd-semaphore:", 10) == Some(1);
        let flags = self.flags()? & libc::EFD_NONBLOCK | if is_semaphore { libc::EFD_SEMAPHORE } else { 0 };
        // SAFETY: both calls take numbers, and give a new descriptor.
        let new = unsafe { owned(twin.map_or_else(|| libc::eventfd(count, flags), |twin| libc::dup(twin))) }?;
        counters.insert(self.number, id);
        Some(new)
    }

    fn epoll(&self, counters: &Counters) -> Option<OwnedFd> {
        // SAFETY: it takes a number, and gives a new descriptor.
        let new = unsafe { owned(libc::epoll_create1(0)) }?;
        for line in self.info.lines() {
            let watched = field(line, "tfd:", 10).map(|number| number as RawFd);
            if let Some(watched) = watched.filter(|number| counters.contains_key(number)) {
                let mut event = libc::epoll_event {
                    events: field(line, "events:", 16)? as u32,
                    u64: field(line, "data:", 16)?,
                };
                // SAFETY: it takes numbers and a valid struct.
                unsafe { libc::epoll_ctl(new.as_raw_fd(), libc::EPOLL_CTL_ADD, watched, &mut event) };
            }
        }
        Some(new)
    }
}

/// The number that follows `name`.
fn field(text: &str, name: &str, radix: u32) -> Option<u64> {
    u64::from_str_radix(text.split_whitespace().skip_while(|word| *word != name).nth(1)?, radix).ok()
}

/// # Safety
/// `returned` is an error, or a descriptor that nothing else owns.
unsafe fn owned(returned: RawFd) -> Option<OwnedFd> {
    // SAFETY: the caller says so.
    (returned >= 0).then(|| unsafe { OwnedFd::from_raw_fd(returned) })
}
