//! On a dedicated voter, workers yield the core to the heartbeats, which every lease may depend on.
//!
//! Such a node still runs pinned tasks, and may get more than it has time for. A session's workers yield less, or an
//! engineer would wait for a share of what that backlog leaves. See journal/3060-stops-on-a-full-voter.md.

use hopstep_protocol::WorkerId;
use rustc_hash::FxHashMap;
use rustix::process::{Pid, getpriority_process, setpriority_process};

/// Ten workers then get no more of a core than one thread that answers heartbeats.
const PRODUCTION: i32 = 10;
/// One of a session's gets as much as three of production's, and a third of that thread's.
const SESSION: i32 = 5;

#[derive(Default)]
pub struct Yielding {
    is_on: bool,
    /// Each with how much nicer it is to be.
    workers: FxHashMap<WorkerId, (Pid, i32)>,
}

impl Yielding {
    pub fn set(&mut self, is_on: bool) {
        self.is_on = is_on;
        self.workers.values().filter(|_| is_on).for_each(|&(pid, by)| make_yield(pid, by));
    }

    pub fn note_start(&mut self, worker: WorkerId, pid: i32, serves_session: bool) {
        let Some(pid) = Pid::from_raw(pid) else { return };
        let by = if serves_session { SESSION } else { PRODUCTION };
        self.workers.insert(worker, (pid, by));
        self.is_on.then(|| make_yield(pid, by));
    }

    pub fn note_exit(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
    }
}

/// It lasts for the process's life, as only root could undo it. A worker of low priority is nicer already.
fn make_yield(pid: Pid, by: i32) {
    let wanted = getpriority_process(None).unwrap_or_default() + by;
    if getpriority_process(Some(pid)).is_ok_and(|has| has < wanted) {
        let _ = setpriority_process(Some(pid), wanted);
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Child, Command, Stdio};

    use super::*;

    /// It ends when it is dropped, as its input closes.
    fn start(yielding: &mut Yielding, worker: u32, serves_session: bool) -> Child {
        let child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        yielding.note_start(WorkerId(worker), child.id().cast_signed(), serves_session);
        child
    }

    fn niceness(child: &Child) -> i32 {
        getpriority_process(Some(Pid::from_child(child))).unwrap()
    }

    fn nicer_by(more: i32) -> i32 {
        (getpriority_process(None).unwrap() + more).min(19)
    }

    #[test]
    fn only_a_dedicated_voters_workers_yield_and_a_sessions_less() {
        let (mut yielding, own) = (Yielding::default(), nicer_by(0));
        let earlier = [start(&mut yielding, 1, false), start(&mut yielding, 2, true)];
        assert_eq!(earlier.each_ref().map(niceness), [own, own]);
        yielding.set(true);
        let later = [start(&mut yielding, 3, false), start(&mut yielding, 4, true)];
        yielding.set(true);
        assert_eq!(earlier.each_ref().map(niceness), [nicer_by(10), nicer_by(5)]);
        assert_eq!(later.each_ref().map(niceness), [nicer_by(10), nicer_by(5)]);
        yielding.set(false);
        assert_eq!([start(&mut yielding, 5, false)].each_ref().map(niceness), [own]);
    }

    #[test]
    fn a_nicer_worker_and_the_pid_of_one_that_has_ended_are_left_alone() {
        let (mut yielding, own) = (Yielding::default(), nicer_by(0));
        let children = [start(&mut yielding, 1, false), start(&mut yielding, 2, false)];
        setpriority_process(Some(Pid::from_child(&children[0])), 19).unwrap();
        yielding.note_exit(WorkerId(2));
        yielding.set(true);
        assert_eq!(children.each_ref().map(niceness), [19, own]);
    }
}
