//! Where a node listens, and the address that it gives to the others.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Result, anyhow, ensure};
use hopstep_node::Config;

const DEFAULT: &str = "127.0.0.1:7411";

/// From `--listen`, `--advertise` and the node's address in the cluster file. With no second, it advertises the first.
pub fn addresses(
    listen: Option<String>,
    advertise: Option<String>,
    listed: Option<String>,
    join: &[String],
) -> Result<(String, Option<String>)> {
    let is_everywhere = |listen: &String| listen.parse().is_ok_and(|at: SocketAddr| at.ip().is_unspecified());
    let advertise = advertise.or(listed.clone().filter(|_| listen.as_ref().is_none_or(is_everywhere)));
    let listen = listen.or(listed).unwrap_or_else(|| DEFAULT.into());
    // Debian and Ubuntu give a machine's own name as 127.0.1.1. That does not say by which interface others reach it.
    if !says_loopback(&listen)
        && let Some(own) = loopback_of(&listen)
    {
        let any = if own.is_ipv4() { "0.0.0.0" } else { "[::]" };
        let why = format!(
            "{listen} is {} on this machine, where other machines cannot reach it: give --listen with this \
             machine's own address, or --listen {any}:{} for every interface, and --advertise {listen}",
            own.ip(),
            own.port()
        );
        ensure!(join.iter().all(|it| loopback_of(it).is_some()), why);
        eprintln!("hopstep: {why}");
    }
    Ok((listen, advertise))
}

/// The listener reports a name that cannot be looked up.
fn loopback_of(address: &str) -> Option<SocketAddr> {
    address.to_socket_addrs().ok()?.find(|it| it.ip().is_loopback())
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
    fn a_machines_own_name_does_not_ask_for_loopback() {
        for address in ["127.0.1.1:7411", "Localhost:7411", "n0.localhost:7411", "ip6-localhost:7411"] {
            assert!(says_loopback(address), "{address}");
        }
        assert!(!says_loopback("n0:7411"));
    }
}
