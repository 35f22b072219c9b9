//! Making a plan from a seed. Each seed turns on its own mix of features, so that rare ones meet.

mod due;
mod timed;
mod untidy;

use std::time::Duration;

use hopstep_protocol::Options;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub use self::timed::generate_timed;
use crate::plan::{
    AMPLE, Audience, BRIEF, FUNCTIONS, Fate, GENEROUS, LONG_RACERS, Op, Plan, SHORT_RACER, Script, ScriptId,
    Thing, ThingId, Var,
};

/// More than any run's faults use up.
const RETRIES: u32 = 30;
const MAX_DEPTH: u32 = 4;

#[derive(Clone, Copy)]
enum Feature {
    Deps,
    NestedRefs,
    ReturnedRefs,
    Puts,
    Large,
    ManyReturns,
    Raises,
    Flaky,
    Timeouts,
    Hangs,
    Cancels,
    Races,
    Waits,
    Drops,
    Pinned,
    Saved,
    NoRetries,
    Noise,
    NoisyValues,
    Stumbles,
    CompletionOrder,
    Futures,
    Deadlines,
    Keyless,
    TasksSubmit,
    SharedProcesses,
    MaxCalls,
}

struct Generator<'a> {
    rng: &'a mut SmallRng,
    plan: Plan,
    features: u32,
    nodes: usize,
    sessions: usize,
    is_storm: bool,
    /// Tasks may have the option `deadline`. Without this, nothing is drawn for it.
    is_due: bool,
    /// How many more scripts the current client thread may lead to.
    budget: u32,
}

/// A script that is being written.
struct Draft {
    id: ScriptId,
    depth: u32,
    /// The variables that it may still use.
    live: Vec<Var>,
    /// Saved jobs whose results it has yet to ask for. They are no refs, so nothing else can be done with them.
    jobs: Vec<Var>,
}

pub fn generate(rng: &mut SmallRng, nodes: usize, sessions: usize, is_storm: bool, is_due: bool) -> Plan {
    let features = rng.random::<u32>() & if rng.random() { rng.random() } else { u32::MAX };
    let plan = Plan::default();
    let mut generator = Generator { rng, plan, features, nodes, sessions, is_storm, is_due, budget: 0 };
    let size = *[3, 5, 8, 14, 24].choose(generator.rng).unwrap_or(&1);
    let mut clients = vec![vec![generator.client_thread(size, sessions > 0)]];
    if generator.rng.random_bool(0.4) {
        let production = generator.client_thread(size, false);
        if generator.rng.random() { clients.push(vec![production]) } else { clients[0].push(production) }
    }
    Plan { clients, ..generator.plan }
}

impl Generator<'_> {
    fn maybe(&mut self, feature: Feature, chance: f64) -> bool {
        self.features >> feature as u32 & 1 == 1 && self.rng.random_bool(chance)
    }

    fn script(&mut self, id: ScriptId) -> &mut Script {
        &mut self.plan.scripts[id]
    }

    fn line(&mut self, draft: &Draft, op: Op) {
        self.script(draft.id).lines.push(vec![op]);
    }

    fn client_thread(&mut self, size: u32, debugged: bool) -> ScriptId {
        let id = self.plan.scripts.len();
        let audience = if debugged { Audience::Open } else { Audience::Nobody };
        self.plan.scripts.push(Script { job: id, audience, completions: Some(1), ..Script::default() });
        self.budget = size;
        let mut draft = Draft { id, depth: 0, live: Vec::new(), jobs: Vec::new() };
        // Time for the sessions to set their first breakpoints.
        self.line(&draft, Op::Work(Duration::from_millis(2)));
        self.launches(&mut draft);
        for _ in 0..self.rng.random_range(0..5) {
            self.statement(&mut draft);
        }
        while let Some(var) = draft.jobs.pop().or_else(|| draft.live.pop()) {
            self.get(&mut draft, vec![var]);
        }
        self.line(&draft, Op::Return(Vec::new()));
        id
    }

    fn pick(&mut self, draft: &Draft, most: usize) -> Vec<Var> {
        let count = self.rng.random_range(1..=most);
        draft.live.sample(self.rng, count).copied().collect()
    }

    fn pick_if(&mut self, feature: Feature, chance: f64, draft: &Draft) -> Vec<Var> {
        if self.maybe(feature, chance) { self.pick(draft, 2) } else { Vec::new() }
    }

    fn things(&self, draft: &Draft, vars: &[Var]) -> Vec<ThingId> {
        vars.iter().map(|var| self.plan.scripts[draft.id].vars[*var]).collect()
    }

    fn thing(&mut self, maker: ScriptId, fate: Fate, inner: Vec<ThingId>) -> ThingId {
        let large = self.maybe(Feature::Large, 0.3);
        self.plan.things.push(Thing { fate, inner, large, is_repeatable: false, maker });
        self.plan.things.len() - 1
    }

    /// A variable that only the statement which makes it will use.
    fn private_var(&mut self, draft: &Draft, thing: ThingId) -> Var {
        self.script(draft.id).vars.push(thing);
        self.script(draft.id).vars.len() - 1
    }

    fn bind(&mut self, draft: &mut Draft, things: impl IntoIterator<Item = ThingId>) {
        for thing in things {
            let var = self.private_var(draft, thing);
            draft.live.push(var);
        }
    }

    fn inside(&self, things: &[ThingId]) -> Vec<ThingId> {
        things.iter().flat_map(|thing| &self.plan.things[*thing].inner).copied().collect()
    }

    fn first_error(&self, things: &[ThingId]) -> Option<Fate> {
        things.iter().map(|thing| self.plan.things[*thing].fate).find(|fate| *fate != Fate::Value)
    }

    fn generous_timeout(&mut self) -> Option<Duration> {
        self.maybe(Feature::Timeouts, 0.7).then_some(GENEROUS)
    }

    fn work(&mut self) -> Op {
        let most_micros = *[100, 2_000, 30_000].choose(self.rng).unwrap_or(&1);
        Op::Work(Duration::from_micros(self.rng.random_range(0..most_micros)))
    }

    fn statement(&mut self, draft: &mut Draft) {
        let may_launch = self.budget > 0 && draft.depth < MAX_DEPTH;
        if let Some(job) = draft.jobs.pop_if(|_| self.rng.random()) {
            self.get(draft, vec![job]);
        } else if may_launch && self.maybe_due(0.1) {
            self.run_late(draft);
        } else if may_launch && self.maybe(Feature::Hangs, 0.1) {
            self.hang(draft);
        } else if may_launch && self.maybe(Feature::Races, 0.12) {
            self.race(draft);
        } else if may_launch && self.maybe(Feature::Cancels, 0.12) {
            self.cancel(draft);
        } else if may_launch && self.maybe(Feature::NoRetries, 0.15) {
            self.inherit_without_retries(draft);
        } else if may_launch && self.maybe(Feature::CompletionOrder, 0.2) {
            self.launch_in_completion_order(draft);
        } else if may_launch && self.maybe(Feature::Deadlines, 0.06) {
            self.miss_deadline(draft);
        } else if self.maybe(Feature::Puts, 0.15) {
            let nested = self.pick_if(Feature::NestedRefs, 0.4, draft);
            let thing = self.thing(draft.id, Fate::Value, self.things(draft, &nested));
            self.plan.things[thing].is_repeatable = !self.maybe(Feature::NoisyValues, 0.5);
            self.line(draft, Op::Put { thing, nested });
            self.bind(draft, [thing]);
        } else if may_launch && self.rng.random_bool(0.5) {
            self.launches(draft);
        } else if draft.live.is_empty() || self.rng.random_bool(0.2) {
            let work = self.work();
            self.line(draft, work);
        } else if self.maybe(Feature::Drops, 0.15) {
            let var = draft.live.swap_remove(self.rng.random_range(0..draft.live.len()));
            self.line(draft, Op::Drop(var));
        } else if self.maybe(Feature::Waits, 0.3) {
            let vars = self.pick(draft, 3);
            let count = self.rng.random_range(1..=vars.len() as u32);
            let timeout =
                if self.rng.random_bool(0.2) { Some(Duration::ZERO) } else { self.generous_timeout() };
            self.line(draft, Op::Wait { vars, count, timeout });
        } else {
            let vars = self.pick(draft, 3);
            self.get(draft, vars);
        }
    }

    fn get(&mut self, draft: &mut Draft, vars: Vec<Var>) {
        let (things, timeout) = (self.things(draft, &vars), self.generous_timeout());
        self.line(draft, Op::Get { vars, timeout });
        if self.first_error(&things).is_none() {
            self.bind(draft, self.inside(&things));
        }
    }

    /// One line that launches up to three tasks, and may wait for them too.
    fn launches(&mut self, draft: &mut Draft) {
        let (mut line, first) = (Vec::new(), draft.live.len());
        for _ in 0..*[1, 1, 2, 3].choose(self.rng).unwrap_or(&1) {
            let (feature, chance) =
                if draft.depth == 0 { (Feature::Saved, 0.5) } else { (Feature::TasksSubmit, 0.2) };
            if self.maybe(feature, chance) {
                line.push(self.submit(draft));
                continue;
            }
            let (op, results) = self.launch(draft, false, true);
            line.push(op);
            self.bind(draft, results);
        }
        if draft.live.len() > first && self.rng.random_bool(0.4) {
            self.get(draft, draft.live[first..].to_vec());
            line.extend(self.script(draft.id).lines.pop().into_iter().flatten());
        }
        self.script(draft.id).lines.push(line);
    }

    /// Adds an empty script. It is `certain` to run if its parent does.
    fn child(&mut self, parent: &Draft, certain: bool) -> Draft {
        self.budget = self.budget.saturating_sub(1);
        let id = self.plan.scripts.len();
        let Script { mut job, mut audience, completions, flaky, .. } = self.plan.scripts[parent.id];
        if parent.depth == 0 {
            job = id;
            if audience == Audience::Open && self.rng.random_bool(if self.is_storm { 0.5 } else { 0.7 }) {
                audience = Audience::Marked(self.rng.random_range(0..self.sessions));
            }
        }
        let node = self.maybe(Feature::Pinned, 0.4).then(|| self.rng.random_range(0..self.nodes));
        let mut options = Options {
            max_retries: RETRIES,
            spread: self.rng.random_bool(0.7),
            node: node.map(|node| format!("n{node}").into()),
            timeout: self.generous_timeout(),
            ..Options::default()
        };
        options.change_process(|process| {
            process.shared = self.maybe(Feature::SharedProcesses, 0.6);
            process.max_calls = self.maybe(Feature::MaxCalls, 0.2).into();
        });
        let function = self.rng.random_range(0..FUNCTIONS.len());
        let completions = completions.filter(|_| certain && !flaky);
        let noise = self.noise();
        let script = Script { function, job, audience, options, completions, noise, ..Script::default() };
        self.plan.scripts.push(Script { parent: Some(parent.id), ..script });
        Draft { id, depth: parent.depth + 1, live: Vec::new(), jobs: Vec::new() }
    }

    fn launch(&mut self, parent: &Draft, saved: bool, certain: bool) -> (Op, Vec<ThingId>) {
        let deps = self.pick_if(Feature::Deps, 0.5, parent);
        let nested = self.pick_if(Feature::NestedRefs, 0.5, parent);
        let (dep_things, nested_things) = (self.things(parent, &deps), self.things(parent, &nested));
        if !self.maybe(Feature::NoisyValues, 0.3) {
            dep_things.iter().for_each(|thing| self.plan.things[*thing].is_repeatable = true);
        }
        let mut draft = self.child(parent, certain);
        let (id, error) = (draft.id, self.first_error(&dep_things));
        let returns = if !saved && self.maybe(Feature::ManyReturns, 0.3) { 2 } else { 1 };
        self.bind(&mut draft, [nested_things, self.inside(&dep_things)].concat());
        self.script(id).is_saved = saved;
        self.script(id).deps = dep_things;
        self.script(id).ref_arguments = draft.live.len();
        self.script(id).options.returns = returns;
        self.script(id).options.deadline = self.maybe_due(0.5).then_some(AMPLE);
        let results = if let Some(error) = error {
            self.script(id).completions = Some(0);
            (0..returns).map(|_| self.thing(id, error, Vec::new())).collect()
        } else {
            self.body(draft, returns)
        };
        (Op::Launch { script: id, deps, nested, saved }, results)
    }

    fn body(&mut self, mut draft: Draft, returns: u32) -> Vec<ThingId> {
        self.script(draft.id).flaky = self.maybe(Feature::Flaky, if self.is_storm { 0.5 } else { 0.15 });
        self.stumble(&mut draft);
        if self.is_storm && self.budget > 0 && draft.depth < MAX_DEPTH {
            self.launches(&mut draft);
        }
        for _ in 0..self.rng.random_range(1..6) {
            self.statement(&mut draft);
        }
        while let Some(job) = draft.jobs.pop_if(|_| self.rng.random_bool(0.8)) {
            self.get(&mut draft, vec![job]);
        }
        if self.maybe(Feature::Raises, 0.15) {
            self.line(&draft, Op::Raise);
            return (0..returns)
                .map(|_| self.thing(draft.id, Fate::RaisedBy(draft.id), Vec::new()))
                .collect();
        }
        let mut values = Vec::new();
        for _ in 0..returns {
            let vars = self.pick_if(Feature::ReturnedRefs, 0.6, &draft);
            values.push((self.thing(draft.id, Fate::Value, self.things(&draft, &vars)), vars));
        }
        let results = values.iter().map(|(thing, _)| *thing).collect();
        self.line(&draft, Op::Return(values));
        results
    }

    /// Launches a task that does one thing. It takes no slot, so that it holds up nothing else.
    fn leaf(&mut self, parent: &Draft, op: Op, fate: Fate) -> (ScriptId, Var) {
        let draft = self.child(parent, fate == Fate::Value);
        let (script, thing) = (draft.id, self.thing(draft.id, fate, Vec::new()));
        self.script(script).options.milli_cpus = 0;
        self.script(script).lines = vec![vec![op], vec![Op::Return(vec![(thing, Vec::new())])]];
        self.line(parent, Op::Launch { script, deps: Vec::new(), nested: Vec::new(), saved: false });
        (script, self.private_var(parent, thing))
    }

    fn hang(&mut self, draft: &Draft) {
        let stubborn = self.rng.random_bool(0.3);
        let (script, var) = self.leaf(draft, Op::Hang { stubborn }, Fate::Fails);
        let times_out = self.rng.random();
        self.script(script).options.timeout = Some(if times_out { BRIEF } else { GENEROUS });
        self.script(script).options.max_retries = 1;
        if !times_out {
            self.line(draft, Op::Get { vars: vec![var], timeout: Some(BRIEF) });
            self.line(draft, Op::Cancel(var));
        }
        self.line(draft, Op::Get { vars: vec![var], timeout: None });
    }

    fn race(&mut self, draft: &Draft) {
        let length = LONG_RACERS[self.rng.random_range(0..LONG_RACERS.len())];
        let (_, slow) = self.leaf(draft, Op::Work(length), Fate::Value);
        let (_, fast) = self.leaf(draft, Op::Work(SHORT_RACER), Fate::Value);
        // The order of a client's futures is not promised.
        let by_futures = draft.depth > 0 && self.maybe(Feature::Futures, 0.6);
        self.line(draft, Op::Race { slow, fast, by_futures });
    }

    fn inherit_without_retries(&mut self, draft: &Draft) {
        let var = self.ref_without_retries(draft);
        self.line(draft, Op::Get { vars: vec![var], timeout: None });
    }

    /// The ref of a task that has no retries, as one or more tasks have returned it.
    fn ref_without_retries(&mut self, later_owner: &Draft) -> Var {
        let saved = later_owner.depth == 0 && self.maybe(Feature::Saved, 0.3);
        let draft = self.child(later_owner, true);
        let var = if draft.depth < MAX_DEPTH && self.rng.random_bool(0.3) {
            self.ref_without_retries(&draft)
        } else {
            let work = self.work();
            let (leaf, var) = self.leaf(&draft, work, Fate::Unsure);
            let options = &mut self.script(leaf).options;
            (options.max_retries, options.timeout) = (0, None);
            var
        };
        let inner = self.things(&draft, &[var]);
        let result = self.thing(draft.id, Fate::Value, inner.clone());
        self.script(draft.id).is_saved = saved;
        self.line(&draft, Op::Return(vec![(result, vec![var])]));
        self.line(later_owner, Op::Launch { script: draft.id, deps: Vec::new(), nested: Vec::new(), saved });
        let vars = vec![self.private_var(later_owner, result)];
        self.line(later_owner, Op::Get { vars, timeout: None });
        self.private_var(later_owner, inner[0])
    }

    fn cancel(&mut self, draft: &Draft) {
        let (launch, results) = self.launch(draft, false, false);
        results.iter().for_each(|thing| self.plan.things[*thing].fate = Fate::Unsure);
        let vars: Vec<_> = results.into_iter().map(|thing| self.private_var(draft, thing)).collect();
        for op in [launch, self.work(), Op::Cancel(vars[0]), Op::Get { vars: vec![vars[0]], timeout: None }] {
            self.line(draft, op);
        }
    }
}
