"""An earlier restore that comes back after a later one is refused."""

import json
import re
import shutil

import pytest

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


@pytest.mark.skipif(not shutil.which("faketime"), reason="needs faketime")
def test_a_client_refuses_an_earlier_restore_whose_clock_was_ahead(machines):
    machines.found(3)
    run_hopstep("backup", machines.dir / "backup", cluster=machines.file)
    machines.reboot()
    machines.wipe("n0", "n1", "n2")
    restore(machines, "backup", "n3", under=("faketime", "-f", "+1h"))
    machines.kill()
    restore(machines, "backup", "n0")
    file = clients_file(machines)
    assert order(file, "key")
    machines.kill()
    start_alone(machines, "n3")
    with pytest.raises(ConnectionError, match="a restored cluster has replaced"):
        order(file, "key")


def test_a_restore_counts_as_later_than_any_in_its_cluster_file(machines):
    machines.found(3)
    first = machines.order("key")
    run_hopstep("backup", machines.dir / "backup", cluster=machines.file)
    machines.reboot()
    machines.wipe("n0", "n1", "n2")
    restore(machines, "backup", "n3")
    machines.kill()
    cluster = json.loads(machines.file.read_text())
    [(old, ms)] = [it.split("@") for it in cluster["replaces"]]
    ahead = int(ms) + 3_600_000
    machines.file.write_text(json.dumps(cluster | {"replaces": [f"{old}@{ahead}"]}))
    restore(machines, "backup", "n0")
    assert json.loads(machines.file.read_text())["replaces"] == [f"{old}@{ahead + 1}"]
    machines.kill()
    start_alone(machines, "n0")
    assert order(clients_file(machines), "key") == first
