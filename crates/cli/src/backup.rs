//! `hopstep backup` and `hopstep restore`.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hopstep_control::{BackupReader, BackupWriter, MAX_BACKUP_PIECE_BYTES};
use hopstep_net::{Cluster, Net};
use hopstep_node::admin;
use hopstep_protocol::GuestKind;
use hopstep_protocol::timing::LEAVE_GATEWAY_AFTER;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use crate::connect::{ANSWER_WITHIN, cluster_file};
use crate::{folder, say};

const TRIES: usize = 5;
const LEAST_PIECE_BYTES: usize = 32 << 10;
/// A link that takes too long over one piece is taken to be cut, so pieces grow only while they come within this.
const PIECE_WITHIN: Duration = LEAVE_GATEWAY_AFTER.checked_div(4).unwrap();

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The file to write. An earlier backup there is replaced once this one is whole
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A file that `hopstep backup` wrote
    file: PathBuf,
    /// A new or empty folder. For `hopstep up --dir HOME`, give HOME/n0
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

pub async fn backup(BackupArgs { file }: BackupArgs, cluster: Option<&Path>) -> Result<()> {
    let cluster = Cluster::load(cluster_file(cluster)?)?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let writing = async {
        let path = file.canonicalize().or_else(|_| std::path::absolute(&file))?;
        ensure!(may_replace(&path)?, "it exists, and is not a backup: choose another name");
        let folder = path.with_file_name("");
        let draft = tempfile::Builder::new().prefix(".unfinished-backup").tempfile_in(&folder)?;
        let mut net = Net::guest(&cluster, &cluster.load_credential()?, GuestKind::Tool, None).await?;
        let fetched = fetch(&mut net, draft.as_file()).await;
        net.close().await;
        fetched?;
        draft.as_file().sync_all()?;
        let contents = BackupReader::check(draft.reopen()?)?;
        draft.persist(&path)?;
        File::open(folder)?.sync_all()?;
        Ok(contents)
    };
    // Dropping the work removes its draft.
    let contents = tokio::select! {
        written = writing => written.with_context(|| format!("cannot back up to {}", file.display()))?,
        _ = terminate.recv() => bail!("the backup was stopped"),
        _ = interrupt.recv() => bail!("the backup was stopped"),
    };
    say(format_args!("Backed up {contents} to {}.", file.display()));
    Ok(())
}

fn may_replace(path: &Path) -> io::Result<bool> {
    match fs::metadata(path) {
        Ok(old) => Ok(old.is_file() && (old.len() == 0 || BackupReader::recognises(File::open(path)?)?)),
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(true),
        Err(why) => Err(why),
    }
}

/// Only the leader that began a backup has its rows, so a new leader means a new start.
async fn fetch(net: &mut Net, mut file: &File) -> Result<()> {
    for _ in 0..TRIES {
        file.set_len(0)?;
        file.rewind()?;
        let (mut writer, mut place, mut bytes) = (BackupWriter::new(file)?, None, LEAST_PIECE_BYTES);
        loop {
            let began = Instant::now();
            let answer = timeout(ANSWER_WITHIN, admin::back_up(net, place, bytes)).await.ok();
            let answer =
                answer.with_context(|| format!("the cluster did not answer within {ANSWER_WITHIN:?}"))?;
            let Some(piece) = answer? else { break };
            bytes = if began.elapsed() < PIECE_WITHIN { bytes * 2 } else { bytes / 2 };
            bytes = bytes.clamp(LEAST_PIECE_BYTES, MAX_BACKUP_PIECE_BYTES);
            writer.write(&piece.rows)?;
            if piece.rows.is_empty() {
                return Ok(());
            }
            place = Some(piece.next);
        }
    }
    bail!("the leader changed {TRIES} times meanwhile")
}

pub fn restore(RestoreArgs { file, data_dir }: RestoreArgs) -> Result<()> {
    let backup = File::open(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let (is_new, dir) = (!data_dir.exists(), folder::make_private(&data_dir)?);
    // The top folder of a new disk has this one.
    let is_empty = fs::read_dir(&dir)?.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found"));
    ensure!(is_empty, "{} is not empty: restore into a new folder", data_dir.display());
    let restored = hopstep_control::restore(backup, &dir);
    if restored.is_err() && is_new {
        let _ = fs::remove_dir(&dir);
    }
    let contents = restored.with_context(|| format!("cannot restore {}", file.display()))?;
    say(format_args!("Restored {contents} to {}.", data_dir.display()));
    say("Start the new cluster's first node on that folder, and the others on empty ones.");
    say(
        "Move the old nodes' data folders out of their reach before they boot, or give the new cluster and all its",
    );
    say("clients new credentials. Otherwise the old nodes save again, and a key can then have two results.");
    Ok(())
}
