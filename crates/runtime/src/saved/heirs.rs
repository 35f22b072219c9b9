//! A saved job's next owner takes over the attempt that has outlived the last one (`executor::survivors`).

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::peer::{Message, SurvivorMessage};
use hopstep_protocol::{JobId, ObjectId, Outcome, PeerId, Ticket};

use crate::{Host, Runtime, executor, objects, owner};

/// How long it waits for an offer before it starts the job again. A later offer still ends the new attempt.
pub(super) const OFFER_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Succession {
    /// The job has had another owner, and no offer has been taken yet.
    pub is_open: bool,
    /// The copies of its result that executors keep.
    copies: Vec<(PeerId, Ticket)>,
}

impl Succession {
    /// Its result is saved.
    pub(super) fn end(self, rt: &mut Runtime<impl Host>) {
        self.copies.into_iter().for_each(|(node, ticket)| send(rt, node, SurvivorMessage::Forget(ticket)));
    }
}

fn send(rt: &mut Runtime<impl Host>, to: PeerId, message: SurvivorMessage) {
    rt.send(to, Message::Survivor(message.into()));
}

pub fn on_survivor_message(rt: &mut Runtime<impl Host>, from: PeerId, message: SurvivorMessage) {
    match message {
        _ if from.is_guest() || rt.me.is_guest() => {}
        SurvivorMessage::Keeps(job, ticket) => match rt.saved.succession(job) {
            Some(succession) => succession.copies.push((from, ticket)),
            None => send(rt, from, SurvivorMessage::Forget(ticket)),
        },
        SurvivorMessage::Offer { job, ticket, attempt, left } => {
            take_offer(rt, from, job, ticket, attempt, left)
        }
        SurvivorMessage::TakeOver { job, ticket, attempt, loans } => {
            executor::hand_survivor_to(rt, from, job, ticket, attempt, loans)
        }
        SurvivorMessage::Forget(ticket) => executor::forget_survivor(rt, ticket),
    }
}

fn take_offer(
    rt: &mut Runtime<impl Host>,
    from: PeerId,
    job: JobId,
    ticket: Ticket,
    attempt: u32,
    left: Option<Duration>,
) {
    // The job itself may have yet to come.
    let Some(succession) = rt.saved.succession(job) else { return };
    if !std::mem::take(&mut succession.is_open) || !owner::take_over_attempt(rt, job.0, from, attempt) {
        return send(rt, from, SurvivorMessage::Forget(ticket));
    }
    // An attempt that has ended did so in time, or has that error for its verdict.
    left.into_iter().for_each(|left| owner::set_time_left(rt, job.0, left));
    let loans = refs_in_arguments(rt, job).into_iter().map(|id| objects::lend(rt, from, id)).collect();
    send(rt, from, SurvivorMessage::TakeOver { job, ticket, attempt, loans });
}

/// At any depth, and also in the values of those arguments that were refs themselves.
fn refs_in_arguments(rt: &Runtime<impl Host>, job: JobId) -> BTreeSet<ObjectId> {
    let (call, inner) =
        (&rt.owner[&job.0].spec.call, |id| rt.objects.outcome(id).map_or(&[][..], Outcome::refs));
    let mut unvisited: Vec<_> = call.deps.iter().flat_map(|id| inner(*id)).chain(&call.args.refs).collect();
    let mut found = BTreeSet::new();
    while let Some(&id) = unvisited.pop() {
        if found.insert(id) {
            unvisited.extend(inner(id));
        }
    }
    found
}
