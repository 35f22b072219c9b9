"""An open bug in a pending ref that tasks with `shares_process` keep in a module."""

import functools

from open_bugs import expect, known, outcome

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import PATIENCE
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
