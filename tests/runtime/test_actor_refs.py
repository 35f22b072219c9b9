"""Refs that an actor's method returns."""

import pytest
from actor_classes import Ledger, await_file

import hopstep
from hopstep import get
from support import PATIENCE, eventually, is_running


@pytest.mark.parametrize("is_killed", [False, True], ids=["dropped", "killed"])
def test_a_returned_ref_outlives_its_actor(cluster, tmp_path, is_killed):
    def launch():
        return hopstep.remote(repr).remote(hopstep.remote(await_file).remote(tmp_path / "go"))

    ledger = Ledger.remote()
    ref, (_, pid) = get([ledger.apply.remote(launch), ledger.where.remote()])
    if is_killed:
        hopstep.kill(ledger)
    del ledger
    eventually(lambda: not is_running(pid), PATIENCE)
    (tmp_path / "go").touch()
    assert get(ref, timeout=PATIENCE) == "None"
