//! Finding the tapes of recorded tasks, which each node keeps for itself.

pub mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopstep_protocol::survey::{Answer, Question, Response, Survey};
use hopstep_protocol::tapes::{Found, Recording, Row, Wanted};
use hopstep_protocol::timing::SUSPECT_AFTER;
use hopstep_protocol::{JobId, ObjectId, PeerId, TaskId};

use crate::surveyor::TRANSFER_WITHIN;

/// Why there is no record to show. Each text is a sentence for the user.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NoRecord {
    #[error("{0}")]
    Forbidden(String),
    /// A node that may have had it is silent or lost.
    #[error("{0}")]
    Lost(String),
    #[error("{0}")]
    Gone(String),
    #[error("{0}")]
    Unreachable(String),
}

type Result<T> = std::result::Result<T, NoRecord>;

/// One search, of any number of questions. It waits for a silent node only once.
pub struct Search<F> {
    survey: F,
    /// Those that have answered every question so far, by name.
    nodes: Option<Vec<(PeerId, String)>>,
    /// The nodes that are lost or silent, and for how long.
    lost: BTreeMap<String, Duration>,
    /// As `Found::retried`.
    retried: BTreeSet<(TaskId, u32)>,
}

impl<F: FnMut(Survey) -> std::result::Result<Vec<Response>, String>> Search<F> {
    pub fn new(survey: F) -> Self {
        Self { survey, nodes: None, lost: BTreeMap::new(), retried: BTreeSet::new() }
    }

    /// What all nodes have, or the one with this name.
    fn ask(&mut self, wanted: Wanted, only: Option<&str>) -> Result<Found> {
        let asked = self.nodes.iter().flatten().filter(|(_, name)| only.is_none_or(|only| only == name));
        let survey = Survey {
            question: Question::Tapes(wanted.clone()),
            asks_nodes: self.nodes.is_none(),
            clients: asked.map(|(peer, _)| *peer).collect(),
            within: match wanted {
                Wanted::Task(_) | Wanted::Job(_) => TRANSFER_WITHIN,
                _ => SUSPECT_AFTER,
            },
        };
        let (mut all, mut answering) = (Found::default(), Vec::new());
        for Response { peer, name, answer } in (self.survey)(survey).map_err(NoRecord::Unreachable)? {
            match answer {
                Some(Answer::Tapes(found)) => {
                    answering.push((peer, name));
                    for (name, age) in found.lost {
                        self.lost.entry(name).and_modify(|known| *known = age.min(*known)).or_insert(age);
                    }
                    self.retried.extend(found.retried);
                    all.rows.extend(found.rows);
                    all.omitted += found.omitted;
                    all.recording.tapes.extend(found.recording.tapes);
                    all.recording.blobs.extend(found.recording.blobs);
                    all.recording.values.extend(found.recording.values);
                }
                Some(Answer::Forbidden(user)) => {
                    return Err(NoRecord::Forbidden(format!(
                        "that is {user}'s: its record needs the oncall role"
                    )));
                }
                _ => _ = self.lost.insert(name, Duration::ZERO),
            }
        }
        if answering.is_empty() {
            return Err(NoRecord::Lost(format!("{} does not answer", only.unwrap_or("the cluster"))));
        }
        if only.is_none() {
            self.nodes = Some(answering);
        }
        Ok(all)
    }

    /// One for each task, and how many more did not fit.
    pub fn rows(&mut self, wanted: Wanted) -> Result<(Vec<Row>, u64)> {
        let Found { mut rows, omitted, .. } = self.ask(wanted, None)?;
        self.keep_last_attempts(&mut rows, |row| row);
        Ok((rows, omitted))
    }

    /// The task that has this result.
    pub fn maker(&mut self, id: ObjectId) -> Result<Row> {
        let rows = self.rows(Wanted::Maker(id))?.0;
        let (launchers, mut makers): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|row| row.has_minted(id.0));
        makers.pop().ok_or_else(|| self.why_none(&format!("task {id}"), launchers.first()))
    }

    /// The machines that were lost within this time, the latest first, as "n1 or n2".
    pub fn lost_within(&self, time: Option<Duration>) -> Option<String> {
        let lost = self.lost.iter().filter(|(_, age)| time.is_none_or(|time| **age <= time));
        let mut lost: Vec<_> = lost.collect();
        lost.sort_by_key(|(_, age)| **age);
        let names: Vec<_> = lost.iter().take(8).map(|(name, _)| name.as_str()).collect();
        (!names.is_empty()).then(|| names.join(" or "))
    }

    /// A node that was lost before the task's launcher began cannot have had it.
    pub fn why_none(&self, what: &str, launcher: Option<&Row>) -> NoRecord {
        let others = match launcher {
            Some(_) => "it has not run to an end, it is the ref of a put(), or its record has expired",
            None => "it was not recorded (see `record=`), it has not ended, or its record has expired",
        };
        match self.lost_within(launcher.map(|it| it.ages[0])) {
            None => NoRecord::Gone(format!("no node has a record of {what}: {others}")),
            Some(names) => NoRecord::Lost(format!(
                "no node has a record of {what}: it was lost with machine {names}, unless {others}"
            )),
        }
    }

    /// With that one tape.
    pub fn tape(&mut self, row: &Row) -> Result<Recording> {
        let mut recording = self.ask(Wanted::Task(row.task), Some(&row.node))?.recording;
        self.keep_last_attempts(&mut recording.tapes, |tape| &tape.row);
        match recording.tapes.is_empty() {
            true => Err(NoRecord::Gone(format!("the record of task {} has just expired", row.task))),
            false => Ok(recording),
        }
    }

    /// All that the nodes have of a job that has ended.
    pub fn job(&mut self, job: JobId) -> Result<Recording> {
        let job = self.maker(job.0.result(0))?.job;
        let mut recording = self.ask(Wanted::Job(job), None)?.recording;
        self.keep_last_attempts(&mut recording.tapes, |tape| &tape.row);
        match recording.tapes.iter().any(|tape| tape.row.task == job.0) {
            true => Ok(recording),
            false => Err(self.why_none(&format!("job {job}"), None)),
        }
    }

    /// An attempt that was tried again does not stand for its task if the later one's record may be lost.
    fn keep_last_attempts<T>(&self, all: &mut Vec<T>, row: impl Fn(&T) -> &Row) {
        let ended = ends_of_namesakes(all.iter().map(&row));
        all.retain(|it| ended.get(&row(it).job).is_none_or(|age| row(it).ages[0] < *age));
        all.sort_by_key(|it| (row(it).task, !row(it).attempt, row(it).ages[1]));
        all.dedup_by_key(|it| row(it).task);
        let may_be_lost = |it: &Row| {
            self.retried.contains(&(it.task, it.attempt)) && self.lost_within(Some(it.ages[1])).is_some()
        };
        all.retain(|it| !may_be_lost(row(it)));
    }
}

/// A saved job's id can come again. This gives how long ago the earlier job of each such id ended.
fn ends_of_namesakes<'a>(rows: impl Iterator<Item = &'a Row>) -> BTreeMap<JobId, Duration> {
    let mut tops = Vec::from_iter(rows.filter(|it| it.task == it.job.0));
    tops.sort_by_key(|it| (it.job, it.ages[0]));
    // A later attempt of one job has a higher number. Nodes answer at different times, which shifts their ages.
    let is_earlier = |new: &Row, old: &Row| {
        let slack =
            if new.node == old.node || new.attempt == old.attempt { Duration::ZERO } else { SUSPECT_AFTER };
        new.job == old.job && old.attempt >= new.attempt && old.ages[1] > new.ages[0] + slack
    };
    tops.windows(2).rev().filter(|it| is_earlier(it[0], it[1])).map(|it| (it[1].job, it[1].ages[1])).collect()
}

/// How many of the launches in these rows are not among the tasks, each of which comes once.
pub fn absent_launches<'a>(
    rows: impl Iterator<Item = &'a Row>,
    tasks: impl Iterator<Item = TaskId>,
) -> usize {
    let minted: BTreeMap<_, _> = rows.filter_map(|row| Some((row.minted?.0, row))).collect();
    let is_claimed =
        |task: &TaskId| minted.range(..=*task).next_back().is_some_and(|(_, it)| it.has_minted(*task));
    let launches: usize = minted.values().map(|row| row.launches as usize).sum();
    launches.saturating_sub(tasks.filter(is_claimed).count())
}

/// What a job's recording lacks, as a sentence.
pub fn gaps(recording: &Recording) -> Option<String> {
    let rows = || recording.tapes.iter().map(|tape| &tape.row);
    let absent = absent_launches(rows(), rows().map(|row| row.task));
    let all = absent + recording.tapes.len();
    let missing = absent + recording.tapes.iter().filter(|tape| !tape.is_whole).count();
    (missing > 0).then(|| {
        format!(
            "{missing} of the job's {all} tasks cannot be opened from the file: they have not run to an end, \
             or their records were too large, lost or expired"
        )
    })
}
