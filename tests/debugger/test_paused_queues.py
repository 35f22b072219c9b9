"""A private queue's timeouts stand still while a task that has the queue is paused."""

import pytest

import hopstep
from hopstep.debug import Session
from hopstep.util.queue import Empty, Queue
from support import PATIENCE
from support.sessions import launch, stop_in


@hopstep.remote
def wrap():
    return "parcel"


@hopstep.remote
def send(queue, how):
    if how != "nothing":
        queue.put("parcel" if how == "itself" else hopstep.get(wrap.remote()))


@hopstep.remote
def take(queue):
    return queue.get(timeout=2)


def outlast_timeouts(session):
    """Another queue's run out as usual."""
    with session.marking():
        other = Queue()
    for _ in range(2):
        with pytest.raises(Empty):
            hopstep.get(launch(session, take, other))


@pytest.mark.parametrize(("place", "how"), [("send", "itself"), ("wrap", "by a child")])
def test_a_get_waits_for_a_paused_producer(cluster, place, how):
    with Session() as session:
        with session.marking():
            queue = Queue()
        _, stop = stop_in(session, place, send, queue, how)
        taken = launch(session, take, queue)
        outlast_timeouts(session)
        stop.resume()
        assert hopstep.get(taken, timeout=PATIENCE) == "parcel"


@pytest.mark.parametrize("end", ["resume", "detach"])
def test_they_run_out_once_the_pause_is_over(cluster, end):
    with Session() as session:
        with session.marking():
            queue = Queue()
        _, stop = stop_in(session, "send", send, queue, "nothing")
        takers = [launch(session, take, queue) for _ in range(3)]
        outlast_timeouts(session)
        assert hopstep.wait(takers, timeout=0)[0] == []
        if end == "resume":
            stop.resume()
            hopstep.wait(takers, num_returns=3)
    for taker in takers:
        with pytest.raises(Empty):
            hopstep.get(taker)


def test_one_that_production_calls_is_held_no_longer(cluster):
    with Session() as session:
        with session.marking():
            queue = Queue()
        _, stop = stop_in(session, "send", send, queue, "itself")
        with pytest.raises(Empty):
            hopstep.get(take.remote(queue))
        assert stop.eval("how") == "'itself'"
