//! A session's end, which is one fact: its own word that it has detached, or the control group's that it has expired.
//!
//! The channel to a subscribed session is held open, so silence loses no message and removes no marker. A runtime
//! only reports that silence to the voters, and a client does so through its gateway. If the session lives, they
//! release the runtime: nothing stays paused there until the two are in touch again. Its retries still ask.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Motion, Notice, Paused, Progress, StepError, StepId, StopId};
use hopstep_protocol::{Demand, Lapse, PeerId, Silence};

use super::Alarm;
use super::fence::Release;
use crate::{Host, Runtime};

const ROUND: Duration = Duration::from_secs(1);
/// By then the gateway of a frozen session has dropped it, so the voters can tell that from a cut link.
const RELEASE_AFTER_ROUNDS: u32 = 5;
const END_AFTER_ROUNDS: u32 = 45;
/// A client repeats its report in every round.
const RELAYED_FOR: Duration = Duration::from_secs(3);
const MAX_RELAYED: usize = 256;
const ENDED_REMEMBERED: usize = 1024;

#[derive(Default)]
pub struct Leases {
    silent: BTreeMap<PeerId, Silent>,
    /// What this node's clients have reported, by session and client, and until when that holds.
    relayed: BTreeMap<(PeerId, PeerId), (Demand, Duration)>,
    /// The latest sessions to end, newest first, so that a stale marker waits for nothing.
    ended: std::collections::VecDeque<PeerId>,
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

impl<H: Host> Runtime<H> {
    /// What the control group has decided about a session.
    pub fn on_lapse(&mut self, lapse: Lapse) {
        let (session, notice) = match lapse {
            Lapse::Expired(session) => {
                self.take_end(session);
                let reports = self.agent.leases.relayed.extract_if(.., |(its, _), _| *its == session);
                for ((_, client), _) in reports.collect::<Vec<_>>() {
                    self.tell_agent(client, AgentMessage::Ended(session));
                }
                (session, Notice::Expired)
            }
            Lapse::Released { session, peer } => {
                if peer == self.me {
                    self.take_release(session);
                } else if self.agent.leases.relayed.contains_key(&(session, peer)) {
                    self.tell_agent(peer, AgentMessage::Released(session));
                }
                (session, Notice::Released(peer))
            }
        };
        if self.host.is_gateway_of(session) {
            self.notify(session, notice);
        }
    }

    /// The session has ended, and will vouch for nothing.
    pub(super) fn take_end(&mut self, session: PeerId) {
        self.agent.leases.note_end(session);
        self.pass_fence(session, Release::Expired);
    }

    pub(crate) fn debugger_found_quiet(&mut self, peer: PeerId, is_quiet: bool) {
        if !is_quiet {
            self.agent.leases.silent.remove(&peer);
        } else if self.agent.sessions.contains_key(&peer) && !self.agent.leases.has_ended(peer) {
            self.agent.leases.silent.entry(peer).or_default();
            self.set_alarm(Alarm::Leases, Duration::ZERO);
        }
    }

    /// A client's report. It may ask for its own release, but not for a live session's end.
    pub(super) fn relay_silence(&mut self, client: PeerId, session: PeerId, wants_release: bool) {
        let leases = &mut self.agent.leases;
        if leases.has_ended(session) {
            return self.tell_agent(client, AgentMessage::Ended(session));
        }
        if session.is_guest() && !self.me.is_guest() && leases.relayed.len() < MAX_RELAYED {
            let demand = if wants_release { Demand::Release } else { Demand::Wait };
            leases.relayed.insert((session, client), (demand, self.now + RELAYED_FOR));
            self.set_alarm(Alarm::Leases, Duration::ZERO);
        }
    }

    pub(super) fn report_silences(&mut self) {
        let mut silences = Vec::new();
        for session in self.agent.leases.silent.keys().copied().collect::<Vec<_>>() {
            if self.has_work_of(session) {
                silences.push(Silence { session, peer: self.me, demand: self.demand_on(session) });
            } else {
                // Nothing is at stake, so a session that sleeps with no work outlives that.
                self.agent.leases.silent.remove(&session);
                self.drop_subscription(session);
            }
        }
        self.agent.leases.relayed.retain(|_, (_, until)| self.now < *until);
        let relayed = self.agent.leases.relayed.iter();
        silences.extend(relayed.map(|(&(session, peer), &(demand, _))| Silence { session, peer, demand }));
        if !silences.is_empty() {
            self.set_alarm(Alarm::Leases, ROUND);
        }
        if !self.me.is_guest() {
            return self.host.report_silences(silences);
        }
        for Silence { session, demand, .. } in silences {
            let wants_release = demand == Demand::Release;
            self.tell_agent(self.host.gateway(), AgentMessage::Silent { session, wants_release });
        }
    }

    fn demand_on(&mut self, session: PeerId) -> Demand {
        let is_in_touch = match self.me.is_guest() {
            true => !self.host.unanswering(ROUND / 2).contains(&self.host.gateway()),
            false => self.host.has_lease(),
        };
        let is_blocked = self.waits_for_answer_of(session);
        let silent = self.agent.leases.silent.entry(session).or_default();
        silent.rounds = if is_in_touch { silent.rounds.saturating_add(1) } else { 0 };
        match silent.rounds {
            rounds if rounds > END_AFTER_ROUNDS && is_blocked => Demand::End,
            rounds if rounds > RELEASE_AFTER_ROUNDS && !silent.is_released => Demand::Release,
            _ => Demand::Wait,
        }
    }

    fn waits_for_answer_of(&self, session: PeerId) -> bool {
        let is_asking = |owned: &crate::owner::Owned| {
            owned.debug.session() == Some(session) && owned.debug.state.as_ref().is_some_and(|it| it.asking)
        };
        self.agent.sessions.get(&session).is_some_and(|it| !it.waiting.is_empty())
            || self.agent.guards.holds_work_for(session)
            || !self.tasks_where(is_asking).is_empty()
    }

    /// It does nothing if the session has been heard since.
    pub(super) fn take_release(&mut self, session: PeerId) {
        let silent = self.agent.leases.silent.get_mut(&session);
        if silent.is_none_or(|silent| std::mem::replace(&mut silent.is_released, true)) {
            return;
        }
        self.notify(session, Notice::Released(self.me));
        self.end_catches(session);
        self.start_configured(session);
        for ticket in self.attempts_where(|state| state.is_marked_by(session)) {
            self.show_stops_of(ticket);
            for stop in self.attempt_state(ticket).map(|state| state.pauses.clone()).unwrap_or_default() {
                // At once, or the session could take the stop for usable before the tracer has answered.
                self.notify(session, Notice::Resumed(stop));
                self.resume_unasked(session, stop);
            }
        }
    }

    /// Lets a new pause go if this runtime has been released, and says whether it has.
    pub(super) fn passes_pause(&mut self, session: PeerId, paused: &Paused) -> bool {
        if !self.agent.leases.is_released(session) {
            return false;
        }
        if let Some(step) = paused.step {
            let why = format!("{} was out of touch with the session, so the task ran on", self.name);
            self.notify(session, Notice::Progress(step, Progress::Failed(StepError::MachineLost, why)));
        }
        self.resume_unasked(session, paused.stop);
        true
    }

    fn resume_unasked(&mut self, session: PeerId, stop: StopId) {
        self.pass_fence(session, Release::Move { stop, motion: Motion::Continue, step: StepId(0) });
    }
}
