"""A task's deadline and retries go with it, to each node and owner."""

import os
import time

import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError, WorkerCrashedError
from known_issues.open_bugs import crash_first_attempt, first_line, result
from support import PATIENCE
from traces import lines, note, until

# Time for a task to start on a busy machine.
DEADLINE = 8


# n0 is the leader too, and an election is not counted.
@pytest.mark.parametrize(("owner", "lost", "returns"), [("n2", 5, 10), ("n0", 7, 14)])
def test_a_saved_jobs_deadline_outlasts_its_owner(make_cluster, tmp_path, owner, lost, returns):
    @hopstep.remote(node=owner, deadline=DEADLINE)
    def quote(late):
        note(tmp_path / "began")
        until(lambda: time.time() > late, 600)
        return "a late value"

    cluster = make_cluster(3, 1, node=owner)
    began = time.time()
    # A count that began again would end after the value.
    job = hopstep.submit(quote, began + returns)
    first_line(tmp_path / "began")
    until(lambda: time.time() > began + lost)
    cluster.kill(owner)
    with pytest.raises(DeadlineExceededError):
        job.result(PATIENCE)


def test_a_job_that_ends_in_time_keeps_its_value_under_an_owner_that_comes_late(
    make_cluster, tmp_path
):
    @hopstep.remote(node="n1", deadline=DEADLINE)
    def quote(end):
        note(tmp_path / "began")
        until(lambda: (tmp_path / "go").exists() and time.time() > end)
        return 120

    cluster = make_cluster(3, 1, node="n2")
    end = time.time() + DEADLINE - 2
    job = hopstep.submit(quote, end)
    first_line(tmp_path / "began")
    until(lambda: time.time() > end)
    # Its eviction takes 3 s.
    cluster.freeze("n2")
    note(tmp_path / "go")
    assert job.result(PATIENCE) == 120


@hopstep.remote(node="n1")
def ship(path):
    note(path)


def test_a_late_task_does_not_start_after_its_nodes_stall(make_cluster, tmp_path):
    cluster = make_cluster(workers=1, node="n1")
    result(ship.remote(tmp_path / "others"))
    cluster.freeze("n1")
    # The client has left its silent gateway by then.
    late = ship.options(deadline=1).remote(tmp_path / "shipped")
    with pytest.raises(DeadlineExceededError):
        result(late)
    cluster.thaw("n1")
    for _ in range(2):
        result(ship.remote(tmp_path / "others"))
    assert lines(tmp_path / "shipped") == []


@hopstep.remote(node="n2")
def charge(folder):
    note(folder / "attempts", hopstep.current().attempt)
    note(folder / "workers", os.getpid())
    until((folder / "go").exists)


@hopstep.remote(node="n1")
def start(folder, max_retries):
    ref = charge.options(max_retries=max_retries).remote(folder)
    until((folder / "return").exists)
    return ref


@pytest.mark.parametrize("max_retries", [1, 2])
@pytest.mark.parametrize("crash", ["before the return", "after it"])
def test_a_returned_refs_task_has_only_its_retries(make_cluster, tmp_path, crash, max_retries):
    cluster = make_cluster(node="n0")
    started = start.remote(tmp_path, max_retries)
    if crash == "before the return":
        crash_first_attempt(tmp_path / "workers")
    note(tmp_path / "return")
    ref = result(started)
    if crash == "after it":
        crash_first_attempt(tmp_path / "workers")
    cluster.kill("n1")
    if max_retries == 1:
        with pytest.raises(WorkerCrashedError):
            result(ref)
    else:
        assert until(lambda: len(lines(tmp_path / "attempts")) > 2)
        note(tmp_path / "go")
        result(ref)
    assert lines(tmp_path / "attempts") == ["1", "2", "3"][: max_retries + 1]


def test_a_saved_jobs_attempts_and_retries_outlast_its_owner(make_cluster, tmp_path):
    @hopstep.remote(node="n2", max_retries=1)
    def charge():
        attempt = hopstep.current().attempt
        note(tmp_path / "attempts", attempt)
        if len(lines(tmp_path / "attempts")) == 2:
            until((tmp_path / "go").exists)
        os._exit(1)

    cluster = make_cluster(3, 1, node="n2")
    job = hopstep.submit(charge)
    assert until(lambda: len(lines(tmp_path / "attempts")) == 2)
    cluster.kill("n2")
    with pytest.raises(WorkerCrashedError):
        job.result(PATIENCE)
    # The loss of an owner costs no retry.
    assert lines(tmp_path / "attempts") == ["1", "2", "3"]
