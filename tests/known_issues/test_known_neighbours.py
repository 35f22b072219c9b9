"""Open bugs: a task waits or fails for what others do, or a node passes its memory."""

import contextlib
import mmap
import os
import subprocess
import sys
import time

from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import GetTimeoutError, OutOfMemoryError
from support import PATIENCE, environment

MIB = 1 << 20
BATCH = """
    import sys, time, hopstep
    nap = hopstep.remote(time.sleep).options(**eval(sys.argv[1]))
    refs = [nap.remote(0.2) for _ in range(2000)]
    print(flush=True)
    hopstep.get(refs)
"""


def answer_beside_batches(cluster, script, count, **options):
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            words, pipes = [sys.executable, script, repr(options)], {"stdin": -1, "stdout": -1}
            client = stack.enter_context(subprocess.Popen(words, env=environment(cluster), **pipes))
            stack.callback(client.kill)
            client.stdout.readline()

        def call():
            # A light client, whose nodes report again between its calls.
            time.sleep(0.5)
            return hopstep.get(hopstep.remote(abs).options(**options).remote(-1), timeout=5)

        return outcome(lambda: sum(call() for _ in range(10)), GetTimeoutError)


@known("a node's report lists only eight long queues", always=False)
def test_a_light_client_is_served_beside_sixteen_batches(make_cluster, write_script):
    expect(answer_beside_batches(make_cluster(2), write_script(BATCH), 16), 10)


@known("reservations are served in order of arrival, across clients", always=False)
def test_a_reservation_passes_another_clients_batch(make_cluster, write_script):
    cluster = make_cluster(2, memory="2GiB")
    expect(answer_beside_batches(cluster, write_script(BATCH), 1, memory=1200 * MIB), 10)


def holding(mebibytes, flags=mmap.MAP_PRIVATE, **options):
    """How a task ends that keeps this much for long enough to be measured."""

    def hold():
        pages = mmap.mmap(-1, mebibytes << 20, flags)
        for at in range(0, len(pages), mmap.PAGESIZE):
            pages[at] = 1
        time.sleep(4)
        return "kept"

    ref = hopstep.remote(hold).options(max_retries=0, **options).remote()
    return outcome(lambda: result(ref), OutOfMemoryError, GetTimeoutError)


@known("a node ends tasks before it drops the arguments of failures", always=False)
def test_records_of_failures_leave_a_task_its_reservation(make_cluster):
    make_cluster(1, memory="512MiB")
    parse = hopstep.remote(lambda rows: 1 / 0)
    for _ in range(80):
        hopstep.wait([parse.remote(os.urandom(3 * MIB))], timeout=PATIENCE)
    expect(holding(300, memory=350 * MIB), "kept")


@known("a node ends tasks before it drops copies that nobody uses", always=False)
def test_unused_copies_leave_a_task_its_reservation(make_cluster):
    make_cluster(1, memory="1GiB")
    tables = [hopstep.put(os.urandom(100 * MIB)) for _ in range(4)]
    for table in tables:
        hopstep.wait([hopstep.remote(len).remote(table)], timeout=PATIENCE)
    expect(holding(700, memory=800 * MIB), "kept")


@known("shared pages are not counted", always=False)
def test_shared_pages_count_towards_a_nodes_memory(make_cluster):
    make_cluster(1, memory="512MiB")
    expect(holding(700, mmap.MAP_SHARED), "OutOfMemoryError")
