"""A task asks its node about very many refs in parts, and gets what a short list would give."""

import re
import time

import pytest

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE
from support.by_hand import NodesByHand


def test_no_turn_of_the_node_goes_through_all_that_are_ready(tmp_path):
    log = tmp_path / "a" / "node.log"

    @hopstep.remote
    def read():
        refs = [hopstep.put(n) for n in range(600_000)]
        hopstep.get(refs[-1])
        before = len(log.read_text())
        assert hopstep.get(refs, timeout=PATIENCE) == list(range(600_000))
        assert hopstep.wait(refs, num_returns=len(refs)) == (refs, [])
        return log.read_text()[before:]

    with NodesByHand(tmp_path, "a") as nodes:
        nodes.start("a", "--workers", 1, HOPSTEP_LOG="turns=debug")
        with hopstep.init(nodes.file):
            logged = hopstep.get(read.remote(), timeout=3 * PATIENCE)
    # It is time on a core. A part takes about 3 ms, and the whole list took 500.
    assert not re.findall(r"a turn took \d{3,} ms", logged)


def test_a_long_list_times_out_raises_and_is_parted_in_order(cluster, tmp_path):
    @hopstep.remote
    def late():
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return "late"

    parse = hopstep.remote(lambda text: int(text))

    @hopstep.remote(max_retries=0)
    def read():
        done, pending = [hopstep.put(n) for n in range(20_000)], late.remote()
        refs, failed = [*done[:9000], pending, *done[9000:]], parse.remote("x")
        for timeout in 0, 0.1:
            with pytest.raises(GetTimeoutError):
                hopstep.get([*refs, failed], timeout=timeout)
            assert hopstep.wait(refs, num_returns=len(refs), timeout=timeout) == (done, [pending])
        with pytest.raises(ValueError, match="invalid literal"):
            hopstep.get([*done, failed, pending], timeout=PATIENCE)
        (tmp_path / "go").touch()
        assert hopstep.wait(refs, num_returns=len(refs)) == (refs, [])
        return hopstep.get([*refs, late.remote()], timeout=PATIENCE)

    values = hopstep.get(read.remote(), timeout=3 * PATIENCE)
    assert values == [*range(9000), "late", *range(9000, 20_000), "late"]
