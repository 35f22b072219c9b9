//! Refs inside a result. Those that the task made pass to its caller's owner, so that they outlive the machine.
//!
//! A pending one passes with its call. The old owner sees the task through and sends the value on.
//! `succession` says what happens if that fails.

use hopstep_protocol::limits::MAX_MESSAGE_BYTES;
use hopstep_protocol::peer::{Estate, Heirloom, HeirloomState, Message, Standing};
use hopstep_protocol::{ObjectId, Outcome, PeerId, TaskId, Ticket};
use rustc_hash::FxHashSet;

use crate::objects::{Object, is_lost};
use crate::owner::{Owned, OwnedState};
use crate::{Host, Runtime};

/// The most bytes of values in one message, which leaves room for all else.
pub const MAX_CARGO_BYTES: usize = MAX_MESSAGE_BYTES / 8 * 7;

pub fn too_large(what: &str, bytes: usize) -> String {
    format!("{what} come to {} MiB, and the limit is {} MiB", bytes >> 20, MAX_CARGO_BYTES >> 20)
}

impl<H: Host> Runtime<H> {
    /// Lends every ref in `outcomes`. Those that `maker` made, and all that they need, go as heirlooms.
    pub(crate) fn bequeath(
        &mut self,
        heir: PeerId,
        maker: Option<Ticket>,
        outcomes: &[Outcome],
    ) -> Result<Estate, String> {
        let mut bytes = outcomes.iter().map(Outcome::size).sum();
        let mut unvisited: Vec<_> = outcomes.iter().flat_map(Outcome::refs).copied().collect();
        let (mut seen, mut made, mut foreign) = (FxHashSet::default(), Vec::new(), Vec::new());
        while let Some(id) = unvisited.pop() {
            if !seen.insert(id) {
                continue;
            }
            let ours = self.objects.get(&id).filter(|object| {
                // A pending ref with no maker is a saved job's, and a task's caller could abandon it.
                let is_anyones = object.maker.is_none() && object.outcome.is_some();
                maker.is_some() && object.owner == self.me && (is_anyones || object.maker == maker)
            });
            let pending = ours.and_then(|object| self.owned.get(&object.task?));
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
        let loans = foreign.into_iter().map(|id| self.lend(heir, id)).collect();
        let mut estate = Estate { loans, ..Estate::default() };
        made.into_iter().for_each(|id| self.add_heirloom(heir, id, &mut estate));
        Ok(estate)
    }

    pub(crate) fn is_lost_here(&self, object: &Object) -> bool {
        let is_coming = || object.task.is_some_and(|task| self.owned.contains_key(&task));
        object.outcome.as_ref().map_or_else(|| object.stranded && !is_coming(), is_lost)
    }

    /// Whether these refs, or any that they need, have lost their owner and have no value here.
    pub(crate) fn leads_to_lost_ref(&self, refs: impl Iterator<Item = ObjectId>) -> bool {
        let mut unvisited: Vec<_> = refs.collect();
        let mut seen = FxHashSet::default();
        while let Some(id) = unvisited.pop() {
            let Some(object) = self.objects.get(&id).filter(|_| seen.insert(id)) else { continue };
            if self.is_lost_here(object) {
                return true;
            }
            match (&object.outcome, object.task.and_then(|task| self.owned.get(&task))) {
                (Some(outcome), _) => unvisited.extend(outcome.refs()),
                (None, Some(owned)) => unvisited.extend(owned.spec.call.refs()),
                (None, None) => {}
            }
        }
        false
    }

    fn add_heirloom(&mut self, heir: PeerId, id: ObjectId, estate: &mut Estate) {
        self.lend(heir, id);
        let task =
            self.objects.get(&id).filter(|object| object.outcome.is_none()).and_then(|object| object.task);
        let state = match task.and_then(|task| self.owned.get(&task)) {
            None => HeirloomState::Ready(self.hand_out(id)),
            Some(owned) => {
                for blob in [owned.spec.call.code, owned.spec.call.function.group] {
                    if !estate.blobs.iter().any(|included| included.id == blob) {
                        estate.blobs.extend(self.blobs.get(blob).cloned());
                    }
                }
                let state = HeirloomState::Pending {
                    spec: owned.spec.clone(),
                    line: if owned.line.is_empty() { vec![self.me] } else { owned.line.clone() },
                    attempt: owned.attempt,
                    #[cfg(feature = "debugger")]
                    debug: (owned.debug.marker().cloned().map(Box::new), self.object_pace(id)),
                };
                if heir != self.me {
                    self.add_heir(heir, id);
                }
                state
            }
        };
        estate.heirlooms.push(Heirloom {
            object: id,
            state,
            #[cfg(feature = "debugger")]
            history: self.history_of(id).map(Box::new),
        });
    }

    /// Takes over an estate on behalf of `maker`, the attempt that launched `source`, the task that it comes from.
    pub(crate) fn inherit(
        &mut self,
        from: PeerId,
        source: Option<TaskId>,
        maker: Option<Ticket>,
        estate: Estate,
    ) {
        for loan in estate.loans {
            self.borrow(from, loan);
            // A ref can overtake the value that would have brought its title. No retry mends a client's refs.
            if self.me.is_guest() {
                self.fetch(loan.object, None);
            }
        }
        // Heirlooms refer to each other, so all must exist before any is filled in.
        let (mut new, mut back) = (estate.heirlooms, Vec::new());
        new.retain(|Heirloom { object, state, .. }| {
            self.extend_line(state);
            let old_maker = self.objects.get(object).and_then(|object| object.maker);
            let is_news = self.take_title(from, maker, *object);
            let contents = if is_news { Vec::new() } else { self.retitle_contents(*object, old_maker) };
            if from != self.me
                && matches!(state, HeirloomState::Pending { line, .. } if line.contains(&self.me))
            {
                back.extend(contents.into_iter().chain([*object]));
            }
            is_news
        });
        let objects: Vec<_> =
            new.iter().take_while(|_| !self.agent.is_dormant()).map(|it| it.object).collect();
        for heirloom in new {
            #[cfg(feature = "debugger")]
            if let Some(history) = heirloom.history {
                self.take_history(from, heirloom.object, *history);
            }
            self.fill_heirloom(from, maker, heirloom.object, heirloom.state);
        }
        estate.blobs.into_iter().for_each(|blob| self.store_blob(blob));
        back.into_iter().for_each(|id| self.take_ref_back(id));
        if let Some(source) = source.filter(|_| !objects.is_empty()) {
            self.debugger_inherited(source, &objects);
        }
    }

    /// A ref that comes back has had more owners meanwhile. They may still need it, and then later heirs ask them.
    fn extend_line(&mut self, state: &HeirloomState) {
        let HeirloomState::Pending { spec, line, .. } = state else { return };
        let Some(owned) = self.owned.get_mut(&spec.call.task) else { return };
        for owner in [&self.me].into_iter().chain(line) {
            if !owned.line.contains(owner) {
                owned.line.push(*owner);
            }
        }
    }

    /// Becomes the object's owner, and says whether that is news.
    fn take_title(&mut self, from: PeerId, maker: Option<Ticket>, id: ObjectId) -> bool {
        let me = self.me;
        let object = self.object_or_new(id, from);
        let stranded = object.stranded;
        let known = object.owner == me && !stranded;
        // Never take it from an attempt that is still running here: it would then not pass it on.
        let (old_maker, task) = (object.maker, object.task);
        let kept = known && old_maker.is_some_and(|old| self.is_working(old));
        let object = if stranded { self.revive(id, me) } else { self.object_or_new(id, from) };
        if !kept {
            object.maker = maker;
        }
        let spare = if known {
            Some(from)
        } else {
            // Those loans named this sender only if it was the owner. One with a mere copy may come to borrow from here.
            object.was_lent_on &= object.owner == from && object.standing == Standing::Title;
            (object.owner, object.standing, object.asked) = (me, Standing::Title, Some(from));
            // A copy whose owner is lost can be returned within a node, and a loan from itself would never be repaid.
            if from == me { Some(me) } else { object.lender.replace(from) }
        };
        if let Some(spare) = spare {
            self.send(spare, Message::Repay(id));
        }
        if known && !kept {
            task.into_iter().for_each(|task| self.change_launcher(task, maker));
        }
        !known
    }

    /// A ref that comes back as pending may have a value here by now, and the refs inside that go with it.
    fn retitle_contents(&mut self, id: ObjectId, old_maker: Option<Ticket>) -> Vec<ObjectId> {
        let (maker, mut retitled) = (self.objects[&id].maker, Vec::new());
        let inner = self.outcome(id).filter(|_| old_maker.is_some() && old_maker != maker).map(Outcome::refs);
        let mut unvisited = inner.unwrap_or_default().to_vec();
        while let Some(id) = unvisited.pop() {
            // Any other is only lent, and may belong to another job.
            let is_left = |it: &&Object| it.owner == self.me && it.maker == old_maker;
            let Some(object) = self.objects.get(&id).filter(is_left) else { continue };
            let task = object.task;
            unvisited.extend(object.outcome.iter().flat_map(Outcome::refs));
            unvisited
                .extend(task.and_then(|it| self.owned.get(&it)).iter().flat_map(|it| it.spec.call.refs()));
            self.objects.entry(id).and_modify(|object| object.maker = maker);
            task.into_iter().for_each(|task| self.change_launcher(task, maker));
            retitled.push(id);
        }
        retitled
    }

    fn fill_heirloom(&mut self, from: PeerId, maker: Option<Ticket>, id: ObjectId, state: HeirloomState) {
        match state {
            HeirloomState::Ready(value) => self.take_resolved(id, value),
            HeirloomState::Pending {
                spec,
                mut line,
                attempt,
                #[cfg(feature = "debugger")]
                    debug: (marker, pace),
            } => {
                let task = spec.call.task;
                self.object_or_new(id, self.me).task = Some(task);
                if !self.owned.contains_key(&task) {
                    let state = OwnedState::Inherited(from);
                    line.retain(|owner| *owner != self.me);
                    line.push(self.me);
                    self.own(Owned { attempt, state, line, ..Owned::new(spec, maker) });
                    #[cfg(feature = "debugger")]
                    self.mark_inherited(task, marker);
                }
                #[cfg(feature = "debugger")]
                self.take_pace(from, id, pace);
                self.prune_inherited(Some(task));
            }
        }
    }

    /// Repays an estate that came too late to be of use.
    pub(crate) fn decline(&mut self, from: PeerId, estate: Estate) {
        let lent = estate.loans.iter().map(|loan| loan.object);
        for id in lent.chain(estate.heirlooms.iter().map(|heirloom| heirloom.object)) {
            self.send(from, Message::Repay(id));
        }
    }

    /// Forgets an inherited call once none of its results is awaited here.
    pub(crate) fn prune_inherited(&mut self, task: Option<TaskId>) {
        task.into_iter().for_each(|task| self.take_early_results(task));
        let Some(owned) = task.and_then(|task| self.owned.get(&task)) else { return };
        let call = &owned.spec.call;
        // A result that is only borrowed does not count, as nothing would look again when that is freed.
        let is_awaited =
            |id| self.objects.get(&id).is_some_and(|it| it.outcome.is_none() && it.task.is_some());
        if owned.is_inherited() && !call.results().any(is_awaited) {
            self.disown(call.task);
        }
    }
}
