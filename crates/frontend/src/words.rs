//! Text that both front ends read or show.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Result, bail};
use hopstep_protocol::CLIENT_NAME;
use hopstep_session::{
    Candidate, CatchSpec, Location, Point, PointSpec, RefInfo, Session, Share, Snapshot, StopKey, Target,
    Variable,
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
        || point.shift == 0
            && matches!(&point.spec.location, Location::Line { file, line } if same(file, *line))
}

/// What a stop before an effect is for, and the ways on from it. `allow` is that command's name.
pub fn before_effect(stop: &hopstep_session::Stop, allow: &str) -> Option<String> {
    let hopstep_session::Reason::Effect(what) = &stop.reason else { return None };
    let first = if stop.past.is_some() { "A record never does".into() } else { format!("{allow} lets it") };
    Some(format!(
        "It is about to {what}. {first}. A step makes the call raise PermissionError, and to continue ends the run."
    ))
}

/// What follows `into`.
pub fn into_target(text: &str) -> Target {
    match text.trim() {
        "" => Target::Only,
        text => text.parse().map_or_else(|_| Target::Name(text.to_owned()), Target::Index),
    }
}

/// What follows `catch`: `[COUNT] PLACE [raises | returns | slower=SECONDS] [sample=SHARE] [hold=SECONDS | copy | pause=False] [if CONDITION]`.
pub fn catch_spec(text: &str) -> Result<CatchSpec> {
    const USAGE: &str =
        "a catch names a task's function or a line, as in: catch 2 price_route if order['lane'] == 'X'";
    let (head, condition) = match text.split_once(" if ") {
        Some((head, condition)) => (head, Some(condition.trim().to_owned())),
        None => (text, None),
    };
    let (mut spec, mut words) = (CatchSpec { condition, ..CatchSpec::next("") }, Vec::new());
    for word in head.split_whitespace() {
        match (word.trim_start_matches("--"), word.split_once('=')) {
            ("raises", _) if word != head.trim() => spec.raises = true,
            ("copy", _) if word != head.trim() => spec.copy = true,
            (_, Some(("copy", "True" | "true"))) => spec.copy = true,
            ("returns", _) if word != head.trim() => spec.returns = true,
            (_, Some(("pause", "False" | "false"))) => spec.pause = false,
            (_, Some(("pause", "True" | "true"))) => spec.pause = true,
            (_, Some(("slower", text))) => spec.slower = Some(seconds("slower", text)?),
            (_, Some(("hold", text))) => spec.hold = Some(seconds("hold", text)?),
            (_, Some(("sample", share))) => {
                spec.sample = Share::new(share.parse().unwrap_or(0.0)).map_err(anyhow::Error::msg)?;
            }
            _ => words.push(word),
        }
    }
    let (count, place) = match words[..] {
        [place] => (Ok(1), place),
        [count, place] => (count.parse(), place),
        _ => bail!(USAGE),
    };
    match (count, place.parse::<PointSpec>()) {
        (Ok(count @ 1..), Ok(_)) => Ok(CatchSpec { function: place.into(), count, ..spec }),
        _ => bail!(USAGE),
    }
}

fn seconds(name: &str, text: &str) -> Result<std::time::Duration> {
    let limit = text.trim_end_matches('s').parse().ok();
    let limit = limit.and_then(|it| std::time::Duration::try_from_secs_f64(it).ok());
    limit.ok_or_else(|| anyhow::anyhow!("{name} takes seconds, as in {name}=1.5"))
}

/// What `snapshots [NUMBER]` shows: a line for each, or all of one.
pub fn snapshots(session: &Session, number: Option<u32>) -> Result<String> {
    let all = session.snapshots();
    match (number, all.iter().find(|it| Some(it.number) == number)) {
        (_, Some(snapshot)) => Ok(snapshot_text(snapshot, usize::MAX)),
        (Some(number), None) => bail!("there is no snapshot {number}"),
        _ if all.is_empty() => Ok("No snapshot has been kept. `catch PLACE pause=False` keeps one.".into()),
        _ => Ok(all.iter().map(|it| snapshot_text(it, 0)).collect::<Vec<_>>().join("\n")),
    }
}

/// A headline, and then so many of its frames with their variables.
pub fn snapshot_text(snapshot: &Snapshot, depth: usize) -> String {
    let mut text = format!("Snapshot {} in {}", snapshot.number, task_text(snapshot, depth));
    if depth > 0 {
        let shown = snapshot.children.iter().take(depth.saturating_mul(CHILDREN_IN_SHORT));
        let more = snapshot.children.len() - shown.len();
        for child in shown {
            let _ = write!(text, "\n  Below it: {}", task_text(child, depth).replace('\n', "\n  "));
        }
        text.extend((more > 0).then(|| format!("\n  `snapshots {}` shows {more} more.", snapshot.number)));
        text.extend(snapshot.missing.as_ref().map(|gap| format!("\n  Warning: {gap}.")));
    }
    text
}

const CHILDREN_IN_SHORT: usize = 5;

/// The frames up to its own are always named, as they say where a slow call is.
fn task_text(
    Snapshot { task, job, node, labels, frames, variables, own, .. }: &Snapshot,
    depth: usize,
) -> String {
    let place = |index: usize| match &frames[index] {
        frame if frame.file.is_empty() => frame.function.clone(),
        frame => format!(
            "{} at {}:{}",
            frame.function,
            frame.file.rsplit('/').next().unwrap_or_default(),
            frame.line
        ),
    };
    let mut text = format!("{} on {node} (task {task}, job {job})", place(0));
    text.extend((!labels.is_empty()).then(|| format!(", with {labels}")));
    let shown = if depth == 0 { 0 } else { depth.saturating_add(*own) };
    for (index, variables) in variables.iter().enumerate().take(shown) {
        if index > 0 {
            let _ = write!(text, "\n  called by {}", place(index));
        }
        for (name, value) in variables.iter().filter(|_| index >= *own || depth > 1) {
            let _ = write!(text, "\n    {name} = {}", value.replace('\n', "\n        "));
        }
    }
    text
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
        let spec = catch_spec("5 pricing.py:3 sample=0.5 pause=False").unwrap();
        assert_eq!((&*spec.function, spec.sample.get(), spec.pause), ("pricing.py:3", 0.5, false));
        assert!(catch_spec("route returns if __return__ > 1").is_ok_and(|spec| spec.returns && spec.pause));
        assert!(catch_spec("route slower=1.5s").is_ok_and(|it| it.slower.unwrap().as_millis() == 1500));
        assert!(["a slower=-1", "a slower=nan", "a slower=5ms"].iter().all(|bad| catch_spec(bad).is_err()));
        for bad in
            ["", "0 route", "route if", "pricing.py", "a b c", "a sample=2", "a sample=x", "a pause=no"]
        {
            assert!(catch_spec(bad).is_err(), "{bad}");
        }
    }
}
