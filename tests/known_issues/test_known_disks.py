"""Open bugs of a voter whose disk is short of room."""

import subprocess
import sys
from pathlib import Path

import pytest
from open_bugs import expect, known

from support import environment

EMPTY_VOTER = """
    import contextlib, os, pathlib, sys, hopstep
    from support import PATIENCE, eventually
    from support.machines import Machines, connected

    def outcome():
        if "No space left" in machines.said("n2"):
            return "full"
        return any(machines.store("n2").glob("mark-*")) and "caught up"

    with contextlib.closing(Machines(pathlib.Path(sys.argv[1]), 3)) as machines:
        machines.start("n0", options=("--found", f"--join={machines.addresses['n0']}"))
        machines.settle()
        with connected(machines.through("n0")):
            for _ in range(50):
                hopstep.submit(os.urandom, 2 << 20).result(PATIENCE)
        machines.start("n1", "n2")
        print(eventually(outcome, 2 * PATIENCE))
"""


@known("it spools the whole state, and then copies it", always=False)
def test_an_empty_voter_catches_up_on_a_disk_that_holds_the_state_once(write_script, tmp_path):
    mount = 'mkdir -p "$0" && mount -t tmpfs -o size=160m none "$0" && exec "$@"'
    words = ["unshare", "-rm", "sh", "-c", mount, tmp_path / "n2"]
    if subprocess.run([*words, "true"], check=False).returncode:
        pytest.skip("this machine allows no user namespace")
    words += [sys.executable, write_script(EMPTY_VOTER), tmp_path]
    env = environment(PYTHONPATH=str(Path(__file__).parent.parent))
    outcome = subprocess.check_output(words, env=env, text=True).strip()
    for store in tmp_path.rglob("*.redb"):
        store.unlink()
    expect(outcome, "caught up")
