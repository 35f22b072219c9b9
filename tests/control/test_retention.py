"""Retention counts time that has passed, whatever the leader's wall clock says."""

import os
import signal
import socket
import subprocess
import time

import pytest
from started_nodes import started

import hopstep
from hopstep.exceptions import ObjectLostError
from support import HOPSTEP, Cluster, environment, eventually

YEAR = 365 * 86400
# Adds the number in the file $CLOCK_SHIFT to the wall clock of the process that preloads it.
SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = syscall(SYS_clock_gettime, clock, now);
    int file = clock == CLOCK_REALTIME ? open(getenv("CLOCK_SHIFT"), O_RDONLY) : -1;
    if (file >= 0) {
        char seconds[32] = {0};
        if (read(file, seconds, 31) > 0) now->tv_sec += atol(seconds);
        close(file);
    }
    return outcome;
}
"""


def draw():
    return os.urandom(8)


@pytest.fixture
def start(tmp_path):
    """Starts a node with this retention, and gives the function that shifts its wall clock."""
    shim, shift = tmp_path / "shim.so", tmp_path / "shift"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim]
    subprocess.run(compiler, input=SHIM, text=True, check=True)
    cluster, nodes = Cluster(tmp_path / "cluster", 1, 1), []
    cluster.up()
    host, number = cluster.status()["n0"].address.split(":")
    cluster.down()
    # Bound but not listening, so no other test is given the port and the node can still have it.
    port = socket.socket()
    port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port.bind((host, int(number)))

    def start(retention):
        words = ["node", "--name=n0", "--data-dir", cluster.dir / "n0", f"--retention={retention}s"]
        env = environment(cluster, LD_PRELOAD=str(shim), CLOCK_SHIFT=str(shift))
        nodes.append(subprocess.Popen([*HOPSTEP, *words], env=env, stderr=subprocess.PIPE))
        said = b""
        while b"is serving" not in said:
            said += (line := nodes[0].stderr.readline())
            assert line, said.decode()
        hopstep.init(cluster.file)
        return lambda seconds: shift.write_text(str(seconds))

    yield start
    port.close()
    hopstep.shutdown()
    for node in nodes:
        node.terminate()
        node.communicate()
    cluster.close()


def is_gone(job):
    try:
        job.result(timeout=30)
    except ObjectLostError:
        return True
    return False


def test_a_clock_that_jumps_ahead_deletes_no_result_and_frees_no_key(start):
    shift_clock = start(retention=3600)
    job = hopstep.submit(draw, key="order-17")
    first = job.result(timeout=30)
    shift_clock(YEAR)
    time.sleep(2.5)  # The leader looks for old results every second.
    assert job.result(timeout=30) == first
    assert hopstep.submit(draw, key="order-17").result(timeout=30) == first


def test_results_expire_though_one_was_saved_under_a_wrong_clock(start):
    shift_clock = start(retention=2)
    jobs = []
    for seconds in (YEAR, 0, -YEAR):
        shift_clock(seconds)
        began = time.monotonic()
        jobs.append(hopstep.submit(draw))
    eventually(lambda: all(map(is_gone, jobs)))
    assert time.monotonic() - began >= 2


def test_an_outage_does_not_count(tmp_path):
    with started(tmp_path, 3, "--retention=12s") as nodes:
        followers = set(nodes.names) - {nodes.leader()}
        job = hopstep.submit(draw)
        first = job.result(timeout=30)
        nodes.signal(signal.SIGSTOP, *followers)
        time.sleep(13)
        nodes.signal(signal.SIGCONT, *followers)
        hopstep.submit(draw).result(timeout=30)
        time.sleep(2)  # The leader looks for old results every second.
        assert job.result(timeout=30) == first
