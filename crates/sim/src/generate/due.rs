//! Tasks that miss their `deadline`.

use rand::RngExt;

use super::{Draft, Generator};
use crate::plan::{DEADLINE, Fate, GENEROUS, Op, ScriptId, Var};

impl Generator<'_> {
    pub(super) fn maybe_due(&mut self, chance: f64) -> bool {
        self.is_due && self.rng.random_bool(chance)
    }

    /// Launches a task that never ends, and waits until a deadline has failed it, and perhaps a task that needs it.
    pub(super) fn run_late(&mut self, draft: &Draft) {
        let script = if self.rng.random() { self.hang_until_late(draft) } else { self.parent_of_late(draft) };
        self.script(script).options.deadline = Some(DEADLINE);
    }

    fn hang_until_late(&mut self, draft: &Draft) -> ScriptId {
        let (script, var) = self.leaf(draft, Op::Hang { stubborn: false }, Fate::Late);
        // This ends it if a fault takes away the task that would cancel it.
        self.script(script).options.timeout = Some(GENEROUS);
        if self.rng.random_bool(0.3) {
            self.reader_of_late(draft, var);
        }
        self.line(draft, Op::Get { vars: vec![var], timeout: None });
        self.line(draft, Op::Cancel(var));
        script
    }

    fn reader_of_late(&mut self, draft: &Draft, var: Var) {
        let (script, result) = self.leaf(draft, Op::Work(DEADLINE), Fate::Late);
        let deps = self.things(draft, &[var]);
        (self.script(script).deps, self.script(script).options.deadline) = (deps, Some(DEADLINE / 2));
        self.script(draft.id).lines.pop();
        self.line(draft, Op::Launch { script, deps: vec![var], nested: Vec::new(), saved: false });
        self.line(draft, Op::Get { vars: vec![result], timeout: None });
    }

    /// Its child has no deadline of its own, and it goes on working when that has failed.
    fn parent_of_late(&mut self, draft: &Draft) -> ScriptId {
        let parent = self.child(draft, false);
        let (script, result) = (parent.id, self.thing(parent.id, Fate::Late, Vec::new()));
        self.hang_until_late(&parent);
        self.line(&parent, Op::Hang { stubborn: false });
        let options = &mut self.script(script).options;
        (options.milli_cpus, options.timeout) = (0, Some(GENEROUS));
        self.line(draft, Op::Launch { script, deps: Vec::new(), nested: Vec::new(), saved: false });
        let var = self.private_var(draft, result);
        self.line(draft, Op::Get { vars: vec![var], timeout: None });
        self.line(draft, Op::Cancel(var));
        script
    }
}
