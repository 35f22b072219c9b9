"""Retries, timeouts and cancellation, and the death of workers and nodes."""

import os
import signal
import time

import pytest
from runtime_tasks import add, announce, block_until, echo, gated, spin, whoami

import hopstep
from hopstep.exceptions import TaskCancelledError, TaskTimeoutError, WorkerCrashedError
from support import eventually


@hopstep.remote
def flaky(log, succeeds_at, how):
    me = hopstep.current()
    with log.open("a") as file:
        print(me.task_id, me.attempt, file=file)
    if me.attempt < succeeds_at:
        how()
    return me.attempt


def crash():
    os.kill(os.getpid(), signal.SIGKILL)


def hang():
    time.sleep(600)


def stumble():
    raise KeyError("again")


def attempts(log):
    return [line.split() for line in log.read_text().splitlines()]


def test_a_crashed_task_is_retried_under_the_same_id(cluster, tmp_path):
    assert hopstep.get(flaky.remote(tmp_path / "log", 3, crash)) == 3
    ids, numbers = zip(*attempts(tmp_path / "log"), strict=True)
    assert len(set(ids)) == 1 and numbers == ("1", "2", "3")


@pytest.mark.parametrize(("options", "runs"), [({}, 4), ({"max_retries": 0}, 1)])
def test_retries_run_out(cluster, tmp_path, options, runs):
    with pytest.raises(WorkerCrashedError):
        hopstep.get(flaky.options(**options).remote(tmp_path / "log", 99, crash))
    assert len(attempts(tmp_path / "log")) == runs


def test_minus_one_retries_for_ever(cluster, tmp_path):
    assert hopstep.get(flaky.options(max_retries=-1).remote(tmp_path / "log", 9, crash)) == 9


@pytest.mark.parametrize(
    ("covered", "runs"), [(False, 1), ([ValueError], 1), (True, 4), ([LookupError], 4)]
)
def test_retry_exceptions(cluster, tmp_path, covered, runs):
    with pytest.raises(KeyError):
        hopstep.get(flaky.options(retry_exceptions=covered).remote(tmp_path / "log", 99, stumble))
    assert len(attempts(tmp_path / "log")) == runs


def test_a_crash_costs_a_blocked_neighbour_no_retry(make_cluster, tmp_path):
    make_cluster(nodes=1, workers=1)

    @hopstep.remote(max_retries=0)
    def parent():
        return hopstep.get(hopstep.remote(crash_once).remote())

    def crash_once():
        if not (tmp_path / "crashed").exists():
            (tmp_path / "crashed").touch()
            crash()
        return "done"

    assert hopstep.get(parent.remote()) == "done"


def test_a_timeout_is_retried_like_a_crash(cluster, tmp_path):
    assert hopstep.get(flaky.options(timeout=1).remote(tmp_path / "log", 2, hang)) == 2


@pytest.mark.parametrize(
    "stuck",
    [hang, spin.__wrapped__, lambda: 9**9**9, lambda: hopstep.get(spin.remote())],
    ids=["asleep", "spinning", "holding the interpreter", "waiting"],
)
def test_a_timeout_ends_a_task_wherever_it_is_stuck(make_cluster, stuck):
    make_cluster(nodes=1, workers=1)
    with pytest.raises(TaskTimeoutError):
        hopstep.get(hopstep.remote(stuck).options(timeout=0.3, max_retries=0).remote())
    assert hopstep.get(echo.options(max_retries=0).remote("free")) == "free"


def test_time_in_the_queue_does_not_count(make_cluster):
    make_cluster(nodes=1, workers=1)
    hog = hopstep.remote(lambda: time.sleep(2)).remote()
    assert hopstep.get([hog, echo.options(timeout=1, max_retries=0).remote(1)]) == [None, 1]


def test_cancel_interrupts_a_running_task_and_keeps_its_worker(make_cluster, tmp_path):
    make_cluster(nodes=1, workers=1)
    ref = spin.remote(tmp_path / "pid")
    eventually((tmp_path / "pid").exists)
    queued = spin.remote(tmp_path / "never")
    reader = add.remote(ref)
    hopstep.cancel(queued)
    hopstep.cancel(ref)
    for cancelled in (ref, queued, reader):
        with pytest.raises(TaskCancelledError):
            hopstep.get(cancelled)
    assert hopstep.get(echo.remote(1)) == 1
    assert not (tmp_path / "never").exists()


def test_cancel_reaches_children_and_runs_their_cleanup(cluster, tmp_path):
    @hopstep.remote
    def child():
        try:
            spin.__wrapped__(tmp_path / "started")
        finally:
            (tmp_path / "cleaned").touch()

    @hopstep.remote
    def parent():
        try:
            hopstep.get(child.remote())
        finally:
            (tmp_path / "parent cleaned").touch()

    ref = parent.remote()
    eventually((tmp_path / "started").exists)
    hopstep.cancel(ref)
    eventually((tmp_path / "cleaned").exists)
    eventually((tmp_path / "parent cleaned").exists)


def test_cancel_never_touches_a_finished_result_or_another_task(make_cluster):
    make_cluster(nodes=1, workers=1)
    busy = hopstep.remote(lambda n: sum(range(n)), max_retries=0)
    done = busy.remote(10)
    hopstep.wait([done])
    hopstep.cancel(done)
    assert hopstep.get(done) == 45
    for n in range(0, 60_000, 200):
        victim, bystander = busy.remote(n), busy.remote(1000)
        time.sleep(0.0002)
        hopstep.cancel(victim)
        assert hopstep.get(bystander) == 499_500


@pytest.mark.parametrize("harm", ["kill", "freeze"])
def test_a_pinned_task_moves_when_its_node_is_lost(make_cluster, tmp_path, harm):
    cluster = make_cluster(nodes=3, node="n0")

    @hopstep.remote(node="n2")
    def slow():
        announce(tmp_path / "started", "")
        block_until(tmp_path / "go")
        return hopstep.current()

    ref = slow.remote()
    eventually((tmp_path / "started").exists)
    getattr(cluster, harm)("n2")
    (tmp_path / "go").touch()
    me = hopstep.get(ref)
    assert me.attempt == 2 and me.node != "n2"
    eventually(lambda: sorted(hopstep.nodes()) == ["n0", "n1"])
    assert hopstep.get(whoami.options(node="n2").remote()).node != "n2"


def test_returned_refs_outlive_the_node_that_made_them(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, node="n0")

    @hopstep.remote(node="n2")
    def maker():
        finished = echo.remote("finished")
        hopstep.wait([finished])
        return [hopstep.put("put"), finished, gated.remote(tmp_path / "go", "pending")]

    refs = hopstep.get(maker.remote())
    cluster.kill("n2")
    (tmp_path / "go").touch()
    assert hopstep.get(refs) == ["put", "finished", "pending"]


def test_so_does_a_ref_inside_one_that_the_callers_node_had_borrowed(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, node="n0")

    @hopstep.remote(node="n2")
    def boxer():
        eventually((tmp_path / "returned").exists)
        return [hopstep.put("inner")]

    @hopstep.remote(node="n1")
    def borrower(refs):
        hopstep.wait(refs, timeout=0.2)
        (tmp_path / "asked").touch()
        hopstep.get(refs)

    @hopstep.remote(node="n2")
    def maker():
        box = boxer.remote()
        borrower.remote([box])
        eventually((tmp_path / "asked").exists)
        return [box]

    @hopstep.remote(node="n1")
    def caller():
        [box] = hopstep.get(maker.remote())
        (tmp_path / "returned").touch()
        return hopstep.get(box)

    [inner] = hopstep.get(caller.remote())
    cluster.kill("n2")
    eventually(lambda: "n2" not in hopstep.nodes())
    assert hopstep.get(inner) == "inner"


def test_a_client_moves_on_when_its_node_is_lost(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, node="n1")
    kept = hopstep.put("kept")
    ref = gated.options(node="n2").remote(tmp_path / "go", kept)
    cluster.kill("n1")
    (tmp_path / "go").touch()
    assert hopstep.get([ref, echo.remote(kept)]) == ["kept", "kept"]


def test_nested_jobs_stay_right_while_a_node_dies(make_cluster):
    cluster = make_cluster(nodes=4, node="n0")

    @hopstep.remote(scheduling_strategy="SPREAD")
    def tree(depth, seed):
        if depth == 0:
            time.sleep(0.002)
            return seed
        return sum(hopstep.get([tree.remote(depth - 1, seed) for _ in range(3)]))

    refs = [tree.remote(3, seed) for seed in range(100)]
    hopstep.wait(refs, num_returns=5)
    cluster.kill("n3")
    assert hopstep.get(refs) == [27 * seed for seed in range(100)]
