//! Breakpoints: edits, which reach every subscriber, and hits, which are counted here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopstep_protocol::debug::{
    Breakpoint, Breakpoints, Command, Config, Location, Remark, StepId, Variable, Who,
};
use hopstep_protocol::timing::ACK_WITHIN;
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket};

use crate::engine::peer_waits::Expect;
use crate::engine::{Engine, check_length};
use crate::limits::{MAX_BREAKPOINTS, MAX_PAUSED};
use crate::{CallId, Doubts, Error, EventKind, Point, PointSpec, Reply, Result, Stop, Update};

const REASONS_REMEMBERED: usize = 8;

#[derive(Default)]
pub(crate) struct Points {
    all: BTreeMap<u32, Point>,
    last_id: u32,
    on_raise: bool,
    /// The jobs that stop where they raise even so. Tracers know no jobs, so they stop in any.
    replays: BTreeSet<JobId>,
    version: u64,
    /// The last error of each condition, so that a thousand hits report it once.
    errors: BTreeMap<u32, String>,
    /// Those that have been reported as forking.
    slow: BTreeSet<u32>,
    /// The last breakpoint that there was when each of the latest reasons not to stop was reported.
    told: VecDeque<(u32, String)>,
    /// What the tasks returned that the latest steps ran off the end of.
    returned: VecDeque<(StepId, Variable)>,
}

impl Points {
    pub fn next_id(&mut self) -> u32 {
        self.last_id += 1;
        self.last_id
    }

    /// Counts a hit of each of these breakpoints, and gives those for which it counts.
    pub fn hit(&mut self, ids: &[u32]) -> Vec<u32> {
        let mut counts = |id: &u32| {
            self.all.get_mut(id).filter(|point| point.spec.enabled).is_some_and(|point| {
                point.hit_count += 1;
                point.spec.hits.includes(point.hit_count)
            })
        };
        ids.iter().copied().filter(&mut counts).collect()
    }

    pub fn returned_in(&self, step: StepId) -> Option<&Variable> {
        self.returned.iter().find(|(its, _)| *its == step).map(|(_, value)| value)
    }

    pub fn pass(&mut self, ids: &[u32]) {
        for id in ids {
            self.all.entry(*id).and_modify(|point| point.passed += 1);
        }
    }
}

impl Engine {
    pub fn points(&self) -> Vec<Point> {
        self.points.all.values().cloned().collect()
    }

    pub(crate) fn set_point(
        &mut self,
        call: CallId,
        id: Option<u32>,
        mut spec: PointSpec,
        doubts: Doubts,
    ) -> Result<()> {
        let unmatched = doubts.place.is_some();
        let (Location::Line { file: place, .. } | Location::Function(place)) = &spec.location;
        spec.condition.iter().chain(&spec.log).chain([place]).try_for_each(|text| check_length(text))?;
        let mut point = match id {
            Some(id) => self.points.all.get(&id).cloned().ok_or_else(|| no_such_point(id))?,
            None if self.points.all.len() >= MAX_BREAKPOINTS => {
                return Err(Error::Invalid(format!("a session has at most {MAX_BREAKPOINTS} breakpoints")));
            }
            None => {
                let (id, spec) = (self.points.next_id(), spec.clone());
                Point { id, spec, bound: None, shift: 0, unmatched, lacking: None, hit_count: 0, passed: 0 }
            }
        };
        let is_new_place = id.is_none() || point.spec.location != spec.location;
        if is_new_place {
            (point.bound, point.shift, point.unmatched, point.lacking) = (None, 0, unmatched, None);
        } else {
            spec.anchor = point.spec.anchor.take();
        }
        point.spec = spec;
        self.points.errors.remove(&point.id);
        self.points.slow.remove(&point.id);
        self.points.all.insert(point.id, point.clone());
        self.push_edit(point.spec.enabled.then(|| format!("breakpoint {}", point.id)), move |engine| {
            let point = engine.points.all.get(&point.id).cloned().unwrap_or(point);
            if let Some(why) = doubts.place.filter(|_| is_new_place && point.unmatched) {
                let detail = format!(
                    "breakpoint {} at {} {why}; it stays set, in case the cluster's code has it",
                    point.id,
                    point.location()
                );
                engine.event(EventKind::BreakpointUnmatched, None, None, detail);
            }
            if let Some(error) = doubts.condition {
                engine.on_bad_condition(point.id, error, None, None);
            }
            engine.reply(call, Ok(Reply::Point(point)));
        });
        Ok(())
    }

    /// Removing one that has already gone, such as a temporary one, is no error.
    pub(crate) fn remove_point(&mut self, call: CallId, id: u32) -> Result<()> {
        if !(1..=self.points.last_id).contains(&id) {
            return Err(no_such_point(id));
        }
        self.points.all.remove(&id);
        self.points.errors.remove(&id);
        self.points.slow.remove(&id);
        self.push_config(move |engine| engine.reply(call, Ok(Reply::Done)));
        Ok(())
    }

    pub(crate) fn remove_temporary(&mut self, ids: &[u32]) {
        let before = self.points.all.len();
        self.points.all.retain(|id, point| !(point.spec.temporary && ids.contains(id)));
        if self.points.all.len() < before {
            self.push_config(|_| {});
        }
    }

    pub(crate) fn stop_on_raise(&mut self, call: CallId, on: bool) {
        self.points.on_raise = on;
        self.push_edit(on.then(|| "the stop on exceptions".into()), move |engine| {
            engine.reply(call, Ok(Reply::Done))
        });
    }

    pub(crate) fn expect_replay(&mut self, call: CallId, job: JobId, of: TaskId) {
        self.points.replays.insert(job);
        self.record(format!("replays task {of} as job {job}"));
        let detail = format!(
            "task {of} runs again as job {job}. Its outside effects happen again; the original's result does not change"
        );
        self.event(EventKind::Replaying, Some(job.0), None, detail);
        self.push_config(move |engine| engine.reply(call, Ok(Reply::Done)));
    }

    pub(crate) fn stop_where_it_raises(&mut self, job: JobId) {
        self.points.replays.insert(job);
        self.push_config(|_| {});
    }

    /// A task may have stopped at its exception only because another job is a replay, or its node missed an edit.
    pub(crate) fn wants_exception(&self, stop: &Stop) -> bool {
        self.points.on_raise || self.points.replays.contains(&stop.job) || stop.at().ticket == Ticket::CLIENT
    }

    pub(crate) fn on_subscribe(&mut self, from: PeerId) {
        self.ask_shortcut(from);
        if !self.peers.is_evicted(from) {
            self.peers.subscribers.insert(from);
            self.peers.resting.remove(&from);
            self.command(from, Command::Configure(self.config()));
        }
    }

    pub(crate) fn on_resting(&mut self, from: PeerId) {
        self.peers.resting.insert(from);
        self.retries.note_change();
        self.command(from, Command::Rest);
    }

    /// Sends a new version to every subscriber with work, and calls `then` once those that answer have it.
    pub(crate) fn push_config(&mut self, then: impl FnOnce(&mut Self) + Send + 'static) {
        self.push_config_within(ACK_WITHIN, then);
    }

    pub(crate) fn push_config_within(
        &mut self,
        within: Duration,
        then: impl FnOnce(&mut Self) + Send + 'static,
    ) {
        let subscribers = self.send_config();
        self.gather(subscribers, Expect::Configured(self.points.version), within, |engine, _| then(engine));
    }

    /// As `push_config`. New tasks wait for the edit, but running ones cannot, so it says where they may pass `added`.
    /// Nothing is said of what was taken away, as a stop for that is let go here.
    fn push_edit(&mut self, added: Option<String>, then: impl FnOnce(&mut Self) + Send + 'static) {
        let mut behind = self.send_config();
        let expect = Expect::Configured(self.points.version);
        self.gather(behind.clone(), expect, ACK_WITHIN, move |engine, gathered| {
            gathered.answers.iter().for_each(|(peer, _)| _ = behind.remove(peer));
            let behind: Vec<_> = behind.intersection(&engine.peers.subscribers).copied().collect();
            if let (Some(added), [first, others @ ..]) = (added, &behind[..]) {
                let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
                let detail = format!(
                    "{added} has not reached {}{more}: until it does, tasks that are already running there may pass it, as may their children",
                    engine.peers.title(*first)
                );
                engine.event(EventKind::BreakpointsDropped, None, Some(engine.peers.name(*first)), detail);
            }
            then(engine);
        });
    }

    /// Gives the peers that it went to.
    pub(crate) fn send_config(&mut self) -> BTreeSet<PeerId> {
        self.points.version += 1;
        let (config, subscribers) = (self.config(), &self.peers.subscribers - &self.peers.resting);
        for &peer in &subscribers {
            self.command(peer, Command::Configure(config.clone()));
        }
        subscribers
    }

    pub(crate) fn config_version(&self) -> u64 {
        self.points.version
    }

    fn config(&self) -> Config {
        let points = self.points.all.values().filter(|point| point.spec.enabled).map(|point| Breakpoint {
            id: point.id,
            location: point.spec.location.clone(),
            anchor: point.spec.anchor.as_deref().cloned(),
            condition: point.spec.condition.clone(),
            log: point.spec.log.clone(),
        });
        Config {
            version: self.points.version,
            breakpoints: Breakpoints {
                points: points.collect(),
                on_raise: self.points.on_raise || !self.points.replays.is_empty(),
            },
            replaying: self.retries.launches.replaying.clone(),
            guarded: self.retries.launches.guarded.clone(),
            above_stops: self.retries.above_stops.clone(),
            sole: self.retries.copies.sole.clone(),
            holds: self.limits.holds(),
        }
    }

    pub(crate) fn on_remark(&mut self, who: &Who, remark: Remark) {
        let (task, node) = (Some(who.task), Some(who.node.clone()));
        match remark {
            Remark::Logged { point, text } => {
                if !self.points.hit(&[point]).is_empty() {
                    self.event(EventKind::Log, task, node, text);
                    self.remove_temporary(&[point]);
                }
            }
            Remark::Bound { point, file, line, shift } => self.on_bound(point, file, line, shift),
            Remark::Lacks { point, file } => self.on_lacking(point, file, task, node),
            Remark::BadCondition { point, error } => self.on_bad_condition(point, error, task, node),
            Remark::Returned { step, value } => {
                self.points.returned.truncate(MAX_PAUSED - 1);
                self.points.returned.push_front((step, value));
            }
            Remark::CannotStop(why) if [Remark::THREAD_RUNS_ON, Remark::GAVE_WAY].contains(&&*why) => {
                self.event(EventKind::BreakpointsDropped, task, node, why);
            }
            Remark::Holds(stop, held) => self.stops.locks.note(who.at, stop, held),
            Remark::Differs(how) => {
                if let Some(past) = self.stops.pasts.get(&hopstep_protocol::JobId(who.task)).cloned() {
                    self.note_difference(&past, how);
                }
            }
            Remark::Released(why) => self.event(EventKind::SharedActor, task, node, why),
            Remark::CannotStop(why) => {
                let news = (self.points.last_id, why.clone());
                if !self.points.told.contains(&news) {
                    self.points.told.truncate(REASONS_REMEMBERED - 1);
                    self.points.told.push_front(news);
                    self.event(EventKind::BreakpointsDropped, task, node, why);
                }
            }
            Remark::Forks { point, needs } => {
                if self.points.all.contains_key(&point) && self.points.slow.insert(point) {
                    let detail = format!(
                        "breakpoint {point} is slow: it needs {needs}, so each hit forks a copy of the task, \
                         which takes milliseconds"
                    );
                    self.event(EventKind::SlowCondition, task, node, detail);
                }
            }
        }
    }

    pub(crate) fn on_bad_condition(
        &mut self,
        id: u32,
        error: String,
        task: Option<TaskId>,
        node: Option<String>,
    ) {
        // A catch's report names no task, and can come after the catch has been withdrawn.
        if task.is_none() && !self.catches.has(id) && !self.points.all.contains_key(&id) {
            return;
        }
        if self.points.errors.insert(id, error.clone()).as_ref() != Some(&error) {
            let what = if self.catches.has(id) { "catch" } else { "breakpoint" };
            let detail = format!("the condition of {what} {id} failed: {error}");
            self.event(EventKind::BadCondition, task, node, detail);
        }
    }

    fn on_bound(&mut self, id: u32, file: String, line: u32, shift: i32) {
        let Some(point) = self.points.all.get_mut(&id).filter(|point| point.bound.is_none()) else { return };
        (point.bound, point.shift, point.unmatched) = (Some((file.clone(), line)), shift, false);
        let (point, place) = (point.clone(), point.location());
        if shift != 0 {
            let detail = format!(
                "the cluster's {file} differs from the file here, and has the statement of breakpoint {id}, \
                 {place}, on line {line}"
            );
            self.event(EventKind::BreakpointMoved, None, None, detail);
        } else if matches!(point.spec.location, Location::Line { line: asked, .. } if asked != line) {
            let detail = format!("{place} has no statement, so breakpoint {id} moved to line {line}");
            self.event(EventKind::BreakpointMoved, None, None, detail);
        }
        self.update(Update::Point(point));
    }

    fn on_lacking(&mut self, id: u32, file: String, task: Option<TaskId>, node: Option<String>) {
        let Some(point) = self.points.all.get_mut(&id).filter(|it| it.lacking.is_none()) else { return };
        (point.lacking, point.unmatched) = (Some(file), point.bound.is_none());
        let (point, why) = (point.clone(), point.why_lacking().unwrap_or_default());
        let detail = format!("breakpoint {id} at {} does not stop there: {why}", point.location());
        self.event(EventKind::BreakpointUnmatched, task, node, detail);
        self.update(Update::Point(point));
    }
}

fn no_such_point(id: u32) -> Error {
    Error::Invalid(format!("there is no breakpoint {id}"))
}
