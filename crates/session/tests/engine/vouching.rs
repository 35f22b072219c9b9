//! A session that an owner has lost. N1 is its gateway, N2 that owner, and N3 a node with no lease.

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::*;
use hopstep_protocol::peer::Message;
use hopstep_session::{Error, EventKind, Request};

use crate::bench::*;

fn bypassed(owner_is_back: bool) -> Bench {
    let mut bench = Bench::new();
    bench.engine.on_peer_lost(N2);
    if owner_is_back {
        bench.tell(N2, Notice::LostTouch(N2));
    }
    bench.sent();
    bench.tell(N3, Notice::Unsure(1));
    bench
}

/// Those that are consulted give these opinions, and the others never answer.
fn gives_its_word(mut bench: Bench, opinions: &[(PeerId, bool)]) -> bool {
    for (peer, command) in bench.sent() {
        let Command::Consult { id, node: N3 } = command else { panic!("it sent {command:?}") };
        for &(_, agrees) in opinions.iter().filter(|(its, _)| *its == peer) {
            bench.tell(peer, Notice::Opinion { id, agrees });
        }
    }
    bench.pass(SECOND * 9 / 10);
    bench.sent().iter().any(|sent| matches!(sent, (N3, Command::Sure(1))))
}

#[test]
fn it_gives_no_word_unless_its_gateway_agrees_however_late_the_news_is() {
    assert!(gives_its_word(bypassed(false), &[(N1, true)]));
    assert!(!gives_its_word(bypassed(false), &[(N1, false)]));
    assert!(!gives_its_word(bypassed(false), &[]));
}

#[test]
fn a_gateway_that_is_lost_has_not_agreed() {
    let mut bench = bypassed(true);
    bench.quiet(N1, true);
    assert!(!gives_its_word(bench, &[(N2, true)]));
}

#[test]
fn an_owner_that_is_back_in_touch_must_agree_too() {
    assert!(gives_its_word(bypassed(true), &[(N1, true), (N2, true)]));
    assert!(!gives_its_word(bypassed(true), &[(N1, true), (N2, false)]));
    assert!(!gives_its_word(bypassed(true), &[(N1, true)]));
}

#[test]
fn its_own_news_of_the_eviction_outweighs_their_agreement() {
    let mut bench = bypassed(false);
    bench.engine.on_member(&member(N3, false));
    assert!(!gives_its_word(bench, &[(N1, true)]));
}

#[test]
fn an_owner_that_is_back_only_after_a_long_outage_is_still_reported() {
    let mut bench = bypassed(false);
    bench.quiet(N2, true);
    bench.pass(12 * SECOND);
    assert_eq!(bench.events(), []);
    bench.tell(N2, Notice::Clock(SECOND));
    bench.tell(N2, Notice::LostTouch(N2));
    assert_eq!(bench.events(), [EventKind::BreakpointsDropped]);
}

#[test]
fn a_step_whose_node_gets_no_word_fails_unless_that_soon_has_a_lease() {
    for gets_a_lease in [false, true] {
        let mut bench = bypassed(false);
        let Some((N1, Command::Consult { id, .. })) = bench.sent().pop() else {
            panic!("nobody is consulted")
        };
        let stop = bench.stop_at(&[who(1, N3)]);
        let call = bench.ask(Request::Step { from: stop.key, motion: Motion::Next, timeout: None });
        bench.tell(N1, Notice::Opinion { id, agrees: false });
        bench.pass(2 * SECOND);
        if gets_a_lease {
            bench.tell(N3, Notice::Resumed(stop.id()));
        }
        bench.pass(SECOND);
        let has_failed =
            matches!(bench.reply(call), Some(Err(Error::MachineLost(why))) if why.contains("voters"));
        assert_eq!(has_failed, !gets_a_lease);
    }
}

#[test]
fn a_question_waits_for_the_news_that_came_with_it() {
    let mut bench = Bench::new();
    bench.engine.on_message(N3, None, Message::Debug(Box::new(Debug::Notice(Notice::Unsure(1)))));
    bench.engine.on_peer_lost(N2);
    assert!(!bench.sent().iter().any(|(_, command)| matches!(command, Command::Sure(_))));
}

#[test]
fn a_node_that_acts_on_an_old_loss_after_a_new_attach_is_reported_again() {
    let mut bench = bypassed(false);
    bench.tell(N2, Notice::Clock(SECOND));
    bench.tell(JOB.client().unwrap(), Notice::Subscribe);
    bench.ask(Request::Attach(JOB));
    bench.tell(N2, Notice::LostTouch(N2));
    assert_eq!(bench.events(), [EventKind::BreakpointsDropped; 2]);
}

#[test]
fn a_stop_ends_when_its_node_acts_on_an_old_loss() {
    let mut bench = bypassed(false);
    let stop = bench.stop_at(&[who(1, N2)]);
    bench.tell(N2, Notice::LostTouch(N2));
    assert!(bench.events().contains(&EventKind::MachineLost));
    let call = bench.ask(Request::Resume(stop.key));
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
}
