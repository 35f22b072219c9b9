//! A session's reports as dicts, whose keys are the fields of the classes in `hopstep.debug`.

use std::collections::BTreeMap;

use hopstep_session::{
    CatchPoint, Event, Frame, Hits, Point, RefInfo, SessionInfo, Snapshot, TaskInfo, Variable,
};
use pyo3::prelude::*;

fn text(id: impl ToString) -> String {
    id.to_string()
}

#[derive(IntoPyObject)]
pub(super) struct FrameRecord {
    function: String,
    file: String,
    line: u32,
    node: String,
    task_id: String,
}

impl From<Frame> for FrameRecord {
    fn from(Frame { function, file, line, node, task, .. }: Frame) -> Self {
        Self { function, file, line, node, task_id: text(task) }
    }
}

#[derive(IntoPyObject)]
pub(super) struct EventRecord {
    kind: &'static str,
    task_id: Option<String>,
    node: Option<String>,
    detail: String,
}

impl From<Event> for EventRecord {
    fn from(Event { kind, task, node, detail }: Event) -> Self {
        Self { kind: kind.name(), task_id: task.map(text), node, detail }
    }
}

#[derive(IntoPyObject)]
pub(super) struct VariableRecord {
    name: String,
    display: String,
    type_name: String,
    children: u32,
}

impl From<Variable> for VariableRecord {
    fn from(Variable { name, display, type_name, children, .. }: Variable) -> Self {
        Self { name, display, type_name, children }
    }
}

#[derive(IntoPyObject)]
pub(super) struct PointRecord {
    id: u32,
    location: String,
    condition: Option<String>,
    hits: Option<String>,
    log: Option<String>,
    temporary: bool,
    enabled: bool,
    file: Option<String>,
    line: Option<u32>,
    unmatched: bool,
    hit_count: u64,
    passed: u64,
}

impl From<Point> for PointRecord {
    fn from(point: Point) -> Self {
        let location = point.location();
        let Point { id, spec, bound, unmatched, hit_count, passed, .. } = point;
        let (file, line) = bound.unzip();
        Self {
            id,
            location,
            condition: spec.condition,
            hits: (spec.hits != Hits::All).then(|| text(spec.hits)),
            log: spec.log,
            temporary: spec.temporary,
            enabled: spec.enabled,
            file,
            line,
            unmatched,
            hit_count,
            passed,
        }
    }
}

#[derive(IntoPyObject)]
pub(super) struct CatchRecord {
    id: u32,
    function: String,
    condition: Option<String>,
    raises: bool,
    returns: bool,
    slower: Option<f64>,
    hold: Option<f64>,
    pause: bool,
    copy: bool,
    sample: f64,
    count: u32,
    taken: u32,
}

impl From<CatchPoint> for CatchRecord {
    fn from(CatchPoint { id, spec, taken }: CatchPoint) -> Self {
        Self {
            id,
            function: spec.function,
            condition: spec.condition,
            raises: spec.raises,
            returns: spec.returns,
            slower: spec.slower.map(|it| it.as_secs_f64()),
            hold: spec.hold.map(|it| it.as_secs_f64()),
            pause: spec.pause,
            copy: spec.copy,
            sample: spec.sample.get(),
            count: spec.count,
            taken,
        }
    }
}

/// The arguments of `Session.catch`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub(super) struct CatchOptions {
    pub function: String,
    pub condition: Option<String>,
    pub raises: bool,
    pub returns: bool,
    pub slower: Option<f64>,
    pub hold: Option<f64>,
    pub pause: bool,
    pub copy: bool,
    pub sample: f64,
    pub count: u32,
    pub expires: f64,
}

#[derive(IntoPyObject)]
pub(super) struct SnapshotRecord {
    catch_id: u32,
    job_id: String,
    labels: BTreeMap<String, String>,
    frames: Vec<FrameRecord>,
    variables: Vec<Vec<(String, String)>>,
    own: usize,
    children: Vec<SnapshotRecord>,
    missing: Option<String>,
}

impl From<&Snapshot> for SnapshotRecord {
    fn from(
        Snapshot { catch, task, job, node, labels, frames, variables, own, children, missing, .. }: &Snapshot,
    ) -> Self {
        let frames = frames.iter().cloned().map(|it| FrameRecord {
            function: it.function,
            file: it.file,
            line: it.line,
            node: node.clone(),
            task_id: text(task),
        });
        Self {
            catch_id: *catch,
            job_id: text(job),
            labels: labels.to_map(),
            frames: frames.collect(),
            variables: variables.clone(),
            own: *own,
            children: children.iter().map(Into::into).collect(),
            missing: missing.clone(),
        }
    }
}

#[derive(IntoPyObject)]
pub(super) struct TaskRecord {
    task_id: String,
    job_id: String,
    parent_id: Option<String>,
    depth: u32,
    user: String,
    function: String,
    args: String,
    labels: BTreeMap<String, String>,
    attempt: u32,
    node: Option<String>,
    pid: Option<u32>,
    state: &'static str,
    age: f64,
    waits_for: Vec<String>,
    session: Option<String>,
    result: Option<String>,
    error: Option<String>,
    started: Option<f64>,
    ended: Option<f64>,
}

impl From<TaskInfo> for TaskRecord {
    fn from(task: TaskInfo) -> Self {
        Self {
            state: task.state_name(),
            task_id: text(task.task),
            job_id: text(task.job),
            parent_id: task.parent.map(text),
            depth: task.depth,
            user: task.user,
            function: task.function,
            args: task.args,
            labels: task.labels.to_map(),
            attempt: task.attempt,
            node: task.node,
            pid: task.pid,
            age: task.age.as_secs_f64(),
            waits_for: task.waits_for.into_iter().map(text).collect(),
            session: task.session.map(text),
            result: task.ended.as_ref().and_then(|it| it.outcome.clone().ok()),
            error: task.ended.as_ref().and_then(|it| it.outcome.clone().err()),
            started: task.ended.as_ref().map(|it| it.started.as_secs_f64()),
            ended: task.ended.map(|it| it.ended.as_secs_f64()),
        }
    }
}

#[derive(IntoPyObject)]
pub(super) struct RefRecord {
    id: String,
    state: &'static str,
    function: Option<String>,
    node: Option<String>,
    value: Option<String>,
}

impl From<RefInfo> for RefRecord {
    fn from(info: RefInfo) -> Self {
        let state = info.state_name();
        let function = info.pending.map(|task| task.function);
        Self { id: text(info.object), state, function, node: info.node, value: info.value }
    }
}

#[derive(IntoPyObject)]
pub(super) struct SessionRecord {
    id: String,
    user: String,
    node: String,
    answered: bool,
    job_ids: Vec<String>,
    paused_task_ids: Vec<String>,
}

impl From<SessionInfo> for SessionRecord {
    fn from(SessionInfo { id, user, gateway, answered, jobs, paused, .. }: SessionInfo) -> Self {
        let job_ids = jobs.into_iter().map(text).collect();
        let paused_task_ids = paused.into_iter().map(|(task, ..)| text(task)).collect();
        Self { id: text(id), user, node: gateway, answered, job_ids, paused_task_ids }
    }
}
