//! `Session.replay`. This process's client launches the call, and so owns its result.

use hopstep_client::NoSuchFailure;
use hopstep_client::replay::{Replay, failed_call, mend};
use hopstep_protocol::TaskId;
use hopstep_session::Error;
use pyo3::prelude::*;

use super::calls::{OpenSession, raise};
use crate::link::Caller;
use crate::refs::ObjectRef;
use crate::surveys::{Asker, tell};

/// Gives a ref to its first result.
pub(super) fn replay(
    py: Python<'_>,
    open: &OpenSession,
    task: TaskId,
    code: Option<&std::path::Path>,
) -> PyResult<ObjectRef> {
    let mut asker = Asker(py, Caller::here(py)?);
    let mut failed = failed_call(&mut asker, task)?.map_err(|why| {
        let error = match why {
            NoSuchFailure::Forbidden(..) => Error::Forbidden,
            NoSuchFailure::Silent(..) => Error::MachineLost,
            NoSuchFailure::NotKept(_) | NoSuchFailure::Unknown(_) => Error::TaskFinished,
        };
        raise(py, error(why.to_string()))
    })?;
    if let Some(folder) = code {
        let notices = mend(&mut asker, &mut failed, folder)?.map_err(|why| raise(py, Error::Invalid(why)))?;
        notices.into_iter().for_each(|notice| tell(py, notice));
    }
    let link = asker.1.link;
    let replay = Replay::new(failed, &mut link.mint.lock());
    open.call(py, |session| session.expect_replay(replay.job(), task))?;
    let _defined: Vec<_> = replay.blobs.iter().map(|blob| link.define(blob)).collect();
    let results: Vec<_> = replay.call.results().collect();
    replay.messages(open.session.route(), open.session.edits()).for_each(|message| link.send(message));
    let mut results: Vec<_> = results.into_iter().map(|id| ObjectRef::granted(&link, id)).collect();
    Ok(results.swap_remove(0))
}
