//! The roster's rows. Each name has its own, so a change writes little however large the cluster is.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::stored::{self, Stored};
use hopstep_protocol::{BlobId, PeerId};
use serde::{Deserialize, Serialize};

use super::Fallible;
use super::rows::Rows;
use super::subtable::Subtable;
use crate::command::RaftMembership;
use crate::interim::{Interim, TookOver};
use crate::roster::{Record, Roster};
use crate::witness::WitnessWait;

const ROSTER: Subtable<RosterRow> = Subtable::tagged(b'R');
/// 0.3.0 did not write it.
const LAPSES: Subtable<Vec<(u64, stored::Lapse)>> = Subtable::tagged(b'L');
/// From format 4, as are the next two. Format 3 may have left a row under `S`, which nothing reads.
const GROUP: Subtable<(Option<TookOver>, Option<Interim>)> = Subtable::tagged(b'F');
/// `lives` and `forgotten_to`.
const COUNTS: Subtable<(u64, u64)> = Subtable::tagged(b'C');
const RECORDS: Subtable<Record> = Subtable::tagged(b'n');
/// From format 6, as is the next.
const CANCELS: Subtable<Vec<(u64, stored::CancelOrder)>> = Subtable::tagged(b'X');
const FORMER_VOTERS: Subtable<BTreeMap<String, String>> = Subtable::tagged(b'V');
/// From format 8.
const WITNESS_WAIT: Subtable<Option<WitnessWait>> = Subtable::tagged(b'A');

#[derive(Default, Serialize, Deserialize)]
struct RosterRow {
    version: u64,
    /// Empty from format 4.
    records: BTreeMap<String, PlainRecord>,
    raft_membership: RaftMembership,
    ready: Vec<PeerId>,
    revoked: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct PlainRecord {
    member: stored::PlainMember,
    joined_at: u64,
    changed_at: u64,
    inherited_at: u64,
}

fn key_of(name: &str) -> u128 {
    u128::from_be_bytes(BlobId::of(name.as_bytes()).0)
}

/// Formats 1 to 3 kept all the records in the roster's one row.
pub fn migrate(rows: &mut Rows) -> Fallible<()> {
    let Some(mut row) = ROSTER.get(rows, 0)?.filter(|row| !row.records.is_empty()) else { return Ok(()) };
    for (name, PlainRecord { member, joined_at, changed_at, inherited_at }) in
        std::mem::take(&mut row.records)
    {
        let record = Record { member: member.into(), joined_at, changed_at, inherited_at, is_restart: false };
        RECORDS.put(rows, key_of(&name), &record)?;
    }
    ROSTER.put(rows, 0, &row).map(drop)
}

pub fn read(rows: &Rows) -> Fallible<Roster> {
    let (row, mut roster) = (ROSTER.get(rows, 0)?.unwrap_or_default(), Roster::default());
    (roster.version, roster.raft_membership) = (row.version, row.raft_membership);
    (roster.ready, roster.revoked) = (row.ready, row.revoked);
    roster.lapses = Stored::load(LAPSES.get(rows, 0)?.unwrap_or_default());
    (roster.took_over, roster.interim) = GROUP.get(rows, 0)?.unwrap_or_default();
    (roster.lives, roster.forgotten_to) = COUNTS.get(rows, 0)?.unwrap_or_default();
    roster.former_voters = FORMER_VOTERS.get(rows, 0)?.unwrap_or_default();
    roster.cancels = Stored::load(CANCELS.get(rows, 0)?.unwrap_or_default());
    roster.witness_wait = WITNESS_WAIT.get(rows, 0)?.flatten();
    let mut next = Some(0);
    while let Some(from) = next
        && let Some((key, record)) = RECORDS.first_in(rows, from, u128::MAX)?
    {
        roster.insert(record.into());
        next = key.checked_add(1);
    }
    Ok(roster)
}

pub fn read_raft_membership(rows: &Rows) -> Fallible<RaftMembership> {
    Ok(ROSTER.get(rows, 0)?.unwrap_or_default().raft_membership)
}

pub fn forget_witness_wait(rows: &mut Rows) -> Fallible<()> {
    WITNESS_WAIT.remove(rows, 0).map(drop)
}

/// The rows hold `old`.
pub fn write(rows: &mut Rows, old: &Roster, new: &Roster) -> Fallible<()> {
    let Roster { version, records, raft_membership, ready, revoked, .. } = new.since(old.version);
    for (name, record) in &records {
        RECORDS.put(rows, key_of(name), record)?;
    }
    if new.forgotten_to != old.forgotten_to || new.records.len() < old.records.len() {
        for name in old.records.keys().filter(|name| !new.records.contains_key(*name)) {
            RECORDS.remove(rows, key_of(name))?;
        }
    }
    ROSTER.put(rows, 0, &RosterRow { version, records: BTreeMap::new(), raft_membership, ready, revoked })?;
    LAPSES.put(rows, 0, &new.lapses.store())?;
    if new.former_voters != old.former_voters {
        FORMER_VOTERS.put(rows, 0, &new.former_voters)?;
    }
    if new.witness_wait != old.witness_wait {
        WITNESS_WAIT.put(rows, 0, &new.witness_wait)?;
    }
    if new.cancels.last() != old.cancels.last() {
        CANCELS.put(rows, 0, &new.cancels.store())?;
    }
    GROUP.put(rows, 0, &(new.took_over, new.interim.clone()))?;
    COUNTS.put(rows, 0, &(new.lives, new.forgotten_to)).map(drop)
}
