"""No client's batch shuts another client out."""

import contextlib
import subprocess
import sys

import pytest

import hopstep
from support import PATIENCE, environment

MIB = 1 << 20
# Its queue on a node alone takes longer than a test waits.
BATCH = """
    import sys, time, hopstep
    nap = hopstep.remote(time.sleep).options(**eval(sys.argv[1]))
    refs = [nap.remote(0.4) for _ in range(2000)]
    print(flush=True)
    hopstep.get(refs)
"""


@pytest.fixture
def start_batch(write_script):
    def start(cluster, **options):
        words, pipes = [sys.executable, script, repr(options)], {"stdin": -1, "stdout": -1}
        client = stack.enter_context(subprocess.Popen(words, env=environment(cluster), **pipes))
        stack.callback(client.kill)
        client.stdout.readline()

    script = write_script(BATCH)
    with contextlib.ExitStack() as stack:
        yield start


def test_a_light_client_is_served_beside_sixteen_batches(make_cluster, start_batch):
    cluster = make_cluster(1, 2)
    for _ in range(16):
        start_batch(cluster)
    # Each result brings the node's load, by which the next call is sent or held back.
    for number in range(10):
        assert hopstep.get(hopstep.remote(abs).remote(-number), timeout=PATIENCE) == number


def test_a_reservation_passes_another_clients_batch(make_cluster, start_batch):
    start_batch(make_cluster(1, 4, memory="2GiB"), memory=1200 * MIB)
    call = hopstep.remote(abs).options(memory=1200 * MIB)
    for number in range(4):
        assert hopstep.get(call.remote(-number), timeout=PATIENCE) == number
