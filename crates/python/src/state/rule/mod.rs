//! Which places are the worker's own for one function's tasks, and whether the client is at odds with that.
//!
//! They are those that its code writes. See journal/830-one-rule-for-module-state.md.

mod bytecode;
mod calls;
mod conflicts;
mod differences;
mod drops;
mod handed;
mod library_calls;
mod loads;
mod lookups;
mod places;
mod set_ups;
mod stacks;
mod stale;
mod steps;
mod things;
mod uses;
mod walk;

use pyo3::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use self::conflicts::{Client, Conflicts};
use self::set_ups::{Repeats, SetUp, assigned_outside, set_ups_of, work_of};
pub use self::stacks::is_in_set_up;
pub use self::steps::Code;
use self::steps::{How, Name};
use self::things::{Key, Things};
pub use self::uses::Uses;
use self::walk::{Facts, Walk, Write};
use super::shape::Shape;
use super::{doubles, resets};

/// A holder, and the name of an attribute, or `None` for all that it has.
type Place<'py> = (Bound<'py, PyAny>, Option<String>);

#[derive(Default, IntoPyObject)]
pub struct Findings<'py> {
    /// The worker's own, and the reason for each.
    own: Vec<Place<'py>>,
    reasons: Vec<String>,
    /// Those of them that the client has changed.
    left: Vec<Place<'py>>,
    watched: Vec<Place<'py>>,
    /// When the client sets one of these anew, workers must run its set-up again.
    reloaded: Vec<super::loaded::Place<'py>>,
    /// The connections in which the task's code stores something.
    connections: Vec<Bound<'py, PyAny>>,
    /// The attributes of libraries' objects that it assigns, other than in a set-up.
    stored: Vec<Place<'py>>,
    /// The names of the attributes that it assigns in any object, other than in a set-up.
    assigned: Vec<String>,
    /// Those that a worker repeats: a file, a function, two offsets, a label, whether it must add no rows, and the
    /// loggers whose level it sets.
    set_ups: Vec<(String, String, usize, usize, String, bool, String)>,
    errors: Vec<String>,
    lent: Vec<differences::Lent<'py>>,
    /// What the task's code assigns in libraries' classes.
    patched: Vec<Place<'py>>,
    /// The program's classes whose objects the task may return.
    returned: Vec<Bound<'py, PyAny>>,
}

fn key_of<'py>(things: &mut Things<'py>, (holder, name): &Place<'py>) -> Key {
    (things.of(holder), name.as_ref().map(|it| Name::new(holder.py(), it)))
}

#[pyfunction]
pub fn is_changed(place: Place<'_>) -> PyResult<bool> {
    let mut things = Things::new(place.0.py());
    let key = key_of(&mut things, &place);
    things.is_changed(key)
}

/// A task runs `first`, and may be given the functions and the objects of the classes in `passed`.
/// Whatever has a label that begins with one of `shared_starts` is shared too.
#[pyfunction]
pub fn find_own<'py>(
    py: Python<'py>,
    first: Vec<Bound<'py, PyAny>>,
    passed: Vec<Bound<'py, PyAny>>,
    shared: Vec<Place<'py>>,
    shared_starts: Vec<String>,
    per_worker: Vec<Place<'py>>,
) -> PyResult<Findings<'py>> {
    let (mut things, mut found) = (Things::new(py), Findings::default());
    let [first, passed] = [first, passed].map(|all| all.iter().map(|it| things.of(it)).collect::<Vec<_>>());
    let [shared, per_worker] = [shared, per_worker]
        .map(|all| all.iter().map(|it| key_of(&mut things, it)).collect::<FxHashSet<_>>());
    let (classes, functions): (Vec<_>, Vec<_>) = passed.into_iter().partition(|it| things.is_class(*it));
    let task = Walk::new(&mut things, classes, None).run(&first, &functions)?;
    let set_ups = set_ups_of(&things, &task);
    let place_of =
        |things: &Things<'py>, it: Key| Some((things.object(it.0)?, it.1.map(|it| it.to_string())));

    let (mut changed, mut first_test, mut own) = (Vec::new(), usize::MAX, FxHashSet::default());
    for (place, writes) in written(&things, &task, &set_ups) {
        first_test = first_test.min(task.reads.get(&place).copied().unwrap_or(usize::MAX));
        let label = things.label(place);
        let is_shared = shared.contains(&place)
            || shared.contains(&(place.0, None))
            || shared_starts.iter().any(|it| label.starts_with(it));
        if !things.is_data(place.0)? {
            // It is the worker's own in any case, and is given the client's settings.
            found.connections.extend(things.object(place.0));
        } else if !is_shared && !per_worker.contains(&place) {
            let reason = writes
                .first()
                .map_or("it is a cache".to_owned(), |it| format!("{} writes it", it.location()));
            found.own.extend(place_of(&things, place));
            found.reasons.push(reason);
            own.insert(place);
            changed.extend(things.is_changed(place)?.then_some((place, writes)));
        }
    }

    let may_conflict = !changed.is_empty() || set_ups.iter().any(|it| !things.is_imported(it.guard.0));
    let client = if may_conflict { Client::walk(&mut things, &task)? } else { Client::default() };
    let mut conflicts =
        Conflicts { things: &mut things, task: &task, client: &client, first_test, watched: Vec::new() };
    changed.retain(|(place, _)| !conflicts.is_reset(*place));
    for (place, writes) in &changed {
        found.errors.extend(conflicts.check(*place, writes)?);
    }
    let left: FxHashSet<_> = changed.iter().map(|(it, _)| *it).collect();
    set_ups
        .iter()
        .filter(|it| !left.contains(&it.guard))
        .for_each(|it| stale::forget(&conflicts.things.label(it.guard)));
    found.errors.extend(
        Repeats { conflicts: &mut conflicts, left: &left, per_worker: &per_worker, shared: &shared }
            .errors(&set_ups)?,
    );

    let mut loaded = FxHashSet::default();
    for (place, growth) in conflicts.loaded(&own, &set_ups) {
        loaded.insert(place);
        found.reloaded.extend(place_of(conflicts.things, place).map(|it| (it.0, it.1, growth)));
    }
    found.lent = conflicts.lent(&left, &set_ups);
    let watched: FxHashSet<_> = conflicts.watched.into_iter().collect();
    found.watched = watched.into_iter().filter_map(|it| place_of(&things, it)).collect();
    own.retain(|it| task.finds_earlier(*it, task.writes_to(*it)));
    own.extend(&loaded);
    if drops::may_drop(&things, &own) {
        let client = if may_conflict { client } else { Client::walk(&mut things, &task)? };
        let lines = drops::lines(&things, [&task, &client.facts], &own, &loaded);
        lines.into_iter().try_for_each(|it| resets::watch(py, it))?;
    }
    let (first, homes) =
        (first.iter().filter_map(|it| things.object(*it)), task.homes.iter().map(|it| &**it));
    let calls = |name: &str, most| task.runs.iter().any(|it| it.code.calls(name, most));
    found.errors.extend(doubles::frozen_clock(py, &Vec::from_iter(first), homes, calls));
    found.left = changed.iter().filter_map(|(it, _)| place_of(&things, *it)).collect();
    let in_libraries = task.writes.iter().map(|it| it.place).filter(|(holder, name)| {
        name.is_some() && things.is_class(*holder) && things.shape(*holder) == Some(Shape::Value)
    });
    let in_libraries: FxHashSet<_> = in_libraries.collect();
    found.patched = in_libraries.into_iter().filter_map(|it| place_of(&things, it)).collect();
    let in_set_ups: FxHashSet<_> = work_of(&set_ups, &task).writes.iter().map(|it| it.time).collect();
    let stores = task.writes.iter().filter(|it| it.how != How::Uses && !in_set_ups.contains(&it.time));
    let stores =
        stores.map(|it| it.place).filter(|it| it.1.is_some() && things.shape(it.0) == Some(Shape::Opaque));
    found.stored = stores.filter_map(|it| place_of(&things, it)).collect();
    found.assigned = assigned_outside(&set_ups, &task);
    found.returned = task.returned.iter().filter_map(|it| things.object(*it)).collect();
    for set_up in set_ups.iter().filter(|it| left.contains(&it.guard)) {
        let SetUp { guard, frame, block, .. } = set_up;
        let code = &task.runs[*frame].code;
        let file = code.object.getattr(py, "co_filename")?.bind(py).str()?.to_string_lossy().into_owned();
        let (label, may_seed) = (things.label(*guard), set_up.may_seed(&task));
        found.set_ups.push((
            file,
            code.path.clone(),
            block.start,
            block.end,
            label,
            may_seed,
            set_up.loggers(&things, &task)?,
        ));
    }
    Ok(found)
}

/// Each place that the task's code writes, with those writes. A cache has none.
fn written<'a>(things: &Things<'_>, task: &'a Facts, set_ups: &[SetUp]) -> Vec<(Key, Vec<&'a Write>)> {
    let caches = task.cached.iter().map(|(it, _)| *it).filter(|it| things.is_of_cache(*it));
    let mut places: Vec<_> = caches.map(|it| (it, Vec::new())).collect();
    let mut indexes: FxHashMap<_, _> = places.iter().enumerate().map(|(at, (it, _))| (*it, at)).collect();
    let in_set_ups: FxHashSet<_> = work_of(set_ups, task).writes.iter().map(|it| it.time).collect();
    // A library's object is never taken apart. One that no set-up writes travels, and the task then changes it.
    let counts = |it: &&Write| match things.shape(it.place.0) {
        Some(Shape::Opaque) if things.is_imported(it.place.0) => {
            in_set_ups.contains(&it.time) && !(it.how == How::Uses && it.value.is_empty())
        }
        _ => it.how != How::Uses && it.place.1.as_deref() != Some("*"),
    };
    let mut around = FxHashMap::default();
    for write in task.writes.iter().filter(counts) {
        for place in around.entry(write.place).or_insert_with(|| things.around(write.place, task, false)) {
            let index = *indexes.entry(*place).or_insert(places.len());
            places.extend((index == places.len()).then(|| (*place, Vec::new())));
            places[index].1.push(write);
        }
    }
    places
}
