//! The guards on saved jobs that tasks have submitted. A retry of such a task makes a new job, which must wait.
//!
//! Invariant: a stop in such a job is shown only once every node has its guard or has been evicted, and is given back
//! if that takes too long. A twin that had started by then starts no task that repeats a paused one, and if it is the
//! same call or comes from a debugged job, such a task that is running stands still.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::{
    AttemptAt, Command, Guard, GuardNotice, LaunchCommand, Leaves, Standstill, Twins,
};
use hopstep_protocol::timing::ACK_WITHIN;
use hopstep_protocol::{JobId, Origin, PeerId};

use crate::engine::Engine;
use crate::engine::adoption::rivals::is_unconfirmed;
use crate::engine::peer_waits::Expect;
use crate::engine::recent::Recent;
use crate::engine::steps::Landing;
use crate::limits::{GUARD_WITHIN, MAX_LATELY_PAUSED, MAX_PAUSED, REPORT_TWIN_AFTER};
use crate::{Error, EventKind, Stop, StopKey};

/// Past this many jobs' leaves, the older ones are dropped unless the job has a stop.
const MAX_REMEMBERED: usize = 4 * MAX_PAUSED;

#[derive(Default)]
pub(crate) struct Guards {
    /// As the nodes were last told.
    sent: Vec<Guard>,
    /// They have yet to answer that. The next order waits, so a catch of a thousand jobs does not send a thousand.
    is_unanswered: bool,
    /// The nodes that have not, however long ago it was sent: its id, and since when each has owed an answer.
    silent: BTreeMap<PeerId, (u64, Duration)>,
    /// Who has that order, but may not be a known node: the submitters' clients, and nodes that have just joined.
    others: BTreeSet<PeerId>,
    /// The jobs whose guards every node has had.
    confirmed: BTreeSet<JobId>,
    /// Of the jobs that were marked, with the session's serial at that time.
    leaves: BTreeMap<JobId, (u64, Leaves)>,
    twins: BTreeMap<(JobId, PeerId), Twins>,
    /// The guarded jobs of whose twins the user has heard.
    reported: BTreeSet<JobId>,
    /// Stops that wait for the nodes' answers, and since when.
    unshown: Vec<(StopKey, Option<Landing>, Duration)>,
    /// The attempts that cannot stop again.
    pub ended: Recent<AttemptAt, MAX_LATELY_PAUSED>,
    /// When a guard or a wait ends by the clock.
    pub next_review: Option<Duration>,
}

impl Guards {
    pub fn keeps_copies_still(&self, stop: &Stop) -> bool {
        let sent = self.sent.binary_search_by_key(&stop.job, |guard| guard.job);
        sent.is_ok_and(|index| self.sent[index].standstill.paused.contains_key(&stop.at()))
    }

    pub fn note_answer(&mut self, node: PeerId, id: u64) {
        if self.silent.get(&node).is_some_and(|it| it.0 == id) {
            self.silent.remove(&node);
        }
    }
}

impl Engine {
    /// The origin of the stop's job, if that needs a guard.
    ///
    /// While nothing has failed, work that was marked from its start needs none: its retries ask before they launch.
    /// That keeps a question to every node out of a step into a saved job.
    fn origin_to_guard(&self, stop: &Stop) -> Option<Origin> {
        let origin = stop.raw.origin.as_ref()?.of_job()?;
        let submitters = &stop.raw.submitters;
        let is_all_marked = self.attached.is_empty()
            && origin.submitters().count() <= submitters.len()
            && !submitters.iter().any(|chain| is_unconfirmed(&self.retries.fates.chain(chain)));
        let has_failed = !self.retries.fates.is_empty() || origin.retries().next().is_some();
        (!is_all_marked || has_failed).then_some(origin)
    }

    pub(crate) fn show_when_guarded(&mut self, key: StopKey, landing: Option<Landing>) {
        if self.stops.held.get(&key).is_some_and(|held| self.origin_to_guard(&held.stop).is_some()) {
            self.guards.unshown.push((key, landing, self.now));
        } else {
            self.show_when_sole(key, landing);
        }
    }

    pub(crate) fn review_guards(&mut self) {
        if self.ending.is_some() {
            self.guards = Guards::default();
            return;
        }
        let (guards, runs_out) = self.needed_guards();
        if !self.guards.is_unanswered && guards != self.guards.sent {
            self.push_guards(guards);
        }
        self.guards.silent.retain(|node, _| !self.peers.is_evicted(*node));
        let silent = self.guards.silent.iter().min_by_key(|(_, (_, since))| *since).map(|(node, _)| *node);
        if silent.is_none() {
            self.guards.confirmed.extend(self.guards.sent.iter().map(|guard| guard.job));
        }
        let mut next_review = runs_out;
        for (key, landing, since) in std::mem::take(&mut self.guards.unshown) {
            let Some(stop) = self.stops.held.get(&key).map(|held| held.stop.clone()) else { continue };
            let unguarded = silent.filter(|_| !self.guards.confirmed.contains(&stop.job));
            let until = since + if unguarded.is_some() { ACK_WITHIN } else { 3 * GUARD_WITHIN };
            if self.now < until && (self.guards.is_unanswered || unguarded.is_some()) {
                next_review = next_review.into_iter().chain([until]).min();
                self.guards.unshown.push((key, landing, since));
            } else if let Some(node) = unguarded.filter(|_| !self.stops.lost.contains_key(&key)) {
                let node = self.peers.title(node);
                let why =
                    format!("{node} does not answer, and could start the job of {stop} again, so it runs on");
                self.give_back(key, Error::MachineLost, why);
            } else {
                self.show_when_sole(key, landing);
            }
        }
        self.guards.next_review = next_review;
    }

    fn needed_guards(&self) -> (Vec<Guard>, Option<Duration>) {
        let (mut guards, mut runs_out) = (BTreeMap::new(), None);
        for (stop, until) in self.stops_in_play() {
            let (job, Some(origin)) = (stop.job, self.origin_to_guard(stop)) else { continue };
            runs_out = runs_out.into_iter().chain(until).min();
            let guard = guards.entry(job).or_insert_with(|| self.guard_of(stop, origin));
            let has_ended = until.is_some() && self.guards.ended.all().contains(&stop.at());
            if !guard.started.is_empty() && !has_ended {
                guard.tasks.insert((stop.raw.who.depth, stop.raw.who.function.clone()));
            }
        }
        for (stop, until) in self.stops_at_rest() {
            if let Some(guard) = guards.get_mut(&stop.job).filter(|guard| !guard.started.is_empty()) {
                let who = &stop.raw.who;
                guard
                    .standstill
                    .paused
                    .insert(who.at, ((who.depth, who.function.clone()), who.fingerprint.digest));
                runs_out = runs_out.into_iter().chain(until).min();
            }
        }
        (guards.into_values().collect(), runs_out)
    }

    fn guard_of(&self, stop: &Stop, origin: Origin) -> Guard {
        let job = stop.job;
        let leaves = self.guards.leaves.get(&job).map(|(_, leaves)| leaves.clone());
        let started = self.twins_of(job).flat_map(|twins| &twins.started).copied().collect();
        // A twin comes from one of the submitters' jobs. If all are debugged, it is unmarked only as it came before an attach.
        let is_debugged = origin.submitters().count() <= stop.raw.submitters.len();
        let equal = self.twins_of(job).flat_map(|it| if is_debugged { &it.started } else { &it.equal });
        let equal = equal.copied().collect();
        let standstill = Standstill { equal, paused: BTreeMap::new() };
        let (account, leaves) = (stop.raw.account, leaves.unwrap_or_default());
        Guard { job, account, origin, leaves, started, tasks: BTreeSet::new(), standstill }
    }

    fn twins_of(&self, job: JobId) -> impl Iterator<Item = &Twins> {
        self.guards.twins.range((job, PeerId(0))..=(job, PeerId(u64::MAX))).map(|(_, twins)| twins)
    }

    fn push_guards(&mut self, guards: Vec<Guard>) {
        let jobs: BTreeSet<_> = guards.iter().map(|guard| guard.job).collect();
        self.guards.twins.retain(|(job, _), _| jobs.contains(job));
        self.guards.reported.retain(|job| jobs.contains(job));
        self.guards.confirmed.retain(|job| jobs.contains(job));
        let (id, nodes) = (self.next_serial(), self.peers.live_nodes().collect::<Vec<_>>());
        nodes.iter().for_each(|node| self.command(*node, Command::Guard { id, guards: guards.clone() }));
        let above = guards.iter().flat_map(|guard| guard.origin.submitters());
        let clients: BTreeSet<_> =
            above.filter_map(|it| it.job.client()).filter(|it| it.is_guest()).collect();
        let mut others = &self.guards.others | &clients;
        others.retain(|peer| !self.peers.is_known_node(*peer));
        others.iter().for_each(|peer| self.command(*peer, Command::Guard { id, guards: guards.clone() }));
        others.retain(|peer| !guards.is_empty() && (!peer.is_guest() || clients.contains(peer)));
        self.guards.others = others;
        let since = |node| self.guards.silent.get(node).map_or(self.now, |it| it.1);
        self.guards.silent = nodes.iter().map(|node| (*node, (id, since(node)))).collect();
        (self.guards.sent, self.guards.is_unanswered) = (guards, true);
        self.gather(nodes, Expect::Guarded(id), GUARD_WITHIN, |engine, _| {
            engine.guards.is_unanswered = false
        });
    }

    pub(crate) fn send_guards_to_newcomer(&mut self, node: PeerId) {
        if !self.guards.sent.is_empty() {
            self.repeat_guards(node);
        }
    }

    fn repeat_guards(&mut self, node: PeerId) {
        self.guards.others.insert(node);
        // The order that it has yet to answer may have been lost with a channel.
        let id = self.guards.silent.get(&node).map_or(0, |it| it.0);
        self.command(node, Command::Guard { id, guards: self.guards.sent.clone() });
    }

    pub(crate) fn on_guard_notice(&mut self, from: PeerId, notice: GuardNotice) {
        match notice {
            GuardNotice::Leaves(job, leaves) => {
                if self.guards.leaves.len() >= MAX_REMEMBERED {
                    let needed: BTreeSet<_> = self.stops_in_play().map(|(stop, _)| stop.job).collect();
                    let oldest_kept = self.serial.saturating_sub(MAX_REMEMBERED as u64 / 2);
                    self.guards.leaves.retain(|job, (heard, _)| *heard > oldest_kept || needed.contains(job));
                }
                let heard = self.next_serial();
                self.guards.leaves.insert(job, (heard, leaves));
            }
            GuardNotice::Twins(job, twins) if self.guards.sent.iter().any(|guard| guard.job == job) => {
                // A sibling is often let go a moment later, when the twin itself comes.
                if twins.waiting.is_some() {
                    self.after(REPORT_TWIN_AFTER, move |engine| engine.report_twin_job(job));
                }
                self.guards.twins.insert((job, from), twins);
            }
            GuardNotice::Twins(..) => {}
            GuardNotice::Release(job) => {
                let paused = Vec::from_iter(self.stops.held().filter(|it| it.job == job).map(|it| it.at()));
                paused
                    .into_iter()
                    .for_each(|at| self.tell_launch(at.peer, LaunchCommand::Release(at.ticket)));
            }
            GuardNotice::Borrowed => self.repeat_guards(from),
        }
    }

    fn report_twin_job(&mut self, job: JobId) {
        let twin = self.twins_of(job).find_map(|twins| twins.waiting);
        let stop = self.stops_in_hand().find(|stop| stop.job == job).cloned();
        if let Some((twin, stop)) = twin.zip(stop)
            && self.guards.reported.insert(job)
        {
            let what = format!("keeps job {twin} waiting, which a retry of its submitter has submitted");
            self.report_orphan(&stop, EventKind::Relaunched, &what);
        }
    }
}
