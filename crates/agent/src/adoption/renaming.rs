//! The refs in an orphan's arguments, which must outlive the attempt that made them.
//!
//! From its adoption on, an attempt has its adopter's refs: their ids replace the old ones in all that its worker
//! sends, and in all that its code sees. That is sound because it has seen nothing in which the ids differ, and each
//! pair has equal values or else it has neither read the old ref nor passed it on. No id ever gets a second value.

use std::collections::BTreeSet;
use std::time::Duration;

use aho_corasick::AhoCorasick;
use hopstep_protocol::debug::{AgentMessage, FromTracer, Look, Pace, Renames, StepError, ToTracer};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::timing::ADOPTION_PATIENCE;
use hopstep_protocol::worker::{Ending, FromWorker, Launch};
use hopstep_protocol::{ObjectId, Payload, PeerId, TaskId, Ticket, WorkerId};
use hopstep_runtime::view::objects::{Waiter, is_lost};
use hopstep_runtime::view::{executor, objects, requests};
use hopstep_runtime::{DebugRequest, Runtime};
use rustc_hash::FxHashMap;

use crate::adoption::{boxes, lent, orphans};
use crate::holds::Timed;
use crate::runtime::Host;
use crate::send::{fail_step, set_alarm, tell_agent, tell_tracer};
use crate::state::{attempt_state, attempts_where, change_attempt};
use crate::{Alarm, holds};

/// How often a read of a lost ref looks whether an adoption can still come.
pub(crate) const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// For how long it does so once the retry has made another call. A step's error must come within 5 seconds.
const RELAUNCHED_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    Read,
    /// Others may have read it, and the refs inside it.
    PassedOn,
}

#[derive(Default)]
pub struct GivenRefs {
    /// Set for good when the attempt is first marked.
    is_tracked: bool,
    /// It had begun before that, and nothing says which refs it has hashed.
    pub may_have_hashed: bool,
    /// From the ids that its worker has.
    renamed: Renames,
    used: FxHashMap<ObjectId, Use>,
    /// Its unfinished children that take refs. `used` has those only once they end.
    pub borrowers: BTreeSet<TaskId>,
    /// What it has put, with refs inside, and has shown to nobody.
    pub boxes: BTreeSet<ObjectId>,
    /// Since when it has waited for a lost ref to be replaced, with no pause or adoption.
    stuck_since: Option<Duration>,
    /// Its retried caller has made another call in its place.
    is_relaunched: bool,
    /// It ends with this when it is no longer paused.
    due_verdict: Option<Verdict>,
}

impl GivenRefs {
    pub fn present_name(&self, id: ObjectId) -> ObjectId {
        self.renamed.get(&id).copied().unwrap_or(id)
    }

    pub fn use_of(&self, id: ObjectId) -> Option<Use> {
        self.used.get(&id).copied()
    }

    fn note(&mut self, id: ObjectId, how: Use) {
        self.used.entry(id).and_modify(|earlier| *earlier = how.max(*earlier)).or_insert(how);
    }

    fn rename(&mut self, renames: &Renames) {
        (self.stuck_since, self.is_relaunched) = (None, false);
        self.renamed.values_mut().for_each(|id| *id = renames.get(id).copied().unwrap_or(*id));
        for (old, new) in renames.iter().filter(|(old, new)| old != new) {
            self.renamed.entry(*old).or_insert(*new);
            self.use_of(*old).into_iter().for_each(|how| self.note(*new, how));
        }
    }
}

pub(crate) fn search_for(ids: &[ObjectId]) -> AhoCorasick {
    AhoCorasick::new(ids.iter().map(|id| id.0.to_bytes()))
        .expect("a message has too few refs to reach its limits")
}

/// A ref is pickled as the plain bytes of its id. Gives the refs that were replaced.
pub(crate) fn rename_in(value: &mut Payload, renames: &Renames) -> Vec<ObjectId> {
    let old: Vec<_> =
        value.refs.iter().copied().filter(|id| renames.get(id).is_some_and(|new| new != id)).collect();
    if !old.is_empty() {
        let new: Vec<_> = old.iter().map(|id| renames[id].0.to_bytes()).collect();
        value.bytes = search_for(&old).replace_all_bytes(&value.bytes, &new).into();
        value.refs.iter_mut().for_each(|id| *id = renames.get(id).copied().unwrap_or(*id));
    }
    old
}

pub(crate) fn given_refs(rt: &Runtime<impl Host>, ticket: Ticket) -> Option<&GivenRefs> {
    attempt_state(rt, ticket).map(|state| &state.refs).filter(|refs| refs.is_tracked)
}

/// Before an attach nothing says what it has done with its refs, so it counts as having done all that it could.
pub(crate) fn track_refs(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some(attempt) = rt.executor.get(&ticket).filter(|_| given_refs(rt, ticket).is_none()) else {
        return;
    };
    if attempt.spec.call.refs().next().is_none() {
        return;
    }
    let how = if attempt.debug.launches > 0 { Use::PassedOn } else { Use::Read };
    let may_have_used = |id: &ObjectId| {
        attempt.worker().is_some()
            && (how == Use::PassedOn || rt.objects.outcome(*id).is_some_and(|it| !is_lost(it)))
    };
    let used = attempt.given_refs().filter(may_have_used).map(|id| (id, how)).collect();
    let may_have_hashed = attempt.worker().is_some();
    change_attempt(rt, ticket, |state| {
        state.refs = GivenRefs { is_tracked: true, may_have_hashed, used, ..Default::default() }
    });
}

pub(crate) fn note_use(
    rt: &mut Runtime<impl Host>,
    by: Ticket,
    refs: impl IntoIterator<Item = ObjectId>,
    how: Use,
) {
    let state = rt.executor.debug_mut(by).and_then(|attempt| attempt.debug.record.as_mut());
    let Some(given) = state.map(|state| &mut state.refs).filter(|refs| refs.is_tracked) else { return };
    for id in refs {
        // A ref that it has returned to itself, through a child, was passed on by then.
        if rt.objects.get(&id).is_some_and(|object| object.maker != Some(by)) {
            given.note(id, how);
        }
    }
}

#[cold]
pub(crate) fn on_reading(rt: &mut Runtime<impl Host>, by: Ticket, objects: &[ObjectId]) {
    note_use(rt, by, objects.iter().copied(), Use::Read);
}

/// What the task computes may now depend on what it saw, so a ref that stands for this one must show the same, here and above.
/// Unmarked work tells them too, as any of them may be attached and adopted later.
pub(crate) fn note_seen_id(rt: &mut Runtime<impl Host>, by: Ticket, seen: ObjectId, look: Look) {
    let id = given_refs(rt, by).map_or(seen, |given| given.present_name(seen));
    if id != seen && (look == Look::Id || id.0.place() != seen.0.place()) {
        // The look has crossed the adoption, or is that of a child which has the old ref.
        return end_once_resumed(rt, by, Verdict::Bystander);
    }
    let Some(object) = rt.objects.debug_mut(id).filter(|object| object.maker != Some(by)) else {
        return;
    };
    object.debug.look = object.debug.look.max(Some(look));
    // No adoption replaces a client's ref.
    let may_be_replaced = by != Ticket::CLIENT && !PeerId(id.0.origin).is_guest();
    let Some(attempt) = rt.executor.debug_mut(by).filter(|_| may_be_replaced) else { return };
    let past = attempt.debug.past_mut();
    if past.seen_ids.insert((id, look)) {
        let (owner, task) = (rt.executor[&by].owner, rt.executor[&by].known_as.0);
        tell_agent(rt, owner, AgentMessage::SawId { task, object: id, look });
    }
}

/// The news goes where the task's results will: to its launcher, or to whoever that has returned them to.
pub(crate) fn take_seen_id(rt: &mut Runtime<impl Host>, task: TaskId, id: ObjectId, look: Look) {
    let Some(owned) = rt.owner.get(&task) else { return };
    let waiters = owned.spec.call.results().filter_map(|id| rt.objects.get(&id)).flat_map(|it| &it.waiters);
    let later_owners = waiters.filter(|it| matches!(it, Waiter::LaterOwner(_))).filter_map(|it| it.peer());
    // A ref that has come back makes a ring of owners, which the news goes round only once.
    let later_owners: Vec<_> = later_owners.filter(|it| !owned.earlier_owners(rt.me).contains(it)).collect();
    if let Some(launcher) = owned.launcher {
        note_seen_id(rt, launcher, id, look);
    }
    later_owners
        .into_iter()
        .for_each(|owner| tell_agent(rt, owner, AgentMessage::SawId { task, object: id, look }));
}

#[cold]
pub(crate) fn with_refs_renamed(rt: &mut Runtime<impl Host>, worker: WorkerId, message: &mut FromWorker) {
    match message {
        FromWorker::Launch(launch) => {
            rename_in_launch(rt, launch);
            if given_refs(rt, launch.by).is_some() && launch.call.refs().next().is_some() {
                change_attempt(rt, launch.by, |state| _ = state.refs.borrowers.insert(launch.call.task));
            }
        }
        FromWorker::Submit { launch, .. } => {
            rename_in_launch(rt, launch);
            note_use(rt, launch.by, launch.call.refs(), Use::PassedOn);
        }
        FromWorker::Put { by, object, value } => {
            given_refs(rt, *by).into_iter().for_each(|given| _ = rename_in(value, &given.renamed));
            boxes::note_put(rt, *by, *object, value);
        }
        FromWorker::Get(waiting)
        | FromWorker::Await(waiting)
        | FromWorker::Check(waiting)
        | FromWorker::Join(waiting)
        | FromWorker::Wait { waiting, .. } => rename_ids(rt, waiting.by, &mut waiting.objects),
        FromWorker::Cancel(id) | FromWorker::CancelAs(id, _) => rename_cancelled(rt, worker, id),
        FromWorker::Finished { ticket, ending, .. } => {
            let values = match ending {
                Ending::Returned(values) => &mut values[..],
                Ending::Raised { error, .. } => std::slice::from_mut(error),
                _ => &mut [],
            };
            for value in values {
                given_refs(rt, *ticket).into_iter().for_each(|given| _ = rename_in(value, &given.renamed));
                boxes::note_shown(rt, *ticket, value.refs.iter().copied());
            }
        }
        FromWorker::Debug(message) => match &mut **message {
            FromTracer::StopChild { ticket, child: id, .. }
            | FromTracer::Follow { ticket, object: Some(id), .. } => {
                rename_ids(rt, *ticket, std::slice::from_mut(id))
            }
            _ => {}
        },
        _ => {}
    }
}

fn rename_ids(rt: &Runtime<impl Host>, by: Ticket, ids: &mut [ObjectId]) {
    if let Some(given) = given_refs(rt, by) {
        ids.iter_mut().for_each(|id| *id = given.present_name(*id));
    }
}

fn rename_in_launch(rt: &mut Runtime<impl Host>, Launch { by, call, .. }: &mut Launch) {
    let Some(given) = given_refs(rt, *by) else { return };
    rename_ids(rt, *by, &mut call.deps);
    let old = rename_in(&mut call.args, &given.renamed);
    // A function's pickle is named by its hash, so a ref that it has captured cannot be replaced.
    let function = rt.blobs.get(call.function.group).filter(|_| !old.is_empty());
    if function.is_some_and(|blob| search_for(&old).is_match(&blob.bytes)) {
        executor::give_up(rt, *by, Some(Verdict::Bystander));
    }
    boxes::note_shown(rt, *by, call.refs());
}

/// A cancellation does not say which of the worker's attempts it comes from.
fn rename_cancelled(rt: &mut Runtime<impl Host>, worker: WorkerId, id: &mut ObjectId) {
    let maker = rt.objects.get(id).and_then(|object| rt.executor.get(&object.maker?));
    if maker.is_some_and(|attempt| attempt.worker() == Some(worker)) {
        return;
    }
    for ticket in attempts_where(rt, |state| state.refs.is_tracked) {
        if rt.executor[&ticket].worker() == Some(worker) {
            rename_ids(rt, ticket, std::slice::from_mut(id));
            note_use(rt, ticket, [*id], Use::PassedOn);
        }
    }
}

/// The new refs have been borrowed in this turn.
pub(crate) fn give_refs(rt: &mut Runtime<impl Host>, ticket: Ticket, renames: &Renames) {
    executor::add_refs(rt, ticket, renames.values().copied());
    change_attempt(rt, ticket, |state| state.refs.rename(renames));
    for (old, new) in renames {
        if let Some(look) = rt.objects.get(old).and_then(|object| object.debug.look) {
            note_seen_id(rt, ticket, *new, look);
        }
    }
    let worker = rt.executor.get(&ticket).and_then(|attempt| attempt.worker());
    if let Some(worker) = worker.filter(|_| renames.iter().any(|(old, new)| old != new)) {
        tell_tracer(rt, worker, ToTracer::Renamed { ticket, renames: renames.clone() });
    }
    boxes::rename_in_boxes(rt, ticket, renames);
    for key in requests_of(rt, ticket) {
        if !rt.requests[&key].debug.is_claiming() {
            rename_in_request(rt, key, renames);
        }
    }
    lent::rename_in_children(rt, ticket, renames);
    // What it waits for may be paused, and only the lender knows.
    for &id in renames.values() {
        let pending = rt.objects.get(&id).filter(|it| it.outcome.is_none() && it.task.is_none());
        if let Some(lender) = pending.and_then(|it| it.asked) {
            holds::presume_held(rt, id);
            holds::ask_if_held(rt, lender, id);
        }
    }
    resume_lost_reads(rt, ticket);
}

fn requests_of(rt: &Runtime<impl Host>, ticket: Ticket) -> Vec<u64> {
    let own = rt.requests.iter().filter(|(_, request)| request.by == ticket && request.registered);
    let mut keys: Vec<_> = own.map(|(key, _)| *key).collect();
    keys.sort_unstable();
    keys
}

fn rename_in_request(rt: &mut Runtime<impl Host>, key: u64, renames: &Renames) {
    let mut objects = rt.requests[&key].objects.clone();
    for id in &mut objects {
        let Some(&new) = renames.get(id).filter(|new| *new != id) else { continue };
        if rt.objects.is_pending(*id) || has_lost(rt, *id) {
            objects::stop_waiting(rt, *id, Waiter::Request(key));
            holds::shift_waiter(rt, *id, Waiter::Request(key), holds::paced(rt, *id), Pace::Normal.into());
        }
        objects::wait_for(rt, new, Waiter::Request(key));
        *id = new;
    }
    requests::replace_objects(rt, key, objects);
    set_clean_at(rt, key, 0);
}

/// Only the old owner knew how the object stood, and whether it had been read.
pub(crate) fn on_revived(rt: &mut Runtime<impl Host>, id: ObjectId) {
    holds::set_object_pace(rt, id, Pace::Normal.into());
    if let Some(token) = rt.objects.get(&id).filter(|it| it.is_ownerless).and_then(|it| it.debug.token()) {
        fail_step(rt, token, StepError::MachineLost, "the result's owner was lost, and it has another now");
    }
    rt.objects.change_debug(id, |object| object.debug.handed_out |= object.is_ownerless);
}

fn has_lost(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    rt.objects.outcome(id).is_some_and(is_lost)
}

fn is_paused_now(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    rt.executor.get(&ticket).is_some_and(|attempt| attempt.debug.is_paused())
}

/// Submitting a lost ref ends an attempt. One that is paused gets no answer, and ends when it resumes.
pub(crate) fn puts_off_lost_submit(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let is_paused = is_paused_now(rt, ticket);
    if is_paused {
        end_once_resumed(rt, ticket, Verdict::LostRef);
    }
    is_paused
}

fn end_once_resumed(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Verdict) {
    if is_paused_now(rt, ticket) {
        change_attempt(rt, ticket, |state| state.refs.due_verdict = Some(verdict));
    } else {
        executor::give_up(rt, ticket, Some(verdict));
    }
}

/// Reading a lost ref ends an attempt. One that is paused, or may be given another ref for it, waits instead.
#[cold]
pub(crate) fn puts_off_lost_read(rt: &mut Runtime<impl Host>, key: u64) -> bool {
    let Some(request) = rt.requests.get(&key).filter(|it| attempt_state(rt, it.by).is_some()) else {
        return false;
    };
    let losses = rt.objects.losses();
    if request.debug.clean_at == losses {
        return false;
    }
    if !request.objects.iter().any(|id| has_lost(rt, *id)) {
        set_clean_at(rt, key, losses);
        return false;
    }
    let (by, mut lost) = (request.by, request.objects.iter().filter(|id| has_lost(rt, **id)));
    let may_be_replaced = |id: &ObjectId| {
        let is_unused = given_refs(rt, by).is_some_and(|given| given.use_of(*id).is_none());
        is_unused && rt.objects[id].maker != Some(by) && orphans::may_be_adopted(rt, by)
    };
    if !lost.any(|id| rt.executor[&by].debug.is_paused() || may_be_replaced(id)) || is_stuck(rt, by) {
        return false;
    }
    set_alarm(rt, Alarm::LostReads(by), LOOK_AGAIN);
    set_put_off(rt, key, true);
    true
}

fn set_clean_at(rt: &mut Runtime<impl Host>, key: u64, losses: u64) {
    rt.requests.debug_mut(key).into_iter().for_each(|request| request.debug.clean_at = losses);
}

/// A step keeps an orphan alive and its twin waiting. Without this limit, a step into such a read would never end.
pub(crate) fn is_stuck(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let (now, Some(attempt)) = (rt.now, rt.executor.debug_mut(ticket)) else { return false };
    let is_paused = attempt.debug.is_paused();
    let Some(refs) = attempt.debug.record.as_mut().map(|state| &mut state.refs) else { return false };
    refs.stuck_since = refs.stuck_since.or(Some(now)).filter(|_| !is_paused);
    let patience = if refs.is_relaunched { RELAUNCHED_PATIENCE } else { ADOPTION_PATIENCE };
    refs.stuck_since.is_some_and(|since| now >= since + patience)
}

pub(crate) fn note_relaunched(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    if attempt_state(rt, ticket).is_some_and(|state| state.is_marked_by(session)) {
        change_attempt(rt, ticket, |state| state.refs.is_relaunched = true);
    }
}

fn set_put_off(rt: &mut Runtime<impl Host>, key: u64, is_put_off: bool) {
    let Some(request) = rt.requests.debug_mut(key).filter(|request| request.blocks) else { return };
    let state = if is_put_off {
        Some(request.debug.record.get_or_insert_default())
    } else {
        request.debug.record.as_mut()
    };
    if let Some(state) = state.filter(|state| state.put_off != is_put_off) {
        let (from, to) =
            if is_put_off { (Pace::Normal, Pace::Stopped) } else { (Pace::Stopped, Pace::Normal) };
        state.put_off = is_put_off;
        state.objects.shift(from, to);
        rt.agent.unsettled.push_back(Timed::Request(key));
    }
}

pub(crate) fn resume_lost_reads(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if let Some(verdict) = attempt_state(rt, ticket).and_then(|state| state.refs.due_verdict.clone()) {
        return end_once_resumed(rt, ticket, verdict);
    }
    if rt.executor.get(&ticket).is_some_and(|attempt| attempt.waits > 0) {
        for key in requests_of(rt, ticket) {
            set_put_off(rt, key, false);
            requests::try_finish(rt, key);
        }
    }
}
