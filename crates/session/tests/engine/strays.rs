//! A stop below an attempt whose task has another, which its owner has given up on N2.

use hopstep_protocol::debug::*;
use hopstep_session::EventKind;

use crate::bench::*;

fn pause_beside(attempt: u32) -> (Bench, Stray) {
    let (mut bench, mut top) = (Bench::new(), Who { attempt: 2, ..who(1, N1) });
    let stray = Stray { owner: N1, node: N2, task: top.task, attempt };
    top.fingerprint.strays.push(stray);
    bench.tell(N3, paused(&[top, who(2, N3)], 1, Reason::Hardcoded, None));
    let is_drop = |it: &Command| matches!(it, Command::Launch(it) if matches!(**it, LaunchCommand::Drop(_)));
    assert!(bench.sent().iter().any(|(node, it)| *node == N2 && is_drop(it)));
    bench.pass(SECOND);
    assert!(bench.collect().is_none());
    (bench, stray)
}

#[test]
fn it_is_shown_once_that_node_has_dropped_the_other() {
    let (mut bench, stray) = pause_beside(1);
    bench.tell(N2, Notice::Launch(Box::new(LaunchNotice::Dropped(stray))));
    assert!(bench.collect().is_some());
}

#[test]
fn it_is_shown_once_that_node_is_evicted() {
    let (mut bench, _) = pause_beside(3);
    bench.quiet(N2, true);
    bench.engine.on_member(&member(N2, false));
    bench.pass(SECOND / 10);
    assert!(bench.collect().is_some());
}

#[test]
fn it_is_given_back_if_a_silent_node_may_be_running_a_later_attempt() {
    for (attempt, is_shown) in [(3, false), (1, true)] {
        let (mut bench, _) = pause_beside(attempt);
        bench.quiet(N2, true);
        bench.pass(3 * SECOND);
        assert_eq!(bench.collect().is_some(), is_shown);
        assert_eq!(bench.events().contains(&EventKind::BreakpointsDropped), !is_shown);
    }
}
