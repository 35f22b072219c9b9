//! Whose a job is. Its owner reserves it for one session before an attach marks it, and records that with a saved job.

use bytes::Bytes;
use hopstep_protocol::debug::{Fate, Marker, Notice, Refusal, SessionRoute};
use hopstep_protocol::saved::JobRequest;
use hopstep_protocol::worker::Launch;
use hopstep_protocol::{JobId, PeerId, TaskId, wire};

use crate::survey::permits;
use crate::{Host, Runtime};

/// What is saved with a job: its session, and whether the marker is passive.
pub type SavedMarker = (SessionRoute, bool);

/// It holds the marker that the job's top-level task is to get.
fn encode(&(route, passive): &SavedMarker) -> Bytes {
    wire::encode_one(&Marker { passive, ..Marker::new(route) }).into()
}

#[derive(Clone, Copy)]
struct Reservation {
    job: JobId,
    route: SessionRoute,
    passive: bool,
}

#[derive(Default)]
pub struct Reservations {
    /// They wait for the control group to save their marker.
    unsaved: Vec<Reservation>,
    /// They wait for the session, which may have given up meanwhile. Debugging a task cannot be undone.
    unconfirmed: Vec<Reservation>,
}

impl Reservations {
    fn on(&self, job: JobId) -> impl Iterator<Item = &Reservation> {
        self.unconfirmed.iter().chain(&self.unsaved).filter(move |it| it.job == job)
    }

    pub fn has(&self, job: JobId) -> bool {
        self.on(job).next().is_some()
    }

    pub fn has_any_of(&self, session: PeerId) -> bool {
        self.unconfirmed.iter().chain(&self.unsaved).any(|it| it.route.session == session)
    }

    /// Says whether there was one.
    pub fn remove(&mut self, session: PeerId, job: JobId, passive: bool) -> bool {
        let count = self.on(job).count();
        self.retain(|it| (it.route.session, it.job, it.passive) != (session, job, passive));
        self.on(job).count() < count
    }

    fn retain(&mut self, test: impl Fn(&Reservation) -> bool) {
        self.unsaved.retain(&test);
        self.unconfirmed.retain(&test);
    }
}

impl<H: Host> Runtime<H> {
    pub(super) fn attach(&mut self, session: PeerId, job: JobId, passive: bool) {
        self.agent.reservations.retain(|it| self.agent.sessions.contains_key(&it.route.session));
        let tops = self.tops_of(job);
        if let Some(refusal) = self.refuse_attach(session, job, &tops) {
            return self.notify(session, Notice::AttachRefused(job, refusal));
        }
        let reservation = Reservation { job, route: self.welcome(session), passive };
        if self.saved.running_mut(job).is_none() {
            return self.begin_attach(reservation);
        }
        // Until the marker is saved, the job's next owner would run it unmarked, and so run a paused task again.
        let is_whole = tops.iter().filter_map(|task| self.owned[task].debug.marker()).any(|it| !it.passive)
            || self.agent.reservations.on(job).any(|it| !it.passive);
        self.save_marker(job.0, Some((reservation.route, passive && !is_whole)));
        self.agent.reservations.unsaved.push(reservation);
    }

    pub(super) fn begin_saved_attaches(&mut self, job: JobId) {
        let saved: Vec<_> = self.agent.reservations.unsaved.extract_if(.., |it| it.job == job).collect();
        saved.into_iter().for_each(|reservation| self.begin_attach(reservation));
    }

    fn begin_attach(&mut self, reservation @ Reservation { job, route, passive }: Reservation) {
        if !self.subscribe(route) {
            self.save_marker(job.0, None);
        } else if passive {
            self.mark_job(job, route, passive);
        } else {
            self.agent.reservations.unconfirmed.push(reservation);
            self.notify(route.session, Notice::Reserved(job));
        }
    }

    pub(super) fn confirm_attach(&mut self, session: PeerId, job: JobId, is_wanted: bool) {
        let own = self.agent.reservations.on(job).filter(|it| it.route.session == session && !it.passive);
        let Some(route) = own.last().map(|it| it.route) else { return };
        self.agent.reservations.remove(session, job, false);
        if is_wanted && self.subscribe(route) {
            return self.mark_job(job, route, false);
        }
        let tops = self.tops_of(job);
        let marked =
            tops.iter().find_map(|task| self.owned[task].debug.marker()).map(|it| (it.route, it.passive));
        let coming = self.agent.reservations.on(job).next().map(|it| (it.route, it.passive));
        self.save_marker(job.0, marked.or(coming));
    }

    fn refuse_attach(&mut self, session: PeerId, job: JobId, tops: &[TaskId]) -> Option<Refusal> {
        let user = match self.saved.running_mut(job) {
            Some(running) => running.user.clone(),
            None if job.client() == Some(self.me) => self.user.clone(),
            None => return Some(Refusal::Finished),
        };
        if !self.host.identity(session).is_some_and(|asker| permits(&asker, &user)) {
            return Some(Refusal::Forbidden { user });
        }
        match self.agent.reservations.on(job).find(|it| it.route.session != session) {
            _ if tops.is_empty() => Some(Refusal::Finished),
            Some(other) => Some(self.taken_by(other.route.session)),
            None => self.taken_by_another(session, tops),
        }
    }

    pub(super) fn taken_by_another(&self, session: PeerId, tasks: &[TaskId]) -> Option<Refusal> {
        let mut sessions = tasks.iter().filter_map(|task| self.owned[task].debug.session());
        sessions.find(|other| *other != session).map(|other| self.taken_by(other))
    }

    pub(super) fn taken_by(&self, other: PeerId) -> Refusal {
        let user = self.host.identity(other).map_or_else(|| self.user.clone(), |holder| holder.user);
        Refusal::Taken { session: other, user }
    }

    /// Records a saved job's session with the job, for whichever node owns it next.
    pub(super) fn save_marker(&mut self, task: TaskId, marker: Option<SavedMarker>) {
        if self.saved.running_mut(JobId(task)).is_some() {
            self.host.ask_control(JobRequest::Mark(JobId(task), marker.as_ref().map(encode)));
        }
    }

    pub(crate) fn marker_to_save(&mut self, launch: &Launch) -> Option<Bytes> {
        self.note_submit(&launch.call);
        let route = launch.debug.as_ref().and_then(|debug| debug.marking).or(self.route_of(launch.by));
        let route = route.filter(|route| self.subscribe(*route))?;
        self.agent.sessions.get_mut(&route.session)?.submitted.insert(JobId(launch.call.task));
        Some(wire::encode_one(&self.submitted_marker(launch, route)).into())
    }

    pub(crate) fn mark_saved_job(&mut self, task: TaskId, saved: Option<Bytes>) {
        let saved = saved.and_then(|bytes| wire::decode_one::<Marker>(&bytes).ok());
        let Some(marker) = saved.filter(|marker| self.subscribe(marker.route)) else { return };
        let earlier = self.owned[&task].attempt - 1;
        self.set_marker(task, marker);
        if earlier > 0 {
            let why = "the machine that owned the saved job was lost".into();
            self.ask_to_retry(task, earlier, None, Fate::Ownerless, why);
        }
    }
}
