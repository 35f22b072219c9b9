"""The frame of a caller that ends while it is looked at."""

import types

import pytest

import hopstep
from hopstep.debug import EvaluationError, Session
from support import PATIENCE
from traces import until


@hopstep.remote
def leg():
    breakpoint()


@hopstep.remote
def quote(order):
    leg.remote()
    hopstep.get(hopstep.remote(order.wait).remote())
    raise KeyError("CHF")


def test_a_parameter_has_its_value_until_its_frame_is_said_to_be_gone(cluster, tmp_path):
    for turn in range(8):
        gate = tmp_path / str(turn)
        with Session() as s:
            with s.marking():
                ref = quote.remote(
                    types.SimpleNamespace(id=332, wait=lambda gate=gate: until(gate.exists))
                )
            stop = s.wait(PATIENCE)
            with pytest.raises(EvaluationError, match="no longer live"):
                while True:
                    assert stop.eval("order.__reduce__()[2]['id']", frame=1) == "332"
                    gate.touch()
        ref.future().exception()
