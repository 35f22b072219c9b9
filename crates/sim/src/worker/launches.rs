//! A thread's launches, with whatever its run draws into them.

use hopstep_protocol::debug::LaunchDebug;
use hopstep_protocol::worker::{FromWorker, Launch};
use hopstep_protocol::{Blob, BlobId, Call, Function, JobId, ObjectId, Payload, TaskId, Ticket};
use rand::RngExt;

use super::thread::Turn;
use super::{GROUP, blob};
use crate::plan::{Audience, CODE, Noise, Op, Script, ScriptId, Var};
use crate::value::Value;

/// A time in seconds.
const EPOCH: usize = 1_800_000_000;

#[derive(Default)]
pub struct Launches {
    closures: Vec<BlobId>,
    unsent: Option<Launch>,
    submitted: Option<JobId>,
    /// The refs that `WaitNext` has yielded, and the index of the last.
    completed: Vec<Var>,
    next: usize,
}

impl Launches {
    pub fn awaited(&self, items: &[Var]) -> Vec<Var> {
        items.iter().copied().filter(|item| !self.completed.contains(item)).collect()
    }

    /// `index` is into what was `awaited`.
    pub fn note_next(&mut self, items: &[Var], index: usize) {
        let item = self.awaited(items)[index];
        self.completed.push(item);
        self.next = items.iter().take_while(|other| **other != item).count();
    }
}

/// A closure's pickle holds the value, and so does its id, from which the task reads it.
fn closure_over(value: usize) -> Blob {
    let id = BlobId((u128::MAX << 64 | value as u128).to_le_bytes());
    Blob { bytes: Value::plain(value).pickle(Vec::new(), false).bytes, ..blob(id) }
}

/// What the launcher drew, if the result depends on it.
fn drawn(noise: Noise, call: &Call) -> Option<usize> {
    match noise {
        Noise::None | Noise::SetOrder => None,
        Noise::Time | Noise::Dice => Some(Value::of(&call.args).nonce),
        Noise::Closure => Some(u128::from_le_bytes(call.function.group.0) as usize),
        Noise::DictOrder => Some(Value::last_in_dict(&call.args).into()),
    }
}

impl Turn<'_> {
    pub(super) fn launch(&mut self, script: ScriptId, deps: &[Var], nested: &[Var], saved: bool) {
        let plan = self.cx.plan.clone();
        let Script { function, options, audience, noise, is_keyless, .. } = &plan.scripts[script];
        let task = match (saved, is_keyless) {
            (false, _) => self.mint().task(options.returns),
            (true, false) => JobId::saved(&script.to_le_bytes()).0,
            (true, true) => JobId::saved(&self.cx.rng.random::<[u8; 32]>()).0,
        };
        let call = Call {
            task,
            code: CODE,
            function: Function { group: self.group(*noise), index: *function as u32 },
            args: self.arguments(script, *noise, self.objects(nested)),
            deps: self.objects(deps),
            options: options.clone(),
        };
        let debug = self.debug_of(task, *audience, *function);
        let marking = debug.as_ref().and_then(|debug| Some(debug.marking?.session));
        self.cx.oracle.note_launch(self.thread.run, script, task, marking);
        self.cx.oracle.note_noise(self.thread.run, script, drawn(*noise, &call));
        let results = call.results();
        let launch = Launch { by: self.thread.ticket, call, debug: debug.map(Box::new) };
        if saved {
            // A saved job cannot be held, so a step chooses before it is sent.
            self.decide(false);
            self.thread.launches.unsent = Some(launch);
            if !self.thread.trace.is_paused() {
                self.submits();
            }
        } else {
            self.process.output.push(FromWorker::Launch(launch));
            self.keep(results);
            self.launched();
        }
    }

    /// Sends the saved job that the thread has ready, if it has one.
    pub(super) fn submits(&mut self) -> bool {
        let Some(launch) = self.thread.launches.unsent.take() else { return false };
        let request = self.block();
        self.thread.has_slot = false;
        self.thread.launches.submitted = Some(JobId(launch.call.task));
        self.process.output.push(FromWorker::Submit { request, launch, naming: Default::default() });
        true
    }

    fn debug_of(&mut self, task: TaskId, audience: Audience, function: usize) -> Option<LaunchDebug> {
        match (audience, self.thread.ticket) {
            (Audience::Marked(session), Ticket::CLIENT) => {
                Some(LaunchDebug { marking: Some(self.cx.routes[session]), ..Default::default() })
            }
            _ => self.launching(task, function),
        }
    }

    fn group(&mut self, noise: Noise) -> BlobId {
        if noise != Noise::Closure {
            return GROUP;
        }
        let closure = closure_over(self.thread.run);
        let id = closure.id;
        if !self.thread.launches.closures.contains(&id) {
            self.thread.launches.closures.push(id);
            self.process.output.push(FromWorker::Define(closure));
        }
        id
    }

    fn arguments(&mut self, script: ScriptId, noise: Noise, refs: Vec<ObjectId>) -> Payload {
        let plain = Value::plain(script);
        match noise {
            Noise::None | Noise::Closure => plain.pickle(refs, false),
            Noise::Time => Value { nonce: EPOCH + self.thread.run, ..plain }.pickle(refs, false),
            Noise::Dice => Value { nonce: self.cx.rng.random_range(1..=6), ..plain }.pickle(refs, false),
            Noise::DictOrder => plain.pickle_with_dict(refs, self.cx.chance(0.5).into()),
            Noise::SetOrder => plain.pickle_with_set(refs, self.cx.chance(0.5).into()),
        }
    }

    /// Whatever the order of the launches, each result goes to its own variable.
    pub(super) fn launch_next(&mut self, mut launches: Vec<(Op, Var)>) {
        let ((launch, first), count) =
            (launches.swap_remove(self.thread.launches.next), self.thread.vars.len());
        self.perform(launch);
        let results = self.thread.vars.split_off(count);
        self.thread.vars.resize(count.max(first + results.len()), results[0]);
        self.thread.vars[first..][..results.len()].copy_from_slice(&results);
    }

    pub(super) fn open_job(&mut self) {
        let job = self.thread.launches.submitted.take().expect("a submit has been answered");
        self.process.output.push(FromWorker::OpenJob(job));
        self.keep([job.result()]);
    }

    pub(super) fn read_noise(&mut self, call: &Call) {
        // Its node has had no other reason to fetch the functions that it launches.
        if call.function.group != GROUP {
            self.process.output.push(FromWorker::Define(blob(GROUP)));
        }
        self.cx.oracle.note_noise(self.thread.run, self.thread.script, drawn(self.script().noise, call));
    }

    pub(super) fn forget_closures(&mut self) {
        self.process.output.extend(self.thread.launches.closures.drain(..).map(FromWorker::Forget));
    }
}
