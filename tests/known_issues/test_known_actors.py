"""Open bugs of actors."""

import asyncio
import contextlib

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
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
class Door:
    def __init__(self):
        self.has_rung = asyncio.Event()

    def ring(self):
        self.has_rung.set()

    async def answer(self):
        return await asyncio.wait_for(self.has_rung.wait(), 1)


@hopstep.remote
def ring_bell(door):
    hopstep.get(door.ring.remote())


@pytest.mark.debugger
@known("no hold passes from a later call of an actor to an earlier one")
def test_a_methods_timeout_waits_for_a_paused_caller(cluster):
    with new_session() as session:
        with session.marking():
            door = Door.remote()
        _, stop = stop_in(session, "ring_bell", ring_bell, door)
        answered = launch(session, door.answer)
        with contextlib.suppress(AssertionError):
            eventually(lambda: hopstep.wait([answered], timeout=0)[0], PATIENCE)
        stop.resume()
        expect(outcome(lambda: result(answered), TimeoutError), True)
