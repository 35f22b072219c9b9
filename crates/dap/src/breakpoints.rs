//! The editor's breakpoints, kept in step with the session's. An editor may send them before it launches.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hopstep_frontend::printable;
use hopstep_session::limits::MAX_BREAKPOINTS;
use hopstep_session::{Location, Point, PointSpec, Session, read_source};
use serde_json::{Value, json};

use crate::adapter::Adapter;
use crate::arguments::{Breakpoint, SetBreakpoints, SetExceptionBreakpoints};
use crate::sources::Sources;
use crate::wire::Request;

pub const RAISED: &str = "raised";
pub const UNCAUGHT: &str = "uncaught";

#[derive(Default)]
pub struct Breakpoints {
    /// By file. Function breakpoints have none.
    groups: BTreeMap<Option<String>, Vec<Wanted>>,
    on_raise: bool,
    /// Whether to show the stop that an exception makes as it ends the script.
    pub post_mortem: bool,
    last_id: u32,
}

struct Wanted {
    /// The editor's number for it.
    id: u32,
    /// As the editor counts. One that cannot be set stays there.
    line: Option<u32>,
    /// Or why it cannot be set.
    spec: Result<PointSpec, String>,
    point: Option<Point>,
    /// Its file, as that was when the line was picked.
    text: Option<Arc<str>>,
}

impl Breakpoints {
    /// The editor's numbers for these points of the session.
    pub fn ids(&self, points: &[u32]) -> Vec<u32> {
        let hit = |wanted: &&Wanted| wanted.point.as_ref().is_some_and(|point| points.contains(&point.id));
        self.groups.values().flatten().filter(hit).map(|wanted| wanted.id).collect()
    }
}

impl Wanted {
    fn describe(&self, sources: &Sources) -> Value {
        let mut described = json!({"id": self.id, "verified": true});
        if let Some(asked) = self.line {
            let bound = self.point.as_ref().and_then(|it| it.bound.as_ref()?.1.checked_add_signed(-it.shift));
            described["line"] = bound.map_or(asked, |line| sources.editor_line(line)).into();
        }
        let doubt = match (&self.spec, self.point.as_ref().filter(|point| point.bound.is_none())) {
            (Err(why), _) => Some(("failed", why.clone())),
            (_, Some(point)) if point.lacking.is_some() => point.why_lacking().map(|why| ("failed", why)),
            (_, Some(point)) if point.unmatched => {
                Some(("pending", "No code of this program is known to be here yet".into()))
            }
            (_, Some(_)) if sources.is_attached() => {
                Some(("pending", "No debugged task has run this code yet".into()))
            }
            _ => None,
        };
        if let Some((reason, why)) = doubt {
            described["verified"] = false.into();
            described["reason"] = reason.into();
            described["message"] = printable(&why).into();
        }
        described
    }
}

fn spec(asked: Breakpoint, file: Option<&String>, sources: &Sources) -> Result<PointSpec> {
    let text = |text: Option<String>| text.filter(|text| !text.trim().is_empty());
    let plain = match file {
        Some(file) => {
            let line = sources.our_line(asked.line.context("a breakpoint needs a line")?);
            ensure!(line > 0, "lines count from 1");
            PointSpec::at(Location::Line { file: file.clone(), line })
        }
        None => asked.name.context("a function breakpoint needs a name")?.parse()?,
    };
    let hits = text(asked.hit_condition).map(|hits| hits.parse()).transpose()?.unwrap_or_default();
    Ok(PointSpec { condition: text(asked.condition), hits, log: text(asked.log_message), ..plain })
}

/// Sets those that the session does not have yet, all at once.
fn set_missing(session: &Session, group: &mut [Wanted], sources: &Sources) {
    let asked = group.iter_mut().filter(|wanted| wanted.point.is_none()).filter_map(|wanted| {
        let mut spec = wanted.spec.clone().ok()?;
        if let Location::Line { file, .. } = &mut spec.location {
            *file = sources.cluster_path(file);
        }
        Some((session.add_point(spec), wanted))
    });
    for (answer, wanted) in asked.collect::<Vec<_>>() {
        match answer.wait() {
            Ok(point) => wanted.point = Some(point),
            Err(error) => wanted.spec = Err(error.to_string()),
        }
    }
}

impl Adapter {
    /// Breakpoints that stay as they were, in a file that has not changed, keep their ids and hit counts.
    pub fn set_breakpoints(&mut self, request: &Request) -> Result<Value> {
        let SetBreakpoints { source, breakpoints } = request.arguments()?;
        let asked = breakpoints.unwrap_or_default();
        ensure!(asked.len() <= MAX_BREAKPOINTS, "at most {MAX_BREAKPOINTS} breakpoints can be set");
        let is_in_cluster = source.source_reference.is_some_and(|reference| reference > 0);
        let file = (request.command == "setBreakpoints").then(|| self.sources.path_of(source)).transpose()?;
        let mut old = self.breakpoints.groups.remove(&file).unwrap_or_default();
        let text =
            file.as_ref().filter(|_| !is_in_cluster).and_then(|it| read_source(it.as_ref())).map(Arc::from);
        let mut group = Vec::new();
        for breakpoint in asked {
            let line = breakpoint.line;
            let spec = spec(breakpoint, file.as_ref(), &self.sources).map_err(|error| error.to_string());
            let spec = spec.map(|spec| PointSpec { is_in_cluster, ..spec });
            let is_same = |it: &Wanted| it.line == line && it.spec == spec && it.text == text;
            group.push(match old.iter().position(is_same) {
                Some(index) => old.swap_remove(index),
                None => {
                    self.breakpoints.last_id += 1;
                    Wanted { id: self.breakpoints.last_id, line, spec, point: None, text: text.clone() }
                }
            });
        }
        if let Ok(debuggee) = self.debuggee() {
            let removals =
                old.into_iter().filter_map(|wanted| Some(debuggee.session.remove_point(wanted.point?.id)));
            for removal in removals.collect::<Vec<_>>() {
                // It fails only if the session has ended, and its breakpoints with it.
                let _ = removal.wait();
            }
            set_missing(&debuggee.session, &mut group, &self.sources);
        }
        let described: Vec<_> = group.iter().map(|wanted| wanted.describe(&self.sources)).collect();
        self.breakpoints.groups.insert(file, group);
        Ok(json!({"breakpoints": described}))
    }

    pub fn set_exception_breakpoints(&mut self, request: &Request) -> Result<Value> {
        let SetExceptionBreakpoints { filters } = request.arguments()?;
        self.breakpoints.on_raise = filters.iter().any(|filter| filter == RAISED);
        self.breakpoints.post_mortem = filters.iter().any(|filter| filter == UNCAUGHT || filter == RAISED);
        if let Ok(debuggee) = self.debuggee() {
            debuggee.session.stop_on_raise(self.breakpoints.on_raise).wait()?;
        }
        let verdicts: Vec<_> = filters
            .iter()
            .map(|filter| json!({"verified": filter == RAISED || filter == UNCAUGHT}))
            .collect();
        Ok(json!({"breakpoints": verdicts}))
    }

    /// Gives a new session what the editor set before it.
    pub fn set_early_breakpoints(&mut self) -> Result<()> {
        let session = self.debuggee()?.session.clone();
        for group in self.breakpoints.groups.values_mut() {
            set_missing(&session, group, &self.sources);
            for wanted in group {
                self.editor.event(
                    "breakpoint",
                    json!({"reason": "changed", "breakpoint": wanted.describe(&self.sources)}),
                );
            }
        }
        Ok(session.stop_on_raise(self.breakpoints.on_raise).wait()?)
    }

    pub fn breakpoint_changed(&mut self, point: &Point) {
        let mut all = self.breakpoints.groups.values_mut().flatten();
        let Some(wanted) = all.find(|wanted| wanted.point.as_ref().is_some_and(|old| old.id == point.id))
        else {
            return;
        };
        let before = wanted.describe(&self.sources);
        wanted.point = Some(point.clone());
        let now = wanted.describe(&self.sources);
        if now != before {
            self.editor.event("breakpoint", json!({"reason": "changed", "breakpoint": now}));
        }
    }
}
