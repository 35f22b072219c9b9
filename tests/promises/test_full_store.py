"""Saved jobs that keep coming while the store is full and its leader dies."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from faultrun.machines import Machines

import hopstep
from hopstep.exceptions import RefusedError
from support import PATIENCE, eventually

SMALL = "--store-limit", "4MiB"
SAVERS = 6


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path, 5, routed=False)
    try:
        for name in machines.names:
            machines.start(name, *SMALL, *(["--found"] if name == "n0" else []))
        eventually(machines.whole, PATIENCE)
        hopstep.init(machines.file)
        yield machines
    finally:
        hopstep.shutdown()
        machines.signal(list(machines.processes), signal.SIGKILL)


def test_a_full_store_refuses_jobs_and_loses_none_with_its_leaders_disk(machines):
    accepted, refused, done = {}, threading.Event(), threading.Event()

    def save(saver):
        while not done.is_set():
            text = f"{saver}-{len(accepted)}".ljust(50_000)
            try:
                accepted[hopstep.submit(lambda text: text * 2, text).id] = text * 2
            except RefusedError:
                refused.set()
                done.wait(0.05)

    with ThreadPoolExecutor(SAVERS) as pool:
        savers = pool.map(save, range(SAVERS))
        try:
            assert refused.wait(PATIENCE)
            leader = eventually(machines.leader)
            machines.signal([leader], signal.SIGKILL)
            machines.swap_disk(leader, "empty")
            machines.start(leader, *SMALL)
            eventually(machines.whole, PATIENCE)
            refused.clear()
            assert refused.wait(PATIENCE)
        finally:
            done.set()
        list(savers)
    assert len(accepted) > 20
    assert all(hopstep.job(job).result(PATIENCE) == value for job, value in accepted.items())


def test_the_gauges_show_what_a_client_holds_until_it_leaves(machines):
    """The fault run trusts them to show what its users leave behind."""
    running = hopstep.remote(lambda: threading.Event().wait(PATIENCE * 2)).remote()
    eventually(machines.leftovers)
    hopstep.shutdown()
    eventually(lambda: not machines.leftovers(), PATIENCE)
