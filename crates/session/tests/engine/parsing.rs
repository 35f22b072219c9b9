use hopstep_session::{Hits, Location, PointSpec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn location(text: &str) -> Option<Location> {
    text.parse::<PointSpec>().ok().map(|spec| spec.location)
}

#[test]
fn a_dotted_name_is_kept_whole_but_a_bare_file_is_a_mistake() {
    assert_eq!(location(" pricing.Router.price "), Some(Location::Function("pricing.Router.price".into())));
    assert_eq!(location("pricing.py"), None);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn any_path_survives_in_a_location(file in "[^\\s]\\PC{0,20}[^\\s]", line in 1..u32::MAX) {
        prop_assert_eq!(location(&format!("{file}:{line}")), Some(Location::Line { file, line }));
    }

    #[test]
    fn what_is_accepted_is_never_empty_or_line_zero(text in "\\PC{0,6}[:.]?[0-9]{0,12}") {
        match location(&text) {
            Some(Location::Line { file, line }) => prop_assert!(!file.is_empty() && line > 0),
            Some(Location::Function(name)) => prop_assert!(!name.is_empty()),
            None => {}
        }
    }

    #[test]
    fn a_hit_count_reads_back_as_it_is_shown(text in "[=>%é ]{0,2}[0-9]{0,21}") {
        if let Ok(hits) = text.parse::<Hits>() {
            prop_assert_eq!(hits.to_string().parse::<Hits>().ok(), Some(hits));
        }
    }
}
