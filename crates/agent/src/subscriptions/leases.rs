//! A session's end, which is one fact: its own word that it has detached, or the control group's that it has expired.
//!
//! The channel to a subscribed session is held open, so silence loses no message and removes no marker. A runtime
//! only reports that silence to the voters, and a client does so through its gateway. If the session lives, they
//! release the runtime: nothing stays paused there until the two are in touch again. Its retries still ask.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Motion, Notice, Paused, Progress, StepError, StepId, StopId};
use hopstep_protocol::timing::{REPORT_SILENCE_EVERY, SILENCE_RELAYED_FOR};
use hopstep_protocol::{Demand, Lapse, PeerId, Silence};
use hopstep_runtime::Runtime;
use hopstep_runtime::view::executor;
use hopstep_runtime::view::lanes::LaneId;

use crate::adoption::copies;
use crate::attach::catch;
use crate::holds::showing;
use crate::runtime::Host;
use crate::send::{notify, set_alarm, tell_agent};
use crate::state::{attempt_state, attempts_where, tasks_where};
use crate::steps::fence;
use crate::steps::fence::Release;
use crate::{Alarm, subscriptions};

/// By then the gateway of a frozen session has dropped it, so the voters can tell that from a cut link.
const RELEASE_AFTER_ROUNDS: u32 = 5;
const END_AFTER_ROUNDS: u32 = 45;
const MAX_RELAYED: usize = 256;
const ENDED_REMEMBERED: usize = 1024;

#[derive(Default)]
pub struct Leases {
    silent: BTreeMap<PeerId, Silent>,
    /// What this node's clients have reported, by session and client, and until when that holds.
    relayed: BTreeMap<(PeerId, PeerId), (Demand, Duration)>,
    /// The latest sessions to end, newest first, so that a stale marker waits for nothing.
    ended: std::collections::VecDeque<PeerId>,
    /// When this node was last seen to have its own lease. It looks each second while a session is known here.
    pub held_at: Duration,
}

#[derive(Default)]
struct Silent {
    /// Only those count in which this runtime was itself in touch with the cluster.
    rounds: u32,
    is_released: bool,
}

impl Leases {
    pub fn has_ended(&self, session: PeerId) -> bool {
        self.ended.contains(&session)
    }

    pub fn note_end(&mut self, session: PeerId) {
        self.silent.remove(&session);
        if !self.has_ended(session) {
            self.ended.truncate(ENDED_REMEMBERED - 1);
            self.ended.push_front(session);
        }
    }

    pub fn is_released(&self, session: PeerId) -> bool {
        self.silent.get(&session).is_some_and(|silent| silent.is_released)
    }
}

pub(crate) fn take_lapse(rt: &mut Runtime<impl Host>, lapse: Lapse) {
    let (session, notice) = match lapse {
        Lapse::Expired(session) => {
            take_end(rt, session);
            let reports = rt.agent.leases.relayed.extract_if(.., |(its, _), _| *its == session);
            for ((_, client), _) in reports.collect::<Vec<_>>() {
                tell_agent(rt, client, AgentMessage::Ended(session));
            }
            (session, Notice::Expired)
        }
        Lapse::Released { session, peer } => {
            if peer == rt.me {
                take_release(rt, session);
            } else if rt.agent.leases.relayed.contains_key(&(session, peer)) {
                tell_agent(rt, peer, AgentMessage::Released(session));
            }
            (session, Notice::Released(peer))
        }
    };
    if rt.host.is_gateway_of(session) {
        notify(rt, session, notice);
    }
}

/// The session has ended, and will vouch for nothing.
pub(crate) fn take_end(rt: &mut Runtime<impl Host>, session: PeerId) {
    rt.agent.leases.note_end(session);
    end_copies(rt, session);
    fence::pass_fence(rt, session, Release::Expired);
}

/// Before anything lets their paused threads go.
pub(crate) fn end_copies(rt: &mut Runtime<impl Host>, session: PeerId) {
    let tickets = attempts_where(rt, |state| state.is_marked_by(session));
    executor::end_confined(rt, tickets, |worker| worker.lane == LaneId::Session(session));
}

pub(crate) fn on_found_quiet(rt: &mut Runtime<impl Host>, peer: PeerId, is_quiet: bool) {
    if !is_quiet {
        rt.agent.leases.silent.remove(&peer);
    } else if rt.agent.sessions.contains_key(&peer) && !rt.agent.leases.has_ended(peer) {
        rt.agent.leases.silent.entry(peer).or_default();
        set_alarm(rt, Alarm::Leases, Duration::ZERO);
    }
}

/// A client's report. It may ask for its own release, but not for a live session's end.
pub(crate) fn relay_silence(
    rt: &mut Runtime<impl Host>,
    client: PeerId,
    session: PeerId,
    wants_release: bool,
) {
    let leases = &mut rt.agent.leases;
    if leases.has_ended(session) {
        return tell_agent(rt, client, AgentMessage::Ended(session));
    }
    if session.is_guest() && !rt.me.is_guest() && leases.relayed.len() < MAX_RELAYED {
        let demand = if wants_release { Demand::Release } else { Demand::Wait };
        leases.relayed.insert((session, client), (demand, rt.now + SILENCE_RELAYED_FOR));
        set_alarm(rt, Alarm::Leases, Duration::ZERO);
    }
}

pub(crate) fn report_silences(rt: &mut Runtime<impl Host>) {
    let mut silences = Vec::new();
    for session in rt.agent.leases.silent.keys().copied().collect::<Vec<_>>() {
        if subscriptions::has_work_of(rt, session) {
            silences.push(Silence { session, peer: rt.me, demand: demand_on(rt, session) });
        } else {
            // Nothing is at stake, so a session that sleeps with no work outlives that.
            rt.agent.leases.silent.remove(&session);
            subscriptions::drop_subscription(rt, session);
        }
    }
    rt.agent.leases.relayed.retain(|_, (_, until)| rt.now < *until);
    let relayed = rt.agent.leases.relayed.iter();
    silences.extend(relayed.map(|(&(session, peer), &(demand, _))| Silence { session, peer, demand }));
    if !silences.is_empty() {
        set_alarm(rt, Alarm::Leases, REPORT_SILENCE_EVERY);
    }
    if !rt.me.is_guest() {
        return rt.host.report_silences(silences);
    }
    for Silence { session, demand, .. } in silences {
        let wants_release = demand == Demand::Release;
        tell_agent(rt, rt.host.gateway(), AgentMessage::Silent { session, wants_release });
    }
}

fn demand_on(rt: &mut Runtime<impl Host>, session: PeerId) -> Demand {
    let is_in_touch = match rt.me.is_guest() {
        true => !rt.host.unanswering(REPORT_SILENCE_EVERY / 2).contains(&rt.host.gateway()),
        false => rt.host.has_lease(),
    };
    let is_blocked = waits_for_answer_of(rt, session);
    let silent = rt.agent.leases.silent.entry(session).or_default();
    silent.rounds = if is_in_touch { silent.rounds.saturating_add(1) } else { 0 };
    match silent.rounds {
        rounds if rounds > END_AFTER_ROUNDS && is_blocked => Demand::End,
        rounds if rounds > RELEASE_AFTER_ROUNDS && !silent.is_released => Demand::Release,
        _ => Demand::Wait,
    }
}

fn waits_for_answer_of(rt: &Runtime<impl Host>, session: PeerId) -> bool {
    let is_asking = |owned: &crate::runtime::Owned| {
        owned.debug.session() == Some(session) && owned.debug.record.as_ref().is_some_and(|it| it.asking)
    };
    rt.agent.sessions.get(&session).is_some_and(|it| !it.waiting.is_empty())
        || rt.agent.guards.holds_work_for(session)
        || !tasks_where(rt, is_asking).is_empty()
}

/// It does nothing if the session has been heard since.
pub(crate) fn take_release(rt: &mut Runtime<impl Host>, session: PeerId) {
    let silent = rt.agent.leases.silent.get_mut(&session);
    if silent.is_none_or(|silent| std::mem::replace(&mut silent.is_released, true)) {
        return;
    }
    notify(rt, session, Notice::Released(rt.me));
    end_copies(rt, session);
    catch::end_catches(rt, session);
    subscriptions::start_configured(rt, session);
    copies::review_attempts_of(rt, session);
    for ticket in attempts_where(rt, |state| state.is_marked_by(session)) {
        showing::show_stops_of(rt, ticket);
        for stop in attempt_state(rt, ticket).map(|state| state.pauses.clone()).unwrap_or_default() {
            // At once, or the session could take the stop for usable before the tracer has answered.
            notify(rt, session, Notice::Resumed(stop));
            resume_unasked(rt, session, stop);
        }
    }
}

/// Lets a new pause go if this runtime has been released, and says whether it has.
pub(crate) fn passes_pause(rt: &mut Runtime<impl Host>, session: PeerId, paused: &Paused) -> bool {
    if !rt.agent.leases.is_released(session) {
        return false;
    }
    if let Some(step) = paused.step {
        let why = format!("{} was out of touch with the session, so the task ran on", rt.name);
        notify(rt, session, Notice::Progress(step, Progress::Failed(StepError::MachineLost, why)));
    }
    resume_unasked(rt, session, paused.stop);
    true
}

pub(crate) fn resume_unasked(rt: &mut Runtime<impl Host>, session: PeerId, stop: StopId) {
    executor::end_confined(rt, vec![stop.ticket], |_| false);
    fence::pass_fence(rt, session, Release::Move { stop, motion: Motion::Continue, step: StepId(0) });
}
