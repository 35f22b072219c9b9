//! Fencing: a paused thread moves only when this node is sure that its task has not been retried elsewhere.
//!
//! A node that wakes from a freeze finds old commands waiting. They wait on, until it has a lease again or the
//! session answers a question that was asked after the wake.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::{Motion, Notice, StepId, StopId};
use hopstep_protocol::limits::ASSURANCE;

use super::Alarm;
use crate::{Host, Runtime};

const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// Whatever can let a paused thread run.
pub enum Release {
    Move { stop: StopId, motion: Motion, step: StepId },
    Armed(StepId),
    End,
    Lost,
}

#[derive(Default)]
pub struct Fence {
    waiting: VecDeque<Release>,
    asked: Option<(u64, Duration)>,
    sure_until: Duration,
}

impl<H: Host> Runtime<H> {
    pub(super) fn pass_fence(&mut self, session: PeerId, release: Release) {
        match self.agent.sessions.get_mut(&session) {
            Some(subscription) => subscription.fence.waiting.push_back(release),
            None => return self.let_through(session, release),
        }
        self.open_fence(session);
    }

    pub(super) fn take_assurance(&mut self, session: PeerId, nonce: u64) {
        let Some(fence) = self.agent.sessions.get_mut(&session).map(|it| &mut it.fence) else { return };
        if let Some((_, asked_at)) = fence.asked.take_if(|(asked, _)| *asked == nonce) {
            fence.sure_until = asked_at + ASSURANCE;
            self.open_fence(session);
        }
    }

    pub(super) fn open_fence(&mut self, session: PeerId) {
        let Some(fence) = self.agent.sessions.get(&session).map(|it| &it.fence) else { return };
        // A session that has gone holds back no retry, so its word is worth nothing.
        let is_assured = self.now < fence.sure_until && !matches!(fence.waiting.back(), Some(Release::Lost));
        let nothing_paused = || {
            self.attempts_where(|state| state.is_marked_by(session) && !state.pauses.is_empty()).is_empty()
        };
        let sure = self.host.has_lease() || is_assured || nothing_paused();
        let nonce = self.next_serial();
        let Some(fence) = self.agent.sessions.get_mut(&session).map(|it| &mut it.fence) else { return };
        if sure {
            std::mem::take(&mut fence.waiting)
                .into_iter()
                .for_each(|release| self.let_through(session, release));
        } else if !fence.waiting.is_empty() {
            if fence.asked.is_none() && !matches!(fence.waiting.back(), Some(Release::Lost)) {
                fence.asked = Some((nonce, self.now));
                self.notify(session, Notice::Unsure(nonce));
            }
            self.set_alarm(Alarm::Fence(session), LOOK_AGAIN);
        }
    }

    fn let_through(&mut self, session: PeerId, release: Release) {
        match release {
            Release::Move { stop, motion, step } => self.move_thread(session, stop, motion, step),
            Release::Armed(step) => self.tell_armed(session, step, true),
            Release::Lost => {
                self.end_session(session);
                // If it lives, it may have heard of the loss before it knew that a step had come here.
                self.notify(session, Notice::LostTouch(self.me));
            }
            Release::End => {
                self.end_session(session);
                self.notify(session, Notice::Ended);
            }
        }
    }
}
