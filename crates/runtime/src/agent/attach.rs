//! Attaching: sending the marker down the tree of a job that is already running.

use bytes::Bytes;
use hopstep_protocol::debug::{AgentMessage, Due, Fate, Marker, Notice, Place, Refusal, SessionRoute};
use hopstep_protocol::saved::JobRequest;
use hopstep_protocol::worker::Launch;
use hopstep_protocol::{JobId, PeerId, Role, TaskId, Ticket, wire};

use crate::owner::{Owned, OwnedState};
use crate::{Host, Runtime};

/// What is saved with a job: its session, and whether the marker is passive.
pub type SavedMarker = (SessionRoute, bool);

fn encode(marker: &SavedMarker) -> Bytes {
    wire::encode_one(marker).into()
}

impl<H: Host> Runtime<H> {
    pub(super) fn attach(&mut self, session: PeerId, job: JobId, passive: bool) {
        self.agent
            .pending_attaches
            .retain(|(_, (route, _))| self.agent.sessions.contains_key(&route.session));
        let tops = self.tops_of(job);
        if let Some(refusal) = self.refuse_attach(session, job, &tops) {
            return self.notify(session, Notice::AttachRefused(job, refusal));
        }
        let route = self.welcome(session);
        if self.saved.running_mut(job).is_none() {
            self.agent.pending_attaches.push((job, (route, passive)));
            return self.begin_saved_attaches(job);
        }
        // Until the marker is saved, the job's next owner would run it unmarked, and so run a paused task again.
        let is_whole = tops.iter().filter_map(|task| self.owned[task].debug.marker()).any(|it| !it.passive)
            || self.agent.pending_attaches.iter().any(|(its_job, (_, passive))| *its_job == job && !passive);
        self.save_marker(job.0, Some((route, passive && !is_whole)));
        self.agent.pending_attaches.push((job, (route, passive)));
    }

    /// The top-level task may have ended while the refs in its result are still awaited.
    fn tops_of(&self, job: JobId) -> Vec<TaskId> {
        let is_top = |owned: &Owned| owned.launcher.is_none_or(|launcher| launcher == Ticket::CLIENT);
        self.tasks_where(|owned| owned.spec.job == job && is_top(owned))
    }

    fn mark_job(&mut self, job: JobId, (route, passive): SavedMarker) {
        let marker = Marker { passive, ..Marker::new(route) };
        let tops = self.tops_of(job);
        let next = tops.into_iter().filter_map(|task| self.mark_running_task(task, marker.clone())).collect();
        self.notify(route.session, Notice::Attached { job, task: None, next });
    }

    pub(super) fn begin_saved_attaches(&mut self, job: JobId) {
        let saved: Vec<_> =
            self.agent.pending_attaches.extract_if(.., |(its_job, _)| *its_job == job).collect();
        for (_, (route, passive)) in saved {
            if !self.subscribe(route) {
                self.save_marker(job.0, None);
            } else if passive {
                self.mark_job(job, (route, passive));
            } else {
                // The session may have given up meanwhile, and debugging a task cannot be undone.
                self.agent.pending_attaches.push((job, (route, passive)));
                self.notify(route.session, Notice::Reserved(job));
            }
        }
    }

    pub(super) fn confirm_attach(&mut self, session: PeerId, job: JobId, is_wanted: bool) {
        let reserved = self.agent.pending_attaches.extract_if(.., |(its_job, (route, passive))| {
            (route.session, *its_job, *passive) == (session, job, false)
        });
        let Some((_, marker)) = reserved.last() else { return };
        if is_wanted && self.subscribe(marker.0) {
            return self.mark_job(job, marker);
        }
        let tops = self.tops_of(job);
        let marked =
            tops.iter().find_map(|task| self.owned[task].debug.marker()).map(|it| (it.route, it.passive));
        let coming = self.agent.pending_attaches.iter().find(|it| it.0 == job).map(|it| it.1);
        self.save_marker(job.0, marked.or(coming));
    }

    fn refuse_attach(&mut self, session: PeerId, job: JobId, tops: &[TaskId]) -> Option<Refusal> {
        let user = match self.saved.running_mut(job) {
            Some(running) => running.user.clone(),
            None if job.client() == Some(self.me) => self.user.clone(),
            None => return Some(Refusal::Finished),
        };
        if !self.host.identity(session).is_some_and(|asker| asker.user == user || asker.role >= Role::Oncall)
        {
            return Some(Refusal::Forbidden { user });
        }
        let mut unsaved = self.agent.pending_attaches.iter().filter(|(its_job, _)| *its_job == job);
        match unsaved.find(|(_, (route, _))| route.session != session) {
            _ if tops.is_empty() => Some(Refusal::Finished),
            Some((_, (route, _))) => Some(self.taken_by(route.session)),
            None => self.taken_by_another(session, tops),
        }
    }

    pub(super) fn taken_by_another(&self, session: PeerId, tasks: &[TaskId]) -> Option<Refusal> {
        let mut sessions = tasks.iter().filter_map(|task| self.owned[task].debug.session());
        sessions.find(|other| *other != session).map(|other| self.taken_by(other))
    }

    fn taken_by(&self, other: PeerId) -> Refusal {
        let user = self.host.identity(other).map_or_else(|| self.user.clone(), |holder| holder.user);
        Refusal::Taken { session: other, user }
    }

    /// Marks an owned task with its parent's marker, and gives the report that is to follow, if it has been sent.
    pub(super) fn mark_running_task(&mut self, task: TaskId, mut marker: Marker) -> Option<Due> {
        let owned = self.owned.get(&task)?;
        let (job, state) = (owned.spec.job, owned.state);
        let old = owned.debug.marker().cloned();
        if old.as_ref().is_some_and(|old| old.route.session != marker.route.session) {
            return None;
        }
        marker.passive &= old.as_ref().is_none_or(|old| old.passive);
        marker.step = old.as_ref().and_then(|old| old.step);
        let parents = marker.clone();
        if self.has_lost_its_parent(owned) {
            marker.place = Place(task.to_bytes());
        }
        match old.filter(|old| !old.unattached) {
            Some(old) => {
                self.change_task(task, |state| state.marker = Some(Marker { passive: marker.passive, ..old }))
            }
            None => self.mark_task(task, marker),
        }
        let (peer, marker) = match state {
            OwnedState::Needs(_) | OwnedState::Ready => return None,
            OwnedState::Inherited(maker) => (maker, parents),
            OwnedState::Sent(executor) => {
                self.find_place(task);
                self.report_likeness(task);
                (executor, self.owned[&task].debug.marker()?.clone())
            }
        };
        self.tell_agent(peer, AgentMessage::Mark { job, task, marker });
        Some((peer, task))
    }

    pub(super) fn take_mark(&mut self, from: PeerId, job: JobId, task: TaskId, marker: Marker) {
        let session = marker.route.session;
        if !self.subscribe(marker.route) {
            return;
        }
        let next = match self.tickets.get(&(from, task)).copied() {
            Some(ticket) => self.mark_running_attempt(ticket, marker),
            // From an heir: the task is ours to see through.
            None if from != self.me => match self.mark_running_task(task, marker) {
                Some((executor, _)) if executor == self.me => return,
                onward => onward.into_iter().collect(),
            },
            None => Vec::new(),
        };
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

    /// Records a saved job's session with the job, for whichever node owns it next.
    pub(super) fn save_marker(&mut self, task: TaskId, marker: Option<SavedMarker>) {
        if self.saved.running_mut(JobId(task)).is_some() {
            self.host.ask_control(JobRequest::Mark(JobId(task), marker.as_ref().map(encode)));
        }
    }

    pub(crate) fn marker_to_save(&mut self, launch: &Launch) -> Option<Bytes> {
        let route = launch.debug.as_ref().and_then(|debug| debug.marking).or(self.route_of(launch.by));
        let route = route.filter(|route| self.subscribe(*route))?;
        self.agent.sessions.get_mut(&route.session)?.submitted.insert(JobId(launch.call.task));
        Some(encode(&(route, false)))
    }

    pub(crate) fn mark_saved_job(&mut self, task: TaskId, saved: Option<Bytes>) {
        let saved = saved.and_then(|bytes| wire::decode_one::<SavedMarker>(&bytes).ok());
        let Some((route, passive)) = saved.filter(|(route, _)| self.subscribe(*route)) else { return };
        let earlier = self.owned[&task].attempt - 1;
        let taken_over = earlier > 0;
        self.mark_task(task, Marker { passive, after_loss: taken_over, ..Marker::new(route) });
        if taken_over {
            let why = "the machine that owned the saved job was lost".into();
            self.ask_to_retry(task, earlier, None, Fate::Ownerless, why);
        }
    }
}
