"""An open bug of `back` from a value that a `get` returned."""

import pytest
from open_bugs import expect, known, new_session, outcome

import hopstep
from support import PATIENCE, launch, location_of


@hopstep.remote
def count_legs():
    return 3


@hopstep.remote
def invoice():
    legs = hopstep.get(count_legs.remote())
    letters = len("EUR")
    return legs, letters  # @invoice


@pytest.mark.debugger
@known("Python has one object for each small integer")
def test_back_refuses_a_small_integer_that_no_read_gave(cluster):
    with new_session() as s:
        s.break_at(location_of(__file__, "invoice"))
        launch(s, invoice)
        stop = s.wait(PATIENCE)
        assert stop.back("legs", PATIENCE).function == "count_legs"
        expect(outcome(lambda: stop.back("letters", PATIENCE).function, ValueError), "ValueError")
