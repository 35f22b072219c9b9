//! Code bundles and pickled functions. A node asks for each once, at the owner of the first task to need it.
//! A large one then comes from node to node, as a large value does. If that is slow, other clients that wait for the same are asked too.

use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::{Blob, BlobId, Call, Failure, PeerId, Ticket, WorkerId, wire};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::timers::Alarm;
use crate::{Host, Runtime, executor, objects, room};

/// Unused blobs are dropped each time that this much more has been stored.
const SWEEP_BYTES: usize = 16 << 20;
const BLOB_OVERHEAD_BYTES: usize = 4096;
/// One more owner is asked each time that this passes, so that an overloaded node is not flooded.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Blobs {
    stored: FxHashMap<BlobId, Blob>,
    awaited: FxHashMap<BlobId, Awaited>,
    /// Those that a task has made, and that no launch has named yet.
    uncharged: FxHashSet<BlobId>,
    bytes_since_sweep: usize,
    /// The size of those that only unfinished tasks kept, at the last sweep.
    bytes_of_tasks: usize,
}

struct Awaited {
    /// Each with the client whose task it owns.
    asked: Vec<(PeerId, u64)>,
    by: Vec<Ticket>,
}

impl Awaited {
    fn has_asked(&self, peer: PeerId) -> bool {
        self.asked.iter().any(|(asked, _)| *asked == peer)
    }
}

impl Blobs {
    pub fn get(&self, id: BlobId) -> Option<&Blob> {
        self.stored.get(&id)
    }

    /// The stored blob then shares the encoding's memory.
    pub fn encode(&mut self, blob: &Blob) -> Bytes {
        let encoded = wire::encode_one(blob).into();
        self.stored.extend(wire::decode_shared::<Blob>(&encoded).flatten().map(|same| (same.id, same)));
        encoded
    }

    pub fn replace_held(&mut self, held: &mut objects::Replacer) {
        self.stored.values_mut().for_each(|blob| held.in_bytes(&mut blob.bytes));
    }

    pub fn sweep_soon(&mut self) {
        self.bytes_since_sweep = SWEEP_BYTES;
    }

    pub fn bytes_of_tasks(&self) -> usize {
        self.bytes_of_tasks
    }

    /// The size of a closure that a task has made, for the first launch that names it.
    pub fn charge(&mut self, id: BlobId) -> usize {
        let is_first = !self.uncharged.is_empty() && self.uncharged.remove(&id);
        if is_first { self.get(id).map_or(0, |blob| blob.bytes.len()) } else { 0 }
    }

    pub fn is_awaited(&self, id: BlobId) -> bool {
        self.awaited.contains_key(&id)
    }

    pub fn is_awaited_from(&self, id: BlobId, peer: PeerId) -> bool {
        self.awaited.get(&id).is_some_and(|awaited| awaited.has_asked(peer))
    }

    pub fn function_names(&self) -> impl Iterator<Item = &String> {
        self.stored.values().flat_map(|blob| &blob.functions)
    }

    pub fn function_name<'a>(&'a self, call: &'a Call) -> &'a str {
        let group = self.get(call.function.group);
        let name = group.and_then(|group| group.functions.get(call.function.index as usize));
        name.map(String::as_str).or(call.options.name.as_deref()).unwrap_or("a task")
    }
}

pub(crate) fn define_blob(rt: &mut Runtime<impl Host>, worker: WorkerId, blob: Blob) {
    rt.workers.note_defined(worker, blob.id);
    if worker != WorkerId::CLIENT && !rt.blobs.stored.contains_key(&blob.id) {
        rt.blobs.uncharged.insert(blob.id);
    }
    store_blob(rt, blob);
}

pub(crate) fn store_blob(rt: &mut Runtime<impl Host>, blob: Blob) {
    let id = blob.id;
    if rt.blobs.stored.contains_key(&id) {
        return;
    }
    rt.blobs.bytes_since_sweep += blob.bytes.len() + BLOB_OVERHEAD_BYTES;
    rt.blobs.stored.insert(id, blob);
    for ticket in rt.blobs.awaited.remove(&id).map(|awaited| awaited.by).unwrap_or_default() {
        executor::prerequisite_ready(rt, ticket);
    }
}

/// Registers the attempt and returns true, unless the blob is here.
pub(crate) fn await_blob(
    rt: &mut Runtime<impl Host>,
    id: BlobId,
    owner: PeerId,
    client: u64,
    ticket: Ticket,
) -> bool {
    if rt.blobs.stored.contains_key(&id) {
        return false;
    }
    let awaited = rt.blobs.awaited.entry(id).or_insert(Awaited { asked: Vec::new(), by: Vec::new() });
    awaited.by.push(ticket);
    awaited.asked.retain(|(asked, _)| !rt.peers.is_gone(*asked));
    if awaited.asked.is_empty() {
        ask(rt, id, owner, client);
    } else if awaited.asked.iter().all(|(_, asked_for)| *asked_for != client) {
        rt.timers.set(Alarm::Blob(id), rt.now + PATIENCE);
    }
    true
}

/// For a blob that no attempt needs yet.
pub(crate) fn fetch_blob(rt: &mut Runtime<impl Host>, id: BlobId, from: PeerId, client: u64) {
    if !rt.blobs.stored.contains_key(&id) && !rt.blobs.is_awaited(id) {
        rt.blobs.awaited.insert(id, Awaited { asked: Vec::new(), by: Vec::new() });
        ask(rt, id, from, client);
    }
}

fn ask(rt: &mut Runtime<impl Host>, id: BlobId, owner: PeerId, client: u64) {
    rt.blobs.awaited.entry(id).and_modify(|awaited| awaited.asked.push((owner, client)));
    rt.send(owner, Message::NeedBlob(id));
}

/// The owners of the attempts that wait for the blob, each with the attempt's client.
fn owners_waiting<H: Host>(rt: &Runtime<H>, awaited: &Awaited) -> impl Iterator<Item = (PeerId, u64)> {
    let attempts = awaited.by.iter().filter_map(|ticket| rt.executor.get(ticket));
    attempts.map(|attempt| (attempt.owner, attempt.spec.call.options.tenant.client))
}

/// No client is to wait for another's slow link. Each sends no more than if its code were its own.
pub(crate) fn ask_another_client(rt: &mut Runtime<impl Host>, id: BlobId) {
    let Some(awaited) = rt.blobs.awaited.get(&id) else { return };
    let is_new = |(owner, client): &(PeerId, u64)| {
        !rt.peers.is_gone(*owner) && awaited.asked.iter().all(|asked| asked.0 != *owner && asked.1 != *client)
    };
    // The latest, as the others may be slow too.
    if let Some((owner, client)) = owners_waiting(rt, awaited).filter(is_new).last() {
        ask(rt, id, owner, client);
        rt.timers.set(Alarm::Blob(id), rt.now + PATIENCE);
    }
}

pub(crate) fn serve_blob(rt: &mut Runtime<impl Host>, to: PeerId, id: BlobId) {
    match rt.blobs.get(id).cloned() {
        Some(blob) if objects::serve_code(rt, to, &blob) => {}
        Some(blob) => rt.send(to, Message::Blob(blob)),
        None => rt.send(to, Message::NoBlob(id)),
    }
}

/// An owner keeps the code of its live tasks. Asking it again for those that still wait would never end.
pub(crate) fn take_no_blob(rt: &mut Runtime<impl Host>, from: PeerId, id: BlobId) {
    let waiting = rt.blobs.awaited.get(&id).map(|awaited| awaited.by.clone());
    for ticket in waiting.unwrap_or_default() {
        if rt.executor.get(&ticket).is_some_and(|attempt| attempt.owner == from) {
            executor::give_up(
                rt,
                ticket,
                Some(Verdict::Failed(Failure::Refused, "the task's code is lost".into())),
            );
        }
    }
    ask_elsewhere(rt, id, from);
}

/// This node has no room for the blob.
pub(crate) fn decline_attempts_of(rt: &mut Runtime<impl Host>, id: BlobId, why: &str) {
    for ticket in rt.blobs.awaited.remove(&id).map(|awaited| awaited.by).unwrap_or_default() {
        executor::decline(rt, ticket, Failure::Refused, why.into());
    }
}

/// The peer that was asked cannot help, so the owner of another waiting attempt is.
fn ask_elsewhere(rt: &mut Runtime<impl Host>, id: BlobId, peer: PeerId) {
    let Some(mut awaited) = rt.blobs.awaited.remove(&id) else { return };
    awaited.by.retain(|ticket| rt.executor.contains_key(ticket));
    awaited.asked.retain(|(asked, _)| *asked != peer);
    // An orphan that waits to be adopted has nobody to ask.
    let next = owners_waiting(rt, &awaited).max_by_key(|(owner, _)| !rt.peers.is_gone(*owner));
    let Some((owner, client)) = next else { return };
    let is_unasked = awaited.asked.is_empty();
    rt.blobs.awaited.insert(id, awaited);
    if is_unasked {
        ask(rt, id, owner, client);
    }
    rt.timers.set(Alarm::Blob(id), rt.now + PATIENCE);
}

pub(crate) fn blobs_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let unanswered = rt.blobs.awaited.iter().filter(|(_, awaited)| awaited.has_asked(peer));
    for id in unanswered.map(|(id, _)| *id).collect::<Vec<_>>() {
        ask_elsewhere(rt, id, peer);
    }
}

/// Only between turns, when whatever a blob was stored for has been recorded.
pub(crate) fn sweep_blobs(rt: &mut Runtime<impl Host>) {
    if rt.blobs.bytes_since_sweep >= SWEEP_BYTES || room::is_recount_due(rt) {
        room::poll_if_full_of_code(rt);
        sweep(rt);
        room::poll_if_full_of_code(rt);
    }
}

fn sweep(rt: &mut Runtime<impl Host>) {
    rt.blobs.bytes_since_sweep = 0;
    let calls = rt.owner.values().map(|owned| &owned.spec.call);
    let calls = calls.chain(rt.executor.values().map(|attempt| &attempt.spec.call));
    let mut used: FxHashSet<_> = rt.workers.values().flat_map(|it| it.blobs_in_use()).copied().collect();
    let of_tasks = calls.flat_map(|call| [call.code, call.function.group]).filter(|id| used.insert(*id));
    rt.blobs.bytes_of_tasks = of_tasks.filter_map(|id| rt.blobs.get(id)).map(|blob| blob.bytes.len()).sum();
    for (id, _) in rt.blobs.stored.extract_if(|id, _| !used.contains(id)).collect::<Vec<_>>() {
        rt.blobs.uncharged.remove(&id);
        objects::drop_copy_of_code(rt, id);
    }
}
