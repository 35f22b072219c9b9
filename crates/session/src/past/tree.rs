//! The tree of a recorded job. No task is told its parent's id, so that is worked out from the rows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, SystemTime};

use hopstep_client::recordings::{absent_launches, file};
use hopstep_protocol::debug::TaskState;
use hopstep_protocol::tapes::{Recording, Row};
use hopstep_protocol::{TaskDigest, TaskId};

use crate::{Ended, Error, Result, TaskInfo};

/// A job's live and recorded tasks.
#[derive(Default)]
pub struct Tree {
    pub tasks: Vec<TaskInfo>,
    /// Which of the job's tasks are not among them, as a sentence.
    pub missing: Option<String>,
}

impl Tree {
    /// `lost_within` names the machines that took their records away in that time.
    pub(super) fn of(
        rows: &[Row],
        live: Vec<TaskInfo>,
        lost_within: impl Fn(Option<Duration>) -> Option<String>,
    ) -> Self {
        // Nothing counts the launches of a live task, or says whether one that failed had a later attempt.
        let is_unsure = !live.is_empty() || rows.iter().any(|row| row.outcome.is_err());
        let age = rows.iter().map(|row| row.ages[0]).chain(live.iter().map(|task| task.age)).max();
        let tasks = arrange(rows, live);
        let has_top = tasks.iter().any(|it| it.task == it.job.0);
        let lost = lost_within(age.filter(|_| has_top));
        let what = match (has_top, absent_launches(rows.iter(), tasks.iter().map(|it| it.task))) {
            (true, 0) => None,
            (true, count) => Some(format!("{count} of the job's tasks, and any that those launched")),
            (false, _) => Some("the job's top-level task, and an unknown number of others".into()),
        };
        let others = "they were not recorded, have not run to an end, or their records have expired";
        let missing = match (what, lost) {
            (Some(what), Some(lost)) => Some(format!(
                "the list lacks {what}: their records were lost with machine {lost}, unless {others}"
            )),
            (Some(what), None) => Some(format!("the list lacks {what}: {others}")),
            (None, Some(lost)) if is_unsure => {
                Some(format!("the list lacks any task or attempt whose record was lost with machine {lost}"))
            }
            (None, _) => None,
        };
        Self { tasks, missing }
    }

    /// A list of recorded jobs. `lost` names the machines whose records it lacks.
    pub(super) fn of_jobs(tasks: Vec<TaskInfo>, omitted: u64, lost: Option<String>) -> Self {
        let older = (omitted > 0).then(|| format!("the list lacks {omitted} older jobs"));
        let lost = lost.map(|it| {
            format!("machine {it} is silent or has lost its records, so a job may be missing, or be shown by another of its tasks")
        });
        Self {
            tasks,
            missing: [older, lost].into_iter().flatten().reduce(|one, other| one + ", and " + &other),
        }
    }

    pub(super) fn of_file(recording: &Recording) -> Self {
        let tree = Self::of(&rows_of(recording), Vec::new(), |_| None);
        Self { missing: tree.missing.map(|it| it + " or were lost"), ..tree }
    }
}

pub(super) struct Parents<'a> {
    /// By the first id that each has minted.
    launchers: BTreeMap<TaskId, &'a Row>,
    /// Of the tasks whose ids are not known. A child that any other has not minted is an earlier attempt's.
    digests: BTreeMap<TaskDigest, TaskId>,
}

impl<'a> Parents<'a> {
    pub fn among(rows: &'a [Row], others: impl Iterator<Item = TaskId>) -> Self {
        let tasks = rows.iter().flat_map(|row| [row.task, row.job.0]).chain(others);
        let taped: BTreeSet<_> = rows.iter().filter(|row| row.times.is_some()).map(|row| row.task).collect();
        let tasks = tasks.filter(|task| !taped.contains(task));
        Self {
            launchers: rows.iter().filter_map(|row| Some((row.minted?.0, row))).collect(),
            digests: tasks.map(|task| (task.into(), task)).collect(),
        }
    }

    pub fn of(&self, row: &Row) -> Option<TaskId> {
        let launcher =
            self.launchers.range(..=row.task).next_back().filter(|(_, it)| it.has_minted(row.task));
        launcher.map(|(_, it)| it.task).or_else(|| self.digests.get(&row.parent?).copied())
    }
}

pub(super) fn task_info(row: &Row, parent: Option<TaskId>) -> TaskInfo {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let [started, ended] = row.times.unwrap_or(row.ages.map(|age| now.saturating_sub(age)));
    let queued = row.ages[0].saturating_sub(row.ages[1]).saturating_sub(ended.saturating_sub(started));
    TaskInfo {
        task: row.task,
        job: row.job,
        parent,
        depth: 0,
        user: row.user.to_string(),
        function: row.function.clone(),
        args: row.args.clone(),
        labels: row.labels.clone(),
        attempt: row.attempt,
        node: Some(row.node.clone()),
        pid: row.pid,
        state: TaskState::Running,
        age: now.saturating_sub(started),
        waits_for: Vec::new(),
        session: None,
        ended: Some(Box::new(Ended { outcome: row.outcome.clone(), started, ended, queued })),
    }
}

/// Each task followed by its children, in the order of their launches. A task that is being retried counts as live.
fn arrange(rows: &[Row], live: Vec<TaskInfo>) -> Vec<TaskInfo> {
    let parents = Parents::among(rows, live.iter().map(|it| it.task));
    let mut all: BTreeMap<_, _> =
        rows.iter().map(|row| (row.task, task_info(row, parents.of(row)))).collect();
    for task in live {
        if all.get(&task.task).is_none_or(|ended| ended.attempt < task.attempt) {
            all.insert(task.task, task);
        }
    }
    let known: BTreeSet<_> = all.keys().copied().collect();
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for task in all.into_values() {
        children.entry(task.parent.filter(|it| known.contains(it))).or_default().push(task);
    }
    let mut stack = children.remove(&None).unwrap_or_default();
    stack.sort_by_key(|task| (task.task == task.job.0, Reverse(task.task)));
    let mut tasks = Vec::new();
    while let Some(task) = stack.pop() {
        let task = if task.parent.is_some_and(|it| known.contains(&it)) {
            task
        } else {
            TaskInfo { depth: 0, ..task }
        };
        let below = children.remove(&Some(task.task)).unwrap_or_default().into_iter().rev();
        stack.extend(below.map(|child| TaskInfo { depth: task.depth + 1, ..child }));
        tasks.push(task);
    }
    tasks
}

pub(super) fn read(path: &Path) -> Result<Recording> {
    file::read(path).map_err(|why| Error::Invalid(format!("cannot open {}: {why}", path.display())))
}

pub(super) fn rows_of(recording: &Recording) -> Vec<Row> {
    recording.tapes.iter().map(|tape| tape.row.clone()).collect()
}

/// The tree of the job in a kept file. This runs none of its code.
pub fn kept_tasks(path: &Path) -> Result<Tree> {
    Ok(Tree::of_file(&read(path)?))
}
