//! `given-up-by-NAME.txt`: the clusters that a token or a restore has given up on this machine (journal/1823).
//!
//! It is outside the data folder, which may be rolled back or exchanged for one that knows nothing of that.

use std::fs;
use std::path::PathBuf;

use crate::life::Life;
use crate::store::{ClusterId, Seal, Store, blocking, write_whole};

fn path_of(life: &Life) -> Option<PathBuf> {
    Some(life.config.config_dir.as_ref()?.join(format!("given-up-by-{}.txt", life.config.me.name)))
}

fn line_of(cluster: ClusterId) -> String {
    format!("cluster {cluster:016x}")
}

/// A recovery must not fail for a folder that cannot be written.
pub(super) async fn note_given_up(life: &Life, cluster: ClusterId) {
    let Some(path) = path_of(life) else { return };
    let writing = blocking(move || {
        let text = format!("{}\n{}", line_of(cluster), fs::read_to_string(&path).unwrap_or_default());
        Ok(write_whole(&path, &text).map_err(|why| format!("cannot write {}: {why}", path.display()))?)
    });
    if let Err(why) = writing.await {
        tracing::warn!("{why}. So never start this node on a folder or a snapshot from before now");
    }
}

/// The store's files stay as they are, so that an operator can go back to it.
pub(super) async fn unseal_if_given_up(life: &Life, store: &Store) {
    let Some(path) = path_of(life).filter(|_| store.seal_state() == Seal::Whole) else { return };
    let (file, line) = (path.clone(), line_of(store.cluster.id));
    if blocking(move || Ok(fs::read_to_string(file)?)).await.is_ok_and(|text| text.contains(&line)) {
        store.count_as_given_up();
        tracing::warn!(
            "the store in {} has no say: a token or a restore gave its cluster up. To go back to that cluster, take \
             {line:?} out of {}, and start this node again",
            store.folder.display(),
            path.display()
        );
    }
}
