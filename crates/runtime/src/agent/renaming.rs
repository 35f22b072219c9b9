//! The refs in an orphan's arguments, which must outlive the attempt that made them.
//!
//! From its adoption on, an attempt has its adopter's refs: their ids replace the old ones in all that its worker
//! sends, and in all that its code sees. That is sound because the attempt has not looked at the old id, and each
//! pair has equal values or else it has neither read the old ref nor passed it on. No id ever gets a second value.

use std::time::Duration;

use aho_corasick::AhoCorasick;
use hopstep_protocol::debug::{AgentMessage, FromTracer, Pace, Renames, StepError, ToTracer};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::worker::{Ending, FromWorker, Launch};
use hopstep_protocol::{ObjectId, Payload, TaskId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Alarm;
use super::adoption::ADOPTION_PATIENCE;
use super::holds::Timed;
use crate::objects::{Waiter, is_lost};
use crate::requests::Goal;
use crate::{Host, Runtime};

/// How often a read of a lost ref looks whether an adoption can still come.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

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
    /// From the ids that its worker has.
    renamed: Renames,
    used: FxHashMap<ObjectId, Use>,
    /// Since when it has waited for a lost ref to be replaced, with no pause or adoption.
    stuck_since: Option<Duration>,
    /// Those whose ids its owner has been told that it has seen.
    seen_ids: FxHashSet<ObjectId>,
    /// It ends with this when it is no longer paused.
    due_verdict: Option<Verdict>,
}

impl GivenRefs {
    pub fn present_name(&self, id: ObjectId) -> ObjectId {
        self.renamed.get(&id).copied().unwrap_or(id)
    }

    pub fn is_new_name(&self, id: ObjectId) -> bool {
        self.renamed.values().any(|new| *new == id)
    }

    pub fn use_of(&self, id: ObjectId) -> Option<Use> {
        self.used.get(&id).copied()
    }

    fn note(&mut self, id: ObjectId, how: Use) {
        self.used.entry(id).and_modify(|earlier| *earlier = how.max(*earlier)).or_insert(how);
    }

    fn rename(&mut self, renames: &Renames) {
        self.stuck_since = None;
        self.renamed.values_mut().for_each(|id| *id = renames.get(id).copied().unwrap_or(*id));
        for (old, new) in renames.iter().filter(|(old, new)| old != new) {
            self.renamed.entry(*old).or_insert(*new);
            self.use_of(*old).into_iter().for_each(|how| self.note(*new, how));
        }
    }
}

pub(super) fn search_for(ids: &[ObjectId]) -> AhoCorasick {
    AhoCorasick::new(ids.iter().map(|id| id.0.to_bytes()))
        .expect("a message has too few refs to reach its limits")
}

/// A ref is pickled as the plain bytes of its id. Gives the refs that were replaced.
pub(super) fn rename_in(value: &mut Payload, renames: &Renames) -> Vec<ObjectId> {
    let old: Vec<_> =
        value.refs.iter().copied().filter(|id| renames.get(id).is_some_and(|new| new != id)).collect();
    if !old.is_empty() {
        let new: Vec<_> = old.iter().map(|id| renames[id].0.to_bytes()).collect();
        value.bytes = search_for(&old).replace_all_bytes(&value.bytes, &new).into();
        value.refs.iter_mut().for_each(|id| *id = renames.get(id).copied().unwrap_or(*id));
    }
    old
}

impl<H: Host> Runtime<H> {
    fn given_refs(&self, ticket: Ticket) -> Option<&GivenRefs> {
        self.attempt_state(ticket).map(|state| &state.refs).filter(|refs| refs.is_tracked)
    }

    /// Before an attach nothing says what it has done with its refs, so it counts as having done all that it could.
    pub(super) fn track_refs(&mut self, ticket: Ticket) {
        let Some(attempt) = self.attempts.get(&ticket).filter(|_| self.given_refs(ticket).is_none()) else {
            return;
        };
        if attempt.spec.call.refs().next().is_none() {
            return;
        }
        let how = if attempt.launches > 0 { Use::PassedOn } else { Use::Read };
        let may_have_used = |id: &ObjectId| {
            attempt.worker().is_some()
                && (how == Use::PassedOn || self.outcome(*id).is_some_and(|it| !is_lost(it)))
        };
        let used = attempt.given_refs().filter(may_have_used).map(|id| (id, how)).collect();
        self.change_attempt(ticket, |state| {
            state.refs = GivenRefs { is_tracked: true, used, ..Default::default() }
        });
    }

    fn note_use(&mut self, by: Ticket, refs: impl IntoIterator<Item = ObjectId>, how: Use) {
        let state = self.attempts.get_mut(&by).and_then(|attempt| attempt.debug.0.as_mut());
        let Some(given) = state.map(|state| &mut state.refs).filter(|refs| refs.is_tracked) else { return };
        for id in refs {
            // A ref that it has returned to itself, through a child, was passed on by then.
            if self.objects.get(&id).is_some_and(|object| object.maker != Some(by)) {
                given.note(id, how);
            }
        }
    }

    #[cold]
    pub(crate) fn debugger_reading(&mut self, by: Ticket, objects: &[ObjectId]) {
        self.note_use(by, objects.iter().copied(), Use::Read);
    }

    /// What the task computes may now depend on the id, so no other ref can stand for this one, here or in its callers.
    pub(super) fn note_seen_id(&mut self, by: Ticket, id: ObjectId) {
        if self.given_refs(by).is_some_and(|given| given.present_name(id) != id) {
            // The look has crossed the adoption, or is that of a child which has the old ref.
            return self.end_once_resumed(by, Verdict::Bystander);
        }
        let Some(object) = self.objects.get_mut(&id).filter(|object| object.maker != Some(by)) else {
            return;
        };
        object.debug.is_id_seen = true;
        let state = self.attempts.get_mut(&by).and_then(|attempt| attempt.debug.0.as_mut());
        if state.is_some_and(|state| state.refs.seen_ids.insert(id)) && by != Ticket::CLIENT {
            let (owner, task) = (self.attempts[&by].owner, self.attempts[&by].known_as.0);
            self.tell_agent(owner, AgentMessage::SawId { task, object: id });
        }
    }

    pub(super) fn take_seen_id(&mut self, task: TaskId, id: ObjectId) {
        if let Some(launcher) = self.owned.get(&task).and_then(|owned| owned.launcher) {
            self.note_seen_id(launcher, id);
        }
    }

    #[cold]
    pub(crate) fn with_refs_renamed(&mut self, worker: WorkerId, mut message: FromWorker) -> FromWorker {
        match &mut message {
            FromWorker::Launch(launch) | FromWorker::Submit { launch, .. } => self.rename_in_launch(launch),
            FromWorker::Put { by, value, .. } => {
                self.given_refs(*by).into_iter().for_each(|given| _ = rename_in(value, &given.renamed));
                self.note_use(*by, value.refs.iter().copied(), Use::PassedOn);
            }
            FromWorker::Get(waiting) | FromWorker::Wait { waiting, .. } => {
                self.rename_ids(waiting.by, &mut waiting.objects)
            }
            FromWorker::Cancel(id) | FromWorker::CancelAs(id, _) => self.rename_cancelled(worker, id),
            FromWorker::Finished { ticket, ending, .. } => match (self.given_refs(*ticket), ending) {
                (Some(given), Ending::Returned(values)) => {
                    values.iter_mut().for_each(|value| _ = rename_in(value, &given.renamed))
                }
                (Some(given), Ending::Raised { error, .. }) => _ = rename_in(error, &given.renamed),
                _ => {}
            },
            FromWorker::Debug(message) => match &mut **message {
                FromTracer::StopChild { ticket, child: id, .. }
                | FromTracer::Follow { ticket, object: Some(id), .. } => {
                    self.rename_ids(*ticket, std::slice::from_mut(id))
                }
                _ => {}
            },
            _ => {}
        }
        message
    }

    fn rename_ids(&self, by: Ticket, ids: &mut [ObjectId]) {
        if let Some(given) = self.given_refs(by) {
            ids.iter_mut().for_each(|id| *id = given.present_name(*id));
        }
    }

    fn rename_in_launch(&mut self, Launch { by, call, .. }: &mut Launch) {
        let Some(given) = self.given_refs(*by) else { return };
        self.rename_ids(*by, &mut call.deps);
        let old = rename_in(&mut call.args, &given.renamed);
        // A function's pickle is named by its hash, so a ref that it has captured cannot be replaced.
        let function = self.blobs.get(call.function.group).filter(|_| !old.is_empty());
        if function.is_some_and(|blob| search_for(&old).is_match(&blob.bytes)) {
            self.give_up(*by, Some(Verdict::Bystander));
        }
        self.note_use(*by, call.refs(), Use::PassedOn);
    }

    /// A cancellation does not say which of the worker's attempts it comes from.
    fn rename_cancelled(&mut self, worker: WorkerId, id: &mut ObjectId) {
        let maker = self.objects.get(id).and_then(|object| self.attempts.get(&object.maker?));
        if maker.is_some_and(|attempt| attempt.worker() == Some(worker)) {
            return;
        }
        for ticket in self.attempts_where(|state| state.refs.is_tracked) {
            if self.attempts[&ticket].worker() == Some(worker) {
                self.rename_ids(ticket, std::slice::from_mut(id));
                self.note_use(ticket, [*id], Use::PassedOn);
            }
        }
    }

    /// The new refs have been borrowed in this turn.
    pub(super) fn give_refs(&mut self, ticket: Ticket, renames: &Renames) {
        renames.values().for_each(|id| self.hold(*id));
        self.attempts.entry(ticket).and_modify(|attempt| attempt.borrowed.extend(renames.values()));
        self.change_attempt(ticket, |state| state.refs.rename(renames));
        let worker = self.attempts.get(&ticket).and_then(|attempt| attempt.worker());
        if let Some(worker) = worker.filter(|_| renames.iter().any(|(old, new)| old != new)) {
            self.tell_tracer(worker, ToTracer::Renamed { ticket, renames: renames.clone() });
        }
        for key in self.requests_of(ticket) {
            if !self.requests[&key].debug.is_claiming() {
                self.rename_in_request(key, renames);
            }
        }
        // What it waits for may be paused, and only the lender knows.
        for &id in renames.values() {
            let pending = self.objects.get(&id).filter(|it| it.outcome.is_none() && it.task.is_none());
            if let Some(lender) = pending.and_then(|it| it.asked) {
                self.set_object_pace(id, self.object_pace(id).max(Pace::Stopped));
                self.ask_if_held(lender, id);
            }
        }
        self.resume_lost_reads(ticket);
    }

    fn requests_of(&self, ticket: Ticket) -> Vec<u64> {
        let own = self.requests.iter().filter(|(_, request)| request.by == ticket && request.registered);
        let mut keys: Vec<_> = own.map(|(key, _)| *key).collect();
        keys.sort_unstable();
        keys
    }

    fn rename_in_request(&mut self, key: u64, renames: &Renames) {
        let mut objects = self.requests[&key].objects.clone();
        for id in &mut objects {
            let Some(&new) = renames.get(id).filter(|new| *new != id) else { continue };
            if self.is_pending(*id) || self.has_lost(*id) {
                self.stop_waiting(*id, Waiter::Request(key));
                self.shift_waiter(*id, Waiter::Request(key), self.object_pace(*id), Pace::Normal);
            }
            self.wait_for(new, Waiter::Request(key));
            *id = new;
        }
        let count = objects.iter().filter(|id| !self.is_pending(**id)).count() as u32;
        let Some(request) = self.requests.get_mut(&key) else { return };
        match &mut request.goal {
            Goal::Values { next } => *next = 0,
            Goal::Ready { ready, .. } => *ready = count,
        }
        request.objects = objects;
    }

    /// Only the old owner knew how the object stood, and whether it had been read.
    pub(crate) fn debugger_revived(&mut self, id: ObjectId) {
        self.set_object_pace(id, Pace::Normal);
        if let Some(token) = self.objects.get(&id).filter(|it| it.stranded).and_then(|it| it.debug.token()) {
            self.fail_step(
                token,
                StepError::MachineLost,
                "the result's owner was lost, and it has another now",
            );
        }
        self.objects.entry(id).and_modify(|object| object.debug.handed_out |= object.stranded);
    }

    fn has_lost(&self, id: ObjectId) -> bool {
        self.outcome(id).is_some_and(is_lost)
    }

    fn is_paused_now(&self, ticket: Ticket) -> bool {
        self.attempts.get(&ticket).is_some_and(|attempt| attempt.debug.is_paused())
    }

    /// Submitting a lost ref ends an attempt. One that is paused gets no answer, and ends when it resumes.
    pub(crate) fn puts_off_lost_submit(&mut self, ticket: Ticket) -> bool {
        let is_paused = self.is_paused_now(ticket);
        if is_paused {
            self.end_once_resumed(ticket, Verdict::LostRef);
        }
        is_paused
    }

    fn end_once_resumed(&mut self, ticket: Ticket, verdict: Verdict) {
        if self.is_paused_now(ticket) {
            self.change_attempt(ticket, |state| state.refs.due_verdict = Some(verdict));
        } else {
            self.give_up(ticket, Some(verdict));
        }
    }

    /// Reading a lost ref ends an attempt. One that is paused, or may be given another ref for it, waits instead.
    #[cold]
    pub(crate) fn puts_off_lost_read(&mut self, key: u64) -> bool {
        let Some(request) = self.requests.get(&key).filter(|it| self.attempt_state(it.by).is_some()) else {
            return false;
        };
        let (by, mut lost) = (request.by, request.objects.iter().filter(|id| self.has_lost(**id)));
        let may_be_replaced = |id: &ObjectId| {
            let is_unused = self.given_refs(by).is_some_and(|given| given.use_of(*id).is_none());
            is_unused && self.objects[id].maker != Some(by) && self.may_be_adopted(by)
        };
        if !lost.any(|id| self.attempts[&by].debug.is_paused() || may_be_replaced(id)) || self.is_stuck(by) {
            return false;
        }
        self.set_alarm(Alarm::LostReads(by), LOOK_AGAIN);
        self.set_put_off(key, true);
        true
    }

    /// A step keeps an orphan alive and its twin waiting. Without this limit, a step into such a read would never end.
    fn is_stuck(&mut self, ticket: Ticket) -> bool {
        let (now, Some(attempt)) = (self.now, self.attempts.get_mut(&ticket)) else { return false };
        let is_paused = attempt.debug.is_paused();
        let Some(refs) = attempt.debug.0.as_mut().map(|state| &mut state.refs) else { return false };
        refs.stuck_since = refs.stuck_since.or(Some(now)).filter(|_| !is_paused);
        refs.stuck_since.is_some_and(|since| now >= since + ADOPTION_PATIENCE)
    }

    fn set_put_off(&mut self, key: u64, is_put_off: bool) {
        let Some(request) = self.requests.get_mut(&key).filter(|request| request.blocks) else { return };
        let state =
            if is_put_off { Some(request.debug.0.get_or_insert_default()) } else { request.debug.0.as_mut() };
        if let Some(state) = state.filter(|state| state.put_off != is_put_off) {
            let (from, to) =
                if is_put_off { (Pace::Normal, Pace::Stopped) } else { (Pace::Stopped, Pace::Normal) };
            state.put_off = is_put_off;
            state.objects.shift(from, to);
            self.agent.unsettled.push_back(Timed::Request(key));
        }
    }

    pub(super) fn resume_lost_reads(&mut self, ticket: Ticket) {
        if let Some(verdict) = self.attempt_state(ticket).and_then(|state| state.refs.due_verdict.clone()) {
            return self.end_once_resumed(ticket, verdict);
        }
        if self.attempts.get(&ticket).is_some_and(|attempt| attempt.waits > 0) {
            for key in self.requests_of(ticket) {
                self.set_put_off(key, false);
                self.try_finish(key);
            }
        }
    }
}
