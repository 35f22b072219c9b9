"""A task gets to its worker, however long that takes."""

import contextlib
import os
import time

import psutil
import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError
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


@pytest.mark.parametrize("size", [0, 30 << 20], ids=["small", "large"])
def test_a_task_goes_round_an_idle_worker_that_is_frozen(make_cluster, size):
    make_cluster(1, 1)
    pid = hopstep.remote(max_retries=0)(lambda _: os.getpid())
    worker = psutil.Process(hopstep.get(pid.remote(b""), timeout=PATIENCE))
    worker.suspend()
    try:
        eventually(lambda: worker.status() == psutil.STATUS_STOPPED)
        assert hopstep.get(pid.remote(bytes(size)), timeout=10 + PATIENCE) != worker.pid
    finally:
        worker.resume()
    eventually(lambda: not worker.is_running())


def test_a_worker_that_thaws_past_a_deadline_does_not_call_the_task(make_cluster, tmp_path):
    cluster = make_cluster(1, 1)
    touch = hopstep.remote(lambda name: (tmp_path / name).touch() or os.getpid())
    worker = psutil.Process(hopstep.get(touch.remote("first"), timeout=PATIENCE))
    node = psutil.Process(cluster.pid("n0"))
    worker.suspend()
    try:
        eventually(lambda: worker.status() == psutil.STATUS_STOPPED)
        ref = touch.options(deadline=1).remote("late")
        # The node answers this after it has made the offer, and is then unable to take that back.
        hopstep.available_resources()
        node.suspend()
        with pytest.raises(DeadlineExceededError):
            hopstep.get(ref)
        # The node's count began a little later than the client's.
        time.sleep(1)
        worker.resume()
        with contextlib.suppress(psutil.NoSuchProcess):
            eventually(
                lambda: (
                    {psutil.Process(it.id).status() for it in worker.threads()}
                    == {psutil.STATUS_SLEEPING}
                )
            )
    finally:
        node.resume()
        with contextlib.suppress(psutil.NoSuchProcess):
            worker.resume()
    hopstep.get(touch.remote("last"), timeout=PATIENCE)
    assert sorted(it.name for it in tmp_path.iterdir()) == ["first", "last"]
