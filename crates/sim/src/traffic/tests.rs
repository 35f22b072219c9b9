//! The limits on times leave room for chance, as any change to the runtime draws other jobs. `hopstep-sim traffic` takes the same words.

use clap::Parser;

use super::{Record, Scenario};

/// In every scenario, all jobs end.
fn play(words: &str) -> Record {
    let record = Scenario::parse_from(["traffic"].into_iter().chain(words.split_whitespace())).play();
    println!("{words}\n{record}");
    assert!(record.unfinished == 0);
    record
}

fn assert_within_reach(record: &Record, until: u64) {
    let reaches = record.reaches(until);
    assert!(reaches.iter().all(|(nodes, filled)| *nodes as f64 <= (4.0 * filled).max(8.0)), "{reaches:?}");
}

#[test]
fn a_client_that_fills_two_nodes_of_hundreds_keeps_to_eight() {
    let record = play("--nodes 300 --clients 12 --load 0.076 --seconds 20");
    assert_within_reach(&record, 20);
    assert_eq!(record.reaches(20)[9].0, 8, "of twelve, a few may have had a busier spell");
    assert!(record.job_ms(5..20, 0.99) < 600.0);
}

#[test]
fn kestrels_jobs_keep_to_eight_nodes_and_end_within_100_ms() {
    let record = play("--kestrel --nodes 60 --clients 6 --load 0.17 --seconds 6");
    assert_within_reach(&record, 6);
    assert!(record.job_ms(2..6, 0.99) < 100.0 && record.share_away() > 0.5);
}

#[test]
fn a_batch_that_fills_every_slot_leaves_jobs_about_as_quick_as_before() {
    let day =
        "--kestrel --nodes 20 --clients 4 --load 0.18 --ramp-s 2 --seconds 9 --packet-us 240 --load-ms 30";
    let alone = play(day);
    let beside = play(&format!("{day} --batch 3 --batch-s 7 --batch-task-ms 50 --batch-sleeps"));
    assert!(beside.batch_share(7) > 0.9);
    assert!(beside.job_ms(4..9, 0.5) < 1.25 * alone.job_ms(4..9, 0.5));
    assert!(beside.job_ms(4..9, 0.99) < 2.5 * alone.job_ms(4..9, 0.99));
}

#[test]
fn overlapping_cells_keep_up_at_high_load() {
    for (load, limit) in [(0.6, 1200.0), (0.9, 3500.0)] {
        let record =
            play(&format!("--nodes 60 --clients 12 --services 4 --leaf-ms 80 --seconds 15 --load {load}"));
        assert_within_reach(&record, 15);
        assert!(record.job_ms(5..15, 0.99) < limit);
    }
}

#[test]
fn a_table_goes_once_to_each_of_eight_nodes() {
    let record = play("--nodes 200 --clients 4 --load 0.038 --table-mb 17 --seconds 15");
    assert!(record.copies() <= 8.0 && record.reaches(15).iter().all(|(nodes, _)| *nodes <= 8));
    assert!(record.job_ms(5..15, 0.99) < 600.0);
}

/// The keeper is in that zone.
#[test]
fn a_zone_that_returns_comes_back_a_few_nodes_at_a_time_and_warm() {
    let record = play("--nodes 90 --clients 9 --load 0.2 --import-ms 800 --cut 10 --back 20 --seconds 60");
    assert!(record.job_ms(15..60, 0.99) < 700.0);
    assert!(record.forks(20..30) * 4 < record.forks(0..10));
    let returned = |seconds| record.names(seconds).iter().filter(|name| *name % 3 == 0).count();
    assert!(returned(55..60) >= 18);
}

#[test]
fn a_deploy_keeps_its_services_nodes() {
    let record =
        play("--nodes 300 --clients 8 --services 2 --load 0.04 --import-ms 800 --deploy 15 --seconds 25");
    let (before, after) = (record.names(0..15), record.names(17..25));
    assert!(after.difference(&before).count() * 8 <= before.len());
    assert!(record.job_ms(15..25, 0.99) < 600.0);
}

#[test]
fn one_launcher_fills_an_idle_cluster_within_seconds() {
    for (words, second) in
        [("", 2), ("--nested", 2), ("--batch-task-ms 4000", 3), ("--nodes 40 --batch-task-ms 5", 3)]
    {
        let nodes = if words.contains("--nodes") { "" } else { "--nodes 200" };
        let record =
            play(&format!("{nodes} --clients 1 --load 0.001 --batch 1 --batch-s 4 --seconds 5 {words}"));
        assert!(record.batch_share(second) > 0.9, "{words}");
    }
}

#[test]
fn a_batch_that_comes_late_gets_its_share() {
    let record =
        play("--nodes 60 --clients 1 --load 0.001 --rivals 4 --batch 2 --batch-s 3 --batch-task-ms 100");
    assert!((6..10).map(|second| record.batch_share(second)).sum::<f64>() / 4.0 > 0.9 / 5.0);
}

/// One node alone takes two seconds to receive it.
#[test]
fn a_table_reaches_a_cell_as_soon_as_it_would_reach_one_node() {
    let record = play("--kestrel --nodes 30 --clients 1 --load 0.03 --table-mb 100 --seconds 5");
    assert!(record.job_ms(0..1, 1.0) < 2300.0 && record.worst_ms(3..5) < 150.0);
    assert_eq!(record.copies(), 8.0);
}

/// A node that relays it takes two seconds.
#[test]
fn a_busy_clients_cell_grows_while_its_table_is_on_its_way_and_takes_tasks_only_with_it() {
    let record = play("--kestrel --nodes 60 --clients 1 --load 0.09 --table-mb 50 --tunnel --seconds 6");
    assert_eq!(record.reaches(2)[0].0, 8);
    assert!((16..=32).contains(&record.reaches(4)[0].0) && record.copies() <= 32.0);
    assert!(record.worst_ms(4..6) < 250.0);
}

#[test]
fn a_burst_of_300_tasks_keeps_to_32_nodes() {
    let record =
        play("--nodes 200 --clients 1 --load 0.0001 --batch 1 --batch-task-ms 20 --batch-s 0.03 --seconds 4");
    assert!((8..=32).contains(&record.batch_reach(u64::MAX)));
}
