//! What really happened, held against the promises. It sees only what users and workers see.

/// Evaluates to its excuse, and counts how often a rule had one.
macro_rules! excuse {
    ($oracle:expr, $cases:literal, $is_excused:expr) => {{
        let is_excused = $is_excused;
        $oracle.count(if is_excused { concat!($cases, ": excused") } else { concat!($cases, ": judged") });
        is_excused
    }};
}

mod adoptions;
mod breakpoints;
mod due;
mod harms;
mod moves;
mod passes;
mod pauses;
mod steps;
mod timers;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use hopstep_protocol::debug::{Command, Debug, Notice, StepId};
use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::worker::Offer;
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, TaskId, Ticket, WorkerId};
use hopstep_session::StopKey;

pub use self::harms::Harm;
use crate::Counts;
use crate::plan::{Audience, Plan, ScriptId, ThingId};

/// An error or an event that a fault calls for comes within this long.
const DEADLINE: Duration = Duration::from_secs(5);

pub type RunId = usize;

/// One execution of a script.
pub struct Run {
    script: ScriptId,
    /// `None` for a client's thread.
    task: Option<(JobId, TaskId)>,
    attempt: u32,
    ticket: Ticket,
    pub peer: PeerId,
    pub worker: WorkerId,
    started: Duration,
    /// Its worker or machine was killed.
    crashed: bool,
    traced: Option<PeerId>,
    /// The stop as which a session shows it.
    shown: Option<(PeerId, StopKey)>,
    /// The session that has shown its present pause, and has not been asked to end it.
    seen_by: Option<PeerId>,
    /// The last session to show it, and when that one first did.
    first_shown: Option<(PeerId, Duration)>,
    ended: Option<Duration>,
    /// The refs that it held when it last paused.
    pub refs: Vec<ObjectId>,
    wait: timers::Wait,
}

struct Launch {
    script: ScriptId,
    by: RunId,
    at: Duration,
    /// The session that traced its launcher then, or whose `marking()` it was in.
    marked_by: Option<PeerId>,
}

#[derive(Default)]
pub struct Oracle {
    pub now: Duration,
    pub violation: Option<(&'static str, String)>,
    pub counts: Counts,
    /// The other checks on runs and reads take too long for a million tasks.
    pub checks_only_answers: bool,
    /// When any session was last given an order.
    pub last_request: Duration,
    pub runs: Vec<Run>,
    plan: Rc<Plan>,
    live: BTreeSet<RunId>,
    completions: BTreeMap<ScriptId, Vec<RunId>>,
    launches: BTreeMap<TaskId, Launch>,
    first_reads: BTreeMap<ObjectId, Duration>,
    values: values::Values,
    /// The latest task that read something it did not expect.
    surprise: String,

    harms: harms::Harms,
    last_trouble: Option<Duration>,
    /// The links that are cut, and when a cut of one of each peer's last began.
    cuts: Vec<[PeerId; 2]>,
    last_cuts: BTreeMap<PeerId, Duration>,
    /// The scripts that have raised an exception that is retried.
    flaked: BTreeSet<ScriptId>,
    /// The sessions that have marked each script on its way to a node.
    sent_marked: BTreeSet<(ScriptId, PeerId)>,
    /// Since when each peer has answered nobody, and when each last did not.
    silent_since: BTreeMap<PeerId, Duration>,
    last_silent: BTreeMap<PeerId, Duration>,
    /// When each was last evicted, or lost a channel.
    severed: BTreeMap<PeerId, Duration>,
    evicted: BTreeSet<PeerId>,

    /// Each session, and whether it still debugs.
    sessions: BTreeMap<PeerId, bool>,
    pauses: pauses::Pauses,
    adoptions: adoptions::Adoptions,
    breakpoints: breakpoints::Breakpoints,
    passes: passes::Passes,
    /// The runs that lost a race or met a deadline for no reason, with the rule and the detail.
    mistimed: Vec<(RunId, &'static str, String)>,
    moves: moves::Moves,
    releases: BTreeSet<StepId>,
    steps: BTreeMap<StepId, steps::Step>,
}

impl Oracle {
    pub fn new(plan: Rc<Plan>) -> Self {
        Self { plan, ..Self::default() }
    }

    pub fn broken(&mut self, rule: &'static str, detail: String) {
        self.violation.get_or_insert((rule, format!("at {:.3?}, {detail}", self.now)));
    }

    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn name(&self, run: RunId) -> String {
        format!("run {run} of s{}", self.runs[run].script)
    }

    pub fn live_runs(&self) -> impl Iterator<Item = &Run> {
        self.live.iter().map(|run| &self.runs[*run])
    }

    pub fn has_had_faults(&self) -> bool {
        self.last_trouble.is_some()
    }

    pub fn has_had_retries(&self) -> bool {
        self.has_had_faults() || !self.flaked.is_empty()
    }

    /// Whether any client's thread has yet to end.
    pub fn is_waited_for(&self) -> bool {
        self.live_runs().any(|run| run.task.is_none())
    }

    pub fn is_busy(&self) -> bool {
        !self.live.is_empty() || self.last_trouble.is_some_and(|at| self.now < at + DEADLINE * 4)
    }

    pub fn tick(&mut self, silent: Vec<PeerId>, harms: Vec<Harm>) {
        harms.into_iter().for_each(|harm| self.note_harm(harm));
        self.silent_since.retain(|peer, _| silent.contains(peer));
        for peer in silent {
            self.silent_since.entry(peer).or_insert(self.now);
            self.last_silent.insert(peer, self.now);
        }
        if !self.checks_only_answers {
            self.check_timers();
            self.check_stops();
            self.check_steps();
        }
    }

    /// Whether a session has been able to hear, for the whole of the deadline, that something happened then.
    fn is_overdue(&self, session: PeerId, since: Duration) -> bool {
        let since = self.last_silent.get(&session).map_or(since, |silent| since.max(*silent));
        self.sessions[&session] && self.now > since + DEADLINE
    }

    pub fn note_cuts(&mut self, cuts: Vec<[PeerId; 2]>) {
        let new = cuts.iter().filter(|link| !self.cuts.contains(link));
        self.last_cuts.extend(new.flatten().map(|peer| (*peer, self.now)));
        self.cuts = cuts;
    }

    pub fn note_exception_retry(&mut self, script: ScriptId) {
        self.flaked.insert(script);
    }

    pub fn note_severed(&mut self, peer: PeerId) {
        self.severed.insert(peer, self.now);
    }

    pub fn note_evicted(&mut self, peer: PeerId) {
        self.evicted.insert(peer);
        self.note_harm(Harm::Peer(peer));
        self.note_severed(peer);
    }

    /// Of one worker, or of a whole peer.
    pub fn note_crash(&mut self, peer: PeerId, worker: Option<WorkerId>) {
        self.note_harm(Harm::Peer(peer));
        if self.sessions.contains_key(&peer) {
            self.note_session_ending(peer);
        }
        for id in self.live.clone() {
            let run = &mut self.runs[id];
            if run.peer == peer && worker.is_none_or(|worker| worker == run.worker) {
                run.crashed = true;
                self.end_run(id);
            }
        }
    }

    pub fn note_session(&mut self, session: PeerId) {
        self.sessions.insert(session, true);
    }

    pub fn note_session_ending(&mut self, session: PeerId) {
        self.sessions.insert(session, false);
        self.passes.ends.entry(session).or_insert(self.now);
    }

    pub fn note_message(&mut self, from: PeerId, to: PeerId, message: &Message) {
        self.count("messages");
        match message {
            _ if self.checks_only_answers => {}
            Message::Done { task, verdict: Verdict::LostRef, .. } => {
                self.harms.met_lost_ref.extend(self.script_of(*task))
            }
            Message::NeedBlob(_) => self.note_supplier(from, to),
            Message::Run(run) => {
                if let Some(script) = self.script_of(run.spec.call.task) {
                    [from, to].into_iter().for_each(|peer| self.note_host(script, peer));
                    self.sent_marked.extend(run.marker.as_ref().map(|it| (script, it.route.session)));
                }
            }
            _ => {}
        }
        if let Message::Debug(debug) = message {
            if matches!(**debug, Debug::Notice(Notice::Overdue(_))) && !self.has_had_faults() {
                self.broken("with no fault, no step takes a second round trip", format!("{debug:?}"));
            }
            match &**debug {
                _ if self.checks_only_answers => {}
                Debug::Notice(Notice::GaveUp { task, why }) => {
                    self.harms.gave_up.extend(self.script_of(*task).map(|script| (script, self.now)));
                    self.check_failed_task(from, *task, why)
                }
                Debug::Notice(Notice::Launch(notice)) => self.note_launch_notice(from, to, notice),
                Debug::Command(Command::Launch(command)) => self.note_launch_command(command),
                _ => {}
            }
            self.count("debug messages");
            self.note_debug_message();
        }
    }

    pub fn note_debug_message(&mut self) {
        if self.sessions.is_empty() {
            self.broken("with no session there is no debug message", String::new());
        }
    }

    pub fn note_control_request(&mut self, job: JobId) {
        if job.client().is_some() {
            self.broken("plain tasks ask nothing of the control group", format!("it was asked about {job}"));
        }
    }

    pub fn note_launch(&mut self, by: RunId, script: ScriptId, task: TaskId, marking: Option<PeerId>) {
        self.note_host(script, self.runs[by].peer);
        let marked_by = marking.or(self.runs[by].traced);
        self.launches.insert(task, Launch { script, by, at: self.now, marked_by });
    }

    pub fn begin_run(
        &mut self,
        script: ScriptId,
        offer: Option<&Offer>,
        peer: PeerId,
        worker: WorkerId,
        session: Option<PeerId>,
    ) -> RunId {
        let (task, attempt) =
            (offer.map(|it| (it.spec.job, it.spec.call.task)), offer.map_or(1, |it| it.attempt));
        let (id, started) = (self.runs.len(), self.now);
        let launched = task.and_then(|(_, task)| self.launches.get(&task)).map(|launch| launch.at);
        let wait = timers::Wait::for_arguments(launched.unwrap_or_default());
        let (crashed, traced, shown, seen_by, first_shown, ended, refs) = Default::default();
        self.runs.push(Run {
            script,
            task,
            attempt,
            ticket: offer.map_or(Ticket::CLIENT, |it| it.ticket),
            peer,
            worker,
            started,
            crashed,
            traced,
            shown,
            seen_by,
            first_shown,
            ended,
            refs,
            wait,
        });
        self.live.insert(id);
        self.note_host(script, peer);
        self.count(if self.sessions.is_empty() {
            "tasks run with no session"
        } else {
            "tasks run beside a session"
        });
        if !self.checks_only_answers {
            self.check_neighbours(id, session.is_some());
            self.check_copies(script);
            self.check_start(id);
        }
        id
    }

    pub fn note_completion(&mut self, run: RunId) {
        self.completions.entry(self.runs[run].script).or_default().push(run);
    }

    pub fn end_run(&mut self, run: RunId) {
        self.live.remove(&run);
        self.note_resumed(run);
        self.runs[run].ended = Some(self.now);
        self.note_end_for_steps(run);
    }

    pub fn note_read(
        &mut self,
        run: RunId,
        thing: ThingId,
        object: ObjectId,
        outcome: &Outcome,
        landing: Option<StepId>,
    ) {
        self.count("reads checked");
        if self.checks_only_answers && landing.is_none() {
            return;
        }
        self.check_value(run, object, outcome);
        self.check_failure(run, object, outcome);
        self.note_use(run, thing, outcome);
        self.check_reader(run, object, landing);
        self.first_reads.entry(object).or_insert(self.now);
        self.compare_reads(run, object, outcome);
    }

    /// Whether something at or below the script has paused, and something at or above it was harmed or has raised.
    fn may_be_adopted(&self, script: ScriptId) -> bool {
        self.pauses.touched.keys().any(|paused| self.line_of(*paused).any(|above| above == script))
            && self.may_be_retried(script)
    }

    /// Whether two peers may each have seen a first read. A later owner that loses a channel no longer claims reads at the
    /// maker, and a ref that an adopted task returns may be its old one, or stand for the retry's.
    fn may_have_two_owners(&self, object: ObjectId) -> bool {
        let Some(launch) = self.producer_of(object).map(|task| &self.launches[&task]) else { return false };
        let later_owners = self.ancestry(launch.by).map(|above| above.by);
        let mut line =
            later_owners.chain([launch.by]).filter_map(|run| self.severed.get(&self.runs[run].peer));
        line.any(|at| *at >= launch.at) && self.is_passed_on(launch.script)
            || self.may_stand_for_another(object)
    }

    fn may_stand_for_another(&self, object: ObjectId) -> bool {
        let Some(script) = self.producer_of(object).map(|task| self.launches[&task].script) else {
            return false;
        };
        self.line_of(script).any(|script| self.may_be_adopted(script))
            && self.launches.values().filter(|it| it.script == script).count() > 1
            && self.is_passed_on(script)
    }

    fn is_passed_on(&self, script: ScriptId) -> bool {
        let things = &self.plan.things;
        // A returned call takes its arguments along.
        let arguments =
            self.plan.scripts.iter().flat_map(|it| it.deps.iter().chain(&it.vars[..it.ref_arguments]));
        things.iter().flat_map(|it| &it.inner).chain(arguments).any(|it| things[*it].maker == script)
    }

    pub fn may_have_crashed(&self, script: ScriptId) -> bool {
        self.was_harmed(&self.hosts([script]))
    }

    /// A result can also be lost with an owner.
    pub fn may_have_been_lost(&self, script: ScriptId) -> bool {
        self.was_harmed(&self.reliance_of(vec![script]))
    }

    pub fn note_surprise(&mut self, run: RunId, what: &str) {
        let text = format!("{}: {}", self.name(run), what.chars().take(300).collect::<String>());
        if self.runs[run].task.is_none() {
            self.broken("answers are right", format!("{text}, after {:?}", self.surprise));
        } else if !what.contains("Raised") {
            self.surprise = text;
        }
    }

    pub fn report_hang(&mut self) {
        let stuck: Vec<_> = self.live.iter().map(|run| self.name(*run)).collect();
        self.broken("everything finishes", format!("these have not: {stuck:?}"));
    }

    pub fn check_completions(&mut self) {
        self.check_passes();
        self.check_mistimed();
        for (id, script) in self.plan.clone().scripts.iter().enumerate() {
            let Some(planned) = script.completions else { continue };
            let done = self.completions.get(&id).map_or(0, Vec::len);
            // A task never runs if an ancestor fails on something that it reads.
            let on = if done < planned as usize {
                self.reliance_of(self.line_of(id).collect())
            } else if self.line_of(id).any(|it| self.harms.met_lost_ref.contains(&it)) {
                // A ref that it was given can be lost with a machine that made it.
                let makers = self.line_of(id).flat_map(|it| self.plan.makers_for(it));
                self.reliance_of_line(id).and(self.hosts(self.kin_of(makers.collect())).peers())
            } else {
                self.reliance_of_line(id)
            };
            // A fault that came after the last run began did not cause it.
            let last = self.runs.iter().rfind(|run| run.script == id).filter(|_| done >= planned as usize);
            let is_excused = self.first_harm(&on).is_some_and(|at| last.is_none_or(|run| at <= run.started));
            if !excuse!(self, "counts of runs", is_excused) && done != planned as usize {
                self.broken("a task that no fault touches runs once", format!("s{id} ended {done} times"));
            }
        }
    }

    pub fn debuggable_tasks(&self) -> Vec<(JobId, TaskId)> {
        let open = self.live_runs().filter(|run| self.plan.scripts[run.script].audience != Audience::Nobody);
        open.filter_map(|run| run.task).collect()
    }
}
