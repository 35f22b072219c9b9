//! The executor's side of adoption: telling the session an orphan's key, and handing the orphan to a new launch.
//!
//! Invariant: an attempt answers to one launch at a time. It changes hands in one step, and only while its inputs
//! are still those of the key that the session compared. So nothing is left to check when it ends.

pub(crate) mod boxes;
pub(crate) mod copies;
pub(crate) mod deeds;
pub(crate) mod keys;
pub(crate) mod launches;
pub(crate) mod lent;
pub(crate) mod newcomers;
pub(crate) mod orphans;
pub(crate) mod renaming;
pub(crate) mod retries;
pub(crate) mod siblings;
pub(crate) mod strays;
pub(crate) mod twin_jobs;

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::{Adoption, AgentMessage, Elapsed, Halt, LaunchNotice, Marker, Reason, Token};
use hopstep_protocol::peer::Verdict;
use hopstep_protocol::timing::ADOPTION_PATIENCE;
use hopstep_protocol::{Failure, ObjectId, Outcome, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor::{outcomes_of, refs_in};
use hopstep_runtime::view::owner::cancelled;
use hopstep_runtime::view::{executor, objects};

use self::keys::{Digests, Inputs};
use self::renaming::rename_in;
use crate::holds::pace::ZERO;
use crate::race::Reading;
use crate::runtime::{Attempt, Host};
use crate::send::{cancel_alarm, set_alarm, tell_agent};
use crate::state::{attempt_state, change_attempt, route_of};
use crate::steps::{halt, stepping};
use crate::{Alarm, attach, race};

/// A result that was probably delivered is kept only if it and its inputs are this small.
const KEPT_BYTES: usize = 4 << 20;
/// Values that come within this time make one new key.
const KEY_DELAY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Adoptions {
    kept: BTreeMap<Ticket, Kept>,
    watched: BTreeMap<Ticket, Watched>,
    pub digests: Digests,
}

/// The verdict of an attempt that was paused lately, in case its owner turns out to have been lost.
struct Kept {
    session: PeerId,
    /// It has gone to the attempt's owner too.
    was_sent: bool,
    verdict: Verdict,
    inputs: Inputs,
    took: Elapsed,
}

/// The last key that the session was sent.
struct Watched {
    session: PeerId,
    version: u64,
    /// `None` once the attempt has ended.
    inputs: Option<Inputs>,
    is_partial: bool,
}

impl Adoptions {
    /// The session then counts on hearing of an adoption or an end, and a launch may wait for that.
    pub fn is_watched_by(&self, session: PeerId) -> bool {
        self.watched.values().any(|watched| watched.session == session)
    }

    /// How often the ref is in the results that are kept for a retry.
    pub fn count_kept(&self, id: ObjectId) -> usize {
        self.kept.values().flat_map(|kept| refs_in(&kept.verdict)).filter(|it| *it == id).count()
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty() && self.watched.is_empty()
    }
}

/// For an owner in work that a retry has replaced. Whatever reads this ends too.
pub(crate) fn replaced(task: TaskId) -> Verdict {
    Verdict::Failed(Failure::Lost, format!("task {task} was replaced, as a task that launched it runs again"))
}

pub(crate) fn watch_orphan(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket, was_lost: bool) {
    if !was_lost && rt.agent.adoptions.kept.get(&ticket).is_some_and(|kept| kept.was_sent) {
        drop_kept(rt, ticket);
    }
    send_orphan_key(rt, session, ticket);
}

fn send_orphan_key(rt: &mut Runtime<impl Host>, session: PeerId, ticket: Ticket) {
    let is_running =
        rt.executor.is_working(ticket) && route_of(rt, ticket).is_some_and(|it| it.session == session);
    let is_running = is_running && !rt.agent.adoptions.kept.contains_key(&ticket);
    let inputs = if is_running { keys::inputs_of_attempt(rt, ticket) } else { None };
    let Adoptions { kept, digests, .. } = &mut rt.agent.adoptions;
    let kept = kept.get(&ticket).filter(|kept| kept.session == session);
    let Some(key) = kept.map(|kept| &kept.inputs).or(inputs.as_ref()).map(|inputs| inputs.key(digests))
    else {
        return launches::tell_launch(rt, session, LaunchNotice::Over(ticket));
    };
    inputs.iter().for_each(|inputs| keys::fetch_inputs(rt, inputs));
    let (version, is_running) = (rt.next_serial(), inputs.is_some());
    rt.agent
        .adoptions
        .watched
        .insert(ticket, Watched { session, version, inputs, is_partial: key.is_partial });
    if key.is_partial {
        on_key_changed(rt);
    }
    launches::tell_launch(rt, session, LaunchNotice::OrphanKey { ticket, version, key, is_running });
}

/// Says whether a watched attempt has a new key, or is over.
fn renews_orphan_key(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let Some(Watched { session, inputs, is_partial, .. }) = rt.agent.adoptions.watched.get(&ticket) else {
        return false;
    };
    let has_changed = |sent| keys::inputs_of_attempt(rt, ticket).is_none_or(|inputs| !inputs.is_same(sent));
    let is_news = *is_partial || inputs.as_ref().is_some_and(has_changed);
    if is_news {
        send_orphan_key(rt, *session, ticket);
    }
    is_news
}

/// A paused task's node keeps the values that its refs lead to, as their owner may be lost before it resumes.
pub(crate) fn keep_values_of(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    keys::inputs_of_attempt(rt, ticket).into_iter().for_each(|inputs| keys::fetch_inputs(rt, &inputs));
}

pub(crate) fn on_key_changed(rt: &mut Runtime<impl Host>) {
    set_alarm(rt, Alarm::Keys, KEY_DELAY);
}

pub(crate) fn renew_keys(rt: &mut Runtime<impl Host>) {
    stepping::attempts_where(rt, |state| !state.pauses.is_empty())
        .into_iter()
        .for_each(|it| keep_values_of(rt, it));
    for ticket in rt.agent.adoptions.watched.keys().copied().collect::<Vec<_>>() {
        renews_orphan_key(rt, ticket);
    }
    launches::renew_launch_keys(rt);
}

/// Keeps a verdict that a retry may yet want, and gives the one that is to be sent now.
pub(crate) fn keep_for_adoption(
    rt: &mut Runtime<impl Host>,
    ticket: Ticket,
    verdict: Option<Verdict>,
) -> Option<Verdict> {
    let (attempt, Some(state)) = (&rt.executor[&ticket], attempt_state(rt, ticket)) else {
        return verdict;
    };
    let (is_orphan, is_unwanted, session) = (state.orphan, state.unwanted, attempt.debug.session());
    let as_cancelled = || Verdict::Failed(Failure::Cancelled, cancelled(attempt.known_as.0));
    let verdict = state.cancelled.then(as_cancelled).or(verdict);
    if let (Some(session), Some(result @ (Verdict::Returned(_) | Verdict::Raised { retry: false, .. }))) =
        (session, &verdict)
    {
        launches::end_replay(rt, ticket);
        lent::tell_unread(rt, ticket, result);
        let inputs = (orphans::may_be_adopted(rt, ticket) && !is_unwanted)
            .then(|| keys::inputs_of_attempt(rt, ticket));
        // The refs in a result pass to one later owner.
        let can_be_copied = |inputs: &Inputs| {
            let size = inputs.size() + outcomes_of(result).iter().map(Outcome::size).sum::<usize>();
            size <= KEPT_BYTES && refs_in(result).next().is_none()
        };
        if let Some(inputs) = inputs.flatten().filter(|inputs| is_orphan || can_be_copied(inputs)) {
            refs_in(result).for_each(|id| objects::retain(rt, id));
            let took = race::head_start(rt, ticket, Reading::Last);
            let kept = Kept { session, was_sent: !is_orphan, verdict: result.clone(), inputs, took };
            rt.agent.adoptions.kept.insert(ticket, kept);
            set_alarm(rt, Alarm::Kept(ticket), ADOPTION_PATIENCE);
        }
    }
    match rt.agent.adoptions.watched.get(&ticket).map(|watched| watched.session) {
        Some(session) if rt.agent.adoptions.kept.contains_key(&ticket) => {
            send_orphan_key(rt, session, ticket)
        }
        _ => end_watch(rt, ticket, LaunchNotice::Over),
    }
    verdict.filter(|_| !is_orphan)
}

/// The attempt is ending or losing its marker, so it cannot stop again. Its copies may be waiting for that.
pub(crate) fn tell_ended(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    let Some((attempt, route)) = rt.executor.get(&ticket).zip(route_of(rt, ticket)) else { return };
    let was_adopted = attempt.known_as != (attempt.spec.call.task, attempt.number);
    let was_paused = attempt_state(rt, ticket).is_some_and(|state| state.paused_at.is_some());
    if was_adopted || was_paused && rt.agent.guards.has(route.session, attempt.spec.job) {
        launches::tell_launch(rt, route.session, LaunchNotice::Ended(ticket));
    }
}

fn end_watch(rt: &mut Runtime<impl Host>, ticket: Ticket, notice: fn(Ticket) -> LaunchNotice) {
    if let Some(watched) = rt.agent.adoptions.watched.remove(&ticket) {
        launches::tell_launch(rt, watched.session, notice(ticket));
    }
}

/// The verdict's refs last to the end of the turn.
fn take_kept(rt: &mut Runtime<impl Host>, ticket: Ticket) -> Option<Kept> {
    let kept = rt.agent.adoptions.kept.remove(&ticket)?;
    cancel_alarm(rt, Alarm::Kept(ticket));
    objects::release_all(rt, refs_in(&kept.verdict));
    Some(kept)
}

pub(crate) fn drop_kept(rt: &mut Runtime<impl Host>, ticket: Ticket) {
    if take_kept(rt, ticket).is_some() {
        end_watch(rt, ticket, LaunchNotice::Over);
    }
}

pub(crate) fn adopt(rt: &mut Runtime<impl Host>, owner: PeerId, adoption: Adoption) {
    let Adoption { ticket, version, task, attempt, ref renames, ref loans, step, passive } = adoption;
    loans.iter().for_each(|loan| objects::borrow(rt, owner, *loan));
    let is_current = rt.agent.adoptions.watched.get(&ticket).is_some_and(|it| it.version == version);
    let (verdict, by) = match rt.agent.adoptions.kept.contains_key(&ticket) {
        _ if !is_current || renews_orphan_key(rt, ticket) => (Verdict::Bounced(None), None),
        true => adopt_verdict(rt, owner, &adoption),
        false => {
            race::renew(rt, ticket, ZERO);
            let by = race::head_start(rt, ticket, Reading::SoFar);
            tell_agent(rt, owner, AgentMessage::HeadStart { task, by });
            let used = keys::inputs_of_attempt(rt, ticket).map(|inputs| inputs.used).unwrap_or_default();
            tell_reads(rt, owner, &adoption, &used);
            deeds::bequeath(rt, owner, task, &deeds::deeds_of(rt, ticket));
            change_hands(rt, ticket, owner, (task, attempt));
            renaming::give_refs(rt, ticket, renames);
            // An attach that came to the launch as it waited at its owner went no further.
            let marker = rt.executor[&ticket].debug.marker().filter(|it| it.passive && !passive).cloned();
            if let Some(marker) = marker {
                attach::mark_running_attempt(rt, ticket, Marker { passive, ..marker });
            }
            if let (Some(step), Some(route)) = (step, route_of(rt, ticket)) {
                let halt = Halt { token: Token::new(route, step), reason: Reason::Into, origin: None };
                halt::halt_attempt(rt, owner, task, halt);
            }
            return;
        }
    };
    by.into_iter().for_each(|by| tell_agent(rt, owner, AgentMessage::HeadStart { task, by }));
    executor::send_verdict(rt, owner, (task, attempt), ticket, verdict);
}

/// Gives the verdict for the adopter, and how long it took to reach.
fn adopt_verdict(
    rt: &mut Runtime<impl Host>,
    owner: PeerId,
    adoption @ Adoption { ticket, renames, .. }: &Adoption,
) -> (Verdict, Option<Elapsed>) {
    if let Some(Kept { mut verdict, took, inputs, .. }) = take_kept(rt, *ticket) {
        let outcomes = match &mut verdict {
            Verdict::Returned(outcomes) => &mut outcomes[..],
            Verdict::Raised { error, .. } => std::slice::from_mut(error),
            _ => &mut [],
        };
        for outcome in outcomes {
            if let Outcome::Value(value) | Outcome::Raised(value) = outcome {
                rename_in(value, renames);
            }
        }
        if !objects::leads_to_lost_ref(rt, refs_in(&verdict)) {
            tell_reads(rt, owner, adoption, &inputs.used);
            deeds::bequeath(rt, owner, adoption.task, &inputs.deeds);
            end_watch(rt, *ticket, LaunchNotice::Adopted);
            return (verdict, Some(took));
        }
    }
    end_watch(rt, *ticket, LaunchNotice::Over);
    (Verdict::Bounced(None), None)
}

/// A `follow` of one of the adopter's refs must not take a later reader for the first.
fn tell_reads(
    rt: &mut Runtime<impl Host>,
    owner: PeerId,
    Adoption { task, renames, .. }: &Adoption,
    used: &[ObjectId],
) {
    let refs = used.iter().filter_map(|old| renames.get(old).filter(|new| *new != old)).copied().collect();
    tell_agent(rt, owner, AgentMessage::AdoptedReads { task: *task, refs });
}

fn change_hands(rt: &mut Runtime<impl Host>, ticket: Ticket, owner: PeerId, known_as: (TaskId, u32)) {
    debug_assert!(rt.executor.is_working(ticket), "a watch ends with its attempt");
    end_watch(rt, ticket, LaunchNotice::Adopted);
    let is_orphan = attempt_state(rt, ticket).is_some_and(|state| state.orphan);
    let Some(&Attempt { owner: old_owner, known_as: old_name, .. }) =
        rt.executor.get(&ticket).map(Box::as_ref)
    else {
        return;
    };
    executor::change_owner(rt, ticket, owner, known_as);
    // An earlier owner of the same task has been evicted, or has given up on this attempt.
    if !is_orphan && old_name.0 != known_as.0 {
        executor::send_verdict(rt, old_owner, old_name, ticket, replaced(old_name.0));
    }
    // A cancellation that waits for the resume is the task's. Another task's launch has not been cancelled.
    [Alarm::Orphan(ticket), Alarm::Cancel(ticket)].into_iter().for_each(|alarm| cancel_alarm(rt, alarm));
    change_attempt(rt, ticket, |state| {
        state.cancelled &= old_name.0 == known_as.0 && !state.unwanted;
        (state.orphan, state.unwanted, state.unreported) = (false, false, true);
    });
    orphans::cancel_if_free(rt, ticket);
}

pub(crate) fn end_adoptions(rt: &mut Runtime<impl Host>, session: PeerId) {
    rt.agent.adoptions.watched.retain(|_, watched| watched.session != session);
    let kept = rt.agent.adoptions.kept.iter().filter(|(_, kept)| kept.session == session);
    for ticket in kept.map(|(ticket, _)| *ticket).collect::<Vec<_>>() {
        take_kept(rt, ticket);
    }
}
