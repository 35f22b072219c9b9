//! A saved job's task outlives the job's owner, which its output goes through. So its node keeps that output until the
//! submitter has confirmed it, and sends it again. See journal/3903-receipts-for-a-saved-jobs-output.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopstep_protocol::peer::Message;
use hopstep_protocol::survey::{Answer, SurveyMessage};
use hopstep_protocol::{JobId, Numbered, PeerId, Printed, Ticket};
use rustc_hash::FxHashMap;

use crate::survey::send_survey;
use crate::timers::Alarm;
use crate::{Host, Runtime};

const SEND_AGAIN: Duration = Duration::from_millis(500);
/// For each attempt. Older output is given up.
const MOST_KEPT_BYTES: usize = 4 << 20;
/// How long a submitter has to find the job's next owner.
const RETURNS_WITHIN: Duration = Duration::from_secs(3);
const MOST_MARKS: usize = 1 << 14;

#[derive(Default)]
pub struct Receipts {
    kept: BTreeMap<Ticket, Kept>,
    /// In a client: the next number that it expects of each attempt. Without one it goes by `first_kept`.
    marks: FxHashMap<(PeerId, Ticket), u64>,
    /// The marks are forgotten a generation at a time.
    older_marks: FxHashMap<(PeerId, Ticket), u64>,
}

#[derive(Default)]
struct Kept {
    output: VecDeque<(JobId, Printed)>,
    bytes: usize,
    /// The number of the first in `output`.
    first: u64,
    /// What `first` was at the last alarm, if any was kept then.
    stood_at: Option<u64>,
    /// Only the first has been sent again, as the submitter may be slow or frozen.
    is_probing: bool,
    was_heard: bool,
    /// Each survey, with the number that `first` must reach.
    waiting: Vec<(u64, u64)>,
}

impl Kept {
    fn end(&self) -> u64 {
        self.first + self.output.len() as u64
    }

    fn drop_first(&mut self) {
        self.bytes -= self.output.pop_front().map_or(0, |it| it.1.size());
        self.first += 1;
    }
}

/// To the attempt's owner.
pub fn send_output(rt: &mut Runtime<impl Host>, by: Ticket, job: JobId, printed: Printed) {
    let Some(attempt) = rt.executor.get(&by) else { return };
    if job.client().is_some() {
        return rt.send(attempt.owner, Message::Output { job, below: attempt.known_as.0, printed });
    }
    let kept = rt.receipts.kept.entry(by).or_default();
    while kept.bytes + printed.size() > MOST_KEPT_BYTES && !kept.output.is_empty() {
        kept.drop_first();
    }
    kept.bytes += printed.size();
    kept.output.push_back((job, printed));
    let last = kept.output.len() - 1;
    send_kept(rt, by, last);
    rt.timers.set(Alarm::Receipts, rt.now + SEND_AGAIN);
}

fn send_kept(rt: &mut Runtime<impl Host>, ticket: Ticket, index: usize) -> Option<()> {
    let (attempt, kept) = (rt.executor.get(&ticket)?, rt.receipts.kept.get(&ticket)?);
    let (job, mut printed) = kept.output.get(index)?.clone();
    printed.numbered = Some(Box::new(Numbered {
        node: rt.me,
        ticket,
        number: kept.first + index as u64,
        first_kept: kept.first,
        submitter: PeerId(attempt.spec.call.options.tenant.client),
        may_follow_gap: false,
    }));
    rt.send(attempt.owner, Message::Output { job, below: attempt.known_as.0, printed });
    Some(())
}

pub fn send_again(rt: &mut Runtime<impl Host>) {
    rt.receipts.kept.retain(|ticket, _| rt.executor.get(ticket).is_some());
    let mut stalled = Vec::new();
    for (ticket, kept) in &mut rt.receipts.kept {
        let first = (!kept.output.is_empty()).then_some(kept.first);
        if std::mem::replace(&mut kept.stood_at, first) == first && first.is_some() {
            kept.is_probing = true;
            stalled.push(*ticket);
        }
    }
    stalled.into_iter().for_each(|ticket| _ = send_kept(rt, ticket, 0));
    if !rt.receipts.kept.is_empty() {
        rt.timers.set(Alarm::Receipts, rt.now + SEND_AGAIN);
    }
}

pub fn may_submitter_return(rt: &Runtime<impl Host>, job: JobId) -> bool {
    rt.saved.running(job).and_then(|it| it.taken_over).is_some_and(|it| rt.now < it + RETURNS_WITHIN)
}

/// In the job's owner, as it passes output on to `listeners`. It answers for a submitter that has gone.
pub fn pass_on(rt: &mut Runtime<impl Host>, job: JobId, printed: &mut Printed, listeners: &[PeerId]) {
    let Some(it) = &mut printed.numbered else { return };
    it.may_follow_gap = rt.saved.running(job).is_some_and(|it| it.has_changed_owner);
    if !listeners.contains(&it.submitter) && !may_submitter_return(rt, job) {
        let receipt = SurveyMessage::Receipt { ticket: it.ticket, next: it.number + 1, is_heard: false };
        send_survey(rt, it.node, receipt);
    }
}

/// In a client. False for what it has had, and for what must wait for something earlier.
pub fn admit(rt: &mut Runtime<impl Host>, printed: &Printed) -> bool {
    let Some(it) = &printed.numbered else { return true };
    let (Receipts { marks, older_marks, .. }, key) = (&mut rt.receipts, (it.node, it.ticket));
    let next =
        marks.get(&key).or(older_marks.get(&key)).map_or(it.first_kept, |next| it.first_kept.max(*next));
    let is_submitter = it.submitter == rt.me;
    let is_due = it.number == next || it.number > next && !(is_submitter && it.may_follow_gap);
    let next = if is_due { it.number + 1 } else { next };
    if marks.len() >= MOST_MARKS {
        *older_marks = std::mem::take(marks);
    }
    marks.insert(key, next);
    if is_submitter && it.number < next {
        send_survey(rt, it.node, SurveyMessage::Receipt { ticket: it.ticket, next, is_heard: true });
    }
    is_due
}

pub fn take_receipt(rt: &mut Runtime<impl Host>, from: PeerId, ticket: Ticket, next: u64, is_heard: bool) {
    let is_submitter =
        rt.executor.get(&ticket).is_some_and(|it| it.spec.call.options.tenant.client == from.0);
    let kept = rt.receipts.kept.get_mut(&ticket).filter(|_| is_submitter || !from.is_guest());
    let Some(kept) = kept.filter(|it| it.first < next && next <= it.end()) else { return };
    while kept.first < next {
        kept.drop_first();
    }
    kept.was_heard = is_heard;
    let answered: Vec<_> = kept.waiting.extract_if(.., |it| it.1 <= next).collect();
    let due = if std::mem::take(&mut kept.is_probing) { kept.output.len() } else { 0 };
    for (id, _) in answered {
        send_survey(rt, rt.me, SurveyMessage::Answer { id, answer: Answer::Count(is_heard.into()) });
    }
    (0..due).for_each(|index| _ = send_kept(rt, ticket, index));
}

/// Whether the submitter has all that the attempt has sent. `None` if the survey is answered later.
pub fn ask_receipt(rt: &mut Runtime<impl Host>, ticket: Ticket, survey: u64, waits: bool) -> Option<Answer> {
    let Some(kept) = rt.receipts.kept.get_mut(&ticket) else { return Some(Answer::Count(1)) };
    if kept.output.is_empty() {
        return Some(Answer::Count(kept.was_heard.into()));
    }
    if waits {
        kept.waiting.push((survey, kept.end()));
    }
    (!waits).then_some(Answer::Unknown)
}
