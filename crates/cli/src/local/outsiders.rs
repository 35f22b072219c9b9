//! Nodes that have joined a local cluster, and that `up` did not start. They may hold its store when none of its own does.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fs::File;
use std::path::{Path, PathBuf};

use hopstep_net::Cluster;
use hopstep_protocol::Member;

use crate::folder::CLUSTER_FILE;

/// An empty file in the cluster's folder, from when the first has joined.
pub fn mark(dir: &Path) -> PathBuf {
    dir.join("has-other-nodes")
}

/// Gives what a node of `up` calls with each change of membership.
pub fn watcher(dir: PathBuf) -> impl Fn(&Member) {
    let listed = RefCell::new(HashSet::new());
    move |member| {
        if !member.up || listed.borrow().contains(&member.name) || mark(&dir).exists() {
            return;
        }
        // `up` lists a node before it starts it.
        let nodes = Cluster::load(&dir.join(CLUSTER_FILE)).map_or_else(|_| Vec::new(), |it| it.nodes);
        listed.borrow_mut().extend(nodes.into_iter().map(|it| it.name));
        if !listed.borrow().contains(&member.name)
            && let Err(why) = make_mark(&dir)
        {
            tracing::warn!("cannot write {}: {why}", mark(&dir).display());
        }
    }
}

fn make_mark(dir: &Path) -> std::io::Result<()> {
    File::create(mark(dir))?;
    File::open(dir)?.sync_all()
}
