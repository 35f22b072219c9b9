//! What this node's tasks have lately printed. Users share its room, so that a flood displaces only its own user's lines.

use std::collections::{BTreeMap, VecDeque};

use hopstep_protocol::logs::{Entry, Page, Wanted};
use hopstep_protocol::survey::Answer;
use hopstep_protocol::{Identity, Labels};
use smol_str::SmolStr;

use crate::survey::permits;

const MAX_BYTES: usize = 16 << 20;
const MAX_PAGE_BYTES: usize = 256 << 10;
const MAX_TEXT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Logs {
    rings: BTreeMap<SmolStr, Ring>,
    bytes: usize,
}

#[derive(Default)]
struct Ring {
    entries: VecDeque<Entry>,
    bytes: usize,
}

/// A queue may be half empty.
fn size(entry: &Entry) -> usize {
    let labels = entry.labels.as_ref().map_or(0, |it| size_of::<Labels>() + it.heap_bytes());
    2 * size_of::<Entry>() + entry.text.len() + labels
}

/// As much of a text as is kept.
pub fn kept_part(text: &str) -> Box<str> {
    match text.split_at(text.floor_char_boundary(MAX_TEXT_BYTES)) {
        (all, "") => all.into(),
        (start, rest) => format!("{start} [{} more bytes]\n", rest.len()).into(),
    }
}

impl Logs {
    pub fn add(&mut self, user: &SmolStr, entry: Entry) {
        let ring = self.rings.entry(user.clone()).or_default();
        ring.bytes += size(&entry);
        self.bytes += size(&entry);
        ring.entries.push_back(entry);
        while self.bytes > MAX_BYTES
            && let Some(ring) = self.rings.values_mut().max_by_key(|ring| ring.bytes)
            && let Some(oldest) = ring.entries.pop_front()
        {
            ring.bytes -= size(&oldest);
            self.bytes -= size(&oldest);
            if ring.entries.capacity() > 3 * ring.entries.len() {
                ring.entries.shrink_to(2 * ring.entries.len());
            }
        }
    }

    pub fn page(&self, asker: &Identity, wanted: &Wanted, after: u64) -> Answer {
        let (mut found, mut refusal) = (Vec::new(), None);
        for (user, Ring { entries, .. }) in &self.rings {
            let new = entries.range(entries.partition_point(|it| it.serial <= after)..);
            let mut named = new.filter(|it| wanted.includes(it));
            if permits(asker, user) {
                found.extend(named);
            } else if wanted.id.is_some() && named.next().is_some() {
                refusal = Some(Answer::Forbidden(user.clone()));
            }
        }
        found.sort_by_key(|it| it.serial);
        let mut bytes = 0;
        let fits = |entry: &&&Entry| {
            let had_room = bytes < MAX_PAGE_BYTES;
            bytes += size(entry);
            had_room
        };
        let entries: Vec<_> = found.iter().take_while(fits).map(|it| (*it).clone()).collect();
        let has_more = entries.len() < found.len();
        refusal.filter(|_| found.is_empty()).unwrap_or(Answer::Logs(Page { entries, has_more }))
    }
}
