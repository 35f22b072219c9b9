use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use hopstep_protocol::saved::{Assigned, JobRequest, JobStatus};

use crate::rig::{Rig, block_on, done, find, finish, id, job, save};

#[test]
fn the_first_job_and_the_first_result_count() {
    let mut rig = Rig::up(3);
    let running = JobStatus::Running { owner: rig.nodes[&1].peer };
    assert_eq!(rig.ask(2, find("a")), JobStatus::Unknown);
    assert_eq!(rig.ask(2, finish("a", "too early")), JobStatus::Unknown);
    assert_eq!(rig.ask(1, save("a", "first")), running);
    assert_eq!(rig.ask(1, save("a", "second")), running);
    assert_eq!(rig.ask(2, save("a", "third")), running);
    assert_eq!(
        rig.nodes[&1].assigned,
        [Assigned { job: job("a", "first"), takeovers: 0, retries: Default::default() }]
    );
    assert_eq!(rig.nodes[&2].assigned, []);

    assert_eq!(rig.ask(2, finish("a", "not the owner's")), running);
    assert_eq!(rig.ask(1, finish("a", "one")), done("one"));
    assert_eq!(rig.ask(2, finish("a", "two")), done("one"));
    assert_eq!(rig.ask(0, save("a", "again")), done("one"));
}

#[test]
fn a_lost_owners_jobs_are_spread_over_the_others_with_their_markers() {
    let mut rig = Rig::up(5);
    let owner = rig.leader();
    rig.ask_all(owner, (0..40).map(|n| save(&n.to_string(), [n; 500_000])));
    rig.ask(owner, JobRequest::Mark(id("7"), Some(Bytes::from("marker"))));
    rig.ask(owner, finish("0", "done"));
    rig.kill(owner);
    rig.until(|rig| rig.nodes.values().map(|node| node.assigned.len()).sum::<usize>() == 39);

    let mut seen = HashSet::new();
    for node in rig.nodes.values() {
        assert!(node.assigned.len() >= 9);
        for assigned in &node.assigned {
            let n = assigned.job.call.args.bytes[0];
            let mut expected = job(&n.to_string(), [n; 500_000]);
            expected.marker = (n == 7).then(|| Bytes::from("marker"));
            assert!(*assigned == Assigned { job: expected, takeovers: 1, retries: Default::default() });
            assert!(n > 0 && seen.insert(n));
        }
    }
}

#[test]
fn unfinished_jobs_run_again_after_a_clean_stop_of_all_nodes() {
    let mut rig = Rig::up(3);
    rig.ask(2, save("a", "args"));
    for node in std::mem::take(&mut rig.nodes).into_values().rev() {
        block_on(node.control.leave());
    }
    rig.start_all();
    rig.until(|rig| rig.nodes.values().any(|node| !node.assigned.is_empty()));
    let (&successor, node) = rig.nodes.iter().find(|(_, node)| !node.assigned.is_empty()).unwrap();
    assert_eq!(node.assigned[0].job, job("a", "args"));
    assert_eq!(rig.ask(0, find("a")), JobStatus::Running { owner: rig.nodes[&successor].peer });
}

#[test]
fn requests_in_flight_outlast_the_leader_and_each_job_is_assigned_once() {
    let mut rig = Rig::up(5);
    let leader = rig.leader();
    let asker = (leader + 1) % 5;
    (0..5000).for_each(|n| rig.nodes[&asker].control.ask(save(&n.to_string(), [0; 2000])));
    rig.until(|rig| !rig.nodes[&asker].statuses.is_empty());
    rig.kill(leader);
    rig.until(|rig| rig.nodes[&asker].statuses.len() == 5000);
    let node = &rig.nodes[&asker];
    assert!(node.statuses.values().all(|status| *status == JobStatus::Running { owner: node.peer }));
    assert_eq!(node.assigned.len(), 5000);
}

#[test]
fn a_full_store_refuses_jobs_takes_results_and_frees_room_only_by_age() {
    let mut rig = Rig::new(1);
    (rig.store_limit_bytes, rig.retention) = (100_000, Duration::from_secs(3));
    rig.start_all();
    // The 10 KB of code is stored once, or a third of these would not fit.
    for key in ["a", "b", "c", "d"] {
        assert!(matches!(rig.ask(0, save(key, [0; 20_000])), JobStatus::Running { .. }));
    }
    assert!(matches!(rig.ask(0, save("e", [0; 20_000])), JobStatus::Refused(why) if why.contains("is full")));
    assert_eq!(rig.ask(0, find("e")), JobStatus::Unknown);
    assert_eq!(rig.ask(0, finish("a", [1; 200_000])), done([1; 200_000]));
    assert_eq!(rig.ask(0, save("a", [0; 20_000])), done([1; 200_000]));

    while rig.ask(0, find("a")) != JobStatus::Unknown {
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(matches!(rig.ask(0, find("b")), JobStatus::Running { .. }));
    assert!(matches!(rig.ask(0, save("e", [0; 20_000])), JobStatus::Running { .. }));
}

#[test]
fn values_of_100_mb_evict_nobody() {
    let mut rig = Rig::up(3);
    let value = vec![5; 100_000_000];
    assert!(matches!(rig.ask(1, save("big", &value)), JobStatus::Running { .. }));
    rig.ask(1, finish("big", &value));
    assert!(rig.ask(2, find("big")) == done(&value));
    assert!(rig.nodes.values().all(|node| node.members.iter().all(|member| member.up)));
}

#[test]
fn a_result_ages_across_leaders_that_each_last_less_than_the_retention_time() {
    let mut rig = Rig::new(1);
    rig.retention = Duration::from_secs(6);
    rig.start_all();
    let began = std::time::Instant::now();
    rig.complete(0, "a");
    while rig.ask(0, find("a")) != JobStatus::Unknown {
        assert!(began.elapsed() < Duration::from_secs(120));
        std::thread::sleep(Duration::from_millis(2500));
        rig.kill(0);
        rig.start_all();
    }
    assert!(began.elapsed() >= rig.retention);
}

#[test]
fn the_leaders_briefing_comes_ahead_of_a_job_that_is_taken_over() {
    let mut rig = Rig::up(3);
    let owner = rig.leader();
    rig.ask(owner, save("a", "first"));
    let briefing = vec![hopstep_protocol::peer::Message::AskInTouch];
    rig.nodes.values().for_each(|node| node.control.set_briefing(briefing.clone()));
    rig.kill(owner);
    rig.until(|rig| rig.nodes.values().any(|node| !node.assigned.is_empty()));
    let heir = rig.nodes.values().find(|node| !node.assigned.is_empty()).unwrap();
    assert_eq!(heir.briefed_after.first(), Some(&0));
}
