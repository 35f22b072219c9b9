//! A recorded attempt writes down all that it learns and makes. A run from that tape is answered from it, and reaches
//! nothing else (journal/1160, journal/1161).
//!
//! Each entry has a key that says where it was made: the refs of a `get`, the id of a launch, or the line that read a
//! clock. So a thread or an import that comes at another moment does not put the rest out of step.

mod numpy;
mod readings;
pub mod replay;

use std::borrow::Cow;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use hopstep_protocol::actors::{ActorReply, ActorRequest, Sought};
use hopstep_protocol::tapes::{Entry, Kind, MAX_SCRIPT_BYTES, Take, Taped, key, key_of_refs};
use hopstep_protocol::wire::{self, SHARED_BYTES};
use hopstep_protocol::worker::{Ending, FromWorker, Reply};
use hopstep_protocol::{Call, Function, JobId, ObjectId, Outcome, Payload, TaskId};
use hopstep_ring::FileName;
use hopstep_tracer::Given;
use parking_lot::Mutex;
use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use crate::function::RemoteFunction;
use crate::worker::{Attempt, Worker};

/// How many attempts in this process are in their functions with a tape.
static LIVE: AtomicUsize = AtomicUsize::new(0);

/// The key of a request's reply, and its refs. `None` for one that is not taped.
fn key_of_request(message: &FromWorker) -> Option<(u64, &[ObjectId])> {
    let (kind, refs) = match message {
        FromWorker::Get(waiting) => (Kind::Get, &waiting.objects[..]),
        FromWorker::Check(waiting) => (Kind::Check, &waiting.objects[..]),
        FromWorker::Wait { waiting, .. } => (Kind::Wait, &waiting.objects[..]),
        FromWorker::Submit { .. } => (Kind::Submit, &[][..]),
        FromWorker::Nodes(_) => (Kind::Nodes, &[][..]),
        FromWorker::Actors(asked) if matches!(**asked, ActorRequest::Resources { .. }) => {
            (Kind::Resources, &[][..])
        }
        FromWorker::Actors(asked) if let ActorRequest::Find { sought, .. } = &**asked => {
            // The default namespace is a client's id, and a run from the tape has another client.
            let word = match sought {
                Sought::Named(name) => xxhash_rust::xxh3::xxh3_64(name.name.as_bytes()),
                Sought::Detached(actor) => actor.serial,
                Sought::Own => 0,
            };
            return Some((key(Kind::Actor, [word]), &[]));
        }
        _ => return None,
    };
    Some((key_of_refs(kind, refs), refs))
}

fn is_large(value: &Outcome) -> bool {
    matches!(value, Outcome::Value(it) if it.bytes.len() >= SHARED_BYTES || FileName::in_place_of(&it.bytes).is_some())
}

fn time_of_day() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Does ahead what a process's first tape would.
pub fn get_ready(py: Python<'_>) -> PyResult<()> {
    readings::install(py)?;
    numpy::note_state(py, &Tape::default()).map(drop)
}

#[derive(Default)]
pub struct Tape {
    written: Mutex<Written>,
    /// The address of the last of `generators` to be drawn from.
    last_generator: AtomicUsize,
}

#[derive(Default)]
struct Written {
    script: Vec<u8>,
    /// It has outgrown its limit, or has been sent.
    is_shut: bool,
    /// `None` until the function is called.
    started: Option<Duration>,
    minted: Option<(TaskId, u64)>,
    launches: u32,
    /// Those that it has launched.
    functions: FxHashSet<Function>,
    given: Vec<Given>,
    /// Those of `random` whose states follow from the tape, by address.
    generators: FxHashSet<usize>,
    had_numpy: bool,
}

impl Tape {
    fn write(&self, key: u64, entry: &Entry) {
        let written = &mut *self.written.lock();
        if !written.is_shut {
            if written.script.is_empty() {
                written.script.reserve(1000);
            }
            wire::encode(&(key, entry), &mut written.script);
            if written.script.len() > MAX_SCRIPT_BYTES {
                (written.script, written.is_shut) = (Vec::new(), true);
            }
        }
    }

    /// Once the function and its arguments are loaded.
    #[inline(never)]
    pub fn begin(&self, py: Python<'_>) -> PyResult<()> {
        // A task runs whether or not its readings can be taped, and a run from its tape then says that it differs.
        let _ = readings::install(py).and_then(|()| readings::tape_spare_normal(py, self));
        let had_numpy = replay::get().is_none() && numpy::note_state(py, self).unwrap_or(true);
        let mut written = self.written.lock();
        (written.started, written.had_numpy) = (Some(time_of_day()), had_numpy);
        drop(written);
        LIVE.fetch_add(1, Relaxed);
        replay::get().map_or(Ok(()), |replay| numpy::restore(py, replay))
    }

    /// Sends the tape. A run from a tape ends with its first difference instead, which no store takes for a failure.
    #[inline(never)]
    pub fn end(&self, py: Python<'_>, worker: &Worker, attempt: &Attempt, ending: Ending) -> Ending {
        let Written { started, had_numpy, .. } = *self.written.lock();
        if started.is_some() {
            LIVE.fetch_sub(1, Relaxed);
        }
        if let Some(replay) = replay::get() {
            return replay.end(ending, started.is_some());
        }
        if !had_numpy {
            numpy::note_import(py, self);
        }
        let (written, ended) = (&mut *self.written.lock(), time_of_day());
        let was_shut = std::mem::replace(&mut written.is_shut, true);
        let take = Take {
            script: (!was_shut).then(|| std::mem::take(&mut written.script).into()),
            started: started.unwrap_or(ended),
            ended,
            minted: written.minted,
            launches: written.launches,
        };
        worker.post(&FromWorker::Taped(Box::new(Taped::Ended(attempt.ticket, take))));
        ending
    }

    #[inline(never)]
    pub fn note_minted(&self, id: TaskId, returns: u32) {
        self.written.lock().minted.get_or_insert((id, 0)).1 += u64::from(returns.max(1));
    }

    #[inline(never)]
    pub fn note_given(&self, place: &Bound<'_, PyAny>, id: ObjectId, value: &Bound<'_, PyAny>) {
        let place = place.extract().map_err(|_| place.to_string());
        self.written.lock().given.push(Given { place, id, address: value.as_ptr().addr() });
    }

    pub fn given(&self) -> Vec<Given> {
        self.written.lock().given.clone()
    }

    #[inline(never)]
    pub fn note_launch(&self, remote: &Bound<'_, RemoteFunction>, call: &Call) -> PyResult<()> {
        let (py, function) = (remote.py(), remote.get().name());
        // Saved jobs and actors' calls have no place in the job's tree.
        let is_child = JobId(call.task).client().is_some() && call.options.actor().is_none();
        self.written.lock().launches += u32::from(is_child);
        self.note_made(call.task, function, &call.args.bytes, &call.deps);
        // A task runs whether or not that can be read.
        _ = self.note_closure(remote, call);
        replay::get().map_or(Ok(()), |replay| replay.reach_launch(py, call.task))
    }

    /// What a nested function holds is as good as arguments. It is noted once for launches that share a pickle.
    fn note_closure(&self, remote: &Bound<'_, RemoteFunction>, call: &Call) -> PyResult<()> {
        let (py, key) = (remote.py(), key_of_refs(Kind::Closure, &[ObjectId(call.task)]));
        let recorded = replay::get().and_then(|replay| Some((replay, replay.take(key)?)));
        let is_new = || self.written.lock().functions.insert(call.function);
        let function = remote.get().function(py)?;
        if !(recorded.is_some() || replay::get().is_none() && is_new())
            || !function.getattr("__code__")?.getattr("co_qualname")?.contains("<locals>")?
        {
            return Ok(());
        }
        let _unseen = hopstep_tracer::unseen();
        let pickle =
            crate::imported!(py, "hopstep._debugged._closures", "as_arguments")?.call1((function,))?;
        let pickle: &[u8] = pickle.extract()?;
        match recorded {
            Some((replay, Entry::Bytes(then))) => replay.compare_closure(remote.get().name(), [pickle, then]),
            _ if pickle.len() < SHARED_BYTES => self.write(key, &Entry::Bytes(pickle)),
            _ => {}
        }
        Ok(())
    }

    /// A launch, or with no function a `put`.
    #[inline(never)]
    pub fn note_made(&self, id: TaskId, function: &str, pickle: &[u8], deps: &[ObjectId]) {
        let hash = (pickle.len() >= SHARED_BYTES).then(|| xxhash_rust::xxh3::xxh3_128(pickle).to_le_bytes());
        let entry =
            Entry::Made { function, pickle: hash.as_ref().map_or(pickle, |it| it), deps: deps.into() };
        let key = key_of_refs(Kind::Made, &[ObjectId(id)]);
        match replay::get() {
            Some(replay) => replay.compare_made(key, &entry),
            None => self.write(key, &entry),
        }
    }

    /// The id of a job that is about to be submitted. It may be random, and depends on the user.
    pub fn job_id(&self, id: JobId) -> JobId {
        match replay::get().and_then(|replay| replay.take(key(Kind::JobId, []))) {
            Some(Entry::Id(recorded)) => return JobId(recorded),
            _ => self.write(key(Kind::JobId, []), &Entry::Id(id.0)),
        }
        id
    }

    /// The reply to a request: the node's, which `ask` gets, or else the tape's.
    #[inline(never)]
    pub fn ask(
        &self,
        py: Python<'_>,
        worker: &Worker,
        message: &FromWorker,
        ask: impl FnOnce() -> PyResult<Reply>,
    ) -> PyResult<Reply> {
        if let Some(replay) = replay::get() {
            return replay.answer(py, message);
        }
        let reply = ask()?;
        let Some((key, refs)) = key_of_request(message) else { return Ok(reply) };
        let entry = match (&reply, message) {
            (Reply::Got(values) | Reply::Landed(values, _), FromWorker::Get(waiting)) => {
                let mut kept = Cow::from(&values[..]);
                for (index, value) in values.iter().enumerate().filter(|(_, value)| is_large(value)) {
                    worker.post(&FromWorker::Taped(Box::new(Taped::Read(waiting.by, refs[index]))));
                    let refs = value.refs().to_vec();
                    kept.to_mut()[index] = Outcome::Value(Payload { bytes: Default::default(), refs });
                }
                Entry::Got(kept)
            }
            (Reply::Ready(indices), _) => Entry::Ready(indices[..].into()),
            (Reply::TimedOut, _) => Entry::TimedOut,
            (Reply::Saved(saved), _) => Entry::Saved(saved.clone()),
            (Reply::SavedAsShared, _) => Entry::SavedAsShared,
            (Reply::SavedAs(job), _) => Entry::Id(job.0),
            (Reply::Nodes(names), _) => Entry::Nodes(names[..].into()),
            (Reply::Actors(answer), _) => match &**answer {
                ActorReply::Nodes(nodes) => Entry::Resources(nodes.clone()),
                ActorReply::Handle(found) => Entry::Actor(found.clone()),
                _ => return Ok(reply),
            },
            _ => return Ok(reply),
        };
        self.write(key, &entry);
        Ok(reply)
    }
}
