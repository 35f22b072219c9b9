"""Timeouts stand still in waits that lead to a pause through a queue, a resource or a retry."""

import time

import pytest
from debugging import result

import hopstep
from hopstep.debug import Session
from hopstep.util.queue import Queue
from support import PATIENCE, eventually, launch, run_hopstep, stop_in

TIMEOUT = 2


def outlast_the_timeout(sign):
    eventually(sign.exists, PATIENCE)
    time.sleep(TIMEOUT + 0.5)


@hopstep.remote
def price():
    return 42


@hopstep.remote
def produce(queue, value):
    queue.put(value)


@hopstep.remote
def pipeline(sign):
    queue = Queue()
    queue.size()
    produce.remote(queue, price.remote())
    sign.touch()
    return queue.get(timeout=TIMEOUT)


def test_a_queues_producer_waits_for_a_paused_argument(s, log):
    ref, stop = stop_in(s, "price", pipeline, log)
    outlast_the_timeout(log)
    stop.resume()
    assert result(ref) == 42


@hopstep.remote(max_retries=0)
def quote(paused, mended):
    ref = price.remote()
    if not mended.exists():
        eventually(paused.exists, PATIENCE)
        raise ConnectionError
    return hopstep.get(ref)


@hopstep.remote(timeout=TIMEOUT, max_retries=0)
def retry(paused, mended):
    mended.touch()
    return hopstep.submit(quote, paused, mended, key=str(mended), if_failed="retry").result()


def test_a_jobs_retry_waits_for_the_old_jobs_paused_task(s, log, gate):
    s.catch("price")
    job = hopstep.submit(quote, gate, log, key=str(log))
    stop = s.wait(PATIENCE)
    gate.touch()
    with pytest.raises(ConnectionError):
        job.result(PATIENCE)
    ref = retry.remote(gate, log)
    outlast_the_timeout(log)
    stop.resume()
    assert result(ref) == 42


@hopstep.remote(resources={"crane": 1})
class Crane:
    def lift(self):
        return 1


def report():
    pass


@hopstep.remote(resources={"crane": 1})
def lift():
    report()
    return 1


@hopstep.remote
def lift_by_actor():
    crane = Crane.remote()
    lifted = hopstep.get(crane.lift.remote())
    report()
    return lifted


@hopstep.remote
def lift_in_time(sign):
    ref = lift.remote()
    sign.touch()
    return hopstep.get(ref, timeout=TIMEOUT)


@pytest.fixture
def with_cranes(make_cluster):
    cluster = make_cluster(1, connect=False)

    def add(count):
        options = "--dir", cluster.dir, "--resources", '{"crane": 1}'
        run_hopstep("up", "--nodes", 1 + count, *options)
        hopstep.init(cluster.file)

    yield add
    hopstep.shutdown()
    run_hopstep("down", "--dir", cluster.dir)


def test_a_paused_task_holds_a_resource_through_its_actor(with_cranes, log):
    with_cranes(1)
    with Session() as s:
        first, stop = stop_in(s, "report", lift_by_actor)
        second = launch(s, lift_in_time, log)
        outlast_the_timeout(log)
        stop.resume()
        assert result([first, second]) == [1, 1]


@hopstep.remote
def find_crane(sign):
    ref = hopstep.remote(lambda: hopstep.current().node).options(resources={"crane": 1}).remote()
    sign.touch()
    return hopstep.get(ref, timeout=TIMEOUT)


def test_a_waiter_stays_by_a_paused_holder_until_another_node_is_free(with_cranes, log):
    with_cranes(2)
    busy = Crane.options(node="n1").remote()
    result(busy.lift.remote())
    with Session() as s:
        _, stop = stop_in(s, "report", lift)
        waiter = launch(s, find_crane, log)
        outlast_the_timeout(log)
        time.sleep(2 * TIMEOUT)
        hopstep.kill(busy)
        assert (result(waiter), stop.node) == ("n1", "n2")


def poll(sign):
    ref = price.remote()
    while not hopstep.wait([ref], timeout=0)[0]:
        if sign.with_name("paused").exists():
            sign.touch()
        time.sleep(0.02)
    return hopstep.get(ref)


@hopstep.remote
class Poller:
    def poll(self, sign):
        return poll(sign)


@hopstep.remote
def behind_a_poll(way, sign):
    if way == "method":
        ref = Poller.remote().poll.remote(sign)
        eventually(sign.exists, PATIENCE)
        return hopstep.get(ref, timeout=TIMEOUT)
    if way == "queue":
        queue = Queue()
        queue.size()
        hopstep.remote(lambda: queue.put(poll(sign))).remote()
        eventually(sign.exists, PATIENCE)
        return queue.get(timeout=TIMEOUT)
    hopstep.remote(poll).options(resources={"crane": 1}).remote(sign)
    eventually(sign.exists, PATIENCE)
    return hopstep.get(lift.options(deadline=TIMEOUT).remote()) * 42


@pytest.mark.parametrize("way", ["method", "queue", "resource"])
def test_a_loop_that_polls_a_paused_task_holds_what_waits_for_it(with_cranes, log, way):
    with_cranes(1)
    with Session() as s:
        ref, stop = stop_in(s, "price", behind_a_poll, way, log)
        log.with_name("paused").touch()
        outlast_the_timeout(log)
        stop.resume()
        assert result(ref) == 42


@hopstep.remote
def submits(gate):
    job = hopstep.submit(price)
    while not gate.exists():
        time.sleep(0.02)
    return job.result()


@hopstep.remote(timeout=3 * TIMEOUT, max_retries=0)
def above_a_submitter(gate):
    return hopstep.get(submits.remote(gate))


def test_a_paused_saved_job_holds_the_tasks_above_it_before_any_waits(s, gate):
    ref, stop = stop_in(s, "price", above_a_submitter, gate)
    time.sleep(3 * TIMEOUT + 0.5)
    assert not hopstep.wait([ref], timeout=0)[0]
    gate.touch()
    stop.resume()
    assert result(ref) == 42
