//! A late result may be stuck behind a fault that it would have missed. So it loses a race only on its source's word,
//! and not by the waiter's clock alone. A source that is waiting itself can vouch for no more than its own sources have.

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, Pace};
use hopstep_protocol::{ObjectId, PeerId, TaskId};
use rustc_hash::FxHashSet;

use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    /// With no debugger, these would still have been pending at the time that this gives. It is `time` at the latest.
    /// Each source that has yet to say as much is asked.
    pub(super) fn pending_until(&mut self, mut objects: Vec<ObjectId>, time: Duration) -> Duration {
        let (mut sure, mut seen) = (time, FxHashSet::default());
        while let Some(id) = objects.pop() {
            let object = self.objects.get_mut(&id).filter(|it| it.outcome.is_none() && seen.insert(id));
            let Some((task, watch)) = object.and_then(|it| Some((it.task, it.debug.watch.as_mut()?))) else {
                continue;
            };
            let Some((peer, attempt)) = watch.lag.source() else {
                let unsent = task.and_then(|task| self.owned.get(&task));
                objects.extend(unsent.iter().flat_map(|owned| &owned.spec.call.deps));
                continue;
            };
            // A result that stands still is waited for, or has lost, by its own clock.
            let said = watch.lag.vouched_until(self.now).filter(|_| watch.lag.pace < Pace::Stopped);
            let Some(said) = said.filter(|said| *said < time) else { continue };
            sure = sure.min(said);
            if watch.lag.ask(self.now) {
                self.tell_agent(
                    peer,
                    AgentMessage::AskLag { object: id, task: task.filter(|_| attempt > 0) },
                );
            }
        }
        sure
    }

    /// If the result has left, it is ahead of any answer.
    pub(super) fn answer_for_lag(&mut self, asker: PeerId, id: ObjectId, task: Option<TaskId>) {
        let (awaited, lag) = match task.map(|task| self.tickets.get(&(asker, task)).copied()) {
            Some(Some(ticket)) => {
                self.change_attempt(ticket, |_| {});
                self.report_hold(ticket);
                let waits = self.requests.values().filter(|request| request.by == ticket && request.blocks);
                let mut awaited: Vec<_> = waits.flat_map(|request| &request.objects).copied().collect();
                awaited.sort_unstable();
                (awaited, self.attempt_state(ticket).map(|state| state.lag.at(self.now)).unwrap_or_default())
            }
            None if self.is_pending(id) => {
                self.tell_pace(asker, id, self.object_pace(id));
                (vec![id], self.exact_lag(id))
            }
            _ => return,
        };
        let clock = self.now.saturating_sub(lag);
        let doubt = clock - self.pending_until(awaited, clock);
        self.tell_agent(asker, AgentMessage::Pending { object: id, doubt });
    }

    pub(super) fn take_pending(&mut self, from: PeerId, id: ObjectId, doubt: Duration) {
        if let Some(watch) = self.objects.get_mut(&id).and_then(|object| object.debug.watch.as_mut()) {
            watch.lag.take_answer(from, doubt);
        }
    }
}
