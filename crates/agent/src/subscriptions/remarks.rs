//! What a tracer says without stopping. A logpoint can say it faster than the session's link carries it.

use hopstep_protocol::Ticket;
use hopstep_protocol::debug::{Notice, Remark};
use hopstep_runtime::Runtime;

use crate::marking;
use crate::runtime::Host;
use crate::send::notify;
use crate::state::route_of;

/// Steps wait behind this, for a third of a second at 100 Mbit/s.
const MOST_BACKLOG_BYTES: usize = 4 << 20;
const DROPPED: &str = "logpoints give lines faster than this session takes them, so some are dropped";

pub(crate) fn pass_on(rt: &mut Runtime<impl Host>, ticket: Ticket, mut remark: Remark) {
    let Some(session) = route_of(rt, ticket).map(|route| route.session) else { return };
    if matches!(remark, Remark::Logged { .. }) && rt.host.backlog(session) > MOST_BACKLOG_BYTES {
        let subscription = rt.agent.sessions.get_mut(&session);
        if subscription.is_none_or(|it| std::mem::replace(&mut it.has_dropped_lines, true)) {
            return;
        }
        remark = Remark::CannotStop(DROPPED.into());
    }
    if let Some(who) = marking::who(rt, ticket) {
        notify(rt, session, Notice::Remark(who, remark));
    }
}
