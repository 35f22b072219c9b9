//! What the manual promises of actors.

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::actors::{ActorMessage, StandbyMessage};
use hopstep_protocol::peer::{Message, ReturnedRefState, Verdict};
use hopstep_protocol::{Call, Outcome, PeerId, TaskId, Ticket};
use hopstep_runtime::Runtime;

use super::things::Things;
use crate::Counts;
use crate::host::SimHost;

pub struct Made {
    pub caller: (PeerId, Ticket),
    pub actor: TaskId,
    pub is_marked: bool,
}

/// A detached actor whose constructor needs no ref.
#[derive(Default)]
pub struct Detached {
    pub is_found: bool,
    pub is_on_last_attempt: bool,
}

#[derive(Default)]
pub struct Rules {
    pub detached: BTreeMap<TaskId, Detached>,
    pub killed: BTreeSet<TaskId>,
    pub calls: BTreeMap<TaskId, Made>,
    pub things: Things,
    /// The tasks that a standby has been given.
    pub covered: BTreeSet<TaskId>,
    pub counts: Counts,
    /// Each actor's latest instance to have begun.
    epochs: BTreeMap<TaskId, u32>,
    ran: BTreeSet<TaskId>,
    /// By actor, epoch and caller.
    last_run: BTreeMap<(TaskId, u32, (PeerId, Ticket)), TaskId>,
}

impl Rules {
    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    pub fn note_instance(&mut self, actor: TaskId, epoch: u32) {
        let latest = self.epochs.entry(actor).or_default();
        *latest = epoch.max(*latest);
        self.count(if epoch > 1 { "restarts" } else { "actors" });
    }

    pub fn note_run(&mut self, call: &Call, epoch: u32, is_traced: bool) {
        let Made { caller, actor, is_marked } = self.calls[&call.task];
        assert!(is_marked || !is_traced, "an unmarked call is never traced");
        if call.options.max_retries == 0 {
            assert!(self.ran.insert(call.task), "a call with no retries runs at most once");
            let last = self.last_run.insert((actor, epoch, caller), call.task);
            assert!(last < Some(call.task), "a caller's calls start in order");
        }
    }

    /// A node is sending this verdict.
    pub fn note_verdict(&mut self, task: TaskId, verdict: &Verdict) {
        if let (Some(made), Verdict::Returned(values)) = (self.calls.get(&task), verdict) {
            let epoch = values[0].payload().map(|it| u32::from(it.bytes[0]));
            assert_eq!(
                epoch,
                Some(self.epochs[&made.actor]),
                "no instance answers once a later one has begun"
            );
        }
    }

    /// A ref is lost with an owner that has lent it to a call. So it is with a node that stands in for a client, within
    /// the round trip in which an actor asks whose it is.
    pub fn note_sent(&mut self, sender: &Runtime<SimHost>, to: PeerId, message: &Message) {
        // Open bug: a client can borrow another client's ref only through one node.
        if let Message::Done { transfer, .. } | Message::Value { transfer, .. } = message {
            let is_anothers =
                |id: &_| sender.objects.get(id).is_some_and(|it| it.owner.is_guest() && it.owner != to);
            let passed = transfer.lent().filter(|id| to.is_guest() && is_anothers(id));
            passed.for_each(|id| self.things.note_need(id, sender.me, true));
        }
        let loans = match message {
            Message::Run(run) => &run.loans[..],
            Message::Value { transfer, .. } => &transfer.loans,
            Message::Actors(message) if let ActorMessage::Whose(refs) = &**message => {
                return refs.iter().for_each(|id| self.things.note_need(*id, to, true));
            }
            _ => &[],
        };
        for loan in
            loans.iter().filter(|it| sender.objects.get(&it.object).is_some_and(|it| it.owner == sender.me))
        {
            self.things.note_need(loan.object, sender.me, true);
        }
    }

    pub fn note_received(&mut self, receiver: &Runtime<SimHost>, from: PeerId, message: &Message) {
        if let Message::Actors(message) = message
            && !receiver.peers.is_gone(from)
        {
            match &**message {
                ActorMessage::IsClients { object, .. } => self.things.note_need(*object, from, false),
                ActorMessage::Standby(StandbyMessage::Appoint(_, transfer)) => {
                    self.covered.extend(transfer.returned_refs.iter().filter_map(|it| match &it.state {
                        ReturnedRefState::Pending { spec, .. } => Some(spec.call.task),
                        ReturnedRefState::Ready(_) => None,
                    }))
                }
                _ => {}
            }
        }
    }

    pub fn note_attempts(&mut self, owner: &Runtime<SimHost>) {
        for (actor, detached) in &mut self.detached {
            let owned = owner.owner.get(actor);
            detached.is_on_last_attempt |=
                owned.is_some_and(|it| it.attempt > it.spec.call.options.max_retries);
        }
    }

    /// At rest, with the nodes that are not evicted.
    pub fn check_detached(&mut self, nodes: &[&Runtime<SimHost>]) {
        let has_lost_two_at_most = self.counts.get("evictions") <= Some(&2);
        for (actor, detached) in std::mem::take(&mut self.detached).into_iter().filter(|(_, it)| it.is_found)
        {
            let owners = nodes.iter().filter(|node| node.owner.contains_key(&actor)).count();
            if self.killed.contains(&actor) {
                assert_eq!(owners, 0, "a kill is never lost, but that of {actor} was");
                self.count("detached kills");
            } else if has_lost_two_at_most && !detached.is_on_last_attempt {
                assert_eq!(owners, 1, "a detached actor with restarts left has one owner, unlike {actor}");
                self.count("detached survivors");
            }
        }
    }

    /// Nothing moves, and nobody has resumed a pause.
    pub fn check_at_rest(&mut self, task: TaskId, caller: &Runtime<SimHost>, is_session_over: bool) {
        let id = task.result(0);
        let Some(is_held) = hopstep_agent::is_result_held(caller, id) else {
            return self.count(if caller.objects.outcome(id).is_some_and(Outcome::is_value) {
                "answers"
            } else {
                "errors"
            });
        };
        assert!(!is_session_over, "every call ends, but {task} has not");
        assert!(self.calls[&task].is_marked, "no unmarked call waits on a pause, but {task} does");
        assert!(is_held, "the timeouts on a call that is behind a pause stand still, but not on {task}");
        self.count("held calls");
    }
}
