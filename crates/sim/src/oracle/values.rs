//! A ref has one value, and every answer is one that some undisturbed run would give.
//!
//! Each run of a task returns other values. So whatever an answer was computed from, through any number of tasks,
//! must hold one value of each thing. Work that saw another has been done in vain, which is all that a fault may cost.

use std::collections::BTreeMap;

use hopstep_protocol::{ObjectId, Outcome};

use super::{Oracle, RunId};
use crate::plan::ThingId;
use crate::value::Value;

#[derive(Default)]
pub struct Values {
    /// The runs whose results each ref has been read as.
    made_by: BTreeMap<ObjectId, Vec<RunId>>,
    sources: BTreeMap<RunId, Sources>,
    /// What each ref was last read as, by anyone and by each run.
    last: BTreeMap<(ObjectId, Option<RunId>), Value>,
}

/// All that a run has read, and that those values were computed from.
#[derive(Clone, Default)]
struct Sources {
    made_by: BTreeMap<ThingId, RunId>,
    clash: Option<(ThingId, [RunId; 2])>,
}

impl Oracle {
    pub(super) fn check_value(&mut self, reader: RunId, object: ObjectId, outcome: &Outcome) {
        let Some(Value { number: thing, nonce: maker @ 1.. }) = outcome.payload().map(Value::of) else {
            return;
        };
        self.check_decider(reader, object, maker);
        let mut new = self.values.sources.get(&maker).cloned().unwrap_or_default();
        new.made_by.insert(thing, maker);
        let sources = self.values.sources.entry(reader).or_default();
        sources.clash = sources.clash.or(new.clash);
        for (thing, maker) in new.made_by {
            let other = sources.made_by.insert(thing, maker).filter(|other| *other != maker);
            sources.clash = sources.clash.or(other.map(|other| (thing, [other, maker])));
        }
        if let Some((thing, runs)) = sources.clash.filter(|_| self.runs[reader].task.is_none()) {
            let detail = format!("{} has thing {thing} from runs {runs:?}", self.name(reader));
            self.broken("an answer rests on one value of each ref", detail);
        }
    }

    /// Where no adoption can have replaced a value, any two reads agree, whatever becomes of the readers' results.
    pub(super) fn compare_reads(&mut self, run: RunId, object: ObjectId, outcome: &Outcome) {
        let Some(value) = outcome.payload().map(Value::of) else { return };
        let mut differs =
            |reader| self.values.last.insert((object, reader), value).is_some_and(|it| it != value);
        let (for_itself, for_others) = (differs(Some(run)), differs(None));
        let is_client = self.runs[run].task.is_none();
        if for_itself && is_client || (for_itself || for_others) && !self.may_stand_for_another(object) {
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
