//! The end of a copy. Its processes are killed, as an `except` block or an exit handler could still use a connection that
//! has been allowed. See journal/3400-a-copy-is-killed.md.

use std::collections::BTreeSet;

use hopstep_protocol::actors::Part;
use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::{Failure, PeerId, Ticket, WorkerId};

use super::give_up;
use crate::owner::cancelled;
use crate::workers::{self, Worker};
use crate::{Host, Runtime};

/// A copy or a reopened record: its client, and its `Confinement::run`.
type RunId = (u64, u64);

fn run_of(options: &hopstep_protocol::Options) -> Option<RunId> {
    Some((options.tenant.client, options.confined_run()?))
}

fn run_in(worker: &Worker) -> Option<RunId> {
    Some((worker.profile.client, worker.profile.confined?))
}

/// Ends all that this node has of a run. `why` follows "as".
pub fn end_run(rt: &mut Runtime<impl Host>, run: RunId, why: Option<String>) {
    workers::workers_where(rt, |it| run_in(it) == Some(run)).into_iter().for_each(|id| workers::kill(rt, id));
    let attempts =
        rt.executor.iter().filter(|(_, it)| !it.given_up && run_of(&it.spec.call.options) == Some(run));
    // Its own actors' calls end with them, and an allowed call of another is a real one.
    let ended = attempts.clone().filter(|(_, it)| it.spec.call.options.callee().is_none());
    let tickets = BTreeSet::from_iter(ended.map(|(ticket, _)| *ticket));
    if tickets.is_empty() {
        return;
    }
    // Each hears of the end before any failure that comes of it, which its tasks would handle.
    let owned = rt.owner.values().filter(|it| run_of(&it.spec.call.options) == Some(run));
    let peers = BTreeSet::from_iter(attempts.map(|(_, it)| it.owner).chain(owned.filter_map(|it| it.peer())));
    for peer in peers {
        if peer != rt.me && !peer.is_guest() {
            rt.send(peer, Message::EndRun(Box::new((run, why.clone()))));
        }
    }
    for ticket in tickets {
        let Some(call) = rt.executor.get(&ticket).map(|it| &it.spec.call) else { continue };
        let verdict = match (call.options.actor(), &why) {
            (Some(Part::Life(_)), _) => Verdict::Failed(Failure::ActorDied, "its copy has ended".into()),
            (_, Some(why)) => {
                Verdict::Failed(Failure::Cancelled, format!("{}, as {why}", cancelled(call.task)))
            }
            (_, None) => Verdict::Failed(Failure::Cancelled, cancelled(call.task)),
        };
        give_up(rt, ticket, Some(verdict));
    }
}

pub fn take_end_of_run(rt: &mut Runtime<impl Host>, from: PeerId, (run, why): (RunId, Option<String>)) {
    if !from.is_guest() {
        end_run(rt, run, why);
    }
}

/// Ends the runs of those of these attempts and workers that are confined.
pub fn end_confined(rt: &mut Runtime<impl Host>, tickets: Vec<Ticket>, is_chosen: impl Fn(&Worker) -> bool) {
    let of_attempts = tickets.iter().filter_map(|it| run_of(&rt.executor.get(it)?.spec.call.options));
    let of_workers = rt.workers.values().filter(|it| is_chosen(it)).filter_map(run_in);
    BTreeSet::from_iter(of_attempts.chain(of_workers)).into_iter().for_each(|run| end_run(rt, run, None));
}

/// False if the attempt is not confined, or its own run has cancelled it. That is a part of the program.
pub(super) fn ends_by_cancel(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    let spec = &rt.executor[&ticket].spec;
    let options = &spec.call.options;
    let is_whole = || spec.depth == 0 || rt.cancelled_jobs.covers(spec.job, &options.tenant.user);
    let run = run_of(options).filter(|_| options.actor().is_none() && is_whole());
    run.map(|run| end_run(rt, run, None)).is_some()
}

/// Before an attempt is given up. A confined one gets to handle only an end that its own code has asked for.
pub(super) fn kill_unless_asked(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<&Verdict>) {
    use Failure::{ActorDied, Cancelled, Late, TimedOut};
    let is_asked = matches!(verdict, Some(Verdict::Failed(Cancelled | TimedOut | Late | ActorDied, _)));
    let worker = rt.executor[&ticket]
        .worker()
        .filter(|id| !is_asked && rt.workers.get(id).is_some_and(|it| run_in(it).is_some()));
    worker.into_iter().for_each(|id| workers::kill(rt, id));
}

/// For a client that is lost. Its other workers would run their exit handlers.
pub(super) fn kill_idle(rt: &mut Runtime<impl Host>, client: PeerId) {
    let is_idle = |it: &Worker| it.alive == 0 && run_in(it).is_some_and(|(its, _)| its == client.0);
    workers::workers_where(rt, is_idle).into_iter().for_each(|id| workers::kill(rt, id));
}

/// Ends the run that has the largest of these workers, if that has at least `least` bytes.
pub(super) fn ends_for_memory(rt: &mut Runtime<impl Host>, sizes: &[(WorkerId, u64)], least: u64) -> bool {
    let live = |id| rt.workers.get(id).filter(|it| it.life < workers::Life::Killed);
    let confined = sizes.iter().filter_map(|(id, bytes)| Some((*bytes, run_in(live(id)?)?)));
    let Some((bytes, run)) = confined.max().filter(|(bytes, _)| *bytes >= least) else { return false };
    end_run(rt, run, Some(format!("{} ran short of memory while it had {} MiB", rt.name, bytes >> 20)));
    true
}
