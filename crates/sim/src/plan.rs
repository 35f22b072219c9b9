//! Programs whose every value can be checked, though their runs differ.
//!
//! Each script is launched by one operation of one other script, so it names a task across all retries of its
//! ancestors. Each thing names a result or a `put` in the same way.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::{BlobId, Call, Function, Options, TaskId};

pub type ScriptId = usize;
pub type ThingId = usize;
/// An index into a script's refs, in the order in which it came by them.
pub type Var = usize;

/// No job takes half as long as this, unless a pause or a fault holds it up.
pub const GENEROUS: Duration = Duration::from_secs(24);
/// A `deadline` that only a pause could make a task miss.
pub const AMPLE: Duration = Duration::from_secs(60);
/// The timeout on a task that never ends.
pub const BRIEF: Duration = Duration::from_millis(200);
pub const SHORT_RACER: Duration = Duration::from_millis(20);
/// A stall can outlast the first without an eviction.
pub const LONG_RACERS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];
/// The timeout of a `get` whose result takes `OVERDUE`.
pub const DEADLINE: Duration = Duration::from_secs(1);
pub const OVERDUE: Duration = Duration::from_secs(3);
pub const CODE: BlobId = BlobId([1; 16]);
pub const FUNCTIONS: [&str; 4] = ["f0", "f1", "f2", "f3"];

#[derive(Default)]
pub struct Plan {
    pub scripts: Vec<Script>,
    pub things: Vec<Thing>,
    /// The threads of each client.
    pub clients: Vec<Vec<ScriptId>>,
    /// Its races and deadlines are close, and no fault may decide them.
    pub is_timed: bool,
}

#[derive(Debug)]
pub struct Thing {
    pub fate: Fate,
    /// What the refs inside it are.
    pub inner: Vec<ThingId>,
    pub large: bool,
    /// Every run makes it alike, unless that run's `Noise` went into it. So a retry can repeat a call that takes it.
    pub is_repeatable: bool,
    pub maker: ScriptId,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Value,
    RaisedBy(ScriptId),
    /// Its task never ends, and is cancelled or times out.
    Fails,
    /// Its task never ends, and misses its deadline or an ancestor's.
    Late,
    /// Its task is cancelled, perhaps too late, or has no retries.
    Unsure,
}

#[derive(Debug, Default)]
pub struct Script {
    pub function: usize,
    /// The top-level script of its job.
    pub job: ScriptId,
    pub parent: Option<ScriptId>,
    pub is_saved: bool,
    /// Each `submit` of it begins another job.
    pub is_keyless: bool,
    pub noise: Noise,
    pub audience: Audience,
    pub options: Options,
    pub deps: Vec<ThingId>,
    /// How many of its variables come inside its arguments.
    pub ref_arguments: usize,
    pub vars: Vec<ThingId>,
    pub lines: Vec<Vec<Op>>,
    /// Its first attempt raises an exception that is retried.
    pub flaky: bool,
    /// How often it runs to its end if there is no fault, where that is certain.
    pub completions: Option<u32>,
}

/// What differs in a script's call, from one run of its parent to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Noise {
    #[default]
    None,
    /// An argument is a time, a uuid or a seed.
    Time,
    /// An argument is a small random number, which looks like any other.
    Dice,
    /// The function is a closure over such a value.
    Closure,
    /// An argument is a dict, whose order goes into the result.
    DictOrder,
    /// An argument is a set. Its pickles differ, and the calls are equal.
    SetOrder,
}

/// Who may debug a job.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Audience {
    #[default]
    Nobody,
    /// It is launched inside this session's `marking()`.
    Marked(usize),
    /// It is unmarked, but an attach, a catch or a `follow` may come to it.
    Open,
}

#[derive(Clone, Debug)]
pub enum Op {
    Work(Duration),
    /// Works for up to this long, and for another time in each run.
    Vary(Duration),
    /// Works for ever. If `stubborn`, it ignores an interrupt.
    Hang {
        stubborn: bool,
    },
    Launch {
        script: ScriptId,
        deps: Vec<Var>,
        nested: Vec<Var>,
        saved: bool,
    },
    Put {
        thing: ThingId,
        nested: Vec<Var>,
    },
    /// If all are values, the refs inside them become variables. After a generous timeout, it asks again.
    Get {
        vars: Vec<Var>,
        timeout: Option<Duration>,
    },
    Wait {
        vars: Vec<Var>,
        count: u32,
        timeout: Option<Duration>,
    },
    /// Waits for the first of a long task and a short one.
    Race {
        slow: Var,
        fast: Var,
        by_futures: bool,
    },
    /// A `get` that must time out after `DEADLINE`.
    Miss(Var),
    /// A `get` whose outcome is known. If it is met, it is as any other.
    Deadline {
        vars: Vec<Var>,
        timeout: Duration,
        is_met: bool,
    },
    /// Makes a variable of the result of a job that another script has submitted.
    OpenJob(ScriptId),
    /// Waits for one more of these, as `as_completed` does.
    WaitNext(Vec<Var>),
    /// One launch for each ref of that `WaitNext`, and its first result. Makes the one whose ref has just come.
    LaunchNext(Vec<(Op, Var)>),
    /// A first attempt raises an exception that is retried.
    Stumble,
    Cancel(Var),
    Drop(Var),
    Return(Vec<(ThingId, Vec<Var>)>),
    Raise,
}

impl Plan {
    /// The scripts that make what this one has refs to, or refs inside those.
    pub fn makers_for(&self, id: ScriptId) -> impl Iterator<Item = ScriptId> {
        let Script { vars, deps, .. } = &self.scripts[id];
        let mut unvisited = [&vars[..], deps].concat();
        std::iter::from_fn(move || {
            let thing = &self.things[unvisited.pop()?];
            unvisited.extend(&thing.inner);
            Some(thing.maker)
        })
    }

    /// These scripts, and all that they may wait for, directly or not.
    pub fn needed_by(&self, mut scripts: Vec<ScriptId>) -> BTreeSet<ScriptId> {
        let mut seen = BTreeSet::new();
        while let Some(id) = scripts.pop() {
            if seen.insert(id) {
                scripts.extend(self.makers_for(id));
            }
        }
        seen
    }

    pub fn print(&self) {
        for (id, script) in self.scripts.iter().enumerate() {
            let Script { job, audience, flaky, deps, vars, options, noise, is_keyless, .. } = script;
            let (function, node, timeout) = (FUNCTIONS[script.function], &options.node, options.timeout);
            println!("s{id} {function} of job s{job}, {audience:?}, on {node:?}, timeout {timeout:?}");
            println!(
                "    noise {noise:?}, keyless {is_keyless}, flaky {flaky}, deadline {:?}",
                options.deadline
            );
            println!("    deps {deps:?}, vars {vars:?}, lines {:?}", script.lines);
        }
    }
}

/// A call that is no part of any plan.
pub fn call(task: TaskId) -> Call {
    let (args, deps, options) = Default::default();
    Call { task, code: CODE, function: Function { group: CODE, index: 0 }, args, deps, options }
}
