//! A pause is harmless, a crash is reported, and production is left alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hopstep_protocol::{Failure, JobId, ObjectId, Outcome, PeerId, TaskId};
use hopstep_session::{Error, EventKind, Reply, Request, Stop, Update};

use super::{DEADLINE, Harm, Launch, Oracle, Run, RunId};
use crate::plan::{Audience, Noise, ScriptId};

/// What a session says has reached every tracer by then, however late its messages are.
pub(super) const HEARD_WITHIN: Duration = Duration::from_secs(1);

/// A match of a catch waits this long for its ancestors, at most.
const MATCH_HELD_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Pauses {
    /// Every script that has ever paused or matched a catch, and until when that may have held it.
    pub touched: BTreeMap<ScriptId, Duration>,
    /// When each of those was last in a step.
    pub stepped: BTreeMap<ScriptId, Duration>,
    /// When each script's launches last asked a session whether to run.
    pub asked: BTreeMap<ScriptId, BTreeMap<TaskId, Duration>>,
    /// The sessions that have traced each script.
    pub traced: BTreeSet<(ScriptId, PeerId)>,
    /// The runs that are paused, and when each run last paused.
    paused: BTreeSet<RunId>,
    pub paused_at: BTreeMap<RunId, Duration>,
    /// When each run's latest stop was shown.
    shown_at: BTreeMap<RunId, Duration>,
    /// When the engineer last resumed each run, stepped from it, or had a step come to it.
    moved_by_engineer: BTreeMap<RunId, Duration>,
    /// The pauses that are over.
    spans: Vec<(RunId, Range<Duration>)>,
    /// When a session has heard of a retry.
    retries: Vec<Duration>,
    /// When the channel between each two peers was last lost, under both orders of the two.
    lost_channels: BTreeMap<(PeerId, PeerId), Duration>,
    pub gaps: super::timers::gaps::Gaps,
    pub attached: BTreeMap<JobId, (PeerId, Duration)>,
}

impl Oracle {
    fn audience(&self, run: &Run) -> Audience {
        self.plan.scripts[run.script].audience
    }

    pub fn note_matched(&mut self, script: ScriptId) {
        let held_until = self.pauses.touched.entry(script).or_default();
        *held_until = (self.now + MATCH_HELD_FOR).max(*held_until);
    }

    pub fn note_attach_answer(&mut self, session: PeerId, job: JobId, reply: &Result<Reply, Error>) {
        if reply.is_ok() {
            self.count("attaches");
            self.pauses.attached.insert(job, (session, self.now));
        }
    }

    pub fn note_traced(&mut self, run: RunId, session: Option<PeerId>) {
        self.runs[run].traced = session;
        self.passes.traced.extend(self.runs[run].task.map(|it| it.1).zip(session));
        if self.now > self.runs[run].started {
            self.passes.attached.insert(run, self.now);
        }
        self.pauses.traced.extend(session.map(|it| (self.runs[run].script, it)));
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
        // A saved job's result is no ref that a variable could hold.
        let is_ref = |id: &ObjectId| JobId::with_result(*id).is_none();
        run.refs = refs.iter().copied().filter(is_ref).collect();
        self.pauses.touched.insert(run.script, Duration::MAX);
        self.pauses.paused.insert(id);
        self.pauses.paused_at.insert(id, self.now);
    }

    pub fn note_resumed(&mut self, run: RunId) {
        self.runs[run].seen_by = None;
        let script = self.runs[run].script;
        if self.pauses.paused.remove(&run) {
            self.pauses.spans.push((run, self.pauses.paused_at[&run]..self.now));
            if self.pauses.paused.iter().all(|it| self.runs[*it].script != script) {
                self.pauses.touched.insert(script, self.now);
            }
        }
    }

    pub(super) fn pauses_of(&self, script: ScriptId) -> impl Iterator<Item = Range<Duration>> {
        let open = self.pauses.paused.iter().map(|run| (*run, self.pauses.paused_at[run]..Duration::MAX));
        let all = self.pauses.spans.iter().cloned().chain(open);
        all.filter(move |(run, _)| self.runs[*run].script == script).map(|(_, span)| span)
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
        if let Update::Event(event) = update {
            self.note_fate_of_points(session, event);
        }
        match update {
            Update::Stopped(stop) => {
                self.count("stops shown");
                self.note_shown(session, run_of(stop), stop);
                self.note_stop_shown(run_of(stop), session);
                let is_paused = self.pauses.paused.contains(&run_of(stop));
                let run = &mut self.runs[run_of(stop)];
                run.first_shown = run.first_shown.filter(|it| it.0 == session).or(Some((session, self.now)));
                (run.shown, run.seen_by) =
                    (Some((session, stop.key)), (run.ended.is_none() && is_paused).then_some(session));
                self.pauses.shown_at.insert(run_of(stop), self.now);
                self.check_copies(self.runs[run_of(stop)].script);
            }
            Update::Resumed(stop) => {
                _ = self.runs[run_of(stop)].shown.take_if(|shown| *shown == (session, stop.key))
            }
            Update::StepFailed { step, from, error, .. } => {
                if let (Some(from), Error::MachineLost(_)) = (from, error) {
                    self.note_lost_order(session, *from);
                }
                self.check_step_error(session, *step, *from, error);
            }
            Update::Event(event) => match event.kind {
                EventKind::Retrying if event.detail.contains("ran out of") => {
                    self.check_timed_out_task(event.task)
                }
                EventKind::MachineLost => {
                    self.count("losses reported");
                    let since = self.now.saturating_sub(DEADLINE);
                    let rightly = self.blames_rightly(session, &event.detail, since);
                    let line = event
                        .task
                        .and_then(|task| self.script_of(task))
                        .into_iter()
                        .flat_map(|it| self.line_of(it));
                    if !rightly.unwrap_or_else(|| self.was_harmed(&self.hosts(line).and([session]))) {
                        self.broken("only what was harmed is reported lost", event.detail.clone());
                    }
                }
                EventKind::Adopted => self.count("paused tasks adopted"),
                EventKind::BreakpointsKept => self.pauses.retries.push(self.now),
                // Nobody settles whose a job is once its top task has ended, so two sessions can each have a part.
                EventKind::BreakpointsDropped if event.detail.contains("is being debugged by") => {
                    self.breakpoints.split.extend(event.task)
                }
                EventKind::Relaunched => self.count("launches that waited for a twin"),
                EventKind::Caught => self.count("tasks caught"),
                _ => {}
            },
            _ => {}
        }
    }

    pub fn note_owner(&mut self, job: JobId, node: PeerId) {
        self.script_of(job.0).into_iter().for_each(|script| self.note_host(script, node));
    }

    pub fn note_lost_channel(&mut self, one: PeerId, other: PeerId) {
        self.note_harm(Harm::Link(one, other));
        self.pauses.lost_channels.extend([((one, other), self.now), ((other, one), self.now)]);
    }

    pub(super) fn lost_touch(&self, one: PeerId, other: PeerId) -> Option<Duration> {
        self.pauses.lost_channels.get(&(one, other)).copied()
    }

    /// Whether it is paused before the eyes of a session that its node has not lost touch with.
    pub(super) fn is_in_safe_hands(&self, id: RunId) -> bool {
        let run = &self.runs[id];
        let is_sound = |session| {
            let paused_at = self.pauses.paused_at[&id];
            self.sessions[&session] && self.lost_touch(session, run.peer).is_none_or(|at| at < paused_at)
        };
        run.seen_by.is_some_and(is_sound) && !self.evicted.contains(&run.peer)
    }

    pub(super) fn check_copies(&mut self, script: ScriptId) {
        let copies: Vec<_> =
            self.live.iter().copied().filter(|run| self.runs[*run].script == script).collect();
        let Some(&paused) = copies.iter().find(|run| self.is_in_safe_hands(**run)) else {
            return;
        };
        let is_rival = |run: &&RunId| self.replaces(**run, paused);
        if let Some(&copy) = copies.iter().find(is_rival) {
            let detail = format!("run {copy} repeats {}, {}", self.name(paused), self.describe(paused));
            self.broken("a paused task is never duplicated", detail);
        }
    }

    pub fn note_moved_by_engineer(&mut self, run: RunId) {
        self.pauses.moved_by_engineer.insert(run, self.now);
    }

    /// The run is about to do something. A copy may only at the engineer's own order, or out of the session's reach.
    pub(super) fn check_standstill(&mut self, copy: RunId) {
        let Run { script, peer, .. } = self.runs[copy];
        let is_original = |run: &&RunId| {
            **run != copy
                && self.runs[**run].script == script
                && self.runs[**run].shown.is_some()
                && self.is_in_safe_hands(**run)
        };
        let Some(&paused) = self.pauses.paused.iter().find(is_original) else { return };
        if self.is_in_a_step(copy) {
            self.note_moved_by_engineer(copy);
        }
        if self.pauses.moved_by_engineer.get(&copy).copied() >= self.runs[paused].first_shown.map(|it| it.1) {
            return;
        }
        let way = self.hosts([]).and(self.runs[paused].seen_by).and([peer]);
        let is_out_of_reach = self.evicted.contains(&peer)
            || self.last_harm(&way).is_some_and(|at| self.now < at + HEARD_WITHIN);
        // Production's own job, which may have other arguments, is not halted in the middle.
        let is_productions = !self.share_a_job(copy, paused)
            && self.runs[copy].traced != self.runs[paused].seen_by
            && self
                .line_of(script)
                .map(|it| &self.plan.scripts[it])
                .any(|it| it.is_saved && it.noise != Noise::None);
        if !excuse!(self, "moves of copies", is_out_of_reach || is_productions) {
            let detail = format!(
                "run {copy} moves beside {}, {}, same job {}",
                self.name(paused),
                self.describe(paused),
                self.share_a_job(copy, paused)
            );
            self.broken("a paused task's copy stands still", detail);
        }
    }

    fn share_a_job(&self, one: RunId, other: RunId) -> bool {
        self.runs[one].task.map(|it| it.0) == self.runs[other].task.map(|it| it.0)
    }

    /// The run and those above it, outermost first.
    pub(super) fn line_of_runs(&self, run: RunId) -> Vec<RunId> {
        let mut line: Vec<_> = [run].into_iter().chain(self.ancestry(run).map(|launch| launch.by)).collect();
        line.reverse();
        line
    }

    /// What may make a retry's launch hard to match with this run's.
    fn describe(&self, run: RunId) -> String {
        let line = || self.line_of(self.runs[run].script).map(|script| &self.plan.scripts[script]);
        let noise = line().map(|it| it.noise).find(|noise| *noise != Noise::None).unwrap_or_default();
        let is_keyless = line().any(|it| it.is_keyless && it.is_saved);
        let is_attached = self.ancestry(run).any(|launch| launch.marked_by != self.runs[run].seen_by);
        let is_away = |client| self.last_silent.contains_key(&client);
        let was_away = self.ancestry(run).last().is_some_and(|launch| is_away(self.runs[launch.by].peer));
        format!("noise {noise:?}, keyless {is_keyless}, attached {is_attached}, client away {was_away}")
    }

    /// The fault must have come after the stop was shown, or the task may have failed before it paused.
    pub(super) fn check_failure(&mut self, reader: RunId, object: ObjectId, outcome: &Outcome) {
        let Outcome::Failed(Failure::Crashed, why) = outcome else { return };
        if let Some(task) = self.producer_of(object) {
            self.check_failed_task(self.runs[reader].peer, task, why);
        }
    }

    /// A peer has given the task up, or has heard that another did.
    pub(super) fn check_failed_task(&mut self, peer: PeerId, task: TaskId, why: &str) {
        let is_its_run = |run: &RunId| self.runs[*run].task.is_some_and(|it| it.1 == task);
        let Some(paused) = self.live.iter().copied().find(|it| is_its_run(it) && self.is_in_safe_hands(*it))
        else {
            return;
        };
        let Some((session, shown)) = self.runs[paused].first_shown else { return };
        let line = self.hosts(self.line_of(self.runs[paused].script));
        let is_excused = self.evicted.contains(&peer)
            || line
                .peers()
                .any(|peer| !self.evicted.contains(&peer) && self.lost_touch(session, peer).is_some())
            || self.first_harm(&line).is_some_and(|at| at <= shown);
        if !excuse!(self, "failures of paused tasks", is_excused) {
            self.broken("a paused task is never declared failed", format!("{}: {why}", self.name(paused)));
        }
    }

    /// The launches that led to a run, innermost first.
    pub(super) fn ancestry(&self, run: RunId) -> impl Iterator<Item = &Launch> {
        let launch_of = |run: RunId| self.launches.get(&self.runs[run].task?.1);
        std::iter::successors(launch_of(run), move |launch| launch_of(launch.by))
    }

    /// Every live run of a script that is above a shown stop, and those that have ended and may still own a task.
    pub fn runs_above_stops(&self) -> impl Iterator<Item = &Run> {
        let shown = self.live.iter().filter(|run| self.runs[**run].shown.is_some());
        let above: Vec<_> = shown.flat_map(|run| self.ancestry(*run)).map(|it| &self.runs[it.by]).collect();
        let scripts: BTreeSet<_> = above.iter().map(|run| run.script).collect();
        let may_own = |run: &&Run| run.ended.is_some() && !self.evicted.contains(&run.peer);
        self.live_runs()
            .filter(move |run| scripts.contains(&run.script))
            .chain(above.into_iter().filter(may_own))
    }

    /// Whether the copy must not even have started. Any other is left to `check_standstill`.
    fn replaces(&self, copy: RunId, paused: RunId) -> bool {
        let line = |run| self.line_of_runs(run);
        let is_zombie =
            |run: &RunId| self.evicted.contains(&self.runs[*run].peer) && !line(paused).contains(run);
        // A session that has reported a machine as lost has no stop there.
        let Run { seen_by, shown, peer, .. } = self.runs[paused];
        if shown.is_none() && seen_by.is_some_and(|it| self.lost_touch(it, peer).is_some()) {
            return false;
        }
        let shown = self.runs[paused].first_shown.map_or(self.now, |it| it.1);
        let own: Vec<_> = line(copy).into_iter().filter(|run| !line(paused).contains(run)).collect();
        let Some(&retry) = own.first().filter(|_| !own.iter().any(is_zombie)) else { return false };
        // Another saved job is not the debugger's to end, so a twin in one must only not start during the pause.
        if !self.share_a_job(copy, paused) {
            return line(copy) > line(paused) && self.runs[copy].started > self.pauses.shown_at[&paused];
        }
        let is_launched_after =
            |time| self.ancestry(copy).next().is_some_and(|it| it.at > time + HEARD_WITHIN);
        if line(copy) < line(paused) {
            return is_launched_after(shown.max(self.pauses.paused_at[&paused]));
        }
        self.pauses.retries.iter().any(|at| (shown..self.runs[retry].started).contains(at))
            || is_launched_after(shown)
            || !line(copy).into_iter().any(|run| self.has_failed(run))
    }

    /// It has ended with no result, or its owner has sent a later attempt.
    pub(super) fn has_failed(&self, id: RunId) -> bool {
        let Run { ended, script, task, attempt, .. } = self.runs[id];
        ended.is_some() && self.completions.get(&script).is_none_or(|runs| !runs.contains(&id))
            || self.runs.iter().any(|it| it.task == task && it.attempt > attempt)
    }

    /// The run was interrupted, or its worker was killed.
    pub fn cut_short(&mut self, run: RunId) {
        if self.is_in_safe_hands(run) {
            self.broken("a paused task is never ended", self.name(run));
        }
        self.end_run(run);
    }

    /// The agent is letting a paused thread move.
    pub fn check_fence(&mut self, id: RunId) {
        let run = &self.runs[id];
        let is_retried =
            self.runs[id + 1..].iter().any(|later| later.script == run.script && later.peer != run.peer);
        // Until a session knows of the eviction, it can give its word.
        let has_heard = |session: &PeerId| {
            let link = self.last_harm(&self.hosts([]).and([*session]));
            self.now > self.severed[&run.peer].max(link.unwrap_or_default()) + HEARD_WITHIN
        };
        if self.evicted.contains(&run.peer) && (is_retried || run.traced.as_ref().is_some_and(has_heard)) {
            self.broken("an evicted machine's paused attempt never moves", self.name(id));
        }
    }

    pub(super) fn check_stops(&mut self) {
        for (id, run) in self.runs.iter().enumerate() {
            let silent = self.silent_since.get(&run.peer).zip(run.shown);
            // A machine that only hears nothing can pause a task, and say so, long after it fell silent.
            let paused_at = || self.pauses.paused_at.get(&id).copied().unwrap_or_default();
            // A worker's death is a loss too, of which a cut link may hold up the news.
            let crashed =
                run.ended.filter(|_| run.crashed).zip(run.shown).is_some_and(|(at, (session, _))| {
                    let link = self.last_harm(&self.hosts([]).and([session, run.peer]));
                    self.is_overdue(session, at.max(link.unwrap_or_default()))
                });
            if crashed
                || silent
                    .is_some_and(|(since, (session, _))| self.is_overdue(session, paused_at().max(*since)))
            {
                return self.broken("a lost machine is reported within 5 s", self.name(id));
            }
        }
        self.check_tracing();
    }
}
