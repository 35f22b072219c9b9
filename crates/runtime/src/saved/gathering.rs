//! Gathering every value that some refs can reach, so that a saved job or its result stands alone.

use hopstep_protocol::peer::Verdict;
use hopstep_protocol::saved::SavedJob;
use hopstep_protocol::worker::{Reply, RequestId};
use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{echoes, jobs, reruns};
use crate::objects::{Waiter, is_lost};
use crate::{Host, Runtime, agent, executor, objects, owner, requests};

const SUBMITTER_ENDED: &str = "the task was ended before the job had its arguments";

#[derive(Default)]
pub struct Gatherings {
    open: FxHashMap<u64, Gathering>,
}

read_only!(Gatherings.open: FxHashMap<u64, Gathering>);

pub struct Gathering {
    pub purpose: Purpose,
    roots: Vec<ObjectId>,
    /// It waits for all of these at once, as a `get` does.
    awaited: FxHashSet<ObjectId>,
    seen: FxHashSet<ObjectId>,
    gathered: Vec<(ObjectId, Outcome)>,
    /// One that leads to its actor only by way of its lenders.
    has_lent_handle: bool,
    has_echo: bool,
    is_echo_cut_short: bool,
}

pub enum Purpose {
    Submit {
        job: Box<SavedJob>,
        by: Ticket,
        worker: WorkerId,
        request: RequestId,
    },
    /// It holds the job's `arguments`, in case that has to run again.
    Finish {
        job: JobId,
        outcome: Outcome,
        arguments: Vec<ObjectId>,
    },
}

impl Gathering {
    pub fn awaited(&self) -> impl Iterator<Item = ObjectId> + '_ {
        self.awaited.iter().copied()
    }

    pub fn finishes(&self) -> Option<JobId> {
        if let Purpose::Finish { job, .. } = self.purpose { Some(job) } else { None }
    }
}

pub(super) fn begin_gathering(rt: &mut Runtime<impl Host>, roots: Vec<ObjectId>, purpose: Purpose) {
    roots.iter().for_each(|id| objects::retain(rt, *id));
    if let Purpose::Submit { by, .. } = purpose {
        agent::begins_submit(rt, by);
    }
    let key = rt.next_serial();
    let gathering = Gathering {
        purpose,
        roots: roots.clone(),
        awaited: FxHashSet::default(),
        seen: FxHashSet::default(),
        gathered: Vec::new(),
        has_lent_handle: false,
        has_echo: false,
        is_echo_cut_short: false,
    };
    rt.gatherings.open.insert(key, gathering);
    advance_gathering(rt, key, roots);
}

pub fn advance_gathering(rt: &mut Runtime<impl Host>, key: u64, mut unvisited: Vec<ObjectId>) {
    let Some(mut gathering) = rt.gatherings.open.remove(&key) else { return };
    unvisited.iter().for_each(|id| _ = gathering.awaited.remove(id));
    let mut pending = Vec::new();
    while let Some(id) = unvisited.pop() {
        if gathering.seen.contains(&id) || gathering.awaited.contains(&id) {
            continue;
        }
        if crate::actors::is_handle(rt, id) {
            gathering.has_lent_handle |= !crate::actors::is_findable(rt, id);
            continue;
        }
        // A saved job's own handles have no owner until they are used.
        if crate::actors::was_held_as_handle(rt, id) && rt.objects.outcome(id).is_some_and(is_lost) {
            continue;
        }
        if rt.objects.is_pending(id) {
            gathering.awaited.insert(id);
            pending.push(id);
        } else {
            gathering.seen.insert(id);
            let outcome = read_for_store(rt, gathering.finishes(), id);
            unvisited.extend(outcome.refs());
            gathering.gathered.push((id, outcome));
        }
    }
    if let Purpose::Finish { job, outcome: Outcome::Value(_), .. } = gathering.purpose
        && gathering.awaited.is_empty()
    {
        let returned = rt.saved.returned(job, |task| rt.owner.contains_key(task));
        // It waits for the rest of the job's tasks, and saves nothing of theirs.
        pending.extend(owner::end_of_last(rt, &returned));
        gathering.seen.extend(&pending);
        gathering.awaited.extend(&pending);
    }
    if !gathering.awaited.is_empty() || agent::withholds_values(rt, &gathering.seen) {
        rt.gatherings.open.insert(key, gathering);
        pending.into_iter().for_each(|id| _ = objects::wait_for(rt, id, Waiter::Gathering(key)));
        return;
    }
    if matches!(gathering.purpose, Purpose::Submit { by, .. } if by != Ticket::CLIENT)
        && !gathering.has_echo
        && gathering.gathered.iter().any(|(_, it)| echoes::may_come_from_above(it))
    {
        rt.gatherings.open.insert(key, gathering);
        return echoes::send_echo(rt, key);
    }
    objects::release_all(rt, gathering.roots);
    let has_lost_ref = gathering.gathered.iter().any(|(_, it)| is_lost(it));
    match gathering.purpose {
        Purpose::Submit { mut job, by, worker, request } => {
            executor::end_wait(rt, by);
            if gathering.has_lent_handle {
                return requests::answer(rt, worker, request, Reply::HasHandle);
            }
            // A task that submits a lost ref is retried, as in a `get`. Saving the job would bind its key to the
            // error.
            if by != Ticket::CLIENT && has_lost_ref && !rt.executor.is_instance(by) {
                if !agent::defers_lost_submit(rt, by) {
                    executor::give_up(rt, by, Some(Verdict::LostRef));
                }
                return;
            }
            // Its arguments' tasks were cancelled with it, and their errors would be bound to the key as well.
            let is_cancelled = |it: &Outcome| matches!(it, Outcome::Failed(Failure::Cancelled, _));
            if !rt.executor.is_working(by) && gathering.gathered.iter().any(|(_, it)| is_cancelled(it)) {
                return requests::answer(rt, worker, request, Reply::Saved(Err(SUBMITTER_ENDED.into())));
            }
            if let Some(error) = passing_error(rt, by, &job, &gathering.gathered, gathering.is_echo_cut_short)
            {
                executor::retire_late_reader(rt, by, &error);
                error.refs().iter().for_each(|id| objects::grant(rt, worker, *id));
                return requests::answer(rt, worker, request, Reply::Got(vec![error]));
            }
            agent::submitting(rt, by, JobId(job.call.task), &gathering.gathered);
            job.objects = gathering.gathered;
            jobs::save_job(rt, job, by, worker, request);
        }
        Purpose::Finish { job, outcome, arguments } => {
            objects::release_all(rt, arguments);
            agent::gathered(rt, job);
            if !reruns::runs_again(rt, job, has_lost_ref) {
                jobs::save_result(rt, job, outcome, gathering.gathered)
            }
        }
    }
}

pub(super) fn note_echo(rt: &mut Runtime<impl Host>, key: u64, is_cut_short: bool) {
    rt.gatherings.open.entry(key).and_modify(|it| (it.has_echo, it.is_echo_cut_short) = (true, is_cut_short));
    advance_gathering(rt, key, Vec::new());
}

/// The name of the cluster's own error, if the outcome is one, or tasks have passed one on.
pub fn condition_behind(outcome: &Outcome) -> Option<String> {
    match outcome {
        Outcome::Value(_) => None,
        Outcome::Raised(error) => {
            Some(hopstep_pickled::raised(&error.bytes)?.condition).filter(|it| !it.is_empty())
        }
        Outcome::Failed(failure, _) => Some(failure.exception_name().into()),
    }
}

/// An argument's error that another try may not meet. `submit` raises it, as the job would bind its key to it.
fn passing_error(
    rt: &Runtime<impl Host>,
    by: Ticket,
    job: &SavedJob,
    gathered: &[(ObjectId, Outcome)],
    is_echo_cut_short: bool,
) -> Option<Outcome> {
    let mut errors = gathered.iter().filter(|(_, outcome)| !outcome.is_value());
    if executor::is_late(rt, by) {
        return errors
            .next()
            .map(|_| Outcome::Failed(Failure::Late, owner::late(rt, &rt.executor[&by].spec.call)));
    }
    // The job itself may expect an error in a ref that it is given as a ref.
    let is_fatal = |(id, error): &&(_, _)| {
        (job.call.deps.contains(id) && condition_behind(error).is_some())
            || (is_echo_cut_short && echoes::may_come_from_above(error))
    };
    errors.find(is_fatal).map(|(_, error)| error.clone())
}

/// Which `submit`s are given up.
#[derive(Clone, Copy)]
pub enum Submits {
    /// Its caller has stopped waiting.
    One(WorkerId, RequestId),
    /// Those of an attempt that has been ended, or of a client that shuts down.
    By(Ticket),
    /// Those of a process that has gone.
    In(WorkerId),
}

/// Gives up `submit`s that still wait for their arguments. Those may be cancelled next, and the error would be bound to the
/// key. Or they come much later, and a job starts that nobody wants any more.
pub fn withdraw_submits(rt: &mut Runtime<impl Host>, which: Submits) {
    let is_its = |gathering: &Gathering| match (&gathering.purpose, which) {
        (Purpose::Submit { worker, request, .. }, Submits::One(its, one)) => {
            (*worker, *request) == (its, one)
        }
        (Purpose::Submit { by, .. }, Submits::By(ticket)) => *by == ticket,
        (Purpose::Submit { worker, .. }, Submits::In(gone)) => *worker == gone,
        (Purpose::Finish { .. }, _) => false,
    };
    for key in Vec::from_iter(rt.gatherings.iter().filter(|(_, it)| is_its(it)).map(|(key, _)| *key)) {
        agent::withdraws_submit(rt, key);
        let Some(Gathering { purpose, roots, .. }) = rt.gatherings.open.remove(&key) else { continue };
        let Purpose::Submit { by, worker, request, .. } = purpose else { continue };
        objects::release_all(rt, roots);
        executor::end_wait(rt, by);
        let why = match which {
            Submits::By(Ticket::CLIENT) => "the client shut down before the job had its arguments",
            Submits::By(_) => SUBMITTER_ENDED,
            Submits::One(..) | Submits::In(_) => continue,
        };
        requests::answer(rt, worker, request, Reply::Saved(Err(why.into())));
    }
}

/// Those that have gathered all their values, this one among them.
pub fn advance_gatherings_with(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let ready = rt
        .gatherings
        .open
        .iter()
        .filter(|(_, gathering)| gathering.awaited.is_empty() && gathering.seen.contains(&id));
    for key in ready.map(|(key, _)| *key).collect::<Vec<_>>() {
        advance_gathering(rt, key, Vec::new());
    }
}

/// `result_of` is `None` for a job's argument.
pub(super) fn read_for_store(rt: &mut Runtime<impl Host>, result_of: Option<JobId>, id: ObjectId) -> Outcome {
    let value = objects::hand_out(rt, id);
    result_of.into_iter().for_each(|job| agent::storing(rt, job, id, &value));
    value.outcome
}
