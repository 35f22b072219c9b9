//! Saved jobs: submitting one, running one for the control group, and waiting for its result.

use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::limits::MAX_SAVED_BYTES;
use hopstep_protocol::peer::{Abort, Message};
use hopstep_protocol::saved::{
    Assigned, JobRequest, JobStatus, Keeping, Naming, SavedJob, SavedResult, Submitted, UNKNOWN_USER,
    forbidden_result, unknown_job,
};
use hopstep_protocol::worker::{Launch, Reply, RequestId};
use hopstep_protocol::{
    Blob, BlobId, Call, Failure, JobId, ObjectId, Outcome, PeerId, Printed, Spec, Stream, TaskId, Ticket,
    WorkerId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::gathering;
use super::gathering::Purpose;
use super::heirs::{OFFER_PATIENCE, Succession};
use super::lookups::{self, Lookup};
use super::reruns::{self, EndedTop};
use crate::agent::{DebugTask, Records};
use crate::blobs::Blobs;
use crate::objects::Waiter;
use crate::owner::OwnedState;
use crate::timers::Alarm;
use crate::{Host, Runtime, agent, blobs, executor, objects, owner, requests, survey};

/// The wait before asking again, when a job is between owners or a client between nodes.
const ASK_AGAIN: Duration = Duration::from_millis(50);
/// A task keeps its slot through a save that is quicker than this. With the voters down, other tasks must run on.
const SLOW_SAVE: Duration = Duration::from_millis(100);
/// The wait before offering a result again to a store that had no room for it.
const STORE_AGAIN: Duration = Duration::from_secs(1);
/// How long a result that nobody waits for any more is kept for the next poll.
const KEPT_FOR_POLLS: Duration = Duration::from_secs(60);
/// A larger result may take longer to fetch than each call of a loop waits.
const DOUBTED_BYTES: usize = 64 << 10;
const JUST_CANCELLED: &str = "all jobs of this client were cancelled a moment ago";
/// Nodes get an order to cancel at about one time, and so forget it within this of each other.
const CANCEL_SKEW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Saved<A: Records> {
    /// Jobs that this runtime's own processes are submitting.
    submitting: FxHashMap<JobId, Submitting>,
    /// Jobs whose results they wait for, and who was asked.
    opened: FxHashMap<JobId, Option<PeerId>>,
    /// The results of those for which no wait has timed out yet.
    unmissed: FxHashSet<ObjectId>,
    /// For each answer that is still held here: for how long it can be given again, and whose job it is.
    answers: FxHashMap<JobId, (Freshness, Option<String>)>,
    /// Jobs that may not start yet, and when they may. Nodes would still end the tasks of one whose id was cancelled a
    /// moment ago, and one that has had another owner may be running somewhere.
    postponed: Vec<(JobId, Duration)>,
    /// Who waits for the control group's next word on a job.
    askers: FxHashMap<JobId, Vec<Asker>>,
    /// By the made-up id that each answer will come under.
    pub(super) lookups: FxHashMap<JobId, Lookup>,
    running: FxHashMap<JobId, Running<A>>,
    /// A job leaves out its code bundle if the last one on its channel had the same. These are the two ends of that.
    code_sent: Option<(PeerId, BlobId)>,
    code_received: FxHashMap<PeerId, Blob>,
    /// Why the control group answers nothing just now, and the guests that have been told.
    wait: Option<(String, FxHashSet<PeerId>)>,
    pub(crate) delays: super::delays::Delays,
}

#[derive(Clone, Copy)]
enum Freshness {
    /// After that the key may name another job.
    Until(Duration),
    /// That a job is unknown can change at any time, but the poll that asked must hear it.
    Once,
}

struct Submitter {
    by: Ticket,
    worker: WorkerId,
    request: RequestId,
    has_freed_slot: bool,
}

struct Submitting {
    job: Box<SavedJob>,
    submitters: Vec<Submitter>,
    asked: Option<PeerId>,
    /// The job has ended, and the answer waits until its result has come.
    awaits_result: bool,
}

#[derive(Clone, PartialEq)]
struct Asker {
    peer: PeerId,
    saving: bool,
    /// It retries a job, in this survey.
    survey: Option<u64>,
    /// It submits with a key of this user's, and has not made the job. So the key may name a retry by now.
    doubts_key_of: Option<String>,
    since: Duration,
}

#[derive(Default)]
pub struct Running<A: Records> {
    pub user: String,
    is_user_known: bool,
    pub has_changed_owner: bool,
    pub taken_over: Option<Duration>,
    /// The store would count its deadline for its next owner, from its submit.
    has_saved_start: bool,
    pub debug: A::Job,
    pub watchers: Vec<PeerId>,
    /// The number of its top-level task's last attempt, once that task has ended.
    pub last_attempt: u32,
    /// Where that ran, if there has been no other.
    pub only_attempt_on: Option<PeerId>,
    submitter: Option<PeerId>,
    succession: Succession,
    ended_top: Option<EndedTop<A>>,
    /// The tasks that have come with its result. That may lead to some only through others' arguments.
    returned: Vec<TaskId>,
    /// Kept until it is on disk, and whether it has yet to be offered.
    result: Option<(SavedResult, bool)>,
}

impl<A: Records> Running<A> {
    pub fn has_result(&self) -> bool {
        self.result.is_some()
    }
}

impl<A: Records> Saved<A> {
    pub fn is_empty(&self) -> bool {
        self.submitting.is_empty()
            && self.opened.is_empty()
            && self.unmissed.is_empty()
            && self.askers.is_empty()
            && self.lookups.is_empty()
            && self.running.is_empty()
    }

    /// Each attempt that waits for the voters to save a job.
    pub fn submits(&self) -> impl Iterator<Item = (Ticket, JobId)> + '_ {
        self.submitting
            .iter()
            .flat_map(|(job, it)| it.submitters.iter().map(|submitter| (submitter.by, *job)))
    }

    pub fn note_timeout(&mut self, objects: &[ObjectId]) {
        if !self.unmissed.is_empty() {
            objects.iter().for_each(|id| _ = self.unmissed.remove(id));
        }
    }

    pub fn unfinished(&self) -> impl Iterator<Item = JobId> + '_ {
        let saving = self.askers.iter().filter(|(_, askers)| askers.iter().any(|asker| asker.saving));
        self.running.keys().chain(saving.map(|(job, _)| job)).copied()
    }

    /// Those who wait to hear from the control group how the job stands.
    pub fn finders(&self, job: JobId) -> impl Iterator<Item = PeerId> + '_ {
        self.askers.get(&job).into_iter().flatten().filter(|asker| !asker.saving).map(|asker| asker.peer)
    }

    /// If the job's result is awaited here, the node that has been asked for it.
    pub fn asked_for(&self, job: JobId) -> Option<Option<PeerId>> {
        self.opened.get(&job).copied()
    }

    pub fn running(&self, job: JobId) -> Option<&Running<A>> {
        self.running.get(&job)
    }

    pub(super) fn succession(&mut self, job: JobId) -> Option<&mut Succession> {
        self.running.get_mut(&job).map(|running| &mut running.succession)
    }

    /// `None` once the job has a result.
    pub(super) fn ended_top(&mut self, job: JobId) -> Option<&mut Option<EndedTop<A>>> {
        self.running.get_mut(&job).filter(|it| !it.has_result()).map(|running| &mut running.ended_top)
    }

    /// The user of a job whose result is held here.
    pub fn user_of(&self, job: JobId) -> Option<&str> {
        self.answers.get(&job)?.1.as_deref()
    }

    pub fn note_returned(&mut self, job: JobId, task: TaskId) {
        self.running.entry(job).and_modify(|running| running.returned.push(task));
    }

    /// Forgets those that have ended.
    pub(super) fn returned(&mut self, job: JobId, is_owned: impl Fn(&TaskId) -> bool) -> Vec<TaskId> {
        let Some(running) = self.running.get_mut(&job).filter(|it| !it.has_result()) else {
            return Vec::new();
        };
        running.returned.retain(is_owned);
        running.returned.clone()
    }

    pub fn note_top_ended(&mut self, job: JobId, attempt: u32, only_attempt_on: Option<PeerId>) {
        self.running
            .entry(job)
            .and_modify(|it| (it.last_attempt, it.only_attempt_on) = (attempt, only_attempt_on));
    }

    pub fn debug_mut(&mut self, job: JobId) -> Option<&mut A::Job> {
        self.running.get_mut(&job).map(|running| &mut running.debug)
    }

    /// The clients that get what the job prints.
    pub fn listeners(&self, job: JobId) -> Vec<PeerId> {
        let running = self.running.get(&job);
        let all = running.into_iter().flat_map(|running| running.watchers.iter().chain(&running.submitter));
        let saving = self.askers.get(&job).into_iter().flatten().filter(|asker| asker.saving);
        let mut clients: Vec<_> =
            all.copied().chain(saving.map(|asker| asker.peer)).filter(|peer| peer.is_guest()).collect();
        clients.sort_unstable();
        clients.dedup();
        clients
    }
}

fn stored_bytes(objects: &[(ObjectId, Outcome)]) -> usize {
    objects.iter().map(|(_, outcome)| outcome.size()).sum()
}

pub(super) fn code_of(blobs: &Blobs, call: &Call) -> Vec<Blob> {
    [call.code, call.function.group].into_iter().filter_map(|id| blobs.get(id)).cloned().collect()
}

// The submitting and waiting side, in a client or for a task.

pub fn submit_job(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    request: RequestId,
    mut launch: Launch,
    naming: Naming,
) {
    owner::inherit_options(rt, &mut launch);
    agent::set_origin(rt, &mut launch);
    let marker = agent::marker_to_save(rt, &launch);

    let call = launch.call;
    let blobs = code_of(&rt.blobs, &call);
    let roots = call.refs().collect();
    let user = call.options.tenant.user.to_string();
    let job = Box::new(SavedJob { call, user, blobs, objects: Vec::new(), marker, naming });
    // The tasks that make the job's arguments may need the submitter's slot.
    executor::begin_wait(rt, launch.by);
    gathering::begin_gathering(rt, roots, Purpose::Submit { job, by: launch.by, worker, request });
}

fn too_large(what: &str, bytes: usize) -> String {
    format!("{what} come to {} MiB, and the limit is {} MiB", bytes >> 20, MAX_SAVED_BYTES >> 20)
}

pub(super) fn save_job(
    rt: &mut Runtime<impl Host>,
    job: Box<SavedJob>,
    by: Ticket,
    worker: WorkerId,
    request: RequestId,
) {
    let code_bytes: usize = job.blobs.iter().map(|blob| blob.bytes.len()).sum();
    let bytes = job.call.args.bytes.len() + stored_bytes(&job.objects) + code_bytes;
    if bytes > MAX_SAVED_BYTES {
        return requests::answer(
            rt,
            worker,
            request,
            Reply::Saved(Err(too_large("the job's arguments and code", bytes))),
        );
    }
    let id = JobId(job.call.task);
    let submitting = rt.saved.submitting.entry(id).or_insert(Submitting {
        job,
        submitters: Vec::new(),
        asked: None,
        awaits_result: false,
    });
    submitting.submitters.push(Submitter { by, worker, request, has_freed_slot: false });
    if by != Ticket::CLIENT {
        rt.timers.set(Alarm::SlowSave(id), rt.now + SLOW_SAVE);
    }
    ask_to_save(rt, id);
}

pub fn free_submitters_slots(rt: &mut Runtime<impl Host>, job: JobId) {
    let submitters = rt.saved.submitting.get_mut(&job).into_iter().flat_map(|it| &mut it.submitters);
    let free = |it: &mut Submitter| (!std::mem::replace(&mut it.has_freed_slot, true)).then_some(it.by);
    for ticket in submitters.filter_map(free).collect::<Vec<_>>() {
        executor::begin_wait(rt, ticket);
    }
}

fn ask_to_save(rt: &mut Runtime<impl Host>, id: JobId) {
    let Some(gateway) = live_gateway(rt) else { return };
    let Some(submitting) = rt.saved.submitting.get_mut(&id).filter(|it| it.asked.is_none()) else {
        return;
    };
    // A client that was away has only just heard of the cancel, which its gateway may have forgotten.
    if rt.me.is_guest() && rt.cancelled_jobs.covers_submit(&submitting.job.call.options.tenant, rt.now) {
        return answer_submitters(rt, id, Err(JUST_CANCELLED.into()));
    }
    submitting.asked = Some(gateway);
    let mut job = submitting.job.clone();
    let code = job.call.code;
    if gateway != rt.me && rt.saved.code_sent.replace((gateway, code)) == Some((gateway, code)) {
        job.blobs.retain(|blob| blob.id != code);
    }
    agent::saving_job(rt, gateway, id, &job.objects);
    rt.send(gateway, Message::JobRequest(JobRequest::Save(job)));
}

fn live_gateway(rt: &mut Runtime<impl Host>) -> Option<PeerId> {
    let gateway = Some(rt.host.gateway()).filter(|gateway| rt.peers.live.contains_key(gateway));
    if gateway.is_none() {
        rt.timers.set(Alarm::Jobs, rt.now + ASK_AGAIN);
    }
    gateway
}

pub fn open_job(rt: &mut Runtime<impl Host>, worker: WorkerId, job: JobId) {
    drop_if_stale(rt, job);
    // What the job's owner said of it went with the last ref.
    if let Some(&Some(node)) = rt.saved.opened.get(&job).filter(|_| !rt.objects.contains_key(&job.result())) {
        rt.send(node, Message::WatchJob(job));
    }
    let pending = objects::keep(rt, job.result()).outcome.is_none();
    objects::grant(rt, worker, job.result());
    if pending && !rt.saved.opened.contains_key(&job) {
        rt.saved.unmissed.insert(job.result());
        watch_through(rt, job, None);
    }
}

/// A call that can wait asks again, as this process may have slept through a restore.
pub fn doubt_answer(rt: &mut Runtime<impl Host>, job: JobId) {
    if let Some((Freshness::Until(end), _)) = rt.saved.answers.get_mut(&job)
        && rt
            .objects
            .outcome(job.result())
            .is_some_and(|it| it.size() <= DOUBTED_BYTES && it.refs().is_empty())
    {
        *end = rt.now;
    }
}

fn drop_if_stale(rt: &mut Runtime<impl Host>, job: JobId) {
    match rt.saved.answers.get_mut(&job) {
        Some((once @ Freshness::Once, _)) => *once = Freshness::Until(rt.now),
        // With no gateway, nothing would tell of a restore.
        Some((Freshness::Until(end), _)) if *end <= rt.now || !rt.host.has_gateway() => {
            // The user stays on record, for a task that has just read the answer.
            *end = Duration::MAX;
            if rt.objects.outcome(job.result()).is_some() {
                objects::reset(rt, job.result());
            }
        }
        _ => {}
    }
}

fn note_answer(rt: &mut Runtime<impl Host>, job: JobId, freshness: Freshness, user: Option<String>) {
    let all = &mut rt.saved.answers;
    if all.len() == all.capacity() {
        all.retain(|job, _| rt.objects.contains_key(&job.result()));
        all.reserve(all.len());
    }
    all.insert(job, (freshness, user));
}

fn watch_through(rt: &mut Runtime<impl Host>, job: JobId, owner: Option<PeerId>) {
    let node = owner.or_else(|| live_gateway(rt));
    rt.saved.opened.insert(job, node);
    if let Some(node) = node {
        rt.send(node, Message::WatchJob(job));
    }
    agent::watching_job(rt, job, node);
}

pub fn take_save_answer(rt: &mut Runtime<impl Host>, job: JobId, saved: Result<Submitted, String>) {
    // What a poll has kept may be of an earlier job with this key, whose retention is over.
    if saved.is_ok() && rt.objects.outcome(job.result()).is_some() {
        objects::reset(rt, job.result());
        watch_through(rt, job, None);
        // Or a loop of `submit` and `result(timeout=0)` would never see a result.
        if let Some(submitting) = rt.saved.submitting.get_mut(&job).filter(|_| saved == Ok(Submitted::Ended))
        {
            submitting.awaits_result = true;
            return;
        }
    }
    answer_submitters(rt, job, saved);
}

fn answer_submitters(rt: &mut Runtime<impl Host>, job: JobId, saved: Result<Submitted, String>) {
    let reply = match saved {
        Ok(Submitted::Shared) => Reply::SavedAsShared,
        Ok(Submitted::As(other)) => Reply::SavedAs(other),
        saved => Reply::Saved(saved.map(drop)),
    };
    rt.timers.cancel(Alarm::SlowSave(job));
    let submitters = rt.saved.submitting.remove(&job).map(|it| it.submitters).unwrap_or_default();
    for Submitter { by, worker, request, has_freed_slot } in submitters {
        if has_freed_slot {
            executor::end_wait(rt, by);
        }
        requests::answer(rt, worker, request, reply.clone());
    }
}

pub fn take_job_status(rt: &mut Runtime<impl Host>, from: PeerId, job: JobId, status: JobStatus) {
    let is_awaited = rt.saved.opened.get(&job) == Some(&Some(from));
    let is_done = matches!(status, JobStatus::Done(..));
    if is_done {
        agent::job_loaded(rt, job, is_awaited && rt.objects.is_pending(job.result()));
    }
    if !is_awaited {
        return;
    }
    rt.saved.opened.remove(&job);
    if rt.saved.submitting.get(&job).is_some_and(|submitting| submitting.awaits_result) {
        answer_submitters(rt, job, Ok(Submitted::Ended));
    }
    // A result is kept for the next poll only if a wait for it has timed out. An answer that merely came before its
    // `get` is not.
    let is_last_word = is_done
        || matches!(status, JobStatus::Unknown | JobStatus::Outdated(_))
        || !rt.objects.is_pending(job.result());
    let is_missed = is_last_word && !rt.saved.unmissed.remove(&job.result());
    if is_done && is_missed {
        keep_for_polls(rt, job.result());
    }
    let outcome = match status {
        _ if !rt.objects.is_pending(job.result()) => return,
        JobStatus::Running { owner } if owner != from && rt.peers.live.contains_key(&owner) => {
            return watch_through(rt, job, Some(owner));
        }
        JobStatus::Running { .. }
        | JobStatus::Refused(_)
        | JobStatus::Shared
        | JobStatus::Retried(_)
        | JobStatus::Described(_) => {
            rt.saved.opened.insert(job, None);
            rt.timers.set(Alarm::Jobs, rt.now + ASK_AGAIN);
            return;
        }
        JobStatus::Unknown | JobStatus::Outdated(_) => {
            let is_read = rt.objects.get(&job.result()).is_some_and(|object| !object.waiters.is_empty());
            note_answer(rt, job, if is_read { Freshness::Until(rt.now) } else { Freshness::Once }, None);
            match status {
                JobStatus::Outdated(why) => Outcome::Failed(Failure::Refused, why),
                _ => Outcome::Failed(Failure::Missing, unknown_job(job)),
            }
        }
        JobStatus::Done(SavedResult { outcome, objects }, Keeping { user, lasts }) => {
            let is_refusal = matches!(outcome, Outcome::Failed(Failure::Forbidden, _));
            let until = Freshness::Until(rt.now.saturating_add(lasts));
            note_answer(
                rt,
                job,
                if is_refusal { Freshness::Once } else { until },
                user.or(Some(UNKNOWN_USER.into())),
            );
            objects::load_stored(rt, objects);
            outcome
        }
    };
    objects::resolve(rt, job.result(), outcome);
}

/// A poll has given up before any answer can come, so only a later one can find it.
fn keep_for_polls(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let object = objects::keep(rt, id);
    let is_unawaited = object.outcome.is_none() && object.waiters.is_empty();
    if is_unawaited && rt.timers.set(Alarm::Release(id), rt.now + KEPT_FOR_POLLS) {
        objects::retain(rt, id);
    }
}

pub fn jobs_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let saved = &mut rt.saved;
    saved.code_sent.take_if(|(gateway, _)| *gateway == peer);
    saved.code_received.remove(&peer);
    saved.wait.iter_mut().for_each(|(_, told)| _ = told.remove(&peer));
    // Whatever gives results up, as a restore does, also ends the voters' lives.
    if !peer.is_guest() {
        for (freshness, _) in saved.answers.values_mut() {
            if let Freshness::Until(end) = freshness {
                *end = rt.now;
            }
        }
    }
    let asked = saved.submitting.values_mut().map(|it| &mut it.asked).chain(saved.opened.values_mut());
    if asked.filter_map(|asked| asked.take_if(|asked| *asked == peer)).count() > 0 {
        rt.timers.set(Alarm::Jobs, rt.now);
    }
    for running in saved.running.values_mut() {
        running.watchers.retain(|watcher| *watcher != peer);
        running.submitter.take_if(|submitter| *submitter == peer);
    }
}

pub fn ask_again_for_jobs(rt: &mut Runtime<impl Host>) {
    for job in rt.saved.submitting.keys().copied().collect::<Vec<_>>() {
        ask_to_save(rt, job);
    }
    let unasked = rt.saved.opened.iter().filter(|(_, asked)| asked.is_none());
    for job in unasked.map(|(job, _)| *job).collect::<Vec<_>>() {
        watch_through(rt, job, None);
    }
    let unsaved = rt.saved.running.iter().filter(|(_, it)| matches!(it.result, Some((_, true))));
    for job in unsaved.map(|(job, _)| *job).collect::<Vec<_>>() {
        offer_result(rt, job);
    }
    let now = rt.now;
    for (job, _) in rt.saved.postponed.extract_if(.., |(_, start)| *start <= now).collect::<Vec<_>>() {
        if rt.owner.get(&job.0).is_some_and(|top| top.state == OwnedState::Ready) {
            owner::await_arguments(rt, job.0);
        }
    }
    if !rt.saved.postponed.is_empty() {
        rt.timers.set(Alarm::Jobs, now + ASK_AGAIN);
    }
}

/// A result that a step follows waits for somebody to ask for it.
fn offer_result(rt: &mut Runtime<impl Host>, job: JobId) {
    let is_followed = agent::withholds_result(rt, job);
    let running = rt.saved.running.get_mut(&job).filter(|it| !is_followed || !it.watchers.is_empty());
    if let Some((result, is_due @ true)) = running.and_then(|running| running.result.as_mut()) {
        *is_due = false;
        rt.host.ask_control(JobRequest::Finish(job, result.clone()));
    }
}

// A node's side: speaking to the control group, and owning the jobs that it assigns.

pub fn relay_job_request(rt: &mut Runtime<impl Host>, peer: PeerId, mut request: JobRequest) {
    let mut asker = Asker { peer, saving: false, survey: None, doubts_key_of: None, since: rt.now };
    match &mut request {
        JobRequest::Save(job) => {
            if let Some(identity) = rt.host.identity(peer).filter(|_| peer.is_guest()) {
                job.user = identity.user;
            }
            let (code, known) = (job.call.code, &mut rt.saved.code_received);
            match job.blobs.iter().find(|blob| blob.id == code) {
                Some(blob) => drop(known.insert(peer, blob.clone())),
                None => job.blobs.extend(known.get(&peer).filter(|blob| blob.id == code).cloned()),
            }
            if let Err(why) = begin_now(rt, job) {
                return rt.send(peer, Message::JobSaved(JobId(job.call.task), Err(why)));
            }
            match job.naming.retry_of {
                Some(old) => lookups::audit_retry(&job.user, old, " with a call of their own"),
                None => asker.doubts_key_of = job.naming.key.as_ref().map(|_| job.user.clone()),
            }
            asker.saving = true;
        }
        JobRequest::Find(_) => {}
        JobRequest::Finish(..)
        | JobRequest::Mark(..)
        | JobRequest::Inherit(_)
        | JobRequest::Cancel(..)
        | JobRequest::Retry(..)
        | JobRequest::Describe(..) => return,
    }
    ask_control_for(rt, asker, request);
}

/// One that a cancel would end at once is refused. It is not stored as cancelled, which would spend its key.
pub(super) fn begin_now(rt: &mut Runtime<impl Host>, job: &mut SavedJob) -> Result<(), String> {
    let tenant = &mut job.call.options.tenant;
    let is_barred = rt.cancelled_jobs.covers_submit(tenant, rt.now);
    (tenant.began_at, tenant.joins) = (rt.peers.latest_number, true);
    if is_barred { Err(JUST_CANCELLED.into()) } else { Ok(()) }
}

pub(super) fn save_retry(rt: &mut Runtime<impl Host>, job: SavedJob, (peer, survey): (PeerId, u64)) {
    let asker = Asker { peer, saving: true, survey: Some(survey), doubts_key_of: None, since: rt.now };
    ask_control_for(rt, asker, JobRequest::Save(job.into()));
}

fn ask_control_for(rt: &mut Runtime<impl Host>, asker: Asker, request: JobRequest) {
    explain_wait(rt, asker.peer, request.job());
    rt.saved.askers.entry(request.job()).or_default().push(asker);
    rt.host.ask_control(request);
}

pub fn on_saving_waits(rt: &mut Runtime<impl Host>, notice: Option<String>) {
    match &notice {
        Some(notice) => tracing::warn!("{notice}"),
        None => tracing::info!("saving goes on"),
    }
    rt.saved.wait = notice.map(|notice| (notice, FxHashSet::default()));
    let askers = rt.saved.askers.iter().flat_map(|(job, askers)| askers.iter().map(|it| (it.peer, *job)));
    for (peer, job) in askers.collect::<Vec<_>>() {
        explain_wait(rt, peer, job);
    }
}

pub(super) fn explain_wait(rt: &mut Runtime<impl Host>, peer: PeerId, job: JobId) {
    if let Some((notice, told)) = &mut rt.saved.wait
        && peer.is_guest()
        && told.insert(peer)
    {
        let text = format!("hopstep: {notice}\n");
        let printed =
            Printed { task: job.0, node: rt.name.clone(), stream: Stream::Stderr, text, numbered: None };
        rt.send(peer, Message::Output { job, below: job.0, printed });
    }
}

/// What a guest gets in place of a result that its role does not allow it.
fn refusal(rt: &Runtime<impl Host>, peer: PeerId, job: JobId, user: &str) -> Option<Message> {
    let is_permitted =
        !peer.is_guest() || rt.host.identity(peer).is_some_and(|it| survey::permits(&it, user));
    (!is_permitted).then(|| {
        let why = forbidden_result(job, user);
        let result = SavedResult { outcome: Outcome::Failed(Failure::Forbidden, why), objects: Vec::new() };
        Message::JobStatus(job, JobStatus::Done(result, Keeping::default()))
    })
}

pub fn watch_job(rt: &mut Runtime<impl Host>, peer: PeerId, job: JobId) {
    let user = rt.saved.running(job).map(|it| if it.is_user_known { &it.user[..] } else { UNKNOWN_USER });
    if let Some(refusal) = user.and_then(|user| refusal(rt, peer, job, user)) {
        return rt.send(peer, refusal);
    }
    let Some(running) = rt.saved.running.get_mut(&job) else {
        return relay_job_request(rt, peer, JobRequest::Find(job));
    };
    if !running.watchers.contains(&peer) {
        running.watchers.push(peer);
    }
    if !peer.is_guest() {
        owner::note_needed(rt, job.0.result(0));
    }
    agent::new_job_watcher(rt, job, peer);
    if agent::withholds_result(rt, job) {
        offer_result(rt, job);
    }
}

pub fn on_job_assigned(rt: &mut Runtime<impl Host>, assigned: Assigned) {
    let Assigned { job: mut saved, takeovers, retries } = assigned;
    let (job, task) = (JobId(saved.call.task), saved.call.task);
    if rt.saved.running.contains_key(&job) {
        return;
    }
    let last_attempt = owner::abandon_namesake(rt, task).max(takeovers.saturating_add(retries.attempts));
    let is_user_known = saved.known_user().is_some();
    // Nothing holds a submitter back until the store is full.
    let new_code = saved.blobs.iter_mut().filter(|blob| rt.blobs.get(blob.id).is_none());
    for bytes in new_code.map(|blob| &mut blob.bytes).chain([&mut saved.call.args.bytes]) {
        *bytes = rt.host.keep_waiting(std::mem::take(bytes));
    }
    // Format 1 has no tenant, so each such job is a client of its own.
    let tenant = &mut saved.call.options.tenant;
    tenant.client = if tenant.client == 0 { task.origin } else { tenant.client };
    tenant.user = saved.user.as_str().into();
    // It was on its way to the store when the order came, or between owners.
    let is_barred = rt.cancelled_jobs.covers_submit(tenant, rt.now);
    if takeovers > 0 {
        rt.cancelled_jobs.note_taken_over(job, tenant, rt.now);
        crate::survey::note_inherited(rt, job);
    }
    let is_cancelled = rt.cancelled_jobs.covers(job, &saved.user);
    let running = rt.saved.running.entry(job).or_default();
    let submitter = rt.saved.askers.get_mut(&job).and_then(|askers| askers.iter_mut().find(|it| it.saving));
    let submitter = submitter.map(|it| {
        it.doubts_key_of.take_if(|_| takeovers == 0);
        it.clone()
    });
    running.submitter = submitter.as_ref().map(|it| it.peer);
    running.has_changed_owner = takeovers > 0;
    running.taken_over = (takeovers > 0).then_some(rt.now);
    running.has_saved_start = saved.call.options.deadline.is_some() && saved.marker.is_none();
    running.succession.is_open = takeovers > 0 && !is_cancelled;
    (running.user, running.is_user_known) = (saved.user, is_user_known);
    agent::job_loaded(rt, job, true);
    objects::load_stored(rt, saved.objects);
    await_result(rt, job);
    let spec = Spec { call: saved.call, job, depth: 0, callers: 0, lineage: Default::default() }.into();
    owner::own_job(rt, spec, last_attempt + 1, submitter.map_or(Duration::ZERO, |it| rt.now - it.since));
    owner::inherit_retries(rt, task, retries.used);
    saved.blobs.into_iter().for_each(|blob| blobs::store_blob(rt, blob));
    agent::job_assigned(rt, job, saved.marker);
    if is_barred {
        save_result(rt, job, Outcome::Failed(Failure::Cancelled, JUST_CANCELLED.into()), Vec::new());
        owner::abort_task(rt, task, Abort::Cancelled);
    } else if let Some(end) = rt.timers.due(Alarm::CancelledJob(job)).filter(|_| is_cancelled) {
        rt.saved.postponed.push((job, end + CANCEL_SKEW));
        rt.timers.set(Alarm::Jobs, rt.now + ASK_AGAIN);
    } else if takeovers > 0 && !rt.owner[&task].debug.is_marked() {
        // The job may have ended in time, however long its next owner has taken to come.
        let left = owner::time_left(rt, task).map(|left| left.saturating_sub(OFFER_PATIENCE));
        left.into_iter().for_each(|left| owner::set_time_left(rt, task, left));
        owner::stop_deadline(rt, task);
        rt.saved.postponed.push((job, rt.now + OFFER_PATIENCE));
        rt.timers.set(Alarm::Jobs, rt.now + ASK_AGAIN);
    } else {
        owner::await_arguments(rt, task);
    }
}

/// For the job's next owner. The store drops the job's start with any change of marker.
pub fn save_marker(rt: &mut Runtime<impl Host>, job: JobId, marker: Option<Bytes>) {
    rt.saved.running.entry(job).and_modify(|running| running.has_saved_start = false);
    rt.host.ask_control(JobRequest::Mark(job, marker));
}

/// The job's deadline stands still, and the store cannot know for how long. So its next owner has all of it again.
pub fn forget_start(rt: &mut Runtime<impl Host>, job: JobId) {
    if rt.saved.running(job).is_some_and(|running| running.has_saved_start) {
        save_marker(rt, job, None);
    }
}

pub(super) fn await_result(rt: &mut Runtime<impl Host>, job: JobId) {
    let result = job.0.result(0);
    objects::add_result(rt, result, job.0, None);
    objects::retain(rt, result);
    objects::wait_for(rt, result, Waiter::Job(job));
}

pub fn gather_result(rt: &mut Runtime<impl Host>, job: JobId) {
    agent::job_ended(rt, job);
    let outcome = gathering::read_for_store(rt, Some(job), job.0.result(0));
    let arguments = reruns::arguments(rt, job);
    arguments.iter().for_each(|id| objects::retain(rt, *id));
    gathering::begin_gathering(rt, outcome.refs().to_vec(), Purpose::Finish { job, outcome, arguments });
    objects::release(rt, job.0.result(0));
}

pub fn save_result(
    rt: &mut Runtime<impl Host>,
    job: JobId,
    outcome: Outcome,
    objects: Vec<(ObjectId, Outcome)>,
) {
    rt.saved.postponed.retain(|(postponed, _)| *postponed != job);
    // A cancelled job has its result before its task ends.
    let Some(running) = rt.saved.running.get_mut(&job).filter(|it| !it.has_result()) else { return };
    let bytes = outcome.size() + stored_bytes(&objects);
    let mut result = SavedResult { outcome, objects };
    if bytes > MAX_SAVED_BYTES {
        let outcome = Outcome::Failed(Failure::Refused, too_large("the job's results", bytes));
        result = SavedResult { outcome, objects: Vec::new() };
    }
    running.result = Some((result, true));
    offer_result(rt, job);
}

impl<H: Host> Runtime<H> {
    /// How many saved jobs this node owns whose results have yet to be stored.
    pub fn saved_jobs_running(&self) -> u64 {
        self.saved.running.len() as u64
    }

    /// Its result is dropped, and whoever waits for it must ask the store again.
    pub fn on_job_given_up(&mut self, job: JobId) {
        end_job(self, job, &JobStatus::Running { owner: self.me });
    }
}

fn end_job(rt: &mut Runtime<impl Host>, job: JobId, status: &JobStatus) {
    let Some(Running { watchers, succession, only_attempt_on, .. }) = rt.saved.running.remove(&job) else {
        return;
    };
    if let (JobStatus::Done(SavedResult { outcome: Outcome::Raised(_), .. }, keeping), Some(node)) =
        (status, only_attempt_on)
    {
        survey::note_only_attempt(rt, job, node, keeping.lasts);
    }
    for watcher in watchers {
        rt.send(watcher, Message::JobStatus(job, status.clone()));
    }
    succession.end(rt);
}

/// False if this cannot be the answer to a `Save`.
fn answer_saver(rt: &mut Runtime<impl Host>, job: JobId, asker: &Asker, status: &JobStatus) -> bool {
    let saved = match status {
        JobStatus::Unknown | JobStatus::Described(_) => return false,
        JobStatus::Refused(why) | JobStatus::Outdated(why) => Err(why.clone()),
        JobStatus::Running { .. } => Ok(Submitted::Running),
        JobStatus::Done(..) => Ok(Submitted::Ended),
        JobStatus::Shared => Ok(Submitted::Shared),
        JobStatus::Retried(latest) => Ok(Submitted::As(*latest)),
    };
    match (saved, asker.survey, &asker.doubts_key_of) {
        (saved, Some(survey), _) => lookups::answer_retry(rt, job, saved, (asker.peer, survey)),
        (Ok(submitted), _, Some(user)) => lookups::confirm_key(rt, job, user, asker.peer, submitted),
        (saved, ..) => rt.send(asker.peer, Message::JobSaved(job, saved)),
    }
    true
}

pub fn on_job_status(rt: &mut Runtime<impl Host>, job: JobId, status: JobStatus) {
    if owner::has_stored_retry(rt, job) {
        return;
    }
    if let Some(lookup) = rt.saved.lookups.remove(&job) {
        return lookups::take_answer(rt, lookup, status);
    }
    agent::job_status(rt, job, &status);
    // Answers do not say which request they are for, so each asker takes the first that can be its own.
    let mut askers = rt.saved.askers.remove(&job).unwrap_or_default();
    // The job may have been saved through another node before a later asker came, so each waits for an `Unknown` of its own.
    let mut is_taken = false;
    askers.retain(|asker @ &Asker { peer, saving, .. }| {
        let answer = match &status {
            _ if saving => return !answer_saver(rt, job, asker, &status),
            JobStatus::Unknown if std::mem::replace(&mut is_taken, true) => return true,
            JobStatus::Refused(_) | JobStatus::Shared | JobStatus::Retried(_) => return true,
            JobStatus::Done(_, Keeping { user, .. }) => {
                let user = user.as_deref().unwrap_or(UNKNOWN_USER);
                refusal(rt, peer, job, user).unwrap_or_else(|| Message::JobStatus(job, status.clone()))
            }
            _ => Message::JobStatus(job, status.clone()),
        };
        rt.send(peer, answer);
        false
    });
    if !askers.is_empty() {
        rt.saved.askers.insert(job, askers);
    }
    match (&status, rt.saved.running.get_mut(&job)) {
        (JobStatus::Done(result, _), Some(_)) => {
            let is_fine =
                matches!(result.outcome, Outcome::Value(_) | Outcome::Failed(Failure::Cancelled, _));
            rt.counters.saved_jobs_finished += 1;
            rt.counters.saved_jobs_failed += u64::from(!is_fine);
            end_job(rt, job, &status);
        }
        // Its result waits, in case an operator goes on with this store.
        (JobStatus::Outdated(_), Some(running)) => {
            for watcher in std::mem::take(&mut running.watchers) {
                rt.send(watcher, Message::JobStatus(job, status.clone()));
            }
        }
        (JobStatus::Refused(_), Some(Running { result: Some((_, refused)), .. })) => {
            *refused = true;
            rt.timers.set(Alarm::Jobs, rt.now + STORE_AGAIN);
        }
        _ => {}
    }
}
