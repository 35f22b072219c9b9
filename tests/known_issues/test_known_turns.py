"""Open bugs in which a node does nothing else for long."""

import re

from open_bugs import expect, known

import hopstep
from support import PATIENCE
from support.by_hand import NodesByHand


@known("only the node can count a timeout, so the list is not sent in parts", always=False)
def test_a_timed_get_of_many_refs_takes_no_long_turn(tmp_path):
    log = tmp_path / "a" / "node.log"

    @hopstep.remote
    def read():
        refs = [hopstep.put(n) for n in range(200_000)]
        hopstep.get(refs[-1])
        before = len(log.read_text())
        hopstep.get(refs, timeout=PATIENCE)
        return before

    with NodesByHand(tmp_path, "a") as nodes:
        nodes.start("a", "--workers", 1, HOPSTEP_LOG="turns=debug")
        with hopstep.init(nodes.file):
            before = hopstep.get(read.remote(), timeout=3 * PATIENCE)
    expect(re.findall(r"a turn took \d+ ms", log.read_text()[before:]), [])
