//! A TCP proxy on loopback that can go silent, in either direction.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

#[derive(Clone, Copy, PartialEq)]
pub enum Flow {
    Open,
    Silent,
    /// Only what the server sends gets through.
    SilentInwards,
    /// 64 KiB every 50 ms at best.
    Slow,
    /// Connections that are open work, and new ones get no answer.
    Cold,
}

/// Dropping it closes its port and its connections.
pub struct Proxy {
    pub address: String,
    flow: watch::Sender<Flow>,
    _task: JoinSet<()>,
}

impl Proxy {
    pub async fn to(server: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (flow, flows) = watch::channel(Flow::Open);
        let mut task = JoinSet::new();
        task.spawn(async move {
            let (mut pumps, mut unanswered) = (JoinSet::new(), Vec::new());
            while let Ok((caller, _)) = listener.accept().await {
                if *flows.borrow() == Flow::Cold {
                    unanswered.push(caller);
                    continue;
                }
                let Ok(server) = TcpStream::connect(&server).await else { continue };
                let ((from_caller, to_caller), (from_server, to_server)) =
                    (caller.into_split(), server.into_split());
                pumps.spawn(pump(from_caller, to_server, flows.clone(), Flow::SilentInwards));
                pumps.spawn(pump(from_server, to_caller, flows.clone(), Flow::Silent));
            }
        });
        Self { address, flow, _task: task }
    }

    pub fn set(&self, flow: Flow) {
        self.flow.send_replace(flow);
    }
}

async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut flow: watch::Receiver<Flow>,
    stopped_by: Flow,
) {
    to.as_ref().set_nodelay(true).unwrap();
    let mut buffer = vec![0; 64 << 10];
    loop {
        let count = from.read(&mut buffer).await.unwrap_or(0);
        let Ok(now) = flow.wait_for(|it| *it != Flow::Silent && *it != stopped_by).await.map(|it| *it) else {
            return;
        };
        if now == Flow::Slow {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        if count == 0 || to.write_all(&buffer[..count]).await.is_err() {
            return;
        }
    }
}
