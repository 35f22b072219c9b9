//! A node of one slot, where a session has very much to do at once.

use std::time::Duration;

use hopstep_protocol::WorkerId;
use hopstep_protocol::debug::{
    Command, FromTracer, Marker, Motion, Notice, Paused, Reason, Remark, SessionRoute, StepId, StopId,
    ToTracer,
};
use hopstep_protocol::worker::ToWorker;

use super::executor::Scene;
use super::{NODE, SECOND, SESSION};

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

#[test]
fn a_task_that_pauses_again_has_ended_its_turn() {
    let mut crowd = Crowd::new();
    crowd.order(0, Motion::Continue);
    crowd.scene.pass(Duration::from_micros(100));
    let (worker, stop) = crowd.stops[0];
    crowd.scene.tracer_says(worker, FromTracer::Resumed(stop));
    let (stop, (step, frames, args, call)) = (StopId { serial: 2, ..stop }, Default::default());
    let paused = Paused { stop, reason: Reason::Hardcoded, step, frames, args, call };
    crowd.scene.tracer_says(worker, FromTracer::Paused(paused));
    crowd.order(1, Motion::Continue);
    assert_eq!(crowd.woken().len(), 2);
}

#[test]
fn a_silent_session_with_many_pauses_gets_no_more_tasks_started() {
    let Crowd { mut scene, .. } = Crowd::new();
    let has_started =
        |scene: &Scene| scene.node.host.told.iter().any(|(_, it)| matches!(it, ToWorker::Run(_)));
    scene.node.host.unanswered.insert(SESSION, SECOND);
    scene.send_with(Marker::new(SessionRoute { session: SESSION, via: NODE }));
    scene.pass(SECOND);
    assert!(!has_started(&scene));
    scene.node.host.unanswered.clear();
    scene.pass(2 * SECOND);
    assert!(has_started(&scene));
}

#[test]
fn a_logpoints_lines_do_not_pile_up_for_a_slow_session() {
    let mut scene = Scene::new();
    let (worker, StopId { ticket, .. }) = scene.pause_a_task();
    for backlog in [0, 1 << 30, 1 << 30, 0] {
        scene.node.host.backlog = backlog;
        let remark = Remark::Logged { point: 1, text: "line".into() };
        scene.tracer_says(worker, FromTracer::Remark { ticket, remark });
    }
    let remarks =
        scene.notices().filter_map(|it| if let Notice::Remark(_, it) = it { Some(it) } else { None });
    let remarks = Vec::from_iter(remarks);
    assert!(matches!(remarks[..], [Remark::Logged { .. }, Remark::CannotStop(_), Remark::Logged { .. }]));
}

#[test]
fn production_does_not_wait_behind_an_engineers_own_tasks() {
    for let_go in WAYS {
        let mut scene = Scene::new();
        let own = Marker { is_own: true, ..Marker::new(SessionRoute { session: SESSION, via: NODE }) };
        let pause_own = |_| {
            scene.send_with(own.clone());
            scene.pause_what_was_sent()
        };
        let mut stops = Vec::from_iter((1..COUNT).map(pause_own));
        stops.push(scene.pause_a_task());
        scene.node.host.are_workers_computing = true;
        let mut crowd = Crowd { scene, stops };
        let_go(&mut crowd);
        assert_eq!(crowd.woken(), [crowd.stops[0].0, crowd.stops[COUNT - 1].0]);
    }
}
