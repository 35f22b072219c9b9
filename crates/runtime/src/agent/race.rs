//! A pause must not decide which refs a `wait` returns.
//!
//! In marked work, results are ordered by when they would have come with no debugger. A wait goes on for as long
//! as a pending result could still turn out to be among the first.

use std::time::Duration;

use hopstep_protocol::debug::Pace;
use hopstep_protocol::worker::{Reply, Waiting};

use super::Alarm;
use super::state::{RequestDebug, RequestState};
use crate::requests::Goal;
use crate::{Host, Runtime};

/// How often a wait looks at a result that is catching up.
const LOOK_AGAIN: Duration = Duration::from_millis(5);

impl<H: Host> Runtime<H> {
    pub(crate) fn debug_request(&self, waiting: &Waiting) -> RequestDebug {
        let state = self.attempt_state(waiting.by).filter(|state| state.ordered);
        let blocks = waiting.timeout.is_none_or(|timeout| !timeout.is_zero());
        RequestDebug(((state.is_some() || waiting.marking) && blocks).then(|| {
            let lag = state.map_or(Duration::ZERO, |state| state.lag.at(self.now));
            Box::new(RequestState { ordered_from: Some(self.now.saturating_sub(lag)), ..Default::default() })
        }))
    }

    /// For a wait that has enough results. Replies and returns true, unless a pending one may be ahead of them.
    pub(crate) fn finish_in_order(&mut self, key: u64) -> bool {
        let request = &self.requests[&key];
        let (Goal::Ready { count, .. }, Some(state)) = (request.goal, &request.debug.0) else { return false };
        let began = state.ordered_from.unwrap_or_default();
        // A step that leads through this wait would be stuck behind the pause, so it goes first.
        let mut hurried = self.attempt_state(request.by).is_some_and(|state| state.step.is_some());
        let mut order = Vec::with_capacity(request.objects.len());
        for (index, id) in (0u32..).zip(&request.objects) {
            let watch = self.objects.get(id).and_then(|object| object.debug.watch.as_deref());
            let pending = self.is_pending(*id);
            let lag = watch.map(|watch| watch.lag).unwrap_or_default();
            let real = if pending { Some(self.now) } else { watch.and_then(|watch| watch.resolved_at) };
            let time = real.unwrap_or_default().saturating_sub(lag.at(self.now));
            hurried |= !pending && watch.is_some_and(|watch| watch.token.is_some());
            // What was ready when the wait began goes in list order, as it does with no debugger.
            order.push((time.max(began), pending && time >= began, index, pending.then_some(lag.pace)));
        }
        order.retain(|(.., pending)| !hurried || pending.is_none());
        order.sort_unstable();
        order.truncate(count as usize);
        let Some(fastest) = order.iter().filter_map(|(.., pending)| *pending).min() else {
            let mut ready: Vec<_> = order.into_iter().map(|(_, _, index, _)| index).collect();
            ready.sort_unstable();
            self.reply(key, Reply::Ready(ready));
            return true;
        };
        if fastest < Pace::Stopped {
            self.set_alarm(Alarm::Order(key), LOOK_AGAIN);
        }
        false
    }

    /// A step has begun, which may let a wait through.
    pub(super) fn review_ordered_waits(&mut self) {
        let ordered = self.requests.iter().filter(|(_, request)| request.debug.keeps_order());
        let waits = ordered
            .filter(|(_, request)| matches!(request.goal, Goal::Ready { count, ready } if ready >= count));
        self.agent.unsettled.extend(waits.map(|(key, _)| super::holds::Timed::Request(*key)));
    }
}
