//! The client's lines that would drop what is the worker's own, and leave no trace if the client's is empty.

use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use super::loads::parameters_behind;
use super::steps::{Code, How, Step, Verb};
use super::things::{Key, Things};
use super::walk::{Facts, Write};
use crate::bundle;
use crate::state::resets::Line;

/// How many steps away a neighbour may be.
const NEAREST: usize = 4;

/// Whether the program's text may have such a line. It saves following the client's code for most programs.
pub fn may_drop(things: &Things<'_>, places: &FxHashSet<Key>) -> bool {
    let texts = if places.is_empty() { <_>::default() } else { bundle::imported_texts() };
    let with_any = |words: &[&str]| {
        let lines = texts.values().flat_map(|it| it.lines());
        Vec::from_iter(lines.filter(|line| words.iter().any(|it| line.contains(it))))
    };
    let removals = with_any(&["del ", ".pop", ".clear(", ".remove(", ".discard("]);
    let blanks = with_any(&["None", "False", "= 0", "=0", "''", "\"\""]);
    places.iter().any(|place| {
        let label = things.label(*place);
        let name = label.rsplit('.').next().unwrap_or_default();
        let sets = |line: &&&str| line.rsplit_once(['=', ',']).is_some_and(|it| it.0.contains(name));
        // One gives a global its first value.
        removals.iter().any(|it| it.contains(name))
            || blanks.iter().filter(sets).count() > usize::from(things.is_module(place.0))
    })
}

/// `loaded` are those of `places` in which a worker keeps what it has loaded.
pub fn lines(
    things: &Things<'_>,
    [task, client]: [&Facts; 2],
    places: &FxHashSet<Key>,
    loaded: &FxHashSet<Key>,
) -> Vec<Line> {
    let py = things.py;
    let is_blank = |it: &Write| {
        things.constants(&it.value).is_some_and(|all| all.iter().all(|it| it.is_truthy().is_ok_and(|it| !it)))
    };
    let drops = |it: &Write| it.how == How::Removes || it.how == How::Assigns && is_blank(it);
    // What tasks run too counts only if the client calls it for nothing else.
    let is_clients = |write: &Write| {
        !task.runs(write.code.id())
            || !task.runs(write.caller)
                && client.runs[write.frame].calls.is_empty()
                && client.runs[write.frame].writes.iter().all(|it| drops(&client.writes[*it]))
    };
    let writes = places.iter().flat_map(|it| client.writes_to(*it));
    let is_kept = |it: &Write| loaded.contains(&it.place) || it.how == How::Assigns && it.place.1.is_some();
    let mut found = Vec::new();
    for write in writes.filter(|it| drops(it) && is_kept(it) && is_clients(it) && !follows_a_close(it)) {
        let writes_here = |frame: &usize| {
            client.runs[*frame].writes.iter().any(|it| client.writes[*it].site() == write.site())
        };
        if parameters_behind(write, 1).is_empty()
            || client.runs_of.get(&write.code.id()).into_iter().flatten().all(writes_here)
        {
            found.push(line(py, &write.code, test_for_presence(py, write).unwrap_or(write.index)));
        } else {
            // It is a method that other objects run too.
            let callers = client.runs[write.frame].callers.iter().flatten();
            found.extend(callers.map(|(frame, step)| line(py, &client.runs[*frame].code, *step)));
        }
    }
    found
}

/// A client that closes its connection after each request does not mean the workers' too.
fn follows_a_close(write: &Write) -> bool {
    let mut before = write.code.steps[..write.index].iter().rev().take(NEAREST);
    before.any(|it| matches!(&it.verb, Verb::Attribute(name) if &**name == "close"))
}

/// The step that passes the write by if there is nothing to drop, as is so in the client.
fn test_for_presence(py: Python<'_>, write: &Write) -> Option<usize> {
    let (code, step) = (&write.code, write.step());
    let index = code
        .steps
        .iter()
        .rposition(|it| it.offset < step.block.start && !matches!(it.verb, Verb::Computed))?;
    let test = &code.steps[index];
    let holders = || [0, 1].into_iter().flat_map(|it| code.behind(write.index, it));
    let name = |it: &Step| if let Verb::Global(it) | Verb::Attribute(it) = it.verb { Some(it) } else { None };
    let is_its = |it: &Step| {
        name(it).is_some_and(|it| {
            write.place.1.map_or_else(|| holders().any(|each| name(each) == Some(it)), |own| own == it)
        })
    };
    let is_compared =
        code.steps[index + 1..].iter().any(|it| it.offset < step.block.start && it.inputs.len() > 1);
    let asks = match test.verb {
        Verb::Contains => {
            code.input(test, 1).any(is_its)
                || write.place.1.is_some_and(|own| code.input(test, 0).any(|it| it.text(py) == Some(&own)))
        }
        _ => is_its(test),
    };
    (asks && !is_compared).then_some(index)
}

fn line(py: Python<'_>, code: &Code, index: usize) -> Line {
    let step = &code.steps[index];
    let is_beside = |it: &&Step| {
        (&it.block, it.is_certain) == (&step.block, step.is_certain)
            && !matches!(it.verb, Verb::Return { .. } | Verb::Each)
    };
    let before = code.steps[..index].iter().rev().take(NEAREST).take_while(is_beside);
    let after = code.steps[index + 1..].iter().take(NEAREST).take_while(is_beside);
    let offsets = [step].into_iter().chain(before).chain(after).map(|it| it.offset).collect();
    Line { code: code.object.clone_ref(py), offsets, is_certain: step.is_certain }
}
