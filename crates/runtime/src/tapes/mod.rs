//! The tapes of the recorded attempts that have ended in this runtime (journal/1160).

mod answers;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use answers::answer;
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::tapes::{Take, Taped, Taping};
use hopstep_protocol::wire::SHARED_BYTES;
use hopstep_protocol::{Failure, Member, ObjectId, Outcome, Payload, TaskId, Ticket};
use rustc_hash::FxHashMap;
use store::{KEPT_FOR, Kept, Sequel, Store};

use crate::agent::{DebugAttempt, Records};
use crate::executor::{Attempt, outcomes_of};
use crate::{Host, Runtime};

/// Of tapes, code and values. One value or tape may take half.
const MOST_BYTES: u64 = 256 << 20;
/// A small node gives them one part in this many of its memory.
const SHARE_OF_MEMORY: u64 = 16;
const EXPIRE_EVERY: Duration = Duration::from_secs(60);
/// An owner's word crosses a verdict, so only so many of a user's latest tapes are searched for it.
const MOST_CROSSED: usize = 1024;

#[derive(Default)]
pub struct Tapes {
    store: Store,
    /// What has come from the workers of attempts that have no verdict yet.
    begun: FxHashMap<Ticket, Begun>,
    /// When each of these nodes was last lost.
    lost: BTreeMap<String, Duration>,
    next_expiry: Duration,
}

#[derive(Default)]
struct Begun {
    take: Option<Take>,
    large: Vec<ObjectId>,
    lacks_value: bool,
}

impl Tapes {
    /// Whether `keep` has anything to do. An attempt keeps its tape though its session has gone since it began.
    #[inline]
    pub fn concern<A: Records>(&self, attempt: &Attempt<A>) -> bool {
        is_recorded(attempt) | !self.begun.is_empty()
    }

    /// The task's owner has abandoned an attempt here, which had ended meanwhile.
    pub fn note_discarded(&mut self, task: TaskId, now: Duration) {
        for shelf in self.store.shelves.values_mut() {
            let latest = shelf.tapes.iter_mut().rev().take(MOST_CROSSED);
            if let Some(kept) =
                latest.take_while(|it| now - it.ended < EXPIRE_EVERY).find(|it| it.task == task)
            {
                kept.sequel = Sequel::Discarded;
            }
        }
    }

    pub fn note_member(&mut self, member: &Member, now: Duration) {
        if !member.up {
            self.lost.insert(member.name.clone(), now);
        }
    }

    /// It sets no timer, as a node takes a turn every second anyway.
    #[inline]
    pub fn expire(&mut self, now: Duration) {
        if now >= self.next_expiry {
            self.next_expiry = now.saturating_add(EXPIRE_EVERY);
            self.store.expire(now);
            self.lost.retain(|_, at| now - *at < KEPT_FOR);
        }
    }
}

#[inline]
fn is_recorded<A: Records>(attempt: &Attempt<A>) -> bool {
    let taping = attempt.spec.call.options.tenant.taping;
    taping == Taping::On || taping != Taping::Replay && attempt.debug.lane().is_some()
}

fn budget(rt: &Runtime<impl Host>) -> usize {
    rt.tally.memory.map_or(MOST_BYTES, |memory| MOST_BYTES.min(memory.total / SHARE_OF_MEMORY)) as usize
}

pub(crate) fn on_taped(rt: &mut Runtime<impl Host>, taped: Taped) {
    let (Taped::Read(ticket, _) | Taped::Ended(ticket, _)) = taped;
    if !rt.executor.is_working(ticket) || ticket == Ticket::CLIENT {
        return;
    }
    let (budget, user) = (budget(rt), &rt.executor[&ticket].spec.call.options.tenant.user);
    let begun = rt.tapes.begun.entry(ticket).or_default();
    match taped {
        Taped::Ended(_, take) => begun.take = Some(take),
        Taped::Read(_, id) if begun.lacks_value || begun.large.contains(&id) => {}
        Taped::Read(_, id) => {
            if rt.objects.outcome(id).is_some_and(|value| rt.tapes.store.hold(user, id, value, budget)) {
                begun.large.push(id);
            } else {
                begun.lacks_value = true;
                rt.tapes.store.release(user, &std::mem::take(&mut begun.large));
            }
        }
    }
}

/// For an attempt that is over. It has a tape if it got to a worker, and its verdict is its own.
#[inline(never)]
pub(crate) fn keep(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<&Verdict>) {
    let Some(attempt) = rt.executor.get(&ticket) else { return };
    let begun = rt.tapes.begun.remove(&ticket).or_else(|| is_recorded(attempt).then(Begun::default));
    let Some(Begun { take, mut large, mut lacks_value }) = begun else { return };
    let (budget, call) = (budget(rt), &attempt.spec.call);
    let (store, user, failure) = (&mut rt.tapes.store, &call.options.tenant.user, failure_in(verdict));
    let outcomes = verdict.filter(|it| matches!(it, Verdict::Returned(_) | Verdict::Raised { .. }));
    let outcomes = outcomes.map(outcomes_of).or(failure.as_ref().map(std::slice::from_ref));
    let (Some(outcomes), Some(worker), Some(code), Some(group)) =
        (outcomes, attempt.worker(), rt.blobs.get(call.code), rt.blobs.get(call.function.group))
    else {
        return store.release(user, &large);
    };

    let deps = call.deps.iter().copied().zip(attempt.deps.iter().flatten().map(|it| &it.outcome));
    let own = (0..).map(|index| call.task.result(index)).zip(outcomes);
    let mut values = Vec::with_capacity(call.deps.len() + outcomes.len());
    values.extend(deps.chain(own).map(|(id, value)| match value {
        Outcome::Value(Payload { bytes, refs }) if bytes.len() >= SHARED_BYTES => {
            if id == call.task.result(0) && value.size() <= budget / 2 {
                store.renew(user, id, value);
            }
            lacks_value = lacks_value || !store.hold(user, id, value, budget);
            large.extend((!lacks_value).then_some(id));
            Outcome::Value(Payload { bytes: Default::default(), refs: refs.clone() })
        }
        small => small.clone(),
    }));
    let can_retry = match verdict {
        Some(Verdict::Failed(it, _)) => {
            matches!(it, Failure::TimedOut | Failure::Crashed | Failure::OutOfMemory)
        }
        _ => matches!(verdict, Some(Verdict::Raised { retry: true, .. })),
    };
    let is_retried = can_retry && attempt.number <= call.options.max_retries;
    let mut kept = Kept {
        sequel: if is_retried { Sequel::Retried } else { Sequel::Final },
        task: call.task,
        job: attempt.spec.job,
        returns: call.options.returns,
        labels: call.options.labels().sketch(),
        spec: attempt.spec.clone(),
        attempt: attempt.number,
        pid: rt.host.pid(worker),
        arrived: attempt.arrived,
        ended: rt.now,
        is_whole: !lacks_value && take.as_ref().is_none_or(|it| it.script.is_some()),
        take,
        values,
        large,
    };
    if kept.size() > budget / 2 {
        Arc::make_mut(&mut kept.spec).call.args = Payload::default();
        kept.take.iter_mut().for_each(|take| take.script = None);
        (kept.values, kept.is_whole) = (Vec::new(), false);
    }
    if !kept.is_whole {
        store.release(user, &std::mem::take(&mut kept.large));
    }
    store.keep(user, kept, [code, group], budget);
}

fn failure_in(verdict: Option<&Verdict>) -> Option<Outcome> {
    let Verdict::Failed(failure, why) = verdict? else { return None };
    Some(Outcome::Failed(*failure, why.clone()))
}
