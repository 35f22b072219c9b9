//! Which server forks a worker, and when.
//!
//! A library is imported about twice on a node, however many workers need it at once: by the first, and by a server.
//! The others wait for that server. See journal/230-one-import-for-a-node.md.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use hopstep_protocol::{BlobId, WorkerId};
use hopstep_ring::Descriptors;

use super::preloads::Preload;
use super::{Environment, ForkServers, Forked, News, Server};

/// Nobody waits for a server that has been importing for this long. It may never finish.
const PATIENCE: Duration = Duration::from_secs(15);
/// An older worker is not replaced by a warmer one, as its tasks may have cached something dearer than an import.
const YOUNG_FOR: Duration = Duration::from_secs(15);

/// A worker that has yet to be forked.
pub struct Order {
    pub worker: WorkerId,
    pub environment: Environment,
    pub code: BlobId,
    /// As in `Needs`.
    pub named: Option<BTreeSet<String>>,
    pub descriptors: Descriptors,
}

impl ForkServers {
    /// Forks the worker, unless a server will soon have libraries that it would have to import.
    pub(super) fn place(&mut self, order: Order) -> io::Result<()> {
        let is_fit = |it: &&Server| {
            let allows = |named| self.lessons.allows(order.code, named, &it.preload);
            it.environment == order.environment
                && !it.is_outdated
                && (it.is_plain() || order.named.as_ref().is_some_and(allows))
        };
        let ready = self.all.iter().enumerate().filter(|(_, it)| is_fit(it) && !it.is_importing());
        let warmest = ready.max_by_key(|(_, it)| (it.preload.libraries.len(), it.imported));
        let nothing = BTreeSet::new();
        let at_hand = warmest.map_or(&nothing, |(_, it)| &it.preload.libraries);
        let is_worth_the_wait = |it: &Server| {
            let libraries = &it.preload.libraries;
            libraries.len() > at_hand.len()
                && libraries.difference(at_hand).all(|name| self.lessons.is_likely_needed(order.code, name))
        };
        if self.all.iter().filter(is_fit).any(|it| it.is_awaited() && is_worth_the_wait(it)) {
            self.waiting.push(order);
            return Ok(());
        }
        let Order { worker, environment, code, named, descriptors } = order;
        let warmest = warmest.map(|(index, _)| index);
        let lacking = named.iter().flat_map(|named| named.difference(at_hand)).cloned().collect();
        self.lessons.note_forked_without(code, lacking);
        self.uses += 1;
        let uses = self.uses;
        let server = match warmest {
            Some(index) => &mut self.all[index],
            None => self.spawn(environment)?,
        };
        (server.has_forked, server.last_use) = (true, uses);
        let forked = Forked { code, named, imports: Preload::default(), at: Instant::now() };
        server.workers.insert(worker, forked);
        server.process.get_mut().start(worker, descriptors);
        Ok(())
    }

    /// Call this when a server has finished its imports or has gone, and now and then.
    pub(super) fn place_waiting(&mut self) {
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
                    && it
                        .named
                        .as_ref()
                        .is_some_and(|named| self.lessons.allows(it.code, named, &warm.preload))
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
    fn is_awaited(&self) -> bool {
        self.is_importing() && self.importing_since.elapsed() < PATIENCE
    }
}
