use hopstep_protocol::PeerId;
use hopstep_protocol::debug::*;
use hopstep_protocol::timing::MOVE_WITHIN;
use hopstep_session::{CallId, Error, EventKind, Reply, Request};

use crate::bench::*;

fn waiting(step: StepId, on: &[PeerId]) -> Notice {
    Notice::Progress(step, Progress::Waiting { on: on.to_vec(), what: "the reader".into() })
}

/// A `follow` from a task on N1, which has run on.
fn following() -> (Bench, CallId, StepId) {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    let (call, step) = bench.step(&stop, Motion::Follow(None));
    bench.tell(N1, Notice::Resumed(StopId { ticket: who(1, N1).at.ticket, serial: 1 }));
    (bench, call, step)
}

#[test]
fn a_timeout_waits_for_the_verdict_on_a_machine_that_does_not_answer() {
    let (mut bench, call, step) = following();
    bench.tell(N1, waiting(step, &[N2]));
    bench.pass(SECOND);
    bench.acknowledge(&[N1]);
    assert!(bench.reply(call).is_none());

    bench.quiet(N2, true);
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(why))) if why.contains("n2")));
    assert_eq!(bench.events(), [EventKind::MachineLost]);
}

#[test]
fn a_step_that_timed_out_stays_armed_for_wait() {
    let (mut bench, call, step) = following();
    bench.tell(N1, waiting(step, &[N2]));
    bench.pass(SECOND);
    bench.acknowledge(&[N1, N2]);
    assert!(
        matches!(bench.reply(call), Some(Err(Error::StillWaiting(what))) if what.ends_with("the reader"))
    );

    bench.tell(N2, paused(&[who(2, N2)], 1, Reason::Follow, Some(step)));
    assert!(matches!(bench.collect(), Some(Ok(Reply::Stop(stop))) if stop.node == "n2"));
}

#[test]
fn a_landing_that_is_lost_before_it_is_collected_becomes_the_steps_error() {
    let (mut bench, _, step) = following();
    bench.pass(SECOND);
    bench.acknowledge(&[N1]);
    bench.tell(N2, paused(&[who(2, N2)], 1, Reason::Follow, Some(step)));
    bench.quiet(N2, true);
    assert!(matches!(bench.collect(), Some(Err(Error::MachineLost(_)))));
}

/// The arbiter has armed this many results of task 1.
fn armed(step: StepId, count: u32) -> Notice {
    Notice::Progress(
        step,
        Progress::Following((0..count).map(|index| who(1, N1).task.result(index)).collect()),
    )
}

fn fails_without(bench: &mut Bench, call: CallId, peer: PeerId) -> bool {
    bench.quiet(peer, true);
    matches!(bench.reply(call), Some(Err(Error::MachineLost(_))))
}

#[test]
fn the_producers_node_matters_until_the_result_has_come_to_its_arbiter() {
    let (mut bench, call, step) = following();
    bench.tell(N3, armed(step, 1));
    assert!(fails_without(&mut bench, call, N1));
}

#[test]
fn after_that_it_no_longer_matters_even_if_its_own_word_comes_late() {
    let (mut bench, call, step) = following();
    bench.tell(N3, armed(step, 1));
    bench.tell(N3, waiting(step, &[N1]));
    bench.tell(N3, Notice::Progress(step, Progress::Produced));
    bench.tell(N1, waiting(step, &[N3]));
    bench.quiet(N1, true);
    assert!(bench.reply(call).is_none());
    assert!(fails_without(&mut bench, call, N3));
}

#[test]
fn it_matters_again_if_the_reader_is_there() {
    let (mut bench, call, step) = following();
    bench.tell(N3, armed(step, 1));
    bench.tell(N3, Notice::Progress(step, Progress::Produced));
    bench.tell(N3, waiting(step, &[N1]));
    assert!(fails_without(&mut bench, call, N1));
}

#[test]
fn it_goes_on_mattering_if_it_is_the_arbiter_or_its_task_holds_the_followed_ref() {
    for (motion, arbiter) in [(Motion::Follow(None), N1), (Motion::Follow(Some("ref".into())), N3)] {
        let mut bench = Bench::new();
        let stop = bench.stop_at(&[who(1, N1)]);
        let (call, step) = bench.step(&stop, motion);
        bench.tell(arbiter, Notice::Progress(step, Progress::Produced));
        bench.tell(N1, Notice::Resumed(stop.id()));
        assert!(fails_without(&mut bench, call, N1));
    }
}

#[test]
fn a_peer_that_a_step_turns_out_to_need_is_asked_at_once_whom_it_needs() {
    let (mut bench, call, step) = following();
    bench.tell(N1, armed(step, 1));
    bench.pass(SECOND / 2);
    bench.sent();
    bench.tell(N1, Notice::Progress(step, Progress::Needs(vec![N2])));
    let is_asked = |sent: &_| matches!(sent, (N2, Command::PollStep { followed, .. }) if followed.len() == 1);
    assert!(bench.sent().iter().any(is_asked));
    bench.tell(N1, Notice::Progress(step, Progress::Needs(vec![N2])));
    assert!(bench.sent().is_empty());
    assert!(fails_without(&mut bench, call, N2));
}

#[test]
fn a_second_landing_is_resumed_unseen() {
    let (mut bench, call, step) = following();
    bench.tell(N2, paused(&[who(2, N2)], 1, Reason::Follow, Some(step)));
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Stop(_)))));
    assert!(matches!(bench.sent()[..], [(N1, Command::Disarm(_))]));

    bench.tell(N3, paused(&[who(3, N3)], 1, Reason::Follow, Some(step)));
    assert!(matches!(bench.sent()[..], [(N3, Command::Move { motion: Motion::Continue, .. })]));
    assert!(bench.collect().is_none());
}

#[test]
fn a_follow_fails_only_once_every_result_is_dropped_in_whatever_order_that_is_heard() {
    let (mut bench, call, step) = following();
    bench.tell(N2, Notice::Progress(step, Progress::DroppedUnread));
    bench.tell(N1, armed(step, 2));
    assert!(bench.reply(call).is_none());
    bench.tell(N3, Notice::Progress(step, Progress::DroppedUnread));
    assert!(matches!(bench.reply(call), Some(Err(Error::TaskFinished(_)))));
}

#[test]
fn a_peer_that_arms_a_step_after_its_end_is_disarmed() {
    let (mut bench, call, step) = following();
    bench.ask(Request::CancelStep(None));
    assert!(matches!(bench.reply(call), Some(Err(Error::Cancelled))));
    bench.sent();
    bench.tell(N3, waiting(step, &[]));
    assert!(matches!(bench.sent()[..], [(N3, Command::Disarm(id))] if id == step));
}

#[test]
fn a_step_onto_a_task_that_is_already_paused_takes_its_stop_from_the_queue() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    bench.tell(N2, paused(&[who(2, N2)], 1, Reason::Hardcoded, None));
    let (call, step) = bench.step(&stop, Motion::Into(Target::Name("ref".into())));
    bench.tell(N2, paused(&[who(2, N2)], 1, Reason::Into, Some(step)));
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Stop(stop))) if stop.node == "n2"));
    assert!(bench.collect().is_none());
}

#[test]
fn a_step_fails_if_it_turns_out_to_have_needed_a_channel_that_was_lost() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    let (call, step) = bench.step(&stop, Motion::Follow(None));
    bench.tell(N2, Notice::LostTouch(N2));
    bench.pass(SECOND);
    assert!(bench.reply(call).is_none());
    bench.tell(N1, Notice::Progress(step, Progress::Waiting { on: vec![N2], what: String::new() }));
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
}

fn step_and_lose_its_machine() -> (Bench, CallId, StepId) {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    let (call, step) = bench.step(&stop, Motion::Next);
    bench.quiet(N1, true);
    (bench, call, step)
}

#[test]
fn a_step_raises_machine_lost_only_once_its_move_has_run_out_and_is_not_renewed() {
    let (mut bench, call, step) = step_and_lose_its_machine();
    assert_eq!(bench.events(), [EventKind::MachineLost]);
    bench.pass(MOVE_WITHIN / 2);
    bench.tell(N1, Notice::Overdue(step));
    assert!(bench.reply(call).is_none());
    assert!(!bench.sent().iter().any(|(_, command)| matches!(command, Command::Renew { .. })));
    bench.pass(MOVE_WITHIN / 2);
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
}

#[test]
fn a_step_whose_machine_wakes_before_the_error_lands() {
    let (mut bench, call, step) = step_and_lose_its_machine();
    bench.quiet(N1, false);
    bench.tell(N1, Notice::Resumed(StopId { ticket: who(1, N1).at.ticket, serial: 1 }));
    bench.tell(N1, paused(&[who(1, N1)], 2, Reason::Step, Some(step)));
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Stop(_)))));
}

#[test]
fn a_short_timeout_does_not_hide_an_error_that_is_due() {
    let mut bench = Bench::new();
    let from = bench.stop_at(&[who(1, N1)]).key;
    let call = bench.ask(Request::Step { from, motion: Motion::Next, timeout: Some(MOVE_WITHIN / 4) });
    bench.quiet(N1, true);
    bench.pass(MOVE_WITHIN / 2);
    bench.pass(MOVE_WITHIN / 2);
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
}

#[test]
fn a_stop_that_was_told_to_move_comes_back_only_on_its_tracers_word() {
    let (mut bench, ..) = step_and_lose_its_machine();
    bench.pass(MOVE_WITHIN);
    bench.quiet(N1, false);
    bench.acknowledge(&[N1]);
    assert_eq!(bench.events(), [EventKind::MachineLost]);
    let Some((N1, Command::Ask { id, .. })) = bench.sent().pop() else { panic!("the tracer is not asked") };
    bench.tell(N1, Notice::Answer(id, Answer::Gone));
    assert_eq!(bench.events(), [EventKind::MachineLost, EventKind::MachineBack]);
}

#[test]
fn a_move_runs_out_on_its_nodes_clock_no_later_than_on_the_sessions() {
    let mut bench = Bench::new();
    bench.tell(N1, Notice::Clock(500 * SECOND));
    let from = bench.stop_at(&[who(1, N1)]).key;
    bench.pass(59 * SECOND);
    bench.ask(Request::Step { from, motion: Motion::Next, timeout: None });
    let Some((_, Command::Move { step, by: Some(by), .. })) = bench.sent().pop() else { panic!("no move") };
    assert!(by < 559 * SECOND + MOVE_WITHIN && by > 559 * SECOND + MOVE_WITHIN * 9 / 10, "{by:?}");

    bench.tell(N1, Notice::Clock(600 * SECOND));
    bench.tell(N1, Notice::Overdue(step));
    assert!(matches!(bench.sent()[..], [(N1, Command::Renew { by, .. })] if by > 602 * SECOND));
}

#[test]
fn an_overdue_step_from_a_stop_that_is_spent_fails() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    let (call, step) = bench.step(&stop, Motion::Next);
    bench.tell(N1, Notice::Resumed(stop.id()));
    bench.tell(N1, Notice::Overdue(step));
    assert!(matches!(bench.reply(call), Some(Err(Error::Invalid(_)))));
}

#[test]
fn a_step_fails_when_two_peers_that_it_needs_are_cut_off_from_each_other() {
    let (mut bench, call, step) = following();
    bench.tell(N1, waiting(step, &[N2]));
    bench.tell(N1, Notice::Progress(step, Progress::CutOff(vec![N3])));
    assert!(bench.reply(call).is_none());
    bench.tell(N1, Notice::Progress(step, Progress::CutOff(vec![N3, N2])));
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(why))) if why.contains("n2")));
}

#[test]
fn a_step_towards_a_lost_machine_fails_as_soon_as_its_own_tracer_has_given_it_up() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    bench.quiet(N2, true);
    let (call, step) = bench.step(&stop, Motion::Follow(None));
    bench.tell(N1, waiting(step, &[N2]));
    assert!(bench.reply(call).is_none());
    let [(N1, Command::Disarm(_)), (N1, Command::Ask { id, .. })] = bench.sent()[..] else {
        panic!("not asked")
    };
    bench.tell(N1, Notice::Answer(id, Answer::Gone));
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
    assert_eq!(bench.engine.stops().len(), 1);
}

#[test]
fn a_pause_fails_with_its_tasks_machine_while_the_attach_still_waits() {
    let mut bench = Bench::new();
    let client = JOB.client().unwrap();
    bench.tell(client, Notice::Subscribe);
    let call = bench.ask(Request::Pause { task: JOB.0, timeout: None });
    let Some((_, Command::Describe { id, .. })) = bench.sent().pop() else {
        panic!("the owner is not asked")
    };
    let (adopted_as, parent, user, function, args, age, waits_for, session) = Default::default();
    let (task, job, attempt, at, state) = (JOB.0, JOB, 1, Some(N2), TaskState::Sent);
    let row = TaskRow {
        task,
        job,
        adopted_as,
        parent,
        user,
        function,
        args,
        labels: Default::default(),
        attempt,
        at,
        pid: None,
        state,
        age,
        waits_for,
        session,
    };
    let row = ObjectRow { pending: Some(row), made_on: None, value: None, failed: false };
    bench.tell(client, Notice::Object(id, Some(row)));
    bench.quiet(N2, true);
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
}

#[test]
fn two_steps_that_come_to_one_stale_pause_both_fail() {
    let mut bench = Bench::new();
    let [first, second] = [4, 5].map(|number| bench.stop_at(&[who(number, N1)]));
    let steps = [first, second].map(|stop| bench.step(&stop, Motion::Follow(None)));
    let stale = [who(1, N1), who(2, N2)];
    bench.tell(N1, crate::retries::failed(&stale[0], Fate::Raised));
    for (call, step) in steps {
        bench.tell(N2, paused(&stale, 1, Reason::Follow, Some(step)));
        assert!(matches!(bench.reply(call), Some(Err(Error::TaskFinished(_)))));
    }
}

#[test]
fn a_step_that_fails_for_a_lost_channel_names_both_its_ends() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    let (call, step) = bench.step(&stop, Motion::Follow(None));
    bench.tell(N2, Notice::LostTouch(N3));
    bench.pass(SECOND);
    bench.tell(N1, Notice::Progress(step, Progress::Waiting { on: vec![N2, N3], what: String::new() }));
    let Some(Err(Error::MachineLost(why))) = bench.reply(call) else { panic!("the step fails") };
    assert!(why.contains("n2") && why.contains("n3"), "{why}");
}

#[test]
fn a_follow_outlasts_a_connection_that_was_lost_long_before_it_was_needed() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    let (_, step) = bench.step(&stop, Motion::Follow(None));
    bench.tell(N2, Notice::LostTouch(N3));
    (0..20).for_each(|_| bench.pass(SECOND));
    bench.tell(N1, Notice::Progress(step, Progress::Waiting { on: vec![N2, N3], what: String::new() }));
    (0..5).for_each(|_| bench.pass(SECOND));
    assert_eq!(bench.engine.armed_steps().len(), 1);
}

#[test]
fn a_step_lands_on_a_pause_that_is_first_reported_for_a_step_that_has_ended() {
    let mut bench = Bench::new();
    let from = bench.stop_at(&[who(1, N1)]);
    let (call, step) = bench.step(&from, Motion::Into(Target::Only));
    let chain = [who(1, N1), who(2, N2)];
    let Notice::Paused(mut first) = paused(&chain, 1, Reason::Follow, Some(StepId(1))) else {
        unreachable!()
    };
    first.has_more = true;
    bench.tell(N2, Notice::Paused(first));
    bench.tell(N2, paused(&chain, 1, Reason::Into, Some(step)));
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Stop(_)))));
    assert!(!bench.sent().iter().any(|sent| matches!(sent, (N2, Command::Move { .. }))));
}
