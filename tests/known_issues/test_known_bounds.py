"""Open bugs in timeouts above a pause, a session's end and warm starts."""

import subprocess
import sys
import time

import pytest
from open_bugs import expect, known, new_session, outcome, pausing, result

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import PATIENCE, environment, launch
from traces import note, until


@pytest.mark.debugger
@known("unmarked work carries only its nearest eight ancestors that have a timeout", always=False)
def test_a_ninth_ancestor_of_a_caught_task_does_not_time_out(make_cluster, tmp_path):
    @hopstep.remote
    def gate():
        time.sleep(1)

    @hopstep.remote
    def export(_):
        note(tmp_path / "exported")

    @hopstep.remote(timeout=600)
    def relay(left):
        if left > 1:
            relay.remote(left - 1)
        else:
            export.remote(gate.remote())

    @hopstep.remote(timeout=15, max_retries=0)
    def batch():
        relay.remote(8)
        until((tmp_path / "exported").exists)
        return "exported"

    @hopstep.remote
    def top():
        return hopstep.get(batch.remote())

    make_cluster(1)
    with new_session() as session:
        session.catch("export")
        ref = top.remote()
        session.wait(PATIENCE)
        time.sleep(17)
    expect(outcome(lambda: result(ref), TaskTimeoutError), "exported")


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


@pytest.mark.debugger
@known("a task that polls is not blocked, so its caller is charged for it", always=False)
def test_the_caller_of_a_parent_that_polls_a_paused_child_is_not_charged(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        pass

    @hopstep.remote(num_cpus=0)
    def parent():
        ref = child.remote()
        while not hopstep.wait([ref], timeout=0)[0]:
            time.sleep(0.02)

    @hopstep.remote(num_cpus=0, timeout=3, max_retries=0)
    def caller():
        return hopstep.get(parent.remote()) or "in time"

    with pausing("child", 5) as s:
        got = outcome(lambda: result(launch(s, caller)), TaskTimeoutError)
    expect(got, "in time")
