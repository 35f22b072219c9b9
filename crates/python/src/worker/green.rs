//! An experiment: blocked tasks as greenlets on the main thread. It needs `pip install greenlet`.
//!
//! It is good enough to measure, and no more: nothing interrupts or pauses a task, and no other thread may wait.

use std::cell::RefCell;

use hopstep_protocol::worker::{Reply, RequestId};
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use super::slot::{Sleeper, Wake};
use super::{Worker, owner, task};
use crate::imported;
use crate::inbox::Inbox;

#[derive(Default)]
struct Greenlets {
    blocked: FxHashMap<RequestId, Py<PyAny>>,
    idle: Vec<Py<PyAny>>,
    /// For the greenlet that is being switched to.
    handed: Option<Wake>,
}

thread_local! {
    static GREENLETS: RefCell<Greenlets> = RefCell::default();
    pub static SLEEPER: Sleeper = Inbox::new();
}

fn current(py: Python<'_>) -> PyResult<Py<PyAny>> {
    Ok(imported!(py, "greenlet", "getcurrent")?.call0()?.unbind())
}

/// Gives `wake` to the greenlet that it is for, and returns what this one is given in its turn.
fn hand_over(py: Python<'_>, wake: Wake) -> PyResult<Wake> {
    let next = GREENLETS.with_borrow_mut(|all| match all.handed.insert(wake) {
        Wake::Reply(request, _) => all.blocked.remove(request),
        _ => all.idle.pop(),
    });
    let next = match next {
        Some(next) => next,
        None => imported!(py, "greenlet", "greenlet")?.call1((wrap_pyfunction!(run_tasks, py)?,))?.unbind(),
    };
    let _working = owner::attempt().map(|attempt| owner::Working::on(&attempt, false));
    next.call_method0(py, pyo3::intern!(py, "switch"))?;
    Ok(GREENLETS.with_borrow_mut(|all| all.handed.take()).expect("each switch hands something over"))
}

#[pyfunction]
pub fn run_tasks(py: Python<'_>) -> PyResult<()> {
    let (worker, me) = (Worker::get().expect("this is a worker"), SLEEPER.with(Clone::clone));
    let mut wake = GREENLETS.with_borrow_mut(|all| all.handed.take());
    loop {
        wake = match wake {
            Some(Wake::Run(started)) => {
                let finished = task::run(py, worker, *started);
                worker.schedule.lock().rest(Some(finished), &me);
                None
            }
            Some(reply) => {
                let idle = current(py)?;
                GREENLETS.with_borrow_mut(|all| all.idle.push(idle));
                Some(hand_over(py, reply)?)
            }
            None => Some(py.detach(|| worker.sleep(&me))),
        }
    }
}

pub fn await_reply(py: Python<'_>, worker: &'static Worker, request: RequestId) -> PyResult<Reply> {
    let me = SLEEPER.with(Clone::clone);
    let wake = match py.detach(|| worker.sleep(&me)) {
        own @ Wake::Reply(answered, _) if answered == request => own,
        other => {
            let blocked = current(py)?;
            GREENLETS.with_borrow_mut(|all| all.blocked.insert(request, blocked));
            hand_over(py, other)?
        }
    };
    let Wake::Reply(_, reply) = wake else { unreachable!("a blocked greenlet is handed only its reply") };
    Ok(reply)
}
