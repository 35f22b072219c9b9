"""Open bugs in which a cancel, a revocation or a role does not hold."""

import os
import shutil
import signal
import time

from open_bugs import expect, first_line, known

import hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import Machines
from traces import lines, note, until


@known("a revocation after the backup is lost if the new machines get no revoked.txt")
def test_a_revocation_outlasts_a_restore_on_new_machines(request, tmp_path):
    machines = Machines(tmp_path, 1)
    request.addfinalizer(machines.close)
    etc, ada = machines.file.parent, tmp_path / "ada" / "cluster.json"
    machines.found()
    run_hopstep("credentials", "issue", "ada", "--out", ada.parent, cluster=machines.file)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    image = shutil.copytree(etc, tmp_path / "image")
    run_hopstep("credentials", "revoke", "ada", cluster=machines.file)
    machines.kill()
    machines.wipe("n0", "etc")
    image.rename(etc)
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n0")
    machines.start("n0")
    machines.settle()
    expect(run_hopstep("status", cluster=ada, check=False).returncode, 1)


@known("an evicted node counts as dead, though only its own process may be frozen")
def test_a_cancel_ends_an_attempt_under_a_frozen_node_that_was_evicted_before(
    make_cluster, tmp_path
):
    @hopstep.remote(node="n2")
    def purge():
        note(tmp_path / "runs", hopstep.current().job_id)
        while not (tmp_path / "cancelled").exists():
            time.sleep(0.01)
        note(tmp_path / hopstep.current().node)

    cluster = make_cluster(3, 1, node="n0")
    purge.remote()
    job = first_line(tmp_path / "runs")
    os.kill(cluster.pid("n2"), signal.SIGSTOP)
    eventually(lambda: len(lines(tmp_path / "runs")) > 1, PATIENCE)
    has_failed = run_hopstep("cancel", job, cluster=cluster, check=False).returncode
    note(tmp_path / "cancelled")
    expect(not has_failed and until((tmp_path / "n2").exists, 10), False)
