//! The attempts in which an error began on this node, with what it takes to run them again (journal/151).

mod inputs;
mod store;

use std::time::Duration;

use hopstep_pickled::Raised;
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::stacks::split_stack;
use hopstep_protocol::survey::{FailedCall, FailureRow};
use hopstep_protocol::usage::{Spent, Split};
use hopstep_protocol::{Failure, Outcome, Spec, Ticket};
use rustc_hash::FxHashSet;
pub use store::Failures;

use crate::executor::Attempt;
use crate::survey::Sample;
use crate::{Host, Runtime};

const MAX_NAME_BYTES: usize = 256;
const MAX_MESSAGE_BYTES: usize = 1 << 10;
const MAX_TRACEBACK_BYTES: usize = 16 << 10;
const ARGUMENTS_WIDTH: usize = 200;
/// Reading a pickle takes the node's thread, so larger arguments are shown by their size.
const MAX_SHOWN_PICKLE_BYTES: usize = 64 << 10;

/// The error as its reader would see it. `None` for a value, and for an end that only follows from another's.
pub fn error_in(outcome: &Outcome) -> Option<Raised> {
    let error = match outcome {
        Outcome::Value(_) | Outcome::Failed(Failure::Cancelled | Failure::Lost | Failure::Missing, _) => {
            return None;
        }
        Outcome::Raised(payload) => hopstep_pickled::raised(&payload.bytes)?,
        Outcome::Failed(failure, why) => {
            let kind = failure.exception_name();
            let (message, traceback) = match split_stack(why) {
                Some((message, stack)) => (message, format!("{stack}\n{kind}: {message}")),
                None => (why.as_str(), String::new()),
            };
            Raised { kind: kind.into(), message: message.into(), traceback, ..Raised::default() }
        }
    };
    Some(Raised {
        kind: shortened(error.kind, MAX_NAME_BYTES),
        message: shortened(error.message, MAX_MESSAGE_BYTES),
        traceback: shortened(error.traceback, MAX_TRACEBACK_BYTES),
        ..error
    })
}

#[cfg(feature = "debugger")]
pub fn ending_of(outcome: &Outcome) -> hopstep_protocol::debug::Ending {
    let words = match outcome {
        Outcome::Value(value) => {
            format!("returned {}", hopstep_pickled::summary(&value.bytes, ARGUMENTS_WIDTH))
        }
        Outcome::Raised(error) => {
            let error = hopstep_pickled::raised(&error.bytes).unwrap_or_default();
            format!("raised {}: {}", error.kind, error.message)
        }
        Outcome::Failed(failure, why) => format!("ended with {}: {why}", failure.exception_name()),
    };
    let small = outcome.payload().filter(|it| outcome.is_value() && it.bytes.len() <= MAX_SHOWN_PICKLE_BYTES);
    hopstep_protocol::debug::Ending { words, pickle: small.map(|it| it.bytes.clone()) }
}

fn shortened(text: String, limit: usize) -> String {
    if text.len() <= limit {
        return text;
    }
    let (head, tail) = (text.floor_char_boundary(limit / 2), text.ceil_char_boundary(text.len() - limit / 2));
    format!("{} [...] {}", &text[..head], &text[tail..])
}

/// Counts an attempt that is over, and keeps it if an error began in it. `spent` is its worker's word.
#[inline]
pub(crate) fn record_ending(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    verdict: &Verdict,
    spent: Option<Spent>,
) {
    let (has_failed, is_passed_on, can_retry) = match verdict {
        Verdict::Returned(_) => (false, false, false),
        Verdict::Raised { error, retry } => (true, !keep_failure(rt, ticket, error, *retry), *retry),
        Verdict::Failed(Failure::Cancelled, _) => return,
        // It never started, and a rush would push every other failure out.
        Verdict::Failed(Failure::Late, _) => (true, false, false),
        Verdict::Failed(failure, why) => {
            if *failure != Failure::TimedOut {
                tracing::warn!("{why:?}");
            }
            let can_retry = !matches!(failure, Failure::Refused | Failure::Lost | Failure::Missing);
            (true, !keep_failure(rt, ticket, &Outcome::Failed(*failure, why.clone()), can_retry), can_retry)
        }
        _ => return,
    };
    let Some(attempt) = rt.executor.get(&ticket) else { return };
    let call = &attempt.spec.call;
    let ran = spent.map(|it| Duration::from_micros(it.loading_micros.saturating_add(it.call_micros)));
    let ran =
        ran.or(call.options.timeout.filter(|_| matches!(verdict, Verdict::Failed(Failure::TimedOut, _))));
    let times = ran.map(|ran| ((rt.now - attempt.arrived).saturating_sub(ran), ran));
    let function = rt.blobs.function_name(call);
    let tenant = &call.options.tenant;
    let is_retried = can_retry && !is_passed_on && attempt.number <= call.options.max_retries;
    let split = spent.zip(times).map(|(spent, (queued, _))| split_of(rt, attempt, spent, queued));
    rt.tally.record(Sample { tenant, function, has_failed, is_passed_on, is_retried, times, split }, rt.now);
}

#[inline]
fn split_of<H: Host>(rt: &Runtime<H>, attempt: &Attempt<H::Agent>, spent: Spent, queued: Duration) -> Split {
    let starting = attempt.worker().and_then(|id| rt.workers.get(&id)).map(|worker| &worker.starting);
    let for_worker = starting.map(|it| it.end.saturating_sub(it.start.max(attempt.arrived)));
    let for_worker = for_worker.unwrap_or_default().min(queued);
    Split {
        attempts: 1,
        queue_micros: (queued - for_worker).as_micros() as u64,
        startup_micros: spent.loading_micros.saturating_add(for_worker.as_micros() as u64),
        cpu_micros: spent.cpu_micros,
        waiting_micros: spent.call_micros.saturating_sub(spent.cpu_micros),
    }
}

/// True if the error began in this attempt.
#[cold]
fn keep_failure(rt: &mut Runtime<impl Host>, ticket: Ticket, error: &Outcome, can_retry: bool) -> bool {
    // A copy's failure is told to its session, and must not pass for its order's.
    let attempt = rt.executor.get(&ticket).filter(|it| it.spec.call.options.confined_run().is_none());
    let Some(attempt) = attempt else { return false };
    // The top-level call says which request a failure deep in the job belongs to.
    let is_top = attempt.spec.call.task == attempt.spec.job.0;
    let Some(error) = error_in(error).filter(|error| is_top || !error.is_passed_on) else { return false };
    let (call, pickle) = (&attempt.spec.call, &attempt.spec.call.args.bytes);
    let row = FailureRow {
        task: call.task,
        job: attempt.spec.job,
        user: call.options.tenant.user.clone(),
        function: shortened(rt.blobs.function_name(call).into(), MAX_NAME_BYTES),
        args: match pickle.len() {
            _ if attempt.coming_arguments.is_some() => "...".into(),
            ..=MAX_SHOWN_PICKLE_BYTES => hopstep_pickled::arguments(pickle, ARGUMENTS_WIDTH),
            bytes => format!("<{bytes} bytes>"),
        },
        labels: call.options.labels().clone(),
        attempt: attempt.number,
        // Some retries are free, so this can only err towards listing the failure as the last.
        is_retried: can_retry && attempt.number <= call.options.max_retries,
        is_passed_on: error.is_passed_on,
        age: Duration::ZERO,
        kind: error.kind,
        message: error.message,
        traceback: error.traceback,
    };
    let call = attempt.coming_arguments.is_none().then(|| failed_call(rt, attempt)).flatten();
    rt.failures.keep(row, call, rt.now);
    !error.is_passed_on
}

/// For a task that has no attempt here.
pub(crate) fn loss_of(spec: &Spec, function: &str, message: String) -> FailureRow {
    FailureRow {
        task: spec.call.task,
        job: spec.job,
        user: spec.call.options.tenant.user.clone(),
        function: shortened(function.into(), MAX_NAME_BYTES),
        args: "...".into(),
        labels: spec
            .call
            .options
            .confined_run()
            .map_or(spec.call.options.labels().clone(), |_| Default::default()),
        attempt: 1,
        is_retried: false,
        is_passed_on: false,
        age: Duration::ZERO,
        kind: Failure::Lost.exception_name().into(),
        message: shortened(message, MAX_MESSAGE_BYTES),
        traceback: String::new(),
    }
}

/// The row may be a client's word.
pub(crate) fn keep_loss(rt: &mut Runtime<impl Host>, row: FailureRow) {
    let row = FailureRow {
        function: shortened(row.function, MAX_NAME_BYTES),
        args: "...".into(),
        kind: Failure::Lost.exception_name().into(),
        message: shortened(row.message, MAX_MESSAGE_BYTES),
        traceback: String::new(),
        ..row
    };
    tracing::warn!("{:?}", row.message);
    rt.failures.keep(row, None, rt.now);
}

/// It takes only the values that are here, which are all that the attempt has read and still holds refs to.
fn failed_call<H: Host>(rt: &Runtime<H>, attempt: &Attempt<H::Agent>) -> Option<FailedCall> {
    // A replay would start a real actor, or call one.
    let call = attempt.spec.call.options.actor().is_none().then(|| attempt.spec.call.clone())?;
    let blobs = [call.code, call.function.group].map(|id| rt.blobs.get(id).cloned());
    let blobs = blobs.into_iter().collect::<Option<_>>()?;
    let (mut objects, mut seen) = (Vec::new(), FxHashSet::default());
    for (index, &id) in call.deps.iter().enumerate() {
        let value = attempt.deps.get(index)?.as_ref()?;
        objects.extend(seen.insert(id).then(|| (id, value.outcome.clone())));
    }
    let mut unvisited = call.args.refs.clone();
    unvisited.extend(objects.iter().flat_map(|(_, value)| value.refs()));
    while let Some(id) = unvisited.pop() {
        if let Some(value) =
            rt.objects.outcome(id).filter(|it| !crate::objects::is_lost(it) && seen.insert(id))
        {
            unvisited.extend(value.refs());
            objects.push((id, value.clone()));
        }
    }
    Some(FailedCall { call, attempt: attempt.number, blobs, objects })
}
