//! What real programs do, so that no retry need repeat its first attempt's calls.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Draft, Feature, Generator, MAX_DEPTH};
use crate::plan::{FUNCTIONS, Fate, Noise, OVERDUE, Op, SHORT_RACER};

/// Time enough for a child to pause, and to be shown.
const BEFORE_STUMBLE: Duration = Duration::from_millis(300);

impl Generator<'_> {
    pub(super) fn noise(&mut self) -> Noise {
        let kinds = [Noise::Time, Noise::Dice, Noise::Closure, Noise::DictOrder, Noise::SetOrder];
        let chosen = self.maybe(Feature::Noise, 0.5).then(|| kinds.choose(self.rng));
        chosen.flatten().copied().unwrap_or_default()
    }

    pub(super) fn submit(&mut self, parent: &mut Draft) -> Op {
        let (id, is_keyless) = (self.plan.scripts.len(), self.maybe(Feature::Keyless, 0.7));
        // A key names the job of the first attempt that gave it, so all attempts must mean the same call.
        let is_fixed = !is_keyless && parent.depth > 0;
        let live = if is_fixed { Vec::new() } else { parent.live.clone() };
        let (launch, results) = self.launch(&Draft { live, jobs: Vec::new(), ..*parent }, true, true);
        parent.jobs.push(self.private_var(parent, results[0]));
        self.script(id).is_keyless = is_keyless;
        if is_fixed {
            self.script(id).noise = Noise::None;
        }
        launch
    }

    /// A flaky script may raise while its children still run.
    pub(super) fn stumble(&mut self, draft: &mut Draft) {
        let may_launch = self.budget > 0 && draft.depth < MAX_DEPTH;
        if may_launch && self.script(draft.id).flaky && self.maybe(Feature::Stumbles, 0.7) {
            let (launch, results) = self.launch(draft, false, true);
            self.bind(draft, results);
            self.script(draft.id).lines.push(vec![launch, Op::Vary(BEFORE_STUMBLE), Op::Stumble]);
        }
    }

    /// `for item in as_completed(items): function.remote(item)`
    pub(super) fn launch_in_completion_order(&mut self, draft: &mut Draft) {
        let count = self.rng.random_range(2..=3);
        let items: Vec<_> =
            (0..count).map(|_| self.leaf(draft, Op::Vary(SHORT_RACER / 2), Fate::Value).1).collect();
        let (function, noise) = (self.rng.random_range(0..FUNCTIONS.len()), self.noise());
        let mut launches = Vec::new();
        for item in &items {
            let (id, first) = (self.plan.scripts.len(), self.script(draft.id).vars.len());
            let (launch, results) =
                self.launch(&Draft { live: vec![*item], jobs: Vec::new(), ..*draft }, false, true);
            (self.script(id).function, self.script(id).noise) = (function, noise);
            self.bind(draft, results);
            launches.push((launch, first));
        }
        let line = vec![Op::WaitNext(items), Op::LaunchNext(launches)];
        self.script(draft.id).lines.extend(vec![line; count]);
    }

    /// Gives up on a task that needs a short one and a long one. A pause of the short one must not hide that.
    pub(super) fn miss_deadline(&mut self, draft: &Draft) {
        let both = self.child(draft, true);
        let vars = [SHORT_RACER, OVERDUE].map(|time| self.leaf(&both, Op::Work(time), Fate::Value).1).into();
        let result = self.thing(both.id, Fate::Value, Vec::new());
        self.line(&both, Op::Get { vars, timeout: None });
        self.line(&both, Op::Return(vec![(result, Vec::new())]));
        self.line(draft, Op::Launch { script: both.id, deps: Vec::new(), nested: Vec::new(), saved: false });
        let var = self.private_var(draft, result);
        self.line(draft, Op::Miss(var));
    }
}
