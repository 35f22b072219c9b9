//! What this node's tasks have lately printed. Users share its room, so that a flood displaces only its own user's lines.

use std::collections::{BTreeMap, VecDeque};

use hopstep_protocol::logs::{Entry, Page, Wanted};
use hopstep_protocol::survey::Answer;
use hopstep_protocol::{Identity, Labels, Stream};
use smol_str::SmolStr;

use crate::survey::permits;

const MAX_BYTES: usize = 16 << 20;
const MAX_PAGE_BYTES: usize = 256 << 10;
const MAX_TEXT_BYTES: usize = 256 << 10;
/// So many of a user's tasks are known to have lost lines.
const MAX_MARKS: usize = 1024;
const MARK: &str = "[hopstep: earlier lines were dropped, as this node's log was full]\n";

#[derive(Default)]
pub struct Logs {
    rings: BTreeMap<SmolStr, Ring>,
    bytes: usize,
}

#[derive(Default)]
struct Ring {
    entries: VecDeque<Entry>,
    bytes: usize,
    /// The last dropped line of each run of one task's lines, with no text.
    marks: VecDeque<Entry>,
}

impl Ring {
    fn note_dropped(&mut self, entry: Entry) {
        self.marks.pop_back_if(|it| (it.task, it.call) == (entry.task, entry.call));
        if self.marks.len() == MAX_MARKS {
            self.marks.pop_front();
        }
        self.marks.push_back(Entry { text: Box::default(), ..entry });
    }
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
            ring.note_dropped(oldest);
            if ring.entries.capacity() > 3 * ring.entries.len() {
                ring.entries.shrink_to(2 * ring.entries.len());
            }
        }
    }

    pub fn page(&self, asker: &Identity, wanted: &Wanted, after: u64) -> Answer {
        let (mut found, mut refusal) = (Vec::new(), None);
        let mut marks = Vec::new();
        for (user, Ring { entries, marks: dropped, .. }) in &self.rings {
            let new = entries.range(entries.partition_point(|it| it.serial <= after)..);
            let mut named = new.filter(|it| wanted.includes(it));
            if permits(asker, user) {
                found.extend(named);
                let mut dropped = dropped.iter().rev().take_while(|it| it.serial > after);
                let last = dropped.find(|it| wanted.includes(it));
                marks.extend(last.map(|it| Entry {
                    text: MARK.into(),
                    stream: Stream::Stderr,
                    ..it.clone()
                }));
            } else if wanted.id.is_some() && named.next().is_some() {
                refusal = Some(Answer::Forbidden(user.clone()));
            }
        }
        found.extend(&marks);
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
