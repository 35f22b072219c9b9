"""Nodes that a restore replaced, and restores that were given up, come back."""

import shutil

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, order
from support.restores import clients_file, restore, start_alone
from support.witnessed import REFUSED, assert_refused, give_token

REPLACED = "a restored cluster has replaced"


def back_up(machines):
    machines.keeps_given_up_file = True
    machines.found(1)
    run_hopstep("backup", machines.dir / "backup", cluster=machines.file)
    machines.kill()
    return machines


@pytest.fixture
def machines(make_machines):
    return back_up(make_machines(2, listed=1))


@pytest.mark.timeout(280)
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
    order(file, "key")
    machines.kill()
    start_alone(machines, "n0")
    with pytest.raises(ConnectionError, match=REPLACED):
        order(file, "key")


def test_an_abandoned_restore_leaves_the_cluster_that_was_gone_back_to(machines):
    without_replaces = machines.file.read_text()
    restore(machines, "backup", "n1")
    machines.kill()
    machines.file.write_text(without_replaces)
    start_alone(machines, "n0")
    file = clients_file(machines)
    first = order(file, "key")
    assert start_alone(machines, "n1") == "is not used"
    assert machines.processes.pop("n1").wait(PATIENCE) == 1
    assert order(file, "key") == first
    # As the error says.
    machines.kill()
    (machines.dir / "n1/control/replaces").unlink()
    assert start_alone(machines, "n1") == "is serving"


def test_every_node_of_a_restore_stays_down_only_once_that_is_given_up(machines):
    without_replaces, join = machines.file.read_text(), (f"--join={machines.addresses['n1']}",)
    restore(machines, "backup", "n1")
    machines.wipe("n0")
    machines.start("n0", options=join)
    eventually((machines.dir / "n0/control/replaces").exists, PATIENCE)
    machines.kill("n0")
    machines.start("n0", options=join)
    assert machines.hear("n0", "is serving|is not used")[0] == "is serving"
    machines.kill()
    machines.file.write_text(without_replaces)
    machines.start("n0", options=join)
    machines.hear("n0", "is not used")


def test_a_running_client_refuses_the_old_nodes_once_its_file_does(machines):
    start_alone(machines, "n0")
    with hopstep.init(str(machines.file)):
        machines.kill()
        restore(machines, "backup", "n1")
        machines.kill()
        start_alone(machines, "n0")
        with pytest.raises(ConnectionError, match=REPLACED):
            hopstep.submit(abs, -1).result(PATIENCE)


def test_an_abandoned_restore_that_never_started_leaves_the_witness_alone(make_machines, tmp_path):
    (tmp_path / "witness").mkdir()
    machines = back_up(make_machines(2, listed=1, witness=tmp_path / "witness"))
    run_hopstep("restore", machines.dir / "backup", "--data-dir", machines.dir / "n1")
    restore(machines, "backup", "n0")
    first = order(file := clients_file(machines), "key")
    machines.kill()
    start_alone(machines, "n1")
    assert_refused(file, "key")
    give_token(machines, REFUSED)
    assert order(file, "key") != first
