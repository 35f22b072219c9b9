//! A node that lists no other notes outside its data folder that its cluster has grown.
//!
//! Rolled back to when it was alone, that folder would otherwise pass for a whole cluster of one (journal/1521).

use std::io;
use std::path::PathBuf;

use super::Known;
use crate::life::Life;
use crate::store::{ClusterId, blocking};

/// It has the text of the `voters` file.
pub(super) fn growth_note(life: &Life) -> Option<PathBuf> {
    let config = &life.config;
    let lists_nobody = config.join.iter().all(|address| *address == config.me.address);
    Some(
        config
            .config_dir
            .as_ref()
            .filter(|_| lists_nobody)?
            .join(format!("voters-of-{}.txt", config.me.name)),
    )
}

/// A log index that this cluster has committed, at which it had several replicas.
pub async fn grew_at(life: &Life, cluster: ClusterId) -> io::Result<Option<u64>> {
    let note = growth_note(life);
    let seen = blocking(move || Ok(note.and_then(|path| Known::read(&path)?.seen))).await?;
    Ok(seen.filter(|(id, _)| *id == cluster).map(|(_, index)| index))
}

pub async fn check_growth_can_be_noted(life: &Life) -> Result<(), String> {
    let Some(note) = growth_note(life).filter(|_| !life.has_fellow_voters()) else { return Ok(()) };
    let folder = note.with_file_name(".");
    blocking(move || Ok(tempfile::tempfile_in(folder).map(drop)?)).await.map_err(|why| {
        format!(
            "{0} lists no other node and cannot write {1} ({why}), so a rollback of its disk would make it forget \
             the others. Start {0} with another node on its --join list, or let it write there",
            life.config.me.name,
            note.display()
        )
    })
}
