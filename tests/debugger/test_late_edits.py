"""An edit that a stall holds up is not passed in silence."""

import contextlib
import os
import threading

import pytest
from debugging import event, kinds, result, running_task

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, launch
from support.relayed import RelayedNodes


class Stalling(RelayedNodes):
    """Holds up a session. The client goes round the relay, as the two are one process."""

    def __enter__(self):
        super().__enter__()
        hopstep.shutdown()
        hopstep.init(str(self._machines.through("n0")))
        self.name_process("session", os.getpid())
        return self


@hopstep.remote
def price(km, gate=None):
    while gate and not gate.exists():
        threading.Event().wait(0.01)
    return 120 / km


@pytest.fixture
def stalling(tmp_path):
    with Stalling(tmp_path, 1) as nodes:
        assert result(price.remote(1)) == 120
        with Session(str(nodes.file)) as session, contextlib.ExitStack() as cleanup:
            cleanup.callback(nodes.mend)
            assert result(launch(session, price, 1)) == 120
            yield nodes, session


def test_what_is_launched_after_an_edit_waits_for_it(stalling):
    nodes, s = stalling
    changed, removed = s.break_at("price", "km == 2"), s.break_at("price", "km == 3")
    with s.marking():
        nodes.cut_off("session")
        s.break_at("price", "km == 4")
        changed.set_condition("km == 5")
        removed.remove()
        refs = [price.remote(km) for km in (2, 3, 4)]
        hopstep.submit(price, 5)
    assert "breakpoint 3 has not reached" in event(s, "breakpoints_dropped").detail
    # The node has had them all by the time that it has run this.
    assert result(price.remote(1)) == 120
    nodes.mend()
    assert {s.wait(PATIENCE).eval("km") for _ in range(2)} == {"4", "5"}
    assert result(refs[:2]) == [60, 40]


def test_a_running_task_does_not_stop_for_what_was_taken_away(stalling, gate):
    nodes, s = stalling
    s.stop_on_raise()
    ref = launch(s, price, 0, gate)
    running_task(s, "price")
    nodes.cut_off("session")
    s.stop_on_raise(False)
    gate.touch()
    assert not hopstep.wait([ref], timeout=0)[0]
    assert result(price.remote(1)) == 120
    nodes.mend()
    eventually(lambda: hopstep.wait([ref], timeout=0)[0] or s.stops())
    assert not s.stops() and "breakpoints_dropped" not in kinds(s)
