"""Open bugs of actors."""

import contextlib

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import RayActorError
from hopstep.util.queue import Empty, Queue
from support import PATIENCE, eventually
from support.sessions import launch, stop_in


@known("its owner is a node, and not the store")
def test_a_detached_actor_on_its_owners_node_is_restarted(make_cluster):
    @hopstep.remote(name="clerk", lifetime="detached", max_restarts=-1, node="n0")
    class Clerk:
        def greet(self):
            return "hello"

    cluster = make_cluster(1, connect=False)
    cluster.names += ["n1", "n2"]
    cluster.up()
    hopstep.init(cluster.file, node="n1")
    assert result(Clerk.remote().greet.remote()) == "hello"
    cluster.kill("n0")
    eventually(lambda: "n0" not in hopstep.nodes())
    expect(
        outcome(
            lambda: result(hopstep.get_actor("clerk").greet.remote()), ValueError, RayActorError
        ),
        "hello",
    )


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
