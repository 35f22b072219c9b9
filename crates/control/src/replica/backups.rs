//! The leader's side of `hopstep backup`. Asking twice for a piece does no harm, so a request may take any way.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::ReadPolicy;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Replica;
use crate::store::{Frozen, blocking};
use crate::wire::Receipt;
use crate::{BackupPiece, BackupPlace, MAX_BACKUP_PIECE_BYTES};

/// The state's file can use no page again while a backup might read it, so one that nobody asks for is dropped.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// Those under way, and when each was last asked for.
#[derive(Default)]
pub struct Backups(Mutex<HashMap<u64, (Arc<Frozen>, Instant)>>);

impl Backups {
    pub fn drop_abandoned(&self) {
        self.0.lock().retain(|_, (_, asked)| asked.elapsed() < KEPT_FOR);
    }

    fn rows_of(&self, backup: u64) -> Option<Arc<Frozen>> {
        let mut backups = self.0.lock();
        let (rows, asked) = backups.get_mut(&backup)?;
        *asked = Instant::now();
        Some(rows.clone())
    }
}

impl Replica {
    pub(super) async fn back_up(&self, from: Option<BackupPlace>, bytes: usize) -> io::Result<Receipt> {
        if self.is_interim() {
            let interim = self.store.machine.roster().interim.clone().filter(|it| !it.is_closed);
            let notice = interim.ok_or(io::ErrorKind::NotConnected)?.wait.notice;
            return Ok(Receipt {
                refusal: Some(format!("a backup could lack results, because {notice}")),
                ..Receipt::default()
            });
        }
        let BackupPlace { backup, mut cursor } = match from {
            Some(place) => place,
            None if let Some(why) = self.until_stores_agree().await? => {
                return Ok(Receipt { refusal: Some(why), ..Receipt::default() });
            }
            None if let Some(why) = self.witness_objects().await? => {
                let refusal = Some(format!("a backup could lack results, because {why}"));
                return Ok(Receipt { refusal, ..Receipt::default() });
            }
            None => self.begin_backup().await?,
        };
        let Some(frozen) = self.backups.rows_of(backup) else { return Ok(Receipt::default()) };
        blocking(move || {
            let rows = frozen.read(&mut cursor, bytes.clamp(1, MAX_BACKUP_PIECE_BYTES))?;
            Ok(Receipt {
                piece: Some(BackupPiece { rows, next: BackupPlace { backup, cursor } }),
                ..Receipt::default()
            })
        })
        .await
    }

    async fn begin_backup(&self) -> io::Result<BackupPlace> {
        // A leader that has been deposed unawares lacks what its successor has confirmed.
        self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(io::Error::other)?;
        self.until_it_has_listened().await;
        if self.life.is_superseded() {
            return Err(io::Error::other("the cluster was given up"));
        }
        let (machine, backup) = (self.store.machine.clone(), rand::random());
        let (source, origins) = (self.as_predecessor(), self.store.earlier_ids());
        let frozen = blocking(move || machine.freeze(&source, origins)).await?;
        self.backups.0.lock().insert(backup, (frozen.into(), Instant::now()));
        Ok(BackupPlace { backup, cursor: Default::default() })
    }
}
