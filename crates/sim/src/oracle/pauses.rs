//! A pause is harmless, a crash is reported, and production is left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId};
use hopstep_session::{Error, EventKind, Reply, Request, Stop, Update};

use super::{Launch, Oracle, Run, RunId};
use crate::plan::{Audience, ScriptId};

/// What a session says has reached every tracer by then, however late its messages are.
const HEARD_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pauses {
    /// Every script that has ever paused or matched a catch.
    pub touched: BTreeSet<ScriptId>,
    /// The runs that are paused, and when each run last paused.
    paused: BTreeSet<RunId>,
    paused_at: BTreeMap<RunId, Duration>,
    /// The jobs of which a session was told that another has a part.
    split: BTreeSet<TaskId>,
    /// The jobs that an attach has reached, asked for or not, and when a session has heard of a retry.
    reached: BTreeSet<TaskId>,
    retries: Vec<Duration>,
    /// Runs that came to a breakpoint, and were told to run on unseen.
    let_go: BTreeSet<(RunId, PeerId)>,
    /// The sessions that have reported a peer to have lost touch with them.
    dropped: BTreeSet<PeerId>,
    /// The tasks of which a session has said that they run on, as an ancestor is out of reach.
    given_back: BTreeSet<TaskId>,
    pub completed: BTreeSet<RunId>,
    /// Every node that each saved job has been assigned to.
    owners: BTreeSet<(JobId, PeerId)>,
    /// When the channel between each two peers was last lost, under both orders of the two.
    lost_channels: BTreeMap<(PeerId, PeerId), Duration>,
    attached: BTreeMap<JobId, (PeerId, Duration)>,
}

impl Oracle {
    fn audience(&self, run: &Run) -> Audience {
        self.plan.scripts[run.script].audience
    }

    pub fn note_matched(&mut self, script: ScriptId) {
        self.pauses.touched.insert(script);
    }

    pub fn note_attach_answer(&mut self, session: PeerId, job: JobId, reply: &Result<Reply, Error>) {
        if reply.is_ok() {
            self.count("attaches");
            self.pauses.attached.insert(job, (session, self.now));
        }
    }

    pub fn note_traced(&mut self, run: RunId, session: Option<PeerId>) {
        self.runs[run].traced = session;
        if session.is_some() && self.audience(&self.runs[run]) == Audience::Nobody {
            self.broken("production is never traced", self.name(run));
        }
    }

    /// A task that starts in a debugged process, or is debugged from its start, has no neighbour in production.
    pub(super) fn check_neighbours(&mut self, id: RunId, is_marked: bool) {
        let run = &self.runs[id];
        let is_production = |run: &Run| run.task.is_some() && self.audience(run) == Audience::Nobody;
        let clashes = |it: &Run| is_marked && is_production(it) || is_production(run) && it.shown.is_some();
        if self.live_runs().any(|it| (it.peer, it.worker) == (run.peer, run.worker) && clashes(it)) {
            self.broken("production shares no process with marked work", self.name(id));
        }
    }

    pub fn note_paused(&mut self, id: RunId, refs: &[ObjectId]) {
        let run = &mut self.runs[id];
        run.refs = refs.to_vec();
        self.pauses.touched.insert(run.script);
        self.pauses.paused.insert(id);
        self.pauses.paused_at.insert(id, self.now);
    }

    pub fn note_resumed(&mut self, run: RunId) {
        self.runs[run].seen_by = None;
        self.pauses.paused.remove(&run);
    }

    pub fn note_request(&mut self, session: PeerId, request: &Request) {
        self.last_request = self.now;
        self.note_order(session, request);
        for run in self.runs.iter_mut().filter(|run| run.seen_by == Some(session)) {
            match request {
                Request::Resume(key) if run.shown != Some((session, *key)) => {}
                Request::Resume(_) | Request::ResumeAll | Request::CancelStep(_) => run.seen_by = None,
                _ => {}
            }
        }
    }

    pub fn note_update(&mut self, session: PeerId, update: &Update) {
        let run_of = |stop: &Stop| stop.args.parse::<RunId>().expect("the tracer's model names the run");
        match update {
            Update::Stopped(stop) => {
                self.count("stops shown");
                self.note_shown(session, run_of(stop), stop);
                let is_paused = self.pauses.paused.contains(&run_of(stop));
                let run = &mut self.runs[run_of(stop)];
                run.first_shown = run.first_shown.filter(|it| it.0 == session).or(Some((session, self.now)));
                (run.shown, run.seen_by) =
                    (Some((session, stop.key)), (run.ended.is_none() && is_paused).then_some(session));
                self.check_copies(self.runs[run_of(stop)].script);
            }
            Update::Resumed(stop) => {
                _ = self.runs[run_of(stop)].shown.take_if(|shown| *shown == (session, stop.key))
            }
            Update::StepFailed { step, from, error, .. } => {
                if let (Some(from), Error::MachineLost(_)) = (from, error) {
                    self.note_lost_order(session, *from);
                }
                self.check_step_error(*step, error);
            }
            Update::Event(event) => match event.kind {
                EventKind::Retrying if event.detail.contains("ran out of") => {
                    self.check_timed_out_task(event.task)
                }
                EventKind::MachineLost if !self.has_had_faults() => {
                    self.broken("no loss is reported without a fault", event.detail.clone());
                }
                EventKind::MachineLost => self.count("losses reported"),
                EventKind::Adopted => self.count("paused tasks adopted"),
                EventKind::BreakpointsKept => self.pauses.retries.push(self.now),
                EventKind::Attached => self.pauses.reached.extend(event.task),
                // Nobody settles whose a job is once its top task has ended, so two sessions can each have a part.
                EventKind::BreakpointsDropped if event.detail.contains("is being debugged by") => {
                    self.pauses.split.extend(event.task)
                }
                EventKind::BreakpointsDropped if event.detail.contains("lost touch with the session") => {
                    self.pauses.dropped.insert(session);
                }
                EventKind::BreakpointsDropped if event.detail.ends_with("so it runs on") => {
                    self.pauses.given_back.extend(event.task)
                }
                EventKind::Caught => self.count("tasks caught"),
                _ => {}
            },
            _ => {}
        }
    }

    pub fn note_let_go(&mut self, session: PeerId, run: RunId) {
        self.count("stops let go in replaced work");
        self.pauses.let_go.insert((run, session));
    }

    /// A run counts for certain if each above it got the next one's result, and they are the only runs to end.
    pub(super) fn check_passed_stops(&mut self) {
        let is_the_only_one = |id: RunId| {
            let alike = |other: &&RunId| self.runs[**other].script == self.runs[id].script;
            self.pauses.completed.iter().filter(alike).eq([&id])
        };
        let is_got =
            |it: &Launch| is_the_only_one(it.by) && self.plan.gets(self.runs[it.by].script, it.script);
        // An ancestor whose node has lost the session runs on undebugged, which has to be reported.
        let was_dropped = |run, session| {
            let mut nodes = self.ancestry(run).map(|launch| self.runs[launch.by].peer);
            self.pauses.dropped.contains(&session) && nodes.any(|it| self.lost_touch(session, it).is_some())
        };
        let has_counted = |&&(run, session): &&(RunId, PeerId)| {
            let is_named = |task| self.pauses.split.contains(&task) || self.pauses.given_back.contains(&task);
            let is_reported = self.runs[run].task.is_some_and(|(_, task)| is_named(task));
            !is_reported
                && is_the_only_one(run)
                && self.ancestry(run).all(is_got)
                && !was_dropped(run, session)
        };
        if let Some(&(run, _)) = self.pauses.let_go.iter().find(has_counted) {
            self.broken("no breakpoint is passed in work that counts", self.name(run));
        }
    }

    pub fn note_owner(&mut self, job: JobId, node: PeerId) {
        self.pauses.owners.insert((job, node));
    }

    pub fn note_lost_channel(&mut self, one: PeerId, other: PeerId) {
        self.pauses.lost_channels.extend([((one, other), self.now), ((other, one), self.now)]);
    }

    pub(super) fn lost_touch(&self, one: PeerId, other: PeerId) -> Option<Duration> {
        self.pauses.lost_channels.get(&(one, other)).copied()
    }

    /// Whether it is paused before the eyes of a session that its node has not lost touch with.
    fn is_in_safe_hands(&self, run: &Run) -> bool {
        let is_sound = |session| {
            self.sessions[&session] && self.lost_touch(session, run.peer).is_none_or(|at| at < run.started.at)
        };
        run.seen_by.is_some_and(is_sound)
            && (run.shown.is_some() || !self.severed.contains_key(&run.peer))
            && !self.evicted.contains(&run.peer)
    }

    pub(super) fn check_copies(&mut self, script: ScriptId) {
        let copies: Vec<_> =
            self.live.iter().copied().filter(|run| self.runs[*run].script == script).collect();
        let Some(&paused) = copies.iter().find(|run| self.is_in_safe_hands(&self.runs[**run])) else {
            return;
        };
        let is_rival = |run: &&RunId| self.replaces(**run, paused);
        if let Some(&copy) = copies.iter().find(is_rival).filter(|_| self.has_a_known_place(paused)) {
            self.broken(
                "a paused task is never duplicated",
                format!("run {copy} repeats {}", self.name(paused)),
            );
        }
    }

    /// The launches that led to a run, innermost first.
    pub(super) fn ancestry(&self, run: RunId) -> impl Iterator<Item = &Launch> {
        let launch_of = |run: RunId| self.launches.get(&self.runs[run].task?.1);
        std::iter::successors(launch_of(run), move |launch| launch_of(launch.by))
    }

    /// Every live run of a script that is above a shown stop.
    pub fn runs_above_stops(&self) -> impl Iterator<Item = &Run> {
        let shown = self.live.iter().filter(|run| self.runs[**run].shown.is_some());
        let above: BTreeSet<_> =
            shown.flat_map(|run| self.ancestry(*run)).map(|launch| self.runs[launch.by].script).collect();
        self.live_runs().filter(move |run| above.contains(&run.script))
    }

    /// An attach knows nothing of ancestors that have ended, or of how tasks came by their refs.
    fn has_a_known_place(&self, run: RunId) -> bool {
        let is_from_the_start = self.ancestry(run).all(|launch| launch.marked_by == self.runs[run].seen_by);
        let started = self.runs[run].started.at;
        let attached = self.runs[run].task.and_then(|(job, _)| self.pauses.attached.get(&job));
        let attached = attached.filter(|(session, _)| Some(*session) == self.runs[run].seen_by);
        let since = attached.map_or(self.now, |(_, at)| started.max(*at));
        is_from_the_start
            || self.runs[run].task.is_some_and(|(job, _)| self.pauses.reached.contains(&job.0))
                && self.is_reachable(run, since)
                && self.ancestry(run).all(|it| self.plan.scripts[it.script].ref_arguments == 0)
    }

    fn is_reachable(&self, run: RunId, at: Duration) -> bool {
        self.ancestry(run).all(|launch| self.runs[launch.by].ended.is_none_or(|ended| ended > at))
    }

    /// What is left of an older attempt, or runs on a machine that has been cut off, replaces nothing.
    fn replaces(&self, copy: RunId, paused: RunId) -> bool {
        let line = |run| {
            let mut line: Vec<_> =
                [run].into_iter().chain(self.ancestry(run).map(|launch| launch.by)).collect();
            line.reverse();
            line
        };
        let is_zombie =
            |run: &RunId| self.evicted.contains(&self.runs[*run].peer) && !line(paused).contains(run);
        // A peer that has given up on the session runs its work as if undebugged, retries and all.
        let Run { task, seen_by, .. } = self.runs[paused];
        let owners = self.pauses.owners.iter().filter(|(job, _)| task.is_some_and(|it| it.0 == *job));
        let mut peers = [copy, paused]
            .into_iter()
            .flat_map(line)
            .map(|run| self.runs[run].peer)
            .chain(owners.map(|it| it.1));
        if peers.any(|peer| seen_by.is_some_and(|session| self.lost_touch(session, peer).is_some())) {
            return false;
        }
        // A retry that was under way before the pause has its copies with no debugger too, until it hears of it.
        let shown = self.runs[paused].first_shown.map_or(self.now, |it| it.1);
        let retry = line(copy).into_iter().find(|run| !line(paused).contains(run)).unwrap_or(copy);
        let is_informed =
            self.pauses.retries.iter().any(|at| (shown..self.runs[retry].started.at).contains(at))
                || self.ancestry(copy).next().is_some_and(|launch| launch.at > shown + HEARD_WITHIN);
        is_informed && line(copy) > line(paused) && !line(copy).iter().any(is_zombie)
    }

    /// The run was interrupted, or its worker was killed.
    pub fn cut_short(&mut self, run: RunId) {
        if self.is_in_safe_hands(&self.runs[run]) {
            self.broken("a paused task is never ended", self.name(run));
        }
        self.end_run(run);
    }

    /// The agent is letting a paused thread move.
    pub fn check_fence(&mut self, id: RunId) {
        let run = &self.runs[id];
        let is_retried =
            self.runs[id + 1..].iter().any(|later| later.task == run.task && later.peer != run.peer);
        if self.evicted.contains(&run.peer) && is_retried {
            self.broken("an evicted machine's paused attempt never moves", self.name(id));
        }
    }

    pub(super) fn check_stops(&mut self) {
        for (id, run) in self.runs.iter().enumerate() {
            let silent = self.silent_since.get(&run.peer).zip(run.shown);
            // A machine that only hears nothing can pause a task, and say so, long after it fell silent.
            let paused_at = || self.pauses.paused_at.get(&id).copied().unwrap_or_default();
            if silent.is_some_and(|(since, (session, _))| self.is_overdue(session, paused_at().max(*since))) {
                return self.broken("a lost machine is reported within 5 s", self.name(id));
            }
        }
        let is_missed = |run: &RunId| self.runs[*run].traced.is_none() && self.is_marked(*run);
        if let Some(run) = self.live.iter().copied().find(is_missed) {
            self.broken("all of a debugged job is traced", self.name(run));
        }
    }

    fn is_marked(&self, id: RunId) -> bool {
        let run = &self.runs[id];
        let Some((job, _)) = run.task else { return false };
        let (session, since) = match (self.audience(run), self.pauses.attached.get(&job)) {
            (Audience::Marked(index), _) => (self.sessions.keys().nth(index).copied(), Duration::ZERO),
            (_, Some((session, at))) if !self.pauses.split.contains(&job.0) => (Some(*session), *at),
            _ => return false,
        };
        // An attach does not reach what a fault has cut off from the job.
        let is_whole = since.is_zero() || !self.has_had_faults();
        let is_sound = |session| self.sessions[&session] && !self.severed.contains_key(&session);
        is_whole
            && session.is_some_and(is_sound)
            && !self.severed.contains_key(&run.peer)
            && self.now > since.max(run.started.at) + HEARD_WITHIN
    }
}
