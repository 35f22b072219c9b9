//! Text that both front ends read or show.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Result, bail};
use hopstep_protocol::CLIENT_NAME;
use hopstep_session::{
    Candidate, CatchSpec, Location, Point, PointSpec, RefInfo, Session, StopKey, Target, Variable,
};

/// Whether a stop or frame on this node is in a client's own code, and not in a task.
pub fn in_script(node: &str) -> bool {
    node == CLIENT_NAME
}

const MAX_LETTERS: usize = 72;

/// A task as a call, on one short line.
pub fn call(function: &str, args: &str) -> String {
    let shown: String = args.chars().take(MAX_LETTERS).collect();
    let more = if shown.len() < args.len() { "..." } else { "" };
    format!("{function}({}{more})", shown.replace(['\n', '\t'], " "))
}

/// Each as a call. A long start that all their arguments share is left out, to show where they differ.
pub fn distinct_calls(all: &[Candidate]) -> Vec<String> {
    const LEAD: usize = 16;
    let shared =
        |it: &Candidate| it.args.chars().zip(all[0].args.chars()).take_while(|(a, b)| a == b).count();
    let shared = all.iter().filter(|it| it.args != all[0].args).map(shared).min();
    let shown = |it: &Candidate| match shared.filter(|letters| letters + LEAD > MAX_LETTERS) {
        Some(letters) => "...".chars().chain(it.args.chars().skip(letters - LEAD)).collect(),
        None => it.args.clone(),
    };
    all.iter().map(|it| call(&it.function, &shown(it))).collect()
}

/// What to show for each variable of a frame: its repr, or for a ref its task, machine, state and value.
pub fn values(session: &Session, stop: StopKey, frame: usize, variables: &[Variable]) -> Vec<String> {
    let ask = |variable: &Variable| Some(session.describe(stop, frame, variable.object?));
    let asked: Vec<_> = variables.iter().map(ask).collect();
    let summaries = asked.into_iter().map(|info| Some(ref_summary(&info?.wait().ok()?)));
    summaries
        .zip(variables)
        .map(|(summary, variable)| summary.unwrap_or_else(|| variable.display.clone()))
        .collect()
}

fn ref_summary(info: &RefInfo) -> String {
    let mut text = format!("ref to task {}", info.object);
    if let Some(task) = &info.pending {
        let _ = write!(text, " {}", call(&task.function, &task.args));
    }
    if let Some(node) = &info.node {
        let _ = write!(text, " on {node}");
    }
    let _ = write!(text, ", {}", info.state_name());
    if let Some(value) = &info.value {
        let _ = write!(text, ": {value}");
    }
    text
}

/// Whether the breakpoint was set or bound at this line. Either path may be the other's last components.
pub fn is_at(point: &Point, file: &str, line: u32) -> bool {
    let same = |its_file: &str, its_line: u32| {
        let (one, other) = (Path::new(its_file), Path::new(file));
        its_line == line && (one.ends_with(other) || other.ends_with(one))
    };
    point.bound.as_ref().is_some_and(|(file, line)| same(file, *line))
        || matches!(&point.spec.location, Location::Line { file, line } if same(file, *line))
}

/// What follows `into`.
pub fn into_target(text: &str) -> Target {
    match text.trim() {
        "" => Target::Only,
        text => text.parse().map_or_else(|_| Target::Name(text.to_owned()), Target::Index),
    }
}

/// What follows `catch`: `[COUNT] FUNCTION [raises] [if CONDITION]`.
pub fn catch_spec(text: &str) -> Result<CatchSpec> {
    let (head, condition) = match text.split_once(" if ") {
        Some((head, condition)) => (head, Some(condition.trim().to_owned())),
        None => (text, None),
    };
    let mut words: Vec<_> = head.split_whitespace().collect();
    let is_flag = |word: &&str| ["raises", "--raises"].contains(word);
    let raises = words.len() > 1 && words.extract_if(.., |word| is_flag(word)).count() > 0;
    let (count, function) = match words[..] {
        [function] => (Ok(1), function),
        [count, function] => (count.parse(), function),
        _ => (Ok(0), ""),
    };
    match (count, function.parse().map(|spec: PointSpec| spec.location)) {
        (Ok(count @ 1..), Ok(Location::Function(function))) => {
            Ok(CatchSpec { condition, raises, count, ..CatchSpec::next(function) })
        }
        _ => bail!("a catch names a task's function, as in: catch 2 price_route if order['lane'] == 'X'"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catch_has_a_count_and_a_condition() {
        let spec = catch_spec("3 pricing.route if a if b else c").unwrap();
        assert_eq!((spec.count, &*spec.function), (3, "pricing.route"));
        assert_eq!(spec.condition.as_deref(), Some("a if b else c"));
        assert!(!spec.raises && !catch_spec("raises").unwrap().raises);
        assert!(catch_spec("2 route raises if km > 1").is_ok_and(|spec| spec.raises && spec.count == 2));
        for bad in ["", "0 route", "route if", "pricing.py:3", "a b c"] {
            assert!(catch_spec(bad).is_err(), "{bad}");
        }
    }
}
