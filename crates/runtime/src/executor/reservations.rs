//! The memory that attempts have reserved with `memory=`, and who is next to get some.
//!
//! Users take turns, and so do each user's clients. Others may pass the attempt whose turn it is, but only with what
//! leaves it room once the earlier ones have ended.

use std::collections::{BTreeMap, VecDeque};

use hopstep_protocol::{JobId, Spec, Tenant, Ticket};
use smol_str::SmolStr;

struct Held {
    bytes: u64,
    job: JobId,
    client: u64,
    /// How many reservations had been made before it.
    serial: u64,
}

/// One client's attempts that have been deferred for memory, until they have it. It is never empty.
struct Line {
    client: u64,
    wanted: BTreeMap<Ticket, u64>,
    /// How many reservations had been made when it began to wait, or last had its turn.
    since: u64,
}

#[derive(Default)]
pub struct Reservations {
    /// Of the attempts that have a worker.
    held: BTreeMap<Ticket, Held>,
    /// Their sum. With no limit, nothing bounds it.
    total: u128,
    made: u64,
    /// Each user's lines. Both are in the order of their turns.
    lines: VecDeque<(SmolStr, VecDeque<Line>)>,
    /// The most that may be reserved. `None` until the node has measured.
    pub limit: Option<u64>,
    /// What paused work had reserved at the last look. Whoever does not fit beside that holds nobody back.
    pub paused: u128,
}

fn bytes_of(spec: &Spec) -> u64 {
    spec.call.options.process().memory
}

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.lines.is_empty()
    }

    pub fn has_room(&self, ticket: Ticket, spec: &Spec) -> bool {
        let bytes = u128::from(bytes_of(spec));
        let Some(limit) = self.limit.filter(|_| bytes > 0).map(u128::from) else { return true };
        let leaves_room = |(line, first, its): (&Line, Ticket, u64)| {
            let is_later = |(ticket, it): &(&Ticket, &Held)| match it.client == line.client {
                true => **ticket >= first,
                false => it.serial >= line.since,
            };
            let later: u128 = self.held.iter().filter(is_later).map(|(_, it)| u128::from(it.bytes)).sum();
            let of_its_job = self.held.iter().filter(is_later).filter(|(_, it)| it.job == spec.job);
            let rest = self.total - of_its_job.map(|(_, it)| u128::from(it.bytes)).sum::<u128>();
            // An earlier one may be waiting for it. So it gives way only if its job's later tasks alone are in the way.
            let is_of_earlier_job = || self.held.iter().any(|it| !is_later(&it) && it.1.job == spec.job);
            line.client == spec.call.options.tenant.client && ticket <= first
                || later + bytes + u128::from(its) <= limit
                || rest + u128::from(its) > limit && is_of_earlier_job()
        };
        self.total + bytes <= limit && self.next().is_none_or(leaves_room)
    }

    /// The attempt whose turn it is, and how much it wants.
    fn next(&self) -> Option<(&Line, Ticket, u64)> {
        let may_start = |its: u64| self.limit.is_none_or(|it| self.paused + u128::from(its) <= it.into());
        self.lines.iter().flat_map(|(_, lines)| lines).find_map(|line| {
            line.wanted.iter().find(|(_, its)| may_start(**its)).map(|(first, its)| (line, *first, *its))
        })
    }

    /// What a newcomer could have, with nobody to pass.
    pub fn left(&self) -> u64 {
        let left = |limit| u128::from(limit).saturating_sub(self.total) as u64;
        if self.lines.is_empty() { self.limit.map_or(u64::MAX, left) } else { 0 }
    }

    pub fn total(&self) -> u128 {
        self.total
    }

    pub fn held(&self) -> impl Iterator<Item = (Ticket, u64)> {
        self.held.iter().map(|(ticket, it)| (*ticket, it.bytes))
    }

    pub fn held_by(&self, counts: impl Fn(Ticket) -> bool) -> u128 {
        self.held().filter(|(ticket, _)| counts(*ticket)).map(|(_, bytes)| u128::from(bytes)).sum()
    }

    pub fn has_room_beside(&self, spec: &Spec, used: u128) -> bool {
        let bytes = u128::from(bytes_of(spec));
        bytes == 0 || self.limit.is_none_or(|limit| used + bytes <= limit.into())
    }

    /// Work of low priority holds nobody back.
    pub fn note_wanted(&mut self, ticket: Ticket, spec: &Spec) {
        let Tenant { client, ref user, is_low: false, .. } = spec.call.options.tenant else { return };
        let bytes @ 1.. = bytes_of(spec) else { return };
        let lines = match self.lines.iter().position(|(other, _)| other == user) {
            Some(index) => &mut self.lines[index].1,
            None => &mut self.lines.push_back_mut((user.clone(), VecDeque::new())).1,
        };
        let line = match lines.iter().position(|line| line.client == client) {
            Some(index) => &mut lines[index],
            None => lines.push_back_mut(Line { client, wanted: BTreeMap::new(), since: self.made }),
        };
        line.wanted.insert(ticket, bytes);
    }

    pub fn reserve(&mut self, ticket: Ticket, spec: &Spec) {
        let bytes @ 1.. = bytes_of(spec) else { return };
        let held = Held { bytes, job: spec.job, client: spec.call.options.tenant.client, serial: self.made };
        self.made += 1;
        if self.next().is_some_and(|(_, first, _)| first == ticket) {
            self.end_turn(ticket);
        }
        self.release(ticket);
        self.held.insert(ticket, held);
        self.total += u128::from(bytes);
    }

    /// The indexes of a waiting attempt's user and line.
    fn place_of(&self, ticket: Ticket) -> Option<(usize, usize)> {
        let has_it = |line: &Line| line.wanted.contains_key(&ticket);
        (0..).zip(&self.lines).find_map(|(user, (_, lines))| Some((user, lines.iter().position(has_it)?)))
    }

    fn end_turn(&mut self, ticket: Ticket) -> Option<()> {
        let (user, line) = self.place_of(ticket)?;
        let (user, mut lines) = self.lines.remove(user)?;
        let line = lines.remove(line)?;
        lines.push_back(Line { since: self.made, ..line });
        self.lines.push_back((user, lines));
        Some(())
    }

    /// True if the attempt had a reservation, or was waiting for one.
    pub fn release(&mut self, ticket: Ticket) -> bool {
        let held = self.held.remove(&ticket).inspect(|it| self.total -= u128::from(it.bytes));
        let Some((user, line)) = self.place_of(ticket) else { return held.is_some() };
        let lines = &mut self.lines[user].1;
        lines[line].wanted.remove(&ticket);
        lines.retain(|line| !line.wanted.is_empty());
        self.lines.retain(|(_, lines)| !lines.is_empty());
        true
    }
}
