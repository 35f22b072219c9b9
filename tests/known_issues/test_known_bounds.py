"""An open bug in a session's end."""

import subprocess
import sys

import pytest
from open_bugs import expect, known, result

import hopstep
from support import environment
from traces import note, until

DEBUGGER = """
import time
from hopstep.debug import Session
s = Session(node="n0")
s.catch("price")
print("set", flush=True)
s.wait(60)
print("caught", flush=True)
time.sleep(100)
"""


@pytest.mark.debugger
@known("only a majority of the voters can end a session", always=False)
def test_a_dead_debuggers_task_resumes_with_no_majority(make_cluster, tmp_path):
    @hopstep.remote(node="n0")
    def price():
        note(tmp_path / "ran")

    cluster = make_cluster(3, node="n0")
    command = [sys.executable, "-c", DEBUGGER]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment(cluster)) as debugger:
        try:
            assert debugger.stdout.readline() == b"set\n"
            ref = price.remote()
            assert debugger.stdout.readline() == b"caught\n"
            cluster.kill("n1", "n2")
        finally:
            debugger.kill()
    expect(until((tmp_path / "ran").exists, 30), True)
    result(ref)
