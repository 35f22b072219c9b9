"""An open bug in what `hopstep cancel --user` reports."""

import contextlib
import os
import signal
import subprocess
import sys

from open_bugs import expect, known

from support import PATIENCE, environment, eventually, run_hopstep
from support.machines import Machines

SITS = """
import os, sys, time, hopstep

@hopstep.remote(node="n2")
def sit(path):
    with open(path, "a") as file:
        print(os.getpid(), hopstep.current().job_id, file=file)
    time.sleep(600)

hopstep.init(node="n0")
ref = sit.remote(sys.argv[1])
time.sleep(600)
"""


@contextlib.contextmanager
def sitting_job(folder):
    with contextlib.closing(Machines(folder, 3)) as machines:
        machines.found()
        (folder / "code").mkdir()
        script, runs = folder / "code/sits.py", folder / "runs"
        script.write_text(SITS)
        runs.touch()
        with subprocess.Popen(
            [sys.executable, script, runs], env=environment(machines.file)
        ) as client:
            try:
                eventually(runs.read_text, PATIENCE, "the task")
                yield machines, runs
            finally:
                client.kill()


@known("a sweep asks for evicted nodes only by the jobs that it has just ended")
def test_a_users_second_cancel_names_a_frozen_node(tmp_path):
    with sitting_job(tmp_path) as (machines, runs):
        os.kill(machines.processes["n2"].pid, signal.SIGSTOP)
        eventually(lambda: len(runs.read_text().splitlines()) > 1, PATIENCE, "the retry")
        eventually(lambda: machines.status()["nodes"][2]["state"] == "lost", PATIENCE)
        words = "cancel", "--user=operator"
        first, second = (run_hopstep(*words, cluster=machines.file, check=False) for _ in range(2))
        assert "answer from n2" in first.stdout + first.stderr
        # The first attempt is still there.
        os.kill(int(runs.read_text().split()[0]), 0)
        expect("answer from n2" in second.stdout + second.stderr, True)
