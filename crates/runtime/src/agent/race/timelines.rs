//! Which faults count against an attempt.
//!
//! A retry or an adopted attempt stands for a launch that an undebugged job would have made after the fault. Only its
//! own later children can have met a fault since. Of any other result, it takes on no more lost time than it has itself.

use hopstep_protocol::debug::{AgentMessage, Timeline};
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId, Ticket};

use crate::agent::credit::{Arrival, saved_job_of};
use crate::agent::holds::Timed;
use crate::agent::pace::{LONG_AGO, Time, ZERO, time};
use crate::owner::OwnedState;
use crate::{Host, Runtime};

/// An attempt that waits for results, or a task that takes them as arguments.
#[derive(Clone, Copy)]
pub struct Reader {
    /// The attempt, or the task's launcher.
    pub ticket: Option<Ticket>,
    pub timeline: Timeline,
    pub saved_job: Option<JobId>,
}

impl<H: Host> Runtime<H> {
    pub(in crate::agent) fn reader(&self, ticket: Ticket) -> Reader {
        let timeline = self.attempt_state(ticket).map(|state| state.time.timeline).unwrap_or_default();
        let saved_job = self.attempts.get(&ticket).and_then(|attempt| saved_job_of(&attempt.spec));
        Reader { ticket: Some(ticket), timeline, saved_job }
    }

    /// A result's time, by a reader's clock.
    pub(in crate::agent) fn arrival_for(&self, reader: Reader, id: ObjectId) -> Arrival {
        let (arrival, Timeline { lost, shift, is_renewed }) = (self.arrival(id), reader.timeline);
        let Some(result) = self.result_time(id).filter(|_| arrival.is_known) else {
            return Arrival { not_before: self.end_of_own_job(reader, id).unwrap_or(LONG_AGO), ..arrival };
        };
        if result.saved_job != reader.saved_job {
            // A value goes into or out of a saved job only once it is ready.
            return Arrival::unknown(if self.is_pending(id) { time(self.now) } else { LONG_AGO });
        }
        if !is_renewed {
            return arrival;
        }
        let is_later_child = result.launcher.is_some() && result.launcher == reader.ticket;
        let sooner = if is_later_child { shift } else { shift.max(arrival.lost - lost) };
        Arrival { at: arrival.at - sooner, lost: arrival.lost - sooner, ..arrival }
    }

    /// The attempt, or an ancestor, has been adopted by a launch that comes later `by` this much.
    pub(in crate::agent) fn renew(&mut self, ticket: Ticket, by: Time) {
        let Some(state) = self.attempts.get_mut(&ticket).and_then(|it| it.debug.0.as_mut()) else { return };
        let time = &mut state.time;
        time.timeline = renewed(time.timeline, by);
        let refund = time.timeline.lost - std::mem::replace(&mut time.lost_at_start, time.timeline.lost);
        let mut requests = Vec::from_iter(time.requests.iter().copied());
        requests.sort_unstable();
        self.spend_timeout(ticket, -refund.max(ZERO));
        for object in self.objects.values_mut().filter(|object| object.maker == Some(ticket)) {
            if let Some(result) = object.debug.watch.as_mut().map(|watch| &mut watch.time) {
                (result.timeline, result.launcher) = (renewed(result.timeline, by), None);
            }
        }
        for task in self.tasks_where(|owned| owned.launcher == Some(ticket)) {
            if let OwnedState::Sent(executor) = self.owned[&task].state {
                self.tell_agent(executor, AgentMessage::Renewed { task, by });
            }
        }
        for key in requests {
            self.wait_from_behind(key);
            self.agent.unsettled.push_back(Timed::Request(key));
        }
    }

    pub(in crate::agent) fn take_renewed(&mut self, owner: PeerId, task: TaskId, by: Time) {
        if let Some(ticket) = self.attempts.ticket_of(owner, task) {
            self.renew(ticket, by);
        }
    }
}

fn renewed(timeline: Timeline, by: Time) -> Timeline {
    Timeline { shift: timeline.shift + by, is_renewed: true, ..timeline }
}
