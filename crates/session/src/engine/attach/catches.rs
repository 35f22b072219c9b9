//! Catches. Nodes test live traffic, and the session grants exactly as many matches as were asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::Command;
use hopstep_protocol::{PeerId, Role, TaskId};

use crate::engine::{Engine, check_length};
use crate::limits::{CATCH_SEEN_WITHIN, MAX_CATCH_LASTS, MAX_CATCHES, MAX_PAUSED};
use crate::{CallId, CatchPoint, CatchSpec, Error, EventKind, Reply, Result, Stop};

#[derive(Default)]
pub(crate) struct Catches {
    /// Each catch, and when it expires.
    set: BTreeMap<u32, (CatchPoint, Duration)>,
    /// The nodes that have been sent any.
    pub holders: BTreeSet<PeerId>,
    /// The catches that they have, and whether each had room.
    sent: Vec<(u32, bool)>,
    /// Why a node refused the latest list.
    refusal: Option<String>,
    /// The new catches whose function no node has said that it knows.
    unseen: BTreeSet<u32>,
    /// The reasons that have been given why a catch may miss tasks.
    passes: BTreeSet<(u32, String)>,
}

impl Catches {
    pub fn has(&self, id: u32) -> bool {
        self.set.contains_key(&id)
    }

    pub fn hold_of(&self, id: u32) -> Option<Duration> {
        self.set.get(&id)?.0.spec.hold
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.set.values().map(|(_, expires)| *expires).min()
    }

    pub fn note_seen(&mut self, id: u32) {
        self.unseen.remove(&id);
    }

    pub fn clear(&mut self) {
        self.set.clear();
    }
}

impl Engine {
    pub fn catches(&self) -> Vec<CatchPoint> {
        self.catches.set.values().map(|(point, _)| point.clone()).collect()
    }

    pub(crate) fn add_catch(&mut self, call: CallId, spec: CatchSpec) -> Result<()> {
        spec.condition.iter().chain([&spec.function]).try_for_each(|text| check_length(text))?;
        if self.identity.role < Role::Oncall {
            return Err(Error::Forbidden("catching live traffic needs the oncall role".into()));
        } else if !(1..=MAX_PAUSED).contains(&(spec.count as usize)) {
            return Err(Error::Invalid(format!("a catch takes from 1 to {MAX_PAUSED} tasks")));
        } else if spec.lasts > MAX_CATCH_LASTS {
            return Err(Error::Invalid(format!("a catch lasts at most {} s", MAX_CATCH_LASTS.as_secs())));
        } else if self.catches.set.len() >= MAX_CATCHES {
            return Err(Error::Invalid(format!("a session has at most {MAX_CATCHES} catches")));
        }
        spec.order(0)?;
        let expires = self.now + spec.lasts;
        let point = CatchPoint { id: self.points.next_id(), spec, taken: 0 };
        self.catches.set.insert(point.id, (point.clone(), expires));
        self.catches.refusal = None;
        self.catches.unseen.insert(point.id);
        self.push_catches_if_changed();
        self.probe(self.catches.holders.clone(), move |engine, gathered| {
            // The session itself is probably cut off. Work that its user starts next could outrun the catch.
            if gathered.answers.is_empty() && !gathered.lost.is_empty() {
                engine.catches.set.remove(&point.id);
                engine.review_matches();
                let why = "no machine answers, so the catch is not set".into();
                return engine.reply(call, Err(Error::MachineLost(why)));
            }
            if let Some(&silent) = gathered.lost.first() {
                let why = format!("it has not reached {}", engine.peers.title(silent));
                engine.on_catch_passed(silent, point.id, None, why);
            }
            let (id, function) = (point.id, point.spec.function.clone());
            engine.after(CATCH_SEEN_WITHIN, move |engine| engine.report_if_unseen(id, &function));
            let refusal = engine.catches.refusal.clone();
            engine.reply(call, refusal.map_or(Ok(Reply::Catch(point)), |why| Err(Error::Forbidden(why))));
        });
        Ok(())
    }

    fn report_if_unseen(&mut self, id: u32, function: &str) {
        if self.catches.unseen.remove(&id) && self.catches.has(id) {
            // A dotted name is checked only as a task starts.
            let what = match (function.contains(':'), function.contains('.')) {
                (true, _) => "run the code at",
                (_, true) => "started a task called",
                _ => "seen a task called",
            };
            let detail =
                format!("no node has {what} {function} yet; catch {id} stays set, in case one comes");
            self.event(EventKind::BreakpointUnmatched, None, None, detail);
        }
    }

    /// No wait is needed: a match that is already on its way is refused.
    pub(crate) fn remove_catch(&mut self, call: CallId, id: u32) {
        self.catches.set.remove(&id);
        self.review_matches();
        self.reply(call, Ok(Reply::Done));
    }

    pub(crate) fn send_catches_to_newcomer(&mut self, node: PeerId) {
        if !self.catches.set.is_empty() {
            self.catches.holders.insert(node);
            self.command(node, self.catch_command());
        }
    }

    pub(crate) fn catch_has_room(&self, id: u32) -> bool {
        let reserved = (self.matches.reserved(id).count() + self.snapshots.reserved(id)) as u32;
        self.catches.set.get(&id).is_some_and(|(point, _)| point.taken + reserved < point.spec.count)
    }

    pub(crate) fn push_catches_if_changed(&mut self) {
        let current: Vec<_> = self.catches.set.keys().map(|id| (*id, self.catch_has_room(*id))).collect();
        if current == self.catches.sent || self.ending.is_some() {
            return;
        }
        self.catches.sent = current;
        self.catches.holders = self.peers.live_nodes().collect();
        let command = self.catch_command();
        for node in self.catches.holders.clone() {
            self.command(node, command.clone());
        }
    }

    fn catch_command(&self) -> Command {
        let catches = self.catches.set.values().filter_map(|(CatchPoint { id, spec, .. }, _)| {
            let only = (!self.catch_has_room(*id)).then(|| self.matches.reserved(*id).collect());
            Some((spec.order(*id).ok()?, only))
        });
        let last = self.catches.set.values().map(|(_, expires)| *expires).max().unwrap_or_default();
        Command::Catch { catches: catches.collect(), lasts: last.saturating_sub(self.now) }
    }

    /// The catch may have ended since it took the task.
    pub(crate) fn spend_catch(&mut self, id: u32, stop: &Stop) {
        let tally = self.count_against_catch(id);
        let detail = format!("catch {id} took {} of job {}{tally}", stop.task_function, stop.job);
        self.event(EventKind::Caught, Some(stop.task), Some(stop.node.clone()), detail);
    }

    /// Gives the tally, for the end of a sentence.
    pub(crate) fn count_against_catch(&mut self, id: u32) -> String {
        let Some((CatchPoint { spec, taken, .. }, _)) = self.catches.set.get_mut(&id) else {
            return String::new();
        };
        *taken += 1;
        let tally = format!(" ({taken} of {})", spec.count);
        if *taken == spec.count {
            self.catches.set.remove(&id);
        }
        tally
    }

    /// Each reason is given once, as every node may have it.
    pub(crate) fn on_catch_passed(&mut self, from: PeerId, id: u32, task: Option<TaskId>, why: String) {
        let Catches { set, passes, .. } = &mut self.catches;
        passes.retain(|(id, _)| set.contains_key(id));
        if set.contains_key(&id) && passes.insert((id, why.clone())) {
            let detail = format!("catch {id} may miss tasks, as {why}");
            self.event(EventKind::BreakpointsDropped, task, Some(self.peers.name(from)), detail);
        }
    }

    pub(crate) fn on_catch_refused(&mut self, why: &str) {
        self.catches.refusal = Some(why.into());
        self.end_catches(|_| true, &format!("was refused: {why}"));
    }

    pub(crate) fn expire_catches(&mut self) {
        let now = self.now;
        self.end_catches(|expires| expires <= now, "has expired");
    }

    fn end_catches(&mut self, is_over: impl Fn(Duration) -> bool, how: &str) {
        let ended: Vec<_> = self.catches.set.extract_if(.., |_, (_, expires)| is_over(*expires)).collect();
        if !ended.is_empty() {
            self.review_matches();
        }
        for (id, (point, _)) in ended {
            self.event(
                EventKind::CatchEnded,
                None,
                None,
                format!("catch {id} of {} {how}", point.spec.function),
            );
        }
    }
}
