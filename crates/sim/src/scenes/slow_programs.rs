//! Expected failures of the generator. It can write a program that is slower than its own timeouts, with no debugger.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::world::World;

/// A seed's program does not drift with the code. Its order of events does, so this tries many.
fn can_break(seed: u64, rule: &str) -> bool {
    (0..500).any(|order| {
        let mut world = World::new(seed, false);
        (world.cx.rng, world.faults.budget) = (SmallRng::seed_from_u64(order), 0);
        world.run();
        world.cx.oracle.violation.is_some_and(|(broken, _)| broken == rule)
    })
}

#[test]
fn the_messages_of_a_long_ring_still_take_more_than_its_margin() {
    assert!(can_break(5_000_044_834, "a pause lets no late result meet its deadline"));
}

#[test]
fn the_nested_retries_of_a_storm_still_take_more_than_a_generous_timeout() {
    assert!(can_break(1_200_023_563, "a pause makes no wait time out"));
}
