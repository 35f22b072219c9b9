"""Open bugs in what tasks keep in a module before it has a value."""

import functools
import os
import signal

from open_bugs import expect, first_line, known, outcome, result

import hopstep
from hopstep.exceptions import ActorDiedError, DeadlineExceededError, TaskCancelledError
from support import PATIENCE, eventually, is_running
from traces import lines, note, until


@hopstep.remote(node="n0", num_cpus=0)
def load_rate(folder):
    until((folder / "go").exists)
    return 120


@functools.cache
def kept_rate(folder):
    return load_rate.remote(folder)


@hopstep.remote(node="n1", shares_process=True)
def price(folder):
    rate = kept_rate(folder)
    note(folder / "callers")
    return hopstep.get(rate)


@known("a shared process starts other tasks while the one that has made the ref still waits")
def test_a_cancel_spares_a_job_that_waits_in_the_same_process(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    jobs = []
    for count in 1, 2:
        jobs.append(hopstep.submit(price, tmp_path))
        assert until(lambda count=count: len(lines(tmp_path / "callers")) == count)
    assert jobs[0].cancel()
    note(tmp_path / "go")
    expect(outcome(lambda: jobs[1].result(PATIENCE), TaskCancelledError), 120)


@known("the same, unless the second job begins only after the deadline", always=False)
def test_a_deadline_spares_a_job_that_waits_in_the_same_process(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    jobs = []
    for count, options in enumerate([{"deadline": 8}, {}], 1):
        jobs.append(hopstep.submit(price.options(**options), tmp_path))
        assert until(lambda count=count: len(lines(tmp_path / "callers")) == count)
    assert outcome(lambda: jobs[0].result(PATIENCE), DeadlineExceededError) != 120
    note(tmp_path / "go")
    expect(outcome(lambda: jobs[1].result(PATIENCE), DeadlineExceededError), 120)


@hopstep.remote(node="n1")
def call(function, *args):
    answer = outcome(lambda: function(*args), ActorDiedError, RuntimeError)
    return os.getpid(), hopstep.current().job_id, answer


def later_answer(keeper, function, *args):
    """From that process, unless it ends. Others are killed, or the node could always take one."""

    def ask():
        pid, _, answer = result(call.remote(function, *args))
        if pid == keeper or not is_running(keeper):
            return [answer]
        os.kill(pid, signal.SIGKILL)

    return eventually(ask, PATIENCE, "the process to take a task or to end")[0]


@hopstep.remote(node="n0", num_cpus=0)
class Tariff:
    def __init__(self, rate):
        self.rate = rate

    def read(self):
        return self.rate


@hopstep.remote(node="n0", num_cpus=0)
def load_in_sight(folder):
    try:
        note(folder / "loading", os.getpid())
        until((folder / "go").exists)
        return 120
    finally:
        note(folder / "left")


@functools.cache
def kept_tariff(folder):
    return Tariff.remote(load_in_sight.remote(folder))


def read_tariff(folder, waits):
    tariff = kept_tariff(folder)
    return waits and hopstep.get(tariff.read.remote())


@known("a kept handle parks no process, though its constructor waits for a job's ref")
def test_a_jobs_end_spares_later_jobs_that_use_a_kept_actor(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    # With all in reach from the start, they have one state, and so the same processes.
    hopstep.put((call, read_tariff, load_in_sight, Tariff))
    keeper, job, _ = result(call.remote(read_tariff, tmp_path, False))
    loader = int(first_line(tmp_path / "loading"))
    assert hopstep.job(job).cancel()
    assert until(lambda: lines(tmp_path / "left") or not is_running(loader))
    note(tmp_path / "go")
    expect(later_answer(keeper, read_tariff, tmp_path, True), 120)


@functools.cache
def kept_future(folder):
    return load_rate.remote(folder).future()


def read_future(folder, waits):
    future = kept_future(folder)
    return waits and future.result()


@known("a future reads its ref for the task that made it, and that has ended")
def test_a_kept_future_gives_later_tasks_its_value(make_cluster, tmp_path):
    make_cluster(2, 1, node="n0")
    hopstep.put((call, read_future, load_rate))
    keeper, _, _ = result(call.remote(read_future, tmp_path, False))
    note(tmp_path / "go")
    expect(later_answer(keeper, read_future, tmp_path, True), 120)
