//! Whose a job is. Its owner reserves it for one session before an attach marks it, and records that with a saved job.

use bytes::Bytes;
use hopstep_protocol::debug::{Fate, LaunchNotice, Marker, Notice, Refusal, SessionRoute};
use hopstep_protocol::worker::Launch;
use hopstep_protocol::{JobId, PeerId, TaskId, wire};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::saved;
use hopstep_runtime::view::survey::permits;

use crate::adoption::{launches, retries, twin_jobs};
use crate::runtime::Host;
use crate::send::notify;
use crate::state::route_of;
use crate::{attach, marking, subscriptions};

/// What is saved with a job: its session, and whether the marker is passive.
pub type SavedMarker = (SessionRoute, bool);

/// It holds the marker that the job's top-level task is to get.
fn encode((route, passive): SavedMarker, top: Option<&Marker>) -> Bytes {
    let (is_own, sponsor) = top.map(|it| (it.is_own, it.sponsor)).unwrap_or_default();
    wire::encode_one(&Marker { passive, is_own, sponsor, ..Marker::new(route) }).into()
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

pub(crate) fn attach(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId, passive: bool) {
    rt.agent.reservations.retain(|it| rt.agent.sessions.contains_key(&it.route.session));
    let tops = attach::tops_of(rt, job);
    if let Some(refusal) = refuse_attach(rt, session, job, &tops) {
        return notify(rt, session, Notice::AttachRefused(job, refusal));
    }
    let reservation = Reservation { job, route: subscriptions::welcome(rt, session), passive };
    if rt.saved.running(job).is_none() {
        return begin_attach(rt, reservation);
    }
    // Until the marker is saved, the job's next owner would run it unmarked, and so run a paused task again.
    let is_whole = tops.iter().filter_map(|task| rt.owner[task].debug.marker()).any(|it| !it.passive)
        || rt.agent.reservations.on(job).any(|it| !it.passive)
        || tops.is_empty() && saved_session(rt, job) == Some((session, false));
    save_marker(rt, job.0, Some((reservation.route, passive && !is_whole)));
    rt.agent.reservations.unsaved.push(reservation);
}

pub(crate) fn begin_saved_attaches(rt: &mut Runtime<impl Host>, job: JobId) {
    let saved: Vec<_> = rt.agent.reservations.unsaved.extract_if(.., |it| it.job == job).collect();
    saved.into_iter().for_each(|reservation| begin_attach(rt, reservation));
}

fn begin_attach(rt: &mut Runtime<impl Host>, reservation @ Reservation { job, route, passive }: Reservation) {
    if !subscriptions::subscribe(rt, route) {
        save_marker(rt, job.0, None);
    } else if passive {
        attach::mark_job(rt, job, route, passive);
    } else {
        rt.agent.reservations.unconfirmed.push(reservation);
        notify(rt, route.session, Notice::Reserved(job));
    }
}

pub(crate) fn confirm_attach(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId, is_wanted: bool) {
    let own = rt.agent.reservations.on(job).filter(|it| it.route.session == session && !it.passive);
    let Some(route) = own.last().map(|it| it.route) else { return };
    rt.agent.reservations.remove(session, job, false);
    if is_wanted && subscriptions::subscribe(rt, route) {
        return attach::mark_job(rt, job, route, false);
    }
    let tops = attach::tops_of(rt, job);
    let marked = tops.iter().find_map(|task| rt.owner[task].debug.marker()).map(|it| (it.route, it.passive));
    let coming = rt.agent.reservations.on(job).next().map(|it| (it.route, it.passive));
    save_marker(rt, job.0, marked.or(coming));
}

fn refuse_attach(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    job: JobId,
    tops: &[TaskId],
) -> Option<Refusal> {
    let user = match rt.saved.running(job) {
        Some(running) => running.user.clone(),
        None if job.client() == Some(rt.me) => rt.user.clone(),
        None => return Some(Refusal::Finished),
    };
    if !rt.host.identity(session).is_some_and(|asker| permits(&asker, &user)) {
        return Some(Refusal::Forbidden { user });
    }
    // Its result can wait for another job's ref, while tasks that it has left run on.
    let is_unfinished = rt.saved.running(job).is_some_and(|it| !it.has_result());
    let saved = saved_session(rt, job).map(|it| it.0).filter(|_| tops.is_empty());
    match rt.agent.reservations.on(job).map(|it| it.route.session).chain(saved).find(|it| *it != session) {
        _ if tops.is_empty() && !is_unfinished => Some(Refusal::Finished),
        Some(other) => Some(taken_by(rt, other)),
        None => taken_by_another(rt, session, tops),
    }
}

pub(crate) fn taken_by_another(
    rt: &Runtime<impl Host>,
    session: PeerId,
    tasks: &[TaskId],
) -> Option<Refusal> {
    let mut sessions = tasks.iter().filter_map(|task| rt.owner[task].debug.session());
    sessions.find(|other| *other != session).map(|other| taken_by(rt, other))
}

pub(crate) fn taken_by(rt: &Runtime<impl Host>, other: PeerId) -> Refusal {
    let user = rt.host.identity(other).map_or_else(|| rt.user.clone(), |holder| holder.user);
    Refusal::Taken { session: other, user }
}

/// The live session that is recorded with a saved job, and whether its marker is passive.
pub(crate) fn saved_session(rt: &Runtime<impl Host>, job: JobId) -> Option<(PeerId, bool)> {
    let (SessionRoute { session, .. }, passive) = rt.saved.running(job)?.debug.marker?;
    rt.agent.sessions.contains_key(&session).then_some((session, passive))
}

/// Records a saved job's session with the job, for whichever node owns it next.
pub(crate) fn save_marker(rt: &mut Runtime<impl Host>, task: TaskId, marker: Option<SavedMarker>) {
    if let Some(record) = rt.saved.debug_mut(JobId(task)) {
        record.marker = marker;
        let top = rt.owner.get(&task).and_then(|top| top.debug.marker());
        let encoded = marker.map(|it| encode(it, top));
        saved::save_marker(rt, JobId(task), encoded);
    }
}

/// Whatever keeps the job for the session, apart from its tasks' markers.
pub(crate) fn give_up_job(rt: &mut Runtime<impl Host>, session: PeerId, job: JobId) {
    rt.agent.reservations.retain(|it| (it.route.session, it.job) != (session, job));
    if saved_session(rt, job).is_some_and(|(its, _)| its == session) {
        save_marker(rt, job.0, None);
    }
}

pub(crate) fn marker_to_save(rt: &mut Runtime<impl Host>, launch: &Launch) -> Option<Bytes> {
    twin_jobs::note_submit(rt, &launch.call);
    let route = launch.debug.as_ref().and_then(|debug| debug.marking).or(route_of(rt, launch.by));
    let route = route.filter(|route| subscriptions::subscribe(rt, *route))?;
    rt.agent.sessions.get_mut(&route.session)?.submitted.insert(JobId(launch.call.task));
    Some(wire::encode_one(&marking::submitted_marker(rt, launch, route)).into())
}

pub(crate) fn mark_saved_job(rt: &mut Runtime<impl Host>, task: TaskId, saved: Option<Bytes>) {
    let saved = saved.and_then(|bytes| wire::decode_one::<Marker>(&bytes).ok());
    let Some(marker) = saved.filter(|marker| subscriptions::subscribe(rt, marker.route)) else { return };
    rt.saved
        .debug_mut(JobId(task))
        .into_iter()
        .for_each(|it| it.marker = Some((marker.route, marker.passive)));
    let earlier = rt.owner[&task].attempt - 1;
    if earlier == 0 {
        launches::tell_launch(rt, marker.route.session, LaunchNotice::NewJob(JobId(task)));
    }
    marking::set_marker(rt, task, marker);
    if earlier > 0 {
        let why = "the machine that owned the saved job was lost".into();
        retries::ask_to_retry(rt, task, earlier, None, Fate::Ownerless, why);
    }
}
