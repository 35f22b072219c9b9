//! A client has no retry that could repair a ref. So it joins the end of the line of owners of each that it is only lent.
//!
//! Its task's result waits for that. If a ref is lost meanwhile, the task is retried, as one is that reads a lost ref.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::peer::{Message, Provenance, TitleMessage, Transfer, Verdict};
use hopstep_protocol::{ObjectId, PeerId, Spec, TaskId, Ticket};

use super::{Object, is_lost, receipts, standbys, transfer, values};
use crate::executor::refs_in;
use crate::timers::Alarm;
use crate::{Host, Runtime, owner};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// For the next owner to hear of the ref, or for the one before to hear that it has dropped it.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Titles {
    wanted: BTreeMap<ObjectId, Wanted>,
    /// Those whose line is broken, for as long as a result waits.
    broken: BTreeSet<ObjectId>,
    /// Those that it has got. Some may have an outcome by now.
    granted: Vec<ObjectId>,
    results: Vec<Held>,
    has_news: bool,
}

struct Wanted {
    from: Option<PeerId>,
    since: Duration,
}

struct Held {
    from: PeerId,
    task: TaskId,
    attempt: u32,
    verdict: Verdict,
}

/// For a ref that a client has just been lent.
pub(super) fn want_title(rt: &mut Runtime<impl Host>, id: ObjectId) {
    values::fetch(rt, id, None);
    let lent = rt.objects.table.get(&id).filter(|it| it.outcome.is_none() && it.owner != rt.me);
    if let Some(owner) = lent.map(|it| it.owner).filter(|_| !rt.objects.titles.wanted.contains_key(&id)) {
        ask(rt, id, owner);
    }
}

fn ask(rt: &mut Runtime<impl Host>, id: ObjectId, owner: PeerId) {
    rt.objects.titles.wanted.entry(id).or_insert(Wanted { from: None, since: rt.now }).from = Some(owner);
    // No answer comes if the value has, and the peer that was asked for that may be lost.
    values::fetch(rt, id, None);
    rt.send(owner, Message::Title(id, TitleMessage::Ask));
}

/// The ref has an outcome, or has been dropped.
#[inline]
pub(super) fn stop_wanting(rt: &mut Runtime<impl Host>, id: ObjectId) {
    let titles = &mut rt.objects.titles;
    titles.has_news |= titles.wanted.remove(&id).is_some();
}

pub fn on_title_message(rt: &mut Runtime<impl Host>, from: PeerId, id: ObjectId, message: TitleMessage) {
    let is_awaited = rt.objects.titles.wanted.get(&id).is_some_and(|it| it.from == Some(from));
    match message {
        TitleMessage::Ask if from.is_guest() => {
            answer(rt, from, id).into_iter().for_each(|answer| rt.send(from, Message::Title(id, answer)))
        }
        TitleMessage::GiveUp if from.is_guest() => receipts::forget_later_owner(rt, from, id),
        TitleMessage::Grant { transfer, .. } if !is_awaited => {
            transfer::decline_transfer(rt, from, *transfer)
        }
        TitleMessage::Grant { transfer, may_run } => {
            stop_wanting(rt, id);
            let granted = &mut rt.objects.titles.granted;
            if granted.len() == granted.capacity() {
                granted.retain(|id| rt.objects.table.is_pending(*id));
            }
            granted.push(id);
            transfer::accept_transfer(rt, from, None, Some(Ticket::CLIENT), *transfer);
            if let Some(task) = rt.objects.table.get(&id).and_then(|it| it.task).filter(|_| !may_run) {
                rt.owner.forbid_to_run(task);
            }
        }
        TitleMessage::AskNext(next) if is_awaited && !rt.peers.is_gone(next) => ask(rt, id, next),
        TitleMessage::AskNext(_) | TitleMessage::Unknown if is_awaited => ask_later(rt, id),
        TitleMessage::Broken if is_awaited => note_broken(rt, id),
        TitleMessage::Refuse if is_awaited => stop_wanting(rt, id),
        _ => {}
    }
}

/// `None` if the value is on its way.
fn answer(rt: &mut Runtime<impl Host>, client: PeerId, id: ObjectId) -> Option<TitleMessage> {
    let object = rt.objects.table.get(&id).filter(|it| !it.outcome.as_ref().is_some_and(is_lost));
    if object.is_some_and(|it| it.outcome.is_some()) {
        return None;
    }
    // Another client's ref has no line of owners to join.
    if object.is_some_and(|it| it.owner.is_guest()) {
        return Some(TitleMessage::Refuse);
    }
    let Some(object) = object.filter(|it| it.owner == rt.me) else { return Some(TitleMessage::Unknown) };
    if standbys::is_closed(rt, id) {
        return Some(TitleMessage::Grant {
            transfer: transfer::promise(rt, client, id).into(),
            may_run: false,
        });
    }
    // A saved job's own result is the store's. An actor and its calls have one owner.
    let can_pass = |spec: &Spec| spec.depth > 0 && spec.call.options.actor().is_none();
    let Some(task) = object.task.filter(|it| rt.owner.get(it).is_some_and(|owned| can_pass(&owned.spec)))
    else {
        return Some(TitleMessage::Refuse);
    };
    if !receipts::has_other_line(rt, id, client) {
        let holder = object.maker.map(|it| rt.executor.get(&it).map_or(&rt.owner[&task].spec, |it| &it.spec));
        let may_run =
            holder.is_some_and(|it| it.job.client().is_some() || it.call.options.tenant.is_for_actor);
        let Ok(transfer) = transfer::transfer_title(rt, client, id, task) else {
            return Some(TitleMessage::Refuse);
        };
        if !may_run {
            receipts::waive_receipt(rt, client, id);
        }
        return Some(TitleMessage::Grant { transfer: transfer.into(), may_run });
    }
    Some(match receipts::heir_of(rt, id) {
        Some(heir) => TitleMessage::AskNext(heir),
        None if receipts::has_gone_to_a_client(rt, id) => TitleMessage::Refuse,
        None => TitleMessage::Broken,
    })
}

fn ask_later(rt: &mut Runtime<impl Host>, id: ObjectId) {
    rt.objects.titles.wanted.entry(id).and_modify(|it| it.from = None);
    rt.timers.set(Alarm::Titles, rt.now + ASK_AGAIN_AFTER);
}

fn note_broken(rt: &mut Runtime<impl Host>, id: ObjectId) {
    rt.objects.titles.broken.insert(id);
    stop_wanting(rt, id);
}

pub fn titles_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    let asked = rt.objects.titles.wanted.iter().filter(|(_, it)| it.from == Some(peer));
    Vec::from_iter(asked.map(|(id, _)| *id)).into_iter().for_each(|id| ask_later(rt, id));
}

pub fn ask_again_for_titles(rt: &mut Runtime<impl Host>) {
    let unasked = rt.objects.titles.wanted.iter().filter(|(_, it)| it.from.is_none());
    for (id, since) in Vec::from_iter(unasked.map(|(id, it)| (*id, it.since))) {
        match rt.objects.table.get(&id).map(|it| it.owner).filter(|owner| *owner != rt.me) {
            Some(owner) if rt.now < since + PATIENCE => ask(rt, id, owner),
            Some(_) => note_broken(rt, id),
            None => stop_wanting(rt, id),
        }
    }
}

fn wants_title_in(rt: &Runtime<impl Host>, verdict: &Verdict) -> bool {
    let wanted = &rt.objects.titles.wanted;
    !wanted.is_empty() && transfer::leads_to(rt, refs_in(verdict), |id, _| wanted.contains_key(&id))
}

/// Gives the verdict back, unless it has to wait.
#[inline]
pub fn unless_only_lent(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    (task, attempt): (TaskId, u32),
    verdict: Verdict,
) -> Option<Verdict> {
    if !wants_title_in(rt, &verdict) {
        return Some(verdict);
    }
    refs_in(&verdict).for_each(|id| values::retain(rt, id));
    rt.objects.titles.results.push(Held { from, task, attempt, verdict });
    None
}

pub fn release_secured_results(rt: &mut Runtime<impl Host>) {
    if !std::mem::take(&mut rt.objects.titles.has_news) {
        return;
    }
    for held in std::mem::take(&mut rt.objects.titles.results) {
        if wants_title_in(rt, &held.verdict) {
            rt.objects.titles.results.push(held);
            continue;
        }
        let Held { from, task, attempt, verdict } = held;
        // The executor has judged one that it lent as lost.
        let is_broken = |id, it: &Object<_>| {
            it.provenance != Provenance::Lost
                && (transfer::is_lost_here(rt, it) || rt.objects.titles.broken.contains(&id))
        };
        let is_doomed = rt.owner.get(&task).is_some_and(|owned| {
            transfer::is_worth_another_attempt(rt, &owned.spec.call, refs_in(&verdict), is_broken)
        });
        values::release_all(rt, refs_in(&verdict));
        let verdict = if is_doomed && owner::may_mend_refs(rt, task) { Verdict::LostRef } else { verdict };
        owner::take_verdict(rt, from, task, attempt, verdict, Transfer::default());
    }
    if rt.objects.titles.results.is_empty() {
        rt.objects.titles.broken.clear();
    }
}

/// A client is about to close. A saved job may have these refs too, and must not wait for its receipts.
pub fn give_up_titles(rt: &mut Runtime<impl Host>) {
    // So may the actor that returned one, and its other callers.
    let returned =
        rt.owner.values().filter(|it| it.is_inherited() && it.spec.call.options.tenant.is_for_actor);
    let mut ids = BTreeSet::from_iter(returned.flat_map(|it| it.spec.call.results()));
    ids.extend(std::mem::take(&mut rt.objects.titles.granted));
    for id in ids {
        if let Some(owner) =
            rt.objects.table.get(&id).filter(|it| it.outcome.is_none()).and_then(|it| it.asked)
        {
            rt.send(owner, Message::Title(id, TitleMessage::GiveUp));
        }
    }
}
