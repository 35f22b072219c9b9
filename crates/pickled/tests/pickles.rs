//! Pickles that Python really writes, and bytes that it never would.

use std::process::Command;

use hopstep_pickled::{MAX_DEPTH, MAX_STEPS, arguments, changes, digest, modules, summary};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const PRELUDE: &str = r#"
import collections as c, dataclasses, decimal, enum, pickle, sys, types
from collections import deque
from datetime import time
from decimal import Decimal
from fractions import Fraction
from uuid import UUID
class Masked(str): pass
class Headers(dict): pass
class Tokens(list): pass
class Amount(Decimal): pass
class Key(enum.Enum): LIVE = "secret"
Pair = c.namedtuple("Pair", "user password")
@dataclasses.dataclass
class Leg:
    km: object
    lane: object = None
class Set:
    def __init__(self, state): self.state = state
    def __reduce__(self): return Set, (None,), self.state, None, None, print
def ring(*items):
    made = list(items); made.append(made); return made
def knot(**fields):
    made = ([], fields); made[0].append(made); return made
def doubled(times):
    made = []
    for _ in range(times): made = [made, made]
    return made
word, same = "lane-x", "".join(["lane", "-x"])
colliding = [name for name in map(str, range(999)) if hash(name) % 8 == 0][:2]
for source in sys.argv[2:]:
    print(pickle.dumps(eval(source), int(sys.argv[1])).hex())
"#;

fn pickles(protocol: u8, sources: &[&str]) -> Vec<Vec<u8>> {
    let output =
        Command::new("python3").args(["-c", PRELUDE, &protocol.to_string()]).args(sources).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let byte = |pair: &[u8]| u8::from_str_radix(str::from_utf8(pair).unwrap(), 16).unwrap();
    str::from_utf8(&output.stdout)
        .unwrap()
        .lines()
        .map(|line| line.as_bytes().chunks(2).map(byte).collect())
        .collect()
}

fn plain(pickle: &[u8]) -> [u8; 32] {
    digest(pickle, &|_| None)
}

#[test]
fn the_modules_of_a_pickle_come_once_and_in_order() {
    let pickle = &pickles(5, &["[decimal.Decimal(1), c.deque(), 'sys', c.Counter]"])[0];
    assert_eq!(modules(pickle), ["decimal", "collections"]);
}

#[test]
fn changes_name_their_fields_and_show_only_numbers() {
    let between = |old, new| {
        let both = pickles(5, &[old, new]);
        changes(&both[0], &both[1])
    };
    let found = between("Leg(Decimal(1), {'a': ['x', 2]})", "Leg(Decimal(2), {'a': ['secret', 2]})").unwrap();
    assert_eq!(found, [".km is Decimal('2'), and was Decimal('1')", ".lane['a'][0] differs"]);
    assert_eq!(between("Leg([1])", "Leg([1, 2])").unwrap(), [".km has another size"]);
    assert_eq!(between("Leg(1)", "Pair(1, None)").unwrap(), ["the value differs"]);
    assert_eq!(between("Leg(word, word)", "Leg(word, same)"), Some(Vec::new()));
    assert_eq!(between("ring(1)", "ring(1)"), None);
}

#[test]
fn equal_values_have_equal_digests_though_their_pickles_differ() {
    let pairs = [
        ["[word, word]", "[word, same]"],
        ["Leg(word, word)", "Leg(word, same)"],
        ["ring(word, word)", "ring(word, same)"],
        ["knot(a=word, b=word)", "knot(a=word, b=same)"],
        ["{*colliding}", "{*reversed(colliding)}"],
        ["[doubled(100), word, word]", "[doubled(100), word, same]"],
    ];
    for protocol in 2..=5 {
        for (pair, pickles) in pairs.iter().zip(pickles(protocol, pairs.as_flattened()).chunks(2)) {
            assert_ne!(pickles[0], pickles[1], "{pair:?} proves nothing");
            assert_eq!(plain(&pickles[0]), plain(&pickles[1]), "{pair:?}, protocol {protocol}");
        }
    }
}

#[test]
fn unequal_values_have_unequal_digests() {
    let sources = "None; 0; 1; -1; 255; 2**64; 2**200; -2**200; 1.5; ''; '1'; b'1'; (); []; {}; set(); [[]]; [1, 2]; [2, 1]; \
        [[1], 2]; [1, [2]]; (1, 2); {1, 2}; {1: 2}; {2: 1}; {1: 2, 3: 4}; {1: 4, 3: 2}; ['ab', 'c']; ['a', 'bc']; \
        Leg(1); Leg(2); Leg(None, 1); Leg; Set(1); Set(2); ring(1); ring(2); ring(1, [1]); decimal.Decimal('0.1'); \
        c.OrderedDict(a=1, b=2); c.OrderedDict(b=2, a=1); c.deque([1]); c.deque([2]); \
        {3: 4, 1: 2}; c.defaultdict(list, a=1, b=2); c.defaultdict(list, b=2, a=1); set([0, 8][:]); set([8, 0][:]); \
        [[]] * 2; [[], []]; [([],)] * 2; [([],), ([],)]; knot(a=1, b=2); knot(b=2, a=1)";
    let sources: Vec<_> = sources.split("; ").collect();
    for protocol in 2..=5 {
        let digests: std::collections::HashSet<_> =
            pickles(protocol, &sources).iter().map(|it| plain(it)).collect();
        assert_eq!(digests.len(), sources.len());
    }
}

#[test]
fn refs_count_by_their_stand_ins() {
    let all = pickles(5, &["{'r': b'a' * 16}", "{'r': b'b' * 16}", "{'r': b'z' * 16}"]);
    let renamed = |pickle| digest(pickle, &|id| (id[0] != b'z').then_some([b'z'; 16]));
    assert_eq!(renamed(&all[0]), renamed(&all[1]));
    assert_ne!(renamed(&all[0]), renamed(&all[2]));
    assert_ne!(plain(&all[0]), plain(&all[1]));
}

#[test]
fn values_are_shown_as_python_shows_them() {
    let reprs = [
        "[None, True, -3, 70000, 18446744073709551616, 2.0, 0.1]",
        r"{'é\n\x1b': (b'\x00a',), 2: set(), 3: frozenset({1})}",
        "[Decimal('0.1'), Fraction(1, 3), range(1, 9, 2), time(8, 30, 5), deque([(), {4}])]",
        "UUID('fedcba98-1234-5678-1234-567812345678')",
        "UUID('01234567-1234-5678-1234-567812345678')",
    ];
    for (repr, pickle) in reprs.iter().zip(pickles(5, &reprs)) {
        assert_eq!(summary(&pickle, 100), *repr);
    }
    let all = pickles(
        5,
        &["ring(1)", "'x' * 10**6", "doubled(100)", "((1, None), {'lane': None, 'km': None}, (1, 'lane'))"],
    );
    assert_eq!(summary(&all[0], 80), "[1, ...]");
    assert_eq!(summary(&all[1], 8), "'xxxx...");
    assert_eq!(summary(&all[2], 500).len(), 500);
    assert_eq!(arguments(&all[3], 80), "1, <ref>, lane=<ref>, km=None");
}

#[test]
fn any_other_object_shows_only_its_type() {
    let cases = [
        ("Leg('secret')", "<Leg object>"),
        ("Set('secret')", "<Set object>"),
        ("Masked('secret')", "<Masked object>"),
        ("Headers(key='secret')", "<Headers object>"),
        ("Tokens(['secret'])", "<Tokens object>"),
        ("Amount(7)", "<Amount object>"),
        ("Key.LIVE", "<Key object>"),
        ("Pair('ann', 'secret')", "<Pair object>"),
        ("{Masked('secret'): deque([Leg('secret')])}", "{<Masked object>: deque([<Leg object>])}"),
        ("types.SimpleNamespace(a=1, b=Masked('secret'))", "SimpleNamespace(a=1, b=<Masked object>)"),
    ];
    for protocol in 2..=5 {
        for ((_, shown), pickle) in cases.iter().zip(pickles(protocol, &cases.map(|case| case.0))) {
            assert_eq!(summary(&pickle, 80), *shown);
        }
    }
}

#[test]
fn past_a_limit_the_bytes_decide() {
    let nested = |leaf: u8, depth| [&[0x80, 5, b'K', leaf][..], &vec![0x85; depth], b"."].concat();
    for depth in [MAX_DEPTH - 1, 100 * MAX_DEPTH, MAX_STEPS] {
        assert_ne!(plain(&nested(1, depth)), plain(&nested(2, depth)));
    }
    assert_eq!(summary(&nested(1, MAX_STEPS), 80), format!("<{} bytes>", MAX_STEPS + 5));
}

fn assert_harmless(pickle: &[u8], width: usize) {
    assert_eq!(plain(pickle), plain(pickle));
    for text in [summary(pickle, width), arguments(pickle, width)] {
        assert!(text.chars().count() <= width && !text.chars().any(char::is_control), "{text:?}");
    }
}

#[test]
fn damaged_pickles_are_harmless() {
    let source = "((Leg(ring('abc'), {1, 2}), Set(2), knot(a=b'x')), {'k': c.OrderedDict(a=2**70)}, (0,))";
    let whole = [pickles(2, &[source]), pickles(5, &[source])].concat();
    let config = ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 20_000, ..ProptestConfig::default() };
    proptest!(config, |(which in 0..2_usize, damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..4), width in 0..200_usize)| {
        let mut pickle = whole[which].clone();
        for (at, byte) in damage {
            *at.get_mut(&mut pickle) = byte;
        }
        assert_harmless(&pickle, width);
    });
}

#[test]
fn any_run_of_opcodes_is_harmless() {
    let opcodes =
        prop::sample::select(b"(01NQR)]}abestuhq\0\x01\x81\x85\x86\x87\x8f\x90\x91\x92\x93\x94".to_vec());
    let config = ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 20_000, ..ProptestConfig::default() };
    proptest!(config, |(body in prop::collection::vec(opcodes, 0..12), width in 0..40_usize)| {
        assert_harmless(&[b"\x80\x05]\x94", &body[..], b"."].concat(), width);
    });
}

#[test]
fn combining_marks_and_large_numbers_stay_as_they_are() {
    let large = "-295232799039604140847618609643520000000";
    let words = [large, "'हिन्दी'", "'ที่'", "'Zu\u{308}rich'"];
    for (word, pickle) in words.iter().zip(pickles(5, &words)) {
        assert_eq!(summary(&pickle, 80), *word);
    }
}

#[test]
fn a_long_argument_hides_no_later_one() {
    let calls = pickles(5, &["((list(range(200)), 0.2), {'lane': 'A7'}, ())", "(tuple(range(200)), {}, ())"]);
    assert_eq!(arguments(&calls[0], 40), "[0, 1, 2, 3, 4, 5, 6,..., 0.2, lane='A7'");
    assert_eq!(arguments(&calls[1], 20), "0, 1, 2, 3, 4, 5,...");
}
