//! An operator gives a restore up by taking `"replaces"` out of the cluster file. Its node must then stay down, or it
//! would stop the cluster that was gone back to (journal/3206).

use std::fs;
use std::path::Path;

use hopstep_net::Cluster;

use crate::Error;
use crate::life::Life;
use crate::store::{Store, write_whole};

/// Beside the store, once the node has written `"replaces"`. It has the credentials' authority, and the file.
const REPLACES_FILE: &str = "replaces";

fn text_of(life: &Life, file: &Path) -> String {
    format!("{}\n{}\n", life.authority, file.display())
}

pub(super) fn note_replaces(life: &Life, file: &Path) -> std::io::Result<()> {
    write_whole(&life.path(REPLACES_FILE), &text_of(life, file))
}

pub fn check_restore_stands(life: &Life, store: &Store) -> Result<(), Error> {
    let (Some(file), note) = (&life.config.cluster_file, life.path(REPLACES_FILE)) else { return Ok(()) };
    let has_written = fs::read_to_string(&note).is_ok_and(|text| text == text_of(life, file));
    match has_written
        && Cluster::latest_restore(file, &store.machine.roster().restores.of, &life.authority).is_none()
    {
        true => Err(Error::RestoreGivenUp { file: file.clone(), note }),
        false => Ok(()),
    }
}
