//! A node's one port.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::credential::Credential;
use crate::error::Error;
use crate::handshake::{self, Accepted, Caller, HANDSHAKE_WITHIN, Refusal, Socket};
use crate::line::Line;
use crate::stream::Stream;

/// The most connections that have yet to prove who they are. A further one ends the oldest.
const MAX_HANDSHAKES: usize = 1024;
/// The same for those that wait in the line, and so cost only a socket.
const MAX_IN_LINE: usize = 4096;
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

struct Doors {
    credential: Credential,
    links: mpsc::Sender<Accepted>,
    streams: mpsc::Sender<Socket>,
    line: Line,
    in_line: Strangers<MAX_IN_LINE>,
    handshakes: Strangers<MAX_HANDSHAKES>,
}

/// The tasks of callers that have yet to prove who they are, oldest first.
#[derive(Default)]
struct Strangers<const MOST: usize>(Mutex<VecDeque<AbortHandle>>);

impl<const MOST: usize> Strangers<MOST> {
    fn spawn(&self, from: SocketAddr, work: impl Future<Output = io::Result<()>> + Send + 'static) {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
        let task = tokio::spawn(async move {
            if let Err(error) = work.await
                && !matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe | TimedOut)
            {
                tracing::info!("turned {from} away: {error}");
            }
        });
        let mut tasks = self.0.lock();
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MOST {
            tasks.pop_front().inspect(AbortHandle::abort);
        }
        tasks.push_back(task.abort_handle());
    }
}

impl Listener {
    /// `Incoming` works at once; links and guests wait until the listener is given to `Net::node`.
    pub fn bind(address: &str, credential: &Credential) -> Result<(Self, Incoming), Error> {
        credential.holder.require_node()?;
        let (links, accepted) = mpsc::channel(MAX_WAITING);
        let (streams, incoming) = mpsc::channel(MAX_WAITING);
        let (line, in_line, handshakes) = Default::default();
        let doors =
            Doors { credential: credential.clone(), links, streams, line, in_line, handshakes }.into();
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

fn start(address: &str, doors: Arc<Doors>) -> io::Result<((SocketAddr, Handle), JoinHandle<()>)> {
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

async fn serve(listener: TcpListener, doors: &Arc<Doors>) {
    loop {
        let (tcp, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                // Most likely there is no file descriptor to spare.
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        doors.handshakes.spawn(from, receive(tcp, from, doors.clone()));
    }
}

async fn receive(tcp: TcpStream, from: SocketAddr, doors: Arc<Doors>) -> io::Result<()> {
    let receiving = async {
        let caller = handshake::hear(tcp).await?;
        if !handshake::can_wait(&caller) {
            return admit(caller, &doors).await;
        }
        doors.in_line.spawn(from, wait_in_line(caller, from, doors.clone()));
        Ok(())
    };
    timeout(HANDSHAKE_WITHIN, receiving).await?
}

async fn wait_in_line(mut caller: Caller, from: SocketAddr, doors: Arc<Doors>) -> io::Result<()> {
    doors.line.take_turn(&mut caller.io).await?;
    let own = doors.clone();
    doors.handshakes.spawn(from, async move { timeout(HANDSHAKE_WITHIN, admit(caller, &own)).await? });
    Ok(())
}

async fn admit(caller: Caller, doors: &Doors) -> io::Result<()> {
    let mut accepted = handshake::accept(caller, &doors.credential).await?;
    // A door that has closed drops the connection, which is all there is to say.
    if accepted.hello.is_stream() {
        handshake::write(&mut accepted.socket, &Ok::<(), Refusal>(())).await?;
        let _ = doors.streams.send(accepted.socket).await;
    } else {
        let _ = doors.links.send(accepted).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use hopstep_protocol::{Identity, Role};
    use tokio::task::JoinSet;

    use super::*;
    use crate::{Authority, Stage, dial, dial_patiently};

    #[tokio::test]
    async fn callers_that_can_wait_are_told_so_and_are_passed_by_others_but_never_shed() {
        const CROWD: usize = MAX_HANDSHAKES + 100;
        let most = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
        let limit = rustix::process::Rlimit { current: most, maximum: most };
        rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
        let identity = Identity { user: "node".into(), role: Role::Node };
        let credential = Authority::create().unwrap().issue(&identity).unwrap();
        let ((links, _guests), (streams, _streams)) = (mpsc::channel(1), mpsc::channel(2 * CROWD));
        let (line, in_line, handshakes) = Default::default();
        let doors =
            Arc::new(Doors { credential: credential.clone(), links, streams, line, in_line, handshakes });
        let ((address, _), _thread) = start("127.0.0.1:0", doors.clone()).unwrap();
        let (address, front) = (address.to_string(), doors.line.0.lock().await);

        let (told, mut crowd) = (Arc::<AtomicUsize>::default(), JoinSet::new());
        for _ in 0..CROWD {
            let (address, credential, mut told) = (address.clone(), credential.clone(), Some(told.clone()));
            let stays = move |stage| {
                told.take_if(|_| stage == Stage::InLine).map(|it| it.fetch_add(1, Ordering::Relaxed));
                true
            };
            crowd.spawn(async move { dial_patiently(&address, &credential, stays).await.map(drop) });
            tokio::task::yield_now().await;
        }
        while told.load(Ordering::Relaxed) < CROWD {
            assert!(crowd.try_join_next().is_none());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        dial(&address, &credential).await.unwrap();
        assert!(dial_patiently(&address, &credential, |stage| stage != Stage::InLine).await.is_err());
        drop(front);
        crowd.join_all().await.into_iter().for_each(Result::unwrap);
    }
}
