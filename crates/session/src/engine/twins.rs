//! Whether a retry's launch may be an orphan's call over again, with other arguments.
//!
//! This errs towards yes. A wrong yes delays a launch until a resume, and a wrong no starts a second copy.

use std::collections::BTreeSet;

use hopstep_protocol::debug::{CallKey, Who};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Likeness {
    /// It or an ancestor repeats a call that the old attempt made beside the orphan's.
    Sibling,
    /// The old attempt's other calls are not all known.
    Unknown,
    Likely,
}

/// The two chains' attempts at each depth that both know.
fn pairs<'a>(old: &'a [&Who], new: &'a [&Who]) -> impl Iterator<Item = (&'a Who, &'a Who)> {
    new.iter().filter_map(|new| Some((*old.iter().find(|old| old.depth == new.depth)?, *new)))
}

/// From the deepest task that the two share.
fn knows_each_depth(old: &[&Who], new: &[&Who]) -> bool {
    let shared = pairs(old, new).filter(|(old, new)| old.task == new.task).last().map_or(0, |it| it.0.depth);
    let known = pairs(old, new).filter(|it| it.0.depth >= shared).count();
    new.last().is_some_and(|last| known > last.depth.saturating_sub(shared) as usize)
}

pub(super) fn likeness_of_calls(old: &Who, new: &Who) -> Likeness {
    let (digest, earlier) = (new.fingerprint.digest, old.fingerprint.earlier.as_deref());
    match earlier.filter(|_| old.function == new.function) {
        _ if old.task == new.task => Likeness::Likely,
        Some(earlier) if !earlier.contains(&digest) => Likeness::Likely,
        Some(_) if digest != old.fingerprint.digest => Likeness::Sibling,
        _ => Likeness::Unknown,
    }
}

/// How the end of `new` compares with the attempt in `old` that is as deep.
pub(super) fn likeness(old: &[&Who], new: &[&Who]) -> Likeness {
    let most = if knows_each_depth(old, new) { Likeness::Likely } else { Likeness::Unknown };
    let of_pair = |(old, ancestor): (&Who, &Who)| match likeness_of_calls(old, ancestor) {
        // An ancestor's siblings need not be known if it is the same call at the same turn.
        Likeness::Unknown
            if new.last().is_some_and(|own| own.depth > old.depth)
                && is_in_turn(old, ancestor)
                && old.fingerprint.digest == ancestor.fingerprint.digest =>
        {
            Likeness::Likely
        }
        likeness => likeness,
    };
    pairs(old, new).map(of_pair).fold(most, Likeness::min)
}

fn is_in_turn(old: &Who, new: &Who) -> bool {
    let turn = old.fingerprint.turn;
    old.task == new.task || old.function == new.function && turn > 0 && turn == new.fingerprint.turn
}

/// Whether each launch in `new` came after as many others as the one in `old` did.
pub(super) fn is_in_place(old: &[&Who], new: &[&Who]) -> bool {
    let is_same_task = new.last().is_some_and(|new| old.iter().any(|old| old.task == new.task));
    is_same_task
        || knows_each_depth(old, new)
            && pairs(old, new).all(|(old, new)| is_in_turn(old, new))
            && likeness(old, new) > Likeness::Sibling
}

/// The orphan's leaves that the launch lacks.
pub(super) fn missing(orphan: &CallKey, launch: &CallKey) -> BTreeSet<u32> {
    orphan.leaves.keys().copied().filter(|leaf| !launch.leaves.contains_key(leaf)).collect()
}

/// For a launch of the orphan's function whose key differs. `closest` is the least that any such launch has lacked.
pub(super) fn may_be_twin(
    (old, old_key): (&[&Who], &CallKey),
    (new, new_key): (&[&Who], &CallKey),
    closest: Option<&BTreeSet<u32>>,
) -> bool {
    let (Some(own), Some((launch, parents))) = (old.last(), new.split_last()) else { return false };
    let lacks = missing(old_key, new_key);
    // A twin lacks only what changes between attempts, and any other launch lacks that too.
    let is_outdone = closest.is_some_and(|it| it.len() < lacks.len() && it.is_subset(&lacks));
    let has_had_its_turn = || {
        let turn = own.fingerprint.turn;
        (1..=launch.fingerprint.turn).contains(&turn)
            && pairs(old, parents).all(|(old, new)| is_in_turn(old, new))
    };
    match likeness(old, new) {
        _ if own.task == launch.task => true,
        Likeness::Sibling => false,
        _ if is_outdone && new_key.has_all_values() => false,
        Likeness::Likely => true,
        // Holding each earlier launch would keep a parent that waits for them from ever coming to the orphan.
        Likeness::Unknown => has_had_its_turn() || lacks.iter().all(|leaf| old_key.leaves[leaf]),
    }
}
