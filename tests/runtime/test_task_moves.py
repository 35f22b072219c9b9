"""Tasks go where they can start soon: not behind long tasks, and not to a slow machine."""

import contextlib
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from runtime_tasks import block_until

import hopstep
from support import HOPSTEP, PATIENCE, environment, eventually, run_hopstep
from traces import lines, note


@hopstep.remote
def hold(folder):
    note(folder / "began", hopstep.current().node)
    block_until(folder / "gate")
    return hopstep.current().attempt


@hopstep.remote(scheduling_strategy="SPREAD")
def where():
    time.sleep(0.005)
    return hopstep.current().node


@hopstep.remote
def fan_out(function, count, *args):
    return hopstep.get([function.remote(*args) for _ in range(count)])


def holders(folder, count, **options):
    refs = [hold.options(**options).remote(folder) for _ in range(count)]
    eventually(lambda: len(lines(folder / "began")) == count, PATIENCE)
    return refs


def top(cluster):
    return json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)


def nodes(cluster):
    return {row["name"]: row for row in top(cluster)["nodes"]}


def test_hung_tasks_stall_nothing_though_no_other_node_is_ever_idle(make_cluster, tmp_path):
    make_cluster(2, 2)
    hung = holders(tmp_path, 2, node="n0")

    def keep_n1_busy():
        pending = []
        while not (tmp_path / "gate").exists():
            pending += [where.options(node="n1").remote() for _ in range(40 - len(pending))]
            pending = hopstep.wait(pending)[1]

    with ThreadPoolExecutor(1) as pool:
        pool.submit(keep_n1_busy)
        try:
            answers = hopstep.get([fan_out.remote(where, 3) for _ in range(30)], timeout=PATIENCE)
        finally:
            (tmp_path / "gate").touch()
    assert answers == [["n1"] * 3] * 30
    assert hopstep.get(hung) == [1, 1]


def test_a_task_of_several_slots_leaves_a_queue_for_a_node_that_comes_free(make_cluster, tmp_path):
    make_cluster(2, 2)
    (first := tmp_path / "n0").mkdir()
    (second := tmp_path / "n1").mkdir()
    held = holders(first, 1, node="n0", num_cpus=2) + holders(second, 1, node="n1", num_cpus=2)
    refs = [where.options(num_cpus=2).remote() for _ in range(6)]
    (second / "gate").touch()
    assert hopstep.get(refs, timeout=PATIENCE) == ["n1"] * 6
    (first / "gate").touch()
    assert hopstep.get(held) == [1, 1]


def test_one_task_fills_more_nodes_than_its_cell_began_with(make_cluster, tmp_path):
    make_cluster(24, 1)
    batch = fan_out.remote(hold, 48, tmp_path)
    eventually(lambda: len(set(lines(tmp_path / "began"))) == 24, 2 * PATIENCE)
    (tmp_path / "gate").touch()
    assert len(hopstep.get(batch, timeout=PATIENCE)) == 48


def test_tasks_that_wait_for_memory_move_to_a_node_that_has_some(make_cluster, tmp_path):
    make_cluster(2, 4, memory="1G")
    held = holders(tmp_path, 1, node="n0", memory=700 << 20)
    refs = [where.options(memory=700 << 20).remote() for _ in range(8)]
    assert hopstep.get(refs, timeout=PATIENCE) == ["n1"] * 8
    (tmp_path / "gate").touch()
    assert hopstep.get(held) == [1]


def test_a_drain_hands_on_tasks_that_wait_for_memory(make_cluster, tmp_path):
    cluster = make_cluster(2, 4, memory="1G", node="n1")
    held = [hold.options(node=name, memory=700 << 20).remote(tmp_path) for name in ("n0", "n1")]
    eventually(lambda: len(lines(tmp_path / "began")) == 2, PATIENCE)
    refs = [where.options(memory=700 << 20).remote() for _ in range(8)]
    eventually(lambda: sum(row["queued"] for row in nodes(cluster).values()) == 8, PATIENCE)
    with subprocess.Popen([*HOPSTEP, "drain", "n0"], env=environment(cluster)) as drain:
        try:
            eventually(lambda: nodes(cluster)["n1"]["queued"] == 8, PATIENCE)
        finally:
            (tmp_path / "gate").touch()
        assert drain.wait(PATIENCE) == 0
    assert hopstep.get(held + refs, timeout=PATIENCE) == [1, 1] + ["n1"] * 8


@contextlib.contextmanager
def throttled_workers(cluster, name):
    """They run for a tenth of the time, and their node for all of it."""
    is_over = False

    def throttle():
        while not is_over:
            pids = set(cluster.processes(name)) - {cluster.pid(name)}
            for number, seconds in (signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.1):
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, number)
                time.sleep(seconds)

    with ThreadPoolExecutor(1) as pool:
        done = pool.submit(throttle)
        try:
            yield
        finally:
            is_over = True
            done.result()


def used():
    return {hopstep.get(where.remote(), timeout=PATIENCE) for _ in range(30)}


def test_a_slow_node_is_named_and_gets_no_work_until_it_recovers(make_cluster):
    cluster = make_cluster(3, 1, node="n0")
    hopstep.get([where.options(node=name).remote() for name in cluster.names])
    with throttled_workers(cluster, "n2"):
        eventually(lambda: nodes(cluster)["n2"]["slow"], PATIENCE)
        eventually(
            lambda: (
                "Slow, and so given little work: " in run_hopstep("top", cluster=cluster).stdout
            ),
            PATIENCE,
        )
        eventually(lambda: "n2" not in used(), PATIENCE)
        assert hopstep.get(where.options(node="n2").remote(), timeout=PATIENCE) == "n2"
    eventually(lambda: not nodes(cluster)["n2"]["slow"], PATIENCE)
    eventually(lambda: "n2" in used(), PATIENCE)


def test_a_long_task_that_keeps_pythons_lock_does_not_make_its_node_lag(make_cluster, tmp_path):
    @hopstep.remote
    def in_native_code():
        import ctypes

        note(tmp_path / "began")
        ctypes.PyDLL(None).sleep(600)

    cluster = make_cluster(1, 1)
    ref = in_native_code.remote()
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    # An unanswered question would count as all the time since it was put.
    eventually(lambda: top(cluster)["old_tasks"], PATIENCE)
    assert 0 < nodes(cluster)["n0"]["lag_ms"] < 1000
    hopstep.cancel(ref, force=True)
