"""A task gets to its worker, however long that takes."""

import contextlib
import os

import psutil
import pytest

import hopstep
from known_issues.open_bugs import expect, known
from support import PATIENCE, eventually


def test_a_large_argument_arrives_amid_short_tasks(make_cluster):
    make_cluster(1, 1)
    size, rows = hopstep.remote(len), bytes(30 << 20)
    for _ in range(8):
        large, small = size.remote(rows), [size.remote(b"") for _ in range(4)]
        while not hopstep.wait([large], timeout=0)[0]:
            assert hopstep.get(small.pop(0), timeout=PATIENCE) == 0
            small.append(size.remote(b""))
        assert hopstep.get([large, *small], timeout=PATIENCE) == [len(rows), 0, 0, 0, 0]


@known("an offer is taken back only from behind another task")
@pytest.mark.parametrize("size", [0, 30 << 20], ids=["small", "large"])
def test_a_task_goes_round_an_idle_worker_that_is_frozen(make_cluster, size):
    """Only a task that waits for that very worker, and then runs in it, counts as the bug."""
    make_cluster(1, 1)
    pid = hopstep.remote(max_retries=0)(lambda _: os.getpid())
    worker = psutil.Process(hopstep.get(pid.remote(b""), timeout=PATIENCE))
    worker.suspend()
    try:
        eventually(lambda: worker.status() == psutil.STATUS_STOPPED)
        ref = pid.remote(bytes(size))
        has_waited = bool(hopstep.wait([ref], timeout=20)[1])
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            worker.resume()
    assert (hopstep.get(ref, timeout=PATIENCE) == worker.pid) == has_waited
    expect(has_waited, False)
