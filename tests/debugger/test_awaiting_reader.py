"""`follow` into production work that awaits the result."""

import asyncio

import pytest

import hopstep
from support import eventually

pytestmark = pytest.mark.debugger
PATIENCE = 60


@hopstep.remote
def toll():
    return 7


@hopstep.remote
async def reader(box, is_waiting):
    # A timer would stand still while the result is paused.
    asyncio.get_running_loop().call_soon(is_waiting.touch)
    cents = await box[0]
    return cents + 1


def test_follow_lands_in_an_unmarked_task_that_was_awaiting(cluster, tmp_path):
    from hopstep.debug import Session

    with Session() as session:
        session.break_at("toll")
        with session.marking():
            ref = toll.remote()
        stop = session.wait(PATIENCE)
        read = reader.remote([ref], tmp_path / "waits")
        eventually((tmp_path / "waits").exists, PATIENCE)
        assert stop.follow(timeout=PATIENCE).function == "reader"
    assert hopstep.get(read, timeout=PATIENCE) == 8


@hopstep.remote
async def quitter(box, folder):
    waiting = asyncio.ensure_future(box[0])
    await asyncio.sleep(0)
    hopstep.nodes()  # The node now knows of the await.
    (folder / "waits").touch()
    hopstep.wait(box)
    waiting.cancel()
    return [reader.remote(box, folder / "reads")]


def test_follow_passes_an_await_that_is_cancelled_before_it_resumes(make_cluster, tmp_path):
    from hopstep.debug import Session

    make_cluster(1, 2)  # Its workers have never been held.
    with Session() as session:
        session.break_at("toll")
        with session.marking():
            ref = toll.remote()
        stop = session.wait(PATIENCE)
        boxed = quitter.remote([ref], tmp_path)
        eventually((tmp_path / "waits").exists, PATIENCE)
        assert stop.follow(timeout=PATIENCE).function == "reader"
    assert hopstep.get(hopstep.get(boxed, timeout=PATIENCE), timeout=PATIENCE) == [8]
