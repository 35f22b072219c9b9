//! Nodes that have joined a local cluster, and that `up` did not start. They may hold its store when none of its own does.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use hopstep_protocol::Member;

/// The most nodes that `up` has started. `cluster.json` cannot say, as an operator may add others to it.
const COUNT_FILE: &str = "up.nodes";

/// An empty file in the cluster's folder, from when the first has joined.
pub fn mark(dir: &Path) -> PathBuf {
    dir.join("has-other-nodes")
}

fn own_count(dir: &Path) -> Option<usize> {
    fs::read_to_string(dir.join(COUNT_FILE)).ok()?.parse().ok()
}

/// Before `up` starts the first `count` nodes. An earlier release left only its list.
pub fn expect_own(dir: &Path, count: usize, listed: usize) -> std::io::Result<()> {
    let draft = dir.join(COUNT_FILE).with_extension("draft");
    fs::write(&draft, own_count(dir).unwrap_or(listed).max(count).to_string())?;
    fs::rename(draft, dir.join(COUNT_FILE))
}

/// In a node of `up`, for each change of membership.
pub fn note(dir: &Path, member: &Member) {
    let index = member.name.strip_prefix('n').and_then(|it| it.parse::<usize>().ok());
    let is_own = |index| member.name == format!("n{index}") && Some(index) < own_count(dir);
    if member.up
        && !index.is_some_and(is_own)
        && !mark(dir).exists()
        && let Err(why) = make_mark(dir)
    {
        tracing::warn!("cannot write {}: {why}", mark(dir).display());
    }
}

fn make_mark(dir: &Path) -> std::io::Result<()> {
    File::create(mark(dir))?;
    File::open(dir)?.sync_all()
}
