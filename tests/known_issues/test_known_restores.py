"""An open bug in which an earlier restore comes back after a later one, with no witness."""

import contextlib
import shutil

import pytest
from open_bugs import expect, known, outcome

from support import run_hopstep
from support.machines import Machines, order
from support.restores import clients_file, restore, start_alone


@pytest.mark.skipif(not shutil.which("faketime"), reason="needs faketime")
@known("restores that share no cluster file are ordered by their machines' clocks")
def test_a_client_refuses_an_unknown_restore_whose_clock_was_ahead(tmp_path):
    with contextlib.closing(Machines(tmp_path, 4, listed=3)) as machines:
        machines.found(3)
        run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
        machines.reboot()
        machines.wipe("n0", "n1", "n2")
        unchanged = machines.file.read_text()
        restore(machines, "backup", "n3", under=("faketime", "-f", "+1h"))
        machines.kill()
        machines.file.write_text(unchanged)
        restore(machines, "backup", "n0")
        file = clients_file(machines)
        first = order(file, "key")
        machines.kill()
        start_alone(machines, "n3")
        expect(outcome(lambda: order(file, "key"), ConnectionError), first, "ConnectionError")
