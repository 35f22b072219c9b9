//! A gateway's questions to the store: which job a key names, and what a failed job needs to be retried.
//!
//! Each goes under an id of its own, so no answer is older than its question.

use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::{
    Description, JobRequest, JobState, JobStatus, Naming, SavedJob, Subject, Submitted, UNKNOWN_USER,
    not_retriable, unknown_job,
};
use hopstep_protocol::survey::{Answer, FailedCall, RetryStep, SurveyMessage};
use hopstep_protocol::{AUDIT, Identity, JobId, PeerId, Role, TaskId};

use super::jobs;
use crate::{Host, Runtime, survey};

/// The asker, and its survey.
type ReplyTo = (PeerId, u64);

pub(super) enum Lookup {
    Key(ReplyTo),
    /// A `submit` has found that its key was taken.
    Submit(PeerId, JobId, Submitted),
    Retry(ReplyTo, Identity, JobId, RetryStep),
}

fn look_up(rt: &mut Runtime<impl Host>, subject: Subject, lookup: Lookup) {
    let name = JobId(TaskId { origin: rt.me.0, serial: u64::MAX - rt.next_serial() });
    let (Lookup::Key((peer, _)) | Lookup::Submit(peer, ..) | Lookup::Retry((peer, _), ..)) = lookup;
    let (Subject::Job(job) | Subject::Call(job) | Subject::Key(job, _)) = subject;
    jobs::explain_wait(rt, peer, job);
    rt.saved.lookups.insert(name, lookup);
    rt.host.ask_control(JobRequest::Describe(name, subject));
}

fn reply(rt: &mut Runtime<impl Host>, (peer, id): ReplyTo, answer: Answer) {
    rt.send(peer, Message::Survey(SurveyMessage::Answer { id, answer }.into()));
}

pub fn ask_for_key(rt: &mut Runtime<impl Host>, first: JobId, user: &str, reply_to: ReplyTo) {
    look_up(rt, Subject::Key(first, user.into()), Lookup::Key(reply_to));
}

pub(super) fn confirm_key(
    rt: &mut Runtime<impl Host>,
    first: JobId,
    user: &str,
    peer: PeerId,
    heard: Submitted,
) {
    look_up(rt, Subject::Key(first, user.into()), Lookup::Submit(peer, first, heard));
}

pub fn ask_to_retry(
    rt: &mut Runtime<impl Host>,
    asker: &Identity,
    job: JobId,
    step: RetryStep,
    reply_to: ReplyTo,
) {
    let needs_call = !matches!(step, RetryStep::Check { wants_code: false });
    let subject = if needs_call { Subject::Call(job) } else { Subject::Job(job) };
    look_up(rt, subject, Lookup::Retry(reply_to, asker.clone(), job, step));
}

pub(super) fn take_answer(rt: &mut Runtime<impl Host>, lookup: Lookup, status: JobStatus) {
    let found = match status {
        JobStatus::Described(found) => Ok(found),
        JobStatus::Outdated(why) => Err(why),
        _ => Err("the store has answered another question".into()),
    };
    match (lookup, found) {
        (Lookup::Submit(peer, first, heard), found) => {
            let saved = found.map(|found| match found.map(|it| it.row) {
                None => heard,
                Some(row) if row.job != first => Submitted::As(row.job),
                Some(row) if row.state == JobState::Running => Submitted::Running,
                Some(_) => Submitted::Ended,
            });
            rt.send(peer, Message::JobSaved(first, saved));
        }
        (Lookup::Key(to) | Lookup::Retry(to, ..), Err(why)) => reply(rt, to, Answer::Refused(why)),
        (Lookup::Key(to), Ok(found)) => {
            reply(rt, to, found.map_or(Answer::Unknown, |it| Answer::SavedJob(it.row.job, it.row.state)))
        }
        (Lookup::Retry(to, _, job, _), Ok(None)) => reply(rt, to, Answer::Refused(unknown_job(job))),
        (Lookup::Retry(to, asker, _, step), Ok(Some(found))) => {
            if let Some(answer) = retry(rt, &asker, *found, step, to) {
                reply(rt, to, answer);
            }
        }
    }
}

pub(super) fn audit_retry(user: &str, job: JobId, how: &str) {
    tracing::info!(target: AUDIT, "{user:?} retries job {job} as job {}{how}", job.retried());
}

/// `None` if the answer comes once the new job is saved.
fn retry(
    rt: &mut Runtime<impl Host>,
    asker: &Identity,
    Description { row, is_kept, call }: Description,
    step: RetryStep,
    reply_to: ReplyTo,
) -> Option<Answer> {
    let (job, user) = (row.job, row.user.as_deref().unwrap_or(UNKNOWN_USER));
    if !survey::permits(asker, user) {
        tracing::info!(target: AUDIT, "{:?} lacks the role to retry job {job}", asker.user);
        return Some(Answer::Forbidden(user.into()));
    }
    let refusal = not_retriable(job, Some(row.state));
    let (mut new, bundle) = match (step, call) {
        (RetryStep::Run(Some(_)), _) if let Some(new) = row.retried_as => {
            let why = format!("job {job} has been retried meanwhile, as job {new}, so this code is not used");
            return Some(Answer::Refused(why));
        }
        _ if let Some(new) = row.retried_as => return Some(Answer::Retried(new)),
        _ if let Some(why) = refusal => return Some(Answer::Refused(why)),
        (RetryStep::Check { .. }, call) if is_kept => {
            let whole =
                |SavedJob { call, blobs, objects, .. }| FailedCall { call, attempt: 1, blobs, objects };
            return Some(Answer::Code(call.map(whole).map(Box::new)));
        }
        (RetryStep::Run(bundle), Some(call)) => (call, bundle),
        _ => {
            return Some(Answer::Refused(format!(
                "an earlier release did not keep the call of job {job}: submit it again with if_failed=\"retry\""
            )));
        }
    };
    if let Err(why) = jobs::begin_now(rt, &mut new) {
        return Some(Answer::Refused(why));
    }
    audit_retry(&asker.user, job, if bundle.is_some() { " with other code" } else { "" });
    let call = &mut new.call;
    if let Some(bundle) = bundle {
        new.blobs.retain(|blob| blob.id != call.code);
        // The asker's code gets no rights that the asker lacks.
        call.options.tenant.is_engineer |= asker.role < Role::Oncall;
        call.code = bundle.id;
        new.blobs.push(bundle);
    }
    // It stays its first client's, whose id is the default namespace of its actors. But no task is above it.
    (call.task, call.options.origin, new.marker) = (job.retried().0, None, None);
    new.naming = Naming { key: row.key, retry_of: Some(job) };
    jobs::save_retry(rt, new, reply_to);
    None
}

pub(super) fn answer_retry(
    rt: &mut Runtime<impl Host>,
    new: JobId,
    saved: Result<Submitted, String>,
    to: ReplyTo,
) {
    reply(rt, to, saved.map_or_else(Answer::Refused, |_| Answer::Retried(new)));
}
