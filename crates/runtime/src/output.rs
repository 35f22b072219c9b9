//! What tasks print. It takes the path that their results take, so it gets there first.

use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{JobId, Printed, Stream, TaskId, Ticket, WorkerId};

use crate::{Host, Runtime};

pub(crate) fn print(rt: &mut Runtime<impl Host>, by: Ticket, stream: Stream, text: String) {
    let Some(attempt) = rt.executor.get(&by) else {
        if stream != Stream::Record {
            tracing::info!("a worker printed {text:?}");
        }
        return;
    };
    // The client knows only its own launch.
    let task = if stream == Stream::Record { attempt.spec.job.0 } else { attempt.spec.call.task };
    let printed = Printed { task, node: rt.name.clone(), stream, text };
    rt.send(attempt.owner, Message::Output { job: attempt.spec.job, below: attempt.known_as.0, printed });
}

pub(crate) fn pass_output_up(rt: &mut Runtime<impl Host>, job: JobId, below: TaskId, printed: Printed) {
    if rt.me.is_guest() {
        return rt.host.tell(WorkerId::CLIENT, ToWorker::Print(printed));
    }
    let parent = rt.owner.get(&below).and_then(|owned| rt.executor.get(&owned.launcher?));
    if let Some(parent) = parent {
        return rt.send(parent.owner, Message::Output { job, below: parent.known_as.0, printed });
    }
    let listeners = job
        .client()
        .filter(|it| it.is_guest())
        .map_or_else(|| rt.saved.listeners(job), |client| vec![client]);
    if listeners.is_empty() && printed.stream != Stream::Record {
        tracing::info!("task {} printed {:?}", printed.task, printed.text);
    }
    for client in listeners {
        rt.send(client, Message::Output { job, below, printed: printed.clone() });
    }
}
