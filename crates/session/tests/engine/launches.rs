//! The table of orphans, with a paused grandchild whose top-level task is retried.

use hopstep_protocol::debug::*;
use hopstep_protocol::timing::ASSURANCE;
use hopstep_protocol::{TaskId, Ticket};
use hopstep_session::EventKind;

use crate::bench::*;
use crate::retries::{failed, family};

fn tell(bench: &mut Bench, who: &Who, notice: LaunchNotice) {
    bench.tell(who.at.peer, Notice::Launch(Box::new(notice)));
}

fn key(arguments: &[u32]) -> CallKey {
    CallKey { digest: [arguments.iter().sum::<u32>() as u8; 32], ..CallKey::default() }
}

fn send_key(bench: &mut Bench, orphan: &Who, key: CallKey) {
    tell(
        bench,
        orphan,
        LaunchNotice::OrphanKey { ticket: orphan.at.ticket, version: 1, key, is_running: true },
    );
}

/// The parent's key is empty.
fn orphaned(arguments: &[u32], fingerprint: Fingerprint) -> (Bench, [Who; 3]) {
    let (mut bench, mut chain) = (Bench::new(), family());
    chain[2].fingerprint = fingerprint;
    bench.stop_at(&chain);
    bench.tell(N2, failed(&chain[0], Fate::Ended));
    send_key(&mut bench, &chain[1], key(&[]));
    send_key(&mut bench, &chain[2], key(arguments));
    bench.sent();
    (bench, chain)
}

fn at_turn(turn: u32) -> Fingerprint {
    Fingerprint { turn, digest: turn.into(), ..Fingerprint::default() }
}

/// The retry's launch of the last of `old`, owned by N1.
fn ask(bench: &mut Bench, old: &[Who], fingerprint: Fingerprint, key: CallKey) -> TaskId {
    let mut chain = old.to_vec();
    for who in &mut chain {
        who.at = AttemptAt { peer: N1, ticket: Ticket(who.at.ticket.0 + 100) };
        if who.depth == 0 { who.attempt += 1 } else { who.task.origin += u64::from(fingerprint.turn) }
    }
    chain.last_mut().unwrap().fingerprint = fingerprint;
    let own = chain.last().unwrap().clone();
    tell(bench, &own, LaunchNotice::Asks(Question { job: JOB, chain, submitters: Default::default() }));
    tell(bench, &own, LaunchNotice::LaunchKey(own.task, key));
    own.task
}

/// The launches that have been answered since the last call, and the attempt that each is to adopt.
fn cleared(bench: &mut Bench) -> Vec<(TaskId, Option<AttemptAt>)> {
    let answers = bench.sent().into_iter().filter_map(|(_, command)| match command {
        Command::Launch(command) => match *command {
            LaunchCommand::Clear(task, Clearance::Run { .. }) => Some((task, None)),
            LaunchCommand::Clear(task, Clearance::Adopt { at, .. }) => Some((task, Some(at))),
            _ => None,
        },
        _ => None,
    });
    answers.collect()
}

#[test]
fn a_wide_retry_looks_closely_only_at_the_stops_that_it_may_repeat() {
    let (mut bench, parent, (stops, launches)) = (Bench::new(), who(1, N1), (50u32, 500u32));
    let child = |turn: u32| {
        let mut child = Who { fingerprint: at_turn(turn), ..who(2, N2) };
        (child.at.ticket, child.task.serial) = (Ticket((1000 * turn).into()), (1000 * turn).into());
        [parent.clone(), child]
    };
    tell(&mut bench, &parent, LaunchNotice::Launched(parent.at.ticket, (1..=launches.into()).collect()));
    (1..=stops).for_each(|turn| _ = bench.stop_at(&child(turn)));
    bench.tell(N2, failed(&parent, Fate::Ended));
    (1..=stops).for_each(|turn| send_key(&mut bench, &child(turn)[1], key(&[turn])));
    (stops + 1..=launches)
        .chain(1..=stops)
        .for_each(|turn| _ = ask(&mut bench, &child(turn), at_turn(turn), key(&[turn])));
    let answers = cleared(&mut bench);
    let adopted = answers.iter().filter_map(|(_, at)| *at);
    assert!(adopted.eq((1..=stops).map(|turn| child(turn)[1].at)) && answers.len() == launches as usize);
    assert!(bench.engine.launches_compared() < u64::from(2 * launches));
}

#[test]
fn of_two_equal_calls_one_adopts_and_the_other_runs_once_that_is_certain() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    let [first, second] = [1, 2].map(|turn| ask(&mut bench, &chain, at_turn(turn), key(&[1])));
    assert_eq!(cleared(&mut bench), [(first, Some(chain[2].at))]);
    tell(&mut bench, &chain[2], LaunchNotice::Adopted(chain[2].at.ticket));
    assert_eq!(cleared(&mut bench), [(second, None)]);
    assert!(bench.events().contains(&EventKind::Adopted));
}

#[test]
fn a_parent_is_not_adopted_after_its_child_has_been() {
    let (mut bench, chain) = orphaned(&[], at_turn(1));
    ask(&mut bench, &chain, at_turn(1), key(&[]));
    let parent = ask(&mut bench, &chain[..2], at_turn(2), key(&[]));
    assert_eq!(cleared(&mut bench).len(), 1);
    tell(&mut bench, &chain[2], LaunchNotice::Adopted(chain[2].at.ticket));
    assert_eq!(cleared(&mut bench), [(parent, None)]);
}

#[test]
fn an_orphan_goes_to_another_launch_if_the_first_is_withdrawn() {
    let (mut bench, chain) = orphaned(&[], at_turn(1));
    let [first, second] = [1, 2].map(|turn| ask(&mut bench, &chain, at_turn(turn), key(&[])));
    cleared(&mut bench);
    tell(&mut bench, &chain[0], LaunchNotice::Withdrawn(first));
    assert_eq!(cleared(&mut bench), []);
    send_key(&mut bench, &chain[2], key(&[]));
    assert_eq!(cleared(&mut bench), [(second, Some(chain[2].at))]);
}

#[test]
fn a_twin_waits_for_the_pause_and_then_for_five_seconds_at_most() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    let twin = ask(&mut bench, &chain, at_turn(1), key(&[2]));
    bench.pass(3600 * SECOND);
    assert_eq!(bench.events().last(), Some(&EventKind::Relaunched));
    bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
    bench.pass(4 * SECOND);
    assert_eq!(cleared(&mut bench), []);
    bench.pass(SECOND);
    assert_eq!(cleared(&mut bench), [(twin, None)]);
}

#[test]
fn an_unknown_sibling_waits_until_the_orphan_is_adopted() {
    let (mut bench, chain) = orphaned(&[1, 10], at_turn(1));
    let sibling = ask(&mut bench, &chain, at_turn(1), key(&[2, 20]));
    let closer = ask(&mut bench, &chain, at_turn(2), key(&[1, 30]));
    assert_eq!(cleared(&mut bench), []);
    let equal = ask(&mut bench, &chain, at_turn(3), key(&[1, 10]));
    assert_eq!(cleared(&mut bench), [(equal, Some(chain[2].at))]);
    tell(&mut bench, &chain[2], LaunchNotice::Adopted(chain[2].at.ticket));
    assert_eq!(cleared(&mut bench), [(sibling, None), (closer, None)]);
}

#[test]
fn an_earlier_launch_runs_only_if_it_repeats_a_known_sibling() {
    for (carried, sent, runs) in [(1, 3, true), (3, 1, true), (3, 4, false)] {
        let fingerprint = Fingerprint { earlier: [carried].into(), ..at_turn(5) };
        let (mut bench, chain) = orphaned(&[1, 10], fingerprint);
        tell(&mut bench, &chain[1], LaunchNotice::Launched(chain[1].at.ticket, vec![sent]));
        ask(&mut bench, &chain, at_turn(1), key(&[2, 10]));
        assert_eq!(cleared(&mut bench).len(), usize::from(runs), "{carried}, {sent}");
    }
}

fn is_shown(bench: &mut Bench, chain: &[Who]) -> bool {
    bench.tell(chain[chain.len() - 1].at.peer, paused(chain, 7, Reason::Hardcoded, None));
    bench.acknowledge(&[N1, N2, N3]);
    bench.collect().is_some()
}

#[test]
fn nothing_stops_below_an_orphan_whose_twin_was_let_run_out_of_turn() {
    for has_twin in [false, true] {
        let (mut bench, chain) = orphaned(&[], at_turn(1));
        if has_twin {
            ask(&mut bench, &chain[..2], at_turn(2), key(&[2]));
            assert_eq!(cleared(&mut bench).len(), 1);
        }
        let sibling = Who { depth: 2, ..who(4, N1) };
        assert_eq!(is_shown(&mut bench, &[chain[0].clone(), chain[1].clone(), sibling]), !has_twin);
    }
}

#[test]
fn a_parentless_task_stops_unless_another_retry_has_launched_its_function() {
    let retry = Some(AttemptAt { peer: N2, ticket: Ticket(5) });
    for (function, own_retry, is_parentless, stops) in [
        ("task3", None, true, false),
        ("other", None, true, true),
        ("task3", retry, true, true),
        ("task3", None, false, true),
    ] {
        let (mut bench, [top, _, mut own]) = (Bench::new(), family());
        (own.retry_above, own.fingerprint.is_parentless) = (own_retry, is_parentless);
        let rival = Rival {
            job: JOB,
            depth: 2,
            function: function.into(),
            callers: 0,
            retry_above: retry,
            retries: Vec::new(),
            retry: None,
        };
        tell(&mut bench, &top, LaunchNotice::Found(rival));
        assert_eq!(is_shown(&mut bench, &[top, own]), stops, "{function}, {own_retry:?}, {is_parentless}");
    }
}

#[test]
fn a_parentless_task_does_not_stop_if_another_session_may_have_its_retry() {
    for (is_retried, is_shared) in [(true, true), (true, false), (false, true)] {
        let (mut bench, [top, _, mut own]) = (Bench::new(), family());
        own.fingerprint.is_parentless = true;
        if is_retried {
            let function = top.function.clone();
            let retry = Rival {
                job: JOB,
                depth: 0,
                function,
                callers: 0,
                retry_above: None,
                retries: Vec::new(),
                retry: None,
            };
            tell(&mut bench, &top, LaunchNotice::Found(retry));
        }
        if is_shared {
            let taken = Refusal::Taken { session: hopstep_protocol::PeerId::guest(6), user: "bo".into() };
            bench.tell(N2, Notice::Swept(1, vec![(JOB, Err(taken))]));
        }
        assert_eq!(is_shown(&mut bench, &[top, own]), !(is_retried && is_shared));
    }
}

#[test]
fn a_task_that_another_session_saw_adopted_fails_by_its_adopters_name() {
    let (mut bench, chain) = (Bench::new(), family());
    let adopter = Who { task: who(8, N1).task, ..chain[1].clone() };
    tell(
        &mut bench,
        &chain[1],
        LaunchNotice::KnownAs(chain[1].at.ticket, vec![chain[0].clone(), adopter.clone()]),
    );
    bench.tell(N1, failed(&adopter, Fate::Raised));
    assert!(!is_shown(&mut bench, &chain));
}

#[test]
fn a_resumed_task_is_not_adopted_while_its_twin_is_paused() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
    bench.pass(6 * SECOND);
    let mut second = family();
    (second[0].attempt, second[0].at.ticket) = (2, Ticket(201));
    [1, 2].into_iter().for_each(|depth| second[depth].at.ticket.0 += 100);
    [1, 2].into_iter().for_each(|depth| second[depth].task.origin += 1);
    ask(&mut bench, &chain, at_turn(1), key(&[2]));
    assert_eq!(cleared(&mut bench).len(), 1);
    assert!(is_shown(&mut bench, &second));

    bench.tell(N2, failed(&second[0], Fate::Ended));
    send_key(&mut bench, &chain[2], key(&[1]));
    send_key(&mut bench, &second[2], key(&[2]));
    ask(&mut bench, &second, at_turn(1), key(&[1]));
    assert_eq!(cleared(&mut bench), []);
}

#[test]
fn a_task_that_has_resumed_is_an_orphan_for_a_minute() {
    for (seconds, is_watched) in [(59, true), (61, false)] {
        let (mut bench, chain) = (Bench::new(), family());
        bench.stop_at(&chain);
        bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
        bench.pass(seconds * SECOND);
        bench.tell(N1, failed(&chain[1], Fate::Ended));
        assert_eq!(bench.sent().iter().any(|sent| matches!(sent, (N3, Command::Launch(_)))), is_watched);
    }
}

#[test]
fn a_new_stop_in_replaced_work_is_shown_only_below_an_orphan() {
    for is_over in [false, true] {
        let (mut bench, chain) = orphaned(&[], at_turn(1));
        if is_over {
            tell(&mut bench, &chain[1], LaunchNotice::Over(chain[1].at.ticket));
        }
        let sibling = Who { depth: 2, ..who(4, N1) };
        bench.tell(N1, paused(&[chain[0].clone(), chain[1].clone(), sibling], 1, Reason::Hardcoded, None));
        let is_ended = bench.sent().iter().any(|sent| matches!(sent, (N1, Command::Discard(_))));
        assert_eq!((is_ended, bench.collect().is_some()), (is_over, !is_over));
    }
}

#[test]
fn a_stop_that_a_raising_parent_has_left_running_is_passed_aloud() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.tell(N1, failed(&chain[1], Fate::Raised));
    bench.tell(N3, paused(&chain, 1, Reason::Hardcoded, None));
    assert!(bench.sent().iter().any(|sent| matches!(sent, (N3, Command::Move { .. }))));
    assert_eq!(bench.events().last(), Some(&EventKind::BreakpointsDropped));
}

#[test]
fn a_twin_runs_after_the_orphans_step_has_failed() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    let twin = ask(&mut bench, &chain, at_turn(1), key(&[2]));
    let stop = bench.engine.stops()[0].clone();
    let (_, step) = bench.step(&stop, Motion::Next);
    bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
    bench.pass(SECOND);
    bench.tell(N3, Notice::Progress(step, Progress::Failed(StepError::TaskFinished, String::new())));
    bench.pass(5 * SECOND);
    assert_eq!(cleared(&mut bench), [(twin, None)]);
}

#[test]
fn a_twin_waits_through_a_step_and_not_after_it_has_failed() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    let twin = ask(&mut bench, &chain, at_turn(1), key(&[2]));
    let stop = bench.engine.stops()[0].clone();
    let (_, step) = bench.step(&stop, Motion::Next);
    bench.tell(N3, Notice::Resumed(stop.id()));
    bench.pass(60 * SECOND);
    assert_eq!(cleared(&mut bench), []);
    bench.tell(N3, Notice::Progress(step, Progress::Failed(StepError::TaskFinished, String::new())));
    bench.pass(5 * SECOND);
    assert_eq!(cleared(&mut bench), [(twin, None)]);
}

#[test]
fn a_launch_waits_while_an_evicted_node_can_move_its_twin_on_the_sessions_word() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    let twin = ask(&mut bench, &chain, at_turn(1), key(&[2]));
    bench.tell(N3, Notice::Unsure(1));
    bench.engine.on_member(&member(N3, false));
    bench.settle();
    bench.pass(ASSURANCE / 2);
    assert_eq!(cleared(&mut bench), []);
    bench.pass(ASSURANCE);
    assert_eq!(cleared(&mut bench), [(twin, None)]);
}

#[test]
fn a_parentless_task_does_not_stop_while_a_silent_node_hides_part_of_its_job() {
    for (then, stops) in [("stays silent", false), ("reports", true), ("is evicted", true)] {
        let (mut bench, [top, _, mut own]) = (Bench::new(), family());
        let client = JOB.client().unwrap();
        own.fingerprint.is_parentless = true;
        bench.tell(client, Notice::Subscribe);
        bench.ask(hopstep_session::Request::Attach(JOB));
        bench.tell(client, Notice::Reserved(JOB));
        bench.tell(client, Notice::Attached { job: JOB, task: None, next: vec![(N2, top.task)] });
        bench.quiet(N2, true);
        bench.pass(2 * SECOND);
        bench.answer_sweeps();
        match then {
            "reports" => {
                bench.tell(N2, Notice::Attached { job: JOB, task: Some(top.task), next: Vec::new() })
            }
            "is evicted" => bench.engine.on_member(&member(N2, false)),
            _ => {}
        }
        assert_eq!(is_shown(&mut bench, &[own]), stops, "{then}");
    }
}

#[test]
fn a_leftovers_retry_of_a_task_that_has_been_adopted_never_runs() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    bench.tell(N2, failed(&chain[0], Fate::Raised));
    [&chain[1], &chain[2]].into_iter().for_each(|orphan| send_key(&mut bench, orphan, key(&[])));
    let adopter = ask(&mut bench, &chain[..2], at_turn(1), key(&[]));
    assert_eq!(cleared(&mut bench), [(adopter, Some(chain[1].at))]);
    tell(&mut bench, &chain[1], LaunchNotice::Adopted(chain[1].at.ticket));

    let retry = Who { attempt: 2, at: AttemptAt { peer: N1, ticket: Ticket::NONE }, ..chain[1].clone() };
    let question =
        Question { job: JOB, chain: vec![chain[0].clone(), retry.clone()], submitters: Default::default() };
    tell(&mut bench, &retry, LaunchNotice::Asks(question));
    bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
    bench.pass(6 * SECOND);
    let is_abandoned = |(_, command): &(_, Command)| matches!(command, Command::Launch(it) if matches!(**it, LaunchCommand::Clear(_, Clearance::Abandon)));
    assert!(bench.sent().iter().any(is_abandoned));
}

#[test]
fn a_parentless_retry_launches_no_copy_of_a_task_that_was_adopted_before_the_attach() {
    let (mut bench, mut chain) = (Bench::new(), family());
    chain[0].attempt = 2;
    bench.stop_at(&chain);
    let parent = Who { task: who(7, N1).task, at: who(7, N1).at, attempt: 2, ..chain[1].clone() };
    let (task, at) = (who(8, N1).task, who(8, N1).at);
    let copy = Who { task, at, retry_above: Some(parent.at), ..chain[2].clone() };
    let question = Question { job: JOB, chain: vec![parent, copy.clone()], submitters: Default::default() };
    tell(&mut bench, &copy, LaunchNotice::Asks(question));
    assert_eq!(cleared(&mut bench), []);
    bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
    bench.pass(6 * SECOND);
    assert_eq!(cleared(&mut bench), [(task, None)]);
}

#[test]
fn a_closer_launch_whose_parent_has_raised_lets_no_twin_run() {
    let (mut bench, chain) = orphaned(&[1, 10], at_turn(1));
    ask(&mut bench, &chain, at_turn(1), key(&[1, 30]));
    let mut parent = chain[1].clone();
    parent.task.origin += 1;
    bench.tell(N1, failed(&parent, Fate::Raised));
    ask(&mut bench, &chain, at_turn(2), key(&[2, 20]));
    assert_eq!(cleared(&mut bench), []);
}

#[test]
fn a_parentless_task_does_not_stop_after_an_attach_that_another_session_made_fail() {
    let (mut bench, [top, _, mut own]) = (Bench::new(), family());
    let client = JOB.client().unwrap();
    bench.tell(client, Notice::Subscribe);
    let call = bench.ask(hopstep_session::Request::Attach(JOB));
    bench.tell(client, Notice::AttachRefused(JOB, Refusal::Finished));
    let taken = Refusal::Taken { session: hopstep_protocol::PeerId::guest(6), user: "bo".into() };
    for (node, command) in bench.sent() {
        if let Command::Sweep { id, .. } = command {
            let findings = (node == N2).then(|| (JOB, Err(taken.clone())));
            bench.tell(node, Notice::Swept(id, findings.into_iter().collect()));
        }
    }
    bench.acknowledge(&[N1, N2, N3, client]);
    assert!(matches!(bench.reply(call), Some(Err(hopstep_session::Error::Taken(_)))));
    own.fingerprint.is_parentless = true;
    assert!(!is_shown(&mut bench, &[top, own]));
}

#[test]
fn a_parentless_task_does_not_stop_while_the_top_of_its_job_runs_on_unmarked() {
    for (finding, stops) in [(Err(Refusal::Ownerless), false), (Ok(Vec::new()), true)] {
        let (mut bench, client) = (Bench::new(), JOB.client().unwrap());
        bench.tell(client, Notice::Subscribe);
        let call = bench.ask(hopstep_session::Request::Attach(JOB));
        bench.tell(client, Notice::AttachRefused(JOB, Refusal::Finished));
        for (node, command) in bench.sent() {
            if let Command::Sweep { id, .. } = command {
                let finding = if node == N2 { finding.clone() } else { Ok(Vec::new()) };
                bench.tell(node, Notice::Swept(id, vec![(JOB, finding)]));
            }
        }
        bench.acknowledge(&[N1, N2, N3, client]);
        assert_eq!(bench.reply(call).map(|it| it.is_ok()), Some(stops));
        assert_eq!(is_shown(&mut bench, &[who(3, N3)]), stops);
        assert_eq!(bench.events().contains(&EventKind::BreakpointsDropped), !stops);
    }
}

#[test]
fn a_parentless_task_does_not_stop_while_a_node_has_not_answered_the_sweep() {
    for (answering, stops) in [(&[N1, N3][..], false), (&[N1, N2, N3], true)] {
        let (mut bench, client) = (Bench::new(), JOB.client().unwrap());
        bench.tell(client, Notice::Subscribe);
        bench.ask(hopstep_session::Request::Attach(JOB));
        bench.tell(client, Notice::AttachRefused(JOB, Refusal::Finished));
        for (node, command) in bench.sent().into_iter().filter(|(node, _)| answering.contains(node)) {
            if let Command::Sweep { id, .. } = command {
                bench.tell(node, Notice::Swept(id, vec![(JOB, Ok(Vec::new()))]));
            }
        }
        bench.tell(N3, paused(&[who(3, N3)], 1, Reason::Hardcoded, None));
        (0..6).for_each(|_| bench.pass(SECOND));
        assert_eq!(bench.collect().is_some(), stops);
        assert_eq!(bench.events().contains(&EventKind::BreakpointsDropped), !stops);
    }
}

#[test]
fn a_task_does_not_stop_beside_its_copy_below_a_retry_that_did_not_ask() {
    for (attempt, stops) in [(1, false), (2, true)] {
        let (mut bench, [_, mut parent, mut own]) = (Bench::new(), family());
        (parent.attempt, own.retry_above) = (attempt, (attempt > 1).then(|| who(5, N2).at));
        for (who, retry_above, retry) in
            [(&parent, None, Some((parent.task, 2))), (&own, Some(who(5, N2).at), None)]
        {
            let (depth, function, retries) = (who.depth, who.function.clone(), Vec::new());
            let rival = Rival { job: JOB, depth, function, callers: 0, retry_above, retries, retry };
            tell(&mut bench, who, LaunchNotice::Found(rival));
        }
        assert_eq!(is_shown(&mut bench, &[parent, own]), stops);
    }
}

#[test]
fn the_parent_that_adopted_a_paused_task_is_adopted_in_its_turn() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    ask(&mut bench, &chain, at_turn(1), key(&[1]));
    tell(&mut bench, &chain[2], LaunchNotice::Adopted(chain[2].at.ticket));
    let [mut top, mut parent, _] = chain;
    (top.attempt, top.at) = (2, AttemptAt { peer: N1, ticket: Ticket(201) });
    (parent.task.origin, parent.at) = (parent.task.origin + 1, AttemptAt { peer: N1, ticket: Ticket(202) });
    bench.tell(N2, failed(&top, Fate::Ended));
    send_key(&mut bench, &parent, key(&[2]));
    cleared(&mut bench);
    let third = ask(&mut bench, &[top, parent.clone()], at_turn(1), key(&[2]));
    assert_eq!(cleared(&mut bench), [(third, Some(parent.at))]);
}

#[test]
fn late_word_of_an_adoption_does_not_start_the_timers_of_the_adopters_retry() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    tell(&mut bench, &chain[0], LaunchNotice::Over(chain[0].at.ticket));
    ask(&mut bench, &chain[..1], at_turn(1), key(&[]));
    ask(&mut bench, &chain, at_turn(1), key(&[1]));
    let second = Who { attempt: 2, ..chain[0].clone() };
    bench.tell(N2, failed(&second, Fate::Ended));
    ask(&mut bench, &[second], at_turn(1), key(&[]));
    tell(&mut bench, &chain[2], LaunchNotice::Adopted(chain[2].at.ticket));
    let replaying = bench.sent().into_iter().rev().find_map(|(_, command)| match command {
        Command::Configure(config) => Some(config.replaying.contains(&chain[0].task)),
        _ => None,
    });
    assert_eq!(replaying, Some(true));
}

fn last_above_stops(bench: &mut Bench) -> Option<Vec<AttemptAt>> {
    bench.sent().into_iter().rev().find_map(|(_, command)| match command {
        Command::Configure(config) => Some(config.above_stops.into_iter().collect()),
        _ => None,
    })
}

#[test]
fn a_stop_below_an_adopted_task_holds_the_adopters_ancestors_until_it_resumes() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    ask(&mut bench, &chain[..2], at_turn(1), key(&[]));
    tell(&mut bench, &chain[1], LaunchNotice::Adopted(chain[1].at.ticket));
    assert_eq!(
        last_above_stops(&mut bench),
        Some(vec![AttemptAt { peer: N1, ticket: Ticket(201) }, chain[1].at])
    );
    bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
    assert_eq!(last_above_stops(&mut bench), Some(Vec::new()));
}

#[test]
fn a_stop_holds_the_ancestors_above_its_lost_parent_while_the_retry_is_on_its_way() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    bench.tell(N1, failed(&chain[1], Fate::Lost));
    let retry = Who { attempt: 2, at: AttemptAt { peer: N1, ticket: Ticket::NONE }, ..chain[1].clone() };
    let question =
        Question { job: JOB, chain: vec![chain[0].clone(), retry], submitters: Default::default() };
    tell(&mut bench, &chain[0], LaunchNotice::Asks(question));
    assert_eq!(last_above_stops(&mut bench), Some(vec![chain[0].at]));
}

#[test]
fn a_task_is_not_adopted_while_its_twin_is_above_a_stop() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    let mut second = family();
    second.iter_mut().for_each(|who| who.at.ticket.0 += 100);
    second[0].attempt = 2;
    [1, 2].into_iter().for_each(|depth| second[depth].task.origin += 1);
    second[2].function = "other".into();
    ask(&mut bench, &chain[..2], at_turn(1), key(&[2]));
    assert_eq!(cleared(&mut bench).len(), 1);
    assert!(is_shown(&mut bench, &second));

    bench.tell(N2, failed(&second[0], Fate::Ended));
    send_key(&mut bench, &chain[1], key(&[]));
    send_key(&mut bench, &second[1], key(&[2]));
    let third = ask(&mut bench, &second[..2], at_turn(1), key(&[]));
    assert_eq!(cleared(&mut bench), [(third, None)]);
}

/// Nothing tells this launch from the paused task's parent with a new time among its arguments.
#[test]
#[should_panic(expected = "open bug")]
fn another_call_at_the_turn_of_a_stops_parent_keeps_its_timers() {
    let (mut bench, chain) = orphaned(&[1], at_turn(1));
    let other = ask(&mut bench, &chain[..2], Fingerprint { digest: 99, ..at_turn(1) }, key(&[2]));
    let stops_it =
        |it: &Command| matches!(it, Command::Configure(config) if config.replaying.contains(&other));
    assert!(!bench.sent().iter().any(|(_, it)| stops_it(it)), "open bug: its timers are stopped");
}

#[test]
fn an_adopter_whose_retry_ran_before_word_of_the_adoption_does_not_stop() {
    for is_retried in [false, true] {
        let (mut bench, chain) = orphaned(&[1], at_turn(1));
        tell(&mut bench, &chain[0], LaunchNotice::Over(chain[0].at.ticket));
        ask(&mut bench, &chain, at_turn(1), key(&[1]));
        let second =
            [Who { attempt: 2, at: AttemptAt { peer: N1, ticket: Ticket(201) }, ..chain[0].clone() }];
        bench.tell(N2, failed(&second[0], Fate::CutOff));
        if is_retried {
            ask(&mut bench, &second, at_turn(1), key(&[]));
        }
        tell(&mut bench, &chain[2], LaunchNotice::Adopted(chain[2].at.ticket));
        assert_eq!(is_shown(&mut bench, &second), !is_retried);
    }
}

/// The launch of the last of the chain, as it stands.
fn ask_as(bench: &mut Bench, chain: &[Who], key: CallKey) -> TaskId {
    let own = chain.last().unwrap();
    let question = Question { job: JOB, chain: chain.to_vec(), submitters: Default::default() };
    tell(bench, own, LaunchNotice::Asks(question));
    tell(bench, own, LaunchNotice::LaunchKey(own.task, key));
    own.task
}

/// Another task for the same call.
fn again(who: &Who, offset: u64) -> Who {
    let at = AttemptAt { peer: N1, ticket: Ticket(who.at.ticket.0 + offset) };
    Who { at, task: TaskId { origin: offset, ..who.task }, ..who.clone() }
}

#[test]
fn an_adopter_whose_twin_ran_before_word_of_the_adoption_does_not_stop() {
    for has_twin in [false, true] {
        let (mut bench, chain) = orphaned(&[1], at_turn(1));
        [0, 1]
            .into_iter()
            .for_each(|it| tell(&mut bench, &chain[it], LaunchNotice::Over(chain[it].at.ticket)));
        let top = Who { task: chain[0].task, attempt: 2, ..again(&chain[0], 100) };
        let second = [top.clone(), again(&chain[1], 100), again(&chain[2], 100)];
        ask_as(&mut bench, &second, key(&[1]));
        bench.tell(N2, failed(&top, Fate::CutOff));
        if has_twin {
            ask_as(&mut bench, &[Who { attempt: 3, ..top }, again(&chain[1], 200)], key(&[]));
        }
        tell(&mut bench, &chain[2], LaunchNotice::Adopted(chain[2].at.ticket));
        tell(&mut bench, &second[0], LaunchNotice::Over(second[0].at.ticket));
        assert_eq!(is_shown(&mut bench, &second[..2]), !has_twin);
    }
}

#[test]
fn what_a_raise_has_left_running_repeats_an_adopted_call_only_once_that_has_ended() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    bench.tell(N2, failed(&chain[0], Fate::Raised));
    send_key(&mut bench, &chain[2], key(&[1]));
    ask(&mut bench, &chain, at_turn(1), key(&[1]));
    tell(&mut bench, &chain[2], LaunchNotice::Adopted(chain[2].at.ticket));
    bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
    bench.pass(100 * SECOND);
    let parent = Who { task: chain[1].task, attempt: 2, ..again(&chain[1], 300) };
    for (function, runs) in [("task3", false), ("other", true)] {
        bench.sent();
        let launch = Who { function: function.into(), ..again(&chain[2], 300 + u64::from(runs)) };
        ask_as(&mut bench, &[chain[0].clone(), parent.clone(), launch], key(&[1]));
        assert_eq!(cleared(&mut bench).len(), usize::from(runs));
    }
    tell(&mut bench, &chain[2], LaunchNotice::Ended(chain[2].at.ticket));
    assert_eq!(cleared(&mut bench), [(again(&chain[2], 300).task, None)]);
}

#[test]
fn what_a_raise_has_left_running_does_not_wait_for_the_repeat_of_its_own_earlier_call() {
    for is_known in [false, true] {
        let (mut bench, [top, parent, own]) = (Bench::new(), family());
        bench.tell(N2, failed(&top, Fate::Raised));
        let retry = Who { task: top.task, attempt: 2, ..again(&top, 100) };
        bench.stop_at(&[retry, again(&parent, 100), Who { fingerprint: at_turn(1), ..again(&own, 100) }]);
        let fingerprint = Fingerprint { earlier: [u64::from(is_known)].into(), ..at_turn(2) };
        ask_as(&mut bench, &[top, parent, Who { fingerprint, ..own }], key(&[]));
        assert_eq!(cleared(&mut bench).len(), usize::from(is_known));
    }
}

#[test]
fn a_launch_that_has_only_waited_as_a_twin_does_not_keep_its_timers_stopped() {
    let (mut bench, [top, mut parent, own]) = (Bench::new(), family());
    parent.fingerprint = at_turn(1);
    let chain = [top, parent, own];
    bench.stop_at(&chain[..2]);
    bench.tell(N2, failed(&chain[0], Fate::Ended));
    send_key(&mut bench, &chain[1], key(&[]));
    let [twin, other] = [1, 2].map(|turn| ask(&mut bench, &chain[..2], at_turn(turn), key(&[turn])));
    bench.pass(SECOND);
    bench.tell(N2, Notice::Resumed(StopId { ticket: chain[1].at.ticket, serial: 1 }));
    bench.stop_at(&chain);
    let sent = bench.sent();
    let replaying = sent.iter().rev().find_map(|(_, command)| match command {
        Command::Configure(config) => Some([twin, other].map(|it| config.replaying.contains(&it))),
        _ => None,
    });
    assert_eq!(replaying, Some([true, false]));
}

/// An attach to a job whose top-level task has ended, of which only these nodes answer the sweep.
fn sweep(bench: &mut Bench, answering: &[hopstep_protocol::PeerId]) {
    let client = JOB.client().unwrap();
    bench.tell(client, Notice::Subscribe);
    bench.ask(hopstep_session::Request::Attach(JOB));
    bench.tell(client, Notice::AttachRefused(JOB, Refusal::Finished));
    for (node, command) in bench.sent().into_iter().filter(|(node, _)| answering.contains(node)) {
        if let Command::Sweep { id, .. } = command {
            bench.tell(node, Notice::Swept(id, vec![(JOB, Ok(Vec::new()))]));
        }
    }
    (0..10).for_each(|_| bench.pass(SECOND));
}

#[test]
fn a_parentless_task_that_was_shown_stops_again_though_a_later_sweep_meets_silence() {
    let mut bench = Bench::new();
    sweep(&mut bench, &[N1, N2, N3]);
    let stop = bench.stop_at(&[who(3, N3)]);
    sweep(&mut bench, &[N1, N3]);
    bench.tell(N3, Notice::Resumed(stop.id()));
    assert!(is_shown(&mut bench, &[who(3, N3)]));
}

#[test]
fn a_parentless_task_waits_for_the_eviction_of_a_node_that_has_long_owed_its_answer() {
    let mut bench = Bench::new();
    sweep(&mut bench, &[N1, N3]);
    assert!(!is_shown(&mut bench, &[who(3, N3)]));
    bench.pass(SECOND);
    bench.engine.on_member(&member(N2, false));
    bench.pass(SECOND);
    assert!(bench.collect().is_some());
}

#[test]
fn a_task_does_not_stop_beside_a_copy_whose_parent_ended_during_the_sweep() {
    let (mut bench, [_, parent, own]) = (Bench::new(), family());
    let (depth, function, retry_above) = (own.depth, own.function.clone(), Some(who(5, N2).at));
    let rival =
        Rival { job: JOB, depth, function, callers: 0, retry_above, retries: Vec::new(), retry: None };
    tell(&mut bench, &own, LaunchNotice::Found(rival));
    assert!(!is_shown(&mut bench, &[parent, own]));
}

#[test]
fn the_work_of_a_promised_orphan_counts_beside_a_sibling_of_the_same_function() {
    for is_sibling_first in [false, true] {
        let (mut bench, chain) = orphaned(&[1], at_turn(1));
        tell(&mut bench, &chain[0], LaunchNotice::Over(chain[0].at.ticket));
        for is_sibling in [is_sibling_first, !is_sibling_first] {
            let is_sibling = u32::from(is_sibling);
            ask(&mut bench, &chain[..2], at_turn(1 + is_sibling), key(&[is_sibling]));
        }
        assert!(cleared(&mut bench).iter().any(|(_, adopts)| *adopts == Some(chain[1].at)));
        let below = [chain[0].clone(), chain[1].clone(), Who { depth: 2, ..who(4, N1) }];
        let launch = ask_as(&mut bench, &below, key(&[]));
        assert_eq!(cleared(&mut bench), [(launch, None)]);
        assert!(is_shown(&mut bench, &below));
        tell(&mut bench, &chain[1], LaunchNotice::Adopted(chain[1].at.ticket));
        assert_eq!(cleared(&mut bench).len(), usize::from(!is_sibling_first));
    }
}

#[test]
fn what_a_raise_has_left_running_repeats_an_orphans_call_only_once_that_has_ended() {
    for is_adopted in [false, true] {
        let (mut bench, chain) = orphaned(&[1], at_turn(1));
        let ticket = chain[2].at.ticket;
        bench.tell(N3, Notice::Resumed(StopId { ticket, serial: 1 }));
        bench.pass(10 * SECOND);
        let top = Who { task: chain[0].task, attempt: 2, ..again(&chain[0], 100) };
        let parent = again(&chain[1], 100);
        bench.tell(N1, failed(&parent, Fate::Raised));
        let leftover = ask_as(&mut bench, &[top.clone(), parent.clone(), again(&chain[2], 100)], key(&[1]));
        assert_eq!(cleared(&mut bench), []);
        if is_adopted {
            let parent = Who { task: parent.task, attempt: 2, ..again(&chain[1], 200) };
            let adopter = ask_as(&mut bench, &[top, parent, again(&chain[2], 200)], key(&[1]));
            tell(&mut bench, &chain[2], LaunchNotice::Adopted(ticket));
            assert_eq!(cleared(&mut bench), [(adopter, Some(chain[2].at))]);
            tell(&mut bench, &chain[2], LaunchNotice::Ended(ticket));
        } else {
            let ended = LaunchNotice::OrphanKey { ticket, version: 2, key: key(&[1]), is_running: false };
            tell(&mut bench, &chain[2], ended);
        }
        assert_eq!(cleared(&mut bench), [(leftover, None)]);
    }
}

#[test]
fn a_parentless_task_is_refused_only_for_a_retry_of_a_task_that_launched_it() {
    for is_own_branch in [false, true] {
        let (mut bench, [_, parent, own]) = (Bench::new(), family());
        // The parent's copy has ended, and another task of its function is being retried.
        let (other, retry) = (who(5, N2), who(6, N2).at);
        let retries = vec![(retry, if is_own_branch { parent.task } else { other.task }, 1)];
        for (who, retry_above, retries, retry) in
            [(&parent, None, Vec::new(), Some((other.task, 2))), (&own, Some(retry), retries, None)]
        {
            let (depth, function) = (who.depth, who.function.clone());
            let rival = Rival { job: JOB, depth, function, callers: 0, retry_above, retries, retry };
            tell(&mut bench, who, LaunchNotice::Found(rival));
        }
        assert_eq!(is_shown(&mut bench, &[parent, own]), !is_own_branch);
    }
}

#[test]
fn a_launch_out_of_turn_does_not_wait_for_ever_for_an_orphans_step() {
    for turn in [1, 2] {
        let (mut bench, chain) = orphaned(&[1], at_turn(1));
        let stop = bench.engine.stops().remove(0);
        ask(&mut bench, &chain, at_turn(turn), key(&[2]));
        bench.step(&stop, Motion::Next);
        bench.tell(N3, Notice::Resumed(stop.id()));
        bench.pass(29 * SECOND);
        assert_eq!(cleared(&mut bench), []);
        bench.pass(2 * SECOND);
        assert_eq!(cleared(&mut bench).len(), usize::from(turn == 2));
    }
}

#[test]
fn a_stop_holds_the_ancestors_above_a_parent_whose_machine_is_lost() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    bench.engine.on_member(&member(N2, false));
    assert_eq!(last_above_stops(&mut bench), Some(vec![chain[0].at]));
}

/// With no leader among the voters, the eviction of an ended parent's machine can come much later.
#[test]
fn a_stop_holds_its_ancestors_from_a_lost_channel_until_it_resumes() {
    let (mut bench, [top, _, paused]) = (Bench::new(), family());
    let stop = bench.stop_at(&[top.clone(), paused]);
    bench.tell(N1, Notice::LostTouch(N2));
    assert_eq!(last_above_stops(&mut bench), Some(vec![top.at]));
    bench.tell(N3, Notice::Resumed(stop.id()));
    assert_eq!(last_above_stops(&mut bench), Some(Vec::new()));
}

/// A cancel can end the retry, whose hold would otherwise be the only one.
#[test]
fn a_stop_holds_the_ancestors_above_a_failed_parent_whatever_becomes_of_the_retry() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    bench.tell(N1, failed(&chain[1], Fate::Ended));
    assert_eq!(last_above_stops(&mut bench), Some(vec![chain[0].at]));
}

#[test]
fn a_stop_holds_the_ancestors_above_a_cancelled_parent() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    tell(&mut bench, &chain[0], LaunchNotice::Cancelled(chain[1].task));
    assert_eq!(last_above_stops(&mut bench), Some(vec![chain[0].at]));
}

/// The cancel is carried out, with no retry, if that parent's machine is lost.
#[test]
fn a_stop_holds_the_ancestors_above_a_parent_whose_cancel_waits() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    bench.tell(chain[1].at.peer, Notice::CancelWaits(chain[1].clone()));
    assert_eq!(last_above_stops(&mut bench), Some(vec![chain[0].at]));
}
