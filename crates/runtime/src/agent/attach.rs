//! Attaching: sending the marker down the tree of a job that is already running.

use std::collections::BTreeSet;
use std::sync::Arc;

use hopstep_protocol::debug::{
    AgentMessage, AttemptAt, Due, Hop, LaunchNotice, Marker, Notice, Refusal, SessionRoute, Who,
};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};

use crate::owner::{Owned, OwnedState};
use crate::{Host, Runtime};

/// Orders unmarked, passive and debugged work.
pub(super) fn reach(marker: Option<&Marker>) -> Option<bool> {
    marker.map(|marker| !marker.passive)
}

impl<H: Host> Runtime<H> {
    /// The top-level task may have ended while the refs in its result are still awaited.
    pub(super) fn tops_of(&self, job: JobId) -> Vec<TaskId> {
        let is_top = |owned: &Owned| owned.launcher.is_none_or(|launcher| launcher == Ticket::CLIENT);
        self.tasks_where(|owned| owned.spec.job == job && is_top(owned))
    }

    pub(super) fn mark_job(&mut self, job: JobId, route: SessionRoute, passive: bool) {
        let mut marker = Marker { passive, ..Marker::new(route) };
        // Its next owner would run the top-level task again, so the tasks that this returned need it as an ancestor.
        if self.saved.running_mut(job).is_some() && !self.owned.contains_key(&job.0) {
            let who = Who {
                at: AttemptAt { peer: self.me, ticket: Ticket::NONE },
                task: job.0,
                attempt: 1,
                depth: 0,
                retry_above: None,
                fingerprint: Default::default(),
                node: self.name.clone(),
                function: "<saved job>".into(),
            };
            self.notify(route.session, Notice::Top(who.clone()));
            marker.lineage.push(Arc::new(Hop { who, frames: Vec::new() }));
        }
        let tops = self.tops_of(job);
        let next = tops.into_iter().filter_map(|task| self.mark_running_task(task, marker.clone())).collect();
        self.notify(route.session, Notice::Attached { job, task: None, next });
    }

    /// Marks an owned task with its parent's marker, and gives the report that is to follow, if it has been sent.
    pub(super) fn mark_running_task(&mut self, task: TaskId, mut marker: Marker) -> Option<Due> {
        self.withdraw_backup(task);
        let owned = self.owned.get(&task)?;
        let (job, state) = (owned.spec.job, owned.state);
        let old = owned.debug.marker().cloned();
        if old.as_ref().is_some_and(|old| old.route.session != marker.route.session) {
            return None;
        }
        marker.passive &= old.as_ref().is_none_or(|old| old.passive);
        marker.step = old.as_ref().and_then(|old| old.step);
        let parents = marker.clone();
        match old.filter(|old| !old.unattached) {
            Some(old) => {
                self.change_task(task, |state| state.marker = Some(Marker { passive: marker.passive, ..old }))
            }
            None => {
                self.report_rivals(marker.route.session, &[task]);
                self.mark_task(task, marker)
            }
        }
        let (peer, marker) = match state {
            OwnedState::Needs(_) | OwnedState::Ready => return None,
            OwnedState::Inherited(maker) => (maker, parents),
            OwnedState::Sent(executor) => (executor, self.owned[&task].debug.marker()?.clone()),
        };
        self.tell_agent(peer, AgentMessage::Mark { job, task, marker });
        Some((peer, task))
    }

    /// For the refs in a marked task's result. An attach can pass that result on its way here, and so miss them.
    #[cold]
    pub(crate) fn debugger_inherited(&mut self, source: TaskId, objects: &[ObjectId]) {
        self.time_returned_refs(source, objects);
        let Some(source) = self.owned.get(&source) else { return };
        let Some(Marker { route, passive, lineage, .. }) = source.debug.marker().cloned() else { return };
        let (job, marker) = (source.spec.job, Marker { passive, lineage, ..Marker::new(route) });
        let is_missed = |owned: &Owned| {
            owned.is_inherited()
                && owned.spec.job == job
                && reach(owned.debug.marker()) < reach(Some(&marker))
        };
        let tasks = objects.iter().filter_map(|id| self.objects.get(id)?.task);
        let missed: BTreeSet<_> =
            tasks.filter(|task| self.owned.get(task).is_some_and(|it| is_missed(it))).collect();
        missed.into_iter().for_each(|task| _ = self.mark_running_task(task, marker.clone()));
    }

    pub(super) fn take_mark(&mut self, from: PeerId, job: JobId, task: TaskId, marker: Marker) {
        let session = marker.route.session;
        if !self.subscribe(marker.route) {
            return;
        }
        let next = match self.attempts.ticket_of(from, task) {
            Some(ticket) => self.mark_running_attempt(ticket, marker),
            // From an heir: the task is ours to see through.
            None if from != self.me => match self.mark_running_task(task, marker) {
                Some((executor, _)) if executor == self.me => return,
                onward => onward.into_iter().collect(),
            },
            None => Vec::new(),
        };
        self.report_late_rival(session, job);
        self.notify(session, Notice::Attached { job, task: Some(task), next });
    }

    fn mark_running_attempt(&mut self, ticket: Ticket, marker: Marker) -> Vec<Due> {
        let debug = &self.attempts[&ticket].debug;
        if debug.session().is_some_and(|other| other != marker.route.session) {
            self.change_attempt(ticket, |state| state.next_marker = Some(marker));
            return Vec::new();
        }
        let (was_active, is_paused) = (debug.lane().is_some(), debug.is_paused());
        let passive = marker.passive && !was_active;
        let known = debug.marker().filter(|old| !old.unattached).cloned();
        let is_news = known.is_none();
        let marker = Marker { passive, step: None, ..known.unwrap_or(marker) };
        let lineage = marker.lineage.clone();
        self.change_attempt(ticket, |state| state.marker = Some(marker));
        if !was_active {
            self.apply_marker(ticket);
        }
        if let Some(who) = self.who(ticket).filter(|_| self.attempts[&ticket].spec.depth == 0) {
            self.relay(ticket, Notice::Top(who));
        }
        self.report_launches(ticket);
        let (task, attempt) = self.attempts[&ticket].known_as;
        if let Some(who) =
            self.who(ticket).filter(|who| is_news && (who.task, who.attempt) != (task, attempt))
        {
            let chain = lineage.iter().map(|hop| hop.who.clone()).chain([Who { task, attempt, ..who }]);
            self.relay(ticket, Notice::Launch(Box::new(LaunchNotice::KnownAs(ticket, chain.collect()))));
        }
        if let Some(who) = self.who(ticket).filter(|_| is_paused && is_news) {
            self.relay(ticket, Notice::Traced { who, lineage });
        }
        let Some(marker) = self.child_marker(ticket, Vec::new()) else { return Vec::new() };
        let children = self.attempts[&ticket].children.clone();
        children.into_iter().filter_map(|child| self.mark_running_task(child, marker.clone())).collect()
    }

    /// A job's owner can hear of one session's end, and give the job to the next, before this node does.
    pub(super) fn resume_attaches(&mut self) {
        for ticket in self.attempts_where(|state| state.marker.is_none() && state.next_marker.is_some()) {
            let mut next = None;
            self.change_attempt(ticket, |state| next = state.next_marker.take());
            if let Some(marker) = next.filter(|it| self.is_working(ticket) && self.subscribe(it.route)) {
                self.mark_running_attempt(ticket, marker);
            }
        }
    }

    /// Another session that has a part of the job here, which this one's attach has come to.
    pub(super) fn rival_for(&self, session: PeerId, job: JobId) -> Option<Refusal> {
        let is_awaited = |it: &Marker| it.route.session == session;
        let tickets = self.attempts_where(|state| state.next_marker.as_ref().is_some_and(is_awaited));
        let mut attempts =
            tickets.iter().map(|ticket| &self.attempts[ticket]).filter(|it| it.spec.job == job);
        attempts.find_map(|attempt| attempt.debug.session()).map(|other| self.taken_by(other))
    }
}
