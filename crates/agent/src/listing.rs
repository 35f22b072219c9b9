//! Live listings of tasks and refs, read off the owners' and executors' own records.
//!
//! Anyone may see what runs. Arguments and values are only for their own user, and for the oncall role.

use std::cell::Cell;
use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Notice, ObjectRow, SessionRoute, TaskRow, TaskState};
use hopstep_protocol::{Filter, JobId, ObjectId, Outcome, PeerId, Spec, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::actors::{calls_in_mailbox, instance_of};
use hopstep_runtime::view::executor::AttemptState;
use hopstep_runtime::view::objects;
use hopstep_runtime::view::owner::OwnedState;
use hopstep_runtime::view::survey::permits;
use rustc_hash::FxHashMap;

use crate::runtime::{Host, Owned};
use crate::send::{notify, tell_agent};
use crate::state::tasks_where;
use crate::subscriptions;

/// One peer's part of a listing is cut here.
const MAX_ROWS: usize = 10_000;
const MAX_AWAITED: usize = 64;
const SUMMARY_WIDTH: usize = 120;
const HIDDEN: &str = "<hidden: needs the oncall role>";

/// One listing reads this much of its rows' arguments, and gives only the sizes of the rest.
const MAX_READ_BYTES: usize = 4 << 20;
/// About the most that is read of one row's, as a long string or buffer is skipped.
const MAX_ROW_BYTES: usize = 128 << 10;

struct Asker {
    peer: PeerId,
    bytes_read: Cell<usize>,
}

impl Asker {
    fn new(peer: PeerId) -> Self {
        Self { peer, bytes_read: Cell::new(0) }
    }

    fn arguments(&self, pickle: &[u8]) -> String {
        self.bytes_read.update(|read| read + pickle.len().min(MAX_ROW_BYTES));
        match self.bytes_read.get() {
            ..=MAX_READ_BYTES => hopstep_pickled::arguments(pickle, SUMMARY_WIDTH),
            _ => format!("<{} bytes>", pickle.len()),
        }
    }
}

pub(crate) fn list_tasks(rt: &mut Runtime<impl Host>, asker: PeerId, id: u64, job: Option<JobId>) {
    let its = &Asker::new(asker);
    let rows = job.map_or_else(|| job_rows(rt, its), |job| task_rows(rt, its, job));
    subscriptions::answer_broadcast(rt, asker, Notice::Tasks(id, rows));
}

pub(crate) fn find_jobs(rt: &mut Runtime<impl Host>, asker: PeerId, id: u64, filter: &Filter) {
    let running = rt.executor.iter().filter(|(ticket, it)| **ticket != Ticket::CLIENT && !it.given_up);
    let running = running.map(|(ticket, it)| (&it.spec, Some(*ticket)));
    let all = running.chain(rt.owner.values().map(|owned| (&owned.spec, None)));
    let mut found: Vec<_> = all.filter(|(spec, _)| filter.keeps_spec(spec)).collect();
    found.sort_by_key(|(spec, _)| (spec.job, spec.depth, spec.call.task));
    found.dedup_by_key(|(spec, _)| spec.job);
    let its = &Asker::new(asker);
    let rows = found.into_iter().take(MAX_ROWS).map(|(spec, ticket)| match ticket {
        Some(ticket) => attempt_row(rt, its, ticket),
        None => owned_row(rt, its, &rt.owner[&spec.call.task]),
    });
    let rows = rows.collect();
    subscriptions::answer_broadcast(rt, asker, Notice::Tasks(id, rows));
}

fn task_rows(rt: &Runtime<impl Host>, asker: &Asker, job: JobId) -> Vec<TaskRow> {
    let owned = rt.owner.values().filter(|owned| owned.spec.job == job);
    let running = rt.executor.iter().filter(|(ticket, attempt)| {
        attempt.spec.job == job && !attempt.given_up && **ticket != Ticket::CLIENT
    });
    let running = running.map(|(ticket, _)| attempt_row(rt, asker, *ticket));
    running.chain(owned.map(|owned| owned_row(rt, asker, owned))).take(MAX_ROWS).collect()
}

/// Every live task leads up to one whose launcher has ended, or to a paused one that has outlived its owner.
fn job_rows(rt: &Runtime<impl Host>, asker: &Asker) -> Vec<TaskRow> {
    let has_parent =
        |owned: &Owned| owned.launcher.is_some_and(|it| it != Ticket::CLIENT && rt.executor.is_working(it));
    let mut tops = FxHashMap::<JobId, &Owned>::default();
    for owned in rt.owner.values().filter(|owned| !has_parent(owned)) {
        let top = tops.entry(owned.spec.job).or_insert(owned);
        *top = std::cmp::min_by_key(*top, &**owned, |it| (it.spec.depth, it.spec.call.task));
    }
    // A top-level task's owner may not answer, as when its script is suspended.
    let here = rt.executor.iter().filter(|(ticket, it)| {
        **ticket != Ticket::CLIENT
            && (it.debug.is_paused()
                || (it.spec.depth == 0 || it.spec.call.options.life().is_some())
                    && !it.given_up
                    && it.worker().is_some())
    });
    let here = here.map(|(ticket, _)| attempt_row(rt, asker, *ticket));
    here.chain(tops.into_values().map(|owned| owned_row(rt, asker, owned))).take(MAX_ROWS).collect()
}

/// A session that has never spoken to this peer is not known here. Its request came through a peer that checked it.
pub(crate) fn may_see(rt: &Runtime<impl Host>, session: PeerId, spec: &Spec) -> bool {
    rt.host.identity(session).is_none_or(|asker| permits(&asker, &spec.call.options.tenant.user))
}

/// An object has no user of its own, so this asks whether work that the session may see has it.
fn may_see_object(rt: &Runtime<impl Host>, session: PeerId, id: ObjectId) -> bool {
    let Some(asker) = rt.host.identity(session).filter(|asker| !permits(asker, &rt.user)) else {
        return true;
    };
    let is_own = |spec: &Spec| permits(&asker, &spec.call.options.tenant.user);
    let task = rt.objects.get(&id).and_then(|object| object.task).unwrap_or(id.0);
    rt.owner.get(&task).is_some_and(|owned| is_own(&owned.spec))
        || rt.executor.values().filter(|attempt| is_own(&attempt.spec)).any(|attempt| {
            let worker = attempt.worker().and_then(|worker| rt.workers.get(&worker));
            worker.is_some_and(|worker| worker.grants.contains_key(&id))
        })
}

/// A client's tasks end with it, which would otherwise look as if the debugger had missed them.
pub(crate) fn report_unfinished_marked_tasks(rt: &mut Runtime<impl Host>) {
    let marked = tasks_where(rt, |it| it.debug.session().is_some() && it.spec.call.options.life().is_none());
    let Some(first) = marked.first().map(|task| rt.owner[task].spec.clone()) else { return };
    let function = rt.blobs.function_name(&first.call);
    let others = if marked.len() > 1 { format!(" and {} more", marked.len() - 1) } else { String::new() };
    let text = format!(
        "hopstep: the script has ended, which ends its unfinished tasks: {function}{others}. \
         To debug a task, have the script wait for it.\n"
    );
    objects::tell_client(rt, first.job, first.call.task, text);
}

fn row(
    rt: &Runtime<impl Host>,
    asker: &Asker,
    spec: &Spec,
    attempt: u32,
    state: TaskState,
    since: Duration,
) -> TaskRow {
    TaskRow {
        task: spec.call.task,
        job: spec.job,
        adopted_as: None,
        parent: None,
        user: spec.call.options.tenant.user.to_string(),
        function: spec.call.options.name.as_deref().unwrap_or(rt.blobs.function_name(&spec.call)).into(),
        args: if may_see(rt, asker.peer, spec) {
            asker.arguments(&spec.call.args.bytes)
        } else {
            HIDDEN.into()
        },
        labels: spec.call.options.labels().clone(),
        attempt,
        at: None,
        pid: None,
        state,
        age: rt.now - since,
        waits_for: Vec::new(),
        session: None,
    }
}

fn still_pending<'a>(
    rt: &Runtime<impl Host>,
    objects: impl IntoIterator<Item = &'a ObjectId>,
) -> Vec<ObjectId> {
    objects.into_iter().copied().filter(|id| rt.objects.is_pending(*id)).take(MAX_AWAITED).collect()
}

fn owned_row(rt: &Runtime<impl Host>, asker: &Asker, owned: &Owned) -> TaskRow {
    let state = match owned.state {
        _ if owned.debug.record.as_ref().is_some_and(|state| state.is_gated()) => TaskState::Held,
        OwnedState::Needs(_) => TaskState::NeedsArguments,
        OwnedState::Ready => TaskState::Queued,
        OwnedState::Sent(_) | OwnedState::Inherited(_) => TaskState::Sent,
    };
    let parent =
        owned.launcher.filter(|launcher| *launcher != Ticket::CLIENT).and_then(|it| rt.executor.get(&it));
    TaskRow {
        parent: parent.map(|parent| parent.spec.call.task),
        at: owned.peer(),
        waits_for: still_pending(rt, &owned.spec.call.deps),
        session: owned.debug.session(),
        ..row(rt, asker, &owned.spec, owned.attempt, state, owned.launched_at)
    }
}

fn attempt_row(rt: &Runtime<impl Host>, asker: &Asker, ticket: Ticket) -> TaskRow {
    let attempt = &rt.executor[&ticket];
    // An actor's wait for mail never ends.
    let is_actor = instance_of(rt, attempt.spec.call.task) == Some(ticket);
    let state = match attempt.state {
        _ if attempt.debug.is_paused() => TaskState::Paused,
        _ if attempt.is_joining() && attempt.waits > 0 => TaskState::Joining,
        _ if attempt.waits > u32::from(is_actor) => TaskState::Blocked,
        _ if is_actor && calls_in_mailbox(rt, attempt.spec.call.task).next().is_none() => TaskState::Idle,
        AttemptState::Running(_) => TaskState::Running,
        AttemptState::Offered { worker, .. } if rt.host.running(worker) == Some(ticket) => TaskState::Running,
        _ => TaskState::Queued,
    };
    let requests = rt.requests.values().filter(|request| request.by == ticket).take(attempt.waits as usize);
    TaskRow {
        at: Some(rt.me),
        pid: attempt.worker().filter(|_| state != TaskState::Queued).and_then(|it| rt.host.pid(it)),
        adopted_as: Some(attempt.known_as.0).filter(|task| *task != attempt.spec.call.task),
        waits_for: still_pending(rt, requests.flat_map(|request| &request.objects)),
        session: attempt.debug.session(),
        ..row(rt, asker, &attempt.spec, attempt.number, state, attempt.arrived)
    }
}

pub(crate) fn describe(rt: &mut Runtime<impl Host>, route: SessionRoute, id: u64, object: ObjectId) {
    let (found, is_visible) = (rt.objects.get(&object), may_see_object(rt, route.session, object));
    if let Some(borrowed) = found.filter(|it| is_visible && it.outcome.is_none() && it.owner != rt.me) {
        return tell_agent(rt, borrowed.owner, AgentMessage::Describe { id, object, route });
    }
    let outcome = rt.objects.outcome(object);
    // A task runs on past its deadline.
    let may_run = matches!(outcome, None | Some(Outcome::Failed(hopstep_protocol::Failure::Late, _)));
    let pending = rt.owner.get(&found.and_then(|it| it.task).unwrap_or(object.0)).filter(|_| may_run);
    let row = (found.is_some() || pending.is_some()).then(|| ObjectRow {
        pending: pending.map(|owned| owned_row(rt, &Asker::new(route.session), owned)),
        made_on: found.and_then(|it| it.debug.watch.as_ref()?.made_on),
        value: outcome.map(|outcome| match outcome {
            _ if !is_visible => HIDDEN.into(),
            Outcome::Value(value) | Outcome::Raised(value) => {
                hopstep_pickled::summary(&value.bytes, SUMMARY_WIDTH)
            }
            Outcome::Failed(_, why) => why.clone(),
        }),
        failed: outcome.is_some_and(|outcome| !outcome.is_value()),
    });
    subscriptions::learn_route(rt, route);
    notify(rt, route.session, Notice::Object(id, row));
}
