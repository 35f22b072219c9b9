"""Open bugs in which abandoned nodes come back, and no witness shows them to be the older."""

import contextlib
import shutil

import pytest
from open_bugs import expect, known, outcome

import hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, Machines, order
from support.restores import clients_file, restore, start_alone


@pytest.fixture
def machines(tmp_path):
    with contextlib.closing(Machines(tmp_path, 2, listed=1)) as machines:
        machines.keeps_given_up_file = True
        machines.found(1)
        run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
        machines.kill()
        yield machines


@pytest.mark.timeout(280)
@known("a store keeps only eight of its cluster's earlier ids")
def test_a_client_refuses_old_nodes_that_took_nine_tokens_since_the_backup(machines):
    for _ in range(9):
        shutil.copytree(machines.dir / "n0", machines.dir / "copy")
        machines.wipe("n0")
        (machines.dir / "copy").rename(machines.dir / "n0")
        machines.start("n0")
        (machines.dir / "n0/accept-data-loss").write_text(machines.hear("n0", TOKEN)[0][-8:])
        machines.hear("n0", "is serving")
        machines.order("before the restore")
        machines.kill()
    restore(machines, "backup", "n1")
    file = clients_file(machines)
    first = order(file, "key")
    machines.kill()
    start_alone(machines, "n0")
    expect(outcome(lambda: order(file, "key"), ConnectionError), first, "ConnectionError")


@known("copies of one restored folder have one time of restore, so neither is the earlier")
def test_a_client_refuses_an_abandoned_copy_of_its_restored_folder(machines):
    machines.wipe("n0")
    run_hopstep("restore", machines.dir / "backup", "--data-dir", machines.dir / "restored")
    shutil.copytree(machines.dir / "restored", machines.dir / "n1")
    start_alone(machines, "n1")
    machines.kill()
    shutil.copytree(machines.dir / "restored", machines.dir / "n0")
    assert start_alone(machines, "n0") == "is serving"
    file = clients_file(machines)
    first = order(file, "key")
    machines.kill()
    start_alone(machines, "n1")
    expect(outcome(lambda: order(file, "key"), ConnectionError), first, "ConnectionError")


@known("going back leaves no record, so the restore still counts as the successor")
def test_an_abandoned_restore_leaves_the_cluster_that_was_gone_back_to(machines):
    without_replaces = machines.file.read_text()
    restore(machines, "backup", "n1")
    machines.kill()
    machines.file.write_text(without_replaces)
    start_alone(machines, "n0")
    file = clients_file(machines)
    first = order(file, "key")
    start_alone(machines, "n1")
    eventually(lambda: "is not used" in machines.said("n0") + machines.said("n1"), PATIENCE)
    if "is not used" in machines.said("n0"):
        # A client that connects through it would wait for ever.
        machines.kill("n0")
    expect(order(file, "key"), first)


@known("a client reads its cluster file once, and this one never reaches the restored node")
def test_a_running_client_refuses_the_old_nodes_once_its_file_does(machines):
    start_alone(machines, "n0")
    with hopstep.init(str(machines.file)):
        machines.kill()
        restore(machines, "backup", "n1")
        assert "replaces" in machines.file.read_text()
        machines.kill()
        start_alone(machines, "n0")
        saved = outcome(lambda: hopstep.submit(abs, -1).result(PATIENCE), ConnectionError)
    expect(saved, "ConnectionError")
