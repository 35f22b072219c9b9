"""What a restore has replaced is refused when it comes back, be it an earlier restore."""

import json
import re
import uuid

import pytest

import hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, Machines, order
from support.restores import clients_file, restore, start_alone


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path, 4, listed=3)
    machines.keeps_given_up_file = True
    yield machines
    machines.close()


def go_on_without_n2(machines):
    machines.reboot()
    machines.start("n0", "n1")
    wait = eventually(lambda: machines.status().get("saving_waits"), PATIENCE, "the token")
    run_hopstep("recover", re.search(TOKEN, wait["command"])[0], cluster=machines.file)


def test_a_client_refuses_an_earlier_restore_from_across_a_token(machines):
    machines.found(3)
    run_hopstep("backup", machines.dir / "older", cluster=machines.file)
    go_on_without_n2(machines)
    run_hopstep("backup", machines.dir / "newer", cluster=machines.file)
    machines.reboot()
    machines.wipe("n0", "n1", "n2")
    restore(machines, "newer", "n3")
    machines.kill()
    restore(machines, "older", "n0")
    file = clients_file(machines)
    assert order(file, "key")
    machines.kill()
    start_alone(machines, "n3")
    with pytest.raises(ConnectionError, match="a restored cluster has replaced"):
        order(file, "key")


def lose_all_but_a_backup(machines):
    machines.found(3)
    run_hopstep("backup", machines.dir / "backup", cluster=machines.file)
    machines.reboot()
    machines.wipe("n0", "n1", "n2")


def test_an_earlier_restore_does_not_first_start_after_a_later_one(machines):
    lose_all_but_a_backup(machines)
    run_hopstep("restore", machines.dir / "backup", "--data-dir", machines.dir / "n3")
    restore(machines, "backup", "n0")
    file = clients_file(machines)
    first = order(file, "key")
    machines.kill()
    assert start_alone(machines, "n3") == "names a later restore"
    start_alone(machines, "n0")
    assert order(file, "key") == first


def test_a_restore_after_one_whose_clock_was_ahead_needs_the_operators_word(machines):
    lose_all_but_a_backup(machines)
    restore(machines, "backup", "n3")
    machines.kill()
    cluster = json.loads(machines.file.read_text())
    [(old, ms)] = [it.split("@") for it in cluster.pop("replaces")]
    machines.file.write_text(json.dumps(cluster | {"replaces": [f"{old}@{int(ms) + 3_600_000}"]}))
    assert restore(machines, "backup", "n0") == "names a later restore"
    machines.kill()
    machines.wipe("n3")
    machines.file.write_text(json.dumps(cluster))
    start_alone(machines, "n0")
    assert order(clients_file(machines), "key")


@pytest.fixture
def pair(tmp_path):
    """n0 is a cluster of one with a backup, and n1 is spare."""
    machines = Machines(tmp_path, 2, listed=1)
    try:
        machines.keeps_given_up_file = True
        machines.found(1)
        run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
        yield machines
    finally:
        machines.close()


def test_a_trial_with_its_own_credentials_starts_beside_productions_file(pair):
    pair.kill()
    pair.wipe("n0")
    run_hopstep("restore", pair.dir / "backup", "--data-dir", pair.dir / "n1")
    restore(pair, "backup", "n0")
    trial, address, before = pair.dir / "trial", pair.addresses["n1"], pair.file.read_text()
    run_hopstep("credentials", "create", "--dir", trial, f"--node=n1={address}")
    pair.start("n1", options=(f"--credential={trial}/node.pem", f"--join={address}"))
    assert pair.hear("n1", "is serving|names a later restore")[0] == "is serving"
    assert pair.file.read_text() == before


def test_a_client_that_runs_through_a_restore_refuses_the_old_nodes(pair):
    def result():
        return hopstep.submit(uuid.uuid4, key="key").result(timeout=PATIENCE)

    hopstep.init(str(clients_file(pair)))
    pair.kill()
    restore(pair, "backup", "n1")
    assert result()
    pair.kill()
    start_alone(pair, "n0")
    with pytest.raises(ConnectionError, match="a restored cluster has replaced"):
        result()
