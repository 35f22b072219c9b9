//! A client that waits for a held result, whose source is lost or replaced.

use std::sync::Arc;

use hopstep_protocol::debug::{
    AgentMessage, AttemptAt, Command, Debug, Hold, LaunchDebug, Pace, SessionRoute,
};
use hopstep_protocol::peer::{Loan, Message, Provenance, ReturnedRef, ReturnedRefState, Transfer, Verdict};
use hopstep_protocol::worker::{FromWorker, Launch, Reply, ToWorker, Waiting};
use hopstep_protocol::{JobId, Member, Mint, ObjectId, Outcome, PeerId, Spec, TaskId, Ticket, WorkerId};
use hopstep_runtime::{Runtime, Settings};

use super::{CLIENT, NODE, SECOND, SESSION, call, the_node};
use crate::host::SimHost;
use crate::value::Value;

fn hear(client: &mut Runtime<SimHost>, from: PeerId, message: Debug) {
    client.on_message(from, Message::Debug(Box::new(message)));
    client.settle();
}

fn a_client() -> Runtime<SimHost> {
    let settings = Settings { me: CLIENT, name: "client".into(), slots: 0, user: String::new(), seed: 0 };
    let mut client = Runtime::new(settings, SimHost::new(CLIENT, NODE));
    client.on_member(&the_node());
    client
}

fn get(client: &mut Runtime<SimHost>, object: ObjectId) {
    let (by, objects, timeout) = (Ticket::CLIENT, vec![object], Some(SECOND));
    let waiting = Waiting { by, request: 1, objects, timeout, aside: false, marking: false };
    client.on_worker(WorkerId::CLIENT, FromWorker::Get(waiting));
    client.settle();
}

fn launch_marked(client: &mut Runtime<SimHost>, task: TaskId) {
    let marking = Some(SessionRoute { session: SESSION, via: NODE });
    let debug = Some(Box::new(LaunchDebug { marking, ..Default::default() }));
    let launch = Launch { by: Ticket::CLIENT, call: call(task), debug };
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
    client.settle();
}

fn times_out(mut client: Runtime<SimHost>) -> bool {
    client.set_time(2 * SECOND);
    client.settle();
    client.host.told.iter().any(|(_, told)| matches!(told, ToWorker::Reply { reply: Reply::TimedOut, .. }))
}

/// Whether a `get` for a second times out while the retry, sent to the same node, says nothing.
fn get_times_out(last_word: Pace, has_paused_descendant: bool) -> bool {
    let mut client = a_client();
    let task = Mint::new(CLIENT, WorkerId::CLIENT).task(1);
    launch_marked(&mut client, task);
    get(&mut client, task.result(0));
    let hold = Hold::new(last_word, last_word);
    hear(
        &mut client,
        NODE,
        Debug::Agent(AgentMessage::Hold { task, attempt: 1, hold, lag: Default::default() }),
    );

    client.on_peer_lost(NODE);
    client.settle();
    hear(&mut client, SESSION, Debug::Command(Command::Retry(task, 1)));
    hear(&mut client, SESSION, Debug::Command(super::clear(task, None, has_paused_descendant)));
    times_out(client)
}

#[test]
fn a_paused_task_that_is_lost_holds_no_timer() {
    assert!(get_times_out(Pace::Paused, false));
}

#[test]
fn a_lost_task_above_a_paused_one_still_holds_them() {
    assert!(!get_times_out(Pace::Paused, true));
}

/// As for a saved job's next owner.
#[test]
fn it_does_so_for_an_owner_that_had_not_heard_of_the_pause() {
    assert!(!get_times_out(Pace::Normal, true));
}

/// Whether a `get` times out once a retry above a paused task has said each of these `(below, result)`.
fn get_of_retry_times_out(last_word: Pace, words: &[(Pace, Pace)]) -> bool {
    let (mut client, task) = (a_client(), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    let say = |client: &mut Runtime<SimHost>, attempt, (below, result)| {
        let (hold, lag) = (Hold::new(below, result), Default::default());
        hear(client, NODE, Debug::Agent(AgentMessage::Hold { task, attempt, hold, lag }));
    };
    launch_marked(&mut client, task);
    get(&mut client, task.result(0));
    say(&mut client, 1, (Pace::Paused, last_word));
    client.on_peer_lost(NODE);
    hear(&mut client, SESSION, Debug::Command(Command::Retry(task, 1)));
    hear(&mut client, SESSION, Debug::Command(super::clear(task, None, true)));
    words.iter().for_each(|word| say(&mut client, 2, *word));
    times_out(client)
}

#[test]
fn a_retry_holds_its_callers_before_it_waits_for_the_pause_again() {
    let (adopted, paused_itself) = ((Pace::Paused, Pace::Normal), (Pace::Paused, Pace::Paused));
    assert!(!get_of_retry_times_out(Pace::Paused, &[adopted]));
    assert!(!get_of_retry_times_out(Pace::Paused, &[paused_itself, adopted]));
}

#[test]
fn it_does_so_when_it_is_cut_off_and_adopted_meanwhile() {
    let (mut client, task) = (a_client(), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    let say = |client: &mut Runtime<SimHost>, attempt, result| {
        let (hold, lag) = (Hold::new(Pace::Paused, result), Default::default());
        hear(client, NODE, Debug::Agent(AgentMessage::Hold { task, attempt, hold, lag }));
    };
    launch_marked(&mut client, task);
    get(&mut client, task.result(0));
    say(&mut client, 1, Pace::Paused);
    client.on_peer_lost(NODE);
    hear(&mut client, SESSION, Debug::Command(Command::Retry(task, 1)));
    let orphan = AttemptAt { peer: NODE, ticket: Ticket(2) };
    hear(&mut client, SESSION, Debug::Command(super::clear(task, Some(orphan), true)));
    say(&mut client, 2, Pace::Normal);
    assert!(!times_out(client));
}

#[test]
fn a_retry_that_waits_out_an_earlier_sessions_word_keeps_its_hold() {
    let (mut client, task) = (a_client(), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    let (job, next) = (JobId(task), PeerId::guest(0xe2));
    launch_marked(&mut client, task);
    hear(&mut client, SESSION, Debug::Command(Command::End));
    for command in [Command::Attach { job, passive: false }, Command::Confirm { job, is_wanted: true }] {
        hear(&mut client, next, Debug::Command(command));
    }
    get(&mut client, task.result(0));
    let (hold, lag) = (Hold::new(Pace::Paused, Pace::Paused), Default::default());
    hear(&mut client, NODE, Debug::Agent(AgentMessage::Hold { task, attempt: 1, hold, lag }));
    client.on_member(&Member { up: false, ..the_node() });
    hear(&mut client, next, Debug::Command(Command::Retry(task, 1)));
    assert_eq!(hopstep_agent::is_result_held(&client, task.result(0)), Some(true));
}

#[test]
fn it_holds_them_neither_past_the_resume_nor_if_they_were_not_held_before() {
    let (adopted, resumed) = ((Pace::Paused, Pace::Normal), (Pace::Normal, Pace::Normal));
    assert!(get_of_retry_times_out(Pace::Paused, &[adopted, resumed]));
    assert!(get_of_retry_times_out(Pace::Normal, &[adopted]));
}

/// A client in a `get` of a retry that it has sent to adopt an orphan, and has heard nothing of.
fn adopter(is_paused: bool) -> (Runtime<SimHost>, TaskId) {
    let (mut client, task) = (a_client(), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    launch_marked(&mut client, task);
    client.on_peer_lost(NODE);
    hear(&mut client, SESSION, Debug::Command(Command::Retry(task, 1)));
    let orphan = AttemptAt { peer: NODE, ticket: Ticket(2) };
    hear(&mut client, SESSION, Debug::Command(super::clear(task, Some(orphan), is_paused)));
    assert!(client.host.sent.iter().any(|(_, message)| super::adopts(message) == Some(orphan.ticket)));
    get(&mut client, task.result(0));
    (client, task)
}

#[test]
fn an_adopters_timers_stop_before_the_paused_task_has_answered() {
    assert!(!times_out(adopter(true).0));
    assert!(times_out(adopter(false).0));
}

#[test]
fn they_run_again_if_the_orphan_is_over() {
    let (mut client, task) = adopter(true);
    let (verdict, transfer) = (Verdict::Bounced(None), Transfer::default());
    client.on_message(NODE, Message::Done { task, attempt: 2, verdict, transfer });
    client.settle();
    hear(&mut client, SESSION, Debug::Command(super::clear(task, None, false)));
    assert!(times_out(client));
}

#[test]
fn only_the_peer_that_is_to_send_a_value_can_end_its_hold() {
    let (mut client, owner) = (a_client(), PeerId::node(2));
    let task = Mint::new(CLIENT, WorkerId::CLIENT).task(1);
    let launch = Launch { by: Ticket::CLIENT, call: call(task), debug: None };
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
    client.settle();
    let object = Mint::new(owner, WorkerId(1)).task(1).result(0);
    let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(vec![object], false))].into());
    let transfer = Transfer {
        loans: vec![Loan { object, owner, provenance: Provenance::Original }],
        ..Transfer::default()
    };
    client.on_message(NODE, Message::Done { task, attempt: 1, verdict, transfer });
    get(&mut client, object);
    for (from, pace) in [(owner, Pace::Paused), (NODE, Pace::Normal)] {
        hear(&mut client, from, Debug::Agent(AgentMessage::Pace { object, pace: pace.into(), lag: None }));
    }
    assert!(!times_out(client));
}

#[test]
fn a_task_does_not_speak_for_a_result_that_was_freed_and_borrowed_again() {
    let (mut client, mut mint) = (a_client(), Mint::new(CLIENT, WorkerId::CLIENT));
    let (by, task, carrier) = (Ticket::CLIENT, mint.task(1), mint.task(1));
    let (object, marking) = (task.result(0), Some(SessionRoute { session: SESSION, via: NODE }));
    for task in [task, carrier] {
        let debug = Some(Box::new(LaunchDebug { marking, ..Default::default() }));
        client.on_worker(WorkerId::CLIENT, FromWorker::Launch(Launch { by, call: call(task), debug }));
    }
    client.on_worker(WorkerId::CLIENT, FromWorker::Release(object));
    client.settle();
    let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(vec![object], false))].into());
    let loans = vec![Loan { object, owner: NODE, provenance: Provenance::Original }];
    let transfer = Transfer { loans, ..Transfer::default() };
    client.on_message(NODE, Message::Done { task: carrier, attempt: 1, verdict, transfer });
    get(&mut client, object);
    hear(
        &mut client,
        NODE,
        Debug::Agent(AgentMessage::Pace { object, pace: Pace::Paused.into(), lag: None }),
    );
    for pace in [Pace::Paused, Pace::Normal] {
        let (hold, lag) = (Hold::new(pace, pace), Default::default());
        hear(&mut client, NODE, Debug::Agent(AgentMessage::Hold { task, attempt: 1, hold, lag }));
    }
    assert!(!times_out(client));
}

/// A client in a `get` of a paused task that it has inherited, and has had to ask the earlier owner for again.
fn later_owner() -> (Runtime<SimHost>, ObjectId) {
    let (mut client, top) = (a_client(), Mint::new(CLIENT, WorkerId::CLIENT).task(1));
    let launch = Launch { by: Ticket::CLIENT, call: call(top), debug: None };
    client.on_worker(WorkerId::CLIENT, FromWorker::Launch(launch));
    client.settle();
    let leaf = Mint::new(NODE, WorkerId(1)).task(1);
    let (object, spec) = (
        leaf.result(0),
        Arc::new(Spec {
            call: call(leaf),
            job: JobId(top),
            depth: 1,
            callers: 0,
            lineage: Default::default(),
        }),
    );
    let state = ReturnedRefState::Pending {
        spec,
        line: vec![NODE],
        attempt: 1,
        retries_used: 0,
        is_joining: false,
        left: None,
        debug: (None, Pace::Paused),
    };
    let transfer =
        Transfer { returned_refs: vec![ReturnedRef { object, state, history: None }], ..Transfer::default() };
    let verdict = Verdict::Returned([Outcome::Value(Value::plain(0).pickle(vec![object], false))].into());
    client.on_message(NODE, Message::Done { task: top, attempt: 1, verdict, transfer });
    get(&mut client, object);
    client.on_peer_lost(NODE);
    client.settle();
    (client, object)
}

#[test]
fn an_later_owners_hold_lasts_until_the_earlier_owner_has_answered() {
    assert!(!times_out(later_owner().0));
    let (mut client, object) = later_owner();
    let asks = |it: &Debug| matches!(it, Debug::Agent(AgentMessage::AskPace(id)) if *id == object);
    assert!(client.host.sent.iter().any(|(_, message)| matches!(message, Message::Debug(it) if asks(it))));
    hear(
        &mut client,
        NODE,
        Debug::Agent(AgentMessage::Pace { object, pace: Pace::Normal.into(), lag: None }),
    );
    assert!(times_out(client));
}
