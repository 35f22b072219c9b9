"""Open bugs of actors."""

import contextlib

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.util.queue import Empty, Queue
from support import PATIENCE, eventually
from support.sessions import launch, stop_in


@known("its will is in three nodes' memory, and not in the store")
def test_a_detached_actor_is_restarted_after_every_node_has_stopped(make_cluster):
    @hopstep.remote(name="clerk", namespace="shop", lifetime="detached", max_restarts=-1)
    class Clerk:
        def greet(self):
            return "hello"

    cluster = make_cluster()
    assert result(Clerk.remote().greet.remote()) == "hello"
    hopstep.shutdown()
    for name in cluster.names:
        cluster.kill(name)
    cluster.up()
    hopstep.init(cluster.file, namespace="shop")
    expect(outcome(lambda: result(hopstep.get_actor("clerk").greet.remote()), ValueError), "hello")


@hopstep.remote
def send_parcel(queue):
    queue.put("parcel")


@pytest.mark.debugger
@known("no hold passes from a later call of an actor to an earlier one")
def test_a_queues_timeout_waits_for_a_paused_producer(cluster):
    with new_session() as session:
        with session.marking():
            queue = Queue()
        _, stop = stop_in(session, "send_parcel", send_parcel, queue)
        taken = launch(session, hopstep.remote(lambda queue: queue.get(timeout=1)), queue)
        with contextlib.suppress(AssertionError):
            eventually(lambda: hopstep.wait([taken], timeout=0)[0], PATIENCE)
        stop.resume()
        expect(outcome(lambda: result(taken), Empty), "parcel")
