"""Open bugs of a cluster that has a witness."""

import contextlib
import signal
import time

import pytest
from open_bugs import expect, first_line

import hopstep
from support import run_hopstep
from support.machines import Machines, connected
from support.restores import restore
from support.witnessed import assert_refused
from traces import lines, note


@pytest.fixture
def machines(tmp_path):
    (tmp_path / "witness").mkdir()
    with contextlib.closing(Machines(tmp_path, 2, listed=1, witness=tmp_path / "witness")) as it:
        it.keeps_given_up_file = True
        it.found(1)
        run_hopstep("backup", tmp_path / "backup", cluster=it.file)
        yield it


def test_a_cancel_in_a_refused_cluster_does_not_deny_the_job_that_it_ends(machines, tmp_path):
    def book():
        try:
            note(tmp_path / "began")
            time.sleep(600)
        finally:
            note(tmp_path / "ended")

    with connected(old := machines.through("n0")):
        job = hopstep.submit(book)
    first_line(tmp_path / "began")
    machines.signal(signal.SIGSTOP, "n0")
    restore(machines, "backup", "n1")
    machines.order("key", "n1")
    machines.kill("n1")
    machines.signal(signal.SIGCONT, "n0")
    assert_refused(old, "key")
    assert not lines(tmp_path / "ended")
    done = run_hopstep("cancel", job.id, cluster=old, check=False)
    first_line(tmp_path / "ended")
    expect("is not running" in done.stderr, False)
