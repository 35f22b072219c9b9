//! The control group, as the rest of the system sees it: membership, leases and the store of saved jobs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopstep_protocol::debug::StepId;
use hopstep_protocol::saved::{Assigned, JobRequest, JobStatus, Keeping, SavedResult};
use hopstep_protocol::timing::{GRACE, SUSPECT_AFTER};
use hopstep_protocol::{Demand, JobId, Lapse, Member, PeerId, Silence};

use crate::context::Event;
use crate::world::{Input, TICK, World};

const LEASE: Duration = Duration::from_millis(2500);
const UNLISTED_FOR: Duration = Duration::from_secs(2);
const REPEAT_LAPSE_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Control {
    /// How many faults leave it without a leader.
    pub outages: u32,
    members: BTreeMap<PeerId, Member>,
    silences: BTreeMap<PeerId, Duration>,
    /// For how long each guest has been out of reach, while there was a leader.
    absences: BTreeMap<PeerId, Duration>,
    /// When each was last decided.
    lapses: BTreeMap<Lapse, Duration>,
    requests: VecDeque<(PeerId, JobRequest)>,
    running: BTreeMap<JobId, (PeerId, Assigned)>,
    done: BTreeMap<JobId, SavedResult>,
}

impl World {
    pub fn members(&self) -> Vec<Member> {
        self.control.members.values().cloned().collect()
    }

    fn tell_news(&mut self, to: PeerId, news: Input) {
        if !self.peers[&to].is_dead() {
            let at = self.cx.arrival();
            self.peer(to).news.push_back((at, news));
            self.cx.schedule(Event::Turn(to), at);
        }
    }

    fn announce(&mut self, member: Member) {
        for peer in self.peers.keys().copied().collect::<Vec<_>>() {
            self.tell_news(peer, Input::Member(member.clone()));
        }
        self.control.members.insert(member.peer, member);
    }

    /// A new life ends the last one of that name, whether or not its death was noticed.
    pub fn admit(&mut self, member: Member) {
        let earlier = self.control.members.values().find(|old| old.up && old.name == member.name);
        earlier.map(|old| old.peer).into_iter().for_each(|old| self.evict(old));
        self.enrol(member.clone());
        self.announce(member);
    }

    /// A new node learns of these as it joins.
    pub fn lapses(&self) -> Vec<Lapse> {
        self.control.lapses.keys().copied().filter(|lapse| matches!(lapse, Lapse::Expired(_))).collect()
    }

    /// Makes a member, and tells nobody.
    pub fn enrol(&mut self, member: Member) {
        self.control.silences.insert(member.peer, Duration::ZERO);
        self.peer(member.peer).lease_until = self.cx.now + LEASE;
        self.control.members.insert(member.peer, member);
    }

    fn evict(&mut self, node: PeerId) {
        trace!(self.cx, "{node} is evicted");
        self.control.silences.remove(&node);
        self.peer(node).is_evicted = true;
        self.cx.oracle.note_evicted(node);
        self.announce(Member { up: false, ..self.control.members[&node].clone() });
    }

    pub fn hears_control(&self, peer: PeerId) -> bool {
        let ailments = &self.peers[&peer].ailments;
        ailments.deaf + ailments.no_control == 0
    }

    fn is_heard(&self, node: PeerId) -> bool {
        let peer = &self.peers[&node];
        peer.is_awake() && peer.ailments.mute == 0 && self.hears_control(node)
    }

    pub fn count_heartbeats(&mut self) {
        if self.control.outages > 0 {
            return self.control.silences.values_mut().for_each(|silence| *silence = Duration::ZERO);
        }
        for (node, silence) in self.control.silences.clone() {
            if self.is_heard(node) {
                self.control.silences.insert(node, Duration::ZERO);
                self.peer(node).lease_until = self.cx.now + LEASE;
            } else if silence >= SUSPECT_AFTER {
                self.evict(node);
            } else {
                self.control.silences.insert(node, silence + TICK);
            }
        }
        self.judge_sessions();
        self.reassign_jobs();
        self.serve_requests();
    }

    /// A gateway lists a silent session for the grace time, and a dead one no longer.
    fn judge_sessions(&mut self) {
        for route in self.cx.routes.clone() {
            let session = &self.peers[&route.session];
            let (is_reachable, is_dead) = (session.is_reachable(), session.is_dead());
            let absence = self.control.absences.entry(route.session).or_default();
            *absence = match is_reachable {
                true => Duration::ZERO,
                false if is_dead => GRACE.max(*absence) + TICK,
                false => *absence + TICK,
            };
        }
        let heard: Vec<_> =
            self.control.silences.keys().copied().filter(|node| self.is_heard(*node)).collect();
        for node in heard {
            let silences = self.peer(node).runtime().map(|it| it.host.silences.clone()).unwrap_or_default();
            for Silence { session, peer, demand } in silences {
                let absence = self.control.absences[&session];
                if demand == Demand::End || absence >= GRACE + UNLISTED_FOR {
                    self.decide(Lapse::Expired(session));
                } else if demand == Demand::Release && absence < GRACE {
                    self.decide(Lapse::Released { session, peer });
                }
            }
        }
    }

    fn decide(&mut self, lapse: Lapse) {
        if self.control.lapses.get(&lapse).is_some_and(|at| self.cx.now < *at + REPEAT_LAPSE_AFTER) {
            return;
        }
        trace!(self.cx, "the voters decide: {lapse:?}");
        self.control.lapses.insert(lapse, self.cx.now);
        match lapse {
            Lapse::Expired(session) => {
                self.cx.oracle.count("sessions expired");
                self.cx.oracle.note_session_ending(session);
                self.tell_news(session, Input::Lapse(lapse));
            }
            Lapse::Released { session, peer } => {
                self.cx.oracle.count("peers released");
                self.cx.oracle.note_lost_channel(session, peer);
                self.cx.oracle.note_release(session, peer, StepId(0));
            }
        }
        for node in self.control.silences.keys().copied().collect::<Vec<_>>() {
            self.tell_news(node, Input::Lapse(lapse));
        }
    }

    fn reassign_jobs(&mut self) {
        for job in self.control.running.keys().copied().collect::<Vec<_>>() {
            let (owner, assigned) = &self.control.running[&job];
            if !self.peers[owner].is_evicted {
                continue;
            }
            let (live, lost) = (self.control.silences.keys(), self.zone_of(*owner));
            let elsewhere: Vec<_> = live.clone().filter(|it| self.zone_of(**it) != lost).collect();
            if let Some(&later_owner) =
                if elsewhere.is_empty() { self.cx.choose(live) } else { self.cx.choose(elsewhere) }
            {
                let assigned = Assigned { takeovers: assigned.takeovers + 1, ..assigned.clone() };
                self.brief(later_owner);
                self.assign(later_owner, assigned);
            }
        }
    }

    /// The leader is some node that answers. It is not the heir, whose own briefing would tell it nothing.
    fn brief(&mut self, heir: PeerId) {
        let leader = self.control.silences.keys().copied().find(|it| *it != heir && self.is_heard(*it));
        let briefing = leader.and_then(|it| Some(self.peer(it).runtime()?.host.briefing.clone()));
        for message in briefing.unwrap_or_default() {
            self.tell_news(heir, Input::Message(heir, message.into()));
        }
    }

    fn assign(&mut self, owner: PeerId, assigned: Assigned) {
        self.control.running.insert(JobId(assigned.job.call.task), (owner, assigned.clone()));
        self.tell_news(owner, Input::Assigned(Box::new(assigned)));
    }

    pub fn ask_control(&mut self, node: PeerId, request: JobRequest) {
        let job = if let JobRequest::Retry(_, retry) = request { retry.job } else { request.job() };
        self.cx.oracle.note_control_request(job);
        self.control.requests.push_back((node, request));
        self.serve_requests();
    }

    fn serve_requests(&mut self) {
        for (node, request) in std::mem::take(&mut self.control.requests) {
            if self.peers[&node].is_evicted {
                continue;
            }
            if self.control.outages > 0 || !self.is_heard(node) {
                self.control.requests.push_back((node, request));
            } else {
                self.serve(node, request);
            }
        }
    }

    fn serve(&mut self, node: PeerId, request: JobRequest) {
        let (id, control) = (request.job(), &mut self.control);
        let is_running = control.running.contains_key(&id);
        match request {
            JobRequest::Save(job) if !is_running && !control.done.contains_key(&id) => {
                self.assign(node, Assigned { job: *job, takeovers: 0, retries: Default::default() });
            }
            JobRequest::Finish(_, result) if is_running => {
                control.running.remove(&id);
                control.done.insert(id, result);
            }
            JobRequest::Mark(_, marker) => {
                control.running.entry(id).and_modify(|(_, assigned)| assigned.job.marker = marker);
            }
            JobRequest::Retry(_, retry) => {
                if let Some((_, it)) = control.running.get_mut(&retry.job).filter(|(owner, _)| *owner == node)
                {
                    let attempts = retry.attempt.saturating_sub(it.takeovers + 1);
                    it.retries.attempts = attempts.max(it.retries.attempts);
                    it.retries.used = retry.retries_used.max(it.retries.used);
                }
            }
            JobRequest::Save(_)
            | JobRequest::Finish(..)
            | JobRequest::Find(_)
            | JobRequest::Inherit(_)
            | JobRequest::Describe(..)
            | JobRequest::Cancel(..) => {}
        }
        let status = match (self.control.running.get(&id), self.control.done.get(&id)) {
            (Some((owner, _)), _) => JobStatus::Running { owner: *owner },
            (None, Some(result)) => {
                JobStatus::Done(result.clone(), Keeping { user: None, lasts: Duration::MAX })
            }
            (None, None) => JobStatus::Unknown,
        };
        self.tell_news(node, Input::Status(id, status));
    }
}
