//! TCP doubles its wait after each loss, so a connection can stay silent for as long again as the network was.

use std::os::fd::AsRawFd;

use tokio::net::TcpStream;

const TCP_RTO_MAX_MS: libc::c_int = 44;

/// A second is the lowest cap that the kernel takes, and one before 6.15 takes none.
pub(crate) fn limit_backoff(tcp: &TcpStream) {
    for (option, value) in [(TCP_RTO_MAX_MS, 1000), (libc::TCP_THIN_LINEAR_TIMEOUTS, 1 as libc::c_int)] {
        let length = size_of_val(&value) as libc::socklen_t;
        // SAFETY: the kernel only reads `length` bytes of `value`.
        unsafe {
            libc::setsockopt(tcp.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw const value).cast(), length)
        };
    }
}
