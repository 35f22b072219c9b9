use hopstep_protocol::debug::*;
use hopstep_protocol::peer::Message;
use hopstep_protocol::{Identity, PeerId, Role};
use hopstep_session::limits::MAX_PAUSED;
use hopstep_session::{Error, EventKind, Reply, Request};

use crate::bench::*;

#[test]
fn an_edit_returns_once_every_subscriber_has_it_or_is_silent() {
    let mut bench = Bench::new();
    let call = bench.ask(Request::StopOnRaise(true));
    bench.acknowledge(&[N1, N2]);
    bench.tell(N3, Notice::Configured(0));
    assert!(bench.reply(call).is_none());
    bench.quiet(N3, true);
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Done))));
}

#[test]
fn the_stops_of_a_machine_that_recovers_are_announced_again() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N2)]);
    bench.quiet(N2, true);
    let call = bench.ask(Request::Resume(stop.key));
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));

    bench.quiet(N2, false);
    bench.acknowledge(&[N2]);
    assert!(matches!(bench.collect(), Some(Ok(Reply::Stop(again))) if again.key == stop.key));
    assert_eq!(bench.events(), [EventKind::MachineLost, EventKind::MachineBack]);
}

#[test]
fn an_evicted_machine_gets_no_word_to_move_and_shows_no_stop() {
    let mut bench = Bench::new();
    bench.engine.on_member(&member(N2, false));
    bench.tell(N2, Notice::Unsure(1));
    bench.tell(N2, paused(&[who(1, N2)], 1, Reason::Hardcoded, None));
    bench.tell(N3, Notice::Unsure(4));
    assert!(matches!(bench.sent()[..], [(N3, Command::Sure(4))]));
    assert!(bench.collect().is_none());
}

#[test]
fn past_the_limit_a_hit_runs_on_but_a_landing_stops() {
    let mut bench = Bench::new();
    for serial in 0..=MAX_PAUSED as u32 {
        bench.tell(N1, paused(&[who(1, N1)], serial, Reason::Hardcoded, None));
    }
    assert!(matches!(bench.sent()[..], [(N1, Command::Move { motion: Motion::Continue, .. })]));
    assert_eq!(bench.events(), [EventKind::PauseLimit]);

    let first = bench.engine.stops()[0].clone();
    let (call, step) = bench.step(&first, Motion::Into(Target::Only));
    bench.tell(N2, paused(&[who(2, N2)], 1, Reason::Into, Some(step)));
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Stop(_)))));
}

#[test]
fn an_attach_returns_when_every_hop_has_reported_in_any_order() {
    let mut bench = Bench::new();
    let client = JOB.client().unwrap();
    bench.tell(client, Notice::Subscribe);
    let call = bench.ask(Request::Attach(JOB));
    let [top, child, grandchild] = [1, 2, 3].map(|number| who(number, N1).task);
    bench.tell(client, Notice::Reserved(JOB));
    bench.tell(N2, Notice::Attached { job: JOB, task: Some(child), next: vec![(N3, grandchild)] });
    bench.tell(client, Notice::Attached { job: JOB, task: None, next: vec![(N1, top)] });
    bench.tell(N1, Notice::Attached { job: JOB, task: Some(top), next: vec![(N2, child)] });
    assert!(bench.reply(call).is_none());
    bench.tell(N3, Notice::Attached { job: JOB, task: Some(grandchild), next: Vec::new() });

    let sweeps = bench.sent().into_iter().filter_map(|(_, command)| match command {
        Command::Sweep { id, .. } => Some(id),
        _ => None,
    });
    let [id, _, _] = sweeps.collect::<Vec<_>>()[..] else { panic!("each node is asked once") };
    let task = who(4, N1).task;
    bench.tell(N1, Notice::Swept(id, Vec::new()));
    bench.tell(N2, Notice::Swept(id, vec![(JOB, Ok(vec![(N1, task)]))]));
    bench.tell(N3, Notice::Swept(id, Vec::new()));
    bench.tell(N1, Notice::Attached { job: JOB, task: Some(task), next: Vec::new() });
    assert!(bench.reply(call).is_none(), "the tracers have yet to answer");
    for peer in [client, N1, N2, N3] {
        bench.tell(peer, Notice::Configured(u64::MAX));
    }
    assert!(matches!(bench.reply(call), Some(Ok(Reply::Done))));
}

#[test]
fn an_attach_answers_within_five_seconds_however_many_of_its_waits_run_out() {
    let client = JOB.client().unwrap();
    for is_owner_heard in [true, false] {
        let mut bench = Bench::new();
        if is_owner_heard {
            bench.tell(client, Notice::Subscribe);
        }
        let call = bench.ask(Request::Attach(JOB));
        if is_owner_heard {
            bench.tell(client, Notice::Reserved(JOB));
            bench.tell(client, Notice::Attached { job: JOB, task: None, next: vec![(N1, who(1, N1).task)] });
        }
        (0..20).for_each(|_| bench.pass(SECOND / 4));
        assert_eq!(bench.reply(call).map(|reply| reply.is_ok()), Some(is_owner_heard));
    }
}

#[test]
fn a_freeze_of_the_session_does_not_use_up_an_attachs_time() {
    let (mut bench, client) = (Bench::new(), JOB.client().unwrap());
    bench.tell(client, Notice::Subscribe);
    let call = bench.ask(Request::Attach(JOB));
    bench.freeze(6 * SECOND);
    bench.tell(client, Notice::Reserved(JOB));
    bench.tell(client, Notice::Attached { job: JOB, task: None, next: Vec::new() });
    (0..8).for_each(|_| bench.pass(SECOND / 4));
    assert!(bench.reply(call).is_none(), "the nodes have yet to answer");
}

#[test]
fn an_attach_does_not_wait_for_a_hop_on_a_lost_machine() {
    let mut bench = Bench::new();
    let client = JOB.client().unwrap();
    bench.tell(client, Notice::Subscribe);
    bench.ask(Request::Attach(JOB));
    bench.tell(client, Notice::Reserved(JOB));
    bench.tell(client, Notice::Attached { job: JOB, task: None, next: vec![(N1, who(1, N1).task)] });
    let is_sweep = |(_, command): &(_, Command)| matches!(command, Command::Sweep { .. });
    assert!(!bench.sent().iter().any(is_sweep));
    bench.engine.on_member(&member(N1, false));
    bench.collect();
    assert!(bench.sent().iter().any(is_sweep));
}

#[test]
fn a_cluster_that_does_not_answer_is_not_listed_as_idle() {
    let mut bench = Bench::new();
    bench.tell(JOB.client().unwrap(), Notice::Subscribe);
    let calls = [bench.ask(Request::Jobs), bench.ask(Request::Tasks(JOB))];
    bench.pass(4 * SECOND);
    assert!(calls.into_iter().all(|call| matches!(bench.reply(call), Some(Err(Error::MachineLost(_))))));
}

#[test]
fn only_an_operator_can_release_the_session() {
    for (role, ends) in [(Role::Oncall, 0), (Role::Operator, 3)] {
        let mut bench = Bench::new();
        let release = Message::Debug(Box::new(Debug::Admin(Admin::Release)));
        bench.engine.on_message(PeerId::guest(8), Some(&Identity { user: "eve".into(), role }), release);
        assert_eq!(bench.sent().iter().filter(|(_, command)| matches!(command, Command::End)).count(), ends);
    }
}

#[test]
fn a_node_that_subscribes_during_the_detach_is_told_of_the_end() {
    let mut bench = Bench::new();
    bench.engine.detach();
    bench.sent();
    bench.tell(PeerId(4), Notice::Subscribe);
    bench.tell(N2, Notice::Unsure(1));
    assert!(matches!(bench.sent()[..], [(PeerId(4), Command::End), (N2, Command::Sure(1))]));
}

#[test]
fn a_session_that_ended_a_second_ago_gives_no_word_to_move() {
    let mut bench = Bench::new();
    bench.engine.detach();
    bench.pass(SECOND);
    bench.sent();
    bench.tell(N2, Notice::Unsure(1));
    assert!(bench.sent().is_empty());
}

#[test]
fn a_resting_node_gets_no_edits_until_it_subscribes_again() {
    let mut bench = Bench::new();
    bench.tell(N2, Notice::Resting);
    assert!(matches!(bench.sent()[..], [(N2, Command::Rest)]));
    let edit = bench.ask(Request::StopOnRaise(true));
    bench.acknowledge(&[N1, N3]);
    assert!(matches!(bench.reply(edit), Some(Ok(Reply::Done))));
    assert!(bench.sent().iter().all(|(peer, _)| *peer != N2));

    bench.tell(N2, Notice::Subscribe);
    assert!(matches!(&bench.sent()[..], [(N2, Command::Configure(config))] if config.version > 0));
    bench.ask(Request::StopOnRaise(false));
    assert_eq!(bench.sent().len(), 3);
}

#[test]
fn a_stop_that_is_heard_of_after_its_machine_fell_silent_is_reported_lost() {
    let mut bench = Bench::new();
    let _watched = bench.stop_at(&[who(1, N2)]);
    bench.quiet(N2, true);
    bench.tell(N2, paused(&[who(2, N2)], 1, Reason::Hardcoded, None));
    assert!(bench.engine.stops().is_empty());
    assert_eq!(bench.events(), [EventKind::MachineLost, EventKind::MachineLost]);
}

#[test]
fn a_resume_that_arrives_after_its_machine_was_reported_lost_is_reported_too() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N2)]);
    let call = bench.ask(Request::Resume(stop.key));
    bench.pass(SECOND);
    bench.quiet(N2, true);
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
    bench.quiet(N2, false);
    bench.acknowledge(&[N2]);
    bench.tell(N2, Notice::Resumed(StopId { ticket: who(1, N2).at.ticket, serial: 1 }));
    assert_eq!(bench.events(), [EventKind::MachineLost, EventKind::MachineBack]);
}

#[test]
fn an_attempt_that_pauses_after_it_was_given_up_for_lost_is_ended_and_not_resumed() {
    let mut bench = Bench::new();
    let Who { task, .. } = who(1, N2);
    let why = String::new();
    bench.tell(
        N1,
        Notice::Retrying { passive: false, task, failed: 1, on: Some(N2), fate: Fate::CutOff, why },
    );
    bench.sent();
    bench.tell(N2, paused(&[who(1, N2)], 1, Reason::Hardcoded, None));
    assert!(matches!(bench.sent()[..], [(N2, Command::Discard(_))]));
}

#[test]
fn a_question_that_outlasts_the_debuggers_own_freeze_is_not_blamed_on_the_worker() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1)]);
    let what = hopstep_session::Inspection::Locals;
    let asked = bench.ask(Request::Inspect { stop: stop.key, frame: 0, what });
    bench.freeze(18 * SECOND);
    assert!(bench.reply(asked).is_none());
    bench.engine.on_peer_lost(N1);
    assert!(bench.sent().iter().any(|(_, command)| matches!(command, Command::End)));
}

#[test]
fn a_task_in_a_long_step_is_watched_as_an_orphan() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N1), who(2, N2)]);
    bench.step(&stop, Motion::Next);
    bench.tell(N2, Notice::Resumed(StopId { ticket: who(2, N2).at.ticket, serial: 1 }));
    bench.pass(600 * SECOND);
    let (Who { task, .. }, why) = (who(1, N1), String::new());
    bench.tell(N3, Notice::Retrying { passive: false, task, failed: 1, on: Some(N1), fate: Fate::Lost, why });
    assert!(bench.sent().iter().any(|sent| matches!(sent, (N2, Command::Launch(_)))));
}

#[test]
fn an_attach_fails_unless_the_jobs_owner_reports() {
    let mut bench = Bench::new();
    bench.tell(JOB.client().unwrap(), Notice::Subscribe);
    let call = bench.ask(Request::Attach(JOB));
    bench.tell(N1, Notice::Attached { job: JOB, task: Some(JOB.0), next: Vec::new() });
    bench.pass(4 * SECOND);
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
}

#[test]
fn an_attach_that_has_raised_is_not_confirmed() {
    let mut bench = Bench::new();
    let client = JOB.client().unwrap();
    bench.tell(client, Notice::Subscribe);
    let call = bench.ask(Request::Attach(JOB));
    bench.quiet(client, true);
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
    bench.sent();
    bench.tell(client, Notice::Reserved(JOB));
    assert!(matches!(bench.sent()[..], [(_, Command::Confirm { is_wanted: false, .. })]));
}

#[test]
fn a_shortcut_is_asked_for_when_a_node_subscribes_and_again_when_it_has_a_stop() {
    let mut bench = Bench::new();
    assert_eq!(std::mem::take(&mut bench.shortcuts), [N1, N2, N3]);
    bench.stop_at(&[who(1, N2)]);
    bench.pass(SECOND);
    assert_eq!(bench.shortcuts, [N2]);
    bench.engine.on_gateway(N3);
    bench.settle();
    assert_eq!(bench.shortcuts, [N2, N2]);
}

#[test]
fn an_attach_that_its_owner_has_not_confirmed_says_so() {
    for is_confirmed in [false, true] {
        let (mut bench, client) = (Bench::new(), JOB.client().unwrap());
        bench.tell(client, Notice::Subscribe);
        let call = bench.ask(Request::Attach(JOB));
        bench.tell(client, Notice::Reserved(JOB));
        if is_confirmed {
            bench.tell(client, Notice::Attached { job: JOB, task: None, next: Vec::new() });
        }
        (0..6).for_each(|_| bench.pass(SECOND));
        assert!(matches!(bench.reply(call), Some(Ok(_))));
        assert_eq!(bench.events().contains(&EventKind::BreakpointsDropped), !is_confirmed);
    }
}
