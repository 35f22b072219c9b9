"""No client's batch shuts another client out."""

import contextlib
import subprocess
import sys
import time

import pytest

import hopstep
from support import PATIENCE, environment, eventually, run_script

MIB = 1 << 20
BATCH = """
    import sys, time, hopstep
    nap = hopstep.remote(time.sleep).options(**eval(sys.argv[1]))
    refs = [nap.remote(0.2) for _ in range(2000)]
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


def call_now_and_then(**options):
    for number in range(10):
        # Its nodes report again between its calls.
        time.sleep(0.5)
        ref = hopstep.remote(abs).options(**options).remote(-number)
        assert hopstep.get(ref, timeout=5) == number


def test_a_light_client_is_served_beside_sixteen_batches(make_cluster, start_batch):
    cluster = make_cluster(2)
    for _ in range(16):
        start_batch(cluster)
    call_now_and_then()


def test_a_reservation_passes_another_clients_batch(make_cluster, start_batch):
    start_batch(make_cluster(2, memory="2GiB"), memory=1200 * MIB)
    call_now_and_then(memory=1200 * MIB)


def test_a_reservation_passes_a_batch_whose_parent_has_one(make_cluster, write_script, tmp_path):
    cluster = make_cluster(1, 2, memory="2GiB")
    script = write_script(f"""
        import pathlib, time, hopstep

        @hopstep.remote(memory=700 << 20)
        def part(number):
            pathlib.Path({str(tmp_path)!r}, str(number)).touch()
            time.sleep(0.4 if number else 0.2)

        batch = hopstep.remote(lambda: hopstep.get(list(map(part.remote, range(1000)))))
        hopstep.submit(batch.options(memory=64 << 20))
    """)
    run_script(script, cluster=cluster)
    eventually((tmp_path / "2").exists, PATIENCE)
    call = hopstep.remote(abs).options(memory=1400 * MIB)
    assert hopstep.get(call.remote(-1), timeout=PATIENCE) == 1


def test_children_pass_a_reservation_that_another_task_keeps_out(make_cluster, tmp_path):
    @hopstep.remote(num_cpus=0)
    def hold(name, children=0):
        (tmp_path / f"{name} began").touch()
        eventually((tmp_path / name).exists, 4 * PATIENCE)
        child = hopstep.remote(abs).options(memory=300 * MIB)
        return sum(hopstep.get(child.remote(1)) for _ in range(children))

    def start(name, mebibytes, children=0):
        ref = hold.options(memory=mebibytes * MIB).remote(name, children)
        eventually((tmp_path / f"{name} began").exists, PATIENCE)
        return ref

    make_cluster(1, 2, memory="2GiB")
    parent = start("parent", 64, children=30)
    first = start("first", 600)
    (tmp_path / "large").touch()
    large = hold.options(memory=1700 * MIB).remote("large")
    _later = start("later", 300)
    (tmp_path / "first").touch()
    hopstep.get(first, timeout=PATIENCE)
    (tmp_path / "parent").touch()
    assert hopstep.get(parent, timeout=PATIENCE) == 30
    assert hopstep.get(large, timeout=PATIENCE) == 0
