//! Programs whose every wait has a known outcome, with half a second to spare.
//!
//! All work takes whole seconds and no slot, so the time of each result is worked out as the program is written.
//! The seeds that have no session check that sum.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::{Draft, Generator};
use crate::plan::{Audience, Fate, Op, Plan, Script, ThingId, Var};

const SECOND: Duration = Duration::from_secs(1);
const MARGIN: Duration = Duration::from_millis(500);
const MAX_DEPTH: u32 = 3;

struct Writer<'a> {
    generator: Generator<'a>,
    /// When each result comes.
    ends: BTreeMap<ThingId, Duration>,
}

/// A script, and the time at which it gets to the line that is being written.
struct Cursor {
    draft: Draft,
    now: Duration,
}

pub fn generate_timed(rng: &mut SmallRng, nodes: usize, sessions: usize, is_due: bool) -> Plan {
    let (plan, budget) = (Plan::default(), rng.random_range(3..10));
    let generator = Generator { rng, plan, features: 0, nodes, sessions, is_storm: true, is_due, budget };
    let mut writer = Writer { generator, ends: BTreeMap::new() };
    let audience = if sessions > 0 { Audience::Open } else { Audience::Nobody };
    writer.generator.plan.scripts.push(Script { audience, completions: Some(1), ..Script::default() });
    let draft = Draft { id: 0, depth: 0, live: Vec::new(), jobs: Vec::new() };
    let mut client = Cursor { draft, now: Duration::ZERO };
    // Time for the sessions to set their first breakpoints.
    writer.line(&client, Op::Work(Duration::from_millis(2)));
    writer.launch(&mut client);
    writer.read_the_rest(&mut client);
    writer.line(&client, Op::Return(Vec::new()));
    Plan { clients: vec![vec![0]], is_timed: true, ..writer.generator.plan }
}

impl Writer<'_> {
    fn chance(&mut self, chance: f64) -> bool {
        self.generator.rng.random_bool(chance)
    }

    fn line(&mut self, at: &Cursor, op: Op) {
        self.generator.line(&at.draft, op);
    }

    fn last_end(&self, at: &Cursor, vars: &[Var]) -> Duration {
        self.generator.things(&at.draft, vars).iter().map(|thing| self.ends[thing]).fold(at.now, Ord::max)
    }

    fn work(&mut self, at: &mut Cursor) {
        let time = SECOND * self.generator.rng.random_range(1..=3);
        self.line(at, Op::Work(time));
        at.now += time;
    }

    /// Writes a launch, and gives the child and the variable for its result.
    fn begin_child(&mut self, parent: &mut Cursor, deps: Vec<Var>, saved: bool) -> (Cursor, Var) {
        let (draft, now) = (self.generator.child(&parent.draft, true), self.last_end(parent, &deps));
        let things = self.generator.things(&parent.draft, &deps);
        let script = self.generator.script(draft.id);
        (script.options.milli_cpus, script.is_saved, script.deps) = (0, saved, things);
        self.line(parent, Op::Launch { script: draft.id, deps, nested: Vec::new(), saved });
        if saved {
            // A `submit` waits for its arguments.
            parent.now = now;
        }
        let result = self.generator.thing(draft.id, Fate::Value, Vec::new());
        (Cursor { draft, now }, self.generator.private_var(&parent.draft, result))
    }

    fn launch(&mut self, parent: &mut Cursor) {
        let deps = if self.chance(0.3) { self.generator.pick(&parent.draft, 2) } else { Vec::new() };
        let saved = self.chance(0.25);
        let (mut child, var) = self.begin_child(parent, deps, saved);
        let (result, began) = (self.generator.things(&parent.draft, &[var])[0], child.now);
        self.body(&mut child, saved.then_some(result));
        // A saved job's result comes with the last of the refs in it.
        let returned =
            if saved && self.chance(0.4) { std::mem::take(&mut child.draft.live) } else { Vec::new() };
        self.read_the_rest(&mut child);
        if self.chance(0.3) {
            self.generator.script(child.draft.id).options.timeout = Some(child.now - began + MARGIN);
        }
        self.ends.insert(result, self.last_end(&child, &returned));
        if self.generator.maybe_due(0.6) {
            self.generator.script(child.draft.id).options.deadline =
                Some(self.ends[&result] - parent.now + MARGIN);
        }
        self.generator.plan.things[result].inner = self.generator.things(&child.draft, &returned);
        self.line(&child, Op::Return(vec![(result, returned)]));
        (if saved { &mut parent.draft.jobs } else { &mut parent.draft.live }).push(var);
    }

    fn body(&mut self, at: &mut Cursor, own_job: Option<ThingId>) {
        for _ in 0..self.generator.rng.random_range(1..=6) {
            let has_results = !at.draft.live.is_empty() || !at.draft.jobs.is_empty();
            if self.generator.budget > 0 && at.draft.depth < MAX_DEPTH && self.chance(0.6) {
                self.launch(at);
            } else if let Some(job) = own_job.filter(|_| self.chance(0.15)) {
                self.ring(at, job);
            } else if at.draft.live.len() > 1 && self.chance(0.4) {
                self.race(at);
            } else if has_results && self.chance(0.7) {
                self.read(at);
            } else {
                self.work(at);
                if !has_results {
                    return;
                }
            }
        }
    }

    fn read_the_rest(&mut self, at: &mut Cursor) {
        while !at.draft.live.is_empty() || !at.draft.jobs.is_empty() {
            self.read(at);
        }
    }

    /// A `get` that has no timeout, or one that it just meets or just misses.
    fn read(&mut self, at: &mut Cursor) {
        let job = at.draft.jobs.pop_if(|_| at.draft.live.is_empty() || self.chance(0.5));
        let vars = job.map_or_else(|| self.generator.pick(&at.draft, 2), |job| vec![job]);
        at.draft.live.retain(|var| !vars.contains(var));
        let end = self.last_end(at, &vars);
        // Known issues: a client has no clock, and a task may have worked on while one of its futures was held.
        let lines = &self.generator.script(at.draft.id).lines;
        let had_futures = lines.iter().flatten().any(|op| matches!(op, Op::Race { by_futures: true, .. }));
        if at.draft.depth > 0 && !had_futures && end >= at.now + SECOND && self.chance(0.4) {
            self.line(at, Op::Deadline { vars: vars.clone(), timeout: end - at.now - MARGIN, is_met: false });
            self.line(at, Op::Work(MARGIN));
            at.now = end;
        }
        let op = match self.chance(0.6) {
            true => Op::Deadline { vars: vars.clone(), timeout: end - at.now + MARGIN, is_met: true },
            false => Op::Get { vars: vars.clone(), timeout: None },
        };
        self.line(at, op);
        let inner = self.generator.inside(&self.generator.things(&at.draft, &vars));
        self.generator.bind(&mut at.draft, inner);
        at.now = end;
    }

    fn race(&mut self, at: &mut Cursor) {
        let mut vars: Vec<_> = at.draft.live.sample(self.generator.rng, 2).copied().collect();
        vars.sort_by_key(|var| self.last_end(at, &[*var]));
        let (fast, slow) = (vars[0], vars[1]);
        if self.last_end(at, &[fast]) < self.last_end(at, &[slow]) {
            let by_futures = self.chance(0.3);
            self.line(at, Op::Race { slow, fast, by_futures });
            at.now = self.last_end(at, &[fast]);
        }
    }

    /// The job waits, through any number of tasks and jobs, for one that asks for the job's own result and gives up.
    fn ring(&mut self, at: &mut Cursor, job: ThingId) {
        if self.chance(0.4) {
            let (script, var) =
                (self.generator.plan.things[job].maker, self.generator.private_var(&at.draft, job));
            let timeout = SECOND * self.generator.rng.random_range(1..=2);
            self.line(at, Op::OpenJob(script));
            self.line(at, Op::Deadline { vars: vec![var], timeout, is_met: false });
            at.now += timeout;
            return;
        }
        let saved = self.chance(0.5);
        let (mut child, var) = self.begin_child(at, Vec::new(), saved);
        self.ring(&mut child, job);
        let result = self.generator.things(&at.draft, &[var])[0];
        self.line(&child, Op::Return(vec![(result, Vec::new())]));
        self.line(at, Op::Get { vars: vec![var], timeout: None });
        at.now = child.now;
    }
}
