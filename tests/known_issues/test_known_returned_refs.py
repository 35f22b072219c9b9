"""A task keeps its count of attempts when its ref is returned."""

import os

from open_bugs import crash_first_attempt, expect, known, result

import hopstep
from support import PATIENCE
from traces import lines, note, until


@hopstep.remote(node="n2", max_retries=1)
def charge(folder):
    note(folder / "attempts", hopstep.current().attempt)
    note(folder / "workers", os.getpid())
    until((folder / "go").exists)


@hopstep.remote(node="n1")
def start(folder):
    return charge.remote(folder)


@known("a later owner does not hear of retries, so it counts them anew")
def test_a_returned_refs_task_has_only_its_retries(make_cluster, tmp_path):
    cluster = make_cluster(node="n0")
    ref = result(start.remote(tmp_path))
    crash_first_attempt(tmp_path / "workers")
    cluster.kill("n1")
    until(lambda: hopstep.wait([ref], timeout=0)[0] or len(lines(tmp_path / "attempts")) > 2)
    note(tmp_path / "go")
    assert hopstep.wait([ref], timeout=PATIENCE)[0]
    expect(lines(tmp_path / "attempts"), ["1", "2"])
