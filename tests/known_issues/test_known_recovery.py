"""Open bugs in which a fault looks like a slow link."""

import os
import time

from open_bugs import expect, known

import hopstep
from support import PATIENCE, eventually
from support.relayed import RelayedNodes


@known("a client that changes gateway on a slow link sends its tasks again and again", always=False)
def test_a_slow_upload_is_sent_only_once_more_when_its_gateway_is_lost(tmp_path):
    size = hopstep.remote(scheduling_strategy="SPREAD")(len)
    with RelayedNodes(tmp_path, 5) as nodes:
        hopstep.get([size.remote(b"") for _ in range(20)], timeout=PATIENCE)
        upload, _ = nodes.limit("client", mbit=0.5)
        waiting = [size.remote(os.urandom(50_000)) for _ in range(16)]
        # Each argument goes twice at most, and a third time if it was for the lost node.
        most, deadline = 2.5 * 50_000 * len(waiting), time.monotonic() + 60
        eventually(lambda: upload.carried > 150_000, PATIENCE)
        nodes.cut_off("n0")
        while waiting and upload.carried <= most and time.monotonic() < deadline:
            _, waiting = hopstep.wait(waiting, num_returns=len(waiting), timeout=0.5)
        expect(len(waiting), 0)
