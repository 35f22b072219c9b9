//! Live listings of tasks and refs, read off the owners' and executors' own records.
//!
//! Anyone may see what runs. Arguments and values are only for their own user, and for the oncall role.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Notice, ObjectRow, SessionRoute, TaskRow, TaskState};
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, Spec, Ticket};
use rustc_hash::FxHashMap;

use crate::executor::AttemptState;
use crate::owner::{Owned, OwnedState};
use crate::survey::permits;
use crate::{Host, Runtime};

/// One peer's part of a listing is cut here.
const MAX_ROWS: usize = 10_000;
const MAX_AWAITED: usize = 64;
const SUMMARY_WIDTH: usize = 120;
const HIDDEN: &str = "<hidden: needs the oncall role>";

impl<H: Host> Runtime<H> {
    pub(super) fn list_tasks(&mut self, asker: PeerId, id: u64, job: Option<JobId>) {
        let rows = job.map_or_else(|| self.job_rows(asker), |job| self.task_rows(asker, job));
        self.answer_broadcast(asker, Notice::Tasks(id, rows));
    }

    fn task_rows(&self, asker: PeerId, job: JobId) -> Vec<TaskRow> {
        let owned = self.owned.values().filter(|owned| owned.spec.job == job);
        let running = self.attempts.iter().filter(|(ticket, attempt)| {
            attempt.spec.job == job && !attempt.given_up && **ticket != Ticket::CLIENT
        });
        let running = running.map(|(ticket, _)| self.attempt_row(asker, *ticket));
        running.chain(owned.map(|owned| self.owned_row(asker, owned))).take(MAX_ROWS).collect()
    }

    /// Every live task leads up to one whose launcher has ended, or to a paused one that has outlived its owner.
    fn job_rows(&self, asker: PeerId) -> Vec<TaskRow> {
        let has_parent =
            |owned: &Owned| owned.launcher.is_some_and(|it| it != Ticket::CLIENT && self.is_working(it));
        let mut tops = FxHashMap::<JobId, &Owned>::default();
        for owned in self.owned.values().filter(|owned| !has_parent(owned)) {
            let top = tops.entry(owned.spec.job).or_insert(owned);
            *top = std::cmp::min_by_key(*top, &**owned, |it| (it.spec.depth, it.spec.call.task));
        }
        let paused =
            self.attempts.iter().filter(|(ticket, it)| **ticket != Ticket::CLIENT && it.debug.is_paused());
        let paused = paused.map(|(ticket, _)| self.attempt_row(asker, *ticket));
        paused.chain(tops.into_values().map(|owned| self.owned_row(asker, owned))).take(MAX_ROWS).collect()
    }

    /// A session that has never spoken to this peer is not known here. Its request came through a peer that checked it.
    pub(super) fn may_see(&self, session: PeerId, spec: &Spec) -> bool {
        self.host.identity(session).is_none_or(|asker| permits(&asker, &spec.call.options.tenant.user))
    }

    /// An object has no user of its own, so this asks whether work that the session may see has it.
    fn may_see_object(&self, session: PeerId, id: ObjectId) -> bool {
        let Some(asker) = self.host.identity(session).filter(|asker| !permits(asker, &self.user)) else {
            return true;
        };
        let is_own = |spec: &Spec| permits(&asker, &spec.call.options.tenant.user);
        let task = self.objects.get(&id).and_then(|object| object.task).unwrap_or(id.0);
        self.owned.get(&task).is_some_and(|owned| is_own(&owned.spec))
            || self.attempts.values().filter(|attempt| is_own(&attempt.spec)).any(|attempt| {
                let worker = attempt.worker().and_then(|worker| self.workers.get(&worker));
                worker.is_some_and(|worker| worker.grants.contains_key(&id))
            })
    }

    /// A client's tasks end with it, which would otherwise look as if the debugger had missed them.
    pub(crate) fn report_unfinished_marked_tasks(&mut self) {
        let marked = self.tasks_where(|owned| owned.debug.session().is_some());
        let Some(first) = marked.first().map(|task| self.owned[task].spec.clone()) else { return };
        let function = self.function_name(&first.call);
        let others = if marked.len() > 1 { format!(" and {} more", marked.len() - 1) } else { String::new() };
        let text = format!(
            "hopstep: the script has ended, which ends its unfinished tasks: {function}{others}. \
             To debug a task, have the script wait for it.\n"
        );
        self.tell_client(first.job, first.call.task, text);
    }

    fn row(&self, asker: PeerId, spec: &Spec, attempt: u32, state: TaskState, since: Duration) -> TaskRow {
        TaskRow {
            task: spec.call.task,
            job: spec.job,
            adopted_as: None,
            parent: None,
            user: spec.call.options.tenant.user.to_string(),
            function: spec.call.options.name.as_deref().unwrap_or(self.function_name(&spec.call)).into(),
            args: if self.may_see(asker, spec) {
                hopstep_pickled::arguments(&spec.call.args.bytes, SUMMARY_WIDTH)
            } else {
                HIDDEN.into()
            },
            attempt,
            at: None,
            state,
            age: self.now - since,
            waits_for: Vec::new(),
            session: None,
        }
    }

    fn still_pending<'a>(&self, objects: impl IntoIterator<Item = &'a ObjectId>) -> Vec<ObjectId> {
        objects.into_iter().copied().filter(|id| self.is_pending(*id)).take(MAX_AWAITED).collect()
    }

    fn owned_row(&self, asker: PeerId, owned: &Owned) -> TaskRow {
        let state = match owned.state {
            _ if owned.debug.state.as_ref().is_some_and(|state| state.is_gated()) => TaskState::Held,
            OwnedState::Needs(_) => TaskState::NeedsArguments,
            OwnedState::Ready => TaskState::Queued,
            OwnedState::Sent(_) | OwnedState::Inherited(_) => TaskState::Sent,
        };
        let parent = owned
            .launcher
            .filter(|launcher| *launcher != Ticket::CLIENT)
            .and_then(|it| self.attempts.get(&it));
        TaskRow {
            parent: parent.map(|parent| parent.spec.call.task),
            at: owned.peer(),
            waits_for: self.still_pending(&owned.spec.call.deps),
            session: owned.debug.session(),
            ..self.row(asker, &owned.spec, owned.attempt, state, owned.debug.launched_at)
        }
    }

    fn attempt_row(&self, asker: PeerId, ticket: Ticket) -> TaskRow {
        let attempt = &self.attempts[&ticket];
        let state = match attempt.state {
            _ if attempt.debug.is_paused() => TaskState::Paused,
            _ if attempt.waits > 0 => TaskState::Blocked,
            AttemptState::Running(_) => TaskState::Running,
            AttemptState::Offered { worker, .. } if self.host.running(worker) == Some(ticket) => {
                TaskState::Running
            }
            _ => TaskState::Queued,
        };
        let requests =
            self.requests.values().filter(|request| request.by == ticket).take(attempt.waits as usize);
        TaskRow {
            at: Some(self.me),
            adopted_as: Some(attempt.known_as.0).filter(|task| *task != attempt.spec.call.task),
            waits_for: self.still_pending(requests.flat_map(|request| &request.objects)),
            session: attempt.debug.session(),
            ..self.row(asker, &attempt.spec, attempt.number, state, attempt.arrived)
        }
    }

    pub(super) fn describe(&mut self, route: SessionRoute, id: u64, object: ObjectId) {
        let (found, is_visible) = (self.objects.get(&object), self.may_see_object(route.session, object));
        if let Some(borrowed) = found.filter(|it| is_visible && it.outcome.is_none() && it.owner != self.me) {
            return self.tell_agent(borrowed.owner, AgentMessage::Describe { id, object, route });
        }
        let outcome = self.outcome(object);
        let pending =
            self.owned.get(&found.and_then(|it| it.task).unwrap_or(object.0)).filter(|_| outcome.is_none());
        let row = (found.is_some() || pending.is_some()).then(|| ObjectRow {
            pending: pending.map(|owned| self.owned_row(route.session, owned)),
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
        self.learn_route(route);
        self.notify(route.session, Notice::Object(id, row));
    }
}
