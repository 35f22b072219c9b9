//! Running a task from its tape. The process does nothing else, before or after.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use hopstep_protocol::actors::{ActorReply, ActorRequest};
use hopstep_protocol::debug::{FromTracer, OfferDebug, Progress, Reason, Remark, StepError, StepId};
use hopstep_protocol::survey::Question;
use hopstep_protocol::tapes::{Entry, Halt, Playback, Row, Taping};
use hopstep_protocol::worker::{Ending, FromWorker, Offer, Reply};
use hopstep_protocol::{Mint, ObjectId, Outcome, Payload, TaskId, Ticket, wire};
use parking_lot::Mutex;
use pyo3::exceptions::{PyBaseException, PyRuntimeError};
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use super::{Kind, key_of_refs, key_of_request};
use crate::link::Link;
use crate::worker::Attempt;

const WIDTH: usize = 120;
/// How much of two values is searched for the place where they differ.
const SEARCHED_WIDTH: usize = 20_000;

pyo3::create_exception!(hopstep, RecordEnds, PyBaseException, "A run from a record can go no further.");

static REPLAY: OnceLock<Replay> = OnceLock::new();

pub struct Replay {
    pub row: Row,
    ticket: Ticket,
    outcomes: Vec<Outcome>,
    large: BTreeMap<ObjectId, Outcome>,
    stop: Option<(StepId, Halt)>,
    /// Those that are still to come, each with its place in the script.
    entries: Mutex<FxHashMap<u64, VecDeque<(usize, Entry<'static>)>>>,
    difference: OnceLock<String>,
}

#[inline]
pub fn get() -> Option<&'static Replay> {
    REPLAY.get()
}

/// If the offer is of a tape, makes it the offer that the task had.
#[inline(never)]
pub fn prepare(offer: &mut Offer, attempt: &Attempt) -> PyResult<()> {
    if offer.spec.call.options.tenant.taping != Taping::Replay {
        return Ok(());
    }
    if !crate::debug::confined::is_confined() {
        return Err(PyRuntimeError::new_err("a record runs only in a confined process"));
    }
    let damaged = |_| PyRuntimeError::new_err("the record is damaged");
    let Playback { tape, values, stop } = wire::decode_one(&offer.spec.call.args.bytes).map_err(damaged)?;
    let mut entries = FxHashMap::<_, VecDeque<_>>::default();
    for (place, pair) in wire::decode::<(u64, Entry)>(Vec::from(tape.script).leak()).enumerate() {
        let (key, entry) = pair.map_err(damaged)?;
        entries.entry(key).or_default().push_back((place, entry));
    }
    let (entries, difference) = (Mutex::new(entries), OnceLock::new());
    let replay = Replay {
        row: tape.row,
        ticket: offer.ticket,
        outcomes: tape.outcomes,
        large: values,
        stop,
        entries,
        difference,
    };

    let call = &mut Arc::make_mut(&mut offer.spec).call;
    (call.args, call.options.returns) = (tape.args, tape.returns);
    call.deps = tape.deps.iter().map(|(id, _)| *id).collect();
    offer.deps =
        tape.deps.iter().filter_map(|(id, value)| replay.whole(*id, value).payload().cloned()).collect();
    replay.row.minted.into_iter().for_each(|(first, _)| attempt.mint_with(Mint::from_first(first)));
    REPLAY.set(replay).map_err(|_| PyRuntimeError::new_err("this process has run a record already"))
}

/// Whether a run from a tape keeps this message from its node. Whatever is not known to be harmless is kept.
#[inline]
pub fn swallows(message: &FromWorker) -> bool {
    use FromWorker::*;
    get().is_some_and(|replay| match message {
        Output { .. } => replay.stop.is_none(),
        Loading(..)
        | Started(_)
        | Finished { .. }
        | Readiness(_)
        | Leaving
        | Interrupted(_)
        | Pulse
        | Debug(_) => false,
        GivesWay(_) => false,
        _ => true,
    })
}

/// What to send in place of a tracer's message. The node knows nothing of the run's children.
pub fn redirect(message: FromTracer) -> FromTracer {
    let (ticket, step, progress) = match message {
        _ if get().is_none() => return message,
        FromTracer::Free { ticket, chosen: Some((task, step)) } => {
            (ticket, step, Progress::Recorded(task.result(0)))
        }
        FromTracer::StopChild { ticket, step, child } => (ticket, step, Progress::Recorded(child)),
        FromTracer::Follow { ticket, step, .. } => {
            let why = "a record does not say who read a result first: `up` goes to the task's launch";
            (ticket, step, Progress::Failed(StepError::TaskFinished, why.into()))
        }
        other => return other,
    };
    FromTracer::Progress { ticket, step, progress }
}

impl Replay {
    /// In place of `debug::enter`. Its clocks are the tape's, but its threads' timeouts are real.
    pub fn enter(&self, offer: &Offer, function: &Bound<'_, PyAny>) {
        if let (Some(OfferDebug::Marked { session, .. }), Some((step, halt))) =
            (offer.debug.as_deref(), self.stop)
        {
            let reason = match halt {
                Halt::Entry => Reason::Entry,
                Halt::Into => Reason::Into,
                Halt::Return => Reason::Back,
                Halt::Launch(_) => Reason::Up,
            };
            let _ = crate::debug::clock::arm(function.py());
            if halt == Halt::Return {
                hopstep_tracer::expect_return(function, may_be_result);
            }
            hopstep_tracer::enter(offer.ticket, *session, Some((Some(step), reason)), function);
        }
    }

    /// The step that is to land in the run. `None` for one that nobody sees.
    pub fn step(&self) -> Option<StepId> {
        self.stop.map(|(step, _)| step)
    }

    /// The first refusal is a stop. Gives the exception that then ends the run.
    fn refuse(&self, py: Python<'_>, what: &str) -> PyErr {
        static HAS_STOPPED: AtomicBool = AtomicBool::new(false);
        let why = format!("{what}, so the run from its record ends there");
        self.differ(why.clone());
        let paused = match HAS_STOPPED.swap(true, Relaxed) {
            false => hopstep_tracer::pause_now(py, Reason::Raised(format!("RecordEnds: {why}"))),
            true => Ok(()),
        };
        paused.err().unwrap_or_else(|| RecordEnds::new_err(why))
    }

    pub(super) fn take(&self, key: u64) -> Option<Entry<'static>> {
        Some(self.entries.lock().get_mut(&key)?.pop_front()?.1)
    }

    /// Only the first counts.
    pub fn differ(&self, how: String) {
        // It goes ahead of the run's next stop.
        if self.difference.set(how.clone()).is_ok() && self.stop.is_some() {
            let remark = FromTracer::Remark { ticket: self.ticket, remark: Remark::Differs(how) };
            Link::current().inspect(|link| link.send(FromWorker::Debug(Box::new(remark))));
        }
    }

    fn whole<'a>(&'a self, id: ObjectId, value: &'a Outcome) -> &'a Outcome {
        self.large.get(&id).filter(|_| value.is_value() && value.size() == 0).unwrap_or(value)
    }

    pub(super) fn reach_launch(&self, py: Python<'_>, task: TaskId) -> PyResult<()> {
        match self.stop {
            Some((_, Halt::Launch(wanted))) if wanted == task => hopstep_tracer::pause_now(py, Reason::Up),
            _ => Ok(()),
        }
    }

    /// Whether the future that waits so had its value before the task ended.
    pub fn completes(&self, message: &FromWorker) -> bool {
        key_of_request(message)
            .is_some_and(|(_, refs)| self.entries.lock().contains_key(&key_of_refs(Kind::Get, refs)))
    }

    pub(super) fn answer(&self, py: Python<'_>, message: &FromWorker) -> PyResult<Reply> {
        let Some((key, refs)) = key_of_request(message) else {
            return match message {
                FromWorker::AskRoom(_) => Ok(Reply::Room(true)),
                FromWorker::Actors(asked) if matches!(**asked, ActorRequest::AwaitKill { .. }) => {
                    Ok(Reply::Actors(ActorReply::Killed.into()))
                }
                FromWorker::Survey { survey, .. } if matches!(survey.question, Question::MayRead(_)) => {
                    Ok(Reply::Responses(Vec::new()))
                }
                _ => Err(self.refuse(py, "it asks the cluster for something that is never recorded")),
            };
        };
        Ok(match self.take(key) {
            Some(Entry::Got(values)) => Reply::Got(
                refs.iter().zip(&*values).map(|(id, value)| self.whole(*id, value).clone()).collect(),
            ),
            Some(Entry::Ready(indices)) => Reply::Ready(indices.iter().copied().collect()),
            Some(Entry::TimedOut) => Reply::TimedOut,
            Some(Entry::Saved(saved)) => Reply::Saved(saved),
            Some(Entry::SavedAsShared) => Reply::SavedAsShared,
            Some(Entry::Id(job)) => Reply::SavedAs(hopstep_protocol::JobId(job)),
            Some(Entry::Nodes(names)) => Reply::Nodes(names.into_owned()),
            Some(Entry::Resources(nodes)) => Reply::Actors(ActorReply::Nodes(nodes).into()),
            Some(Entry::Actor(found)) => Reply::Actors(ActorReply::Handle(found).into()),
            _ => {
                let what = refs.first().map_or("an answer".into(), |id| format!("ref {id}"));
                return Err(self.refuse(py, &format!("it waits for {what}, which the task did not")));
            }
        })
    }

    pub(super) fn compare_made(&self, key: u64, made: &Entry) {
        let Some(recorded) = self.take(key) else {
            return self
                .differ(format!("it makes the call {}, which the task did not", call_of(made, WIDTH)));
        };
        let is_same = match (made, &recorded) {
            (
                Entry::Made { function, pickle, deps },
                Entry::Made { function: was, pickle: had, deps: took },
            ) => function == was && deps == took && is_same_value(pickle, had),
            _ => false,
        };
        if !is_same {
            let [now, then] = where_they_differ([made, &recorded].map(|it| call_of(it, SEARCHED_WIDTH)));
            self.differ(format!("it makes the call {now} where the record has {then}"));
        }
    }

    pub(super) fn compare_closure(&self, function: &str, pickles: [&[u8]; 2]) {
        if !is_same_value(pickles[0], pickles[1]) {
            let [now, then] =
                where_they_differ(pickles.map(|it| hopstep_pickled::arguments(it, SEARCHED_WIDTH)));
            self.differ(format!("it launches a {function} that holds {now} where the record's held {then}"));
        }
    }

    pub(super) fn end(&self, ending: Ending, was_called: bool) -> Ending {
        let outcomes = match &ending {
            Ending::Returned(values) => values.iter().cloned().map(Outcome::Value).collect(),
            Ending::Raised { error, .. } | Ending::Unfit { error, .. } => {
                vec![Outcome::Raised(error.clone())]
            }
            Ending::Interrupted => return ending,
        };
        if let (false, Some(error)) = (was_called, outcomes.first()) {
            self.differ(format!("as its code and arguments were loaded, it {}", ending_of(error, 1000)));
        }
        let entries = self.entries.lock();
        let unmade = entries.values().flatten().filter(|(_, entry)| matches!(entry, Entry::Made { .. }));
        // An exception says more than the launches that it has cut off.
        if let Some((_, made)) =
            unmade.min_by_key(|it| it.0).filter(|_| outcomes.iter().all(Outcome::is_value))
        {
            self.differ(format!("it never makes the call {}", call_of(made, WIDTH)));
        }
        for index in 0..outcomes.len().max(self.outcomes.len()) {
            let recorded =
                self.outcomes.get(index).map(|it| self.whole(self.row.task.result(index as u32), it));
            let text =
                |it: Option<&Outcome>| it.map_or("returned".into(), |it| ending_of(it, SEARCHED_WIDTH));
            let both = [outcomes.get(index), recorded];
            let is_same = match both {
                [Some(Outcome::Value(now)), Some(Outcome::Value(then))] => {
                    is_same_value(&now.bytes, &then.bytes)
                }
                [now, then] => text(now) == text(then),
            };
            if !is_same {
                let [now, then] = where_they_differ(both.map(text));
                self.differ(format!("it {now} where the task {then}"));
            }
        }
        let bytes = wire::encode_one(&self.difference.get()).into();
        Ending::Returned([Payload { bytes, refs: Vec::new() }].into_iter().collect())
    }
}

/// False if it is plain data, and not the task's one result.
fn may_be_result(value: &Bound<'_, PyAny>) -> bool {
    match (get().map(|it| &it.outcomes[..]), crate::pickling::_dump_plain(value)) {
        (Some([Outcome::Value(result)]), Some(pickle)) if !result.bytes.is_empty() => {
            is_same_value(pickle.as_bytes(), &result.bytes)
        }
        _ => true,
    }
}

fn is_same_value(one: &[u8], other: &[u8]) -> bool {
    one == other || hopstep_pickled::digest(one, &|_| None) == hopstep_pickled::digest(other, &|_| None)
}

fn call_of(made: &Entry, width: usize) -> String {
    match made {
        Entry::Made { function: "", pickle, .. } => {
            format!("put({})", hopstep_pickled::summary(pickle, width))
        }
        Entry::Made { function, pickle, .. } => {
            format!("{function}({})", hopstep_pickled::arguments(pickle, width))
        }
        _ => "something else".into(),
    }
}

fn ending_of(outcome: &Outcome, width: usize) -> String {
    match outcome {
        Outcome::Value(value) => format!("returned {}", hopstep_pickled::summary(&value.bytes, width)),
        Outcome::Raised(error) => {
            let error = hopstep_pickled::raised(&error.bytes).unwrap_or_default();
            format!("raised {}: {}", error.kind, error.message)
        }
        Outcome::Failed(failure, _) => format!("ended with {}", failure.exception_name()),
    }
}

/// The start of each text, and its part round the first letter in which they differ.
fn where_they_differ(texts: [String; 2]) -> [String; 2] {
    const LEAD: usize = 30;
    let shared = texts[0].chars().zip(texts[1].chars()).take_while(|(one, other)| one == other).count();
    let looks_alike = texts[0] == texts[1];
    let mut shown = texts.map(|text| {
        let mut letters: Vec<_> = text.chars().collect();
        if shared > WIDTH - LEAD && !looks_alike {
            letters.splice(LEAD..shared - LEAD, "...".chars());
        }
        if letters.len() > WIDTH {
            letters.splice(WIDTH.., "...".chars());
        }
        String::from_iter(letters)
    });
    if looks_alike {
        shown[1] += ", and they differ in a part that is not shown";
    }
    shown
}
