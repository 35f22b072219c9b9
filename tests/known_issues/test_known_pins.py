"""An open bug: a pinned task runs elsewhere, though its node is sound."""

from open_bugs import expect, known, result

import hopstep
from support import PATIENCE
from support.relayed import RelayedNodes


@known("the client cannot tell the cut from a dead majority, beside which tasks must run on")
def test_a_client_that_is_cut_off_with_a_minority_keeps_its_pins(tmp_path):
    where = hopstep.remote(node="n2")(lambda: hopstep.current().node)
    with RelayedNodes(tmp_path, 3) as nodes:
        assert result(where.remote()) == "n2"
        nodes.cut_off("client", "n0")
        ref = where.remote()
        hopstep.wait([ref], timeout=2 * PATIENCE)
        nodes.mend()
        expect(result(ref), "n2")
