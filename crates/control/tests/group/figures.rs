//! The figures in journal 3087. Each prints its own, and is run by hand.

use std::time::{Duration, Instant};

use hopstep_control::Event;
use hopstep_protocol::saved::{JobRequest, JobState, JobStatus, Search};

use crate::rig::{Rig, block_on, finish, save};

#[test]
#[ignore = "a measurement"]
fn start_up() {
    for size in [1, 5, 100] {
        let start = Instant::now();
        let mut rig = Rig::up(size);
        let first = start.elapsed();
        rig.nodes.clear();
        let start = Instant::now();
        rig.start_all();
        println!("{size} nodes: {first:.0?} to start, {:.0?} to restart", start.elapsed());
    }
}

#[test]
#[ignore = "a measurement"]
fn saved_jobs_a_second() {
    const IN_FLIGHT_EACH: usize = 400;
    const ROUNDS: usize = 100;
    let mut rig = Rig::up(5);
    let start = Instant::now();
    let requests: [fn(&str) -> JobRequest; 2] = [|key| save(key, [0; 200]), |key| finish(key, [0; 200])];
    for round in 0..ROUNDS {
        for request in requests {
            for (index, node) in &rig.nodes {
                (0..IN_FLIGHT_EACH).for_each(|n| node.control.ask(request(&format!("{round} {index} {n}"))));
            }
            rig.until(|rig| rig.nodes.values().all(|node| node.statuses.len() == IN_FLIGHT_EACH));
            for node in rig.nodes.values_mut() {
                node.assigned.clear();
                assert!(
                    node.statuses
                        .drain()
                        .all(|(_, it)| matches!(it, JobStatus::Running { .. } | JobStatus::Done(..)))
                );
            }
        }
    }
    let jobs = ROUNDS * IN_FLIGHT_EACH * rig.nodes.len();
    println!("{:.0} jobs a second, each saved and finished", jobs as f64 / start.elapsed().as_secs_f64());
}

#[test]
#[ignore = "a measurement"]
fn listing_a_million_jobs() {
    const JOBS: usize = 1_000_000;
    const IN_FLIGHT: usize = 5_000;
    let mut rig = Rig::up(1);
    for round in 0..JOBS / IN_FLIGHT {
        let keys = (0..IN_FLIGHT).map(|n| format!("{round} {n}"));
        rig.ask_all(0, keys.clone().map(|key| save(&key, [0; 20])));
        rig.ask_all(0, keys.map(|key| finish(&key, [0; 20])));
        rig.nodes.get_mut(&0).unwrap().assigned.clear();
    }
    let node = rig.nodes.get_mut(&0).unwrap();
    let (control, events, mut serial) = (&node.control, &mut node.events, 0);
    let list = |state| {
        let (mut search, mut rows) = (Search { state, ..Search::default() }, 0);
        loop {
            let page = block_on(control.list(search.clone())).unwrap();
            (search.from, rows) = (page.next, rows + page.rows.len());
            if page.next.is_none() {
                return rows;
            }
        }
    };
    let idle = || (std::thread::sleep(Duration::from_secs(3)), 0).1;
    let beside: [(_, &(dyn Fn() -> usize + Sync)); 3] =
        [("no listing", &idle), ("all", &|| list(None)), ("failed", &|| list(Some(JobState::Failed)))];
    for (name, work) in [beside; 3].concat() {
        std::thread::scope(|scope| {
            let (start, listing, mut saves) = (Instant::now(), scope.spawn(work), Vec::new());
            while !listing.is_finished() {
                let (request, asked) = (save(&serial.to_string(), [0; 20]), Instant::now());
                control.ask(request);
                while !matches!(events.blocking_recv(), Some(Event::JobStatus(..))) {}
                saves.push(asked.elapsed());
                serial += 1;
            }
            saves.sort();
            let [median, p99, worst] = [50, 99, 100].map(|it| saves[(saves.len() - 1) * it / 100]);
            let (rows, took) = (listing.join().unwrap(), start.elapsed());
            println!(
                "{name}: {rows} rows in {took:.1?}; a save takes {median:.1?}, {p99:.1?} at p99, {worst:.1?} at worst"
            );
        });
    }
}
