"""A saved job does not start again because the node that accepted it is lost."""

import time

import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError, TaskCancelledError
from support import PATIENCE, eventually
from traces import lines, note, until

# Nothing shows that the next owner has the job. That takes a few round trips after the eviction.
TAKE_OVER = 6


@hopstep.remote(node="n2")
def part(folder, number):
    note(folder / "parts", number)
    return number


@hopstep.remote(node="n1", max_retries=0)
def root(folder, box):
    attempt = hopstep.current().attempt
    try:
        total = sum(hopstep.get([part.remote(folder, number) for number in range(10)]))
        # Long enough for its executor to keep a copy of its result.
        time.sleep(0.3)
        note(folder / "began", attempt)
        # A second attempt starts only if the offer of the first is slow, and is then ended.
        until(lambda: attempt == 1 and (folder / "go").exists(), 600)
        return attempt, total + sum(hopstep.get(box))
    finally:
        note(folder / "ended", attempt)


def begin(make_cluster, folder, box=tuple):
    cluster = make_cluster(5, 2, node="n4")
    job = hopstep.submit(root, folder, list(box()))
    eventually(lambda: lines(folder / "began"), PATIENCE)
    return cluster, job


def lose(cluster, name):
    cluster.kill(name)
    cluster.wait_for_state(name, "lost", PATIENCE)


def test_a_running_job_goes_on_under_its_next_owner(make_cluster, tmp_path):
    cluster, job = begin(make_cluster, tmp_path)
    lose(cluster, "n4")
    with pytest.raises(TimeoutError):
        job.result(TAKE_OVER)
    assert "1" not in lines(tmp_path / "ended")
    note(tmp_path / "go")
    assert job.result(PATIENCE) == (1, 45)


def test_a_result_that_was_sent_to_a_dead_owner_is_not_lost(make_cluster, tmp_path):
    cluster, job = begin(make_cluster, tmp_path)
    cluster.freeze("n4")
    note(tmp_path / "go")
    eventually(lambda: lines(tmp_path / "ended"), PATIENCE)
    lose(cluster, "n4")
    assert job.result(PATIENCE) == (1, 45)


def test_refs_in_its_arguments_come_from_the_next_owner(make_cluster, tmp_path):
    cluster, job = begin(make_cluster, tmp_path, lambda: [hopstep.put(100)])
    lose(cluster, "n4")
    with pytest.raises(TimeoutError):
        job.result(TAKE_OVER)
    note(tmp_path / "go")
    assert job.result(PATIENCE) == (1, 145)


@hopstep.remote(max_retries=0)
def read_below(folder, box, way):
    if way:
        return hopstep.get(read_below.options(node=way[0]).remote(folder, box, way[1:]))
    note(folder / "began")
    until((folder / "go").exists, 600)
    return hopstep.get(box[0])


@pytest.mark.parametrize("way", [[], ["n2"], ["n2", "n3"]], ids=["top", "child", "grandchild"])
def test_a_stored_argument_is_read_with_no_retry_left_after_the_owner_is_lost(
    make_cluster, tmp_path, way
):
    cluster = make_cluster(5, 2, node="n4")
    box = hopstep.put([hopstep.put(100)])
    job = hopstep.submit(read_below.options(node="n1"), tmp_path, box, way)
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    lose(cluster, "n4")
    with pytest.raises(TimeoutError):
        job.result(TAKE_OVER)
    note(tmp_path / "go")
    assert job.result(PATIENCE) == 100


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_deadline_that_passes_while_the_owner_is_silent_is_the_result(
    make_cluster, tmp_path, has_ended
):
    @hopstep.remote(node="n1", deadline=TAKE_OVER)
    def quote():
        if hopstep.current().attempt == 1:
            note(tmp_path / "began")
            hopstep.wait([hopstep.remote(node="n1")(lambda: time.sleep(600)).remote()])
            note(tmp_path / "late")
            until(lambda: has_ended, 600)
        else:
            until((tmp_path / "go").exists, 600)

    cluster = make_cluster(3, 2, node="n2")
    job = hopstep.submit(quote)
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    # With no majority, the owner is not evicted before the deadline.
    cluster.freeze("n0", "n2")
    eventually(lambda: lines(tmp_path / "late"), PATIENCE)
    cluster.thaw("n0")
    cluster.wait_for_state("n2", "lost", PATIENCE)
    time.sleep(TAKE_OVER / 2)
    note(tmp_path / "go")
    with pytest.raises(DeadlineExceededError):
        job.result(PATIENCE)


def test_a_job_that_has_changed_owner_can_be_cancelled(make_cluster, tmp_path):
    cluster, job = begin(make_cluster, tmp_path)
    lose(cluster, "n4")
    job.cancel()
    with pytest.raises(TaskCancelledError):
        job.result(PATIENCE)
    eventually(lambda: "1" in lines(tmp_path / "ended"), PATIENCE)


@pytest.mark.debugger
def test_a_job_that_has_changed_owner_can_be_attached_to(make_cluster, tmp_path):
    from hopstep.debug import Session

    cluster, job = begin(make_cluster, tmp_path)
    lose(cluster, "n4")
    with pytest.raises(TimeoutError):
        job.result(TAKE_OVER)
    with Session() as session:
        session.attach(job.id)
        stop = session.pause(job.id, timeout=PATIENCE)
        note(tmp_path / "go")
        stop.resume()
        assert job.result(PATIENCE) == (stop.attempt, 45)
