//! A ref has one value, and every answer is one that some undisturbed run would give.
//!
//! Each run of a task returns other values. So whatever an answer was computed from, through any number of tasks,
//! must hold one value of each thing. Work that saw another has been done in vain, which is all that a fault may cost.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::Renames;
use hopstep_protocol::{ObjectId, Outcome};

use super::{Oracle, RunId};
use crate::plan::{ScriptId, ThingId};
use crate::value::Value;

#[derive(Default)]
pub struct Values {
    /// The runs whose results each ref has been read as.
    made_by: BTreeMap<ObjectId, Vec<RunId>>,
    sources: BTreeMap<RunId, Sources>,
    /// What each ref was last read as.
    last: BTreeMap<ObjectId, Value>,
    /// When each run first read each ref, or the one that it had in that ref's place before an adoption.
    pub(super) own_reads: BTreeMap<(RunId, ObjectId), Duration>,
}

/// What can differ between two runs of a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// The run that made it.
    Thing(ThingId),
    /// What its launcher drew for its call.
    Noise(ScriptId),
}

/// All that a run has read or drawn, and that those values were computed from.
#[derive(Clone, Default)]
struct Sources {
    values: BTreeMap<Source, usize>,
    clash: Option<(Source, [usize; 2])>,
}

impl Sources {
    fn add(&mut self, source: Source, value: usize) {
        let other = self.values.insert(source, value).filter(|other| *other != value);
        self.clash = self.clash.or(other.map(|other| (source, [other, value])));
    }
}

impl Oracle {
    /// The run has made a call of the script with this in it, or is such a call.
    pub fn note_noise(&mut self, run: RunId, script: ScriptId, drawn: Option<usize>) {
        if let Some(drawn) = drawn {
            self.values.sources.entry(run).or_default().add(Source::Noise(script), drawn);
        }
    }

    pub fn note_renames(&mut self, run: RunId, renames: &Renames) {
        for (old, new) in renames {
            if let Some(&at) = self.values.own_reads.get(&(run, *old)) {
                self.values.own_reads.entry((run, *new)).or_insert(at);
            }
        }
    }

    pub fn rests_on_noise(&self, run: RunId) -> bool {
        let last = self.values.sources.get(&run).and_then(|it| it.values.last_key_value());
        matches!(last, Some((Source::Noise(_), _)))
    }

    pub(super) fn check_value(&mut self, reader: RunId, object: ObjectId, outcome: &Outcome) {
        let Some(Value { number: thing, nonce: maker @ 1.. }) = outcome.payload().map(Value::of) else {
            return;
        };
        self.check_decider(reader, object, maker);
        let mut new = self.values.sources.get(&maker).cloned().unwrap_or_default();
        new.add(Source::Thing(thing), maker);
        let sources = self.values.sources.entry(reader).or_default();
        sources.clash = sources.clash.or(new.clash);
        new.values.into_iter().for_each(|(source, value)| sources.add(source, value));
        match sources.clash.filter(|_| self.runs[reader].task.is_none()) {
            Some((Source::Thing(thing), runs)) => {
                let detail = format!("{} has thing {thing} from runs {runs:?}", self.name(reader));
                self.broken("an answer rests on one value of each ref", detail);
            }
            Some((Source::Noise(script), drawn)) => {
                let noise = self.plan.scripts[script].noise;
                let detail = format!("{} has s{script} with {noise:?} {drawn:?}", self.name(reader));
                self.broken("a call never gets another call's result", detail);
            }
            None => {}
        }
    }

    /// Any two reads agree, whatever becomes of the readers' results.
    pub(super) fn compare_reads(&mut self, run: RunId, object: ObjectId, outcome: &Outcome) {
        self.values.own_reads.entry((run, object)).or_insert(self.now);
        let Some(value) = outcome.payload().map(Value::of) else { return };
        if self.values.last.insert(object, value).is_some_and(|it| it != value) {
            self.broken("a ref's value never changes", format!("{} read another {object}", self.name(run)));
        }
    }

    /// Not even work that is done in vain sees two results of one launch, while the machine that launched it lives.
    fn check_decider(&mut self, reader: RunId, object: ObjectId, maker: RunId) {
        let makers = self.values.made_by.entry(object).or_default();
        if makers.contains(&maker) {
            return;
        }
        let task = self.runs[maker].task;
        let is_second = makers.iter().any(|other| self.runs[*other].task == task);
        makers.push(maker);
        let launcher = self.ancestry(maker).next().map(|launch| self.runs[launch.by].peer);
        if is_second && launcher.is_some_and(|peer| !self.evicted.contains(&peer)) {
            self.broken(
                "a ref's value never changes",
                format!("{} read another {object}", self.name(reader)),
            );
        }
    }
}
