"""A cancel holds for the jobs that only their client knows of."""

import signal
import subprocess
import sys
import time

import pytest

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import PATIENCE, environment, eventually, run_hopstep, suspend
from support.by_hand import NodesByHand
from traces import lines

PURGE = """
    import os, sys, time, hopstep
    @hopstep.remote(node="n1")
    def purge(log):
        with open(log, "a") as runs:
            print(hopstep.current().job_id, file=runs)
        while not os.path.exists(f"{log}.gate"):
            time.sleep(0.01)
    hopstep.init(node="n0")
    print(type(purge.remote(sys.argv[1]).future().exception()).__name__)
"""


def test_a_job_whose_client_missed_its_cancel_is_not_retried(make_cluster, write_script, tmp_path):
    cluster, runs = make_cluster(nodes=2, workers=1, connect=False), tmp_path / "runs"
    words = [sys.executable, write_script(PURGE), runs]
    with subprocess.Popen(words, env=environment(cluster), stdout=-1, text=True) as client:
        try:
            (job,) = eventually(lambda: lines(runs))
            suspend(client)
            # So that no node has a task whose end could tell the client.
            cluster.kill("n1")
            done = run_hopstep("cancel", job, cluster=cluster, check=False)
            assert done.returncode == 1 and "its client does not answer" in done.stderr
            time.sleep(5.5)  # Any cancel bars a job's launches for 5 s.
            runs.with_suffix(".gate").touch()
            client.send_signal(signal.SIGCONT)
            assert client.communicate(timeout=PATIENCE)[0] == "TaskCancelledError\n"
        finally:
            client.kill()
    assert lines(runs) == [job]


def test_a_users_jobs_that_wait_in_their_client_are_cancelled(tmp_path):
    with NodesByHand(tmp_path, "small", "large") as nodes:
        nodes.start("small", "--workers=1")
        nodes.start("large", "--workers=2")
        with hopstep.init(nodes.file, node="small"):
            run_hopstep("drain", "large", cluster=nodes)
            waiting = hopstep.remote(num_cpus=2)(abs).remote(-1)
            assert hopstep.wait([waiting], timeout=0)[1]
            done = run_hopstep("cancel", "--user=operator", cluster=nodes)
            assert "Cancelled 1 job" in done.stdout
            with pytest.raises(TaskCancelledError):
                hopstep.get(waiting, timeout=PATIENCE)


def test_a_silent_node_is_not_taken_to_have_none_of_the_job(make_cluster):
    cluster = make_cluster(nodes=3, workers=1, node="n0")
    job = hopstep.get(hopstep.remote(lambda: hopstep.current().job_id).remote())
    cluster.freeze("n1", "n2")
    with pytest.raises(ConnectionError, match="may run on there"):
        hopstep.job(job).cancel()
