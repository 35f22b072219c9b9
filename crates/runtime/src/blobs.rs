//! Code bundles and pickled functions. A node fetches each once, from the owner of the first task to need it.

use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{Blob, BlobId, Call, Failure, PeerId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Host, Runtime};

/// Unused blobs are dropped each time that this much more has been stored.
const SWEEP_BYTES: usize = 16 << 20;
const BLOB_OVERHEAD_BYTES: usize = 4096;
/// A worker keeps every small function that it has loaded, so it is replaced after this many.
const MAX_WORKER_BLOBS: usize = 4096;

#[derive(Default)]
pub struct Blobs {
    stored: FxHashMap<BlobId, Blob>,
    awaited: FxHashMap<BlobId, Awaited>,
    bytes_since_sweep: usize,
}

struct Awaited {
    asked: PeerId,
    by: Vec<Ticket>,
}

impl Blobs {
    pub fn get(&self, id: BlobId) -> Option<&Blob> {
        self.stored.get(&id)
    }

    #[cfg(feature = "debugger")]
    pub fn function_names(&self) -> impl Iterator<Item = &String> {
        self.stored.values().flat_map(|blob| &blob.functions)
    }

    pub fn function_name<'a>(&'a self, call: &'a Call) -> &'a str {
        let group = self.get(call.function.group);
        let name = group.and_then(|group| group.functions.get(call.function.index as usize));
        name.map(String::as_str).or(call.options.name.as_deref()).unwrap_or("a task")
    }
}

impl<H: Host> Runtime<H> {
    pub(crate) fn function_name<'a>(&'a self, call: &'a Call) -> &'a str {
        self.blobs.function_name(call)
    }

    pub(crate) fn define_blob(&mut self, worker: WorkerId, blob: Blob) {
        self.workers.entry(worker).and_modify(|worker| _ = worker.defined.insert(blob.id));
        self.store_blob(blob);
    }

    pub(crate) fn forget_blob(&mut self, worker: WorkerId, id: BlobId) {
        self.workers.entry(worker).and_modify(|worker| _ = worker.defined.remove(&id));
    }

    pub(crate) fn store_blob(&mut self, blob: Blob) {
        let id = blob.id;
        if self.blobs.stored.contains_key(&id) {
            return;
        }
        self.blobs.bytes_since_sweep += blob.bytes.len() + BLOB_OVERHEAD_BYTES;
        self.blobs.stored.insert(id, blob);
        for ticket in self.blobs.awaited.remove(&id).map(|awaited| awaited.by).unwrap_or_default() {
            self.prerequisite_ready(ticket);
        }
    }

    /// Registers the attempt and returns true, unless the blob is here.
    pub(crate) fn await_blob(&mut self, id: BlobId, owner: PeerId, ticket: Ticket) -> bool {
        if self.blobs.stored.contains_key(&id) {
            return false;
        }
        let awaited = self.blobs.awaited.entry(id).or_insert(Awaited { asked: owner, by: Vec::new() });
        awaited.by.push(ticket);
        if awaited.by.len() == 1 || self.peers.is_gone(awaited.asked) {
            awaited.asked = owner;
            self.send(owner, Message::NeedBlob(id));
        }
        true
    }

    pub(crate) fn serve_blob(&mut self, to: PeerId, id: BlobId) {
        let answer = self.blobs.get(id).cloned().map_or(Message::NoBlob(id), Message::Blob);
        self.send(to, answer);
    }

    /// An owner keeps the code of its live tasks. Asking it again for those that still wait would never end.
    pub(crate) fn take_no_blob(&mut self, from: PeerId, id: BlobId) {
        let waiting = self.blobs.awaited.get(&id).map(|awaited| awaited.by.clone());
        for ticket in waiting.unwrap_or_default() {
            if self.attempts.get(&ticket).is_some_and(|attempt| attempt.owner == from) {
                self.give_up(
                    ticket,
                    Some(Verdict::Failed(Failure::Refused, "the task's code is lost".into())),
                );
            }
        }
        self.ask_elsewhere(id);
    }

    /// The peer that was asked cannot help, so the owner of another waiting attempt is.
    fn ask_elsewhere(&mut self, id: BlobId) {
        let Some(mut awaited) = self.blobs.awaited.remove(&id) else { return };
        awaited.by.retain(|ticket| self.attempts.contains_key(ticket));
        // An orphan that waits to be adopted has nobody to ask.
        let owners = awaited.by.iter().map(|ticket| self.attempts[ticket].owner);
        if let Some(owner) = owners.max_by_key(|owner| !self.peers.is_gone(*owner)) {
            awaited.asked = owner;
            self.send(awaited.asked, Message::NeedBlob(id));
            self.blobs.awaited.insert(id, awaited);
        }
    }

    pub(crate) fn blobs_lost_peer(&mut self, peer: PeerId) {
        let unanswered = self.blobs.awaited.iter().filter(|(_, awaited)| awaited.asked == peer);
        for id in unanswered.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.ask_elsewhere(id);
        }
    }

    pub(crate) fn ship_functions(&mut self, id: WorkerId, group: BlobId) {
        let Some(worker) = self.workers.get_mut(&id) else { return };
        let Some(blob) = (!worker.blobs.touch(group)).then(|| self.blobs.get(group)).flatten() else {
            return;
        };
        let dropped = worker.blobs.insert(group, blob.bytes.len());
        if worker.blobs.count_ever_sent() > MAX_WORKER_BLOBS {
            worker.drain();
        }
        if !dropped.is_empty() {
            self.host.tell(id, ToWorker::DropFunctions(dropped));
        }
        self.host.tell(id, ToWorker::Functions(blob.clone()));
    }

    /// Only between turns, when whatever a blob was stored for has been recorded.
    pub(crate) fn sweep_blobs(&mut self) {
        if self.blobs.bytes_since_sweep < SWEEP_BYTES {
            return;
        }
        self.blobs.bytes_since_sweep = 0;
        let calls = self.owned.values().map(|owned| &owned.spec.call);
        let calls = calls.chain(self.attempts.values().map(|attempt| &attempt.spec.call));
        let mut used: FxHashSet<_> = calls.flat_map(|call| [call.code, call.function.group]).collect();
        for worker in self.workers.values() {
            used.extend(worker.blobs.held().chain(&worker.defined).chain([&worker.profile.code]));
        }
        self.blobs.stored.retain(|id, _| used.contains(id));
    }
}
