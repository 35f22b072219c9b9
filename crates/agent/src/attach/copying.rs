//! Sends a session a running attempt's call, with all that a copy of it needs. The attempt goes on meanwhile.

use std::time::Duration;

use hopstep_protocol::debug::{CopyFor, Ending, Notice, StepId};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::survey::FailedCall;
use hopstep_protocol::{ObjectId, Outcome, PeerId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::actors;
use hopstep_runtime::view::failures::ending_of;
use hopstep_runtime::view::objects::{self, Waiter};

use crate::Alarm;
use crate::runtime::Host;
use crate::send::{notify, set_alarm};
use crate::state::{attempt_state, change_attempt};

/// For the values of the refs inside its arguments, which the attempt may not have read.
const VALUES_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// It travels as one message.
const MOST_BYTES: usize = 256 << 20;

pub struct Copying {
    session: PeerId,
    purpose: CopyFor,
    call: FailedCall,
    /// Each is held until the call is sent.
    refs: Vec<ObjectId>,
    until: Duration,
    /// It follows the call, as a session keeps an ending only for a copy that it knows of.
    ending: Option<Ending>,
}

/// For a catch that copies.
pub(crate) fn copy(rt: &mut Runtime<impl Host>, ticket: Ticket, session: PeerId, catch: u32) {
    if super::catch::count_snapshot(rt, session, catch) {
        change_attempt(rt, ticket, |state| state.copied_by.push(session));
        begin(rt, ticket, session, CopyFor::Catch(catch));
    }
}

/// For `rerun`. The session must be debugging the attempt.
pub(crate) fn give_call(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket, step: StepId) {
    let purpose = CopyFor::Rerun(step);
    match rt.executor.get(&ticket).is_some_and(|it| it.debug.session() == Some(session)) {
        true => begin(rt, ticket, session, purpose),
        false => notify(rt, session, Notice::Call(purpose, Err("the task has ended".into()))),
    }
}

fn begin(rt: &mut Runtime<impl Host>, ticket: Ticket, session: PeerId, purpose: CopyFor) {
    let Some(attempt) = rt.executor.get(&ticket) else { return };
    let call = attempt.spec.call.clone();
    let blobs: Option<_> =
        [call.code, call.function.group].iter().map(|id| rt.blobs.get(*id).cloned()).collect();
    let Some(blobs) = blobs.filter(|_| call.options.actor().is_none()) else {
        let why = "an actor's work depends on its instance, so it cannot be copied";
        return notify(rt, session, Notice::Call(purpose, Err(why.into())));
    };
    let given =
        call.deps.iter().zip(&attempt.deps).filter_map(|(id, it)| Some((*id, it.as_ref()?.outcome.clone())));
    let call = FailedCall { objects: given.collect(), call, attempt: attempt.number, blobs };
    let id = rt.next_serial();
    let until = rt.now + VALUES_WITHIN;
    rt.agent.copying.insert(id, Copying { session, purpose, call, refs: Vec::new(), until, ending: None });
    gather_values(rt, id);
}

pub(crate) fn gather_values(rt: &mut Runtime<impl Host>, id: u64) {
    let Some(mut copying) = rt.agent.copying.remove(&id) else { return };
    let FailedCall { call, objects: values, blobs, .. } = &mut copying.call;
    let mut unvisited: Vec<_> =
        call.refs().chain(values.iter().flat_map(|it| it.1.refs()).copied()).collect();
    let mut seen: rustc_hash::FxHashSet<_> = values.iter().map(|it| it.0).collect();
    let (held, mut is_whole) = (rustc_hash::FxHashSet::from_iter(copying.refs.iter().copied()), true);
    while let Some(object) = unvisited.pop() {
        if !seen.insert(object) {
            continue;
        } else if let Some(value) = rt.objects.outcome(object) {
            unvisited.extend(value.refs());
            values.push((object, value.clone()));
        } else if rt.objects.get(&object).is_some() && actors::route(rt, object.0).is_none() {
            is_whole = false;
            if !held.contains(&object) {
                objects::retain(rt, object);
                objects::wait_for(rt, object, Waiter::Agent);
                copying.refs.push(object);
            }
        }
    }
    if !is_whole && rt.now < copying.until {
        rt.agent.copying.insert(id, copying);
        return set_alarm(rt, Alarm::Copying(id), LOOK_EVERY);
    }
    values.retain(|(_, value)| !objects::is_lost(value));
    let sizes = values.iter().map(|it| it.1.size()).chain(blobs.iter().map(|it| it.bytes.len()));
    let fits = call.args.bytes.len() + sizes.sum::<usize>() <= MOST_BYTES;
    let too_large = || format!("its code and arguments are over the limit of {} MiB", MOST_BYTES >> 20);
    let ended = copying.ending.map(|ending| Notice::OriginalEnded(call.task, ending));
    let call = if fits { Ok(Box::new(copying.call)) } else { Err(too_large()) };
    notify(rt, copying.session, Notice::Call(copying.purpose, call));
    ended.into_iter().for_each(|notice| notify(rt, copying.session, notice));
    copying.refs.into_iter().for_each(|object| objects::release(rt, object));
}

/// So that a copy's result can be shown beside it.
pub(crate) fn tell_of_end(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<&Verdict>) {
    let sessions = attempt_state(rt, ticket).map(|it| it.copied_by.clone()).unwrap_or_default();
    let only = |words: &str| Ending { words: words.into(), pickle: None };
    for session in sessions {
        let (number, retries) =
            (rt.executor[&ticket].number, rt.executor[&ticket].spec.call.options.max_retries);
        let ending = match verdict {
            Some(Verdict::Returned(values)) => Ending::of_all(values.iter().map(ending_of)),
            Some(Verdict::Raised { error, retry: true }) if number <= retries => {
                only(&format!("{} in attempt {number}, and was tried again", ending_of(error).words))
            }
            Some(Verdict::Raised { error, .. }) => ending_of(error),
            Some(Verdict::Failed(failure, why)) => ending_of(&Outcome::Failed(*failure, why.clone())),
            _ => only("was given up"),
        };
        let task = rt.executor[&ticket].spec.call.task;
        let unsent =
            rt.agent.copying.values_mut().filter(|it| (it.session, it.call.call.task) == (session, task));
        unsent.for_each(|it| it.ending = Some(ending.clone()));
        notify(rt, session, Notice::OriginalEnded(task, ending));
    }
}
