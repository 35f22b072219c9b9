"""Floods get a bounded answer."""

import signal
import subprocess
import sys

import pytest

import hopstep
from support import eventually

PRINTER = """
    import os, sys, time, hopstep

    @hopstep.remote
    def babble(marker):
        print("ready")
        while not os.path.exists(marker + ".go"):
            time.sleep(0.01)
        for _ in range(4000):
            print("x" * 50_000)
        open(marker, "w").close()
        return "done"

    hopstep.init(num_cpus=1)
    print(hopstep.get(babble.remote(sys.argv[1])), file=sys.stderr)
"""


@pytest.mark.parametrize("is_frozen", [False, True], ids=["in the client", "in the node"])
def test_printing_that_nobody_reads_is_dropped_past_the_limit(write_script, tmp_path, is_frozen):
    marker = tmp_path / "printed"
    words = [sys.executable, write_script(PRINTER), marker]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as client:
        try:
            assert client.stdout.readline() == b"ready\n"
            if is_frozen:
                client.send_signal(signal.SIGSTOP)
            marker.with_suffix(".go").touch()
            eventually(marker.exists)
            client.send_signal(signal.SIGCONT)
            printed, errors = client.communicate(timeout=60)
        finally:
            client.kill()
    assert 60 << 20 < len(printed) < 140 << 20
    assert b"some text is dropped" in errors
    assert errors.endswith(b"done\n")


def test_endless_recursion_is_refused(make_cluster):
    @hopstep.remote
    def descend():
        return descend.remote()

    make_cluster(1, 1)
    ref, levels = descend.remote(), 0
    with pytest.raises(hopstep.exceptions.RefusedError, match="more than 10000 deep"):
        while True:
            ref = hopstep.get(ref, timeout=30)
            levels += 1
    assert levels == 10_001
