//! A container's first process inherits each orphan there, such as what a health check leaves behind.

use std::time::Duration;

/// The node waits for its own children at once, so a child that has been dead for this long is none of them.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Run this on the main thread, which is the one that inherits.
pub async fn reap() {
    let mut last = None;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if last.is_some() && dead_child(libc::WNOWAIT) == last {
            while dead_child(0).is_some() {}
        }
        last = dead_child(libc::WNOWAIT);
    }
}

fn dead_child(options: libc::c_int) -> Option<libc::pid_t> {
    // The fence's threads wait for the processes that they trace.
    let options = options | libc::WEXITED | libc::WNOHANG | libc::__WNOTHREAD;
    // SAFETY: zeroes are a valid `siginfo_t`, which the call fills in only if a child has ended.
    unsafe {
        let mut info: libc::siginfo_t = std::mem::zeroed();
        libc::waitid(libc::P_ALL, 0, &raw mut info, options);
        Some(info.si_pid()).filter(|pid| *pid != 0)
    }
}
