use std::collections::{BTreeSet, HashMap};
use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

fn place(folder: &std::path::Path, authority: &str) -> Place {
    Place { folder: folder.join("witness"), authority: authority.into() }
}

#[test]
fn a_mark_is_made_once_and_moved_only_from_where_it_is() {
    let share = tempfile::tempdir().unwrap();
    let (folder, [first, second, third]) =
        (Folder(place(share.path(), "ours")), [1, 2, 3].map(|it| Mark::new(Era(7), Stamp(it))));
    assert_eq!((folder.read().unwrap(), folder.swap(first, second).unwrap()), (None, false));
    assert!(folder.create(first).is_err() && prepare_witness(&folder.0.folder).is_err());
    fs::create_dir(&folder.0.folder).unwrap();
    assert!(!folder.is_blank().unwrap());
    prepare_witness(&folder.0.folder).unwrap();
    assert!(folder.is_blank().unwrap());
    assert_eq!([first, second].map(|it| folder.create(it).unwrap()), [true, false]);
    prepare_witness(&folder.0.folder).unwrap();
    assert!(!folder.is_blank().unwrap());
    assert_eq!([second, third].map(|it| folder.swap(first, it).unwrap()), [true, false]);
    assert_eq!(folder.read().unwrap(), Some(second));
    assert_eq!([1, 2].map(|it| folder.bind_restore(Era(9), Era(it)).unwrap()), [Era(1); 2]);
}

#[test]
fn revocations_are_kept_for_their_own_authority() {
    let share = tempfile::tempdir().unwrap();
    let names = BTreeSet::from(["ada".to_owned(), "../a b\n".to_owned()]);
    let shared = |authority, names| Folder(place(share.path(), authority)).share_revoked(names).unwrap();
    let none = BTreeSet::new();
    assert_eq!(shared("ours", &names), names);
    fs::write(share.path().join("witness/revoked/ours/.tmp-draft"), "ad").unwrap();
    assert_eq!([shared("ours", &none), shared("theirs", &none)], [names.clone(), none.clone()]);
}

#[test]
fn the_history_has_the_bytes_that_are_on_users_disks() {
    let (mut history, place) = (History::default(), Place { folder: "/w".into(), authority: "a".into() });
    let wait = WitnessWait { notice: "n".into(), token: 5, found: Some(Era(6)) };
    let changes = [
        WitnessChange::Give(place.clone(), Era(1)),
        WitnessChange::Noted(place),
        WitnessChange::Restart(Era(2)),
        WitnessChange::Wait(Some(wait)),
        WitnessChange::Accept { era: Era(3), found: Some(Era(6)) },
    ];
    changes.iter().for_each(|it| history.apply(it));
    history.add_stamp(Stamp(4), None);
    let bytes = b"\0\x02/w\x01a\x01\x01\x02/w\x01a\x02\x02\x04\x01\x01n\x05\x01\x06\x03\x03\x01\x06";
    assert_eq!(postcard::to_stdvec(&changes).unwrap(), bytes);
    assert_eq!(
        postcard::to_stdvec(&history).unwrap(),
        b"\x01\x02/w\x01a\x04\x01\x02\x06\x03\x01\x04\x01\0\0\0"
    );
}

/// A cluster, with its leader's memory.
#[derive(Clone, Default)]
struct Branch {
    history: History,
    /// Each key's value.
    saved: HashMap<u8, u64>,
    noted: Option<Stamp>,
    /// A swap that is on its way, and what it confirms.
    swap: Option<(Mark, Mark, HashMap<u8, u64>)>,
}

/// Any branch may be copied at any step, and every copy runs on. That covers rollbacks, clones and split majorities.
#[test]
fn between_two_tokens_no_key_gets_two_values_and_an_only_branch_is_never_refused() {
    for seed in 0..5000 {
        let (mut rng, mut first, may_copy) = (StdRng::seed_from_u64(seed), Branch::default(), seed % 5 > 0);
        first.history.apply(&WitnessChange::Restart(Era(0)));
        first.history.add_stamp(Stamp(0), None);
        let (mut branches, mut mark, mut confirmed) =
            (vec![first], Mark::new(Era(0), Stamp(0)), HashMap::new());
        for step in 1..100 {
            let at = rng.random_range(0..branches.len());
            let it = &mut branches[at];
            match rng.random_range(0..20) {
                0..2 if may_copy => branches.extend_from_within(at..=at),
                2 => {
                    let (era, found) = (Era(step), Some(mark.era));
                    let tokens = [WitnessChange::Restart(era), WitnessChange::Accept { era, found }];
                    it.history.apply(&tokens[rng.random_range(0..2)]);
                    it.history.add_stamp(Stamp(step), None);
                }
                // Another leader.
                3 => (it.noted, it.swap) = (None, None),
                4..10 => {
                    it.saved.entry(rng.random_range(0..8)).or_insert(step);
                    it.history.add_stamp(Stamp(step), it.noted);
                }
                _ => match it.swap.take() {
                    Some((old, new, saved)) if old == mark => {
                        confirmed.retain(|_, _| new.era == old.era);
                        assert!(confirmed.iter().all(|(key, value)| saved.get(key) == Some(value)), "{seed}");
                        (mark, it.noted, confirmed) = (new, Some(new.stamp), saved);
                    }
                    _ if it.history.standing(&mark) == Standing::MayNote => {
                        let new = Mark::new(it.history.era().unwrap(), it.history.stamp().unwrap());
                        it.swap = Some((mark, new, it.saved.clone()));
                    }
                    _ => assert!(may_copy, "{seed}"),
                },
            }
        }
    }
}
