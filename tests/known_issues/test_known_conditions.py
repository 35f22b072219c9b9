"""An open bug: a name in a catch's condition means the wrong thing."""

import pytest
from open_bugs import expect, known, new_session, result

import hopstep
from support import PATIENCE, eventually

pytestmark = pytest.mark.debugger


@known("a method's extra keywords hide the built-ins from a catch's condition")
def test_a_keyword_hides_no_built_in_from_a_catch(cluster):
    class Rates:
        def price(self, **extras):
            return max(extras["km"], 0) > 500

    price = hopstep.remote(Rates().price).options(node="n0")
    with new_session() as s:
        s.catch("price", "max(extras['km'], 0) > 500", pause=False)
        assert result(price.remote(km=900, max=1))
        assert result(price.remote(km=901))
        first = eventually(s.snapshots, PATIENCE)[0]
        expect(first.locals()["extras"], "{'km': 900, 'max': 1}")
