//! Each task, actor, call and `put`, with all that could excuse an error in the place of its value, or a second run.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::actors::Part;
use hopstep_protocol::{Call, ObjectId, Outcome, Payload, PeerId, TaskId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Task,
    Actor,
    Call,
    Put,
}

#[derive(Debug)]
pub struct Thing {
    pub kind: Kind,
    /// The latest-made actor that it may need.
    pub rank: usize,
    /// How many levels it may launch.
    pub depth_left: u32,
    /// How many were made before it.
    age: usize,
    owner: PeerId,
    parent: Option<TaskId>,
    has_retries: bool,
    /// Its arguments, what it has read, and its actor.
    inputs: BTreeSet<TaskId>,
    /// It has been in a call's arguments, which only lends it.
    is_lent: bool,
    needs: Vec<PeerId>,
    /// The node of each run.
    runs: Vec<PeerId>,
    has_ended: bool,
    value: Option<Payload>,
}

impl Thing {
    pub fn new(kind: Kind, owner: PeerId, rank: usize, depth_left: u32) -> Self {
        let (parent, has_retries, inputs, is_lent, needs, runs, has_ended, value) = Default::default();
        Self {
            kind,
            rank,
            depth_left,
            age: 0,
            owner,
            parent,
            has_retries,
            inputs,
            is_lent,
            needs,
            runs,
            has_ended,
            value,
        }
    }

    /// Values that held each other would never be freed.
    pub fn may_hold(&self, other: &Self) -> bool {
        other.kind == Kind::Actor || (other.depth_left, other.age) < (self.depth_left, self.age)
    }

    pub fn needs_nothing(&self) -> bool {
        matches!(self.kind, Kind::Task | Kind::Put) && self.depth_left == 0 && self.inputs.is_empty()
    }
}

#[derive(Default)]
pub struct Things {
    /// Tasks and actors launch and call too, and values hold refs.
    pub are_rich: bool,
    all: BTreeMap<TaskId, Thing>,
    /// The peers that each fault has struck.
    faults: Vec<Vec<PeerId>>,
    killed: BTreeSet<TaskId>,
    values: u32,
}

impl std::ops::Index<&TaskId> for Things {
    type Output = Thing;

    fn index(&self, id: &TaskId) -> &Thing {
        &self.all[id]
    }
}

impl Things {
    pub fn add(&mut self, id: TaskId, thing: Thing) {
        self.all.insert(id, Thing { age: self.all.len(), ..thing });
    }

    fn get_mut(&mut self, id: TaskId) -> &mut Thing {
        self.all.get_mut(&id).expect("it was made")
    }

    /// No two are equal.
    pub fn value(&mut self, attempt: u32, inner: Option<ObjectId>) -> Payload {
        self.values += 1;
        let bytes = Vec::from_iter([attempt as u8].into_iter().chain(self.values.to_le_bytes()));
        Payload { bytes: bytes.into(), refs: Vec::from_iter(inner) }
    }

    pub fn note_launch(
        &mut self,
        call: &Call,
        owner: PeerId,
        parent: Option<TaskId>,
        rank: usize,
        depth: u32,
    ) {
        let kind = match call.options.actor() {
            Some(Part::Life(_)) => Kind::Actor,
            Some(Part::Method(_)) => Kind::Call,
            None => Kind::Task,
        };
        call.args.refs.iter().for_each(|id| self.get_mut(id.0).is_lent = true);
        let inputs = call.refs().map(|id| id.0).chain(call.options.callee()).collect();
        let has_retries = call.options.max_retries > 0;
        self.add(call.task, Thing { parent, has_retries, inputs, ..Thing::new(kind, owner, rank, depth) });
    }

    pub fn note_input(&mut self, reader: TaskId, id: ObjectId) {
        self.get_mut(reader).inputs.insert(id.0);
    }

    /// A peer that has become the ref's owner lends it, or a node is asked whose it is and has yet to say.
    pub fn note_need(&mut self, id: ObjectId, peer: PeerId, is_on: bool) {
        let needs = &mut self.get_mut(id.0).needs;
        let index = needs.iter().position(|it| *it == peer).filter(|_| !is_on);
        index.into_iter().for_each(|index| _ = needs.remove(index));
        needs.extend(is_on.then_some(peer));
    }

    pub fn note_fault(&mut self, struck: Vec<PeerId>) {
        self.faults.push(struck);
    }

    pub fn faults(&self) -> usize {
        self.faults.len()
    }

    pub fn note_kill(&mut self, actor: TaskId) {
        self.killed.insert(actor);
    }

    pub fn note_run(&mut self, task: TaskId, node: PeerId) {
        let may_repeat = !self.faults.is_empty() || !self.killed.is_empty();
        let runs = &mut self.get_mut(task).runs;
        assert!(runs.is_empty() || may_repeat, "nothing runs twice with no fault, but {task} does");
        runs.push(node);
    }

    pub fn note_end(&mut self, task: TaskId) {
        self.get_mut(task).has_ended = true;
    }

    /// At rest. Gives how many of them have outlived their owner.
    pub fn check_unread(&self, is_safe: impl Fn(TaskId) -> bool) -> usize {
        let left =
            self.all.iter().filter(|(id, it)| it.kind == Kind::Task && it.has_retries && is_safe(**id));
        let left = Vec::from_iter(left.filter(|(_, it)| it.inputs.is_empty() && self.faults.len() <= 1));
        for (id, thing) in &left {
            assert!(thing.has_ended, "a task that has a standby runs to its end, unlike {id}: {thing:?}");
        }
        left.iter().filter(|(_, it)| self.is_struck(it.owner)).count()
    }

    pub fn note_read(&mut self, id: ObjectId, value: &Payload) {
        let first = self.get_mut(id.0).value.get_or_insert_with(|| value.clone());
        assert!(first == value, "a ref has one value, unlike {id}");
    }

    fn is_struck(&self, peer: PeerId) -> bool {
        self.faults.iter().flatten().any(|it| *it == peer)
    }

    fn may_fail(&self, id: TaskId, seen: &mut BTreeSet<TaskId>) -> bool {
        let thing = &self.all[&id];
        if !seen.insert(id) {
            return false;
        }
        let has_no_retry = thing.kind != Kind::Task || !thing.has_retries;
        // A ref that has only been returned outlives its owner.
        let needs_owner = matches!(thing.kind, Kind::Actor | Kind::Call) || thing.is_lent;
        self.faults.len() > 1
            || self.killed.contains(&id)
            || !self.faults.is_empty() && (has_no_retry && thing.kind != Kind::Put && thing.runs.is_empty())
            || has_no_retry && thing.runs.iter().any(|node| self.is_struck(*node))
            || needs_owner && self.is_struck(thing.owner)
            || thing.needs.iter().any(|peer| self.is_struck(*peer))
            || thing.owner.is_guest() && self.is_struck(thing.owner)
            || thing.inputs.iter().any(|input| self.may_fail(*input, seen))
            // An actor ends with its maker, and so does a task that was only lent.
            || needs_owner && thing.parent.is_some_and(|parent| self.may_be_cut_short(parent, seen))
    }

    fn may_be_cut_short(&self, id: TaskId, seen: &mut BTreeSet<TaskId>) -> bool {
        let thing = &self.all[&id];
        thing.runs.iter().chain([&thing.owner]).any(|peer| self.is_struck(*peer))
            || self.killed.contains(&id)
            || thing.inputs.iter().any(|input| self.may_fail(*input, seen))
            || thing.parent.is_some_and(|parent| self.may_be_cut_short(parent, seen))
    }

    /// At rest, for a client or an actor that has asked for the value. True if it has come.
    pub fn check(&mut self, holder: PeerId, id: ObjectId, outcome: Option<&Outcome>) -> bool {
        match outcome {
            Some(Outcome::Value(value)) => self.note_read(id, value),
            Some(error) => assert!(
                self.is_struck(holder) || self.may_fail(id.0, &mut BTreeSet::new()),
                "a ref has its value unless a fault has struck what it needs, but {id} is {error:?} on {holder}: {:?}",
                self.all[&id.0]
            ),
            None => panic!("every ref gets an outcome, but {id} has none on {holder}"),
        }
        outcome.is_some_and(Outcome::is_value)
    }
}
