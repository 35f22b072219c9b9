use hopstep_protocol::debug::*;
use hopstep_protocol::{JobId, PeerId};
use hopstep_session::limits::MAX_PAUSED;
use hopstep_session::{CatchSpec, Error, EventKind, Reply, Request};

use crate::bench::*;

fn client() -> PeerId {
    JOB.client().unwrap()
}

/// A catch of one task, and a match from each of these nodes. The job's owner has yet to answer.
fn matched_on(nodes: &[PeerId]) -> Bench {
    let mut bench = Bench::new();
    bench.tell(client(), Notice::Subscribe);
    bench.ask(Request::Catch(CatchSpec::next("price")));
    bench.sent();
    nodes.iter().for_each(|node| matches(&mut bench, *node));
    bench
}

fn matches(bench: &mut Bench, node: PeerId) {
    let Who { at, task, .. } = who(1, node);
    bench.tell(node, Notice::Matched { ticket: at.ticket, catch: 1, job: JOB, task });
}

fn takes(bench: &mut Bench) -> Vec<(PeerId, bool)> {
    let takes = bench.sent().into_iter().filter_map(|(peer, command)| match command {
        Command::Take { take, .. } => Some((peer, take)),
        _ => None,
    });
    takes.collect()
}

fn owner_passes_it_to(bench: &mut Bench, next: &[Who]) {
    let next = next.iter().map(|who| (who.at.peer, who.task)).collect();
    bench.tell(client(), Notice::Attached { job: JOB, task: None, next });
}

fn is_reached(bench: &mut Bench, who: Who) {
    bench.tell(who.at.peer, Notice::Attached { job: JOB, task: Some(who.task), next: Vec::new() });
}

fn attach_reaches(bench: &mut Bench, node: PeerId) {
    owner_passes_it_to(bench, &[who(1, node)]);
    is_reached(bench, who(1, node));
}

fn stops(bench: &mut Bench, node: PeerId) {
    bench.tell(node, paused(&[who(1, node)], 1, Reason::Caught, None));
}

#[test]
fn a_catch_that_no_node_has_confirmed_fails_and_is_not_set() {
    for answering in [&[][..], &[N1]] {
        let mut bench = Bench::new();
        let call = bench.ask(Request::Catch(CatchSpec::next("price")));
        bench.acknowledge(answering);
        [N1, N2, N3].into_iter().for_each(|node| bench.quiet(node, true));
        match bench.reply(call) {
            Some(Err(Error::MachineLost(_))) => assert!(answering.is_empty()),
            Some(Ok(Reply::Catch(_))) => assert!(!answering.is_empty()),
            other => panic!("{other:?}"),
        }
        assert_eq!(bench.engine.catches().len(), answering.len());
    }
}

#[test]
fn a_catch_reaches_new_nodes() {
    let mut bench = matched_on(&[]);
    bench.engine.on_member(&member(PeerId(4), true));
    assert!(matches!(&bench.sent()[..], [(PeerId(4), Command::Catch { catches, .. })] if catches.len() == 1));
}

#[test]
fn a_catch_takes_one_of_the_matches_that_come_at_once_when_its_job_is_attached() {
    let mut bench = matched_on(&[N1, N2, N3]);
    assert_eq!(takes(&mut bench), []);
    attach_reaches(&mut bench, N1);
    assert_eq!(takes(&mut bench), [(N1, true)]);
    stops(&mut bench, N1);
    assert_eq!(takes(&mut bench), [(N2, false), (N3, false)]);
    assert!(bench.engine.catches().is_empty());
    assert_eq!(bench.events(), [EventKind::Attached, EventKind::Caught]);
}

#[test]
fn a_full_catch_tests_only_the_job_of_its_match() {
    let mut bench = matched_on(&[N1]);
    let is_narrowed = |command: &Command| matches!(command, Command::Catch { catches, .. } if catches[0].1 == Some(vec![JOB]));
    assert_eq!(bench.sent().iter().filter(|(_, command)| is_narrowed(command)).count(), 3);
}

#[test]
fn a_retry_that_matches_before_the_loss_is_reported_takes_its_place() {
    let mut bench = matched_on(&[N1]);
    attach_reaches(&mut bench, N1);
    matches(&mut bench, N2);
    bench.engine.on_member(&member(N1, false));
    assert!(bench.engine.events().iter().any(|event| event.detail.contains("will not stop")));
    attach_reaches(&mut bench, N2);
    assert_eq!(takes(&mut bench), [(N1, true), (N2, true)]);
}

#[test]
fn a_match_does_not_wait_for_a_silent_machine_in_another_branch() {
    let mut bench = matched_on(&[N1]);
    owner_passes_it_to(&mut bench, &[who(1, N1), who(2, N2)]);
    is_reached(&mut bench, who(1, N1));
    bench.pass(SECOND / 4);
    assert_eq!(takes(&mut bench), [(N1, true)]);
}

#[test]
fn a_match_that_no_attach_reaches_is_kept_then_reported_and_its_job_is_left() {
    let mut bench = matched_on(&[N1]);
    owner_passes_it_to(&mut bench, &[who(2, N2)]);
    for _ in 1..10 {
        bench.pass(SECOND);
        assert!(bench.sent().iter().any(|sent| matches!(sent, (N1, Command::Keep(_)))));
    }
    bench.pass(SECOND);
    let sent = bench.sent();
    assert!(sent.iter().any(|sent| matches!(sent, (N1, Command::Take { take: false, .. }))));
    assert!(sent.iter().any(|(peer, command)| *peer == client() && matches!(command, Command::Leave(JOB))));
    assert!(sent.iter().any(|it| matches!(&it.1, Command::Catch { catches, .. } if catches[0].1.is_none())));
    assert_eq!(bench.events(), [EventKind::BreakpointsDropped]);
}

#[test]
fn a_match_in_a_job_that_cannot_be_attached_runs_on_and_does_not_spend_the_catch() {
    let mut bench = matched_on(&[N1]);
    let refusal = Refusal::Taken { session: PeerId::guest(8), user: "eve".into() };
    bench.tell(client(), Notice::AttachRefused(JOB, refusal));
    assert_eq!(takes(&mut bench), [(N1, false)]);
    assert_eq!((bench.engine.catches()[0].taken, bench.events()), (0, vec![EventKind::BreakpointsDropped]));
    assert!(bench.engine.events()[0].detail.contains("debugged by eve"));
}

#[test]
fn a_bad_condition_is_reported_only_while_its_catch_is_set() {
    let mut bench = matched_on(&[]);
    let id = bench.engine.catches()[0].id;
    bench.tell(N1, Notice::CatchFailed(id, "early".into()));
    bench.ask(Request::RemovePoint(id));
    bench.tell(N2, Notice::CatchFailed(id, "late".into()));
    assert_eq!(bench.events(), [EventKind::BadCondition]);
}

#[test]
fn a_match_stops_past_the_limit_and_no_later_pause_is_taken_for_it() {
    let mut bench = matched_on(&[N1]);
    attach_reaches(&mut bench, N1);
    bench.ask(Request::Replay { job: JobId(who(9, N1).task), of: who(8, N1).task });
    for serial in 0..MAX_PAUSED as u32 {
        bench.tell(N2, paused(&[who(2, N2)], serial, Reason::Hardcoded, None));
    }
    let raises = |bench: &mut Bench, serial| {
        bench.tell(N1, paused(&[who(1, N1)], serial, Reason::Raised("boom".into()), None));
        bench.engine.stops().iter().any(|stop| stop.node == "n1" && stop.id().serial == serial)
    };
    let is_caught = raises(&mut bench, 1);
    for serial in 0..2 {
        bench.tell(N2, Notice::Resumed(StopId { ticket: who(2, N2).at.ticket, serial }));
    }
    assert_eq!((is_caught, raises(&mut bench, 2)), (true, false));
}

#[test]
fn a_stop_in_a_job_that_is_being_left_marks_its_ancestors_again() {
    let mut bench = matched_on(&[N1]);
    owner_passes_it_to(&mut bench, &[who(2, N2)]);
    (0..10).for_each(|_| bench.pass(SECOND));
    assert!(bench.sent().iter().any(|sent| matches!(sent, (_, Command::Leave(JOB)))));
    bench.tell(N2, paused(&[who(1, N3), who(2, N2)], 1, Reason::Hardcoded, None));
    let is_attach = |it: &Command| matches!(it, Command::Attach { job: JOB, passive: true });
    assert!(bench.sent().iter().any(|(peer, command)| *peer == client() && is_attach(command)));
}

#[test]
fn a_match_that_is_passed_for_what_the_sweep_finds_does_not_spend_its_catch() {
    for is_repeated in [false, true] {
        let mut bench = matched_on(&[N1]);
        let mut own = Who { depth: 2, ..who(1, N1) };
        own.fingerprint.is_parentless = true;
        owner_passes_it_to(&mut bench, &[]);
        is_reached(&mut bench, own.clone());
        bench.pass(SECOND / 4);
        assert_eq!(takes(&mut bench), [(N1, true)]);
        bench.tell(N1, paused(std::slice::from_ref(&own), 1, Reason::Caught, None));
        if is_repeated {
            let retry_above = Some(who(5, N2).at);
            let rival = Rival {
                job: JOB,
                depth: 2,
                function: own.function,
                callers: 0,
                retry_above,
                retries: Vec::new(),
                retry: None,
            };
            bench.tell(N2, Notice::Launch(Box::new(LaunchNotice::Found(rival))));
        }
        bench.answer_sweeps();
        bench.pass(SECOND);
        assert_eq!(bench.collect().is_some(), !is_repeated);
        assert_eq!(bench.engine.catches().len(), usize::from(is_repeated));
    }
}

#[test]
fn a_match_that_a_step_comes_to_during_the_sweep_stays_paused() {
    let mut bench = matched_on(&[N1]);
    let other = bench.stop_at(&[who(7, N3)]);
    let (call, step) = bench.step(&other, Motion::Next);
    let mut own = Who { depth: 2, ..who(1, N1) };
    own.fingerprint.is_parentless = true;
    owner_passes_it_to(&mut bench, &[]);
    is_reached(&mut bench, own.clone());
    bench.pass(SECOND / 4);
    bench.tell(N1, paused(std::slice::from_ref(&own), 1, Reason::Caught, None));
    bench.tell(N1, paused(&[own], 1, Reason::Pause, Some(step)));
    bench.pass(SECOND);
    assert!(bench.reply(call).is_some());
    assert!(!bench.sent().iter().any(|sent| matches!(sent, (N1, Command::Move { .. }))));
}

#[test]
fn a_caught_backup_is_shown_once_the_originals_node_has_answered_or_is_evicted() {
    for is_evicted in [false, true] {
        let mut bench = matched_on(&[N1]);
        attach_reaches(&mut bench, N1);
        bench.sent();
        bench.tell(N1, paused(&[Who { attempt: 2, ..who(1, N1) }], 1, Reason::Caught, None));
        bench.acknowledge(&[N1, N2]);
        bench.pass(2 * SECOND);
        assert!(bench.collect().is_none());
        if is_evicted {
            bench.engine.on_member(&member(N3, false))
        } else {
            bench.acknowledge(&[N3])
        }
        assert!(matches!(bench.collect(), Some(Ok(Reply::Stop(_)))));
    }
}

#[test]
fn a_parentless_stop_in_a_job_that_a_catch_has_left_has_its_ancestors_marked_again() {
    let mut bench = matched_on(&[N2]);
    bench.engine.on_member(&member(N2, false));
    assert!(bench.sent().iter().any(|sent| matches!(sent, (N1, Command::Leave(JOB)))));
    bench.tell(N1, paused(&[who(2, N1), who(3, N1)], 1, Reason::Hardcoded, None));
    assert!(bench.sent().iter().any(|sent| matches!(sent, (N1, Command::Sweep { .. }))));
}

/// A catch of `count` tasks, which 500 of one job match at once.
fn matched_in_a_wide_job(count: u32) -> Bench {
    let mut bench = Bench::new();
    bench.tell(client(), Notice::Subscribe);
    bench.ask(Request::Catch(CatchSpec { count, ..CatchSpec::next("price") }));
    bench.sent();
    for serial in 0..500 {
        let (ticket, task) =
            (hopstep_protocol::Ticket(serial), hopstep_protocol::TaskId { origin: 9, serial });
        bench.tell(N1, Notice::Matched { ticket, catch: 1, job: JOB, task });
    }
    bench
}

#[test]
fn a_full_catch_keeps_few_siblings_of_its_match_waiting() {
    assert_eq!(takes(&mut matched_in_a_wide_job(1)), [(N1, false); 500 - 1 - 16]);
}

#[test]
fn the_matches_of_one_job_share_an_attach() {
    let attaches =
        |bench: &mut Bench| bench.sent().iter().filter(|it| matches!(it.1, Command::Attach { .. })).count();
    let mut bench = matched_in_a_wide_job(500);
    assert_eq!(attaches(&mut bench), 1);
    // They may have come too late for the first.
    owner_passes_it_to(&mut bench, &[]);
    assert_eq!(attaches(&mut bench), 1);
}
