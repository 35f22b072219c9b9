//! Keeps what one task sets on its output, as Node.js does `O_NONBLOCK`, from reaching every other worker.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};

/// In a new worker. Flags are kept with the open file, so it opens each pipe again. One that it may not open stays shared.
pub(crate) fn reopen_pipes() {
    for number in [libc::STDOUT_FILENO, libc::STDERR_FILENO] {
        let path = format!("/proc/self/fd/{number}");
        if std::fs::metadata(&path).is_ok_and(|it| it.file_type().is_fifo())
            // Without the flag, this would wait for a reader that has gone.
            && let Ok(own) = File::options().write(true).custom_flags(libc::O_NONBLOCK).open(&path)
        {
            // SAFETY: both descriptors are open, and the worker has one thread.
            unsafe {
                libc::fcntl(own.as_raw_fd(), libc::F_SETFL, 0);
                libc::dup2(own.as_raw_fd(), number);
            }
        }
    }
}
