//! The start of every connection: mutual TLS, then a hello and its answer.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::{GuestKind, Member, PeerId, wire};
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsConnector, TlsStream};

use crate::credential::{Credential, Holder, SERVER_NAME};
use crate::error::Error;
use crate::frame::{self, MAX_FRAME_BYTES, malformed};
use crate::{line, tcp};

pub(crate) const HANDSHAKE_WITHIN: Duration = Duration::from_secs(10);
/// A stream's caller may have another address to try. Giving up at this stage wastes nothing of the far
/// side's, while giving up on a handshake makes a crowd larger.
const REACH_WITHIN: Duration = Duration::from_millis(2500);
const MAX_HELLO_BYTES: usize = 1024;
/// By itself, rustls asks the kernel for only 4 KiB at a time.
const READ_BYTES: usize = 32 << 10;

pub(crate) type Socket = TlsStream<BufReader<TcpStream>>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Hello {
    Stream,
    Node(PeerId),
    Guest {
        nonce: u64,
        kind: GuestKind,
    },
    /// From a guest that has another gateway.
    Shortcut {
        nonce: u64,
        kind: GuestKind,
    },
    /// A `Stream` whose handshake comes after all others.
    PatientStream,
}

impl Hello {
    pub fn is_stream(self) -> bool {
        matches!(self, Self::Stream | Self::PatientStream)
    }
}

/// The answer to a hello is a `Result` of these two. A stream's welcome is `()`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Welcome {
    pub node: PeerId,
    /// For a guest.
    pub members: Vec<Member>,
    pub cancels: Vec<CancelOrder>,
    pub dedicated: Vec<PeerId>,
    pub era: u64,
    pub descent: crate::Descent,
    /// A life up to this `number` that is not listed is over.
    pub lives: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    Because(String),
    Revoked,
}

/// A guest's id follows from its certificate, so it is the same at every gateway and nobody else's to claim.
pub(crate) fn guest_id(holder: &Holder, nonce: u64) -> PeerId {
    let hash =
        blake3::Hasher::new().update(holder.fingerprint.as_bytes()).update(&nonce.to_le_bytes()).finalize();
    PeerId::guest(u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])))
}

pub(crate) async fn connect<W: DeserializeOwned>(
    address: String,
    credential: Credential,
    hello: Hello,
) -> Result<(Socket, W), Error> {
    let attempt = async { greet(reach(&address, &credential, hello).await?, hello).await };
    let outcome = timeout(HANDSHAKE_WITHIN, attempt).await.unwrap_or_else(|late| Err(late.into()));
    explain(outcome, address, &credential)
}

/// Opens a stream after all other callers. While it has to wait, it asks now and then whether it `stays`.
pub(crate) async fn connect_patiently(
    address: &str,
    credential: &Credential,
    stays: impl FnMut(line::Stage) -> bool,
) -> Result<Socket, Error> {
    let attempt = async {
        let mut tls = reach(address, credential, Hello::PatientStream).await?;
        if let Some(tcp) = tls.get_mut() {
            line::await_turn(tcp, stays).await?;
        }
        timeout(HANDSHAKE_WITHIN, greet(tls, Hello::PatientStream)).await?
    };
    explain(attempt.await, address.into(), credential).map(|(socket, ())| socket)
}

type Opening = tokio_rustls::Connect<BufReader<TcpStream>>;
type Greeted<W> = io::Result<(Socket, Result<W, Refusal>)>;

/// Ends once TLS's first message is sent.
async fn reach(address: &str, credential: &Credential, hello: Hello) -> io::Result<Opening> {
    let name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
    let reach_within = if hello.is_stream() { REACH_WITHIN } else { HANDSHAKE_WITHIN };
    let reached = timeout(reach_within, tcp::connect(address)).await;
    let tcp = buffered(reached.map_err(|_| io::ErrorKind::HostUnreachable)??)?;
    let offers = Vec::from_iter(matches!(hello, Hello::PatientStream).then(|| line::CAN_WAIT.to_vec()));
    let (connector, mut first) = (TlsConnector::from(credential.client.clone()), Vec::new());
    let mut tls = connector.with_alpn(offers).connect_with(name, tcp, |tls| drop(tls.write_tls(&mut first)));
    if let Some(tcp) = tls.get_mut() {
        tcp.write_all(&first).await?;
    }
    Ok(tls)
}

async fn greet<W: DeserializeOwned>(tls: Opening, hello: Hello) -> Greeted<W> {
    let mut socket = tls.await?.into();
    write(&mut socket, &(wire::VERSION, hello)).await?;
    let answer = postcard::from_bytes(&read(&mut socket, MAX_FRAME_BYTES).await?).map_err(malformed)?;
    Ok((socket, answer))
}

fn explain<W>(outcome: Greeted<W>, address: String, credential: &Credential) -> Result<(Socket, W), Error> {
    match outcome {
        Ok((socket, Ok(welcome))) => Ok((socket, welcome)),
        Ok((_, Err(Refusal::Because(why)))) => Err(Error::Refused { address, why }),
        Ok((_, Err(Refusal::Revoked))) => Err(Error::Revoked(credential.identity().user.clone())),
        Err(source) => Err(match source.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_) | rustls::Error::AlertReceived(_)) => {
                Error::Refused { address, why: format!("the credential is not this cluster's ({source})") }
            }
            _ => Error::Unreachable { address, source },
        }),
    }
}

/// A connection whose hello is still to be answered.
pub(crate) struct Accepted {
    pub socket: Socket,
    pub holder: Holder,
    pub hello: Hello,
}

/// A connection whose first message of TLS has been read, which costs little.
pub(crate) type Caller = StartHandshake<BufReader<TcpStream>>;

pub(crate) async fn hear(tcp: TcpStream) -> io::Result<Caller> {
    LazyConfigAcceptor::new(Acceptor::default(), buffered(tcp)?).await
}

pub(crate) fn can_wait(caller: &Caller) -> bool {
    caller.client_hello().alpn().is_some_and(|mut offers| offers.any(|it| it == line::CAN_WAIT))
}

pub(crate) async fn accept(caller: Caller, credential: &Credential) -> io::Result<Accepted> {
    let mut socket: Socket = caller.into_stream(credential.server.clone()).await?.into();
    let certificate = socket.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let holder =
        certificate.and_then(|it| Holder::of(it)).ok_or_else(|| malformed("a certificate names no user"))?;
    let bytes = read(&mut socket, MAX_HELLO_BYTES).await?;
    let (version, rest): (&str, _) = postcard::take_from_bytes(&bytes).map_err(malformed)?;
    let why = if version == wire::VERSION {
        let hello = postcard::from_bytes(rest).map_err(malformed)?;
        match holder.require_node() {
            Err(error) if !matches!(hello, Hello::Guest { .. } | Hello::Shortcut { .. }) => error.to_string(),
            _ => return Ok(Accepted { socket, holder, hello }),
        }
    } else {
        format!(
            "the node speaks {:?} and the caller {version:?}: install the same build on both",
            wire::VERSION
        )
    };
    write(&mut socket, &Err::<(), _>(Refusal::Because(why.clone()))).await?;
    Err(io::Error::other(why))
}

/// Moves a socket to the current runtime, so that the thread that accepted it is never woken for it again.
pub(crate) fn adopt(socket: &mut Socket) -> io::Result<()> {
    let tcp = socket.get_mut().0.get_mut();
    *tcp = TcpStream::from_std(tcp.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

pub(crate) async fn write(socket: &mut Socket, message: &impl Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::append(&mut bytes, |bytes| wire::encode(message, bytes));
    socket.write_all(&bytes).await?;
    socket.flush().await
}

async fn read(socket: &mut Socket, limit: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; frame::checked_length(socket.read_u32_le().await? as usize, limit)?];
    socket.read_exact(&mut bytes).await?;
    Ok(bytes)
}

fn buffered(tcp: TcpStream) -> io::Result<BufReader<TcpStream>> {
    tcp.set_nodelay(true)?;
    Ok(BufReader::with_capacity(READ_BYTES, tcp))
}

#[cfg(test)]
mod tests {
    use hopstep_protocol::{Identity, Role};

    use super::*;
    use crate::frame::{Endpoint, Frame, Packet, Signal};
    use crate::peers::Peers;
    use crate::{Authority, Event, Listener, Net};

    const NODE: PeerId = PeerId(1);

    /// A node, and a connection to it that has got through TLS with an engineer's credential.
    async fn connected() -> (Net, Socket, Credential) {
        let authority = Authority::create().unwrap();
        let issue = |role| authority.issue(&Identity { user: "ada".into(), role }).unwrap();
        let ((listener, _), guest) =
            (Listener::bind("127.0.0.1:0", &issue(Role::Node)).unwrap(), issue(Role::Engineer));
        let tcp = buffered(TcpStream::connect(listener.local_addr()).await.unwrap()).unwrap();
        let socket =
            TlsConnector::from(guest.client.clone()).connect(SERVER_NAME.try_into().unwrap(), tcp).await;
        (Net::node(NODE, listener), socket.unwrap().into(), guest)
    }

    #[tokio::test]
    async fn another_version_is_refused_by_name_whatever_its_hello_holds() {
        let (_node, mut socket, _) = connected().await;
        write(&mut socket, &("hopstep/0", [0xffu8; 9])).await.unwrap();
        let answer: Result<(), Refusal> =
            postcard::from_bytes(&read(&mut socket, 1024).await.unwrap()).unwrap();
        assert!(
            matches!(answer, Err(Refusal::Because(why)) if why.contains("hopstep/0") && why.contains(wire::VERSION))
        );
    }

    #[tokio::test]
    async fn a_guest_is_heard_as_itself_whoever_it_says_it_is() {
        let (mut node, mut socket, guest) = connected().await;
        write(&mut socket, &(wire::VERSION, Hello::Guest { nonce: 7, kind: GuestKind::Client }))
            .await
            .unwrap();
        let (mut claimed, mut packets) = (Peers::new(PeerId(2)), Vec::new());
        claimed.open_batch(NODE).unwrap().tail.push(1);
        claimed.transmit(|packet, _| packets.push(packet));
        let identity = Some(Identity { user: "root".into(), role: Role::Operator });
        let packet = Packet { identity, ..packets.remove(0) };
        assert!(matches!(
            packet,
            Packet { from: Endpoint { peer: PeerId(2), .. }, signal: Signal::Segment(_), .. }
        ));
        // A receipt, the frame, and a body of one byte.
        write(&mut socket, &([0u8; 4], Frame::Packet(packet), 1u8)).await.unwrap();

        let sender = async {
            loop {
                if let Event::Batch { from, .. } = node.next().await {
                    return from;
                }
            }
        };
        let sender = tokio::time::timeout(HANDSHAKE_WITHIN, sender).await.unwrap();
        assert_eq!(sender, guest_id(&guest.holder, 7));
        assert_eq!(node.identity(sender).as_ref(), Some(guest.identity()));
    }
}
