//! Exact landing, or an explicit error in time.

use std::time::Duration;

use hopstep_protocol::debug::{Reason, StepId};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId};
use hopstep_session::{ArmedStep, Error, StopKey};

use super::timers::LATENESS;
use super::{DEADLINE, Launch, Oracle, RunId};
use crate::plan::ScriptId;

/// A task that is cancelled in the middle of a step waits this long for it to land.
const CANCEL_WAITS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Step {
    /// The session, for as long as it has the step armed.
    armed_in: Option<PeerId>,
    first_armed: Option<Duration>,
    last_armed: Duration,
    /// The runs that it has moved, or asked to stop.
    through: Vec<RunId>,
    goal: Goal,
    landings: u32,
    /// When its target was read or ended, after which it cannot be long.
    decided: Option<Duration>,
    /// For a `follow`: whether it was handed to a reader of what it follows.
    has_reader: bool,
    /// The run whose `get` it was given to, which may have been paused in that `get`.
    given_to: Option<RunId>,
}

#[derive(Default)]
enum Goal {
    #[default]
    Line,
    /// `fresh` if the step launched it.
    Child { task: TaskId, fresh: bool },
    /// `producer` is for a task's own results.
    Reader { objects: Vec<ObjectId>, producer: Option<RunId>, since: Duration },
}

impl Oracle {
    fn step(&mut self, step: StepId) -> &mut Step {
        self.steps.entry(step).or_default()
    }

    pub fn note_armed_steps(&mut self, session: PeerId, armed: &[ArmedStep]) {
        for step in self.steps.values_mut().filter(|step| step.armed_in == Some(session)) {
            (step.armed_in, step.last_armed) = (None, self.now);
        }
        for ArmedStep { id, .. } in armed {
            let step = self.steps.entry(*id).or_default();
            (step.armed_in, step.first_armed) = (Some(session), step.first_armed.or(Some(self.now)));
        }
    }

    pub fn note_step_through(&mut self, step: StepId, run: RunId) {
        self.step(step).through.push(run);
    }

    pub(super) fn is_in_a_step(&self, run: RunId) -> bool {
        self.steps.values().any(|step| step.armed_in.is_some() && step.through.contains(&run))
    }

    /// For how long the steps that lately went through a waiter or what it awaits may keep its timer from firing.
    pub(super) fn held_by_steps(&self, waiter: ScriptId, awaited: ScriptId) -> Duration {
        let scripts = [waiter, awaited];
        let is_recent = |step: &&Step| step.armed_in.is_some() || step.last_armed + LATENESS > self.now;
        let leads_there =
            |step: &&Step| step.through.iter().any(|run| scripts.contains(&self.runs[*run].script));
        let holds = self.steps.values().filter(is_recent).filter(leads_there).map(|step| match step.goal {
            // A task that hangs has no next line, at which a real one would stop.
            Goal::Child { task, .. } if step.landings == 0 && self.script_of(task) == Some(awaited) => {
                self.now
            }
            _ => CANCEL_WAITS,
        });
        holds.max().unwrap_or_default()
    }

    /// The scripts that a step has moved, or may land in.
    fn way_of(&self, step: &Step) -> Vec<ScriptId> {
        let mut way: Vec<_> = step.through.iter().map(|run| self.runs[*run].script).collect();
        match &step.goal {
            Goal::Line => {}
            Goal::Child { task, .. } => way.extend(self.script_of(*task)),
            Goal::Reader { objects, .. } => way.extend(objects.iter().flat_map(|it| self.may_read(*it))),
        }
        way
    }

    /// The scripts that have the ref, if it is a task's result. Otherwise all of them.
    fn may_read(&self, object: ObjectId) -> impl Iterator<Item = ScriptId> {
        let maker = self.producer_of(object).map(|task| self.launches[&task].script);
        let has_it =
            move |id: &ScriptId| maker.is_none_or(|it| self.plan.makers_for(*id).any(|other| other == it));
        (0..self.plan.scripts.len()).filter(has_it)
    }

    pub fn note_chosen_child(&mut self, step: StepId, task: TaskId) {
        self.step(step).goal = Goal::Child { task, fresh: true };
    }

    pub fn note_earlier_child(&mut self, step: StepId, result: ObjectId) {
        let task = self.producer_of(result).unwrap_or(result.0);
        self.step(step).goal = Goal::Child { task, fresh: false };
    }

    pub(super) fn producer_of(&self, result: ObjectId) -> Option<TaskId> {
        let (task, Launch { script, .. }) = self.launches.range(..=result.0).next_back()?;
        (0..self.plan.scripts[*script].options.returns)
            .any(|index| task.result(index) == result)
            .then_some(*task)
    }

    /// Of each launch of the script.
    fn results_of(&self, script: ScriptId) -> impl Iterator<Item = ObjectId> {
        let launches = self.launches.iter().filter(move |(_, launch)| launch.script == script);
        let returns = self.plan.scripts[script].options.returns;
        launches.flat_map(move |(task, _)| (0..returns).map(|index| task.result(index)))
    }

    pub fn note_follow(&mut self, step: StepId, by: RunId, object: Option<ObjectId>) {
        // An adopted task has the results of each launch of its script.
        let objects = object.map_or_else(|| self.results_of(self.runs[by].script).collect(), |it| vec![it]);
        self.step(step).goal =
            Goal::Reader { objects, producer: object.is_none().then_some(by), since: self.now };
    }

    pub fn note_reader(&mut self, step: StepId, run: RunId) {
        self.step(step).given_to = Some(run);
    }

    pub fn note_armed(&mut self, step: StepId) {
        let now = self.now;
        if let Goal::Reader { since, .. } = &mut self.step(step).goal {
            *since = now;
        }
    }

    /// `landing` is the step that stops the reader, if any does.
    pub(super) fn check_reader(&mut self, run: RunId, object: ObjectId, landing: Option<StepId>) {
        let reads = [self.first_reads.get(&object), self.values.own_reads.get(&(run, object))];
        let (asked, earlier) = (self.runs[run].wait.since, reads.into_iter().flatten().min().copied());
        let task = self.producer_of(object).and_then(|task| Some((task, self.launches.get(&task)?.script)));
        let follows_it =
            |step: &&Step| matches!(&step.goal, Goal::Reader { objects, .. } if objects.contains(&object));
        // A result that two steps ask for goes to one, and the other keeps the task's other results.
        let is_contested = self.steps.values().filter(follows_it).count() > 1;
        let has_two_owners = self.may_have_two_owners(object);
        let has_adopted = self.counts.contains_key("paused tasks adopted");
        let twins: Vec<_> =
            task.iter().filter(|_| has_adopted).flat_map(|it| self.results_of(it.1)).collect();
        let mut late = None;
        for (id, step) in &mut self.steps {
            let Goal::Reader { objects, producer, .. } = &step.goal else { continue };
            let is_own =
                |(_, script): (TaskId, ScriptId)| producer.is_some_and(|it| self.runs[it].script == script);
            // A saved job's result is its top task's.
            let is_saved = JobId::with_result(object).is_some_and(|job| objects.contains(&job.0.result(0)));
            // An adopted task has its adopter's ref under the old name, whether it follows or reads.
            let is_renamed = has_adopted && task.is_none() || objects.iter().any(|it| twins.contains(it));
            step.has_reader |= landing == Some(*id) && is_renamed;
            if landing == Some(*id) && (objects.contains(&object) || is_saved || task.is_some_and(is_own)) {
                step.has_reader = true;
                // Two reads that are under way at once may come in either order.
                late =
                    earlier.filter(|earlier| *earlier < asked && !is_contested && !has_two_owners).or(late);
            }
            // Of a task that was launched twice, only the results for its newest owner are followed.
            if objects.contains(&object)
                && !is_contested
                && !has_two_owners
                && producer.is_none_or(|it| {
                    objects.len() as u32 == self.plan.scripts[self.runs[it].script].options.returns
                })
            {
                step.decided.get_or_insert(self.now);
            }
        }
        if let Some(earlier) = late {
            let detail = format!("{} stops for {object}, which was read at {earlier:?}", self.name(run));
            self.broken("follow lands on the first reader", detail);
        }
    }

    pub fn note_landing(&mut self, run: RunId, id: StepId, reason: &Reason, is_at_entry: bool) {
        self.step(id).landings += 1;
        let (step, script) = (&self.steps[&id], self.runs[run].script);
        let is_exact = match (&step.goal, reason) {
            (Goal::Child { task, fresh }, Reason::Into | Reason::Pause) => {
                let is_adopted = self.runs[run].task.is_some_and(|(_, own)| own != *task);
                self.launches.get(task).is_some_and(|launch| launch.script == script)
                    && (is_at_entry || !fresh || is_adopted)
            }
            (Goal::Reader { .. }, Reason::Follow) => step.has_reader,
            (Goal::Line, Reason::Step | Reason::Ambiguous(_) | Reason::Pause | Reason::Into) => true,
            _ => false,
        };
        if step.landings > 1 && *reason == Reason::Follow {
            self.broken("exactly one reader stops", format!("{id:?} also stops {}", self.name(run)));
        } else if !is_exact {
            self.broken(
                "a step lands on its target",
                format!("{id:?} stops {} for {reason:?}", self.name(run)),
            );
        }
        self.count(match reason {
            Reason::Into => "landings of into",
            Reason::Follow => "landings of follow",
            _ => "landings of other steps",
        });
    }

    /// An attach cannot learn the ancestors of a task whose parent had ended, so any retry may have replaced one.
    fn may_be_taken_for_a_leftover(&self, script: ScriptId) -> bool {
        let (scripts, depth) = (&self.plan.scripts, |it| self.line_of(it).count());
        let is_parentless =
            |run| self.ancestry(run).any(|it| it.marked_by.is_none() && self.runs[it.by].ended.is_some());
        let name = |it: ScriptId| (scripts[it].job, scripts[it].function, depth(it));
        let is_rival = |it: &Launch| {
            name(it.script) == name(script)
                && self.line_of_runs(it.by).iter().any(|run| self.runs[*run].attempt > 1)
        };
        (0..self.runs.len()).any(|run| self.runs[run].script == script && is_parentless(run))
            && self.launches.values().any(is_rival)
    }

    pub(super) fn check_step_error(
        &mut self,
        session: PeerId,
        id: StepId,
        from: Option<StopKey>,
        error: &Error,
    ) {
        self.count("steps that failed");
        let step = self.steps.get(&id);
        let is_certain = |task| self.plan.scripts[self.launches[task].script].completions == Some(1);
        let had_to_land = step.is_some_and(|step| match &step.goal {
            Goal::Child { task, fresh: true } => is_certain(task),
            _ => false,
        });
        let mut way = step.map(|step| self.way_of(step)).unwrap_or_default();
        way.extend(from.and_then(|key| self.run_shown_as(session, key)).map(|run| self.runs[run].script));
        if way.is_empty() {
            // An order to pause that reached no task.
            way.extend(0..self.plan.scripts.len());
        }
        let since = step.and_then(|it| it.first_armed).unwrap_or(self.now).saturating_sub(DEADLINE);
        let was_harmed = self.was_harmed(&self.reliance_of(way.clone()).and([session]));
        let is_flaky = !self.kin_of(way.clone()).is_disjoint(&self.flaked);
        let is_left_over = step.is_some_and(|step| {
            let Goal::Child { task, fresh: true } = step.goal else { return false };
            let Launch { by, script, .. } = self.launches[&task];
            self.line_of_runs(by).into_iter().any(|run| self.has_failed(run))
                || self.may_be_taken_for_a_leftover(script)
        });
        let has_reason = match error {
            Error::MachineLost(why) => {
                let may_be_leftover = way.iter().any(|it| self.may_be_taken_for_a_leftover(*it));
                let blame = self.blames_rightly(session, why, since);
                // A task that waited to adopt its lost attempt fails for that loss only when it cannot.
                let child = step.and_then(|it| {
                    if let Goal::Child { task, .. } = it.goal { self.script_of(task) } else { None }
                });
                was_harmed && blame != Some(false)
                    || excuse!(
                        self,
                        "steps that fail for work that a raise has lost",
                        is_flaky && blame != Some(false)
                    )
                    || child.is_some_and(|child| self.names_evicted_host(why, child))
                    || excuse!(
                        self,
                        "steps that fail for a machine off their way",
                        may_be_leftover && blame == Some(true)
                    )
            }
            Error::TaskFinished(_) => {
                !had_to_land
                    || excuse!(
                        self,
                        "steps whose child does not stop",
                        was_harmed || is_flaky && is_left_over
                    )
            }
            _ => true,
        };
        if !has_reason {
            self.broken("a step fails only for a reason", format!("{id:?}: {error:?}"));
        }
    }

    pub(super) fn note_end_for_steps(&mut self, id: RunId) {
        let run = &self.runs[id];
        let evicted = self.severed.get(&run.peer).filter(|_| self.evicted.contains(&run.peer));
        // What is left on a machine that was evicted before the command is not what the command means.
        let is_meant =
            |step: &&mut Step| evicted.is_none_or(|at| step.first_armed.is_none_or(|asked| asked <= *at));
        for step in self.steps.values_mut().filter(is_meant) {
            let is_over = match &step.goal {
                Goal::Child { task, .. } => run.task.is_some_and(|(_, own)| own == *task) && run.crashed,
                Goal::Reader { producer, .. } => *producer == Some(id) && run.crashed,
                Goal::Line => false,
            };
            if is_over {
                step.decided.get_or_insert(self.now);
            }
        }
    }

    pub(super) fn check_steps(&mut self) {
        for step in self
            .steps
            .values_mut()
            .filter(|step| step.given_to.is_some_and(|run| self.runs[run].shown.is_some()))
        {
            step.decided = Some(self.now);
        }
        for (id, step) in &self.steps {
            let Some(session) = step.armed_in else { continue };
            let target = self.live.iter().find(|run| match &step.goal {
                Goal::Child { task, .. } => self.runs[**run].task.is_some_and(|(_, own)| own == *task),
                Goal::Reader { producer, .. } => *producer == Some(**run),
                Goal::Line => step.through.last() == Some(*run),
            });
            // What is left on a machine that was evicted before the command is not what the command means.
            let asked = step.first_armed.unwrap_or_default();
            let is_stale = |peer| self.evicted.contains(peer) && self.severed[peer] < asked;
            let silent = target.filter(|run| !is_stale(&self.runs[**run].peer));
            let silent = silent.and_then(|run| self.silent_since.get(&self.runs[*run].peer)).copied();
            let began = if let Goal::Reader { since, .. } = step.goal { since } else { asked };
            // A link that is cut is a failure too, from which the time counts anew.
            let cuts = step.through.iter().filter_map(|run| self.last_cuts.get(&self.runs[*run].peer));
            let began = cuts.fold(began, |latest, at| latest.max(*at));
            if step.decided.or(silent).is_some_and(|since| self.is_overdue(session, since.max(began))) {
                return self.broken("a step ends within 5 s of its target's read or loss", format!("{id:?}"));
            }
        }
    }
}
