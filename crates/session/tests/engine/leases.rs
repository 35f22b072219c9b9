//! What the control group decides about the session, and the session's word to a node with no lease.

use hopstep_protocol::debug::*;
use hopstep_protocol::peer::Message;
use hopstep_session::{Error, EventKind, Request};

use crate::bench::*;

fn is_closed(bench: &mut Bench) -> bool {
    let call = bench.ask(Request::ResumeAll);
    matches!(bench.reply(call), Some(Err(Error::Closed(why))) if why.contains("expired"))
}

#[test]
fn a_node_can_tell_it_that_it_has_expired_and_a_client_cannot() {
    let mut bench = Bench::new();
    bench.tell(JOB.client().unwrap(), Notice::Expired);
    assert!(!is_closed(&mut bench));
    bench.tell(N2, Notice::Expired);
    assert!(is_closed(&mut bench));
}

#[test]
fn a_stop_outlasts_any_silence_of_its_node() {
    let mut bench = Bench::new();
    let stop = bench.stop_at(&[who(1, N2)]);
    bench.quiet(N2, true);
    bench.pass(600 * SECOND);
    bench.sent();
    bench.quiet(N2, false);
    bench.acknowledge(&[N2]);
    assert_eq!(bench.events(), [EventKind::MachineLost, EventKind::MachineBack]);
    assert_eq!(bench.engine.stops()[0].key, stop.key);
}

#[test]
fn each_release_is_reported_once_whether_or_not_the_gateway_tells_of_it() {
    let mut bench = Bench::new();
    bench.tell(N1, Notice::Released(N2));
    assert_eq!(bench.events().len(), 1);
    bench.tell(N2, Notice::Released(N2));
    bench.tell(N2, Notice::Released(N2));
    assert_eq!(bench.events(), [EventKind::BreakpointsDropped; 2]);
}

#[test]
fn a_question_waits_for_the_news_that_came_with_it() {
    for up in [true, false] {
        let mut bench = Bench::new();
        bench.engine.on_message(N3, None, Message::Debug(Box::new(Debug::Notice(Notice::Unsure(1)))));
        bench.engine.on_member(&member(N3, up));
        bench.settle();
        assert_eq!(bench.sent().iter().any(|(_, command)| matches!(command, Command::Sure(1))), up);
    }
}

#[test]
fn a_subscriber_whose_channel_has_ended_is_asked_whether_the_session_has_expired() {
    let mut bench = Bench::new();
    bench.engine.on_peer_lost(N2);
    assert!(matches!(bench.sent()[..], [(N2, Command::List { .. })]));
}

#[test]
fn a_session_that_may_have_expired_gives_no_word() {
    let mut bench = Bench::new();
    bench.engine.on_peer_lost(N2);
    bench.tell(N3, Notice::Unsure(1));
    bench.acknowledge(&[N2]);
    bench.tell(N3, Notice::Unsure(2));
    let words = bench.sent().into_iter().filter_map(|(_, command)| match command {
        Command::Sure(nonce) => Some(nonce),
        _ => None,
    });
    assert_eq!(words.collect::<Vec<_>>(), [2]);
}
