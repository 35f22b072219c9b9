"""No command starts an empty cluster where the operator expects the saved jobs to be."""

import contextlib
import json
import os
import signal
import subprocess

import pytest

from support import HOPSTEP, PATIENCE, environment, eventually, run_hopstep
from support.machines import Machines, order


@pytest.mark.parametrize("are_inside", [False, True])
def test_up_waits_for_voters_that_it_did_not_start(make_cluster, tmp_path, are_inside):
    cluster = make_cluster(nodes=1, workers=1, connect=False)
    others = Machines(cluster.dir if are_inside else tmp_path, 3)
    others.file = cluster.dir / "cluster.json"
    words = [*HOPSTEP, "up", "--nodes=1", f"--dir={cluster.dir}"]
    try:
        others.start("n1", "n2")
        eventually(lambda: len(others.voters()) == 3, PATIENCE)
        cluster.up()  # It returns once the three have caught up.
        result = order(cluster.file, "paid")
        cluster.wipe("n0")
        done = subprocess.run(words, env=environment(cluster), capture_output=True, check=True)
        assert order(cluster.file, "paid") == result
        assert b"wait for the nodes that `hopstep node` added" in done.stderr
    finally:
        others.close()


def test_nor_does_it_found_while_a_node_that_was_listed_by_hand_is_down(
    make_cluster, request, tmp_path
):
    cluster, others = make_cluster(nodes=1, workers=1, connect=False), Machines(tmp_path, 2)
    request.addfinalizer(others.close)
    others.file = cluster.dir / "cluster.json"
    listed = json.loads(others.file.read_text())
    listed["nodes"].append({"name": "n1", "address": others.addresses["n1"]})
    others.file.write_text(json.dumps(listed))
    others.start("n1")
    others.hear("n1", "is serving")
    run_hopstep("drain", "n0", cluster=cluster)
    others.kill()
    cluster.wipe("n0")
    words = [*HOPSTEP, "up", "--nodes=1", f"--dir={cluster.dir}"]
    with subprocess.Popen(words, stdout=-1, stderr=-2, text=True) as up:
        said = up.stdout.readline()
        up.kill()
    assert "wait for the nodes that `hopstep node` added" in said


@pytest.fixture
def backup(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, workers=1, connect=False)
    order(cluster.file, "paid")
    run_hopstep("backup", tmp_path / "backup", cluster=cluster)
    return tmp_path / "backup"


def refusal_of_up(home):
    try:
        done = run_hopstep("up", "--nodes=1", "--workers=1", "--dir", home, check=False)
    finally:
        run_hopstep("down", "--dir", home, check=False)
    assert done.returncode == 1
    return done.stderr


def test_up_refuses_a_restore_that_went_beside_its_nodes_folders(backup, tmp_path):
    run_hopstep("restore", backup, "--data-dir", tmp_path / "home")
    assert "is itself a node's data folder" in refusal_of_up(tmp_path / "home")


def stop_a_restore(backup, folder, number):
    """It reads from a pipe that lacks the backup's last byte, so it cannot end by itself."""
    words = [*HOPSTEP, "restore", "/dev/stdin", "--data-dir", folder]
    with subprocess.Popen(words, stdin=-1) as command, contextlib.suppress(BrokenPipeError):
        command.stdin.write(backup.read_bytes()[:-1])
        command.stdin.flush()
        eventually(lambda: folder.exists() and os.listdir(folder))
        command.send_signal(number)
    assert command.returncode != 0


def test_a_restore_that_is_stopped_leaves_nothing(backup, tmp_path):
    stop_a_restore(backup, tmp_path / "n0", signal.SIGTERM)
    assert not (tmp_path / "n0").exists()


def test_a_restore_that_is_killed_must_and_can_be_repeated(backup, tmp_path):
    folder = tmp_path / "home" / "n0"
    stop_a_restore(backup, folder, signal.SIGKILL)
    assert "has not finished" in refusal_of_up(folder.parent)
    run_hopstep("restore", backup, "--data-dir", folder)
    assert os.listdir(folder) == ["control"]
