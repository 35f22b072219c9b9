//! Which server forks a worker, and when.
//!
//! A library is imported once on a node, however many workers need it at once. They wait for the server that imports
//! it, and the first gives way unless its task has begun. See journal/230-one-import-for-a-node.md.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hopstep_protocol::{BlobId, Needs, PeerId, WorkerId};
use hopstep_ring::Descriptors;

use super::preloads::Preload;
use super::{Environment, ForkServers, Forked, News, Server};

/// Nobody waits for a server whose import has stood still for this long. It may never finish.
const PATIENCE: Duration = Duration::from_secs(15);
/// Nor for one that has spent this much CPU time. Until then it is only slow, as a worker's own import would be.
const MOST_CPU: Duration = Duration::from_secs(60);
/// A server that has spent this much more has moved on. One that polls for something spends less.
const PROGRESS: Duration = Duration::from_millis(500);
/// A debug worker waits only this long for an import, unless a worker of its session has begun it too. Another task of
/// its version may be the only one that needs it.
const SESSIONS_PATIENCE: Duration = Duration::from_secs(1);
/// An older worker is not replaced by a warmer one, as its tasks may have cached something dearer than an import.
const YOUNG_FOR: Duration = Duration::from_secs(15);

/// A worker that has yet to be forked.
pub struct Order {
    pub worker: WorkerId,
    pub session: Option<PeerId>,
    pub at: Instant,
    pub environment: Environment,
    pub code: BlobId,
    pub needs: Arc<Needs>,
    pub descriptors: Descriptors,
}

impl ForkServers {
    /// Forks the worker, unless a server will soon have libraries that it would have to import.
    pub(super) fn place(&mut self, order: Order) -> io::Result<()> {
        let is_fit = |it: &&Server| {
            it.environment == order.environment
                && !it.is_outdated
                && self.lessons.allows(order.code, &order.needs, &it.preload)
        };
        let ready = self.all.iter().enumerate().filter(|(_, it)| is_fit(it) && !it.is_importing());
        let warmest = ready.max_by_key(|(_, it)| (it.preload.libraries.len(), it.imported));
        let nothing = BTreeSet::new();
        let at_hand = warmest.map_or(&nothing, |(_, it)| &it.preload.libraries);
        let is_worth_the_wait = |it: &Server| {
            let libraries = &it.preload.libraries;
            it.awaited_by.contains(&order.code)
                || libraries.len() > at_hand.len()
                    && libraries
                        .difference(at_hand)
                        .all(|name| self.lessons.is_likely_needed(order.code, name))
        };
        let impatient = order.session.filter(|_| order.at.elapsed() >= SESSIONS_PATIENCE);
        let may_wait = |it: &&Server| impatient.is_none_or(|session| it.needed_by.contains(&session));
        if self.all.iter().filter(is_fit).filter(may_wait).any(|it| it.is_awaited() && is_worth_the_wait(it))
        {
            self.waiting.push(order);
            return Ok(());
        }
        let Order { worker, session, environment, code, needs, descriptors, .. } = order;
        let warmest = warmest.map(|(index, _)| index);
        let lacking = needs.libraries.iter().flat_map(|named| named.difference(at_hand)).cloned().collect();
        self.lessons.note_forked_without(code, lacking);
        self.uses += 1;
        let uses = self.uses;
        let server = match warmest {
            Some(index) => &mut self.all[index],
            None => self.spawn(environment)?,
        };
        (server.has_forked, server.last_use) = (true, uses);
        let forked = Forked { session, code, needs, imports: Preload::default(), at: Instant::now() };
        server.workers.insert(worker, forked);
        server.process.get_mut().start(worker, descriptors);
        Ok(())
    }

    /// Call this when a server has finished its imports or has gone, and now and then.
    pub(super) fn place_waiting(&mut self) {
        self.all.iter_mut().filter(|it| it.is_importing()).for_each(Server::look_for_progress);
        for order in std::mem::take(&mut self.waiting) {
            let worker = order.worker;
            if let Err(error) = self.place(order) {
                self.news.push(News::Exited(worker, format!("could not start: {error}")));
            }
        }
    }

    /// The server at `index` is ready. Each young worker that would sooner or later repeat its imports gives way to
    /// a fork of it, which costs a small part of that.
    pub(super) fn replace_cold_workers(&mut self, index: usize) {
        let warm = &self.all[index];
        for cold in self.all.iter().filter(|it| it.environment == warm.environment) {
            let lacking = warm.preload.libraries.difference(&cold.preload.libraries);
            let is_cold = |it: &Forked| {
                let is_due = |name: &String| {
                    self.lessons.has_imported(it.code, name) && !it.imports.libraries.contains(name)
                };
                it.at.elapsed() < YOUNG_FOR
                    && self.lessons.allows(it.code, &it.needs, &warm.preload)
                    && warm.preload.libraries.is_superset(&cold.preload.libraries)
                    && warm.preload.libraries.is_superset(&it.imports.libraries)
                    && lacking.clone().any(is_due)
            };
            self.news
                .extend(cold.workers.iter().filter(|(_, it)| is_cold(it)).map(|(id, _)| News::Cold(*id)));
        }
    }
}

impl Server {
    pub(super) fn is_awaited(&self) -> bool {
        self.is_importing() && self.moved_at.elapsed() < PATIENCE
    }

    pub(super) fn cpu_time(&self) -> Duration {
        hopstep_ring::cpu_time_of(self.process.get_ref().pid().cast_signed()).unwrap_or_default()
    }

    fn look_for_progress(&mut self) {
        let cpu = self.cpu_time();
        if (self.cpu + PROGRESS..MOST_CPU).contains(&cpu) {
            (self.cpu, self.moved_at) = (cpu, Instant::now());
        }
    }
}
