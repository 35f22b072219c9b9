//! What is true of the executor, and of its attempts' workers, between turns.

use hopstep_protocol::Ticket;

use super::AttemptState;
use crate::{Host, Runtime};

pub fn assert_invariants(rt: &Runtime<impl Host>) {
    let executor = &rt.executor;
    for (&(owner, task), ticket) in &executor.tickets {
        let attempt = executor.attempts.get(ticket).filter(|it| !it.given_up);
        let answers = attempt.is_some_and(|it| (it.owner, it.known_as.0) == (owner, task));
        assert!(answers, "an attempt answers to one owner, under one name, until its verdict");
    }
    let count =
        |test: fn(AttemptState) -> bool| executor.attempts.values().filter(|it| test(it.state)).count();
    let queued = count(|state| matches!(state, AttemptState::Queued { .. }));
    assert_eq!(queued, rt.lanes.queued(), "a queued attempt is in its lane's queue");
    let deferred = count(|state| state == AttemptState::Deferred);
    assert_eq!(deferred, executor.deferred(), "admission knows each deferred attempt");
    let mut workers = executor.attempts.values().filter_map(|attempt| attempt.worker());
    assert!(workers.all(|id| rt.workers.contains_key(&id)), "a worker outlives its attempts");

    for (&id, worker) in rt.workers.iter() {
        let its = executor.attempts.iter().filter(|(_, attempt)| attempt.worker() == Some(id));
        let (mut alive, mut runnable, mut interrupted, mut started) = (0, 0, 0, 0);
        for (ticket, attempt) in its {
            alive += 1;
            runnable += u32::from(attempt.is_runnable());
            interrupted += u32::from(attempt.given_up);
            let is_offered = matches!(attempt.state, AttemptState::Offered { .. });
            started += u32::from(!is_offered && *ticket != Ticket::CLIENT);
            assert_eq!(is_offered, worker.offers.contains(ticket), "a worker knows its open offers");
        }
        let counts = (worker.alive, worker.runnable, worker.interrupted);
        assert_eq!(counts, (alive, runnable, interrupted), "a worker's counts are those of its attempts");
        assert!(started <= 1 || worker.profile.is_shared, "a live task has its process to itself");
    }
}
