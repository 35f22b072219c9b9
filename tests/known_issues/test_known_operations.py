"""Open bugs in which a cancel, a revocation or a role does not hold."""

import os
import shutil
import signal
import subprocess
import sys

from open_bugs import expect, first_line, known

import hopstep
from support import HOPSTEP, PATIENCE, environment, run_hopstep, suspend
from support.machines import Machines
from traces import lines

CLIENT = """
    import os, sys, time, hopstep
    @hopstep.remote
    def purge(log):
        is_first = not os.path.exists(log)
        with open(log, "a") as runs:
            print(hopstep.current().job_id, file=runs)
        time.sleep(600 * is_first)
    hopstep.wait([purge.remote(sys.argv[1])])
"""


@known("only the nodes that were up remember a cancel that its client did not hear")
def test_a_cancelled_job_stays_so_when_its_client_finds_a_restarted_node(
    make_cluster, write_script, tmp_path
):
    cluster, runs = make_cluster(nodes=1, workers=1, connect=False), tmp_path / "runs"
    words = [sys.executable, write_script(CLIENT), runs]
    with subprocess.Popen(words, env=environment(cluster)) as client:
        try:
            job = first_line(runs)
            suspend(client)
            # Or the order would wait for the client in its connection.
            cluster.kill("n0")
            cluster.up()
            run_hopstep("cancel", job, cluster=cluster, check=False)
            cluster.kill("n0")
            cluster.up()
            client.send_signal(signal.SIGCONT)
            client.wait(PATIENCE)
        finally:
            client.kill()
    expect(lines(runs), [job])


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


@known("only a variable tells a task's child whose it is")
def test_a_child_with_chosen_variables_is_not_the_operator(request, tmp_path):
    @hopstep.remote
    def back_up():
        env = {
            it: os.environ.get(it, "")
            for it in ("HOPSTEP_CLUSTER", "PYTHONPATH", "LD_LIBRARY_PATH")
        }
        return subprocess.call([*HOPSTEP, "backup", tmp_path / "backup"], env=env)

    machines = Machines(tmp_path, 1)
    request.addfinalizer(machines.close)
    machines.found()
    run_hopstep("credentials", "issue", "bob", "--out", tmp_path / "bob", cluster=machines.file)
    with hopstep.init(tmp_path / "bob" / "cluster.json"):
        expect(hopstep.get(back_up.remote(), timeout=PATIENCE), 1)
