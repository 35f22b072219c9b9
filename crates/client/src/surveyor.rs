//! What takes more than one survey. The command and the Python package both do it through here.

use std::time::Duration;

use hopstep_protocol::limits::SUSPECT_AFTER;
use hopstep_protocol::survey::{Answer, Question, Response, Survey};
use hopstep_protocol::{JobId, PeerId, TaskId};

/// A node that is silent for longer has been evicted.
const ANSWER_WITHIN: Duration = SUSPECT_AFTER.saturating_add(Duration::from_secs(1));
/// A saved job that is between owners is asked for again after this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug, PartialEq, Eq)]
pub enum Cancellation {
    Cancelled,
    NotRunning,
    /// Why not.
    Forbidden(String),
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

pub trait Surveyor {
    type Error;

    fn survey(&mut self, survey: Survey) -> Result<Vec<Response>, Self::Error>;

    /// Whether the saved job has a stored result by then, or is unknown.
    fn await_result(&mut self, job: JobId, timeout: Duration) -> Result<bool, Self::Error>;

    fn ask_nodes(&mut self, question: Question) -> Result<Vec<Response>, Self::Error> {
        self.survey(Survey { question, asks_nodes: true, clients: Vec::new(), within: ANSWER_WITHIN })
    }

    /// For a saved job, it returns once the result is stored, and so waits while the voters have no leader.
    fn cancel_job(&mut self, job: JobId) -> Result<Cancellation, Self::Error> {
        let clients: Vec<PeerId> = job.client().filter(|peer| peer.is_guest()).into_iter().collect();
        let (is_saved, mut found) = (job.client().is_none(), false);
        for question in [Question::CancelResult(job), Question::CancelTasks(job)] {
            let is_first = matches!(question, Question::CancelResult(_));
            let (asks_nodes, clients) = (is_saved || !is_first, if is_first { &clients[..] } else { &[] });
            loop {
                let survey =
                    Survey { question, asks_nodes, clients: clients.to_vec(), within: ANSWER_WITHIN };
                for answer in self.survey(survey)?.into_iter().filter_map(|response| response.answer) {
                    match answer {
                        Answer::Count(count) => found |= count > 0,
                        Answer::Forbidden(user) => {
                            let why = format!("job {job} is {user}'s: cancelling it needs the oncall role");
                            return Ok(Cancellation::Forbidden(why));
                        }
                        _ => {}
                    }
                }
                if !(is_saved && is_first) || self.await_result(job, ASK_AGAIN_AFTER)? {
                    break;
                }
            }
        }
        Ok(if found { Cancellation::Cancelled } else { Cancellation::NotRunning })
    }
}
