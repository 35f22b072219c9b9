use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        cases: 3000,
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_messages_break_a_runtime(bytes in vec(any::<u8>(), 0..3000)) {
        hopstep_noise::runtime(&bytes);
    }

    #[test]
    fn no_messages_break_a_session(bytes in vec(any::<u8>(), 0..3000)) {
        hopstep_noise::session(&bytes);
    }
}
