//! What tasks print. It takes the path that their results take, so it gets there first.

use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{JobId, Printed, Stream, TaskId, Ticket, WorkerId};

use crate::{Host, Runtime};

impl<H: Host> Runtime<H> {
    pub(crate) fn print(&mut self, by: Ticket, stream: Stream, text: String) {
        let Some(attempt) = self.attempts.get(&by) else {
            return tracing::info!("a worker printed {text:?}");
        };
        let printed = Printed { task: attempt.spec.call.task, node: self.name.clone(), stream, text };
        self.send(
            attempt.owner,
            Message::Output { job: attempt.spec.job, below: attempt.known_as.0, printed },
        );
    }

    pub(crate) fn pass_output_up(&mut self, job: JobId, below: TaskId, printed: Printed) {
        if self.me.is_guest() {
            return self.host.tell(WorkerId::CLIENT, ToWorker::Print(printed));
        }
        let parent = self.owned.get(&below).and_then(|owned| self.attempts.get(&owned.launcher?));
        if let Some(parent) = parent {
            return self.send(parent.owner, Message::Output { job, below: parent.known_as.0, printed });
        }
        let listeners = job
            .client()
            .filter(|it| it.is_guest())
            .map_or_else(|| self.saved.listeners(job), |client| vec![client]);
        if listeners.is_empty() {
            tracing::info!("task {} printed {:?}", printed.task, printed.text);
        }
        for client in listeners {
            self.send(client, Message::Output { job, below, printed: printed.clone() });
        }
    }
}
