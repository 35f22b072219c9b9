//! Giving back a job that was attached for a catch, which then took nothing from it.
//!
//! The word goes down the tree as the marker did. So it overtakes no marked launch, and no later attach overtakes it.

use hopstep_protocol::debug::{AgentMessage, Marker};
use hopstep_protocol::{JobId, PeerId, TaskId, Ticket};

use crate::owner::Owned;
use crate::{Host, Runtime};

fn is_passive(marker: Option<&Marker>, session: PeerId) -> bool {
    marker.is_some_and(|marker| marker.passive && marker.route.session == session)
}

impl<H: Host> Runtime<H> {
    pub(super) fn leave_job(&mut self, session: PeerId, job: JobId) {
        self.agent
            .sought
            .retain(|_, (route, it, _)| (route.session, it.job, it.passive) != (session, job, true));
        let has_parent =
            |owned: &Owned| owned.launcher.is_some_and(|by| by != Ticket::CLIENT && self.is_working(by));
        let roots = self.tasks_where(|owned| {
            owned.spec.job == job && is_passive(owned.debug.marker(), session) && !has_parent(owned)
        });
        let was_saved = self.agent.reservations.remove(session, job, true)
            || roots.iter().any(|task| self.owned[task].launcher.is_none());
        let is_wanted = self.agent.reservations.has(job)
            || self.owned.get(&job.0).and_then(|top| top.debug.marker()).is_some_and(|it| !it.passive);
        if was_saved && !is_wanted {
            self.save_marker(job.0, None);
        }
        roots.into_iter().for_each(|task| self.leave_task(session, task));
    }

    fn leave_task(&mut self, session: PeerId, task: TaskId) {
        let Some(owned) = self.owned.get(&task).filter(|it| is_passive(it.debug.marker(), session)) else {
            return;
        };
        if let Some(peer) = owned.peer() {
            self.tell_agent(peer, AgentMessage::Unmark { session, task });
        }
        self.withdraw_question_of(task);
        self.open_gates(task, |state| (state.marker, state.asking, state.inquiry) = Default::default());
    }

    pub(super) fn take_unmark(&mut self, from: PeerId, session: PeerId, task: TaskId) {
        let Some(ticket) = self.attempts.ticket_of(from, task) else {
            // From an heir.
            return self.leave_task(session, task);
        };
        if self.attempt_state(ticket).is_some_and(|state| is_passive(state.next_marker.as_ref(), session)) {
            self.change_attempt(ticket, |state| state.next_marker = None);
        }
        let attempt = &self.attempts[&ticket];
        if is_passive(attempt.debug.marker(), session) && !attempt.debug.is_protected() {
            let children = attempt.children.clone();
            self.unmark_attempt(ticket);
            children.into_iter().for_each(|child| self.leave_task(session, child));
            self.resume_attaches();
        }
    }
}
