"""Open bugs: an attach or a catch knows less than a session that marked the job."""

import time

import pytest
from open_bugs import expect, first_line, known, new_session, outcome, result

import hopstep
from support import PATIENCE
from traces import note, until

pytestmark = pytest.mark.debugger


@known("a value that unmarked work has sent after its ref counts as read")
def test_a_returned_ref_that_nobody_has_read_can_be_followed_after_an_attach(cluster, tmp_path):
    from hopstep.debug import TaskFinished

    @hopstep.remote(node="n1")
    def broker():
        return hopstep.put(1)

    @hopstep.remote(node="n0")
    def reader():
        ref = hopstep.get(broker.remote())
        hopstep.wait([ref])
        note(tmp_path / "ids", hopstep.current().task_id)
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return hopstep.get(ref)

    ref = reader.remote()
    with new_session() as s:
        stop = s.pause(first_line(tmp_path / "ids"), timeout=PATIENCE)
        (tmp_path / "go").touch()
        said = outcome(lambda: stop.follow("ref", timeout=PATIENCE).reason, TaskFinished)
    assert result(ref) == 1
    expect(said, "follow")


@known("a retry in another branch, by way of the same functions, looks like this task's")
def test_a_task_whose_parent_has_ended_stops_beside_another_branchs_retry(cluster, tmp_path):
    from hopstep.debug import TaskFinished

    @hopstep.remote(num_cpus=0)
    def lingers(name):
        note(tmp_path / name, hopstep.current().task_id)
        until((tmp_path / "go").exists, PATIENCE)

    @hopstep.remote(retry_exceptions=True)
    def fires(name):
        assert name == "first" or hopstep.current().attempt > 1
        lingers.remote(name)

    @hopstep.remote
    def top():
        hopstep.get([fires.remote("first"), fires.remote("retried")])
        until((tmp_path / "go").exists, PATIENCE)

    ref = top.remote()
    first_line(tmp_path / "retried")
    task = first_line(tmp_path / "first")
    with new_session() as s:
        said = outcome(lambda: s.pause(task, timeout=PATIENCE).task_id, TaskFinished)
    (tmp_path / "go").touch()
    result(ref)
    expect(said, task)
