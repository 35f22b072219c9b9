//! Putting one question to many peers and gathering their answers, and answering one.

use std::collections::BTreeSet;

use hopstep_protocol::peer::Message;
use hopstep_protocol::survey::{Answer, Question, Response, Survey, SurveyMessage};
use hopstep_protocol::worker::{Reply, RequestId};
use hopstep_protocol::{Identity, PeerId, Role, Ticket, WorkerId};
use rustc_hash::FxHashMap;

use crate::timers::Alarm;
use crate::{Host, Runtime};

#[derive(Default)]
pub struct Surveys(FxHashMap<u64, Open>);

struct Open {
    worker: WorkerId,
    request: RequestId,
    silent: BTreeSet<PeerId>,
    /// `None` from a peer that was lost.
    answers: Vec<(PeerId, Option<Answer>)>,
}

/// Whether the asker may see and steer this user's work.
pub fn permits(asker: &Identity, user: &str) -> bool {
    asker.role >= Role::Oncall || asker.user == user
}

impl<H: Host> Runtime<H> {
    pub(crate) fn begin_survey(&mut self, worker: WorkerId, by: Ticket, request: RequestId, survey: Survey) {
        let id = self.next_serial();
        let nodes = self.peers.live.keys().filter(|_| survey.asks_nodes);
        let silent: BTreeSet<_> = nodes.chain(&survey.clients).copied().collect();
        let user =
            self.attempts.get(&by).map(|it| it.spec.call.options.tenant.user.clone()).unwrap_or_default();
        for &peer in &silent {
            let question = survey.question.clone();
            self.send_survey(peer, SurveyMessage::Ask { id, question, user: user.clone() });
        }
        let within = if silent.is_empty() { Default::default() } else { survey.within };
        self.timers.set(Alarm::Survey(id), self.now.saturating_add(within));
        self.surveys.0.insert(id, Open { worker, request, silent, answers: Vec::new() });
    }

    fn send_survey(&mut self, to: PeerId, message: SurveyMessage) {
        self.send(to, Message::Survey(Box::new(message)));
    }

    #[cold]
    pub(crate) fn on_survey(&mut self, from: PeerId, message: SurveyMessage) {
        match message {
            SurveyMessage::Answer { id, answer } => self.take_survey_answer(id, from, Some(answer)),
            SurveyMessage::Ask { id, question, user } => {
                let engineer = |user: &str| Identity { user: user.into(), role: Role::Engineer };
                // A task has its user's own rights, whatever the role of its client.
                let asker = match from {
                    _ if !from.is_guest() => Some(engineer(&user)),
                    _ if from == self.me => Some(engineer(&self.user)),
                    _ => self.host.identity(from),
                };
                if let Some(answer) = asker.map(|asker| self.answer_question(&asker, question)) {
                    self.send_survey(from, SurveyMessage::Answer { id, answer });
                }
            }
        }
    }

    fn answer_question(&mut self, asker: &Identity, question: Question) -> Answer {
        match question {
            Question::Usage => Answer::Usage(Box::new(self.report_usage())),
            Question::Failures { bytes } => {
                let share = bytes / self.peers.live.len().max(1) as u64;
                Answer::Failures(self.failures.list(asker, share as usize, self.now))
            }
            Question::Failure(task) => self.failures.row(asker, task, self.now),
            Question::FailedCall(task) => self.failures.call(asker, task),
            Question::KeptRefs(refs) => {
                Answer::Refs(self.failures.values(asker, &refs).into_keys().collect())
            }
            Question::KeptValues(refs) => {
                Answer::Values(self.failures.values(asker, &refs).into_iter().collect())
            }
            Question::SavedWork => {
                let tasks = self.owned.values().filter(|owned| owned.spec.job.client().is_none());
                let jobs = tasks.map(|owned| owned.spec.job).chain(self.saved.unfinished());
                Answer::Count(jobs.collect::<BTreeSet<_>>().len() as u64)
            }
            Question::CancelResult(job) => self.cancel_result(asker, job),
            Question::CancelTasks(job) => self.cancel_tasks(asker, job),
            Question::CancelResultsOf(whose) => self.cancel_results_of(asker, whose),
            Question::CancelTasksOf(whose) => self.cancel_tasks_of(asker, whose),
        }
    }

    fn take_survey_answer(&mut self, id: u64, from: PeerId, answer: Option<Answer>) {
        let Some(open) = self.surveys.0.get_mut(&id) else { return };
        if open.silent.remove(&from) {
            open.answers.push((from, answer));
        }
        if open.silent.is_empty() {
            self.end_survey(id);
        }
    }

    pub(crate) fn surveys_lost_peer(&mut self, peer: PeerId) {
        for id in self.surveys.0.keys().copied().collect::<Vec<_>>() {
            self.take_survey_answer(id, peer, None);
        }
    }

    pub(crate) fn end_survey(&mut self, id: u64) {
        let Some(Open { worker, request, silent, answers }) = self.surveys.0.remove(&id) else { return };
        self.timers.cancel(Alarm::Survey(id));
        let all = answers.into_iter().chain(silent.into_iter().map(|peer| (peer, None)));
        let responses =
            all.map(|(peer, answer)| Response { peer, name: self.peers.name_of(peer).into(), answer });
        self.answer(worker, request, Reply::Responses(responses.collect()));
    }
}
