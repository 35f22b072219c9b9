//! What takes more than one survey. The command and the Python package both do it through here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hopstep_protocol::survey::{Answer, Question, Response, Survey, Target, Whose, wall_clock_ms};
use hopstep_protocol::timing::SUSPECT_AFTER;
use hopstep_protocol::{JobId, PeerId, TaskId};

/// A node that is silent for longer has been evicted.
const ANSWER_WITHIN: Duration = SUSPECT_AFTER.saturating_add(Duration::from_secs(1));
/// For an answer that can be hundreds of megabytes. A peer that is lost ends the wait sooner.
pub(crate) const TRANSFER_WITHIN: Duration = Duration::from_secs(60);
/// A saved job that is between owners is asked for again after this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const OWNERS_WITHIN: Duration = Duration::from_secs(1);
const POLL_EVERY: Duration = Duration::from_millis(5);

#[derive(Debug, PartialEq, Eq)]
pub enum Cancellation {
    Cancelled,
    NotRunning {
        /// The evicted nodes that had its tasks, and that nobody saw end.
        may_run_on: Vec<String>,
    },
    /// Some nodes did not answer.
    InDoubt {
        why: String,
        had_tasks: bool,
    },
    /// The nodes have ended its tasks.
    ClientIsSilent {
        /// The client will hear of it. Otherwise only the nodes that are up refuse its retries.
        is_stored: bool,
        had_tasks: bool,
    },
    /// Its tasks are ended, but the store is refused, so it may run again.
    NotSaved(String),
    /// Why not.
    Forbidden(String),
}

/// What became of an order to cancel all of somebody's jobs.
#[derive(Debug, Default)]
pub struct Sweep {
    /// The jobs whose results were still to come.
    pub jobs: BTreeSet<JobId>,
    /// Whether any task was running or queued on a node.
    pub had_tasks: bool,
    /// Whether it reached every saved job. One may be between owners while the voters have no leader.
    pub has_all_saved: bool,
    /// The nodes and clients that did not answer, whose jobs may run on.
    pub silent: BTreeSet<String>,
    /// Whether a client that is away will hear of it.
    pub is_stored: bool,
    /// Whether a node that had tasks of theirs did not answer.
    pub may_run_on: bool,
    /// The user whose work the asker may not cancel.
    pub forbidden: Option<String>,
}

/// Why no node has given a failed task's record.
#[derive(Debug, thiserror::Error)]
pub enum NoSuchFailure {
    #[error("task {0} is {1}'s: its failure needs the oncall role")]
    Forbidden(TaskId, String),
    #[error(
        "the arguments of task {0} were too large to keep, or have made room for those of later failures"
    )]
    NotKept(TaskId),
    #[error("no failure of task {0} is known, but {1} does not answer")]
    Silent(TaskId, String),
    #[error("no failure of task {0} is kept: `hopstep failures` lists those that are")]
    Unknown(TaskId),
}

impl NoSuchFailure {
    pub fn new(task: TaskId, responses: &[Response]) -> Self {
        let refusal = responses.iter().find_map(|response| match &response.answer {
            Some(Answer::Forbidden(user)) => Some(Self::Forbidden(task, user.to_string())),
            Some(Answer::NotKept) => Some(Self::NotKept(task)),
            _ => None,
        });
        let silent = responses.iter().find(|response| response.answer.is_none());
        refusal.or(silent.map(|it| Self::Silent(task, it.name.clone()))).unwrap_or(Self::Unknown(task))
    }
}

/// The nodes that had some of the cancelled tasks, and never answered. Their eviction does not show that those have
/// ended, as a node's own process can be frozen while its workers run.
fn silent_executors(responses: &[Response]) -> Vec<String> {
    let mut executors = BTreeSet::new();
    for response in responses {
        if let Some(Answer::Ended(peers)) = &response.answer {
            executors.extend(peers.iter().copied());
        }
    }
    let last = BTreeMap::from_iter(responses.iter().map(|it| (it.peer, it)));
    let silent = last.into_values().filter(|it| it.answer.is_none() && executors.contains(&it.peer));
    silent.map(|it| it.name.clone()).collect()
}

/// Those that answered the last time that they were asked.
fn answering(responses: &[Response]) -> BTreeSet<PeerId> {
    let last = BTreeMap::from_iter(responses.iter().map(|it| (it.peer, it)));
    last.into_values().filter(|it| it.answer.is_some()).map(|it| it.peer).collect()
}

/// Or why the store will not say.
pub type IsCancelled = Result<bool, String>;

pub trait Surveyor {
    type Error;

    fn survey(&mut self, survey: Survey) -> Result<Vec<Response>, Self::Error>;

    /// Launches the call under new ids, and waits for its outcome.
    #[cfg(feature = "debugger")]
    fn run(
        &mut self,
        call: hopstep_protocol::survey::FailedCall,
    ) -> Result<hopstep_protocol::Outcome, Self::Error>;

    /// Calls `ask` while it holds a ref to the saved job's result.
    fn with_job_open<T>(&mut self, job: JobId, ask: impl FnOnce(&mut Self) -> T) -> T;

    /// Whether an open job's result is known, after a sleep of this long.
    fn poll_result(&mut self, job: JobId, after: Duration) -> Result<bool, Self::Error>;

    fn sleep(&mut self, time: Duration) -> Result<(), Self::Error> {
        std::thread::sleep(time);
        Ok(())
    }

    /// Whether the saved job's stored result is a cancellation, or `None` if it has none by then. It polls, as a pause
    /// in the job would stop the timer of a wait.
    fn await_result(&mut self, job: JobId, timeout: Duration) -> Result<Option<IsCancelled>, Self::Error> {
        let deadline = Instant::now() + timeout;
        self.with_job_open(job, |asker| {
            let mut pause = POLL_EVERY / 16;
            while Instant::now() < deadline {
                if asker.poll_result(job, pause)? {
                    return Ok(Some(match asker.ask_own_runtime(Question::WasCancelled(job))? {
                        Some(Answer::Refused(why)) => Err(why),
                        answer => Ok(matches!(answer, Some(Answer::Count(1)))),
                    }));
                }
                pause = POLL_EVERY.min(pause * 2);
            }
            Ok(None)
        })
    }

    fn ask_nodes(&mut self, question: Question) -> Result<Vec<Response>, Self::Error> {
        self.survey(Survey { question, asks_nodes: true, clients: Vec::new(), within: ANSWER_WITHIN })
    }

    fn ask_own_runtime(&mut self, question: Question) -> Result<Option<Answer>, Self::Error> {
        let survey = Survey { question, asks_nodes: false, clients: Vec::new(), within: TRANSFER_WITHIN };
        Ok(self.survey(survey)?.pop().and_then(|response| response.answer))
    }

    fn ask_peer(&mut self, peer: PeerId, question: Question) -> Result<Option<Answer>, Self::Error> {
        let survey = Survey { question, asks_nodes: false, clients: vec![peer], within: TRANSFER_WITHIN };
        Ok(self.survey(survey)?.pop().and_then(|response| response.answer))
    }

    /// The nodes that were asked to take on the saved jobs that had no owner, and whether each has.
    fn find_owners(&mut self, within: Duration) -> Result<BTreeMap<PeerId, bool>, Self::Error> {
        let survey = Survey { question: Question::Inherit, asks_nodes: true, clients: Vec::new(), within };
        Ok(self.survey(survey)?.into_iter().map(|it| (it.peer, it.answer.is_some())).collect())
    }

    /// The evicted nodes on which earlier attempts of these jobs may run on, by the word of these peers.
    fn lost_executors(
        &mut self,
        jobs: Vec<JobId>,
        peers: BTreeSet<PeerId>,
    ) -> Result<BTreeSet<String>, Self::Error> {
        let (question, clients) = (Question::MayRunOn(jobs), Vec::from_iter(peers));
        let mut names = BTreeSet::new();
        for response in self.survey(Survey { question, asks_nodes: false, clients, within: ANSWER_WITHIN })? {
            if let Some(Answer::Nodes(more)) = response.answer {
                names.extend(more);
            }
        }
        Ok(names)
    }

    /// Has the gateway write a line in its `audit.log`.
    fn audit(&mut self, target: Target, is_refused: bool) -> Result<(), Self::Error> {
        self.ask_gateway(Question::NoteCancel { target, is_refused }).map(drop)
    }

    /// If that is silent, another has taken its place by the second try.
    fn ask_gateway(&mut self, question: Question) -> Result<Option<Answer>, Self::Error> {
        let survey = Survey { question, asks_nodes: false, clients: Vec::new(), within: ANSWER_WITHIN };
        let mut ask = || Ok(self.survey(survey.clone())?.pop().and_then(|response| response.answer));
        ask()?.map_or_else(ask, |answer| Ok(Some(answer)))
    }

    /// Ends every job of a client or a user, however many.
    fn cancel_all(&mut self, whose: Whose) -> Result<Sweep, Self::Error> {
        self.audit(Target::AllOf(whose.clone()), false)?;
        let (mut sweep, id, given_ms) = (Sweep::default(), rand::random(), wall_clock_ms());
        // Plain jobs need no voters, so the first round hardly waits for those.
        for within in [OWNERS_WITHIN, ANSWER_WITHIN, ANSWER_WITHIN] {
            // First, as it waits until a node that has just died is evicted.
            let usage = self.ask_nodes(Question::Usage)?;
            let owners = self.find_owners(within)?;
            let has_leader = owners.values().any(|has_answered| *has_answered);
            if !has_leader && within != OWNERS_WITHIN {
                break;
            }
            let answered = self.cancel_owned(whose.clone(), id, usage, &mut sweep)?;
            sweep.has_all_saved = owners.iter().all(|(node, is_ready)| *is_ready && answered.contains(node));
            if sweep.has_all_saved || sweep.forbidden.is_some() {
                break;
            }
        }
        if sweep.forbidden.is_some() {
            self.audit(Target::AllOf(whose.clone()), true)?;
        } else if sweep.has_all_saved {
            // No node need know of a client that has been away for long.
            let question = Question::StoreCancel { id, target: Target::AllOf(whose.clone()), given_ms };
            sweep.is_stored = self.ask_gateway(question)?.is_some();
        }
        if !sweep.is_stored && !sweep.silent.is_empty() {
            // Absent clients will never hear of it, and so would not lift their bar.
            let question = Question::BarAbsent(whose, Vec::new());
            self.survey(Survey { question, asks_nodes: true, clients: Vec::new(), within: OWNERS_WITHIN })?;
        }
        Ok(sweep)
    }

    /// Ends those of their jobs that have an owner, and gives the owners that answered.
    fn cancel_owned(
        &mut self,
        whose: Whose,
        id: u64,
        usage: Vec<Response>,
        sweep: &mut Sweep,
    ) -> Result<BTreeSet<PeerId>, Self::Error> {
        let (mut clients, mut known) = (BTreeSet::new(), BTreeSet::new());
        for response in usage {
            let Some(Answer::Usage(usage)) = response.answer else { continue };
            let theirs = usage.clients.iter().filter(|it| whose.includes(it.client, &it.user));
            known.extend(theirs.clone().map(|it| PeerId(it.client)));
            let live = theirs.filter(|it| it.activity.weight().0 + it.activity.blocked > 0);
            clients.extend(live.map(|it| PeerId(it.client)));
        }
        // All of a client's jobs may be waiting in it, for a node that can take them.
        for response in self.ask_nodes(Question::ClientsOf(whose.clone()))? {
            if let Some(Answer::Clients(more)) = response.answer {
                clients.extend(more);
            }
        }
        if let Whose::Client(client) = whose {
            clients.insert(client);
        }
        let known = Vec::from_iter(&known | &clients);
        let clients = clients.into_iter().filter(|peer| peer.is_guest()).collect();
        let question = Question::CancelResultsOf(whose.clone(), known.clone(), id);
        let mut jobs = Vec::new();
        let mut responses =
            self.survey(Survey { question, asks_nodes: true, clients, within: ANSWER_WITHIN })?;
        let answered = answering(&responses);
        let absent = Vec::from_iter(
            responses.iter().map(|it| it.peer).filter(|it| it.is_guest() && !answered.contains(it)),
        );
        if !absent.is_empty() {
            let (question, clients) =
                (Question::BarAbsent(whose.clone(), absent), Vec::from_iter(answered.clone()));
            self.survey(Survey { question, asks_nodes: false, clients, within: ANSWER_WITHIN })?;
        }
        let found = responses.iter().flat_map(|it| match &it.answer {
            Some(Answer::Jobs { saved, .. }) => &saved[..],
            _ => &[],
        });
        let saved = BTreeSet::from_iter(found.copied()).into_iter().collect();
        responses.extend(self.ask_nodes(Question::CancelTasksOf(whose, known, saved))?);
        sweep.may_run_on |= !silent_executors(&responses).is_empty();
        for Response { peer, name, answer } in responses {
            match answer {
                Some(Answer::Jobs { ended, .. }) => jobs.extend(ended),
                Some(Answer::Ended(_)) => sweep.had_tasks = true,
                Some(Answer::Forbidden(user)) => sweep.forbidden = Some(user.into()),
                Some(_) => {}
                None if peer.is_guest() => _ = sweep.silent.insert(format!("client {peer}")),
                None => _ = sweep.silent.insert(name),
            }
        }
        let lost = self.lost_executors(jobs.clone(), answered.clone())?;
        sweep.may_run_on |= !lost.is_empty();
        sweep.silent.extend(lost);
        for job in jobs {
            // A saved job's owner may have been lost before the result was stored.
            let is_cancelled = job.client().is_some()
                || match self.await_result(job, ASK_AGAIN_AFTER)? {
                    Some(is_cancelled) => is_cancelled == Ok(true),
                    None => {
                        self.cancel_job(job)?;
                        self.await_result(job, TRANSFER_WITHIN)? == Some(Ok(true))
                    }
                };
            sweep.jobs.extend(is_cancelled.then_some(job));
        }
        Ok(answered)
    }

    /// For a saved job, it returns once the result is stored, and so waits while the voters have no leader.
    fn cancel_job(&mut self, job: JobId) -> Result<Cancellation, Self::Error> {
        let clients: Vec<PeerId> = job.client().filter(|peer| peer.is_guest()).into_iter().collect();
        let (is_saved, mut found) = (job.client().is_none(), false);
        let (mut was_too_late, mut is_client_silent, mut silent_nodes) = (false, false, Vec::new());
        let (mut all_responses, mut refusal) = (Vec::new(), None);
        self.audit(Target::Job(job), false)?;
        for question in [Question::CancelResult(job), Question::CancelTasks(job)] {
            let question = if is_client_silent { Question::CancelTasksOfAbsentClient(job) } else { question };
            let is_first = matches!(question, Question::CancelResult(_));
            let (asks_nodes, clients) = (is_saved || !is_first, if is_first { &clients[..] } else { &[] });
            loop {
                let (question, clients) = (question.clone(), clients.to_vec());
                let survey = Survey { question, asks_nodes, clients, within: ANSWER_WITHIN };
                let responses = self.survey(survey)?;
                is_client_silent |= responses.iter().any(|it| it.peer.is_guest() && it.answer.is_none());
                let silent = responses.iter().filter(|it| !is_first && it.answer.is_none());
                let silent_before =
                    std::mem::replace(&mut silent_nodes, silent.map(|it| it.name.clone()).collect());
                all_responses.extend_from_slice(&responses);
                for answer in responses.into_iter().filter_map(|response| response.answer) {
                    match answer {
                        Answer::Ended(_) => found = true,
                        Answer::Forbidden(user) => {
                            let why = format!("job {job} is {user}'s: cancelling it needs the oncall role");
                            self.audit(Target::Job(job), true)?;
                            return Ok(Cancellation::Forbidden(why));
                        }
                        _ => {}
                    }
                }
                // By the next round they are evicted, if the voters have a majority.
                if silent_nodes.iter().any(|node| !silent_before.contains(node)) {
                    continue;
                }
                if !(is_saved && is_first) {
                    break;
                }
                if let Some(is_cancelled) = self.await_result(job, ASK_AGAIN_AFTER)? {
                    // An owner that is cut off agrees, but its successor's result is the one that is stored.
                    was_too_late = found && is_cancelled == Ok(false);
                    refusal = is_cancelled.err();
                    break;
                }
            }
        }
        let order =
            Question::StoreCancel { id: rand::random(), target: Target::Job(job), given_ms: u64::MAX };
        let is_stored = is_client_silent && self.ask_gateway(order)?.is_some();
        if let Some(why) = refusal.filter(|_| found) {
            let why = format!("the tasks of job {job} are ended, but its cancellation is not saved: {why}");
            return Ok(Cancellation::NotSaved(why));
        }
        if silent_nodes.is_empty() {
            silent_nodes = silent_executors(&all_responses);
        }
        if silent_nodes.is_empty() && found && !was_too_late {
            silent_nodes.extend(self.lost_executors(vec![job], answering(&all_responses))?);
        }
        if !silent_nodes.is_empty() {
            let why =
                format!("no answer from {}, so tasks of job {job} may run on there", silent_nodes.join(", "));
            return Ok(Cancellation::InDoubt { why, had_tasks: found && !was_too_late });
        }
        if is_client_silent {
            return Ok(Cancellation::ClientIsSilent { is_stored, had_tasks: found });
        }
        if found && !was_too_late {
            return Ok(Cancellation::Cancelled);
        }
        let may_run_on = Vec::from_iter(self.lost_executors(vec![job], answering(&all_responses))?);
        Ok(Cancellation::NotRunning { may_run_on })
    }
}
