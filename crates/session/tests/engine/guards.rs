//! A stop in a job that an undebugged task has submitted.

use hopstep_protocol::debug::*;
use hopstep_protocol::{Ancestor, JobId, Origin, PeerId, Submission, Ticket};
use hopstep_session::{EventKind, Reply, Request};

use crate::bench::*;

fn in_submitted_job() -> Box<Stopped> {
    let Notice::Paused(mut stopped) = paused(&[who(1, N1)], 1, Reason::Hardcoded, None) else {
        unreachable!()
    };
    let task = who(9, N2).task;
    let submitted = Some(Submission { function: "task1".into(), turn: 1 });
    let submitter =
        Ancestor { job: JobId(task), task, depth: 0, attempt: (N2, Ticket(9)), number: 1, submitted };
    stopped.origin = Some(Origin::below(None, submitter));
    stopped
}

fn pause_in_submitted_job(bench: &mut Bench) {
    bench.tell(N1, Notice::Paused(in_submitted_job()));
}

/// The one order that has gone to every node.
fn order(bench: &mut Bench) -> (u64, Vec<Guard>) {
    let orders = bench.sent().into_iter().filter_map(|(peer, command)| match command {
        Command::Guard { id, guards } => Some((peer, (id, guards))),
        _ => None,
    });
    let (peers, mut orders): (Vec<_>, Vec<_>) = orders.unzip();
    assert_eq!(peers, [N1, N2, N3]);
    orders.remove(0)
}

#[test]
fn it_is_shown_once_every_node_knows_of_the_twins_that_had_started() {
    let mut bench = Bench::new();
    pause_in_submitted_job(&mut bench);
    let (first, _) = order(&mut bench);
    let twins = Twins { started: [JobId::saved(b"twin")].into(), ..Twins::default() };
    bench.tell(N2, Notice::Guard(GuardNotice::Twins(JOB, twins.clone())));
    [N1, N2, N3].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(first)));
    let (second, guards) = order(&mut bench);
    assert_eq!((&guards[0].started, &guards[0].tasks), (&twins.started, &[(0, "task1".into())].into()));
    [N1, N2].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(second)));
    assert!(bench.collect().is_none());
    bench.tell(N3, Notice::Guarded(second));
    assert!(bench.collect().is_none());
    [N1, N2, N3].into_iter().for_each(|node| bench.tell(node, Notice::Configured(1)));
    assert!(matches!(bench.collect(), Some(Ok(Reply::Stop(_)))));
}

#[test]
fn a_twin_with_other_arguments_stands_still_only_if_its_submitters_job_is_debugged() {
    for is_attached in [false, true] {
        let (mut bench, mut stopped) = (Bench::new(), in_submitted_job());
        if is_attached {
            // An attach has left its ancestors unknown.
            stopped.submitters = [vec![who(9, N2)]].into();
        }
        bench.tell(N1, Notice::Paused(stopped));
        let (first, _) = order(&mut bench);
        let twins = Twins { started: [JobId::saved(b"twin")].into(), ..Twins::default() };
        bench.tell(N2, Notice::Guard(GuardNotice::Twins(JOB, twins.clone())));
        [N1, N2, N3].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(first)));
        assert_eq!(order(&mut bench).1[0].standstill.equal == twins.started, is_attached);
    }
}

#[test]
fn a_silent_node_delays_it_until_it_answers_and_the_guard_ends_after_the_resume() {
    let mut bench = Bench::new();
    pause_in_submitted_job(&mut bench);
    let (id, _) = order(&mut bench);
    [N1, N2].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(id)));
    bench.pass(2 * SECOND);
    assert!(bench.collect().is_none());
    bench.tell(N3, Notice::Guarded(id));
    assert!(matches!(bench.collect(), Some(Ok(Reply::Stop(_)))));
    bench.tell(N1, Notice::Resumed(StopId { ticket: who(1, N1).at.ticket, serial: 1 }));
    bench.pass(5 * SECOND);
    assert_eq!(order(&mut bench).1, []);
}

#[test]
fn it_is_given_back_if_a_silent_node_is_not_evicted_in_time() {
    let mut bench = Bench::new();
    pause_in_submitted_job(&mut bench);
    let (id, _) = order(&mut bench);
    [N1, N2].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(id)));
    bench.pass(5 * SECOND);
    assert!(bench.collect().is_none());
    assert!(bench.events().contains(&EventKind::BreakpointsDropped));
    assert!(bench.sent().iter().any(|it| matches!(it, (N1, Command::Move { motion: Motion::Continue, .. }))));
}

#[test]
fn its_refusal_names_the_node_that_has_been_silent_longest() {
    let mut bench = Bench::new();
    pause_in_submitted_job(&mut bench);
    let (id, _) = order(&mut bench);
    [N1, N2].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(id)));
    bench.pass(SECOND * 39 / 10);
    let twins = Twins { started: [JobId::saved(b"twin")].into(), ..Twins::default() };
    bench.tell(N2, Notice::Guard(GuardNotice::Twins(JOB, twins)));
    bench.pass(SECOND / 10);
    let refusal = bench.engine.events().pop().expect("the stop is refused");
    assert!(refusal.detail.starts_with("machine n3 does not answer"), "{refusal:?}");
}

#[test]
fn a_node_that_asks_before_it_is_known_to_have_joined_gets_the_guards_first() {
    let (mut bench, newcomer) = (Bench::new(), PeerId::node(77));
    pause_in_submitted_job(&mut bench);
    order(&mut bench);
    let launch = who(5, newcomer);
    let question = Question { job: JobId(launch.task), chain: vec![launch], submitters: Default::default() };
    bench.tell(newcomer, Notice::Launch(Box::new(LaunchNotice::Asks(question))));
    let mut told = bench.sent().into_iter().filter(|(peer, _)| *peer == newcomer);
    assert!(matches!(told.next(), Some((_, Command::Guard { guards, .. })) if guards.len() == 1));
}

#[test]
fn a_step_that_comes_to_it_before_it_is_shown_lands_there() {
    let mut bench = Bench::new();
    let from = bench.stop_at(&[who(2, N2)]);
    let (call, step) = bench.step(&from, Motion::Into(Target::Name("ref".into())));
    pause_in_submitted_job(&mut bench);
    let (id, _) = order(&mut bench);
    bench.tell(N1, paused(&[who(1, N1)], 1, Reason::Into, Some(step)));
    assert!(!bench.sent().iter().any(|(_, command)| matches!(command, Command::Pause { .. })));
    assert!(bench.reply(call).is_none());
    [N1, N2, N3].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(id)));
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Stop(stop))) if stop.node == "n1"));
    assert!(bench.collect().is_none());
}

#[test]
fn a_node_whose_channel_was_lost_with_the_order_can_still_confirm_it() {
    let mut bench = Bench::new();
    pause_in_submitted_job(&mut bench);
    let (id, _) = order(&mut bench);
    [N1, N2].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(id)));
    bench.engine.on_peer_lost(N3);
    for (node, command) in bench.sent() {
        if let Command::Guard { id, .. } = command {
            bench.tell(node, Notice::Guarded(id));
        }
    }
    assert!(matches!(bench.collect(), Some(Ok(Reply::Stop(_)))));
}

#[test]
fn a_job_that_a_parentless_task_has_submitted_is_guarded() {
    let (mut bench, mut stopped) = (Bench::new(), in_submitted_job());
    stopped.submitters = [vec![who(9, N2)]].into();
    bench.tell(N1, Notice::Paused(stopped));
    assert_eq!(order(&mut bench).1.len(), 1);
}

#[test]
fn a_step_to_a_shown_stop_does_not_hide_it_while_other_guards_are_on_their_way() {
    let mut bench = Bench::new();
    let from = bench.stop_at(&[who(2, N2)]);
    let (call, step) = bench.step(&from, Motion::Into(Target::Name("ref".into())));
    pause_in_submitted_job(&mut bench);
    let (id, _) = order(&mut bench);
    [N1, N2, N3].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(id)));
    let twins = Twins { started: [JobId::saved(b"twin")].into(), ..Twins::default() };
    bench.tell(N2, Notice::Guard(GuardNotice::Twins(JOB, twins)));
    order(&mut bench);
    bench.tell(N1, paused(&[who(1, N1)], 1, Reason::Into, Some(step)));
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Stop(_)))));
}

#[test]
fn a_step_that_came_to_it_fails_when_it_is_given_back() {
    let mut bench = Bench::new();
    let from = bench.stop_at(&[who(2, N2)]);
    let (_, step) = bench.step(&from, Motion::Into(Target::Name("ref".into())));
    pause_in_submitted_job(&mut bench);
    bench.tell(N1, paused(&[who(1, N1)], 1, Reason::Into, Some(step)));
    bench.tell(N2, Notice::Resumed(from.id()));
    bench.pass(5 * SECOND);
    let sent = bench.sent();
    assert!(sent.iter().any(|(_, command)| matches!(command, Command::Disarm(it) if *it == step)));
    assert!(!sent.iter().any(|(_, command)| matches!(command, Command::Pause { .. })));
}

fn last_order_to(bench: &mut Bench, peer: PeerId) -> Option<Vec<Guard>> {
    bench.sent().into_iter().rev().find_map(|(to, command)| match command {
        Command::Guard { guards, .. } if to == peer => Some(guards),
        _ => None,
    })
}

fn resume(bench: &mut Bench) {
    bench.tell(N1, Notice::Resumed(StopId { ticket: who(1, N1).at.ticket, serial: 1 }));
}

#[test]
fn a_node_that_is_not_yet_known_to_have_joined_hears_when_its_guards_end() {
    let (mut bench, newcomer) = (Bench::new(), PeerId::node(77));
    pause_in_submitted_job(&mut bench);
    bench.tell(newcomer, Notice::Guard(GuardNotice::Borrowed));
    assert_eq!(last_order_to(&mut bench, newcomer).map(|it| it.len()), Some(1));
    resume(&mut bench);
    bench.pass(5 * SECOND);
    assert_eq!(last_order_to(&mut bench, newcomer), Some(Vec::new()));
}

#[test]
fn the_client_above_the_submitter_has_the_guard_for_as_long_as_the_nodes() {
    let (mut bench, mut stopped, client) = (Bench::new(), in_submitted_job(), JOB.client().unwrap());
    let submitter = stopped.origin.as_ref().and_then(|it| it.submitters().next()).unwrap().clone();
    (stopped.origin, stopped.job) =
        (Some(Origin::below(None, Ancestor { job: JOB, ..submitter })), JobId::saved(b"key"));
    bench.tell(N1, Notice::Paused(stopped));
    assert_eq!(last_order_to(&mut bench, client).map(|it| it.len()), Some(1));
    resume(&mut bench);
    bench.pass(5 * SECOND);
    assert_eq!(last_order_to(&mut bench, client), Some(Vec::new()));
}

#[test]
fn a_twins_tasks_do_not_wait_for_one_that_has_ended() {
    let mut bench = Bench::new();
    pause_in_submitted_job(&mut bench);
    let twins = Twins { started: [JobId::saved(b"twin")].into(), ..Twins::default() };
    bench.tell(N2, Notice::Guard(GuardNotice::Twins(JOB, twins)));
    resume(&mut bench);
    bench.pass(SECOND);
    assert_eq!(last_order_to(&mut bench, N2).unwrap()[0].tasks.len(), 1);
    bench.tell(N1, Notice::Launch(Box::new(LaunchNotice::Ended(who(1, N1).at.ticket))));
    bench.pass(SECOND);
    assert_eq!(last_order_to(&mut bench, N2).unwrap()[0].tasks.len(), 0);
}

#[test]
fn a_twin_that_is_resumed_before_it_is_shown_hears_that_first() {
    let (mut bench, twin) = (Bench::new(), JobId::saved(b"twin"));
    let copy = Who { task: twin.0, ..who(1, N2) };
    let Notice::Paused(mut stopped) = paused(&[copy], 1, Reason::Hardcoded, None) else { unreachable!() };
    stopped.job = twin;
    bench.tell(N2, Notice::Paused(stopped));
    let Some(Ok(Reply::Stop(seen))) = bench.collect() else { panic!("the twin's stop is not shown") };
    pause_in_submitted_job(&mut bench);
    let (id, _) = order(&mut bench);
    let twins = Twins { started: [twin].into(), ..Twins::default() };
    bench.tell(N2, Notice::Guard(GuardNotice::Twins(JOB, twins)));
    [N1, N2, N3].into_iter().for_each(|node| bench.tell(node, Notice::Guarded(id)));
    bench.sent();
    bench.ask(Request::Resume(seen.key));
    let sent = bench.sent();
    let [(N2, Command::Launch(warning)), (N2, Command::Move { .. }), ..] = &sent[..] else {
        panic!("{sent:?}")
    };
    assert!(matches!(&**warning, LaunchCommand::Unshown(_, pauses) if *pauses == [who(1, N1).at]));
}
