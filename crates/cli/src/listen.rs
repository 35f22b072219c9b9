//! Where a node listens, and the address that it gives to the others.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};

use anyhow::anyhow;
use hopstep_node::Config;

const DEFAULT: &str = "127.0.0.1:7411";

/// From `--listen`, `--advertise` and the node's address in the cluster file. With no second, it advertises the first.
pub fn addresses(
    listen: Option<String>,
    advertise: Option<String>,
    listed: Option<String>,
) -> (String, Option<String>) {
    let is_everywhere = |listen: &String| listen.parse().is_ok_and(|at: SocketAddr| at.ip().is_unspecified());
    let advertise = advertise.or(listed.clone().filter(|_| listen.as_ref().is_none_or(is_everywhere)));
    let listen = listen.or(listed).unwrap_or_else(|| DEFAULT.into());
    // The listener reports a name that cannot be looked up.
    match listen.to_socket_addrs().ok().and_then(|found| wildcard_for(&listen, found)) {
        Some(wildcard) => (wildcard.to_string(), advertise.or(Some(listen))),
        None => (listen, advertise),
    }
}

/// Debian and Ubuntu give a machine's own name as 127.0.1.1. That does not say by which interface others reach it.
fn wildcard_for(address: &str, mut found: impl Iterator<Item = SocketAddr>) -> Option<SocketAddr> {
    // Port 0 cannot be advertised by name.
    let own = found.find(|it| it.ip().is_loopback() && it.port() != 0).filter(|_| !says_loopback(address))?;
    let any: IpAddr = if own.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    Some((any, own.port()).into())
}

fn says_loopback(address: &str) -> bool {
    address.parse().is_ok_and(|at: SocketAddr| at.ip().is_loopback())
        || address.to_ascii_lowercase().split(['.', ':']).any(|label| label.ends_with("localhost"))
}

/// A container's host name is seldom in the cluster file, so its node takes the default.
pub fn warn_if_out_of_reach(Config { name, listen, advertise, join, .. }: &Config) {
    let is_on_loopback = says_loopback(advertise.as_ref().unwrap_or(listen));
    if is_on_loopback && !join.is_empty() && !join.iter().any(|it| says_loopback(it)) {
        tracing::warn!(
            "{name} can be reached only on loopback, so it cannot join nodes on other machines: give it a --name \
             that the cluster file lists, or --listen 0.0.0.0:7411 and --advertise with this machine's address"
        );
    }
}

/// Says what to do about an address that leads here only from outside, as a container's published port does.
pub fn advise(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(hopstep_net::Error::Listen { address, source })
            if source.kind() == io::ErrorKind::AddrNotAvailable =>
        {
            let port = address.rsplit(':').next().unwrap_or_default();
            anyhow!(
                "cannot listen on {address}, which is not this machine's: check --name, or behind NAT or in a \
                 container give --listen 0.0.0.0:{port}"
            )
        }
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machines_name_that_gives_loopback_means_every_interface() {
        for (address, found, wildcard) in [
            ("n0:7411", "127.0.1.1:7411", Some("0.0.0.0:7411")),
            ("n0.example:7411", "[::1]:7411", Some("[::]:7411")),
            ("n0:7411", "10.0.0.1:7411", None),
            ("n0:0", "127.0.1.1:0", None),
            ("127.0.1.1:7411", "127.0.1.1:7411", None),
            ("Localhost:7411", "127.0.0.1:7411", None),
            ("n0.localhost:7411", "127.0.0.1:7411", None),
            ("ip6-localhost:7411", "[::1]:7411", None),
        ] {
            let chosen = wildcard_for(address, [found.parse().unwrap()].into_iter());
            assert_eq!(chosen.map(|it| it.to_string()).as_deref(), wildcard, "{address}");
        }
    }
}
