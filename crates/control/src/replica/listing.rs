//! The leader's side of `hopstep jobs --saved`. It keeps nothing between pages, so a listing outlasts a change of leader.

use std::io;

use hopstep_protocol::saved::{Page, Search};
use openraft::ReadPolicy;

use super::Replica;
use crate::command::size_of;
use crate::store::blocking;
use crate::wire::Receipt;

/// Applying waits while this many are read.
const JOBS_PER_LOOK: usize = 64;
const LOOKS_PER_PAGE: usize = 256;
/// A guest takes its link to be cut if one answer takes too long.
const PAGE_BYTES: u64 = 128 << 10;

impl Replica {
    pub(super) async fn list(&self, search: Search) -> io::Result<Receipt> {
        let refused = |why| Ok(Receipt { refusal: Some(why), ..Receipt::default() });
        if self.is_interim() {
            let interim = self.store.machine.roster().interim.clone().filter(|it| !it.is_closed);
            return refused(interim.ok_or(io::ErrorKind::NotConnected)?.wait.notice);
        }
        if self.is_regrowing() {
            return Err(io::Error::other("saving waits"));
        }
        if let Some(why) = self.until_stores_agree().await? {
            return refused(why);
        }
        let (machine, now_ms) = (self.store.machine.clone(), self.now_ms().await?);
        self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(io::Error::other)?;
        let page = blocking(move || {
            let (mut page, mut bytes) = (Page { rows: Vec::new(), next: search.from.or(Some(u64::MAX)) }, 0);
            for _ in 0..LOOKS_PER_PAGE {
                let before = page.rows.len();
                machine.lookup().add_to_page(&mut page, &search, JOBS_PER_LOOK, now_ms)?;
                bytes += size_of(&&page.rows[before..]);
                if bytes > PAGE_BYTES || page.next.is_none() {
                    break;
                }
            }
            Ok(page)
        })
        .await?;
        // As with a result, nobody hears how a job has ended before the witness has that.
        if let Some(why) = self.witness_objects().await? {
            return refused(why);
        }
        self.until_it_has_listened().await;
        if self.life.is_superseded() {
            return Err(io::Error::other("the cluster was given up"));
        }
        Ok(Receipt { page, ..Receipt::default() })
    }
}
