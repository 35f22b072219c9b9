//! What tasks print. It takes the path that their results take, so it gets there first.

use hopstep_protocol::logs::Entry;
use hopstep_protocol::peer::Message;
use hopstep_protocol::survey::Answer;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{JobId, PeerId, Printed, Stream, TaskId, Ticket, WorkerId};

use crate::logs::kept_part;
use crate::{Host, Runtime, receipts};

/// `serving` is the call whose method has printed, if `by` is an actor.
pub(crate) fn print(
    rt: &mut Runtime<impl Host>,
    by: Ticket,
    serving: Option<Ticket>,
    stream: Stream,
    text: String,
) {
    let serial = rt.next_serial();
    let Some(attempt) = rt.executor.get(&by) else {
        tracing::info!("a worker printed {text:?}");
        return;
    };
    if matches!(stream, Stream::Stdout | Stream::Stderr | Stream::Logged) {
        let (call, job, time) = (&attempt.spec.call, attempt.spec.job, rt.host.date());
        let served = serving.and_then(|call| rt.executor.get(&call)).map(|it| &it.spec.call);
        // What a copy prints must not pass for its order's log.
        let options = Some(&served.unwrap_or(call).options).filter(|it| it.confined_run().is_none());
        let labels = options.map(|it| it.labels()).filter(|it| !it.is_empty());
        let entry = Entry {
            serial,
            task: call.task,
            call: served.map(|it| it.task),
            job,
            attempt: attempt.number,
            time,
            stream,
            text: kept_part(&text),
            labels: labels.map(|it| it.clone().into()),
        };
        rt.logs.add(&call.options.tenant.user, entry);
    }
    if stream == Stream::Logged {
        return;
    }
    let printed =
        Printed { task: attempt.spec.call.task, node: rt.name.clone(), stream, text, numbered: None };
    // A method's goes ahead of its answer, if the call is of the client whose actor it is.
    let client = attempt.spec.call.options.tenant.client;
    let served = serving.and_then(|call| Some((call, rt.executor.get(&call)?)));
    let (by, attempt) =
        served.filter(|it| it.1.spec.call.options.tenant.client == client).unwrap_or((by, attempt));
    receipts::send_output(rt, by, attempt.spec.job, printed);
}

/// It has yet to pass the client's filters and may hold secrets, so no node keeps it.
pub(crate) fn pass_on_record(rt: &mut Runtime<impl Host>, by: Ticket, job: JobId, text: String) {
    // The client knows only its own launch.
    let printed =
        Printed { task: job.0, node: rt.name.clone(), stream: Stream::Record, text, numbered: None };
    match rt.executor.get(&by) {
        Some(_) => receipts::send_output(rt, by, job, printed),
        None => pass_output_up(rt, job, job.0, printed),
    }
}

/// The parent of a task that is owned here, with its owner.
fn above(rt: &Runtime<impl Host>, task: TaskId) -> Option<(PeerId, TaskId)> {
    let parent = rt.executor.get(&rt.owner.get(&task)?.launcher?)?;
    Some((parent.owner, parent.known_as.0))
}

/// Of a saved job. Only its submitter is known to have the handlers that a record is for, and only its gateway knows at
/// once that it has been killed.
pub(crate) fn count_listeners(rt: &Runtime<impl Host>, job: JobId, task: TaskId) -> Answer {
    if let Some((owner, parent)) = above(rt, task) {
        return Answer::Above(owner, parent);
    }
    let submitter = rt.owner.get(&task).map(|it| PeerId(it.spec.call.options.tenant.client));
    let listener = rt.saved.listeners(job).into_iter().find(|it| submitter.is_none_or(|its| its == *it));
    match listener.map(|client| (rt.host.route_to(client).filter(|it| !it.is_guest()), client)) {
        Some((Some(gateway), client)) => Answer::Through(gateway, client),
        None if receipts::may_submitter_return(rt, job) => Answer::Unknown,
        other => Answer::Count(other.is_some().into()),
    }
}

pub(crate) fn pass_output_up(rt: &mut Runtime<impl Host>, job: JobId, below: TaskId, mut printed: Printed) {
    if rt.me.is_guest() {
        if receipts::admit(rt, &printed) {
            rt.host.tell(WorkerId::CLIENT, ToWorker::Print(printed));
        }
        return;
    }
    if let Some((owner, parent)) = above(rt, below) {
        return rt.send(owner, Message::Output { job, below: parent, printed });
    }
    // A detached actor's job is named after the node that owns it.
    let life = rt.owner.get(&below).map(|it| &it.spec.call.options).filter(|it| it.life().is_some());
    let maker = life.map(|it| PeerId(it.tenant.client)).filter(|it| rt.host.route_to(*it).is_some());
    let listeners = maker
        .or(job.client())
        .filter(|it| it.is_guest())
        .map_or_else(|| rt.saved.listeners(job), |client| vec![client]);
    receipts::pass_on(rt, job, &mut printed, &listeners);
    if listeners.is_empty() && printed.stream != Stream::Record && !receipts::may_submitter_return(rt, job) {
        tracing::info!("task {} printed {:?}", printed.task, printed.text);
    }
    for client in listeners {
        rt.send(client, Message::Output { job, below, printed: printed.clone() });
    }
}
