//! A node's one port.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;

use crate::credential::Credential;
use crate::error::Error;
use crate::handshake::{self, Accepted, HANDSHAKE_WITHIN, Refusal, Socket};
use crate::stream::Stream;

/// The most connections that have yet to prove who they are. A further one ends the oldest.
const MAX_HANDSHAKES: usize = 1024;
const BACKLOG: u32 = 4096;
/// Connections that are proven but not yet taken.
const MAX_WAITING: usize = 64;

/// It accepts and shakes hands on a thread of its own, so a crowd of callers never delays the driver.
pub struct Listener {
    pub(crate) credential: Credential,
    pub(crate) accepted: mpsc::Receiver<Accepted>,
    address: SocketAddr,
    thread: Option<JoinHandle<()>>,
}

/// The raw streams that other nodes open with `dial`. Only a node's credential may open one.
pub struct Incoming(mpsc::Receiver<Socket>, Handle);

#[derive(Clone)]
struct Doors {
    credential: Credential,
    links: mpsc::Sender<Accepted>,
    streams: mpsc::Sender<Socket>,
    line: Arc<Mutex<()>>,
}

impl Listener {
    /// `Incoming` works at once; links and guests wait until the listener is given to `Net::node`.
    pub fn bind(address: &str, credential: &Credential) -> Result<(Self, Incoming), Error> {
        credential.holder.require_node()?;
        let (links, accepted) = mpsc::channel(MAX_WAITING);
        let (streams, incoming) = mpsc::channel(MAX_WAITING);
        let doors = Doors { credential: credential.clone(), links, streams, line: Arc::default() };
        let ((address, runtime), thread) =
            start(address, doors).map_err(|source| Error::Listen { address: address.to_owned(), source })?;
        Ok((
            Self { credential: credential.clone(), accepted, address, thread: Some(thread) },
            Incoming(incoming, runtime),
        ))
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Listener {
    /// The port is free when this returns.
    fn drop(&mut self) {
        self.accepted.close();
        self.thread.take().map(JoinHandle::join);
    }
}

impl Incoming {
    /// The runtime that shakes hands. A task that is spawned there shows how long callers wait.
    pub fn listener(&self) -> Handle {
        self.1.clone()
    }

    /// The stream belongs to the caller's runtime. Cancel-safe. `None` once the listener is gone.
    pub async fn accept(&mut self) -> Option<Stream> {
        loop {
            let mut socket = self.0.recv().await?;
            if handshake::adopt(&mut socket).is_ok() {
                return Some(Stream::new(socket));
            }
        }
    }
}

fn start(address: &str, doors: Doors) -> io::Result<((SocketAddr, Handle), JoinHandle<()>)> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let (bound, outcome) = std::sync::mpsc::channel();
    let thread = thread::Builder::new().name("hopstep-listen".into()).spawn(move || {
        let run = || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
                socket.set_reuseaddr(true)?;
                socket.bind(address)?;
                let listener = socket.listen(BACKLOG)?;
                let _ = bound.send(listener.local_addr().map(|address| (address, Handle::current())));
                tokio::select! {
                    () = serve(listener, &doors) => Ok(()),
                    () = doors.links.closed() => Ok(()),
                }
            })
        };
        if let Err(error) = run() {
            let _ = bound.send(Err(error));
        }
    })?;
    Ok((outcome.recv().map_err(io::Error::other)??, thread))
}

async fn serve(listener: TcpListener, doors: &Doors) {
    let mut tasks = JoinSet::new();
    let mut oldest_first = std::collections::VecDeque::new();
    loop {
        let (tcp, caller) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                // Most likely there is no file descriptor to spare.
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        let doors = doors.clone();
        oldest_first.push_back(tasks.spawn(async move {
            if let Ok(Err(error)) = tokio::time::timeout(HANDSHAKE_WITHIN, admit(tcp, doors)).await
                && !matches!(
                    error.kind(),
                    io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe
                )
            {
                tracing::info!("turned {caller} away: {error}");
            }
        }));
        oldest_first.retain(|task| !task.is_finished());
        if oldest_first.len() > MAX_HANDSHAKES
            && let Some(oldest) = oldest_first.pop_front()
        {
            oldest.abort();
        }
    }
}

async fn admit(tcp: TcpStream, doors: Doors) -> io::Result<()> {
    let mut accepted = handshake::accept(tcp, &doors.credential, &doors.line).await?;
    // A door that has closed drops the connection, which is all there is to say.
    if accepted.hello.is_stream() {
        handshake::write(&mut accepted.socket, &Ok::<(), Refusal>(())).await?;
        let _ = doors.streams.send(accepted.socket).await;
    } else {
        let _ = doors.links.send(accepted).await;
    }
    Ok(())
}
