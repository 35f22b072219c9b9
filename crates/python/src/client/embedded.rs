//! An embedded cluster ends with its script, so the script's saved jobs must end first.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hopstep_client::Surveyor;
use hopstep_protocol::survey::{Answer, Question};
use hopstep_protocol::worker::FromWorker;
use pyo3::prelude::*;

use crate::imported;
use crate::link::{Caller, Link};
use crate::surveys::Asker;

const ASK_EVERY: Duration = Duration::from_millis(20);
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);

/// Ctrl-C gives the jobs up.
pub fn finish_saved_jobs(py: Python<'_>, link: &Arc<Link>) -> PyResult<()> {
    let mut asker = Asker(py, Caller::on(link.clone())?);
    let mut explain_at = Some(Instant::now() + EXPLAIN_AFTER);
    loop {
        // Under a debugger there are two nodes.
        let counts =
            asker.ask_nodes(Question::SavedWork)?.into_iter().filter_map(|response| match response.answer {
                Some(Answer::Count(jobs)) => Some(jobs),
                _ => None,
            });
        let Some(jobs @ 1..) = counts.max() else { return Ok(()) };
        // The script's plain tasks might hold every slot.
        link.send(FromWorker::Abandon);
        if explain_at.take_if(|at| *at <= Instant::now()).is_some() {
            let text = format!(
                "hopstep: the embedded cluster ends with this script, so it waits for its saved jobs ({jobs} left). \
                 Ctrl-C gives them up.\n"
            );
            match imported!(py, "hopstep._workers._output", "show")?.call1(("stderr", text)) {
                // Ctrl-C can come as soon as the text is out.
                Err(error) if !error.is_instance_of::<pyo3::exceptions::PyException>(py) => {
                    return Err(error);
                }
                _ => {}
            }
        }
        py.detach(|| std::thread::sleep(ASK_EVERY));
        py.check_signals()?;
    }
}
