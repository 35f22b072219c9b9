//! Replaying a failed task with no script: the debugger's own process is its client.

use std::path::Path;
use std::thread::{self, JoinHandle};

use anyhow::Result;
use hopstep_client::Tool;
use hopstep_client::replay::{Replay, ending_of, failed_call, mend};
use hopstep_protocol::worker::{FromWorker, Reply, Waiting};
use hopstep_protocol::{GuestKind, JobId, Printed, Stream, TaskId, Ticket};
use hopstep_session::Session;

use crate::Happening;
use crate::debuggee::Tell;

/// The job's tasks end if the handle is dropped once the thread has ended, as that closes their client.
pub(crate) fn start(
    cluster: &Path,
    session: &Session,
    task: TaskId,
    code: Option<&Path>,
    tell: Tell,
) -> Result<(JobId, JoinHandle<Tool>)> {
    let relay = tell.clone();
    let show = move |printed: Printed| {
        let (stream, text) = (printed.stream, printed.text);
        relay(Happening::Printed { stream: if stream == Stream::Stdout { "stdout" } else { "stderr" }, text })
    };
    let mut tool = Tool::connect_as(GuestKind::Client, cluster, show)?;
    let mut failed = failed_call(&mut tool, task)??;
    if let Some(folder) = code {
        for notice in mend(&mut tool, &mut failed, folder)?.map_err(anyhow::Error::msg)? {
            tell(Happening::Printed { stream: "stderr", text: format!("hopstep: {notice}\n") });
        }
    }
    let replay = Replay::new(failed, &mut tool.mint);
    let job = replay.job();
    session.expect_replay(job, task).wait()?;
    replay.blobs.iter().for_each(|blob| tool.client().send(FromWorker::Define(blob.clone())));
    replay.messages(session.route(), session.edits()).for_each(|message| tool.client().send(message));
    let reading = thread::spawn(move || {
        let result = job.0.result(0);
        let get = |request| FromWorker::Get(Waiting::aside(Ticket::CLIENT, request, result, None));
        let ending = match tool.ask(get) {
            Ok(Reply::Got(outcomes)) => outcomes.iter().map(|it| ending_of(it).words).collect(),
            Ok(other) => unreachable!("a get was answered with {other:?}"),
            Err(why) => format!("is lost: {why}"),
        };
        tell(Happening::ReplayEnded(ending));
        tool
    });
    Ok((job, reading))
}
