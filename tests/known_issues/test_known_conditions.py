"""An open bug: a name in a catch's condition means the wrong thing."""

import pytest
from open_bugs import expect, known, new_session, result

import hopstep
from support import PATIENCE, eventually

pytestmark = pytest.mark.debugger

LIMIT = 500


@known("a method's extra keywords hide its globals from a catch's condition")
def test_a_keyword_hides_no_global_from_a_catch(cluster):
    class Rates:
        def price(self, **extras):
            return extras["km"] > LIMIT

    price = hopstep.remote(Rates().price).options(node="n0")
    with new_session() as s:
        s.catch("price", "extras['km'] > LIMIT", pause=False)
        assert result(price.remote(km=900, LIMIT=1000))
        assert result(price.remote(km=901))
        first = eventually(s.snapshots, PATIENCE)[0]
        expect(first.locals()["extras"], "{'km': 900, 'LIMIT': 1000}")
