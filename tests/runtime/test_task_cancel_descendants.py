"""A cancel ends all the work that its task has launched, and no other."""

import functools
import time

import pytest

import hopstep
from hopstep.exceptions import DeadlineExceededError, TaskCancelledError
from support import PATIENCE, eventually
from traces import lines, note, until

# No starved machine takes this long to start two tasks.
AMPLE = 6


@hopstep.remote
def export(folder, name="export"):
    try:
        note(folder / "began", name)
        until((folder / "go").exists, 600)
    except KeyboardInterrupt:
        note(folder / "interrupted", name)
        raise
    note(folder / "ended", name)
    return name


def await_line(path, word="export"):
    eventually(lambda: word in lines(path), PATIENCE, f"{word} in {path.name}")


def cancel(ref, error=TaskCancelledError):
    hopstep.cancel(ref)
    with pytest.raises(error):
        hopstep.get(ref, timeout=PATIENCE)


def test_a_task_whose_ref_was_returned_to_an_ended_parent_is_cancelled(make_cluster, tmp_path):
    @hopstep.remote
    def prepare():
        until((tmp_path / "orphaned").exists)
        return export.remote(tmp_path)

    @hopstep.remote
    def nightly():
        hopstep.get(hopstep.remote(lambda: prepare.remote() and None).remote())
        note(tmp_path / "orphaned")
        time.sleep(600)

    make_cluster(1, 4)
    ref = nightly.remote()
    await_line(tmp_path / "began")
    cancel(ref)
    await_line(tmp_path / "interrupted")


@pytest.mark.parametrize("fault", ["raises", "loses its node"])
def test_what_an_earlier_attempt_launched_is_cancelled(make_cluster, tmp_path, fault):
    @hopstep.remote(node="n1", retry_exceptions=True)
    def nightly():
        if hopstep.current().attempt == 1:
            leaf = export.options(node="n2")
            hopstep.get(hopstep.remote(node="n2")(lambda: leaf.remote(tmp_path) and None).remote())
            if fault == "raises":
                raise ConnectionError
        note(tmp_path / "waiting", hopstep.current().attempt)
        time.sleep(600)

    cluster = make_cluster(3, 2, node="n0")
    ref = nightly.remote()
    await_line(tmp_path / "began")
    if fault == "loses its node":
        await_line(tmp_path / "waiting", "1")
        cluster.kill("n1")
    await_line(tmp_path / "waiting", "2")
    cancel(ref)
    await_line(tmp_path / "interrupted")


@functools.cache
def table(folder):
    return export.options(node="n0").remote(folder)


@hopstep.remote(node="n1")
def lookup(folder, is_returned):
    return [table(folder)][:is_returned]


@hopstep.remote(node="n2")
def request(folder, is_returned):
    refs = hopstep.get(lookup.remote(folder, is_returned))
    hopstep.get([*refs, export.options(node="n0").remote(folder, "own")])


def cancel_a_request(folder, is_returned):
    ref = request.remote(folder, is_returned)
    await_line(folder / "began")
    await_line(folder / "began", "own")
    cancel(ref)
    await_line(folder / "interrupted", "own")


def test_another_jobs_task_is_spared_though_a_module_keeps_its_ref(make_cluster, tmp_path):
    make_cluster(3, 3)
    # With all in reach from the start, they have one state, and so the same processes.
    hopstep.put((lookup, request))
    others = hopstep.get(lookup.remote(tmp_path, True))
    ref = request.remote(tmp_path, True)
    eventually(lambda: len(lines(tmp_path / "began")) == 3, PATIENCE, "all three to begin")
    cancel(ref)
    eventually(lambda: len(lines(tmp_path / "interrupted")) == 2, PATIENCE, "the job's two to end")
    note(tmp_path / "go")
    assert hopstep.get(others, timeout=PATIENCE) == ["export"]
    assert sorted(lines(tmp_path / "interrupted")) == ["export", "own"]


def test_a_later_job_does_not_find_the_ref_that_a_cancelled_one_has_cached(make_cluster, tmp_path):
    make_cluster(3, 2)
    hopstep.put((lookup, request))
    cancel_a_request(tmp_path, False)
    await_line(tmp_path / "interrupted")
    note(tmp_path / "go")
    assert hopstep.get(hopstep.get(lookup.remote(tmp_path, True)), timeout=PATIENCE) == ["export"]


@pytest.mark.parametrize("is_returned", [False, True], ids=["its child", "a returned ref"])
def test_work_that_runs_on_after_its_deadline_is_cancelled(make_cluster, tmp_path, is_returned):
    @hopstep.remote(deadline=AMPLE)
    def parent():
        try:
            return export.remote(tmp_path) if is_returned else hopstep.get(export.remote(tmp_path))
        finally:
            note(tmp_path / "ended", "parent")

    make_cluster(2, 2)
    ref = hopstep.get(parent.remote()) if is_returned else parent.remote()
    await_line(tmp_path / "began")
    hopstep.wait([ref], timeout=PATIENCE)
    await_line(tmp_path / "ended", "parent")
    cancel(ref, DeadlineExceededError)
    await_line(tmp_path / "interrupted")
