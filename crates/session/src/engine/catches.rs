//! Catches. Nodes test live traffic, and the session grants exactly as many matches as were asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::debug::{Catch, Command};
use hopstep_protocol::{JobId, PeerId, Role, TaskId, Ticket};

use super::{Engine, check_length};
use crate::limits::{MAX_CATCH_LASTS, MAX_CATCHES, MAX_PAUSED};
use crate::{CallId, CatchPoint, CatchSpec, Error, EventKind, Reply, Result};

#[derive(Default)]
pub(super) struct Catches {
    /// Each catch, and when it expires.
    set: BTreeMap<u32, (CatchPoint, Duration)>,
    /// The nodes that have been sent any.
    pub holders: BTreeSet<PeerId>,
    /// Matches whose jobs are being attached, by catch, with the task for as long as it waits.
    reserved: BTreeMap<(u32, PeerId, Ticket), Option<TaskId>>,
    /// Tasks that were taken, and have yet to stop.
    pub coming: BTreeSet<(PeerId, TaskId)>,
    /// Why a node refused the latest list.
    refusal: Option<String>,
}

impl Catches {
    pub fn has(&self, id: u32) -> bool {
        self.set.contains_key(&id)
    }

    fn has_room(&self, id: u32) -> bool {
        let reserved = self.reserved.keys().filter(|(catch, ..)| *catch == id).count() as u32;
        self.set.get(&id).is_some_and(|(point, _)| point.taken + reserved < point.spec.count)
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.set.values().map(|(_, expires)| *expires).min()
    }

    pub fn clear(&mut self) {
        self.set.clear();
    }
}

impl Engine {
    pub fn catches(&self) -> Vec<CatchPoint> {
        self.catches.set.values().map(|(point, _)| point.clone()).collect()
    }

    pub(super) fn add_catch(&mut self, call: CallId, spec: CatchSpec) -> Result<()> {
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
        let expires = self.now + spec.lasts;
        let point = CatchPoint { id: self.points.next_id(), spec, taken: 0 };
        self.catches.set.insert(point.id, (point.clone(), expires));
        self.catches.refusal = None;
        self.push_catches();
        self.probe(self.catches.holders.clone(), move |engine, _| {
            let refusal = engine.catches.refusal.clone();
            engine.reply(call, refusal.map_or(Ok(Reply::Catch(point)), |why| Err(Error::Forbidden(why))));
        });
        Ok(())
    }

    /// No wait is needed: a match that is already on its way is refused.
    pub(super) fn remove_catch(&mut self, call: CallId, id: u32) {
        self.catches.set.remove(&id);
        self.push_catches();
        self.reply(call, Ok(Reply::Done));
    }

    pub(super) fn send_catches_to_newcomer(&mut self, node: PeerId) {
        if !self.catches.set.is_empty() {
            self.catches.holders.insert(node);
            self.command(node, self.catch_command());
        }
    }

    fn push_catches(&mut self) {
        self.catches.holders = self.peers.live_nodes().collect();
        let command = self.catch_command();
        for node in self.catches.holders.clone() {
            self.command(node, command.clone());
        }
    }

    fn catch_command(&self) -> Command {
        let open = self.catches.set.values().filter(|(point, _)| self.catches.has_room(point.id));
        let catches = open.map(|(point, _)| Catch {
            id: point.id,
            function: point.spec.function.clone(),
            condition: point.spec.condition.clone(),
        });
        let last = self.catches.set.values().map(|(_, expires)| *expires).max().unwrap_or_default();
        Command::Catch { catches: catches.collect(), lasts: last.saturating_sub(self.now) }
    }

    /// A task is taken only once its job is the session's. Otherwise its pause could decide a race, or give it a twin.
    pub(super) fn on_matched(&mut self, from: PeerId, ticket: Ticket, id: u32, job: JobId, task: TaskId) {
        if !self.catches.has_room(id) {
            return self.command(from, Command::Take { ticket, take: false });
        }
        let key = (id, from, ticket);
        self.catches.reserved.insert(key, Some(task));
        if !self.catches.has_room(id) {
            self.push_catches();
        }
        self.attach_at_owner(job, Some(task), move |engine, begun| {
            let was_full = engine.catches.has(id) && !engine.catches.has_room(id);
            let still_waits = engine.catches.reserved.remove(&key).flatten().is_some();
            let take = begun.as_ref().is_ok_and(|it| !it.has_gaps) && still_waits && engine.catches.has(id);
            engine.command(from, Command::Take { ticket, take });
            if take {
                engine.note_taken(from, id, job, task);
            } else if was_full {
                engine.push_catches();
            }
            if let Ok(begun) = begun {
                engine.finish_attach(begun, |_, _| {});
            }
        });
    }

    fn note_taken(&mut self, node: PeerId, id: u32, job: JobId, task: TaskId) {
        let Some((point, _)) = self.catches.set.get_mut(&id) else { return };
        point.taken += 1;
        self.catches.coming.insert((node, task));
        let CatchPoint { spec, taken, .. } = point;
        let detail = format!("catch {id} took {} of job {job} ({taken} of {})", spec.function, spec.count);
        if *taken == spec.count {
            self.catches.set.remove(&id);
        }
        self.event(EventKind::Caught, Some(task), Some(self.peers.name(node)), detail);
    }

    /// These stops must not just fail to come. `None` is all on the node.
    pub(super) fn miss_caught(&mut self, node: PeerId, which: Option<TaskId>, why: &str) {
        let is_missed = |it: &(PeerId, TaskId)| it.0 == node && which.is_none_or(|task| task == it.1);
        let reserved = self.catches.reserved.iter_mut();
        let mut missed: Vec<_> =
            reserved.filter_map(|(key, it)| it.take_if(|it| is_missed(&(key.1, *it)))).collect();
        missed.extend(self.catches.coming.extract_if(.., is_missed).map(|(_, task)| task));
        for task in missed {
            let detail = format!("task {task} matched a catch, but will not stop: {why}");
            self.event(EventKind::BreakpointsDropped, Some(task), Some(self.peers.name(node)), detail);
        }
    }

    pub(super) fn on_catch_refused(&mut self, why: &str) {
        self.catches.refusal = Some(why.into());
        self.end_catches(|_| true, &format!("was refused: {why}"));
    }

    pub(super) fn expire_catches(&mut self) {
        let now = self.now;
        self.end_catches(|expires| expires <= now, "has expired");
    }

    fn end_catches(&mut self, is_over: impl Fn(Duration) -> bool, how: &str) {
        let ended: Vec<_> = self.catches.set.extract_if(.., |_, (_, expires)| is_over(*expires)).collect();
        if !ended.is_empty() {
            self.push_catches();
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
