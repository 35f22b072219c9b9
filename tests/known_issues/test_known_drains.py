"""An open bug in what `hopstep drain` reports."""

import contextlib

from open_bugs import expect, known

from support import PATIENCE, eventually, run_hopstep
from support.machines import Machines


@known("a drain of a node that a signal has stopped records nothing, and succeeds", always=False)
def test_a_voter_is_not_awaited_once_a_drain_says_that_it_has_left(tmp_path):
    with contextlib.closing(Machines(tmp_path, 4, listed=2)) as machines:
        machines.found(3)
        machines.stop("n2")
        machines.start("n3")
        eventually(lambda: machines.voters() == ["n0", "n1", "n3"], PATIENCE, "the vote to move")
        machines.order("key")
        done = run_hopstep("drain", "n2", cluster=machines.file, check=False)
        machines.reboot()
        machines.start("n0", "n1", "n3")
        machines.hear("n0", "is serving")
        missing = (machines.status()["saving_waits"] or {}).get("missing")
    expect(missing if done.returncode == 0 else None, None)
