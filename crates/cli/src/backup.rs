//! `hopstep backup` and `hopstep restore`.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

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
        let (folder, began, dated_before) = (path.with_file_name(""), SystemTime::now(), date_of(&path));
        let draft = tempfile::Builder::new().prefix(".unfinished-backup").tempfile_in(&folder)?;
        let mut net = Net::guest(&cluster, &cluster.load_credential()?, GuestKind::Tool, None).await?;
        let fetched = fetch(&mut net, draft.as_file()).await;
        net.close().await;
        fetched?;
        draft.as_file().set_modified(began)?;
        draft.as_file().sync_all()?;
        let contents = BackupReader::check(draft.reopen()?)?;
        let folder = File::open(folder)?;
        // A network file system may have no locks on folders, which leaves only the moment until the rename open.
        let _ = folder.lock();
        let dated = date_of(&path);
        ensure!(
            dated == dated_before || dated <= Some(began),
            "a later one has been written there meanwhile, and is kept"
        );
        draft.persist(&path)?;
        folder.sync_all()?;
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

/// A backup is dated by when it began.
fn date_of(path: &Path) -> Option<SystemTime> {
    path.metadata().and_then(|it| it.modified()).ok()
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

/// A file that cannot be read any further once the flag is set. The restore then fails, which removes its draft.
struct Stoppable(File, Arc<AtomicBool>);

impl Read for Stoppable {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.1.load(Ordering::Relaxed) {
            Err(io::Error::other("it was stopped"))
        } else {
            self.0.read(buffer)
        }
    }
}

/// What restores that were killed, or are under way, have in this folder.
pub fn restore_drafts(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let is_draft = |it: &fs::DirEntry| it.file_name().as_encoded_bytes().starts_with(b"unfinished-restore");
    Ok(fs::read_dir(dir)?.flatten().filter(is_draft).map(|it| it.path()).collect())
}

pub async fn restore(RestoreArgs { file, data_dir }: RestoreArgs) -> Result<()> {
    let backup = File::open(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (is_new, dir) = (!data_dir.exists(), folder::make_private(&data_dir)?);
    let (lock, drafts) = (File::open(&dir)?, restore_drafts(&dir)?);
    let is_taken = matches!(lock.try_lock(), Err(fs::TryLockError::WouldBlock));
    ensure!(!is_taken, "another restore is writing to {}", data_dir.display());
    // The top folder of a new disk has this one.
    let is_no_data = |it: fs::DirEntry| it.file_name() == "lost+found" || drafts.contains(&it.path());
    let is_empty = fs::read_dir(&dir)?.all(|entry| entry.is_ok_and(is_no_data));
    ensure!(is_empty, "{} is not empty: restore into a new folder", data_dir.display());
    drafts.iter().try_for_each(fs::remove_dir_all)?;
    let (backup, into) = (Stoppable(backup, Arc::default()), dir.clone());
    let is_stopped = backup.1.clone();
    let mut restoring = tokio::task::spawn_blocking(move || hopstep_control::restore(backup, &into));
    let restored = loop {
        tokio::select! {
            restored = &mut restoring => break restored?,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        // A read from a pipe may never return.
        ensure!(!is_stopped.swap(true, Ordering::Relaxed), "the restore was stopped: run it again");
    };
    if restored.is_err() && is_new {
        let _ = fs::remove_dir(&dir);
    }
    let (contents, witness) = restored.with_context(|| format!("cannot restore {}", file.display()))?;
    say(format_args!("Restored {contents} to {}.", data_dir.display()));
    say("Start the new cluster's first node on that folder, and the others on empty ones.");
    if let Some(folder) = witness {
        say(format_args!(
            "With the old credentials, it takes over the witness in {}, and the old cluster then refuses saved jobs.",
            folder.display()
        ));
        say(
            "With new credentials, it does so only if you name that with --witness. Leave that out for a trial.",
        );
        return Ok(());
    }
    say("Then give every client that node's cluster file, which makes it refuse the old nodes.");
    say(
        "Move the old nodes' data folders out of their reach before they boot, or give the new cluster and all its",
    );
    say("clients new credentials. Otherwise the old nodes save again, and a key can then have two results.");
    Ok(())
}
