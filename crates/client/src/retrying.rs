//! Running a failed saved job again, and finding the job that a key names. Both wait while the voters have no leader.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use hopstep_protocol::saved::JobState;
use hopstep_protocol::survey::{Answer, FailedCall, Question, RetryStep};
use hopstep_protocol::{Blob, JobId};

use crate::Surveyor;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A shorter wait for the old job's tasks is not worth a word.
const TELL_AFTER: Duration = Duration::from_secs(2);
/// No cancel ends an actor's call or a thread that a task has left, so the wait for those has a limit.
const LINGERS_FOR: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("job {0} is {1}'s: retrying it needs the oncall role")]
    Forbidden(JobId, String),
    #[error("{0}")]
    Other(String),
}

type Asked<T, S> = Result<Result<T, Refusal>, <S as Surveyor>::Error>;

fn refusal(job: JobId, answer: Answer) -> Refusal {
    match answer {
        Answer::Forbidden(user) if user.is_empty() => Refusal::Forbidden(job, "an unknown user".into()),
        Answer::Forbidden(user) => Refusal::Forbidden(job, user.into()),
        Answer::Refused(why) => Refusal::Other(why),
        _ => Refusal::Other("the node has given an answer to another question".into()),
    }
}

/// Asking twice does no harm, so another gateway is asked if this one is lost.
fn ask_store<S: Surveyor>(asker: &mut S, question: Question) -> Result<Answer, S::Error> {
    let moves_call =
        matches!(question, Question::Retry(_, RetryStep::Check { wants_code: true } | RetryStep::Run(_)));
    loop {
        let question = question.clone();
        let answer =
            if moves_call { asker.ask_own_runtime(question)? } else { asker.ask_gateway(question)? };
        match answer {
            Some(answer) => return Ok(answer),
            None => asker.sleep(ASK_AGAIN_AFTER)?,
        }
    }
}

/// `first` is the id that the asker's key makes.
pub fn job_of_key<S: Surveyor>(asker: &mut S, first: JobId) -> Asked<Option<(JobId, JobState)>, S> {
    Ok(match ask_store(asker, Question::JobOfKey(first))? {
        Answer::SavedJob(job, state) => Ok(Some((job, state))),
        Answer::Unknown => Ok(None),
        other => Err(refusal(first, other)),
    })
}

/// Gives the new job, once that is saved. `tell` hears what the user should know meanwhile.
/// With `force`, it goes on without the nodes that do not answer, and whatever lingers.
pub fn retry<S: Surveyor>(
    asker: &mut S,
    job: JobId,
    code: Option<&Path>,
    force: bool,
    mut tell: impl FnMut(String),
) -> Asked<JobId, S> {
    if job.client().is_some() {
        return Ok(Err(Refusal::Other(format!("job {job} is not a saved job: only submit() makes those"))));
    }
    let call = match ask_store(asker, Question::Retry(job, RetryStep::Check { wants_code: code.is_some() }))?
    {
        Answer::Code(call) => call,
        Answer::Retried(new) => {
            if code.is_some() {
                tell(format!("job {job} has been retried already, as job {new}, so this code is not used"));
            }
            return Ok(Ok(new));
        }
        other => return Ok(Err(refusal(job, other))),
    };
    let bundle = match code.map(|folder| mend(asker, call, folder, &mut tell)).transpose()?.transpose() {
        Ok(bundle) => bundle,
        Err(why) => return Ok(Err(Refusal::Other(format!("job {job} is not retried: {why}")))),
    };
    if let Err(refusal) = await_tasks(asker, job, force, tell)? {
        return Ok(Err(refusal));
    }
    Ok(match ask_store(asker, Question::Retry(job, RetryStep::Run(bundle)))? {
        Answer::Retried(new) => Ok(new),
        other => Err(refusal(job, other)),
    })
}

#[cfg(feature = "debugger")]
fn mend<S: Surveyor>(
    asker: &mut S,
    call: Option<Box<FailedCall>>,
    folder: &Path,
    tell: impl FnMut(String),
) -> Result<Result<Blob, String>, S::Error> {
    let Some(mut call) = call else { return Ok(Err("its code cannot be replaced".into())) };
    Ok(crate::replay::mend(asker, &mut call, folder)?.and_then(|notices| {
        notices.into_iter().for_each(tell);
        call.blobs.into_iter().find(|it| it.id == call.call.code).ok_or("its code is missing".into())
    }))
}

#[cfg(not(feature = "debugger"))]
fn mend<S: Surveyor>(
    _: &mut S,
    _: Option<Box<FailedCall>>,
    _: &Path,
    _: impl FnMut(String),
) -> Result<Result<Blob, String>, S::Error> {
    Ok(Err("this hopstep was built without the debugger, which --code needs".into()))
}

/// Waits until no node has a task of a job that has ended, nor a thread, a subprocess or an actor's call that those have left.
/// Such a job starts no more.
pub fn await_tasks<S: Surveyor>(
    asker: &mut S,
    job: JobId,
    force: bool,
    mut tell: impl FnMut(String),
) -> Asked<(), S> {
    let refuse = |why: String| {
        let way = "give --force to `hopstep retry`, or force=True to `retry()`";
        Ok(Err(Refusal::Other(format!("job {job} is not retried: {why}, {way}"))))
    };
    let mut gives_up_at = Instant::now() + LINGERS_FOR;
    let (mut tell_at, mut were_silent) = (Some(Instant::now() + TELL_AFTER), BTreeSet::new());
    let unheard = loop {
        let (mut busy, mut silent, mut answered) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let (mut lingering, mut ran_on, mut unbroken) = (BTreeSet::new(), None, BTreeSet::new());
        for response in asker.ask_nodes(Question::TasksLeft(job))? {
            match response.answer {
                Some(Answer::NoneLeft { only_attempt_on, is_unbroken }) => {
                    ran_on = ran_on.or(only_attempt_on);
                    unbroken.extend(is_unbroken.then_some(response.peer));
                    answered.insert(response.peer)
                }
                Some(Answer::Lingering) if force => answered.insert(response.peer),
                Some(Answer::Lingering) => lingering.insert(response.name),
                Some(_) => busy.insert(response.name),
                None => silent.insert(response.name),
            };
        }
        if !busy.is_empty() {
            gives_up_at = Instant::now() + LINGERS_FOR;
            if tell_at.take_if(|at| *at <= Instant::now()).is_some() {
                let nodes = Vec::from_iter(busy).join(", ");
                tell(format!("waiting for the tasks of job {job} to end on {nodes}"));
            }
        } else if !lingering.is_empty() {
            if gives_up_at <= Instant::now() {
                return refuse(format!(
                    "its tasks on {} have left a subprocess, an actor's call or a thread that has yet to end. To run beside that",
                    Vec::from_iter(lingering).join(", ")
                ));
            }
        } else if ran_on.is_some_and(|node| unbroken.contains(&node)) {
            return Ok(Ok(()));
        } else if !silent.is_disjoint(&were_silent) {
            // After one round in silence a node is evicted, if the voters have a majority.
            break silent;
        } else if silent.is_empty() && !answered.is_empty() {
            break asker.lost_executors(vec![job], answered)?;
        }
        were_silent = silent;
        asker.sleep(ASK_AGAIN_AFTER)?;
    };
    if force || unheard.is_empty() {
        return Ok(Ok(()));
    }
    let nodes = Vec::from_iter(unheard).join(", ");
    refuse(format!("there is no answer from {nodes}, so its tasks may run on there. If they cannot"))
}
