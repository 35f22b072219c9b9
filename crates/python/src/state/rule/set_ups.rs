//! Whether a worker would do harm by repeating, or by missing, a set-up that the client has run.
//!
//! This only ever raises. A set-up is a cached function, or a branch that sets what has been tested.

use std::collections::BTreeSet;
use std::ops::Range;

use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict};
use rustc_hash::FxHashSet;

use super::conflicts::Conflicts;
use super::steps::{How, Step, Verb, is_one_of};
use super::things::{Id, Key, Thing, Things, Value};
use super::walk::{Facts, Run, Site, Write};
use crate::imported;
use crate::state::dict_of;

const DESTROYING: [&str; 5] = ["drop table", "drop schema", "drop database", "delete from", "truncate table"];
/// A statement with one of these can be repeated.
const CAREFUL: [&str; 3] = ["not exists", "on conflict", "on duplicate"];
/// With one of these, a set-up looks at its table first, or has its own.
const HARMLESS: [&str; 2] = ["select ", "create temp"];
/// A set-up that catches one of these leaves it to the database to refuse a second row.
const EXPECTING_ROWS: &str = "IntegrityError UniqueViolation";
const DESTROYERS: &str = "drop_all flushall flushdb rmtree";
const OF_COMMAND_LINE: &str = "argv parse_args parse_known_args";

pub struct SetUp {
    /// The place that says that it has run.
    pub guard: Key,
    pub frame: usize,
    pub block: Range<usize>,
    /// The step that sets the guard. A cached function has none.
    pub store: Option<usize>,
}

impl SetUp {
    /// The names of the loggers whose level it has set in the client, one to a line. `*` is for any.
    pub fn loggers(&self, things: &Things<'_>, task: &Facts) -> PyResult<String> {
        let Some(guard) = things.object(self.guard.0).filter(|_| self.sets_level(task)) else {
            return Ok(String::new());
        };
        if task.runs[self.frame].code.parameters.is_empty() {
            return Ok("*".to_owned());
        }
        // The client has run it only for those that it keeps.
        let kept: Vec<Bound<'_, PyAny>> = if things.is_of_cache(self.guard) {
            imported!(things.py, "hopstep._modules._caches", "results")?.call1((guard,))?.extract()?
        } else {
            guard.cast::<PyDict>().into_iter().flat_map(|it| it.values()).collect()
        };
        let name = |it| dict_of(it)?.get_item("name").ok()??.extract::<String>().ok();
        Ok(Vec::from_iter(BTreeSet::from_iter(kept.iter().filter_map(name))).join("\n"))
    }

    /// Whether it gives a logger the level that it gave in the client, whatever the task is given.
    fn sets_level(&self, task: &Facts) -> bool {
        let code = &task.runs[self.frame].code;
        let sets = |at: &usize| {
            matches!(code.steps[*at].verb, Verb::Call(_))
                && names_any(code.input(&code.steps[*at], 0), "setLevel")
        };
        let mut levels = (0..code.steps.len()).filter(sets).flat_map(|it| code.behind(it, 1)).peekable();
        levels.peek().is_some()
            && levels.all(|it| !matches!(it.verb, Verb::Parameter(_)))
            && (self.guard.1.is_none() || self.may_seed(task))
    }

    /// Whether rows that it adds in a worker would be those that it has added in the client.
    pub fn may_seed(&self, task: &Facts) -> bool {
        let code = &task.runs[self.frame].code;
        // A memo, a counter or a note of the last argument does not make its function run only once.
        let varies = |it: &Step| match it.verb {
            Verb::Global(name) | Verb::Attribute(name) => self.guard.1 == Some(name),
            Verb::Parameter(index) => !is_one_of(&code.parameters[index], "self cls"),
            _ => false,
        };
        let is_memo = self.guard.1.is_none() && !code.parameters.is_empty()
            || self.store.is_some_and(|it| code.behind(it, 0).into_iter().any(varies));
        let work = work_of(std::slice::from_ref(self), task);
        // From Python 3.12, a handler lies at its function's end.
        !is_memo && !names_any(work.steps.iter().map(|it| it.1).chain(&code.steps), EXPECTING_ROWS)
    }
}

fn names_any<'a>(mut steps: impl Iterator<Item = &'a Step>, words: &str) -> bool {
    steps.any(|it| matches!(&it.verb, Verb::Global(it) | Verb::Attribute(it) if is_one_of(it, words)))
}

/// What some set-ups do, with all that they call.
#[derive(Default)]
pub struct Work<'a> {
    steps: Vec<(Site, &'a Step)>,
    pub writes: Vec<&'a Write>,
}

pub fn set_ups_of(things: &Things<'_>, task: &Facts) -> Vec<SetUp> {
    // A function that replaces itself needs no branch.
    let is_code =
        |it: Id| things.is_followed(it) || matches!(things.get(it), Thing::Function(_) | Thing::Bound(..));
    let runs_once = |it: &Write| {
        !it.is_certain
            || it.place.1.is_some_and(|name| {
                it.code.path.rsplit('.').next() == Some(&name) || it.value.known().any(is_code)
            })
    };
    let is_tested =
        |it: &Write| runs_once(it) && task.reads.get(&it.place).is_some_and(|read| *read < it.time);
    let flags = task.writes.iter().filter(|it| it.how == How::Assigns && is_tested(it));
    let flagged = flags.map(|it| SetUp {
        guard: things.place(it.place),
        frame: it.frame,
        block: it.step().block.clone(),
        store: Some(it.index),
    });
    let cached = task.cached.iter().flat_map(|(guard, code)| {
        let frames = task.runs_of.get(&code.id()).into_iter().flatten();
        frames.map(|it| SetUp { guard: *guard, frame: *it, block: 0..code.length, store: None })
    });
    flagged.chain(cached).collect()
}

pub fn work_of<'a>(set_ups: &[SetUp], task: &'a Facts) -> Work<'a> {
    let mut blocks: Vec<_> = set_ups.iter().map(|it| (it.frame, it.block.clone())).collect();
    let (mut seen, mut work) = (FxHashSet::default(), Work::default());
    while let Some((frame, block)) = blocks.pop() {
        if seen.insert((frame, block.clone())) {
            let Run { code, calls, writes, .. } = &task.runs[frame];
            let own = code.steps.iter().enumerate().filter(|(_, it)| block.contains(&it.offset));
            work.steps.extend(own.map(|(index, it)| ((code.id(), index), it)));
            work.writes.extend(
                writes.iter().map(|it| &task.writes[*it]).filter(|it| block.contains(&it.step().offset)),
            );
            let called = calls.iter().filter(|(at, _)| block.contains(at));
            blocks.extend(called.map(|(_, it)| (*it, 0..task.runs[*it].code.length)));
        }
    }
    work
}

/// The names of the attributes that the task's code assigns outside these.
pub fn assigned_outside(set_ups: &[SetUp], task: &Facts) -> Vec<String> {
    let within: FxHashSet<_> = work_of(set_ups, task).steps.iter().map(|it| it.0).collect();
    let codes = task.runs_of.values().filter_map(|it| Some(&task.runs[*it.first()?].code));
    let steps = codes.flat_map(|code| code.steps.iter().enumerate().map(|(at, it)| ((code.id(), at), it)));
    let names = steps.filter_map(|(site, step)| match step.verb {
        Verb::SetAttribute(name) if !within.contains(&site) => Some(name.to_string()),
        _ => None,
    });
    Vec::from_iter(BTreeSet::from_iter(names))
}

pub struct Repeats<'a, 'b, 'py> {
    pub conflicts: &'b mut Conflicts<'a, 'py>,
    /// The worker's own places that the client has changed.
    pub left: &'b FxHashSet<Key>,
    pub per_worker: &'b FxHashSet<Key>,
    pub shared: &'b FxHashSet<Key>,
}

impl Repeats<'_, '_, '_> {
    pub fn errors(&mut self, set_ups: &[SetUp]) -> PyResult<Vec<String>> {
        let (task, mut errors, mut seen) = (self.conflicts.task, Vec::new(), FxHashSet::default());
        for set_up in set_ups {
            let is_repeated = self.left.contains(&set_up.guard);
            let site = (is_repeated, set_up.frame, set_up.block.clone());
            if seen.contains(&site) || !(is_repeated || self.is_missed(set_up.guard)?) {
                continue;
            }
            seen.insert(site);
            let Work { steps, writes } = work_of(std::slice::from_ref(set_up), task);
            let (done, label) = (
                format!("the client has run the set-up in {}", task.runs[set_up.frame].code.path),
                self.name(set_up.guard),
            );
            errors.extend(if is_repeated {
                let mut harm = self.harm(&steps, &writes)?.or_else(|| self.seeding(set_up, &steps));
                if harm.is_none() && self.conflicts.shares_a_new_folder(set_up) {
                    harm = Some("would make another folder than the one that the client uses".to_owned());
                }
                if harm.is_none() && let Some(setting) = self.conflicts.later_setting(set_up)? {
                    harm = Some(format!("would use {}, though the client changed that only afterwards", self.name(setting)));
                }
                harm.map(|harm| {
                    format!(
                        "{done}, and each worker would run it again, which {harm}. Call hopstep.share(\"{label}\") so \
                         that tasks find it done, or hopstep.per_worker(\"{label}\") if each worker is meant to run it. \
                         If it holds a connection, move that step to code which only the client calls"
                    )
                })
            } else {
                self.half_missed(&writes, &label).or_else(|| {
                    let holder = self.holder_of_new_flag(set_up, &steps)?;
                    Some(format!(
                        "{done}, and a worker would skip it, as {holder} travels with its {label} set. Make that object \
                         as its module is imported, or call hopstep.share(\"{holder}\") to skip it"
                    ))
                })
            });
        }
        Ok(errors)
    }

    /// Those that it has, or gives to a library.
    fn texts(&self, site: Site, step: &Step) -> Vec<String> {
        let Conflicts { things, task, .. } = &*self.conflicts;
        let given = task.texts.get(&site).into_iter().flat_map(Value::iter);
        let given = given.filter_map(|it| things.object(it)?.extract::<String>().ok());
        let read = |it: String| {
            if it.ends_with(".sql") { std::fs::read_to_string(it).unwrap_or_default() } else { it }
        };
        given.chain(step.text(things.py).map(str::to_owned)).map(read).collect()
    }

    /// If it fills a table that may be there already, with no look at it, whatever the task is given.
    fn seeding(&self, set_up: &SetUp, steps: &[(Site, &Step)]) -> Option<String> {
        let task = self.conflicts.task;
        let may_seed = set_up.may_seed(task);
        let mut found = None;
        for (site, step) in steps.iter().filter(|_| may_seed) {
            let is_fixed = task.texts.get(site).is_some_and(|it| !it.is_from_outside());
            let says_if_it_exists =
                matches!(&step.verb, Verb::Call(names) if names.iter().any(|it| it.ends_with("exists")));
            for text in self.texts(*site, step) {
                let text = text.to_lowercase();
                let words: Vec<_> = text
                    .lines()
                    .filter(|it| !it.trim_start().starts_with("--"))
                    .flat_map(str::split_whitespace)
                    .collect();
                for statement in words.join(" ").split(';').map(str::trim) {
                    let is_careful = CAREFUL.iter().any(|it| statement.contains(it));
                    let is_new = statement.starts_with("create table") && !is_careful;
                    if is_new
                        || statement.ends_with("://")
                        || statement.contains(":memory:")
                        || HARMLESS.iter().any(|it| statement.starts_with(it))
                    {
                        return None;
                    }
                    let fills = statement.starts_with("insert into") && !is_careful
                        || says_if_it_exists && is_one_of(statement, "append replace");
                    found =
                        found.or((is_fixed && fills).then(|| statement.chars().take(40).collect::<String>()));
                }
            }
        }
        found.map(|it| format!("may double or replace a table's rows by {it:?}"))
    }

    fn harm(&mut self, steps: &[(Site, &Step)], writes: &[&Write]) -> PyResult<Option<String>> {
        let py = self.conflicts.things.py;
        let has_new_database = steps.iter().any(|(_, it)| it.text(py) == Some(":memory:"));
        let has_new_folder = names_any(steps.iter().map(|it| it.1), "mkdtemp");
        for (site, step) in steps {
            let mut texts = self.texts(*site, step).into_iter();
            return Ok(Some(match &step.verb {
                _ if let Some(text) =
                    texts.find(|it| !has_new_database && it.split([';', '\n']).any(destroys)) =>
                {
                    format!(
                        "may destroy the client's work by {:?}",
                        text.trim().chars().take(40).collect::<String>()
                    )
                }
                // The worker still checks each of the client's files that it removes.
                Verb::Global(it) | Verb::Attribute(it) if has_new_folder && &**it == "rmtree" => continue,
                Verb::Global(it) | Verb::Attribute(it) if is_one_of(it, DESTROYERS) => {
                    format!("may destroy the client's work by {it:?}")
                }
                Verb::Global(it) | Verb::Attribute(it) if is_one_of(it, OF_COMMAND_LINE) => {
                    "would not find the client's command line".to_owned()
                }
                _ => continue,
            }));
        }
        let mut seen = FxHashSet::default();
        for &&Write { place, how, .. } in writes {
            if !seen.insert((place, how as u8))
                || !self.conflicts.task.reads.contains_key(&place)
                || !self.travels(place)
            {
                continue;
            }
            let is_harmful = match how {
                How::Adds => true,
                How::Uses => {
                    self.conflicts.things.is_imported(place.0)
                        && !self.conflicts.is_set_by_other_code(place)?
                }
                _ => self.conflicts.is_set_by_other_code(place)?,
            };
            if is_harmful
                && self.conflicts.things.is_changed(place)?
                && self.conflicts.things.is_data(place.0)?
            {
                return Ok(Some(format!("would change {} a second time", self.name(place))));
            }
        }
        Ok(None)
    }

    /// Whether it travels, and says that its set-up is done.
    fn is_missed(&mut self, guard: Key) -> PyResult<bool> {
        let is_written = self.conflicts.task.writes_to(guard).next().is_some();
        let value = self.conflicts.things.value_in(guard);
        Ok(!self.per_worker.contains(&guard)
            && !self.conflicts.things.is_blank(value)
            && (!is_written || self.travels(guard))
            && self.conflicts.things.is_changed(guard)?)
    }

    fn half_missed(&self, writes: &[&Write], guard: &str) -> Option<String> {
        let is_read_later =
            |it: &Write| self.conflicts.task.reads.get(&it.place).is_some_and(|read| *read > it.time);
        let write = writes
            .iter()
            .find(|it| self.left.contains(&it.place) && it.how != How::Uses && is_read_later(it))?;
        let (location, label) = (write.location(), self.name(write.place));
        Some(format!(
            "{location} writes {label}, so a worker has its own, but it has the client's {guard}, which says that this is \
             done. Call hopstep.share(\"{label}\"), or keep both in a module's globals"
        ))
    }

    /// An object that no import has made travels whole, with a flag that is true only of the client's libraries.
    fn holder_of_new_flag(&mut self, set_up: &SetUp, steps: &[(Site, &Step)]) -> Option<String> {
        let Conflicts { things, task, client, .. } = &mut *self.conflicts;
        let flag = things.value_in(set_up.guard).and_then(|it| things.object(it))?;
        let is_skipped = flag.is(PyBool::new(things.py, true))
            && !things.is_imported(set_up.guard.0)
            && client
                .facts
                .writes_to(set_up.guard)
                .any(|it| it.code.id() == task.runs[set_up.frame].code.id())
            && steps.iter().any(|(site, _)| task.effects.contains(site));
        let places = things.around(set_up.guard, task, true);
        places.into_iter().find(|it| is_skipped && !self.shared.contains(it)).map(|it| things.label(it))
    }

    fn travels(&mut self, written: Key) -> bool {
        let places = self.conflicts.things.around(written, self.conflicts.task, true);
        let stays = |it: Key| self.left.contains(&it) || self.per_worker.contains(&it);
        if places.is_empty() {
            self.is_scripts(written.0)
        } else {
            !places.into_iter().any(|it| stays(it) || stays((it.0, None)))
        }
    }

    fn is_scripts(&mut self, first: Id) -> bool {
        let Conflicts { things, task, .. } = &mut *self.conflicts;
        let (mut stack, mut seen) = (vec![first], FxHashSet::from_iter([first]));
        while let Some(id) = stack.pop() {
            let holders = task.found_in.get(&id).filter(|_| !things.is_module(id)).into_iter().flatten();
            stack.extend(holders.map(|(it, _)| *it).filter(|it| seen.insert(*it)));
        }
        things.module("__main__").is_some_and(|it| seen.contains(&it))
    }

    fn name(&self, place: Key) -> String {
        let Conflicts { things, task, .. } = &*self.conflicts;
        if things.is_imported(place.0) || things.is_of_cache(place) {
            return things.label(place);
        }
        let names = task.found_in.get(&place.0).into_iter().flatten().filter_map(|(_, it)| it.as_deref());
        place.1.as_deref().or(names.min()).unwrap_or("an object").to_owned()
    }
}

fn destroys(statement: &str) -> bool {
    let start = statement.split_whitespace().take(2).collect::<Vec<_>>().join(" ");
    DESTROYING.iter().any(|it| start.eq_ignore_ascii_case(it))
}
