//! Nodes that have joined a local cluster from outside its folder. They may hold its store when no disk in the folder does.

use std::fs::File;
use std::path::{Path, PathBuf};

use hopstep_net::Cluster;
use hopstep_protocol::Member;

use crate::folder::CLUSTER_FILE;

/// An empty file in the cluster's folder, from when the first has joined.
pub fn mark(dir: &Path) -> PathBuf {
    dir.join("has-other-nodes")
}

pub fn note(dir: &Path, member: &Member) {
    let is_numbered = member.name.strip_prefix('n').is_some_and(|number| number.parse::<u32>().is_ok());
    // After the folder has moved, the store still has its own nodes at the old place.
    let is_listed = || {
        Cluster::load(&dir.join(CLUSTER_FILE))
            .is_ok_and(|it| it.nodes.iter().any(|it| it.name == member.name))
    };
    let is_ours = || is_numbered && (Path::new(&member.data_dir) == dir.join(&member.name) || is_listed());
    if member.up
        && !mark(dir).exists()
        && !is_ours()
        && let Err(why) = File::create(mark(dir)).and_then(|_| File::open(dir)?.sync_all())
    {
        tracing::warn!("cannot write {}: {why}", mark(dir).display());
    }
}
