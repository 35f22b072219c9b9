//! The stacks and variables of calls that run on (journal/2681).
//!
//! A worker gives them if it can get Python's lock. Otherwise the node reads the stack from outside, and the
//! arguments from their pickle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopstep_protocol::debug::{
    CallStack, Catch, Descendants, Examination, Finding, Frame, Notice, RunningCall, ToTracer,
};
use hopstep_protocol::stacks::{Stack, Stacks};
use hopstep_protocol::timing::{EXAMINE_WITHIN, REPRS_WITHIN};
use hopstep_protocol::{JobId, PeerId, Role, Spec, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::actors::instance_of;
use hopstep_runtime::view::owner::OwnedState;
use hopstep_runtime::view::survey::read_stacks;

use super::slow::{self, Suspect};
use crate::runtime::Host;
use crate::send::{cancel_alarm, set_alarm, tell_tracer};
use crate::{Alarm, actors, subscriptions};

/// The stack is read this early, as the call may end before its worker answers.
const READ_FROM_OUTSIDE_AFTER: Duration = Duration::from_millis(150);
/// On one node. The outermost come first.
const MAX_DESCENDANTS: usize = 64;
const ARGUMENT_WIDTH: usize = 1000;

#[derive(Default)]
pub struct Examinations(BTreeMap<u64, Batch>);

struct Batch {
    purpose: Purpose,
    subjects: Vec<Subject>,
    /// How many times its alarm has rung.
    rings: u32,
}

enum Purpose {
    Catch(Suspect, Catch),
    Descendants { session: PeerId, id: u64, omitted: u64 },
}

struct Subject {
    spec: Arc<Spec>,
    function: String,
    /// `None` if it has yet to be sent to a node.
    ticket: Option<Ticket>,
    stage: Stage,
    inside: Option<CallStack>,
    outside: Option<Stack>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asked,
    AwaitsReprs,
    Done,
}

impl Subject {
    fn new(rt: &Runtime<impl Host>, spec: &Arc<Spec>, ticket: Option<Ticket>) -> Self {
        let function = match spec.call.options.callee() {
            Some(_) => actors::bare_method_name(&spec.call),
            None => rt.blobs.function_name(&spec.call),
        };
        let (spec, function) = (spec.clone(), function.into());
        Self { spec, function, ticket, stage: Stage::Done, inside: None, outside: None }
    }

    /// The attempt that has its worker.
    fn host(&self, rt: &Runtime<impl Host>) -> Option<Ticket> {
        self.spec.call.options.callee().map_or(self.ticket, |actor| instance_of(rt, actor))
    }
}

pub(crate) fn count_for(rt: &Runtime<impl Host>, session: PeerId, catch: u32) -> usize {
    let is_its = |it: &&Batch| matches!(it.purpose, Purpose::Catch(own, _) if (own.session, own.catch) == (session, catch));
    rt.agent.examinations.0.values().filter(is_its).count()
}

pub(crate) fn examine_suspect(rt: &mut Runtime<impl Host>, suspect: Suspect, catch: Catch) {
    let subject = Subject::new(rt, &rt.executor[&suspect.ticket].spec, Some(suspect.ticket));
    begin(rt, Purpose::Catch(suspect, catch), vec![subject]);
}

pub(crate) fn examine_descendants(
    rt: &mut Runtime<impl Host>,
    session: PeerId,
    id: u64,
    (job, task, depth): (JobId, TaskId, u32),
) {
    let may_see = rt.host.identity(session).is_some_and(|asker| asker.role >= Role::Oncall);
    let here = rt.executor.iter().filter(|(ticket, it)| **ticket != Ticket::CLIENT && !it.given_up);
    let unsent = rt.owner.values().filter(|it| matches!(it.state, OwnedState::Needs(_) | OwnedState::Ready));
    let all = here.map(|(ticket, it)| (&it.spec, Some(*ticket))).chain(unsent.map(|it| (&it.spec, None)));
    let is_below = |spec: &Spec| spec.job == job && spec.depth > depth && spec.may_be_below(task, depth);
    let mut below: Vec<_> = all.filter(|(spec, _)| may_see && is_below(spec)).collect();
    let has_no_worker = |ticket: Option<Ticket>| ticket.and_then(|it| rt.executor[&it].worker()).is_none();
    below.sort_by_key(|(spec, ticket)| (has_no_worker(*ticket), spec.depth, spec.call.task));
    let omitted = below.len().saturating_sub(MAX_DESCENDANTS) as u64;
    let subjects =
        below.into_iter().take(MAX_DESCENDANTS).map(|(spec, it)| Subject::new(rt, spec, it)).collect();
    begin(rt, Purpose::Descendants { session, id, omitted }, subjects);
}

fn begin(rt: &mut Runtime<impl Host>, purpose: Purpose, mut subjects: Vec<Subject>) {
    let batch = rt.next_serial();
    let (after, test, wants_stack) = match &purpose {
        Purpose::Catch(suspect, catch) => {
            let test = catch.needs_test().then(|| (suspect.session, catch.clone()));
            (catch.slower().unwrap_or_default(), test, catch.keeps.is_some())
        }
        Purpose::Descendants { .. } => (Duration::ZERO, None, true),
    };
    for (subject, index) in subjects.iter_mut().zip(0..) {
        let Some(ticket) = subject.host(rt) else { continue };
        let Some(worker) = rt.executor.get(&ticket).and_then(|it| it.worker()) else { continue };
        let call = subject.ticket.filter(|own| *own != ticket);
        let (function, after) =
            (subject.function.clone(), if call.is_some() { Duration::ZERO } else { after });
        let order = Examination {
            id: (batch, index),
            ticket,
            call,
            function,
            after,
            test: test.clone(),
            wants_stack,
        };
        tell_tracer(rt, worker, ToTracer::Examine(Box::new(order)));
        subject.stage = Stage::Asked;
    }
    if test.is_some() && subjects[0].stage == Stage::Done {
        return;
    }
    rt.agent.examinations.0.insert(batch, Batch { purpose, subjects, rings: 0 });
    set_alarm(rt, Alarm::Examination(batch), READ_FROM_OUTSIDE_AFTER);
    finish_if_done(rt, batch);
}

pub(crate) fn take_finding(rt: &mut Runtime<impl Host>, (id, index): (u64, u32), finding: Finding) {
    let Some(Batch { purpose, subjects, .. }) = rt.agent.examinations.0.get_mut(&id) else { return };
    let Some(subject) = subjects.get_mut(index as usize) else { return };
    subject.stage = Stage::Done;
    match (finding, purpose) {
        (Finding::Early(after), &mut Purpose::Catch(suspect, _)) => {
            end(rt, id);
            return slow::look_again(rt, suspect, after);
        }
        (Finding::NoMatch, Purpose::Catch(..)) => return drop(end(rt, id)),
        (Finding::Early(_) | Finding::NoMatch, Purpose::Descendants { .. }) => {}
        (Finding::Match { stack, awaits_reprs }, _) => {
            subject.inside = stack.filter(CallStack::is_whole);
            if awaits_reprs {
                subject.stage = Stage::AwaitsReprs;
            }
        }
        (Finding::Reprs(reprs), _) => {
            if let Some((stack, reprs)) = subject.inside.as_mut().zip(reprs)
                && reprs.len() == stack.frames.len()
            {
                stack.variables = reprs;
            }
        }
    }
    finish_if_done(rt, id);
}

/// First the stacks are read, then the wait for the workers ends, and last that for their reprs.
pub(crate) fn ring(rt: &mut Runtime<impl Host>, id: u64) {
    let Some(batch) = rt.agent.examinations.0.get(&id) else { return };
    let asked = || batch.subjects.iter().filter(|it| it.stage == Stage::Asked);
    if let Purpose::Catch(suspect, catch) = &batch.purpose
        && catch.needs_test()
        && asked().next().is_some()
    {
        // Only its worker can tell whether it matches.
        return match rt.executor.is_working(suspect.ticket) {
            true => set_alarm(rt, Alarm::Examination(id), EXAMINE_WITHIN),
            false => drop(end(rt, id)),
        };
    }
    let silent: Vec<_> = asked().filter_map(|it| it.host(rt)).collect();
    let Some(batch) = rt.agent.examinations.0.get_mut(&id) else { return };
    batch.rings += 1;
    let is_over = |stage| batch.rings > 2 || batch.rings == 2 && stage == Stage::Asked;
    batch.subjects.iter_mut().filter(|it| is_over(it.stage)).for_each(|it| it.stage = Stage::Done);
    if batch.rings == 1 {
        read_stacks(rt, &silent, id);
        set_alarm(rt, Alarm::Examination(id), EXAMINE_WITHIN - READ_FROM_OUTSIDE_AFTER);
    } else {
        set_alarm(rt, Alarm::Examination(id), REPRS_WITHIN);
    }
    finish_if_done(rt, id);
}

pub(crate) fn take_stacks(rt: &mut Runtime<impl Host>, id: u64, stacks: Stacks) {
    for subject in rt.agent.examinations.0.get_mut(&id).into_iter().flat_map(|it| &mut it.subjects) {
        let task = subject.spec.call.options.callee().unwrap_or(subject.spec.call.task);
        // An actor's own thread may be serving another call.
        let is_its = |it: &Stack| task == subject.spec.call.task && !it.frames.is_empty();
        let row = stacks.rows.iter().find(|row| row.task == task);
        subject.outside = row.and_then(|row| row.stack.clone().ok()).filter(is_its);
    }
}

fn end(rt: &mut Runtime<impl Host>, id: u64) -> Option<Batch> {
    cancel_alarm(rt, Alarm::Examination(id));
    rt.agent.examinations.0.remove(&id)
}

fn finish_if_done(rt: &mut Runtime<impl Host>, id: u64) {
    let is_done = |batch: &Batch| batch.subjects.iter().all(|it| it.stage == Stage::Done);
    if !rt.agent.examinations.0.get(&id).is_some_and(is_done) {
        return;
    }
    let Some(Batch { purpose, subjects, .. }) = end(rt, id) else { return };
    let mut calls: Vec<_> = subjects.into_iter().map(|it| running_call(rt, it)).collect();
    match purpose {
        Purpose::Catch(suspect, catch) => slow::take(rt, suspect, &catch, calls.remove(0)),
        Purpose::Descendants { session, id, omitted } => subscriptions::answer_broadcast(
            rt,
            session,
            Notice::Descendants(id, Descendants { calls, omitted }),
        ),
    }
}

fn running_call(rt: &Runtime<impl Host>, mut subject: Subject) -> RunningCall {
    let stack = subject.inside.take().unwrap_or_else(|| stack_from_outside(rt, &subject));
    let Spec { call, job, depth, .. } = &*subject.spec;
    RunningCall { task: call.task, job: *job, depth: *depth, labels: call.options.labels().clone(), stack }
}

/// Its arguments are as a listing shows them, as no `repr` has said what may be shown.
fn stack_from_outside(rt: &Runtime<impl Host>, subject: &Subject) -> CallStack {
    let Stack { frames, parameters, .. } = subject.outside.clone().unwrap_or_default();
    let shown =
        |it: hopstep_protocol::stacks::Frame| Frame { function: it.function, file: it.file, line: it.line };
    let mut frames: Vec<_> = frames.into_iter().map(shown).collect();
    if frames.is_empty() {
        frames.push(Frame { function: subject.function.clone(), file: String::new(), line: 0 });
    }
    let own = CallStack::trim(&mut frames, |frame| frame.function == subject.function);
    let deps = subject.ticket.and_then(|it| rt.executor.get(&it)).into_iter().flat_map(|it| &it.deps);
    let given = deps.map_while(|it| it.as_ref()?.outcome.payload()).take(parameters.len().max(8));
    let given: Vec<_> = given.map(|it| hopstep_pickled::summary(&it.bytes, ARGUMENT_WIDTH)).collect();
    let arguments = hopstep_pickled::each_argument(&subject.spec.call.args.bytes, &given, ARGUMENT_WIDTH);
    let named = arguments.into_iter().enumerate().map(|(index, (keyword, text))| {
        let name = || parameters.get(index).filter(|it| it.has(&text)).map(|it| it.name.clone());
        (keyword.or_else(name).unwrap_or_else(|| format!("args[{index}]")), text)
    });
    let mut variables = vec![Vec::new(); frames.len()];
    variables[own] = named.collect();
    CallStack { frames, variables, own: own as u32 }
}
