//! Putting one question to many peers and gathering their answers, and answering one.

use std::collections::BTreeSet;

use hopstep_protocol::peer::Message;
use hopstep_protocol::saved::JobRequest;
use hopstep_protocol::survey::{
    Answer, CancelOrder, Question, Response, Survey, SurveyMessage, Target, Whose,
};
use hopstep_protocol::worker::{Reply, RequestId};
use hopstep_protocol::{Identity, JobId, PeerId, Role, TaskId, Ticket, WorkerId};
use rustc_hash::FxHashMap;

use super::{accounts, cancel, stacks, unheard, usage};
use crate::agent::{DebugAttempt, DebugTask};
use crate::timers::Alarm;
use crate::{Host, Runtime, actors, agent, receipts, requests, saved, workers};

/// No credential has a longer name.
const MAX_USER_BYTES: usize = 64;

#[derive(Default)]
pub struct Surveys {
    open: FxHashMap<u64, Open>,
    /// The asker and the survey of each question that waits for the control group.
    inheriting: FxHashMap<JobId, (PeerId, u64)>,
    pub(super) unheard: unheard::Unheard,
    pub(super) accounts: accounts::Accounts,
}

struct Open {
    by: Ticket,
    worker: WorkerId,
    request: RequestId,
    silent: BTreeSet<PeerId>,
    /// The job whose tasks it counts.
    job: Option<JobId>,
    /// What every node is told once it has ended.
    sequel: Option<SurveyMessage>,
    /// `None` from a peer that was lost.
    answers: Vec<(PeerId, Option<Answer>)>,
}

/// Whether the asker may see and steer this user's work.
pub fn permits(asker: &Identity, user: &str) -> bool {
    asker.role >= Role::Oncall || asker.user == user
}

pub fn begin_survey(
    rt: &mut Runtime<impl Host>,
    worker: WorkerId,
    by: Ticket,
    request: RequestId,
    mut survey: Survey,
) {
    let id = rt.next_serial();
    let nodes = rt.peers.live.keys().filter(|_| survey.asks_nodes);
    let own = match survey.question {
        Question::WasCancelled(_) | Question::MayRead(_) | Question::Receipt { .. } => Some(rt.me),
        Question::NoteCancel { .. }
        | Question::StoreCancel { .. }
        | Question::JobOfKey(_)
        | Question::Retry(..) => Some(rt.host.gateway()),
        Question::Listeners(_, ref mut task @ None) => rt.executor.get(&by).map(|attempt| {
            *task = Some(attempt.known_as.0);
            attempt.owner
        }),
        _ => None,
    };
    let silent: BTreeSet<_> = nodes.chain(&survey.clients).chain(&own).copied().collect();
    let user = rt.executor.get(&by).map(|it| it.spec.call.options.tenant.user.clone()).unwrap_or_default();
    for &peer in &silent {
        let question = survey.question.clone();
        send_survey(rt, peer, SurveyMessage::Ask { id, question, user: user.clone() });
    }
    // A task that cancels its own job does not live to give the second order.
    let sequel = match survey.question {
        Question::CancelResult(job)
            if rt.executor.get(&by).is_some_and(|it| by != Ticket::CLIENT && it.spec.job == job) =>
        {
            Some(SurveyMessage::Ask { id, question: Question::CancelTasks(job), user })
        }
        _ => None,
    };
    let within = if silent.is_empty() { Default::default() } else { survey.within };
    rt.timers.set(Alarm::Survey(id), rt.now.saturating_add(within));
    let job = if let Question::TasksLeft(job) = survey.question { Some(job) } else { None };
    rt.surveys.open.insert(id, Open { by, worker, request, silent, job, sequel, answers: Vec::new() });
}

/// Nobody waits for the answers.
pub(super) fn tell_nodes(rt: &mut Runtime<impl Host>, question: Question) {
    let order = SurveyMessage::Ask { id: rt.next_serial(), question, user: Default::default() };
    send_to_nodes(rt, order);
}

fn send_to_nodes(rt: &mut Runtime<impl Host>, message: SurveyMessage) {
    let nodes: BTreeSet<_> = rt.peers.live.keys().copied().collect();
    nodes.into_iter().for_each(|node| send_survey(rt, node, message.clone()));
}

pub fn send_survey(rt: &mut Runtime<impl Host>, to: PeerId, message: SurveyMessage) {
    rt.send(to, Message::Survey(Box::new(message)));
}

#[cold]
pub fn on_survey(rt: &mut Runtime<impl Host>, from: PeerId, message: SurveyMessage) {
    match message {
        SurveyMessage::Answer { id, answer } => take_survey_answer(rt, id, from, Some(answer)),
        SurveyMessage::Receipt { ticket, next, is_heard } => {
            receipts::take_receipt(rt, from, ticket, next, is_heard)
        }
        SurveyMessage::Ask { id, question: Question::Inherit, .. } if !rt.me.is_guest() => {
            answer_after(rt, (from, id), JobRequest::Inherit)
        }
        SurveyMessage::Ask { id, question, user } => {
            let engineer = |user: &str| Identity { user: user.into(), role: Role::Engineer };
            // A task has its user's own rights, whatever the role of its client.
            let asker = match from {
                _ if !from.is_guest() => Some(engineer(&user)),
                _ if from == rt.me => Some(engineer(&rt.user)),
                _ => rt.host.identity(from),
            };
            if let Some(answer) = asker.and_then(|asker| answer_question(rt, &asker, question, (from, id))) {
                send_survey(rt, from, SurveyMessage::Answer { id, answer });
            }
        }
    }
}

fn answer_after(
    rt: &mut Runtime<impl Host>,
    reply_to: (PeerId, u64),
    request: impl FnOnce(JobId) -> JobRequest,
) {
    let name = JobId(TaskId { origin: rt.me.0, serial: u64::MAX - rt.next_serial() });
    rt.surveys.inheriting.insert(name, reply_to);
    rt.host.ask_control(request(name));
}

/// False unless the control group's word on this id answers a question.
pub fn has_inherited(rt: &mut Runtime<impl Host>, name: JobId) -> bool {
    let Some((asker, id)) = rt.surveys.inheriting.remove(&name) else { return false };
    send_survey(rt, asker, SurveyMessage::Answer { id, answer: Answer::Unknown });
    true
}

/// `None` if the answer comes later.
fn answer_question(
    rt: &mut Runtime<impl Host>,
    asker: &Identity,
    question: Question,
    reply_to: (PeerId, u64),
) -> Option<Answer> {
    Some(match question {
        Question::Stacks(id) => stacks::order_stacks(rt, asker, id, reply_to)?,
        Question::Actors => Answer::Actors(actors::list(rt, asker)),
        Question::Listeners(job, task) => crate::output::count_listeners(rt, job, task.unwrap_or(job.0)),
        Question::Receipt { ticket, waits } if reply_to.0 == rt.me => {
            receipts::ask_receipt(rt, ticket, reply_to.1, waits)?
        }
        Question::Receipt { .. } => Answer::Unknown,
        Question::IsConnected(client) => Answer::Count(rt.host.is_gateway_of(client).into()),
        Question::Usage => Answer::Usage(Box::new(usage::report_usage(rt))),
        Question::Failures { bytes, filter } => {
            let share = bytes / rt.peers.live.len().max(1) as u64;
            Answer::Failures(rt.failures.list(asker, &filter, share as usize, rt.now))
        }
        Question::Logs(wanted, after) => {
            rt.logs.page(asker, &wanted, after.get(&rt.me).copied().unwrap_or(0))
        }
        Question::Failure(task) => rt.failures.row(asker, task, rt.now),
        Question::FailedCall(task) => rt.failures.call(asker, task),
        Question::KeptRefs(refs) => Answer::Refs(rt.failures.values(asker, &refs).into_keys().collect()),
        Question::KeptValues(refs) => Answer::Values(rt.failures.values(asker, &refs).into_iter().collect()),
        Question::SavedWork => {
            let tasks = rt.owner.values().filter(|owned| owned.spec.job.client().is_none());
            let jobs = tasks.map(|owned| owned.spec.job).chain(rt.saved.unfinished());
            Answer::Count(jobs.collect::<BTreeSet<_>>().len() as u64)
        }
        Question::Tapes(wanted) => crate::tapes::answer(rt, asker, &wanted),
        Question::Inherit => Answer::Unknown,
        Question::StoreCancel { .. } | Question::JobOfKey(_) | Question::Retry(..) if rt.me.is_guest() => {
            Answer::Unknown
        }
        Question::StoreCancel { target: Target::AllOf(Whose::User(user)), .. }
            if user.len() > MAX_USER_BYTES || !permits(asker, &user) =>
        {
            Answer::Unknown
        }
        Question::CancelResult(job) => cancel::cancel_result(rt, asker, job),
        Question::CancelTasks(job) => cancel::cancel_tasks(rt, asker, job, cancel::REFUSES_LAUNCHES_FOR),
        Question::CancelTasksOfAbsentClient(job) => {
            cancel::cancel_tasks(rt, asker, job, cancel::CLIENT_RETURNS_WITHIN)
        }
        Question::NoteCancel { target, is_refused } => cancel::audit(asker, target, is_refused),
        Question::ClientsOf(whose) => cancel::clients_of(rt, &whose),
        Question::CancelResultsOf(whose, clients, id) => {
            cancel::cancel_results_of(rt, asker, whose, clients, Some(id))
        }
        Question::StoreCancel { id, target, given_ms } => {
            let order = CancelOrder { id, target, asker: asker.clone(), given_ms };
            answer_after(rt, reply_to, |name| JobRequest::Cancel(name, order.into()));
            return None;
        }
        Question::JobOfKey(first) => {
            saved::ask_for_key(rt, first, &asker.user, reply_to);
            return None;
        }
        Question::Retry(job, step) => {
            saved::ask_to_retry(rt, asker, job, step, reply_to);
            return None;
        }
        Question::TasksLeft(job) => {
            let attempts = rt.executor.iter().filter(|(ticket, _)| **ticket != Ticket::CLIENT);
            let specs = attempts.map(|(_, it)| &it.spec).chain(rt.owner.values().map(|it| &it.spec));
            match specs.filter(|spec| spec.job == job).count() {
                0 if workers::has_leftovers_of(rt, job) || actors::has_calls_of(rt, job) => Answer::Lingering,
                0 => accounts::account_for(rt, job),
                _ if rt.executor.values().any(|it| it.spec.job == job && it.debug.has_pause())
                    || rt.owner.values().any(|it| it.spec.job == job && it.debug.is_held()) =>
                {
                    Answer::Paused
                }
                count => Answer::Count(count as u64),
            }
        }
        Question::CancelTasksOf(whose, clients, saved) => {
            cancel::cancel_tasks_of(rt, asker, whose, clients, saved)
        }
        Question::MayRead(job) => match rt.saved.user_of(job).filter(|user| !permits(asker, user)) {
            Some(user) => Answer::Forbidden(user.into()),
            None => Answer::Unknown,
        },
        Question::BarAbsent(whose, clients) => cancel::bar_absent(rt, asker, whose, clients),
        Question::LiftBar => cancel::lift_bar(rt, reply_to.0),
        Question::EndRun(run) => {
            crate::executor::end_run(rt, (reply_to.0.0, run), None);
            Answer::Unknown
        }
        Question::MayRunOn(jobs) => unheard::may_run_on(rt, &jobs),
        Question::WasCancelled(job) => cancel::was_cancelled(rt, job),
    })
}

fn take_survey_answer(rt: &mut Runtime<impl Host>, id: u64, from: PeerId, answer: Option<Answer>) {
    let Some(open) = rt.surveys.open.get_mut(&id) else { return };
    if open.silent.remove(&from) {
        open.answers.push((from, answer));
    }
    if open.silent.is_empty() {
        end_survey(rt, id);
    }
}

pub fn surveys_lost_peer(rt: &mut Runtime<impl Host>, peer: PeerId) {
    for id in rt.surveys.open.keys().copied().collect::<Vec<_>>() {
        take_survey_answer(rt, id, peer, None);
    }
}

/// A job whose tasks the attempt is counting, and a peer on which one of them is paused.
pub fn paused_job(rt: &Runtime<impl Host>, by: Ticket) -> Option<(JobId, PeerId)> {
    rt.surveys.open.values().filter(|it| it.by == by).filter_map(Open::paused_job).min()
}

impl Open {
    fn paused_job(&self) -> Option<(JobId, PeerId)> {
        let paused = self.answers.iter().filter(|(_, it)| matches!(it, Some(Answer::Paused)));
        self.job.zip(paused.map(|(peer, _)| *peer).min())
    }
}

pub fn end_survey(rt: &mut Runtime<impl Host>, id: u64) {
    if let Some((by, is_held)) = rt.surveys.open.get(&id).map(|it| (it.by, it.paused_job().is_some())) {
        agent::surveyed(rt, by, is_held);
    }
    let Some(Open { worker, request, silent, sequel, answers, .. }) = rt.surveys.open.remove(&id) else {
        return;
    };
    if let Some(sequel) = sequel {
        send_to_nodes(rt, sequel);
    }
    rt.timers.cancel(Alarm::Survey(id));
    let all = answers.into_iter().chain(silent.into_iter().map(|peer| (peer, None)));
    let responses = all.map(|(peer, answer)| Response { peer, name: rt.peers.name_of(peer).into(), answer });
    requests::answer(rt, worker, request, Reply::Responses(responses.collect()));
}
