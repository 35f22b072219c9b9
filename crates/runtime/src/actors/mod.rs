//! Actors. An actor's life is a task that its creator owns, and a method's call is a task that its caller owns.
//!
//! Neither has a launcher. So neither is passed to a later owner, or abandoned with a parent.

mod bequests;
mod exits;
mod heirs;
mod kills;
mod lenders;
mod listing;
mod lives;
mod mailboxes;
mod names;
mod routes;
mod wills;

use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::actors::{ActorMessage, ActorReply, ActorRequest, Part};
use hopstep_protocol::peer::{Message, Verdict};
use hopstep_protocol::worker::{Launch, Reply, RequestId};
use hopstep_protocol::{Call, JobId, ObjectId, Outcome, Payload, PeerId, TaskId, Ticket, WorkerId};

pub use self::bequests::{keeper_of, note_borrower, note_caller_finished};
pub use self::exits::note_exited;
pub use self::lenders::{ask_whose, note_read_by_instance, tell_whose};
pub use self::listing::list;
pub use self::lives::{claims_again, end_actors_of, is_heritable, loans_in_wills, note_given_up, note_sent};
pub use self::mailboxes::{
    accept_call, calls_in_mailbox, instance_of, is_answering, look_again, send_held_answers,
};
pub use self::names::choose_registrar;
pub use self::routes::{Birth, Route, birth_of, caller_of, lender, node_of, queues, route, unsent_calls};
use self::wills::Then;
use crate::{Host, Runtime, agent, owner, requests, resources};

#[derive(Default)]
pub struct Actors {
    lives: BTreeMap<TaskId, lives::Life>,
    routes: BTreeMap<TaskId, routes::Route>,
    mailboxes: BTreeMap<TaskId, mailboxes::Mailbox>,
    names: names::Names,
    kills: kills::Orders,
    deputies: wills::Deputies,
    heirs: heirs::Heirs,
    exits: exits::Exits,
    bequests: bequests::Bequests,
    /// The handles here that a process has had as such. Not all have a route.
    handles: BTreeSet<TaskId>,
    /// The routes that lead to a `Queue`.
    queues: BTreeSet<TaskId>,
    /// The actors that are owned here, by the attempt that made each.
    made: BTreeSet<(Ticket, TaskId)>,
    /// Those to look at before the turn ends.
    changed: BTreeSet<TaskId>,
}

impl Actors {
    #[inline]
    pub fn is_settled(&self) -> bool {
        self.changed.is_empty()
    }
}

pub fn send(rt: &mut Runtime<impl Host>, to: PeerId, message: ActorMessage) {
    rt.send(to, Message::Actors(Box::new(message)));
}

pub fn answer(rt: &mut Runtime<impl Host>, worker: WorkerId, request: RequestId, reply: ActorReply) {
    requests::answer(rt, worker, request, Reply::Actors(Box::new(reply)));
}

#[inline]
pub fn settle(rt: &mut Runtime<impl Host>) {
    while let Some(actor) = rt.actors.changed.pop_first() {
        lives::bury_if_ended(rt, actor);
        routes::advance(rt, actor);
        mailboxes::deliver(rt, actor);
        agent::actor_changed(rt, actor);
    }
}

pub fn launch(rt: &mut Runtime<impl Host>, worker: WorkerId, launch: Launch) {
    let (by, task, mut call) = (launch.by, launch.call.task, launch.call);
    // A method depends on its instance, so no record could run it again.
    (call.options.origin, call.options.tenant.taping) = Default::default();
    call.options.tenant.is_for_actor = true;
    match call.options.actor() {
        Some(&Part::Method(actor)) => routes::call(rt, worker, by, actor, call),
        // It outlives any session, so it is never marked.
        Some(Part::Life(life)) if life.is_detached => return lives::create_detached(rt, worker, call),
        _ => lives::create(rt, worker, by, call),
    }
    #[cfg(feature = "debugger")]
    agent::launched(rt, by, task, launch.debug);
    owner::await_arguments(rt, task);
}

/// For a call whose arguments are ready. False if it is to be placed as any task is.
pub fn takes_placement(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    match rt.owner[&task].spec.call.options.actor() {
        Some(&Part::Method(actor)) => {
            routes::note_ready(rt, actor, task);
            true
        }
        _ => lives::must_wait(rt, task),
    }
}

/// Whether a call that a task of this saved job has made, from here or of an actor here, may yet run.
pub fn has_calls_of(rt: &Runtime<impl Host>, job: JobId) -> bool {
    routes::has_calls_of(rt, job) || mailboxes::has_calls_of(rt, job)
}

pub fn note_disowned(rt: &mut Runtime<impl Host>, call: &Call) {
    match call.options.actor() {
        Some(&Part::Method(actor)) => routes::note_ended(rt, actor, call.task),
        _ => {
            rt.actors.changed.insert(call.task);
            if call.options.life().is_some_and(|life| life.is_detached)
                && rt.actors.lives.contains_key(&call.task)
            {
                crate::objects::release(rt, call.task.result(0));
            }
        }
    }
}

/// Nothing here holds the ref any more.
#[inline]
pub fn note_freed(rt: &mut Runtime<impl Host>, id: ObjectId) {
    crate::objects::forget_line(rt, id);
    if !rt.actors.handles.is_empty() {
        rt.actors.handles.remove(&id.0);
    }
    if !rt.actors.routes.is_empty() && routes::forget(rt, id.0) {
        lives::end_unused(rt, id.0);
    }
}

/// For an attempt that has all its inputs. False if it is to be queued as any task is.
pub fn takes_attempt(rt: &mut Runtime<impl Host>, ticket: Ticket) -> bool {
    if rt.executor[&ticket].spec.call.options.actor().is_some() {
        ask_whose(rt, rt.executor[&ticket].given_refs().collect());
    }
    match rt.executor[&ticket].spec.call.options.actor() {
        Some(&Part::Method(actor)) => {
            rt.actors.changed.insert(actor);
            true
        }
        Some(Part::Life(life)) if life.is_detached => {
            heirs::must_wait(rt, ticket) || resources::must_wait(rt, ticket)
        }
        _ => resources::must_wait(rt, ticket),
    }
}

pub fn note_concluded(rt: &mut Runtime<impl Host>, ticket: Ticket, verdict: Option<&Verdict>) {
    match rt.executor[&ticket].spec.call.options.actor() {
        Some(&Part::Method(actor)) => {
            mailboxes::withdraw(rt, actor, ticket);
            bequests::note_concluded(rt, ticket, verdict);
        }
        _ => {
            mailboxes::close(rt, ticket, verdict);
            heirs::note_concluded(rt, ticket, verdict);
            exits::note_concluded(rt, ticket);
            lives::end_made_by(rt, ticket, "the actor that made it has ended");
        }
    }
}

/// Such an attempt is not abandoned with its lost owner.
pub fn outlives_loss(rt: &Runtime<impl Host>, ticket: Ticket) -> bool {
    heirs::outlives_loss(rt, ticket) || bequests::goes_on(rt, ticket)
}

pub fn on_message(rt: &mut Runtime<impl Host>, from: PeerId, message: ActorMessage) {
    match message {
        ActorMessage::Locate { actor, after } => routes::locate(rt, from, actor, after),
        ActorMessage::Located(actor, place) => routes::take_place(rt, from, actor, place),
        ActorMessage::Kill(kill) => kills::take(rt, from, kill),
        ActorMessage::Killed { kill, is_done } => kills::pass_back(rt, kill, is_done),
        ActorMessage::Started { actor, epoch, concurrency } => {
            lives::note_started(rt, from, actor, epoch, concurrency)
        }
        ActorMessage::Stop { actor, restarts, is_forced } => {
            mailboxes::stop(rt, from, actor, restarts, is_forced)
        }
        ActorMessage::InDoubt(actor) => lives::settle_doubt(rt, from, actor),
        ActorMessage::Whose(refs) => lenders::tell_whose(rt, from, refs),
        ActorMessage::IsClients { object, client, gateway } => {
            lenders::turn_to_client(rt, from, object, client, gateway)
        }
        ActorMessage::Bequeath { call, keeps_answer } => bequests::take(rt, from, call, keeps_answer),
        ActorMessage::Keeper(object, node) => crate::objects::name_other_owner(rt, object, from, node),
        ActorMessage::Standby(message) => crate::objects::on_standby_message(rt, from, message),
        ActorMessage::Fetch(_) if from.is_guest() => {}
        ActorMessage::Fetch(refs) => refs.into_iter().for_each(|id| crate::objects::fetch(rt, id, None)),
        ActorMessage::Shut(actor) => routes::note_shut(rt, from, actor),
        ActorMessage::Stopped(actor) => lives::note_stopped(rt, from, actor),
        ActorMessage::Open { actor, epoch } => mailboxes::add_caller(rt, from, actor, epoch),
        ActorMessage::CalledBy { actor, call, job } => mailboxes::note_job(rt, from, actor, call, job),
        ActorMessage::Close(actor) => mailboxes::remove_caller(rt, from, actor),
        ActorMessage::Over { actor, epoch } => routes::note_over(rt, actor, epoch),
        ActorMessage::Keep { call, blobs, loans, values } => {
            lives::keep(rt, from, *call, blobs, loans, values)
        }
        ActorMessage::Will(number, change) => heirs::take_change(rt, from, number, change),
        ActorMessage::Noted(number) => wills::take_noted(rt, from, number),
        ActorMessage::MayBegin(actor, ticket) => {
            lives::once_will_is_noted(rt, actor, Then::Begin(from, ticket))
        }
        ActorMessage::Begin(ticket) => heirs::begin(rt, from, ticket),
        ActorMessage::Inherit(will) => heirs::take_will(rt, from, *will),
        ActorMessage::Claim { actor, epoch } => heirs::take_claim(rt, from, actor, epoch),
        ActorMessage::Disown(actor) => heirs::end_unclaimed(rt, from, actor),
        ActorMessage::Registered { actor, is_granted } => lives::take_name(rt, from, actor, is_granted),
        ActorMessage::Register(..)
        | ActorMessage::Unregister(..)
        | ActorMessage::Find(..)
        | ActorMessage::Seek(..)
        | ActorMessage::Vouch { .. }
        | ActorMessage::Occupies { .. }
        | ActorMessage::Restore(..) => names::serve(rt, from, message),
        ActorMessage::Lend(actor, seeker) => {
            lives::once_will_is_noted(rt, actor, Then::Lend(from, actor, seeker))
        }
        ActorMessage::Found(seeker, found) => names::take_found(rt, from, seeker, found),
        ActorMessage::AskFree(count) => resources::tell_free(rt, from, count),
        ActorMessage::Free(count, free) => resources::take_free(rt, from, count, Some(free)),
    }
}

pub fn on_worker(rt: &mut Runtime<impl Host>, worker: WorkerId, message: ActorRequest) {
    match message {
        ActorRequest::Next { by, request, aside, concurrency } => {
            mailboxes::ask_for_mail(rt, worker, by, request, aside, concurrency)
        }
        ActorRequest::Answer { by, call, ending, spent } => {
            mailboxes::take_answer(rt, by, call, ending, spent)
        }
        ActorRequest::Output { by, call, stream, text } => {
            crate::output::print(rt, by, Some(call), stream, text)
        }
        ActorRequest::Hold(actor) => routes::hold(rt, actor),
        ActorRequest::HoldQueue(actor) => routes::hold_queue(rt, actor),
        ActorRequest::Skipped { by, call } => mailboxes::note_over(rt, by, call),
        ActorRequest::Exit { by, why, is_crash } => mailboxes::exit(rt, by, why, is_crash),
        ActorRequest::Kill { actor, restarts, killer } => kills::kill(rt, actor, restarts, killer),
        ActorRequest::AwaitKill { actor, request } => kills::await_kill(rt, worker, request, actor),
        ActorRequest::Find { by, request, sought } => names::find(rt, worker, by, request, sought),
        ActorRequest::Resources { request, only_free } => resources::list(rt, worker, request, only_free),
    }
}

/// After the peer's tasks and loans have been dealt with.
pub fn actors_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    mailboxes::lose_caller(rt, peer);
    routes::lose_peer(rt, peer);
    lives::lose_node(rt, peer);
    exits::lose_owner(rt, peer);
    bequests::lose_owner(rt, peer);
    if !peer.is_guest() {
        wills::choose_deputies(rt, Some(peer));
        heirs::seek_heirs(rt);
        heirs::begin_doubts(rt, peer);
    }
    names::lose_peer(rt, peer);
    resources::lose_node(rt, peer);
}

/// What a borrower gets if it fetches a handle's ref. No pickle begins so.
const NO_VALUE: Outcome = marker(b"\0actor");
/// The same for a named or detached actor, whose handle works with no lender.
const NO_VALUE_BUT_FINDABLE: Outcome = marker(b"\0findable actor");

const fn marker(bytes: &'static [u8]) -> Outcome {
    Outcome::Value(Payload { bytes: bytes::Bytes::from_static(bytes), refs: Vec::new() })
}

/// It has no value to lose, though it may read as lost once its owner has gone.
pub fn was_held_as_handle(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    rt.actors.handles.contains(&id.0)
}

/// Nothing may wait for such a ref, or store it.
pub fn is_handle(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    rt.actors.lives.contains_key(&id.0)
        || rt.objects.outcome(id).is_some_and(|it| *it == NO_VALUE || *it == NO_VALUE_BUT_FINDABLE)
}

/// For a ref that `is_handle`.
pub fn is_findable(rt: &Runtime<impl Host>, id: ObjectId) -> bool {
    let life = rt.owner.get(&id.0).and_then(|owned| owned.spec.call.options.life());
    life.is_some_and(|it| it.is_detached || it.name.is_some())
        || rt.objects.outcome(id) == Some(&NO_VALUE_BUT_FINDABLE)
}

pub fn value_of_handle(rt: &Runtime<impl Host>, id: ObjectId) -> Outcome {
    if is_findable(rt, id) { NO_VALUE_BUT_FINDABLE } else { NO_VALUE }
}
