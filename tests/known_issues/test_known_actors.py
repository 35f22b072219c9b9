"""Open bugs of actors."""

import asyncio
import contextlib

import pytest
from open_bugs import expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import ActorDiedError
from support import PATIENCE, eventually
from support.sessions import launch, stop_in
from traces import note, until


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


@known("it has no will until its ref arguments are ready")
def test_a_detached_actor_outlives_its_owner_while_it_awaits_an_argument(make_cluster, tmp_path):
    @hopstep.remote(node="n2")
    def load_greeting():
        until((tmp_path / "go").exists)
        return "hello"

    @hopstep.remote(name="clerk", lifetime="detached", max_restarts=-1, max_task_retries=-1)
    class Clerk:
        def __init__(self, greeting):
            self.greeting = greeting

        def greet(self):
            return self.greeting

    # The oldest node owns it.
    cluster = make_cluster(1, 1, connect=False)
    cluster.names += ["n1", "n2", "n3"]
    cluster.up()
    hopstep.init(cluster.file, node="n3")
    greeting = load_greeting.remote()
    clerk = Clerk.remote(greeting)
    cluster.kill("n0")
    eventually(lambda: "n0" not in hopstep.nodes(), PATIENCE)
    note(tmp_path / "go")
    assert result(greeting) == "hello"
    expect(outcome(lambda: result(clerk.greet.remote()), ActorDiedError), "hello")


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
