"""Open bugs in which an eviction is taken for a death."""

import os
import signal
import time

from open_bugs import expect, first_line, known

import hopstep
from support import PATIENCE, eventually, run_hopstep
from traces import lines, note


@known("only a task's owner notes that its node fell silent", always=False)
def test_a_cancel_names_a_frozen_node_though_the_tasks_owner_has_died(make_cluster, tmp_path):
    @hopstep.remote(node="n2")
    def sit():
        note(tmp_path / "runs", hopstep.current().job_id)
        time.sleep(600)

    cluster = make_cluster(5, 1, node="n0")
    hopstep.remote(node="n1")(lambda: hopstep.get(sit.remote())).remote()
    job = first_line(tmp_path / "runs")
    os.kill(cluster.pid("n2"), signal.SIGSTOP)
    eventually(lambda: len(lines(tmp_path / "runs")) > 1, PATIENCE)
    cluster.kill("n1")
    eventually(lambda: len(lines(tmp_path / "runs")) > 2, PATIENCE)
    expect("n2" in run_hopstep("cancel", job, cluster=cluster, check=False).stderr, True)
