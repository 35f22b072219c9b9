//! The end of a copy. No cancel of its top-level task reaches its actors, or the threads that its tasks have left.

use hopstep_protocol::actors::Part;
use hopstep_protocol::peer::{Abort, Verdict};
use hopstep_protocol::{Failure, PeerId, Ticket};

use super::{abort_attempt, give_up};
use crate::workers::{self, Life, Worker};
use crate::{Host, Runtime};

/// For one run of this client's.
pub fn end_run(rt: &mut Runtime<impl Host>, client: PeerId, run: u64) {
    let is_its = |ticket: &Ticket| {
        let options = &rt.executor[ticket].spec.call.options;
        (options.tenant.client, options.confined_run()) == (client.0, Some(run))
    };
    let tickets = rt.executor.keys().copied().filter(is_its).collect();
    end_confined(rt, tickets, |it| (it.profile.client, it.profile.confined) == (client.0, Some(run)));
}

/// Ends those of these attempts and workers that are confined.
pub fn end_confined(
    rt: &mut Runtime<impl Host>,
    mut tickets: Vec<Ticket>,
    is_chosen: impl Fn(&Worker) -> bool,
) {
    tickets.sort_unstable();
    for ticket in tickets {
        let Some(attempt) = rt.executor.get(&ticket) else { continue };
        let (owner, call) = (attempt.owner, &attempt.spec.call);
        match (call.options.confined_run(), call.options.actor()) {
            // Its own actors' calls end with them, and an allowed call of another is a real one.
            (None, _) | (_, Some(Part::Method(_))) => {}
            (_, None) => abort_attempt(rt, owner, call.task, Abort::Cancelled),
            _ => give_up(rt, ticket, Some(Verdict::Failed(Failure::ActorDied, "its copy has ended".into()))),
        }
    }
    for id in workers::workers_where(rt, |it| it.alive == 0 && it.profile.confined.is_some() && is_chosen(it))
    {
        // An idle one may be what keeps the layers of its session's other copies.
        if rt.workers[&id].life != Life::Serving || rt.host.has_subprocesses(id) {
            workers::kill(rt, id);
        }
    }
}
