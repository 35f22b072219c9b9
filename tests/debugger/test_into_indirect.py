"""`into` where the line does not simply call `.remote()`: saved jobs, and other threads."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from debuggees import await_file, double, triple
from debugging import assert_no_stop, at, line, result

import hopstep
from hopstep.debug import AmbiguousTarget, TaskFinished
from support import stop_in


@hopstep.remote
def submits(key=None):
    job = hopstep.submit(double, 21, key=key)  # @submits
    return job.id, job.result()


@hopstep.remote
def launches_then_submits():
    ref, job = triple.remote(1), hopstep.submit(double, 2)  # @launches_then_submits
    return hopstep.get(ref), job.result()


@hopstep.remote
def maps():
    with ThreadPoolExecutor(1) as pool:
        refs = list(pool.map(double.remote, range(3)))  # @maps
    return hopstep.get(refs)


def launch_and_wait(xs):
    return hopstep.get([double.remote(x) for x in xs])


@hopstep.remote
def waits_on_a_thread(xs):
    with ThreadPoolExecutor() as pool:
        values = pool.submit(launch_and_wait, xs).result()  # @waits_on_a_thread
    return values


@hopstep.remote
def has_a_bystander(gate):
    thread = threading.Thread(target=lambda: await_file(gate) or launch_and_wait([1]))
    thread.start()
    ref = gate.touch() or thread.join() or triple.remote(5)  # @has_a_bystander
    return hopstep.get(ref)


def test_into_lands_in_a_saved_job(s):
    ref, stop = stop_in(s, at("submits", __file__), submits)
    child = stop.into()
    assert (child.function, child.line, child.eval("x")) == ("double", line("double"), "21")
    child.resume()
    assert result(ref) == (child.job_id, 42)


@pytest.mark.parametrize(("index", "function"), [(0, "triple"), (1, "double")])
def test_a_saved_job_is_a_candidate_beside_launches(s, index, function):
    ref, stop = stop_in(s, at("launches_then_submits", __file__), launches_then_submits)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into()
    assert [each.function for each in raised.value.candidates] == ["triple", "double"]
    child = stop.into(index)
    assert (child.function, child.line) == (function, line(function))
    child.resume()
    assert result(ref) == (3, 4)
    assert_no_stop(s)


def test_into_a_job_whose_key_is_taken_says_so(s):
    key = str(uuid.uuid4())
    job = hopstep.submit(triple, 1, key=key)
    job.result()
    ref, stop = stop_in(s, at("submits", __file__), submits, key)
    with pytest.raises(TaskFinished, match=f"{job.id} had been submitted already"):
        stop.into()
    assert result(ref) == (job.id, 3)


def test_launches_on_threads_that_the_line_gives_work_are_candidates(s):
    ref, stop = stop_in(s, at("maps", __file__), maps)
    with pytest.raises(AmbiguousTarget) as raised:
        stop.into()
    assert [each.args for each in raised.value.candidates] == ["0", "1", "2"]
    child = stop.into(1)
    assert child.eval("x") == "1"
    child.resume()
    assert result(ref) == [0, 2, 4]


def test_such_a_threads_wait_ends_the_round(s):
    ref, stop = stop_in(s, at("waits_on_a_thread", __file__), waits_on_a_thread, [4, 5])
    with pytest.raises(AmbiguousTarget):
        stop.into("double")
    assert stop.line == line("waits_on_a_thread", __file__)
    child = stop.into(1)
    assert child.eval("x") == "5"
    child.resume()
    assert result(ref) == [8, 10]


def test_launches_on_an_earlier_thread_are_not_candidates(s, gate):
    ref, stop = stop_in(s, at("has_a_bystander", __file__), has_a_bystander, gate)
    child = stop.into()
    assert child.function == "triple"
    child.resume()
    assert result(ref) == 15
