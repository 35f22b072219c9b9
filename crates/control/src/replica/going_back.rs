//! An operator gives a restore up by taking `"replaces"` out of the cluster files. Its nodes must then stay down, or
//! they would stop the cluster that was gone back to (journal/3206).

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use hopstep_net::Cluster;

use crate::Error;
use crate::life::Life;
use crate::store::{ClusterId, blocking, write_whole};

/// In `control/`, once the node's file has had `"replaces"`. It has the authority, the file and the clusters.
const REPLACES_FILE: &str = "replaces";

fn head_of(life: &Life, file: &Path) -> String {
    format!("{}\n{}\n", life.authority, file.display())
}

pub(super) fn note_replaces(life: &Life, file: &Path, replaced: &[ClusterId]) -> io::Result<()> {
    let ids = String::from_iter(replaced.iter().map(|id| format!("{id:016x}\n")));
    // Never the data folder itself, which may be away. Any real failure shows in the write.
    drop(fs::create_dir(life.path("")));
    write_whole(&life.path(REPLACES_FILE), &(head_of(life, file) + &ids))
}

/// For a node that has joined. The restored one may lose its vote, and the others would then go on without it.
pub async fn note_any_replaces(life: Arc<Life>) {
    let replaced = life.descent(&life.roster.borrow()).restored_from;
    let Some(file) = life.config.cluster_file.clone().filter(|_| !replaced.is_empty()) else { return };
    let noting = blocking(move || {
        let is_in_file = Cluster::latest_restore(&file, &replaced, &life.authority).is_some();
        Ok(is_in_file.then(|| note_replaces(&life, &file, &replaced)).transpose()?)
    });
    if let Err(why) = noting.await {
        tracing::warn!(
            "cannot note that this node is of a restore, so move its folder away if you go back: {why}"
        );
    }
}

pub fn check_restore_stands(life: &Life) -> Result<(), Error> {
    let (Some(file), note) = (&life.config.cluster_file, life.path(REPLACES_FILE)) else { return Ok(()) };
    let text = fs::read_to_string(&note).unwrap_or_default();
    let ids = text.strip_prefix(&head_of(life, file)).unwrap_or_default().lines();
    let replaced = Vec::from_iter(ids.filter_map(|id| ClusterId::from_str_radix(id, 16).ok()));
    match replaced.is_empty() || Cluster::latest_restore(file, &replaced, &life.authority).is_some() {
        true => Ok(()),
        false => Err(Error::RestoreGivenUp { file: file.clone(), note }),
    }
}
