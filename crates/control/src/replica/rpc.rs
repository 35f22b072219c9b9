//! Raft's own messages.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::{RaftNetworkFactory, RaftNetworkV2, Snapshot};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Replica;
use super::chunks::{self, CHUNK_WITHIN};
use crate::command::{LogId, RaftNode, RaftNodeId, Types, Vote, size_of};
use crate::interim::GroupId;
use crate::life::Life;
use crate::store::{Branch, Image, Machine, blocking};
use crate::wire::{Connection, Purpose, Service, within};

const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// The most that is added for a slow disk. A vote always gets it, and entries twice what the last took.
const SLOWEST_SYNCS: Duration = Duration::from_secs(12);
/// A follower that stores data more slowly than this is taken to be stuck.
const SLOWEST_BYTES_PER_SECOND: u64 = 2 << 20;

pub(super) fn time_for(bytes: u64) -> Duration {
    ANSWER_WITHIN + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND)
}

#[derive(Serialize, Deserialize)]
enum Call {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
    /// Chunks follow, each once the last is answered, and then an empty one.
    Snapshot(Vote, SnapshotMetaOf<Types>),
}

/// openraft's `AppendResult`, which has no encoding of its own.
#[derive(Serialize, Deserialize)]
enum Appended {
    UpTo(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl Replica {
    pub(super) async fn answer_raft(&self, mut connection: Connection) -> io::Result<()> {
        loop {
            let call = connection.recv_aloud().await?;
            self.until_awake().await;
            match call {
                Call::Append(request) => {
                    let answer = match self.raft.append_entries(request).await.map_err(io::Error::other)? {
                        Ok(last) => Appended::UpTo(last),
                        Err(AppendError::Conflict { log_id, hint }) => {
                            Appended::Conflict(log_id, hint.map(|hint| hint.log_ids))
                        }
                        Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
                    };
                    connection.send(answer).await?;
                }
                Call::PreVote(request) | Call::Vote(request)
                    if !self.supervisor.is_eligible(request.last_log_id) =>
                {
                    return Ok(());
                }
                Call::PreVote(request) => {
                    connection.send(self.raft.pre_vote(request).await.map_err(io::Error::other)?).await?;
                }
                Call::Vote(request) => {
                    connection.send(self.raft.vote(request).await.map_err(io::Error::other)?).await?;
                }
                Call::Transfer(_) if !self.has_caught_up() => return Ok(()),
                Call::Transfer(request) => {
                    let answer = self.raft.handle_transfer_leader(request).await;
                    connection.send(answer.map_err(io::Error::other)?).await?;
                }
                Call::Snapshot(vote, meta) => {
                    let image = self.receive_image(&mut connection).await;
                    let image =
                        image.inspect_err(|why| tracing::warn!("cannot take a copy of the store: {why}"))?;
                    self.receiving.lock().1 = true;
                    let installed =
                        self.raft.install_full_snapshot(vote, Snapshot { meta, snapshot: image }).await;
                    *self.receiving.lock() = (0, false);
                    connection.send(installed.map_err(io::Error::other)?).await?;
                }
            }
        }
    }

    async fn receive_image(&self, connection: &mut Connection) -> io::Result<Image> {
        let store = self.store.clone();
        let spool = blocking(move || store.machine.spool(store.scratch_file()?)).await?;
        let (spool, ..) = chunks::receive(
            connection,
            (spool, 0, self.receiving.clone()),
            |(spool, bytes, receiving), chunk| {
                spool.push(&chunk)?;
                *bytes += size_of(&chunk);
                let mut receiving = receiving.lock();
                receiving.0 = receiving.0.max(*bytes);
                Ok(())
            },
        )
        .await?;
        Ok(spool.finish())
    }
}

#[derive(Clone)]
pub struct Dialer {
    pub life: Arc<Life>,
    pub group: GroupId,
    pub branch: Branch,
    pub machine: Machine,
}

impl RaftNetworkFactory<Types> for Dialer {
    type Network = Caller;

    async fn new_client(&mut self, target: RaftNodeId, raft_node: &RaftNode) -> Caller {
        Caller {
            dialer: self.clone(),
            target,
            raft_node: raft_node.clone(),
            connection: None,
            leeway: Duration::ZERO,
        }
    }
}

/// Raft keeps one for entries and another for heartbeats, so a large entry causes no election.
pub struct Caller {
    dialer: Dialer,
    target: RaftNodeId,
    raft_node: RaftNode,
    connection: Option<Connection>,
    leeway: Duration,
}

impl Caller {
    /// It is put back only after a whole exchange, so a call that is cut short closes it.
    async fn take_connection(&mut self) -> io::Result<Connection> {
        if let Some(connection) = self.connection.take() {
            return Ok(connection);
        }
        let Dialer { life, group, branch, machine } = &self.dialer;
        let address = life.address_in(&machine.roster(), &self.raft_node);
        let purpose =
            Purpose::Replica(*group, self.target, Service::Raft(self.raft_node.store, branch.clone()));
        within(ANSWER_WITHIN, life.dial(&address, purpose)).await
    }

    async fn call<R: DeserializeOwned + Send + 'static>(&mut self, call: Call) -> Result<R, RPCError<Types>> {
        let calling = async {
            let mut connection = self.take_connection().await?;
            let leeway = if matches!(call, Call::Append(_)) { self.leeway } else { SLOWEST_SYNCS };
            let began = Instant::now();
            let silence = time_for(size_of(&call)) + leeway;
            let answer = connection.call_while_heard(call, silence).await;
            self.leeway = (began.elapsed() * 2).min(SLOWEST_SYNCS);
            let answer = answer?;
            self.connection = Some(connection);
            Ok(answer)
        };
        Ok(calling.await.map_err(|why: io::Error| Unreachable::new(&why))?)
    }

    async fn send_image(&mut self, call: Call, mut image: Image) -> io::Result<SnapshotResponse<Types>> {
        let mut connection = self.take_connection().await?;
        within(ANSWER_WITHIN, connection.send(call)).await?;
        let mut bytes = 0;
        loop {
            let chunk;
            (chunk, image) = blocking(move || Ok((image.next_chunk()?, image))).await?;
            bytes += size_of(&chunk);
            if chunk.is_empty() {
                drop(image);
                // The last chunk may still be on its way to the disk, and installing copies them all.
                return within(time_for(bytes) + CHUNK_WITHIN, connection.call(chunk)).await;
            }
            chunks::send(&mut connection, chunk).await?;
        }
    }
}

impl RaftNetworkV2<Types> for Caller {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        Ok(match self.call(Call::Append(request)).await? {
            Appended::UpTo(last) => Ok(last),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(Call::PreVote(request)).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(Call::Vote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        self.call(Call::Transfer(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Image>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            sent = self.send_image(Call::Snapshot(vote, snapshot.meta), snapshot.snapshot) => {
                Ok(sent.map_err(|why| Unreachable::new(&why))?)
            }
        }
    }
}
