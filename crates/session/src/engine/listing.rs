//! Jobs and their task trees, pieced together from what owners and executors say.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hopstep_protocol::debug::{Command, Notice, TaskRow, TaskState};
use hopstep_protocol::timing::ACK_WITHIN;
use hopstep_protocol::{Filter, GuestKind, JobId, PeerId, TaskId};

use crate::engine::Engine;
use crate::engine::peer_waits::{Expect, Gathered, Heard};
use crate::{CallId, Error, Reply, TaskInfo};

/// What is known of each task so far.
#[derive(Default)]
struct Rows(BTreeMap<TaskId, TaskRow>);

impl Rows {
    fn add(&mut self, from: PeerId, mut row: TaskRow) {
        if matches!(
            row.state,
            TaskState::Running | TaskState::Blocked | TaskState::Paused | TaskState::Joining
        ) {
            row.at.get_or_insert(from);
        }
        if let Some(mut other) = self.0.remove(&row.task) {
            // A task whose parent has ended is sent on twice: its later owner names the node that launched it.
            let is_next_hop = other.state == TaskState::Sent && other.at == Some(from);
            if row.state == TaskState::Sent && !is_next_hop {
                std::mem::swap(&mut row, &mut other);
            }
            row.parent = row.parent.or(other.parent);
            row.at = row.at.or(other.at);
            row.age = row.age.max(other.age);
        }
        self.0.insert(row.task, row);
    }

    /// An adopted task keeps its own id, so its adopter's launch is not another task.
    fn merge_adopted(&mut self) {
        let adopted: Vec<_> = self.0.values().filter_map(|row| Some((row.task, row.adopted_as?))).collect();
        for (task, launch) in adopted {
            if let Some(launch) = self.0.remove(&launch) {
                self.0.entry(task).and_modify(|row| row.parent = launch.parent);
            }
        }
    }

    /// Its top-level task, or if that has ended, its oldest other.
    fn keep_one_for_each_job(&mut self) {
        let mut rows: Vec<_> = std::mem::take(&mut self.0).into_values().collect();
        rows.sort_by_key(|row| (row.job, row.task != row.job.0, Reverse(row.age)));
        rows.dedup_by_key(|row| row.job);
        self.0.extend(rows.into_iter().map(|row| (row.task, row)));
    }

    fn add_all(&mut self, gathered: Gathered, wanted: impl Fn(&Self, &TaskRow) -> bool) {
        for (from, heard) in gathered.answers {
            let Heard::Notice(Notice::Tasks(_, rows)) = heard else { continue };
            for row in rows {
                if wanted(self, &row) {
                    self.add(from, row);
                }
            }
        }
    }
}

impl Engine {
    pub(crate) fn list_jobs(&mut self, call: CallId) {
        self.with_jobs(call, move |engine, jobs| engine.reply(call, Ok(Reply::Tasks(jobs))));
    }

    pub(crate) fn find_jobs(&mut self, call: CallId, filter: Filter) {
        let question = move |id| Command::Find { id, filter };
        self.gather_jobs(call, question, move |engine, jobs| engine.reply(call, Ok(Reply::Tasks(jobs))));
    }

    pub(crate) fn with_jobs(
        &mut self,
        call: CallId,
        then: impl FnOnce(&mut Self, Vec<TaskInfo>) + Send + 'static,
    ) {
        self.gather_jobs(call, |id| Command::List { id, job: None }, then);
    }

    /// If no node answers, the call fails: an empty list would be false.
    fn gather_jobs(
        &mut self,
        call: CallId,
        question: impl FnOnce(u64) -> Command + Send + 'static,
        then: impl FnOnce(&mut Self, Vec<TaskInfo>) + Send + 'static,
    ) {
        self.with_guests(move |engine, guests| {
            let Some(guests) = guests else { return engine.reply_unlisted(call, "the cluster") };
            let clients = guests.into_iter().filter(|guest| guest.kind == GuestKind::Client);
            let owners = clients.map(|client| client.peer).chain(engine.peers.live_nodes());
            let (owners, id) = (BTreeSet::from_iter(owners), engine.next_serial());
            let question = question(id);
            owners.iter().for_each(|owner| engine.command(*owner, question.clone()));
            engine.gather(owners, Expect::Tasks(id), ACK_WITHIN, move |engine, gathered| {
                if gathered.answers.is_empty() {
                    return engine.reply_unlisted(call, "the cluster");
                }
                let mut rows = Rows::default();
                rows.add_all(gathered, |_, _| true);
                rows.keep_one_for_each_job();
                engine.refine_rows(rows, then);
            });
        });
    }

    fn reply_unlisted(&mut self, call: CallId, who: &str) {
        self.reply(
            call,
            Err(Error::MachineLost(format!("{who} does not answer, so what runs there is not known"))),
        );
    }

    pub(crate) fn list_tasks(&mut self, call: CallId, job: JobId) {
        self.locate(job, move |engine, owner| match owner {
            Ok(owner) => engine.crawl(call, job, Rows::default(), BTreeSet::new(), BTreeSet::from([owner])),
            Err(Error::TaskFinished(_)) => {
                engine.crawl(call, job, Rows::default(), BTreeSet::new(), BTreeSet::new())
            }
            Err(error) => engine.reply(call, Err(error)),
        });
    }

    /// Asks `next`, then each peer that their rows name. Last come all other nodes, as no row leads to a task whose
    /// parent has ended.
    fn crawl(
        &mut self,
        call: CallId,
        job: JobId,
        mut rows: Rows,
        mut asked: BTreeSet<PeerId>,
        mut next: BTreeSet<PeerId>,
    ) {
        if next.is_empty() {
            next.extend(self.peers.live_nodes().filter(|node| !asked.contains(node)));
        }
        if next.is_empty() {
            return self.reply(call, Ok(Reply::Tasks(self.tree(rows))));
        }
        let is_first = asked.is_empty();
        asked.extend(&next);
        self.list(next.into_iter().map(|peer| (peer, Some(job))).collect(), move |engine, gathered| {
            if is_first && gathered.answers.is_empty() {
                return engine.reply_unlisted(call, &format!("the owner of job {job}"));
            }
            rows.add_all(gathered, |_, _| true);
            let next =
                rows.0.values().filter_map(|row| row.at).filter(|peer| !asked.contains(peer)).collect();
            engine.crawl(call, job, rows, asked, next);
        });
    }

    pub(crate) fn refine(
        &mut self,
        from: PeerId,
        known: Vec<TaskRow>,
        then: impl FnOnce(&mut Self, Vec<TaskInfo>) + Send + 'static,
    ) {
        let mut rows = Rows::default();
        known.into_iter().for_each(|row| rows.add(from, row));
        self.refine_rows(rows, then);
    }

    /// An owner only knows where it sent a task. This asks there how it stands.
    fn refine_rows(&mut self, rows: Rows, then: impl FnOnce(&mut Self, Vec<TaskInfo>) + Send + 'static) {
        let sent = rows.0.values().filter(|row| row.state == TaskState::Sent);
        let questions = sent.filter_map(|row| Some((row.at?, row.job))).take(MAX_REFINED).collect();
        self.refine_round(rows, questions, Box::new(then));
    }

    /// Each round asks each peer about one job.
    fn refine_round(&mut self, mut rows: Rows, mut questions: BTreeSet<(PeerId, JobId)>, then: Refined) {
        let round: BTreeMap<_, _> = questions.iter().copied().collect();
        if round.is_empty() {
            let tasks = self.tree(rows);
            return then(self, tasks);
        }
        questions.retain(|(peer, job)| round[peer] != *job);
        self.list(
            round.into_iter().map(|(peer, job)| (peer, Some(job))).collect(),
            move |engine, gathered| {
                questions.retain(|(peer, _)| gathered.answers.iter().any(|(from, _)| from == peer));
                rows.add_all(gathered, |rows, row| rows.0.contains_key(&row.task));
                engine.refine_round(rows, questions, then);
            },
        );
    }

    /// Oldest first, each followed by its children. A task whose parent has ended stands at the top.
    fn tree(&self, mut rows: Rows) -> Vec<TaskInfo> {
        rows.merge_adopted();
        let rows = rows.0;
        let mut children: BTreeMap<Option<TaskId>, Vec<&TaskRow>> = BTreeMap::new();
        for row in rows.values() {
            children.entry(row.parent.filter(|parent| rows.contains_key(parent))).or_default().push(row);
        }
        let mut youngest_first = |parent| {
            let mut rows = children.remove(&parent).unwrap_or_default();
            rows.sort_by_key(|row| (parent.is_none().then_some(row.age), Reverse(row.task)));
            rows
        };
        let mut stack: Vec<_> = youngest_first(None).into_iter().map(|row| (row, 0)).collect();
        let mut tasks = Vec::with_capacity(rows.len());
        while let Some((row, depth)) = stack.pop() {
            stack.extend(youngest_first(Some(row.task)).into_iter().map(|child| (child, depth + 1)));
            let TaskRow {
                task,
                job,
                parent,
                user,
                function,
                args,
                labels,
                attempt,
                at,
                pid,
                state,
                age,
                waits_for,
                session,
                ..
            } = row.clone();
            let node = at.map(|peer| self.peers.name(peer));
            tasks.push(TaskInfo {
                task,
                job,
                parent,
                depth,
                user,
                function,
                args,
                labels,
                attempt,
                node,
                pid,
                state,
                age,
                waits_for,
                session,
                ended: None,
            });
        }
        tasks
    }
}

type Refined = Box<dyn FnOnce(&mut Engine, Vec<TaskInfo>) + Send>;

/// Past this many, a listed job's state is only what its owner knows.
const MAX_REFINED: usize = 200;
