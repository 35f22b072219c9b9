//! Making a new call out of one that a node has kept because it failed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::OnceLock;

use aho_corasick::AhoCorasick;
use bytes::Bytes;
use hopstep_protocol::debug::{LaunchDebug, SessionRoute};
use hopstep_protocol::survey::{Answer, FailedCall, Question};
use hopstep_protocol::worker::{FromWorker, Launch, Reply};
use hopstep_protocol::{Blob, BlobId, Call, Failure, JobId, Mint, ObjectId, Outcome, TaskId, Ticket};

pub use hopstep_runtime::view::failures::{changes, ending_of};

use crate::{NoSuchFailure, Surveyor};

/// A job of the client that launches it. It shares no id with the original, which may still be running.
pub struct Replay {
    /// The client must have defined these when it launches.
    pub blobs: Vec<Blob>,
    objects: Vec<(ObjectId, Outcome)>,
    pub call: Call,
}

/// What runs the trial imports of the old code and the new.
pub struct Prober<'a> {
    /// Launches the call as a job of its own, and waits for it.
    pub run: &'a mut dyn FnMut(FailedCall) -> Result<Outcome, String>,
    pub is_confined: bool,
}

pub struct Mended {
    pub code: Blob,
    /// For the user.
    pub notices: Vec<String>,
}

/// Gives a call's code bundle with the files of a folder in place of its own.
pub type Mender = fn(&FailedCall, &Path, Prober) -> Result<Mended, String>;

/// This crate cannot read a bundle. The process that hosts it says how, once.
pub static MENDER: OnceLock<Mender> = OnceLock::new();

/// Has the call run the code in this folder. Gives notices for the user.
pub fn mend_by(prober: Prober, failed: &mut FailedCall, folder: &Path) -> Result<Vec<String>, String> {
    let Mended { code, notices } =
        MENDER.get().ok_or("the task's code cannot be replaced")?(failed, folder, prober)?;
    failed.blobs.retain(|blob| blob.id != failed.call.code);
    failed.call.code = code.id;
    failed.blobs.push(code);
    Ok(notices)
}

/// The same, with probes that are ordinary tasks of the asker's.
pub fn mend<S: Surveyor>(
    asker: &mut S,
    failed: &mut FailedCall,
    folder: &Path,
) -> Result<Result<Vec<String>, String>, S::Error> {
    let mut lost = None;
    let run = &mut |call| asker.run(call).map_err(|error| lost = Some(error)).map_err(|()| String::new());
    let mended = mend_by(Prober { run, is_confined: false }, failed, folder);
    lost.map_or(Ok(mended), Err)
}

/// The task's last failed attempt.
pub fn failed_call<S: Surveyor>(
    asker: &mut S,
    task: TaskId,
) -> Result<Result<FailedCall, NoSuchFailure>, S::Error> {
    let responses = asker.ask_nodes(Question::FailedCall(task))?;
    let why = NoSuchFailure::new(task, &responses);
    let calls = responses.into_iter().filter_map(|response| match response.answer {
        Some(Answer::FailedCall(call)) => Some(*call),
        _ => None,
    });
    let Some(mut failed) = calls.max_by_key(|call| call.attempt) else { return Ok(Err(why)) };
    while fetch_missing_values(asker, &mut failed)? {}
    Ok(Ok(failed))
}

/// A task that only hands a ref on has no value for it, but the failure of a child that read it has.
/// True if any was found.
fn fetch_missing_values<S: Surveyor>(asker: &mut S, failed: &mut FailedCall) -> Result<bool, S::Error> {
    let inner = failed.objects.iter().flat_map(|(_, value)| value.refs().iter().copied());
    let mut missing: BTreeSet<_> = failed.call.refs().chain(inner).collect();
    failed.objects.iter().for_each(|(id, _)| _ = missing.remove(id));
    let before = failed.objects.len();
    if missing.is_empty() {
        return Ok(false);
    }
    for response in asker.ask_nodes(Question::KeptRefs(missing.iter().copied().collect()))? {
        let Some(Answer::Refs(mut refs)) = response.answer else { continue };
        // Many nodes may have one large table, and only one should send it.
        refs.retain(|id| missing.contains(id));
        if !refs.is_empty()
            && let Some(Answer::Values(values)) = asker.ask_peer(response.peer, Question::KeptValues(refs))?
        {
            failed.objects.extend(values.into_iter().filter(|(id, _)| missing.remove(id)));
        }
    }
    Ok(failed.objects.len() > before)
}

impl Replay {
    pub fn new(FailedCall { mut call, mut blobs, objects, .. }: FailedCall, mint: &mut Mint) -> Self {
        let inner = objects.iter().flat_map(|(_, value)| value.refs().iter().copied());
        let names = Names::new(call.refs().chain(inner), mint);
        let mut values: BTreeMap<_, _> = objects.into_iter().collect();
        let objects = names.new_ids.iter().map(|(old, new)| {
            let why = || format!("the value of ref {old} was not kept, as no failed task had read it");
            let mut value = values.remove(old).unwrap_or_else(|| Outcome::Failed(Failure::Refused, why()));
            if let Outcome::Value(payload) | Outcome::Raised(payload) = &mut value {
                names.rename(&mut payload.bytes, &mut payload.refs);
            }
            (*new, value)
        });
        let objects = objects.collect();
        // The call lists the refs that its function and its modules' state have captured.
        for id in [&mut call.function.group, &mut call.code] {
            if let Some(blob) = blobs.iter_mut().find(|blob| blob.id == *id) {
                names.rename(&mut blob.bytes, &mut call.args.refs.clone());
                blob.id = BlobId::of(&blob.bytes);
                *id = blob.id;
            }
        }
        names.rename(&mut call.args.bytes, &mut call.args.refs);
        call.deps.iter_mut().for_each(|id| *id = names.new_ids[id]);
        // One run is the point, and the debugger slows it.
        (call.options.max_retries, call.options.timeout, call.options.deadline) = (0, None, None);
        call.options.returns = call.options.returns.max(1);
        call.task = mint.task(call.options.returns);
        Self { blobs, objects, call }
    }

    pub fn job(&self) -> JobId {
        JobId(self.call.task)
    }

    /// What launches it as work of this session. The client is granted its results.
    pub fn messages(mut self, session: SessionRoute, edits: u64) -> impl Iterator<Item = FromWorker> {
        // It finds its original's actors. Only that user, or one on call, is given a failed call.
        let original = self.call.options.namer();
        self.call.options.change_process(|it| {
            it.env.insert("HOPSTEP_REPLAYED_CLIENT".into(), format!("{:016x}", original.0));
            it.replay_of = Some(original.into());
        });
        self.launch(
            Ticket::CLIENT,
            Some(Box::new(LaunchDebug { marking: Some(session), edits, ..Default::default() })),
        )
    }

    /// For a client that has no other use for its code. Gives the outcome of the first result.
    pub fn run<E>(
        self,
        send: impl Fn(FromWorker),
        get: impl FnOnce(ObjectId) -> Result<Reply, E>,
    ) -> Result<Outcome, E> {
        let (code, result) = (self.call.code, self.call.task.result(0));
        self.blobs
            .clone()
            .into_iter()
            .map(FromWorker::Define)
            .chain(self.launch(Ticket::CLIENT, None))
            .for_each(&send);
        let reply = get(result);
        [FromWorker::Forget(code), FromWorker::Release(result)].into_iter().for_each(send);
        reply.map(only_outcome)
    }

    pub fn launch(self, by: Ticket, debug: Option<Box<LaunchDebug>>) -> impl Iterator<Item = FromWorker> {
        let releases: Vec<_> = self.objects.iter().map(|(id, _)| FromWorker::Release(*id)).collect();
        let launch = Launch { by, call: self.call, debug };
        [FromWorker::Restore(self.objects), FromWorker::Launch(launch)].into_iter().chain(releases)
    }
}

/// Of a `Get` of one ref.
pub fn only_outcome(reply: Reply) -> Outcome {
    match reply {
        Reply::Got(mut outcomes) if outcomes.len() == 1 => outcomes.remove(0),
        other => unreachable!("a get was answered with {other:?}"),
    }
}

struct Names {
    new_ids: BTreeMap<ObjectId, ObjectId>,
    finder: AhoCorasick,
    /// In the order of the finder's patterns.
    replacements: Vec<[u8; 16]>,
}

impl Names {
    fn new(old: impl Iterator<Item = ObjectId>, mint: &mut Mint) -> Self {
        let new_ids: BTreeMap<_, _> = old.map(|id| (id, mint.object())).collect();
        let finder = AhoCorasick::new(new_ids.keys().map(|id| id.0.to_bytes()))
            .expect("a message holds few enough ids");
        Self { replacements: new_ids.values().map(|id| id.0.to_bytes()).collect(), new_ids, finder }
    }

    /// A pickle holds each of its refs as the 16 bytes of the id.
    fn rename(&self, pickle: &mut Bytes, refs: &mut [ObjectId]) {
        if !refs.is_empty() {
            *pickle = self.finder.replace_all_bytes(pickle, &self.replacements).into();
            refs.iter_mut().for_each(|id| *id = self.new_ids[id]);
        }
    }
}
