use hopstep_protocol::debug::*;
use hopstep_protocol::{PeerId, Ticket};
use hopstep_session::{Error, EventKind, Reply, Request};

use crate::bench::*;

fn retrying(failed: &Who) -> Notice {
    let (task, place, on) = (failed.task, failed.place, Some(failed.at.peer));
    Notice::Retrying {
        task,
        place,
        failed: failed.attempt,
        on,
        fate: Fate::Lost,
        why: "its machine is lost".into(),
    }
}

fn survivors(sent: Vec<(PeerId, Command)>) -> Option<Vec<Survivor>> {
    sent.into_iter().rev().find_map(|(_, command)| match command {
        Command::Configure(config) => Some(config.survivors),
        _ => None,
    })
}

/// The attempt that a launch at this one's place adopts, by the last edit.
fn first_offer(sent: &[(PeerId, Command)], like: &Who) -> Option<AttemptAt> {
    let config = sent.iter().rev().find_map(|(_, command)| match command {
        Command::Configure(config) => Some(config),
        _ => None,
    });
    config?.offers.iter().find(|(place, _)| *place == like.place).map(|(_, at)| *at)
}

fn has_retry(sent: &[(PeerId, Command)]) -> bool {
    sent.iter().any(|(_, command)| matches!(command, Command::Retry(..)))
}

fn family() -> [Who; 3] {
    [who(1, N1), who(2, N2), who(3, N3)]
}

#[test]
fn a_retry_waits_until_the_subscribers_know_the_survivors() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.stop_at(&chain);
    bench.engine.on_member(&member(N2, false));
    bench.tell(N1, retrying(&chain[1]));
    bench.acknowledge(&[N1]);
    let sent = bench.sent();
    assert!(!has_retry(&sent));
    let path = chain[1..].iter().map(|who| (who.place, who.at)).collect();
    assert_eq!(survivors(sent), Some(vec![Survivor { path, paused: true }]));

    bench.tell(N3, Notice::Configured(1));
    assert!(has_retry(&bench.sent()));
    bench.tell(N3, Notice::Adopted(chain[2].at.ticket, chain[2].task, 1));
    let sent = bench.sent();
    assert_eq!(first_offer(&sent, &chain[2]), Some(chain[2].at), "the adopter may be retried too");
    assert_eq!(survivors(sent), Some(Vec::new()));
}

#[test]
fn a_task_that_resumed_is_a_survivor_for_a_minute() {
    for (seconds, spared) in [(59, true), (61, false)] {
        let (mut bench, chain) = (Bench::new(), family());
        bench.stop_at(&chain);
        bench.tell(N3, Notice::Resumed(StopId { ticket: chain[2].at.ticket, serial: 1 }));
        bench.pass(seconds * SECOND);
        bench.tell(N1, retrying(&chain[1]));
        let paused: Vec<_> = survivors(bench.sent()).into_iter().flatten().map(|each| each.paused).collect();
        assert_eq!(paused, if spared { vec![false] } else { Vec::new() });
    }
}

#[test]
fn a_new_stop_below_a_replaced_attempt_runs_on_unless_it_is_below_a_survivor() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone(), child.clone()]);
    bench.tell(N1, retrying(&parent));
    bench.sent();

    let sibling = who(4, N3);
    bench.tell(N3, paused(&[top.clone(), parent.clone(), sibling.clone()], 1, Reason::Hardcoded, None));
    assert!(matches!(bench.sent()[..], [(N3, Command::Move { motion: Motion::Continue, .. })]));
    assert!(bench.collect().is_none());
    bench.tell(N1, paused(&[top, parent, child, who(5, N1)], 1, Reason::Hardcoded, None));
    bench.acknowledge(&[N1, N2, N3]);
    assert!(matches!(bench.collect(), Some(Ok(Reply::Stop(_)))));
}

#[test]
fn a_stop_on_a_retried_attempt_is_discarded_before_its_machine_is_reassured() {
    let (mut bench, chain) = (Bench::new(), family());
    let stop = bench.stop_at(&chain);
    bench.quiet(N3, true);
    bench.tell(N2, retrying(&chain[2]));
    bench.quiet(N3, false);
    bench.acknowledge(&[N3]);
    bench.tell(N3, Notice::Unsure(1));

    let to_n3: Vec<_> = bench.sent().into_iter().filter(|(peer, _)| *peer == N3).collect();
    assert!(matches!(to_n3[..], [(_, Command::Discard(_)), .., (_, Command::Sure(1))]));
    assert_eq!(bench.events(), [EventKind::MachineLost, EventKind::Retrying, EventKind::BreakpointsKept]);
    let call = bench.ask(Request::Resume(stop.key));
    assert!(matches!(bench.reply(call), Some(Err(Error::MachineLost(_)))));
}

#[test]
fn a_survivor_that_is_not_launched_again_is_an_orphan_that_can_still_be_stepped() {
    let (mut bench, chain) = (Bench::new(), family());
    let stop = bench.stop_at(&chain);
    bench.tell(N1, retrying(&chain[1]));
    bench.tell(N1, Notice::NotAdopted(chain[2].place));
    assert_eq!(bench.events().last(), Some(&EventKind::Orphaned));

    let (call, step) = bench.step(&stop, Motion::Next);
    bench.tell(N3, paused(&chain, 2, Reason::Step, Some(step)));
    assert!(matches!(bench.reply(call), Some(Ok(_))));
}

#[test]
fn a_task_that_one_retried_ancestor_does_not_launch_is_kept_for_the_other() {
    let mut bench = Bench::new();
    bench.stop_at(&[who(1, N1), who(2, N1), who(3, N2)]);
    for Who { task, place, .. } in [who(2, N1), who(1, N1)] {
        let why = String::new();
        bench.tell(N3, Notice::Retrying { task, place, failed: 1, on: Some(N1), fate: Fate::Ended, why });
    }
    bench.tell(N1, Notice::NotAdopted(who(3, N2).place));
    assert!(!bench.events().contains(&EventKind::Orphaned));
    bench.tell(N1, Notice::NotAdopted(who(3, N2).place));
    assert!(bench.events().contains(&EventKind::Orphaned));
    let child = who(3, N2);
    assert_eq!(first_offer(&bench.sent(), &child), Some(child.at), "a third retry may still launch it");
}

#[test]
fn a_new_owner_replaces_the_attempt_that_an_attach_found() {
    let mut bench = Bench::new();
    let (client, top) = (JOB.client().unwrap(), Who { task: JOB.0, attempt: 3, ..who(1, N1) });
    bench.tell(client, Notice::Subscribe);
    bench.ask(hopstep_session::Request::Attach(JOB));
    bench.tell(N1, Notice::Top(top.clone()));
    bench.tell(client, Notice::Attached { job: JOB, task: None, next: Vec::new() });
    let (Who { task, place, .. }, why) = (top, String::new());
    bench.tell(N3, Notice::Retrying { task, place, failed: 1, on: None, fate: Fate::Ownerless, why });
    assert!(bench.sent().iter().any(|(_, command)| matches!(command, Command::Retry(_, 3))));
}

#[test]
fn the_end_of_a_leftover_does_not_withdraw_its_adopted_twin() {
    let mut bench = Bench::new();
    let (parent, child) = (who(1, N1), who(2, N2));
    let retry = |task, who: &Who, failed| {
        let (place, on) = (who.place, Some(who.at.peer));
        Notice::Retrying { task, place, failed, on, fate: Fate::Ended, why: String::new() }
    };
    bench.stop_at(&[parent.clone(), child.clone()]);
    bench.tell(N3, retry(parent.task, &parent, 1));
    bench.tell(N2, Notice::Adopted(child.at.ticket, who(3, N2).task, 1));
    bench.tell(N3, retry(who(4, N2).task, &child, 1));
    bench.tell(N3, retry(parent.task, &parent, 2));
    let Some((_, Command::Configure(config))) = bench.sent().pop() else { panic!("the nodes are told") };
    assert!(config.survivors.iter().any(|survivor| survivor.paused && survivor.path.len() == 2));
}

#[test]
fn an_adoption_counts_though_the_paused_task_that_it_was_for_has_been_lost() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone(), child.clone()]);
    let (task, place, why) = (top.task, top.place, String::new());
    bench.tell(N1, Notice::Retrying { task, place, failed: 1, on: None, fate: Fate::Ownerless, why });
    bench.engine.on_member(&member(N3, false));
    bench.tell(N2, retrying(&child));
    bench.tell(N1, Notice::Adopted(top.at.ticket, task, 2));

    let again = Who { attempt: 2, at: who(4, N2).at, ..child };
    bench.tell(N2, paused(&[top, parent, again], 1, Reason::Hardcoded, None));
    assert!(bench.collect().is_some());
}

fn ended(failed: &Who) -> Notice {
    let (task, place, on) = (failed.task, failed.place, Some(failed.at.peer));
    Notice::Retrying { task, place, failed: failed.attempt, on, fate: Fate::Ended, why: String::new() }
}

/// The same call on the same node, launched by another attempt of its parent.
fn relaunched(old: &Who) -> Who {
    let at = AttemptAt { ticket: Ticket(old.at.ticket.0 + 100), ..old.at };
    let task = hopstep_protocol::TaskId { origin: 10, ..old.task };
    Who { at, task, ..old.clone() }
}

#[test]
fn a_paused_task_is_adopted_before_an_older_attempt_at_its_place() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone()]);
    bench.tell(N2, Notice::Resumed(StopId { ticket: parent.at.ticket, serial: 1 }));
    bench.stop_at(&[top.clone(), parent.clone(), child.clone()]);
    bench.tell(N3, ended(&top));
    bench.tell(N2, Notice::Over(parent.at.ticket));

    let (top_again, parent_again) = (Who { attempt: 2, at: relaunched(&top).at, ..top }, relaunched(&parent));
    bench.stop_at(&[top_again.clone(), parent_again.clone()]);
    bench.tell(N3, ended(&top_again));
    bench.tell(N3, Notice::Adopted(child.at.ticket, relaunched(&child).task, 1));
    assert_eq!(first_offer(&bench.sent(), &parent), Some(parent_again.at));
}

#[test]
fn a_stop_that_overtakes_the_news_of_an_adoption_is_shown() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone(), child]);
    bench.tell(N3, retrying(&top));
    let sibling = who(4, N3);
    bench.tell(N3, paused(&[top, parent, sibling.clone()], 1, Reason::Hardcoded, None));
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_some());
    assert_eq!(first_offer(&bench.sent(), &sibling), Some(sibling.at));
}

#[test]
fn a_stop_below_an_offer_that_is_over_runs_on() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone(), child]);
    bench.tell(N3, retrying(&top));
    bench.tell(N2, Notice::Over(parent.at.ticket));
    bench.tell(N3, paused(&[top, parent, who(4, N3)], 1, Reason::Hardcoded, None));
    assert!(bench.collect().is_none());
}

#[test]
fn a_stop_counts_below_a_lost_attempt_whose_node_still_answers() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone(), child]);
    let (task, place, on) = (parent.task, parent.place, Some(N2));
    bench.tell(N1, Notice::Retrying { task, place, failed: 1, on, fate: Fate::CutOff, why: String::new() });
    bench.tell(N3, paused(&[top, parent, who(4, N3)], 1, Reason::Hardcoded, None));
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_some());
}

#[test]
fn a_stop_runs_on_if_the_offer_above_it_ends_before_the_nodes_know_of_it() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone(), child]);
    bench.tell(N3, retrying(&top));
    bench.tell(N3, paused(&[top, parent.clone(), who(4, N3)], 1, Reason::Hardcoded, None));
    bench.tell(N2, Notice::Over(parent.at.ticket));
    bench.acknowledge(&[N1, N2, N3]);
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_none());
    assert!(bench.sent().iter().any(|sent| matches!(sent, (N3, Command::Move { .. }))));
}

#[test]
fn a_stop_is_shown_if_its_offer_is_taken_while_it_is_being_withdrawn() {
    let (mut bench, [top, parent, child], late) = (Bench::new(), family(), who(4, N3));
    bench.stop_at(&[top.clone(), parent.clone(), child]);
    bench.tell(N3, retrying(&top));
    bench.tell(N3, paused(&[top, parent.clone(), late.clone()], 1, Reason::Hardcoded, None));
    bench.tell(N2, Notice::Over(parent.at.ticket));
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_none());
    bench.tell(N3, Notice::Adopted(late.at.ticket, who(5, N3).task, 1));
    assert_eq!(first_offer(&bench.sent(), &late), Some(late.at), "another launch may be about to come");
    bench.pass(SECOND);
    assert!(matches!(bench.collect(), Some(Ok(Reply::Stop(stop))) if stop.task == late.task));
}

#[test]
fn an_offer_that_is_on_trial_vouches_for_no_other_stop() {
    let (mut bench, [top, parent, child], late) = (Bench::new(), family(), who(4, N3));
    bench.stop_at(&[top.clone(), parent.clone(), child]);
    bench.tell(N3, retrying(&top));
    let line = [top, parent.clone(), late.clone(), who(5, N3)];
    bench.tell(N3, paused(&line, 1, Reason::Hardcoded, None));
    bench.tell(N3, paused(&line[..3], 1, Reason::Hardcoded, None));
    bench.tell(N2, Notice::Over(parent.at.ticket));
    bench.acknowledge(&[N1, N2, N3]);
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_none());
    assert_eq!(first_offer(&bench.sent(), &late), None);
}

#[test]
fn a_stop_in_a_retry_is_offered_to_what_is_left_of_other_attempts() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.tell(N3, ended(&parent));
    bench.stop_at(&[top, Who { attempt: 2, ..parent }, child.clone()]);
    assert_eq!(first_offer(&bench.sent(), &child), Some(child.at));
}

#[test]
fn an_owner_that_is_cut_off_from_a_paused_task_takes_it_back_until_its_machine_is_evicted() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    let stop = bench.stop_at(&[top, parent, child.clone()]);
    let (task, place, on) = (child.task, child.place, Some(N3));
    let cut_off =
        |failed| Notice::Retrying { task, place, failed, on, fate: Fate::CutOff, why: String::new() };
    for failed in 1..=3 {
        bench.tell(N2, cut_off(failed));
        assert_eq!(first_offer(&bench.sent(), &child), Some(child.at));
        assert_eq!(bench.engine.stops()[0].key, stop.key);
    }
    bench.quiet(N3, true);
    bench.tell(N2, cut_off(4));
    assert!(!bench.sent().iter().any(|sent| matches!(sent, (N3, Command::Discard(_)))));
    bench.tell(N2, retrying(&Who { attempt: 5, ..child }));
    assert!(bench.sent().iter().any(|sent| matches!(sent, (N3, Command::Discard(_)))));
}

#[test]
fn an_owner_that_has_two_names_for_a_paused_task_takes_it_back_under_both() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top, parent.clone(), child.clone()]);
    bench.tell(N1, ended(&parent));
    bench.tell(N3, Notice::Adopted(child.at.ticket, relaunched(&child).task, 1));
    for Who { task, place, .. } in [child.clone(), relaunched(&child)] {
        let (on, fate, why) = (Some(N3), Fate::CutOff, String::new());
        bench.tell(N2, Notice::Retrying { task, place, failed: 1, on, fate, why });
    }
    assert!(!bench.sent().iter().any(|(_, command)| matches!(command, Command::Discard(_))));
    assert_eq!(bench.engine.stops().len(), 1);
}

#[test]
fn an_attach_shows_stops_in_an_attempt_whose_number_the_session_had_only_guessed() {
    let (mut bench, client) = (Bench::new(), JOB.client().unwrap());
    let top = Who { task: JOB.0, ..who(1, N1) };
    bench.tell(N3, ended(&top));
    let (task, place, why) = (top.task, top.place, String::new());
    bench.tell(N2, Notice::Retrying { task, place, failed: 1, on: None, fate: Fate::Ownerless, why });
    bench.tell(client, Notice::Subscribe);
    bench.ask(Request::Attach(JOB));
    let unmarked = Who { attempt: 2, at: who(2, N2).at, ..top };
    bench.tell(N2, Notice::Top(unmarked.clone()));
    bench.stop_at(&[unmarked]);
}

#[test]
fn a_launch_that_differs_only_in_its_arguments_is_reported_once() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top, parent.clone(), child.clone()]);
    bench.tell(N1, retrying(&parent));
    let Who { task, turn, function, .. } = relaunched(&child);
    let unequal = Relaunch { task, parent: parent.place, place: who(4, N3).place, turn, function };
    let mut told = |launch: Relaunch| {
        bench.tell(N1, Notice::Relaunched(launch));
        bench.events().iter().filter(|kind| **kind == EventKind::Relaunched).count()
    };
    assert_eq!(told(Relaunch { turn: turn + 1, ..unequal.clone() }), 0);
    assert_eq!(told(Relaunch { place: child.place, ..unequal.clone() }), 0);
    assert_eq!(told(Relaunch { function: "another".into(), ..unequal.clone() }), 0);
    assert_eq!([told(unequal.clone()), told(unequal)], [1, 1]);
}

/// Until a command reaches it, it takes the session for ended, and runs a retry's launches with no offers.
#[test]
fn an_adopted_task_stays_on_offer_for_as_long_as_it_runs() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone(), child.clone()]);
    bench.tell(N1, retrying(&parent));
    bench.tell(N3, Notice::Adopted(child.at.ticket, relaunched(&child).task, 1));
    bench.tell(N3, Notice::Resumed(StopId { ticket: child.at.ticket, serial: 1 }));
    bench.pass(600 * SECOND);
    bench.tell(N3, ended(&top));
    assert_eq!(first_offer(&bench.sent(), &child), Some(child.at));
    bench.tell(N3, Notice::Over(child.at.ticket));
    let Some((_, Command::Configure(config))) = bench.sent().pop() else { panic!("the nodes are told") };
    assert!(config.offers.iter().all(|(_, at)| *at != child.at));
}

#[test]
fn an_attach_shows_stops_in_a_job_whose_new_owner_used_a_number_again() {
    let (mut bench, top) = (Bench::new(), who(1, N1));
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
fn a_stop_below_a_task_that_once_paused_and_is_over_runs_on() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone()]);
    bench.tell(N2, Notice::Resumed(StopId { ticket: parent.at.ticket, serial: 1 }));
    bench.tell(N3, ended(&top));
    bench.tell(N2, Notice::Over(parent.at.ticket));
    bench.tell(N3, paused(&[top, parent, child], 1, Reason::Hardcoded, None));
    bench.acknowledge(&[N1, N2, N3]);
    assert!(bench.collect().is_none());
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
        let (task, place, why) = (top.task, top.place, String::new());
        bench.tell(owner, Notice::Retrying { task, place, failed, on: None, fate: Fate::Ownerless, why });
    }
    bench.stop_at(&[Who { attempt: 3, ..top }]);
}

#[test]
fn a_task_that_its_owner_is_about_to_take_back_is_not_discarded_when_it_stops() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top.clone(), parent.clone(), child]);
    let (task, place, on) = (parent.task, parent.place, Some(N2));
    bench.tell(N1, Notice::Retrying { task, place, failed: 1, on, fate: Fate::CutOff, why: String::new() });
    bench.stop_at(&[top, parent]);
}

#[test]
fn an_owners_news_of_an_eviction_ends_the_sessions_word_before_a_retry() {
    let (mut bench, chain) = (Bench::new(), family());
    bench.tell(N3, Notice::Unsure(1));
    bench.sent();
    bench.tell(N1, Notice::Evicted(vec![N3]));
    let Who { task, place, .. } = chain[2];
    let (on, fate, why) = (Some(N2), Fate::Ownerless, String::new());
    bench.tell(N1, Notice::Retrying { task, place, failed: 1, on, fate, why });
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
fn a_paused_task_is_taken_back_though_its_adopter_is_cut_off_before_the_adoption_is_heard_of() {
    let (mut bench, [top, parent, child]) = (Bench::new(), family());
    bench.stop_at(&[top, parent.clone(), child.clone()]);
    bench.tell(N1, ended(&parent));
    let cut_off = |task, place| Notice::Retrying {
        task,
        place,
        failed: 1,
        on: Some(N3),
        fate: Fate::CutOff,
        why: String::new(),
    };
    let (adopter, stranger) = (who(4, N3), who(5, N3));
    bench.tell(N2, cut_off(adopter.task, child.place));
    bench.tell(N3, Notice::Adopted(child.at.ticket, adopter.task, 1));
    bench.tell(N1, cut_off(stranger.task, stranger.place));
    assert!(!bench.sent().iter().any(|(_, command)| matches!(command, Command::Discard(_))));
}
