//! A fixed set of seeds. `hopstep-sim replay SEED` shows any that fails.

use hopstep_sim::{FIRST_DUE, FIRST_STORM, FIRST_TIMED, FIRST_ZONED};

const SEEDS: u64 = 1600;
const STORMS: u64 = 500;
const ZONED: u64 = 400;
const TIMED: u64 = 1000;
const DUE: u64 = 900;

#[test]
fn the_promises_hold() {
    let report = hopstep_sim::run_all(0..SEEDS);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);

    // A generator or a model that stops reaching these would pass for nothing.
    for what in [
        "tasks run with no session",
        "landings of into",
        "landings of follow",
        "paused tasks adopted",
        "losses reported",
        "races over a paused task: judged",
        "timeouts that fired",
        "tasks caught",
        "attaches",
        "deadlines over a paused task: judged",
        "faults: client suspended",
    ] {
        assert!(report.counts.get(what) >= Some(&20), "too few {what}: {:#?}", report.counts);
    }
}

#[test]
fn the_promises_hold_in_storms() {
    let report = hopstep_sim::run_all(FIRST_STORM..FIRST_STORM + STORMS);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    assert!(report.counts.get("paused tasks adopted") >= Some(&200), "{:#?}", report.counts);
    assert!(report.counts.get("copies kept still") >= Some(&20), "{:#?}", report.counts);
    assert!(report.counts.get("launches that waited for a twin") >= Some(&20), "{:#?}", report.counts);
}

#[test]
fn the_promises_hold_when_zones_are_lost() {
    let report = hopstep_sim::run_all(FIRST_ZONED..FIRST_ZONED + ZONED);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    for what in ["faults: zone cut off", "faults: zone frozen", "faults: zone killed", "losses reported"] {
        assert!(report.counts.get(what) >= Some(&20), "too few {what}: {:#?}", report.counts);
    }
}

#[test]
fn a_session_changes_no_close_race_or_deadline() {
    let report = hopstep_sim::run_all(FIRST_TIMED..FIRST_TIMED + TIMED);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    assert!(report.counts.get("close deadlines after a pause") >= Some(&1000), "{:#?}", report.counts);
    assert!(report.counts.get("races over a paused task: judged") >= Some(&20), "{:#?}", report.counts);
}

#[test]
fn a_tasks_deadline_passes_on_time_and_never_for_a_pause() {
    let report = hopstep_sim::run_all(FIRST_DUE..FIRST_DUE + DUE);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    assert!(report.counts.get("deadlines that passed") >= Some(&200), "{:#?}", report.counts);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..50 {
        assert_eq!(hopstep_sim::run(seed, false).ok(), hopstep_sim::run(seed, false).ok(), "seed {seed}");
    }
}

#[test]
fn kestrel_gets_its_answers_through_a_loss_on_a_hundred_nodes() {
    assert_eq!(hopstep_sim::fleet::run(100), None);
}

/// Each must still show its own bug. Any change can give a seed another run.
#[test]
#[should_panic(expected = "open bug")]
fn the_known_seeds_break_no_rule() {
    let known = [
        (2043014988, "other timeouts fire"),
        (1000100579, "a wait's timeout stays stopped"),
        (2043005149, "copy stands still"),
        (5042029113, "no wait time out"),
        (2043003790, "nothing leaks"),
        (3043001956, "nothing leaks"),
    ];
    let broken = known.map(|(seed, _)| hopstep_sim::run(seed, false).err().map(|it| it.rule));
    for ((seed, rule), broken) in known.into_iter().zip(broken) {
        let breaks_it = broken.is_some_and(|it| it.contains(rule));
        assert!(breaks_it, "{seed} does not break {rule:?} now: find another, or drop the issue");
    }
    assert_eq!(broken, [None; 6], "open bug");
}
