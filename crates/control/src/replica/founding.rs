//! Whether a node with `--found` and an empty disk starts a cluster. It may be a founder that has lost its disk, and a
//! second cluster would know none of the saved jobs and free all their keys.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use hopstep_net::Cluster;
use tokio::time::Instant;

use super::Source;
use super::given_up::note_given_up;
use super::going_back::note_replaces;
use super::recovery::{ASKED_AT_ONCE, NOTICES, ask};
use super::witness::fences_predecessor;
use crate::Error;
use crate::command::{Restores, Vote};
use crate::life::Life;
use crate::store::{Store, blocking};
use crate::wire::{Backoff, Floor};

/// How long it waits for silent nodes on the first start, as its operator may start them only once it serves.
const FIRST_START_WAITS: Duration = Duration::from_secs(10);
/// On any other start: time enough for a replica that lists this node to call.
const LISTENS_FOR: Duration = Duration::from_secs(3);

/// A restored store starts a cluster or nothing. Clients of one cluster file would reach it and any listed cluster in turn.
pub async fn found_restored(life: &Arc<Life>, store: &Store) -> Result<(), Error> {
    if life.config.me.never_votes {
        return Err(Error::RestoredWithoutVote);
    }
    let machine = store.machine.clone();
    let old = blocking(move || machine.predecessor())
        .await
        .map_err(|why| Error::Store { path: store.folder.clone(), why })?;
    // It would stop that cluster or an earlier restore of it, and this may be only a trial of its backup.
    if let Some(old) = &old {
        let answers = join_all(old.addresses.iter().map(|address| ask(life, address, false))).await;
        if answers.iter().flatten().any(|(it, _)| it.cluster.is_some()) {
            return Err(Error::RestoredBesideCluster);
        }
    }
    let may_found = life.supervisor.while_founding(founds(life, true)).await;
    let Some(last) = store.machine.applied().filter(|_| may_found) else {
        return Err(Error::RestoredBesideCluster);
    };
    if let Some(id) = old.map(|old| old.cluster).filter(|_| !fences_predecessor(life, &store.machine)) {
        let file = life.config.cluster_file.clone().ok_or("this node has no cluster file");
        let authority = life.config.credential.authority();
        let Restores { of, last_ms } = store.machine.roster().restores.clone();
        // Either this restore is the older, or that one's clock was ahead. Only the operator can tell which.
        if let Ok(path) = &file
            && Cluster::latest_restore(path, &of, &authority) > Some(last_ms)
        {
            return Err(Error::RestoredBeforeAnother(path.clone()));
        }
        let replaced = Vec::from_iter(of.iter().map(|id| Cluster::replacement(*id, last_ms)));
        let line = format!("\"replaces\": {replaced:?}");
        note_given_up(life, id).await;
        let writer = life.clone();
        let noting = blocking(move || {
            let file = file?;
            Cluster::note_replaced(&file, replaced, &authority)?;
            Ok(note_replaces(&writer, &file, &of)?)
        });
        if let Err(why) = noting.await {
            tracing::warn!("{why}. Add {line} to its clients' files, so that they refuse the old nodes");
        }
    }
    let vote = Vote::new(last.leader_id.term + 1, life.raft_node);
    let floor = Floor {
        cluster: store.cluster.restarted_at(last),
        branch: store.branch.clone(),
        vote,
        log: Some(last),
    };
    life.supervisor.set_floor(life, life.supervisor.opening(), floor, Source::Alone);
    Ok(())
}

pub async fn founds(life: &Arc<Life>, is_first_start: bool) -> bool {
    let config = &life.config;
    let mut silent: Vec<_> = config.join.iter().filter(|at| **at != config.me.address).cloned().collect();
    if silent.is_empty() && !is_first_start {
        tracing::warn!(
            "this node lists no other and has no first-start file, so it founds no cluster: it may have lost its \
             disk while its cluster is down. If no node holds a store, create the empty file {}, and start it again",
            config.data_dir.join("first-start").display()
        );
        return false;
    }
    let (began, mut backoff, mut notice_after) = (Instant::now(), Backoff::default(), NOTICES.0);
    loop {
        let asking = stream::iter(std::mem::take(&mut silent))
            .map(|address| async move { (ask(life, &address, false).await, address) });
        let mut answers = asking.buffer_unordered(ASKED_AT_ONCE);
        while let Some((answer, address)) = answers.next().await {
            match answer {
                Ok((it, _)) if it.cluster.is_some() || it.has_been_member || !it.addresses.is_empty() => {
                    tracing::warn!("{} knows of a cluster, so this node founds none", it.name);
                    return false;
                }
                Ok((it, _)) if it.may_found && (&it.name, it.peer) < (&config.me.name, config.me.peer) => {
                    tracing::warn!("{} has --found too, so this node leaves it to that one", it.name);
                    return false;
                }
                Ok((it, _)) if !it.may_found || it.peer == config.me.peer => {}
                _ => silent.push(address),
            }
        }
        if let Some(address) = life.known_addresses().first() {
            tracing::warn!("a cluster's voter has called from {address}, so this node founds none");
            return false;
        }
        let waited = began.elapsed();
        let has_waited = match is_first_start {
            true => silent.is_empty() || waited >= FIRST_START_WAITS,
            false => silent.is_empty() && waited >= LISTENS_FOR,
        };
        if has_waited {
            return true;
        }
        if !is_first_start && !silent.is_empty() && waited >= notice_after {
            notice_after += NOTICES.1;
            let more =
                if silent.len() > 1 { format!(" and {} more", silent.len() - 1) } else { String::new() };
            tracing::warn!(
                "waiting for {}{more} to answer before founding a cluster, as they may hold the store of one. If \
                 there has never been one, start them, or give this node a --join list without them",
                silent[0]
            );
        }
        backoff.pause().await;
    }
}
