//! Breakpoints, logpoints and catches.

use anyhow::{Context, Result, ensure};
use hopstep_frontend::{is_at, snapshots};
use hopstep_session::{CatchPoint, CatchSpec, Hits, Location, Point, PointSpec, Share};

use super::{Debugger, answer};
use crate::source::position;

impl Debugger {
    /// A bare line number is in the selected frame's file.
    fn locate(&self, mut location: Location) -> Result<Location> {
        if let Location::Line { file, .. } = &mut location
            && file.is_empty()
        {
            *file = self.frame().context("a line needs its file here, as in pricing.py:42")?.file;
        }
        Ok(location)
    }

    pub(super) fn add_point(&self, spec: PointSpec) -> Result<()> {
        let is_in_cluster = matches!(&spec.location, Location::Line { file, .. } if file.is_empty());
        let spec = PointSpec { location: self.locate(spec.location)?, is_in_cluster, ..spec };
        self.screen.show(describe(&answer(self.session.add_point(spec))?));
        if self.nothing_runs() && self.focus.is_none() {
            self.screen.notice(
                "Nothing is attached, so no task stops there yet. `catch PLACE` takes one out of live traffic, \
                 and `attach JOB` debugs a running job.",
            );
        }
        Ok(())
    }

    pub(super) fn change_point(&self, id: u32, change: impl FnOnce(&mut Point)) -> Result<()> {
        let found = self.session.points().into_iter().find(|point| point.id == id);
        let mut point = found.with_context(|| format!("there is no breakpoint {id}"))?;
        change(&mut point);
        self.screen.show(describe(&answer(self.session.change_point(id, point.spec))?));
        Ok(())
    }

    pub(super) fn ignore(&self, id: u32, count: u32) -> Result<()> {
        self.change_point(id, |point| point.spec.hits = Hits::From(point.hit_count + u64::from(count) + 1))
    }

    pub(super) fn list_points(&self) -> Result<()> {
        let (points, catches) = (self.session.points(), self.session.catches());
        let lines: Vec<_> = points.iter().map(describe).chain(catches.iter().map(describe_catch)).collect();
        self.screen.show(if lines.is_empty() { "No breakpoint is set.".into() } else { lines.join("\n") });
        Ok(())
    }

    pub(super) fn clear(&self, mut ids: Vec<u32>) -> Result<()> {
        if ids.is_empty() {
            ids = self.session.points().iter().map(|point| point.id).collect();
        }
        self.remove("breakpoint", &ids)
    }

    pub(super) fn clear_at(&self, location: Location) -> Result<()> {
        let location = self.locate(location)?;
        let there = |point: &&Point| match &location {
            Location::Line { file, line } => is_at(point, file, *line) || point.spec.location == location,
            Location::Function(_) => point.spec.location == location,
        };
        self.remove(
            "breakpoint",
            &self.session.points().iter().filter(there).map(|point| point.id).collect::<Vec<_>>(),
        )
    }

    pub(super) fn uncatch(&mut self) -> Result<()> {
        self.catching = false;
        self.remove("catch", &self.session.catches().iter().map(|catch| catch.id).collect::<Vec<_>>())
    }

    fn remove(&self, kind: &str, ids: &[u32]) -> Result<()> {
        ensure!(!ids.is_empty(), "there is no such {kind}");
        for id in ids {
            answer(self.session.remove_point(*id))?;
            self.screen.show(format!("Removed {kind} {id}."));
        }
        Ok(())
    }

    pub(super) fn stop_on_raise(&self, on: bool) -> Result<()> {
        answer(self.session.stop_on_raise(on))?;
        self.screen.show(format!(
            "A task that raises {}.",
            if on { "stops in its failed frame" } else { "does not stop" }
        ));
        Ok(())
    }

    pub(super) fn show_snapshots(&self, number: Option<u32>) -> Result<()> {
        self.screen.show(snapshots(&self.session, number)?);
        Ok(())
    }

    pub(super) fn catch(&mut self, spec: CatchSpec) -> Result<()> {
        self.screen.show(describe_catch(&answer(self.session.catch(spec))?));
        self.catching = true;
        Ok(())
    }
}

fn describe(point: &Point) -> String {
    let Point { id, spec, hit_count, passed, .. } = point;
    let kind = if spec.log.is_some() { "Logpoint" } else { "Breakpoint" };
    let place = match (&spec.location, &point.bound) {
        (Location::Function(name), _) => name.clone(),
        (_, Some((file, line))) | (Location::Line { file, line }, None) => position(file, *line),
    };
    let ignored = match spec.hits {
        Hits::From(first) => first.saturating_sub(hit_count + 1),
        _ => 0,
    };
    let remarks = [
        spec.condition.as_ref().map(|condition| format!(" if {condition}")),
        spec.log.as_ref().map(|log| format!(": {log}")),
        spec.temporary.then(|| ", once".into()),
        point.lacking.as_ref().map(|file| format!(", not in the cluster's {file}")),
        (!spec.enabled).then(|| ", disabled".into()),
        (*hit_count > 0).then(|| format!(", hits: {hit_count}")),
        (ignored > 0).then(|| format!(", ignoring the next {ignored}")),
        (*passed > 0).then(|| format!(", {passed} ran on past the limit of paused tasks")),
    ];
    format!("{kind} {id} at {place}{}", remarks.into_iter().flatten().collect::<String>())
}

fn describe_catch(CatchPoint { id, spec, taken }: &CatchPoint) -> String {
    let remarks = [
        spec.raises.then(|| " when it raises".into()),
        spec.returns.then(|| " when it returns".into()),
        spec.slower.map(|limit| format!(" when it has run for {} s", limit.as_secs_f64())),
        spec.condition.as_ref().map(|condition| format!(" if {condition}")),
        spec.hold.map(|limit| format!(", holding each for at most {} s", limit.as_secs_f64())),
        (spec.sample != Share::ALL).then(|| format!(", watching {} of the calls", spec.sample.get())),
    ];
    let remarks: String = remarks.into_iter().flatten().collect();
    let (left, minutes) = (spec.count.saturating_sub(*taken), spec.lasts.as_secs() / 60);
    let verb = if spec.copy {
        "copy"
    } else if spec.pause {
        "take"
    } else {
        "keep without pausing"
    };
    format!("Catch {id} for {}{remarks}, {left} to {verb}, set for {minutes} minutes", spec.function)
}
