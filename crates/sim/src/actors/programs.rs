//! What tasks and methods do with refs: they launch, call, make actors, keep, read and return.
//!
//! Nothing waits for a thing of a higher rank, nor an actor for one of its own, so no program deadlocks by itself.

use hopstep_protocol::actors::{ActorRequest, Life, Part};
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Call, Mint, ObjectId, Payload, PeerId, TaskId, Ticket};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::rules::{Made, Rules};
use super::things::{Kind, Thing};
use crate::plan::call;

/// One run of a task, a constructor or a method.
pub struct Run<'a> {
    pub node: PeerId,
    pub by: Ticket,
    pub task: TaskId,
    pub is_traced: bool,
    pub mint: &'a mut Mint,
    /// The refs that its process holds. An actor's stay from call to call.
    pub held: &'a mut Vec<ObjectId>,
    pub output: &'a mut Vec<FromWorker>,
    pub rng: &'a mut SmallRng,
    pub rules: &'a mut Rules,
}

impl Run<'_> {
    fn own(&self) -> &Thing {
        &self.rules.things[&self.task]
    }

    /// The highest rank that it may wait for.
    fn reach(&self) -> usize {
        self.own().rank.saturating_sub(usize::from(self.own().kind != Kind::Task))
    }

    fn pick(&mut self, is_fit: impl Fn(&Thing) -> bool) -> Option<ObjectId> {
        self.held.iter().copied().filter(|id| is_fit(&self.rules.things[&id.0])).choose(self.rng)
    }

    /// Gives a ref to wait for.
    pub fn act(&mut self) -> Option<ObjectId> {
        let reach = self.reach();
        let id = match self.rng.random_range(0..10) {
            _ if self.own().depth_left == 0 => return None,
            0..4 => self.launch(None, reach),
            4..7 => {
                let actor = self.pick(|it| it.kind == Kind::Actor && it.rank <= reach)?.0;
                self.output.push(FromWorker::Actors(ActorRequest::Hold(actor).into()));
                self.launch(Some(Part::Method(actor)), self.rules.things[&actor].rank)
            }
            7 => {
                let life = Life { name: None, is_detached: false, concurrency: None, description: "".into() };
                self.launch(Some(Part::Life(life.into())), 0);
                return None;
            }
            8 => self.put(),
            // Any other might be waiting for this run.
            _ => self.pick(Thing::needs_nothing)?,
        };
        self.rng.random_bool(0.35).then(|| self.rules.things.note_input(self.task, id)).map(|_| id)
    }

    fn put(&mut self) -> ObjectId {
        let object = self.mint.object();
        self.rules.things.add(object.0, Thing::new(Kind::Put, self.node, 0, 0));
        self.held.push(object);
        self.output.push(FromWorker::Put { by: self.by, object, value: self.rules.things.value(0, None) });
        object
    }

    fn launch(&mut self, part: Option<Part>, rank: usize) -> ObjectId {
        let mut call: Call = call(self.mint.task(1));
        let depth_left = if rank == 0 { 0 } else { self.rng.random_range(0..self.own().depth_left) };
        match self.rng.random_range(0..4) {
            0 => call.args.refs.extend(self.pick(|_| true)),
            1 if part.is_none() => call.deps.extend(self.pick(Thing::needs_nothing)),
            _ => {}
        }
        call.options.max_retries = if part.is_none() { 3 } else { 0 };
        if let Some(Part::Method(actor)) = part {
            let made = Made { caller: (self.node, self.by), actor, is_marked: self.is_traced };
            self.rules.calls.insert(call.task, made);
        }
        let max_calls = u32::from(matches!(part, Some(Part::Life(_))));
        if part.is_some() {
            call.options.change_process(|process| (process.actor, process.max_calls) = (part, max_calls));
        }
        self.rules.things.note_launch(&call, self.node, Some(self.task), rank, depth_left);
        let id = call.task.result(0);
        self.held.push(id);
        self.output.push(FromWorker::Launch(Launch { by: self.by, call, debug: None }));
        id
    }

    /// It names the attempt that made it, and may hold a ref.
    pub fn result(&mut self, attempt: u32) -> Payload {
        let returns_ref = self.own().depth_left > 0 && self.rng.random_bool(0.8);
        // The latest task is the likeliest to be pending.
        let latest = self.held.iter().copied().rfind(|id| self.rules.things[&id.0].kind == Kind::Task);
        let inner = latest.filter(|_| self.rng.random_bool(0.6)).or_else(|| self.pick(|_| true));
        let inner = inner.filter(|id| returns_ref && self.own().may_hold(&self.rules.things[&id.0]));
        self.rules.things.value(attempt, inner)
    }
}
