//! Refs inside a result. Those that the task made pass to its caller's owner, so that they outlive the machine.
//!
//! A pending one passes with its call. The old owner sees the task through and sends the value on.
//! `owner_chain` says what happens if that fails.

use std::cell::OnceCell;

use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::peer::{Loan, Message, Provenance, ReturnedRef, ReturnedRefState, Transfer};
use hopstep_protocol::{Call, JobId, ObjectId, Outcome, Payload, PeerId, TaskId, Ticket};
use rustc_hash::FxHashSet;

use super::{Object, is_lost, loans, receipts, standbys, titles, values};
use crate::agent::Records;
use crate::{Host, Runtime, agent, blobs, owner};

/// The most bytes of values in one message, which leaves room for all else.
pub const MAX_CARGO_BYTES: usize = MAX_MESSAGE_BYTES / 10 * 9;

pub fn too_large(what: &str, bytes: usize) -> String {
    format!("{what} come to {} MiB, and the limit is {} MiB", bytes >> 20, MAX_CARGO_BYTES >> 20)
}

/// Lends every ref in `outcomes`. Those that `maker` made, and all that they need, go as returned refs.
///
/// `outer` is the returned ref whose outcome this is.
pub fn transfer_refs(
    rt: &mut Runtime<impl Host>,
    later_owner: PeerId,
    maker: Option<Ticket>,
    outer: Option<ObjectId>,
    outcomes: &[Outcome],
) -> Result<Transfer, String> {
    transfer_with(rt, later_owner, maker, outer, outcomes, &FxHashSet::default())
}

pub(super) fn transfer_to_standby(
    rt: &mut Runtime<impl Host>,
    standby: PeerId,
    refs: &[ObjectId],
    handles: Vec<ObjectId>,
) -> Result<Transfer, String> {
    let all = Outcome::Value(Payload { bytes: Default::default(), refs: [refs, &handles].concat() });
    transfer_with(rt, standby, Some(Ticket::NONE), None, &[all], &refs.iter().copied().collect())
}

/// A ref whose line is closed is only promised, unless it is among the `appointed`.
fn transfer_with(
    rt: &mut Runtime<impl Host>,
    later_owner: PeerId,
    maker: Option<Ticket>,
    outer: Option<ObjectId>,
    outcomes: &[Outcome],
    appointed: &FxHashSet<ObjectId>,
) -> Result<Transfer, String> {
    let mut bytes = outcomes.iter().map(Outcome::size).sum();
    let mut unvisited: Vec<_> = outcomes.iter().flat_map(Outcome::refs).copied().collect();
    let (mut seen, mut made, mut foreign) = (FxHashSet::default(), Vec::new(), Vec::new());
    let (given, mut promised) = (OnceCell::new(), Vec::new());
    while let Some(id) = unvisited.pop() {
        if !seen.insert(id) {
            continue;
        }
        if maker.is_some() && standbys::is_closed(rt, id) && !appointed.contains(&id) {
            promised.push(id);
            continue;
        }
        let job = maker.and_then(|maker| Some(rt.executor.get(&maker)?.spec.job));
        let ours = rt.objects.table.get(&id).filter(|object| {
            // A pending ref with no maker is a saved job's, and a task's caller could abandon it.
            // No retry would repair a client's ref if a loan were lost. So it gets every value that may be read, and one
            // that a process has kept goes to any caller, which may return it in turn.
            let is_anyones = object.outcome.is_some()
                && object.maker.is_none_or(|its_maker| {
                    (later_owner.is_guest() || !works_for(rt, its_maker, job))
                        && !receipts::has_other_line(rt, id, later_owner)
                });
            // A process has kept it from an earlier task. It gets one line of owners, or two could run it again.
            // One that the attempt was given is only handed back, and others may need it after its caller is lost.
            let is_left_over = object.outcome.is_none()
                && object.maker.is_some_and(|maker| !rt.executor.is_working(maker))
                && !receipts::has_other_line(rt, id, later_owner)
                && !given.get_or_init(|| given_to(rt, maker)).contains(&id);
            // With no node to stand by, an actor's own client gets the call, and any later caller a loan.
            let is_an_actors = object.outcome.is_none()
                && object.maker.is_some_and(|its_maker| crate::actors::is_answering(rt, its_maker, maker))
                && !receipts::has_other_line(rt, id, later_owner);
            maker.is_some()
                && object.owner == rt.me
                && (is_anyones
                    || appointed.contains(&id)
                    || is_an_actors
                    || is_left_over
                    || object.maker == maker && !receipts::would_fork(rt, id, later_owner, outer))
        });
        let pending = ours.and_then(|object| rt.owner.get(&object.task?));
        if let Some(outcome) = ours.and_then(|object| object.outcome.as_ref()) {
            bytes += outcome.size();
            unvisited.extend(outcome.refs());
        } else if let Some(owned) = pending {
            bytes += owned.spec.call.args.bytes.len();
            unvisited.extend(owned.spec.call.refs());
        } else {
            foreign.push(id);
            continue;
        }
        made.push(id);
    }
    if bytes > MAX_CARGO_BYTES {
        return Err(too_large("a task's results and the values that they refer to", bytes));
    }
    let mut transfer = Transfer::default();
    for id in foreign {
        let loan = loans::lend(rt, later_owner, id);
        transfer.loans.push(loan);
        let is_returned = maker.is_some() && appointed.is_empty();
        let keeper = is_returned.then(|| crate::actors::keeper_of(rt, id)).flatten();
        let keeper = keeper.filter(|it| *it != later_owner);
        if let Some(owner) = keeper.or_else(|| heir_to_name(rt, later_owner, maker, id)) {
            loans::lend(rt, later_owner, id);
            transfer.loans.push(Loan { owner, ..loan });
        }
    }
    made.into_iter().for_each(|id| add_returned_ref(rt, later_owner, id, &mut transfer));
    promised.into_iter().for_each(|id| add_promised_ref(rt, later_owner, id, &mut transfer));
    Ok(transfer)
}

pub(super) fn promise(rt: &mut Runtime<impl Host>, to: PeerId, id: ObjectId) -> Transfer {
    let mut transfer = Transfer::default();
    add_promised_ref(rt, to, id, &mut transfer);
    transfer
}

fn add_promised_ref(rt: &mut Runtime<impl Host>, to: PeerId, id: ObjectId, transfer: &mut Transfer) {
    let Some(state) = standbys::promise(rt, id) else { return };
    loans::lend(rt, to, id);
    if to != rt.me && standbys::is_only_promised_to(rt, id, to) {
        receipts::add_later_owner(rt, to, id);
    }
    push_returned_ref(rt, id, state, transfer);
}

/// A method's caller may be an actor, which has no retry to repair a ref. So a second loan names the node that would run
/// the call again, and the caller turns to that if this one is lost.
fn heir_to_name(rt: &Runtime<impl Host>, caller: PeerId, by: Option<Ticket>, id: ObjectId) -> Option<PeerId> {
    rt.executor.get(&by?)?.spec.call.options.callee()?;
    receipts::heir_of(rt, id).filter(|heir| *heir != caller && caller != rt.me && !caller.is_guest())
}

/// Passes one pending result of an owned task on, whoever made it.
pub(super) fn transfer_title(
    rt: &mut Runtime<impl Host>,
    client: PeerId,
    id: ObjectId,
    task: TaskId,
) -> Result<Transfer, String> {
    let call = &rt.owner[&task].spec.call;
    let arguments = Outcome::Value(Payload { bytes: call.args.bytes.clone(), refs: call.refs().collect() });
    let mut transfer = transfer_refs(rt, client, Some(Ticket::NONE), None, &[arguments])?;
    add_returned_ref(rt, client, id, &mut transfer);
    Ok(transfer)
}

/// The refs in an attempt's arguments, and those in their values.
fn given_to(rt: &Runtime<impl Host>, ticket: Option<Ticket>) -> FxHashSet<ObjectId> {
    let attempt = ticket.and_then(|ticket| rt.executor.get(&ticket));
    let mut unvisited = Vec::from_iter(attempt.into_iter().flat_map(|it| it.given_refs()));
    let mut given = FxHashSet::default();
    while let Some(id) = unvisited.pop() {
        if given.insert(id) {
            unvisited.extend(rt.objects.outcome(id).into_iter().flat_map(Outcome::refs));
        }
    }
    given
}

fn works_for(rt: &Runtime<impl Host>, ticket: Ticket, job: Option<JobId>) -> bool {
    rt.executor.is_working(ticket) && Some(rt.executor[&ticket].spec.job) == job
}

pub fn is_lost_here<H: Host>(rt: &Runtime<H>, object: &Object<H::Agent>) -> bool {
    let is_coming = || object.task.is_some_and(|task| rt.owner.contains_key(&task));
    object.outcome.as_ref().map_or_else(|| object.is_ownerless && !is_coming(), is_lost)
}

/// Whether these refs, or any that they need, have lost their owner and have no value here.
pub fn leads_to_lost_ref(rt: &Runtime<impl Host>, refs: impl Iterator<Item = ObjectId>) -> bool {
    leads_to(rt, refs, |_, object| is_lost_here(rt, object))
}

/// Whether a task's result leads to a lost ref that another attempt might replace. Nothing else discards a result.
///
/// Any other lost ref raises where it is read.
pub fn is_worth_another_attempt<H: Host>(
    rt: &Runtime<H>,
    call: &Call,
    refs: impl Iterator<Item = ObjectId>,
    is_broken: impl Fn(ObjectId, &Object<H::Agent>) -> bool,
) -> bool {
    // It has come through an actor, which would give a second attempt something else.
    let is_strangers =
        |id: ObjectId| PeerId(id.0.origin).is_guest() && id.0.origin != call.options.tenant.client;
    call.options.actor().is_none()
        && leads_to(rt, refs, |id, object| {
            is_broken(id, object) && !is_strangers(id) && !crate::actors::was_held_as_handle(rt, id)
        })
}

/// The owned tasks that these refs, or any that they need, are to come from.
pub fn tasks_behind(rt: &Runtime<impl Host>, refs: Vec<ObjectId>) -> FxHashSet<TaskId> {
    let mut tasks = FxHashSet::default();
    leads_to(rt, refs.into_iter(), |_, object| {
        tasks.extend(object.task.filter(|_| object.outcome.is_none()));
        false
    });
    tasks
}

/// Whether one transfer could carry this outcome and these refs, with all that they need.
pub fn fit_in_transfer(rt: &Runtime<impl Host>, outcome: &Outcome, refs: &[ObjectId]) -> bool {
    let mut bytes = outcome.size();
    !leads_to(rt, outcome.refs().iter().chain(refs).copied(), |_, object| {
        let arguments = || Some(rt.owner.get(&object.task?)?.spec.call.args.bytes.len());
        bytes += object.outcome.as_ref().map(Outcome::size).or_else(arguments).unwrap_or_default();
        bytes > MAX_CARGO_BYTES
    })
}

pub(super) fn leads_to<H: Host>(
    rt: &Runtime<H>,
    refs: impl Iterator<Item = ObjectId>,
    mut is_sought: impl FnMut(ObjectId, &Object<H::Agent>) -> bool,
) -> bool {
    let mut unvisited: Vec<_> = refs.collect();
    let mut seen = FxHashSet::default();
    while let Some(id) = unvisited.pop() {
        let Some(object) = rt.objects.table.get(&id).filter(|_| seen.insert(id)) else { continue };
        if is_sought(id, object) {
            return true;
        }
        match (&object.outcome, object.task.and_then(|task| rt.owner.get(&task))) {
            (Some(outcome), _) => unvisited.extend(outcome.refs()),
            (None, Some(owned)) => unvisited.extend(owned.spec.call.refs()),
            (None, None) => {}
        }
    }
    false
}

fn add_returned_ref(rt: &mut Runtime<impl Host>, later_owner: PeerId, id: ObjectId, transfer: &mut Transfer) {
    loans::lend(rt, later_owner, id);
    let task =
        rt.objects.table.get(&id).filter(|object| object.outcome.is_none()).and_then(|object| object.task);
    let state = match task.and_then(|task| rt.owner.get(&task)) {
        None => ReturnedRefState::Ready(values::hand_out(rt, id)),
        Some(owned) => {
            for blob in [owned.spec.call.code, owned.spec.call.function.group] {
                if !transfer.blobs.iter().any(|included| included.id == blob) {
                    transfer.blobs.extend(rt.blobs.get(blob).cloned());
                }
            }
            let state = ReturnedRefState::Pending {
                spec: owned.spec.clone(),
                line: if owned.owners.is_empty() { vec![rt.me] } else { owned.owners.clone() },
                attempt: owned.attempt,
                retries_used: owned.retries_used,
                is_joining: owned.is_joining,
                left: owner::time_left(rt, owned.spec.call.task),
                #[cfg(feature = "debugger")]
                debug: Default::default(),
            };
            if later_owner != rt.me {
                receipts::forget_former_owners(rt, id);
                receipts::add_later_owner(rt, later_owner, id);
            }
            state
        }
    };
    push_returned_ref(rt, id, state, transfer);
}

fn push_returned_ref(
    rt: &mut Runtime<impl Host>,
    id: ObjectId,
    state: ReturnedRefState,
    transfer: &mut Transfer,
) {
    let mut returned_ref = ReturnedRef {
        object: id,
        state,
        #[cfg(feature = "debugger")]
        history: None,
    };
    agent::returning_ref(rt, &mut returned_ref);
    transfer.returned_refs.push(returned_ref);
}

/// Takes over a transfer on behalf of `maker`, the attempt that launched `source`, the task that it comes from.
pub fn accept_transfer(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    source: Option<TaskId>,
    maker: Option<Ticket>,
    transfer: Transfer,
) {
    for &loan in &transfer.loans {
        loans::borrow(rt, from, loan);
        if rt.me.is_guest() {
            titles::want_title(rt, loan.object);
        }
    }
    if !transfer.loans.is_empty() && maker.is_some_and(|it| rt.executor.is_instance(it)) {
        crate::actors::ask_whose(rt, transfer.loans.iter().map(|loan| loan.object).collect());
    }
    // Returned refs refer to each other, so all must exist before any is filled in.
    let (mut new, mut back) = (transfer.returned_refs, Vec::new());
    new.retain(|ReturnedRef { object, state, .. }| {
        let is_known = |it: &Object<_>| it.owner == rt.me && !it.is_ownerless;
        let is_promise = matches!(state, ReturnedRefState::Pending { attempt: standbys::NO_ATTEMPT, .. });
        if is_promise && rt.objects.table.get(object).is_some_and(is_known) {
            rt.send(from, Message::Repay(*object));
            return false;
        }
        owner::extend_owners(rt, state);
        let old_maker = rt.objects.table.get(object).and_then(|object| object.maker);
        let is_ready = matches!(state, ReturnedRefState::Ready(_));
        let is_news = take_ownership(rt, from, maker, *object, is_ready);
        let contents = if is_news { Vec::new() } else { reassign_contents(rt, *object, old_maker) };
        if from != rt.me
            && !is_promise
            && matches!(state, ReturnedRefState::Pending { line, .. } if line.contains(&rt.me))
        {
            back.extend(contents.into_iter().chain([*object]));
        }
        is_news
    });
    let objects: Vec<_> =
        new.iter().take_while(|_| !Records::is_dormant(&rt.agent)).map(|it| it.object).collect();
    for mut returned_ref in new {
        agent::taking_ref(rt, from, &mut returned_ref);
        // The actor may have kept it.
        if !rt.me.is_guest() && source.and_then(|it| rt.owner.get(&it)?.spec.call.options.callee()).is_some()
        {
            loans::name_other_owner(rt, returned_ref.object, rt.me, from);
        }
        fill_returned_ref(rt, from, maker, returned_ref.object, returned_ref.state);
    }
    transfer.blobs.into_iter().for_each(|blob| blobs::store_blob(rt, blob));
    back.into_iter().for_each(|id| receipts::take_ref_back(rt, id));
    if let Some(source) = source.filter(|_| !objects.is_empty()) {
        agent::took_refs(rt, source, &objects);
    }
}

/// Becomes the object's owner, and says whether that is news.
fn take_ownership(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    maker: Option<Ticket>,
    id: ObjectId,
    is_ready: bool,
) -> bool {
    let me = rt.me;
    let has_lent_it = rt.objects.loans.get(&from).is_some_and(|loans| loans.contains_key(&id));
    let object = values::object_or_new(rt, id, from);
    let is_ownerless = object.is_ownerless;
    let known = object.owner == me && !is_ownerless;
    // A running attempt stays its maker, or the ref would only be lent when that attempt returns it.
    let (old_maker, task) = (object.maker, object.task);
    let kept = known && old_maker.is_some_and(|old| rt.executor.is_working(old));
    let object = if is_ownerless { values::revive(rt, id, me) } else { values::object_or_new(rt, id, from) };
    if !kept {
        object.maker = maker;
    }
    let redundant = if known {
        Some(from)
    } else {
        // Our own loans of it named the old owner. They keep our loan from the sender alive only if that was the
        // sender.
        object.was_lent_on &= object.owner == from && object.provenance == Provenance::Original;
        (object.owner, object.provenance, object.asked) = (me, Provenance::Original, Some(from));
        object.is_stored = false;
        // A copy whose owner is lost can be returned within a node, and a loan from itself would never be repaid.
        // Nor would two in a ring, and a sender that had the value from the store may keep its loan from here.
        let needs_no_loan = from == me || has_lent_it && (is_ready || object.outcome.is_some());
        if needs_no_loan { Some(from) } else { object.lender.replace(from) }
    };
    if let Some(redundant) = redundant {
        rt.send(redundant, Message::Repay(id));
    }
    if known && !kept {
        task.into_iter().for_each(|task| owner::change_launcher(rt, task, maker));
    }
    !known
}

/// Gives the refs inside the object's value its new maker too, and lists them. It may have come back here as
/// pending.
fn reassign_contents(rt: &mut Runtime<impl Host>, id: ObjectId, old_maker: Option<Ticket>) -> Vec<ObjectId> {
    let (maker, mut reassigned) = (rt.objects.table[&id].maker, Vec::new());
    let inner =
        rt.objects.outcome(id).filter(|_| old_maker.is_some() && old_maker != maker).map(Outcome::refs);
    let mut unvisited = inner.unwrap_or_default().to_vec();
    while let Some(id) = unvisited.pop() {
        // Any other is only lent, and may belong to another job.
        let is_left = |it: &&Object<_>| it.owner == rt.me && it.maker == old_maker;
        let Some(object) = rt.objects.table.get(&id).filter(is_left) else { continue };
        let task = object.task;
        unvisited.extend(object.outcome.iter().flat_map(Outcome::refs));
        unvisited.extend(task.and_then(|it| rt.owner.get(&it)).iter().flat_map(|it| it.spec.call.refs()));
        rt.objects.table.change(id, |object| object.maker = maker);
        task.into_iter().for_each(|task| owner::change_launcher(rt, task, maker));
        reassigned.push(id);
    }
    reassigned
}

fn fill_returned_ref(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    maker: Option<Ticket>,
    id: ObjectId,
    state: ReturnedRefState,
) {
    match state {
        ReturnedRefState::Ready(value) => values::take_resolved(rt, id, value),
        ReturnedRefState::Pending {
            spec,
            line,
            attempt,
            retries_used,
            is_joining,
            left,
            #[cfg(feature = "debugger")]
            debug,
        } => {
            let (task, is_end) = (spec.call.task, !spec.call.results().any(|result| result == id));
            values::object_or_new(rt, id, rt.me).task = Some(task);
            let is_promise = attempt == standbys::NO_ATTEMPT;
            if is_promise {
                standbys::note_promised(rt, id, &spec);
            }
            // Its loss or end is nothing to the attempt that it has come to.
            let launcher = maker.filter(|maker| !is_promise && *maker != Ticket::NONE);
            let _is_new = owner::inherit_task(rt, from, launcher, spec, (attempt, retries_used), left, line);
            #[cfg(feature = "debugger")]
            agent::took_pending_ref(rt, from, id, _is_new, debug);
            if launcher == maker {
                owner::hold_end(rt, task, id);
            } else if is_end && !is_promise {
                owner::adopt_end(rt, task, id);
            }
            owner::take_joining(rt, from, task, is_joining);
            owner::prune_inherited(rt, Some(task));
        }
    }
}

/// Repays a transfer that came too late to be of use.
pub fn decline_transfer(rt: &mut Runtime<impl Host>, from: PeerId, transfer: Transfer) {
    transfer.lent().for_each(|id| rt.send(from, Message::Repay(id)));
}
