//! TCP doubles its wait after each loss, so a connection can stay silent for as long again as the network was.
//! A new connection has no such past.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::AsRawFd;
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// The kernel itself repeats a connection's first packet only after a second.
const KNOCK_EVERY: Duration = Duration::from_millis(250);
const PROBE_EVERY: Duration = Duration::from_secs(2);
const UNACKNOWLEDGED_FOR: Duration = Duration::from_secs(10);
/// After this long, a name's last addresses are tried too.
const LOOK_UP_PATIENCE: Duration = Duration::from_millis(250);

/// Each name's last answer. Nobody waits for the lock, as a process may have been forked while it was held.
static LAST_FOUND: Mutex<BTreeMap<String, Vec<SocketAddr>>> = Mutex::new(BTreeMap::new());

/// Keeps a firewall from forgetting an idle connection, and ends one whose packets no longer get through.
pub(crate) fn keep_alive(tcp: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(tcp);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY))?;
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR))
}

pub async fn connect(address: &str) -> io::Result<TcpStream> {
    match address.parse() {
        Ok(number) => connect_to(&[number]).await,
        Err(_) => connect_by_name(address, |name| Ok(name.to_socket_addrs()?.collect())).await,
    }
}

/// If the look-up fails or is slow, the last answer serves. That may have come too late for its own caller.
async fn connect_by_name(
    name: &str,
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
) -> io::Result<TcpStream> {
    let key = name.to_owned();
    let looking = tokio::task::spawn_blocking(move || {
        let found = look_up(&key)?;
        LAST_FOUND.try_lock().map(|mut all| all.insert(key, found.clone()));
        io::Result::Ok(found)
    });
    // The node may have moved, so a failure there says nothing.
    let at_last_address = |after| async move {
        sleep(after).await;
        let last = LAST_FOUND.try_lock()?.get(name)?.clone();
        connect_to(&last).await.ok()
    };
    tokio::select! {
        biased;
        found = looking => match found? {
            Ok(addresses) => connect_to(&addresses).await,
            Err(unknown) => at_last_address(Duration::ZERO).await.ok_or(unknown),
        },
        Some(tcp) = at_last_address(LOOK_UP_PATIENCE) => Ok(tcp),
    }
}

/// The first attempt goes on beside the later ones, as a round trip can be longer than they last.
async fn connect_to(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let attempt = || TcpStream::connect(addresses);
    let later_attempts = async {
        sleep(KNOCK_EVERY).await;
        loop {
            if let Ok(outcome) = timeout(KNOCK_EVERY, attempt()).await {
                return outcome;
            }
        }
    };
    tokio::select! {
        biased;
        outcome = attempt() => outcome,
        outcome = later_attempts => outcome,
    }
}

/// Whether the network has lost what was sent. The kernel of a machine that is only slow still acknowledges it.
pub(crate) fn is_backing_off(tcp: &TcpStream) -> bool {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: a `tcp_info` is plain numbers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            tcp.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        info.tcpi_retransmits > 0
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const SLOW: Duration = Duration::from_secs(3);

    /// Here a name is its own address.
    fn look_up_slowly(name: &str) -> io::Result<Vec<SocketAddr>> {
        std::thread::sleep(SLOW);
        Ok(name.to_socket_addrs()?.collect())
    }

    #[tokio::test]
    async fn an_answer_that_comes_too_late_serves_a_later_caller() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let name = listener.local_addr().unwrap().to_string();
        for _ in 0..10 {
            if let Ok(tcp) = timeout(SLOW / 2, connect_by_name(&name, look_up_slowly)).await {
                return assert_eq!(tcp.unwrap().peer_addr().unwrap().to_string(), name);
            }
        }
        panic!("no caller got through");
    }

    #[tokio::test]
    async fn a_refusal_at_the_last_address_waits_for_the_new_one() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let name = listener.local_addr().unwrap().to_string();
        let shut = tokio::net::TcpSocket::new_v4().unwrap();
        shut.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        LAST_FOUND.lock().insert(name.clone(), vec![shut.local_addr().unwrap()]);
        let tcp = connect_by_name(&name, look_up_slowly).await.unwrap();
        assert_eq!(tcp.peer_addr().unwrap().to_string(), name);
    }
}
