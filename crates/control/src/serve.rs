//! Answers the connections that other nodes open.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopstep_net::Incoming;

use crate::interim::GroupId;
use crate::life::Life;
use crate::roster::Roster;
use crate::store::ClusterId;
use crate::wire::{Backoff, Connection, Hello, Joiner, News, Pulse, Purpose, Service, Welcome, within};
use crate::{member, replica};

const HELLO_WITHIN: Duration = Duration::from_secs(10);
const REPLICA_WITHIN: Duration = Duration::from_secs(1);
/// A joiner waits here for a leader, as hundreds that dialled again and again would starve the election.
pub const HOLD_JOIN_FOR: Duration = Duration::from_secs(8);

pub async fn accept(life: Arc<Life>, mut incoming: Incoming) {
    while let Some(stream) = incoming.accept().await {
        spawn(&life, Connection::Remote(stream.into()));
    }
}

/// Closing the connection is the answer to whatever cannot be served: every caller tries again.
pub fn spawn(life: &Arc<Life>, connection: Connection) {
    let life = life.clone();
    tokio::spawn(async move {
        if let Err(why) = serve(&life, connection).await {
            tracing::trace!("a control connection ended: {why}");
        }
    });
}

async fn serve(life: &Arc<Life>, mut connection: Connection) -> io::Result<()> {
    let Hello { cluster, purpose } = within(HELLO_WITHIN, connection.recv()).await?;
    let is_foreign = cluster.zip(life.cluster()).is_some_and(|(theirs, ours)| theirs != ours);
    match purpose {
        Purpose::Join(joiner) => Box::pin(welcome(life, cluster, *joiner, connection)).await,
        Purpose::Recover { asker, is_sealed } => {
            if cluster.is_some() && !is_foreign {
                life.note_sighting(&asker.name, asker.address, is_sealed);
            }
            Box::pin(replica::answer_recovery(life, connection)).await
        }
        Purpose::Supersede { old, by, is_relayed } => {
            Box::pin(replica::hear_of_successor(life, old, by, is_relayed)).await
        }
        Purpose::News(group, _) if let Some((cluster, roster)) = next_group(life, group, is_foreign) => {
            connection.send(News::Moved(cluster, roster)).await
        }
        Purpose::Replica(group, _, Service::Heartbeat { .. })
            if let Some((cluster, roster)) = next_group(life, group, is_foreign) =>
        {
            connection.send(Pulse::Moved(cluster, roster)).await
        }
        // A node that is starting the cluster again has the new id, and for a moment its interim group's lease.
        Purpose::News(..) if is_foreign && life.lease.is_held() && !life.roster.borrow().is_closed() => {
            connection.send(News::OtherCluster).await
        }
        _ if is_foreign => Ok(()),
        Purpose::News(group, seen) if group == life.group() => {
            let news = life.roster.borrow().since(seen);
            connection.send(News::Since(news.into())).await
        }
        Purpose::News(..) if life.lease.is_held() && !life.roster.borrow().is_closed() => {
            connection.send(News::OtherGroup(life.group())).await
        }
        Purpose::CloseInterim => connection.send(Box::pin(member::close_interim(life)).await?).await,
        Purpose::Replica(group, raft_node, service) if raft_node == life.raft_node => {
            let supervisor = life.supervisor_of(group).ok_or(io::ErrorKind::NotFound)?;
            let replica = within(REPLICA_WITHIN, supervisor.replica_for(&service)).await?;
            if cluster != Some(replica.store.cluster.id) {
                return Ok(());
            }
            replica.serve(service, connection).await
        }
        Purpose::News(..) | Purpose::Replica(..) => Ok(()),
    }
}

/// The cluster and the whole roster of the group that has taken over from this one, if this node knows of it.
fn next_group(life: &Life, group: GroupId, is_foreign: bool) -> Option<(ClusterId, Box<Roster>)> {
    // Unlike an interim group, the real one has no id of its own, and can start again.
    if group.is_none() && (is_foreign || life.is_stranded() || life.interim.borrow().is_none()) {
        return None;
    }
    let whole = |roster: &Roster| {
        (roster.follows(group) && !(group.is_none() && roster.is_closed())).then(|| roster.since(0).into())
    };
    let stored = life.supervisors().find_map(|it| whole(&it.replica()?.store.machine.roster()));
    life.cluster().zip(stored.or_else(|| whole(&life.roster.borrow())))
}

async fn welcome(
    life: &Life,
    from: Option<ClusterId>,
    joiner: Joiner,
    mut connection: Connection,
) -> io::Result<()> {
    let (mut backoff, mut waited) = (Backoff::default(), Duration::ZERO);
    while waited < HOLD_JOIN_FOR {
        let is_stranded = life.is_stranded();
        let interim = life.interim.borrow().clone().filter(|_| !is_stranded);
        let elsewhere = match interim.unwrap_or_else(|| life.supervisor.clone()).replica() {
            Some(replica) if replica.raft.is_leader() => {
                return replica.admit(from, joiner, connection).await;
            }
            // One that is no longer a replica hears from no leader, though its store may still be open.
            Some(replica) if is_stranded || !life.has_joined() || life.is_replica() => {
                replica.leader_elsewhere().map(|(_, address)| address)
            }
            _ if is_stranded => None,
            _ => life.leader_id().and_then(|raft_node| life.address_of(raft_node)),
        };
        if let Some(address) = elsewhere {
            return connection.send(Welcome::AskAt(address)).await;
        }
        let pause = backoff.next_pause();
        tokio::time::sleep(pause).await;
        waited += pause;
    }
    Err(io::Error::other("no leader is known"))
}
