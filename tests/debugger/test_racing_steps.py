"""Steps and pauses that come to one task together."""

import pathlib
import threading

import pytest

import hopstep
from hopstep.debug import AmbiguousTarget, StepOvertaken, StillWaiting
from support import PATIENCE, eventually
from support.sessions import launch, stop_in


@hopstep.remote
def await_gate(gate):
    return eventually(gate.exists, PATIENCE)


def test_a_step_that_a_pause_overtakes_has_an_error_of_its_own(s, gate):
    ref, stop = stop_in(s, "await_gate", await_gate, gate)
    with pytest.raises(StillWaiting):
        stop.next(timeout=0.1)
    assert s.pause(stop.task_id, PATIENCE).reason == "pause"
    with pytest.raises(StepOvertaken) as raised:
        s.wait(PATIENCE)
    assert isinstance(raised.value, AmbiguousTarget) and isinstance(raised.value, ValueError)


@hopstep.remote(max_calls=1)
def stall_in_the_tracer(gate, begun):
    """As on a full machine, it loses its core while the tracer shows its arguments for a stop."""
    own, as_posix = threading.get_ident(), pathlib.PurePath.as_posix

    def stall(path):
        if threading.get_ident() == own:
            eventually(gate.exists, PATIENCE)
        return as_posix(path)

    pathlib.PurePath.as_posix = stall
    begun.touch()
    while not gate.exists():
        for turn in range(100_000):
            turn += 1


def test_a_late_landing_does_not_cut_the_next_step_short(s, gate, tmp_path):
    ref = launch(s, stall_in_the_tracer, gate, tmp_path / "begun")
    eventually((tmp_path / "begun").exists, PATIENCE)
    stop = s.pause(hopstep.job(ref).id, PATIENCE)
    with pytest.raises(StillWaiting):
        stop.step(timeout=0.2)
    gate.touch()
    assert s.wait(PATIENCE).reason == "step"
