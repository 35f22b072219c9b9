//! The `voters` file: what every node remembers of its cluster, so that it can come back when all the nodes on its
//! join list have gone. It also shows that the folder has been in a cluster.

use std::path::Path;
use std::sync::Arc;

use openraft::LogIdOptionExt;

use super::growth::growth_note;
use crate::life::Life;
use crate::store::{ClusterId, blocking, write_whole};

pub const VOTERS_FILE: &str = "voters";

pub struct Known {
    /// The cluster, and the log index at which these became its replicas. 0.4.0 wrote only the addresses.
    pub seen: Option<(ClusterId, u64)>,
    pub addresses: Vec<String>,
}

impl Known {
    /// `None` if this node has never joined.
    pub fn read(path: &Path) -> Option<Self> {
        let text = String::from_utf8_lossy(&std::fs::read(path).ok()?).into_owned();
        let (heads, addresses): (Vec<_>, Vec<_>) = text.lines().partition(|line| line.starts_with('#'));
        let seen = heads.first().and_then(|head| {
            let (cluster, index) = head.strip_prefix("# cluster ")?.split_once(", entry ")?;
            Some((ClusterId::from_str_radix(cluster, 16).ok()?, index.parse().ok()?))
        });
        Some(Self { seen, addresses: addresses.into_iter().map(str::to_owned).collect() })
    }
}

pub async fn remember_voters(life: Arc<Life>) {
    let (mut changes, mut written) = (life.roster.subscribe(), String::new());
    while let Some(cluster) = life.cluster() {
        let text = {
            let roster = changes.borrow_and_update();
            let index = roster.raft_membership.log_id().index().unwrap_or(0);
            let replicas = roster.raft_membership.nodes();
            let addresses: String = replicas.map(|(_, it)| life.address_in(&roster, it) + "\n").collect();
            format!("# cluster {cluster:016x}, entry {index}\n{addresses}")
        };
        if text != written && life.group().is_none() {
            written = text.clone();
            let (folder, path) = (life.path(""), life.path(VOTERS_FILE));
            let note =
                growth_note(&life).filter(|_| life.roster.borrow().raft_membership.nodes().count() > 1);
            let writing = blocking(move || {
                // Never the data folder itself, which may be away. Any real failure shows in the write.
                drop(std::fs::create_dir(&folder));
                let noted = note.map_or(Ok(()), |note| write_whole(&note, &text));
                Ok(write_whole(&path, &text).and(noted)?)
            });
            if let Err(why) = writing.await {
                tracing::warn!("cannot record the voters' addresses: {why}");
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}
