//! Raw framed streams between nodes, for services that cannot wait for a membership.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use hopstep_protocol::limits::MAX_CONTROL_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use crate::credential::Credential;
use crate::error::Error;
use crate::frame;
use crate::handshake::{self, Hello, Socket};
use crate::line::Stage;

const READ_BYTES: usize = 1024;

/// Opens a raw stream to a node. It gives up after 2.5 s on a port that is silent, and with `TimedOut` after 10 s
/// on a node that is slow.
pub async fn dial(address: &str, credential: &Credential) -> Result<Stream, Error> {
    let (socket, ()) = handshake::connect(address.to_owned(), credential.clone(), Hello::Stream).await?;
    Ok(Stream::new(socket))
}

/// The same, but that node serves all other callers first. At each stage, this gives up unless it `stays`.
pub async fn dial_patiently(
    address: &str,
    credential: &Credential,
    stays: impl FnMut(Stage) -> bool,
) -> Result<Stream, Error> {
    handshake::connect_patiently(address, credential, stays).await.map(Stream::new)
}

/// Frames of up to `limits::MAX_CONTROL_BYTES` each way, between two nodes.
pub struct Stream {
    pub reader: StreamReader,
    pub writer: StreamWriter,
}

pub struct StreamReader {
    socket: ReadHalf<Socket>,
    buffer: BytesMut,
}

pub struct StreamWriter(WriteHalf<Socket>);

impl Stream {
    pub(crate) fn new(socket: Socket) -> Self {
        // Without these the stream still works, as long as the network forgets nothing.
        let _ = crate::tcp::keep_alive(socket.get_ref().0.get_ref());
        let (socket, writer) = tokio::io::split(socket);
        Self { reader: StreamReader { socket, buffer: BytesMut::new() }, writer: StreamWriter(writer) }
    }

    /// Moves it to the current runtime, so that the one that it came from is never woken for it again.
    pub fn adopt(self) -> io::Result<Self> {
        let mut socket = self.reader.socket.unsplit(self.writer.0);
        handshake::adopt(&mut socket)?;
        let (socket, writer) = tokio::io::split(socket);
        Ok(Self { reader: StreamReader { socket, buffer: self.reader.buffer }, writer: StreamWriter(writer) })
    }
}

impl StreamReader {
    /// How much has arrived of the next frame.
    pub fn buffered(&self) -> usize {
        self.buffer.len()
    }

    /// Cancel-safe. The end of the stream is an error.
    pub async fn recv(&mut self) -> io::Result<Bytes> {
        loop {
            if let Some(frame) = frame::take(&mut self.buffer, MAX_CONTROL_BYTES)? {
                if frame.len() > 64 * READ_BYTES {
                    // Or the stream would keep a buffer as large as its largest frame.
                    self.buffer = BytesMut::from(&self.buffer[..]);
                }
                return Ok(frame);
            }
            self.buffer.reserve(READ_BYTES);
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

impl StreamWriter {
    /// Not cancel-safe: drop the stream if this is cut short.
    pub async fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        let length = (frame::checked_length(frame.len(), MAX_CONTROL_BYTES)? as u32).to_le_bytes();
        self.0.write_all_buf(&mut Buf::chain(&length[..], frame)).await?;
        self.0.flush().await
    }

    /// The same for several, which then share their packets.
    pub async fn send_all(&mut self, frames: &[Vec<u8>]) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(frames.iter().map(|it| size_of::<u32>() + it.len()).sum());
        for frame in frames {
            bytes.extend((frame::checked_length(frame.len(), MAX_CONTROL_BYTES)? as u32).to_le_bytes());
            bytes.extend(frame);
        }
        self.0.write_all(&bytes).await?;
        self.0.flush().await
    }
}
