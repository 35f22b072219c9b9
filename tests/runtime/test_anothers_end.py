"""A task gets only values from another task of its process: never that one's cancel or deadline."""

import concurrent.futures
import functools
import os
import signal

import pytest

import hopstep
from hopstep.exceptions import ActorDiedError, DeadlineExceededError, TaskCancelledError
from known_issues.open_bugs import first_line, outcome, result
from support import PATIENCE, eventually, is_running
from traces import lines, note, until


@pytest.fixture(autouse=True)
def one_slot(make_cluster):
    make_cluster(2, 1, node="n0")
    # With all in reach from the start, they have one state, and so the same processes.
    hopstep.put((price, call, kept, load, Tariff, WAYS))


@hopstep.remote(node="n0", num_cpus=0)
def load(folder):
    try:
        note(folder / "loading", os.getpid())
        until((folder / "go").exists)
        return 120
    finally:
        note(folder / "left")


@hopstep.remote(node="n0", num_cpus=0)
class Tariff:
    def __init__(self, rate):
        self.rate = rate

    def read(self):
        return self.rate


def read_completed(future):
    return next(concurrent.futures.as_completed([future])).result()


# What a module keeps of a ref, and how a task gets the value from that.
WAYS = {
    "ref": (lambda ref: ref, lambda ref: hopstep.get(ref)),
    "argument": (lambda ref: ref, lambda ref: hopstep.get(hopstep.remote(abs).remote(ref))),
    "future": (lambda ref: ref.future(), lambda future: future.result()),
    "completed": (lambda ref: ref.future(), read_completed),
    "actor": (lambda ref: Tariff.remote(ref), lambda tariff: hopstep.get(tariff.read.remote())),
}


@functools.cache
def kept(folder, way):
    return WAYS[way][0](load.remote(folder))


def read(folder, way):
    return WAYS[way][1](kept(folder, way))


@hopstep.remote(node="n1", shares_process=True)
def price(folder, way, waits=True):
    thing = kept(folder, way)
    note(folder / "callers", os.getpid())
    return read(folder, way) if waits else [thing]


def beside_a_waiting_task(folder, way, waits=True, **options):
    """Two jobs, of which the second has taken what the first has put in the module."""
    first = hopstep.submit(price.options(**options), folder, way)
    first_line(folder / "loading")
    second = hopstep.submit(price, folder, way, waits)
    assert until(lambda: len(lines(folder / "callers")) > 1)
    assert len({*lines(folder / "callers")[:2]}) == 1
    return first, second


@pytest.mark.parametrize("way", ["ref", "argument", "future", "actor"])
def test_a_cancel_spares_a_job_that_waits_in_the_same_process(tmp_path, way):
    first, second = beside_a_waiting_task(tmp_path, way)
    assert first.cancel()
    note(tmp_path / "go")
    assert second.result(PATIENCE) == 120


def test_a_deadline_spares_a_job_that_waits_in_the_same_process(tmp_path):
    first, second = beside_a_waiting_task(tmp_path, "ref", deadline=8)
    with pytest.raises(DeadlineExceededError):
        first.result(PATIENCE)
    note(tmp_path / "go")
    assert second.result(PATIENCE) == 120


def test_a_cancel_spares_the_ref_that_a_neighbour_has_returned(tmp_path):
    first = price.remote(tmp_path, "ref")
    first_line(tmp_path / "loading")
    (rate,) = result(price.remote(tmp_path, "ref", False))
    hopstep.cancel(first)
    with pytest.raises(TaskCancelledError):
        result(first)
    note(tmp_path / "go")
    assert result(rate) == 120


@pytest.mark.parametrize("way", WAYS)
def test_neighbours_that_nothing_ends_run_once(tmp_path, way):
    jobs = beside_a_waiting_task(tmp_path, way)
    note(tmp_path / "go")
    assert [job.result(PATIENCE) for job in jobs] == [120, 120]
    assert len(lines(tmp_path / "callers")) == 2


@hopstep.remote(node="n1")
def call(function, *args):
    answer = outcome(lambda: function(*args), ActorDiedError, RuntimeError, TaskCancelledError)
    return os.getpid(), hopstep.current().job_id, answer


def keep(folder, way):
    kept(folder, way)


def later_answer(keeper, *args):
    """From that process, unless it ends. Others are killed, or the node could always take one."""

    def ask():
        pid, _, answer = result(call.remote(*args))
        if pid == keeper or not is_running(keeper):
            return [answer]
        os.kill(pid, signal.SIGKILL)

    return eventually(ask, PATIENCE, "the process to take a task or to end")[0]


@pytest.mark.parametrize("way", ["actor", "future"])
def test_a_jobs_end_spares_later_jobs_that_use_what_it_has_kept(tmp_path, way):
    keeper, job, _ = result(call.remote(keep, tmp_path, way))
    loader = int(first_line(tmp_path / "loading"))
    assert hopstep.job(job).cancel()
    assert until(lambda: lines(tmp_path / "left") or not is_running(loader))
    note(tmp_path / "go")
    assert later_answer(keeper, read, tmp_path, way) == 120


@pytest.mark.parametrize("way", ["actor", "future", "completed"])
def test_what_a_task_has_kept_gives_later_tasks_its_value(tmp_path, way):
    keeper, _, _ = result(call.remote(keep, tmp_path, way))
    note(tmp_path / "go")
    assert later_answer(keeper, read, tmp_path, way) == 120
    assert is_running(keeper)


@functools.cache
def memo(folder):
    return {}


def test_a_process_ends_if_an_actor_that_it_was_given_and_has_kept_is_never_made(tmp_path):
    def use(tariff):
        memo(tmp_path)["tariff"] = tariff

    @hopstep.remote(node="n0")
    def order():
        keeper, _, _ = hopstep.get(call.remote(use, Tariff.remote(load.remote(tmp_path))))
        note(tmp_path / "keeper", keeper)
        until((tmp_path / "go").exists)

    job = order.remote()
    keeper = int(first_line(tmp_path / "keeper"))
    hopstep.cancel(job)
    eventually(lambda: not is_running(keeper), PATIENCE, "the process to end")


def test_a_future_that_is_dropped_leaves_its_process_free(tmp_path):
    keeper, _, _ = result(call.remote(lambda: load.remote(tmp_path).future() and None))
    assert later_answer(keeper, os.getpid) == keeper
    note(tmp_path / "go")
