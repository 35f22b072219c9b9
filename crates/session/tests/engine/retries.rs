use hopstep_protocol::debug::*;
use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::JobStatus;
use hopstep_protocol::{JobId, PeerId};
use hopstep_session::{Error, EventKind, Request};

use crate::bench::*;

pub fn failed(who: &Who, fate: Fate) -> Notice {
    Notice::Retrying {
        passive: false,
        task: who.task,
        failed: who.attempt,
        on: Some(who.at.peer),
        fate,
        why: String::new(),
    }
}

fn ended(who: &Who) -> Notice {
    failed(who, Fate::Ended)
}

pub fn family() -> [Who; 3] {
    [who(1, N1), who(2, N2), who(3, N3)]
}

#[test]
fn a_stop_on_a_machine_that_its_owner_has_lost_never_moves() {
    let (mut bench, chain) = (Bench::new(), family());
    let stop = bench.stop_at(&chain);
    bench.tell(N2, failed(&chain[2], Fate::Lost));
    bench.tell(N3, Notice::Unsure(1));
    let call = bench.ask(Request::Resume(stop.key));
    assert!(bench.sent().iter().all(|(peer, _)| *peer != N3));
    assert_eq!(bench.events(), [EventKind::MachineLost, EventKind::Retrying, EventKind::BreakpointsKept]);
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
}

#[test]
fn a_new_owner_replaces_the_attempt_that_an_attach_found() {
    let mut bench = Bench::new();
    let (client, top) = (JOB.client().unwrap(), Who { task: JOB.0, attempt: 3, ..who(1, N1) });
    bench.tell(client, Notice::Subscribe);
    bench.ask(hopstep_session::Request::Attach(JOB));
    bench.tell(N1, Notice::Top(top.clone()));
    bench.tell(client, Notice::Attached { job: JOB, task: None, next: Vec::new() });
    let (Who { task, .. }, why) = (top, String::new());
    bench
        .tell(N3, Notice::Retrying { passive: false, task, failed: 1, on: None, fate: Fate::Ownerless, why });
    assert!(bench.sent().iter().any(|(_, command)| matches!(command, Command::Retry(_, 3))));
}

#[test]
fn an_attach_shows_stops_in_an_attempt_whose_number_the_session_had_only_guessed() {
    let (mut bench, job) = (Bench::new(), JobId::saved(b"key"));
    let top = Who { task: job.0, ..who(1, N1) };
    bench.tell(N3, ended(&top));
    let (task, why) = (top.task, String::new());
    bench
        .tell(N2, Notice::Retrying { passive: false, task, failed: 1, on: None, fate: Fate::Ownerless, why });
    bench.ask(Request::Attach(job));
    bench.engine.on_message(N1, None, Message::JobStatus(job, JobStatus::Running { owner: N2 }));
    bench.settle();
    let unmarked = Who { attempt: 2, at: who(2, N2).at, ..top };
    bench.tell(N2, Notice::Top(unmarked.clone()));
    bench.stop_at(&[unmarked]);
}

#[test]
fn an_attach_shows_stops_in_a_job_whose_new_owner_used_a_number_again() {
    let (mut bench, top) = (Bench::new(), Who { task: JobId::saved(b"key").0, ..who(1, N1) });
    for attempt in 1..=3 {
        bench.tell(N3, ended(&Who { attempt, ..top.clone() }));
    }
    let again = Who { attempt: 2, at: who(1, N2).at, ..top };
    bench.tell(N2, Notice::Top(again.clone()));
    bench.stop_at(&[again.clone(), who(2, N3)]);
    bench.tell(N3, ended(&again));
    bench.acknowledge(&[N1, N2, N3]);
    assert!(matches!(bench.sent().pop(), Some((N3, Command::Retry(_, 3)))));
}

#[test]
fn what_a_jobs_last_attempt_has_returned_counts_whatever_failed_before() {
    let (mut bench, top) = (Bench::new(), Who { task: JobId::saved(b"key").0, ..who(1, N1) });
    for attempt in 1..=3 {
        bench.tell(N3, ended(&Who { attempt, ..top.clone() }));
    }
    // A later owner has used the number again.
    let last = Who { attempt: 2, at: AttemptAt { peer: N2, ticket: hopstep_protocol::Ticket::NONE }, ..top };
    bench.tell(N2, Notice::Top(last.clone()));
    bench.stop_at(&[last, who(2, N3)]);
}

#[test]
fn a_step_does_not_land_in_a_job_whose_retries_ask_another_session() {
    let (mut bench, client) = (Bench::new(), JOB.client().unwrap());
    bench.tell(client, Notice::Subscribe);
    let stop = bench.stop_at(&[who(1, N1)]);
    let (call, step) = bench.step(&stop, Motion::Follow(None));
    let Notice::Paused(mut landing) = paused(&[who(2, N2)], 1, Reason::Follow, Some(step)) else {
        unreachable!()
    };
    landing.unattached = true;
    bench.tell(N2, Notice::Paused(landing));
    let taken = Refusal::Taken { session: PeerId::guest(6), user: "bo".into() };
    bench.tell(client, Notice::AttachRefused(JOB, taken));
    assert!(matches!(bench.reply(call), Some(Err(Error::TaskFinished(why))) if why.contains("bo")));
    assert!(bench.sent().iter().any(|sent| matches!(sent, (N2, Command::Move { .. }))));
}

#[test]
fn late_word_from_a_jobs_earlier_owner_does_not_replace_its_successors_attempt() {
    let (mut bench, top) = (Bench::new(), who(1, N1));
    for (owner, failed) in [(N3, 2), (N2, 1)] {
        let (task, why) = (top.task, String::new());
        bench.tell(
            owner,
            Notice::Retrying { passive: false, task, failed, on: None, fate: Fate::Ownerless, why },
        );
    }
    let task = top.task;
    bench.sent();
    bench.tell(N1, paused(&[Who { attempt: 3, ..top }], 1, Reason::Hardcoded, None));
    assert!(bench.collect().is_none(), "an earlier attempt may still move");
    // The stop waits for the one round that keeps those still, and for no time or other answer.
    for (peer, command) in bench.sent() {
        if let Command::Configure(config) = command
            && config.sole.keys().any(|it| it.retry == Some((task, 3)))
        {
            bench.tell(peer, Notice::Configured(config.version));
        }
    }
    let Some(Ok(hopstep_session::Reply::Stop(stop))) = bench.collect() else { panic!("no stop") };
    assert_eq!((stop.task, stop.attempt), (task, 3));
}

#[test]
fn an_owners_news_of_an_eviction_ends_the_sessions_word_before_a_retry() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.tell(N3, Notice::Unsure(1));
    bench.sent();
    bench.tell(N1, Notice::Evicted(vec![N3]));
    let Who { task, .. } = chain[2];
    let (on, fate, why) = (Some(N2), Fate::Ownerless, String::new());
    bench.tell(N1, Notice::Retrying { passive: false, task, failed: 1, on, fate, why });
    bench.tell(N3, Notice::Unsure(2));
    assert!(bench.sent().is_empty());
    bench.pass(SECOND);
    assert!(matches!(bench.sent()[..], [(N1, Command::Retry(..))]));
}

#[test]
fn no_thread_is_moved_on_a_node_that_an_owner_knows_to_be_evicted() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    bench.tell(N1, Notice::Evicted(vec![N3]));
    bench.ask(Request::ResumeAll);
    assert!(bench.sent().iter().all(|(peer, _)| *peer != N3));
    assert!(bench.events().contains(&EventKind::MachineLost));
}

#[test]
fn a_late_report_of_a_failed_top_does_not_make_its_work_count_beside_the_retry() {
    let job = JobId::saved(b"key");
    let (mut bench, top) = (Bench::new(), Who { task: job.0, ..who(1, N1) });
    bench.tell(N2, failed(&top, Fate::Raised));
    bench.ask(Request::Attach(job));
    bench.engine.on_message(N1, None, Message::JobStatus(job, JobStatus::Running { owner: N2 }));
    bench.settle();
    bench.tell(N1, Notice::Top(top.clone()));
    bench.tell(N1, Notice::Top(Who { attempt: 2, at: who(4, N1).at, ..top.clone() }));
    bench.tell(N3, paused(&[top, who(2, N3)], 1, Reason::Hardcoded, None));
    assert!(bench.collect().is_none());
}

#[test]
fn a_late_report_of_one_attach_does_not_undo_a_failure_that_came_before_the_next() {
    let job = JobId::saved(b"key");
    let (mut bench, top) = (Bench::new(), Who { task: job.0, ..who(1, N1) });
    let attach = |bench: &mut Bench| {
        bench.ask(Request::Attach(job));
        bench.engine.on_message(N1, None, Message::JobStatus(job, JobStatus::Running { owner: N2 }));
        bench.settle();
    };
    attach(&mut bench);
    bench.tell(N2, failed(&top, Fate::Raised));
    attach(&mut bench);
    bench.tell(N1, Notice::Top(top.clone()));
    bench.tell(N3, paused(&[top, who(2, N3)], 1, Reason::Hardcoded, None));
    assert!(bench.collect().is_none());
}

#[test]
fn an_attach_to_a_job_that_has_ended_at_its_owner_waits_until_the_result_is_stored() {
    for is_stored in [false, true] {
        let (mut bench, job, mut has_swept) = (Bench::new(), JobId::saved(b"key"), false);
        let call = bench.ask(Request::Attach(job));
        for turn in 0..500 {
            let status =
                if is_stored && turn > 50 { JobStatus::Unknown } else { JobStatus::Running { owner: N2 } };
            bench.engine.on_message(N1, None, Message::JobStatus(job, status));
            bench.settle();
            bench.tell(N2, Notice::AttachRefused(job, Refusal::Finished));
            bench.pass(SECOND / 100);
            has_swept |= bench.sent().iter().any(|(_, command)| matches!(command, Command::Sweep { .. }));
        }
        assert_eq!(has_swept, is_stored);
        assert_eq!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))), !is_stored);
    }
}

#[test]
fn a_retry_waits_until_an_order_to_its_evicted_node_has_run_out() {
    let (mut bench, chain) = (Bench::new(), family());
    let stop = bench.stop_at(&chain);
    bench.step(&stop, Motion::Next);
    bench.tell(N2, failed(&chain[2], Fate::Lost));
    let is_allowed = |bench: &mut Bench| bench.sent().iter().any(|it| matches!(it.1, Command::Retry(..)));
    assert!(!is_allowed(&mut bench));
    bench.pass(hopstep_protocol::timing::MOVE_WITHIN);
    assert!(is_allowed(&mut bench));
}
