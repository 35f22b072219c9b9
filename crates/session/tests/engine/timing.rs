//! What the engine itself costs: `cargo test --release -p hopstep-session -- --ignored --nocapture`.

use std::time::Instant;

use hopstep_protocol::debug::*;
use hopstep_session::Reply;

use crate::bench::*;

const STEPS: u32 = 2_000;

#[test]
#[ignore = "a measurement"]
fn a_step_beside_many_paused_tasks() {
    for others in [0, 100, 999] {
        let mut bench = Bench::new();
        for serial in 0..others {
            bench.tell(N2, paused(&[who(2, N2)], serial, Reason::Hardcoded, None));
            bench.collect();
        }
        let chain = [who(1, N1)];
        let mut stop = bench.stop_at(&chain);
        let start = Instant::now();
        for serial in 1..=STEPS {
            let (call, step) = bench.step(&stop, Motion::Next);
            bench.tell(N1, Notice::Resumed(StopId { ticket: chain[0].at.ticket, serial }));
            bench.tell(N1, paused(&chain, serial + 1, Reason::Step, Some(step)));
            let Some(Ok(Reply::Stop(landing))) = bench.reply(call) else { panic!("no landing") };
            stop = landing;
        }
        println!("{others} other tasks paused: {:?} a step", start.elapsed() / STEPS);
    }
}
