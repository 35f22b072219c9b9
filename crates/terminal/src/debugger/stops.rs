//! Paused tasks: showing a stop, telling of the others, and moving among them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hopstep_frontend::python::is_library;
use hopstep_frontend::{call, distinct_calls, in_script};
use hopstep_session::{Candidate, Reason, Stop, StopKey, Tree};

use super::{Debugger, Focus, ScriptState, answer};
use crate::listing::{self, some_of};
use crate::screen::{ERROR, FAINT, MACHINE, PLAIN, STRONG, Text};
use crate::source::position;

/// Stops that come within this time are told of together.
const GATHER_FOR: Duration = Duration::from_millis(200);
/// More tasks than this at one line share a row.
const MAX_ROWS_A_LINE: usize = 5;
/// Few enough that the line which says what to do stays on the screen.
const MAX_CANDIDATES_SHOWN: usize = 20;

/// Stops that the user has not been at.
#[derive(Default)]
pub(super) struct Others {
    unvisited: VecDeque<Arc<Stop>>,
    untold: Vec<Arc<Stop>>,
    first_untold: Option<Instant>,
    /// The session may know of newer stops, whose news is still on its way here.
    newest: Option<StopKey>,
}

impl Others {
    pub(super) fn any(&self) -> bool {
        !self.unvisited.is_empty()
    }

    pub(super) fn next(&self) -> Option<Arc<Stop>> {
        self.unvisited.front().cloned()
    }

    fn forget(&mut self, stop: &Stop) {
        self.unvisited.retain(|other| other.key != stop.key);
        self.untold.retain(|other| other.key != stop.key);
    }
}

impl Debugger {
    pub(super) fn stopped(&mut self, stop: Arc<Stop>) {
        let landing = stop.step.is_some() || matches!(stop.reason, Reason::Ambiguous(_));
        self.others.newest = self.others.newest.max(Some(stop.key));
        if self.script == ScriptState::None
            && !in_script(&stop.node)
            && stop.past.is_none()
            && stop.copy.is_none()
        {
            self.debuggee.watch(stop.job);
        }
        self.catching &=
            !matches!(stop.reason, Reason::Caught | Reason::Raised(_)) || !self.session.catches().is_empty();
        if landing && self.stepping || self.focus.is_none() && !self.stepping {
            self.stepping = false;
            self.go_to(stop);
        } else if self.focus.as_ref().is_none_or(|focus| focus.stop.key != stop.key) {
            self.others.first_untold.get_or_insert_with(Instant::now);
            self.others.untold.push(stop.clone());
            self.others.unvisited.push_back(stop);
        }
    }

    /// The oldest stop that the user has moved away from.
    pub(super) fn left_paused(&self) -> Option<Arc<Stop>> {
        self.session.stops().into_iter().find(|stop| Some(stop.key) <= self.others.newest)
    }

    pub(super) fn resumed(&mut self, stop: &Stop) {
        self.others.forget(stop);
        self.focus.take_if(|focus| focus.stop.key == stop.key);
    }

    pub(super) fn announce_others(&mut self, now: bool) {
        if self.others.first_untold.take_if(|since| now || since.elapsed() > GATHER_FOR).is_none() {
            return;
        }
        let mut by_line: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for stop in self.others.untold.drain(..) {
            by_line.entry(position(&stop.file, stop.line)).or_default().push(stop);
        }
        for (place, stops) in by_line {
            self.screen.notice(match &stops[..] {
                [stop] => format!("[also paused] {stop} at {place}: `switch {}`", stop.key.0),
                _ => format!("[also paused] {} tasks at {place}: see `paused`", stops.len()),
            });
        }
    }

    /// Makes this the stop that commands are about, and shows it.
    pub(super) fn go_to(&mut self, stop: Arc<Stop>) {
        self.others.forget(&stop);
        if !in_script(&stop.node) {
            self.last_job = Some(stop.job);
        }
        self.focus = Some(Focus { stop: stop.clone(), frame: 0, listed: None });
        if let Reason::Ambiguous(candidates) = &stop.reason {
            self.show_candidates(candidates, stop.has_passed_actor);
        }
        self.screen.show(headline(&stop));
        if stop.reason != Reason::Step && !stop.labels().is_empty() {
            self.screen.show(Text::new(FAINT, format!("Labels: {}", stop.labels())));
        }
        if let Reason::Raised(error) = &stop.reason {
            self.screen.show(Text::new(ERROR, error));
            self.show_failure(&stop);
        } else {
            self.show_line(stop.reason != Reason::Step);
        }
        if let Some(advice) = hopstep_frontend::before_effect(&stop, "`allow`") {
            self.screen.notice(advice);
        }
        if matches!(stop.reason, Reason::Caught | Reason::Back) {
            // There is none unless it was caught by its result.
            let _ = self.show_returned("Returning: ");
        }
        self.show_displays();
        self.uncompared = stop.past.clone().filter(|_| stop.reason != Reason::Step);
    }

    /// Selects the user's own frame, as most exceptions are raised inside a library.
    fn show_failure(&mut self, stop: &Stop) {
        const REMOTE: &str = "print(getattr(__exception__, 'traceback_str', ''))";
        let remote =
            in_script(&stop.node).then(|| answer(self.session.eval(stop.key, 0, REMOTE)).ok()).flatten();
        if let Some(remote) = remote.filter(|remote| !remote.printed.trim().is_empty()) {
            self.screen.show(Text::new(FAINT, remote.printed.trim()));
        }
        let own = stop.backtrace().iter().position(|frame| frame.hops == 0 && !is_library(&frame.file));
        if own.filter(|index| *index > 0).is_none_or(|index| self.select(index).is_err()) {
            self.show_line(true);
        }
    }

    fn show_candidates(&self, candidates: &[Candidate], has_passed_actor: bool) {
        if has_passed_actor {
            return self.screen.error("that line called a shared actor, which never stops");
        }
        if candidates.is_empty() {
            return self.screen.error("that line launched no matching task");
        }
        self.screen.error(format!(
            "{} launches match, and are held. Choose one with `into INDEX`:",
            candidates.len()
        ));
        let row = |(it, call): (&Candidate, String)| vec![it.index.to_string(), it.task.to_string(), call];
        self.screen.show(Text::table(
            &["INDEX", "TASK", "CALL"],
            candidates.iter().zip(distinct_calls(candidates)).take(MAX_CANDIDATES_SHOWN).map(row),
        ));
        if candidates.len() > MAX_CANDIDATES_SHOWN {
            let more = candidates.len() - MAX_CANDIDATES_SHOWN;
            self.screen.show(format!(
                "... and {more} more. To find one by its values, use `break FUNCTION if COND` and `continue`."
            ));
        }
    }

    pub(super) fn list_paused(&self, all: bool) -> Result<()> {
        let current = self.focus.as_ref().map(|focus| focus.stop.key);
        let mark =
            |stops: &[Arc<Stop>]| if stops.iter().any(|stop| Some(stop.key) == current) { "*" } else { "" };
        let mut rows = Vec::new();
        for group in self.session.stop_groups() {
            let together = if all || group.stops.len() <= MAX_ROWS_A_LINE { 1 } else { group.stops.len() };
            rows.extend(
                group
                    .stops
                    .chunks(together)
                    .map(|stops| [vec![mark(stops).into()], paused_row(stops)].concat()),
            );
        }
        self.screen.show(match rows.is_empty() {
            true => "No task is paused.".into(),
            false => Text::table(&["", "N", "TASK", "MACHINE", "PARENT", "AT", "CALL"], rows),
        });
        Ok(())
    }

    fn find(&self, which: &str) -> Result<Arc<Stop>> {
        let named = |stop: &Arc<Stop>| stop.key.0.to_string() == which || stop.task.to_string() == which;
        self.session
            .stops()
            .into_iter()
            .find(named)
            .with_context(|| format!("{which} is not paused: see `paused`"))
    }

    pub(super) fn switch(&mut self, which: &str) -> Result<()> {
        self.go_to(self.find(which)?);
        Ok(())
    }

    pub(super) fn resume(&mut self, which: Option<&str>) -> Result<()> {
        let stop = match which {
            Some("all") => {
                let count = answer(self.session.resume_all())?;
                (self.focus, self.others) = (None, Others::default());
                self.screen.show(format!("Resumed {count} {}.", if count == 1 { "task" } else { "tasks" }));
                return Ok(());
            }
            Some(which) => self.find(which)?,
            None => self.focus()?.stop.clone(),
        };
        answer(self.session.resume(stop.key))?;
        self.resumed(&stop);
        self.screen.show(format!("Resumed {stop}."));
        Ok(())
    }

    pub(super) fn list_jobs(&self) -> Result<()> {
        self.screen.show(listing::jobs(&answer(self.session.jobs())?));
        Ok(())
    }

    pub(super) fn list_tasks(&self, job: Option<String>) -> Result<()> {
        let job =
            job.map(|job| job.parse()).transpose()?.or(self.last_job).context("name a job: see `jobs`")?;
        let mut tree = match self.focus().is_ok_and(|it| it.stop.past.is_some() && it.stop.job == job) {
            true => self.session.all_tasks(job)?,
            false => Tree { tasks: answer(self.session.tasks(job))?, missing: None },
        };
        if tree.tasks.is_empty() {
            tree = self.session.all_tasks(job).unwrap_or_default();
        }
        ensure!(!tree.tasks.is_empty(), "job {job} is not running");
        self.screen.show(listing::tasks(&tree));
        Ok(())
    }
}

fn paused_row(stops: &[Arc<Stop>]) -> Vec<String> {
    let first = &stops[0];
    let (number, at) = (first.key.0.to_string(), position(&first.file, first.line));
    if stops.len() == 1 {
        let parent = first.parent.map_or("-".into(), |parent| parent.to_string());
        // The arguments are those of the thread's outermost frame, which in a task's other threads is not the task's.
        let own: Vec<_> = first.backtrace().into_iter().filter(|frame| frame.hops == 0).collect();
        let outermost = own.iter().find(|frame| frame.function == first.task_function).or(own.last());
        let function = outermost.map_or(&first.task_function, |frame| &frame.function);
        return vec![
            number,
            first.task.to_string(),
            first.node.clone(),
            parent,
            at,
            call(function, &first.args),
        ];
    }
    let mut nodes: Vec<_> = stops.iter().map(|stop| &stop.node).collect();
    nodes.sort();
    nodes.dedup();
    vec![
        number,
        format!("{} tasks", stops.len()),
        some_of(&nodes),
        "-".into(),
        at,
        call(&first.task_function, "..."),
    ]
}

fn headline(stop: &Stop) -> Text {
    let how = match &stop.reason {
        Reason::Breakpoint(ids) => format!("Breakpoint {} in", some_of(ids)),
        Reason::Hardcoded => "breakpoint() in".into(),
        Reason::Step => "In".into(),
        Reason::Into => "Stepped into".into(),
        Reason::Follow => "Followed the result to".into(),
        Reason::Pause | Reason::Ambiguous(_) => "Paused in".into(),
        Reason::Caught => "Caught".into(),
        Reason::Back => "Went back to".into(),
        Reason::Up => "Went up to".into(),
        Reason::Entry => "Starting in".into(),
        Reason::Raised(_) => "Exception in".into(),
        Reason::Effect(_) => "Before an effect in".into(),
    };
    let whose = match stop.attempt {
        _ if in_script(&stop.node) => "the script".into(),
        ..=1 => format!("task {}", stop.task),
        attempt => format!("task {}, attempt {attempt}", stop.task),
    };
    let kind = match (&stop.past, &stop.copy) {
        (Some(_), _) => ", from its record".into(),
        (_, Some(copy)) => format!(", in a copy of task {}", copy.of),
        _ => String::new(),
    };
    Text::new(PLAIN, how + " ")
        .and(STRONG, &stop.function)
        .and(PLAIN, format!(" at {} on ", position(&stop.file, stop.line)))
        .and(MACHINE, &stop.node)
        .and(FAINT, format!(" ({whose}{kind})"))
}
