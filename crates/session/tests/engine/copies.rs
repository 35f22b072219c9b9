//! A stop in a retry, beside what an earlier attempt has left running.

use hopstep_protocol::debug::*;
use hopstep_protocol::{Ancestor, Origin, PeerId, Ticket};
use hopstep_session::{EventKind, Request};

use crate::bench::*;

/// The second attempt of the top-level task, and its child.
fn retried() -> [Who; 2] {
    let top = Who { attempt: 2, ..who(1, N1) };
    let child = Who { retry_above: Some(top.at), ..who(2, N1) };
    [top, child]
}

fn pause(bench: &mut Bench, chain: &[Who]) {
    let Notice::Paused(mut stopped) = paused(chain, 1, Reason::Hardcoded, None) else { unreachable!() };
    if let [Who { task, depth, at, attempt: number, .. }, _, ..] = *chain {
        let retry =
            Ancestor { job: JOB, task, depth, attempt: (at.peer, at.ticket), number, submitted: None };
        stopped.origin = Some(Origin::below(None, retry));
    }
    bench.tell(N1, Notice::Paused(stopped));
}

fn stands_still(bench: &mut Bench, copy: Who, launchers: &[Who]) -> bool {
    bench.sent();
    let descent =
        Descent { depth: copy.depth, launchers: launchers.iter().map(|it| it.task).collect(), origin: None };
    let question = Question { job: JOB, chain: vec![copy], submitters: Default::default() };
    bench.tell(N2, Notice::Launch(Box::new(LaunchNotice::MayBeCopy(Ticket(7), question, descent))));
    let frees = |it: &Command| matches!(it, Command::Launch(it) if matches!(**it, LaunchCommand::RunOn(_)));
    !bench.sent().iter().any(|(_, command)| frees(command))
}

#[test]
fn its_own_earlier_attempt_stands_still_if_that_was_cut_off() {
    let (mut bench, [mut top, _]) = (Bench::new(), retried());
    let stray = Stray { owner: N3, node: N2, task: top.task, attempt: 1 };
    top.fingerprint.strays.push(stray);
    bench.tell(N3, crate::retries::failed(&who(1, N2), Fate::CutOff));
    pause(&mut bench, std::slice::from_ref(&top));
    bench.tell(N2, Notice::Launch(Box::new(LaunchNotice::Dropped(stray))));
    assert!(bench.collect().is_none());
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_some());
    assert!(stands_still(&mut bench, who(1, N2), &[]));
}

#[test]
fn a_parentless_task_stands_still_in_the_retried_branch_and_in_no_other() {
    for is_own_branch in [false, true] {
        let (mut bench, parent) = (Bench::new(), Who { attempt: 2, ..who(2, N1) });
        pause(&mut bench, &[parent.clone(), Who { retry_above: Some(parent.at), ..who(3, N1) }]);
        let mut copy = who(3, N2);
        copy.task.origin += 1;
        // It has a time among its arguments, and its parent launched in the order of completion.
        if is_own_branch {
            copy.fingerprint = Fingerprint { turn: 2, digest: 2, ..Fingerprint::default() };
        }
        let launcher = if is_own_branch { parent } else { who(5, N2) };
        assert_eq!(stands_still(&mut bench, copy, &[launcher]), is_own_branch);
    }
}

#[test]
fn it_is_shown_only_after_a_round_that_follows_its_attachs_sweep() {
    let (mut bench, client): (_, PeerId) = (Bench::new(), JOB.client().unwrap());
    bench.tell(client, Notice::Subscribe);
    bench.ask(Request::Attach(JOB));
    pause(&mut bench, &retried());
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_none());
    bench.tell(client, Notice::Reserved(JOB));
    bench.tell(client, Notice::Attached { job: JOB, task: None, next: Vec::new() });
    bench.answer_sweeps();
    assert!(bench.collect().is_none());
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_some());
}

/// Its node asks as the step lands, and the landing may be given back.
#[test]
fn an_earlier_attempts_task_stands_still_at_the_end_of_its_step() {
    let (mut bench, mut copy) = (Bench::new(), who(2, N2));
    (copy.task.origin, copy.at.ticket) = (1, Ticket(7));
    let stop = bench.stop_at(&[who(1, N3), copy.clone()]);
    bench.step(&stop, Motion::Follow(None));
    bench.tell(N2, Notice::Resumed(StopId { ticket: copy.at.ticket, serial: 1 }));
    bench.pass(10 * SECOND);
    pause(&mut bench, &retried());
    assert!(stands_still(&mut bench, copy, &[]));
}

/// The retry has yet to make this call, so nothing tells it from the paused one with another time.
#[test]
#[should_panic(expected = "open bug")]
fn an_earlier_attempts_later_call_of_the_function_keeps_its_timers() {
    let (mut bench, mut other) = (Bench::new(), who(2, N2));
    pause(&mut bench, &retried());
    (other.task.origin, other.fingerprint) =
        (1, Fingerprint { turn: 2, digest: 2, ..Fingerprint::default() });
    assert!(!stands_still(&mut bench, other, &[]), "open bug: its timers are stopped");
}

/// The timers of a launch that asks are stopped, though nobody will read this one's caller.
#[test]
#[should_panic(expected = "open bug")]
fn a_launch_on_an_evicted_node_is_answered() {
    let mut bench = Bench::new();
    bench.engine.on_member(&member(N2, false));
    let question = Question { job: JOB, chain: retried().into(), submitters: Default::default() };
    bench.tell(N2, Notice::Launch(Box::new(LaunchNotice::Asks(question))));
    assert!(bench.sent().iter().any(|(peer, _)| *peer == N2), "open bug: it gets no answer");
}

#[test]
fn a_stop_that_is_let_go_says_so_though_its_machine_was_reported_lost() {
    let (mut bench, client) = (Bench::new(), JOB.client().unwrap());
    bench.tell(client, Notice::Subscribe);
    bench.ask(Request::Attach(JOB));
    bench.tell(client, Notice::AttachRefused(JOB, Refusal::Finished));
    bench.tell(N3, paused(&[who(3, N3)], 1, Reason::Hardcoded, None));
    bench.quiet(N3, true);
    (0..40).for_each(|_| bench.pass(SECOND / 4));
    assert!(bench.sent().iter().any(|it| matches!(it, (N3, Command::Move { .. }))));
    let events = bench.engine.events().into_iter().filter(|it| it.task == Some(who(3, N3).task));
    let kinds: Vec<_> = events.map(|it| it.kind).collect();
    assert_eq!(kinds, [EventKind::MachineLost, EventKind::BreakpointsDropped]);
}
