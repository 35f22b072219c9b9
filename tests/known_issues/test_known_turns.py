"""Open bugs in which a node does nothing else for long."""

import re

from open_bugs import expect, known

import hopstep
from support import PATIENCE
from support.by_hand import NodesByHand


@known("a call is one message, however many refs it has", always=False)
def test_a_call_with_many_refs_takes_no_long_turn(tmp_path):
    log = tmp_path / "a" / "node.log"

    @hopstep.remote
    def read():
        refs = [hopstep.put(n) for n in range(200_000)]
        hopstep.get(refs[-1])
        before = len(log.read_text())
        assert hopstep.get(hopstep.remote(len).remote(refs), timeout=PATIENCE) == len(refs)
        return before

    with NodesByHand(tmp_path, "a") as nodes:
        nodes.start("a", "--workers", 1, HOPSTEP_LOG="turns=debug")
        with hopstep.init(nodes.file):
            before = hopstep.get(read.remote(), timeout=3 * PATIENCE)
    expect(re.findall(r"a turn took \d+ ms", log.read_text()[before:]), [])
