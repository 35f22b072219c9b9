"""Open bugs in which abandoned nodes come back, and no witness shows them to be the older."""

import contextlib
import shutil

import pytest
from open_bugs import expect, known, outcome

from support import run_hopstep
from support.machines import Machines, order
from support.restores import clients_file, start_alone


@pytest.fixture
def machines(tmp_path):
    with contextlib.closing(Machines(tmp_path, 2, listed=1)) as machines:
        machines.keeps_given_up_file = True
        machines.found(1)
        run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
        machines.kill()
        yield machines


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
