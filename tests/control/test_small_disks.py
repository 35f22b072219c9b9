"""A voter whose disk is short of room."""

import subprocess
import sys
from pathlib import Path

import pytest

from support import environment

EMPTY_VOTER = """
    import contextlib, os, pathlib, sys, hopstep
    from support import PATIENCE, eventually, run_hopstep
    from support.machines import Machines, connected

    def outcome():
        if "No space left" in machines.said("n2"):
            said = run_hopstep("status", cluster=machines.through("n0")).stdout
            return "The store on n2 has not caught up" in said and "full"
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


@pytest.mark.parametrize(("size", "expected"), [("160m", "caught up"), ("60m", "full")])
def test_an_empty_voter_needs_room_for_the_state_once_or_shows_as_behind(
    write_script, tmp_path, size, expected
):
    mount = f'mkdir -p "$0" && mount -t tmpfs -o size={size} none "$0" && exec "$@"'
    words = ["unshare", "-rm", "sh", "-c", mount, tmp_path / "n2"]
    if subprocess.run([*words, "true"], check=False).returncode:
        pytest.skip("this machine allows no user namespace")
    words += [sys.executable, write_script(EMPTY_VOTER), tmp_path]
    env = environment(PYTHONPATH=str(Path(__file__).parent.parent))
    outcome = subprocess.check_output(words, env=env, text=True).strip()
    for store in tmp_path.rglob("*.redb"):
        store.unlink()
    assert outcome == expected
