//! Tells whether a `random.Random` had its seed from the system.

use pyo3::prelude::*;

const WORDS: usize = 624;

/// From a Mersenne Twister's state, if it has not been drawn from. It undoes the seeding, where a short seed repeats.
#[pyfunction]
pub fn has_long_seed(state: Vec<u32>) -> bool {
    if state.get(WORDS) != Some(&(WORDS as u32)) || state[0] != 1 << 31 {
        return false;
    }
    let mix = |word: u32, factor: u32| (word ^ word >> 30).wrapping_mul(factor);
    let (mut start, mut first, mut seed) = (19650218, 0, Vec::new());
    for (at, pair) in (1..).zip(state[..WORDS].windows(2)) {
        start = mix(start, 1812433253).wrapping_add(at);
        let before = std::mem::replace(&mut first, pair[1].wrapping_add(at) ^ mix(pair[0], 1566083941));
        seed.push(first.wrapping_sub(start ^ mix(before, 1664525)));
    }
    seed.split_last().is_some_and(|(last, earlier)| !earlier.contains(last))
}
