"""Clients share the slots. Gates stand in for long tasks, so nothing here depends on speed."""

import os
import subprocess
import sys

import pytest
from runtime_tasks import block_until, echo

import hopstep
from support import environment, eventually

BATCH = """
    import pathlib, sys, time, hopstep
    folder, priority, nested = pathlib.Path(sys.argv[1]), sys.argv[2], sys.argv[3] == "True"
    hopstep.init(priority=priority)

    @hopstep.remote
    def hold(n):
        (folder / f"began-{n}").touch()
        while not (folder / "go").exists():
            time.sleep(0.01)
        return n

    def batch():
        return hopstep.get([hold.remote(n) for n in range(3000)])

    assert (hopstep.get(hopstep.remote(batch).remote()) if nested else batch()) == [*range(3000)]
"""


@pytest.fixture
def start_batch(write_script, tmp_path):
    started = []

    def start(cluster, priority="normal", nested=False):
        words = [sys.executable, write_script(BATCH), tmp_path, priority, str(nested)]
        started.append(subprocess.Popen(words, env=environment(cluster)))

    yield start
    (tmp_path / "go").touch()
    assert [batch.wait(90) for batch in started] == [0] * len(started)


def began(folder):
    return len(list(folder.glob("began-*")))


@hopstep.remote
def route(n):
    return sum(hopstep.get([echo.remote(n + leg) for leg in range(4)]))


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("slots", [1, 3])
def test_a_batch_in_every_slot_holds_up_no_other_client(
    make_cluster, start_batch, tmp_path, slots, nested
):
    start_batch(make_cluster(2, slots), nested=nested)
    eventually(lambda: began(tmp_path) == 2 * slots)
    for n in range(20):
        assert hopstep.get(route.remote(n), timeout=60) == 4 * n + 6
    assert began(tmp_path) == 2 * slots


def test_low_priority_takes_only_what_is_left(make_cluster, start_batch, tmp_path):
    cluster = make_cluster(1, 2)

    @hopstep.remote
    def hold(name):
        (tmp_path / f"normal-{name}").touch()
        block_until(tmp_path / name)

    first = [hold.remote(name) for name in "ab"]
    eventually(lambda: len(list(tmp_path.glob("normal-*"))) == 2)
    start_batch(cluster, "low")
    queued = hold.remote("c")
    assert hopstep.wait([queued], timeout=1)[0] == []
    (tmp_path / "a").touch()
    eventually((tmp_path / "normal-c").exists)
    assert began(tmp_path) == 0
    (tmp_path / "b").touch(), (tmp_path / "c").touch()
    hopstep.get([*first, queued])
    eventually(lambda: began(tmp_path) == 2)
    # Its tasks hold no slot against a normal client's.
    later = [hold.remote(name) for name in "de"]
    eventually(lambda: len(list(tmp_path.glob("normal-*"))) == 5)
    (tmp_path / "d").touch(), (tmp_path / "e").touch()
    hopstep.get(later)


def test_a_low_clients_tasks_and_their_children_yield_the_cpu(make_cluster):
    hopstep.init(make_cluster(1, 1, connect=False), priority="low")
    niceness = hopstep.remote(lambda: os.nice(0))
    assert hopstep.get(hopstep.remote(lambda: hopstep.get(niceness.remote())).remote()) == 19


def test_no_slot_idles_while_children_queue_elsewhere(make_cluster, tmp_path):
    make_cluster(3, 2)

    @hopstep.remote
    def piece(folder, n):
        if folder:
            (folder / f"began-{n}").touch()
            block_until(folder / "go")

    @hopstep.remote
    def batch(folder):
        quick = [piece.remote(None, n) for n in range(3000)]
        hopstep.get(quick + [piece.remote(folder, n) for n in range(6)])

    for turn in range(6):
        (folder := tmp_path / str(turn)).mkdir()
        ref = batch.remote(folder)
        eventually(lambda folder=folder: began(folder) == 6, 40)
        (folder / "go").touch()
        hopstep.get(ref)


def test_a_client_of_short_tasks_keeps_going_beside_a_task_that_never_ends(
    make_cluster, start_batch, tmp_path
):
    start_batch(make_cluster(1, 1))
    eventually(lambda: began(tmp_path) == 1)
    # Far more than a light client's part of the slot.
    assert hopstep.get([echo.remote(n) for n in range(20_000)], timeout=90) == [*range(20_000)]
    assert began(tmp_path) == 1


ENDLESS = """
    import pathlib, sys, time, hopstep
    folder = pathlib.Path(sys.argv[1])
    nothing = hopstep.remote(lambda: None)

    @hopstep.remote
    def flood():
        earlier = []
        while not (folder / "go").exists():
            earlier, due = [nothing.remote() for _ in range(20_000)], earlier
            hopstep.get(due)
            (folder / "began-flood").touch()

    @hopstep.remote
    def gate():
        while not (folder / "go").exists():
            time.sleep(0.01)

    if sys.argv[2] == "flood":
        hopstep.get(flood.remote())
    else:
        box, waiter = [gate.remote()], hopstep.remote(lambda box: hopstep.get(box[0]))
        waiters = [waiter.remote(box) for _ in range(2000)]
        hopstep.wait(waiters, timeout=2)
        (folder / "began-waiters").touch()
        hopstep.get(waiters)
"""


@pytest.mark.parametrize("kind", ["flood", "waiters"])
def test_offered_and_deferred_tasks_shut_out_no_other_client(
    make_cluster, write_script, tmp_path, kind
):
    words = [sys.executable, write_script(ENDLESS), tmp_path, kind]
    neighbour = subprocess.Popen(words, env=environment(make_cluster(1, 2)))
    try:
        eventually(lambda: began(tmp_path), 60)
        for n in range(100):
            assert hopstep.get(echo.remote(n), timeout=30) == n
    finally:
        (tmp_path / "go").touch()
        assert neighbour.wait(90) == 0
