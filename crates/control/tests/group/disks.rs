//! Lost, empty and old disks.

use std::path::Path;
use std::time::Duration;

use hopstep_protocol::saved::JobStatus;
use rand::prelude::*;

use crate::rig::{Rig, block_on, copy, done, find, finish, id, job, save};

/// Longer than restarted voters wait for anything.
const PAST_PATIENCE: Duration = Duration::from_secs(18);

/// All are down. `fresh` is on the disks of n2, n3 and n4 alone, and n2 and n3 have backups from before it.
fn with_a_result_on_three_disks() -> Rig {
    let mut rig = Rig::up(5);
    rig.complete(4, "early");
    rig.nodes.clear();
    rig.back_up(2);
    rig.back_up(3);
    rig.start_all();
    rig.kill(0);
    rig.kill(1);
    rig.complete(4, "fresh");
    rig.nodes.clear();
    rig
}

#[test]
fn a_result_outlasts_two_lost_machines_and_a_restart_of_the_rest() {
    let mut rig = with_a_result_on_three_disks();
    [0, 1, 4].into_iter().for_each(|index| rig.start(index));
    rig.until(|rig| rig.nodes.values().all(|node| node.joined));
    let wait = rig.nodes[&0].control.group().wait.unwrap();
    assert_eq!(wait.missing, ["n2", "n3"]);
    block_on(rig.nodes[&0].control.accept_data_loss(wait.token)).unwrap();
    rig.assert_complete("early");
    rig.assert_complete("fresh");
}

#[test]
fn four_old_disks_do_not_outvote_the_newest() {
    let mut rig = with_a_result_on_three_disks();
    rig.roll_back(2);
    rig.roll_back(3);
    rig.start_all();
    rig.assert_complete("fresh");
}

#[test]
fn empty_and_restored_disks_wait_for_the_voter_that_knows() {
    let mut rig = with_a_result_on_three_disks();
    rig.wipe(2);
    rig.restore(3);
    (0..4).for_each(|index| rig.start(index));
    assert!(!rig.holds_within(PAST_PATIENCE, |rig| rig.nodes.values().any(|node| node.joined)));
    rig.start(4);
    let wait = |rig: &Rig| rig.nodes[&0].control.group().wait.filter(|it| it.missing == ["n2", "n3"]);
    rig.until(|rig| rig.nodes.values().all(|node| node.joined) && wait(rig).is_some());
    block_on(rig.nodes[&0].control.accept_data_loss(wait(&rig).unwrap().token)).unwrap();
    rig.assert_complete("fresh");
}

#[test]
fn voters_that_are_wiped_in_turn_catch_up_each_time() {
    let mut rig = Rig::up(5);
    rig.complete(0, "kept");
    for pair in [[0, 1], [2, 3], [4, 0]] {
        for index in pair {
            rig.kill(index);
            rig.wipe(index);
        }
        pair.into_iter().for_each(|index| rig.start(index));
        rig.settle();
        rig.assert_complete("kept");
    }
}

#[test]
fn a_founders_disk_from_when_it_was_alone_starts_no_second_cluster() {
    let mut rig = Rig::new(5);
    rig.start_as(0, "n0", true).unwrap();
    rig.settle();
    rig.kill(0);
    rig.back_up(0);
    rig.start_all();
    rig.complete(1, "kept");
    rig.nodes.clear();
    rig.roll_back(0);
    rig.start_as(0, "n0", true).unwrap();
    rig.start_all();
    rig.assert_complete("kept");
}

#[test]
fn a_wiped_founder_that_is_told_to_found_again_joins_its_cluster() {
    let mut rig = Rig::up(3);
    rig.complete(1, "kept");
    rig.kill(0);
    rig.wipe(0);
    rig.start_as(0, "n0", true).unwrap();
    rig.settle();
    assert_eq!(rig.ask(0, find("kept")), rig.ask(1, find("kept")));
    rig.assert_complete("kept");
}

#[test]
fn new_voters_get_a_snapshot_once_the_log_is_gone() {
    let mut rig = Rig::new(3);
    rig.start_as(0, "n0", true).unwrap();
    rig.complete(0, "first");
    for round in 0..12 {
        let key = round.to_string();
        rig.ask(0, save(&key, vec![round; 20 << 20]));
        rig.ask(0, finish(&key, vec![round; 1 << 20]));
        std::thread::sleep(Duration::from_millis(300));
    }
    let log = rig.data_dir(0).join("control/store/log.redb");
    assert!(std::os::unix::fs::MetadataExt::blocks(&log.metadata().unwrap()) * 512 < 12 * (21 << 20));
    rig.start_all();
    rig.kill(0);
    rig.assert_complete("first");
    assert!(rig.ask(1, find("11")) == done(vec![11; 1 << 20]));
}

#[test]
fn a_store_of_format_1_still_opens() {
    let mut rig = Rig::new(1);
    copy(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1"),
        &rig.data_dir(0).join("control/store"),
    );
    rig.start_all();
    rig.assert_complete("finished");
    assert_eq!(rig.ask(0, find("pending")), JobStatus::Running { owner: rig.nodes[&0].peer });
    rig.until(|rig| !rig.nodes[&0].assigned.is_empty());
    assert_eq!(rig.nodes[&0].assigned[0].job, job("pending", "args"));
    assert_eq!(rig.nodes[&0].revoked, ["mallory"]);
}

#[test]
fn results_of_format_1_expire_a_retention_time_after_the_upgrade() {
    let mut rig = Rig::new(1);
    let format_1 = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1");
    copy(&format_1, &rig.data_dir(0).join("control/store"));
    rig.retention = Duration::from_secs(2);
    let began = std::time::Instant::now();
    rig.start_all();
    while rig.ask(0, find("finished")) != JobStatus::Unknown {
        assert!(began.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(began.elapsed() >= rig.retention);
}

#[test]
fn no_acknowledged_result_is_lost_under_seeded_crashes_and_disk_faults() {
    let mut random = StdRng::seed_from_u64(1);
    let mut rig = Rig::up(5);
    (0..5).for_each(|index| {
        rig.kill(index);
        rig.back_up(index);
        rig.start_all();
    });
    for round in 0..8 {
        let mut order = [0, 1, 2, 3, 4];
        order.shuffle(&mut random);
        rig.complete(order[0], &round.to_string());
        for (place, &index) in order[..random.random_range(1..=5)].iter().enumerate() {
            rig.kill(index);
            match random.random_range(0..2) {
                _ if place >= 2 => {}
                0 => rig.wipe(index),
                _ => rig.roll_back(index),
            }
        }
        rig.start_all();
        (0..=round).for_each(|earlier| rig.assert_complete(&earlier.to_string()));
    }
}

/// `unshare -rm sh -c 'mount -t tmpfs -o size=64m none /mnt && TMPDIR=/mnt TEST_BINARY --ignored full_disk'`
#[test]
#[ignore = "fills the file system of TMPDIR, which must be a small one"]
fn a_full_disk_refuses_jobs_and_keeps_results_waiting() {
    let mut rig = Rig::up(1);
    assert!(rustix::fs::statvfs(rig.data_dir(0)).is_ok_and(|disk| disk.f_blocks * disk.f_frsize < 1 << 30));
    rig.complete(0, "before");
    rig.ask(0, save("running", "args"));
    let ballast = rig.data_dir(0).join("ballast");
    std::io::copy(&mut std::io::repeat(1), &mut std::fs::File::create(&ballast).unwrap()).unwrap_err();

    assert!(matches!(rig.ask(0, save("new", "args")), JobStatus::Refused(why) if why.contains("disk")));
    rig.nodes[&0].control.ask(finish("running", "late"));
    rig.assert_complete("before");
    // A revocation is not held back, so it runs into the full disk and stops the replica.
    assert!(block_on(rig.nodes[&0].control.revoke("x".repeat(1 << 20))).is_err());
    assert!(matches!(rig.ask(0, save("new", "args")), JobStatus::Refused(_)));

    std::fs::remove_file(ballast).unwrap();
    rig.until(|rig| rig.nodes[&0].statuses.get(&id("running")) == Some(&done("late")));
    rig.nodes.get_mut(&0).unwrap().statuses.clear();
    rig.complete(0, "after");
    rig.assert_complete("before");
}
