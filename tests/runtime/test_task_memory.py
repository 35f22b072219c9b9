"""`memory=`, and a node that runs short."""

import time

import pytest
from runtime_tasks import block_until, echo

import hopstep
from hopstep.exceptions import OutOfMemoryError, RefusedError
from support import eventually

MB = 1_000_000


@pytest.fixture(autouse=True)
def small_node(make_cluster):
    make_cluster(1, 4, memory="600MB")


def test_memory_is_reserved():
    @hopstep.remote(memory=250 * MB)
    def span():
        began = time.monotonic()
        time.sleep(0.1)
        return began, time.monotonic()

    spans = hopstep.get([span.remote() for _ in range(8)])
    assert max(sum(start <= at < end for start, end in spans) for at, _ in spans) <= 2


def test_a_child_runs_though_its_parent_has_reserved_the_memory():
    @hopstep.remote(memory=500 * MB)
    def nest(n):
        return hopstep.get(nest.remote(n - 1)) + 1 if n else 0

    assert hopstep.get(nest.remote(2)) == 2


def test_more_than_the_node_has_is_refused():
    with pytest.raises(RefusedError, match="memory=700000000"):
        hopstep.get(echo.options(memory=700 * MB).remote(1))


def test_the_task_furthest_over_its_share_ends(tmp_path):
    @hopstep.remote(max_retries=0)
    def keep(size, name):
        kept = b"x" * size
        (tmp_path / name).touch()
        block_until(tmp_path / "go")
        return len(kept)

    honest = keep.options(memory=400 * MB).remote(350 * MB, "honest")
    eventually((tmp_path / "honest").exists)
    with pytest.raises(OutOfMemoryError, match="n0 ran short of memory, and ended keep"):
        hopstep.get(keep.options(memory=10 * MB).remote(300 * MB, "greedy"))
    (tmp_path / "go").touch()
    assert hopstep.get(honest) == 350 * MB
