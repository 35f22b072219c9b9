//! A cancel or a deadline from above can reach a `submit`'s argument before it reaches the task that submits.
//!
//! The job would bind its key to that error. So an *echo* first goes up through the task's ancestors, and comes down
//! behind any such news. If it cannot get to the top, `submit` raises the error, and the key stays free.

use std::time::Duration;

use hopstep_protocol::limits::MAX_DEPTH;
use hopstep_protocol::peer::{Echo, Message};
use hopstep_protocol::{Failure, Outcome, PeerId, Ticket};

use super::gathering;
use crate::timers::Alarm;
use crate::{Host, Runtime, executor};

/// A channel on its way may be lost.
const SEND_AGAIN_AFTER: Duration = Duration::from_secs(2);

pub(super) fn may_come_from_above(outcome: &Outcome) -> bool {
    let names = [Failure::Cancelled, Failure::Late].map(Failure::exception_name);
    gathering::condition_behind(outcome).is_some_and(|name| names.contains(&name.as_str()))
}

pub fn send_echo(rt: &mut Runtime<impl Host>, gathering: u64) {
    if let Some(gathering::Purpose::Submit { by, .. }) = rt.gatherings.get(&gathering).map(|it| &it.purpose) {
        let by = *by;
        rt.timers.set(Alarm::Echo(gathering), rt.now + SEND_AGAIN_AFTER);
        pass_on(rt, Some(by), Echo { gathering, way_back: vec![rt.me], below: None, is_cut_short: false });
    }
}

pub fn take_echo(rt: &mut Runtime<impl Host>, from: PeerId, mut echo: Echo) {
    match echo.below.take() {
        _ if from.is_guest() => {}
        Some(source) => {
            echo.way_back.push(from);
            let parent = executor::parent_of(rt, from, source);
            pass_on(rt, parent, echo);
        }
        None if echo.way_back.is_empty() => {
            rt.timers.cancel(Alarm::Echo(echo.gathering));
            gathering::note_echo(rt, echo.gathering, echo.is_cut_short);
        }
        None => pass_on(rt, None, echo),
    }
}

/// It turns round below a client, whose own word comes before any that it causes.
fn pass_on(rt: &mut Runtime<impl Host>, ticket: Option<Ticket>, mut echo: Echo) {
    let above = ticket.and_then(|ticket| executor::as_descendant(rt, ticket));
    echo.is_cut_short |=
        above.is_some_and(|(owner, _)| !owner.is_guest() && !rt.peers.live.contains_key(&owner));
    let above = above.filter(|(owner, _)| rt.peers.live.contains_key(owner));
    let above = above.filter(|_| echo.way_back.len() <= MAX_DEPTH as usize + 1);
    echo.below = above.map(|(_, source)| source);
    if let Some(next) = above.map(|(owner, _)| owner).or_else(|| echo.way_back.pop()) {
        rt.send(next, Message::Echo(echo.into()));
    }
}
