//! Timers stop for a pause and for nothing else, and a pause decides no race.

pub(super) mod gaps;

use std::ops::Range;
use std::time::Duration;

use hopstep_protocol::debug::LaunchNotice;
use hopstep_protocol::timing::{ASSURANCE, VOUCHES_AFTER_END};
use hopstep_protocol::{PeerId, TaskId};

use super::{Oracle, Run, RunId};
use crate::plan::{Audience, BRIEF, DEADLINE, GENEROUS, OVERDUE, Op, ScriptId, ThingId};
use crate::world::TICK;

/// What late messages can add to a timeout.
pub(super) const LATENESS: Duration = Duration::from_secs(1);

/// For how long a lost session's word may still move a thread, which its retry waits out.
const LAST_WORD: Duration = VOUCHES_AFTER_END.saturating_add(ASSURANCE);

/// A launch that waits for a paused task does so for this long after the resume.
const TWIN_PATIENCE: Duration = Duration::from_secs(5);

/// The longest that a task waits for the lost node that it names.
const PIN_PATIENCE: Duration = Duration::from_secs(2);

/// A run's latest `get` or `wait`.
#[derive(Default)]
pub struct Wait {
    pub since: Duration,
    pub on: Vec<ThingId>,
    /// While it is unanswered, if it must time out: its timeout.
    doomed: Option<Duration>,
}

impl Wait {
    pub fn for_arguments(launched: Duration) -> Self {
        Self { since: launched, ..Self::default() }
    }
}

impl Oracle {
    pub fn note_wait(&mut self, run: RunId, short_timeout: Option<Duration>, on: Vec<ThingId>) {
        self.runs[run].wait = Wait { since: self.now, on, doomed: short_timeout };
    }

    pub fn note_reply(&mut self, run: RunId) {
        self.runs[run].wait.doomed = None;
        if !self.checks_only_answers && self.now > self.runs[run].wait.since + GENEROUS {
            excuse!(self, "waits that outlast a timeout", self.faults_explain_wait(run));
        }
    }

    /// When the run began that the script's last launch has adopted, if it has run none of its own.
    ///
    /// Nothing tells a stall in a task's own code from slow code, so the stalls that this run met are in its result.
    fn adopted_start(&self, script: ScriptId) -> Option<Duration> {
        let launches = self.launches.iter().filter(|(_, it)| it.script == script);
        let (task, launch) = launches.max_by_key(|(_, it)| it.at)?;
        let run = self.runs.iter().rfind(|it| it.script == script)?;
        let is_adopted = run.task.is_some_and(|it| it.1 != *task) && run.started < launch.at;
        let is_above_a_pause = self.pauses.touched.keys().any(|it| self.line_of(*it).any(|it| it == script));
        (is_adopted && is_above_a_pause).then_some(run.started)
    }

    /// Whether faults have cost these scripts enough time since then for a run's generous timeout to fire.
    fn faults_explain(&self, run: RunId, scripts: Vec<ScriptId>, since: Duration) -> bool {
        let Run { peer, task, .. } = self.runs[run];
        let needed = self.plan.needed_by(scripts.clone());
        let since = needed.iter().filter_map(|it| self.adopted_start(*it)).fold(since, Ord::min);
        // A job's refs come to belong to its client, so nothing in it need finish while that is away.
        let client = task.and_then(|(job, _)| job.client());
        let on = self.reliance_of(scripts).and([peer]);
        self.time_harmed(&on, since) > GENEROUS / 2
            || self.evicted.contains(&peer)
            || client
                .and_then(|it| self.silent_since.get(&it))
                .is_some_and(|at| self.now > *at + GENEROUS / 2)
    }

    fn faults_explain_wait(&self, run: RunId) -> bool {
        // After a pause of its own, or of what it has waited for, a wait is timed from when it would have begun.
        let Run { started, script, wait, first_shown, .. } = &self.runs[run];
        let needed = self.plan.needed_by(vec![*script]);
        let came_before =
            |it: &Run| needed.contains(&it.script) && it.first_shown.is_some_and(|it| it.1 <= wait.since);
        let is_late = first_shown.is_some() || self.runs.iter().any(came_before);
        let makers = wait.on.iter().map(|thing| self.plan.things[*thing].maker).collect();
        self.faults_explain(run, makers, if is_late { *started } else { wait.since })
    }

    pub fn check_timed_out_wait(&mut self, run: RunId) {
        if !self.faults_explain_wait(run) {
            self.broken("a pause makes no wait time out", self.name(run));
        }
    }

    pub(super) fn check_timed_out_task(&mut self, task: Option<TaskId>) {
        let Some(id) = self.runs.iter().rposition(|run| run.task.map(|(_, own)| own) == task) else { return };
        let Run { script, started, .. } = self.runs[id];
        let hangs = matches!(self.plan.scripts[script].lines[0][0], Op::Hang { .. });
        if !hangs && !self.faults_explain(id, vec![script], started) {
            self.broken("a pause makes no task time out", self.name(id));
        }
    }

    pub(super) fn marking_session(&self, script: ScriptId) -> Option<PeerId> {
        let Audience::Marked(index) = self.plan.scripts[script].audience else { return None };
        self.sessions.keys().nth(index).copied()
    }

    /// A launch that asks its session is that session's, even if nothing has traced it or its parent.
    pub(super) fn note_launch_notice(&mut self, from: PeerId, session: PeerId, notice: &LaunchNotice) {
        if let LaunchNotice::Adopted(ticket) = notice {
            self.note_adopted(from, *ticket);
        } else if let LaunchNotice::Asks(question) = notice {
            let Some(task) = question.chain.last().map(|who| who.task) else { return };
            if let Some(script) = self.script_of(task) {
                self.sent_marked.insert((script, session));
                self.pauses.asked.entry(script).or_default().insert(task, self.now);
            }
        }
    }

    /// Below a retry, a launch waits to hear from the machine of any task of its function that is above a pause.
    fn held_for_orphans_key(&self, script: ScriptId) -> Option<Duration> {
        let above = self.pauses.touched.keys().flat_map(|paused| self.line_of(*paused));
        let alike = above.filter(|it| self.plan.scripts[*it].function == self.plan.scripts[script].function);
        Some(self.last_harm(&self.hosts(alike))?.min(self.last_start_after_asking(script)?))
    }

    /// Of the script's launches that have asked a session. One that has yet to start counts as starting now.
    fn last_start_after_asking(&self, script: ScriptId) -> Option<Duration> {
        let started = |(task, asked): (&TaskId, &Duration)| {
            let runs = self.runs.iter().filter(|it| it.task.is_some_and(|it| it.1 == *task));
            runs.map(|it| it.started).find(|at| at >= asked).unwrap_or(self.now)
        };
        self.pauses.asked.get(&script)?.iter().map(started).max()
    }

    /// Below a retry, a launch may wait for any task of its function that is paused or in a step, and its callers
    /// wait with it.
    fn held_for_twin(&self, script: ScriptId) -> Option<Duration> {
        let scripts = &self.plan.scripts;
        let alike =
            self.pauses.touched.iter().filter(|(it, _)| scripts[**it].function == scripts[script].function);
        let in_hand =
            alike.map(|(it, at)| self.pauses.stepped.get(it).map_or(*at, |stepped| *stepped.max(at)));
        let until = in_hand.max().map(|at| at.saturating_add(TWIN_PATIENCE));
        Some(until?.min(self.last_start_after_asking(script)?))
    }

    /// When a timer on a script was last stopped by a pause of it, or kept from firing by a fault.
    fn last_held(&self, run: RunId, script: ScriptId) -> Duration {
        let silent = self.last_silent.get(&self.runs[run].peer);
        // An evicted machine never hears that a pause has ended.
        let is_deaf = self.evicted.contains(&self.runs[run].peer);
        let paused = self.pauses.touched.get(&script).map(|at| if is_deaf { self.now } else { *at });
        // The end of a pause is not heard of if its machine is harmed just then.
        let hosts = self.hosts([script]);
        let was_harmed_around = |end: &Duration| {
            self.time_harmed(&hosts, end.saturating_sub(LATENESS))
                > self.time_harmed(&hosts, end.saturating_add(LATENESS))
        };
        let unheard = paused.filter(was_harmed_around).and_then(|_| self.last_harm(&hosts));
        let own_pause = self.pauses.touched.get(&self.runs[run].script);
        let mut times =
            vec![silent.copied(), paused, unheard, own_pause.copied(), self.held_for_twin(script)];
        times.push(self.held_for_orphans_key(script));
        // Setting up for a session that has gone silent counts as the debugger's time, and so does its last word.
        let launched = self.launches.values().filter_map(|it| Some((it.script, it.marked_by?)));
        // An attach marks a task that is still with its owner, as it traces the task's parent.
        let parent = self.plan.scripts[script].parent;
        let attached = self
            .pauses
            .traced
            .iter()
            .filter(|it| Some(it.0) == parent || it.0 == script)
            .map(|it| (script, it.1));
        let marked = self.sent_marked.iter().copied().chain(launched).chain(attached);
        for (_, session) in marked.filter(|it| it.0 == script) {
            let harm = self.last_harm(&self.hosts_and_suppliers([script]).and([session]));
            let is_unvouched = |host| !self.sessions[&session] && self.evicted.contains(&host);
            let is_lost = hosts.peers().any(|it| self.lost_touch(session, it).is_some() || is_unvouched(it));
            times.push(harm.map(|at| if is_lost { at + LAST_WORD } else { at }));
        }
        let by_steps = self.held_by_steps(self.runs[run].script, script);
        times.into_iter().flatten().max().unwrap_or_default().min(self.now) + by_steps
    }

    pub(super) fn check_timers(&mut self) {
        let stepped = self.pauses.touched.keys().filter(|it| !self.held_by_steps(**it, **it).is_zero());
        let stepped: Vec<_> = stepped.map(|script| (*script, self.now)).collect();
        self.pauses.stepped.extend(stepped);
        for id in self.live.clone() {
            let run = &self.runs[id];
            let times_out = self.plan.scripts[run.script].options.timeout == Some(BRIEF);
            let own = times_out.then_some((run.started, BRIEF, run.script));
            let wait = run
                .wait
                .doomed
                .map(|timeout| (run.wait.since, timeout, self.plan.things[run.wait.on[0]].maker));
            let Some((since, timeout, script)) = own.or(wait) else { continue };
            let since = since.max(match timeout.is_zero() {
                true => self.last_silent.get(&run.peer).copied().unwrap_or_default(),
                false => self.last_held(id, script),
            });
            if self.now > since + timeout + LATENESS {
                return self.broken("other timeouts fire as usual", self.name(id));
            }
        }
    }

    /// A fault may decide a race, as it may with no debugger. But one that begins and ends within a pause
    /// of the fast task costs that task nothing, unless it costs the attempt.
    fn faults_explain_race(&self, run: RunId, slow: ScriptId, fast: ScriptId) -> bool {
        let Op::Work(lead) = self.plan.scripts[slow].lines[0][0] else { return false };
        let launch = self.launches.iter().find(|(_, it)| (it.by, it.script) == (run, fast));
        let (task, launch) = launch.expect("a script launches its own racers");
        let peers = self.hosts([fast]);
        let is_lost = peers.peers().any(|peer| self.severed.get(&peer) >= Some(&launch.at))
            || self.runs.iter().any(|it| it.crashed && it.task.is_some_and(|it| it.1 == *task));
        let is_in_pause = |spell: &Range<Duration>| {
            !is_lost && self.pauses_of(fast).any(|it| it.start + TICK < spell.start && spell.end < it.end)
        };
        let since = self.adopted_start(fast).unwrap_or(launch.at);
        // A stall of the launcher between the two launches gives the slow task a start.
        let rivals = self.launches.values().filter(|it| (it.by, it.script) == (run, slow));
        let since = rivals.map(|it| it.at).fold(since, Ord::min);
        let spells = self.spells_of_harm(&self.hosts_and_suppliers([fast]), since);
        let cost: Duration = spells.iter().filter(|it| !is_in_pause(it)).map(|it| it.end - it.start).sum();
        // A task waits for the lost node that it names, with no debugger too.
        let wait = if self.names_lost_node(fast, launch.at) { PIN_PATIENCE } else { Duration::ZERO };
        cost + wait > lead / 2 || self.evicted.contains(&self.runs[run].peer)
    }

    /// The result takes longer than the timeout. Only a stall of the waiter can give it the time to come.
    pub fn check_deadline(&mut self, run: RunId, maker: ScriptId, has_timed_out: bool) {
        let Run { peer, started, .. } = self.runs[run];
        let stalled = self.time_harmed(&self.hosts([]).and([peer]), started);
        let is_excused = stalled > (OVERDUE - DEADLINE) / 2;
        if self.plan.needed_by(vec![maker]).iter().any(|it| self.pauses.touched.contains_key(it)) {
            excuse!(self, "deadlines over a paused task", is_excused);
        }
        if !has_timed_out && !is_excused {
            self.mistimed.push((run, "a pause lets no late result meet its deadline", self.name(run)));
        }
    }

    pub fn check_close_deadline(&mut self, run: RunId, line: usize, is_met: bool, has_timed_out: bool) {
        if !self.pauses.touched.is_empty() {
            self.count("close deadlines after a pause");
        }
        let detail = format!("{}, line {line}", self.name(run));
        match (is_met, has_timed_out) {
            (true, true) => self.broken("a pause makes no wait time out", detail),
            (false, false) => self.broken("a pause lets no late result meet its deadline", detail),
            _ => {}
        }
    }

    /// A replaced attempt's waits may be answered with the loss of its children, and nobody reads what it makes of that.
    pub(super) fn check_mistimed(&mut self) {
        let counting = self.runs_that_count();
        for (run, rule, detail) in std::mem::take(&mut self.mistimed) {
            if counting.contains(&run) || !self.is_replaced(run) {
                self.broken(rule, detail);
            }
        }
    }

    pub fn check_race(&mut self, run: RunId, [rival, fast]: [ScriptId; 2], fast_won: bool) {
        let is_late_by_faults = !self.plan.is_timed && self.faults_explain_race(run, rival, fast);
        if self.pauses.touched.contains_key(&fast) {
            self.count("races over a paused task");
            excuse!(self, "races over a paused task", is_late_by_faults);
        }
        if fast_won {
        } else if is_late_by_faults {
            self.count("races that a fault decided");
        } else {
            let lines = &self.plan.scripts[self.runs[run].script].lines;
            let has_futures =
                lines.iter().flatten().any(|op| matches!(op, Op::Race { by_futures: true, .. }));
            let is_client = self.runs[run].task.is_none();
            let detail = format!("{}, futures {has_futures}, client {is_client}", self.name(run));
            self.mistimed.push((run, "a pause decides no race", format!("{detail}, at {:.3?}", self.now)));
        }
    }
}
