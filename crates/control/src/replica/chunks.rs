//! A snapshot's chunks on their way. The next is sent only when the receiver is reading, as a connection whose
//! buffers stay full for 10 s is ended, and a slow disk may take longer over one chunk.

use std::io;
use std::time::Duration;

use crate::store::{Chunk, Fallible, blocking};
use crate::wire::{Connection, within};

/// For a chunk of about 1 MiB, however slow the link or the disk.
pub(super) const CHUNK_WITHIN: Duration = Duration::from_secs(120);

/// For all but the last, which is empty.
pub(super) async fn send(connection: &mut Connection, chunk: Chunk) -> io::Result<()> {
    connection.call_while_heard::<_, bool>(chunk, CHUNK_WITHIN).await.map(drop)
}

/// Stores each chunk in `sink`, off this thread, while the next arrives.
pub(super) async fn receive<S: Send + 'static>(
    connection: &mut Connection,
    mut sink: S,
    store: fn(&mut S, Chunk) -> Fallible<()>,
) -> io::Result<S> {
    let mut chunk: Chunk = within(CHUNK_WITHIN, connection.recv()).await?;
    while !chunk.is_empty() {
        let storing = blocking(move || store(&mut sink, chunk).map(|()| sink));
        (sink, chunk) = tokio::try_join!(storing, within(CHUNK_WITHIN, connection.call(true)))?;
    }
    Ok(sink)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use hopstep_net::{Authority, Listener, dial};
    use hopstep_protocol::{Identity, Role};

    use super::*;

    #[tokio::test]
    async fn a_disk_that_stalls_for_longer_than_tcp_waits_gets_every_chunk() {
        let identity = Identity { user: "node".into(), role: Role::Node };
        let credential = Authority::create().unwrap().issue(&identity).unwrap();
        let (listener, mut incoming) = Listener::bind("127.0.0.1:0", &credential).unwrap();
        let near = dial(&listener.local_addr().to_string(), &credential).await.unwrap();
        let far = incoming.accept().await.unwrap();
        let (mut near, mut far) = (Connection::Remote(near.into()), Connection::Remote(far.into()));
        let sending = async {
            for number in 0..32 {
                send(&mut near, vec![(vec![number].into(), Bytes::from(vec![0; 1 << 20]))]).await?;
            }
            near.send(Chunk::new()).await
        };
        let receiving = receive(&mut far, Vec::new(), |numbers, chunk| {
            std::thread::sleep(Duration::from_secs(if chunk[0].0[0] == 0 { 12 } else { 0 }));
            numbers.push(chunk[0].0[0]);
            Ok(())
        });
        assert_eq!(tokio::try_join!(sending, receiving).unwrap().1, Vec::from_iter(0..32));
    }
}
