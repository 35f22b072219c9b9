"""`follow` goes into and out of a saved job, and lands in the task that reads the result."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from debuggees import await_file

import hopstep
from hopstep.debug import StillWaiting, TaskFinished
from support import PATIENCE, eventually, launch


@hopstep.remote
def producer():
    return 1


@hopstep.remote
def takes(x):
    return x + 1


@hopstep.remote
def unboxes(box):
    return hopstep.get(box[0]) + 1


@hopstep.remote
def ignores(box):
    return 2


@hopstep.remote
def boxes():
    return [producer.remote()]


@hopstep.remote
def awaits(job):
    return job.result() + 1


@hopstep.remote
def reads_its_job():
    return hopstep.submit(producer).result() + 1


@hopstep.remote
def passes_its_job_on():
    node = next(node for node in hopstep.nodes() if node != hopstep.current().node)
    return hopstep.get(awaits.options(node=node).remote(hopstep.submit(producer)))


@hopstep.remote
def reads_inside_its_job():
    return hopstep.get(hopstep.submit(boxes).result()[0]) + 1


@hopstep.remote
def passes_an_argument():
    return hopstep.submit(takes, producer.remote()).result()


@hopstep.remote
def passes_a_box():
    return hopstep.submit(unboxes, [producer.remote()]).result()


@hopstep.remote
def passes_a_box_in_vain():
    return hopstep.submit(ignores, [producer.remote()]).result()


@hopstep.remote
def waits(gate):
    await_file(gate)


@hopstep.remote
def forgets_its_job(gate):
    job = hopstep.submit(producer)
    await_file(gate)
    return job


@hopstep.remote
def asks_late(gate):
    job = hopstep.submit(producer)
    await_file(gate)
    return job.result() + 1


@pytest.mark.parametrize(
    "job, reader",
    [
        (reads_its_job, "reads_its_job"),
        (passes_its_job_on, "awaits"),
        (reads_inside_its_job, "reads_inside_its_job"),
        (passes_an_argument, "takes"),
        (passes_a_box, "unboxes"),
    ],
)
def test_follow_lands_in_the_reader(s, job, reader):
    s.break_at("producer")
    ref = launch(s, job)
    stop = s.wait(PATIENCE).follow(timeout=PATIENCE)
    assert stop.function == reader
    stop.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == 2


def test_a_submit_that_waits_for_a_paused_argument_holds_its_callers(s):
    s.break_at("producer")
    ref = launch(s, passes_an_argument)
    stop = s.wait(PATIENCE)
    answer = ThreadPoolExecutor().submit(hopstep.get, ref, timeout=2)
    time.sleep(3)
    stop.resume()
    assert answer.result() == 2


def test_follow_lands_in_a_job_that_a_client_submits(s):
    s.break_at("producer")
    pool = ThreadPoolExecutor()
    job = pool.submit(hopstep.submit, takes, launch(s, producer))
    stop = s.wait(PATIENCE).follow(timeout=PATIENCE)
    assert stop.function == "takes"
    stop.resume()
    assert job.result().result(PATIENCE) == 2


def test_follow_waits_for_a_reader_that_asks_after_the_job_has_ended(s, gate):
    s.break_at("producer")
    ref = launch(s, asks_late, gate)
    with pytest.raises(StillWaiting, match="ask for the result of saved job"):
        s.wait(PATIENCE).follow(timeout=2)
    gate.touch()
    stop = s.wait(PATIENCE)
    assert stop.function == "asks_late"
    stop.resume()
    assert hopstep.get(ref, timeout=PATIENCE) == 2


def test_follow_ends_with_the_last_task_that_could_ask_for_a_jobs_result(s, gate):
    s.break_at("producer")
    ref = launch(s, forgets_its_job, gate)
    with pytest.raises(StillWaiting, match="ask for the result of saved job"):
        s.wait(PATIENCE).follow(timeout=2)
    gate.touch()
    with pytest.raises(TaskFinished, match="no marked task is left"):
        s.wait(PATIENCE)
    assert hopstep.get(ref).result(PATIENCE) == 1


def test_follow_ends_out_of_a_job_that_a_client_does_not_wait_for(s):
    s.break_at("producer")
    with s.marking():
        job = hopstep.submit(producer)
    with pytest.raises(TaskFinished, match="no marked task is left"):
        s.wait(PATIENCE).follow(timeout=PATIENCE)
    assert job.result(PATIENCE) == 1


def test_a_job_that_never_reads_its_argument_ends_the_step(s):
    s.break_at("producer")
    ref = launch(s, passes_a_box_in_vain)
    with pytest.raises(TaskFinished, match="dropped unread"):
        s.wait(PATIENCE).follow(timeout=PATIENCE)
    assert hopstep.get(ref, timeout=PATIENCE) == 2


@pytest.mark.parametrize("ending", ["read", "cancel", "detach"])
def test_a_client_gets_a_followed_jobs_result(s, gate, ending):
    s.break_at("producer")
    # While this lives, it might ask for the result.
    _other = launch(s, waits, gate)
    with s.marking():
        job = hopstep.submit(producer)
    with pytest.raises(StillWaiting):
        s.wait(PATIENCE).follow(timeout=1)
    if ending != "read":
        s.cancel_step() if ending == "cancel" else s.close()
    assert job.result(PATIENCE) == 1
    if ending == "read":
        with pytest.raises(TaskFinished, match="client"):
            s.wait(PATIENCE)


@hopstep.remote(node="n1")
def polls_and_asks_late(gate, polled):
    job = hopstep.submit(producer)
    with pytest.raises(TimeoutError):
        job.result(timeout=0)
    polled.touch()
    await_file(gate)
    return job.result() + 1


@pytest.mark.parametrize("first", ["task", "client"])
def test_a_reader_that_goes_to_the_store_comes_before_one_that_polled(s, gate, tmp_path, first):
    s.break_at("producer")
    ref = launch(s, polls_and_asks_late, gate, tmp_path / "polled")
    stop = s.wait(PATIENCE)
    job = hopstep.job(stop.job_id)
    eventually((tmp_path / "polled").exists)
    with pytest.raises(StillWaiting):
        stop.follow(timeout=2)
    if first == "task":
        other = awaits.options(node="n2").remote(job)
        stop = s.wait(PATIENCE)
        assert stop.function == "awaits"
        stop.resume()
        assert hopstep.get(other, timeout=PATIENCE) == 2
    else:
        assert job.result(PATIENCE) == 1
        with pytest.raises(TaskFinished, match="client"):
            s.wait(PATIENCE)
    gate.touch()
    assert hopstep.get(ref, timeout=PATIENCE) == 2
