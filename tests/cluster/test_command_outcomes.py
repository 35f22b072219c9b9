"""A command succeeds only if what it has left behind is what it says."""

import signal
import subprocess

from support import HOPSTEP, PATIENCE, environment, eventually, run_hopstep, suspend
from support.machines import order


def test_a_backup_that_ends_last_does_not_replace_a_later_one(make_cluster, tmp_path):
    cluster, file = make_cluster(nodes=1, workers=1, connect=False), tmp_path / "backup"
    cluster.freeze("n0")
    words = [*HOPSTEP, "backup", file]
    with subprocess.Popen(words, env=environment(cluster), stderr=-1, text=True) as first:
        try:
            eventually(lambda: list(tmp_path.glob(".unfinished-backup*")))
            suspend(first)
            cluster.thaw("n0")
            order(cluster.file, "paid")
            run_hopstep("backup", file, cluster=cluster)
            later = file.stat().st_ino
            first.send_signal(signal.SIGCONT)
            assert (first.wait(PATIENCE), file.stat().st_ino) == (1, later)
        finally:
            first.kill()


def test_output_that_cannot_be_written_is_an_error(shared_cluster):
    with open("/dev/full", "w") as full:
        words, env = [*HOPSTEP, "status", "--json"], environment(shared_cluster)
        done = subprocess.run(words, env=env, stdout=full, stderr=-1, text=True, check=False)
    assert done.returncode == 1 and "No space left" in done.stderr


def test_a_log_that_was_renamed_is_not_emptied_when_it_is_full(make_cluster):
    log = make_cluster(nodes=1, workers=1, connect=False).data_dir("n0") / "node.log"
    with log.rename(log.with_suffix(".1")).open("ab") as renamed:
        renamed.truncate(17 << 20)
    eventually(log.exists)
    assert log.with_suffix(".1").stat().st_size >= 17 << 20
