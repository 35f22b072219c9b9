"""An open bug in catches by line."""

import sys
import weakref

import pytest
from open_bugs import expect, known, result

import hopstep


class Parcel:
    pass


def is_freed(parcel, *rest):
    ref = weakref.ref(parcel)
    del parcel
    return ref() is None


@pytest.mark.debugger
@pytest.mark.skipif(sys.version_info >= (3, 12), reason="only Python 3.11 needs a frame evaluator")
@known("the caller keeps its copies of such a call's arguments")
def test_a_watched_call_with_extra_arguments_frees_its_own(cluster):
    from hopstep.debug import Session

    @hopstep.remote
    def ship():
        return is_freed(Parcel(), 1)

    assert result(ship.remote())
    with Session() as s:
        s.catch("elsewhere.py:1")
        expect(result(ship.remote()), True)
