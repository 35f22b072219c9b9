//! Callers that can wait, such as a crowd of joiners, get their handshakes one at a time and after all others.
//!
//! One that waits is told so before TLS begins. It would otherwise hang up or call elsewhere, and so make the crowd
//! larger (journal/2840).

use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::handshake::HANDSHAKE_WITHIN;

/// Offered as a TLS protocol by such a caller, so the listener knows it before it has done any work.
pub(crate) const CAN_WAIT: &[u8] = b"hopstep-can-wait";
/// No TLS record begins with it.
const NOTICE: u8 = 0;
/// The time until the first notice, and between the others.
const NOTICES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(4));

/// How far a call that can wait has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// The node's kernel has answered. The node may be busy, or frozen.
    Connected,
    /// The node has said, or said again, that others are ahead.
    InLine,
}

#[derive(Default)]
pub(crate) struct Line(pub Mutex<()>);

impl Line {
    /// Between two turns, all other tasks of the thread run. It fails if the caller hangs up.
    pub async fn take_turn(&self, caller: &mut BufReader<TcpStream>) -> io::Result<()> {
        let mut turn = pin!(async {
            let _turn = self.0.lock().await;
            yield_now().await;
        });
        let mut pause = NOTICES.0;
        loop {
            tokio::select! {
                biased;
                _ = caller.fill_buf() => return Err(io::ErrorKind::UnexpectedEof.into()),
                () = &mut turn => return Ok(()),
                () = sleep(pause) => caller.write_u8(NOTICE).await?,
            }
            pause = NOTICES.1;
        }
    }
}

/// The caller's side. At each stage, it gives up unless it `stays`.
pub(crate) async fn await_turn(
    listener: &mut BufReader<TcpStream>,
    mut stays: impl FnMut(Stage) -> bool,
) -> io::Result<()> {
    let mut stage = Stage::Connected;
    while stays(stage) {
        if timeout(HANDSHAKE_WITHIN, listener.fill_buf()).await??.first() != Some(&NOTICE) {
            return Ok(());
        }
        listener.consume(1);
        stage = Stage::InLine;
    }
    Err(io::ErrorKind::WouldBlock.into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::net::TcpListener;
    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn other_work_passes_a_line_that_moves() {
        const CROWD: usize = 100;
        let (door, line) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<Line>::default());
        let (mut callers, mut sockets, mut served) = (Vec::new(), Vec::new(), JoinSet::new());
        for _ in 0..CROWD {
            callers.push(TcpStream::connect(door.local_addr().unwrap()).await.unwrap());
            sockets.push(BufReader::new(door.accept().await.unwrap().0));
        }
        for mut socket in sockets {
            let line = line.clone();
            served.spawn(async move { line.take_turn(&mut socket).await.map(|()| "joiner").unwrap() });
        }
        served.spawn(async { "member" });
        let order = served.join_all().await;
        assert!(order.iter().position(|it| *it == "member").unwrap() < CROWD / 10, "{order:?}");
    }
}
