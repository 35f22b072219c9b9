//! What the `hopstep` command asks of the node that it is connected to.

use std::path::{Path, PathBuf};
use std::pin::Pin;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use hopstep_control::{BackupPiece, BackupPlace, Control, Group, Wait};
use hopstep_net::Net;
use hopstep_protocol::saved::{Page, Search};
use hopstep_protocol::{Identity, PeerId, Role, wire};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tracing::info;

/// Longer than any user name or fingerprint.
const MAX_REVOKED_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
enum Request {
    GroupStatus,
    Revoke(String),
    Drain(PeerId),
    CheckCopies,
    AcceptDataLoss(u32),
    Backup(Option<BackupPlace>, usize),
    Witness(PathBuf),
    SavedJobs(Search),
}

/// The control group, as one node sees it.
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    pub leader: Option<String>,
    pub voters: Vec<String>,
    /// The replicas that are up, and whose stores have not caught up.
    pub behind: Vec<String>,
    /// As many voters as the live nodes call for are up and have caught up.
    pub complete: bool,
    /// False if the node has not lately heard from a majority, so its list of members may be stale.
    pub has_lease: bool,
    /// Saved jobs wait for voters or the witness, while all else goes on.
    pub wait: Option<Wait>,
    pub witness: Option<PathBuf>,
}

/// Put a timeout on it.
pub async fn group_status(net: &mut Net) -> Result<GroupStatus> {
    ask(net, &Request::GroupStatus).await
}

/// Revokes a user or one credential's fingerprint, and ends once a majority has synced that.
pub async fn revoke(net: &mut Net, name: &str) -> Result<()> {
    ask(net, &Request::Revoke(name.to_owned())).await
}

/// Ends once a majority has synced that the node is to drain.
pub async fn drain(net: &mut Net, node: PeerId) -> Result<()> {
    ask(net, &Request::Drain(node)).await
}

/// Fails unless a majority of the voters stay, and have all that has been saved.
pub async fn check_copies(net: &mut Net) -> Result<()> {
    ask(net, &Request::CheckCopies).await
}

/// Has the voters go on without those that saving waits for. They do so a few seconds later.
pub async fn accept_data_loss(net: &mut Net, token: u32) -> Result<()> {
    ask(net, &Request::AcceptDataLoss(token)).await
}

/// Gives the cluster a witness, and says whether saving waits once its leader has tried that.
pub async fn give_witness(net: &mut Net, folder: &Path) -> Result<Option<Wait>> {
    ask(net, &Request::Witness(folder.to_owned())).await
}

/// About `bytes` of a backup, from that place or from the start of a new one. `None` if it has to begin again.
pub async fn back_up(net: &mut Net, from: Option<BackupPlace>, bytes: usize) -> Result<Option<BackupPiece>> {
    ask(net, &Request::Backup(from, bytes)).await
}

/// One page of the saved jobs that the asker may see.
pub async fn saved_jobs(net: &mut Net, search: Search) -> Result<Page> {
    ask(net, &Request::SavedJobs(search)).await
}

async fn ask<T: DeserializeOwned>(net: &mut Net, request: &Request) -> Result<T> {
    let reply = net.ask(encode(request)).await;
    let answer: Result<T, String> = wire::decode_one(&reply)?;
    answer.map_err(|why| anyhow!(why))
}

fn encode(message: &impl Serialize) -> Bytes {
    wire::encode_one(message).into()
}

/// The node's side: the body of the reply to a guest's request.
pub(crate) fn answer(
    control: &Control,
    asker: &Identity,
    body: &[u8],
) -> Pin<Box<dyn Future<Output = Bytes> + Send>> {
    let refusal = |why: &str| encode(&Err::<(), _>(why));
    let reply = match wire::decode_one(body) {
        Ok(Request::GroupStatus) => {
            let Group { leader, voters, behind, complete, wait, witness } = control.group();
            encode(&Ok::<_, String>(GroupStatus {
                leader,
                voters,
                behind,
                complete,
                wait,
                witness,
                has_lease: control.has_lease(),
            }))
        }
        Ok(Request::Revoke(_)) if asker.role < Role::Operator => {
            refusal("only an operator can revoke a credential")
        }
        Ok(Request::Revoke(name)) if name.is_empty() || name.len() > MAX_REVOKED_BYTES => {
            refusal("that is neither a user's name nor a fingerprint")
        }
        Ok(Request::Revoke(name)) => {
            info!(target: hopstep_protocol::AUDIT, "{:?} revokes {name:?}", asker.user);
            let revoking = control.revoke(name);
            return Box::pin(async move { encode(&revoking.await.map_err(|error| error.to_string())) });
        }
        Ok(Request::Drain(_) | Request::CheckCopies) if asker.role < Role::Operator => {
            refusal("only an operator can drain a node")
        }
        Ok(Request::Drain(node)) => {
            info!(target: hopstep_protocol::AUDIT, "{:?} drains {node}", asker.user);
            let draining = control.try_drain(node);
            return Box::pin(async move { encode(&draining.await.map_err(|error| error.to_string())) });
        }
        Ok(Request::CheckCopies) => {
            let checking = control.check_copies();
            return Box::pin(async move { encode(&checking.await.map_err(|error| error.to_string())) });
        }
        Ok(Request::AcceptDataLoss(_)) if asker.role < Role::Operator => {
            refusal("only an operator can give up a voter's store")
        }
        Ok(Request::AcceptDataLoss(token)) => {
            info!(target: hopstep_protocol::AUDIT, "{:?} accepts data loss, with token {token:08x}", asker.user);
            let accepting = control.accept_data_loss(token);
            return Box::pin(async move { encode(&accepting.await.map_err(|error| error.to_string())) });
        }
        Ok(Request::Witness(_)) if asker.role < Role::Operator => {
            refusal("only an operator can name a witness")
        }
        Ok(Request::Witness(folder)) if folder.is_relative() => refusal("a witness needs an absolute path"),
        Ok(Request::Witness(folder)) => {
            info!(target: hopstep_protocol::AUDIT, "{:?} names the witness {folder:?}", asker.user);
            let giving = control.give_witness(folder);
            return Box::pin(async move { encode(&giving.await.map_err(|error| error.to_string())) });
        }
        Ok(Request::Backup(..)) if asker.role < Role::Operator => {
            refusal("only an operator can take a backup")
        }
        Ok(Request::Backup(from, bytes)) => {
            if from.is_none() {
                info!(target: hopstep_protocol::AUDIT, "{:?} takes a backup", asker.user);
            }
            let reading = control.back_up(from, bytes);
            return Box::pin(async move { encode(&reading.await.map_err(|error| error.to_string())) });
        }
        Ok(Request::SavedJobs(Search { user: Some(user), .. }))
            if asker.role < Role::Oncall && user != asker.user =>
        {
            refusal("another user's saved jobs need the oncall role")
        }
        Ok(Request::SavedJobs(search)) => {
            let own = (asker.role < Role::Oncall).then(|| asker.user.clone());
            let reading = control.list(Search { user: own.or(search.user), ..search });
            return Box::pin(async move { encode(&reading.await.map_err(|error| error.to_string())) });
        }
        Err(_) => refusal("the request is malformed"),
    };
    Box::pin(std::future::ready(reply))
}
