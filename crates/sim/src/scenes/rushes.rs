//! A node of one slot in a rush. Each job waits for a child that keeps the slot.

use std::collections::BTreeMap;
use std::time::Duration;

use hopstep_protocol::peer::{Haste, Leeway, Loan, Message, Provenance, Resolved, Run};
use hopstep_protocol::worker::{FromWorker, Readiness, Waiting};
use hopstep_protocol::{JobId, Mint, ObjectId, Outcome, Spec, WorkerId};

use super::executor::Scene;
use super::{CLIENT, SECOND, call};
use crate::value::Value;

const LENGTH: Duration = Duration::from_secs(20);
const STEP: Duration = Duration::from_millis(2);
/// A child is on its way for this long, in which the slot may be idle.
const TRIP: Duration = Duration::from_millis(4);

fn send(scene: &mut Scene, mint: &mut Mint, result: ObjectId, depth: u32) {
    let mut call = call(mint.task(1));
    (call.options.tenant.client, call.args.refs, call.function.index) = (CLIENT.0, vec![result], 1 + depth);
    let left = (depth == 0).then_some(SECOND);
    call.options.deadline = left;
    let spec = Spec { job: JobId(call.task), call, depth, callers: 0, lineage: Default::default() }.into();
    let loans = vec![Loan { object: result, owner: CLIENT, provenance: Provenance::Original }];
    let haste = Haste { left, is_rushed: depth == 0, ..Haste::default() };
    let (sharing, deps, marker) = Default::default();
    let run = Run { spec, attempt: 1, sharing, leeway: Leeway::None, haste, deps, loans, marker };
    scene.node.on_message(CLIENT, Message::Run(run));
}

/// The share of the slot's time that goes to jobs which end in time, when five times too many come.
fn share_in_time(work: Duration) -> f32 {
    let (mut scene, mut mint) = (Scene::new(), Mint::new(CLIENT, WorkerId(5)));
    let (mut sent, mut launched, mut began) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let mut in_time = 0;
    while scene.node.now < LENGTH {
        scene.pass(scene.node.now + STEP);
        let now = scene.node.now;
        if now >= work / 5 * sent.len() as u32 {
            let result = mint.object();
            sent.insert(result, now);
            send(&mut scene, &mut mint, result, 0);
        }
        for (result, _) in launched.extract_if(.., |_, at| now >= *at + TRIP) {
            send(&mut scene, &mut mint, result, 1);
        }
        scene.node.settle();
        let runnable = scene.node.executor.iter().filter(|(_, it)| it.is_runnable());
        let running = runnable.filter_map(|(by, it)| Some((*by, it.worker()?, it.spec.clone())));
        for (by, worker, spec) in Vec::from_iter(running) {
            scene.node.host.workers.values_mut().for_each(|worker| worker.cells.clear());
            scene.worker_says(worker, FromWorker::Readiness(Readiness::Ready));
            let object = spec.call.args.refs[0];
            if spec.depth == 0 && scene.node.objects.is_pending(object) {
                launched.insert(object, now);
                let waiting = Waiting { aside: false, ..Waiting::aside(by, by.0, object, None) };
                scene.worker_says(worker, FromWorker::Get(waiting));
            } else if spec.depth == 0 {
                in_time += u32::from(now <= sent[&object] + SECOND);
                scene.returns(worker, by);
            } else if now >= *began.entry(object).or_insert(now) + work {
                let value = Resolved::new(Outcome::Value(Value::plain(0).pickle(Vec::new(), false)), None);
                scene.node.on_message(CLIENT, Message::Value { object, value, transfer: Default::default() });
                scene.returns(worker, by);
            }
        }
    }
    (work * in_time).div_duration_f32(LENGTH)
}

#[test]
fn most_of_a_slots_time_goes_to_jobs_that_end_in_time_whatever_their_size() {
    let shares = [30, 100, 300, 600].map(|millis| share_in_time(Duration::from_millis(millis)));
    assert!(shares.iter().all(|share| (0.8..=1.0).contains(share)), "{shares:?}");
}
