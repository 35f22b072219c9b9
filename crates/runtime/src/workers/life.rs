//! When a worker process is started and ended.

use std::time::Duration;

use hopstep_protocol::limits::MAX_OFFERS;
use hopstep_protocol::worker::{CLEAN_UP_TIME, Profile, ToWorker};
use hopstep_protocol::{BlobId, JobId, Mint, Needs, Ticket, WorkerId};

use super::{Life, NEXT_TURN, Worker, parking, take_turn};
use crate::agent::DebugAttempt;
use crate::lanes::LaneId;
use crate::timers::Alarm;
use crate::{Host, Runtime, executor, objects};

const IDLE_LIFE: Duration = Duration::from_secs(60);
/// A worker keeps every small function that it has loaded, so it is replaced after this many.
const MAX_WORKER_BLOBS: usize = 4096;

/// How many idle workers a lane keeps for other code than a new worker's, beyond one for each slot.
const SPARE_FOR_OTHER_CODE: usize = 4;
/// The same for other variables. Programs go round many, as one for each device, and each miss starts a fork server.
const SPARE_FOR_OTHER_VARIABLES: usize = 32;

/// A loop that changes a module's state, or `env_vars`, would leave a process for each turn.
fn drain_outdated(
    rt: &mut Runtime<impl Host>,
    lane: LaneId,
    spare: usize,
    is_other: impl Fn(&Profile) -> bool,
) {
    let idle = rt.lanes.idle(lane).map(|id| (&rt.workers[&id], id));
    let outdated = idle.filter(|(worker, _)| worker.alive == 0 && is_other(&worker.profile));
    let mut outdated: Vec<_> = outdated.map(|(worker, id)| (worker.idle_since, id)).collect();
    outdated.sort_unstable();
    outdated.truncate(outdated.len().saturating_sub(rt.slots as usize + spare));
    outdated.into_iter().for_each(|(_, id)| drain(rt, id));
}

pub fn fork_worker(rt: &mut Runtime<impl Host>, lane: LaneId, profile: Profile) -> WorkerId {
    drain_outdated(rt, lane, SPARE_FOR_OTHER_CODE, |old| old.code != profile.code);
    drain_outdated(rt, lane, SPARE_FOR_OTHER_VARIABLES, |old| old.env != profile.env);
    rt.workers.started += 1;
    let id = WorkerId(WorkerId::CLIENT.0 + rt.workers.started);
    let code = rt.blobs.get(profile.code).cloned();
    let mut needs = code.as_ref().map(|code| Needs::of(&code.bytes)).unwrap_or_default();
    if profile.confined.is_some() {
        // A fork server is not confined, so it imports nothing for such a worker's sake.
        needs.preload.clear();
    }
    rt.host.start_worker(id, lane.session(), &profile, needs);
    if let Some(code) = code {
        let (node, mint) = (rt.name.clone(), Mint::new(rt.me, id));
        rt.host.tell(id, ToWorker::Setup { node, mint, code, profile: profile.clone() });
    }
    rt.lanes.add_worker(lane);
    let worker = rt.workers.table.entry(id).insert_entry(Worker::new(lane, profile, rt.now)).into_mut();
    worker.relist(id, &mut rt.lanes);
    rt.timers.set(Alarm::Reap, rt.now + IDLE_LIFE);
    id
}

/// Has an empty worker flush its files and leave.
fn retire(rt: &mut Runtime<impl Host>, id: WorkerId) {
    if rt.workers.get(&id).is_some_and(|it| !it.is_silent) && move_on(rt, id, Life::Exiting) {
        rt.host.tell(id, ToWorker::Exit);
        // On a node that is short of memory, its time for exit handlers counts from this.
        rt.workers.table.entry(id).and_modify(|worker| worker.idle_since = rt.now);
        // One that was interrupted has a deadline already. Any other may have threads to wait for.
        rt.timers.set(Alarm::Stuck(id), rt.now + IDLE_LIFE);
    }
}

/// For one of many. A single exit does not queue, or tasks that each use up a process could outrun the exits.
fn retire_in_turn(rt: &mut Runtime<impl Host>, id: WorkerId) {
    rt.workers.to_retire.push_back(id);
    if !rt.timers.is_set(Alarm::Exits) {
        retire_some(rt);
    }
}

pub fn retire_some(rt: &mut Runtime<impl Host>) {
    while let Some(&id) = rt.workers.to_retire.front() {
        if rt.workers.get(&id).is_some_and(|it| it.life == Life::Draining)
            && !take_turn(rt, (rt.me, false), id, None)
        {
            rt.timers.set(Alarm::Exits, rt.now + NEXT_TURN);
            return;
        }
        rt.workers.to_retire.pop_front();
        retire(rt, id);
    }
}

pub fn kill(rt: &mut Runtime<impl Host>, id: WorkerId) {
    if move_on(rt, id, Life::Killed) {
        rt.host.kill_worker(id);
    }
}

/// False if the worker had come that far already.
fn move_on(rt: &mut Runtime<impl Host>, id: WorkerId, life: Life) -> bool {
    let Some(worker) = rt.workers.table.get_mut(&id).filter(|worker| worker.life < life) else {
        return false;
    };
    worker.life = life;
    worker.relist(id, &mut rt.lanes);
    true
}

/// The worker finishes what it has started, and takes nothing more.
pub fn drain(rt: &mut Runtime<impl Host>, id: WorkerId) {
    drain_by(rt, id, retire);
}

type Retire<H> = fn(&mut Runtime<H>, WorkerId);

fn drain_by<H: Host>(rt: &mut Runtime<H>, id: WorkerId, retire: Retire<H>) {
    let Some(worker) = rt.workers.table.get_mut(&id).filter(|_| id != WorkerId::CLIENT) else { return };
    worker.drain();
    close(rt, id, retire);
}

/// The worker says so before its task's end.
pub fn note_leaving(rt: &mut Runtime<impl Host>, id: WorkerId) {
    drain(rt, id);
    let jobs = lose_sight_of_jobs(rt, id);
    rt.workers.table.entry(id).and_modify(|worker| worker.last_jobs.extend(jobs));
}

/// The same.
pub fn note_subprocess(rt: &mut Runtime<impl Host>, id: WorkerId, is_only: bool) {
    let jobs = lose_sight_of_jobs(rt, id);
    if let Some(worker) = rt.workers.table.get_mut(&id) {
        worker.spawning_jobs.retain(|_| !is_only);
        worker.spawning_jobs.extend(jobs);
    }
}

fn lose_sight_of_jobs(rt: &mut Runtime<impl Host>, id: WorkerId) -> Vec<JobId> {
    let attempts = executor::attempts_on(rt, id);
    attempts.iter().for_each(|ticket| executor::note_out_of_sight(rt, *ticket));
    attempts.iter().map(|it| rt.executor[it].spec.job).collect()
}

/// Whether a thread or a subprocess that the job's tasks have left may still run.
pub fn has_leftovers_of(rt: &Runtime<impl Host>, job: JobId) -> bool {
    rt.workers.table.iter().any(|(id, it)| {
        it.last_jobs.contains(&job) || it.spawning_jobs.contains(&job) && rt.host.has_subprocesses(*id)
    })
}

/// As `drain`, for a worker that would have served on with no debugger. Its subprocesses would end with it, so if it
/// has any it stays for as long as an unused one does.
pub fn set_aside(rt: &mut Runtime<impl Host>, id: WorkerId) {
    let Some(worker) = rt.workers.table.get_mut(&id).filter(|_| id != WorkerId::CLIENT) else { return };
    if worker.life == Life::Serving {
        (worker.is_set_aside, worker.idle_since) = (true, rt.now);
    }
    close(rt, id, retire_in_turn);
}

fn close<H: Host>(rt: &mut Runtime<H>, id: WorkerId, retire: Retire<H>) {
    let Some(worker) = rt.workers.table.get_mut(&id) else { return };
    worker.life = worker.life.max(Life::Draining);
    worker.relist(id, &mut rt.lanes);
    if worker.alive == 0 {
        retire_unless_set_aside(rt, id, retire);
    }
    executor::take_offers_back(rt, id, MAX_OFFERS);
}

fn retire_unless_set_aside<H: Host>(rt: &mut Runtime<H>, id: WorkerId, retire: Retire<H>) {
    let Some(worker) = rt.workers.table.get_mut(&id) else { return };
    worker.is_set_aside = worker.is_set_aside && rt.host.has_subprocesses(id);
    if !worker.is_set_aside {
        retire(rt, id);
    }
}

/// For a client that has gone. Its workers in sessions' lanes end too.
pub fn drain_lane(rt: &mut Runtime<impl Host>, lane: LaneId) {
    let is_its = |worker: &Worker| worker.lane == lane || LaneId::Client(worker.profile.client) == lane;
    workers_where(rt, is_its).into_iter().for_each(|id| drain_by(rt, id, retire_in_turn));
}

pub fn workers_where(rt: &Runtime<impl Host>, is_wanted: impl Fn(&Worker) -> bool) -> Vec<WorkerId> {
    let wanted = rt.workers.table.iter().filter(|(_, worker)| is_wanted(worker));
    let mut ids: Vec<_> = wanted.map(|(id, _)| *id).collect();
    ids.sort_unstable();
    ids
}

pub fn reap_workers(rt: &mut Runtime<impl Host>) {
    let unused = workers_where(rt, |worker| worker.alive == 0 && rt.now >= worker.idle_since + IDLE_LIFE);
    for id in unused {
        // A pause may be all that has kept its job from using them.
        let Worker { lane, life, .. } = rt.workers[&id];
        if lane.is_production() || life != Life::Serving || !rt.host.has_subprocesses(id) {
            drain_by(rt, id, retire_in_turn);
        }
    }
    if !rt.workers.table.is_empty() {
        rt.timers.set(Alarm::Reap, rt.now + IDLE_LIFE / 2);
    }
}

/// The time to clean up is over. Only a shared worker's other tasks can put the kill off.
pub fn check_stuck(rt: &mut Runtime<impl Host>, id: WorkerId) {
    let Some(worker) = rt.workers.table.get(&id) else { return };
    let is_protected = |ticket: Ticket| rt.executor[&ticket].debug.is_protected();
    if worker.alive == worker.interrupted
        || worker.is_unresponsive && !executor::attempts_on(rt, id).into_iter().any(is_protected)
    {
        kill(rt, id);
    } else if worker.interrupted > 0 {
        rt.timers.set(Alarm::Stuck(id), rt.now + CLEAN_UP_TIME);
    }
}

/// For a worker whose last attempt has left it.
pub fn note_empty(rt: &mut Runtime<impl Host>, id: WorkerId) {
    let Some(worker) = rt.workers.table.get_mut(&id) else { return };
    worker.idle_since = rt.now;
    if worker.life == Life::Draining {
        retire_unless_set_aside(rt, id, retire);
    }
}

pub fn note_exit(rt: &mut Runtime<impl Host>, id: WorkerId) {
    parking::stop_waiting(rt, id);
    move_on(rt, id, Life::Exited);
    rt.timers.cancel(Alarm::Stuck(id));
}

/// For a worker that has exited, once its attempts have left it. The refs that it held are released.
pub fn remove_worker(rt: &mut Runtime<impl Host>, id: WorkerId) {
    let Some(worker) = rt.workers.table.remove(&id) else { return };
    debug_assert!(worker.life == Life::Exited && worker.alive == 0);
    rt.lanes.remove_worker(worker.lane);
    objects::release_holds(rt, worker.grants);
}

pub fn ship_functions(rt: &mut Runtime<impl Host>, id: WorkerId, group: BlobId) {
    let Some(worker) = rt.workers.table.get_mut(&id) else { return };
    let Some(blob) = (!worker.blobs.touch(group)).then(|| rt.blobs.get(group)).flatten() else {
        return;
    };
    let dropped = worker.blobs.insert(group, blob.bytes.len());
    if worker.blobs.count_ever_sent() > MAX_WORKER_BLOBS {
        worker.drain();
    }
    if !dropped.is_empty() {
        rt.host.tell(id, ToWorker::DropFunctions(dropped));
    }
    rt.host.tell(id, ToWorker::Functions(blob.clone()));
}
