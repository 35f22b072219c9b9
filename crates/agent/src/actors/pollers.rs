//! A loop that polls a paused result waits for it as a `get` does, so whatever waits for that loop is held too.
//!
//! The loop's own clock and timeout are set back turn by turn (`race/polls.rs`), and its next report corrects its readers'.

use std::collections::BTreeMap;

use hopstep_protocol::debug::{Pace, Paced};
use hopstep_protocol::{ObjectId, Ticket};
use hopstep_runtime::Runtime;

use super::REPEAT_EVERY;
use crate::Alarm;
use crate::holds::paced;
use crate::runtime::Host;
use crate::send::set_alarm;
use crate::state::{attempt_state, change_attempt};

/// The paused result that each loop's last turn has polled.
pub(super) type Pollers = BTreeMap<Ticket, ObjectId>;

/// For a turn of a loop, or with nothing for its attempt's end.
pub(crate) fn note_polled(rt: &mut Runtime<impl Host>, by: Ticket, polled: &[ObjectId]) {
    let pending = polled.iter().filter(|id| by != Ticket::CLIENT && rt.objects.is_pending(**id));
    let paused = pending.map(|id| (*id, paced(rt, *id))).find(|(_, it)| it.pace == Pace::Paused);
    let paused = paused.filter(|_| rt.executor.is_working(by));
    match paused {
        Some((id, _)) => {
            rt.agent.actors.pollers.insert(by, id);
            set_alarm(rt, Alarm::Queues, REPEAT_EVERY);
        }
        None => _ = rt.agent.actors.pollers.remove(&by),
    }
    let pace = paused.map_or(Paced::default(), |(_, it)| it);
    if attempt_state(rt, by).is_some_and(|state| state.polling != pace) {
        change_attempt(rt, by, |state| state.polling = pace);
    }
}

/// A loop that finds its result makes no further turn.
pub(super) fn look_again(rt: &mut Runtime<impl Host>) {
    rt.agent.actors.pollers.clone().into_iter().for_each(|(by, id)| note_polled(rt, by, &[id]));
}
