"""What the tracer sets up on first use, it can set up on a thread that is already traced."""

import time
from unittest import mock

import pytest

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually
from traces import note, until


class Order:
    def __init__(self, name):
        self.name = name


@hopstep.remote
def leg(folder):
    note(folder / "began")
    until((folder / "go").exists)


@hopstep.remote
def route(folder):
    hopstep.get(leg.remote(folder))
    return Order("mine").name


@pytest.mark.parametrize("turn", range(3))
def test_a_task_that_is_attached_as_it_waits_stops_in_a_fresh_worker(make_cluster, tmp_path, turn):
    make_cluster(1, 2)
    note(tmp_path / "go")
    assert hopstep.get([route.remote(tmp_path) for _ in range(4)]) == ["mine"] * 4
    (tmp_path / "go").unlink()
    (tmp_path / "began").unlink()
    with Session() as session:
        ref = route.remote(tmp_path)
        eventually((tmp_path / "began").exists, PATIENCE)
        time.sleep(0.3)  # For `route` to block.
        session.break_at("__init__")
        session.attach(session.jobs()[0].job_id)
        time.sleep(0.5)  # For the thread that waits to take the order.
        note(tmp_path / "go")
        stop = session.wait(PATIENCE)
        assert (stop.function, stop.eval("name")) == ("__init__", "'mine'")
    assert hopstep.get(ref, timeout=PATIENCE) == "mine"


@pytest.mark.parametrize("name", ["builtins.__import__", "time.monotonic"])
def test_an_attach_calls_nothing_that_the_task_has_replaced(make_cluster, tmp_path, name):
    @hopstep.remote
    def replaces(began, go):
        with mock.patch(name, side_effect=ImportError) as patched:
            began.touch()
            while not go.exists():
                time.sleep(0.01)
            # Word of the pause comes on another thread.
            time.sleep(0.3)
        return [call.args[:1] for call in patched.call_args_list]

    make_cluster(1)
    with Session() as session:
        ref = replaces.remote(tmp_path / "began", tmp_path / "go")
        eventually((tmp_path / "began").exists, PATIENCE)
        stop = session.pause(session.jobs()[0].job_id)
        (tmp_path / "go").touch()
        stop.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == []
