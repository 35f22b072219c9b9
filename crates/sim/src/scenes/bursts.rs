//! A node of one slot, whose many paused tasks are all let go at once.

use std::time::Duration;

use hopstep_protocol::WorkerId;
use hopstep_protocol::debug::{Command, FromTracer, Motion, StepId, StopId, ToTracer};
use hopstep_protocol::worker::ToWorker;

use super::SECOND;
use super::executor::Scene;

const COUNT: usize = 100;
const TICK: Duration = Duration::from_millis(5);

struct Crowd {
    scene: Scene,
    stops: Vec<(WorkerId, StopId)>,
}

impl Crowd {
    fn new() -> Self {
        let mut scene = Scene::new();
        let stops = Vec::from_iter((0..COUNT).map(|_| scene.pause_a_task()));
        scene.node.host.are_workers_computing = true;
        Self { scene, stops }
    }

    fn order(&mut self, index: usize, motion: Motion) {
        let (stop, step) = (self.stops[index].1, StepId(index as u64 + 1));
        self.scene.command(Command::Move { stop, motion, step, by: None });
    }

    fn resume_all(&mut self) {
        (0..COUNT).for_each(|index| self.order(index, Motion::Continue));
    }

    fn detach(&mut self) {
        self.scene.command(Command::End);
    }

    fn pass(&mut self, time: Duration) {
        let until = self.scene.node.now + time;
        while self.scene.node.now < until {
            self.scene.pass(self.scene.node.now + TICK);
        }
    }

    fn woken(&self) -> Vec<WorkerId> {
        let wakes = |message: &ToWorker| match message {
            ToWorker::Debug(it) => matches!(**it, ToTracer::Move { .. } | ToTracer::End { .. }),
            other => matches!(other, ToWorker::Exit),
        };
        self.scene.node.host.told.iter().filter(|(_, it)| wakes(it)).map(|(worker, _)| *worker).collect()
    }
}

const WAYS: [fn(&mut Crowd); 2] = [Crowd::resume_all, Crowd::detach];

#[test]
fn few_resumed_tasks_compute_at_once_but_none_waits_for_ever() {
    for let_go in WAYS {
        let mut crowd = Crowd::new();
        let_go(&mut crowd);
        assert_eq!(crowd.woken().len(), 1);
        crowd.pass(SECOND);
        assert_eq!(crowd.woken().len(), 7);
        crowd.pass(SECOND * 9);
        assert_eq!(crowd.woken().len(), 14);
    }
}

#[test]
fn resumed_tasks_that_sleep_give_up_their_turns() {
    for let_go in WAYS {
        let mut crowd = Crowd::new();
        crowd.scene.node.host.are_workers_computing = false;
        let_go(&mut crowd);
        crowd.pass(TICK * COUNT as u32);
        assert_eq!(crowd.woken().len(), COUNT);
    }
}

#[test]
fn a_task_that_waits_its_turn_stays_paused_once_the_lease_has_gone() {
    for let_go in WAYS {
        let mut crowd = Crowd::new();
        let_go(&mut crowd);
        (crowd.scene.node.host.has_lease, crowd.scene.node.host.are_workers_computing) = (false, false);
        crowd.pass(SECOND);
        assert_eq!(crowd.woken().len(), 1);
        crowd.scene.node.host.has_lease = true;
        crowd.pass(SECOND);
        assert_eq!(crowd.woken().len(), COUNT);
    }
}

#[test]
fn a_step_does_not_wait_behind_resumes() {
    let mut crowd = Crowd::new();
    (1..COUNT).for_each(|index| crowd.order(index, Motion::Continue));
    crowd.order(0, Motion::Next);
    assert_eq!(crowd.woken(), [crowd.stops[1].0, crowd.stops[0].0]);
}

#[test]
fn a_sessions_idle_workers_exit_in_turn() {
    let mut crowd = Crowd::new();
    for (worker, stop) in crowd.stops.clone() {
        crowd.scene.tracer_says(worker, FromTracer::Resumed(stop));
        crowd.scene.returns(worker, stop.ticket);
    }
    crowd.detach();
    for exits in 0..COUNT {
        let woken = crowd.woken();
        assert_eq!(woken.len(), exits + 1);
        crowd.scene.node.on_worker_exit(woken[exits], "exit code 0");
        crowd.pass(TICK);
    }
}
